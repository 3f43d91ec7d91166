//! Finds the files of a table and reads byte ranges from them, on local disk or an object store.
//!
//! The decoder asks for one page after another. A [`Reader`] fetches several megabytes at a time
//! and keeps the last few such windows, so that a remote store gets few requests and a row group of
//! any size takes little memory.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::Error::{NotFound, PermissionDenied};
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use parquet::file::reader::{ChunkReader, Length};
use tokio::runtime::Runtime;
use url::Url;

use crate::source::confinement;
use crate::{Error, Result};

/// The number of windows that a reader keeps: one for each column being read, and a spare.
const WINDOWS: usize = 8;
const LOCAL_WINDOW_BYTES: u64 = 16 << 10;
const REMOTE_WINDOW_BYTES: u64 = 4 << 20;
/// The deepest nesting of folders that is searched. It ends the search if symbolic links form a loop.
const MAX_DEPTH: usize = 16;
/// How often two tables are listed in the hope that neither gains a file meanwhile.
const MAX_LISTINGS: usize = 10;

/// One file of the input.
pub(super) struct InputFile {
    /// The file's path or URL, as shown in messages.
    pub name: String,
    /// Its name, length and time of change, or whatever else tells one version from another.
    pub version: String,
    bytes: u64,
    home: Home,
}

enum Home {
    /// The path, and what the file system said of it when it was found.
    Local(PathBuf, fs::Metadata),
    Remote(Arc<Store>, ObjectMeta),
}

struct Store {
    objects: Box<dyn ObjectStore>,
    runtime: Runtime,
}

impl Store {
    /// The store that a URL names, and the path within it.
    fn of(url: &str) -> Result<(Self, object_store::path::Path), Box<dyn std::error::Error>> {
        let settings = std::env::vars_os().filter_map(|(key, value)| {
            let key = key.into_string().ok()?.to_ascii_lowercase();
            let known = ["aws_", "azure_", "google_"].iter().any(|store| key.starts_with(store));
            known.then_some((key, value.into_string().ok()?))
        });
        let (objects, path) = object_store::parse_url_opts(&Url::parse(url)?, settings)?;
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
        Ok((Self { objects, runtime }, path))
    }
}

/// The file at `location`, or those below it, in the order of their names. Numbers in the names are
/// compared as numbers, so `month=9` comes before `month=10`.
pub(super) fn find(location: &str) -> Result<Vec<InputFile>> {
    Some(find_any(location, false)?).filter(|it| !it.is_empty()).ok_or_else(|| none_at(location))
}

pub(super) fn none_at(location: &str) -> Error {
    Error::input(
        location,
        "there are no files here",
        "Name a Parquet or CSV file, or a folder of them",
    )
}

/// As [`find`], but the folder may be empty. On an object store it is then gone too.
pub(super) fn find_any(location: &str, may_be_gone: bool) -> Result<Vec<InputFile>> {
    confinement::check(location)?;
    let mut files = Vec::new();
    if location.contains("://") {
        find_remote(location, &mut files).map_err(|cause| Error::unreadable(location, cause))?;
        if files.is_empty() && !may_be_gone {
            return Err(none_at(location));
        }
    } else if !(may_be_gone && is_gone(Path::new(location))) {
        find_local(Path::new(location), 0, &mut files)?;
    }
    files.sort_by(|a, b| natord::compare(&a.name, &b.name).then_with(|| a.name.cmp(&b.name)));
    Ok(files)
}

/// The files of nodes and of edges as they were at one moment, although a producer may be adding to both.
/// If it never rests, at least no file of edges is found without the files of nodes that came before it.
pub(super) fn find_together(
    nodes_at: Option<&str>,
    edges_at: Option<&str>,
    find: impl Fn(&str) -> Result<Vec<InputFile>>,
) -> Result<(Vec<InputFile>, Vec<InputFile>)> {
    let list = |at: Option<&str>| at.map_or_else(|| Ok(Vec::new()), &find);
    let (mut nodes, mut edges) = (list(nodes_at)?, Vec::new());
    for _ in 0..edges_at.map_or(0, |_| MAX_LISTINGS) {
        edges = list(edges_at)?;
        let before = std::mem::replace(&mut nodes, list(nodes_at)?);
        if before.iter().map(|it| &it.name).eq(nodes.iter().map(|it| &it.name)) {
            break;
        }
    }
    Ok((nodes, edges))
}

