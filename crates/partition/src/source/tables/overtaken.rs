//! Finds the rows that became known only after a later row of their node, or together with one.
//!
//! | `time` | `known_at` | the row |
//! | --- | --- | --- |
//! | 10 | 10 | holds from 10 |
//! | 30 | 50 | holds from 50 |
//! | 20 | 60 | is left out, since it would replace the row of 30 |
//! | 25 | 50 | is left out too |
//!
//! The servers leave such rows out of a write. An import must not store them either.

use std::cmp::Reverse;
use std::path::Path;

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use shoal_spill::{Reader, Writer};
use shoal_types::{Time, mix};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::source::{NodeRun, Source};
use crate::task::records;
use crate::{Error, Result, threads};

/// About how many rows are compared in memory at once. A larger table is divided by node on disk.
pub(super) const ROWS_AT_ONCE: u64 = 1 << 20;
const BUFFER_BYTES: usize = 16 << 20;

/// For each chunk of a table, the numbers of those rows within their file, ascending.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Overtaken(Vec<Vec<u64>>);

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Row {
    /// The id and the mark of its name, since two names may still claim one id.
    node: [u64; 2],
    known_at: Time,
    time: Time,
    chunk: u64,
    number: u64,
}

/// Hands over the rows that have a time of their own. Others neither overtake nor are overtaken.
fn read(source: &dyn Source, each: impl Fn(&[Row]) + Sync) -> Result<()> {
    let (threads, chunks) = (rayon::current_num_threads(), source.shape().node_chunks);
    let read_chunk = |rows: &mut Vec<Row>, chunk| {
        source.read_nodes(chunk, &mut |run| {
            let all = (0..run.ids.len()).map(|at| Row {
                node: [run.ids[at] as u64, source.names().map_or(0, |it| it.mark(run.strings[at]))],
                known_at: run.time_of(at),
                time: run.row_time_of(at),
                chunk: chunk as u64,
                number: run.place.after(at).row,
            });
            rows.clear();
            rows.extend(all.filter(|it| it.time > Time::MIN));
            each(rows);
            Ok(())
        })
    };
    threads::run(threads, chunks, Vec::new, read_chunk).map(drop)
}

impl Overtaken {
    /// Reads the table once. If it has more rows than are compared `at_once`, they wait in a file in `scratch`.
    pub fn find(source: &dyn Source, scratch: &Path, at_once: u64) -> Result<Self> {
        let mut found = Self(vec![Vec::new(); source.shape().node_chunks]);
        let buckets = source.shape().nodes.div_ceil(at_once);
        if buckets <= 1 {
            let all = Mutex::new(Vec::new());
            read(source, |rows| all.lock().extend_from_slice(rows))?;
            found.add(&mut all.into_inner());
        } else {
            let failed = Error::scratch(scratch);
            std::fs::create_dir_all(scratch).map_err(&failed)?;
            let file = tempfile::NamedTempFile::with_prefix_in("shoal-import-", scratch);
            let file = file.map_err(&failed)?;
            let writer = Mutex::new(Writer::create(file.path(), buckets as usize, BUFFER_BYTES));
            read(source, |rows| {
                let mut writer = writer.lock();
                for row in rows {
                    let bucket = (mix(row.node[0]) % buckets) as usize;
                    writer.room(bucket, size_of::<Row>()).extend_from_slice(row.as_bytes());
                }
            })?;
            writer.into_inner().finish().map_err(&failed)?;
            let (mut rows, mut frame) = (Vec::new(), Vec::new());
            for bucket in 0..buckets as u32 {
                let mut reader = Reader::open(file.path(), bucket).map_err(&failed)?;
                rows.clear();
                rows.reserve_exact(reader.bytes() as usize / size_of::<Row>());
                while reader.next(&mut frame).map_err(&failed)? {
                    rows.extend(records::<Row>(&frame));
                }
                found.add(&mut rows);
            }
        }
        found.0.iter_mut().for_each(|it| it.sort_unstable());
        Ok(found)
    }

    /// Adds those among all the `rows` of some nodes.
    fn add(&mut self, rows: &mut [Row]) {
        rows.par_sort_unstable_by_key(|it| (it.node, it.known_at, Reverse(it.time)));
        for of_node in rows.chunk_by(|a, b| a.node == b.node) {
            let mut latest = Time::MIN;
            for &Row { time, chunk, number, .. } in of_node {
                self.0[chunk as usize].extend((time < latest).then_some(number));
                latest = latest.max(time);
            }
        }
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|it| it.len() as u64).sum()
    }

    /// The stretches of a chunk's `run` that lie between those rows.
    pub fn kept<'a>(&self, chunk: usize, run: NodeRun<'a>) -> impl Iterator<Item = NodeRun<'a>> {
        let (all, first, rows) =
            (self.0.get(chunk).map_or(&[][..], Vec::as_slice), run.place.row, run.ids.len());
        let from_first = all[all.partition_point(|&it| it < first)..].iter();
        let ends = from_first.map(move |it| (it - first) as usize).take_while(move |&it| it < rows);
        let stretches =
            ends.chain([rows]).scan(0, |start, end| Some(std::mem::replace(start, end + 1)..end));
        stretches.filter(|it| !it.is_empty()).map(move |it| run.part(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::source::{Columns, Tables};

    #[test]
    fn a_table_that_is_divided_on_disk_loses_the_same_rows() -> anyhow::Result<()> {
        let (folder, scratch) = (tempfile::tempdir()?, tempfile::tempdir()?);
        for file in 0..3 {
            let line =
                |id| format!("{id},{},{}\n", [10, 30, 20][file], [10, 50, 40 + id % 2 * 20][file]);
            let text = "id,t,known_at\n".to_owned() + &String::from_iter((0..500).map(line));
            std::fs::write(folder.path().join(format!("{file}.csv")), text)?;
        }
        let columns = Columns { time: Some("t".into()), ..Columns::default() };
        let source = Tables::open_any(folder.path().to_str(), None, columns)?;
        for at_once in [7, 1000, ROWS_AT_ONCE] {
            let found = Overtaken::find(&source, scratch.path(), at_once)?;
            assert_eq!(found.0, [vec![], vec![], Vec::from_iter((1..500).step_by(2))]);
        }
        assert_eq!(scratch.path().read_dir()?.count(), 0);
        Ok(())
    }
}
