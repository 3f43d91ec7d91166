//! When each written entry of a relation without times became known: its *date*.
//!
//! Such a list is in order of commit, and never loses an entry. As of a time it has its *undated* entries, which are
//! its first ones, and then those that were known by that time, in order of date. This table holds that order. A date
//! that is later than the clock is in the relation's [waitlist](crate::time::waitlist) until the clock reaches it, so each
//! list's dates only grow at their end.

use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use imbl::OrdMap;
use zerocopy::{FromBytes, IntoBytes};

use crate::price::Cost;
use crate::time::waitlist::{self, Item, Role, Waitlist};
use crate::{Epoch, Handle, Time};

/// The most dates in a block. Adding a date copies its block.
const BLOCK: usize = 64;

/// An entry's place in the order of time.
#[derive(Clone, Copy, Hash)]
pub(crate) struct Date {
    pub time: Time,
    /// The epoch that added it to the table.
    pub epoch: Epoch,
    /// The entry's position in its list.
    pub position: u64,
}
shoal_wire::message! { Date { 1: time, 2: epoch, 3: position } }

impl Date {
    /// What comes before a list's first date, and says how many undated entries it has.
    pub fn head(undated: u64, epoch: Epoch) -> Self {
        Self { time: Time::MIN, epoch, position: undated }
    }
}

/// Some dates in order, each with the slot of its list.
pub(crate) type NewDates = Vec<(u32, Date)>;

/// An entry that an epoch commits.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub slot: u32,
    pub neighbor: Handle,
    pub time: Time,
    /// Its position, or `None` if the relation merges it with an earlier entry.
    pub position: Option<u64>,
}

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct Dates {
    /// For each slot that has any, a [head](Date::head) and then its dates, in numbered blocks.
    blocks: OrdMap<(u32, u32), Arc<[Date]>>,
    count: u64,
    /// The first epoch that has any.
    pub since: Option<Epoch>,
    /// The digests of the blocks, combined by XOR.
    checksum: u64,
}

impl Dates {
    /// The bytes of an item in the waitlist, which are its entry's neighbor and position.
    pub const ITEM_WIDTH: usize = size_of::<[u64; 2]>();
    /// The memory that a block takes besides its dates.
    const BLOCK_BYTES: u64 = 64;
    /// The most that an entry costs here, which is as the first of its list.
    pub const COST: Cost = Cost::new(Self::BLOCK_BYTES + 6 * size_of::<Date>() as u64, 160, 96);

    /// Works out what an epoch with these `new` entries changes here and in the relation's waitlist. The epoch
    /// before it has the clock `before`.
    pub fn sort_out(
        &self,
        waiting: &Waitlist,
        new: &[Entry],
        (epoch, clock): (Epoch, Time),
        before: Time,
    ) -> (NewDates, waitlist::Changes) {
        let (mut dates, mut changes) = (NewDates::new(), waitlist::Changes::default());
        // A repeat brings its edge forward, if that is known only from a later time.
        let repeating = new.iter().filter(|it| it.position.is_none()).map(|it| it.slot);
        let repeating = HashSet::from_iter(repeating);
        let mut earliest = HashMap::default();
        for &slot in &repeating {
            for (key, item) in waiting.of_slot(slot, (epoch, before), Time::MAX) {
                let entry = Entry::of(item);
                earliest.insert((slot, entry.neighbor), (entry, Some(key)));
            }
        }
        let mut all = Vec::from_iter(waiting.due(before..=clock).map(Entry::of));
        let mut begun = HashSet::default();
        for &entry in new.iter().filter(|it| it.time > Time::MIN) {
            let edge = (entry.slot, entry.neighbor);
            if let Some(position) = entry.position {
                if self.get(entry.slot, 0).is_none() && begun.insert(entry.slot) {
                    dates.push((entry.slot, Date::head(position, epoch)));
                }
                earliest.extend(repeating.contains(&entry.slot).then_some((edge, (entry, None))));
                all.push(entry);
            } else if let Some((first, key)) = earliest.get_mut(&edge)
                && entry.time < first.time
            {
                first.time = entry.time;
                changes.withdrawn.extend(key.take());
                all.push(*first);
            }
        }
        all.retain(|it| {
            earliest.get(&(it.slot, it.neighbor)).is_none_or(|(first, _)| first.time == it.time)
        });
        all.sort_by_key(|it| it.time);
        for Entry { slot, neighbor, time, position } in all {
            let position = position.expect("a repeat has taken that of its edge");
            if time <= clock {
                dates.push((slot, Date { time, epoch, position }));
            } else {
                changes.items.push(Entry::item(slot, time, neighbor, position));
            }
        }
        dates.sort_by_key(|it| it.0);
        (dates, changes)
    }

    pub fn extend(&mut self, new: &[(u32, Date)]) {
        self.since = new.iter().map(|it| it.1.epoch).chain(self.since).min();
        for mut new in new.chunk_by(|a, b| a.0 == b.0) {
            while let Some(&(slot, _)) = new.first() {
                let key = (slot, (self.len(slot) / BLOCK as u64) as u32);
                let old = self.blocks.get(&key).map_or(&[][..], |it| it);
                let added;
                (added, new) = new.split_at(new.len().min(BLOCK - old.len()));
                let block = old.iter().copied().chain(added.iter().map(|it| it.1)).collect();
                self.count += added.len() as u64;
                self.checksum ^= digest((&key, &block));
                self.checksum ^= self.blocks.insert(key, block).map_or(0, |it| digest((&key, &it)));
            }
        }
    }

