//! Gives an imported graph the bookmarks of the export that it was made from.
//!
//! A bookmark records how far a writer, such as `shoal ingest`, has read its input. Each writer can
//! therefore be pointed at the new graph, and resumes with the first record that the export lacks.
//!
//! The import sets them before the graph appears. They are set afterwards only if it could not, or if the
//! graph is imported empty and the export is then ingested.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use shoal_client::{Bookmark, Call, Client, Options, Write};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::patience::patiently;

const AGAIN: &str = "the graph lacks some of its bookmarks: run this again before you write to it";
/// The name of the bookmark that says which export's bookmarks an empty graph is waiting for.
const AWAITED: &str = "the bookmarks of an export, once it is ingested";

/// The value of each bookmark, by its name.
pub struct Bookmarks(pub BTreeMap<String, Vec<u8>>);

/// The part of `export.json` that is needed here. The values of the bookmarks are in hexadecimal.
#[derive(Deserialize)]
struct Description {
    bookmarks: Option<BTreeMap<String, String>>,
    nodes: Option<u64>,
}

impl Bookmarks {
    /// The bookmarks that a graph begins with, given an export's `export.json`. If it `is_empty` although
    /// the export is not, it only notes that it awaits them: see [`Bookmarks::set_if_awaited`].
    pub fn read(path: &Path, is_empty: bool) -> Result<Self> {
        let read = || -> Result<Self> {
            let Description { bookmarks, nodes } = serde_json::from_slice(&std::fs::read(path)?)?;
            let bookmarks = bookmarks.context(
                "the export did not record them. Export again without --epoch, with a token that \
                 may write, while the catalog answers. Or leave out --bookmarks, and give the new \
                 graph only records that the export lacks: a feed that is run again from its start \
                 would write all of its edges a second time",
            )?;
            match is_empty && nodes != Some(0) && !bookmarks.is_empty() {
                true => Ok(Self([(AWAITED.to_owned(), digest(&bookmarks))].into())),
                false => Self::decode(bookmarks),
            }
        };
        read().with_context(|| format!("cannot read bookmarks from {}", path.display()))
    }

    fn decode(bookmarks: impl IntoIterator<Item = (String, String)>) -> Result<Self> {
        let decode = |(name, value)| Ok((name, hex::decode(value)?));
        bookmarks.into_iter().map(decode).collect::<Result<_>>().map(Self)
    }

    /// Whether the graph awaits an export's bookmarks, without which a feed would write its records again.
    pub fn are_awaited(client: &Client, patience: Duration) -> Result<bool> {
        let awaited = || patiently(patience, || client.bookmark(AWAITED, &Call::default()));
        Ok(client.schema().imported_nodes() == 0 && !awaited()?.is_empty())
    }

    /// Sets the bookmarks of an export that has just been ingested, if the graph was made to await them.
    /// Those that the ingest `uses_itself` are left out.
    pub fn set_if_awaited(
        client: &Client,
        exported: &BTreeMap<String, String>,
        uses_itself: impl Fn(&str) -> bool,
        patience: Duration,
    ) -> Result<()> {
        let call =
            Call { timeout: Some(patience.max(client.options().timeout)), ..Call::default() };
        let awaited = client.bookmark(AWAITED, &call).context(AGAIN)?;
        if awaited == digest(exported) {
            let is_wanted = |(name, _): &(String, _)| name != AWAITED && !uses_itself(name);
            Self::decode(exported.clone().into_iter().filter(is_wanted))?
                .set_with(client, &call)?;
            let done = Bookmark { name: AWAITED, from: &awaited, to: &[] };
            client.write_and_move(&Write::default(), &done, &call).context(AGAIN)?;
        }
        Ok(())
    }

    /// Sets only the bookmarks that the graph does not have yet, so it is safe to repeat after a
    /// failure.
    pub fn set(&self, cluster: &str, graph: &str, patience: Duration) -> Result<()> {
        let options = Options { graph: graph.into(), timeout: patience, ..Options::default() };
        self.set_with(&Client::connect(cluster, options).context(AGAIN)?, &Call::default())
    }

    fn set_with(&self, client: &Client, call: &Call) -> Result<()> {
        for (name, to) in &self.0 {
            let bookmark = Bookmark { name, from: &[], to };
            let Err(error) = client.write_and_move(&Write::default(), &bookmark, call) else {
                continue;
            };
            let held = client.bookmark(name, call).context(AGAIN)?;
            if held.is_empty() {
                return Err(error).context(AGAIN);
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

fn digest(bookmarks: &BTreeMap<String, String>) -> Vec<u8> {
    let fields = bookmarks.iter().flat_map(|(name, value)| [name, value]);
    fields.fold(0, |digest, it| xxh3_64_with_seed(it.as_bytes(), digest)).to_le_bytes().into()
}
