//! Whatever happens to a file, at rest or while it is in use, a read is right or an error.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};

use shoal_graph::*;

use crate::model::{Pair, check_all, copy, schema};

/// A replica with every kind of file but times, which a graph that merges repeats cannot have:
/// compacted with history, and checkpointed since.
pub fn with_every_file() -> Pair {
    let mut pair = Pair::new(
        schema(5, Repeats::Merge).with_relation(|it| it.attributes = ColumnSet::unnamed(1)),
        &[200, 60, 9, 4, 4, 1, 0],
        7,
    );
    for epoch in 0..6 {
        pair.write(2, 4, 40);
        if epoch == 3 {
            pair.replica.compact_fully(&mut |_| ()).unwrap();
        }
    }
    pair.replica.compact(&mut |_| ()).unwrap();
    let manifest = pair.replica.checkpoint().manifest().clone();
    let kinds: HashSet<_> = manifest.files.iter().map(|it| it.name.split('.').next()).collect();
    assert_eq!(kinds.len(), 14);
    // Rows in memory are safe from damage to their files, so keep none there.
    pair.replica.limit_row_memory(0);
    pair.replica.evict(Epoch::IMPORT);
    pair
}

/// All but the parity and the checksums of pages, which no read uses.
fn files(dir: &Path) -> Vec<PathBuf> {
    let all = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    let is_read = |path: &str| !path.contains("/parity.") && !path.contains("/pages.");
    all.filter(|path| is_read(&path.to_string_lossy())).collect()
}

pub fn flip(path: &Path, bit: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, bit / 8).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (bit % 8)], bit / 8).unwrap();
}