/// Whether a file is one of the `_SUCCESS`, `_metadata` and `.crc` files that writers leave beside
/// the data. Every other file is treated as data, whatever its extension, because skipping one
/// would silently lose its rows. So is a folder such as `_day=1`, which a writer makes when it divides
/// a table by a column called `_day`.
fn is_aside(name: &str, is_folder: bool) -> bool {
    name.starts_with('.') || (name.starts_with('_') && !(is_folder && name.contains('=')))
}

/// The contents of a small file, or `None` if there is no such file.
pub fn read_if_there(location: &str) -> Result<Option<Vec<u8>>> {
    if !confinement::allows(location) {
        return Ok(None);
    }
    if !location.contains("://") {
        return match fs::read(location) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some).map_err(|cause| Error::unreadable(location, cause)),
        };
    }
    let (store, path) = Store::of(location).map_err(|cause| Error::unreadable(location, cause))?;
    match store.runtime.block_on(async { store.objects.get(&path).await?.bytes().await }) {
        // A store does not tell whether an object exists to someone who may read only other objects.
        Err(NotFound { .. } | PermissionDenied { .. }) => Ok(None),
        read => read.map(|it| Some(it.into())).map_err(|cause| Error::unreadable(location, cause)),
    }
}

/// The names of the files in a folder, which are none if there is no such folder.
pub(super) fn names_in(folder: &str) -> Result<Vec<String>> {
    if !confinement::allows(folder) {
        return Ok(Vec::new());
    }
    if !folder.contains("://") {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().display().to_string());
        return match fs::read_dir(folder).and_then(|entries| entries.map(name).collect()) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                Ok(Vec::new())
            }
            names => names.map_err(|cause| Error::unreadable(folder, cause)),
        };
    }
    let (store, path) = Store::of(folder).map_err(|cause| Error::unreadable(folder, cause))?;
    match store.runtime.block_on(store.objects.list_with_delimiter(Some(&path))) {
        Ok(listed) => Ok(listed.objects.iter().map(|it| it.location.to_string()).collect()),
        Err(NotFound { .. } | PermissionDenied { .. }) => Ok(Vec::new()),
        Err(cause) => Err(Error::unreadable(folder, cause)),
    }
}

fn is_gone(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|cause| cause.kind() == ErrorKind::NotFound)
}

fn find_local(path: &Path, depth: usize, files: &mut Vec<InputFile>) -> Result<()> {
    let failed = |cause: io::Error| Error::unreadable(path.display(), cause);
    confinement::check(path)?;
    let about = fs::metadata(path).map_err(failed)?;
    if !about.is_dir() {
        let (whole, bytes) = (fs::canonicalize(path).map_err(failed)?, about.len());
        let version = format!("{whole:?} {bytes} {:?}", about.modified().map_err(failed)?);
        let name = path.display().to_string();
        files.push(InputFile { name, version, bytes, home: Home::Local(whole, about) });
        return Ok(());
    }
    if depth == MAX_DEPTH {
        return Err(failed(io::Error::other("folders are nested too deeply")));
    }
    for entry in fs::read_dir(path).map_err(failed)? {
        let entry = entry.map_err(failed)?;
        // What is not known to be a plain file counts as a folder, so that an error skips no data.
        if !is_aside(&entry.file_name().to_string_lossy(), !entry.path().is_file()) {
            find_local(&entry.path(), depth + 1, files)?;
        }
    }
    Ok(())
}

fn find_remote(
    location: &str,
    files: &mut Vec<InputFile>,
) -> Result<(), Box<dyn std::error::Error>> {
    let (store, root) = Store::of(location)?;
    let found = store.runtime.block_on(async {
        match store.objects.head(&root).await {
            Ok(object) if object.size > 0 => Ok(vec![object]),
            _ => store.objects.list(Some(&root)).try_collect().await,
        }
    })?;
    let store = Arc::new(store);
    for object in found {
        let below = object.location.prefix_match(&root).into_iter().flatten();
        let below: Vec<String> = below.map(|part| part.as_ref().to_owned()).collect();
        // An empty object is how some tools mark a folder.
        let is_marker = object.size == 0 && object.location.extension().is_none();
        if is_marker || (1..).zip(&below).any(|(depth, part)| is_aside(part, depth < below.len())) {
            continue;
        }
        let name = [&[location.trim_end_matches('/').to_owned()], &below[..]].concat().join("/");
        let version = format!("{name} {} {:?} {}", object.size, object.e_tag, object.last_modified);
        let (bytes, home) = (object.size, Home::Remote(Arc::clone(&store), object));
        files.push(InputFile { name, version, bytes, home });
    }
    Ok(())
}

