//! Writes a stripe again from the lists in other replicas' stripes, where none can be taken as it is.
//!
//! Each list is looked up by itself, so those stripes may divide the slots in other places, or
//! [use other slots](super::slots). They may also be of a later epoch than the salvage, if they can still
//! answer for its epoch. This is the same work as a [merge](crate::lists::merge) at that epoch.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use foldhash::HashMap;

use super::Remains;
use super::lists::stripe_files;
use super::log::Log;
use crate::disk::folder::{FileEntry, FileSet};
use crate::lists::appender::Appender;
use crate::lists::merge::{Merge, Merger, width_for};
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

impl Lender<'_> {
    /// For each of its stripes, whether that and the log can tell its lists at `epoch`. No epoch after
    /// `changed` has changed them.
    fn usable(&self, epoch: Epoch, changed: Epoch) -> Vec<bool> {
        let stripes = self.remains.manifest.lists.stripes.iter();
        Vec::from_iter(stripes.map(|stripe| {
            stripe_files((self.remains, stripe)).iter().all(|it| self.remains.sound.contains(it))
                && stripe.0.kept.holds(epoch)
                && self.log.spans.cover(stripe.1.epoch, changed)
        }))
    }

    /// The stripe that has a node's list, and the list's place in it.
    fn find(&self, slot: u32, node: Handle) -> Option<(usize, u32)> {
        let slot = self.slots.as_ref().map_or(Some(slot), |slots| slots.get(&node).copied())?;
        let stripes = &self.remains.manifest.lists.stripes;
        let index = stripes.partition_point(|(stripe, _)| stripe.first <= slot) - 1;
        Some((index, slot - stripes[index].0.first))
    }

    /// Loads one stripe, with all that the log has for it.
    fn load(&self, index: usize) -> Result<Appender, StoreError> {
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
        Ok(appender)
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
    let usable =
        Vec::from_iter(lenders.iter().map(|it| it.usable(epoch, epoch.min(own.manifest.epoch))));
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
            entry.insert(lenders[stripe.0].load(stripe.1)?);
        }
        places.push(place);
    }

    let width_of = |it: &Appender| {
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
                let old = &loaded[&stripe].lists.stripes[0];
                merge.add_list(old, node, &mut writer, &mut OneStripe { nodes, set })?;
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
