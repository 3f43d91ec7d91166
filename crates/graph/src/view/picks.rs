//! Reading the entries that were picked from a block of lists.
//!
//! Whether an entry lies in its stripe or in its tail is as random as the draw, so picking does not branch on
//! that. Every pick first gets a word of the stripe, and those that lie in tails are corrected afterwards.

use super::spans::Span;
use crate::lists::stripe::Word;
use crate::machine::{prefetch, prefetch_all};
use crate::{EdgeData, Handle, Schema};

/// The most picks that wait to be read. Their lines stay in the core's own cache.
const CAPACITY: usize = 2048;
/// How many picks lie between the prefetch of a neighbor and its use.
const AHEAD: usize = 64;

/// A pick's place among those that wait, the span that it is from, and its position in that span's list.
#[derive(Clone, Copy, Default)]
struct Pick {
    place: u16,
    span: u16,
    position: u64,
}

pub(super) struct Picks<'a> {
    schema: &'a Schema,
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    /// The first `count` say where each pick's neighbor is, unless that is in a tail.
    words: Vec<Word<'a>>,
    count: usize,
    /// The first `noted_count` are the picks that need more: those in tails, or all if there are `edges`.
    noted: Vec<Pick>,
    noted_count: usize,
}

impl<'a> Picks<'a> {
    /// `expected` is about how many entries will be picked in all.
    pub fn new(
        schema: &'a Schema,
        expected: usize,
        neighbors: &'a mut Vec<Handle>,
        edges: Option<&'a mut EdgeData>,
    ) -> Self {
        let (edges, room) = (edges.filter(|_| schema.has_edge_data()), expected.clamp(1, CAPACITY));
        let (words, noted) = (vec![Word::NONE; room], vec![Pick::default(); room]);
        Self { schema, neighbors, edges, words, count: 0, noted, noted_count: 0 }
    }

    /// Picks `count` entries of the list of `block[span]`. The `i`th is at `position(i)`.
    #[inline(always)]
    pub fn add(
        &mut self,
        block: &[Span<'a>],
        span: usize,
        count: usize,
        position: impl Fn(usize) -> u64,
    ) {
        let mut done = 0;
        while self.count + count - done > self.words.len() {
            let fit = self.words.len() - self.count;
            self.add_fitting(&block[span], span, fit, |at| position(done + at));
            self.read(block);
            done += fit;
        }
        self.add_fitting(&block[span], span, count - done, |at| position(done + at));
    }

    #[inline(always)]
    fn add_fitting(
        &mut self,
        Span { list, .. }: &Span<'a>,
        span: usize,
        count: usize,
        position: impl Fn(usize) -> u64,
    ) {
        let (word_at, start, in_stripe) =
            (list.stripe.neighbor_words(), list.start, list.in_stripe);
        let noted_from = if self.edges.is_some() { 0 } else { in_stripe };
        let (noted, mut more) = (&mut self.noted[self.noted_count..][..count], 0);
        for (at, word) in self.words[self.count..][..count].iter_mut().enumerate() {
            let position = position(at);
            *word = word_at(start + position.min(in_stripe));
            noted[more] = Pick { place: (self.count + at) as u16, span: span as u16, position };
            more += usize::from(position >= noted_from);
        }
        self.count += count;
        self.noted_count += more;
    }

    /// Appends the entries that have been picked from this block.
    #[inline(never)]
    pub fn read(&mut self, block: &[Span]) {
        let words = &self.words[..std::mem::take(&mut self.count)];
        let (start, (first, later)) =
            (self.neighbors.len(), words.split_at(words.len().min(AHEAD)));
        first.iter().for_each(|word| prefetch(word.address()));
        self.neighbors.extend(words.iter().zip(later).map(|(word, later)| {
            prefetch(later.address());
            word.neighbor()
        }));
        self.neighbors.extend(words[later.len()..].iter().map(Word::neighbor));

        let (neighbors, schema) = (&mut self.neighbors[start..], self.schema);
        let list_of = |pick: &Pick| &block[usize::from(pick.span)].list;
        for noted in self.noted[..std::mem::take(&mut self.noted_count)].chunks(CAPACITY / 4) {
            prefetch_all(noted, |pick, fetch| list_of(pick).prefetch_entry(pick.position, fetch));
            for pick in noted {
                let list = list_of(pick);
                if pick.position >= list.in_stripe {
                    neighbors[usize::from(pick.place)] = list.neighbor(pick.position);
                }
                if let Some(edges) = &mut self.edges {
                    list.edge(pick.position, schema, edges);
                }
            }
        }
    }
}
