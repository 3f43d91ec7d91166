//! Gives an imported graph the bookmarks of the export that it was made from.
//!
//! A bookmark records how far a writer, such as `shoal ingest`, has read its input. Each writer can
//! therefore be pointed at the new graph, and resumes with the first record that the export lacks.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use shoal_client::{Bookmark, Call, Client, Options, Write};

/// The value of each bookmark, by its name.
pub struct Bookmarks(BTreeMap<String, Vec<u8>>);

/// The part of `export.json` that holds the bookmarks, with their values in hexadecimal.
#[derive(Deserialize)]
struct Description {
    bookmarks: Option<BTreeMap<String, String>>,
}

impl Bookmarks {
    /// Reads them from an export's `export.json`.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || -> Result<Self> {
            let Description { bookmarks } = serde_json::from_slice(&std::fs::read(path)?)?;
            let bookmarks = bookmarks.context(
                "the export did not record them. Export again without --epoch, with a token that \
                 may write, while the catalog answers. Or leave out --bookmarks, and give the new \
                 graph only records that the export lacks: a feed that is run again from its start \
                 would write all of its edges a second time",
            )?;
            let decode = |(name, value)| Ok((name, hex::decode(value)?));
            bookmarks.into_iter().map(decode).collect::<Result<_>>().map(Self)
        };
        read().with_context(|| format!("cannot read bookmarks from {}", path.display()))
    }

    /// Sets only the bookmarks that the graph does not have yet, so it is safe to repeat after a
    /// failure.
    pub fn set(&self, cluster: &str, graph: &str, patience: Duration) -> Result<()> {
        let options = Options { graph: graph.into(), timeout: patience, ..Options::default() };
        let again = "the graph lacks some of its bookmarks: run this again before you write to it";
        let (client, call) = (Client::connect(cluster, options).context(again)?, Call::default());
        for (name, to) in &self.0 {
            let bookmark = Bookmark { name, from: &[], to };
            let Err(error) = client.write_and_move(&Write::default(), &bookmark, &call) else {
                continue;
            };
            let held = client.bookmark(name, &call).context(again)?;
            if held.is_empty() {
                return Err(error).context(again);
            }
            ensure!(
                held == *to,
                "the bookmark {name:?} is not where the export left it, so its pipeline has written \
                 to this graph. If that began before an import had succeeded, records may be in the \
                 graph twice: drop it, and import again"
            );
        }
        Ok(())
    }
}
