//! Positions in lists, gathered so that their entries can be prefetched and read together.

use crate::lists::list::List;
use crate::lists::stripe::Stripe;
use crate::lists::tails::Tails;
use crate::machine::prefetch;
use crate::{EdgeData, Handle, Schema};

/// How many positions are gathered: few enough that their lines stay in the first-level cache.
pub(super) const CAPACITY: usize = 256;

/// How many entries are prefetched together.
const BURST: usize = 30;

/// Where a neighbor lies in a stripe, and which of the bits there are its own.
type Word<'a> = (&'a [u8; 8], u64);
const NO_WORD: Word = (&[0; 8], 0);

pub(super) struct Picks<'a> {
    schema: &'a Schema,
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    /// The first `count` are the picks, in order of output. One that is in a tail has no word.
    words: [Word<'a>; 2 * CAPACITY + BURST],
    count: usize,
    /// How many of them have been prefetched.
    asked: usize,
    /// For each pick that is in a tail, its place among the picks and its address.
    in_tails: Vec<(usize, &'a Tails, u64)>,
    /// If there are `edges`, the stripe and the position of each of the other picks.
    in_stripes: Vec<(&'a Stripe, u64)>,
}

impl<'a> Picks<'a> {
    pub fn new(
        schema: &'a Schema,
        neighbors: &'a mut Vec<Handle>,
        edges: Option<&'a mut EdgeData>,
    ) -> Self {
        let edges = edges.filter(|_| schema.has_edge_data());
        let (words, in_tails, in_stripes) =
            ([NO_WORD; 2 * CAPACITY + BURST], Vec::new(), Vec::new());
        Self { schema, neighbors, edges, words, count: 0, asked: 0, in_tails, in_stripes }
    }

    /// Adds up to [`CAPACITY`] positions of a list, which are counted from its entry `first`.
    #[inline(always)]
    pub fn add(&mut self, list: &List<'a>, first: u64, positions: &[u64]) {
        let (word_at, mut any_in_tail) = (list.stripe.neighbor_words(), false);
        for (word, position) in
            self.words[self.count..][..positions.len()].iter_mut().zip(positions)
        {
            // Whether a pick is in the tail is as random as the draw, so this does not branch on it.
            any_in_tail |= first + position >= list.in_stripe;
            *word = word_at(list.start + (first + position).min(list.in_stripe));
        }
        if any_in_tail || self.edges.is_some() {
            self.note_places(list, first, positions);
        }
        self.count += positions.len();
        if self.count >= self.asked + BURST {
            self.ask();
        }
    }

    /// Adds any number of positions of a list.
    pub fn extend(&mut self, list: &List<'a>, mut positions: impl Iterator<Item = u64>) {
        let mut some = [0; BURST];
        loop {
            let count = some.iter_mut().zip(&mut positions).map(|(to, from)| *to = from).count();
            self.add(list, 0, &some[..count]);
            if count < BURST {
                return;
            }
        }
    }

    /// Appends the entries at all the positions that were added.
    pub fn finish(mut self) {
        self.ask();
        self.read();
    }

    /// Finds and prefetches what is not a neighbor in the stripe, for the picks that are being added.
    #[inline(never)]
    fn note_places(&mut self, list: &List<'a>, first: u64, positions: &[u64]) {
        for (at, position) in (self.count..).zip(positions) {
            if let Some(in_tail) = (first + position).checked_sub(list.in_stripe) {
                let address = list.tail.address(in_tail);
                list.tail.tails.prefetch_entry(address);
                self.in_tails.push((at, list.tail.tails, address));
                self.words[at] = NO_WORD;
            } else if self.edges.is_some() {
                list.stripe.prefetch_edge(list.start + first + position);
                self.in_stripes.push((list.stripe, list.start + first + position));
            }
        }
    }

    /// Prefetches the entries that have not been yet, and reads them all if they are enough.
    #[inline(never)]
    fn ask(&mut self) {
        self.words[self.asked..self.count].iter().for_each(|word| prefetch(word.0));
        self.asked = self.count;
        if self.count >= CAPACITY {
            self.read();
        }
    }

    fn read(&mut self) {
        let (start, words) = (self.neighbors.len(), &self.words[..self.count]);
        self.neighbors
            .extend(words.iter().map(|&(word, mask)| Handle(u64::from_le_bytes(*word) & mask)));
        for &(at, tails, address) in &self.in_tails {
            self.neighbors[start + at] = tails.neighbor(address);
        }
        if let Some(edges) = &mut self.edges {
            let (mut in_tails, mut in_stripes) =
                (self.in_tails.iter().peekable(), self.in_stripes.drain(..));
            for at in 0..self.count {
                if let Some((_, tails, address)) = in_tails.next_if(|pick| pick.0 == at) {
                    tails.edge(*address, self.schema, edges);
                } else if let Some((stripe, position)) = in_stripes.next() {
                    stripe.edge(position, self.schema, edges);
                }
            }
        }
        self.in_tails.clear();
        (self.count, self.asked) = (0, 0);
    }
}
