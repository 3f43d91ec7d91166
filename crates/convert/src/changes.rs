//! Replaces many files of a data folder, all or none.
//!
//! Each new file is first made beside its place, as a *draft*. Until all drafts are durable no old file
//! changes, so the old release can still open the folder. Then a *plan* lists what is to be renamed and
//! deleted. Carrying it out needs no space, and can be repeated after a crash.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use shoal_replication::durable::replace_file;
use xxhash_rust::xxh3::xxh3_64;

use crate::files::{self, at, if_present, invalid};

const DRAFT: &str = ".converted";
const PLAN: &str = "conversion";
/// The name of a plan that has been carried out.
const MADE: &str = "conversion.made";

/// The changes to one data folder.
pub struct Changes {
    folder: PathBuf,
    replaced: BTreeSet<PathBuf>,
    removed: BTreeSet<PathBuf>,
}

impl Changes {
    /// Begins with no changes. It deletes what an earlier attempt has left, since the old release may have
    /// run on the folder meanwhile.
    pub fn begin(folder: &Path) -> io::Result<Self> {
        remove(&folder.join(PLAN))?;
        sync(folder)?;
        ["catalog", "next", "graphs"].iter().try_for_each(|it| remove_drafts(&folder.join(it)))?;
        Ok(Self { folder: folder.to_owned(), replaced: BTreeSet::new(), removed: BTreeSet::new() })
    }

    /// Where to make the file or folder that is to take the place of `path`. It need not be synced. There
    /// need be nothing at `path` now.
    pub fn draft(&mut self, path: &Path) -> PathBuf {
        self.replaced.insert(path.to_owned());
        draft_of(path)
    }

    /// Has a file get these contents.
    pub fn replace(&mut self, path: &Path, contents: &[u8]) -> io::Result<()> {
        fs::write(self.draft(path), contents).map_err(at(path))
    }

    /// Has a file or folder deleted, unless it is also replaced.
    pub fn remove(&mut self, path: &Path) {
        self.removed.insert(path.to_owned());
    }

    /// Makes the drafts durable, and then the plan.
    pub fn save(&self) -> io::Result<()> {
        self.replaced.iter().try_for_each(|path| sync_all(&draft_of(path)))?;
        self.sync_parents()?;
        let relative = |paths: &BTreeSet<PathBuf>| {
            let paths = paths.iter().map(|it| it.strip_prefix(&self.folder).expect("it is inside"));
            Vec::from_iter(paths.map(|it| it.as_os_str().as_bytes().to_vec()))
        };
        let mut plan = shoal_wire::encode(&(relative(&self.replaced), relative(&self.removed)));
        plan.extend(xxh3_64(&plan).to_le_bytes());
        replace_file(&self.folder.join(PLAN), &plan).map_err(at(&self.folder))
    }

    /// The changes that were saved, unless they have all been made.
    pub fn saved(folder: &Path) -> io::Result<Option<Self>> {
        let path = folder.join(PLAN);
        let Some(file) = files::read(&path)? else { return Ok(None) };
        let sound =
            file.split_last_chunk().filter(|(plan, sum)| xxh3_64(plan).to_le_bytes() == **sum);
        let (plan, _) = sound.ok_or_else(|| invalid(&path, "it fails its checksum"))?;
        let (replaced, removed) = shoal_wire::decode(plan)?;
        let absolute = |paths: Vec<Vec<u8>>| {
            paths.iter().map(|path| folder.join(OsStr::from_bytes(path))).collect()
        };
        let (replaced, removed) = (absolute(replaced), absolute(removed));
        Ok(Some(Self { folder: folder.to_owned(), replaced, removed }))
    }

    /// Makes whichever of the saved changes have not been made yet.
    pub fn make(self) -> io::Result<()> {
        // An earlier attempt may have failed to make the new version durable.
        sync(&self.folder)?;
        for path in &self.replaced {
            let draft = draft_of(path);
            if let Some(found) = if_present(&draft, fs::metadata(&draft))? {
                if found.is_dir() {
                    remove(path)?;
                }
                fs::rename(&draft, path).map_err(at(path))?;
            }
        }
        self.removed.difference(&self.replaced).try_for_each(|path| remove(path))?;
        self.sync_parents()?;
        fs::rename(self.folder.join(PLAN), self.folder.join(MADE)).map_err(at(&self.folder))
    }

    /// If changes have been made, calls `follow_up` unless that has once returned true.
    pub fn finish(folder: &Path, follow_up: impl FnOnce() -> bool) -> io::Result<()> {
        let made = folder.join(MADE);
        if if_present(&made, fs::metadata(&made))?.is_none() {
            return Ok(());
        }
        // The plan must not come back, since it may delete a name that the server is about to use.
        sync(folder)?;
        if follow_up() { remove(&made) } else { Ok(()) }
    }

    fn sync_parents(&self) -> io::Result<()> {
        let parents = self.replaced.union(&self.removed).filter_map(|path| path.parent());
        BTreeSet::from_iter(parents)
            .into_iter()
            .try_for_each(|it| if_present(it, sync(it)).map(drop))
    }
}

fn draft_of(path: &Path) -> PathBuf {
    let mut draft = path.as_os_str().to_owned();
    draft.push(DRAFT);
    draft.into()
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|file| file.sync_all()).map_err(at(path))
}

fn sync_all(path: &Path) -> io::Result<()> {
    files::list(path)?.iter().try_for_each(|inner| sync_all(inner))?;
    sync(path)
}

fn remove(path: &Path) -> io::Result<()> {
    match if_present(path, fs::symlink_metadata(path))? {
        Some(found) if found.is_dir() => fs::remove_dir_all(path).map_err(at(path)),
        Some(_) => fs::remove_file(path).map_err(at(path)),
        None => Ok(()),
    }
}

fn remove_drafts(dir: &Path) -> io::Result<()> {
    let is_draft = |path: &Path| files::name(path).ends_with(DRAFT);
    files::list(dir)?
        .iter()
        .try_for_each(|it| if is_draft(it) { remove(it) } else { remove_drafts(it) })
}
