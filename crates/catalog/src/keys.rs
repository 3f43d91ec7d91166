//! The keys of recent writes. A writer gives each write a key, and a write whose key is here is not
//! applied again.
//!
//! At 20,000 writes a second the table holds 78 million keys, so it is built like a small
//! log-structured store. New keys are appended to an open segment, which has its own hash index. A Raft
//! snapshot seals that segment, and a sealed segment never changes: its bytes are written to disk once,
//! and it is dropped whole when its last key has expired. No step takes time in proportion to the whole
//! table.
//!
//! Members take snapshots at different moments, so their segments differ. No answer depends on that.
//!
//! A writer may go on sending a committed write to servers that have no room to read it. Its key is then
//! *prolonged*: it is copied to a small table of its own, in which its time starts again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use shoal_types::{Epoch, Position};

use crate::{Digest, Refusal, Time};

/// How long a key is kept: the hour that writers are promised, and five minutes more.
pub const LIFETIME: Duration = Duration::from_secs(65 * 60);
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
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Remembered {
    pub epoch: Epoch,
    pub position: Position,
    pub clock: Option<shoal_types::Time>,
}
shoal_wire::message! { Remembered { 1: epoch, 2: position, 3: clock } }

/// A committed write's key, as a backup holds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    /// The shortened digests of the key and of the write's contents.
    digests: [u8; KEY_BYTES + CONTENTS_BYTES],
    write: Remembered,
    /// When the write was committed.
    pub at: Time,
}
shoal_wire::message! { Key { 1: digests, 2: write, 3: at } }

impl Key {
    /// The epoch of its write.
    pub fn epoch(&self) -> Epoch {
        self.write.epoch
    }

    /// The place of its write in the order of all.
    pub fn position(&self) -> Position {
        self.write.position
    }

    pub(crate) fn is_timed(&self) -> bool {
        self.write.clock.is_some()
    }
}

/// What the table holds for one key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Known {
    /// The shortened digest of the write's contents.
    contents: [u8; CONTENTS_BYTES],
    write: Remembered,
    /// When the write was committed, or its key was last prolonged.
    since: Time,
}
shoal_wire::message! { Known { 1: contents, 2: write, 3: since } }

/// The keys of writes that were committed one after another, and so have consecutive *positions* in the
/// order of all writes. `B` is `Vec<u8>` while the segment is open, and `Bytes` once it is sealed.
#[derive(Clone, Default)]
struct Segment<B> {
    /// The position of the first write.
    first: Position,
    /// Whether each record ends with the graph's clock.
    has_clocks: bool,
    /// A record for each write, with the shortened digests of its key and its contents.
    records: B,
    /// A hash table with linear probing, whose size is a power of two.
    slots: B,
    /// Three `u64`s for each epoch: the index of its first record, the epoch's number, and its catalog
    /// time.
    epochs: B,
}
shoal_wire::message! { Segment<B> where [B: Default] { 1: first, 2: has_clocks; records, slots, epochs } }

/// The table of write keys. Encoding it leaves out the segments' bytes, which are saved separately
/// by way of [`Keys::seal`].
#[derive(Clone, Default)]
pub(crate) struct Keys {
    /// Oldest first.
    sealed: VecDeque<Segment<Bytes>>,
    open: Segment<Vec<u8>>,
    /// By the digest of their key.
    pub prolonged: BTreeMap<[u8; 16], Known>,
}
shoal_wire::message! { Keys { 1: sealed, 2: prolonged; open } }

