//! What a server does to its folder when it starts in a new history.
//!
//! First it sets the old history aside, in a folder `lost-*` that is a whole data folder by itself. That
//! is made of hard links, so it is quick and at first takes no room. The files of replicas, the stored
//! parts and the catalog's files are never changed by a later process, but only replaced or deleted.
//! Unfinished work is the exception, so the new history starts without it. Whatever that history does,
//! the old one can therefore be brought back. Only an operator deletes that folder.
//!
//! A server may return to an old history, or follow a restore of it. It then takes up that history's replicas
//! and stored parts again, since it may have deleted some that only the old history needs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde_json::json;
use shoal_catalog::ClusterId;
use shoal_replication::durable::sync_parent;

use crate::folder::{ClusterIdentity, DataFolder, Former, Pending, read_sealed, write_sealed};
use crate::graph_folders::GraphFolders;
use crate::replicas::home::UNFINISHED;

const KEPT_PREFIX: &str = "lost-";
/// The file that says, for each cluster that the server has left, in which folder it last kept its files.
const LEFT: &str = "left";

impl DataFolder {
    /// The folder in which the server last kept its files of a cluster that it has left.
    pub(super) fn kept_of(&self, cluster: ClusterId) -> io::Result<Option<PathBuf>> {
        Ok(self.left()?.get(&cluster.to_string()).map(|name| self.path().join(name)))
    }

    fn left(&self) -> io::Result<BTreeMap<String, String>> {
        Ok(read_sealed(&self.path().join(LEFT))?.unwrap_or_default())
    }

    /// Whether the files of an old history are seen to be kept here.
    pub fn keeps_old_history(&self) -> bool {
        let mut entries = fs::read_dir(self.path()).into_iter().flatten().flatten();
        entries.any(|it| it.file_name().to_string_lossy().starts_with(KEPT_PREFIX))
    }
}

impl Former {
    pub(super) fn of(charter: &ClusterIdentity) -> Self {
        let kept_in = format!("{KEPT_PREFIX}{}-{:08x}", charter.cluster, rand::random::<u32>());
        Self { charter: charter.clone(), kept_in, rival: None }
    }
}

/// Completes the change of history that this server's previous process began, if it began one.
/// `charter` is the identity in the folder. Returns the identity that the server is to run under. It can
/// be repeated after an error or a crash.
pub(crate) fn complete(
    folder: &DataFolder,
    address: &str,
    charter: &ClusterIdentity,
) -> io::Result<ClusterIdentity> {
    let Some((pending, former)) = folder.pending()? else {
        // An earlier attempt may have failed just before making the identity durable.
        return sync_parent(&folder.catalog()).map(|()| charter.clone());
    };
    let former = former.unwrap_or_else(|| former_of_an_earlier_release(charter));
    let (kept, next) = (folder.path().join(&former.kept_in), folder.next_catalog());
    let (is_kept, has_next) = (fs::exists(&kept)?, fs::exists(&next)?);
    if pending == Pending::Refound && !is_kept && !has_next {
        tracing::warn!("a restore from this server's log had failed, and is not carried out");
        return folder.claim(address, &former.charter, None).map(|()| former.charter);
    }
    if !is_kept {
        set_aside(folder, address, &former.charter, &kept)?;
    }
    sync_parent(&kept)?;
    // A cluster that was founded by mistake may use a later version than the servers of the right one.
    if !charter.has_the_origin_of(&former.charter) {
        folder.forget_version()?;
    }
    let (mut left, graphs) = (folder.left()?, GraphFolders::new(folder.path()));
    // Of the cluster that the server has been in until now, the latest files are those in use.
    let line = [Some(charter.cluster), charter.predecessors.last().copied()].into_iter().flatten();
    let mut others = line.take_while(|&it| it != former.charter.cluster);
    if let Some(kept) = others.find_map(|it| folder.kept_of(it).transpose()) {
        link_graphs(&GraphFolders::new(&kept?), &graphs)?;
    }
    left.insert(former.charter.cluster.to_string(), former.kept_in);
    write_sealed(&folder.path().join(LEFT), json!(left))?;
    graphs.list()?.into_iter().try_for_each(|graph| unlink_unfinished(&graphs.of(graph)))?;
    match pending {
        Pending::Discard => {
            remove(&folder.catalog())?;
            // Otherwise it might join again the history that it has left.
            if let Some(rival) = &former.rival {
                fs::create_dir(folder.catalog())?;
                // It would then meet the same rival again, so the note is not worth staying down for.
                if let Err(error) = folder.note_seen(rival) {
                    tracing::warn!(%error, "cannot note which history this server has joined");
                }
            }
        }
        Pending::Refound if has_next => {
            remove(&folder.catalog())?;
            fs::rename(&next, folder.catalog())?;
        }
        Pending::Refound => {}
    }
    sync_parent(&folder.catalog())?;
    remove(&next)?;
    // This fails if the folder holds anything else, which would not be the server's.
    next.parent().map(fs::remove_dir);
    folder.claim(address, charter, None).map(|()| charter.clone())
}

