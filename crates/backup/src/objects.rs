//! The objects of a backup. None is ever changed, and each states facts about one history. So two processes may
//! write to one backup, and one that is killed leaves nothing half done.
//!
//! A graph with string ids keeps them in a second, hidden graph. A backup holds both, in that order, and always
//! reads the second later. So it has the string of every node.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result};
use bytes::Bytes;
use shoal_catalog::backups::Page;
use shoal_graph::{Epoch, FileEntry, Manifest, PartitionId, Span};

pub const BASES: &str = "bases";
pub const LOG: &str = "log";
pub const FILES: &str = "files";
pub const KEYS: &str = "keys";

/// A file is stored in pieces of this size, which are sent and fetched side by side.
const PIECE_BYTES: u64 = 16 << 20;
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

    /// Whether each graph has reached its last epoch.
    pub fn is_reached_by(&self, epochs: &[Epoch]) -> bool {
        self.epochs.iter().zip(epochs).all(|(own, &epoch)| own.1 <= epoch)
    }
}

/// An object in [`BASES`].
pub struct Base {
    pub graphs: Vec<BaseGraph>,
}

pub struct BaseGraph {
    /// The catalog when the base was begun.
    pub page: Page,
    /// Each partition's checkpoint, which has all its writes up to that page, and perhaps later ones.
    pub manifests: Vec<Bytes>,
    /// The objects that hold the keys of the writes up to that page, oldest first.
    pub keys: Vec<String>,
}

/// An object in [`LOG`].
pub struct LogPiece {
    pub sections: Vec<Section>,
    /// Whether a base led up to it when it was written.
    pub has_base: bool,
}

pub struct Section {
    /// Its graph's place in the base.
    pub graph: u32,
    pub page: Page,
    /// Each partition's parts of the page's writes, in order.
    pub parts: BTreeMap<PartitionId, Vec<Bytes>>,
}

shoal_wire::message! {
    Base { 1: graphs }
    BaseGraph { 1: page, 2: manifests, 3: keys }
    LogPiece { 1: sections, 2: has_base }
    Section { 1: graph, 2: page, 3: parts }
}

impl BaseGraph {
    pub fn manifests(&self) -> Result<Vec<Manifest>> {
        let all = self.manifests.iter().map(|it| Manifest::decode(it));
        all.collect::<Result<_, _>>().context("the backup is of a later release of Shoal")
    }
}

impl Base {
    /// The files of all its checkpoints.
    pub fn files(&self) -> Result<Vec<FileEntry>> {
        let manifests = self.graphs.iter().map(BaseGraph::manifests).collect::<Result<Vec<_>>>()?;
        Ok(manifests.into_iter().flatten().flat_map(|it| it.files).collect())
    }
}

/// The name of each of a file's objects in [`FILES`], and which of its bytes that has.
pub fn pieces(file: &FileEntry) -> impl Iterator<Item = (String, Range<u64>)> + use<> {
    let FileEntry { name, bytes, checksum, .. } = file.clone();
    (0..bytes.div_ceil(PIECE_BYTES)).map(move |number| {
        let start = number * PIECE_BYTES;
        (format!("{FILES}/{checksum:016x}_{name}_{number}"), start..bytes.min(start + PIECE_BYTES))
    })
}
