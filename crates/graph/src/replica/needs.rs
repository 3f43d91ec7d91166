//! Which rows a fold must keep, and *settling* the current ones.
//!
//! A rewritten row leaves a dead one in the imported nodes' file, and dead and living rows share every
//! page. So when enough have been rewritten, a fold writes that file afresh, with each node's current row
//! at its slot. Version 0 then means that row, and reads of recent epochs need no file of versions for it.
//! The rows that it *displaces* become versions, if an epoch that is kept still needs them.

use super::compact::Pacer;
use crate::disk::folder::{FileSet, Kind};
use crate::disk::history::Mark;
use crate::disk::rows::{RowWriter, Version};
use crate::machine::has_room_for;
use crate::state::State;
use crate::{FileEntry, StoreError};

/// Rows are settled once one imported node in this many has a version.
const SETTLE_ONE_IN: usize = 16;

/// How many versions ahead of the one in hand their cells are asked for.
const AHEAD: usize = 8;

/// Who needs a version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    None,
    /// Only epochs before the fold's.
    Past,
    Current,
}

pub(super) struct Needs {
    /// By old number.
    pub of_version: Vec<Need>,
    /// The slots whose version 0 is to become a version like any other, ascending.
    pub displaced: Vec<u32>,
    imported: u32,
    /// The imported nodes that have a version, by ascending slot.
    rewritten: Vec<Rewritten>,
}

struct Rewritten {
    slot: u32,
    current: Version,
    is_zero_needed: bool,
}

impl Needs {
    pub fn new(state: &State) -> Self {
        let of_version = vec![Need::None; state.tally.versions as usize + 1];
        let imported = state.base.layout.imported;
        Self { of_version, displaced: Vec::new(), imported, rewritten: Vec::new() }
    }

    /// Takes in the next slot's current version, and the marks that are kept of its others.
    pub fn note(&mut self, slot: u32, current: Version, marks: &[Mark]) {
        self.of_version[current as usize] = Need::Current;
        marks.iter().for_each(|mark| self.of_version[mark.before as usize] = Need::Past);
        if current != 0 && slot < self.imported {
            let is_zero_needed = marks.iter().any(|mark| mark.before == 0);
            self.rewritten.push(Rewritten { slot, current, is_zero_needed });
        }
    }

    /// Not if the new file would push the old one, which is still being read, out of memory.
    pub fn is_worth_settling(&self, state: &State) -> bool {
        self.rewritten.len() > self.imported as usize / SETTLE_ONE_IN
            && has_room_for(u64::from(self.imported) * state.base.cells.bytes as u64)
    }

    /// Adds to `files` a new one of the imported nodes' rows.
    pub fn settle(
        &mut self,
        state: &State,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (mut file, cells) = (RowWriter::new(set.create(Kind::Rows)), state.base.cells);
        let mut rewritten = &self.rewritten[..];
        for slot in 0..self.imported {
            let mut version = 0;
            if let Some(row) = rewritten.first().filter(|row| row.slot == slot) {
                if let Some(later) = rewritten.get(AHEAD) {
                    state.place_of_written(later.current).cell().prefetch();
                }
                self.of_version[row.current as usize] = Need::None;
                self.displaced.extend(row.is_zero_needed.then_some(slot));
                (version, rewritten) = (row.current, &rewritten[1..]);
            }
            file.push(|cell| state.place_of(slot, version).append(cell))?;
            pacer.add(cells.bytes);
        }
        file.finish(files)
    }
}
