//! Counts a segment's entries before any time, without reading the segment.
//!
//! The number of edges in the window is exact, and the window begins somewhere within a segment. So each segment
//! has a *tally*: a file with its times in order, each as its distance from the last. They are sorted one *lot* at a time,
//! which bounds the memory for that. A page begins with the counts before it, so a count reads one page of each
//! lot, and that page serves until the window has passed it.

use std::cmp::Ordering;
use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::Mutex;

use super::format::{close_page, is_intact, put_varint, take_varint};
use crate::disk::folder::{FileEntry, FileWriter};
use crate::lists::count::EntryCount;
use crate::{Damage, PAGE_BYTES, StoreError, Time};

/// A page ends once it has this many bytes, which leaves room for one more time and the checksum.
const FULL_BYTES: usize = PAGE_BYTES - 48;

/// The entries in a lot.
const LOT_ENTRIES: u64 = if cfg!(test) { 5000 } else { 1 << 21 };

pub(super) struct TallyWriter {
    file: FileWriter,
    pages: u32,
    lot: u64,
    times: Vec<Time>,
    /// The position and the time of each self-loop that is in no earlier lot, last first.
    self_loops: Vec<(u32, Time)>,
}

impl TallyWriter {
    pub fn new(file: FileWriter, mut self_loops: Vec<(u32, Time)>) -> Self {
        self_loops.reverse();
        Self { file, pages: 0, lot: 0, times: Vec::new(), self_loops }
    }

    /// The memory that it takes for so many entries.
    pub fn bytes(entries: u64) -> u64 {
        entries.min(LOT_ENTRIES) * size_of::<Time>() as u64
    }

    /// Takes the time of the segment's next entry.
    #[inline]
    pub fn push(&mut self, time: Time) -> Result<(), StoreError> {
        self.times.push(time);
        if self.times.len() as u64 == LOT_ENTRIES { self.end_lot() } else { Ok(()) }
    }

    pub fn finish(mut self, files: &mut Vec<FileEntry>) -> Result<(), StoreError> {
        self.end_lot()?;
        self.file.finish(files)
    }

    /// A time with one entry, which is no self-loop, is only its distance. Any other is a zero, its distance and its
    /// two counts.
    fn end_lot(&mut self) -> Result<(), StoreError> {
        let next_loop = || self.self_loops.pop_if(|it| u64::from(it.0) / LOT_ENTRIES == self.lot);
        let mut loops = Vec::from_iter(std::iter::from_fn(next_loop).map(|it| it.1));
        loops.sort_unstable();
        self.times.sort_unstable();
        let (mut groups, mut loops) = (self.times.chunk_by(Time::eq).peekable(), &loops[..]);
        let (mut before, mut page) = (EntryCount::default(), Vec::new());
        while let Some(&&[mut last, ..]) = groups.peek() {
            page.clear();
            for number in [self.lot, last as u64, before.entries, before.self_loops] {
                put_varint(number, &mut page);
            }
            while let Some(group) = groups.next_if(|_| page.len() < FULL_BYTES) {
                let self_loops = loops.iter().take_while(|&&it| it == group[0]).count();
                loops = &loops[self_loops..];
                let count =
                    EntryCount { entries: group.len() as u64, self_loops: self_loops as u64 };
                match [0, group[0].abs_diff(last), count.entries, count.self_loops] {
                    [_, distance @ (1..), 1, 0] => put_varint(distance, &mut page),
                    numbers => numbers.iter().for_each(|&it| put_varint(it, &mut page)),
                }
                last = group[0];
                before += count;
            }
            page.resize(PAGE_BYTES, 0);
            close_page(&mut page, self.file.salt.0, self.pages);
            self.file.write(&page)?;
            self.pages += 1;
        }
        self.lot += 1;
        self.times.clear();
        Ok(())
    }
}

pub(super) struct Tally {
    file: FileEntry,
    /// For each lot.
    last: Vec<Mutex<Option<Answer>>>,
}

/// A count that was read from the disk, and the page that gave it.
struct Answer {
    time: Time,
    count: EntryCount,
    number: u32,
    page: Vec<u8>,
}

/// What one page says of a time.
enum Found {
    Earlier,
    Here(EntryCount),
    /// The time is after all of the page's, which bring the count to this.
    Later(EntryCount),
}

impl Tally {
    pub fn new(file: FileEntry, entries: u64) -> Self {
        Self { file, last: (0..entries.div_ceil(LOT_ENTRIES)).map(|_| Mutex::default()).collect() }
    }

    /// Counts the entries before a time, as nearly as that can be done without a read.
    pub fn before(&self, time: Time) -> EntryCount {
        let mut count = EntryCount::default();
        (0..self.last.len())
            .for_each(|lot| count += self.in_lot(lot, time).unwrap_or_else(|nearest| nearest));
        count
    }

    /// Counts the entries before a time, and reads what that takes.
    pub fn prepare(&self, dir: &Path, time: Time) -> Result<EntryCount, StoreError> {
        let mut count = EntryCount::default();
        for lot in 0..self.last.len() {
            count += self.in_lot(lot, time).or_else(|_| self.search(dir, lot, time))?;
        }
        Ok(count)
    }

