//! The manifest, which lists a replica's files. Replacing it is the only way that a replica changes
//! on disk.
//!
//! New files are written and fsynced first, then the manifest is replaced by a rename. A crash at
//! any step leaves the old replica or the new one, and at worst some unused files.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use super::folder::{FileEntry, Kind, drop_from_cache};
use super::layout::Layout;
use crate::envelope::Envelope;
use crate::{Damage, DecodeError, Epoch, PartitionId, Schema, StoreError, TableId};

/// The kind and version at the start of a manifest. The version also covers the format of every file
/// that the manifest names.
const ENVELOPE: Envelope = Envelope { magic: *b"SHmf", version: 5 };

const NAME: &str = "manifest";
const DRAFT_NAME: &str = "manifest.new";
/// This has room for about ten million files, and still fits in a message to a peer.
const MAX_BYTES: u64 = 512 << 20;
const MAX_FILE_BYTES: u64 = 1 << 46;
const MAX_REPLICA_BYTES: u128 = 1 << 62;

/// A place in the series of steps that a partition's [orders](crate::Order) call for. Replicas whose manifests
/// have the same mark should have the same manifest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SaveMark {
    pub(crate) number: u64,
    /// Whether only the checkpoint of that order has been made.
    pub(crate) has_work_left: bool,
}
shoal_wire::message! { SaveMark { 1: number, 2: has_work_left } }

impl SaveMark {
    /// The number of the last order that has been carried out in full.
    pub fn last_done(self) -> u64 {
        self.number.saturating_sub(self.has_work_left.into())
    }
}

/// The files that make up one partition at one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest {
    /// The graph's schema.
    pub schema: Schema,
    /// Which partition this is.
    pub partition: PartitionId,
    /// The epoch at which a replica made of these files opens.
    pub epoch: Epoch,
    /// Every file but the manifest itself.
    pub files: Vec<FileEntry>,
    pub(crate) layout: Layout,
    /// How far the replica has carried out its orders.
    pub save: SaveMark,
    /// The last serial number that was given to a set of files.
    pub(crate) serial: u64,
    /// If this is an import's manifest that has been encoded anew, the digest by which the catalog knows it.
    pub uploaded_as: Option<[u8; 16]>,
}

impl Manifest {
    /// The bytes that are sent and stored, with a version and a checksum.
    pub fn encode(&self) -> Vec<u8> {
        ENVELOPE.seal_with(|out| shoal_wire::encode_into(self, out))
    }

