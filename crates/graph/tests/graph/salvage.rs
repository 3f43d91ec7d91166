//! A checkpoint that has lost files is made whole from other replicas' files, or not at all.

use std::fs;
use std::ops::Range;

use shoal_graph::*;
use tempfile::TempDir;

use crate::model::{Pair, check_all, copy, schema, timed_schema};

/// What is left of a replica's checkpoint without the files that are `lost`.
pub fn remains(
    replica: &Replica,
    dir: &TempDir,
    mut lost: impl FnMut(&FileEntry) -> bool,
) -> Remains {
    let manifest = replica.checkpoint().manifest().clone();
    let sound = manifest.files.iter().filter(|file| !lost(file)).cloned().collect();
    Remains { manifest, dir: dir.path().to_owned(), sound }
}

/// Salvages `own` into a new folder. `harm` is done to each lost file of versions before it is searched.
pub fn salvage(
    own: &Remains,
    peers: &[Remains],
    goal: &Goal,
    mut harm: impl FnMut(&mut [u8]),
) -> Result<TempDir, StoreError> {
    let (scratch, new) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let draft = scratch.path().join("draft");
    let left = scratch.path().to_owned();
    for file in own.lost().filter(|file| file.has_versions()) {
        let table = format!("contents.{}", file.name);
        if fs::copy(own.dir.join(&table), left.join(&table)).is_err() {
            let mut bytes = fs::read(own.dir.join(&file.name)).unwrap();
            harm(&mut bytes);
            fs::write(left.join(&file.name), bytes).unwrap();
        }
    }
    let mut salvage = Salvage::begin(&draft, (own, &[left]), peers, goal)?;
    for from in peers.iter().chain([own]) {
        for file in from.manifest.files.iter().filter(|file| file.has_versions()) {
            let mut bytes = fs::read(from.dir.join(&file.name)).unwrap();
            if !from.sound.contains(file) {
                harm(&mut bytes);
            }
            for (offset, piece) in (0..).step_by(70_001).zip(bytes.chunks(70_001)) {
                salvage.search(file, offset, piece)?;
            }
        }
    }
    salvage.finish()?.install(&draft).unwrap();
    fs::rename(draft, new.path()).unwrap();
    Ok(new)
}

/// Two replicas that have saved six writes, the first after every second one and the other after every third.
struct Two {
    pair: Pair,
    peer: Replica,
    peer_dir: TempDir,
}

impl Two {
    fn new(schema: Schema, rows: usize) -> Self {
        let mut pair = Pair::with_stripes_of(600, schema, &[20; 40], 1);
        let peer_dir = copy(&pair.replica.checkpoint());
        let peer = Replica::open(peer_dir.path()).unwrap();
        for write in 1..=6 {
            // Each write is much smaller than the last, so that a checkpoint does not absorb an earlier log.
            let part = pair.write(1, rows, 16_384 >> (2 * write));
            let epoch = pair.replica.applied();
            peer.apply_at(epoch, pair.model.clock(epoch), [&part]).unwrap();
            for (replica, step) in [(&pair.replica, 2), (&peer, 3)] {
                if write % step == 0 {
                    replica.compact(&mut |_| ()).unwrap();
                }
            }
        }
        Self { pair, peer, peer_dir }
    }

    /// Salvages the first replica, after each has lost the files whose names begin in one of these ways.
    fn salvage(
        &self,
        [own, peer]: [&[&str]; 2],
        harm: impl FnMut(&mut [u8]),
    ) -> Result<(), String> {
        let lose = |replica, dir, names: &[&str]| {
            let left =
                remains(replica, dir, |file| names.iter().any(|it| file.name.starts_with(it)));
            assert!(left.lost().count() >= names.len(), "{:?}", left.manifest.files);
            left
        };
        let own = lose(&self.pair.replica, &self.pair.dir, own);
        let peer = lose(&self.peer, &self.peer_dir, peer);
        let goal = Goal { epoch: Epoch(7), horizon: Epoch::IMPORT, pins: Vec::new() };
        let dir = salvage(&own, &[peer], &goal, harm).map_err(|error| error.to_string())?;
        let replica = Replica::open(dir.path()).unwrap();
        for epoch in (1..=7).map(Epoch) {
            self.pair.model.check(&replica.view(epoch).unwrap()).unwrap();
        }
        check_all(&self.pair.model, &replica).unwrap();
        Ok(())
    }
}

