//! Opens and reads a replica whose files have bytes changed or cut off. The manifest's checksum is
//! corrected afterwards, so that a damaged manifest is still decoded.
#![no_main]

use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use shoal_fuzz::{damage, read_all, replica, schema, sealed, table_of_names};
use shoal_graph::{Manifest, Replica};
use shoal_types::Repeats;
use tempfile::TempDir;

type Files = Vec<(OsString, Vec<u8>)>;

/// The files of an ordinary replica, and those of a table of string ids.
static FILES: LazyLock<[Files; 2]> = LazyLock::new(|| {
    [files_of(|dir| replica(dir, &schema(Repeats::Merge))), files_of(table_of_names)]
});

fn files_of(make: fn(&Path) -> Replica) -> Files {
    let dir = TempDir::new().unwrap();
    make(dir.path());
    let entries = fs::read_dir(dir.path()).unwrap().map(Result::unwrap);
    let mut files =
        Vec::from_iter(entries.map(|file| (file.file_name(), fs::read(file.path()).unwrap())));
    files.sort();
    files
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&which, input)) = input.split_first() else { return };
    let mut files = FILES[usize::from(which % 2)].clone();
    let manifest = files.iter().position(|file| file.0 == "manifest").unwrap();
    for &[file, edit @ ..] in input.as_chunks::<5>().0 {
        let file = if file < 128 { manifest } else { usize::from(file) % files.len() };
        damage(&mut files[file].1, edit);
    }
    let bytes = &mut files[manifest].1;
    *bytes = sealed(&bytes[..bytes.len().saturating_sub(8)]);
    let Ok(manifest) = Manifest::decode(bytes) else { return };

    let dir = TempDir::new().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    manifest.install(dir.path()).ok();
    if let Ok(replica) = Replica::open(dir.path()) {
        read_all(&replica);
        replica.scrub(&mut |_| ()).ok();
    }
});
