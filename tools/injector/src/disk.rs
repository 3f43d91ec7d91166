//! Wiping, copying and damaging a server's data folder.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

/// How the name of one of a server's [marks] begins.
pub(crate) const MARK_PREFIX: &str = "mark-";

/// Deletes a folder, if it is there.
pub fn wipe(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Gives the folder `to` the contents of `from`, and no others.
///
/// Files and folders that are in both keep their inodes, as they would if an image of the whole disk
/// were restored, so a server cannot tell that anything has happened. To imitate a copied folder
/// instead, [`wipe`] `to` first.
pub fn copy_image(from: &Path, to: &Path) -> io::Result<()> {
    let own_marks = marks(to)?;
    if to.exists() {
        remove_what_is_missing(from, to)?;
    }
    // A server allocates its log files at full size and fills them later. A sparse copy does not write
    // out all those zeros.
    crate::run(Command::new("cp").args(["-aT", "--sparse=always"]).args([from, to]))?;
    marks(to)?.iter().filter(|mark| !own_marks.contains(mark)).try_for_each(|mark| wipe(mark))
}

/// The subfolders by which a server recognizes a backup that was copied into its data folder. An image
/// would bring back marks that fit their inodes. Only the present ones do, so those are kept instead.
fn marks(data: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(data.join("catalog")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.into_iter().filter(is_mark).map(|entry| entry.path()).collect())
}

fn is_mark(entry: &fs::DirEntry) -> bool {
    entry.file_name().to_string_lossy().starts_with(MARK_PREFIX)
}

fn remove_what_is_missing(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(to)? {
        let entry = entry?;
        if is_mark(&entry) {
            continue;
        }
        let (original, path, inode) =
            (from.join(entry.file_name()), entry.path(), entry.metadata()?);
        if inode.is_dir() && original.is_dir() {
            remove_what_is_missing(&original, &path)?;
        } else if inode.is_dir() {
            wipe(&path)?;
        } else if !original.is_file() || inode.nlink() > 1 {
            // Overwriting a file that has a second name would change what that name holds too.
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

/// Cuts a file short.
pub fn truncate(path: &Path, length: u64) -> io::Result<()> {
    File::options().write(true).open(path)?.set_len(length)
}

/// At each offset in a file, flips the bits of a mask. Offsets beyond the file's end are skipped.
pub fn flip(path: &Path, places: &[(u64, u8)]) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    for &(offset, mask) in places {
        let mut byte = [0];
        if file.read_at(&mut byte, offset)? == 1 {
            file.write_all_at(&[byte[0] ^ mask], offset)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_image_leaves_the_folder_its_present_mark() {
        let dir = tempfile::tempdir().unwrap();
        let (image, data) = (dir.path().join("image"), dir.path().join("data"));
        fs::create_dir_all(image.join("catalog/mark-0-old")).unwrap();
        fs::create_dir_all(data.join("catalog/mark-0-new")).unwrap();
        copy_image(&image, &data).unwrap();
        assert_eq!(marks(&data).unwrap(), [data.join("catalog/mark-0-new")]);
    }
}