/// Earlier releases noted only the new identity, which names the one before it.
fn former_of_an_earlier_release(new: &ClusterIdentity) -> Former {
    let mut charter = new.clone();
    charter.cluster = charter.predecessors.pop().unwrap_or(new.cluster);
    Former { kept_in: format!("{KEPT_PREFIX}{}", charter.cluster), charter, rival: None }
}

/// Makes `kept` a data folder of the cluster `charter`, with all that `folder` holds. It gets its name
/// only once it is whole.
fn set_aside(
    folder: &DataFolder,
    address: &str,
    charter: &ClusterIdentity,
    kept: &Path,
) -> io::Result<()> {
    let draft = kept.with_extension("draft");
    remove(&draft)?;
    fs::create_dir(&draft)?;
    link_graphs(&GraphFolders::new(folder.path()), &GraphFolders::new(&draft))?;
    for name in ["catalog", "roster", "version"] {
        let from = folder.path().join(name);
        match fs::metadata(&from) {
            Ok(found) => link_all(&from, found.is_dir(), &draft.join(name))?,
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) => return Err(error),
        }
    }
    DataFolder::claim_at(&draft, address, charter, None)?;
    fs::rename(&draft, kept)?;
    tracing::warn!(folder = %kept.display(), "the files of the old history are kept until you delete them");
    Ok(())
}

/// Makes the folder of each graph in `from` that graph's folder in `to`, in place of any that is there.
fn link_graphs(from: &GraphFolders, to: &GraphFolders) -> io::Result<()> {
    for graph in from.list()? {
        let to = to.of(graph);
        remove(&to)?;
        to.parent().map_or(Ok(()), fs::create_dir_all)?;
        link_all(&from.of(graph), true, &to)?;
        sync_parent(&to)?;
    }
    Ok(())
}

/// Gives a file, or every file under a folder, a second name.
fn link_all(from: &Path, is_folder: bool, to: &Path) -> io::Result<()> {
    if !is_folder {
        let cannot_link =
            [ErrorKind::CrossesDevices, ErrorKind::PermissionDenied, ErrorKind::Unsupported];
        return match fs::hard_link(from, to) {
            Err(error) if cannot_link.contains(&error.kind()) => {
                fs::copy(from, to).and_then(|_| File::open(to)?.sync_all())
            }
            linked => linked,
        };
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        link_all(&entry.path(), entry.file_type()?.is_dir(), &to.join(entry.file_name()))?;
    }
    File::open(to)?.sync_all()
}

/// Takes out of a graph's folder the files that a later process would write to again: the drafts of small
/// files, and the replicas that were still being gathered. They stay among the files that are kept.
fn unlink_unfinished(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let path = entry.path();
        match entry.file_type()?.is_dir() {
            true if UNFINISHED.iter().any(|name| path.ends_with(name)) => remove(&path)?,
            true => unlink_unfinished(&path)?,
            false if path.extension().is_some_and(|it| it == "draft" || it == "new") => {
                fs::remove_file(path)?;
            }
            false => {}
        }
    }
    File::open(dir)?.sync_all()
}