impl Keys {
    /// Where the write with this key was committed, if there was one within [`LIFETIME`]. It fails if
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
        self.open.push(key, contents, write, now);
        if self.open.len() == MAX_SEGMENT_KEYS {
            self.seal();
        }
    }

    /// The keys that the table has of the writes from `first` to `last`, in order.
    pub fn between(&self, first: Position, last: Position) -> Vec<Key> {
        let sealed = self.sealed.iter().flat_map(|it| it.between(first, last));
        sealed.chain(self.open.between(first, last)).collect()
    }

    /// Adds a key from a backup, whose position must be after that of the last one. Its time starts again.
    pub fn restore(&mut self, key: &Key, now: Time) {
        if self.open.first.0 + self.open.len() as u64 != key.position().0 {
            self.seal();
        }
        let mut contents = key.digests;
        contents.rotate_left(KEY_BYTES);
        self.remember(Digest(key.digests), Digest(contents), key.write, now);
    }

    /// Ends that, and adds the keys that were [prolonged](Self::prolonged_at).
    pub fn finish_restoring(
        &mut self,
        prolonged: impl Iterator<Item = ([u8; 16], Known)>,
        now: Time,
    ) {
        self.seal();
        self.prolonged = prolonged.map(|(key, it)| (key, Known { since: now, ..it })).collect();
    }

    /// The prolonged keys that have not expired, ascending. A backup gets all others from [`Keys::between`].
    pub fn prolonged_at(&self, now: Time) -> impl Iterator<Item = (&[u8; 16], &Known)> {
        let Self { sealed: _, open: _, prolonged } = self;
        prolonged.iter().filter(move |(_, it)| now.since(it.since) <= LIFETIME)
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

    /// Gives a decoded table the bytes that [`Keys::seal`] gave. `None` if there are too few.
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
        self.known(number)
    }

    fn between(&self, first: Position, last: Position) -> impl Iterator<Item = Key> {
        let [start, end] =
            [first.0, last.0.saturating_add(1)].map(|it| it.saturating_sub(self.first.0) as usize);
        (start..end.min(self.len())).filter_map(|number| {
            let Known { write, since, .. } = self.known(number)?;
            Some(Key { digests: *self.record(number)?.first_chunk()?, write, at: since })
        })
    }

    fn known(&self, number: usize) -> Option<Known> {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(number: u64) -> Digest {
        Digest::of(&number.to_le_bytes())
    }

    fn write(number: u64) -> Remembered {
        Remembered { epoch: Epoch(number / 500), position: Position(number), clock: None }
    }

    /// The table once refused every write after its first 4,000,000 keys.
    #[test]
    fn millions_of_keys_are_kept_in_a_few_bytes_each_and_saved_once() {
        const KEYS: u64 = 4_200_000;
        let (mut keys, now) = (Keys::default(), Time(0));
        (0..KEYS).for_each(|n| keys.remember(digest(n), digest(!n), write(n), now));
        let before = keys.seal();
        assert!(before.iter().map(Bytes::len).sum::<usize>() < 24 * KEYS as usize);
        for n in (0..KEYS).step_by(997) {
            assert_eq!(keys.recall(digest(n), digest(!n), now), Ok(Some(write(n))));
            assert_eq!(keys.recall(digest(n), digest(n), now), Err(Refusal::KeyReused));
            assert_eq!(keys.recall(digest(KEYS + n), digest(n), now), Ok(None));
        }
        keys.remember(digest(KEYS), digest(0), write(KEYS), now);
        assert!(before.iter().zip(keys.seal()).all(|(old, new)| old.as_ptr() == new.as_ptr()));
    }

    #[test]
    fn a_key_expires_at_the_same_time_wherever_the_segments_end() {
        for seal_every in [1, 7, u64::MAX] {
            let mut keys = Keys::default();
            let time = |n: u64| Time(0).after(Duration::from_secs(60 * n));
            let timed = |n| Remembered { epoch: Epoch(n), clock: Some(-(n as i64)), ..write(n) };
            for n in 1..300 {
                // Each key is used again once it has expired.
                keys.expire(time(n));
                assert_eq!(keys.recall(digest(n % 66), digest(n), time(n)), Ok(None));
                keys.remember(digest(n % 66), digest(n), timed(n), time(n));
                let oldest = n.saturating_sub(65).max(1);
                let recalled = keys.recall(digest(oldest % 66), digest(oldest), time(n));
                assert_eq!(recalled, Ok(Some(timed(oldest))));
                if n % seal_every == 0 {
                    keys.seal();
                }
            }
            assert!(keys.sealed.len() <= 66);
        }
    }
}
