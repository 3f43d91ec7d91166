//! A [packed](super::packed) table of lives that has been moved to the [disk](crate::disk::scratch).
//!
//! Memory keeps where each bucket begins, and for each life a *tag* of one byte, which is a hash of its id. So a
//! look-up reads the disk once if the id is here, and about one time in ninety if it is not.

use std::ops::Range;
use std::sync::Arc;

use super::life::Life;
use super::packed::Packed;
use crate::disk::scratch::{Region, Scratch};
use crate::{NodeId, mix};

/// The tag of a life that has been taken out.
const TAKEN: u8 = 0;

pub(super) struct Cold {
    /// It has given up its lives to `region`.
    shape: Packed,
    region: Arc<Region>,
    tags: Box<[u8]>,
    /// How many lives have not been taken out.
    len: usize,
    /// The sum of the digests of the tags and of `shape`.
    checksum: u64,
}

/// Some bytes on the disk, which can be read with no lock held.
pub(super) struct Wanted(Arc<Region>, Range<usize>);

impl Wanted {
    /// Has the kernel fetch all of them together, and waits for that.
    pub fn fetch<'a>(all: impl Iterator<Item = &'a Self> + Clone) {
        all.clone().for_each(|Self(region, bytes)| region.request(bytes.clone()));
        all.for_each(|Self(region, bytes)| drop(region.read(bytes.clone())));
    }
}

fn tag(id: NodeId) -> u8 {
    (mix(!id.0 as u64) % u64::from(u8::MAX)) as u8 + 1
}

fn digest(place: usize, tag: u8) -> u64 {
    mix(place as u64 + 1).wrapping_mul(2 * u64::from(tag) + 1)
}

impl Cold {
    /// The lives of one id must be oldest first.
    pub fn new(lives: &[Life], scratch: &Arc<Scratch>) -> Self {
        let mut shape = Packed::new(lives);
        let tags = shape.lives().map(|life| tag(life.id)).collect();
        let region = Arc::new(scratch.write(&shape.take_bytes()));
        let new = Self { shape, region, tags, len: lives.len(), checksum: 0 };
        Self { checksum: new.digest(), ..new }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.shape.bytes() + self.tags.len() + self.region.bytes()
    }

    /// About how much more its lives would take in memory.
    pub fn out_bytes(&self) -> usize {
        self.len * self.shape.stride()
    }

    /// What a look-up of an id reads, if anything.
    #[inline]
    pub fn wanted(&self, id: NodeId) -> Option<Wanted> {
        self.places(id).map(|places| Wanted(self.region.clone(), self.bytes_of(&places)))
    }

    /// What [`Cold::lives`] reads.
    pub fn all_wanted(&self) -> Wanted {
        Wanted(self.region.clone(), 0..self.region.len())
    }

    /// The lives of an id, oldest first, each with its place. This and the next block.
    pub fn lives_of(&self, id: NodeId) -> Vec<(usize, Life)> {
        let mut lives = self.places(id).map_or(Vec::new(), |places| self.read(places));
        lives.retain(|(_, life)| life.id == id);
        lives
    }

    /// All its lives, each with its place. Those of one id are oldest first.
    pub fn lives(&self) -> Vec<(usize, Life)> {
        self.read(0..self.tags.len())
    }

    /// Takes out the life at a place.
    pub fn take(&mut self, place: usize) {
        let old = std::mem::replace(&mut self.tags[place], TAKEN);
        let change = digest(place, TAKEN).wrapping_sub(digest(place, old));
        self.checksum = self.checksum.wrapping_add(change);
        self.len -= usize::from(old != TAKEN);
    }

    /// Whether what it has in memory is unchanged.
    pub fn is_intact(&self) -> bool {
        self.digest() == self.checksum
    }

    /// The bucket of an id, if one of its lives has that id's tag.
    #[inline]
    fn places(&self, id: NodeId) -> Option<Range<usize>> {
        let places = self.shape.places(id);
        self.tags.get(places.clone())?.contains(&tag(id)).then_some(places)
    }

    fn bytes_of(&self, places: &Range<usize>) -> Range<usize> {
        let stride = self.shape.stride();
        places.start * stride..places.end * stride + Packed::PADDING
    }

    fn read(&self, places: Range<usize>) -> Vec<(usize, Life)> {
        let bytes = self.region.read(self.bytes_of(&places));
        let held = places.enumerate().filter(|&(_, place)| self.tags[place] != TAKEN);
        held.map(|(at, place)| (place, self.shape.life_in(&bytes, at))).collect()
    }

    fn digest(&self) -> u64 {
        let digests = self.tags.iter().enumerate().map(|(place, &tag)| digest(place, tag));
        digests.fold(self.shape.digest_of_starts(), u64::wrapping_add)
    }
}