fn destroy(bytes: &mut [u8]) {
    bytes.fill(0);
}

#[test]
fn rows_are_salvaged_only_if_each_is_in_some_file() {
    for schema in [schema(8, Repeats::Keep), timed_schema(Some(1 << 40), true)] {
        let two = Two::new(schema, 10);
        two.salvage([&["versions.3."], &["versions.7."]], destroy).unwrap();
        let refusal = two.salvage([&["versions.5."], &["versions.7."]], destroy).unwrap_err();
        assert!(refusal.contains("of its rows are in no file"), "{refusal}");
    }
}

#[test]
fn rows_are_salvaged_from_what_is_left_of_damaged_files() {
    // These files have several blocks. The peer's two are searched first, and have only their first halves.
    let (two, mut searched) = (Two::new(schema(64, Repeats::Keep), 3000), 0);
    let harm = |bytes: &mut [u8]| {
        searched += 1;
        let (first, second) = bytes.split_at_mut(bytes.len() / 2);
        destroy(if searched <= 2 { second } else { &mut first[..100_000] });
    };
    two.salvage([&["versions.3."], &["versions."]], harm).unwrap();
}

#[test]
fn the_log_is_salvaged_only_if_each_record_is_in_a_sound_file() {
    for schema in [schema(8, Repeats::Merge), timed_schema(Some(1 << 40), true)] {
        let two = Two::new(schema, 10);
        two.salvage([&["log.3.", "timeline", "starts.1.0"], &["log.7.", "neighbors.1.1"]], destroy)
            .unwrap();
        let refusal = two.salvage([&["log.5."], &["log.7."]], destroy).unwrap_err();
        assert!(refusal.contains("with all the log since"), "{refusal}");
    }
}

#[test]
fn a_table_of_contents_is_used_only_if_it_is_sound_and_the_scrub_renews_it() {
    let two = Two::new(schema(8, Repeats::Keep), 10);
    let checkpoint = two.pair.replica.checkpoint();
    let files = checkpoint.manifest().files.iter().filter(|file| file.has_versions());
    let tables =
        Vec::from_iter(files.map(|it| two.pair.dir.path().join(format!("contents.{}", it.name))));
    let (sound, another) = (fs::read(&tables[0]).unwrap(), fs::read(&tables[1]).unwrap());
    let flipped = [&[sound[0] ^ 1], &sound[1..]].concat();
    for wrong in [flipped, another, Vec::new()] {
        fs::write(&tables[0], wrong).unwrap();
        let refusal = two.salvage([&["versions.3."], &["versions."]], destroy).unwrap_err();
        assert!(refusal.contains("no sound table of contents"), "{refusal}");
        Checkpoint::renew_companions(&|| Some(checkpoint.clone()), &mut |_| ()).unwrap();
        assert_eq!(fs::read(&tables[0]).unwrap(), sound);
    }
}

#[test]
fn rows_without_a_table_are_salvaged_only_if_a_peer_has_each_of_their_epochs_in_full() {
    for schema in [schema(8, Repeats::Keep), timed_schema(Some(1 << 40), true)] {
        let two = Two::new(schema, 10);
        for epoch in [3, 5, 7] {
            let name = format!("versions.{epoch}.");
            let left = remains(&two.pair.replica, &two.pair.dir, |it| it.name.starts_with(&name));
            let table = format!("contents.{}", left.lost().next().unwrap().name);
            fs::remove_file(left.dir.join(table)).unwrap();
        }
        // The replica's files end at epochs 3, 5 and 7, and the peer's at 4 and 7.
        two.salvage([&["versions."], &[]], destroy).unwrap();
        two.salvage([&["versions.3."], &["versions.7."]], destroy).unwrap();
        two.salvage([&["versions.7."], &["versions.4."]], destroy).unwrap();
        for (lost, epoch) in [("versions.4.", 4), ("versions.7.", 5)] {
            let refusal = two.salvage([&["versions.5."], &[lost]], destroy).unwrap_err();
            assert!(refusal.contains(&format!("all the rows of epoch {epoch})")), "{refusal}");
        }
    }
}

