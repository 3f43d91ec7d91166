//! Tells the cluster that an imported graph was made from an export of one of its own graphs.
//!
//! The catalog can then refuse a swap of the two that would lose the writes after the export.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;
use shoal_client::admin::Admin;
use shoal_protocol::Dialer;
use shoal_protocol::version::GUARDED_SWAPS;
use shoal_types::{Epoch, GraphId};

/// The graph and the epoch that were exported.
pub struct Origin {
    graph: GraphId,
    epoch: Epoch,
}

/// The part of `export.json` that says so. An export by an earlier release does not name its graph.
#[derive(Deserialize)]
struct Description {
    graph: String,
    epoch: Epoch,
}

impl Origin {
    /// Reads the description that was `given`, or else the one beside the table of `edges`. It is `None`
    /// if the input is not an export.
    pub fn find(given: Option<&Path>, edges: &str) -> Result<Option<Self>> {
        let beside = || Path::new(edges).join("../export.json");
        let path: PathBuf = given.map_or_else(beside, Path::to_owned);
        let text = match std::fs::read(&path) {
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                return Ok(None);
            }
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let Ok(Description { graph, epoch }) = serde_json::from_slice(&text) else {
            return Ok(None);
        };
        Ok(graph.parse().ok().map(|id| Self { graph: GraphId(id), epoch }))
    }

    /// Records this as the origin of the graph `name`. It is safe to repeat.
    pub fn record(&self, cluster: &str, name: &str) -> Result<()> {
        let admin = Admin::new(cluster, &Dialer::from_environment()?)?;
        let again = "the cluster was not told which export this is: run the import again";
        if admin.status().context(again)?.format_version.is_some_and(|it| it < GUARDED_SWAPS) {
            eprintln!(
                "warning: `shoal swap` cannot check that this graph has every write, since the cluster \
                 does not use format version {GUARDED_SWAPS}: run `shoal upgrade`, and then this again"
            );
            return Ok(());
        }
        admin.note_copy(name, self.graph, self.epoch).context(again)
    }
}
