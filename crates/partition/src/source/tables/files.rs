//! Reads byte ranges from a table's files, on local disk or an object store.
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
use object_store::{GetOptions, ObjectMeta};
use parking_lot::Mutex;
use parquet::file::reader::{ChunkReader, Length};

use super::store::Store;
use crate::{Error, Result};

/// The number of windows that a reader keeps: one for each column being read, and a spare.
const WINDOWS: usize = 8;
const LOCAL_WINDOW_BYTES: u64 = 16 << 10;
const REMOTE_WINDOW_BYTES: u64 = 4 << 20;

/// One file of the input.
#[derive(Clone)]
pub(super) struct InputFile {
    /// The file's path or URL, as shown in messages.
    pub name: String,
    /// Its name, length and time of change, or whatever else tells one version from another.
    pub version: String,
    pub bytes: u64,
    home: Home,
}

#[derive(Clone)]
enum Home {
    /// The path, and what the file system said of it when it was found.
    Local(PathBuf, fs::Metadata),
    Remote(Arc<Store>, ObjectMeta),
}

impl InputFile {
    pub fn local(path: &Path, about: fs::Metadata) -> io::Result<Self> {
        let (whole, bytes) = (fs::canonicalize(path)?, about.len());
        let version = format!("{whole:?} {bytes} {:?}", about.modified()?);
        let name = path.display().to_string();
        Ok(Self { name, version, bytes, home: Home::Local(whole, about) })
    }

    pub fn remote(name: String, store: Arc<Store>, object: ObjectMeta) -> Self {
        let version = format!("{name} {} {:?} {}", object.size, object.e_tag, object.last_modified);
        Self { name, version, bytes: object.size, home: Home::Remote(store, object) }
    }

    /// Whether it is on a disk, where another machine may have another file of the same name, size and time.
    pub fn is_local(&self) -> bool {
        matches!(self.home, Home::Local(..))
    }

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