#[test]
fn rows_without_a_table_are_salvaged_by_their_keys_from_files_that_are_damaged_everywhere() {
    let two = Two::new(schema(64, Repeats::Keep), 3000);
    let left = remains(&two.pair.replica, &two.pair.dir, |it| it.name.starts_with("versions.5."));
    fs::remove_file(left.dir.join(format!("contents.{}", left.lost().next().unwrap().name)))
        .unwrap();
    // The replica's file is read first for its keys, and last for its rows. Its first block has 4,096 cells of
    // 144 bytes, and then their keys.
    let salvage = |own: Range<usize>, peer: Range<usize>| {
        let mut reads = 0;
        two.salvage([&["versions.5."], &["versions."]], |bytes| {
            reads += 1;
            destroy(&mut bytes[if [1, 4].contains(&reads) { own.clone() } else { peer.clone() }]);
        })
    };
    salvage(100_000..200_000, 400_000..500_000).unwrap();
    salvage(800_000..900_000, 400_000..500_000).unwrap();
    let refusal = salvage(0..500_000, 0..500_000).unwrap_err();
    assert!(refusal.contains("of its rows are in no file"), "{refusal}");
    let refusal = salvage(589_824..589_848, 0..1).unwrap_err();
    assert!(refusal.contains("no sound table of contents"), "{refusal}");
}

#[test]
fn rows_without_a_table_are_not_read_at_epochs_that_their_lender_has_let_expire() {
    let Two { pair, peer, peer_dir } = Two::new(schema(8, Repeats::Keep), 30);
    peer.retain(Epoch(7), &[Epoch(3)]);
    peer.compact_fully(&mut |_| ()).unwrap();
    let own = remains(&pair.replica, &pair.dir, FileEntry::has_versions);
    own.lost()
        .for_each(|it| fs::remove_file(own.dir.join(format!("contents.{}", it.name))).unwrap());
    let goal = Goal { epoch: Epoch(7), horizon: Epoch::IMPORT, pins: Vec::new() };
    let dir = salvage(&own, &[remains(&peer, &peer_dir, |_| false)], &goal, destroy).unwrap();
    let replica = Replica::open(dir.path()).unwrap();
    let views = Vec::from_iter((1..=7).filter_map(|epoch| replica.view(Epoch(epoch)).ok()));
    assert_eq!(Vec::from_iter(views.iter().map(View::epoch)), [Epoch(3), Epoch(7)]);
    views.iter().for_each(|view| pair.model.check(view).unwrap());
}

/// A replica of a graph with a window that has saved sixteen new entries, and a peer that had compacted
/// just before them. The first passed over two epochs that only moved the clock, as a replica does when it
/// follows a log that has been thinned.
fn after_a_thinned_log(peer_has_entries: bool) -> Two {
    let mut pair = Pair::with_stripes_of(600, timed_schema(Some(1 << 40), false), &[20; 40], 1);
    let peer_dir = copy(&pair.replica.checkpoint());
    let peer = Replica::open(peer_dir.path()).unwrap();
    for epoch in (2..=4).map(Epoch) {
        pair.model.move_clock(epoch, pair.model.clock(epoch) + 1);
        peer.apply_at(epoch, pair.model.clock(epoch), []).unwrap();
    }
    pair.replica.apply_at(Epoch(4), pair.model.clock(Epoch(4)), []).unwrap();
    peer.compact_fully(&mut |_| ()).unwrap();
    let part = pair.write(0, 0, 16);
    pair.replica.compact(&mut |_| ()).unwrap();
    if peer_has_entries {
        peer.apply_at(Epoch(5), pair.model.clock(Epoch(5)), [&part]).unwrap();
        peer.compact(&mut |_| ()).unwrap();
    }
    Two { pair, peer, peer_dir }
}