impl InputFile {
    pub fn open(self: &Arc<Self>) -> Reader {
        Reader { file: Arc::clone(self), state: Arc::default(), position: 0 }
    }

    /// Fetches at least this range, which must be within the file.
    fn fetch(&self, range: Range<u64>) -> io::Result<Bytes> {
        let widen = |bytes| range.start..range.end.max(range.start + bytes).min(self.bytes);
        match &self.home {
            Home::Local(path, found) => {
                let mut window = vec![0; (widen(LOCAL_WINDOW_BYTES).end - range.start) as usize];
                let file = File::open(path)?;
                let read = file.read_exact_at(&mut window, range.start);
                // The offsets are those of the file that was found, and would cut another's rows apart.
                let now = file.metadata()?;
                if now.len() != found.len() || now.modified()? != found.modified()? {
                    return Err(io::Error::other("it has changed since this command began"));
                }
                read.map(|()| window.into())
            }
            Home::Remote(store, object) => {
                let options = GetOptions {
                    range: Some(widen(REMOTE_WINDOW_BYTES).into()),
                    if_match: object.e_tag.clone(),
                    ..GetOptions::default()
                };
                let get = async {
                    store.objects.get_opts(&object.location, options).await?.bytes().await
                };
                Ok(store.runtime.block_on(get)?)
            }
        }
    }
}

/// Reads a file from some position on. Clones of a reader share the byte ranges that any of them has
/// fetched.
#[derive(Clone)]
pub(super) struct Reader {
    file: Arc<InputFile>,
    state: Arc<Mutex<ReaderState>>,
    position: u64,
}

#[derive(Default)]
struct ReaderState {
    /// The cached byte ranges and their offsets, with the most recently used last.
    windows: VecDeque<(u64, Bytes)>,
    /// The last fetch error. It is kept here because the decoder reports every failure as a damaged
    /// file.
    failure: Option<String>,
}

impl Reader {
    /// Runs a decoder and catches its panics, which some damaged files cause. The error says
    /// whether the file is damaged or a fetch failed.
    pub fn decode<T, E: ToString>(
        &self,
        damaged: impl FnOnce(&str) -> Error,
        decoder: impl FnOnce() -> Result<T, E>,
    ) -> Result<T> {
        let cause = match catch_unwind(AssertUnwindSafe(decoder)) {
            Ok(Ok(decoded)) => return Ok(decoded),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it cannot be decoded".to_owned(),
        };
        Err(match self.state.lock().failure.take() {
            Some(failure) => Error::unreadable(&self.file.name, failure),
            None => damaged(&cause),
        })
    }

    /// Returns at least `length` bytes from `start` on, and more if they have been fetched already.
    fn bytes_from(&self, start: u64, length: u64) -> io::Result<Bytes> {
        let end = start.checked_add(length).filter(|&end| end <= self.file.bytes);
        let end = end.ok_or(ErrorKind::UnexpectedEof)?;
        let mut state = self.state.lock();
        let covers = |(at, bytes): &(u64, Bytes)| *at <= start && end <= at + bytes.len() as u64;
        let held = state.windows.iter().position(covers);
        let (at, window) = match held.and_then(|held| state.windows.remove(held)) {
            Some(held) => held,
            None => {
                let fetched = self.file.fetch(start..end);
                (start, fetched.inspect_err(|cause| state.failure = Some(cause.to_string()))?)
            }
        };
        if state.windows.len() == WINDOWS {
            state.windows.pop_front();
        }
        state.windows.push_back((at, window.clone()));
        Ok(window.slice((start - at) as usize..))
    }
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.position >= self.file.bytes {
            return Ok(0);
        }
        let count = self.bytes_from(self.position, 1)?.as_ref().read(buffer)?;
        self.position += count as u64;
        Ok(count)
    }
}

impl Length for Reader {
    fn len(&self) -> u64 {
        self.file.bytes
    }
}

impl ChunkReader for Reader {
    type T = Self;

    fn get_read(&self, position: u64) -> parquet::errors::Result<Self> {
        Ok(Self { position, ..self.clone() })
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        Ok(self.bytes_from(start, length as u64)?.slice(..length))
    }
}
