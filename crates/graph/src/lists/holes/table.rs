//! The holes of all of a stripe's lists.
//!
//! A bit for each list says whether it has any. A change copies only the path to its list, so readers need no lock.
//! The stripe's file `holes` has each list's place in the stripe, followed by the words of its [`Holes`].

use std::sync::Arc;

use zerocopy::IntoBytes;

use super::{HEAD, Holes, words_per_hole};
use crate::StoreError;
use crate::disk::folder::FileWriter;

const GROUP_LISTS: u32 = u64::BITS;
const PAGE_GROUPS: u32 = 64;

#[derive(Clone, Default)]
struct Group {
    has_holes: u64,
    lists: Arc<[Holes]>,
}

type Page = [Group; PAGE_GROUPS as usize];

/// A clone is cheap.
#[derive(Clone, Default)]
pub(crate) struct HoleTable {
    pages: Arc<Vec<Option<Arc<Page>>>>,
    /// The memory that it takes.
    pub bytes: u64,
    /// The digests of its lists, combined by XOR.
    checksum: u64,
}

/// The page, the group and the bit of a stripe's `node`th list.
#[inline(always)]
fn place(node: u32) -> (usize, usize, u64) {
    let group = node / GROUP_LISTS;
    ((group / PAGE_GROUPS) as usize, (group % PAGE_GROUPS) as usize, 1 << (node % GROUP_LISTS))
}

impl HoleTable {
    /// Returns `None` unless these are the words of the file of a stripe that has this many `nodes`.
    pub fn decode(mut words: &[[u8; 8]], nodes: u32, is_timed: bool) -> Option<Self> {
        let (mut table, number) = (Self::default(), |word: &[u8; 8]| u64::from_le_bytes(*word));
        let mut lists = Vec::new();
        while let Some(node) = words.split_off_first().map(number) {
            let count = Some(number(words.get(HEAD - 1)?) as usize).filter(|&it| it > 0)?;
            let len = count.checked_mul(words_per_hole(is_timed))?.checked_add(HEAD)?;
            let holes = Holes::from_words(words.split_off(..len)?.iter().map(number).collect());
            (node < nodes.into() && holes.is_intact()).then(|| lists.push((node as u32, holes)))?;
        }
        table.set(&lists);
        Some(table)
    }

    pub fn write(node: u32, holes: &Holes, file: &mut FileWriter) -> Result<(), StoreError> {
        file.write(&u64::from(node).to_le_bytes())?;
        file.write(holes.words.as_bytes())
    }

    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The holes of the stripe's `node`th list. This does not read them.
    #[inline(always)]
    pub fn get(&self, node: u32) -> Option<&Holes> {
        let (page, group, bit) = place(node);
        let Group { has_holes, lists } = &self.pages.get(page)?.as_ref()?[group];
        lists.get((has_holes & (bit - 1)).count_ones() as usize).filter(|_| has_holes & bit != 0)
    }

    /// Replaces the holes of some lists. It is quickest if they are in order.
    pub fn set(&mut self, lists: &[(u32, Holes)]) {
        let pages = Arc::make_mut(&mut self.pages);
        for new in lists.chunk_by(|a, b| a.0 / GROUP_LISTS == b.0 / GROUP_LISTS) {
            let (page, group, _) = place(new[0].0);
            pages.resize(pages.len().max(page + 1), None);
            let page = pages[page].get_or_insert_with(|| {
                self.bytes += size_of::<Page>() as u64;
                Arc::new(std::array::from_fn(|_| Group::default()))
            });
            let group = &mut Arc::make_mut(page)[group];
            let mut all = group.lists.to_vec();
            for (node, holes) in new {
                let bit = place(*node).2;
                let at = (group.has_holes & (bit - 1)).count_ones() as usize;
                if group.has_holes & bit != 0 {
                    let old = all.remove(at);
                    self.bytes -= old.bytes();
                    // The new holes were made from the old, so damage to those must go on showing.
                    self.checksum ^= if old.is_intact() { digest(*node, &old) } else { 0 };
                }
                self.checksum ^= digest(*node, holes);
                all.insert(at, holes.clone());
                (group.has_holes, self.bytes) = (group.has_holes | bit, self.bytes + holes.bytes());
            }
            group.lists = all.into();
        }
    }

    /// Each list that has holes, with its place in the stripe.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &Holes)> {
        let pages = (0..).zip(&*self.pages).filter_map(|(at, it)| Some((at, it.as_deref()?)));
        pages.flat_map(|(at, page)| (at * PAGE_GROUPS..).zip(page)).flat_map(|(at, group)| {
            let members = (0..GROUP_LISTS).filter(|bit| group.has_holes >> bit & 1 == 1);
            group.lists.iter().zip(members).map(move |(it, bit)| (at * GROUP_LISTS + bit, it))
        })
    }

    /// Whether it is unchanged in memory.
    pub fn is_intact(&self) -> bool {
        let checksum = self.iter().try_fold(0, |all, (node, holes)| {
            holes.derived.iter().for_each(|it| it.forget());
            holes.is_intact().then(|| all ^ digest(node, holes))
        });
        checksum == Some(self.checksum)
    }
}

fn digest(node: u32, holes: &Holes) -> u64 {
    crate::mix(holes.words[0] ^ u64::from(node))
}
