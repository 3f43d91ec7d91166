//! Reads each node's partition from a table that the user supplies, such as another partitioner's
//! output.

use std::sync::atomic::{AtomicU16, Ordering};

use super::Label;
use crate::nodes::Nodes;
use crate::numbers::Rank;
use crate::source::{Input, Table};
use crate::{Error, Result, workers};

const UNASSIGNED: Label = Label::MAX;

pub(crate) fn open(name: &str, input: &Input<'_>) -> Result<Table> {
    let mut table = Table::open(name, "id")?;
    for column in ["id", "partition"] {
        table.require(column, "An assignment needs the columns id and partition")?;
    }
    if input.is_typed() {
        table.require("type", "With types, an assignment needs each node's in the column type")?;
    }
    Ok(table)
}

/// Reads a table of `id`, `partition` and with types `type`, which must name every node once.
pub(crate) fn read(
    name: &str,
    (input, nodes): (&Input<'_>, &Nodes),
    partitions: u32,
    threads: usize,
) -> Result<Vec<Label>> {
    let table = open(name, input)?;
    let known = nodes.ranks();
    let node = |rank: Rank| input.format_node(nodes.type_of(rank), nodes.ids[rank]);
    let labels: Vec<_> = nodes.ids.iter().map(|_| AtomicU16::new(UNASSIGNED)).collect();
    workers::run(threads, table.chunks(), Vec::new, |ranks, chunk| {
        table.read_integers(chunk, |place, [ids, given], of| {
            let of_type =
                input.node_types.iter().position(|it| it.name == of).ok_or_else(|| {
                    Error::input(
                        place,
                        format!("there is no node type {of:?}"),
                        "Check its spelling",
                    )
                })?;
            known[of_type].find(ids, ranks).map_err(|at| {
                let problem = format!("{} is not among the nodes", ids[at]);
                Error::input(place.after(at), problem, "Assign only nodes that have a row")
            })?;
            for (at, (&rank, &partition)) in ranks.iter().zip(given).enumerate() {
                if !(0..i64::from(partitions)).contains(&partition) {
                    let problem = format!("there is no partition {partition} among {partitions}");
                    let remedy = "Count partitions from 0, and say how many with --partitions";
                    return Err(Error::input(place.after(at), problem, remedy));
                }
                if labels[rank].swap(partition as Label, Ordering::Relaxed) != UNASSIGNED {
                    let problem = format!("{} is assigned twice", node(rank));
                    return Err(Error::input(
                        place.after(at),
                        problem,
                        "Keep one row for each node",
                    ));
                }
            }
            Ok(())
        })
    })?;
    let labels: Vec<Label> = labels.into_iter().map(AtomicU16::into_inner).collect();
    match labels.iter().position(|&label| label == UNASSIGNED) {
        None => Ok(labels),
        Some(rank) => {
            let problem = format!("{} is not assigned", node(rank));
            Err(Error::input(name, problem, "Give every node a partition"))
        }
    }
}
