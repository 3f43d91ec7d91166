//! Several graphs in one cluster: what they share, and what they do not.

use std::time::Duration;

use shoal_catalog::*;
use shoal_protocol::ServerId;
use shoal_protocol::bookmarks::{EXPORTED_ORIGIN, ORIGIN};
use shoal_protocol::limits::{COMPANION_PREFIX, MAX_GRAPHS};
use shoal_types::names::NameTable;
use shoal_types::{Epoch, GraphId, NodeId, TableId};

use crate::rig::*;

/// Three servers, and a mirror that follows every entry.
#[derive(Default)]
struct Cluster {
    catalogs: Catalogs,
    mirror: States,
    leader: u64,
}

impl Cluster {
    fn holding(names: &[&str]) -> Self {
        let mut cluster = Self::default();
        let addresses = (0..3).map(|id| format!("graph{id}:7400")).collect();
        cluster.command(0, Command::Found { cluster: ClusterId(7), addresses }).unwrap();
        (0..3).for_each(|id| cluster.restart(id));
        for (id, name) in (1..).zip(names) {
            let (name, schema) = (name.to_string(), Box::new(schema(id, 3)));
            cluster.send(Order::BeginImport { name, schema, fingerprint: 1, width: 0 }).unwrap();
            cluster.command(id, Rig::imported(3, 3).import(id, &[0, 1, 2])).unwrap();
        }
        cluster
    }

    fn send(&mut self, order: Order) -> Verdict {
        let (elapsed, commands) = (Duration::ZERO, vec![order]);
        let mut verdicts = self.catalogs.apply(Entry {
            elapsed,
            retention: RETENTION,
            leader: self.leader + 1,
            commands,
        });
        let states = self.catalogs.states();
        assert!(self.mirror.absorb(states.updates_for(&self.mirror.cursors()).unwrap()));
        assert_eq!(self.mirror, states);
        verdicts.remove(0)
    }

    fn command(&mut self, graph: u64, command: Command) -> Verdict {
        self.send(Order::Command(Some(GraphId(graph)), Box::new(command)))
    }

    fn restart(&mut self, id: u32) {
        let after = self.mirror.root.layout.servers[&ServerId(id)].incarnation;
        self.command(
            0,
            Command::Start {
                server: ServerId(id),
                after,
                zone: None,
                versions: shoal_protocol::version::Versions::own(),
                level: shoal_protocol::version::Level::own(),
                memory_bytes: 0,
            },
        )
        .unwrap();
    }

    /// Commits the same write, with the same key, that the first run of two servers stored.
    fn write(&mut self, graph: u64) -> Result<Epoch, Refusal> {
        let commit = Commit { layout: u64::MAX, ..Rig::imported(3, 3).stored(&[0], &[0, 1]) };
        match self.command(graph, Command::Commit(commit))? {
            Outcome::Committed(ack) => Ok(ack.epoch),
            other => panic!("{other:?}"),
        }
    }

    fn names(&self) -> Vec<(&str, u64)> {
        self.mirror.root.layout.names.iter().map(|(name, id)| (name.as_str(), id.0)).collect()
    }
}

#[test]
fn graphs_have_their_own_keys_and_epochs_and_share_the_roster() {
    let mut cluster = Cluster::holding(&["a", "b"]);
    assert_eq!(cluster.write(1), Ok(Epoch(2)));
    cluster.restart(1);
    assert!(matches!(cluster.write(2), Err(Refusal::NotDurable(_))));
    let drain = Command::SetStanding { server: ServerId(0), standing: Standing::Draining };
    assert!(cluster.command(0, drain).is_err(), "the graphs need all three servers");

    cluster.catalogs = Catalogs::from_snapshot(&cluster.catalogs.snapshot()).unwrap();
    assert_eq!(cluster.write(1), Ok(Epoch(2)), "a snapshot carries the keys");
}

