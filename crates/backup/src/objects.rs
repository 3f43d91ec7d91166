//! The objects of a backup. None is ever changed, and each states facts about one history. So two processes may
//! write to one backup, and one that is killed leaves nothing half done.
//!
//! | name | what it holds |
//! | --- | --- |
//! | `history` | the id of the one history that may be backed up here. Earlier releases did not write it |
//! | `bases/REVISION_EPOCHS` | a [`Base`] |
//! | `keys/REVISION_GRAPH_POSITION` | some of the keys of the writes before a base |
//! | `partitions/GRAPH.PARTITION/manifest_DIGEST` | the manifest of a [`Checkpoint`] |
//! | `partitions/GRAPH.PARTITION/CHECKSUM_FILE_NUMBER` | a piece of one of its files |
//! | `log/REVISION_EPOCHS` | a [`LogPiece`], which has a few seconds of the catalog |
//! | `parts/REVISION_CHECKSUM` | a *bundle*, which has an [`Extent`] for each of some partitions in those seconds |
//!
//! Only bases, keys and pieces of the log concern the whole graph, and those are small. Any process may write the
//! objects of any partitions. A base or a piece of the log is written after all that it names.
//!
//! A graph with string ids keeps them in a second, hidden graph. A backup holds both, as the graphs 0 and 1, and
//! always reads the second later. So it has the string of every node.
//!
//! Every later release must read what an earlier one stored. `python/tests/old_backups` has a frozen backup.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use shoal_catalog::EpochRecord;
use shoal_catalog::backups::{Note, Page};
use shoal_graph::{Epoch, FileEntry, Manifest, PartitionId, Span};
use shoal_wire::Wire;

pub const HISTORY: &str = "history";
pub const BASES: &str = "bases";
pub const KEYS: &str = "keys";
pub const PARTITIONS: &str = "partitions";
pub const LOG: &str = "log";
pub const PARTS: &str = "parts";

/// Every message begins with these letters, and then with the number of the backup's format. The rest is protobuf,
/// compressed with Zstandard.
const MAGIC: &[u8] = b"SHbk";
const FORMAT: u8 = 1;

/// A file is stored in pieces of this size, which are sent and fetched side by side.
pub const PIECE_BYTES: u64 = 16 << 20;
const _: () = assert!(PIECE_BYTES.is_multiple_of(Span::BYTES));

/// What the name of a base or of a piece of the log says.
#[derive(Clone, Debug, PartialEq)]
pub struct Stretch {
    /// The catalog's revision when a base was begun, or when a piece of the log was finished.
    pub revision: u64,
    /// For each graph, the epoch after which a piece of the log begins, and its last. A base needs the log
    /// between its two, since its checkpoints are of different epochs.
    pub epochs: Vec<(Epoch, Epoch)>,
}

impl Stretch {
    /// How the names of this revision begin. They sort by it.
    pub fn prefix(revision: u64) -> String {
        format!("{revision:020}")
    }

    pub fn name_in(&self, folder: &str) -> String {
        let epochs =
            String::from_iter(self.epochs.iter().map(|(after, last)| format!("_{after}-{last}")));
        format!("{folder}/{}{epochs}", Self::prefix(self.revision))
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (revision, epochs) = name.split_once('/')?.1.split_once('_')?;
        let pair = |text: &str| {
            let (after, last) = text.split_once('-')?;
            Some((Epoch(after.parse().ok()?), Epoch(last.parse().ok()?)))
        };
        Some(Self {
            revision: revision.parse().ok()?,
            epochs: epochs.split('_').map(pair).collect::<Option<_>>()?,
        })
    }

    pub fn starts(&self) -> Vec<Epoch> {
        self.epochs.iter().map(|it| it.0).collect()
    }

    pub fn ends(&self) -> Vec<Epoch> {
        self.epochs.iter().map(|it| it.1).collect()
    }

    /// Whether each graph has reached its last epoch.
    pub fn is_reached_by(&self, epochs: &[Epoch]) -> bool {
        self.epochs.iter().zip(epochs).all(|(own, &epoch)| own.1 <= epoch)
    }
}

/// An object in [`BASES`].
#[derive(Clone)]
pub struct Base {
    pub graphs: Vec<BaseGraph>,
    /// The epoch of each graph that the log had reached when the base was stored. Earlier releases left it empty.
    pub reached: Vec<Epoch>,
}

#[derive(Clone)]
pub struct BaseGraph {
    /// The catalog when the base was begun, with a whole note.
    pub page: Page,
    /// Each partition's checkpoint, which has all its writes up to that page, and perhaps later ones.
    pub checkpoints: Vec<Checkpoint>,
    /// The objects that hold the keys of the writes up to that page, oldest first.
    pub keys: Vec<String>,
}

