//! The two files in which a server records which history a graph's replicas have followed.

use std::io;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use crate::changes::Changes;
use crate::files;
use crate::old::history::Lineage;

const NAMES: [&str; 2] = ["lineage", "lineage.spare"];

pub fn convert(graph: &Path, changes: &mut Changes) -> io::Result<()> {
    let Some(lineage) = read(graph)? else { return Ok(()) };
    let mut file = shoal_wire::encode(&lineage);
    file.extend(xxh3_64(&file).to_le_bytes());
    NAMES.iter().try_for_each(|name| changes.replace(&graph.join(name), &file))
}

pub fn is_old(graph: &Path) -> io::Result<bool> {
    Ok(read(graph)?.is_some())
}

/// What the first sound file holds, if that is old. A damaged file looks damaged to every release.
fn read(graph: &Path) -> io::Result<Option<Lineage>> {
    for name in NAMES {
        let file = files::read(&graph.join(name))?.unwrap_or_default();
        if let Some((body, sum)) = file.split_last_chunk()
            && xxh3_64(body).to_le_bytes() == *sum
        {
            let old = postcard::take_from_bytes::<Lineage>(body).ok();
            return Ok(old.filter(|(it, rest)| rest.is_empty() && it.is_sound()).map(|it| it.0));
        }
    }
    Ok(None)
}
