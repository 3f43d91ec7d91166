//! Saves a replica's nodes, and frees the slots of those that no reader can see any more.

use std::path::Path;

use zerocopy::IntoBytes;

use super::Replica;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use crate::disk::folder::Kind;
use crate::disk::loaded::Loaded;
use crate::nodes::life::Readable;
use crate::{Manifest, StoreError, nodes};

/// Applying is paused while this many slots of idle nodes are freed.
const VACATED_TOGETHER: usize = 4096;

impl Replica {
    pub(super) fn save_nodes(
        &self,
        saver: &mut Saver,
        order: &Pending,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (epoch, mut nodes) = (order.epoch, order.nodes.clone());
        let kept = match nodes.drops_idle {
            true => self.epochs_in_use(order, || self.oldest_readable().epochs.clone())?,
            false => self.manifest.load().lists.kept.clone(),
        };
        let readable = Readable::new(kept, &nodes.timeline, &self.schema);
        let idle = nodes.idle(&readable, epoch);
        // A node that only seems idle must not be dropped, since its rows would go with it.
        if !idle.is_empty() {
            self.check_nodes(&nodes, &mut |_| ())?;
        }
        for slots in idle.chunks(VACATED_TOGETHER) {
            let _applier = self.applier.lock();
            nodes.vacate(slots);
        }
        nodes.forget_idle(&readable, epoch);
        self.rows.forget(&idle);
        let mut applier = self.applier.lock();
        // An attempt that failed has left its slots there.
        applier.freed.extend(idle);
        let freed = applier.freed.clone();
        self.publish(&mut applier, |state| state.nodes.keep(&readable.epochs));
        drop(applier);

        nodes.keep(&readable.epochs);
        let (set, mut files) = (saver.next_files(), Vec::new());
        nodes.save((&readable, &order.frozen), &set, &mut files, &mut |bytes| pacer.add(bytes))?;
        let mut file = set.create(Kind::Freed);
        file.write(freed.as_bytes())?;
        file.finish(&mut files)?;
        self.check_nodes(&nodes, &mut |_| ())?;
        let mut manifest = self.manifest_after(order);
        manifest.files.retain(|file| !nodes::files::KINDS.iter().any(|&kind| file.is(kind)));
        manifest.files.extend(files);
        (manifest.lists.nodes, manifest.lists.dropped_before) =
            (order.progress(), readable.at_oldest);
        let layout = self.commit_layout(saver, manifest)?;
        self.publish(&mut self.applier.lock(), |state| state.layout = layout);
        Ok(())
    }
}

/// The slots that the manifest's order has freed, ascending. They are not used before the next order.
pub(super) fn freed_slots(dir: &Path, manifest: &Manifest) -> Result<Vec<u32>, StoreError> {
    let file = Loaded::read(dir, manifest.files_of(Kind::Freed).next())?;
    Ok(file.numbers().iter().copied().map(u32::from_le_bytes).collect())
}
