//! Counts a segment's entries before any time, without reading the segment.
//!
//! The number of edges in the window is exact, and the window begins somewhere within a segment. So each segment
//! has a *tally*: a file with all its times in order, each as its distance from the last. A page begins with the
//! counts before it, so a count reads one page, and that page serves until the window has passed it.

use std::os::unix::fs::FileExt;
use std::path::Path;

use parking_lot::Mutex;

use super::format::{close_page, is_intact, put_varint, take_varint};
use crate::disk::folder::{FileEntry, FileWriter};
use crate::lists::count::EntryCount;
use crate::{Damage, PAGE_BYTES, StoreError, Time};

/// A page ends once it has this many bytes, which leaves room for one more time and the checksum.
const FULL_BYTES: usize = PAGE_BYTES - 48;

/// The times of some entries, and again those of the self-loops among them.
#[derive(Default)]
pub(crate) struct Times {
    pub all: Vec<Time>,
    pub self_loops: Vec<Time>,
}

impl Times {
    /// Counts those from a time on. They must have been written, which sorts them.
    pub fn since(&self, time: Time) -> EntryCount {
        let count = |times: &[Time]| (times.len() - times.partition_point(|&it| it < time)) as u64;
        EntryCount { entries: count(&self.all), self_loops: count(&self.self_loops) }
    }

    /// A time with one entry, which is no self-loop, is only its distance. Any other is a zero, its distance and its
    /// two counts.
    pub(super) fn write(&mut self, file: &mut FileWriter) -> Result<(), StoreError> {
        self.all.sort_unstable();
        self.self_loops.sort_unstable();
        let (mut groups, mut loops) =
            (self.all.chunk_by(Time::eq).peekable(), &self.self_loops[..]);
        let (mut before, mut page, mut number) = (EntryCount::default(), Vec::new(), 0);
        while let Some(&&[mut last, ..]) = groups.peek() {
            page.clear();
            [last as u64, before.entries, before.self_loops]
                .iter()
                .for_each(|&it| put_varint(it, &mut page));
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
            close_page(&mut page, file.salt.0, number);
            file.write(&page)?;
            number += 1;
        }
        Ok(())
    }
}

pub(super) struct Tally {
    file: FileEntry,
    last: Mutex<Option<Answer>>,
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
    pub fn new(file: FileEntry) -> Self {
        Self { file, last: Mutex::default() }
    }

    /// Counts the entries before a time, if that needs no read. Otherwise it fails with the nearest count that it knows.
    pub fn before(&self, time: Time) -> Result<EntryCount, EntryCount> {
        let last = self.last.lock();
        let last = last.as_ref().filter(|it| is_intact(&it.page, self.file.salt, it.number));
        let last = last.ok_or(EntryCount::default())?;
        match find(&last.page, time) {
            Found::Here(count) => Ok(count),
            _ if time == last.time => Ok(last.count),
            Found::Later(count) => Err(count),
            Found::Earlier => Err(last.count),
        }
    }

    /// Reads what it takes to count the entries before a time.
    pub fn prepare(&self, dir: &Path, time: Time) -> Result<(), StoreError> {
        if self.before(time).is_ok() {
            return Ok(());
        }
        let (file, path) = (self.file.open(dir)?, dir.join(&self.file.name));
        let mut pages = 0..(self.file.bytes / PAGE_BYTES as u64) as u32;
        let mut next = self.last.lock().as_ref().map(|it| it.number + 1);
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
            match find(&page, time) {
                Found::Earlier => pages.end = at,
                Found::Here(found) => (count, pages) = (found, 0..0),
                Found::Later(least) => (count, pages.start) = (least, at + 1),
            }
            answer = Some(Answer { time, count, number: at, page });
        }
        *self.last.lock() = answer;
        Ok(())
    }
}

fn find(page: &[u8], time: Time) -> Found {
    let mut bytes = &page[..PAGE_BYTES - size_of::<u64>()];
    let mut take = || take_varint(&mut bytes);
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