/// The model panics at a wrong answer. Returns whether a read met the damage; a scrub always must.
fn read_damaged(pair: &Pair, replica: &Replica) -> bool {
    assert!(matches!(replica.scrub(&mut |_| ()), Err(StoreError::Damaged(_))));
    match check_all(&pair.model, replica) {
        Ok(()) => false,
        Err(ReadError::Damaged(_)) => true,
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn a_flipped_bit_is_never_served() {
    let mut pair = with_every_file();
    for path in files(pair.dir.path()) {
        let (bits, mut met) = (fs::metadata(&path).unwrap().len() * 8, 0);
        for _ in 0..24 {
            let bit = pair.random.next() % bits;
            flip(&path, bit);
            met += usize::from(read_damaged(&pair, &pair.replica));
            match Replica::open(pair.dir.path()) {
                Ok(reopened) => drop(read_damaged(&pair, &reopened)),
                Err(StoreError::Damaged(_)) => met += 1,
                Err(error) => panic!("{error}"),
            }
            flip(&path, bit);
        }
        assert!(met > 0, "{}", path.display());
    }
    pair.check_all();
}

#[test]
fn a_file_that_is_cut_zeroed_shifted_or_missing_is_never_served() {
    let pair = with_every_file();
    let harms: [fn(&Path, Vec<u8>); 5] = [
        |path, _| drop(File::create(path).unwrap()),
        |path, bytes| {
            File::options().write(true).open(path).unwrap().set_len(bytes.len() as u64 / 2).unwrap()
        },
        |path, bytes| fs::write(path, vec![0; bytes.len()]).unwrap(),
        |path, mut bytes| {
            let by = if bytes.len() > 64 { 64 } else { 1 };
            bytes.rotate_left(by);
            fs::write(path, bytes).unwrap();
        },
        |path, _| fs::remove_file(path).unwrap(),
    ];
    for file in &pair.replica.checkpoint().manifest().files {
        for harm in harms {
            let dir = copy(&pair.replica.checkpoint());
            let (mapped, path) = (Replica::open(dir.path()).unwrap(), dir.path().join(&file.name));
            harm(&path, fs::read(&path).unwrap());
            read_damaged(&pair, &mapped);
            match Replica::open(dir.path()) {
                Ok(reopened) => drop(read_damaged(&pair, &reopened)),
                Err(error) => assert!(matches!(error, StoreError::Damaged(_)), "{error}"),
            }
            let installed = pair.replica.checkpoint().manifest().install(dir.path());
            assert!(matches!(installed, Err(StoreError::Damaged(_))));
        }
    }
}

#[test]
fn readers_survive_a_file_of_rows_being_cut_beneath_them() {
    let pair = Pair::new(schema(64, Repeats::Keep), &[20; 2000], 8);
    pair.replica.limit_row_memory(0);
    let passes = AtomicUsize::new(0);
    std::thread::scope(|scope| {
        let read = || loop {
            match check_all(&pair.model, &pair.replica) {
                Ok(()) => passes.fetch_add(1, Ordering::Relaxed),
                Err(error) => return assert!(matches!(error, ReadError::Damaged(_))),
            };
        };
        let readers = [(); 4].map(|()| scope.spawn(read));
        while passes.load(Ordering::Relaxed) < 4 && !readers.iter().all(|it| it.is_finished()) {
            std::thread::yield_now();
        }
        File::create(pair.dir.path().join("rows.1.0")).unwrap();
    });
    assert!(passes.into_inner() >= 4);
}

#[test]
fn another_graphs_file_is_damage() {
    let [ours, theirs] = [1, 2].map(|id| {
        Pair::new(Schema { graph: GraphId(id), ..schema(3, Repeats::Keep) }, &[5; 9], id)
    });
    fs::copy(theirs.dir.path().join("rows.1.0"), ours.dir.path().join("rows.1.0")).unwrap();
    assert!(read_damaged(&ours, &ours.replica));
}

/// After a restore, the same epoch may be saved again with other rows.
#[test]
fn a_file_of_rows_from_another_history_is_damage() {
    let import =
        Pair::new(schema(3, Repeats::Keep), &[5; 9], 1).replica.checkpoint().manifest().clone();
    let [ours, lost] = [1, 2].map(|byte| {
        let pair = Pair::new(schema(3, Repeats::Keep), &[5; 9], 1);
        assert_eq!(*pair.replica.checkpoint().manifest(), import);
        let mut nodes = Vec::new();
        pair.replica.view(Epoch::IMPORT).unwrap().scan(0, 1, &mut nodes).unwrap();
        let rows = vec![byte; import.schema.row_bytes()];
        pair.replica
            .apply(Epoch(2), [&Part::from(RowsPart { nodes, rows, ..Default::default() })])
            .unwrap();
        pair.replica.compact(&mut |_| ()).unwrap();
        pair
    });
    let versions = |pair: &Pair| {
        let is_it = |path: &PathBuf| path.to_string_lossy().contains("/versions.");
        files(pair.dir.path()).into_iter().find(is_it).unwrap()
    };
    fs::copy(versions(&lost), versions(&ours)).unwrap();
    assert!(matches!(Replica::open(ours.dir.path()), Err(StoreError::Damaged(_))));
}

/// Compaction copies rows and small logs from file to file, and rewrites the rest from memory. Either way,
/// a damaged file must end up replaced by a right one, or still be known as damaged.
#[test]
fn compaction_never_makes_damage_look_sound() {
    let (mut refusals, mut replacements) = (HashSet::new(), HashSet::new());
    for file in &with_every_file().replica.checkpoint().manifest().files {
        let kind = file.name.split('.').next().unwrap().to_owned();
        for (eighth, expires) in (0..8).flat_map(|eighth| [(eighth, false), (eighth, true)]) {
            let mut pair = with_every_file();
            let (bit, place) =
                (9 + eighth * (file.bytes - 1), format!("{} at {eighth}/8", file.name));
            flip(&pair.dir.path().join(&file.name), bit.min(file.bytes * 8 - 1));
            pair.write(2, 9, 300);
            if expires {
                // With the old epochs gone, the files of versions are sparse enough to be rewritten.
                pair.replica.retain(pair.replica.applied(), &[]);
            }
            match pair.replica.compact_fully(&mut |_| ()) {
                Ok(()) => {}
                Err(StoreError::Damaged(_)) => refusals.extend(expires.then(|| kind.clone())),
                Err(error) => panic!("{place}: {error}"),
            }
            let holds_rows = kind == "rows" || kind == "versions";
            if pair.replica.checkpoint().manifest().files.contains(file) {
                // The lists and the nodes were checked when they were loaded, and are never read again.
                assert!(!read_damaged(&pair, &pair.replica) || holds_rows, "{place}");
                match Replica::open(pair.dir.path()) {
                    Ok(reopened) if holds_rows => drop(read_damaged(&pair, &reopened)),
                    Err(StoreError::Damaged(_)) => {}
                    other => panic!("{place}: {:?}", other.err()),
                }
            } else {
                replacements.extend(expires.then(|| kind.clone()));
                pair.check_all();
                let reopened = Replica::open(pair.dir.path()).unwrap();
                reopened.scrub(&mut |_| ()).unwrap();
                check_all(&pair.model, &reopened).unwrap();
            }
        }
    }
    assert!(refusals.contains("versions") && refusals.contains("log"), "{refusals:?}");
    assert!(replacements.contains("neighbors"), "{replacements:?}");
}

#[test]
fn a_folder_with_no_manifest_is_no_replica() {
    let pair = with_every_file();
    fs::remove_file(pair.dir.path().join("manifest")).unwrap();
    assert!(matches!(Replica::open(pair.dir.path()), Err(StoreError::Absent(_))));
    assert!(!read_damaged(&pair, &pair.replica));
}
