//! Folders that a log or a marker governs. Each is read exactly as its log says, or is refused.
//!
//! A Delta, Iceberg or Hudi table keeps the files that it has replaced, and only its log says which are current.
//! Reading them all would repeat rows, and bring deleted ones back, so such a folder is refused.
//!
//! The log of a Spark stream, the markers of a Databricks job and the `_metadata` of Dask or pyarrow are plain lists of files. The folder must
//! agree with its list. A file that is not listed may be a failed task's, whose rows are in another file too, or may have been
//! added by another program and be the only copy of its rows. Nothing tells which, so it is refused.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt::Display;

use bytes::Bytes;
use parquet::file::metadata::ParquetMetaDataReader;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::files::InputFile;
use super::listing::{Listing, is_aside};
use super::parquet::Parquet;
use super::store::Medium;
use crate::{Error, Result};

const SPARK_LOG: &str = "_spark_metadata";
const SUMMARY: &str = "_metadata";

/// The list of the files that have been committed to a folder.
struct Log {
    /// The folder's path.
    root: String,
    /// What messages call the list.
    title: &'static str,
    /// The committed files. Each path ends with the file's path within `root`.
    committed: Vec<String>,
    /// The paths of the files that a later commit has replaced.
    replaced: BTreeSet<String>,
    /// Whether it governs the folders below it too.
    is_deep: bool,
    /// Whether it is a stream's, which lists files in the order of their commits.
    is_of_stream: bool,
}

/// The files of a listing that are part of its table. The inner error is a difference between a folder and its
/// log, which a writer may be about to end. `has_found` says which files a feed has found before.
pub(super) fn current(
    location: &str,
    listing: Listing,
    has_found: &dyn Fn(&str) -> bool,
) -> Result<Result<Vec<InputFile>>> {
    let Listing { medium, folder, mut files, asides, links } = listing;
    for link in links {
        let linked = Listing { links: Vec::new(), ..Listing::of(&link)? };
        if let Err(difference) = current(&link, linked, has_found)? {
            return Ok(Err(difference));
        }
    }
    if let Some(folder) = &folder {
        let lake = Lake { location, medium, folder, asides };
        lake.refuse_tables(&files)?;
        files.sort_by(|a, b| a.0.cmp(&b.0));
        for log in lake.logs()? {
            files.retain(|(path, _)| !log.replaced.contains(path));
            if let Some(difference) = lake.compare(&log, &files, has_found) {
                return Ok(Err(difference));
            }
        }
    }
    Ok(Ok(files.into_iter().map(|(_, file)| file).collect()))
}

/// The folder that was named, with what governs it.
struct Lake<'a> {
    location: &'a str,
    medium: Medium,
    folder: &'a str,
    asides: BTreeSet<String>,
}

