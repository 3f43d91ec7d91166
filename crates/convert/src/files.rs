//! Reads files and folders that may be absent. An error names its path, and is never taken for an absence.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// Adds a path to an error.
pub fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// The error for a file that cannot be converted.
pub fn invalid(path: &Path, problem: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{}: {problem}", path.display()))
}

/// `None` if the `result` shows that there is nothing at `path`.
pub fn if_present<T>(path: &Path, result: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match result {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        result => result.map(Some).map_err(at(path)),
    }
}

pub fn read(path: &Path) -> io::Result<Option<Vec<u8>>> {
    if_present(path, fs::read(path))
}

/// What a folder holds, in the order of the names.
pub fn list(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = if_present(dir, fs::read_dir(dir))?.into_iter().flatten();
    let paths: io::Result<Vec<_>> = entries.map(|entry| Ok(entry?.path())).collect();
    let mut paths = paths.map_err(at(dir))?;
    paths.sort();
    Ok(paths)
}

/// The last part of a path. It is empty unless it is text, as every name that a server gives is.
pub fn name(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}
