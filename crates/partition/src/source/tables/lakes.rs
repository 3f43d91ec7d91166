//! Tables whose folders hold files that are not part of them.
//!
//! A Delta, Iceberg or Hudi table keeps the files that it has replaced, and only its log says which are current.
//! Reading them all would repeat rows, and bring deleted ones back, so such a folder is refused. A stream of
//! Spark's keeps the files of failed tasks. Its log is a plain list, and is followed.

use std::collections::{BTreeSet, HashSet};

use serde::Deserialize;

use super::files::{self, InputFile};
use crate::{Error, Result};

/// Those of `files`, which were found in the folder `location`, that are part of its table.
pub(super) fn current(location: &str, mut files: Vec<InputFile>) -> Result<Vec<InputFile>> {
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
        if let Some(committed) = committed_by_spark(&root)? {
            files.retain(|it| {
                let path =
                    format!("{folder}{}", it.name.strip_prefix(location).unwrap_or_default());
                !path.starts_with(&format!("{root}/")) || committed.contains(last_name(&path))
            });
        }
    }
    Ok(files)
}

/// The names of the files that a stream of Spark's has committed to this folder, if one writes there.
fn committed_by_spark(root: &str) -> Result<Option<HashSet<String>>> {
    #[derive(Deserialize)]
    struct Entry {
        path: String,
    }
    let log = format!("{root}/_spark_metadata");
    let listed = files::names_in(&log)?;
    let numbered = listed
        .iter()
        .map(|it| last_name(it))
        .filter_map(|name| Some((name.trim_end_matches(".compact").parse::<u64>().ok()?, name)));
    let batches = BTreeSet::from_iter(numbered);
    let mut names = HashSet::new();
    for (_, batch) in batches.iter().rev() {
        let place = format!("{log}/{batch}");
        let text =
            files::read_if_there(&place)?.ok_or_else(|| Error::unreadable(&place, "it is gone"))?;
        // The first line is the version of the log.
        for line in text.split(|&byte| byte == b'\n').skip(1).filter(|it| !it.is_empty()) {
            let entry: Entry = serde_json::from_slice(line).map_err(|cause| {
                Error::input(
                    &place,
                    format!("it is not a list of files ({cause})"),
                    "Copy it again",
                )
            })?;
            names.insert(last_name(&entry.path).to_owned());
        }
        // This one lists the files of all earlier batches too.
        if batch.ends_with(".compact") {
            break;
        }
    }
    Ok((!batches.is_empty() || std::path::Path::new(&log).is_dir()).then_some(names))
}

fn last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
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
