//! Spares the workers from reading through the input as they open it.
//!
//! Some things are known only after a whole file or table has been read, such as where the chunks of a CSV file begin. The
//! importer finds those out once, and hands them to its workers. Each is filed under the versions of the files that it is
//! about, so a worker that sees other files finds nothing, and reads them itself.

use std::collections::BTreeMap;
use std::fmt::Debug;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::Result;
use crate::task::{decode, encode};

/// It is `None` in a process that keeps none, such as an ingest, which opens files without end.
static KEPT: Mutex<Option<Readings>> = Mutex::new(None);

/// What a process has found by reading through its input.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Readings(BTreeMap<u128, Vec<u8>>);

impl Readings {
    /// Has this process use these from now on, and add its own.
    pub fn keep(self) {
        *KEPT.lock() = Some(self);
    }

    /// Those that this process has kept.
    pub fn kept() -> Self {
        KEPT.lock().clone().unwrap_or_default()
    }
}

/// Calls `read`, unless its result is known. `question` must say all that the result depends on.
pub(super) fn once<T: Serialize + DeserializeOwned>(
    question: impl Debug,
    read: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let key = xxh3_128(format!("{question:?}").as_bytes());
    let known = KEPT.lock().as_ref().and_then(|kept| decode(kept.0.get(&key)?).ok());
    let keep = |found: &T| {
        KEPT.lock().iter_mut().for_each(|kept| drop(kept.0.insert(key, encode(found))));
    };
    known.map_or_else(|| read().inspect(keep), Ok)
}
