//! Something for each of those lists that have any.
//!
//! A bit for each list says whether it does. A change copies only the path to its list, so readers need no lock.

use std::hash::Hash;
use std::sync::Arc;

const GROUP_LISTS: u32 = u64::BITS;
const PAGE_GROUPS: u32 = 64;
/// A sweep that is not whole goes through one page in this many.
const SWEEPS: usize = 16;

/// What a table has for one list. A clone must be cheap.
pub(crate) trait Stored: Clone + Hash {
    /// The memory that it takes.
    fn bytes(&self) -> u64;
}

#[derive(Clone)]
struct Group<T> {
    members: u64,
    lists: Arc<[T]>,
}

type Page<T> = [Group<T>; PAGE_GROUPS as usize];

/// A clone is cheap.
#[derive(Clone)]
pub(crate) struct Table<T> {
    pages: Arc<Vec<Option<Arc<Page<T>>>>>,
    /// The memory that it takes.
    pub bytes: u64,
    /// The digests of its lists, combined by XOR.
    checksum: u64,
    sweeps: usize,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { pages: Arc::default(), bytes: 0, checksum: 0, sweeps: 0 }
    }
}

/// The page, the group and the bit of a slot's list.
#[inline(always)]
fn place(slot: u32) -> (usize, usize, u64) {
    let group = slot / GROUP_LISTS;
    ((group / PAGE_GROUPS) as usize, (group % PAGE_GROUPS) as usize, 1 << (slot % GROUP_LISTS))
}

impl<T: Stored> Table<T> {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    /// What a slot's list has. This does not read it.
    #[inline(always)]
    pub fn get(&self, slot: u32) -> Option<&T> {
        let (page, group, bit) = place(slot);
        let Group { members, lists } = &self.pages.get(page)?.as_ref()?[group];
        lists.get((members & (bit - 1)).count_ones() as usize).filter(|_| members & bit != 0)
    }

    /// Gives each list among some `new` items, which are in order of slot, what `with` makes of its old ones and those.
    pub fn change<I: Copy>(
        &mut self,
        new: &[(u32, I)],
        with: impl Fn(Option<&T>, &mut dyn Iterator<Item = I>) -> Option<T>,
    ) {
        let changed = new
            .chunk_by(|a, b| a.0 == b.0)
            .map(|new| (new[0].0, with(self.get(new[0].0), &mut new.iter().map(|it| it.1))));
        self.set(&Vec::from_iter(changed));
    }

    /// Replaces each list for which `with` gives something. Unless `is_whole`, each call takes another share of them.
    pub fn sweep(&mut self, is_whole: bool, with: impl Fn(&T) -> Option<Option<T>>) {
        self.sweeps += 1;
        let lists = self.of_pages(|page| is_whole || page % SWEEPS == self.sweeps % SWEEPS);
        self.set(&Vec::from_iter(lists.filter_map(|(slot, it)| Some((slot, with(it)?)))));
    }

    fn set(&mut self, lists: &[(u32, Option<T>)]) {
        for new in lists.chunk_by(|a, b| a.0 / GROUP_LISTS == b.0 / GROUP_LISTS) {
            let (pages, (at, group, _)) = (Arc::make_mut(&mut self.pages), place(new[0].0));
            pages.resize(pages.len().max(at + 1), None);
            let page = Arc::make_mut(pages[at].get_or_insert_with(|| {
                self.bytes += size_of::<Page<T>>() as u64;
                Arc::new(std::array::from_fn(|_| Group { members: 0, lists: Arc::default() }))
            }));
            let Group { members, lists } = &mut page[group];
            let mut all = lists.to_vec();
            for (slot, new) in new {
                let bit = place(*slot).2;
                let at = (*members & (bit - 1)).count_ones() as usize;
                let old = (*members & bit != 0).then(|| all.remove(at));
                // The new was made from the old, and damage to that goes on showing.
                for it in old.iter().chain(new) {
                    self.checksum ^= super::digest(&(slot, it));
                }
                self.bytes += new.as_ref().map_or(0, T::bytes);
                self.bytes -= old.as_ref().map_or(0, T::bytes);
                *members = if new.is_some() { *members | bit } else { *members & !bit };
                all.splice(at..at, new.clone());
            }
            *lists = all.into();
            if page.iter().all(|it| it.members == 0) {
                (pages[at], self.bytes) = (None, self.bytes - size_of::<Page<T>>() as u64);
            }
        }
    }

    /// Each list that has anything, with its slot.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &T)> {
        self.of_pages(|_| true)
    }

    fn of_pages(&self, is_wanted: impl Fn(usize) -> bool) -> impl Iterator<Item = (u32, &T)> {
        let pages = self.pages.iter().enumerate().filter(move |it| is_wanted(it.0));
        let pages = pages.filter_map(|(at, it)| Some((at as u32, it.as_deref()?)));
        pages.flat_map(|(at, page)| (at * PAGE_GROUPS..).zip(page)).flat_map(|(at, group)| {
            let members = (0..GROUP_LISTS).filter(|bit| group.members >> bit & 1 == 1);
            group.lists.iter().zip(members).map(move |(it, bit)| (at * GROUP_LISTS + bit, it))
        })
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        self.iter().fold(0, |all, it| all ^ super::digest(&it)) == self.checksum
    }
}
