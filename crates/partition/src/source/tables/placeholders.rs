//! Refuses the strings with which programs fill a gap, where they would become a node.
//!
//! Without a table of nodes, every string at the end of an edge is a node. If half of the logins have the device
//! `NULL`, all those accounts become neighbors' neighbors. But `NULL` and `NA` are also real names and codes. So such
//! a word is an ordinary id unless it is on many edges, and `--string-ids` says that it is one even then.

use super::ids;
use super::naming::IdColumn;
use super::table::RUN_BYTES;
use crate::{Error, Result};

/// How SQL clients, pandas and R print a missing value.
const WORDS: [&str; 9] = ["NULL", "null", "(null)", "None", "nan", "NaN", "<NA>", "NA", "N/A"];
/// A word is refused if it is on this many edges of one table.
const MANY_EDGES: usize = 20;

/// Fails if the distinct `strings` of some columns of edges include one that stands for a missing value.
pub(super) fn check(
    strings: &[Box<str>],
    columns: &[IdColumn<'_>],
    are_declared: bool,
) -> Result<()> {
    let is_suspect = |id: &str| id.is_empty() || (!are_declared && WORDS.contains(&id));
    for suspect in strings.iter().filter(|it| is_suspect(it)) {
        columns.iter().try_for_each(|column| check_column(column, suspect))?;
    }
    Ok(())
}

fn check_column(&IdColumn { table, at, title }: &IdColumn<'_>, suspect: &str) -> Result<()> {
    let mut edges = 0;
    (0..table.chunks()).try_for_each(|chunk| {
        table.read(chunk, RUN_BYTES / 64, |place, read| {
            let ids = ids::strings(&read[at], title, place)?;
            for (row, _) in ids.iter().enumerate().filter(|(_, id)| *id == Some(suspect)) {
                edges += 1;
                if suspect.is_empty() {
                    let problem = format!("{title} is an empty string");
                    return Err(Error::input(place.after(row), problem, "Fill it in, or drop the row"));
                } else if edges == MANY_EDGES {
                    return Err(Error::input(
                        place.after(row),
                        format!("{title} is {suspect:?} here and on many other edges, which would all share one node"),
                        "If it stands for a missing value, drop those rows. If it is an id, give --string-ids",
                    ));
                }
            }
            Ok(())
        })
    })
}
