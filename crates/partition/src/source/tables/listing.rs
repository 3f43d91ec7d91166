//! Lists everything below a location in one pass: the files that may hold data, and the names that writers leave
//! beside them. A disk and an object store give the same list, so what is made of it is the same for both.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use futures::TryStreamExt;
use object_store::path::Path as Key;
use object_store::{ObjectMeta, ObjectStoreExt};

use super::files::InputFile;
use super::store::{Medium, Store};
use crate::source::confinement;
use crate::{Error, Result};

/// The deepest nesting of folders that is searched. It ends the search if symbolic links form a loop.
const MAX_DEPTH: usize = 16;

/// What is at a location. All paths are whole paths on the medium.
pub(super) struct Listing {
    pub medium: Medium,
    /// The location's path, or `None` if it is a single file.
    pub folder: Option<String>,
    /// The files that may hold data, each with its path.
    pub files: Vec<(String, InputFile)>,
    /// The paths of the files and folders that were [set aside](is_aside).
    pub asides: BTreeSet<String>,
}

/// Whether a name is one such as `_SUCCESS`, `_delta_log` or `.crc`, which writers leave beside the data. Every other
/// file is treated as data, whatever its extension, because skipping one would silently lose its rows. So is a
/// folder such as `_day=1`, which a writer makes when it divides a table by a column called `_day`.
pub(super) fn is_aside(name: &str, is_folder: bool) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !(is_folder && name.contains('=')))
}

impl Listing {
    pub fn of(location: &str) -> Result<Self> {
        confinement::check(location)?;
        let (medium, path) = Medium::of(location)?;
        let (files, asides) = Default::default();
        let mut listing = Self { medium: medium.clone(), folder: None, files, asides };
        match medium {
            Medium::Disk => {
                let whole =
                    fs::canonicalize(&path).map_err(|it| Error::unreadable(location, it))?;
                let path = whole.display().to_string().trim_end_matches('/').to_owned();
                listing.folder = whole.is_dir().then(|| path.clone());
                listing.add_local(Path::new(location), path, 0)?;
            }
            Medium::Store(store) => listing
                .add_remote(&store, location, &path)
                .map_err(|cause| Error::unreadable(location, cause))?,
        }
        Ok(listing)
    }

    /// `given` is the path as the user would write it.
    fn add_local(&mut self, given: &Path, path: String, depth: usize) -> Result<()> {
        let failed = |cause: io::Error| Error::unreadable(given.display(), cause);
        confinement::check(given)?;
        let about = fs::metadata(given).map_err(failed)?;
        if !about.is_dir() {
            self.files.push((path, InputFile::local(given, about).map_err(failed)?));
            return Ok(());
        }
        if depth == MAX_DEPTH {
            return Err(failed(io::Error::other("folders are nested too deeply")));
        }
        for entry in fs::read_dir(given).map_err(failed)? {
            let entry = entry.map_err(failed)?;
            let name = entry.file_name().display().to_string();
            // What is not known to be a plain file counts as a folder, so that an error skips no data.
            if is_aside(&name, !entry.path().is_file()) {
                self.asides.insert(format!("{path}/{name}"));
            } else {
                self.add_local(&entry.path(), format!("{path}/{name}"), depth + 1)?;
            }
        }
        Ok(())
    }

    fn add_remote(
        &mut self,
        store: &Arc<Store>,
        location: &str,
        path: &str,
    ) -> object_store::Result<()> {
        let (root, location) = (Key::parse(path)?, location.trim_end_matches('/'));
        if let Ok(object) = store.runtime.block_on(store.objects.head(&root))
            && object.size > 0
        {
            let file = InputFile::remote(location.into(), store.clone(), object);
            self.files.push((path.into(), file));
            return Ok(());
        }
        // As on a disk, every part of a path follows a `/`.
        let folder =
            self.folder.insert(root.parts().map(|it| format!("/{}", it.as_ref())).collect());
        let objects: Vec<_> =
            store.runtime.block_on(store.objects.list(Some(&root)).try_collect())?;
        for object in objects {
            let below = object.location.prefix_match(&root).into_iter().flatten();
            let below = Vec::from_iter(below.map(|part| part.as_ref().to_owned()));
            let aside = (1..).zip(&below).position(|(depth, it)| is_aside(it, depth < below.len()));
            if let Some(aside) = aside {
                self.asides.insert(format!("{folder}/{}", below[..=aside].join("/")));
            } else if !below.is_empty() && !marks_a_folder(store, &object)? {
                let below = below.join("/");
                let file = InputFile::remote(format!("{location}/{below}"), store.clone(), object);
                self.files.push((format!("{folder}/{below}"), file));
            }
        }
        Ok(())
    }
}

/// Whether this is the empty object with which some tools mark a folder. Its key usually ends in `/`, but the
/// library drops that, so it is known by there being no object without it.
fn marks_a_folder(store: &Store, object: &ObjectMeta) -> object_store::Result<bool> {
    let key = &object.location;
    if object.size > 0 || key.extension().is_none_or(|it| it.ends_with("_$folder$")) {
        return Ok(object.size == 0);
    }
    match store.runtime.block_on(store.objects.head(key)) {
        Err(object_store::Error::NotFound { .. }) => Ok(true),
        found => found.map(|_| false),
    }
}