#[test]
fn epochs_that_a_replica_passed_over_neither_hide_a_lost_write_nor_stop_a_salvage() {
    for peer_has_entries in [false, true] {
        let Two { pair, peer, peer_dir } = after_a_thinned_log(peer_has_entries);
        let own = remains(&pair.replica, &pair.dir, FileEntry::is_log);
        let goal = Goal { epoch: Epoch(5), horizon: Epoch(4), pins: Vec::new() };
        let salvaged = salvage(&own, &[remains(&peer, &peer_dir, |_| false)], &goal, destroy);
        if let Ok(dir) = &salvaged {
            let replica = Replica::open(dir.path()).unwrap();
            pair.model.check(&replica.view(goal.epoch).unwrap()).unwrap();
            replica.compact_fully(&mut |_| ()).unwrap();
        }
        assert_eq!(salvaged.is_ok(), peer_has_entries);
    }
}

/// Salvages a replica without the files whose names begin with `lost`, and compares it with the model from the
/// epoch `horizon` on.
fn check_salvage(pair: &mut Pair, lost: &str, peers: &[Remains], horizon: Epoch) {
    let own = remains(&pair.replica, &pair.dir, |file| file.name.starts_with(lost));
    assert!(own.lost().next().is_some());
    let goal = Goal { epoch: own.manifest.epoch, horizon, pins: Vec::new() };
    let dir = salvage(&own, peers, &goal, destroy).unwrap();
    (pair.replica, pair.dir) = (Replica::open(dir.path()).unwrap(), dir);
    (horizon.0..=goal.epoch.0).for_each(|epoch| pair.check(Epoch(epoch)));
}

/// Three replicas of a graph that drops idle nodes. Each has compacted at other times, and so has given the new
/// nodes other slots. The peers have saved the last six writes after every second and every third.
fn with_reused_slots() -> (Pair, [(Replica, TempDir); 2], Epoch) {
    let mut pair = Pair::with_stripes_of(600, timed_schema(Some(1000), true), &[20; 40], 1);
    let peers = [(); 2].map(|()| {
        let dir = copy(&pair.replica.checkpoint());
        (Replica::open(dir.path()).unwrap(), dir)
    });
    pair.wait(10_000);
    let horizon = pair.replica.applied();
    for replica in [&pair.replica, &peers[0].0, &peers[1].0] {
        if replica.applied() < horizon {
            replica.apply_at(horizon, pair.model.clock(horizon), []).unwrap();
        }
        replica.retain(horizon, &[]);
    }
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    for write in 0..=6 {
        // Each write is much smaller than the last, so that a checkpoint does not absorb an earlier log.
        let part = pair.write(if write < 2 { 15 } else { 1 }, 2, 16_384 >> (2 * write));
        let epoch = pair.replica.applied();
        for ((peer, _), step) in peers.iter().zip([2, 3]) {
            peer.apply_at(epoch, pair.model.clock(epoch), [&part]).unwrap();
            if (write, step) == (0, 2) {
                peer.compact_fully(&mut |_| ()).unwrap();
            } else if write % step == 0 {
                peer.compact(&mut |_| ()).unwrap();
            }
        }
    }
    pair.replica.compact(&mut |_| ()).unwrap();
    (pair, peers, horizon)
}

#[test]
fn records_of_the_log_are_translated_from_peers_with_other_slots() {
    let (mut pair, [first, second], horizon) = with_reused_slots();
    // Only the second has the first write in its log, and only the first has the last three.
    let peers = [
        remains(&first.0, &first.1, |_| false),
        remains(&second.0, &second.1, |file| file.name.starts_with("log.9.")),
    ];
    assert_eq!(peers[1].lost().count(), 1);
    check_salvage(&mut pair, "log.", &peers, horizon);
    pair.write(20, 5, 100);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    pair.check(pair.replica.applied());
}

#[test]
fn records_after_a_gap_in_a_log_with_other_slots_are_not_used() {
    let (pair, [_, second], horizon) = with_reused_slots();
    let own = remains(&pair.replica, &pair.dir, FileEntry::is_log);
    let peer = remains(&second.0, &second.1, |file| file.name.starts_with("log.6."));
    assert_eq!(peer.lost().count(), 1);
    let goal = Goal { epoch: own.manifest.epoch, horizon, pins: Vec::new() };
    assert!(salvage(&own, &[peer], &goal, destroy).is_err());
}

