//! Converts the folders of a graph's replicas, and of their earlier checkpoints.
//!
//! All files but those of the log keep their bytes, so conversion needs little room, and a damaged file can still be mended from a
//! peer that has the same one. The manifest is encoded anew, with the salt that each file's checksums have
//! always had. A manifest that is damaged is left as it is, and the server replaces that replica as usual.
//!
//! Replicas of the old formats have different files. The servers notice that, and copy one replica's.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use shoal_catalog::Digest;
use shoal_graph::{Checkpoint, FileEntry, Span};
use shoal_replication::durable::replace_file;
use shoal_types::{Epoch, Schema, TableId, mix};
use shoal_wire::{Wire, put_nested};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::changes::Changes;
use crate::old::manifest::{Manifest, Retention, Stripe};
use crate::{created, files, records};

/// The drafts of the files of the log that have been converted, by each old file's salt and checksum. Earlier
/// checkpoints are links to the same files, and must not take room of their own now.
type Logs = HashMap<(u32, u64), (PathBuf, FileEntry)>;

shoal_wire::message! {
    Stripe { 1: files, 2: first, 3: nodes, 4: width, 5: kept, 6: horizon, 7: oldest, 8: held }
}

pub fn convert(graph: &Path, changes: &mut Changes) -> io::Result<()> {
    let mut logs = Logs::new();
    for dir in generations(graph)?.into_iter().chain(files::list(&graph.join("earlier"))?) {
        if dir.ends_with("salvage") {
            changes.remove(&dir);
            continue;
        }
        let mut manifests = Vec::new();
        for path in files::list(&dir)? {
            match files::name(&path) {
                // A copy that is under way has the second, and may hold links to files that exist nowhere else.
                "manifest" | ".expected" => manifests.push(path),
                name if name.starts_with("contents.") => changes.remove(&path),
                _ => {}
            }
        }
        let Some(path) = manifests.last() else { continue };
        let bytes = files::read(path)?.unwrap_or_default();
        if let Some(old) = Manifest::decode(&bytes) {
            let entries =
                old.files.iter().map(|it| entry(&old, it)).map(|file| match kind(&file) {
                    "log" => convert_log(&dir, file, &mut logs, changes),
                    _ => Ok(file),
                });
            let mut entries = entries.collect::<io::Result<Vec<_>>>()?;
            entries.extend(add_created(&dir, &old, &entries, &mut logs, changes)?);
            changes.replace(path, &encode(&old, &bytes, &entries))?;
        }
    }
    Ok(())
}

/// Writes the checksums of the pages of a converted graph's files, and any parity that they lack. Returns
/// whether it could. The scrub does the same later, and also reports any damage.
pub fn add_companions(graph: &Path) -> bool {
    let Ok(dirs) = generations(graph) else { return false };
    let mut is_done = true;
    for dir in dirs {
        let Ok(manifest) = shoal_graph::Manifest::read(&dir) else {
            is_done &= matches!(files::read(&dir.join("manifest")), Ok(None));
            continue;
        };
        for file in manifest.files {
            // Only a call that finds nothing to do shows that they have been written.
            is_done &=
                (0..2).any(|_| matches!(file.renew_companions(&dir, &mut |_| true), Ok(false)));
        }
    }
    is_done
}

/// Completes the conversion of a replica whose rows were too damaged to tell when its nodes were created.
/// `mended` is a folder with those of its files that have since been mended. For any other replica, or if the rows
/// are still damaged, this does nothing.
pub fn resume(replica: &Checkpoint, mended: &Path) -> io::Result<()> {
    let (dir, mut manifest) = (replica.dir(), replica.manifest().clone());
    let is_unknown = |file: &FileEntry| kind(file) == "created" && file.checksum == 0;
    let Some(at) = manifest.files.iter().position(is_unknown) else { return Ok(()) };
    let unknown = manifest.files.remove(at);
    let rows = manifest.files.iter().filter(|file| matches!(kind(file), "rows" | "versions"));
    let shape = (manifest.slots(), manifest.schema.row_bytes() as u64);
    let Some(times) = created::times(mended, rows, shape)? else { return Ok(()) };
    for (kind, bytes) in created::files(&times, &manifest.schema, manifest.base_size().0[0]) {
        let name = unknown.name.replace("created", kind);
        replace_file(&dir.join(&name), &bytes)?;
        manifest.files.push(FileEntry {
            name,
            bytes: bytes.len() as u64,
            checksum: xxh3_64(&bytes),
            ..unknown
        });
    }
    replace_file(&dir.join("manifest"), &manifest.encode())
}

fn generations(graph: &Path) -> io::Result<Vec<PathBuf>> {
    let homes = files::list(&graph.join("replicas"))?;
    Ok(homes.iter().map(|home| files::list(home)).collect::<io::Result<Vec<_>>>()?.concat())
}

fn kind(file: &FileEntry) -> &str {
    file.name.split('.').next().unwrap_or_default()
}

fn entry(old: &Manifest, &(ref name, bytes, checksum): &(String, u64, u64)) -> FileEntry {
    let salt =
        xxh3_64_with_seed(name.as_bytes(), mix(old.schema.graph.0) ^ u64::from(old.partition));
    FileEntry { name: name.clone(), bytes, checksum, salt: salt as u32 }
}

