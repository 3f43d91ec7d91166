//! Passes the handles of a shard's nodes on: to their neighbors, to the directory, and to the slices of the input
//! that will be read again.

use shoal_types::{NodeId, PartitionId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::IntoBytes;

use super::number::ROWS;
use crate::Result;
use crate::assign::sweep::partition_width;
use crate::job::{Job, Slices};
use crate::packed::Width;
use crate::sort::lists::Lists;
use crate::sort::nodes::Nodes;
use crate::task::{Set, Task};

/// The width of what a node's neighbors are sent. Unless their lists are plain they only count the cut, and so get its
/// partition, which is the handle of that partition's first row.
pub(crate) fn width_of_sent(job: &Job<'_>, handles: Width) -> Width {
    if job.has_plain_lists() { handles } else { partition_width(job) }
}

/// Returns a digest of the shard's ids and handles. `width` is that of a handle.
pub(crate) fn spread(task: &Task<'_>, width: Width) -> Result<u64> {
    let (job, nodes, homes) = (task.job, Nodes::load(task)?, task.load(Set::Homes, 0)?);
    let (owners, partitions) = (job.outline.schema.owners(), job.partitions());
    let mut rows = task.receive(ROWS, &[(Set::RowNumbers, 0..partitions as u32)])?;
    let handles = Vec::from_iter(partition_width(job).numbers(&homes).map(|home| {
        let row = rows.take(home as usize).expect("every node was numbered");
        owners.handle(PartitionId(home as u32), row).0
    }));
    let (lists, homes) = (Lists::load(task)?, Vec::from_iter(partition_width(job).numbers(&homes)));
    let sent = if job.has_plain_lists() { &handles } else { &homes };
    lists.send(task, Set::Handles, width_of_sent(job, width), sent)?;
    drop(lists);

    let lives = if job.outline.schema.drops_idle() { Lists::load_lives(task)? } else { Vec::new() };
    let mut directory = task.create(Set::Directory, job.types() * partitions);
    for (node_type, places) in nodes.types.iter().enumerate() {
        for place in places.clone() {
            let (id, life) = (nodes.ids[place], lives.get(place));
            let bucket = node_type * partitions + owners.shard_of(NodeId(id)).index();
            let out = directory.room(bucket, 3 * size_of::<u64>());
            out.extend_from_slice(id.as_bytes());
            width.push(out, handles[place]);
            life.into_iter().for_each(|life| out.extend_from_slice(life.active.as_bytes()));
        }
    }
    directory.finish()?;

    let translate = |(from, places): (Set, Width), to, slices: Slices| {
        task.adopt(from, slices.all().len())?;
        let mut file = task.create(to, slices.all().len());
        for slice in 0..slices.all().len() {
            let own = task.load(from, slice)?;
            file.put(slice, &width.pack(places.numbers(&own).map(|place| handles[place as usize])));
        }
        file.finish()
    };
    for (at, table) in job.row_tables.iter().enumerate() {
        let places = Width::below(nodes.types[table.node_type].end as u64);
        translate((Set::RowPlaces(at), places), Set::RowHandles(at), job.row_slices(at))?;
    }
    for at in (0..job.outline.routes.len()).filter(|_| !job.has_plain_lists()) {
        translate((Set::EndPlaces(at), nodes.width()), Set::EndHandles(at), job.edge_slices(at))?;
    }
    Ok(xxh3_64_with_seed(handles.as_bytes(), xxh3_64(nodes.ids.as_bytes())))
}
