//! Positions in lists, gathered so that their entries can be prefetched and read together.

use std::mem::take;

use crate::lists::list::List;
use crate::lists::stripe::Stripe;
use crate::lists::tails::Tails;
use crate::{EdgeData, Handle, Schema};

/// How many positions are gathered: few enough that their lines stay in the first-level cache.
pub(super) const CAPACITY: usize = 256;

/// How many entries are prefetched together.
const BURST: usize = 30;

pub(super) struct Picks<'a> {
    schema: &'a Schema,
    neighbors: &'a mut Vec<Handle>,
    edges: Option<&'a mut EdgeData>,
    /// For each pick, in order of output, its stripe and its position there. A pick that is in a tail
    /// has no stripe, and its position is its place in `in_tails`.
    picks: Vec<(Option<&'a Stripe>, u64)>,
    in_tails: Vec<(&'a Tails, u64)>,
    /// How many of the picks have been prefetched.
    asked: usize,
}

impl<'a> Picks<'a> {
    pub fn new(
        schema: &'a Schema,
        neighbors: &'a mut Vec<Handle>,
        edges: Option<&'a mut EdgeData>,
    ) -> Self {
        let edges = edges.filter(|_| schema.has_edge_data());
        let picks = Vec::with_capacity(2 * CAPACITY);
        Self { schema, neighbors, edges, picks, in_tails: Vec::new(), asked: 0 }
    }

    /// Adds up to [`CAPACITY`] positions of a list.
    #[inline(always)]
    pub fn add(&mut self, list: &List<'a>, positions: impl Iterator<Item = u64>) {
        let in_tails = &mut self.in_tails;
        self.picks.extend(positions.map(|position| match position.checked_sub(list.in_stripe) {
            None => (Some(list.stripe), list.start + position),
            Some(in_tail) => {
                let address = list.tail.address(in_tail);
                list.tail.tails.prefetch_entry(address);
                in_tails.push((list.tail.tails, address));
                (None, in_tails.len() as u64 - 1)
            }
        }));
        if self.picks.len() >= self.asked + BURST {
            self.ask();
        }
    }

    /// Adds any number of positions of a list.
    pub fn extend(&mut self, list: &List<'a>, positions: impl Iterator<Item = u64>) {
        let mut positions = positions.peekable();
        while positions.peek().is_some() {
            self.add(list, positions.by_ref().take(CAPACITY));
        }
    }

    /// Prefetches the entries that have not been yet, and reads them all if they are enough.
    #[inline(never)]
    fn ask(&mut self) {
        let new = self.picks[self.asked..].iter();
        let new = new.filter_map(|&(stripe, position)| Some((stripe?, position)));
        new.clone().for_each(|(stripe, position)| stripe.prefetch_neighbor(position));
        if self.edges.is_some() {
            new.for_each(|(stripe, position)| stripe.prefetch_edge(position));
        }
        self.asked = self.picks.len();
        if self.asked >= CAPACITY {
            self.read();
        }
    }

    /// Appends the entries at all the positions that were added.
    pub fn finish(mut self) {
        self.ask();
        self.read();
    }

    fn read(&mut self) {
        let (picks, in_tails) = (&self.picks[..take(&mut self.asked)], &self.in_tails);
        self.neighbors.extend(picks.iter().map(|&(stripe, position)| match stripe {
            Some(stripe) => stripe.neighbor(position),
            None => in_tails[position as usize].0.neighbor(in_tails[position as usize].1),
        }));
        if let Some(edges) = &mut self.edges {
            for &(stripe, position) in picks {
                match stripe {
                    Some(stripe) => stripe.edge(position, self.schema, edges),
                    None => {
                        let (tails, address) = in_tails[position as usize];
                        tails.edge(address, self.schema, edges);
                    }
                }
            }
        }
        self.picks.clear();
        self.in_tails.clear();
    }
}
