//! Signatures only: the next commit brings their bodies.
#![allow(missing_docs, unused_variables)]
use crate::*;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct FileEntry {
    pub name: String,
    pub bytes: u64,
    pub checksum: u64,
}
impl FileEntry {
    /// Whether `dir` holds this file, whole.
    pub fn verify(&self, dir: &Path) -> Result<(), StoreError> {
        todo!()
    }
}
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Manifest {
    pub schema: Schema,
    pub partition: PartitionId,
    pub epoch: Epoch,
    pub files: Vec<FileEntry>,
}
impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        todo!()
    }
    /// File names are checked: they are safe to join to a folder.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        todo!()
    }
    /// Verifies and fsyncs the files in `dir`, then makes it a replica, atomically.
    pub fn install(&self, dir: &Path) -> Result<(), StoreError> {
        todo!()
    }
    pub fn read(dir: &Path) -> Result<Self, StoreError> {
        todo!()
    }
    pub fn bytes(&self) -> u64 {
        todo!()
    }
}
pub struct SegmentWriter(());
impl SegmentWriter {
    pub fn create(dir: &Path, schema: &Schema, partition: PartitionId) -> io::Result<Self> {
        todo!()
    }
    pub fn push_node(&mut self, id: NodeId, row: &[u8]) -> io::Result<()> {
        todo!()
    }
    pub fn push_list(&mut self, neighbors: &[u32]) -> io::Result<()> {
        todo!()
    }
    pub fn write_directory(&mut self, shard: &[(NodeId, u32)]) -> io::Result<()> {
        todo!()
    }
    /// Neither fsyncs nor installs: see `Manifest::install`.
    pub fn finish(self) -> io::Result<Manifest> {
        todo!()
    }
}
/// The graph's edges are the sum of `edge_ends` over its partitions, halved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub nodes: u64,
    pub entries: u64,
    pub edge_ends: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}
pub struct Checkpoint(());
impl Checkpoint {
    pub fn manifest(&self) -> &Manifest {
        todo!()
    }
    pub fn path(&self, file: &FileEntry) -> PathBuf {
        todo!()
    }
}
pub struct Replica(());
impl Replica {
    pub fn open(dir: &Path) -> Result<Self, StoreError> {
        todo!()
    }
    pub fn schema(&self) -> &Schema {
        todo!()
    }
    pub fn partition(&self) -> PartitionId {
        todo!()
    }
    pub fn applied(&self) -> Epoch {
        todo!()
    }
    pub fn checkpointed(&self) -> Epoch {
        todo!()
    }
    pub fn stats(&self) -> Stats {
        todo!()
    }
    /// Any epoch later than `applied`: those skipped changed nothing here. All or nothing.
    pub fn apply<'a>(
        &self,
        epoch: Epoch,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> Result<(), StoreError> {
        todo!()
    }
    pub fn retain(&self, horizon: Epoch, pins: &[Epoch]) {
        todo!()
    }
    pub fn wants_compaction(&self) -> bool {
        todo!()
    }
    pub fn compact(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        todo!()
    }
    pub fn checkpoint(&self) -> Checkpoint {
        todo!()
    }
    pub fn scrub(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        todo!()
    }
    pub fn view(&self, epoch: Epoch) -> Result<View, ViewError> {
        todo!()
    }
}
/// Every call appends to its outputs.
#[derive(Clone)]
pub struct View(());
impl View {
    pub fn epoch(&self) -> Epoch {
        todo!()
    }
    pub fn locate(
        &self,
        ids: &[NodeId],
        handles: &mut Vec<Option<Handle>>,
    ) -> Result<(), ReadError> {
        todo!()
    }
    pub fn draw(
        &self,
        nodes: &[Handle],
        seed: u64,
        fanout: Fanout,
        limit: usize,
        counts: &mut Vec<u32>,
        neighbors: &mut Vec<Handle>,
    ) -> Result<(), ReadError> {
        todo!()
    }
    pub fn rows(
        &self,
        nodes: &[Handle],
        each: impl FnMut(usize, NodeId, &[u8]),
    ) -> Result<(), ReadError> {
        todo!()
    }
    pub fn ids(&self, nodes: &[Handle], ids: &mut Vec<NodeId>) -> Result<(), ReadError> {
        todo!()
    }
    pub fn changed_since(
        &self,
        since: Epoch,
        limit: usize,
        changed: &mut Vec<(Handle, Epoch)>,
    ) -> bool {
        todo!()
    }
    /// Up to `limit` nodes, after the first `from`, in an order that all replicas share. Fewer: the end.
    pub fn scan(&self, from: u64, limit: usize, nodes: &mut Vec<Handle>) -> Result<(), ReadError> {
        todo!()
    }
    /// Up to `limit` entries of a list from position `from`. Returns the degree.
    pub fn list(
        &self,
        node: Handle,
        from: u64,
        limit: usize,
        neighbors: &mut Vec<Handle>,
    ) -> Result<u64, ReadError> {
        todo!()
    }
}
