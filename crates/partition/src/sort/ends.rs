//! The records in which the ends of edges are sent to their shards.
//!
//! A frame holds some ends column by column. Each column has its least value, and then every value less that, in as
//! few bytes as the greatest needs. So ids below four billion take four bytes, as do the milliseconds of a month.

use shoal_types::{Time, mix};

use crate::Result;
use crate::packed::Width;
use crate::task::{Output, Set, Task};

/// A frame has at most this many ends, and at least this many unless it is the last.
const FRAME_ENDS: [usize; 2] = [4096, 64];

/// One end of an edge.
#[derive(Clone, Copy)]
pub(super) struct End {
    pub id: i64,
    pub other: i64,
    pub is_dst: bool,
    /// When the edge became known, or zero if it has no time.
    pub time: Time,
    /// Some bits of its name's [mark](crate::source::Names::mark), or zero if there is nothing to compare.
    pub mark: u32,
}

/// Sends ends to their shards.
pub(super) struct EndWriter {
    file: Output,
    /// How many of the columns are in use.
    columns: usize,
    frame_words: usize,
    /// For each shard, the words of the ends that are not yet in a frame.
    waiting: Vec<Vec<u64>>,
    frame: Vec<u8>,
    /// How many ends each shard has been sent.
    sent: Vec<u64>,
}

impl EndWriter {
    /// It has a buffer for each of so many `shards`.
    pub fn new(
        task: &Task<'_>,
        (set, shards): (Set, usize),
        has_times: bool,
        has_marks: bool,
    ) -> Self {
        let (all, columns) =
            (task.job.shards.count(), if has_marks { 4 } else { 2 + usize::from(has_times) });
        let ends = task.buffer_bytes / 2 / shards / (columns * size_of::<u64>());
        let frame_words = ends.clamp(FRAME_ENDS[1], FRAME_ENDS[0]) * columns;
        Self {
            file: task.create(set, all),
            columns,
            frame_words,
            waiting: vec![Vec::new(); all],
            frame: Vec::new(),
            sent: vec![0; all],
        }
    }

    /// Neither id may be negative.
    #[inline]
    pub fn push(&mut self, shard: usize, End { id, other, is_dst, time, mark }: End) {
        let waiting = &mut self.waiting[shard];
        if waiting.capacity() == 0 {
            waiting.reserve_exact(self.frame_words + 4);
        }
        let end = waiting.len() + self.columns;
        waiting.extend([
            id as u64,
            (other as u64) << 1 | u64::from(is_dst),
            (time ^ Time::MIN) as u64,
            mark.into(),
        ]);
        waiting.truncate(end);
        if end == self.frame_words {
            self.flush(shard);
        }
    }

    #[cold]
    fn flush(&mut self, shard: usize) {
        let Self { file, columns, waiting, frame, sent, .. } = self;
        let (words, columns) = (&mut waiting[shard], *columns);
        let span = |values: &mut dyn Iterator<Item = u64>| {
            let (least, most) =
                values.fold((u64::MAX, 0), |(least, most), it| (least.min(it), most.max(it)));
            (least, if least == most { 0 } else { Width::up_to(most - least).bytes() })
        };
        // The hashes of one shard's ids begin alike, and so are shorter than ids that are spread over all 63 bits.
        let is_hashed = span(&mut words.iter().step_by(columns).map(|&it| mix(it))).1
            < span(&mut words.iter().step_by(columns).copied()).1;
        words.iter_mut().step_by(columns).filter(|_| is_hashed).for_each(|it| *it = mix(*it));
        sent[shard] += (words.len() / columns) as u64;
        frame.clear();
        frame.extend(((words.len() / columns) as u16).to_le_bytes());
        frame.push(is_hashed.into());
        for column in 0..columns {
            let values = || words[column..].iter().step_by(columns).copied();
            let (least, bytes) = span(&mut values());
            frame.extend(least.to_le_bytes());
            frame.push(bytes as u8);
            if bytes > 0 {
                frame.extend(Width::of_bytes(bytes).pack(values().map(|it| it - least)));
            }
        }
        file.put_whole(shard, frame);
        words.clear();
    }

    /// Returns how many ends each shard was sent.
    pub fn finish(mut self) -> Result<Vec<u64>> {
        for shard in 0..self.waiting.len() {
            if !self.waiting[shard].is_empty() {
                self.flush(shard);
            }
        }
        self.file.finish().map(|()| self.sent)
    }
}

/// The ends of one frame.
#[derive(Default)]
pub(super) struct Ends {
    pub ids: Vec<i64>,
    columns: [Vec<u64>; 4],
}

impl Ends {
    /// Replaces them with those of a frame.
    pub fn read(&mut self, frame: &[u8]) {
        let ([low, high, is_hashed], mut rest) =
            frame.split_first_chunk().expect("a frame has a head");
        let ends = usize::from(u16::from_le_bytes([*low, *high]));
        for column in &mut self.columns {
            column.clear();
            let Some((&[least @ .., bytes], values)) = rest.split_first_chunk::<9>() else {
                column.resize(ends, 0);
                continue;
            };
            let (least, bytes) = (u64::from_le_bytes(least), usize::from(bytes));
            match bytes {
                0 => column.resize(ends, least),
                _ => column
                    .extend(Width::of_bytes(bytes).numbers(values).take(ends).map(|it| it + least)),
            }
            rest = &values[ends * bytes..];
        }
        self.ids.clear();
        self.ids.extend(
            self.columns[0].iter().map(|&it| if *is_hashed == 1 { unmix(it) } else { it } as i64),
        );
    }

    /// Its time means nothing if the edges have none.
    #[inline]
    pub fn get(&self, at: usize) -> End {
        let [_, other, time, mark] = self.columns.each_ref().map(|it| it[at]);
        let (other, is_dst) = ((other >> 1) as i64, other & 1 == 1);
        End { id: self.ids[at], other, is_dst, time: time as Time ^ Time::MIN, mark: mark as u32 }
    }
}

/// The inverse of [`mix`].
fn unmix(mut x: u64) -> u64 {
    x = (x ^ x >> 31 ^ x >> 62).wrapping_mul(0x3196_42b2_d24d_8ec3);
    x = (x ^ x >> 27 ^ x >> 54).wrapping_mul(0x96de_1b17_3f11_9089);
    x ^ x >> 30 ^ x >> 60
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hash_leads_back_to_its_id() {
        for id in (0..1000).map(mix).chain([1, u64::MAX]) {
            assert_eq!(unmix(mix(id)), id);
        }
    }
}
