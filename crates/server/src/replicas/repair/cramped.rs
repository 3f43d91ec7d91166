//! Repairs a replica on a disk that has no room for new files beside the old ones.
//!
//! There are two ways, and both first read the peers' files through without storing them.
//!
//! - A damaged file is *patched*: the blocks in which it differs are overwritten, once the checksum of the
//!   whole file has proved the new bytes right. That destroys nothing, so one sound peer is enough.
//! - The old checkpoint is *given up*, apart from the files that the new one shares with it. That needs
//!   proof that a majority of the replicas holds every write that it held, in files that are sound.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use futures::future::join_all;
use shoal_graph::FileEntry;
use shoal_types::Epoch;
use tokio::sync::mpsc;
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3Default;

use super::offers::Wanted;
use super::transfer::{Plan, Source, Transfer};
use crate::replicas::slot::Slot;

const BLOCK_BYTES: usize = 4 << 10;
/// A patch waits in memory until it is proved right. A file with more damage than this is not patched.
const PATCH_BYTES: usize = 8 << 20;

/// The blocks in which a file on this disk differs from the pieces that it is compared with.
struct Patch {
    file: File,
    /// Each has its offset.
    blocks: Vec<(u64, Vec<u8>)>,
}

impl Patch {
    /// Blocks.
    fn compare(&mut self, offset: u64, piece: &[u8]) -> Result<(), String> {
        let mut own = [0; BLOCK_BYTES];
        for (offset, block) in (offset..).step_by(BLOCK_BYTES).zip(piece.chunks(BLOCK_BYTES)) {
            let own = &mut own[..block.len()];
            if self.file.read_exact_at(own, offset).is_err() || own != block {
                self.blocks.push((offset, block.to_vec()));
            }
        }
        match self.blocks.len() * BLOCK_BYTES <= PATCH_BYTES {
            true => Ok(()),
            false => Err("too much of it is damaged".to_owned()),
        }
    }

    /// Blocks.
    fn apply(self, length: u64) -> io::Result<()> {
        self.blocks
            .iter()
            .try_for_each(|(offset, block)| self.file.write_all_at(block, *offset))?;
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
        let mut failure = "no peer has it".to_owned();
        for plan in self.plans(file) {
            let (path, length) = (path.to_owned(), file.bytes);
            let own = disk.run(move || File::options().read(true).write(true).open(path)).await;
            let patch = Patch { file: own.map_err(|it| it.to_string())?, blocks: Vec::new() };
            match self.read_through(&plan, file, patch, Patch::compare).await {
                Ok(patch) => {
                    return disk
                        .run(move || patch.apply(length))
                        .await
                        .map_err(|it| it.to_string());
                }
                Err(problem) => failure = problem,
            }
        }
        Err(failure)
    }

    /// Proves that a majority of the replicas has sound checkpoints that could replace this server's own.
    /// The files for which `is_kept` is true need no proof.
    pub(super) async fn prove_needless(
        &self,
        wanted: Wanted,
        is_kept: impl Fn(&FileEntry) -> bool,
    ) -> Option<Needless<'_>> {
        let ports = &self.replicas.ports;
        let are_majority = |peers: &[&Source]| {
            let is_among = |server| peers.iter().any(|peer| peer.server == server);
            ports.state().placement(self.slot.partition).is_some_and(|it| it.is_durable(is_among))
        };
        let mut peers = Vec::from_iter(self.sources);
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

    async fn is_sound(&self, peer: &Source, is_kept: &impl Fn(&FileEntry) -> bool) -> bool {
        let plan = Plan::Turns(vec![peer]);
        for file in &peer.manifest.files {
            if !is_kept(file)
                && self.read_through(&plan, file, (), |(), _, _| Ok(())).await.is_err()
            {
                return false;
            }
        }
        true
    }

    /// Passes each piece of a file to `each`, which may block, and fails unless together they match the
    /// file's checksum.
    async fn read_through<T: Send + 'static>(
        &self,
        plan: &Plan<'_>,
        file: &FileEntry,
        mut state: T,
        each: fn(&mut T, u64, &[u8]) -> Result<(), String>,
    ) -> Result<T, String> {
        let (sender, mut pieces) = mpsc::channel::<Bytes>(1);
        let read = async move {
            let (mut hasher, mut offset) = (Box::<Xxh3Default>::default(), 0);
            while let Some(piece) = pieces.recv().await {
                let bytes = piece.len() as u64;
                let job = move || {
                    hasher.update(&piece);
                    each(&mut state, offset, &piece).map(|()| (state, hasher))
                };
                (state, hasher) = self.replicas.ports.disk.behind_reads(bytes, job).await?;
                offset += bytes;
            }
            Ok((state, hasher.digest()))
        };
        match futures::try_join!(self.fetch(plan, file, 0, sender), read)? {
            ((), (state, checksum)) if checksum == file.checksum => Ok(state),
            _ => Err("the peers' copies are damaged".to_owned()),
        }
    }
}
