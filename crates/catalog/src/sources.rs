//! Says whom a replica asks for parts and files. There are only a few, however many readers there are.
//!
//! A partition's readers form a tree below its voters, along which they fetch every write. A voter feeds only one
//! of them, since writes wait for it. Servers that read the same partitions feed each other, so that their calls
//! for all of those travel together.

use std::collections::BTreeMap;

use shoal_protocol::ServerId;
use shoal_types::PartitionId;

use crate::Layout;
use crate::placement::REPLICAS;

/// How many servers with the same partitions a reader feeds.
const FAN_OUT: usize = 3;
/// The first of such servers is their *head*, and also feeds this many other heads.
const HEADS_FED: usize = 2;

/// The servers that a replica asks.
#[derive(Clone, Debug, Default)]
pub struct Sources {
    /// In the order of asking.
    pub servers: Vec<ServerId>,
    /// How many readers a write passes through on its way from the voters.
    pub depth: usize,
}

impl Layout {
    /// Whom the replica on `own` asks. A reader that is being built first asks a replica that no other is copying.
    pub fn sources(&self, partition: PartitionId, own: ServerId) -> Sources {
        let Some(placement) = self.placements().get(partition.index()) else {
            return Sources::default();
        };
        let readers = |is_ready| {
            let those = placement.readers.iter().filter(|it| it.is_ready == is_ready);
            let those = those.map(|it| it.server).filter(|&it| !placement.is_held_by(it));
            Vec::from_iter(those.filter(|&it| it == own || self.is_available(it)))
        };
        let (ready, voters) = (readers(true), &placement.replicas);
        let (mut servers, mut depth) = (Vec::new(), 0);
        if ready.contains(&own) {
            servers = self.ancestors(voters, ready, own);
            depth = servers.len() - 1;
            servers.truncate(2);
        } else if let Some(at) = readers(false).iter().position(|&it| it == own) {
            servers.extend(voters.iter().chain(&ready).rev().cycle().nth(at));
        } else {
            servers.extend(placement.holders().filter(|&it| it != own));
            servers.extend(ready.into_iter().take(REPLICAS));
            return Sources { servers, depth };
        }
        let in_turn = voters.iter().cycle().skip(own.0 as usize % voters.len()).take(voters.len());
        servers.extend(Vec::from_iter(in_turn.filter(|it| !servers.contains(it))));
        Sources { servers, depth }
    }

    /// The replicas above one of `readers` in the tree, nearest first. The last is a voter.
    fn ancestors(
        &self,
        voters: &[ServerId],
        mut readers: Vec<ServerId>,
        own: ServerId,
    ) -> Vec<ServerId> {
        // The first servers are usually the catalog's members, or feed its mirrors.
        readers.sort_unstable_by(|a, b| b.cmp(a));
        let mut bands = BTreeMap::from_iter(readers.iter().map(|&it| (it, Vec::new())));
        for (at, placement) in self.placements().iter().enumerate() {
            for reader in &placement.readers {
                bands.entry(reader.server).and_modify(|band| band.push(at));
            }
        }
        let mut heads = Vec::<ServerId>::new();
        for reader in &readers {
            heads.extend(heads.iter().all(|it| bands[it] != bands[reader]).then_some(reader));
        }
        readers.retain(|it| bands[it] == bands[&own]);
        let up = |among: &[ServerId], from, parent: &dyn Fn(usize) -> Option<usize>| {
            let place = among.iter().position(|&it| it == from);
            Vec::from_iter(std::iter::successors(place, |&it| parent(it)))
        };
        let to_head = up(&readers, own, &|at| Some(at.checked_sub(1)? / FAN_OUT));
        let to_top = up(&heads, readers[0], &|at| Some(at.checked_sub(voters.len())? / HEADS_FED));
        let mut ancestors = Vec::from_iter(to_head[1..].iter().map(|&at| readers[at]));
        ancestors.extend(to_top[1..].iter().map(|&at| heads[at]));
        ancestors.extend(to_top.last().map(|&at| voters[at]));
        ancestors
    }
}
