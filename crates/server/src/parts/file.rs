//! One file of parts: a header, then records, appended by one run of the server and never changed.
//!
//! ```text
//! header  "SHpl", version u32, checksum u64
//! record  begun u64, nonce u64, partition u32, length u32, part's checksum u64, checksum u64, part
//! ```
//!
//! Numbers are little-endian, and each `checksum` is the XXH3 of the fields before it. Parts themselves
//! are checked whenever they are read. If a record's fields are wrong or cannot be read, its length is
//! not known. A reader then searches the following bytes for the next record whose checksums are right,
//! so that damage costs only the parts that it touches.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_catalog::{Time, WriteId};
use shoal_graph::Permit;
use shoal_replication::durable::sync_parent;
use shoal_types::PartitionId;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::{PartName, SealedPart};
use crate::ports::Disk;

const MAGIC: [u8; 4] = *b"SHpl";
const VERSION: u32 = 1;
/// The search for a record reads this much at a time, so an unreadable sector hides little else.
const SEARCH_BYTES: u64 = 4096;

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Header {
    magic: [u8; 4],
    version: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Record {
    begun: U64,
    nonce: U64,
    partition: U32,
    length: U32,
    checksum: U64,
}

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Checked<T> {
    fields: T,
    checksum: U64,
}

impl<T: FromBytes + IntoBytes + Immutable + Unaligned> Checked<T> {
    const BYTES: u64 = size_of::<Self>() as u64;

    fn new(fields: T) -> Self {
        Self { checksum: xxh3_64(fields.as_bytes()).into(), fields }
    }

    /// The fields that these bytes hold, if their checksum is right.
    fn decode(bytes: &[u8]) -> Option<T> {
        let checked = Self::read_from_bytes(bytes).ok()?;
        (checked.checksum.get() == xxh3_64(checked.fields.as_bytes())).then_some(checked.fields)
    }

    /// The fields at an offset, or `None` if they are damaged or the file ends before they do.
    fn read(file: &File, offset: u64) -> io::Result<Option<T>> {
        Ok(read_at(file, offset, Self::BYTES)?.and_then(|bytes| Self::decode(&bytes)))
    }
}

/// The bytes at an offset, or `None` if the file ends before they do.
fn read_at(file: &File, offset: u64, length: u64) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length as usize];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(bytes)),
    }
}

/// A file's descriptor. While a server is down, each graph gathers over a hundred files. So one that is
/// [closed](PartFile::close) keeps its descriptor only if it gets a permit, and is otherwise opened for
/// each read.
struct Descriptor(Mutex<Option<(Arc<File>, Option<Permit>)>>);

impl Descriptor {
    fn get(&self, path: &Path) -> io::Result<Arc<File>> {
        let kept = self.0.lock().as_ref().map(|(file, _)| file.clone());
        kept.map_or_else(|| File::open(path).map(Arc::new), Ok)
    }
}

/// Where a part's bytes are.
#[derive(Clone)]
pub(super) struct Place {
    file: Arc<Descriptor>,
    path: Arc<Path>,
    offset: u64,
    pub length: u32,
    checksum: u64,
}

impl Place {
    /// The part, or `None` if it is damaged. An error says nothing about the part.
    pub fn read(&self) -> io::Result<Option<SealedPart>> {
        let bytes = read_at(&*self.file.get(&self.path)?, self.offset, self.length.into())?;
        let seal = |bytes| SealedPart { bytes: Bytes::from(bytes), checksum: self.checksum };
        Ok(bytes.map(seal).filter(SealedPart::is_intact))
    }

    pub fn is_in(&self, path: &Path) -> bool {
        *self.path == *path
    }

    fn end(&self) -> u64 {
        self.offset + u64::from(self.length)
    }
}

impl PartialEq for Place {
    fn eq(&self, other: &Self) -> bool {
        (&self.path, self.offset) == (&other.path, other.offset)
    }
}

pub(super) struct PartFile {
    pub path: Arc<Path>,
    file: Arc<Descriptor>,
    /// The file's length, up to the end of the last whole record.
    pub bytes: u64,
    /// The name and the size of each part in the file.
    pub parts: Vec<(PartName, u64)>,
}

