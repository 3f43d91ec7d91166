//! Keeps a change that arrives late from undoing a later one.
//!
//! A call whose outcome was in doubt may still be on its way when its caller has moved on. It would then drop the
//! group or the pin that has since taken the name, or bring back an old window. So such a change names the version of
//! the layout that its caller knew, and is refused if its subject has been changed since. A caller that is still
//! waiting learns the present version, and asks again.

use std::collections::VecDeque;

use shoal_protocol::OUTDATED_CHANGE;
use shoal_types::Epoch;

use super::{Catalog, invalid};
use crate::{Digest, Verdict};

const SUBJECTS_REMEMBERED: usize = 1_024;

/// What a change is about.
#[derive(Clone, PartialEq)]
pub(super) enum Subject {
    /// A pin, with the epoch that was asked for. An unpin has none.
    Pin(String, Option<Epoch>),
    /// A group of features, by its type of node and its name.
    Group(String, String),
    /// These two have a digest of what was asked for.
    Rules(Digest),
    Feeds(Digest),
}
shoal_wire::oneof! { Subject { 1: Pin(1: name, 2: epoch), 2: Group(1: node_type, 2: name), 3: Rules(1: asked), 4: Feeds(1: asked) } }

impl Subject {
    fn is_the_same_thing(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Pin(name, _), Self::Pin(other, _)) => name == other,
            (Self::Rules(_), Self::Rules(_)) | (Self::Feeds(_), Self::Feeds(_)) => true,
            _ => self == other,
        }
    }
}

/// The version of the layout in which each subject was last changed.
#[derive(Clone, Default)]
pub(super) struct LastChanges {
    oldest_first: VecDeque<(Subject, u64)>,
    /// No other subject has been changed after this version.
    forgotten: u64,
}
shoal_wire::message! { LastChanges { 1: oldest_first, 2: forgotten } }

impl LastChanges {
    /// Whether a change could undo one that came after the version that its caller knew. Asking for the same pin, rules or
    /// feeds as the last one did undoes nothing, and every writer may do that as it starts.
    fn outdates(&self, subject: &Subject, known: u64) -> bool {
        match self.oldest_first.iter().find(|it| it.0.is_the_same_thing(subject)) {
            Some((last @ (Subject::Pin(..) | Subject::Rules(_) | Subject::Feeds(_)), _))
                if last == subject =>
            {
                false
            }
            last => known < last.map_or(self.forgotten, |it| it.1),
        }
    }

    fn note(&mut self, subject: Subject, version: u64) {
        self.oldest_first.retain(|it| !it.0.is_the_same_thing(&subject));
        self.oldest_first.push_back((subject, version));
        if self.oldest_first.len() > SUBJECTS_REMEMBERED {
            self.forgotten = self.oldest_first.pop_front().map_or(0, |it| it.1);
        }
    }
}

impl Catalog {
    /// Makes a change once for its `nonce`, unless the subject has been changed after the `known_version`.
    pub(super) fn in_turn(
        &mut self,
        subject: Subject,
        nonce: u64,
        known_version: Option<u64>,
        change: impl FnOnce(&mut Self) -> Verdict,
    ) -> Verdict {
        self.once(nonce, |this| {
            if !this.state.layout.uses(13) {
                return change(this);
            }
            if known_version.is_some_and(|known| this.last_changes.outdates(&subject, known)) {
                return invalid(OUTDATED_CHANGE);
            }
            let outcome = change(this)?;
            // Setting the same again must also hold off a change that is on its way.
            let version = this.edit().version;
            this.last_changes.note(subject, version);
            Ok(outcome)
        })
    }
}
