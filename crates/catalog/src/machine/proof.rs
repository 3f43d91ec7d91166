//! Proves that taking a graph out of service loses no acknowledged write and no pin.
//!
//! The proof is in the graphs' [bookmarks](crate::bookmarks), which travel with the data, from a graph to its
//! export and on to the copy. The catalog remembers nothing else of how graphs are related. So whatever is
//! forgotten or was never told can only cause a refusal.

use shoal_protocol::bookmarks::{FILES_PREFIX, WRITES_PREFIX};
use shoal_protocol::status::EXPORT_PIN_PREFIX;

use super::{Catalog, invalid};
use crate::{Commit, Refusal};

impl Catalog {
    /// Refuses unless this graph, which has this `name`, has no pin, and one of its `heirs` has all its writes.
    pub(super) fn require_heir<'a>(
        &self,
        name: &str,
        heirs: impl IntoIterator<Item = (&'a str, &'a Self)>,
    ) -> Result<(), Refusal> {
        let lacked_by = |heir: &Self| heir.bookmarks.lacks(&heir.state, &self.bookmarks);
        let mut lacking = Vec::from_iter(heirs.into_iter().map(|(name, it)| (name, lacked_by(it))));
        let heir = match lacking[..] {
            [(heir, _)] => format!("{heir:?}"),
            _ => "another graph".to_owned(),
        };
        // A graph that has taken no write needs no heir.
        lacking.push(("", lacked_by(&Self::default())));
        if let Some(bookmark) = lacking[0].1.filter(|_| lacking.iter().all(|it| it.1.is_some())) {
            let (which, remedy) = match bookmark.starts_with(WRITES_PREFIX) {
                true => (
                    "without a bookmark".to_owned(),
                    "Pause those writers, and import a new export",
                ),
                false => (
                    format!("under the bookmark {bookmark:?}"),
                    "Stop that writer, and bring it as far on the other graph",
                ),
            };
            return invalid(format!(
                "nothing was changed, since writes would be lost: {name:?} has writes {which}, and \
                 nothing proves that {heir} has them all. {remedy}. To do without the proof, add --force"
            ));
        }
        match self.state.layout.pins.keys().find(|pin| !pin.starts_with(EXPORT_PIN_PREFIX)) {
            Some(pin) => invalid(format!(
                "nothing was changed, since {name:?} has the pin {pin:?}, which no other graph can take \
                 over: unpin it, or add --force"
            )),
            None => Ok(()),
        }
    }
}

impl Commit {
    /// Whether its own bookmark does not show that a graph has this write. One that deletes its bookmark
    /// takes away what showed that of all the earlier ones.
    pub(super) fn leaves_no_trace(&self) -> bool {
        match self.bookmark.as_ref().filter(|it| it.from != it.to) {
            Some(moved) => moved.to.is_empty() && !moved.name.starts_with(FILES_PREFIX),
            None => self.partitions.iter().next().is_some(),
        }
    }
}
