//! What a server's disk holds of one graph, from which a restore works out where the graph can go on.

use std::path::Path;
use std::{fs, io};

use shoal_graph::StoreError;
use shoal_protocol::history::Lineage;
use shoal_types::{Epoch, PartitionId};

use super::home::Home;
use super::{earlier, lineage};
use crate::parts::{PartName, PartStore};

#[derive(Default)]
pub(crate) struct Inventory {
    /// The lineage that the replicas have followed, if it is known.
    pub lineage: Option<Lineage>,
    /// The checkpoints that a replica could start from, the [`earlier`] ones included.
    pub checkpoints: Vec<(PartitionId, Epoch)>,
    /// The stored parts that are intact, in an order that does not change.
    pub parts: Vec<PartName>,
}
shoal_wire::message! { Inventory { 1: lineage, 2: checkpoints, 3: parts } }

impl Inventory {
    /// Reads the folder of a graph, whose replicas may be running, and changes nothing in it. Blocks.
    pub fn take(data: &Path) -> io::Result<Self> {
        let (root, parts) = (data.join("replicas"), data.join("parts"));
        if !fs::exists(&root)? || !fs::exists(&parts)? {
            return Ok(Self::default());
        }
        // The parts are read first. Any that is deleted before that is in a checkpoint by then.
        let mut parts = PartStore::open(parts)?.0.intact()?;
        parts.sort_unstable_by_key(|it| (it.write.begun, it.write.nonce, it.partition));
        let earlier = earlier::list(data)?.into_iter();
        let mut checkpoints = Vec::from_iter(earlier.map(|it| (it.partition, it.epoch)));
        for home in Home::all(&root)? {
            let limit = home.limit()?;
            for generation in home.generations()?.into_iter().filter(|it| !it.is_past_limit()) {
                match generation.checkpoint {
                    Ok(_) if limit.is_some_and(|limit| generation.epoch > limit) => {}
                    Ok(found) => checkpoints.push((found.manifest().partition, generation.epoch)),
                    Err(StoreError::Absent(_) | StoreError::Damaged(_)) => {}
                    Err(error) => return Err(io::Error::other(error)),
                }
            }
        }
        Ok(Self { lineage: lineage::read(&data.join("lineage"))?.0, checkpoints, parts })
    }
}
