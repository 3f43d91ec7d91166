//! The ballast, a file that reserves disk space for the catalog.
//!
//! A server keeps its own data from filling the disk, but another program may fill it. The catalog
//! then cannot write, and without the catalog nothing can be deleted. So the ballast is deleted
//! when the disk is almost full, and made again once there is plenty of room.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

use crate::replicas::Space;

const LEAST_BYTES: u64 = 2 << 20;

/// Makes, enlarges or deletes the ballast in a data folder, as its disk's free space requires. Blocks.
pub(crate) fn adjust(data: &Path) -> io::Result<()> {
    let (path, free) = (data.join("ballast"), Space::of(data)?.free);
    let held = fs::metadata(&path).map_or(0, |file| file.len());
    // The catalog replaces a file by writing a new one beside it.
    let files = fs::read_dir(data.join("catalog")).into_iter().flatten().flatten();
    let catalog: u64 = files.filter_map(|file| Some(file.metadata().ok()?.len())).sum();
    let wanted = (2 * catalog).max(LEAST_BYTES).next_power_of_two();

    if held > 0 && free < wanted / 2 {
        tracing::error!(
            free,
            "the disk is full, so the space held back for the catalog is released"
        );
        fs::remove_file(path)?;
    } else if held < wanted && free > 4 * wanted {
        let file = File::options().append(true).create(true).open(path)?;
        fallocate(&file, FallocateFlags::empty(), 0, wanted)?;
    }
    Ok(())
}
