//! Adds to the [archive](crate::archive) of a table of string ids, and merges its files.

use std::sync::atomic::Ordering::Relaxed;

use super::Replica;
use super::pending::Pending;
use super::saver::{Pacer, Saver};
use super::work::Work;
use crate::archive::{Added, Archive};
use crate::state::State;
use crate::{BrokenInvariant, Epoch, Part, StoreError, TableId};

impl Replica {
    /// From now on, keeps the nodes that are written on disk, and not in memory. The replica must be of a
    /// [table of names](shoal_types::names), and takes nothing from a write but its new nodes. Those can be
    /// located and scanned, and their ids and rows can be read. They have no neighbor lists.
    ///
    /// A replica that has archived anything goes on doing so, even after it has been opened again.
    pub fn archive_names(&self) {
        self.archives.store(
            self.schema.names().is_some() && self.schema.timed.is_none() && !self.schema.is_typed(),
            Relaxed,
        );
    }

    /// Whether a look-up may have to read the disk.
    pub fn has_archive(&self) -> bool {
        !self.state.load().archive.is_empty()
    }

    /// The archive of `state` with the new nodes of an epoch's parts, which this takes. It takes none if the
    /// replica keeps its nodes in slots.
    pub(super) fn archive<'a>(
        &self,
        state: &State,
        epoch: Epoch,
        parts: impl Iterator<Item = &'a Part>,
    ) -> Result<(Archive, Added), BrokenInvariant> {
        let (mut archive, mut added) = (state.archive.clone(), Added::default());
        if archive.is_empty() && !self.archives.load(Relaxed) {
            return Ok((archive, added));
        }
        let (broken, width) =
            (|it: &str| BrokenInvariant { epoch, problem: it.into() }, self.schema.row_bytes());
        for part in parts {
            if !part.fits(&self.schema, |it| state.only(it)) {
                return Err(broken("a part does not fit the schema"));
            }
            let places = foldhash::HashMap::from_iter(
                part.rows[TableId::ROWS].nodes.iter().copied().zip(0..),
            );
            for &id in &part.nodes[TableId::NODES].created {
                let row = u64::from(state.nodes[0].slot_count) + archive.nodes;
                let place = places.get(&state.nodes[0].handle_of_row(row));
                let place: usize = *place.ok_or_else(|| broken("a new node has no row"))?;
                archive.add_node(
                    row,
                    (id, &part.rows[TableId::ROWS].rows[place * width..][..width]),
                    epoch,
                    &mut added,
                );
            }
            part.nodes[TableId::NODES]
                .named
                .iter()
                .for_each(|&(id, node)| archive.add_id(id, node, epoch, &mut added));
        }
        Ok((archive, added))
    }

    pub(super) fn due_strings(&self) -> Option<Work> {
        self.state.load().archive.wants_merge(&self.manifest.load()).then_some(Work::Strings)
    }

    /// Writes the oldest stripe of the archive again.
    pub(super) fn merge_archive(
        &self,
        saver: &mut Saver,
        order: &Pending,
        pacer: &mut Pacer,
    ) -> Result<(), StoreError> {
        let (archive, epoch) = (self.state.load().archive.clone(), order.epoch);
        let mut manifest = self.manifest_after(order);
        archive.merge_stripe(
            &|row| order.has_erased_row(row),
            &mut || saver.next_files(),
            &mut manifest,
            &mut |bytes| pacer.add(bytes),
        )?;
        let files = archive.prepare(&self.folder, &manifest)?;
        self.commit(saver, manifest)?;
        self.publish(&mut self.applier.lock(), |state| state.archive.adopt(files, epoch));
        Ok(())
    }
}
