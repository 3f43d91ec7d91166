//! Saves a replica's nodes, and frees the slots of those that no reader can see any more.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use zerocopy::IntoBytes;

use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::{FreeSlots, Replica, Work};
use crate::disk::folder::Kind;
use crate::disk::loaded::Loaded;
use crate::nodes::Nodes;
use crate::nodes::life::Readable;
use crate::nodes::ranges::{self, NodeRange, Portion};
use crate::{Epoch, Manifest, StoreError};

/// Applying is paused while this many slots of idle nodes are freed.
const VACATED_TOGETHER: usize = 4096;

impl Replica {
    /// Lets [`Replica::due_merge`] ask for [`Work::NodeRanges`]. Call it once all servers know that.
    pub fn save_nodes_by_range(&self) {
        self.has_node_ranges.store(true, Relaxed);
    }

    /// About how many steps of [`Work::NodeRanges`] save all nodes, if that is allowed and they are many.
    pub(super) fn node_steps(&self) -> Option<u64> {
        let manifest = self.has_node_ranges.load(Relaxed).then(|| self.manifest.load())?;
        let Manifest { layout, schema, .. } = &**manifest;
        let bytes = ranges::all(layout, schema).into_iter().map(|it| it.bytes(layout, schema));
        Some(bytes.sum::<u64>().div_ceil(manifest.node_step_bytes())).filter(|&steps| steps > 2)
    }

    /// Puts such a step in place of a save of all nodes.
    pub(super) fn by_range(&self, work: Work) -> Work {
        if work == Work::Nodes && self.node_steps().is_some() { Work::NodeRanges } else { work }
    }

    /// Carries out [`Work::Nodes`] or [`Work::NodeRanges`].
    pub(super) fn save_nodes(
        &self,
        saver: &mut Saver,
        order: &Pending,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (mut manifest, is_whole) =
            (self.manifest_after(order), order.work == Some(Work::Nodes));
        let mut kept = manifest.layout.kept.clone();
        if self.schema.drops_idle() {
            kept = self.epochs_in_use(order, &kept, || self.epochs_of_views())?;
        }
        let readable = Readable::new(kept, order.timeline(), &self.state.load().schema);
        let (set, mut files, mut saved) = (saver.next_files(), Vec::new(), Vec::new());
        let moved = self.state.load().waited.clock;
        let due = match is_whole {
            true => ranges::all(&manifest.layout, &manifest.schema),
            false => manifest.oldest_nodes(),
        };
        for (at, (nodes, frozen)) in order.nodes.iter().zip(&*order.frozen).enumerate() {
            let (mut nodes, mut times) = (nodes.clone(), order.times[at].clone());
            let due = Vec::from_iter(due.iter().filter(|it| it.table == nodes.of_type));
            let freed = self.drop_idle((at, &nodes), &due, &readable, order.epoch)?;
            times.forget_waited(&readable.epochs, &nodes.timeline, moved);
            times.forget_removed(
                &readable.epochs,
                &nodes.timeline,
                &self.state.load().schema,
                true,
            );
            nodes.keep(&readable.epochs);
            times.keep_former(&readable.epochs);
            times.forget_needless_bars(&self.manifest.load());
            let (created, pace) =
                (|slot, when: &_| times.created(&nodes, slot, when), &mut |bytes| pacer.add(bytes));
            for is_directory in [false, true] {
                for &portion in due.iter().filter(|it| it.is_directory == is_directory) {
                    let own_set = if is_whole { set.clone() } else { saver.next_files() };
                    let (own, before) = ((portion.units.clone(), frozen), files.len());
                    match is_directory {
                        true => nodes.save_directory(own, &readable, &own_set, &mut files, pace)?,
                        false => nodes.save_slots(own, created, &own_set, &mut files, pace)?,
                    }
                    let range =
                        NodeRange::new(portion, &files[before..], order.progress(), &readable);
                    saved.push((range, portion.clone()));
                }
                if !is_directory {
                    nodes.save_sooner(&set, &mut files, pace)?;
                }
            }
            times.save(&set, &mut files, pace)?;
            nodes.save_timeline(&set, &mut files)?;
            let layout = &self.manifest.load_full().layout;
            nodes.shorten_former_activity(layout.former_since(), order.epoch, &order.pins);
            if let Some(since) = layout.saves_former_since {
                times.save_former(since, &set, &mut files, pace)?;
                nodes.save_former(since, &set, &mut files, pace)?;
            }
            let mut file = set.of_table(nodes.of_type).create(Kind::Freed);
            file.write(freed.as_bytes())?;
            file.finish(&mut files)?;
            self.check_portions(&nodes, &due)?;
            self.check_times(&times)?;
        }
        manifest.replace_node_ranges(saved);
        if is_whole {
            manifest.layout.node_ranges.clear();
        }
        manifest.files.extend(files);
        manifest.layout.nodes_saved = order.progress();
        let layout = self.commit_layout(saver, manifest)?;
        self.publish(&mut self.applier.lock(), |state| state.layout = layout);
        Ok(())
    }

    /// Drops those of a type's `nodes` at `epoch` that are `due`, and that no `readable` epoch has. Returns the slots
    /// that this order has freed.
    fn drop_idle(
        &self,
        (of_type, nodes): (usize, &Nodes),
        due: &[&Portion],
        readable: &Readable,
        epoch: Epoch,
    ) -> Result<Vec<u32>, StoreError> {
        let units = |is_directory| {
            due.iter().filter(move |it| it.is_directory == is_directory).map(|it| it.units.clone())
        };
        let idle =
            Vec::from_iter(units(false).flat_map(|slots| nodes.idle(slots, readable, epoch)));
        // A node that only seems idle must not be dropped, since its rows would go with it.
        if !idle.is_empty() {
            self.check_portions(nodes, due)?;
        }
        for slots in idle.chunks(VACATED_TOGETHER) {
            let _applier = self.applier.lock();
            self.state.load().nodes[of_type].vacate(slots);
        }
        while self.state.load().nodes[of_type].can_shrink() {
            self.publish(&mut self.applier.lock(), |state| state.nodes[of_type].shrink());
        }
        units(true).for_each(|pieces| nodes.forget_idle(pieces, readable, epoch));
        let state = self.state.load_full();
        state.rows.iter().filter(|it| it.of_type == of_type).for_each(|it| it.store.forget(&idle));
        let mut applier = self.applier.lock();
        // An attempt that failed has left its slots there.
        applier.free[of_type].freed.extend(idle);
        self.publish(&mut applier, |state| {
            state.nodes[of_type].keep(&readable.epochs);
            state.times[of_type].keep_former(&readable.epochs);
        });
        Ok(applier.free[of_type].freed.clone())
    }
}

/// The slots of a type that hold no node. Those that the manifest's order has freed are not used before the next.
pub(super) fn free_slots(
    dir: &Path,
    manifest: &Manifest,
    nodes: &Nodes,
) -> Result<FreeSlots, StoreError> {
    let file = Loaded::read(dir, manifest.file_in(nodes.of_type, Kind::Freed))?;
    let listed = Vec::from_iter(file.numbers().iter().copied().map(u32::from_le_bytes));
    let mut vacant = nodes.vacant();
    let mut freed =
        Vec::from_iter(vacant.extract_if(.., |slot| listed.binary_search(slot).is_ok()));
    freed.reverse();
    Ok(FreeSlots { freed, vacant })
}
