//! Sends each of a shard's nodes to the partition that it was given.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use shoal_types::NodeId;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Result;
use crate::assign::refine::Move;
use crate::assign::sweep::{CLUSTERS, partition_width};
use crate::assign::{Weights, given};
use crate::report::{HUBS, PartitionReport};
use crate::sort::lists::Lists;
use crate::sort::nodes::{Life, Nodes};
use crate::task::{Set, Task};

/// Where a shard finds its nodes' partitions.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Homes {
    /// In the labels that this pass has left, but for these moves.
    Found {
        pass: u32,
        moves: Vec<Move>,
    },
    Hashed,
    Given,
}

/// What a partition must know of a node to number it. With times, its [`Life`] follows.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct Applicant {
    pub id: i64,
    pub closeness: u32,
    /// The few nodes that have more neighbors than this can hold are in order of id.
    pub degree: u32,
}

/// What a shard says of the nodes that it has sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct Enlisted {
    /// What they add to each partition.
    pub loads: Vec<PartitionReport>,
    /// The length, type and id of its longest lists.
    pub hubs: Vec<(Reverse<u64>, usize, i64)>,
    pub flaws: given::Flaws,
}

pub(crate) fn enlist(task: &Task<'_>, homes: &Homes, weights: &Weights) -> Result<Enlisted> {
    let (job, nodes) = (task.job, Nodes::load(task)?);
    let (width, partitions, mut closeness) = (partition_width(job), job.partitions(), Vec::new());
    let (labels, flaws) = match homes {
        Homes::Found { pass, moves } => {
            let sent = Lists::sent(task, Set::Labels(*pass))?;
            let mut labels = Vec::from_iter(width.numbers(&sent).map(|it| it as u32));
            Move::apply(moves, task, &mut labels);
            closeness = task.load(Set::Closeness, 0)?;
            (labels, given::Flaws::default())
        }
        Homes::Hashed => {
            let owners = job.outline.schema.owners();
            (
                nodes.ids.iter().map(|&id| owners.shard_of(NodeId(id)).0).collect(),
                Default::default(),
            )
        }
        Homes::Given => given::labels(task, &nodes)?,
    };
    task.save(Set::Homes, &[&width.pack(labels.iter().map(|&it| it.into()))])?;

    let (degrees, lives) = (Lists::load_degrees(task)?, Lists::load_lives(task)?);
    let (mut loads, mut hubs) = (vec![PartitionReport::default(); partitions], Vec::new());
    let (mut file, mut closeness) =
        (task.create(Set::Applicants, job.types() * partitions), CLUSTERS.numbers(&closeness));
    for (node_type, places) in nodes.types.iter().enumerate() {
        for place in places.clone() {
            let (id, degree, home) = (nodes.ids[place], degrees[place], labels[place] as usize);
            let applicant = Applicant {
                id,
                closeness: closeness.next().unwrap_or(0) as u32,
                degree: degree.all.try_into().unwrap_or(u32::MAX),
            };
            let out = file.room(node_type * partitions + home, size_of::<(Applicant, Life)>());
            out.extend_from_slice(applicant.as_bytes());
            lives.get(place).into_iter().for_each(|life| out.extend_from_slice(life.as_bytes()));
            loads[home] += PartitionReport {
                nodes: 1,
                entries: degree.entries,
                expected_reads: weights.reads(degree),
            };
            let hub = (Reverse(degree.entries), node_type, id);
            if hubs.get(HUBS - 1).is_none_or(|last| hub < *last) {
                hubs.insert(hubs.partition_point(|other| *other < hub), hub);
                hubs.truncate(HUBS);
            }
        }
    }
    file.finish().map(|()| Enlisted { loads, hubs, flaws })
}
