//! One file of parts: a header, then records, appended by one run of the server and never changed.
//!
//! ```text
//! header  "SHpl", version u32, checksum u64
//! record  begun u64, nonce u64, partition u32, length u32, part's checksum u64, checksum u64, part
//! ```
//!
//! Numbers are little-endian, and each `checksum` is the XXH3 of the fields before it. A reader stops
//! at the first record whose fields are wrong. Parts themselves are checked whenever they are read.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use shoal_catalog::{Time, WriteId};
use shoal_replication::durable::sync_parent;
use shoal_types::PartitionId;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, Unaligned};

use super::{PartName, SealedPart};
use crate::replicas::Disk;

const MAGIC: [u8; 4] = *b"SHpl";
const VERSION: u32 = 1;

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

    fn read(file: &File, offset: u64) -> Option<T> {
        let mut checked = Self::new_zeroed();
        file.read_exact_at(checked.as_mut_bytes(), offset).ok()?;
        (checked.checksum.get() == xxh3_64(checked.fields.as_bytes())).then_some(checked.fields)
    }
}

/// Where a part's bytes are. It keeps them readable even if the file is deleted.
#[derive(Clone)]
pub(super) struct Place {
    file: Arc<File>,
    offset: u64,
    length: u32,
    checksum: u64,
}

impl Place {
    pub fn read(&self) -> Option<SealedPart> {
        let mut bytes = vec![0; self.length as usize];
        self.file.read_exact_at(&mut bytes, self.offset).ok()?;
        Some(SealedPart { bytes: Bytes::from(bytes), checksum: self.checksum })
            .filter(SealedPart::is_intact)
    }

    pub fn is_in(&self, file: &PartFile) -> bool {
        Arc::ptr_eq(&self.file, &file.file)
    }
}

pub(super) struct PartFile {
    pub path: PathBuf,
    pub file: Arc<File>,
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
        Ok(Self { path, file: Arc::new(file), bytes: Checked::<Header>::BYTES, parts: Vec::new() })
    }

    /// Opens a file that an earlier process wrote, and gives `found` each record up to the first that
    /// is incomplete or damaged.
    pub fn open(path: PathBuf, mut found: impl FnMut(PartName, Place)) -> io::Result<Self> {
        let file = Arc::new(File::open(&path)?);
        let length = file.metadata()?.len();
        let mut this = Self { path, file, bytes: Checked::<Header>::BYTES, parts: Vec::new() };
        match Checked::<Header>::read(&this.file, 0) {
            Some(header) if header.magic != MAGIC || header.version.get() != VERSION => {
                return Err(io::Error::other(format!(
                    "{} is not of format version {VERSION}: run the release that wrote it",
                    this.path.display()
                )));
            }
            // Each record has its own checksum, so the records can be used even if the header is
            // damaged.
            _ => {}
        }
        while let Some(record) = Checked::<Record>::read(&this.file, this.bytes) {
            if this.bytes + Checked::<Record>::BYTES + u64::from(record.length.get()) > length {
                break;
            }
            let (name, place) = this.admit(&record);
            found(name, place);
        }
        Ok(this)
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
        disk.save(&self.path, self.file.clone(), self.bytes, buffer).await?;
        Ok(records.iter().map(|record| self.admit(record)).collect())
    }

    pub fn delete(self) {
        if let Err(error) = std::fs::remove_file(&self.path) {
            tracing::warn!(path = %self.path.display(), %error, "cannot delete a file of parts");
        }
    }

    /// Adds the record at the end of the file to this file's list, and returns its part's name and
    /// place.
    fn admit(&mut self, record: &Record) -> (PartName, Place) {
        let write = WriteId { begun: Time(record.begun.get()), nonce: record.nonce.get() };
        let name = PartName { write, partition: PartitionId(record.partition.get()) };
        let (offset, length) = (self.bytes + Checked::<Record>::BYTES, record.length.get());
        self.bytes = offset + u64::from(length);
        self.parts.push((name, length.into()));
        (name, Place { file: self.file.clone(), offset, length, checksum: record.checksum.get() })
    }
}
