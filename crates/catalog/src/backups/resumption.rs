//! How an unfinished import is made a restore.

use bytes::Bytes;
use shoal_types::Epoch;

use super::{Key, Note};
use crate::keys::Keys;
use crate::{Refusal, Time};

const PIECE_BYTES: usize = 1 << 19;
const PIECE_KEYS: usize = 1 << 13;

/// One step of that. Each piece says how many bytes or keys come before it, so it can be repeated. The import is
/// committed only if all have come since the last `Begin`.
#[derive(Clone, Debug, PartialEq)]
pub enum Resume {
    /// Says what is to come.
    Begin {
        /// The epoch that the import's files are at.
        epoch: Epoch,
        /// The size of the whole [`Note`] of that epoch.
        note_bytes: usize,
        /// The number of keys.
        keys: usize,
    },
    /// A piece of the encoded note.
    Note(usize, Bytes),
    /// The keys of some of the last writes, in order. Their time starts again.
    Keys(usize, Vec<Key>),
}
shoal_wire::oneof! {
    Resume { 1: Begin { 1: epoch, 2: note_bytes, 3: keys }, 2: Note(1: before, 2: piece), 3: Keys(1: before, 2: piece) }
}

impl Resume {
    /// All the steps for a whole note and these keys, in order.
    pub fn steps(note: &Note, keys: &[Key]) -> impl Iterator<Item = Self> {
        let (epoch, note) = (note.epoch, Bytes::from(shoal_wire::encode(note)));
        let begin = Self::Begin { epoch, note_bytes: note.len(), keys: keys.len() };
        let pieces = (0..note.len())
            .step_by(PIECE_BYTES)
            .map(move |at| Self::Note(at, note.slice(at..note.len().min(at + PIECE_BYTES))));
        let keys = (0..).step_by(PIECE_KEYS).zip(keys.chunks(PIECE_KEYS));
        [begin].into_iter().chain(pieces).chain(keys.map(|(at, it)| Self::Keys(at, it.into())))
    }
}

/// What has come so far. The keys go straight into the catalog's table.
#[derive(Clone, Default)]
pub(crate) struct Resumption {
    epoch: Epoch,
    note: Vec<u8>,
    note_bytes: usize,
    keys_taken: usize,
    keys: usize,
}
shoal_wire::message! { Resumption { 1: epoch, 2: note, 3: note_bytes, 4: keys_taken, 5: keys } }

impl Resumption {
    /// Takes a step for a graph that `is_timed` or not. A piece that is out of turn is passed over.
    pub fn take(&mut self, step: &Resume, table: &mut Keys, is_timed: bool, now: Time) {
        match *step {
            Resume::Begin { epoch, note_bytes, keys } => {
                (*self, *table) =
                    (Self { epoch, note_bytes, keys, ..Self::default() }, Keys::default());
            }
            Resume::Note(before, ref piece) if before == self.note.len() => self.note.extend(piece),
            Resume::Keys(before, ref keys)
                if before == self.keys_taken && keys.iter().all(|it| it.is_timed() == is_timed) =>
            {
                keys.iter().for_each(|key| table.restore(key, now));
                self.keys_taken += keys.len();
            }
            Resume::Note(..) | Resume::Keys(..) => {}
        }
    }

    /// The note, if all has come.
    pub fn finish(&self) -> Result<Note, Refusal> {
        let refuse = |why| Refusal::Invalid(format!("nothing was restored: {why}"));
        if (self.note.len(), self.keys_taken) != (self.note_bytes, self.keys) {
            return Err(refuse(
                "some of its bookmarks or keys did not arrive. Run it again".into(),
            ));
        }
        let note: Note = shoal_wire::decode(&self.note).map_err(|it| refuse(it.to_string()))?;
        let epochs = Epoch::IMPORT..=self.epoch.min(Epoch(1 << 60));
        let is_sound = note.is_whole
            && note.epoch == self.epoch
            && note.position().0 < 1 << 60
            && note
                .pinned()
                .iter()
                .chain([&note.epoch, &note.horizon()])
                .all(|it| epochs.contains(it));
        is_sound.then_some(note).ok_or_else(|| refuse("the backup contradicts itself".into()))
    }
}