#[test]
fn a_stripe_is_written_again_from_peers_with_other_slots() {
    let (mut pair, [first, second], horizon) = with_reused_slots();
    for replica in [&pair.replica, &first.0] {
        replica.compact_fully(&mut |_| ()).unwrap();
    }
    let mut starts = 0;
    let every_second = |file: &FileEntry| {
        starts += usize::from(file.name.starts_with("starts."));
        file.name.starts_with("starts.") && starts % 2 == 0
    };
    let peers =
        [remains(&first.0, &first.1, every_second), remains(&second.0, &second.1, |_| false)];
    assert!(peers[0].lost().next().is_some());
    check_salvage(&mut pair, "neighbors.", &peers, horizon);
}

#[test]
fn nodes_are_taken_from_a_peer_with_other_slots_that_has_all_the_writes() {
    let (mut pair, [first, second], horizon) = with_reused_slots();
    let (later, epoch) =
        (pair.model.part(&mut pair.random, 3, 3, 50), pair.replica.applied().next());
    let clock = later.edges.times.iter().chain(&later.row_times).max().copied().unwrap();
    second.0.apply_at(epoch, clock, [&later]).unwrap();
    second.0.compact(&mut |_| ()).unwrap();
    // One peer has lost its nodes too, and the other, which is ahead, its lists.
    let peers = [
        remains(&first.0, &first.1, |file| file.name.starts_with("timeline.")),
        remains(&second.0, &second.1, |file| file.name.starts_with("starts.")),
    ];
    let is_lost =
        |file: &FileEntry| ["slots.", "versions."].iter().any(|it| file.name.starts_with(it));
    let without_rows = remains(&pair.replica, &pair.dir, is_lost);
    let goal = Goal { epoch: without_rows.manifest.epoch, horizon, pins: Vec::new() };
    assert!(salvage(&without_rows, &peers, &goal, destroy).is_err());

    check_salvage(&mut pair, "timeline.", &peers, horizon);
    pair.apply(&later);
    pair.write(20, 5, 100);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    pair.check(pair.replica.applied());
}

#[test]
fn a_stripe_of_a_later_epoch_is_written_again_without_its_last_epochs() {
    for schema in [schema(8, Repeats::Merge), timed_schema(Some(30), false)] {
        let Two { mut pair, peer, peer_dir } = Two::new(schema, 10);
        let (later, epoch) = (pair.model.part(&mut pair.random, 0, 0, 2000), Epoch(8));
        let clock = later.edges.times.last().copied().unwrap_or(Time::MIN);
        peer.apply_at(epoch, clock, [&later]).unwrap();
        peer.compact_fully(&mut |_| ()).unwrap();
        let peers = [remains(&peer, &peer_dir, |_| false)];
        check_salvage(&mut pair, "neighbors.", &peers, Epoch::IMPORT);
        // Its entries must not be taken for repeats when the write is applied again.
        pair.apply(&later);
        pair.check_all();

        // Once that epoch has expired there, a stripe can no longer tell its lists.
        peer.retain(epoch, &[]);
        peer.compact_fully(&mut |_| ()).unwrap();
        let own = remains(&pair.replica, &pair.dir, |file| file.name.starts_with("neighbors."));
        let goal = Goal { epoch: Epoch(7), horizon: Epoch::IMPORT, pins: Vec::new() };
        assert!(salvage(&own, &[remains(&peer, &peer_dir, |_| false)], &goal, destroy).is_err());
    }
}

