//! Tells a machine that loses packets from one that is only busy, by how much the kernel has had to send again.
//!
//! Both the machine's counts and those of Raft's own connections must show it. Trainers lose packets whenever their links are
//! full, and on a machine that is short of cores Raft's few connections repeat some segments that were only late.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_protocol::Resends;

/// How long the kernel's counts are watched. TCP waits 200 ms before it sends anything again.
const WATCH: Duration = Duration::from_millis(400);
/// A link is lossy if at least this many segments were sent again, and one in this many of all.
const LEAST_RESENT: u64 = 4;
const SHARE: u64 = 16;
/// Some of them must have been for at least this many members.
const LEAST_MEMBERS: usize = 2;

/// The TCP segments that this machine has sent for the first time, and again.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Segments {
    sent: u64,
    resent: u64,
}

impl Segments {
    fn now() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/net/snmp").ok()?)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines().filter(|it| it.starts_with("Tcp:")).map(|it| it.split(' '));
        let counts = lines.next()?.zip(lines.next()?);
        let count = |name| counts.clone().find(|it| it.0 == name)?.1.parse().ok();
        Some(Self { sent: count("OutSegs")?, resent: count("RetransSegs")? })
    }

    fn show_loss_since(self, earlier: Self) -> bool {
        let resent = self.resent.saturating_sub(earlier.resent);
        resent >= LEAST_RESENT && SHARE * resent >= self.sent.saturating_sub(earlier.sent)
    }
}

/// Whether several connections have sent something again between two [counts](Resends::counts).
fn several_resent(before: &BTreeMap<u64, u32>, after: &BTreeMap<u64, u32>) -> bool {
    after.iter().filter(|(it, count)| *count > before.get(it).unwrap_or(&0)).count()
        >= LEAST_MEMBERS
}

/// Watches for a moment whether this machine's packets to the other members are being lost.
pub(super) async fn is_losing_packets(to_members: &Resends) -> bool {
    let (before, counts) = (Segments::now(), to_members.counts());
    tokio::time::sleep(WATCH).await;
    Segments::now().zip(before).is_some_and(|(now, before)| now.show_loss_since(before))
        && several_resent(&counts, &to_members.counts())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_must_show_on_the_connections_to_several_members() {
        let before = BTreeMap::from([(1, 7), (2, 7)]);
        let shows = |(first, second)| several_resent(&before, &[(1, first), (2, second)].into());
        assert_eq!([(8, 9), (7, 7), (30, 7)].map(shows), [true, false, false]);
    }

    #[test]
    fn only_many_segments_that_are_sent_again_show_a_loss() {
        let text =
            "Ip: Forwarding\nIp: 1\nTcp: MaxConn OutSegs RetransSegs InErrs\nTcp: -1 900 7 0\n";
        let before = Segments::parse(text).unwrap();
        assert_eq!(before, Segments { sent: 900, resent: 7 });
        let shows = |(sent, resent): (u64, u64)| {
            Segments { sent: 900 + sent, resent: 7 + resent }.show_loss_since(before)
        };
        assert_eq!([(60, 15), (5, 1), (9000, 15)].map(shows), [true, false, false]);
        assert!(Segments::parse("Tcp: OutSegs\n").is_none());
    }
}
