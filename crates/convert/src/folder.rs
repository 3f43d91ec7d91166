//! Decides whether a data folder is old, and takes it through the steps.
//!
//! The file `version` is the point of no return. It is written once every new file is durable, and before
//! any old one changes. From then on the old releases refuse the folder, and this one completes the changes.

use std::io;
use std::path::Path;

use shoal_replication::durable::{replace_file, sync_parent};
use xxhash_rust::xxh3::xxh3_64;

use crate::catalog::{self, FORMAT};
use crate::changes::Changes;
use crate::files::{self, at};
use crate::graphs;

const OLDEST: u8 = 8;
const VERSION: &str = "version";

/// Converts the data folder at `path` if it is of the format 8, 9 or 10. The caller must have locked it.
///
/// After an error or a crash, nothing is lost and it can be called again.
pub fn convert(path: &Path) -> io::Result<()> {
    let version = version(path)?;
    let is_old = match version {
        Some(version) => (OLDEST..FORMAT).contains(&version),
        None => Changes::saved(path)?.is_none() && has_old_files(path)?,
    };
    if is_old {
        tracing::info!(folder = %path.display(), "converting the data folder to format {FORMAT}");
        // The drafts may have filled the disk.
        prepare(path).inspect_err(|_| drop(Changes::begin(path)))?;
    }
    if let Some(changes) = Changes::saved(path)? {
        if version < Some(FORMAT) {
            let json = serde_json::json!({ "version": FORMAT }).to_string();
            let sealed = format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()));
            replace_file(&path.join(VERSION), sealed.as_bytes()).map_err(at(path))?;
        }
        changes.make()?;
        tracing::info!(folder = %path.display(), "the data folder has been converted");
    }
    Changes::finish(path, || graphs::finish(&path.join("graphs")))?;
    convert_kept(path)
}

/// Renames the folder of a member that [is damaged](crate::is_damaged_catalog), so that the rest can be converted.
/// The server then counts as one that has lost its log.
pub fn set_catalog_aside(path: &Path) -> io::Result<()> {
    let names = files::list(path)?;
    let mut free = (0..).map(|number| path.join(format!("catalog.damaged-{number}")));
    let aside = free.find(|it| !names.contains(it)).expect("the numbers do not end");
    std::fs::rename(path.join("catalog"), &aside)
        .and_then(|()| sync_parent(&aside))
        .map_err(at(&aside))
}

fn prepare(path: &Path) -> io::Result<()> {
    let mut changes = Changes::begin(path)?;
    // A restore that was under way has left the log of the new history in `next`.
    for member in ["catalog", "next/catalog"] {
        catalog::convert(&path.join(member), &mut changes)?;
    }
    graphs::convert(&path.join("graphs"), &mut changes)?;
    changes.save()
}

/// Converts the data folders `lost-*`, which hold the histories that the server has left and may go back to.
fn convert_kept(path: &Path) -> io::Result<()> {
    let is_kept = |it: &Path| files::name(it).starts_with("lost-") && it.extension().is_none();
    for kept in files::list(path)?.iter().filter(|it| is_kept(it)) {
        // The present history can be served without it, and it stays whole.
        if let Err(error) = convert(kept) {
            tracing::warn!(%error, "cannot convert the files of an old history");
        }
    }
    Ok(())
}

/// The folder's format, unless the file is missing or damaged.
fn version(path: &Path) -> io::Result<Option<u8>> {
    #[derive(serde::Deserialize)]
    struct Versioned {
        version: u8,
    }
    let file = files::read(&path.join(VERSION))?.unwrap_or_default();
    let text = String::from_utf8_lossy(&file);
    let is_sound =
        |(json, sum): &(&str, &str)| u64::from_str_radix(sum, 16) == Ok(xxh3_64(json.as_bytes()));
    let Some((json, _)) = text.trim_end().split_once('\n').filter(is_sound) else {
        return Ok(None);
    };
    Ok(Some(serde_json::from_str::<Versioned>(json)?.version))
}

fn has_old_files(path: &Path) -> io::Result<bool> {
    Ok(catalog::is_old(&path.join("catalog"))? || graphs::are_old(&path.join("graphs"))?)
}
