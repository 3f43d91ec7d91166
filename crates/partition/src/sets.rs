//! The temporary files of an import, and which worker has each.
//!
//! The files that the tasks of a stage write for one purpose are a *set*. A task gives the same result wherever it runs,
//! and may run twice. The file that counts is on the worker that reported the task first.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

/// The sets of files, in the order in which they are written. A *place* is a node's position in its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Set {
    /// From each slice of a [roll](crate::ids::mentions::Roll) to each shard of a range that begins at this one: its ids.
    Ids(usize, u32),
    /// Each shard's names.
    Names,
    /// Each shard's implied nodes, by type.
    Implied,
    /// From each slice of a table of rows to each shard: the rows' keys.
    Keys(usize),
    /// Each shard's ids.
    Nodes,
    /// For each shard and slice of a table of rows, the place of each row's node.
    RowPlaces(usize),
    /// From each slice of a relation to each shard of a range that begins at this one: the edges' ends.
    Ends(usize, u32),
    /// For each shard and slice of a relation, the place of each end.
    EndPlaces(usize),
    /// Each shard's neighbor lists.
    Lists,
    /// From each shard to each other, the nodes' labels after this many passes.
    Labels(u32),
    /// From each shard to each other, what it knows of the small clusters that the other chooses for in this pass.
    Bids(u32),
    /// The answers to those.
    Choices(u32),
    /// For each shard's nodes, a number that is close for nodes that are close in the graph.
    Closeness,
    /// From each slice of the user's assignment to each shard.
    Assigned,
    /// The partition of each of a shard's nodes.
    Homes,
    /// From each shard to each partition, its nodes.
    Applicants,
    /// Each partition's nodes, in order of row number.
    Members,
    /// From each partition to each shard, the row numbers of its nodes.
    RowNumbers,
    /// From each shard to each other, the nodes' handles.
    Handles,
    /// From each shard to each slice of a table of rows, the handle of each row's node.
    RowHandles(usize),
    /// From each shard to each slice of a relation, the handle of each end.
    EndHandles(usize),
    /// From each shard to each partition, the entries of its directory.
    Directory,
    /// From each shard to each range of a partition's rows, their lists.
    PlainLists,
    /// From each slice of a table of rows to each range of a partition's rows.
    Rows(usize),
    /// From each slice of edges to each range of a partition's rows, the entries of one of the schema's relations.
    Entries(usize),
    /// From each shard to each range of ids in a partition of the table of names.
    NameRows,
}

impl Set {
    /// The name of its folder, such as `Ends-0-64`.
    pub fn name(self) -> String {
        format!("{self:?}").replace(['(', ','], "-").replace([')', ' '], "")
    }
}

/// For each set that will be read again, the worker that holds each task's file.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Holdings(BTreeMap<Set, Vec<Option<u16>>>);

impl Holdings {
    pub fn holder(&self, set: Set, task: u32) -> Option<usize> {
        self.0.get(&set)?.get(task as usize)?.map(usize::from)
    }

    pub fn record(&mut self, set: Set, task: u32, worker: usize) {
        let holders = self.0.entry(set).or_default();
        holders.resize(holders.len().max(task as usize + 1), None);
        holders[task as usize] = worker.try_into().ok();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn forget(&mut self, set: Set) {
        self.0.remove(&set);
    }

    /// Deletes the files in the subfolders of a worker's `folder` that the worker does not hold. Freeing a large file's
    /// pages takes a while, so this uses all cores. A file that cannot be deleted now goes with the whole folder.
    pub fn tidy(&self, folder: &Path, worker: usize) {
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        let sets = BTreeMap::from_iter(self.0.keys().map(|it| (it.name(), it)));
        let mut spent = Vec::new();
        for subfolder in entries(folder) {
            let set = subfolder.file_name().to_str().and_then(|it| sets.get(it).copied());
            let is_held = |file: &fs::DirEntry| {
                let task = file.file_name().to_str().and_then(|it| it.parse().ok());
                set.zip(task).is_some_and(|(&set, task)| self.holder(set, task) == Some(worker))
            };
            spent.extend(entries(&subfolder.path()).filter(|it| !is_held(it)).map(|it| it.path()));
        }
        spent.into_par_iter().for_each(|file| drop(fs::remove_file(file)));
    }
}
