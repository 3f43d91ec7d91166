//! Finds damage that no read has met: in the files, and in memory, as when a bit flips.
//!
//! Reads do not check what is already in memory. So the scrub checks it from time to time, and whatever
//! writes it to a file checks it too. Otherwise the file would get a good checksum for bad contents.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Weak};

use super::{Checkpoint, Replica};
use crate::lists::Lists;
use crate::lists::tails::Filled;
use crate::nodes::Nodes;
use crate::nodes::ranges::Portion;
use crate::state::ListsState;
use crate::time::tables::TimeTables;
use crate::{Damage, Epoch, FileEntry, Manifest, StoreError};

impl Checkpoint {
    /// Reads a replica's files from the disk, to find damage. `pace` is told each amount read, and may
    /// sleep. `current` gives the replica's checkpoint, unless the replica has been closed.
    ///
    /// That can take hours, so it holds neither the replica nor its files. It leaves a file as soon as
    /// compaction has replaced it.
    pub fn scrub(
        current: &dyn Fn() -> Option<Self>,
        pace: &mut dyn FnMut(u64),
    ) -> Result<(), StoreError> {
        let Some(dir) = current().map(|it| it.dir) else { return Ok(()) };
        let verified = Manifest::read(&dir)
            .and_then(|_| Self::for_each_file(current, pace, FileEntry::verify_on_disk));
        match verified {
            Err(StoreError::Absent(_)) => Err(Damage::new(&dir, "its manifest is missing"))?,
            Err(StoreError::Io { path, source }) if source.raw_os_error() == Some(libc::EIO) => {
                Err(Damage::new(&path, source))?
            }
            verified => verified,
        }
    }

    /// Writes each file's parity and the checksums of its pages, if they are damaged or missing. The arguments
    /// are those of [`Checkpoint::scrub`].
    pub fn renew_companions(
        current: &dyn Fn() -> Option<Self>,
        pace: &mut dyn FnMut(u64),
    ) -> Result<(), StoreError> {
        Self::for_each_file(current, pace, |file, dir, goes_on| {
            file.renew_companions(dir, goes_on).map(drop)
        })
    }

    /// Runs `job` on each file, and tells it whether to go on. A file that has been replaced cannot fail.
    fn for_each_file(
        current: &dyn Fn() -> Option<Self>,
        pace: &mut dyn FnMut(u64),
        job: impl Fn(&FileEntry, &Path, &mut dyn FnMut(u64) -> bool) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let Some(Self { dir, manifest }) = current() else { return Ok(()) };
        // A pass may take a day. It begins anywhere, so that restarts do not keep it from the same files.
        let (mut files, start) = (manifest.files.clone(), crate::mix(manifest.serial) as usize);
        files.rotate_left(start.checked_rem(manifest.files.len()).unwrap_or(0));
        drop(manifest);
        files.iter().try_for_each(|file| {
            let is_in_use = || current().is_some_and(|it| it.manifest.files.contains(file));
            let goes_on = &mut |bytes| {
                pace(bytes);
                is_in_use()
            };
            job(file, &dir, goes_on).or_else(|error| if is_in_use() { Err(error) } else { Ok(()) })
        })
    }
}

impl Replica {
    /// [Scrubs](Checkpoint::scrub) its files.
    pub fn scrub(&self, pace: &mut dyn FnMut(u64)) -> Result<(), StoreError> {
        Checkpoint::scrub(&|| Some(self.checkpoint()), pace)
    }

    /// Checks the rows, the nodes and the neighbor lists in memory for damage. `pace` is told each amount
    /// checked, and may sleep.
    pub fn scrub_memory(&self, pace: &mut dyn FnMut(u64)) -> Result<(), Damage> {
        self.stores().try_for_each(|store| store.scrub(pace))?;
        self.state.load_full().archive.scrub_memory()?;
        for at in 0..self.present_schema().node_types.len() {
            let nodes = self.state.load().nodes[at].clone();
            self.check_nodes(&nodes, pace)?;
            self.check_times(&self.state.load_full().times[at])?;
        }
        self.sealed.cache.scrub(pace);
        (0..self.present_schema().relations.len()).try_for_each(|at| self.scrub_lists(at, pace))
    }

    fn scrub_lists(&self, relation: usize, pace: &mut dyn FnMut(u64)) -> Result<(), Damage> {
        self.scrub_shelves(relation, pace)?;
        // Stripes may be replaced while `pace` sleeps, so each is found by a slot, and none is held.
        let mut next = Some(0);
        while let Some(slot) = next {
            let state = self.state.load_full();
            let ListsState { lists, filled, of_type, .. } = &state.lists[relation];
            let (index, slots) = (lists.index_of(slot), state.nodes[*of_type].slot_count);
            self.check_lists(
                lists,
                lists.slots_of(index..index + 1),
                filled,
                state.applied,
                slots,
            )?;
            let live = &lists.stripes[index];
            live.forget_wrong_cuts();
            let bytes = live.stripe.memory_bytes() + live.tails.bytes(&filled[index]);
            next = lists.stripes.get(index + 1).map(|next| next.stripe.layout.first);
            drop(state);
            pace(bytes);
        }
        Ok(())
    }