    /// Counts a lot's entries before a time, if that needs no read. Otherwise it fails with the nearest count that it knows.
    fn in_lot(&self, lot: usize, time: Time) -> Result<EntryCount, EntryCount> {
        let last = self.last[lot].lock();
        let last = last.as_ref().filter(|it| is_intact(&it.page, self.file.salt, it.number));
        let last = last.ok_or(EntryCount::default())?;
        match find(&last.page, lot, time) {
            Found::Here(count) => Ok(count),
            _ if time == last.time => Ok(last.count),
            Found::Later(count) => Err(count),
            Found::Earlier => Err(last.count),
        }
    }

    /// Counts the entries before a time from the disk, and leaves the pages that [`Tally::before`] uses.
    pub fn read_before(&self, dir: &Path, time: Time) -> Result<u64, StoreError> {
        (0..self.last.len()).map(|lot| Ok(self.read(dir, lot, time, None)?.0.entries)).sum()
    }

    fn search(&self, dir: &Path, lot: usize, time: Time) -> Result<EntryCount, StoreError> {
        let next = self.last[lot].lock().as_ref().map(|it| it.number + 1);
        let (count, answer) = self.read(dir, lot, time, next)?;
        *self.last[lot].lock() = answer;
        Ok(count)
    }

    /// Searches the file, from the page `next` if that is likely to have the time.
    fn read(
        &self,
        dir: &Path,
        lot: usize,
        time: Time,
        mut next: Option<u32>,
    ) -> Result<(EntryCount, Option<Answer>), StoreError> {
        let (file, path) = (self.file.open(dir)?, dir.join(&self.file.name));
        let mut pages = 0..(self.file.bytes / PAGE_BYTES as u64) as u32;
        let (mut count, mut answer) = (EntryCount::default(), None);
        while !pages.is_empty() {
            let at = next.take().filter(|it| pages.contains(it));
            let (at, mut page) =
                (at.unwrap_or(pages.start.midpoint(pages.end)), vec![0; PAGE_BYTES]);
            let read = file.read_exact_at(&mut page, u64::from(at) * PAGE_BYTES as u64);
            read.map_err(|error| Damage::new(&path, error))?;
            if !is_intact(&page, self.file.salt, at) {
                return Err(Damage::new(&path, format!("page {at} fails its checksum")).into());
            }
            match find(&page, lot, time) {
                Found::Earlier => pages.end = at,
                Found::Here(found) => (count, pages) = (found, 0..0),
                Found::Later(least) => (count, pages.start) = (least, at + 1),
            }
            answer = Some(Answer { time, count, number: at, page });
        }
        Ok((count, answer))
    }
}

fn find(page: &[u8], lot: usize, time: Time) -> Found {
    let mut bytes = &page[..PAGE_BYTES - size_of::<u64>()];
    let mut take = || take_varint(&mut bytes);
    match take().cmp(&(lot as u64)) {
        Ordering::Less => return Found::Later(EntryCount::default()),
        Ordering::Greater => return Found::Earlier,
        Ordering::Equal => {}
    }
    let (mut at, mut count) = (take() as Time, EntryCount { entries: take(), self_loops: take() });
    if time < at {
        return Found::Earlier;
    }
    loop {
        let (distance, entries, self_loops) = match take() {
            0 => (take(), take(), take()),
            distance => (distance, 1, 0),
        };
        at = at.wrapping_add_unsigned(distance);
        match entries {
            0 => return Found::Later(count),
            _ if at >= time => return Found::Here(count),
            _ => count += EntryCount { entries, self_loops },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::folder::{FileSet, Folder, Kind};
    use crate::{Epoch, mix};

    #[test]
    fn it_counts_the_entries_before_any_time_in_any_order() {
        let dir = tempfile::tempdir().unwrap();
        for (serial, shift) in [(0, 0), (1, 48), (2, 60)] {
            let (folder, time) =
                (Folder::new(dir.path()), |at: u32| mix(at.into()) as Time >> shift);
            let set = FileSet {
                folder,
                epoch: Epoch::IMPORT,
                serial,
                table: None,
                seed: 0,
                durable: false,
            };
            let (all, mut files) = (0..17_000, Vec::new());
            let loops = all.clone().step_by(7);
            let mut writer = TallyWriter::new(
                set.create(Kind::Tally),
                loops.clone().map(|at| (at, time(at))).collect(),
            );
            all.clone().for_each(|at| writer.push(time(at)).unwrap());
            writer.finish(&mut files).unwrap();
            let tally = Tally::new(files.remove(0), all.end.into());
            for sought in
                (0..300).map(|at| time(at / 2) + Time::from(at % 2)).chain([Time::MIN, Time::MAX])
            {
                let is_before = |&at: &u32| time(at) < sought;
                let (entries, self_loops) = (
                    all.clone().filter(is_before).count() as u64,
                    loops.clone().filter(is_before).count() as u64,
                );
                assert_eq!(tally.read_before(dir.path(), sought).unwrap(), entries);
                tally.prepare(dir.path(), sought).unwrap();
                assert_eq!(tally.before(sought), EntryCount { entries, self_loops });
            }
        }
    }
}
