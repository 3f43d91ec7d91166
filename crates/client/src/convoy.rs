//! Which server a write goes through.
//!
//! Small writes that meet at one gateway share their calls to every other server, and its sync. So all
//! writers use the same one, and take it from the newest epoch, which they all know without asking. The
//! turn passes on as epochs go by, so no server does that work for long. It is only a hint: any server
//! takes any write.

use std::time::{Duration, Instant};

use shoal_graph::Epoch;
use shoal_protocol::{ClusterMap, ServerId};

/// A second or two under load.
const EPOCHS_A_TURN: u64 = 32;
/// A larger write costs more in bytes than in calls, and those are better spread.
const SMALL_BYTES: usize = 256 << 10;
/// For how long writes are spread once a gateway has said that it is busy.
const SPREAD: Duration = Duration::from_secs(10);

/// What a process has learnt from its writes.
#[derive(Default)]
pub struct Convoy {
    /// A turn, and the server that last answered in it, which need not be the one whose turn it is.
    answered: Option<(u64, ServerId)>,
    spread_until: Option<Instant>,
}

impl Convoy {
    /// The servers in the order of asking, unless this write may as well go anywhere.
    pub fn order(&self, map: &ClusterMap, seen: Epoch, bytes: usize) -> Option<Vec<ServerId>> {
        if bytes > SMALL_BYTES || self.spread_until.is_some_and(|until| Instant::now() < until) {
            return None;
        }
        let mut servers: Vec<_> = map.servers.keys().copied().collect();
        let (turn, count) = (seen.0 / EPOCHS_A_TURN, servers.len().max(1) as u64);
        let proven = servers.iter().position(|&server| self.answered == Some((turn, server)));
        servers.rotate_left(proven.unwrap_or((turn % count) as usize));
        Some(servers)
    }

    /// A write that was sent in [`Convoy::order`] for the epoch `seen` was acknowledged.
    pub fn acknowledged(&mut self, seen: Epoch, by: ServerId) {
        let turn = seen.0 / EPOCHS_A_TURN;
        if self.answered.is_none_or(|(last, _)| last <= turn) {
            self.answered = Some((turn, by));
        }
    }

    /// A gateway has more writes than one server should take.
    pub fn spread(&mut self) {
        self.spread_until = Some(Instant::now() + SPREAD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn first(convoy: &Convoy, seen: u64, bytes: usize) -> Option<u32> {
        let servers = (0..5).map(|id| (ServerId(id), String::new())).collect();
        let map = ClusterMap { servers, ..ClusterMap::default() };
        convoy.order(&map, Epoch(seen), bytes).map(|order| order[0].0)
    }

    #[test]
    fn the_turn_passes_with_the_epochs() {
        let firsts = [0, 31, 32, 159, 160].map(|seen| first(&Convoy::default(), seen, 100));
        assert_eq!(firsts, [0, 0, 1, 4, 0].map(Some));
    }

    #[test]
    fn a_stand_in_keeps_the_rest_of_the_turn() {
        let mut convoy = Convoy::default();
        convoy.acknowledged(Epoch(33), ServerId(3));
        convoy.acknowledged(Epoch(31), ServerId(0));
        assert_eq!([63, 64].map(|seen| first(&convoy, seen, 100)), [3, 2].map(Some));
    }

    #[test]
    fn large_writes_and_busy_gateways_spread_the_work() {
        let mut convoy = Convoy::default();
        assert_eq!(first(&convoy, 0, 1 << 20), None);
        convoy.spread();
        assert_eq!(first(&convoy, 0, 100), None);
    }
}
