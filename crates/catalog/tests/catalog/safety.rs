//! Stores, commits, wipes and moves of one partition, in any order and with any delay.
//!
//! The test keeps every server's disk. A write must be on two replicas' disks when it is acknowledged,
//! and no step but a wipe may take it below that.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use proptest::sample::Index;
use shoal_catalog::{Command, Commit, WriteId};
use shoal_types::PartitionId;

use crate::rig::Rig;

const SERVERS: u32 = 5;

#[derive(Clone, Debug)]
enum Step {
    Store(Vec<u32>),
    Wipe(u32),
    BeginMove(u32, u32),
    /// The target copies the committed writes, and says so.
    CatchUp,
    Cancel,
    /// One of the last commands sent arrives, perhaps not for the first time.
    Deliver(Index),
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => proptest::sample::subsequence(Vec::from_iter(0..SERVERS), 2..=4).prop_map(Step::Store),
        1 => (0..SERVERS).prop_map(Step::Wipe),
        3 => (0..SERVERS, 0..SERVERS).prop_map(|(from, to)| Step::BeginMove(from, to)),
        2 => Just(Step::CatchUp),
        1 => Just(Step::Cancel),
        8 => any::<Index>().prop_map(Step::Deliver),
    ]
}

struct World {
    rig: Rig,
    disks: BTreeMap<u32, BTreeSet<WriteId>>,
    sent: Vec<Command>,
}

impl World {
    /// For each committed write, the replicas that have it, counting to two.
    fn copies(&self) -> BTreeMap<WriteId, usize> {
        let records = self.rig.state().log.after(shoal_types::Epoch::IMPORT);
        let copies = |write| {
            self.rig.replicas(0).iter().filter(|server| self.disks[server].contains(&write)).count()
        };
        records
            .flat_map(|record| record.writes_to(PartitionId(0)))
            .map(|write| (write, copies(write).min(2)))
            .collect()
    }

    fn take(&mut self, step: Step) {
        let (partition, moving) = (PartitionId(0), self.rig.placement(0).moving);
        match (step, moving) {
            (Step::Store(servers), _) => {
                let commit: Commit = self.rig.stored(&[0], &servers);
                for server in servers {
                    self.disks.entry(server).or_default().insert(commit.write);
                }
                self.sent.push(Command::Commit(commit));
            }
            (Step::Wipe(server), _) => {
                self.disks.insert(server, BTreeSet::new());
                self.rig.restart(server);
            }
            (Step::BeginMove(from, to), _) => drop(self.rig.begin_move(0, from, to)),
            (Step::CatchUp, Some(moving)) => {
                let committed = self.copies();
                self.disks.entry(moving.to.0).or_default().extend(committed.keys());
                let (by, durable) = (self.rig.receipt(moving.to.0), self.rig.state().newest());
                self.sent.push(Command::FinishMove { by, partition, durable });
            }
            (Step::Cancel, Some(moving)) => {
                self.sent.push(Command::CancelMove { partition, moving })
            }
            (Step::Deliver(index), _) if !self.sent.is_empty() => {
                let recent = &self.sent[self.sent.len().saturating_sub(4)..];
                self.rig.send(index.get(recent).clone()).ok();
            }
            _ => {}
        }
    }

    /// Replicas fetch the committed writes that they lack.
    fn heal(&mut self) {
        let committed = self.copies();
        self.disks.values_mut().for_each(|disk| disk.extend(committed.keys()));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn an_acknowledged_write_is_on_two_replicas(steps in proptest::collection::vec(step(), 60)) {
        let disks = (0..SERVERS).map(|server| (server, BTreeSet::new())).collect();
        let mut world = World { rig: Rig::imported(SERVERS, SERVERS), disks, sent: Vec::new() };
        for step in steps {
            let wipe = matches!(step, Step::Wipe(_));
            world.take(step);
            if wipe {
                prop_assert!(world.copies().values().all(|&copies| copies >= 1));
                world.heal();
            }
            prop_assert!(world.copies().values().all(|&copies| copies == 2));
        }
    }
}