fn convert_log(
    dir: &Path,
    file: FileEntry,
    logs: &mut Logs,
    changes: &mut Changes,
) -> io::Result<FileEntry> {
    let (path, key) = (dir.join(&file.name), (file.salt, file.checksum));
    if let Some((draft, _)) = logs.get(&key) {
        fs::hard_link(draft, changes.draft(&path)).map_err(files::at(&path))?;
    } else if let Some(new) = read_mended(dir, &file)?.as_deref().and_then(records::recode) {
        changes.replace(&path, &new)?;
        let entry = FileEntry { bytes: new.len() as u64, checksum: xxh3_64(&new), ..file.clone() };
        logs.insert(key, (changes.draft(&path), entry));
    } else {
        tracing::warn!(file = %path.display(), "this file is damaged, so its replica will be copied from a peer");
        // No repair may bring back the old bytes, which would be taken for new ones.
        return Ok(FileEntry { checksum: !file.checksum, ..file });
    }
    changes.remove(&dir.join(format!("parity.{}", file.name)));
    Ok(logs[&key].1.clone())
}

/// Makes the files that say when each node was created and whether it was written to, if the graph has times.
fn add_created(
    dir: &Path,
    old: &Manifest,
    entries: &[FileEntry],
    made: &mut Logs,
    changes: &mut Changes,
) -> io::Result<Vec<FileEntry>> {
    let (schema, mut added) = (Schema::from(old.schema), Vec::new());
    if schema.timed.is_none() {
        return Ok(added);
    }
    let rows = entries.iter().filter(|file| matches!(kind(file), "rows" | "versions"));
    let name = |kind| format!("{kind}.{}.{}", old.epoch, old.serial);
    let Some(times) = created::times(dir, rows, (old.slots, schema.row_bytes() as u64))? else {
        tracing::warn!(replica = %dir.display(), "its rows are damaged, and must be mended first");
        // This file does not exist, so the replica cannot be opened before `resume` has replaced it.
        return Ok(vec![entry(old, &(name("created"), 8, 0))]);
    };
    for (kind, bytes) in created::files(&times, &schema, old.imported.into()) {
        let file = entry(old, &(name(kind), bytes.len() as u64, xxh3_64(&bytes)));
        let (path, key) = (dir.join(&file.name), (0, file.checksum));
        match made.get(&key) {
            Some((draft, _)) => {
                fs::hard_link(draft, changes.draft(&path)).map_err(files::at(&path))?
            }
            None => changes.replace(&path, &bytes)?,
        }
        made.insert(key, (changes.draft(&path), file.clone()));
        added.push(file);
    }
    Ok(added)
}

/// A file's contents, unless they are damaged beyond its parity.
fn read_mended(dir: &Path, file: &FileEntry) -> io::Result<Option<Vec<u8>>> {
    let is_sound = |bytes: &Vec<u8>| xxh3_64(bytes) == file.checksum;
    let read = files::read(&dir.join(&file.name)).map(|bytes| bytes.filter(is_sound));
    if matches!(read, Ok(Some(_))) {
        return read;
    }
    let mut mended = Vec::new();
    for offset in (0..file.bytes).step_by(Span::BYTES as usize) {
        let mut span = Span::at(file, offset);
        span.add_folder(dir);
        mended.extend(span.finish().unwrap_or_default());
    }
    if is_sound(&mended) { Ok(Some(mended)) } else { read }
}

/// The new manifest. `bytes` are the old one.
fn encode(old: &Manifest, bytes: &[u8], files: &[FileEntry]) -> Vec<u8> {
    let table_of = |file: &FileEntry| match kind(file) {
        "log" => None,
        "rows" | "versions" | "row-times" => Some(TableId::ROWS),
        "created" | "imported-created" | "ids" | "directory" | "slots" | "names" | "timeline"
        | "strings" | "new-strings" => Some(TableId::NODES),
        _ => Some(TableId::LISTS),
    };
    let files_of = |table| Vec::from_iter(files.iter().filter(|it| table_of(it) == table).cloned());
    let section = |out: &mut Vec<u8>, table: TableId, variant, contents: &dyn Fn(&mut Vec<u8>)| {
        put_nested(11, out, |out| {
            table.0.put_field(1, out);
            files_of(Some(table)).put_field(2, out);
            put_nested(3, out, |out| {
                put_nested(variant, out, contents);
            });
        });
    };
    let mut sealed = b"SHmf\x05".to_vec();
    let out = &mut sealed;
    Schema::from(old.schema).put_field(1, out);
    old.partition.put_field(2, out);
    old.epoch.put_field(3, out);
    old.serial.put_field(5, out);
    both(&old.lists_kept, &old.rows_kept).put_field(6, out);
    old.stripe_bytes.put_field(7, out);
    (old.epoch == Epoch::IMPORT).then(|| Digest::of(bytes).0).put_field(8, out);
    old.logged.put_field(9, out);
    files_of(None).put_field(10, out);
    section(out, TableId::NODES, 1, &|out| {
        (old.imported, old.slots, old.nodes, old.dropped_before).put(out)
    });
    section(out, TableId::ROWS, 2, &|_| ());
    section(out, TableId::LISTS, 3, &|out| {
        (old.entries, old.expired).put(out);
        old.stripes.put_field(3, out);
    });
    sealed.extend(xxh3_64(&sealed).to_le_bytes());
    sealed
}

/// The epochs that both the lists and the rows can answer for.
fn both(one: &Retention, other: &Retention) -> Retention {
    let horizon = one.1.max(other.1);
    let holds =
        |(pins, horizon): &Retention, epoch: &Epoch| epoch >= horizon || pins.contains(epoch);
    let mut pins = [&one.0[..], &other.0].concat();
    pins.retain(|pin| holds(one, pin) && holds(other, pin));
    pins.sort_unstable();
    pins.dedup();
    (pins, horizon)
}
