//! Translates between the slots of replicas of a graph that drops idle nodes.
//!
//! There a new node's slot depends on when its replica last compacted, but its handle is the same everywhere.
//! So a peer's slot is turned into a handle by the peer's table of nodes, and that into a slot by this
//! replica's. Which slot this replica gave to a node that a lost record created is told by the node's rows.
//! If its files of nodes are lost, the rows tell that for every node in a peer's table.
//!
//! A table lacks only nodes that its replica has dropped. Those exist at none of the epochs that the replica
//! keeps, and the salvage keeps no others. So their entries are left out.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};

use super::Remains;
use super::lists::has_nodes;
use super::log::Log;
use crate::disk::folder::{FileSet, Folder};
use crate::disk::log::Record;
use crate::nodes::Nodes;
use crate::nodes::life::Readable;
use crate::rows::each_version;
use crate::{Damage, Epoch, Handle, Manifest, NodeId, StoreError};

/// A peer that may keep its nodes in other slots, and has enough left to tell which.
pub(super) struct Stranger<'a> {
    pub remains: &'a Remains,
    pub log: Log<'a>,
    /// Its nodes are known up to this epoch. A later record may name a slot that a lost one gave away.
    pub known_until: Epoch,
    pub nodes: Nodes,
    /// Whether `nodes` may say that a node was active after the salvage's epoch.
    may_know_later: bool,
}

impl<'a> Stranger<'a> {
    /// Loads a peer's nodes for a salvage at `epoch`, unless they are lost or lack some of that epoch's.
    pub fn load(remains: &'a Remains, epoch: Epoch) -> Result<Option<Self>, StoreError> {
        let layout = &remains.manifest.lists;
        if !has_nodes(remains) || !layout.kept.holds(epoch) {
            return Ok(None);
        }
        let log = Log::survey(&[remains], epoch)?;
        let known_until = log.spans.reach(layout.nodes.epoch);
        let mut nodes = Nodes::load(&remains.dir, &remains.manifest)?;
        let last_active = (remains.manifest.epoch > epoch).then(|| nodes.last_active());
        log.replay_after(layout.nodes.epoch, |_, record| {
            if record.epoch <= known_until {
                nodes.apply(record);
            }
            Ok(())
        })?;
        // The files may have been written while later epochs were applied. Those have no time before the clock.
        let may_know_later = layout.nodes.epoch > epoch
            || last_active.is_some_and(|time| time >= nodes.timeline.last().clock);
        Ok(Some(Self { remains, log, known_until, nodes, may_know_later }))
    }

    /// Whether its nodes are exactly those of `own`. They must hold nothing of a later epoch, which a restore
    /// could lose.
    pub fn has_nodes_of(&self, own: &Remains) -> bool {
        self.known_until >= own.manifest.epoch && !self.may_know_later
    }

    /// Gives `manifest` files of nodes as of the epoch of `set`, which have this peer's nodes in the slots of
    /// `own`. The manifest must keep no epoch that either has let expire.
    pub fn lend_nodes(
        &self,
        own: &Remains,
        set: &FileSet,
        manifest: &mut Manifest,
    ) -> Result<(), StoreError> {
        let unknown = || Damage::new(&own.dir, "its rows do not tell the slot of each node");
        let kept = manifest.lists.kept.clone();
        let readable = Readable::new(kept, &self.nodes.timeline, &manifest.schema);
        let mut lives = Vec::from_iter(self.nodes.lives(&readable));
        lives.sort_unstable_by_key(|(_, life)| life.id);

        // The replica has a row of each of these nodes, unless it has lost a file of rows. That row has the
        // node's id, and is from within its life. So if all such rows are in one slot, that is the node's.
        if own.lost().any(|file| file.has_versions()) {
            return Err(unknown().into());
        }
        let (mut slots, mut is_ambiguous) = (vec![None; lives.len()], false);
        let folder = Folder::new(&own.dir, &manifest.schema, manifest.partition);
        for file in own.sound.iter().filter(|file| file.has_versions()) {
            each_version(&folder, &manifest.schema, file, |id, epoch, time, slot| {
                let first = lives.partition_point(|(_, life)| life.id < id);
                let same = lives[first..].iter().take_while(|(_, life)| life.id == id);
                for ((_, life), found) in same.zip(&mut slots[first..]) {
                    if life.born > Epoch::IMPORT && life.born <= epoch && time <= life.active {
                        is_ambiguous |= found.replace(slot).is_some_and(|other| other != slot);
                    }
                }
            })?;
        }

        let mut order = vec![None; manifest.lists.totals.slots as usize];
        for (&(theirs, life), found) in lives.iter().zip(slots) {
            // An imported node has the same slot everywhere.
            let slot = if life.born == Epoch::IMPORT { Some(theirs) } else { found };
            let place = slot.and_then(|slot| order.get_mut(slot as usize));
            is_ambiguous |= place.ok_or_else(unknown)?.replace(theirs).is_some();
        }
        if is_ambiguous {
            return Err(unknown().into());
        }
        self.nodes.save_in_order(order.into_iter(), set, &mut manifest.files, &mut |_| ())
    }
}

