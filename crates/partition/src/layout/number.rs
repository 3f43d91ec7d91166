//! Numbers the rows of one partition.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use shoal_types::{Handle, Schema, Time};
use zerocopy::{FromBytes, IntoBytes};

use super::buckets::{self, Buckets, Layout, TypeLayout};
use super::enlist::Applicant;
use crate::packed::Width;
use crate::sizes::Sizes;
use crate::sort::nodes::Life;
use crate::task::{Set, Task};
use crate::{Error, Result};

/// The width of a row number.
pub(super) const ROWS: Width = Width::below(Schema::MAX_PARTITION_NODES as u64);

/// What a partition says of its nodes of one type.
#[derive(Serialize, Deserialize)]
pub(crate) struct Numbered {
    pub nodes: u64,
    /// The sums of their [`Life::later_rows`] and [`Life::later_bytes`].
    pub later_rows: u64,
    pub later_bytes: u64,
    /// The ends of the buckets for their rows, and for their lists.
    rows: Vec<u32>,
    lists: Vec<u32>,
}

impl Numbered {
    /// Puts together what each partition has said of each type.
    pub fn layout(partitions: &[Vec<Self>]) -> Layout {
        let types = Vec::from_iter((0..partitions[0].len()).map(|at| {
            let own = || partitions.iter().map(|types| &types[at]);
            TypeLayout {
                handles: own().map(|it| it.nodes).max().unwrap_or(0) * partitions.len() as u64,
                rows: Buckets::new(own().map(|it| &it.rows)),
                lists: Buckets::new(own().map(|it| &it.lists)),
            }
        }));
        Layout {
            handles: Width::below(types.iter().map(|it| it.handles).max().unwrap_or(0)),
            types,
        }
    }
}

/// A partition's nodes of one type, in order of row number.
pub(crate) struct Members {
    pub ids: Vec<i64>,
    /// Each one's [`Life::active`], if idle nodes are dropped.
    pub active: Vec<Time>,
}

impl Members {
    pub fn load(task: &Task<'_>, node_type: usize) -> Result<Self> {
        let ids = task.load_numbers(Set::Members, 2 * node_type)?;
        Ok(Self { ids, active: task.load_numbers(Set::Members, 2 * node_type + 1)? })
    }
}

/// An applicant, and its position in the order in which they arrived.
type Arrival = (Applicant, u32);

/// Gives each of a partition's nodes its row number, and tells its shard.
pub(crate) fn number(
    task: &Task<'_>,
    communities: usize,
    bucket_bytes: u64,
) -> Result<Vec<Numbered>> {
    let (job, sizes, mut all) = (task.job, Sizes::of(task.job), Vec::new());
    let mut members = task.create(Set::Members, 2 * job.types());
    let mut replies = task.create(Set::RowNumbers, job.shards.count());
    let record_bytes = size_of::<Applicant>() + if job.is_timed() { size_of::<Life>() } else { 0 };
    for node_type in 0..job.types() {
        let (mut line, mut lives, mut frames) = (Vec::<Arrival>::new(), Vec::new(), Vec::new());
        let bucket = node_type * job.partitions() + task.number as usize;
        task.gather(Set::Applicants, job.shards.all(), bucket, |shard, frame| {
            let start = line.len();
            for (applicant, life) in
                frame.chunks_exact(record_bytes).flat_map(Applicant::read_from_prefix)
            {
                line.push((applicant, line.len() as u32));
                lives.extend(Life::read_from_bytes(life));
            }
            frames.push((shard, start..line.len()));
            check_size(task, line.len() as u64)
        })?;
        let (mut ids, mut degrees, mut rows) =
            (vec![0; line.len()], vec![0; line.len()], vec![0u32; line.len()]);
        let mut in_order = lives.clone();
        interleave(&mut line, communities, |row, (Applicant { id, degree, .. }, arrival)| {
            (ids[row], degrees[row], rows[arrival as usize]) = (id, degree, row as u32);
            lives.get(arrival as usize).into_iter().for_each(|&life| in_order[row] = life);
        });
        frames
            .into_iter()
            .for_each(|(shard, own)| replies.put(shard as usize, rows[own].as_bytes()));
        members.put(2 * node_type, ids.as_bytes());
        if job.outline.schema.drops_idle() {
            members.put(
                2 * node_type + 1,
                Vec::from_iter(in_order.iter().map(|it| it.active)).as_bytes(),
            );
        }

        let later = |row: usize| {
            in_order.get(row).map_or(0, |it| Sizes::of_records(it.later_rows, it.later_bytes))
        };
        let of_rows = (0..ids.len()).map(|row| sizes.row_record[node_type] + later(row));
        let of_lists = degrees.iter().map(|&degree| (u64::from(degree) + 4) * sizes.entry_record);
        all.push(Numbered {
            nodes: ids.len() as u64,
            later_rows: in_order.iter().map(|it| it.later_rows).sum(),
            later_bytes: in_order.iter().map(|it| it.later_bytes).sum(),
            rows: buckets::ends(of_rows, bucket_bytes),
            lists: buckets::ends(of_lists, bucket_bytes),
        });
    }
    members.finish().and_then(|()| replies.finish()).map(|()| all)
}

fn check_size(task: &Task<'_>, nodes: u64) -> Result<()> {
    let partitions = task.job.partitions() as u64;
    let most = (Handle::MAX.0 / partitions).min(Schema::MAX_PARTITION_NODES.into());
    if nodes <= most {
        return Ok(());
    }
    let problem =
        format!("it has over {most} nodes, which is the most that one of {partitions} can hold");
    let remedy = "Spread the nodes more evenly, or choose another number of partitions";
    Err(Error::input(format!("partition {}", task.number), problem, remedy))
}

/// Puts a partition's nodes in an order that keeps neighbors close, and cuts that into communities. It then numbers
/// one node from each in turn, the highest degrees first.
fn interleave(mut line: &mut [Arrival], communities: usize, mut each: impl FnMut(usize, Arrival)) {
    if communities > 1 {
        // Equally close nodes are shuffled, so that a community's ids are not a range.
        let lot = |id: i64| (id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        line.sort_unstable_by_key(|(it, _)| {
            u128::from(it.closeness) << 64 | u128::from(lot(it.id))
        });
    }
    let nodes = line.len();
    for community in 0..communities {
        let (rows, own);
        rows = (community..nodes).step_by(communities);
        (own, line) = line.split_at_mut(rows.len());
        own.sort_unstable_by_key(|(it, _)| (Reverse(it.degree), it.id));
        rows.zip(own).for_each(|(row, arrival)| each(row, *arrival));
    }
}