/// What a base says of one partition's files.
#[derive(Clone)]
pub struct Checkpoint {
    /// The hash of their manifest.
    pub digest: u64,
    /// The epoch that they are at.
    pub epoch: Epoch,
    /// They answer for the epochs from this one on, and for these earlier ones.
    pub horizon: Epoch,
    pub pins: Vec<Epoch>,
    /// Their size, and that of those which compaction may yet replace.
    pub bytes: u64,
    pub unsealed_bytes: u64,
}

/// An object in [`LOG`].
pub struct LogPiece {
    pub sections: Vec<Section>,
    /// Whether a base led up to it when it was written.
    pub has_base: bool,
    /// About how large the log since that base is. It only decides when the next is due.
    pub bytes_since_base: u64,
}

pub struct Section {
    /// Its graph's place in the base.
    pub graph: u32,
    /// It has no records, since the extents have those.
    pub page: Page,
    /// One for each partition that the page's epochs change.
    pub bundles: Vec<Bundle>,
}

/// What an object in [`PARTS`] holds. One request stores many partitions, since stores charge for each.
pub struct Bundle {
    pub name: String,
    pub extents: Vec<Extent>,
}

/// Where a bundle has one partition's [`Step`]s, as a message that can be read and checked by itself.
#[derive(Clone)]
pub struct Extent {
    pub partition: PartitionId,
    pub range: Range<u64>,
    pub checksum: u64,
}

/// An epoch that changes a partition.
pub struct Step {
    /// It has only the writes to that partition.
    pub record: EpochRecord,
    /// The partition's part of each.
    pub parts: Vec<Bytes>,
}

shoal_wire::message! {
    Base { 1: graphs, 420: reached }
    BaseGraph { 1: page, 2: checkpoints, 3: keys }
    Checkpoint { 1: digest, 2: epoch, 3: horizon, 4: pins, 5: bytes, 6: unsealed_bytes }
    LogPiece { 1: sections, 2: has_base, 3: bytes_since_base }
    Section { 1: graph, 2: page, 3: bundles }
    Bundle { 1: name, 2: extents }
    Extent { 1: partition, 2: range, 3: checksum }
    Step { 1: record, 2: parts }
    Folder { 1: graph, 2: partition }
}

/// The bytes that are stored for a message.
pub fn pack(message: &impl Wire) -> Result<Vec<u8>> {
    Ok([MAGIC, &[FORMAT], &zstd::bulk::compress(&shoal_wire::encode(message), 1)?].concat())
}

/// The inverse of [`pack`].
pub fn unpack<T: Wire>(bytes: &[u8]) -> Result<T> {
    let (&format, packed) =
        bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first).context("it is not Shoal's")?;
    ensure!(format == FORMAT, "it has the backup format {format}: use a later release of Shoal");
    Ok(shoal_wire::decode(&zstd::decode_all(packed)?)?)
}

impl Base {
    /// Every checkpoint, with where its files are.
    pub fn checkpoints(&self) -> impl Iterator<Item = (Folder, &Checkpoint)> {
        (0..).zip(&self.graphs).flat_map(|(graph, own)| {
            let folders = (0..).map(move |it| Folder { graph, partition: PartitionId(it) });
            folders.zip(&own.checkpoints)
        })
    }
}

/// The one note of a page that was read without an epoch to begin after.
pub fn whole_note(page: &Page) -> Result<(&Note, &shoal_graph::Schema)> {
    page.notes.first().and_then(|it| Some((it, it.schema()?))).context("a base lacks its schema")
}

impl Checkpoint {
    pub fn of(manifest: &Manifest) -> Self {
        let (horizon, pins) = manifest.kept_epochs();
        let unsealed = manifest.files.iter().filter(|it| !it.is_sealed());
        Self {
            digest: manifest.digest(),
            epoch: manifest.epoch,
            horizon,
            pins: pins.into(),
            bytes: manifest.bytes(),
            unsealed_bytes: unsealed.map(|it| it.bytes).sum(),
        }
    }

    pub fn keeps(&self, epoch: Epoch) -> bool {
        epoch >= self.horizon || self.pins.contains(&epoch)
    }
}

/// One partition's folder in [`PARTITIONS`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Folder {
    /// Its graph's place in the base.
    pub graph: u32,
    pub partition: PartitionId,
}

impl Folder {
    pub fn name(self) -> String {
        format!("{PARTITIONS}/{}.{}", self.graph, self.partition)
    }

    pub fn manifest(self, checkpoint: &Checkpoint) -> String {
        format!("{}/manifest_{:016x}", self.name(), checkpoint.digest)
    }

    /// The name of each of a file's objects, and which of its bytes that has.
    pub fn pieces(self, file: &FileEntry) -> impl Iterator<Item = (String, Range<u64>)> + use<> {
        let (prefix, bytes) =
            (format!("{}/{:016x}_{}", self.name(), file.checksum, file.name), file.bytes);
        (0..bytes.div_ceil(PIECE_BYTES)).map(move |number| {
            let start = number * PIECE_BYTES;
            (format!("{prefix}_{number}"), start..bytes.min(start + PIECE_BYTES))
        })
    }
}
