//! When each node was last active, for a graph that drops idle nodes.
//!
//! The times are gathered in a pass of their own, while memory has room for them, and then wait on disk.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use shoal_types::Time;
use shoal_types::dating::TIMELESS;
use zerocopy::IntoBytes;

use crate::adjacency::find_ends;
use crate::budget::Budget;
use crate::nodes::Nodes;
use crate::numbers::Rank;
use crate::outline::Outline;
use crate::scratch::Scratch;
use crate::spill::Spill;
use crate::{Error, Result, workers};

/// The time of each node's latest row or edge, in order of rank.
pub(crate) struct Activity(Spill);

impl Activity {
    pub fn read(
        outline: &Outline<'_>,
        nodes: &Nodes,
        budget: Budget,
        scratch: &Scratch,
    ) -> Result<Self> {
        let known = nodes.ranks();
        let latest = Vec::from_iter(nodes.ids.iter().map(|_| AtomicI64::new(Time::MIN)));
        let note = |rank: Rank, time| {
            if latest[rank].load(Relaxed) < time {
                latest[rank].fetch_max(time, Relaxed);
            }
        };
        for (of_type, known) in outline.input.node_types.iter().zip(&known) {
            for source in of_type.sources() {
                workers::run(
                    budget.threads,
                    source.shape().node_chunks,
                    Vec::new,
                    |ranks, chunk| {
                        source.read_nodes(chunk, &mut |run| {
                            known.find(run.ids, ranks).map_err(|_| Error::changed())?;
                            (0..)
                                .zip(&*ranks)
                                .for_each(|(at, &rank)| note(rank, run.last_active_of(at)));
                            Ok(())
                        })
                    },
                )?;
            }
        }
        for (relation, route) in outline.relations() {
            let chunks = relation.edges.shape().edge_chunks;
            workers::run(budget.threads, chunks, Default::default, |ends, chunk| {
                relation.edges.read_edges(chunk, &mut |run| {
                    find_ends(&outline.input, &known, route, &run, ends)?;
                    let has_times = !run.data.times.is_empty();
                    let time =
                        |edge: usize| if has_times { run.data.known()[edge] } else { TIMELESS };
                    let both = ends.iter().flat_map(|ranks| ranks.iter().enumerate());
                    both.for_each(|(edge, &rank)| note(rank, time(edge)));
                    Ok(())
                })
            })?;
        }
        let spill = Spill::create(scratch.passing("activity"), 1)?;
        let mut writer = spill.writer(usize::MAX);
        for time in latest.into_iter().map(AtomicI64::into_inner) {
            writer.room(0, size_of_val(&time))?.extend_from_slice(time.as_bytes());
        }
        writer.finish().map(|()| Self(spill))
    }

    pub fn for_each(&self, mut each: impl FnMut(Rank, Time) -> Result<()>) -> Result<()> {
        let (mut frames, mut ranks) = (self.0.frames(0), 0..);
        while let Some(records) = frames.next()? {
            let mut times = records.as_chunks().0.iter().zip(&mut ranks);
            times.try_for_each(|(time, rank)| each(rank, Time::from_le_bytes(*time)))?;
        }
        Ok(())
    }
}
