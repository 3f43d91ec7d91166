//! What the command and its workers say to each other. None of it is stored.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use shoal_catalog::EpochRecord;
use shoal_graph::{GraphId, PartitionId};
use shoal_protocol::history::Mark;
use shoal_wire::{Malformed, Wire};

use crate::checkpoints::COPY_MEMORY_BYTES;
use crate::objects::Folder;
use crate::replay::{Goal, Recipe};

/// A partition, and the servers to read it from.
pub type Source = (PartitionId, Vec<String>);

#[derive(Clone)]
pub enum Task {
    /// The first. It tells the worker its own server, and has it open the store and read one object. Gives its
    /// [`Room`].
    Greet { address: String, location: String, probe: String, patience: Duration },
    /// Gives what [`Copier::copy_checkpoint`](crate::checkpoints::Copier::copy_checkpoint) does.
    Checkpoint { graph: GraphId, source: Source, folder: Folder, through: Mark },
    /// Gives what [`Copier::copy_parts`](crate::checkpoints::Copier::copy_parts) does.
    Parts { graph: GraphId, sources: Vec<Source>, records: Vec<Arc<EpochRecord>>, revision: u64 },
    /// [Rebuilds](Recipe::rebuild) a partition, and sends it to these servers.
    Rebuild { recipe: Recipe, goal: Box<Goal>, targets: Vec<String> },
}
shoal_wire::oneof! {
    Task {
        1: Greet { 1: location, 2: probe, 3: patience, 4: address },
        2: Checkpoint { 1: graph, 2: source, 3: folder, 4: through },
        3: Parts { 1: graph, 2: sources, 3: records, 4: revision },
        4: Rebuild { 1: recipe, 2: goal, 3: targets },
    }
}

/// The bytes that a server lends to its worker, or that a task needs.
#[derive(Clone, Copy)]
pub struct Room {
    /// Of memory.
    pub memory: u64,
    /// Of the disk that has the server's folder.
    pub disk: u64,
}
shoal_wire::message! { Room { 1: memory, 2: disk } }

impl Room {
    /// How many slices this takes, if `whole` is cut into `all`.
    pub(super) fn slices_of(self, whole: Self, all: u64) -> u64 {
        let slices = |own: u64, whole: u64| own.div_ceil((whole / all).max(1));
        slices(self.memory, whole.memory).max(slices(self.disk, whole.disk))
    }
}

impl Task {
    /// What it needs, unless it is small.
    pub(super) fn needs(&self) -> Option<Room> {
        match self {
            Self::Greet { .. } | Self::Parts { .. } => None,
            Self::Checkpoint { .. } => Some(Room { memory: COPY_MEMORY_BYTES, disk: 0 }),
            Self::Rebuild { recipe, .. } => {
                Some(Room { memory: recipe.memory_bytes(), disk: recipe.disk_bytes() })
            }
        }
    }
}

/// A task with its number, which is never zero.
pub type Request = (u64, Task);
/// A task's encoded result, with the bytes that it moved.
pub type Done = Result<(Bytes, u64), String>;
/// The same after the task's number. The number zero says that the worker lives.
pub type Reply = (u64, Done);

/// A message, after its length.
pub fn frame(message: &impl Wire) -> Vec<u8> {
    let body = shoal_wire::encode(message);
    [&(body.len() as u64).to_le_bytes(), &body[..]].concat()
}

/// Takes the first message off `received`, if all of it is there.
pub fn unframe<T: Wire>(received: &mut BytesMut) -> Result<Option<T>, Malformed> {
    let Some((length, rest)) = received.split_first_chunk() else { return Ok(None) };
    let Some(body) = rest.get(..u64::from_le_bytes(*length) as usize) else { return Ok(None) };
    let (message, bytes) = (shoal_wire::decode(body)?, length.len() + body.len());
    received.advance(bytes);
    Ok(Some(message))
}
