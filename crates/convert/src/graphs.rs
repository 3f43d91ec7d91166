//! The steps for each graph's folder, `graphs/ID`, which holds `lineage`, `parts/` and `replicas/`.
//!
//! A step never changes an old file, which may also be linked from `lost-*`. It leaves alone a file that is
//! of the new format already, as some are if an old backup was copied over a converted folder.

use std::io;
use std::path::{Path, PathBuf};

use crate::changes::Changes;
use crate::{files, lineage, parts, replicas};

pub fn convert(graphs: &Path, changes: &mut Changes) -> io::Result<()> {
    for graph in folders(graphs)? {
        lineage::convert(&graph, changes)?;
        parts::convert(&graph, changes)?;
        replicas::convert(&graph, changes)?;
    }
    Ok(())
}

/// What follows once the changes have been made. Returns whether all of it is done. A server can do without.
pub fn finish(graphs: &Path) -> bool {
    let is_undone = |graph: &&PathBuf| !replicas::add_companions(graph);
    folders(graphs).is_ok_and(|all| all.iter().filter(is_undone).count() == 0)
}

/// Whether some graph's files show that they are old. It is asked only if the folder's version is lost.
pub fn are_old(graphs: &Path) -> io::Result<bool> {
    folders(graphs)?.iter().try_fold(false, |found, graph| Ok(found || lineage::is_old(graph)?))
}

/// The folders that a server has made.
fn folders(graphs: &Path) -> io::Result<Vec<PathBuf>> {
    let is_id =
        |name: &str| u64::from_str_radix(name, 16).is_ok_and(|id| format!("{id:016x}") == name);
    Ok(files::list(graphs)?.into_iter().filter(|path| is_id(files::name(path))).collect())
}
