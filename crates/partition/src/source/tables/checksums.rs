//! The checksums of an export: one for each of its files, and one for each field of its description.

use std::collections::BTreeMap;
use std::sync::Arc;

use parquet::file::reader::{ChunkReader, Length};
use rayon::prelude::*;
use serde_json::Value;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::files::InputFile;
use super::finding;
use super::parquet::Parquet;
use crate::source::{confinement, readings};
use crate::{Error, Result};

/// The field of a description that has the checksums of the others.
const CHECKSUMS: &str = "checksums";
/// Where among those the checksum of the field `tables` is, without the counts of their rows.
const UNCOUNTED: &str = "tables without rows";
const REMEDY: &str =
    "Copy the export again. If you changed it on purpose, remove \"checksums\" from export.json";
const READ_BYTES: usize = 256 << 10;

/// The checksum of a small file's contents.
pub fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}{}", xxh3_64(bytes), length(bytes.len() as u64))
}

/// What the checksum of so many bytes ends with.
fn length(bytes: u64) -> String {
    format!("-{bytes}")
}

/// The checksum of each file at or below `location`, by its path from there.
pub fn checksums_of_files(location: &str) -> Result<BTreeMap<String, String>> {
    Ok(read_files(location)?.into_iter().map(|(path, it)| (path, it.checksum)).collect())
}

struct Found {
    checksum: String,
    file: Arc<InputFile>,
}

impl Found {
    /// Whether another program has made it, in place of any file that the export had `written` there. Damage
    /// leaves a file as long as it was, or leaves its writer's name, or breaks its footer.
    fn is_rewritten(&self, written: Option<&str>) -> bool {
        let reader = self.file.clone().open();
        written.is_none_or(|it| !it.ends_with(&length(reader.len())))
            && Parquet::open(&self.file.name, &reader).is_ok_and(|it| it.is_foreign())
    }
}

fn read_files(location: &str) -> Result<BTreeMap<String, Found>> {
    let of_file = |file: Arc<InputFile>| {
        let checksum = readings::once((CHECKSUMS, &file.version), || checksum_of(&file))?;
        let path = file.name.strip_prefix(location).unwrap_or(&file.name).trim_start_matches('/');
        Ok((path.to_owned(), Found { checksum, file }))
    };
    finding::find(location)?.into_par_iter().map(Arc::new).map(of_file).collect()
}

fn checksum_of(file: &Arc<InputFile>) -> Result<String> {
    let (reader, mut digest) = (file.open(), Xxh3::new());
    for start in (0..reader.len()).step_by(READ_BYTES) {
        let bytes = reader.get_bytes(start, READ_BYTES.min((reader.len() - start) as usize));
        digest.update(&bytes.map_err(|cause| Error::unreadable(&file.name, cause))?);
    }
    Ok(format!("{:016x}{}", digest.digest(), length(reader.len())))
}

/// On a worker, fails if its copy of an export's file is not the one that its importer has checked.
pub(super) fn check_copy(file: &Arc<InputFile>) -> Result<()> {
    let may_be_a_copy = confinement::is_confined() && file.is_local();
    match may_be_a_copy.then(|| readings::known::<String>((CHECKSUMS, &file.version))).flatten() {
        Some(checked) if checked != checksum_of(file)? => Err(Error::input(
            &file.name,
            "a server's copy of it is damaged",
            "Copy the export to the servers again, or add --workers here",
        )),
        _ => Ok(()),
    }
}

/// Fails unless the files at `location` are those that were `written`. If the table `has_all_rows`, another program
/// may have written some of them anew, under any names.
pub(super) fn check_files(
    location: &str,
    written: &BTreeMap<&str, &str>,
    has_all_rows: bool,
) -> Result<()> {
    let found = read_files(location)?;
    // A location that is itself a file stands for the only one.
    let written = match found.contains_key("") {
        true => written.values().map(|&checksum| ("", checksum)).collect(),
        false => written.clone(),
    };
    let refuse = |path: &str, problem| {
        let place = format!("{}/{path}", location.trim_end_matches('/'));
        Err(Error::input(place.trim_end_matches('/'), problem, REMEDY))
    };
    let mut is_edited = false;
    for (path, file) in &found {
        match written.get(path.as_str()).copied() {
            Some(checksum) if checksum == file.checksum => {}
            checksum if has_all_rows && file.is_rewritten(checksum) => is_edited = true,
            Some(_) => {
                return refuse(
                    path,
                    "it is damaged, or has been changed since the export wrote it",
                );
            }
            None => return refuse(path, "the export did not write it"),
        }
    }
    match written.keys().find(|&&path| !found.contains_key(path) && !is_edited) {
        Some(path) => refuse(path, "it is missing, and the export wrote it"),
        None => Ok(()),
    }
}

/// Gives a description the checksums of its fields.
pub fn seal_description(description: &mut Value) {
    let fields = description.as_object().into_iter().flatten();
    let uncounted = description.get("tables").map(|it| (UNCOUNTED.into(), of_uncounted(it)));
    description[CHECKSUMS] =
        fields.map(|(key, value)| (key.clone(), of_field(value))).chain(uncounted).collect();
}

/// Fails if a field of the description at `place` is damaged. One without checksums has been edited, and so
/// loses the fields that vouch for the tables.
pub(super) fn check_fields(place: &str, description: &mut Value) -> Result<()> {
    let Some(fields) = description.as_object_mut() else { return Ok(()) };
    let Some(checksums) = fields.remove(CHECKSUMS) else {
        fields.retain(|key, _| key != "files" && key != "contents");
        return Ok(());
    };
    // Whoever edits the tables must correct their counts, which are checked against the tables themselves.
    let is_sound = |key: &str, value| match key {
        "nodes" | "edges" => true,
        "tables" if checksums[UNCOUNTED] == of_uncounted(value) => true,
        _ => checksums[key] == of_field(value),
    };
    match fields.iter().find(|(key, value)| !is_sound(key, value)) {
        Some((key, _)) => Err(Error::input(place, format!("its field {key:?} is damaged"), REMEDY)),
        None => Ok(()),
    }
}

fn of_field(value: &Value) -> String {
    let mut value = value.clone();
    value.sort_all_objects();
    checksum(value.to_string().as_bytes())
}

fn of_uncounted(tables: &Value) -> String {
    let mut tables = tables.clone();
    let each = tables.as_object_mut().into_iter().flat_map(|it| it.values_mut());
    each.filter_map(Value::as_object_mut).for_each(|it| drop(it.remove("rows")));
    of_field(&tables)
}