#[test]
fn a_snapshot_carries_what_is_needed_to_settle_races() {
    let (mut cluster, mut rig) = (Cluster::holding(&["a", "b"]), Rig::imported(3, 3));
    for _ in 0..2 {
        let Command::Settle(commit, listing) =
            crate::races::creating(&mut rig, &[(5, 0)], Epoch::IMPORT)
        else {
            panic!()
        };
        cluster
            .command(2, Command::Settle(Commit { layout: u64::MAX, ..commit }, listing))
            .unwrap();
        cluster.catalogs = Catalogs::from_snapshot(&cluster.catalogs.snapshot()).unwrap();
    }
    assert_eq!(cluster.mirror.graphs[&GraphId(2)].nodes, 31);
}

#[test]
fn a_swap_or_a_drop_acts_once_and_takes_the_companion_along() {
    let mut cluster = Cluster::holding(&["a", "b", ".a"]);
    let swap = Order::Swap {
        names: ["a".into(), "b".into()],
        nonce: 100,
        conditions: Conditions::default(),
    };
    (0..2).for_each(|_| assert_eq!(cluster.send(swap.clone()), Ok(Outcome::Done)));
    assert_eq!(cluster.names(), [(".b", 3), ("a", 2), ("b", 1)]);
    let (names, conditions) = (["b".into(), "b".into()], Conditions::default());
    let verdict = cluster.send(Order::Swap { names, nonce: 101, conditions });
    assert!(matches!(verdict, Err(Refusal::Invalid(why)) if why.contains("named twice")));
    assert_eq!(cluster.names(), [(".b", 3), ("a", 2), ("b", 1)]);

    let drop = Order::Drop { name: "b".into(), nonce: 102, conditions: Conditions::default() };
    (0..2).for_each(|_| assert_eq!(cluster.send(drop.clone()), Ok(Outcome::Done)));
    assert_eq!(cluster.names(), [("a", 2)]);
    assert_eq!(cluster.write(1), Err(Refusal::NoGraph));
    assert_eq!(cluster.write(2), Ok(Epoch(2)));
}

#[test]
fn a_graph_keeps_its_string_ids_wherever_a_drop_of_them_falls_in_its_import() {
    let begin = |name: &str, id| {
        let names = Some(NameTable { digest: 1, width: 8, lacks_erased: false });
        let schema = Box::new(schema(id, 3).with_node_type(|it| it.names = names));
        Order::BeginImport { name: name.into(), schema, fingerprint: 1, width: 0 }
    };
    let commit = |id| {
        Order::Command(Some(GraphId(id)), Box::new(Rig::imported(3, 3).import(id, &[0, 1, 2])))
    };
    for at in 0..=4 {
        let mut cluster = Cluster::holding(&[]);
        let mut orders = vec![begin(".a", 1), commit(1), begin("a", 2), commit(2)];
        orders.insert(
            at,
            Order::Drop { name: ".a".into(), nonce: 100, conditions: Conditions::default() },
        );
        let is_dropped = Vec::from_iter(orders.into_iter().map(|it| cluster.send(it)))[at].is_ok();
        let is_readable = cluster.mirror.graphs[&GraphId(2)].newest() == Epoch::IMPORT;
        assert_eq!(
            (is_dropped, is_readable),
            (at == 1 || at == 2, !is_dropped),
            "dropped after {at}"
        );

        // The same import, run again, finishes the graph.
        if is_dropped {
            for order in [begin(".a", 3), commit(3), commit(2)] {
                cluster.send(order).unwrap();
            }
        }
    }
}

fn swap_if(nonce: u64, conditions: Conditions) -> Order {
    Order::Swap { names: ["a".into(), "b".into()], nonce, conditions }
}

