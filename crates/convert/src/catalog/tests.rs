//! Members whose files end at different entries must reach the same state.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog as new;
use shoal_protocol::ServerId;
use shoal_protocol::bookmarks::WRITES_PREFIX;
use shoal_types::{Epoch, GraphId, NodeId, PartitionId, mix};

use super::*;
use crate::old::catalog::*;
use crate::old::schema::{Dtype, Repeats, Schema, Timed};

const GRAPH: GraphId = GraphId(7);
const WRITES: u64 = 120;

/// An old cluster's log, and what its catalog was after each entry.
#[derive(Default)]
struct Past {
    catalogs: Catalogs,
    entries: Vec<Bytes>,
    snapshots: Vec<Vec<Bytes>>,
    acknowledged: Vec<(u64, Epoch)>,
}

fn key(write: u64) -> Digest {
    Digest::of(&write.to_le_bytes())
}

fn receipts(servers: std::ops::Range<u32>) -> Vec<Receipt> {
    servers.map(|id| Receipt { server: ServerId(id), incarnation: Incarnation(1) }).collect()
}

impl Past {
    fn order(&mut self, commands: Vec<Order>) -> Vec<Verdict> {
        let (elapsed, retention) = (Duration::from_secs(2), Duration::from_secs(30));
        let entry =
            Entry { elapsed, retention, leader: 1 + self.entries.len() as u64 / 50, commands };
        self.entries.push(postcard::to_stdvec(&entry).unwrap().into());
        let verdicts = self.catalogs.apply(entry);
        self.snapshots.push(self.catalogs.clone().snapshot());
        verdicts
    }

    fn send(&mut self, commands: impl IntoIterator<Item = Command>) -> Vec<Verdict> {
        self.order(
            commands.into_iter().map(|it| Order::Command(Some(GRAPH), Box::new(it))).collect(),
        )
    }

    fn import(&mut self, format: u8) {
        let addresses = Vec::from_iter((0..3).map(|id| format!("graph{id}:7400")));
        self.send([Command::Found { cluster: ClusterId(1), addresses }]);
        let (after, versions) = (Incarnation(0), Versions { oldest: 8, newest: format });
        self.send((0..3).map(|id| Command::Start {
            server: ServerId(id),
            after,
            zone: None,
            versions,
        }));
        let timed = Timed {
            window: None,
            row_step: 1,
            drop_idle: false,
            unit: None,
            max_late: Some(5),
            max_jump: Some(12),
            first_clock: 0,
        };
        let schema = Schema {
            graph: GRAPH,
            partitions: 2,
            communities: 1,
            imported_nodes: 2,
            dim: 1,
            dtype: Dtype::Float32,
            directed: false,
            repeats: Repeats::Keep,
            timed: Some(timed),
            attr_dim: 0,
            edge_ids: false,
            names: None,
        };
        self.order(vec![Order::BeginImport {
            name: "default".into(),
            schema: schema.into(),
            fingerprint: 1,
        }]);
        let partition = ImportedPartition { manifest: key(0), receipts: receipts(0..3), nodes: 1 };
        self.send([
            Command::ImportBookmarks(vec![("imported".into(), vec![1])]),
            Command::CommitImport { graph: GRAPH, partitions: vec![partition; 2], edges: 0 },
        ]);
    }

    /// Some writes are refused. Partition 0 stops saving, so that the log is cut at first and thinned later.
    fn of(format: u8) -> Self {
        let mut past = Self::default();
        past.import(format);
        for write in 0..WRITES {
            let graph = &past.catalogs.graphs[&GRAPH];
            let (state, draw) = (&graph.state, mix(write));
            let (newest, time) = (state.newest(), (write + draw % 12) as i64);
            let (id, home, name) =
                (NodeId(write as i64), PartitionId(draw as u32 % 2), format!("{}", draw % 3));
            let from = graph.bookmarks.get(&name).to_vec();
            let mut commit = Commit {
                write: WriteId { begun: state.now, nonce: write },
                key: key(write),
                contents: key(write),
                partitions: [home].into_iter().collect(),
                receipts: receipts(0..2),
                layout: state.layout.version,
                births: Births::default(),
                active_since: i64::MAX,
                edges: 1,
                rows: 0,
                urgent: false,
                bookmark: Some(BookmarkMove {
                    name: name.clone(),
                    from,
                    to: vec![1; write as usize % 4],
                }),
                times: Some(WriteTimes {
                    earliest: time,
                    latest: time,
                    first_row_after_edge: None,
                }),
            };
            let mut commands = vec![if format == 8 {
                commit.births =
                    Births { ids: Arc::new(vec![id]), counts: vec![(home, 1)], looked: newest };
                Command::Commit(commit)
            } else {
                let node =
                    Unsettled { id, unborn: Some((home, 0)), found: None, is_refreshed: true };
                Command::Settle(
                    commit,
                    Listing { nodes: Arc::new(vec![node]), count: 1, looked: newest },
                )
            }];
            let saved = vec![(PartitionId(0), newest.min(Epoch(10))), (PartitionId(1), newest)];
            match write % 10 {
                3 => commands.push(Command::Pin { name, epoch: newest, nonce: draw }),
                5 => commands.push(Command::Unpin { name, nonce: draw }),
                7 => commands.extend(
                    receipts(0..3)
                        .into_iter()
                        .map(|by| Command::Checkpointed { by, checkpoints: saved.clone() }),
                ),
                9 => commands.push(Command::CutLog { through: newest }),
                _ => {}
            }
            if let Ok(Outcome::Committed(ack)) = past.send(commands)[0] {
                past.acknowledged.push((write, ack.epoch));
            }
        }
        past
    }

