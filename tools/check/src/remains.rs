//! Searches the servers' files for the rows that were written to nodes which have been erased since.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use shoal_types::Epoch;

use crate::Record;
use crate::typed::{self, TYPES};

/// The start of a row. No row is shorter, and it has 93 random bits.
type Start = [u8; 12];

/// The rows that must be gone.
pub struct Remains {
    nodes: HashMap<Start, i64>,
    /// By their first two bytes, whether any begins so.
    sieve: Vec<bool>,
}

impl Remains {
    pub fn of(record: &Record) -> anyhow::Result<Self> {
        let (import, mut nodes) = (&record.import, HashMap::new());
        let finished = record.erasures.iter().filter(|it| it.finished.is_some());
        let erased: HashMap<i64, Epoch> = finished
            .flat_map(|it| it.ids.iter().filter_map(|&id| Some((id, it.epoch()?))))
            .collect();
        let mut add = |epoch, ids: &[i64], x: &[u8]| {
            let rows = ids.iter().zip(x.chunks(x.len().checked_div(ids.len()).unwrap_or(1)));
            let gone = rows.filter(|(id, _)| erased.get(id).is_some_and(|&last| epoch <= last));
            nodes.extend(gone.filter_map(|(&id, row)| Some((*row.first_chunk()?, id))));
        };
        for (write, (_, ack)) in record.writes.iter().filter_map(|it| Some((it, it.ack()?))) {
            if !write.contents.ids.iter().any(|id| erased.contains_key(id)) {
                continue;
            } else if !import.typed {
                add(ack.epoch, &write.contents.ids, &write.contents.rows(import.graph.row_bytes()));
                continue;
            }
            for own in typed::written(import, &write.contents, write.time).nodes {
                let place = TYPES.iter().position(|&it| it == own.node_type).unwrap_or(0);
                let ids = Vec::from_iter(own.ids.iter().map(|&id| typed::node(place, id)));
                own.features.iter().for_each(|(_, x)| add(ack.epoch, &ids, x));
            }
        }
        if !import.typed && !erased.is_empty() {
            let imported = import.contents()?;
            add(Epoch::IMPORT, &imported.ids, &imported.rows(import.graph.row_bytes()));
        }
        let mut sieve = vec![false; 1 << 16];
        nodes.keys().for_each(|it: &Start| sieve[place(it)] = true);
        Ok(Self { nodes, sieve })
    }

    /// Reports each file at or under `path` that has one of them. What a restore has set aside is its user's to delete.
    pub fn search(&self, path: &Path, report: &impl Fn(String)) {
        if self.nodes.is_empty()
            || path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"lost-"))
        {
            return;
        }
        fs::read_dir(path)
            .into_iter()
            .flatten()
            .flatten()
            .for_each(|it| self.search(&it.path(), report));
        let bytes = path.is_file().then(|| fs::read(path).ok()).flatten().unwrap_or_default();
        let mut likely = bytes.windows(size_of::<Start>()).filter(|it| self.sieve[place(it)]);
        if let Some(id) = likely.find_map(|it| self.nodes.get(it)) {
            report(format!("{} has a row of node {id}, which was erased", path.display()));
        }
    }
}

fn place(start: &[u8]) -> usize {
    u16::from_le_bytes([start[0], start[1]]).into()
}