#[test]
fn a_swap_that_arrives_late_does_not_undo_the_one_that_was_given_in_its_place() {
    let mut cluster = Cluster::holding(&["a", "b"]);
    let history = cluster.mirror.graphs[&GraphId(1)].mark().history;
    let conditions =
        Conditions { histories: [("a".into(), history)].into(), ..Conditions::default() };
    for _ in 0..2 {
        assert_eq!(cluster.send(swap_if(101, conditions.clone())), Ok(Outcome::Done));
    }
    assert!(cluster.send(swap_if(100, conditions)).is_err());
    assert_eq!(cluster.names(), [("a", 2), ("b", 1)]);
}

impl Cluster {
    fn export(&mut self, graph: u64) -> Vec<(String, Vec<u8>)> {
        let Ok(Outcome::Bookmarks(_, all)) = self.command(graph, Command::ListBookmarks) else {
            panic!()
        };
        let proved = |name: String| if name == EXPORTED_ORIGIN { ORIGIN.into() } else { name };
        all.into_iter().map(|(name, value)| (proved(name), value)).collect()
    }

    /// Imports the graph "b" with these bookmarks.
    fn import_copy(&mut self, bookmarks: Vec<(String, Vec<u8>)>) {
        let (name, schema) = ("b".into(), Box::new(schema(2, 3)));
        self.send(Order::BeginImport { name, schema, fingerprint: 1, width: 0 }).unwrap();
        self.command(2, Command::ImportBookmarks(bookmarks)).unwrap();
        self.command(2, Rig::imported(3, 3).import(2, &[0, 1, 2])).unwrap();
        self.catalogs = Catalogs::from_snapshot(&self.catalogs.snapshot()).unwrap();
    }

    /// Commits a new write, which may move the bookmark "feed" from one value to another.
    fn write_anew(&mut self, graph: u64, feed: Option<(&[u8], &[u8])>) -> Verdict {
        let key = Digest::of(&self.mirror.root.revision.to_le_bytes());
        let bookmark = feed.map(|(from, to)| BookmarkMove {
            name: "feed".into(),
            from: from.into(),
            to: to.into(),
        });
        let stored = Rig::imported(3, 3).stored(&[0], &[0, 1]);
        self.command(graph, Command::Commit(Commit { layout: u64::MAX, key, bookmark, ..stored }))
    }

    fn swaps(&mut self, first: &str, second: &str) -> bool {
        let (names, nonce) = ([first.into(), second.into()], 100 + self.mirror.root.revision);
        self.send(Order::Swap { names, nonce, conditions: Conditions::default() }).is_ok()
    }

    fn drops(&mut self, name: &str) -> bool {
        let (name, nonce) = (name.into(), 100 + self.mirror.root.revision);
        self.send(Order::Drop { name, nonce, conditions: Conditions::default() }).is_ok()
    }
}

#[test]
fn a_write_that_a_copy_lacks_stops_a_swap_in_either_direction_and_a_drop() {
    for has_proof_of_the_first in [false, true] {
        let mut cluster = Cluster::holding(&["a"]);
        cluster.write_anew(1, None).unwrap();
        let exported = if has_proof_of_the_first { cluster.export(1) } else { Vec::new() };
        cluster.write_anew(1, None).unwrap();
        cluster.import_copy(exported);
        assert!(!cluster.swaps("a", "b") && !cluster.swaps("b", "a") && !cluster.drops("a"));
        assert!(cluster.drops("b"), "the original has all that the copy has");
    }
}

#[test]
fn a_graph_that_is_swapped_out_takes_no_write_until_it_is_swapped_back() {
    let mut cluster = Cluster::holding(&["a"]);
    cluster.write(1).unwrap();
    let exported = cluster.export(1);
    cluster.import_copy(exported);
    assert!(cluster.swaps("a", "b"));
    assert!(
        cluster.write_anew(1, None).is_err() && cluster.write_anew(1, Some((b"", b"1"))).is_err()
    );
    assert_eq!(cluster.write(1), Ok(Epoch(2)), "a write that is sent again is still recalled");

    assert!(cluster.swaps("b", "a"));
    assert!(cluster.write_anew(2, None).is_err() && cluster.write_anew(1, None).is_ok());
    assert!(!cluster.swaps("a", "b"));
    cluster.send(swap_if(99, Conditions { force: true, ..Conditions::default() })).unwrap();
    assert_eq!(cluster.names(), [("a", 2), ("b", 1)]);
}