    /// Converts a member with so many entries in its snapshot and so many known to be committed, and has it
    /// apply the others.
    fn converted(&self, saved: usize, committed: usize) -> new::Catalogs {
        let id = |count: usize| count.checked_sub(1).map(|index| ((1, 1), index as u64));
        let mut member = Member::default();
        (member.meta.0, member.committed) = (id(saved), id(committed));
        member.snapshot = self.snapshots[..saved].last().cloned().unwrap_or_default();
        let entry = |(index, bytes): (u64, &Bytes)| {
            (index, (((1, 1), index), Payload::Normal(bytes.clone())))
        };
        member.entries = (0..).zip(&self.entries).skip(saved).map(entry).collect();
        replay(&mut member).unwrap();

        let mut catalogs = member.meta.0.map_or_else(Default::default, |_| {
            new::Catalogs::from_snapshot(&member.snapshot).unwrap()
        });
        assert_eq!(member.entries.len(), self.entries.len() - saved.max(committed));
        for (_, payload) in member.entries.into_values() {
            let Payload::Normal(entry) = payload else { panic!("it is no command") };
            catalogs.apply(shoal_wire::decode(&entry).unwrap());
        }
        catalogs
    }
}

fn ask(catalogs: &mut new::Catalogs, command: new::Command) -> new::Verdict {
    let (elapsed, retention) = (Duration::from_secs(2), Duration::MAX);
    let commands = vec![new::Order::Command(Some(GRAPH), Box::new(command))];
    catalogs.apply(new::Entry { elapsed, retention, leader: 9, commands }).remove(0)
}

#[test]
fn members_reach_one_state_wherever_their_snapshots_and_committed_entries_end() {
    for format in [8, 9, 10] {
        let past = Past::of(format);
        let (old, all) = (&past.catalogs.graphs[&GRAPH], past.entries.len());
        assert!((20..WRITES as usize).contains(&past.acknowledged.len()));
        assert_eq!(old.state.log.thinned() > old.state.log.base, format == 10);
        let mut first = None;
        for (saved, committed) in
            (0..=all).step_by(5).flat_map(|it| [(0, it), (it / 2, it), (it, it / 2)])
        {
            let mut member = past.converted(saved, committed);
            let state = member.states().graphs[&GRAPH].clone();
            assert_eq!(
                (state.newest(), &state.layout.pins),
                (old.state.newest(), &old.state.layout.pins)
            );
            assert_eq!(state.log.epochs(), old.state.log.records.len());
            let Ok(new::Outcome::Bookmarks(epoch, mut bookmarks)) =
                ask(&mut member, new::Command::ListBookmarks)
            else {
                panic!("no bookmarks are listed")
            };
            assert!(bookmarks.remove(&format!("{WRITES_PREFIX}{}", GRAPH.0)).is_some());
            assert_eq!((epoch, bookmarks), (state.newest(), old.bookmarks.all()));
            assert!(
                ask(&mut member, new::Command::ImportBookmarks(vec![("imported".into(), vec![1])]))
                    .is_ok()
            );
            for &(write, epoch) in &past.acknowledged {
                let key = new::Digest(key(write).0);
                let again = ask(&mut member, new::Command::Recall { key, contents: key });
                let Ok(new::Outcome::Committed(ack)) = again else {
                    panic!("write {write}: {again:?}")
                };
                assert_eq!(
                    shoal_wire::encode(&ack.mark),
                    shoal_wire::encode(&old.state.layout.lineage.mark(epoch))
                );
            }
            // Members divide their keys into segments differently, so their bytes agree once those have expired.
            member.snapshot();
            (0..2000)
                .for_each(|_| drop(ask(&mut member, new::Command::ReadBookmark(String::new()))));
            let bytes = member.snapshot();
            assert_eq!(
                first.get_or_insert(bytes.clone()),
                &bytes,
                "{format}: {saved}, {committed}"
            );
        }
    }
}
