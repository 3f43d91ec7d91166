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
    let (key, known) = (key_of(&question), known(&question));
    let keep = |found: &T| {
        KEPT.lock().iter_mut().for_each(|kept| drop(kept.0.insert(key, encode(found))));
    };
    known.map_or_else(|| read().inspect(keep), Ok)
}

/// The result of an earlier call of [`once`], in this process or in its importer.
pub(super) fn known<T: DeserializeOwned>(question: impl Debug) -> Option<T> {
    KEPT.lock().as_ref().and_then(|kept| decode(kept.0.get(&key_of(question))?).ok())
}

fn key_of(question: impl Debug) -> u128 {
    xxh3_128(format!("{question:?}").as_bytes())
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::*;
    use crate::source::{Columns, Source, Tables};

    #[test]
    fn a_file_is_read_through_again_only_if_it_is_another_version() -> anyhow::Result<()> {
        let folder = tempfile::tempdir()?;
        let path = folder.path().join("edges.csv");
        let edges = || {
            let tables = Tables::open_graph(None, &path.to_string_lossy(), Columns::default());
            tables.map(|it| it.shape().edges)
        };
        fs::write(&path, "src,dst\n1,2\n3,4\n")?;
        Readings::default().keep();
        assert_eq!(edges()?, 2);
        decode::<Readings>(&encode(&Readings::kept()))?.keep();

        // Only a process that reads it can tell this from the first.
        let modified = fs::metadata(&path)?.modified()?;
        fs::write(&path, "src,dst\n111,222\n")?;
        File::open(&path)?.set_modified(modified)?;
        assert_eq!(edges()?, 2);
        File::open(&path)?.set_modified(modified + std::time::Duration::from_secs(1))?;
        assert_eq!(edges()?, 1);
        Ok(())
    }
}
