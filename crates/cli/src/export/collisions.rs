//! Finds the string ids whose hashes collide, so that an import can give them the same integer ids.
//!
//! Of two strings with one hash, the first to reach the graph keeps it. An import cannot tell from the
//! tables which that was.

use std::collections::BTreeMap;

use anyhow::Result;
use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use arrow_array::types::Int64Type;
use parking_lot::Mutex;
use shoal_client::{Call, Names};
use shoal_types::names::candidate;

use super::strings::Strings;

/// The exported nodes that did not get the first hash of their string, by their integer ids.
#[derive(Default)]
pub struct Collisions(Mutex<BTreeMap<i64, String>>);

impl Collisions {
    /// Looks through a page of a table, which is given both with integer ids and with string ids.
    pub fn note(&self, page: &RecordBatch, named: &RecordBatch, nameless_prefix: Option<&str>) {
        let Some((ids, names)) = page.column_by_name("id").zip(named.column_by_name("id")) else {
            return;
        };
        let (ids, names) = (ids.as_primitive::<Int64Type>(), names.as_string::<i32>());
        for (&id, name) in ids.values().iter().zip(names.iter().flatten()) {
            if id != candidate(name, 0) && !nameless_prefix.is_some_and(|it| name.starts_with(it)) {
                self.0.lock().insert(id, name.to_owned());
            }
        }
    }

    /// Adds the strings whose nodes have been dropped. A feed that is read again from its start names them,
    /// and checks its records by their integer ids.
    pub fn note_dropped(&self, names: &Names) {
        match names.displaced(&Call::default()) {
            Ok(displaced) => self.0.lock().extend(displaced),
            Err(error) => eprintln!(
                "warning: the strings of dropped nodes could not be read ({error}). If two of them \
                 collide, an ingest into the new graph can go on only with --after"
            ),
        }
    }

    /// The strings of those nodes, each after the strings that had taken its earlier hashes. One that has been erased is
    /// given as a node without a string is.
    pub fn in_order(self, names: &Strings) -> Result<Vec<String>> {
        let mut ordered = Vec::new();
        for (id, name) in self.0.into_inner() {
            add(id, name, names, &mut ordered)?;
        }
        Ok(ordered)
    }
}

fn add(id: i64, name: String, names: &Strings, ordered: &mut Vec<String>) -> Result<()> {
    if ordered.contains(&name) {
        return Ok(());
    } else if names.nameless_prefix().is_some_and(|it| name.starts_with(it)) {
        ordered.push(name);
        return Ok(());
    }
    let hashes = (0..).map(|attempt| candidate(&name, attempt));
    let taken = Vec::from_iter(hashes.take_while(|&hash| hash != id));
    for (&id, holder) in taken.iter().zip(names.of(&taken)?) {
        add(id, holder, names, ordered)?;
    }
    ordered.push(name);
    Ok(())
}
