//! Checks the further tables of a type's features, which have rows for only some of its nodes, and times of
//! their own.

use crate::budget::Budget;
use crate::nodes::{Nodes, Ranks};
use crate::scratch::Scratch;
use crate::source::{Input, Source};
use crate::tally::{RowSummary, Tally};
use crate::{Error, Result, Silent, workers};

/// What an import keeps in memory of one such table.
pub(crate) struct MoreRows {
    /// How many rows each node of the type has in it.
    pub versions: Vec<u32>,
    pub rows: RowSummary,
}

impl MoreRows {
    /// For each type, its further tables.
    pub fn read(
        input: &Input<'_>,
        nodes: &Nodes,
        budget: Budget,
        scratch: &Scratch,
    ) -> Result<Vec<Vec<Self>>> {
        let has_any = input.node_types.iter().any(|it| !it.more.is_empty());
        let ranks = if has_any { nodes.ranks() } else { Vec::new() };
        let of_types = input.node_types.iter().enumerate().map(|(at, of_type)| {
            let read = |&source| Self::of(source, input, at, (nodes, &ranks[at]), budget, scratch);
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
        scratch: &Scratch,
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
        let (tally, all) =
            (Tally::of(source, budget, (scratch, "more"), &Silent)?, nodes.of_type(node_type));
        let (mut versions, mut ranks) = (vec![0; all.len()], Vec::new());
        tally.read(|some| {
            let ids = Vec::from_iter(some.iter().map(|it| it.id));
            known.find(&ids, &mut ranks).map_err(|_| Error::changed())?;
            ranks
                .iter()
                .zip(some)
                .for_each(|(rank, it)| versions[rank - all.start] = it.versions as u32);
            Ok(())
        })?;
        Ok(Self { versions, rows: tally.summary })
    }
}