/// Deletes a folder, if it exists.
pub(super) fn remove(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use shoal_protocol::version::Versions;

    use super::*;

    const ADDRESS: &str = "server:1";

    /// A folder with a catalog, in which a restore from cluster 1 to cluster 2 is pending.
    fn changing(dir: &Path, pending: Pending) -> (DataFolder, ClusterIdentity, Former) {
        let charter = |id, predecessors| ClusterIdentity {
            cluster: ClusterId(id),
            founders: Vec::new(),
            predecessors,
        };
        let (old, new) = (charter(1, vec![]), charter(2, vec![ClusterId(1)]));
        let (folder, former) = (DataFolder::open(dir).unwrap(), Former::of(&old));
        fs::create_dir(folder.catalog()).unwrap();
        fs::write(folder.catalog().join("log"), "old").unwrap();
        folder.claim(ADDRESS, &new, Some((pending, &former))).unwrap();
        (folder, new, former)
    }

    #[test]
    fn an_identity_that_cannot_be_read_does_not_pass_for_nothing_to_do() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, new, former) = changing(dir.path(), Pending::Discard);
        let (identity, moved) = (dir.path().join("identity"), dir.path().join("moved"));
        fs::rename(&identity, &moved).unwrap();
        fs::create_dir(&identity).unwrap();
        assert!(complete(&folder, ADDRESS, &new).is_err());

        fs::remove_dir(&identity).unwrap();
        fs::rename(&moved, &identity).unwrap();
        assert_eq!(complete(&folder, ADDRESS, &new).unwrap(), new);
        assert!(!folder.catalog().exists());
        assert_eq!(fs::read(dir.path().join(former.kept_in).join("catalog/log")).unwrap(), b"old");
    }

    #[test]
    fn what_is_set_aside_does_not_change_when_unfinished_work_is_taken_up_again() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, new, former) = changing(dir.path(), Pending::Discard);
        let names = ["lineage.draft", "0/manifest.new", "copy/rows", "mend/rows", "back/rows"];
        let files = names.map(|name| Path::new("graphs/0000000000000001").join(name));
        let write = |text| {
            for path in files.iter().map(|file| dir.path().join(file)) {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, text).unwrap();
            }
        };
        write("old");
        complete(&folder, ADDRESS, &new).unwrap();
        write("new");
        for file in &files {
            assert_eq!(fs::read(dir.path().join(&former.kept_in).join(file)).unwrap(), b"old");
        }
    }

    #[test]
    fn a_server_that_returns_to_a_history_has_the_files_with_which_it_last_left_it() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, new, Former { charter: old, .. }) = changing(dir.path(), Pending::Discard);
        let parts = dir.path().join("graphs/0000000000000001/parts");
        let change = |from, to| {
            folder.claim(ADDRESS, to, Some((Pending::Discard, &Former::of(from)))).unwrap();
            complete(&folder, ADDRESS, to).unwrap();
        };
        fs::create_dir_all(&parts).unwrap();
        for part in ["1", "2"].map(|name| parts.join(name)) {
            fs::write(&part, "old").unwrap();
            change(&old, &new);
            remove(&parts).unwrap();
            change(&new, &old);
            assert_eq!(fs::read(part).unwrap(), b"old");
        }
    }

    /// A member whose log has diverged sets it aside, and stays in its cluster.
    #[test]
    fn a_server_that_stays_in_its_cluster_keeps_its_latest_files() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, own, _) = changing(dir.path(), Pending::Discard);
        complete(&folder, ADDRESS, &own).unwrap();
        let parts = dir.path().join("graphs/0000000000000001/parts");
        fs::create_dir_all(&parts).unwrap();
        for part in ["1", "2"].map(|name| parts.join(name)) {
            fs::write(&part, "acknowledged").unwrap();
            folder.claim(ADDRESS, &own, Some((Pending::Discard, &Former::of(&own)))).unwrap();
            complete(&folder, ADDRESS, &own).unwrap();
            assert!(part.exists(), "{part:?} is gone");
        }
    }

    #[test]
    fn the_format_version_outlasts_a_restore_but_not_a_cluster_founded_by_mistake() {
        for is_restore in [true, false] {
            let dir = tempfile::tempdir().unwrap();
            let (folder, mut new, _) = changing(dir.path(), Pending::Discard);
            new.predecessors.retain(|_| is_restore);
            folder.remember_version((Versions::own().newest, Default::default())).unwrap();
            complete(&folder, ADDRESS, &new).unwrap();
            assert_eq!(folder.version().unwrap().is_some(), is_restore);
        }
    }

    #[test]
    fn an_order_to_restore_is_void_without_the_new_catalog() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, new, former) = changing(dir.path(), Pending::Refound);
        assert_eq!(complete(&folder, ADDRESS, &new).unwrap(), former.charter);
        assert_eq!(folder.charter(ADDRESS).unwrap(), Some(former.charter));
        assert_eq!(fs::read(folder.catalog().join("log")).unwrap(), b"old");
    }
}
