//! A bookmark records how far a pipeline has read its input, and changes atomically with a write.
//!
//! A write's key makes that one write safe to send again, but only for an hour. A bookmark lets a
//! pipeline resume after any time, from any machine. A write is accepted only if the bookmark has the
//! value that its writer expects, so no input is written twice and none is skipped.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Refusal;

const MAX_BOOKMARKS: usize = 10_000;

/// A change of a bookmark that goes with a write. If it cannot be made, the write is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookmarkMove {
    /// The bookmark's name.
    pub name: String,
    /// The value that the bookmark must have before the write. It is empty for a bookmark that does not
    /// exist yet.
    pub from: Vec<u8>,
    /// What it holds afterwards. Only the pipeline knows what that means.
    pub to: Vec<u8>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bookmarks(BTreeMap<String, Vec<u8>>);

impl Bookmarks {
    pub fn get(&self, name: &str) -> &[u8] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> BTreeMap<String, Vec<u8>> {
        self.0.clone()
    }

    pub fn apply(&mut self, BookmarkMove { name, from, to }: &BookmarkMove) -> Result<(), Refusal> {
        if self.get(name) != from {
            return Err(Refusal::Bookmark(format!(
                "bookmark {name:?} is not where this write expects: read it, and go on from there"
            )));
        }
        if to.is_empty() {
            self.0.remove(name);
        } else if self.0.len() < MAX_BOOKMARKS || self.0.contains_key(name) {
            self.0.insert(name.clone(), to.clone());
        } else {
            let problem = format!("there are {MAX_BOOKMARKS} bookmarks already: delete old ones");
            return Err(Refusal::Bookmark(problem));
        }
        Ok(())
    }
}
