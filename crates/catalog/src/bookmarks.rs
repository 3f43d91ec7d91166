//! A bookmark records how far a pipeline has read its input, and changes atomically with a write.
//!
//! A write's key makes that one write safe to send again, but only for an hour. A bookmark lets a
//! pipeline resume after any time, from any machine. A write is accepted only if the bookmark has the
//! value that its writer expects, so no input is written twice and none is skipped.
//!
//! A graph's bookmarks also say which writes it has, since [one of them](WRITES_PREFIX) stands for all the
//! writes that move none. That is how a swap or a drop is proved to lose nothing.

use std::collections::BTreeMap;
use std::ops::Bound;

use shoal_wire::Wire;

use shoal_protocol::bookmarks::{
    FILES_PREFIX, KINSHIP_PREFIX, REMOVAL_ORDER, WRITES_PREFIX, files_of, ingested_records, passed,
    writes_of,
};
use shoal_protocol::history::Mark;

use crate::backups::Tracked;
use crate::{Digest, Refusal, State, removal_order};

const MAX_BOOKMARKS: usize = 10_000;
/// No bookmark can have this name. It holds the digest of each list of bookmarks that the import was given.
const IMPORTED: &str = "";

/// A change of a bookmark that goes with a write. If it cannot be made, the write is refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BookmarkMove {
    /// The bookmark's name.
    pub name: String,
    /// The value that the bookmark must have before the write. It is empty for a bookmark that does not
    /// exist yet.
    pub from: Vec<u8>,
    /// What it holds afterwards. Only the pipeline knows what that means.
    pub to: Vec<u8>,
}
shoal_wire::message! { BookmarkMove { 1: name, 2: from, 3: to } }

#[derive(Clone, Default)]
pub(crate) struct Bookmarks(Tracked<String, Vec<u8>>);
shoal_wire::newtype! { Bookmarks(Tracked<String, Vec<u8>>) }

impl FromIterator<(String, Vec<u8>)> for Bookmarks {
    fn from_iter<I: IntoIterator<Item = (String, Vec<u8>)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}

impl Bookmarks {
    /// All that it holds, ascending.
    pub fn entries(&self) -> impl Iterator<Item = (&String, &Vec<u8>)> {
        self.0.iter()
    }

    /// The same, with which of them have been touched.
    pub fn tracked(&self) -> &Tracked<String, Vec<u8>> {
        &self.0
    }

    /// See [`Tracked::track`].
    pub fn track(&mut self, is_noted: bool) {
        self.0.track(is_noted);
    }

