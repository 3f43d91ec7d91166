//! How to import.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::time::Duration;

use shoal_protocol::Dialer;

use crate::Share;

/// Where an import's tasks run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workers {
    /// On the servers' machines if that is possible and likely to be faster, and otherwise here.
    Auto,
    /// In this process.
    Here,
    /// On the servers' machines, with a worker for each server.
    Servers,
}

/// How a worker on another machine opens the same input.
#[derive(Clone, Debug)]
pub struct Invocation {
    /// The arguments of `shoal import`.
    pub words: Vec<OsString>,
    /// The settings of the object store, if the input is in one.
    pub environment: HashMap<String, String>,
}

/// How to import.
#[derive(Clone, Debug)]
pub struct Options {
    /// The name that the graph gets in the cluster.
    pub graph: String,
    /// How many partitions to make. By default, that follows the graph's size and the servers' memory.
    pub partitions: Option<u32>,
    /// The settings that shape the graph, and the resources that building it may use.
    pub build: shoal_partition::Options,
    /// The partitions that this importer builds and sends.
    pub share: Share,
    /// Where its tasks run.
    pub workers: Workers,
    /// Without this they run here in any case.
    pub invocation: Option<Invocation>,
    /// How long to go on trying when the cluster, or most of a partition's replicas, do not answer.
    pub patience: Duration,
    /// Makes the connections.
    pub dialer: Dialer,
    /// The value of each bookmark that the graph is to have from the moment it appears.
    pub bookmarks: BTreeMap<String, Vec<u8>>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            graph: shoal_protocol::limits::DEFAULT_GRAPH.to_owned(),
            partitions: None,
            build: shoal_partition::Options::default(),
            share: Share::ALL,
            workers: Workers::Auto,
            invocation: None,
            patience: Duration::from_secs(60),
            dialer: Dialer::default(),
            bookmarks: BTreeMap::new(),
        }
    }
}
