//! A table of lives that takes no more bytes than its numbers need, and has no room to spare.
//!
//! The lives lie one after another, grouped into *buckets* by a hash of their ids. Each of their four numbers is stored as
//! its distance from the least in the table, in as few bytes as the greatest needs. Only `active` may change.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::fast::RandomState;
use xxhash_rust::xxh3::xxh3_64;
use zerocopy::IntoBytes;

use super::life::Life;
use crate::machine::prefetch;
use crate::{Epoch, Handle, NodeId, Time, mix};

/// A bucket has this many lives on average.
const MEAN_LIVES: usize = 3;

/// Nobody can choose ids that share a bucket without it.
static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::default().hash_one(0));

/// Where one of a life's numbers is.
#[derive(Clone, Copy, Default)]
struct Column {
    least: u64,
    mask: u64,
    offset: usize,
}

#[derive(Default)]
pub(super) struct Packed {
    /// The place of each bucket's first life, and then their number. It is empty if there are no lives.
    starts: Box<[u32]>,
    bytes: Box<[u8]>,
    /// The bytes of one life.
    stride: usize,
    columns: [Column; 4],
    seed: u64,
}

fn numbers(life: &Life) -> [u64; 4] {
    [life.id.0 as u64, life.handle.0, life.born.0, life.active as u64]
}

impl Packed {
    /// What a life takes besides its numbers, rounded up.
    pub const BUCKET_BYTES: u64 = size_of::<u32>().div_ceil(MEAN_LIVES) as u64;

    /// So many zeros follow the last life, so that any number can be read as a word.
    pub const PADDING: usize = 8;

    /// The lives of one id must be oldest first.
    pub fn new(lives: &[Life]) -> Self {
        if lives.is_empty() {
            return Self::default();
        }
        let (mut least, mut most) = ([u64::MAX; 4], [0; 4]);
        for numbers in lives.iter().map(numbers) {
            least = std::array::from_fn(|at| least[at].min(numbers[at]));
            most = std::array::from_fn(|at| most[at].max(numbers[at]));
        }
        if (least[3], most[3]) != (Time::MAX as u64, Time::MAX as u64) {
            (least[3], most[3]) = (0, u64::MAX);
        }
        let mut stride = 0;
        let columns = std::array::from_fn(|at| {
            let width = (u64::BITS - (most[at] - least[at]).leading_zeros()).div_ceil(8);
            let (offset, mask) = (stride, u64::MAX.unbounded_shr(u64::BITS - 8 * width));
            stride += width as usize;
            Column { least: least[at], mask, offset }
        });
        let mut packed = Self {
            starts: vec![0; lives.len().div_ceil(MEAN_LIVES) + 1].into(),
            bytes: vec![0; lives.len() * stride + Self::PADDING].into(),
            stride,
            columns,
            seed: *SEED,
        };
        packed.fill(lives);
        packed
    }

    /// A counting sort, which fills each bucket from its end.
    fn fill(&mut self, lives: &[Life]) {
        lives.iter().for_each(|life| self.starts[self.bucket(life.id)] += 1);
        (1..self.starts.len()).for_each(|at| self.starts[at] += self.starts[at - 1]);
        for life in lives.iter().rev() {
            let start = &mut self.starts[self.bucket(life.id)];
            *start -= 1;
            let (place, mut bytes) =
                (*start as usize * self.stride, [0; Life::BYTES + Self::PADDING]);
            for (Column { least, offset, .. }, number) in
                self.columns.into_iter().zip(numbers(life))
            {
                bytes[offset..offset + 8].copy_from_slice(&(number - least).to_le_bytes());
            }
            self.bytes[place..place + self.stride].copy_from_slice(&bytes[..self.stride]);
        }
    }

