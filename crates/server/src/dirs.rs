//! Making, listing and deleting folders.

use std::path::Path;
use std::{fs, io};

use shoal_replication::durable::sync_parent;

/// Deletes a folder with all that it holds, if it exists.
pub(crate) fn remove(dir: &Path) {
    if let Err(error) = fs::remove_dir_all(dir)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %dir.display(), %error, "cannot delete what is no longer needed");
    }
}

/// Whether an error proves that there is no such file or folder. Any other error proves nothing.
pub(crate) fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

/// Adds to an error the folder in which it was met.
pub(crate) fn error_in(dir: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", dir.display()))
}

/// The names in `dir` that are numbers, ascending.
pub(crate) fn numbered(dir: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(dir)? {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// Makes a folder in one that exists, so that it survives a loss of power.
pub(crate) fn create(dir: &Path) -> io::Result<()> {
    match fs::create_dir(dir) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => sync_parent(dir),
    }
}
