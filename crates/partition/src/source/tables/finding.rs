//! Finds the files of a table, although a producer may be adding to it.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

use percent_encoding::percent_decode_str;

use super::files::InputFile;
use super::lakes;
use super::listing::Listing;
use crate::{Error, Result};

/// How often a folder is listed in the hope of finding it at rest.
const MAX_LISTINGS: usize = 10;
/// How long a writer gets to commit a file that its log does not list yet.
const TIME_TO_COMMIT: Duration = Duration::from_millis(500);

/// What the earlier runs of a feed have read. A feed may delete the files that it has finished.
pub trait Past {
    /// Whether a run was given this location.
    fn has_read(&self, location: &str) -> bool;
    /// Whether a run found a file with this path within its table's folder.
    fn has_found(&self, path: &str) -> bool;
}

/// The file at `location`, or those below it, in the order of their names. Numbers in the names are
/// compared as numbers, so `month=9` comes before `month=10`.
pub(super) fn find(location: &str) -> Result<Vec<InputFile>> {
    let files = find_at_rest(location, &|_| false)?;
    if files.is_empty() { Err(none_at(location)) } else { Ok(files) }
}

/// As [`find`], but the folder may be empty, or gone if the feed has read it before.
pub(super) fn find_for_feed(location: &str, past: &dyn Past) -> Result<Vec<InputFile>> {
    let is_remote = location.contains("://");
    let is_gone =
        || fs::symlink_metadata(location).is_err_and(|it| it.kind() == ErrorKind::NotFound);
    if !is_remote && past.has_read(location) && is_gone() {
        return Ok(Vec::new());
    }
    let files = find_at_rest(location, &|path| past.has_found(path))?;
    if !files.is_empty() || !is_remote {
        return Ok(files);
    }
    // An object store cannot tell an empty folder from a mistyped one, or from one whose key is escaped.
    let plain = percent_decode_str(location).decode_utf8_lossy();
    if plain != location && !Listing::of(&plain)?.files.is_empty() {
        let problem = format!("there are no files here, but there are in {plain}");
        return Err(Error::input(location, problem, "Write the key as it is, without escapes"));
    }
    if past.has_read(location) { Ok(files) } else { Err(none_at(location)) }
}

pub(super) fn none_at(location: &str) -> Error {
    let remedy = "Name a Parquet or CSV file, or a folder of them";
    Error::input(location, "there are no files here", remedy)
}

/// A folder and its log differ for a moment whenever a writer commits. So only a difference that stays is an error.
fn find_at_rest(location: &str, has_found: &dyn Fn(&str) -> bool) -> Result<Vec<InputFile>> {
    let list = || lakes::current(location, Listing::of(location)?, has_found);
    let mut found = list()?;
    for _ in 1..MAX_LISTINGS {
        let Err(before) = &found else { break };
        let before = before.to_string();
        std::thread::sleep(TIME_TO_COMMIT);
        found = list()?;
        if found.as_ref().is_err_and(|it| it.to_string() == before) {
            break;
        }
    }
    let mut files = found?;
    files.sort_by(|a, b| natord::compare(&a.name, &b.name).then_with(|| a.name.cmp(&b.name)));
    Ok(files)
}

/// The files of nodes and of edges as they were at one moment, although a producer may be adding to both.
/// If it never rests, at least no file of edges is found without the files of nodes that came before it.
pub(super) fn find_together(
    nodes_at: Option<&str>,
    edges_at: Option<&str>,
    find: impl Fn(&str) -> Result<Vec<InputFile>>,
) -> Result<(Vec<InputFile>, Vec<InputFile>)> {
    let list = |at: Option<&str>| at.map_or_else(|| Ok(Vec::new()), &find);
    let (mut nodes, mut edges) = (list(nodes_at)?, Vec::new());
    for _ in 0..edges_at.map_or(0, |_| MAX_LISTINGS) {
        edges = list(edges_at)?;
        let before = std::mem::replace(&mut nodes, list(nodes_at)?);
        if before.iter().map(|it| &it.name).eq(nodes.iter().map(|it| &it.name)) {
            break;
        }
    }
    Ok((nodes, edges))
}
