//! A stored part, and a record of a replica's log. Their long arrays are little-endian byte strings.

use serde::Deserialize;
use shoal_types::{Epoch, Handle, NodeId, Time};

/// 32 bits for each handle, and then in full those that have `u32::MAX` there.
pub type Handles<'a> = (&'a [u8], &'a [u8]);
/// The times, the attributes and the ids of some edges.
pub type Edges<'a> = (&'a [u8], &'a [u8], &'a [u8]);

#[derive(Deserialize)]
pub struct Part<'a> {
    #[serde(borrow)]
    pub entries: Handles<'a>,
    pub nodes: Handles<'a>,
    pub rows: &'a [u8],
    pub edges: Edges<'a>,
    pub row_times: &'a [u8],
    pub created: &'a [u8],
    pub named: Vec<(NodeId, Handle)>,
    pub active_ids: Vec<(NodeId, Time)>,
    pub active_sources: Vec<(Handle, Time)>,
}

/// It follows a part whose envelope has the version 3.
#[derive(Default, Deserialize)]
pub struct Contingent {
    pub rows: Vec<(Handle, Option<Time>)>,
    pub active_if_new: Vec<(Handle, NodeId, Time)>,
    pub active_if_existing: Vec<(Handle, NodeId, Time)>,
}

#[derive(Deserialize)]
pub struct Record<'a> {
    pub epoch: Epoch,
    pub clock: Time,
    pub created: Vec<(u32, NodeId)>,
    pub named: Vec<(NodeId, Handle)>,
    pub active_ids: Vec<(NodeId, Time)>,
    pub active_slots: Vec<(u32, Time)>,
    pub lists: &'a [u8],
    pub neighbors: Handles<'a>,
    pub edges: Edges<'a>,
}

pub fn numbers(bytes: &[u8]) -> impl Iterator<Item = i64> {
    bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes)
}

pub fn narrow_numbers(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes)
}

pub fn handles((narrow, wide): Handles) -> Option<Vec<Handle>> {
    let mut wide = numbers(wide).map(|number| Handle(number as u64));
    let widen = |index| if index == u32::MAX { wide.next() } else { Some(Handle::imported(index)) };
    narrow_numbers(narrow).map(widen).collect()
}
