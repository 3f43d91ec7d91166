//! A checkpoint that has lost files is made whole from other replicas' files, or not at all.

use std::fs;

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
    let mut salvage = Salvage::begin(&draft, (own, std::slice::from_ref(&own.dir)), peers, goal)?;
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
        let refusal = two.salvage([&["versions.3."], &[]], destroy).unwrap_err();
        assert!(refusal.contains("no sound table of contents"), "{refusal}");
        Checkpoint::renew_companions(&|| Some(checkpoint.clone()), &mut |_| ()).unwrap();
        assert_eq!(fs::read(&tables[0]).unwrap(), sound);
    }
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