impl Lake<'_> {
    /// The folders that this one may be a part of, from itself upwards.
    fn tables_above(&self) -> impl Iterator<Item = &str> {
        std::iter::successors(Some(self.folder), |it| {
            it.rsplit_once('/').filter(|(_, name)| !is_aside(name, true)).map(|(parent, _)| parent)
        })
    }

    /// The folders above, at or below this one that may have something called `name` in them.
    fn roots_of(&self, name: &str) -> impl Iterator<Item = &str> {
        let below =
            self.asides.iter().filter_map(move |it| it.strip_suffix(name)?.strip_suffix('/'));
        self.tables_above().skip(1).chain(below)
    }

    fn refuse_tables(&self, files: &[(String, InputFile)]) -> Result<()> {
        let refuse = |kind| {
            let problem = format!(
                "it has the files of {kind} table, whose log says which of them are current"
            );
            let remedy =
                "Write the table out as plain Parquet, or read it in Python and import the frame";
            Err(Error::input(self.location, problem, remedy))
        };
        let has = |folder: String, ending| -> Result<bool> {
            Ok(self.names_in(&folder)?.iter().flatten().any(|it| it.ends_with(ending)))
        };
        let logs = [("a Delta", "_delta_log", ".json"), ("a Hudi", ".hoodie", "hoodie.properties")];
        for (kind, log, ending) in logs {
            for root in self.roots_of(log) {
                if has(format!("{root}/{log}"), ending)? {
                    return refuse(kind);
                }
            }
        }
        let mut is_iceberg = files.iter().any(|(path, _)| path.ends_with(".metadata.json"));
        for root in self.tables_above().filter_map(|it| it.strip_suffix("/data")) {
            is_iceberg |= has(format!("{root}/metadata"), "metadata.json")?;
        }
        if is_iceberg { refuse("an Iceberg") } else { Ok(()) }
    }

    fn logs(&self) -> Result<Vec<Log>> {
        let mut jobs = BTreeMap::<_, Vec<_>>::new();
        for (root, name) in self.asides.iter().filter_map(|it| it.rsplit_once('/')) {
            if name.starts_with("_started_") || name.starts_with("_committed_") {
                jobs.entry(root).or_default().push(name);
            }
        }
        let streams = self.roots_of(SPARK_LOG).filter_map(|it| self.log_of_stream(it).transpose());
        let summaries = self.roots_of(SUMMARY).filter_map(|it| self.log_of_summary(it).transpose());
        let jobs = jobs.iter().map(|(root, markers)| self.log_of_jobs(root, markers));
        jobs.chain(streams).chain(summaries).collect()
    }

    /// The files whose footers a `_metadata` sums up. One that has only a schema, or is no Parquet, governs nothing.
    fn log_of_summary(&self, root: &str) -> Result<Option<Log>> {
        let path = format!("{root}/{SUMMARY}");
        let summary = match self.medium.read(&path) {
            Err(_) if self.names_in(&path)?.is_some() => None,
            read => read.map_err(|cause| self.unreadable(&path, cause))?,
        };
        let Some(summary) = summary.filter(|it| it.starts_with(b"PAR1")) else { return Ok(None) };
        let footer = ParquetMetaDataReader::new().parse_and_finish(&Bytes::from(summary));
        let footer = footer.map_err(|cause| self.damaged(&path, cause))?;
        let paths = footer.row_groups().iter().filter_map(|it| it.columns().first()?.file_path());
        let paths = BTreeSet::from_iter(paths.filter(|it| !it.is_empty()));
        // A path is relative to the folder, but some writers give the whole of it.
        let whole =
            |path: &str| if path.starts_with('/') { path.into() } else { format!("{root}/{path}") };
        Ok((!paths.is_empty()).then(|| Log {
            root: root.into(),
            title: SUMMARY,
            committed: paths.into_iter().map(whole).collect(),
            replaced: BTreeSet::new(),
            is_deep: true,
            is_of_stream: false,
        }))
    }

    /// What a Spark stream has committed to this folder, if one writes there.
    fn log_of_stream(&self, root: &str) -> Result<Option<Log>> {
        #[derive(Deserialize)]
        struct Entry {
            path: String,
        }
        let log = format!("{root}/{SPARK_LOG}");
        let Some(names) = self.names_in(&log)? else { return Ok(None) };
        let number = |name: &str| name.trim_end_matches(".compact").parse::<u64>().ok();
        // A compacted batch lists the files of all earlier ones too.
        let first =
            names.iter().filter(|it| it.ends_with(".compact")).filter_map(|it| number(it)).max();
        let end = names.iter().filter_map(|it| number(it)).max().map_or(0, |last| last + 1);
        let mut committed = Vec::new();
        for batch in first.unwrap_or(0)..end {
            let path =
                format!("{log}/{batch}{}", if Some(batch) == first { ".compact" } else { "" });
            let text = self.read(&path)?;
            // The first line is the version of the log.
            for line in text.split(|&byte| byte == b'\n').skip(1).filter(|it| !it.is_empty()) {
                let entry: Entry = self.parse(&path, line)?;
                committed.push(percent_decode_str(&entry.path).decode_utf8_lossy().into_owned());
            }
        }
        let (root, replaced) = (root.into(), BTreeSet::new());
        Ok(Some(Log {
            root,
            title: SPARK_LOG,
            committed,
            replaced,
            is_deep: true,
            is_of_stream: true,
        }))
    }

    /// What the jobs of Databricks that left these markers have committed to this folder.
    fn log_of_jobs(&self, root: &str, markers: &[&str]) -> Result<Log> {
        #[derive(Deserialize)]
        struct Commit {
            added: Vec<String>,
            removed: Vec<String>,
        }
        let (mut added, mut replaced) = (BTreeSet::new(), BTreeSet::new());
        for marker in markers.iter().filter(|it| it.starts_with("_committed_")) {
            let path = format!("{root}/{marker}");
            let commit: Commit = self.parse(&path, &self.read(&path)?)?;
            added.extend(commit.added.iter().map(|name| format!("{root}/{name}")));
            replaced.extend(commit.removed.iter().map(|name| format!("{root}/{name}")));
        }
        let (root, committed) = (root.into(), added.difference(&replaced).cloned().collect());
        Ok(Log {
            root,
            title: "the `_committed_` markers",
            committed,
            replaced,
            is_deep: false,
            is_of_stream: false,
        })
    }

    /// The first difference between a log and the files that it governs. `files` are in the order of their paths.
    fn compare(
        &self,
        log: &Log,
        files: &[(String, InputFile)],
        has_found: &dyn Fn(&str) -> bool,
    ) -> Option<Error> {
        let Log { root, title, committed, .. } = log;
        let mut by_name = HashMap::<_, Vec<_>>::new();
        for (at, path) in committed.iter().enumerate() {
            by_name.entry(last_name(path)).or_default().push(at);
        }
        let mut is_there = vec![false; committed.len()];
        let start = format!("{root}/");
        let files = files[files.partition_point(|it| it.0 < start)..].iter();
        for (path, file) in files.take_while(|it| it.0.starts_with(&start)) {
            let (below, mut is_listed) = (&path[root.len()..], false);
            for &at in by_name.get(last_name(path)).into_iter().flatten() {
                is_there[at] |= committed[at].ends_with(below);
                is_listed |= committed[at].ends_with(below);
            }
            // A summary lists row groups, so it cannot name a file that has none.
            let is_empty = || *title == SUMMARY && Parquet::has_no_rows(file);
            if !is_listed && (log.is_deep || !below[1..].contains('/')) && !is_empty() {
                let remedy = "If it is still being written, run this again later. If a failed task left it, \
                    delete it. If its rows belong to the table, move it to a folder of its own, and read that too";
                return Some(Error::input(
                    &file.name,
                    format!("it is not listed in {title}"),
                    remedy,
                ));
            }
        }
        // A feed may delete its files. The run that found one of a stream's had also found all the earlier ones.
        let was_found =
            |path: &str| path.match_indices('/').any(|(at, _)| has_found(&path[at + 1..]));
        let last_found = committed.iter().rposition(|it| log.is_of_stream && was_found(it));
        // The log may be that of a larger table, of which only this part is read.
        let part = format!("{}/", self.folder.strip_prefix(root.as_str()).unwrap_or_default());
        let mut rest = committed.iter().zip(is_there).skip(last_found.map_or(0, |at| at + 1));
        let (lost, _) =
            rest.find(|(it, is_there)| !is_there && it.contains(&part) && !was_found(it))?;
        let problem = format!("{lost} is listed in {title}, but is not there");
        let remedy = "Put it back, or copy the files that you want to a folder without that list";
        Some(Error::input(self.location, problem, remedy))
    }

    fn names_in(&self, folder: &str) -> Result<Option<Vec<String>>> {
        self.medium.names_in(folder).map_err(|cause| self.unreadable(folder, cause))
    }

    fn read(&self, path: &str) -> Result<Vec<u8>> {
        let text = self.medium.read(path).map_err(|cause| self.unreadable(path, cause))?;
        text.ok_or_else(|| self.unreadable(path, "it is not there"))
    }

    fn parse<T: DeserializeOwned>(&self, path: &str, json: &[u8]) -> Result<T> {
        serde_json::from_slice(json).map_err(|cause| self.damaged(path, cause))
    }

    fn damaged(&self, path: &str, cause: impl Display) -> Error {
        let problem = format!("{path} is not a list of files ({cause})");
        Error::input(self.location, problem, "Copy it again")
    }

    fn unreadable(&self, path: &str, cause: impl Display) -> Error {
        Error::unreadable(format!("{path}, which governs {}", self.location), cause)
    }
}

fn last_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or(path)
}
