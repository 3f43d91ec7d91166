//! Reads each node's partition from a table that the user supplies, such as another partitioner's
//! output. It has `id`, `partition` and with types `type`, and must name every node once.

use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::job::{Job, Slices};
use crate::sort::flaws::{Stray, Strays, found};
use crate::sort::nodes::Nodes;
use crate::source::Place;
use crate::task::{Set, Task, records};
use crate::{Error, Result};

const UNASSIGNED: u32 = u32::MAX;

pub(crate) fn slices(job: &Job<'_>) -> Slices {
    job.slices(job.assignment.as_ref().map_or(0, |table| table.chunks()))
}

/// Hands over the type, id and partition of each row of a slice.
fn rows(
    job: &Job<'_>,
    slice: u32,
    mut each: impl FnMut(Place<'_>, (usize, i64), i64) -> Result<()>,
) -> Result<()> {
    let Some(table) = &job.assignment else { return Ok(()) };
    slices(job).chunks(slice).try_for_each(|chunk| {
        table.read_integers(chunk, |place, [ids, given], of| {
            let of_type = job.outline.input.node_types.iter().position(|it| it.name == of);
            let of_type = of_type.ok_or_else(|| {
                Error::input(place, format!("there is no node type {of:?}"), "Check its spelling")
            })?;
            (0..ids.len()).try_for_each(|at| each(place.after(at), (of_type, ids[at]), given[at]))
        })
    })
}

/// Sends each row of a slice to its node's shard.
pub(crate) fn read(task: &Task<'_>) -> Result<()> {
    let (job, partitions) = (task.job, task.job.partitions() as i64);
    let mut file = task.create(Set::Assigned, job.shards.count());
    rows(job, task.number, |place, (of_type, id), partition| {
        if !(0..partitions).contains(&partition) {
            let problem = format!("there is no partition {partition} among {partitions}");
            let remedy = "Count partitions from 0, and say how many with --partitions";
            return Err(Error::input(place, problem, remedy));
        }
        let record = [of_type as i64, id, partition];
        file.room(job.shards.of(id), size_of_val(&record)).extend_from_slice(record.as_bytes());
        Ok(())
    })?;
    file.finish()
}

/// What a shard has found wrong with the table. A node is its type and its id.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Flaws {
    stray: Option<Stray>,
    twice: Option<(usize, i64)>,
    unassigned: Option<(usize, i64)>,
}

/// The partition of each of a shard's nodes.
pub(crate) fn labels(task: &Task<'_>, nodes: &Nodes) -> Result<(Vec<u32>, Flaws)> {
    let known = Vec::from_iter((0..task.job.types()).map(|at| nodes.places(at)));
    let (mut labels, mut flaws) = (vec![UNASSIGNED; nodes.ids.len()], Flaws::default());
    task.gather(Set::Assigned, slices(task.job).all(), task.number as usize, |slice, frame| {
        for [of_type, id, partition] in records::<[i64; 3]>(frame) {
            let node @ (node_type, _) = (of_type as usize, id);
            match labels.get_mut(known[node_type].of(id) as usize) {
                None => Stray::new((0, slice), node_type, id).note(&mut flaws.stray),
                Some(label @ &mut UNASSIGNED) => *label = partition as u32,
                Some(_) => flaws.twice = Some(flaws.twice.map_or(node, |it| it.min(node))),
            }
        }
        Ok(())
    })?;
    for (node_type, places) in nodes.types.iter().enumerate() {
        for place in places.clone() {
            if labels[place] == UNASSIGNED {
                flaws.unassigned.get_or_insert((node_type, nodes.ids[place]));
                labels[place] = 0;
            }
        }
    }
    Ok((labels, flaws))
}

/// Fails if any shard has found a flaw in the table of this `name`.
pub(crate) fn check(job: &Job<'_>, name: &str, shards: &[Flaws]) -> Result<()> {
    let format = |(of_type, id)| job.outline.input.format_node(of_type, id, None);
    if let Some(strays) = Strays::first(shards.iter().filter_map(|it| it.stray)) {
        return Err(found(rows(job, strays.slice, |place, node, _| {
            if !strays.nodes.contains_key(&(node.0, node.1, 0)) {
                return Ok(());
            }
            let problem = format!("{} is not among the nodes", node.1);
            Err(Error::input(place, problem, "Assign only nodes that have a row"))
        })));
    }
    if let Some(twice) = shards.iter().filter_map(|it| it.twice).min() {
        let mut is_seen = false;
        let mut look = |place: Place<'_>, node, _| {
            if node != twice || !std::mem::replace(&mut is_seen, true) {
                return Ok(());
            }
            let problem = format!("{} is assigned twice", format(node));
            Err(Error::input(place, problem, "Keep one row for each node"))
        };
        return Err(found(slices(job).all().try_for_each(|slice| rows(job, slice, &mut look))));
    }
    shards.iter().filter_map(|it| it.unassigned).min().map_or(Ok(()), |node| {
        let problem = format!("{} is not assigned", format(node));
        Err(Error::input(name, problem, "Give every node a partition"))
    })
}