#[test]
fn a_copy_must_have_reached_every_bookmark() {
    let ingested = |records: u64, digest| [&[2][..], &records.to_le_bytes(), &[digest; 8]].concat();
    let other = |count: u64| count.to_string().into_bytes();
    for (original, copy, passed, is_proved) in [
        (ingested(5, 0), ingested(4, 0), None, false),
        (ingested(5, 0), ingested(5, 0), None, true),
        (ingested(5, 0), ingested(5, 1), None, false),
        (ingested(5, 0), ingested(300, 0), None, false),
        (ingested(5, 0), ingested(300, 0), Some(ingested(4, 0)), false),
        (ingested(5, 0), ingested(300, 0), Some(ingested(5, 0)), true),
        (other(5), other(5), None, true),
        (other(5), other(6), None, false),
    ] {
        for descends in [false, true] {
            let mut cluster = Cluster::holding(&["a"]);
            let mut bookmarks = if descends { cluster.export(1) } else { Vec::new() };
            bookmarks
                .extend(passed.clone().map(|it| (shoal_protocol::bookmarks::passed("feed"), it)));
            cluster.import_copy(bookmarks);
            cluster.write_anew(1, Some((b"", &original))).unwrap();
            cluster.write_anew(2, Some((b"", &copy))).unwrap();
            assert_eq!(cluster.swaps("a", "b"), is_proved && descends);
        }
    }
    let mut cluster = Cluster::holding(&["a", "b"]);
    cluster.write_anew(1, Some((b"", b"1"))).unwrap();
    cluster.write_anew(1, Some((b"1", b""))).unwrap();
    assert!(!cluster.swaps("a", "b"), "the writes of a bookmark outlast it");
}

#[test]
fn a_copy_is_not_taken_to_have_the_epochs_that_a_restore_gives_out_again() {
    let [mut lost, mut restored] = [1, 2].map(|_| Cluster::holding(&["a"]));
    (0..2).for_each(|_| drop(lost.write_anew(1, None).unwrap()));
    restored.leader = 1;
    restored.write_anew(1, None).unwrap();
    restored.import_copy(lost.export(1));
    assert!(!restored.swaps("a", "b") && !restored.drops("a") && !restored.drops("b"));
}

#[test]
fn a_pin_stops_a_swap_and_a_drop() {
    let mut cluster = Cluster::holding(&["a", "b"]);
    let name = String::from("model");
    cluster
        .command(
            1,
            Command::Pin {
                name: name.clone(),
                epoch: Epoch::IMPORT,
                nonce: 9,
                known_version: None,
            },
        )
        .unwrap();
    assert!(!cluster.swaps("a", "b") && !cluster.drops("a"));
    cluster.command(1, Command::Unpin { name, nonce: 10, known_version: None }).unwrap();
    assert!(cluster.swaps("a", "b") && cluster.drops("b"));
}

#[test]
fn a_snapshot_carries_the_withdrawn_calls() {
    let mut cluster = Cluster::holding(&["a", "b"]);
    let key = Rig::imported(3, 3).stored(&[0], &[0, 1]).key;
    cluster.command(2, Command::Withdraw { key, call: 1 }).unwrap();
    cluster.catalogs = Catalogs::from_snapshot(&cluster.catalogs.snapshot()).unwrap();
    assert_eq!([1, 2].map(|graph| cluster.write(graph)), [Ok(Epoch(2)), Err(Refusal::Withdrawn)]);
}

