//! The checksums of an export: one for each of its files, and one for each field of its description.

use std::collections::BTreeMap;
use std::sync::Arc;

use parquet::file::reader::{ChunkReader, Length};
use rayon::prelude::*;
use serde_json::Value;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::files::{self, InputFile};
use crate::{Error, Result};

/// The field of a description that has the checksums of the others.
const CHECKSUMS: &str = "checksums";
const REMEDY: &str =
    "Copy the export again. If you changed it on purpose, remove \"checksums\" from export.json";
const READ_BYTES: usize = 256 << 10;

/// The checksum of a small file's contents.
pub fn checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxh3_64(bytes))
}

/// The checksum of each file at or below `location`, by its path from there.
pub fn checksums_of_files(location: &str) -> Result<BTreeMap<String, String>> {
    let of_file = |file: InputFile| {
        let (name, reader, mut digest) = (file.name.clone(), Arc::new(file).open(), Xxh3::new());
        for start in (0..reader.len()).step_by(READ_BYTES) {
            let bytes = reader.get_bytes(start, READ_BYTES.min((reader.len() - start) as usize));
            digest.update(&bytes.map_err(|cause| Error::unreadable(&name, cause))?);
        }
        let path = name.strip_prefix(location).unwrap_or(&name).trim_start_matches('/');
        Ok((path.to_owned(), format!("{:016x}", digest.digest())))
    };
    files::find(location)?.into_par_iter().map(of_file).collect()
}

/// Fails unless the files at `location` are exactly those that were `written`.
pub(super) fn check_files(location: &str, written: &BTreeMap<&str, &str>) -> Result<()> {
    let found = checksums_of_files(location)?;
    // A location that is itself a file stands for the only one.
    let written = match found.contains_key("") {
        true => written.values().map(|&checksum| ("", checksum)).collect(),
        false => written.clone(),
    };
    for path in written.keys().copied().chain(found.keys().map(String::as_str)) {
        let problem = match (written.get(path), found.get(path)) {
            (Some(written), Some(found)) if written == found => continue,
            (_, None) => "it is missing, and the export wrote it",
            (None, _) => "the export did not write it",
            _ => "it is damaged, or has been changed since the export wrote it",
        };
        let place = format!("{}/{path}", location.trim_end_matches('/'));
        return Err(Error::input(place.trim_end_matches('/'), problem, REMEDY));
    }
    Ok(())
}

/// Gives a description the checksums of its fields.
pub fn seal_description(description: &mut Value) {
    let fields = description.as_object().into_iter().flatten();
    description[CHECKSUMS] = fields.map(|(key, value)| (key.clone(), of_field(value))).collect();
}

/// Fails if a field of the description at `place` is damaged. One without checksums has been edited, and so
/// loses the fields that vouch for the tables.
pub(super) fn check_fields(place: &str, description: &mut Value) -> Result<()> {
    let Some(fields) = description.as_object_mut() else { return Ok(()) };
    let Some(checksums) = fields.remove(CHECKSUMS) else {
        fields.retain(|key, _| key != "files" && key != "contents");
        return Ok(());
    };
    match fields.iter().find(|(key, value)| checksums[key] != of_field(value)) {
        Some((key, _)) => Err(Error::input(place, format!("its field {key:?} is damaged"), REMEDY)),
        None => Ok(()),
    }
}

fn of_field(value: &Value) -> String {
    let mut value = value.clone();
    value.sort_all_objects();
    checksum(value.to_string().as_bytes())
}
