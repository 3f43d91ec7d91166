//! The keys of recent writes. A writer gives each write a key, and a write whose key is here is not
//! applied again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, Position};

use crate::old::catalog::{Digest, Refusal, Time};

/// How long a key is kept: the hour that writers are promised, and five minutes more.
const LIFETIME: Duration = Duration::from_secs(65 * 60);
/// A key that is younger than this still has its hour, so it need not be prolonged.
const YOUNG: Duration = Duration::from_secs(5 * 60);
const MAX_PROLONGED: usize = 16_384;

/// The number of bytes of a key's digest that are kept. At 20,000 writes a second, two keys in the
/// table collide about once in 10^9 years.
const KEY_BYTES: usize = 12;
/// The number of bytes of a write's content digest that are kept. They only detect a key reused for
/// a different write.
const CONTENTS_BYTES: usize = 4;

/// Each slot of a segment's hash table is a `u32`. This many low bits hold a record's number plus one,
/// and the others hold a *tag*, which is a few bits of the key's hash.
const NUMBER_BITS: u32 = 21;
/// A segment is sealed when it has this many keys, even if no snapshot has been taken.
const MAX_SEGMENT_KEYS: usize = 3 << (NUMBER_BITS - 2);
const MIN_SLOTS: usize = 64;

/// What is remembered of a committed write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    pub epoch: Epoch,
    pub position: Position,
    pub clock: Option<shoal_types::Time>,
}

/// What the table holds for one key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Known {
    /// The shortened digest of the write's contents.
    pub contents: [u8; CONTENTS_BYTES],
    pub write: Remembered,
    /// When the write was committed, or its key was last prolonged.
    pub since: Time,
}

/// The keys of writes that were committed one after another, and so have consecutive *positions* in the
/// order of all writes. `B` is `Vec<u8>` while the segment is open, and `Bytes` once it is sealed.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(bound = "B: Default")]
pub struct Segment<B> {
    /// The position of the first write.
    pub first: Position,
    /// Whether each record ends with the graph's clock.
    pub has_clocks: bool,
    /// A record for each write, with the shortened digests of its key and its contents.
    #[serde(skip)]
    pub records: B,
    /// A hash table with linear probing, whose size is a power of two.
    #[serde(skip)]
    pub slots: B,
    /// Three `u64`s for each epoch: the index of its first record, the epoch's number, and its catalog
    /// time.
    #[serde(skip)]
    pub epochs: B,
}

/// The table of write keys. Serializing it leaves out the segments' bytes, which are saved separately
/// by way of `Keys::seal`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keys {
    /// Oldest first.
    pub sealed: VecDeque<Segment<Bytes>>,
    #[serde(skip)]
    pub open: Segment<Vec<u8>>,
    /// By the digest of their key. A snapshot has these at its end, and only from format version 10 on.
    #[serde(skip)]
    pub prolonged: BTreeMap<[u8; 16], Known>,
    /// What the last entry has added.
    #[serde(skip)]
    pub added: Vec<(Digest, Digest, Remembered)>,
}

impl Keys {
    /// Where the write with this key was committed, if there was one within `LIFETIME`. It fails if
    /// that write had other contents.
    pub fn recall(
        &self,
        key: Digest,
        contents: Digest,
        now: Time,
    ) -> Result<Option<Remembered>, Refusal> {
        match self.find(key, now) {
            Some(known) if known.contents != contents.0[..CONTENTS_BYTES] => {
                Err(Refusal::KeyReused)
            }
            known => Ok(known.map(|known| known.write)),
        }
    }

    /// Keeps a key for at least another hour, unless too many are being kept. Returns whether a write
    /// with that key has been committed.
    pub fn prolong(&mut self, key: Digest, now: Time) -> bool {
        let Some(known) = self.find(key, now) else { return false };
        if now.since(known.since) > YOUNG {
            self.prolonged.retain(|other, it| *other != key.0 && now.since(it.since) <= LIFETIME);
            if self.prolonged.len() < MAX_PROLONGED {
                self.prolonged.insert(key.0, Known { since: now, ..known });
            }
        }
        true
    }

    fn find(&self, key: Digest, now: Time) -> Option<Known> {
        // Searching a segment begins with a CPU cache miss. Touching them all first lets those misses
        // overlap.
        let touch = |segment: &Segment<Bytes>| segment.slot(hash(&key.0).0);
        std::hint::black_box(self.sealed.iter().map(touch).fold(0, |all, slot| all | slot));

        let older = || self.sealed.iter().rev().find_map(|segment| segment.find(key));
        let is_alive = |known: &Known| now.since(known.since) <= LIFETIME;
        let prolonged = self.prolonged.get(&key.0).copied().filter(is_alive);
        prolonged.or_else(|| self.open.find(key).or_else(older).filter(is_alive))
    }

    /// Adds a write, whose position must follow that of the last one.
    pub fn remember(&mut self, key: Digest, contents: Digest, write: Remembered, now: Time) {
        self.added.push((key, contents, write));
        self.open.push(key, contents, write, now);
        if self.open.len() == MAX_SEGMENT_KEYS {
            self.seal();
        }
    }

    pub fn expire(&mut self, now: Time) {
        while self.sealed.front().is_some_and(|oldest| now.since(oldest.last_time()) > LIFETIME) {
            self.sealed.pop_front();
        }
    }

