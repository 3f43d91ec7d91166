//! A little redundancy for each file, from which a replica can mend it without a peer.
//!
//! A cluster of one or two servers may have no other copy of a page. So beside a file
//! `NAME` lies `parity.NAME`, which is about a fiftieth of its size.
//!
//! The file is divided into *spans* of 2 MiB, a span into *rounds* of 32 KiB, and a round into *blocks* of
//! 1 KiB. For each span, the parity file has a checksum of every block, and then the XOR of the rounds. The
//! checksums tell which blocks are damaged. The XOR gives such a block back, unless the block at the same
//! place in another round is damaged too. So it mends any run of up to 31 KiB in each span, whether that is
//! changed, cut off or unreadable. The XOR of a file of one round is a copy of it.
//!
//! Nothing here is trusted: a mended file is used only if it matches the checksum in the manifest. So no
//! manifest names a parity file, none is synced, and a failure to write one is not an error. One that is
//! missing or damaged is [written again](FileEntry::renew_companions).

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::entry::{FileEntry, drop_from_cache};

/// What the name of a parity file has before the name of its file.
pub(super) const PREFIX: &str = "parity.";

const BLOCK_BYTES: usize = 1 << 10;
const ROUND_BYTES: usize = 32 << 10;
pub(super) const SPAN_BYTES: usize = 2 << 20;

type Checksum = [u8; 4];

fn checksum(block: &[u8]) -> Checksum {
    (xxh3_64(block) as u32).to_le_bytes()
}

fn xor(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// How many bytes the checksums of a span of this length take, and how many the XOR of its rounds.
fn sizes(span_bytes: usize) -> (usize, usize) {
    (span_bytes.div_ceil(BLOCK_BYTES) * size_of::<Checksum>(), span_bytes.min(ROUND_BYTES))
}

/// The length of the parity of a file's first `bytes`.
pub(super) fn length(bytes: u64) -> u64 {
    let of_span = |(checksums, rounds)| (checksums + rounds) as u64;
    bytes / SPAN_BYTES as u64 * of_span(sizes(SPAN_BYTES))
        + of_span(sizes((bytes % SPAN_BYTES as u64) as usize))
}

pub(super) fn path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{PREFIX}{name}"))
}

/// Writes the parity of one file. After the last span comes a checksum of all that went before and of
/// the file's own checksum.
pub(super) struct ParityWriter {
    path: PathBuf,
    /// The checksums and the XOR of the span that is under way.
    checksums: Vec<Checksum>,
    rounds: Vec<u8>,
    hasher: Box<Xxh3Default>,
    has_begun: bool,
    has_failed: bool,
}

impl ParityWriter {
    pub fn new(dir: &Path, name: &str) -> Self {
        let (checksums, rounds, hasher, has_begun, has_failed) = Default::default();
        Self { path: path(dir, name), checksums, rounds, hasher, has_begun, has_failed }
    }

    /// Takes the file's next bytes. Only the last call may end within a block.
    pub fn add(&mut self, bytes: &[u8]) {
        for block in bytes.chunks(BLOCK_BYTES) {
            let at = self.checksums.len() * BLOCK_BYTES % ROUND_BYTES;
            self.rounds.resize(self.rounds.len().max(at + block.len()), 0);
            xor(&mut self.rounds[at..], block);
            self.checksums.push(checksum(block));
            if self.checksums.len() * BLOCK_BYTES == SPAN_BYTES {
                let span = self.end_span();
                self.append(&span);
            }
        }
    }

    pub fn finish(mut self, file: &FileEntry) {
        let mut last = self.end_span();
        self.hasher.update(&file.checksum.to_le_bytes());
        last.extend(self.hasher.digest().to_le_bytes());
        self.append(&last);
    }

    fn end_span(&mut self) -> Vec<u8> {
        let mut span = std::mem::take(&mut self.checksums).into_flattened();
        span.append(&mut self.rounds);
        self.hasher.update(&span);
        span
    }

    /// The file is opened each time, so that writing a stripe does not take twice the descriptors.
    fn append(&mut self, bytes: &[u8]) {
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        if is_first {
            // An old file may be linked into another folder, so it is not written over.
            let _ = fs::remove_file(&self.path);
        }
        let open = || File::options().append(true).create_new(is_first).open(&self.path);
        if !self.has_failed && open().and_then(|mut file| file.write_all(bytes)).is_err() {
            self.abandon();
        }
    }

    /// Removes what has been written.
    pub fn abandon(&mut self) {
        if self.has_begun {
            let _ = fs::remove_file(&self.path);
        }
        self.has_failed = true;
    }
}

/// Whether the disk has the parity of a file as it was written.
pub(super) fn is_sound(
    dir: &Path,
    entry: &FileEntry,
    goes_on: &mut dyn FnMut(u64) -> bool,
) -> io::Result<bool> {
    let mut file = File::open(path(dir, &entry.name))?;
    drop_from_cache(&file);
    let (mut hasher, mut left) = (Xxh3Default::new(), length(entry.bytes));
    let mut buffer = vec![0; ROUND_BYTES];
    while left > 0 {
        let piece = &mut buffer[..left.min(ROUND_BYTES as u64) as usize];
        file.read_exact(piece)?;
        hasher.update(piece);
        if !goes_on(piece.len() as u64) {
            return Err(io::ErrorKind::Interrupted.into());
        }
        left -= piece.len() as u64;
    }
    hasher.update(&entry.checksum.to_le_bytes());
    let mut stored = [0; 8];
    file.read_exact(&mut stored)?;
    Ok(u64::from_le_bytes(stored) == hasher.digest())
}

/// Where the parity of a span begins in its file, and its length.
pub(super) fn of_span(offset: u64, span_bytes: usize) -> (u64, usize) {
    (length(offset), length(span_bytes as u64) as usize)
}

/// Mends the blocks of a span with its parity, and returns whether they all match their checksums now.
pub(super) fn mend(span: &mut [u8], parity: &mut [u8]) -> bool {
    let (checksums, rounds) = parity.split_at_mut(sizes(span.len()).0);
    let checksums: &[Checksum] = checksums.as_chunks().0;
    // This leaves in `rounds` the bits that have changed.
    span.chunks(ROUND_BYTES).for_each(|round| xor(rounds, round));
    let mut is_whole = true;
    for (index, (block, &expected)) in span.chunks_mut(BLOCK_BYTES).zip(checksums).enumerate() {
        if checksum(block) != expected {
            let mut mended = block.to_vec();
            xor(&mut mended, &rounds[index * BLOCK_BYTES % ROUND_BYTES..]);
            // If this does not match either, it may be the checksum that is damaged.
            if checksum(&mended) == expected {
                block.copy_from_slice(&mended);
            } else {
                is_whole = false;
            }
        }
    }
    is_whole
}
