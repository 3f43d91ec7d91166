//! Writes a stripe again from the lists in other replicas' stripes, where none can be taken as it is.
//!
//! Each list is looked up by itself, so those stripes may divide the slots in other places, or
//! [use other slots](super::slots). They may also be of a later epoch than the salvage. This is the same
//! work as a [merge](crate::lists::merge) at the salvage's epoch.
//!
//! A later stripe knows how long its lists were then, unless that epoch had expired when it was written. In that
//! case its replica's log tells how many entries each list has gained since.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use foldhash::HashMap;

use super::Remains;
use super::lists::stripe_files;
use super::log::Log;
use crate::disk::folder::{FileEntry, FileSet};
use crate::lists::appender::Appender;
use crate::lists::list::List;
use crate::lists::merge::{EntryCount, Merge, Merger, width_for};
use crate::lists::stripe::{Stripe, StripeLayout};
use crate::lists::writer::{ListsWriter, Plan};
use crate::nodes::Nodes;
use crate::nodes::life::Readable;
use crate::{Damage, Epoch, Handle, StoreError};

/// A replica whose lists can be read.
pub(super) struct Lender<'a> {
    pub remains: &'a Remains,
    /// A log that names its slots.
    pub log: &'a Log<'a>,
    /// The slot of each of its nodes, unless those are the slots of the replica being salvaged.
    pub slots: Option<HashMap<Handle, u32>>,
}

/// A lender's stripe, with all that the log has for it.
struct Borrowed {
    appender: Appender,
    /// If it cannot answer for the salvage's epoch, how many entries each of its lists has gained since.
    gained: Option<Vec<u64>>,
}

impl Borrowed {
    /// Its `node`th list at the salvage's epoch, or `None` if the log and the stripe disagree.
    fn list(&self, node: u32, epoch: Epoch) -> Option<List<'_>> {
        let stripe = &self.appender.lists.stripes[0];
        let Some(gained) = &self.gained else { return Some(stripe.list(node, epoch)) };
        let list = stripe.place(node).newest();
        let len = list.in_stripe.checked_sub(gained.get(node as usize).copied().unwrap_or(0))?;
        Some(List { in_stripe: len, len, ..list })
    }
}

impl Lender<'_> {
    /// For each of its stripes, whether that and the log can tell its lists at `epoch`, and at the `readable`
    /// ones before it. No epoch after `changed` has changed them.
    fn usable(
        &self,
        epoch: Epoch,
        changed: Epoch,
        readable: &Readable,
    ) -> Result<Vec<bool>, StoreError> {
        let layout = &self.remains.manifest.lists;
        let is_whole = |stripe: &StripeLayout| {
            let has_dropped =
                layout.expired != EntryCount::default() && stripe.horizon > readable.at_oldest;
            !has_dropped
                && readable.epochs.horizon() == epoch
                && readable.epochs.pins().iter().all(|&pin| stripe.kept.holds(pin))
        };
        let has_expired =
            layout.stripes.iter().any(|(it, _)| !it.kept.holds(epoch) && is_whole(it));
        let logged_until = if has_expired { self.whole_log()?.spans.reach(epoch) } else { epoch };
        Ok(Vec::from_iter(layout.stripes.iter().map(|both @ (stripe, progress)| {
            stripe_files((self.remains, both)).iter().all(|it| self.remains.sound.contains(it))
                && (stripe.kept.holds(epoch)
                    || (is_whole(stripe) && stripe.files.epoch <= logged_until))
                && self.log.spans.cover(progress.epoch, changed)
        })))
    }

    /// Its own log, with the records after the salvage's epoch too.
    fn whole_log(&self) -> Result<Log<'_>, StoreError> {
        Log::survey(&[self.remains], self.remains.manifest.epoch)
    }

    /// For each list of a stripe, how many of its entries were written after `epoch`.
    fn gained(&self, stripe: &StripeLayout, epoch: Epoch) -> Result<Vec<u64>, StoreError> {
        let mut gained = vec![0; stripe.nodes as usize];
        self.whole_log()?.replay_after(epoch, |_, record| {
            for slot in record.lists.iter().filter(|_| record.epoch <= stripe.files.epoch) {
                let count =
                    slot.checked_sub(stripe.first).and_then(|node| gained.get_mut(node as usize));
                count.into_iter().for_each(|count| *count += 1);
            }
            Ok(())
        })?;
        Ok(gained)
    }

    /// The stripe that has a node's list, and the list's place in it.
    fn find(&self, slot: u32, node: Handle) -> Option<(usize, u32)> {
        let slot = self.slots.as_ref().map_or(Some(slot), |slots| slots.get(&node).copied())?;
        let stripes = &self.remains.manifest.lists.stripes;
        let index = stripes.partition_point(|(stripe, _)| stripe.first <= slot) - 1;
        Some((index, slot - stripes[index].0.first))
    }

    /// Loads one stripe for a salvage at `epoch`.
    fn load(&self, index: usize, epoch: Epoch) -> Result<Borrowed, StoreError> {
        let Remains { manifest, dir, .. } = self.remains;
        let (schema, stripes) = (&manifest.schema, &manifest.lists.stripes);
        let stripe = Stripe::load(dir, schema, &stripes[index].0, &manifest.files, &|_| ())?;
        let end = stripes.get(index + 1).map(|(next, _)| next.first);
        let mut appender = Appender::new(schema, vec![stripe], end);
        self.log.replay_after(stripes[index].1.epoch, |_, record| {
            if !appender.has_room(record) {
                return Err(Damage::new(dir, "a stripe is too old for the log").into());
            }
            appender.replay(record);
            Ok(())
        })?;
        let layout = &stripes[index].0;
        let gained = (!layout.kept.holds(epoch)).then(|| self.gained(layout, epoch)).transpose()?;
        Ok(Borrowed { appender, gained })
    }
}

