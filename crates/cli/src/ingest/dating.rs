//! Refuses files whose records cannot be placed in time, before any of them is written.

use anyhow::{Result, bail, ensure};
use shoal_import::source::{Columns, Source as _, TIME, Tables, folder_value};

use super::feed::Feed;
use super::input::Table;
use super::order::Placed;
use crate::clock::parse_time;

/// Refuses rows without times, if they were meant to have some. `nodes` is where they are.
pub fn check_undated_rows(
    feed: &Feed,
    source: &Tables,
    columns: &Columns,
    nodes: &str,
    has_edges: bool,
) -> Result<()> {
    let are_undated = source.shape().nodes > 0 && source.time_of_rows().is_none();
    let Some(timed) = feed.client.schema().timed.filter(|_| are_undated) else { return Ok(()) };
    if let Some((time, value)) =
        columns.times_of_rows().find_map(|it| Some((it, folder_value(nodes, it)?)))
    {
        // Rows that get a later time than their own leak nothing.
        let clock = feed.clock()?;
        ensure!(
            columns.time.is_none()
                && parse_time(value, timed.unit, true).is_ok_and(|it| it <= clock),
            "{nodes}: {time} is only in the name of its folder, which is not read. Write it as a column of the files."
        );
    }
    // Rows need no times, so only a table of edges would otherwise show that the name is wrong.
    if let Some(time) = columns.time.as_ref().filter(|it| !has_edges && *it != TIME) {
        bail!(
            "the nodes have no column {time}: check the name given to --time, or leave that out to give every row \
             the graph's latest time"
        );
    }
    Ok(())
}

/// Checks the `groups` that are not within the `written` records. Each file gives `known_at` for all its records or
/// for none, and in a graph with feeds every record has some time.
pub fn check_groups(feed: &Feed, source: &Tables, groups: &[Placed], written: u64) -> Result<()> {
    let mut undated = None;
    for group in groups.iter().filter(|it| it.end() > written) {
        for (from, file) in group.sources.iter().filter_map(|it| Some((it, it.file.as_ref()?))) {
            // Earlier releases began such files. An edge that has a time keeps its place without a `known_at`.
            if group.start >= written || !from.contents.has_times {
                source
                    .require_known_at_throughout(file.table == Table::Edges, file.chunks.clone())?;
            }
            undated = undated.or(from.contents.lacks_times.then_some(file));
        }
    }
    match undated {
        Some(file) if feed.client.schema().timed.is_some() && feed.graph_has_feeds()? => bail!(
            "{}: a graph with feeds takes no record without a time. Give each of these {}",
            file.name,
            if file.table == Table::Nodes {
                "rows its row_time, in the column of times"
            } else {
                "edges a known_at"
            }
        ),
        _ => Ok(()),
    }
}
