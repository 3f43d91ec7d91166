//! Telling the user how far an import has come.

use std::fmt;

use serde::Serialize;

/// The steps of an import, in order. The last two repeat if the disk cannot hold all partitions at
/// once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// Giving string ids their integers, and finding the nodes that have no table. Other inputs skip it.
    ReadIds,
    /// Checking and numbering the nodes.
    ReadNodes,
    /// Checking the edges and writing them to temporary files.
    ReadEdges,
    /// Sorting the edges into lists.
    SortEdges,
    /// Giving each node a partition.
    Partition,
    /// Distributing lists and rows into temporary files for each partition.
    Scatter,
    /// Writing each partition's files and sending them.
    Build,
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::ReadIds => "reading ids",
            Self::ReadNodes => "reading nodes",
            Self::ReadEdges => "reading edges",
            Self::SortEdges => "sorting edges",
            Self::Partition => "partitioning",
            Self::Scatter => "sorting rows",
            Self::Build => "building, sending",
        })
    }
}

/// Receives progress reports from an import, on many threads.
pub trait Progress: Sync {
    /// Reports that a step with about this much `work` has begun, and so that the previous one has
    /// ended.
    fn begin(&self, step: Step, work: u64);
    /// Reports that the next `Scatter` and `Build` are pass `number` of `total`, counted from one, and build
    /// this many `partitions`. The total is an estimate, since the free space on the disk may change.
    fn begin_pass(&self, _number: usize, _total: usize, _partitions: usize) {}
    /// This much more of the step's work is done.
    fn advance(&self, work: u64);
    /// Reports how one of the stages that make up the steps has gone.
    fn stage_ended(&self, _time: crate::StageTime) {}
    /// Something that the user would want to know, such as a server that is being waited for.
    fn note(&self, text: &str);
}

/// Ignores all progress reports.
#[derive(Clone, Copy, Debug)]
pub struct Silent;

impl Progress for Silent {
    fn begin(&self, _: Step, _: u64) {}
    fn advance(&self, _: u64) {}
    fn note(&self, _: &str) {}
}
