//! Files that are a series of encoded items, each after its length.

use shoal_wire::Wire;

use super::folder::{FileEntry, FileWriter};
use crate::StoreError;
use crate::packed::{framed, frames};

/// Writes a whole file. `pace` is told each amount written, and may sleep.
pub(crate) fn save_items(
    items: impl Iterator<Item = impl Wire>,
    mut file: FileWriter,
    files: &mut Vec<FileEntry>,
    pace: &mut dyn FnMut(usize),
) -> Result<(), StoreError> {
    for item in items {
        let bytes = framed(&item);
        file.write(&bytes)?;
        pace(bytes.len());
    }
    file.finish(files)
}

/// What [`save_items`] wrote, with `None` for an item that is malformed.
pub(crate) fn items<T: Wire>(file: &[u8]) -> impl Iterator<Item = Option<T>> {
    frames(file).map(|item| item.and_then(T::take).ok())
}