impl PartFile {
    /// Makes an empty file whose name is durable.
    pub fn create(path: PathBuf) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create_new(true).open(&path)?;
        let header = Checked::new(Header { magic: MAGIC, version: VERSION.into() });
        let made = file.write_all_at(header.as_bytes(), 0);
        if let Err(error) = made.and_then(|()| sync_parent(&path)) {
            let _ = std::fs::remove_file(&path);
            return Err(error);
        }
        Ok(Self::new(&path, file))
    }

    fn new(path: &Path, file: File) -> Self {
        let (path, file) = (path.into(), Arc::new(Descriptor(Some((file.into(), None)).into())));
        Self { path, file, bytes: Checked::<Header>::BYTES, parts: Vec::new() }
    }

    /// Notes that nothing more will be appended.
    pub fn close(self) -> Self {
        let mut kept = self.file.0.lock();
        *kept = kept.take().and_then(|(file, _)| Some((file, Some(Permit::new()?))));
        drop(kept);
        self
    }

    /// Opens a file that an earlier process wrote, and gives `found` each record that is sound.
    ///
    /// If some of the file cannot be read, the rest is still given to `found`, and the error is
    /// returned at the end. The file may then hold other parts too. The error is of the kind
    /// `Unsupported` if another release wrote the file.
    pub fn open(path: &Path, mut found: impl FnMut(PartName, Place)) -> io::Result<Self> {
        let mut this = Self::new(path, File::open(path)?);
        let file = this.file.get(path)?;
        let (length, mut failure) = (file.metadata()?.len(), None);
        match Checked::<Header>::read(&file, 0) {
            Ok(Some(header)) if header.magic != MAGIC || header.version.get() != VERSION => {
                let path = path.display();
                let problem = format!(
                    "{path} is not of format version {VERSION}: run the release that wrote it"
                );
                return Err(io::Error::new(io::ErrorKind::Unsupported, problem));
            }
            // Each record has its own checksum, so the records can be used even if the header is
            // damaged.
            Ok(_) => {}
            Err(error) => failure = Some(error),
        }
        let mut offset = this.bytes;
        while offset + Checked::<Record>::BYTES <= length {
            match this.record_near(offset, length) {
                Ok(Some((start, record))) => {
                    let (name, place) = this.admit(start, &record);
                    offset = place.end();
                    found(name, place);
                }
                result => {
                    failure = failure.or(result.err());
                    offset += SEARCH_BYTES;
                }
            }
        }
        failure.map_or(Ok(this.close()), Err)
    }

    /// The first whole record that starts within [`SEARCH_BYTES`] of `offset`, and where it starts.
    /// `length` is the file's.
    fn record_near(&self, offset: u64, length: u64) -> io::Result<Option<(u64, Record)>> {
        let file = self.file.get(&self.path)?;
        let fits = |start, record: &Record| self.place(start, record).end() <= length;
        if offset == self.bytes
            && let Some(record) = Checked::<Record>::read(&file, offset)?
            && fits(offset, &record)
        {
            return Ok(Some((offset, record)));
        }
        let bytes = (SEARCH_BYTES + Checked::<Record>::BYTES - 1).min(length - offset);
        let Some(bytes) = read_at(&file, offset, bytes)? else { return Ok(None) };
        for (start, bytes) in (offset..).zip(bytes.windows(Checked::<Record>::BYTES as usize)) {
            // The part is checked too, since a user's row could be made to look like a record that
            // covers the real ones after it.
            if let Some(record) = Checked::<Record>::decode(bytes)
                && fits(start, &record)
                && self.place(start, &record).read()?.is_some()
            {
                return Ok(Some((start, record)));
            }
        }
        Ok(None)
    }

    /// Writes and syncs parts. After a failure, nothing more may be appended.
    pub async fn append(
        &mut self,
        disk: &dyn Disk,
        parts: &[(PartName, SealedPart)],
    ) -> io::Result<Vec<(PartName, Place)>> {
        let bytes =
            |(_, part): &(_, SealedPart)| Checked::<Record>::BYTES as usize + part.bytes.len();
        let mut buffer = Vec::with_capacity(parts.iter().map(bytes).sum());
        let mut records = Vec::with_capacity(parts.len());
        for (name, part) in parts {
            let record = Checked::new(Record {
                begun: name.write.begun.0.into(),
                nonce: name.write.nonce.into(),
                partition: name.partition.0.into(),
                length: u32::try_from(part.bytes.len()).map_err(io::Error::other)?.into(),
                checksum: part.checksum.into(),
            });
            buffer.extend_from_slice(record.as_bytes());
            buffer.extend_from_slice(&part.bytes);
            records.push(record.fields);
        }
        disk.save(&self.path, self.file.get(&self.path)?, self.bytes, buffer).await?;
        Ok(records.iter().map(|record| self.admit(self.bytes, record)).collect())
    }

    /// Adds the record at `start` to the end of this file's list, and returns its part's name and place.
    fn admit(&mut self, start: u64, record: &Record) -> (PartName, Place) {
        let write = WriteId { begun: Time(record.begun.get()), nonce: record.nonce.get() };
        let name = PartName { write, partition: PartitionId(record.partition.get()) };
        let place = self.place(start, record);
        self.bytes = place.end();
        self.parts.push((name, place.length.into()));
        (name, place)
    }

    /// Where the part of the record at `start` is.
    fn place(&self, start: u64, record: &Record) -> Place {
        Place {
            file: self.file.clone(),
            path: self.path.clone(),
            offset: start + Checked::<Record>::BYTES,
            length: record.length.get(),
            checksum: record.checksum.get(),
        }
    }
}

pub(super) fn delete(path: &Path) {
    if let Err(error) = std::fs::remove_file(path) {
        tracing::warn!(path = %path.display(), %error, "cannot delete a file of parts");
    }
}