/// The slot of each node in a table.
pub(super) fn slots_by_handle(nodes: &Nodes) -> HashMap<Handle, u32> {
    let occupied = nodes.births().filter(|&(_, born)| born < Epoch(u64::MAX));
    occupied.map(|(slot, _)| (nodes.handle(slot), slot)).collect()
}

/// Calls `each` with the records of `log` after an epoch, which all name the slots of `own`. The log must be
/// whole from that epoch on, and `own` must have its files of nodes.
pub(super) fn replay_translated(
    (own, strangers): (&Remains, &[Stranger]),
    (log, after): (&Log, Epoch),
    mut each: impl FnMut(&Record) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let stranger = |from| strangers.iter().find(|it| std::ptr::eq(it.remains, from));
    let (nodes, saved) = (Nodes::load(&own.dir, &own.manifest)?, own.manifest.lists.nodes.epoch);
    let slots_in_rows = find_in_rows(own, log)?;
    let (mut slots, mut rows) = (slots_by_handle(&nodes), nodes.timeline.last().nodes..);
    let mut taken = HashSet::from_iter(slots.values().map(|&slot| (slot, nodes.slots.id(slot))));
    let unknown = || Damage::new(&own.dir, "no row tells the slot of a node that its log had");

    log.replay_after(after, |from, record| {
        let (epoch, stranger) = (record.epoch, stranger(from));
        let mut created = record.created.clone();
        for (slot, id) in &mut created {
            if epoch <= saved {
                // The files of nodes already include this node, so its slot is never read from the log.
                *slot = 0;
                continue;
            } else if stranger.is_some() {
                // An earlier node with the same id may have got its last row in this very epoch.
                let found = slots_in_rows[&(*id, epoch)].filter(|&it| !taken.contains(&(it, *id)));
                *slot = found.ok_or_else(unknown)?;
            }
            taken.insert((*slot, *id));
            slots.extend(rows.next().map(|row| (nodes.handle_of_row(row), *slot)));
        }
        let Some(Stranger { nodes: theirs, .. }) = stranger else { return each(record) };
        let translate = |slot| slots.get(&theirs.handle_since(slot, epoch)?).copied();
        let active = record.active_slots.iter();
        let mut translated = Record {
            epoch,
            clock: record.clock,
            created,
            named: record.named.clone(),
            active_ids: record.active_ids.clone(),
            active_slots: active
                .filter_map(|&(slot, time)| Some((translate(slot)?, time)))
                .collect(),
            ..Record::default()
        };
        for (at, (&slot, &neighbor)) in record.lists.iter().zip(&record.neighbors).enumerate() {
            if let Some(slot) = translate(slot) {
                translated.lists.push(slot);
                translated.neighbors.push(neighbor);
                translated.edges.push_from(&record.edges, at, &own.manifest.schema);
            }
        }
        each(&translated)
    })
}

/// For each node that `log` creates after the files of nodes of `own`, the slot of one of its rows there. A node
/// is named by its id and the epoch that created it.
fn find_in_rows(
    own: &Remains,
    log: &Log,
) -> Result<BTreeMap<(NodeId, Epoch), Option<u32>>, StoreError> {
    let mut slots = BTreeMap::new();
    log.replay_after(own.manifest.lists.nodes.epoch, |_, record| {
        slots.extend(record.created.iter().map(|&(_, id)| ((id, record.epoch), None)));
        Ok(())
    })?;
    let folder = Folder::new(&own.dir, &own.manifest.schema, own.manifest.partition);
    for file in own.sound.iter().filter(|file| file.has_versions()) {
        each_version(&folder, &own.manifest.schema, file, |id, epoch, _, slot| {
            // A row is of the last node with its id that was created by its epoch.
            if let Some((_, found)) = slots.range_mut((id, Epoch(0))..=(id, epoch)).next_back() {
                *found = Some(slot);
            }
        })?;
    }
    Ok(slots)
}