    /// A hash of the manifest, and so of every byte of the replica.
    pub fn digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.encode())
    }

    /// The inverse of [`Manifest::encode`]. The files' names are then safe to join to a folder.
    ///
    /// It refuses a manifest of which it would skip anything, since that would be lost from the next one.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let body = ENVELOPE.unseal(bytes)?;
        let manifest: Self = shoal_wire::decode(body).map_err(|_| DecodeError::Unknown)?;
        if shoal_wire::encode(&manifest).len() < body.len() {
            return Err(DecodeError::Unknown);
        }
        if manifest.is_sound() { Ok(manifest) } else { Err(DecodeError::Malformed) }
    }

    /// The manifest of the replica in `dir`, as the disk has it.
    pub fn read(dir: &Path) -> Result<Self, StoreError> {
        let (path, mut bytes) = (dir.join(NAME), Vec::new());
        match File::open(&path) {
            Ok(file) => {
                drop_from_cache(&file);
                file.take(MAX_BYTES).read_to_end(&mut bytes).map_err(StoreError::at(&path))?
            }
            Err(e) if e.kind() == io::ErrorKind::NotFound => {
                return Err(StoreError::Absent(dir.into()));
            }
            Err(source) => return Err(StoreError::Io { path, source }),
        };
        Self::decode(&bytes).map_err(|source| match source {
            DecodeError::Malformed => Damage::new(&path, source).into(),
            DecodeError::Unknown | DecodeError::Version { .. } => {
                StoreError::Incompatible { path, source }
            }
        })
    }

    /// Verifies and fsyncs the files in `dir` and writes any companions that they lack, then makes it a replica,
    /// atomically. Making the name of `dir` itself durable is left to the caller.
    pub fn install(&self, dir: &Path) -> Result<(), StoreError> {
        self.install_trusting(dir, &[])
    }

    /// As [`Manifest::install`], but does not read the `trusted` files, which must be sound and durable.
    pub fn install_trusting(&self, dir: &Path, trusted: &[FileEntry]) -> Result<(), StoreError> {
        // The draft comes first, so that parity cannot take the last room on the disk from it.
        self.draft(dir)?;
        for entry in self.files.iter().filter(|entry| !trusted.contains(entry)) {
            entry.settle(dir)?;
        }
        Self::commit(dir)
    }

    /// The length of all the files.
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    /// The files answer for the epochs from the first of these on, and for the others.
    pub fn kept_epochs(&self) -> (Epoch, &[Epoch]) {
        (self.layout.kept.horizon(), self.layout.kept.pins())
    }

    /// Whether its sealed files take as much as 512 stripes, which is 16 GiB.
    pub fn has_long_history(&self) -> bool {
        let sealed = self.files.iter().filter(|file| file.is_sealed()).map(|file| file.bytes);
        sealed.sum::<u64>() / self.layout.stripe_bytes >= 512
    }

    /// How many places for nodes the partition has ever used, for the types of its schema.
    pub fn slots(&self) -> u32 {
        let slots = self.schema.node_types.iter().map(|it| self.layout.nodes[it.table].slots);
        slots.fold(0, u32::saturating_add)
    }

    /// The size of an imported partition: its number of nodes of each type, in the schema's order, and twice
    /// its [share of the edges](crate::Stats::edge_ends).
    pub fn base_size(&self) -> (Vec<u64>, u64) {
        let Self { schema, layout, .. } = self;
        let nodes = schema.node_types.iter().map(|it| layout.nodes[it.table].imported.into());
        let ends = schema.relations.iter().map(|it| layout.lists[it.table].entries.edge_ends(it));
        (nodes.collect(), ends.fold(0, u64::saturating_add))
    }

    /// For a manifest [of one group](super::by_group), how many nodes the import gave a row.
    pub(crate) fn imported_rows(&self) -> u32 {
        let imported = self.layout.nodes[self.schema.node_type().table].imported;
        if self.schema.group().added.is_none() { imported } else { 0 }
    }

    pub(crate) fn files_of(&self, kind: Kind) -> impl DoubleEndedIterator<Item = &FileEntry> {
        self.files.iter().filter(move |file| file.is(kind))
    }

    /// A table's file of a kind of which it has at most one.
    pub(crate) fn file_in(&self, table: TableId, kind: Kind) -> Option<&FileEntry> {
        self.files_of(kind).find(|file| file.table() == Some(table))
    }

    /// The first step of replacing the manifest. It writes and syncs the new one under another name, so
    /// the replica does not change yet. It refuses a manifest that [`Manifest::read`] would refuse.
    pub(crate) fn draft(&self, dir: &Path) -> Result<(), StoreError> {
        let (path, bytes) = (dir.join(DRAFT_NAME), self.encode());
        if bytes.len() as u64 > MAX_BYTES || Self::decode(&bytes).is_err() {
            let problem = io::Error::other("this manifest could not be read back");
            return Err(StoreError::at(&path)(problem));
        }
        let written = File::create(&path).and_then(|mut file| {
            file.write_all(&bytes)?;
            file.sync_all()?;
            File::open(dir)?.sync_all()
        });
        written.map_err(StoreError::at(&path))
    }

    /// The second step, which renames the new manifest into place. If it fails, either manifest may be
    /// the one that survives a crash.
    pub(crate) fn commit(dir: &Path) -> Result<(), StoreError> {
        let renamed = fs::rename(dir.join(DRAFT_NAME), dir.join(NAME));
        renamed.and_then(|()| File::open(dir)?.sync_all()).map_err(StoreError::at(dir))
    }

    /// Whether the numbers agree well enough that nothing computed from them overflows.
    pub(crate) fn is_sound(&self) -> bool {
        let schema = &self.schema;
        let mut names = HashSet::new();
        let is_plain = |file: &FileEntry| {
            Kind::of(&file.name).is_some()
                && file.table().is_none_or(|table| schema.type_of(table).is_some())
                && (1..=MAX_FILE_BYTES).contains(&file.bytes)
        };
        schema.check().is_ok()
            && self.partition.0 < schema.partitions
            && self.files.iter().map(|it| u128::from(it.bytes)).sum::<u128>() <= MAX_REPLICA_BYTES
            && self.files.iter().all(|file| is_plain(file) && names.insert(&file.name))
            && schema
                .relations
                .iter()
                .all(|relation| relation.attr_bytes() <= Schema::MAX_ROW_BYTES)
            && self.layout.is_sound(self.epoch, schema)
            && self.serial.max(self.save.number) < 1 << 60
    }
}
