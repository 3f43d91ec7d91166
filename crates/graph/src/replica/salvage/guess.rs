//! Mends the files of a stripe that every replica has damaged, in different places and at different epochs.
//!
//! Stripes of different epochs do not line up byte by byte. So a peer's damaged stripe is
//! [written again](super::stripes) as it would have been at the epoch of this replica's. That *guess* is a second
//! damaged copy of the same files, and the two are [spliced](FileEntry::splice). Nothing in a guess is trusted,
//! since a spliced file must match the checksum in the manifest.

use std::fs;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64;

use super::Remains;
use super::lists::stripe_files;
use super::log::Log;
use super::slots::Stranger;
use super::stripes::{Lender, rewrite};
use crate::disk::folder::{FileSet, Folder, Kind};
use crate::nodes::life::Readable;
use crate::{FileEntry, StoreError};

impl Remains {
    /// Whether it has lost a file that [`Remains::mend_stripes`] might mend.
    pub fn has_lost_stripes(&self) -> bool {
        self.lost().any(|file| file.is_of_stripe() || file.is(Kind::Strings))
    }

    /// Mends what it can of the lost stripes of its lists and its archive, into its own folder. Its damaged copies are in the
    /// folder `damaged`, and those of the `peers` lie beside their sound files. Guesses are written in the
    /// folder `scratch`, which must not exist. Blocks.
    pub fn mend_stripes(
        &mut self,
        damaged: &Path,
        peers: &[Remains],
        scratch: &Path,
    ) -> Result<(), StoreError> {
        self.mend_archive(peers, scratch)?;
        let (own, schema) = (&self.clone(), self.manifest.schema);
        let Some(Stranger { nodes, .. }) = Stranger::load(own, own.manifest.epoch)? else {
            return Ok(());
        };
        let peers = Vec::from_iter(peers.iter().filter(|it| own.may_share_slots(&it.manifest)));
        let log = Log::survey(&[&[own], &peers[..]].concat(), own.manifest.epoch)?;
        let folder = Folder::new(scratch, &schema, own.manifest.partition);
        for peer in peers {
            let lender = [Lender { remains: &peer.as_found(), log: &log, slots: None }];
            for stripe @ (layout, _) in &own.manifest.lists.stripes {
                let mut lost = stripe_files((own, stripe));
                lost.retain(|file| !self.sound.contains(file));
                if lost.is_empty() {
                    continue;
                }
                fs::create_dir(scratch).map_err(StoreError::at(scratch))?;
                let (epoch, serial) = (layout.files.epoch, layout.files.serial);
                let set = FileSet { folder: folder.clone(), epoch, serial, durable: false };
                let readable = Readable::new(layout.kept.clone(), &nodes.timeline, &schema);
                let shape = (layout.first..layout.first + layout.nodes, Some(layout.width));
                if rewrite((own, &lender), (&nodes, &readable), shape, (&set, &mut vec![])).is_ok()
                {
                    lost.into_iter().try_for_each(|file| self.splice(file, [damaged, scratch]))?;
                }
                fs::remove_dir_all(scratch).map_err(StoreError::at(scratch))?;
            }
        }
        Ok(())
    }

    /// The same replica, as if the damaged entries of its stripes were right as they are. Their earlier
    /// degrees must be sound, since a merge computes with those.
    fn as_found(&self) -> Self {
        let mut found = self.clone();
        let is_past = |it: &FileEntry| it.is(Kind::PastStarts) || it.is(Kind::PastDegrees);
        for file in found.manifest.files.iter_mut().filter(|it| it.is_of_stripe() && !is_past(it)) {
            if !self.sound.contains(file)
                && let Ok(bytes) = fs::read(self.dir.join(&file.name))
            {
                file.checksum = xxh3_64(&bytes);
                found.sound.push(file.clone());
            }
        }
        found
    }

    /// Makes a lost file sound, if its copies in two folders add up to it.
    fn splice(&mut self, file: &FileEntry, folders: [&Path; 2]) -> Result<(), StoreError> {
        let [one, other] = folders.map(|dir| file.read_damaged(dir));
        if let Some(whole) = file.splice(one, &other) {
            // What lies there may be a link to another folder's file, so it is not written over.
            let path = self.dir.join(&file.name);
            let _ = fs::remove_file(&path);
            fs::write(&path, whole).map_err(StoreError::at(&path))?;
            self.sound.push(file.clone());
        }
        Ok(())
    }
}