    pub fn len(&self) -> usize {
        self.starts.last().map_or(0, |&count| count as usize)
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.starts) + self.bytes.len()
    }

    /// The bytes of one life.
    pub fn stride(&self) -> usize {
        self.stride
    }

    /// Gives up its lives, and keeps only where they lie among these bytes.
    pub fn take_bytes(&mut self) -> Box<[u8]> {
        std::mem::take(&mut self.bytes)
    }

    pub fn digest_of_starts(&self) -> u64 {
        xxh3_64(self.starts.as_bytes())
    }

    /// All its lives. Those of one id are oldest first.
    pub fn lives(&self) -> impl Iterator<Item = Life> {
        (0..self.len()).map(|place| self.life(place))
    }

    #[inline(always)]
    pub fn life(&self, place: usize) -> Life {
        self.life_in(&self.bytes, place)
    }

    /// The life at a place in some of the bytes that it [has given up](Packed::take_bytes).
    #[inline(always)]
    pub fn life_in(&self, bytes: &[u8], place: usize) -> Life {
        let [id, handle, born, active] = [0, 1, 2, 3].map(|it| self.number_in(bytes, place, it));
        Life {
            id: NodeId(id as i64),
            handle: Handle(handle),
            born: Epoch(born),
            active: active as Time,
        }
    }

    /// The place of the last life of an id that had begun by an epoch.
    #[inline(always)]
    pub fn find(&self, id: NodeId, epoch: Epoch) -> Option<usize> {
        self.places(id)
            .rfind(|&it| self.number(it, 0) == id.0 as u64 && self.number(it, 2) <= epoch.0)
    }

    /// Changes when a life was last active, which must be before [`Time::MAX`].
    #[inline]
    pub fn set_active(&mut self, place: usize, time: Time) {
        let start = place * self.stride + self.columns[3].offset;
        self.bytes[start..start + 8].copy_from_slice(&time.to_le_bytes());
    }

    /// Prefetches what [`Packed::prefetch_lives`] reads.
    #[inline(always)]
    pub fn prefetch_bucket(&self, id: NodeId) {
        prefetch(self.starts.as_ptr().wrapping_add(self.bucket(id)));
    }

    /// Prefetches what [`Packed::find`] reads.
    #[inline(always)]
    pub fn prefetch_lives(&self, id: NodeId) {
        let Range { start, end } = self.places(id);
        [start, end]
            .iter()
            .for_each(|it| prefetch(self.bytes.as_ptr().wrapping_add(it * self.stride)));
    }

    /// The places at which an id's lives may be.
    #[inline(always)]
    pub fn places(&self, id: NodeId) -> Range<usize> {
        let bucket = self.bucket(id);
        match self.starts.get(bucket..bucket + 2) {
            // Damage to the memory must not lead beyond the last life.
            Some(&[start, end]) => start as usize..self.len().min(end as usize),
            _ => 0..0,
        }
    }

    #[inline(always)]
    fn bucket(&self, id: NodeId) -> usize {
        let buckets = self.starts.len().saturating_sub(1);
        ((u128::from(mix(id.0 as u64 ^ self.seed)) * buckets as u128) >> 64) as usize
    }

    #[inline(always)]
    fn number(&self, place: usize, column: usize) -> u64 {
        self.number_in(&self.bytes, place, column)
    }

    #[inline(always)]
    fn number_in(&self, bytes: &[u8], place: usize, column: usize) -> u64 {
        let Column { least, mask, offset } = self.columns[column];
        let word = bytes.get(place * self.stride + offset..).and_then(<[u8]>::first_chunk);
        (word.map_or(0, |&word| u64::from_le_bytes(word)) & mask).wrapping_add(least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lives_of_any_size_are_found_as_of_each_epoch_and_only_activity_changes() {
        for (bits, active) in [(1, Time::MAX), (9, Time::MIN), (33, -5), (62, Time::MAX), (62, 7)] {
            let life = |at: u64| Life {
                id: NodeId((mix(at % 500) >> 1 >> (63 - bits)) as i64),
                handle: Handle(mix(at) >> 24 >> (62 - bits).min(39)),
                born: Epoch(2 + at),
                active: if at.is_multiple_of(7) { Time::MAX } else { active },
            };
            let mut lives = Vec::from_iter((0..1200).map(life));
            let mut packed = Packed::new(&lives);
            for life in lives.iter_mut().step_by(3).filter(|it| it.active < Time::MAX) {
                life.active = -(life.born.0 as Time);
                packed.set_active(packed.find(life.id, life.born).unwrap(), life.active);
            }
            for (life, epoch) in
                lives.iter().flat_map(|it| [0, 1].map(|by| (it, Epoch(it.born.0 - by))))
            {
                let last = lives.iter().rfind(|it| it.id == life.id && it.born <= epoch);
                let found = packed.find(life.id, epoch).map(|place| numbers(&packed.life(place)));
                assert_eq!(found, last.map(numbers));
            }
            assert!(packed.len() == 1200 && packed.bytes() <= 1200 * 25);
        }
    }
}
