//! The graphs' folders, `graphs/ID`, and when one may be deleted.
//!
//! That the catalog lacks a graph does not prove that it was dropped. The catalog may have been put back
//! to a time before the import. So each folder has a file `origin`, which names an entry of the catalog
//! at which the graph existed. If the catalog has that entry and lacks the graph, the graph was dropped.
//! Any other folder is left as it is, and so is everything in `graphs/` that a server did not make.
//!
//! All methods that touch the disk block.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use shoal_catalog::State;
use shoal_replication::durable::replace_file;
use shoal_types::GraphId;

use crate::dirs;

const ORIGIN: &str = "origin";

#[derive(Clone)]
pub(crate) struct GraphFolders(PathBuf);

impl GraphFolders {
    /// The folders in the data folder `data`.
    pub fn new(data: &Path) -> Self {
        Self(data.join("graphs"))
    }

    pub fn of(&self, graph: GraphId) -> PathBuf {
        self.0.join(format!("{:016x}", graph.0))
    }

    /// The graphs that have a folder.
    pub fn list(&self) -> io::Result<Vec<GraphId>> {
        let entries = match fs::read_dir(&self.0) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?.collect::<io::Result<Vec<_>>>()?,
        };
        let graph = |entry: &fs::DirEntry| {
            let graph = GraphId(u64::from_str_radix(entry.file_name().to_str()?, 16).ok()?);
            (self.of(graph) == entry.path()).then_some(graph)
        };
        Ok(entries.iter().filter_map(graph).collect())
    }

    /// Finds out whether the folder takes a write, if it exists. The file has no name, so it is never left
    /// behind.
    pub fn try_write(&self) -> io::Result<()> {
        if !fs::exists(&self.0)? {
            return Ok(());
        }
        let mut file = tempfile::tempfile_in(&self.0)?;
        file.write_all(&[1; 4096]).and_then(|()| file.sync_data())
    }

    /// Makes a graph's folder if need be. `root` is a state of the root catalog that has the graph.
    pub fn create(&self, graph: GraphId, root: &State) -> io::Result<PathBuf> {
        let own = self.of(graph);
        dirs::create(&self.0)?;
        dirs::create(&own)?;
        let origin = format!("{} {}\n", root.revision, root.layout.leader());
        // A server must start on a full disk too. Without the file, it only deletes less.
        if !self.has_existed(graph, root)
            && let Err(error) = replace_file(&own.join(ORIGIN), origin.as_bytes())
        {
            tracing::warn!(folder = %own.display(), %error, "cannot note the graph's origin");
        }
        Ok(own)
    }

    /// Whether the graph is known to have existed in the history that led to `root`.
    pub fn has_existed(&self, graph: GraphId, root: &State) -> bool {
        let text = fs::read_to_string(self.of(graph).join(ORIGIN)).unwrap_or_default();
        let numbers = Vec::from_iter(text.split_whitespace().map_while(|it| it.parse().ok()));
        matches!(numbers[..], [revision, leader]
            if revision <= root.revision && root.layout.leader_at(revision) == Some(leader))
    }

    /// Deletes a dropped graph's folder. Its origin goes last, so that a crash leaves the proof.
    pub fn delete(&self, graph: GraphId) {
        let entries = fs::read_dir(self.of(graph)).into_iter().flatten().flatten();
        entries.map(|it| it.path()).filter(|it| it.is_dir()).for_each(|it| dirs::remove(&it));
        dirs::remove(&self.of(graph));
    }
}
