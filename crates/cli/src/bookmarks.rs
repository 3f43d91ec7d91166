//! Gives an imported graph the bookmarks of the export that it was made from.
//!
//! A bookmark records how far a writer, such as `shoal ingest`, has read its input. Each writer can
//! therefore be pointed at the new graph, and resumes with the first record that the export lacks.
//!
//! Some of them are the *proof* that the new graph has the exported graph's other writes, which a swap asks for.
//! A graph gets those only if it has the export's [contents](Contents).
//!
//! The import sets them before the graph appears, and afterwards only if it could not.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use shoal_client::{Bookmark, Call, Client, Options, Write};
use shoal_import::partition::Contents;
use shoal_import::source::{DESCRIPTION, Origin};
use shoal_protocol::bookmarks::{EXPORTED_ORIGIN, ORIGIN, PARENT};

const AGAIN: &str = "the graph lacks some of its bookmarks: run this again before you write to it";
/// The bookmark with which earlier releases marked an empty graph that an ingest was to load with an export.
pub const AWAITED: &str = "the bookmarks of an export, once it is ingested";

/// The value of each bookmark, by its name.
#[derive(Default)]
pub struct Bookmarks(pub BTreeMap<String, Vec<u8>>);

/// An export that is being loaded.
pub struct Export {
    pub origin: Origin,
    /// Whether the user has named its description, and so says that the input is that export.
    is_named: bool,
    /// Whether the input is all of its own tables.
    is_whole: bool,
}

impl Export {
    /// The export that these tables are of, or else the one with the `named` description.
    pub fn of(nodes: Option<&str>, edges: &str, named: Option<&str>) -> Result<Option<Self>> {
        let beside = Origin::of_tables(nodes, edges)?;
        let is_own = |table, name| Origin::of_table(table, name).map(|it| it.is_some());
        let is_whole =
            is_own(edges, "edges")? && nodes.map_or(Ok(false), |it| is_own(it, "nodes"))?;
        Self::named_or(beside, is_whole, named)
    }

    /// The export in `folder`, if any of the tables at these `paths` within it are its own. Otherwise it is the one
    /// with the `named` description.
    pub fn of_typed(folder: &str, paths: &[&str], named: Option<&str>) -> Result<Option<Self>> {
        let is_read = |path: &String| paths.contains(&path.as_str());
        let beside = Origin::read(&format!("{folder}{DESCRIPTION}"))?;
        let beside = beside.filter(|it| it.tables.keys().any(is_read));
        let is_whole = beside.as_ref().is_some_and(|it| it.tables.keys().all(is_read));
        Self::named_or(beside, is_whole, named)
    }

    fn named_or(
        beside: Option<Origin>,
        is_whole: bool,
        named: Option<&str>,
    ) -> Result<Option<Self>> {
        let Some(place) = named else {
            return Ok(beside.map(|origin| Self { origin, is_named: false, is_whole }));
        };
        let origin = Origin::read(place)?;
        let origin = origin.with_context(|| format!("cannot read bookmarks from {place}"))?;
        ensure!(
            beside.is_none_or(|it| it.is_same(&origin)),
            "--bookmarks is of another export than the edges, so feeds would skip or repeat records: \
             give the export.json that lies beside the edges"
        );
        ensure!(
            origin.bookmarks.is_some(),
            "cannot read bookmarks from {place}: the export did not record them. Export again without \
             --epoch, with a token that may write, while the catalog answers. Or leave out --bookmarks, \
             and give the new graph only records that the export lacks: a feed that is run again from \
             its start would write all of its edges a second time"
        );
        Ok(Some(Self { origin, is_named: true, is_whole }))
    }

    /// Refuses to load it into a graph that would give its nodes other neighbors.
    pub fn check_direction(&self, is_directed: bool) -> Result<()> {
        match (self.origin.directed, is_directed) {
            (Some(true), false) => bail!(
                "the exported graph was directed, so the copy would have other neighbors: add \
                 --directed to its import, or import the export with --undirected if you mean that"
            ),
            (Some(false), true) => bail!(
                "the exported graph was undirected, and did not keep which end of an edge was its \
                 src: import it without --directed"
            ),
            _ => Ok(()),
        }
    }

    /// Adds what it carries besides its tables to the `options` of its import. A graph that `is_empty` although the
    /// export is not gets only its row steps.
    pub fn hand_over(&self, options: &mut shoal_import::Options, is_empty: bool) -> Result<()> {
        let lacks_records = is_empty && self.origin.nodes != Some(0);
        let (past, is_whole) = (self.origin.past_rules.clone(), self.is_whole && !lacks_records);
        options.past_rules = past.map(|it| if is_whole { it } else { it.without_horizons() });
        if lacks_records {
            ensure!(
                !self.is_named,
                "only an import of its records makes a graph of an export: leave out --empty. For an empty graph \
                 with the same columns, leave out --bookmarks"
            );
            return Ok(());
        }
        if self.origin.time.is_some() && self.origin.past_rules.is_none() {
            eprintln!(
                "warning: exports from before format 13 lack former row steps, and which records waited for a feed. If \
                 the graph had either, this copy's past differs. To get all of it, upgrade the graph and export again"
            );
        }
        let feeds = self.origin.feeds.clone().map(serde_json::from_value).transpose();
        options.feeds = feeds.context("the export's feeds are damaged")?;
        (options.bookmarks, options.proof) = (self.bookmarks()?.0, self.proof()?);
        Ok(())
    }

    /// The writers' bookmarks, and the one that names the exported graph.
    fn bookmarks(&self) -> Result<Bookmarks> {
        let parent = self.origin.writes.iter().flatten().filter(|it| it.0 == PARENT);
        let of_writers = self.origin.bookmarks.iter().flatten().filter(|it| it.0 != AWAITED);
        decode(of_writers.chain(parent)).map(Bookmarks)
    }

    fn proof(&self) -> Result<Option<(Contents, shoal_import::Bookmarks)>> {
        let mut writes = self.origin.writes.as_ref().map(|all| decode(all.iter())).transpose()?;
        if let Some(writes) = &mut writes
            && let Some(origin) = writes.remove(EXPORTED_ORIGIN)
        {
            writes.insert(ORIGIN.into(), origin);
        }
        Ok(self.origin.contents.clone().zip(writes))
    }
}

fn decode<'a>(
    all: impl Iterator<Item = (&'a String, &'a String)>,
) -> Result<shoal_import::Bookmarks> {
    let all = all.map(|(name, value)| Ok((name.clone(), hex::decode(value)?)));
    all.collect::<Result<_>>().context("the export's bookmarks are damaged")
}

impl Bookmarks {
    /// Sets only the bookmarks that the graph does not have yet, so it is safe to repeat after a
    /// failure.
    pub fn set(&self, cluster: &str, graph: &str, patience: Duration) -> Result<()> {
        let options = Options { graph: graph.into(), timeout: patience, ..Options::default() };
        let (client, call) = (Client::connect(cluster, options).context(AGAIN)?, &Call::default());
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
