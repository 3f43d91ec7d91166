//! Lets a merge write [blank](Blanks) entries in place of erased ones.

use std::ops::Range;

use super::LiveStripe;
use super::list::List;
use super::stripe::data_bytes;
use super::writer::ListsWriter;
use crate::erased::blanks::Blanks;
use crate::{EdgeData, Epoch, Handle, Schema, StoreError};

/// The blanks of one node's list.
#[derive(Clone, Copy)]
pub(super) struct Blanking<'a> {
    blanks: Blanks<'a>,
    own: Handle,
}

impl<'a> Blanking<'a> {
    /// It is `None` if none of the list's entries would change.
    pub fn of(list: &List, blanks: Blanks<'a>, own: Handle) -> Option<Self> {
        let changes = |position: u64| {
            let (old, at) = (list.neighbor(position), list.start + position);
            blanks.neighbor(own, old).is_some_and(|new| {
                new != old
                    || position >= list.in_stripe
                    || list.stripe.entries.values(at).iter().any(|&byte| byte != 0)
                    || list.stripe.late.within(at..at + 1).next().is_some()
            })
        };
        (0..list.len).any(changes).then_some(Self { blanks, own })
    }

    /// Writes some of the list's entries.
    pub fn copy(
        self,
        list: &List,
        range: Range<u64>,
        schema: &Schema,
        writer: &mut ListsWriter,
    ) -> Result<(), StoreError> {
        let (mut neighbors, mut edges, tails) = (Vec::new(), EdgeData::default(), list.tail.tails);
        for position in range {
            let (at, in_tail) = (list.start + position, position.checked_sub(list.in_stripe));
            let address = in_tail.map(|it| list.tail.address(it));
            if schema.timed.is_some() {
                let late = || list.stripe.late.within(at..at + 1).next().map(|it| it.1);
                let known_at = list.time(position);
                edges.push_time(
                    address.map(|it| tails.own_time(it)).or_else(late).unwrap_or(known_at),
                    known_at,
                );
            }
            match address {
                _ if data_bytes(schema) == 0 => {}
                Some(address) => tails.values(address, schema, &mut edges),
                None => edges.extend_values([list.stripe.entries.values(at)].into_iter(), schema),
            }
            let blank = self.blanks.neighbor(self.own, list.neighbor(position));
            neighbors.push(blank.unwrap_or(list.neighbor(position)));
            blank.inspect(|_| edges.blank(neighbors.len() - 1, neighbors.len()));
        }
        writer.push(neighbors.into_iter(), &edges)
    }

    /// Writes the sorted copy of the list.
    pub fn write_members(self, list: &List, writer: &mut ListsWriter) -> Result<(), StoreError> {
        let all = (0..list.len).map(|position| list.neighbor(position));
        let mut all =
            Vec::from_iter(all.map(|it| self.blanks.neighbor(self.own, it).unwrap_or(it)));
        all.sort_unstable();
        writer.push_members(all.into_iter())
    }
}

impl LiveStripe {
    /// Whether a merge at an epoch would blank any entry, up to the slot `end`.
    pub fn has_unblanked(
        &self,
        (end, epoch): (u32, Epoch),
        blanks: Blanks,
        handle_of: impl Fn(u32) -> Handle,
    ) -> bool {
        let first = self.stripe.layout.first;
        (0..end - first).any(|node| {
            Blanking::of(&self.list(node, epoch), blanks, handle_of(first + node)).is_some()
        })
    }
}
