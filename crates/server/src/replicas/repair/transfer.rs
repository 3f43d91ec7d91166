//! Fetches a checkpoint's files from every peer that has them, with the bandwidth that is spare.
//!
//! A file is fetched in *pieces* of 2 MiB. Replicas of a partition have their largest files in common,
//! so the pieces are asked of the peers in turn. There is no fixed rate. The quickest piece so far
//! shows how long a peer takes when nothing is in the way. A piece that takes longer has waited for a
//! link, a disk or a core that others want, and is followed by a pause. So a copy is fast on an idle
//! cluster, and backs off on a busy one.
//!
//! Any peer's copy of a file may be damaged, so each file is checked as soon as it is complete. If it is
//! wrong, it is fetched from each peer alone. If all three replicas have it damaged, each bit is taken
//! from the two that agree, which gives the right file unless two are damaged in the same place. A
//! file of the log can be put to that vote even if the peers have divided their logs in other places. The
//! last resort, which needs no peer, is to mend this server's own copy with the parity that lies beside it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_graph::{FileEntry, Manifest};
use shoal_protocol::ServerId;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::budget::headroom::{Claim, Margin, Need};
use crate::peers::messages::ReadFile;
use crate::replicas::Replicas;
use crate::replicas::slot::Slot;
use crate::replicas::staging::{PIECE_BYTES, Staging};

const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
/// A piece may take this many times as long as the quickest before it counts as delayed.
const TOLERANCE: u32 = 2;
/// The pause is this many times the delay.
const YIELD: u32 = 2;
/// The longest pause between pieces, so that a copy finishes however busy its peers are. It still
/// allows 40 MiB/s from each.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

/// Two copies of a file are held in memory to be spliced, so a larger file is not.
const MOST_SPLICED_BYTES: u64 = 64 << 20;

/// A peer that has offered its checkpoint, and keeps its files while they are being copied.
pub(super) struct Source {
    pub server: ServerId,
    pub manifest: Manifest,
    quickest: Mutex<Duration>,
    /// Whether it has failed to send a piece. It is then asked only for what the others cannot give.
    has_failed: AtomicBool,
}

impl Source {
    pub fn new(server: ServerId, manifest: Manifest) -> Self {
        Self { server, manifest, quickest: Mutex::new(Duration::MAX), has_failed: false.into() }
    }

    pub fn has(&self, file: &FileEntry) -> bool {
        self.manifest.files.contains(file)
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
    pub sources: &'a [Source],
    /// This server's own folders of the partition.
    pub donors: &'a [PathBuf],
    /// The lacking files that have parity, each with a folder that has it.
    pub mendable: &'a [(FileEntry, PathBuf)],
}

/// Where the pieces of a file come from.
pub(super) enum Plan<'a> {
    /// From these peers in turn.
    Turns(Vec<&'a Source>),
    /// From a vote among two peers and the damaged file at this path.
    Vote([&'a Source; 2], PathBuf),
    /// From the damaged file in this folder, and its parity.
    Parity(PathBuf),
    /// From the whole file in memory.
    Spliced(Bytes),
}

impl Transfer<'_> {
    /// Fetches a file, by one plan after another until it matches its checksum.
    pub async fn run(&self, file: &FileEntry, claim: &Claim) -> Result<(), String> {
        let mut failure = format!("no peer has {}", file.name);
        for plan in self.plans(file) {
            match self.follow(&plan, file, claim).await {
                Ok(()) => return Ok(()),
                Err(problem) => failure = problem,
            }
        }
        Err(failure)
    }

    pub fn plans(&self, file: &FileEntry) -> Vec<Plan<'_>> {
        let mut holders = Vec::from_iter(self.sources.iter().filter(|source| source.has(file)));
        holders.sort_by_key(|source| source.has_failed.load(Relaxed));
        let working =
            Vec::from_iter(holders.iter().copied().filter(|it| !it.has_failed.load(Relaxed)));
        let mut plans = Vec::from_iter((working.len() > 1).then_some(Plan::Turns(working)));
        plans.extend(holders.iter().map(|&source| Plan::Turns(vec![source])));
        let voters = if file.is_log() { Vec::from_iter(self.sources) } else { Vec::new() };
        let pair = holders.first_chunk().or(voters.first_chunk());
        if let (Some(&pair), Some(donor)) = (pair, self.donors.first()) {
            plans.push(Plan::Vote(pair, donor.join(&file.name)));
        }
        let own = self.mendable.iter().filter(|(mendable, _)| mendable == file);
        plans.extend(own.map(|(_, dir)| Plan::Parity(dir.clone())));
        plans
    }

    /// Completes a file by one plan, and checks it.
    async fn follow(&self, plan: &Plan<'_>, file: &FileEntry, claim: &Claim) -> Result<(), String> {
        loop {
            let held = self.with_staged(file, Staging::held).await?;
            let (sender, pieces) = mpsc::channel(self.sources.len().max(1));
            futures::try_join!(
                self.fetch(plan, file, held, sender),
                self.write(file, held, pieces, claim)
            )?;
            if self.with_staged(file, Staging::check).await? {
                return Ok(());
            }
            // If the file was begun by another plan, that one may be to blame. So begin it again.
            if held == 0 {
                return Err(format!("every copy of {} is damaged", file.name));
            }
        }
    }

    async fn with_staged<T: Send + 'static>(
        &self,
        file: &FileEntry,
        job: fn(&Staging, &FileEntry) -> io::Result<T>,
    ) -> Result<T, String> {
        let (staging, entry) = (self.staging.clone(), file.clone());
        let done = self.replicas.ports.disk.behind_reads(file.bytes, move || job(&staging, &entry));
        done.await.map_err(|error| format!("cannot read the copy of {}: {error}", file.name))
    }