#[test]
fn a_later_stripe_that_has_forgotten_the_epoch_is_cut_back_by_its_log_if_it_has_dropped_nothing() {
    let windows = [(1 << 40, true), (30, false)]
        .map(|(it, is_whole)| (timed_schema(Some(it), false), is_whole));
    let others = [(schema(8, Repeats::Keep), true)];
    for (seed, (schema, is_whole)) in (0..).zip(windows.into_iter().chain(others)) {
        let mut pair = Pair::with_stripes_of(1 << 20, schema, &[20; 400], seed);
        let peer_dir = copy(&pair.replica.checkpoint());
        let peer = Replica::open(peer_dir.path()).unwrap();
        for epoch in [Epoch(2), Epoch(3)] {
            let part = pair.write(2, 2, 100);
            peer.apply_at(epoch, pair.model.clock(epoch), [&part]).unwrap();
        }
        pair.replica.compact(&mut |_| ()).unwrap();
        let later = pair.model.part(&mut pair.random, 2, 2, 1 << 19);
        let clock =
            later.edges.times.iter().chain(&later.row_times).max().copied().unwrap_or(Time::MIN);
        peer.apply_at(Epoch(4), clock, [&later]).unwrap();
        peer.retain(Epoch(4), &[Epoch(2)]);
        // One step merges the stripe. The log stays until the nodes have been saved too.
        peer.merge(&mut |_| ()).unwrap();
        let files = peer.checkpoint().manifest().files.clone();
        assert!(
            ["neighbors.4.", "log.4."]
                .iter()
                .all(|it| files.iter().any(|file| file.name.starts_with(it))),
            "{files:?}"
        );

        let own = remains(&pair.replica, &pair.dir, |file| file.name.starts_with("starts."));
        let goal = Goal { epoch: Epoch(3), horizon: Epoch(3), pins: vec![Epoch(2)] };
        assert!(
            salvage(&own, &[remains(&peer, &peer_dir, FileEntry::is_log)], &goal, destroy).is_err()
        );
        let salvaged = salvage(&own, &[remains(&peer, &peer_dir, |_| false)], &goal, destroy);
        assert_eq!(salvaged.is_ok(), is_whole);
        if let Ok(dir) = salvaged {
            (pair.replica, pair.dir) = (Replica::open(dir.path()).unwrap(), dir);
            pair.apply(&later);
            (2..=4).for_each(|epoch| pair.check(Epoch(epoch)));
        }
    }
}

#[test]
fn two_copies_are_spliced_only_if_one_is_right_in_each_place() {
    let two = Two::new(schema(8, Repeats::Keep), 10);
    let checkpoint = two.pair.replica.checkpoint();
    let file = checkpoint.manifest().files.iter().find(|file| file.is_log()).unwrap();
    let sound = fs::read(checkpoint.path(file)).unwrap();
    let damaged = |starts: &[usize]| {
        let mut bytes = sound.clone();
        starts.iter().for_each(|&start| destroy(&mut bytes[start..start + 100]));
        bytes
    };
    let last = sound.len() - 100;
    let spliced = file.splice(damaged(&[0, 2000, 4000, 6000]), &damaged(&[1000, 3000, 5000, last]));
    assert_eq!(spliced.as_ref(), Some(&sound));
    assert_eq!(file.splice(damaged(&[0, 2000]), &damaged(&[2050])), None);

    // Zeros may be in any number of places.
    let [even, odd] = [0, 200].map(|first| Vec::from_iter((first..last).step_by(400)));
    assert!(odd.len() > 16);
    assert_eq!(file.splice(damaged(&even), &damaged(&odd)).as_ref(), Some(&sound));
}

#[test]
fn stripes_of_different_epochs_are_mended_if_they_are_damaged_in_different_places() {
    let schemas = [schema(8, Repeats::Merge), timed_schema(Some(1 << 40), false)];
    for (schema, is_same_place) in schemas.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut pair = Pair::with_stripes_of(1 << 20, schema, &[200; 40], 1);
        let peer_dir = copy(&pair.replica.checkpoint());
        let peer = Replica::open(peer_dir.path()).unwrap();
        for replica_merges in [false, true] {
            let (part, epoch) = (pair.write(1, 1, 100), pair.replica.applied());
            peer.apply_at(epoch, pair.model.clock(epoch), [&part]).unwrap();
            let [merger, other] =
                if replica_merges { [&pair.replica, &peer] } else { [&peer, &pair.replica] };
            merger.compact_fully(&mut |_| ()).unwrap();
            other.compact(&mut |_| ()).unwrap();
        }
        let damage = |replica, dir: &TempDir, third: usize| {
            remains(replica, dir, |file| {
                let path = dir.path().join(&file.name);
                let mut bytes = fs::read(&path).unwrap();
                let start = bytes.len() * third / 3;
                let is_lost = file.is_of_stripe() && bytes.len() > 20_000;
                if is_lost {
                    destroy(&mut bytes[start..start + 4000]);
                    fs::write(path, bytes).unwrap();
                }
                is_lost
            })
        };
        let mut own = damage(&pair.replica, &pair.dir, 1);
        let peers = [damage(&peer, &peer_dir, if is_same_place { 1 } else { 2 })];
        let goal = Goal { epoch: Epoch(3), horizon: Epoch::IMPORT, pins: Vec::new() };
        assert!(salvage(&own, &peers, &goal, destroy).is_err());

        let scratch = tempfile::tempdir().unwrap();
        own.mend_stripes(pair.dir.path(), &peers, &scratch.path().join("guess")).unwrap();
        let salvaged = salvage(&own, &peers, &goal, destroy);
        assert_eq!(salvaged.is_ok(), !is_same_place);
        if let Ok(dir) = salvaged {
            check_all(&pair.model, &Replica::open(dir.path()).unwrap()).unwrap();
        }
    }
}

