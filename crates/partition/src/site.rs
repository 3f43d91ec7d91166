//! An import, with the importer's folder for it.

use std::path::PathBuf;

use crate::source::Input;
use crate::{Job, Options, Result, Scratch};

/// An import, with the importer's folder for it. Dropping it deletes that folder.
pub struct Site<'a> {
    /// What is imported.
    pub job: Job<'a>,
    /// It has what an earlier run of the same import has left.
    pub scratch: Scratch,
}

impl<'a> Site<'a> {
    /// Fails if the options or the input's columns are wrong.
    pub fn open(
        input: impl Into<Input<'a>>,
        partitions: u32,
        options: &'a Options,
    ) -> Result<Self> {
        let job = Job::new(input, partitions, options)?;
        Ok(Self { scratch: Scratch::open(&options.scratch, job.identity())?, job })
    }

    /// Keeps the folder so that the same import can resume, and returns it. Returns `None` if a later run could not
    /// recognize the input.
    pub fn suspend(&self) -> Option<PathBuf> {
        self.job.identity().map(|_| self.scratch.keep())
    }
}
