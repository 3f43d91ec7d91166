//! How the string ids of an import become integers.
//!
//! Nearly every string id (*name*) gets its first [candidate], which needs no table. So a process holds only the few
//! names that have lost theirs to another. The import finds those in its first stages (`ids`).

use std::sync::OnceLock;

use foldhash::{HashMap, HashSet};
use shoal_types::names::candidate;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Error, Result};

/// The smallest default and the largest allowed width, in bytes, of a row in the table of names. A row
/// holds one name.
const MIN_WIDTH: u32 = shoal_types::names::NameTable::USUAL_WIDTH;
const MAX_WIDTH: u32 = shoal_types::names::NameTable::MAX_WIDTH;

/// The rules by which the string ids of an import get their integers. All types share them.
pub struct Names {
    /// What the user has asked for.
    width: Option<u32>,
    /// An export writes a node that has no name as this and its id. Such a node is not in the table of names.
    nameless_prefix: Option<String>,
    /// The names that get their ids before all others, whether or not the input has them.
    reserved: HashMap<String, i64>,
    /// The other names that do not get their first candidate, once those are known.
    displaced: OnceLock<HashMap<String, i64>>,
    /// See [`NameTable::lacks_erased`](shoal_types::names::NameTable::lacks_erased).
    pub(crate) lacks_erased: bool,
}

impl Names {
    /// The names in `first` get their ids before all others, and in their order. One that is no name only keeps its id free.
    pub(super) fn new(
        first: &[String],
        width: Option<u32>,
        nameless_prefix: Option<String>,
        lacks_erased: bool,
    ) -> Self {
        let (mut taken, mut reserved) = (HashSet::default(), HashMap::default());
        for name in first {
            let nameless =
                nameless_prefix.as_ref().and_then(|it| name.strip_prefix(it)?.parse().ok());
            if let Some(id) = nameless {
                taken.insert(id);
                continue;
            }
            let mut candidates = (0..).map(|attempt| candidate(name, attempt));
            let free = || candidates.find(|&id| taken.insert(id)).expect("candidates never end");
            reserved.entry(name.clone()).or_insert_with(free);
        }
        Self { width, nameless_prefix, reserved, displaced: OnceLock::new(), lacks_erased }
    }

    /// The width of a row in the table of names, if the `longest` in the input has this many bytes.
    pub(crate) fn width(&self, longest: usize) -> Result<u32> {
        let longest = self.reserved.keys().map(String::len).fold(longest, usize::max);
        let usual = longest.next_power_of_two().clamp(MIN_WIDTH as usize, MAX_WIDTH as usize);
        let width = self.width.unwrap_or(usual as u32);
        if longest > width as usize || !(1..=MAX_WIDTH).contains(&width) {
            let problem = format!("the longest has {longest} bytes, and the limit is {width}");
            return Err(Error::input("the string ids", problem, "Set --name-bytes, up to 4096"));
        }
        Ok(width.next_multiple_of(4))
    }

    pub(crate) fn reserved(&self) -> &HashMap<String, i64> {
        &self.reserved
    }

    pub(crate) fn displaced(&self) -> Option<&HashMap<String, i64>> {
        self.displaced.get()
    }

    /// They follow from the input, so every call has the same ones.
    pub(crate) fn set_displaced(&self, displaced: impl Iterator<Item = (String, i64)>) {
        self.displaced.get_or_init(|| displaced.collect());
    }

    /// The id that a string stands for, if it is not a name.
    #[inline]
    pub(crate) fn nameless_id(&self, text: &str) -> Option<i64> {
        let id = text.strip_prefix(self.nameless_prefix.as_ref()?)?.parse().ok();
        id.filter(|_| !self.reserved.contains_key(text))
    }

    /// The id that a string gets unless it is displaced.
    #[inline]
    pub(crate) fn claim(&self, text: &str) -> i64 {
        let known = self.reserved.get(text).copied().or_else(|| self.nameless_id(text));
        known.unwrap_or_else(|| candidate(text, 0))
    }

    /// The id of a string. Until the displaced names are known, it is their [claim](Self::claim).
    #[inline]
    pub(crate) fn id_of(&self, text: &str) -> i64 {
        self.displaced().and_then(|it| it.get(text).copied()).unwrap_or_else(|| self.claim(text))
    }

    /// A second hash, which tells apart the names that claim one id. It is zero for a string that is not a name,
    /// since a node may have been given its name while it was being exported.
    #[inline]
    pub(crate) fn mark(&self, text: &str) -> u64 {
        self.nameless_id(text)
            .map_or_else(|| xxh3_64_with_seed(text.as_bytes(), u64::MAX) | 1, |_| 0)
    }
}
