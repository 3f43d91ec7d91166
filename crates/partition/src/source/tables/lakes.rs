//! Refuses the folder of a Delta, Iceberg or Hudi table.
//!
//! Such a table keeps the files that it has replaced, and only its log says which are current. Reading
//! them all would repeat rows, and bring deleted ones back.

use std::collections::BTreeSet;

use super::files::{self, InputFile};
use crate::{Error, Result};

/// Fails if `files`, which were found in the folder `location`, belong to such a table.
pub(super) fn refuse(location: &str, files: &[InputFile]) -> Result<()> {
    let real = std::fs::canonicalize(location).map(|path| path.display().to_string());
    let location = location.trim_end_matches('/');
    let folder = real.as_deref().unwrap_or(location);
    // The folder may be a part of a table, such as `data/day=3`, or may hold tables.
    let mut top = folder;
    while let Some((parent, _)) = top.rsplit_once('/').filter(|(_, last)| last.contains('=')) {
        top = parent;
    }
    // A folder is asked about only once, and each question to an object store takes a request.
    let step = if real.is_ok() { 1 } else { files.len().saturating_sub(1).max(1) };
    let mut roots = BTreeSet::new();
    for below in files.iter().step_by(step).filter_map(|it| it.name.strip_prefix(location)) {
        let path = format!("{folder}{below}");
        let ends =
            path.match_indices('/').filter(|&(end, _)| end >= top.len() && !below.is_empty());
        roots.extend(ends.map(|(end, _)| path[..end].to_owned()));
    }
    for root in roots {
        if let Some(kind) = kind_of(&root)? {
            return Err(Error::input(
                location,
                format!(
                    "it has the files of {kind} table, whose log says which of them are current"
                ),
                "Write the table out as plain Parquet, or read it in Python and import the frame",
            ));
        }
    }
    Ok(())
}

fn kind_of(root: &str) -> Result<Option<&'static str>> {
    let logs = [
        ("a Delta", Some(format!("{root}/_delta_log")), ".json"),
        ("a Hudi", Some(format!("{root}/.hoodie")), "hoodie.properties"),
        (
            "an Iceberg",
            root.strip_suffix("/data").map(|it| format!("{it}/metadata")),
            "metadata.json",
        ),
    ];
    for (kind, log, ending) in logs {
        if let Some(log) = log
            && files::names_in(&log)?.iter().any(|name| name.ends_with(ending))
        {
            return Ok(Some(kind));
        }
    }
    Ok(None)
}