    pub fn get(&self, name: &str) -> &[u8] {
        self.0.get(name).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> BTreeMap<String, Vec<u8>> {
        let mut all = BTreeMap::clone(&self.0);
        all.remove(IMPORTED);
        all
    }

    /// Sets one of those that the catalog itself keeps.
    pub fn set(&mut self, name: &str, value: impl Into<Vec<u8>>) {
        self.0.insert(name.into(), value.into());
    }

    pub fn remove(&mut self, name: &str) {
        self.0.remove(name);
    }

    /// Takes the value from `before` of each bookmark that is not here, and deletes those that are empty.
    pub fn inherit(&mut self, before: Self) {
        let changed = std::mem::replace(&mut self.0, before.0);
        self.0.extend(BTreeMap::clone(&changed));
        self.0.retain(|_, value| !value.is_empty());
    }

    /// Sets some of the bookmarks that a graph begins with.
    pub fn import(&mut self, bookmarks: &[(String, Vec<u8>)]) -> Result<(), Refusal> {
        for (name, to) in bookmarks.iter().cloned() {
            let from = self.get(&name).to_vec();
            self.apply(&BookmarkMove { name, from, to })?;
        }
        if !self.were_imported(bookmarks) {
            self.0.entry(IMPORTED.into()).or_default().extend(digest(bookmarks).0);
        }
        Ok(())
    }

    /// Whether the graph began with these bookmarks, whatever has become of them since.
    pub fn were_imported(&self, bookmarks: &[(String, Vec<u8>)]) -> bool {
        self.get(IMPORTED).as_chunks().0.contains(&digest(bookmarks).0)
    }

    /// Notes that the newest epoch of `state` holds a write that no other bookmark stands for.
    pub fn note_write(&mut self, state: &State) {
        if let Some(schema) = state.schema() {
            self.0.insert(writes_of(schema.graph), state.mark().to_string().into());
        }
    }

    /// The name of one of the `other` bookmarks that these, of the graph `state`, are not proved to have reached.
    /// Before format version 13, the proof is not `by_identity`.
    pub fn lacks<'a>(&self, state: &State, other: &'a Self, by_identity: bool) -> Option<&'a str> {
        let mut names = other.0.keys().map(String::as_str);
        names.find(|name| !self.has_reached(state, name, other.get(name), by_identity))
    }

    /// The name of one of the `other` bookmarks that begins as its twin here does, but that no ingest is known to own.
    /// Only an ingest of files has more in its bookmark than says how far it has come.
    pub fn mistakes<'a>(&self, other: &'a Self) -> Option<&'a str> {
        let is_mistaken = |name: &&str| {
            let (own, wanted, files) = (self.get(name), other.get(name), files_of(name));
            let has_files = |it: &Self| it.0.keys().any(|name| name.starts_with(&files));
            own != wanted
                && ingested_records(own).is_some_and(|it| Some(it) == ingested_records(wanted))
                && !has_files(self)
                && !has_files(other)
        };
        other
            .0
            .keys()
            .map(String::as_str)
            .filter(|it| !it.starts_with(KINSHIP_PREFIX))
            .find(is_mistaken)
    }

    fn has_reached(&self, state: &State, name: &str, value: &[u8], by_identity: bool) -> bool {
        let own = self.get(name);
        if own == value || name == IMPORTED || name.starts_with(FILES_PREFIX) {
            return true;
        }
        if !name.starts_with(WRITES_PREFIX) {
            let Some(wanted) = ingested_records(value) else { return false };
            return match by_identity {
                true => {
                    [own, self.get(&passed(name))].map(ingested_records).contains(&Some(wanted))
                }
                false => ingested_records(own).is_some_and(|own| wanted.0 < own.0),
            };
        }
        if by_identity && name.starts_with(KINSHIP_PREFIX) {
            return true;
        }
        if name == REMOVAL_ORDER {
            return removal_order::has_reached(own, value);
        }
        let parse = |value| std::str::from_utf8(value).ok()?.parse::<Mark>().ok();
        let Some((wanted, own)) = parse(value).zip(parse(own)) else { return false };
        // An epoch's number may have been used again since. Only the graph itself knows its earlier branches.
        let is_itself = state.schema().is_some_and(|schema| name == writes_of(schema.graph));
        let had = if is_itself { state.layout.lineage.mark(wanted.epoch) } else { own };
        wanted.epoch <= own.epoch && wanted.branch == had.branch
    }

    /// Refuses a move that [`Bookmarks::apply`] would.
    pub fn check(&self, BookmarkMove { name, from, to }: &BookmarkMove) -> Result<(), Refusal> {
        if self.get(name) != from {
            return Err(Refusal::Bookmark(format!(
                "bookmark {name:?} is not where this write expects: read it, and go on from there"
            )));
        }
        let later = self.0.range::<str, _>((Bound::Included(WRITES_PREFIX), Bound::Unbounded));
        let uncounted = later.take_while(|(name, _)| name.starts_with(WRITES_PREFIX)).count();
        let count = self.0.len() - usize::from(self.0.contains_key(IMPORTED)) - uncounted;
        let count = if name.starts_with(WRITES_PREFIX) { uncounted } else { count };
        if !(to.is_empty() || count < MAX_BOOKMARKS || self.0.contains_key(name)) {
            let problem = format!("there are {MAX_BOOKMARKS} bookmarks already: delete old ones");
            return Err(Refusal::Bookmark(problem));
        }
        Ok(())
    }

    pub fn apply(
        &mut self,
        moved @ BookmarkMove { name, to, .. }: &BookmarkMove,
    ) -> Result<(), Refusal> {
        self.check(moved)?;
        match to.is_empty() {
            true => self.0.remove(name),
            false => self.0.insert(name.clone(), to.clone()),
        };
        Ok(())
    }
}

/// Catalogs keep these digests, so this function must never change.
fn digest(bookmarks: &[(String, Vec<u8>)]) -> Digest {
    let mut bytes = Vec::new();
    bookmarks.len().put(&mut bytes);
    for text in bookmarks.iter().flat_map(|(name, value)| [name.as_bytes(), value]) {
        text.len().put(&mut bytes);
        bytes.extend(text);
    }
    Digest::of(&bytes)
}
