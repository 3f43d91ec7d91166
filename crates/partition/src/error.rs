//! The errors that can occur before anything is sent to the cluster.

use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;

/// The result of a step of an import.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an import stopped.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The input is wrong, and running again will not help.
    #[error("{place}: {problem}. {remedy}.")]
    Input {
        /// The file, and the row if one is to blame.
        place: String,
        /// What is wrong there.
        problem: String,
        /// What to do about it.
        remedy: &'static str,
    },
    /// The input could not be fetched.
    #[error("cannot read {place}: {cause}. Check the path and the right to read it.")]
    Unreadable {
        /// The file or folder.
        place: String,
        /// What the system or the object store said.
        cause: String,
    },
    /// The import's own files could not be written.
    #[error(
        "cannot use the scratch file {}: {cause}. Free some space, or name another folder with --scratch.",
        path.display()
    )]
    Scratch {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// Some of the import's own files are gone or damaged. They can be made again, by starting over.
    #[error("the import lost some of its temporary files ({0})")]
    Lost(String),
    /// An error of the [`Crew`](crate::Crew), which only that can explain.
    #[error(transparent)]
    Crew(Box<dyn std::error::Error + Send + Sync>),
    /// The tables for the nodes of one shard or partition do not fit in the memory limit.
    #[error("{nodes} nodes need {} of memory. Give at least that with --memory.", ByteSize(*needed_bytes))]
    Memory {
        /// How many nodes the input has.
        nodes: u64,
        /// The smallest memory limit that would be enough.
        needed_bytes: u64,
    },
}

impl Error {
    pub(crate) fn input(place: impl Display, problem: impl Display, remedy: &'static str) -> Self {
        Self::Input { place: place.to_string(), problem: problem.to_string(), remedy }
    }

    /// Puts the `title` of a type or relation before the place of an error in the input.
    pub(crate) fn within(mut self, title: &str) -> Self {
        if let Self::Input { place, .. } | Self::Unreadable { place, .. } = &mut self
            && !title.is_empty()
        {
            *place = format!("{title}, {place}");
        }
        self
    }

    pub(crate) fn unreadable(place: impl Display, cause: impl Display) -> Self {
        Self::Unreadable { place: place.to_string(), cause: cause.to_string() }
    }

    /// Returns a function for `map_err`, which turns an I/O error into [`Error::Scratch`] for this
    /// path.
    pub(crate) fn scratch(path: &Path) -> impl Fn(io::Error) -> Self {
        |cause| Self::Scratch { path: path.to_owned(), cause }
    }

    /// As [`Error::scratch`], for a file that could not be read back.
    pub(crate) fn lost(path: &Path) -> impl Fn(io::Error) -> Self {
        |cause| Self::Lost(format!("{}: {cause}", path.display()))
    }

    pub(crate) fn changed() -> Self {
        Self::input(
            "the input",
            "it changed while it was being imported",
            "Import files that nothing is writing to",
        )
    }
}
