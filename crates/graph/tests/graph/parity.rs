//! A damaged file is mended from the parity that lies beside it.

use std::fs;
use std::path::{Path, PathBuf};

use shoal_graph::*;

use crate::damage::{flip, with_every_file};
use crate::model::{Pair, schema};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

fn mended(dir: &Path, file: &FileEntry) -> Result<Vec<u8>, u64> {
    let mut bytes = Vec::new();
    while (bytes.len() as u64) < file.bytes {
        let mut span = Span::at(file, bytes.len() as u64);
        span.add_folder(dir);
        bytes.extend(span.finish()?);
    }
    Ok(bytes)
}

fn parity_of(dir: &Path, file: &FileEntry) -> PathBuf {
    dir.join(format!("parity.{}", file.name))
}

fn renew(pair: &Pair) -> Result<(), StoreError> {
    Checkpoint::renew_companions(&|| Some(pair.replica.checkpoint()), &mut |_| ())
}

/// A replica, and its file of rows, which has two whole spans and some of a third.
fn with_large_file() -> (Pair, FileEntry) {
    let pair = Pair::new(schema(600, Repeats::Keep), &[1; 4000], 1);
    let files = pair.replica.checkpoint().manifest().files.clone();
    let file = files.into_iter().max_by_key(|file| file.bytes).unwrap();
    assert!((4 * MIB + 100 * KIB..6 * MIB).contains(&(file.bytes as usize)), "{file:?}");
    (pair, file)
}

#[test]
fn every_kind_of_file_is_mended_of_a_flipped_bit() {
    let mut pair = with_every_file();
    let dir = pair.dir.path().to_owned();
    for file in &pair.replica.checkpoint().manifest().files {
        let path = dir.join(&file.name);
        let sound = fs::read(&path).unwrap();
        for bit in [0, pair.random.next() % (file.bytes * 8), file.bytes * 8 - 1] {
            flip(&path, bit);
            assert!(mended(&dir, file).unwrap() == sound, "bit {bit} of {}", file.name);
            flip(&path, bit);
        }
    }
}

#[test]
fn a_run_of_31_kib_in_each_span_is_mended() {
    let (mut pair, file) = with_large_file();
    let (dir, path) = (pair.dir.path(), pair.dir.path().join(&file.name));
    let sound = fs::read(&path).unwrap();
    assert!(fs::metadata(parity_of(dir, &file)).unwrap().len() < file.bytes / 35);
    for byte in [0, 0xff, 0x55] {
        let mut bytes = sound.clone();
        for span in bytes.chunks_mut(2 * MIB) {
            let at = pair.random.next() as usize % (span.len() - 31 * KIB);
            span[at..at + 31 * KIB].fill(byte);
        }
        fs::write(&path, bytes).unwrap();
        assert!(mended(dir, &file).unwrap() == sound);
    }
    fs::write(&path, &sound[..sound.len() - 31 * KIB]).unwrap();
    assert!(mended(dir, &file).unwrap() == sound);
    fs::write(&path, &sound[..sound.len() - 33 * KIB]).unwrap();
    assert!(mended(dir, &file).is_err());
}

#[test]
fn a_small_file_is_mended_even_if_it_is_lost() {
    let pair = with_every_file();
    for file in &pair.replica.checkpoint().manifest().files {
        let path = pair.dir.path().join(&file.name);
        let sound = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        assert!(mended(pair.dir.path(), file).unwrap() == sound, "{}", file.name);
    }
}

#[test]
fn damaged_parity_does_no_harm_to_sound_blocks() {
    let (pair, file) = with_large_file();
    let (dir, path) = (pair.dir.path(), pair.dir.path().join(&file.name));
    let (sound, mut parity) = (fs::read(&path).unwrap(), fs::read(parity_of(dir, &file)).unwrap());
    // This is the parity of the first span, and some of the second's checksums.
    parity[..42 * KIB].fill(7);
    fs::write(parity_of(dir, &file), parity).unwrap();
    flip(&path, 8 * 3 * MIB as u64);
    assert!(mended(dir, &file).unwrap() == sound);
}

#[test]
fn parity_that_is_damaged_or_missing_is_written_again() {
    let (pair, file) = with_large_file();
    let path = parity_of(pair.dir.path(), &file);
    let sound = fs::read(&path).unwrap();
    let harms: [fn(&Path); 3] = [
        |path| flip(path, 500_000),
        |path| fs::write(path, []).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for harm in harms {
        harm(&path);
        renew(&pair).unwrap();
        assert!(fs::read(&path).unwrap() == sound);
    }
}

#[test]
fn the_parity_of_a_damaged_file_is_not_replaced() {
    let (pair, file) = with_large_file();
    let (dir, path) = (pair.dir.path(), pair.dir.path().join(&file.name));
    let sound = fs::read(&path).unwrap();
    flip(&parity_of(dir, &file), 0);
    flip(&path, 8 * 3 * MIB as u64);
    assert!(matches!(renew(&pair), Err(StoreError::Damaged(_))));
    assert!(mended(dir, &file).unwrap() == sound);
}