    /// Hands over the pieces from `offset` on, in order, with one under way from each peer.
    pub async fn fetch(
        &self,
        plan: &Plan<'_>,
        file: &FileEntry,
        offset: u64,
        pieces: mpsc::Sender<Bytes>,
    ) -> Result<(), String> {
        let ask = |(turn, offset): (usize, u64)| async move {
            match plan {
                Plan::Turns(sources) => {
                    self.piece(sources[turn % sources.len()], file, offset).await
                }
                Plan::Vote(peers, own) => self.vote(*peers, own.clone(), file, offset).await,
                Plan::Parity(dir) => self.mend(dir.clone(), file.clone(), offset).await,
                Plan::Spliced(whole) => {
                    Ok(whole.slice(offset as usize..file.bytes.min(offset + PIECE_BYTES) as usize))
                }
            }
        };
        let at_once = if let Plan::Turns(sources) = plan { sources.len() } else { 1 };
        let asked: Vec<_> =
            (offset..file.bytes).step_by(PIECE_BYTES as usize).enumerate().collect();
        let mut answers = stream::iter(asked).map(ask).buffered(at_once);
        while let Some(piece) = answers.try_next().await? {
            if pieces.send(piece).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// The piece in which each bit is as most of three copies have it.
    async fn vote(
        &self,
        [first, second]: [&Source; 2],
        own: PathBuf,
        file: &FileEntry,
        offset: u64,
    ) -> Result<Bytes, String> {
        let (first, second) = futures::try_join!(
            self.same_bytes(first, file, offset),
            self.same_bytes(second, file, offset)
        )?;
        let job = move || {
            let mut piece = vec![0; first.len()];
            File::open(own)?.read_exact_at(&mut piece, offset)?;
            for ((own, first), second) in piece.iter_mut().zip(first).zip(second) {
                *own = first & second | *own & (first | second);
            }
            io::Result::Ok(piece.into())
        };
        let voted = self.replicas.ports.disk.behind_reads(PIECE_BYTES, job).await;
        voted
            .map_err(|error| format!("no peer sent a sound {}, nor is it here: {error}", file.name))
    }

    /// Completes a file by [splicing](FileEntry::splice) this server's damaged copy with one peer's. That takes
    /// a search, so it is left to a salvage.
    pub async fn splice(&self, file: &FileEntry, claim: &Claim) -> Result<(), String> {
        let failure = || format!("no two copies of {} add up to it", file.name);
        let donor = self.donors.first().filter(|_| file.bytes <= MOST_SPLICED_BYTES);
        let donor = donor.ok_or_else(failure)?;
        let _memory = self
            .replicas
            .headroom
            .claim(Need { disk: 0, memory: 2 * file.bytes }, Margin::Narrow)?;
        for peer in self.sources {
            let Ok(theirs) = self.same_file(peer, file).await else { continue };
            let (donor, entry) = (donor.clone(), file.clone());
            let job = move || entry.splice(entry.read_damaged(&donor), &theirs);
            if let Some(whole) = self.replicas.ports.disk.behind_reads(file.bytes, job).await {
                return self.follow(&Plan::Spliced(whole.into()), file, claim).await;
            }
        }
        Err(failure())
    }

    /// All of a file as a peer has it. It is not checked.
    pub async fn same_file(&self, peer: &Source, file: &FileEntry) -> Result<Vec<u8>, String> {
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < file.bytes {
            bytes.extend_from_slice(&self.same_bytes(peer, file, bytes.len() as u64).await?);
        }
        Ok(bytes)
    }

    /// A piece of a file as a peer has it, in the same file or in its own log. It is not checked.
    async fn same_bytes(
        &self,
        peer: &Source,
        file: &FileEntry,
        offset: u64,
    ) -> Result<Bytes, String> {
        match peer.has(file) {
            true => self.piece(peer, file, offset).await,
            false if file.is_log() => self.piece_of_log(peer, file, offset).await,
            false => Err(format!("server {} does not have {}", peer.server, file.name)),
        }
    }

    /// The bytes of a peer's log that are as far from its end as a piece of `file` is from the end of its own
    /// log. Logs that hold the same writes nearly always end in the same bytes, however they are divided.
    async fn piece_of_log(
        &self,
        source: &Source,
        file: &FileEntry,
        offset: u64,
    ) -> Result<Bytes, String> {
        let own = self.staging.manifest.files.iter().filter(|it| it.is_log());
        let from_end = own.skip_while(|&it| it != file).map(|it| it.bytes).sum::<u64>() - offset;
        let theirs = source.manifest.files.iter().filter(|it| it.is_log());
        let start = theirs.clone().map(|it| it.bytes).sum::<u64>().checked_sub(from_end);
        let mut start = start.ok_or_else(|| format!("no peer has {}", file.name))?;
        let (mut piece, length) = (Vec::new(), (file.bytes - offset).min(PIECE_BYTES) as usize);
        for log in theirs {
            if start < log.bytes && piece.len() < length {
                piece.extend_from_slice(&self.piece(source, log, start).await?);
            }
            start = start.saturating_sub(log.bytes);
        }
        piece.truncate(length);
        Ok(piece.into())
    }

    /// The piece as this server's own copy has it, once that is mended with its parity.
    async fn mend(&self, dir: PathBuf, file: FileEntry, offset: u64) -> Result<Bytes, String> {
        let job = move || {
            let (mut piece, end) = (Vec::new(), file.bytes.min(offset + PIECE_BYTES));
            while offset + (piece.len() as u64) < end {
                let span = file.mended_span(&dir, offset + piece.len() as u64);
                piece.extend(span.map_err(|error| format!("cannot mend {}: {error}", file.name))?);
            }
            piece.truncate((end - offset) as usize);
            Ok(piece.into())
        };
        self.replicas.ports.disk.behind_reads(PIECE_BYTES, job).await
    }

    /// Asks one server for a piece, which is not checked.
    pub async fn piece(
        &self,
        source: &Source,
        file: &FileEntry,
        offset: u64,
    ) -> Result<Bytes, String> {
        self.ask(source, file, offset).await.inspect_err(|_| source.has_failed.store(true, Relaxed))
    }

    async fn ask(&self, source: &Source, file: &FileEntry, offset: u64) -> Result<Bytes, String> {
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
        claim: &Claim,
    ) -> Result<(), String> {
        while let Some(piece) = pieces.recv().await {
            let (staging, entry, bytes) = (self.staging.clone(), file.clone(), piece.len() as u64);
            self.replicas.headroom.receive(claim, bytes, Margin::Narrow)?;
            let job = move || staging.write(&entry, offset, &piece);
            let written = self.replicas.ports.disk.behind_reads(bytes, job).await;
            let written = written.inspect_err(|_| self.replicas.decline_move(self.slot));
            written.map_err(|error| format!("cannot write {}: {error}", file.name))?;
            offset += bytes;
            self.report_progress(file, offset);
        }
        Ok(())
    }
}
