//! Repairs a replica on a disk that has no room for new files beside the old ones.
//!
//! There are two ways, and both first read the peers' files through without storing them.
//!
//! - A damaged file is *patched*: the pages in which it differs are overwritten, once the checksum of the
//!   whole file has proved the new bytes right. That destroys nothing, so one sound peer is enough.
//! - The old checkpoint is *given up*, apart from the files that the new one shares with it. That needs
//!   proof that a majority of the replicas holds every write that it held, in files that are sound.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use futures::TryStreamExt;
use futures::future::join_all;
use shoal_graph::{FileEntry, PAGE_BYTES};
use shoal_types::Epoch;
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use super::offers::Wanted;
use super::transfer::{Offer, Source, Transfer};
use crate::replicas::slot::Slot;

/// A patch waits in memory until it is proved right. A file with more damage than this is not patched.
const PATCH_BYTES: usize = 8 << 20;

/// The pages in which a file on this disk differs from the pieces that it is compared with.
struct Patch {
    file: File,
    /// Each has its offset.
    pages: Vec<(u64, Vec<u8>)>,
}

impl Patch {
    /// Blocks.
    fn compare(&mut self, offset: u64, piece: &[u8]) -> Result<(), String> {
        let mut own = [0; PAGE_BYTES];
        for (offset, page) in (offset..).step_by(PAGE_BYTES).zip(piece.chunks(PAGE_BYTES)) {
            let own = &mut own[..page.len()];
            if self.file.read_exact_at(own, offset).is_err() || own != page {
                self.pages.push((offset, page.to_vec()));
            }
        }
        match self.pages.len() * PAGE_BYTES <= PATCH_BYTES {
            true => Ok(()),
            false => Err("too much of it is damaged".to_owned()),
        }
    }

    /// Blocks.
    fn apply(self, length: u64) -> io::Result<()> {
        self.pages.iter().try_for_each(|(offset, page)| self.file.write_all_at(page, *offset))?;
        self.file.set_len(length)?;
        self.file.sync_all()
    }
}

/// Proof that this server's checkpoint may be given up. The peers are not offered it while this exists.
pub(super) struct Needless<'a> {
    slot: &'a Slot,
    /// A majority of the replicas has this epoch in its checkpoints.
    pub held: Epoch,
}

impl<'a> Needless<'a> {
    fn new(slot: &'a Slot, held: Epoch) -> Self {
        slot.is_withdrawn.store(true, SeqCst);
        Self { slot, held }
    }
}

impl Drop for Needless<'_> {
    fn drop(&mut self) {
        self.slot.is_withdrawn.store(false, SeqCst);
    }
}

impl Transfer<'_> {
    /// Mends this server's copy of a file where it lies. A manifest of that folder must list `file`, or
    /// another file of the same name might be overwritten.
    pub(super) async fn patch(&self, file: &FileEntry, path: &Path) -> Result<(), String> {
        let disk = &self.replicas.ports.disk;
        let room = self.replicas.budget.promise(disk, PATCH_BYTES as u64, Instant::now()).await;
        let _room = room.map_err(|shortage| shortage.to_string())?;
        let (path, length) = (path.to_owned(), file.bytes);
        let own = disk.run(move || File::options().read(true).write(true).open(path)).await;
        let patch = Patch { file: own.map_err(|it| it.to_string())?, pages: Vec::new() };
        let patch = self.read_through(file, patch, Patch::compare).await?;
        disk.run(move || patch.apply(length)).await.map_err(|it| it.to_string())
    }

    /// Proves that a majority of the replicas has sound checkpoints that could replace this server's own.
    /// The files for which `is_kept` is true need no proof.
    pub(super) async fn prove_needless(
        &self,
        offers: &[Offer],
        wanted: Wanted,
        is_kept: impl Fn(&FileEntry) -> bool,
    ) -> Option<Needless<'_>> {
        let ports = &self.replicas.ports;
        let are_majority = |peers: &[&Offer]| {
            let is_among = |server| peers.iter().any(|peer| peer.server == server);
            ports.state().placement(self.slot.partition).is_some_and(|it| it.is_durable(is_among))
        };
        let mut peers = Vec::from_iter(offers);
        peers.retain(|peer| wanted.is_met_by(&peer.manifest, &ports.state()));
        if !are_majority(&peers) {
            return None;
        }
        let proofs = join_all(peers.iter().map(|peer| self.is_sound(peer, &is_kept))).await;
        let sound = peers.into_iter().zip(proofs).filter(|&(_, is_sound)| is_sound);
        let mut peers = Vec::from_iter(sound.map(|(peer, _)| peer));
        let held = peers.iter().map(|peer| peer.manifest.epoch).min()?;
        if !are_majority(&peers) || !ports.catalog.is_agreed(&ports.state()).await {
            return None;
        }
        // That took time, in which a peer may have been lost, or have come to the same conclusion on this
        // server's word. Each withdraws its offer before it asks again, so at most one of two goes on.
        let proof = Needless::new(self.slot, held);
        let offers = self.replicas.offers(self.slot, |_| false).await;
        peers.retain(|peer| {
            offers.iter().any(|it| it.server == peer.server && it.manifest.epoch >= held)
        });
        are_majority(&peers).then_some(proof)
    }

    async fn is_sound(&self, peer: &Offer, is_kept: &impl Fn(&FileEntry) -> bool) -> bool {
        let sources = vec![Source::new(peer.server, std::slice::from_ref(peer))];
        let alone = Transfer { sources, donors: &[], lacking: 0.into(), ..*self };
        for file in &peer.manifest.files {
            if !is_kept(file) && alone.read_through(file, (), |(), _, _| Ok(())).await.is_err() {
                return false;
            }
        }
        true
    }

    /// Passes each piece of a file to `each`, which may block, and fails unless together they match the
    /// file's checksum.
    async fn read_through<T: Send + 'static>(
        &self,
        file: &FileEntry,
        mut state: T,
        each: fn(&mut T, u64, &[u8]) -> Result<(), String>,
    ) -> Result<T, String> {
        let (mut pieces, mut hasher, mut offset) =
            (self.spans(file, 0), Box::<Xxh3Default>::default(), 0);
        while let Some(piece) = pieces.try_next().await? {
            let bytes = piece.len() as u64;
            let job = move || {
                hasher.update(&piece);
                each(&mut state, offset, &piece).map(|()| (state, hasher))
            };
            (state, hasher) = self.replicas.ports.disk.behind_reads(bytes, job).await?;
            offset += bytes;
        }
        match hasher.digest() == file.checksum {
            true => Ok(state),
            false => Err("the peers' copies are damaged".to_owned()),
        }
    }
}
