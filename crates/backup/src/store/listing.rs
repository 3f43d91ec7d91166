//! What a listing asks for, and what it gives.

use std::time::{Duration, SystemTime};

/// The objects in a folder whose names, without that folder's, sort after one and up to another.
#[derive(Clone)]
pub struct Names {
    pub folder: String,
    pub after: String,
    pub last: Option<String>,
}

impl Names {
    pub fn after(folder: &str, after: &str) -> Self {
        Self { folder: folder.into(), after: after.into(), last: None }
    }

    pub fn up_to(self, last: Option<String>) -> Self {
        Self { last, ..self }
    }

    pub(super) fn has(&self, name: &str) -> bool {
        *name > *self.after && !self.end_before(name)
    }

    pub(super) fn end_before(&self, name: &str) -> bool {
        self.last.as_deref().is_some_and(|last| last < name)
    }
}

/// One object of a listing.
pub struct Listed {
    pub name: String,
    /// The size of its contents.
    pub bytes: u64,
    pub age: Duration,
}

impl Listed {
    /// `stored_bytes` includes the checksum.
    pub(super) fn new(name: String, stored_bytes: u64, modified: SystemTime) -> Self {
        let bytes = stored_bytes.saturating_sub(size_of::<u64>() as u64);
        Self { name, bytes, age: modified.elapsed().unwrap_or_default() }
    }
}
