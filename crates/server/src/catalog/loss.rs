//! Tells a leader that loses packets from one that is only busy, by how much the kernel has had to send again.
//!
//! Only Raft's own connections count. Those of trainers lose packets whenever their links are full.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_protocol::Resends;

/// How long the kernel's counts are watched. TCP waits 200 ms before it sends anything again.
const WATCH: Duration = Duration::from_millis(400);
/// The loss is this machine's if at least this many segments were sent again, and to this many members.
const LEAST_RESENT: u32 = 3;
const LEAST_MEMBERS: usize = 2;

fn show_loss(before: &BTreeMap<u64, u32>, after: &BTreeMap<u64, u32>) -> bool {
    let resent =
        after.iter().map(|(it, count)| count.saturating_sub(*before.get(it).unwrap_or(&0)));
    resent.clone().sum::<u32>() >= LEAST_RESENT
        && resent.filter(|&it| it > 0).count() >= LEAST_MEMBERS
}

/// Watches for a moment whether packets to the other members are being lost.
pub(super) async fn is_losing_packets(to_members: &Resends) -> bool {
    let before = to_members.counts();
    tokio::time::sleep(WATCH).await;
    show_loss(&before, &to_members.counts())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_segments_that_are_sent_again_to_several_members_show_a_loss() {
        let before = BTreeMap::from([(1, 7), (2, 7)]);
        let shows = |(first, second): (u32, u32)| {
            show_loss(&before, &[(1, 7 + first), (2, 7 + second)].into())
        };
        assert_eq!([(2, 1), (1, 1), (15, 0)].map(shows), [true, false, false]);
    }
}
