//! Fetches a checkpoint's files from every peer that has them, with the bandwidth that is spare.
//!
//! A file is fetched in *pieces* of 2 MiB. Replicas of a partition have their largest files in common,
//! so the pieces are asked of the peers in turn. There is no fixed rate. The quickest piece so far
//! shows how long a peer takes when nothing is in the way. A piece that takes longer has waited for a
//! link, a disk or a core that others want, and is followed by a pause. So a copy is fast on an idle
//! cluster, and backs off on a busy one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_graph::{FileEntry, Manifest};
use shoal_protocol::ServerId;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::Replicas;
use super::headroom::{Claim, Margin};
use super::messages::ReadFile;
use super::slot::Slot;
use super::staging::{PIECE_BYTES, Staging};

const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
/// A piece may take this many times as long as the quickest before it counts as delayed.
const TOLERANCE: u32 = 2;
/// The pause is this many times the delay.
const YIELD: u32 = 2;
/// The longest pause between pieces, so that a copy finishes however busy its peers are. It still
/// allows 40 MiB/s from each.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

/// A peer that has offered its checkpoint, and keeps its files while they are being copied.
pub(super) struct Source {
    pub server: ServerId,
    pub manifest: Manifest,
    quickest: Mutex<Duration>,
}

impl Source {
    pub fn new(server: ServerId, manifest: Manifest) -> Self {
        Self { server, manifest, quickest: Mutex::new(Duration::MAX) }
    }

    /// How long to wait after a whole piece that took this long.
    fn pause_after(&self, took: Duration) -> Duration {
        let mut quickest = self.quickest.lock();
        *quickest = took.min(*quickest);
        (took.saturating_sub(*quickest * TOLERANCE) * YIELD).min(LONGEST_PAUSE)
    }
}

/// The copying of one replica.
pub(super) struct Transfer<'a> {
    pub replicas: &'a Replicas,
    pub slot: &'a Slot,
    pub staging: &'a Arc<Staging>,
    pub claim: &'a Claim,
    /// The first source has every file. The others help with the files that they have too.
    pub sources: &'a [Source],
}

impl Transfer<'_> {
    /// Fetches whatever the folder of the new copy still lacks.
    pub async fn run(&self) -> Result<(), String> {
        for file in &self.staging.manifest.files {
            let (staging, entry) = (self.staging.clone(), file.clone());
            let held = self.replicas.ports.disk.run(move || staging.held(&entry)).await;
            let (sender, pieces) = mpsc::channel(self.sources.len());
            futures::try_join!(self.fetch(file, held, sender), self.write(file, held, pieces))?;
        }
        Ok(())
    }

    /// Hands over the pieces from `offset` on, in order, with one under way from each peer.
    async fn fetch(
        &self,
        file: &FileEntry,
        offset: u64,
        pieces: mpsc::Sender<Bytes>,
    ) -> Result<(), String> {
        let has_it = |source: &&Source| source.manifest.files.contains(file);
        let sources: Vec<&Source> = self.sources.iter().filter(has_it).collect();
        let offsets = (offset..file.bytes).step_by(PIECE_BYTES as usize);
        let ask = |(turn, offset)| self.piece(sources[turn % sources.len()], file, offset);
        let asked: Vec<_> = offsets.enumerate().collect();
        let mut answers = stream::iter(asked).map(ask).buffered(sources.len());
        while let Some(piece) = answers.try_next().await? {
            if pieces.send(piece).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    async fn piece(&self, source: &Source, file: &FileEntry, offset: u64) -> Result<Bytes, String> {
        let (Slot { graph, partition, .. }, peer) = (self.slot, source.server);
        let question = ReadFile { partition: *partition, file: file.clone(), offset };
        let asked = Instant::now();
        let piece = timeout(PIECE_TIMEOUT, self.replicas.ask(*graph, peer, question)).await;
        let piece = piece.map_err(|_| format!("server {peer} fell silent"))??;
        if piece.len() as u64 != (file.bytes - offset).min(PIECE_BYTES) {
            return Err(format!("server {peer} sent too little of {}", file.name));
        }
        if piece.len() as u64 == PIECE_BYTES {
            sleep(source.pause_after(asked.elapsed())).await;
        }
        Ok(piece)
    }

    fn report_progress(&self, file: &FileEntry, offset: u64) {
        let manifest = &self.staging.manifest;
        let earlier = manifest.files.iter().take_while(|&earlier| earlier != file);
        let copied = earlier.map(|earlier| earlier.bytes).sum::<u64>() + offset;
        *self.slot.copied.lock() = Some(copied as f64 / manifest.bytes() as f64);
    }

    async fn write(
        &self,
        file: &FileEntry,
        mut offset: u64,
        mut pieces: mpsc::Receiver<Bytes>,
    ) -> Result<(), String> {
        while let Some(piece) = pieces.recv().await {
            let (staging, entry, bytes) = (self.staging.clone(), file.clone(), piece.len() as u64);
            self.replicas.headroom.receive(self.claim, bytes, Margin::Narrow)?;
            let job = move || staging.write(&entry, offset, &piece);
            let written = self.replicas.ports.disk.behind_reads(bytes, job).await;
            written.map_err(|error| format!("cannot write {}: {error}", file.name))?;
            offset += bytes;
            self.report_progress(file, offset);
        }
        Ok(())
    }
}