    /// Nothing is held while `pace` sleeps, so that segments can be freed meanwhile.
    fn scrub_shelves(&self, relation: usize, pace: &mut dyn FnMut(u64)) -> Result<(), Damage> {
        let shelves = self.state.load().lists[relation].shelves.clone();
        let all = Vec::from_iter(shelves.iter().flat_map(|it| it.in_memory()).map(Arc::downgrade));
        shelves.iter().flat_map(|it| &it.segments).for_each(|it| it.stored.forget_cuts());
        drop(shelves);
        for memory in all.iter().filter_map(Weak::upgrade) {
            let bytes = memory.is_intact().then(|| memory.bytes().len() as u64);
            drop(memory);
            pace(bytes.ok_or_else(|| changed_in_memory(&self.folder.dir))?);
        }
        Ok(())
    }

    /// Checks the tables of nodes. The caller must not hold the applier's lock.
    pub(super) fn check_nodes(
        &self,
        nodes: &Nodes,
        pace: &mut dyn FnMut(u64),
    ) -> Result<(), Damage> {
        self.require_nodes(nodes.is_intact(&self.applier, pace))
    }

    /// The same for what a save of some portions writes.
    pub(super) fn check_portions(&self, nodes: &Nodes, some: &[&Portion]) -> Result<(), Damage> {
        let are_intact = some.iter().all(|it| nodes.is_intact_in(it, &self.applier, &mut |_| ()));
        self.require_nodes(are_intact && nodes.timeline.is_intact())
    }

    fn require_nodes(&self, is_intact: bool) -> Result<(), Damage> {
        let problem = "a table of nodes has changed in this machine's memory";
        is_intact.then_some(()).ok_or_else(|| Damage::new(&self.folder.dir, problem))
    }

    pub(super) fn check_times(&self, times: &TimeTables) -> Result<(), Damage> {
        let problem = "a table of times has changed in this machine's memory";
        times.is_intact().then_some(()).ok_or_else(|| Damage::new(&self.folder.dir, problem))
    }

    /// Checks the stripes of the `wanted` slots, and their tails up to `epoch`. At that epoch the tails were filled as
    /// `filled` says, and the partition had this many `slots`.
    pub(super) fn check_lists(
        &self,
        lists: &Lists,
        wanted: Range<u32>,
        filled: &[Filled],
        epoch: Epoch,
        slots: u32,
    ) -> Result<(), Damage> {
        let mut run = lists.index_of(wanted.start)..=lists.index_of(wanted.end - 1);
        let wanted = Filled::checked_with(wanted);
        let is_intact = run.all(|index| {
            let live = &lists.stripes[index];
            let end = lists.stripes.get(index + 1).map_or(slots, |next| next.stripe.layout.first);
            let own = wanted.start.max(live.stripe.layout.first)..wanted.end.min(end);
            live.is_intact(own, epoch, &filled[index])
        });
        is_intact.then_some(()).ok_or_else(|| changed_in_memory(&self.folder.dir))
    }
}

pub(super) fn changed_in_memory(dir: &Path) -> Damage {
    Damage::new(dir, "a neighbor list has changed in this machine's memory")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::NewRow;
    use crate::{Dtype, GraphId, NodeId, PartitionId, Schema, SegmentWriter};

    #[test]
    fn a_slot_that_passes_to_another_node_during_a_scrub_is_not_damage() {
        let dir = tempfile::tempdir().unwrap();
        let schema = Schema::plain(GraphId(1), 1, 1, Dtype::Float32);
        let mut writer = SegmentWriter::create(dir.path(), &schema, PartitionId(0)).unwrap();
        writer.write_directory(&[]).unwrap();
        writer.finish().unwrap().install(dir.path()).unwrap();
        let replica = Replica::open(dir.path()).unwrap();
        std::thread::scope(|scope| {
            let applier = scope.spawn(|| {
                for epoch in 2..100 {
                    let id = |slot| NodeId(epoch * 1000 + i64::from(slot));
                    let new = |slot| NewRow { slot, id: id(slot), time: 0, bytes: &[0; 4] };
                    replica.state.load().rows[0].store.append(
                        Epoch(epoch as u64),
                        0..1000,
                        &Vec::from_iter((0..1000).map(new)),
                    );
                    // Only rows that have been saved can be dropped.
                    replica.apply(Epoch(epoch as u64), []).unwrap();
                    replica.compact(&mut |_| ()).unwrap();
                }
            });
            while !applier.is_finished() {
                replica.scrub_memory(&mut |_| ()).unwrap();
            }
        });
    }
}
