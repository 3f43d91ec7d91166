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

use rayon::prelude::*;
use shoal_types::{Time, mix};

use crate::source::{NodeRun, Source};
use crate::{Result, threads};

/// How many rows are compared in memory at once. A larger table is read several times, for some of its nodes each time.
const ROWS_AT_ONCE: u64 = 1 << 24;

/// For each chunk of a table, the numbers of those rows within their file, ascending.
#[derive(Default)]
pub(super) struct Overtaken(Vec<Vec<u64>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Row {
    /// The id and the mark of its name, since two names may still claim one id.
    node: (i64, u64),
    known_at: Time,
    time: Reverse<Time>,
    chunk: usize,
    number: u64,
}

impl Overtaken {
    pub fn find(source: &dyn Source) -> Result<Self> {
        let (shape, threads) = (source.shape(), rayon::current_num_threads());
        let (mut found, passes) =
            (vec![Vec::new(); shape.node_chunks], shape.nodes.div_ceil(ROWS_AT_ONCE));
        for pass in 0..passes {
            let parts = threads::run(threads, shape.node_chunks, Vec::new, |rows, chunk| {
                source.read_nodes(chunk, &mut |run| {
                    let all = (0..run.ids.len()).map(|at| Row {
                        node: (
                            run.ids[at],
                            source.names().map_or(0, |it| it.mark(run.strings[at])),
                        ),
                        known_at: run.time_of(at),
                        time: Reverse(run.row_time_of(at)),
                        chunk,
                        number: run.place.after(at).row,
                    });
                    // A row without a time of its own neither overtakes nor is overtaken.
                    rows.extend(all.filter(|it| {
                        it.time.0 > Time::MIN && mix(it.node.0 as u64) % passes == pass
                    }));
                    Ok(())
                })
            })?;
            let mut rows = Vec::from_iter(parts.into_iter().flatten());
            rows.par_sort_unstable();
            for of_node in rows.chunk_by(|a, b| a.node == b.node) {
                let mut latest = Time::MIN;
                for &Row { time: Reverse(time), chunk, number, .. } in of_node {
                    found[chunk].extend((time < latest).then_some(number));
                    latest = latest.max(time);
                }
            }
        }
        found.iter_mut().for_each(|it| it.sort_unstable());
        Ok(Self(found))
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
