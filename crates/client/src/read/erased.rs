//! Keeps erased nodes out of every answer.
//!
//! In an epoch from before its erasure a node keeps its places, and servers give a [blank](Handle::blank) for it. So a
//! read never has the handle under which a cache might hold the node's rows. A live read then moves to a later epoch.
//! A replay fails, or leaves the blanks out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use shoal_protocol::Error;
use shoal_protocol::limits::ERASURE_NOTICE;
use shoal_scheduler::Wanted;
use shoal_types::{Epoch, Handle, Schema, TableId};

use super::draws::Draws;
use super::reader::Reader;
use super::session::Stop;
use super::steps::{Given, Steps};
use crate::process::lock;

/// Which erased nodes a replay goes on without.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub enum Spares {
    #[default]
    None,
    Neighbors,
    Seeds,
}

/// For each type, how many blanks a batch has met, and how many of its nodes have been erased in all.
#[derive(Default)]
pub struct Blanks(BTreeMap<TableId, (u64, u64)>);

impl Blanks {
    /// How many nodes the batch lacks. Nothing tells two blanks apart, so a node may be counted once for each of its
    /// edges, unless it is the only one that was ever erased.
    pub fn nodes(&self) -> u64 {
        self.0.values().map(|&(met, erased)| met.min(erased)).sum()
    }

    /// Counts the blanks among some nodes of a type.
    pub fn count(&mut self, table: TableId, nodes: &[Handle]) {
        for erased in nodes.iter().filter_map(|it| it.blank_among()) {
            let own = self.0.entry(table).or_default();
            *own = (own.0 + 1, own.1.max(erased));
        }
    }

    /// Takes the blanks out of what a `frontier` has just drawn along the relation that sees this `schema`.
    pub fn take_from(&mut self, draws: &mut Draws, frontier: Range<usize>, schema: &Schema) {
        draws.retain(frontier, schema, |node| {
            self.count(schema.relation().source, &[node]);
            !node.is_blank()
        });
    }
}

/// Whether any of these is a blank. It has no branches, since it sees every edge of every batch.
pub fn has_blank(nodes: &[Handle]) -> bool {
    nodes.iter().fold(0, |all, it| all | it.0) > Handle::MAX.0
}

impl Steps<'_> {
    /// Fails if any of the caller's nodes has been erased, unless the read goes on without those.
    pub fn refuse_erased(&self, ids: &Given) -> Result<(), Stop> {
        let given = &self.scratch.given;
        if self.session.spares == Spares::Seeds || !given.iter().any(|it| it.is_blank()) {
            return Ok(());
        }
        // As with unknown nodes, the error has those of one type.
        let all = ids.iter().flat_map(|&(table, ids)| ids.iter().map(move |&id| (table, id)));
        let erased = Vec::from_iter(all.zip(given).filter(|it| it.1.is_blank()).map(|it| it.0));
        let ids = erased.iter().filter(|it| it.0 == erased[0].0).map(|it| it.1).collect();
        Err(Error::Erased { ids }.into())
    }
}

impl Reader<'_> {
    /// Raises the epochs that a live read accepts to the last erasure.
    pub(super) fn past_erasures(&self, wanted: Wanted) -> Wanted {
        match wanted {
            Wanted::Newest(least) => Wanted::Newest(least.max(self.cluster.erased())),
            exactly => exactly,
        }
    }

    /// Locates `ids`, and runs `fetch` at the epoch that is chosen. An erasure may make it begin again.
    pub(super) fn read<T>(
        mut self,
        ids: &Given,
        mut wanted: Wanted,
        fetch: impl Fn(&mut Steps) -> Result<T, Stop>,
    ) -> Result<T, Error> {
        let mut is_first = true;
        loop {
            let (known, began) = (self.cluster.erased(), Instant::now());
            let (outcome, epoch) = self.read_once(ids, self.past_erasures(wanted), &fetch);
            let is_news = self.cluster.erased() > known;
            match (&outcome, wanted) {
                // It has heard of an erasure only as it ran, and may have asked replicas that lack it.
                (Ok(_), _) if is_first && is_news => {}
                (Err(Error::Erased { .. }), Wanted::Newest(least)) => {
                    wanted = Wanted::Newest(least.max(Epoch(epoch.0 + 1)))
                }
                // A node may have been erased between two steps, or have been another read's.
                (Err(Error::Erased { ids }), _)
                    if ids.is_empty() && (is_first || is_news || self.spares > Spares::None) => {}
                (Ok(_), _) => {
                    let mut heard = lock(&self.process.heard);
                    *heard = heard.max(Some(began));
                    return outcome;
                }
                _ => return outcome,
            }
            if outcome.is_err() && self.deadline.passed() {
                return Err(Error::unavailable(
                    "nodes were erased during this read, which ran out of time: try again",
                ));
            }
            is_first = false;
        }
    }

    /// The last erasure, as the servers knew it at most [`ERASURE_NOTICE`] ago.
    pub fn last_erasure(self, wanted: Wanted) -> Result<Epoch, Error> {
        let (cluster, heard) = (self.cluster, *lock(&self.process.heard));
        if heard.is_none_or(|it| it.elapsed() >= ERASURE_NOTICE) {
            self.probe(wanted)?;
        }
        Ok(cluster.erased())
    }
}
