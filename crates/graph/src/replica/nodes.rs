//! Saves a replica's nodes, and frees the slots of those that no reader can see any more.

use std::path::Path;

use zerocopy::IntoBytes;

use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::{FreeSlots, Replica};
use crate::disk::folder::Kind;
use crate::disk::loaded::Loaded;
use crate::nodes::Nodes;
use crate::nodes::life::Readable;
use crate::{Epoch, Manifest, StoreError, nodes};

/// Applying is paused while this many slots of idle nodes are freed.
const VACATED_TOGETHER: usize = 4096;

impl Replica {
    pub(super) fn save_nodes(
        &self,
        saver: &mut Saver,
        order: &Pending,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let mut kept = self.manifest.load().layout.kept.clone();
        if self.schema.drops_idle() {
            kept = self.epochs_in_use(order, &kept, || self.oldest_readable().epochs.clone())?;
        }
        let readable = Readable::new(kept, order.timeline(), &self.state.load().schema);
        let (set, mut files) = (saver.next_files(), Vec::new());
        let moved = self.state.load().waited.clock;
        for (at, (nodes, frozen)) in order.nodes.iter().zip(&*order.frozen).enumerate() {
            let (mut nodes, mut times) = (nodes.clone(), order.times[at].clone());
            let freed = self.drop_idle((at, &nodes), &readable, order.epoch)?;
            times.forget_waited(&readable.epochs, &nodes.timeline, moved);
            nodes.keep(&readable.epochs);
            times.keep_former(&readable.epochs);
            times.forget_needless_bars(&self.manifest.load());
            let (created, pace) =
                (|slot, when: &_| times.created(&nodes, slot, when), &mut |bytes| pacer.add(bytes));
            nodes.save((&readable, frozen), created, &set, &mut files, pace)?;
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
            self.check_nodes(&nodes, &mut |_| ())?;
            self.check_times(&times)?;
        }
        let mut manifest = self.manifest_after(order);
        manifest.files.retain(|file| !nodes::files::KINDS.iter().any(|&kind| file.is(kind)));
        manifest.files.extend(files);
        (manifest.layout.nodes_saved, manifest.layout.dropped_before) =
            (order.progress(), readable.at_oldest);
        let layout = self.commit_layout(saver, manifest)?;
        self.publish(&mut self.applier.lock(), |state| state.layout = layout);
        Ok(())
    }

    /// Drops those of a type's `nodes` at `epoch` that no `readable` epoch has. Returns the slots that this
    /// order has freed.
    fn drop_idle(
        &self,
        (of_type, nodes): (usize, &Nodes),
        readable: &Readable,
        epoch: Epoch,
    ) -> Result<Vec<u32>, StoreError> {
        let idle = nodes.idle(readable, epoch);
        // A node that only seems idle must not be dropped, since its rows would go with it.
        if !idle.is_empty() {
            self.check_nodes(nodes, &mut |_| ())?;
        }
        for slots in idle.chunks(VACATED_TOGETHER) {
            let _applier = self.applier.lock();
            nodes.vacate(slots);
        }
        nodes.forget_idle(readable, epoch);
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