    /// Seals the open segment, and gives the bytes of all segments without copying them.
    pub fn seal(&mut self) -> Vec<Bytes> {
        let Segment { first, has_clocks, records, slots, epochs } = std::mem::take(&mut self.open);
        if !records.is_empty() {
            let [records, slots, epochs] =
                [records, slots, epochs].map(|bytes| Bytes::from(bytes.into_boxed_slice()));
            self.sealed.push_back(Segment { first, has_clocks, records, slots, epochs });
        }
        let parts = self.sealed.iter().flat_map(|it| [&it.records, &it.slots, &it.epochs]);
        parts.cloned().collect()
    }

    /// Gives a deserialized table the bytes that `Keys::seal` gave. `None` if there are too few.
    pub fn attach(&mut self, parts: &mut impl Iterator<Item = Bytes>) -> Option<()> {
        for it in &mut self.sealed {
            (it.records, it.slots, it.epochs) = (parts.next()?, parts.next()?, parts.next()?);
        }
        Some(())
    }
}

/// Returns the slot at which the search for a key starts, and a few more bits that the slot stores as a
/// tag. A digest's bytes are already a good hash.
fn hash(key: &[u8]) -> (usize, u32) {
    let words = key.as_chunks::<4>().0;
    (u32::from_le_bytes(words[0]) as usize, u32::from_le_bytes(words[1]) >> NUMBER_BITS)
}

impl<B: AsRef<[u8]>> Segment<B> {
    fn record_bytes(&self) -> usize {
        KEY_BYTES
            + CONTENTS_BYTES
            + if self.has_clocks { size_of::<shoal_types::Time>() } else { 0 }
    }

    fn len(&self) -> usize {
        self.records.as_ref().len() / self.record_bytes()
    }

    fn record(&self, number: usize) -> Option<&[u8]> {
        self.records.as_ref().chunks_exact(self.record_bytes()).nth(number)
    }

    fn slot_count(&self) -> usize {
        self.slots.as_ref().len() / size_of::<u32>()
    }

    /// The slot at this place, which wraps around. Zero is an empty slot.
    fn slot(&self, place: usize) -> u32 {
        let slots = self.slots.as_ref().as_chunks().0;
        slots.get(place & slots.len().wrapping_sub(1)).map_or(0, |slot| u32::from_le_bytes(*slot))
    }

    fn epochs(&self) -> &[[[u8; 8]; 3]] {
        self.epochs.as_ref().as_chunks::<8>().0.as_chunks().0
    }

    fn last_time(&self) -> Time {
        Time(self.epochs().last().map_or(0, |[_, _, at]| u64::from_le_bytes(*at)))
    }

    /// Finds the latest write with this key.
    fn find(&self, key: Digest) -> Option<Known> {
        let (home, tag) = hash(&key.0);
        let slots = (home..home + self.slot_count()).map(|place| self.slot(place));
        let number = slots
            .take_while(|&slot| slot != 0)
            .filter(|slot| slot >> NUMBER_BITS == tag)
            .map(|slot| (slot as usize % (1 << NUMBER_BITS)).wrapping_sub(1))
            .filter(|&number| {
                self.record(number).is_some_and(|it| it[..KEY_BYTES] == key.0[..KEY_BYTES])
            })
            .max()?;
        let (contents, clock) = self.record(number)?[KEY_BYTES..].split_first_chunk()?;
        let later = self.epochs().partition_point(|it| u64::from_le_bytes(it[0]) <= number as u64);
        let [_, epoch, at] = self.epochs()[later.checked_sub(1)?].map(u64::from_le_bytes);
        let write = Remembered {
            epoch: Epoch(epoch),
            position: Position(self.first.0 + number as u64),
            clock: clock.try_into().ok().map(shoal_types::Time::from_le_bytes),
        };
        Some(Known { contents: *contents, write, since: Time(at) })
    }
}

impl Segment<Vec<u8>> {
    fn push(&mut self, key: Digest, contents: Digest, write: Remembered, now: Time) {
        if self.records.is_empty() {
            (self.first, self.has_clocks) = (write.position, write.clock.is_some());
        }
        let number = self.len();
        assert_eq!(self.first.0 + number as u64, write.position.0, "positions are consecutive");
        self.records.extend(&key.0[..KEY_BYTES]);
        self.records.extend(&contents.0[..CONTENTS_BYTES]);
        self.records.extend(write.clock.into_iter().flat_map(shoal_types::Time::to_le_bytes));
        if self.epochs().last().is_none_or(|it| u64::from_le_bytes(it[1]) != write.epoch.0) {
            self.epochs
                .extend([number as u64, write.epoch.0, now.0].map(u64::to_le_bytes).as_flattened());
        }
        // The index is at most three quarters full.
        if 4 * self.len() > 3 * self.slot_count() {
            self.slots = vec![0; size_of::<u32>() * MIN_SLOTS.max(2 * self.slot_count())];
            (0..number).for_each(|earlier| self.index(earlier));
        }
        self.index(number);
    }

    fn index(&mut self, number: usize) {
        let (mut place, tag) = hash(&self.records[number * self.record_bytes()..]);
        while self.slot(place) != 0 {
            place += 1;
        }
        let place = place & (self.slot_count() - 1);
        self.slots.as_chunks_mut().0[place] =
            (tag << NUMBER_BITS | (number as u32 + 1)).to_le_bytes();
    }
}
