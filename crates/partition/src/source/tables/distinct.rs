//! Collects the distinct values of a table's columns, such as the nodes that its edges name.

use std::hash::{BuildHasher, Hash};

use arrow_array::ArrayRef;
use foldhash::HashSet;
use foldhash::quality::FixedState;
use parking_lot::Mutex;

use super::table::{RUN_BYTES, Table};
use crate::source::Place;
use crate::{Result, workers};

/// The distinct values of a table's columns, in no order. `values` reads them from one column.
pub(super) fn distinct<T: Hash + Eq + Send>(
    table: &Table,
    columns: usize,
    values: impl Fn(&ArrayRef, usize, Place<'_>) -> Result<Vec<T>> + Sync,
) -> Result<Vec<T>> {
    const SHARDS: usize = 1024;
    let shards: Vec<Mutex<HashSet<T>>> = (0..SHARDS).map(|_| Mutex::default()).collect();
    let read_chunk = |(): &mut (), chunk| {
        table.read(chunk, RUN_BYTES / 64, |place, read| {
            for (at, column) in read[..columns].iter().enumerate() {
                for value in values(column, at, place)? {
                    let shard = FixedState::default().hash_one(&value) as usize % SHARDS;
                    shards[shard].lock().insert(value);
                }
            }
            Ok(())
        })
    };
    workers::run(rayon::current_num_threads(), table.chunks(), || (), read_chunk)?;
    Ok(shards.into_iter().flat_map(Mutex::into_inner).collect())
}
