//! Reads each node's partition from a table that the user supplies, such as another partitioner's
//! output.

use std::sync::atomic::{AtomicU16, Ordering};

use super::Label;
use crate::nodes::Ranks;
use crate::source::Table;
use crate::{Error, Result, workers};

const UNASSIGNED: Label = Label::MAX;

pub(crate) fn open(name: &str) -> Result<Table> {
    let mut table = Table::open(name, "id")?;
    for column in ["id", "partition"] {
        table.require(column, "An assignment needs the columns id and partition")?;
    }
    Ok(table)
}

/// Reads a table of `id` and `partition`, which must name every node once.
pub(crate) fn read(name: &str, ids: &[i64], partitions: u32, threads: usize) -> Result<Vec<Label>> {
    let table = open(name)?;
    let known = Ranks::new(ids);
    let labels: Vec<_> = ids.iter().map(|_| AtomicU16::new(UNASSIGNED)).collect();
    workers::run(threads, table.chunks(), Vec::new, |ranks, chunk| {
        table.read_integers(chunk, |place, ids, given| {
            known.find(ids, ranks).map_err(|at| {
                let problem = format!("{} is not among the nodes", ids[at]);
                Error::input(place.after(at), problem, "Assign only nodes that have a row")
            })?;
            for (at, (&rank, &partition)) in ranks.iter().zip(given).enumerate() {
                if !(0..i64::from(partitions)).contains(&partition) {
                    let problem = format!("there is no partition {partition} among {partitions}");
                    let remedy = "Count partitions from 0, and say how many with --partitions";
                    return Err(Error::input(place.after(at), problem, remedy));
                }
                if labels[rank as usize].swap(partition as Label, Ordering::Relaxed) != UNASSIGNED {
                    let problem = format!("node {} is assigned twice", ids[at]);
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
            let problem = format!("node {} is not assigned", ids[rank]);
            Err(Error::input(name, problem, "Give every node a partition"))
        }
    }
}