#[test]
fn a_new_node_is_not_given_the_slot_of_an_earlier_one_with_its_id() {
    for seed in 0..40 {
        let mut pair = Pair::with_stripes_of(600, timed_schema(Some(0), true), &[], seed);
        let peer_dir = copy(&pair.replica.checkpoint());
        let peer = Replica::open(peer_dir.path()).unwrap();
        // The first part of an epoch moves the clock, so the second may use one of its ids again.
        for epoch in (2..=4).map(Epoch) {
            let parts = [(); 2].map(|()| {
                let part = pair.model.part(&mut pair.random, 4, 4, 0);
                pair.model.apply(epoch, &part);
                part
            });
            for replica in [&pair.replica, &peer] {
                replica.apply_at(epoch, pair.model.clock(epoch), &parts).unwrap();
            }
        }
        // The peer is ahead, so it cannot be known to have the same slots.
        peer.apply_at(Epoch(5), pair.model.clock(Epoch(4)) + 1, []).unwrap();
        [&pair.replica, &peer].iter().for_each(|it| it.compact(&mut |_| ()).unwrap());
        let own = remains(&pair.replica, &pair.dir, FileEntry::is_log);
        let goal = Goal { epoch: Epoch(4), horizon: Epoch::IMPORT, pins: Vec::new() };
        if let Ok(dir) = salvage(&own, &[remains(&peer, &peer_dir, |_| false)], &goal, destroy) {
            check_all(&pair.model, &Replica::open(dir.path()).unwrap()).unwrap();
        }
    }
}

#[test]
fn garbage_in_a_peers_stripes_is_never_taken_for_lists() {
    for seed in 0..60 {
        let window = [None, Some(5), Some(1 << 40)][seed as usize % 3];
        let schema =
            if seed % 4 == 0 { schema(1, Repeats::Merge) } else { timed_schema(window, false) };
        let mut pair = Pair::with_stripes_of(6000, schema, &[20; 40], seed);
        let peer_dir = copy(&pair.replica.checkpoint());
        let peer = Replica::open(peer_dir.path()).unwrap();
        for write in 0..4 {
            let (part, epoch) = (pair.write(1, 1, 100), pair.replica.applied());
            peer.apply_at(epoch, pair.model.clock(epoch), [&part]).unwrap();
            for replica in [&pair.replica, &peer] {
                replica.retain(Epoch(epoch.0 - 1), &[Epoch(2)]);
                match write == 0 || pair.random.below(2) == 0 {
                    true => replica.compact_fully(&mut |_| ()).unwrap(),
                    false => replica.compact(&mut |_| ()).unwrap(),
                }
            }
        }
        let [mut own, peer] = [(&pair.replica, &pair.dir), (&peer, &peer_dir)].map(|(it, dir)| {
            remains(it, dir, |file| {
                let (path, random) = (dir.path().join(&file.name), &mut pair.random);
                let is_lost = file.is_of_stripe() && random.below(4) == 0;
                let mut bytes = fs::read(&path).unwrap();
                let start = random.below(bytes.len());
                let garbage = random.bytes(if is_lost { 40.min(bytes.len() - start) } else { 0 });
                bytes[start..][..garbage.len()].copy_from_slice(&garbage);
                fs::write(path, bytes).unwrap();
                is_lost
            })
        });
        let (scratch, peers) = (tempfile::tempdir().unwrap(), [peer]);
        own.mend_stripes(pair.dir.path(), &peers, &scratch.path().join("guess")).unwrap();
        own.sound.iter().for_each(|file| file.verify(&own.dir).unwrap());
    }
}
