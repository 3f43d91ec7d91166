//! Checks the further tables of a type's features, which have rows for only some of its nodes, and times of
//! their own.

use shoal_types::Time;

use crate::budget::Budget;
use crate::nodes::{Nodes, Ranks};
use crate::source::{Input, Source};
use crate::{Error, Result, workers};

/// What an import keeps in memory of one such table.
pub(crate) struct MoreRows {
    /// How many rows each node of the type has in it.
    pub versions: Vec<u32>,
    pub has_times: bool,
    /// The sum of [`digest`](crate::nodes::digest) over it.
    pub digest: u64,
    pub latest_time: Time,
}

impl MoreRows {
    /// For each type, its further tables.
    pub fn read(input: &Input<'_>, nodes: &Nodes, budget: Budget) -> Result<Vec<Vec<Self>>> {
        let has_any = input.node_types.iter().any(|it| !it.more.is_empty());
        let ranks = if has_any { nodes.ranks() } else { Vec::new() };
        let of_types = input.node_types.iter().enumerate().map(|(at, of_type)| {
            let read = |&source| Self::of(source, input, at, (nodes, &ranks[at]), budget);
            of_type
                .more
                .iter()
                .map(read)
                .collect::<Result<_>>()
                .map_err(|error| of_type.blame(error))
        });
        of_types.collect()
    }

    fn of(
        source: &dyn Source,
        input: &Input<'_>,
        node_type: usize,
        (nodes, known): (&Nodes, &Ranks<'_>),
        budget: Budget,
    ) -> Result<Self> {
        let shape = source.shape();
        workers::run(budget.threads, shape.node_chunks, Vec::new, |ranks, chunk| {
            source.read_nodes(chunk, &mut |run| {
                let node = |at: usize| input.format_node(node_type, run.ids[at]);
                known.find(run.ids, ranks).map_err(|at| {
                    let problem = format!("{} is not among the nodes", node(at));
                    Error::input(
                        run.place.after(at),
                        problem,
                        "Give it a row in the type's first table",
                    )
                })
            })
        })?;
        let (own, all, mut ranks) =
            (Nodes::of_source(source, budget.threads)?, nodes.of_type(node_type), Vec::new());
        known.find(&own.ids, &mut ranks).map_err(|_| Error::changed())?;
        let mut versions = vec![0; all.len()];
        for (at, rank) in (0..).zip(ranks) {
            versions[(rank - all.start) as usize] = own.versions(at) as u32;
        }
        Ok(Self {
            versions,
            has_times: own.have_times(0),
            digest: own.digests[0],
            latest_time: own.latest_time,
        })
    }
}