    /// A slot's list as of a time, at an epoch with this clock. It is `None` if no entry has a date.
    pub fn as_of<'a>(
        &'a self,
        (waiting, found): (&Waitlist, &mut FoundAhead),
        slot: u32,
        (epoch, clock): (Epoch, Time),
        until: Time,
    ) -> Option<Known<'a>> {
        let undated = self.get(slot, 0).filter(|head| head.epoch <= epoch)?.position;
        let (mut dated, mut end) = (0, self.len(slot));
        while dated + 1 < end {
            let middle = dated.midpoint(end);
            match self.get(slot, middle).is_some_and(|it| it.time <= until && it.epoch <= epoch) {
                true => dated = middle,
                false => end = middle,
            }
        }
        let ahead = (clock < until && waiting.may_have(slot, clock)).then(|| {
            let all = || waiting.of_slot(slot, (epoch, clock), Time::MAX).map(|it| Entry::of(it.1));
            found.entry(slot).or_insert_with(|| all().collect()).clone()
        });
        let waiting =
            ahead.as_ref().map_or(0, |all| all.partition_point(|it| it.time <= until) as u64);
        Some(Known { dates: self, slot, undated, dated, waiting, ahead })
    }

    fn len(&self, slot: u32) -> u64 {
        let last = self.blocks.get_prev(&(slot, u32::MAX)).filter(|(key, _)| key.0 == slot);
        last.map_or(0, |(key, block)| (key.1 as usize * BLOCK + block.len()) as u64)
    }

    fn get(&self, slot: u32, at: u64) -> Option<Date> {
        let block = self.blocks.get(&(slot, (at / BLOCK as u64) as u32))?;
        block.get(at as usize % BLOCK).copied()
    }

    /// What makes this of an empty table, in pieces of bounded size.
    pub fn pieces(&self) -> impl Iterator<Item = NewDates> {
        const ITEMS: usize = 1 << 14;
        let blocks = self.blocks.iter();
        let mut all = blocks.flat_map(|(key, block)| block.iter().map(|&it| (key.0, it))).fuse();
        let next = move || NewDates::from_iter(all.by_ref().take(ITEMS));
        std::iter::repeat_with(next).take_while(|piece| !piece.is_empty())
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.blocks.iter().map(digest).fold(0, |sum, it| sum ^ it) == self.checksum
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        self.blocks.len() as u64 * Self::BLOCK_BYTES + self.count * size_of::<Date>() as u64
    }
}

fn digest(block: (&(u32, u32), &Arc<[Date]>)) -> u64 {
    FixedState::default().hash_one(block)
}

impl Entry {
    /// An entry as the waitlist holds it.
    pub fn item(slot: u32, time: Time, neighbor: Handle, position: u64) -> Item {
        let bytes = [neighbor.0, position].as_bytes().to_vec().into();
        Item { slot, time, given: None, role: Role::Plain, bytes }
    }

    /// The same items, without the neighbors of the entries that `are_erased`, if that changes any. Each gets a number that
    /// no node and no other entry of its list has, so that it is taken for no repeat.
    pub fn blanked(
        old: &waitlist::Changes,
        are_erased: impl Fn(u32, Handle) -> bool,
    ) -> Option<waitlist::Changes> {
        let blank = |item: &Item| {
            let Self { slot, neighbor, time, position } = Self::of(item);
            let (position, other) = (position?, Handle(u64::MAX - position?));
            (neighbor != other && are_erased(slot, neighbor))
                .then(|| Self::item(slot, time, other, position))
        };
        let mut new = old.items.iter().any(|it| blank(it).is_some()).then(|| old.clone())?;
        for item in &mut new.items {
            blank(item).inspect(|it| item.bytes = it.bytes.clone());
        }
        Some(new)
    }

    fn of(item: &Item) -> Self {
        let [neighbor, position] = <[u64; 2]>::read_from_bytes(&item.bytes).expect("it fits");
        let (neighbor, position) = (Handle(neighbor), Some(position));
        Self { slot: item.slot, neighbor, time: item.time, position }
    }
}

/// The waiting entries of the lists that one read has met, by slot. All subgraphs that reach a hub share them.
pub(crate) type FoundAhead = HashMap<u32, Rc<[Entry]>>;

/// The entries of one list that were known by some time.
pub(crate) struct Known<'a> {
    dates: &'a Dates,
    slot: u32,
    pub undated: u64,
    dated: u64,
    /// How many of those that are `ahead` it has.
    waiting: u64,
    ahead: Option<Rc<[Entry]>>,
}

impl Known<'_> {
    pub fn len(&self) -> u64 {
        self.undated + self.dated + self.waiting
    }

    /// The position in the list of the entry with this number, and its date or else [`Time::MIN`].
    pub fn entry(&self, number: u64) -> (u64, Time) {
        let Some(at) = number.checked_sub(self.undated) else { return (number, Time::MIN) };
        let found = match at.checked_sub(self.dated) {
            None => self.dates.get(self.slot, at + 1).map(|it| (it.position, it.time)),
            Some(at) => self
                .ahead
                .as_ref()
                .and_then(|all| all.get(at as usize))
                .and_then(|it| Some((it.position?, it.time))),
        };
        found.expect("the number is below the length")
    }
}
