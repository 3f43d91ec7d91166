//! The files of the snapshot.
//!
//! The state machine gives its snapshot as a list of buffers, its *parts*. The file `snapshot` holds
//! the first part, and names the files `part-N` that hold the others. A part is written before the
//! `snapshot` that names it, and its file is emptied for reuse only after a `snapshot` that does not
//! name it is durable. So a crash leaves either snapshot whole.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::contents::SavedSnapshot;
use super::format::{self, Head, SNAPSHOT};
use crate::Disk;

struct Part {
    bytes: Bytes,
    checksum: u64,
    is_on_disk: bool,
}

/// What is known to be in the files.
#[derive(Default)]
pub struct SnapshotFiles {
    /// The checksum of `snapshot`, once this process has written it.
    head: Option<u64>,
    /// The parts that the `snapshot` file on disk may refer to, by their file numbers.
    parts: BTreeMap<u32, Part>,
    /// How many times a part has been read back to check it, which decides whose turn is next.
    scrubbed: usize,
}

/// The name of the file of a part.
pub fn name(number: u32) -> String {
    format!("part-{number}")
}

impl SnapshotFiles {
    /// Reads the parts that the file `snapshot` names. `None` if one of them is missing or damaged.
    pub async fn read(
        &mut self,
        disk: &dyn Disk,
        named: &[(u32, u64)],
    ) -> io::Result<Option<Vec<Bytes>>> {
        let mut parts = Vec::new();
        for &(number, checksum) in named {
            let bytes = disk.read(&name(number)).await?;
            let Some(bytes) = bytes.filter(|bytes| xxh3_64(bytes) == checksum) else {
                return Ok(None);
            };
            parts.push(bytes.clone());
            self.parts.insert(number, Part { bytes, checksum, is_on_disk: true });
        }
        Ok(Some(parts))
    }

    /// Makes `image` the snapshot on disk. Only the parts that are not there yet are written.
    pub async fn write(
        &mut self,
        disk: &dyn Disk,
        image: Option<&SavedSnapshot>,
    ) -> io::Result<()> {
        let state = image.map_or(&[][..], |image| &image.state);
        let mut others = Vec::new();
        for bytes in state.iter().skip(1) {
            others.push(self.write_part(disk, bytes).await?);
        }
        let first = state.first().cloned().unwrap_or_default();
        let head =
            image.map(|image| Head { meta: image.meta.clone(), first, others: others.clone() });
        let file = format::file(&head);
        let checksum = xxh3_64(&file);
        disk.replace(SNAPSHOT, file).await?;
        self.head = Some(checksum);

        let is_unused = |number: &u32| !others.iter().any(|(used, _)| used == number);
        for number in Vec::from_iter(self.parts.keys().copied().filter(is_unused)) {
            self.parts.remove(&number);
            // This only gives space back, and the file is replaced when its number is next used.
            disk.replace(&name(number), Bytes::new()).await.ok();
        }
        Ok(())
    }

    async fn write_part(&mut self, disk: &dyn Disk, bytes: &Bytes) -> io::Result<(u32, u64)> {
        let is_same = |part: &Part| std::ptr::eq(&part.bytes[..], &bytes[..]);
        let known = self.parts.iter().find(|(_, part)| is_same(part)).map(|(&number, _)| number);
        let free = || (0..).find(|number| !self.parts.contains_key(number));
        let number = known.or_else(free).unwrap_or_default();
        let new = || Part { bytes: bytes.clone(), checksum: xxh3_64(bytes), is_on_disk: false };
        let part = self.parts.entry(number).or_insert_with(new);
        if !part.is_on_disk {
            disk.replace(&name(number), bytes.clone()).await?;
            part.is_on_disk = true;
        }
        Ok((number, part.checksum))
    }

    /// Reads back `snapshot` and the next part in turn, and says whether both are as they were written.
    pub async fn scrub(&mut self, disk: &dyn Disk) -> bool {
        let Some(checksum) = self.head else { return true };
        self.scrubbed += 1;
        let turn = self.scrubbed % self.parts.len().max(1);
        if let Some((&number, part)) = self.parts.iter_mut().nth(turn) {
            part.is_on_disk &= is_intact(disk, &name(number), part.checksum).await;
            if !part.is_on_disk {
                return false;
            }
        }
        is_intact(disk, SNAPSHOT, checksum).await
    }
}

/// Whether a file can be read and has this checksum.
pub async fn is_intact(disk: &dyn Disk, name: &str, checksum: u64) -> bool {
    disk.checksum(name).await.is_ok_and(|found| found == checksum)
}
