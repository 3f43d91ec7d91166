//! The ballast, a file that reserves disk space for the catalog.
//!
//! A server keeps its own data from filling the disk, but another program may fill it. The catalog
//! then cannot write, and without the catalog nothing can be deleted. So the ballast is deleted
//! when the disk is almost full, and made again once there is plenty of room.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

use crate::Space;

const LEAST_BYTES: u64 = 2 << 20;

/// Deletes the ballast if the disk is almost full, and otherwise changes nothing. Blocks.
pub(crate) fn release_if_needed(data: &Path) -> io::Result<()> {
    if Space::of(data)?.free < wanted_bytes(data) / 2 { adjust(data) } else { Ok(()) }
}

/// The ballast must be larger than the catalog's files, since the catalog replaces a file by writing a
/// new one beside it.
fn wanted_bytes(data: &Path) -> u64 {
    let files = fs::read_dir(data.join("catalog")).into_iter().flatten().flatten();
    let catalog: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    (2 * catalog).max(LEAST_BYTES).next_power_of_two()
}

/// Makes, enlarges or deletes the ballast in a data folder, as its disk's free space requires. Blocks.
pub(crate) fn adjust(data: &Path) -> io::Result<()> {
    let (path, free) = (data.join("ballast"), Space::of(data)?.free);
    // A draft is left if the process was killed while it made the ballast.
    let draft = path.with_extension("draft");
    let _ = fs::remove_file(&draft);
    let held = fs::metadata(&path).map_or(0, |file| file.len());
    let wanted = wanted_bytes(data);

    if held > 0 && free < wanted / 2 {
        tracing::error!(
            free,
            "the disk is full, so the space held back for the catalog is released"
        );
        fs::remove_file(path)?;
    } else if held < wanted && free > 4 * wanted {
        // The ballast gets its name only once it holds its space.
        let file = File::create(&draft)?;
        let made = fallocate(&file, FallocateFlags::empty(), 0, wanted).map_err(io::Error::from);
        let made = made.and_then(|()| file.sync_all()).and_then(|()| fs::rename(&draft, path));
        made.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    /// Another thread watches the file while it is made. Whatever it sees is what a kill at that moment
    /// would leave on disk.
    #[test]
    fn the_ballast_never_exists_without_its_space() {
        for _ in 0..100 {
            let data = tempfile::tempdir().unwrap();
            std::thread::scope(|scope| {
                let making = scope.spawn(|| adjust(data.path()).unwrap());
                let first_seen = loop {
                    let has_ended = making.is_finished();
                    match fs::metadata(data.path().join("ballast")) {
                        Err(_) if !has_ended => {}
                        seen => break seen.unwrap(),
                    }
                };
                assert!(first_seen.blocks() * 512 >= LEAST_BYTES);
            });
        }
    }
}
