//! Opens and reads a replica whose files have bytes changed or cut off. The manifest's checksum is
//! corrected afterwards, so that a damaged manifest is still decoded.
#![no_main]

use std::ffi::OsString;
use std::fs;
use std::sync::LazyLock;

use shoal_fuzz::{damage, read_all, replica, schema, sealed};
use shoal_graph::{Manifest, Replica};
use shoal_types::Repeats;
use tempfile::TempDir;

static FILES: LazyLock<Vec<(OsString, Vec<u8>)>> = LazyLock::new(|| {
    let dir = TempDir::new().unwrap();
    replica(dir.path(), &schema(Repeats::Merge));
    let entries = fs::read_dir(dir.path()).unwrap().map(Result::unwrap);
    let mut files =
        Vec::from_iter(entries.map(|file| (file.file_name(), fs::read(file.path()).unwrap())));
    files.sort();
    files
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut files = FILES.clone();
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
