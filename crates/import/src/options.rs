//! How to import.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::time::Duration;

use shoal_partition::Contents;
use shoal_protocol::Dialer;
use shoal_protocol::status::ClockStatus;
use shoal_types::PastRules;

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
    /// The arguments of `shoal import` with which a worker on another machine opens the same input. Without them the
    /// tasks run here in any case.
    pub invocation: Option<Vec<OsString>>,
    /// How long to go on trying when the cluster, or most of a partition's replicas, do not answer.
    pub patience: Duration,
    /// Makes the connections.
    pub dialer: Dialer,
    /// The value of each bookmark that the graph is to have from the moment it appears.
    pub bookmarks: Bookmarks,
    /// What an exported graph held, and the further bookmarks that this one gets if it holds the same.
    pub proof: Option<(Contents, Bookmarks)>,
    /// The steps and the horizons of that graph.
    pub past_rules: Option<PastRules>,
    /// Its feeds.
    pub feeds: Option<ClockStatus>,
}

/// The value of each bookmark, by its name.
pub type Bookmarks = BTreeMap<String, Vec<u8>>;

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
            proof: None,
            past_rules: None,
            feeds: None,
        }
    }
}