#[test]
fn an_entry_answers_only_a_few_listings_of_bookmarks() {
    let mut cluster = Cluster::holding(&["a", "b"]);
    let list =
        |at: u64| Order::Command(Some(GraphId(1 + at % 2)), Box::new(Command::ListBookmarks));
    let (elapsed, commands) = (Duration::ZERO, (0..2_000).map(list).collect());
    let verdicts =
        cluster.catalogs.apply(Entry { elapsed, retention: RETENTION, leader: 1, commands });
    let (answered, refused) = verdicts.split_at(4);
    assert!(answered.iter().all(|it| matches!(it, Ok(Outcome::Bookmarks(..)))));
    assert!(refused.iter().all(|it| matches!(it, Err(Refusal::Bookmark(_)))));
}

#[test]
fn a_key_lives_for_as_long_as_it_is_prolonged_and_a_snapshot_carries_that() {
    let mut cluster = Cluster::holding(&["a"]);
    let key = Rig::imported(3, 3).stored(&[0], &[0, 1]).key;
    let recall = Command::Recall { key, contents: Digest::of(b"contents") };
    let wait = |cluster: &mut Cluster, minutes| {
        for _ in 0..minutes * 30 {
            let (elapsed, commands) = (Duration::from_secs(2), Vec::new());
            cluster.catalogs.apply(Entry { elapsed, retention: RETENTION, leader: 1, commands });
        }
    };
    assert_eq!(cluster.command(1, Command::Prolong { key }), Ok(Outcome::Done));
    cluster.write(1).unwrap();
    let first = cluster.command(1, recall.clone());
    assert!(matches!(first, Ok(Outcome::Committed(_))));
    for minutes in [4, 60, 60, 60] {
        wait(&mut cluster, minutes);
        assert_eq!(cluster.command(1, Command::Prolong { key }), Err(Refusal::KeyReused));
        cluster.catalogs = Catalogs::from_snapshot(&cluster.catalogs.snapshot()).unwrap();
    }
    assert_eq!(cluster.command(1, recall.clone()), first);
    wait(&mut cluster, 66);
    assert_eq!(cluster.command(1, recall), Ok(Outcome::Done));
}

#[test]
fn a_snapshot_that_claims_a_huge_length_anywhere_does_not_panic() {
    let mut parts = Cluster::holding(&["a"]).catalogs.snapshot();
    let (sound, huge) = (parts[0].clone(), shoal_wire::encode(&(u64::MAX >> 8)).split_off(1));
    for at in 0..sound.len() {
        parts[0] = [&sound[..at], &huge, &sound[at + 1..]].concat().into();
        Catalogs::from_snapshot(&parts);
    }
}

#[test]
fn a_graph_and_its_strings_count_as_one() {
    let (mut cluster, mut ids) = (Cluster::holding(&[]), 1..);
    let mut begins = |name| {
        let schema = Box::new(schema(ids.next().unwrap(), 3));
        cluster.send(Order::BeginImport { name, schema, fingerprint: 1, width: 0 }).is_ok()
    };
    for number in 0..=MAX_GRAPHS {
        let name = format!("g{number}");
        assert_eq!(
            [begins(format!("{COMPANION_PREFIX}{name}")), begins(name)],
            [number < MAX_GRAPHS; 2],
            "{number}"
        );
    }
}

#[test]
fn an_erasure_between_two_steps_stops_a_swap_and_a_drop() {
    let mut cluster = Cluster::holding(&["a"]);
    let (ids, contents) = (vec![NodeId(1)].into(), Digest::of(b""));
    let order =
        ErasureOrder { table: TableId::NODES, ids, are_named: false, key: "hub".into(), contents };
    let erases = Some(ErasingStep { order: Some(order.into()), ..ErasingStep::default() });
    let stored = Rig::imported(3, 3).stored(&[0], &[0, 1]);
    cluster.command(1, Command::Commit(Commit { layout: u64::MAX, erases, ..stored })).unwrap();
    let exported = cluster.export(1);
    cluster.import_copy(exported);
    assert!(!cluster.swaps("a", "b") && !cluster.drops("a"));
}