/// Writes the lists of some slots of `own` as one stripe, at the epoch of `set` and in its files. `nodes` must
/// be at that epoch. Every lender must keep all the `readable` epochs before it. Without a `width`, neighbors
/// take as many bytes as they need.
pub(super) fn rewrite(
    (own, lenders): (&Remains, &[Lender]),
    (nodes, readable): (&Nodes, &Readable),
    (slots, width): (Range<u32>, Option<u8>),
    (set, files): (&FileSet, &mut Vec<FileEntry>),
) -> Result<StripeLayout, StoreError> {
    let (schema, epoch) = (own.manifest.schema, set.epoch);
    let usable = lenders.iter().map(|it| it.usable(epoch, epoch.min(own.manifest.epoch), readable));
    let usable = usable.collect::<Result<Vec<_>, _>>()?;
    let (mut loaded, mut places) = (BTreeMap::new(), Vec::new());
    for slot in slots.clone() {
        if nodes.readable_id(slot, epoch, readable).is_none() {
            places.push(None);
            continue;
        }
        let place = lenders.iter().enumerate().find_map(|(at, lender)| {
            let (index, node) = lender.find(slot, nodes.handle(slot))?;
            usable[at][index].then_some(((at, index), node))
        });
        let problem = "no replica has some of its lists with all the log since";
        let (stripe, _) = place.ok_or_else(|| Damage::new(&set.folder.dir, problem))?;
        if let Entry::Vacant(entry) = loaded.entry(stripe) {
            entry.insert(lenders[stripe.0].load(stripe.1, epoch)?);
        }
        places.push(place);
    }

    let width_of = |Borrowed { appender: it, .. }: &Borrowed| {
        it.lists.stripes[0].stripe.layout.width.max(width_for(it.filled()[0].neighbor_bits))
    };
    let plan = || Plan {
        schema,
        stripe_bytes: u64::MAX,
        width: width.or(loaded.values().map(width_of).max()).unwrap_or(width_for(0)),
        kept: readable.epochs.clone(),
        horizon: schema.horizon(nodes.timeline.last().clock),
    };
    let (mut writer, plan) = (ListsWriter::new(plan(), slots.start, set)?, plan());
    let mut merge = Merge::new(epoch, &plan, readable);
    for place in places {
        match place {
            Some((stripe, node)) => {
                let misfit =
                    || Damage::new(&set.folder.dir, "a peer's log and its lists do not agree");
                let list = loaded[&stripe].list(node, epoch).ok_or_else(misfit)?;
                let old = &loaded[&stripe].appender.lists.stripes[0];
                merge.add_list(old, node, &list, &mut writer, &mut OneStripe { nodes, set })?;
            }
            None => writer.end_list(&[], &[])?,
        }
    }
    Ok(writer.finish(files)?.remove(0))
}

/// Lets a merge write one stripe as fast as it can.
struct OneStripe<'a> {
    nodes: &'a Nodes,
    set: &'a FileSet,
}

impl Merger for OneStripe<'_> {
    fn next_files(&mut self) -> FileSet {
        self.set.clone()
    }

    fn handle(&self, slot: u32) -> Handle {
        self.nodes.handle(slot)
    }

    fn pace(&mut self, _: usize) {}
}
