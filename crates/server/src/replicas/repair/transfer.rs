//! Gathers a checkpoint's files: each page from whoever has it right.
//!
//! A file is gathered one [`Span`] of 2 MiB at a time. This server's own folders come first, and the peers are
//! asked only for the pages that are still lacking. Any peer will do, whether it is behind, ahead or damaged
//! itself. A finished file is checked against the manifest.
//!
//! The peers take turns, and there is no fixed rate. The quickest span so far shows how long a peer takes when
//! nothing is in the way. One that takes longer has waited for a link, a disk or a core that others want, and is
//! followed by a pause. So a copy is fast on an idle cluster, and backs off on a busy one.
//!
//! Several files are gathered at once, as far as the server's [traffic](super::traffic) allows. While the peers are
//! busy, that goes only for small files, whose time is spent in waiting, and for urgent copies.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shoal_graph::{FileEntry, Manifest, Pages, Span};
use shoal_protocol::ServerId;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use super::traffic::Place;
use crate::budget::headroom::{Claim, Margin};
use crate::peers::messages::ReadPages;
use crate::replicas::Replicas;
use crate::replicas::slot::Slot;
use crate::replicas::staging::{Staging, distinct};

const TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout for a peer that has offered no checkpoint, and so is probably down.
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A span may take this many times as long as the quickest before it counts as delayed.
const TOLERANCE: u32 = 2;
/// The pause is this many times the delay.
const YIELD: u32 = 2;
/// The longest pause between spans, so that a copy finishes however busy its peers are. It still
/// allows 40 MiB/s from each.
const LONGEST_PAUSE: Duration = Duration::from_millis(50);
/// The most files of one copy that are gathered at once.
const MOST_FILES: usize = 8;
/// A copy that gives way to urgent ones waits this long before each span. One that cannot begin a further file looks
/// again after the same time.
const CRAWL: Duration = Duration::from_millis(250);

/// A checkpoint that a peer has offered. It keeps the files while they are being copied.
pub(super) struct Offer {
    pub server: ServerId,
    pub manifest: Manifest,
}

/// A peer that is asked for pages.
pub(super) struct Source<'a> {
    server: ServerId,
    offered: Option<&'a Manifest>,
    quickest: Mutex<Duration>,
    /// Whether it has failed to answer. It is then not asked again.
    has_failed: AtomicBool,
    /// Whether its last whole span was delayed.
    is_busy: AtomicBool,
}

impl<'a> Source<'a> {
    pub fn new(server: ServerId, offers: &'a [Offer]) -> Self {
        let offered = offers.iter().find(|it| it.server == server).map(|it| &it.manifest);
        let (has_failed, is_busy) = Default::default();
        Self { server, offered, quickest: Mutex::new(Duration::MAX), has_failed, is_busy }
    }

    /// How long to wait after a whole span that took this long.
    fn pause_after(&self, took: Duration) -> Duration {
        let mut quickest = self.quickest.lock();
        *quickest = took.min(*quickest);
        self.is_busy.store(took > *quickest * TOLERANCE, Relaxed);
        (took.saturating_sub(*quickest * TOLERANCE) * YIELD).min(LONGEST_PAUSE)
    }
}

/// The gathering of one replica.
pub(super) struct Transfer<'a> {
    pub replicas: &'a Replicas,
    pub slot: &'a Slot,
    pub staging: &'a Arc<Staging>,
    pub sources: Vec<Source<'a>>,
    /// This server's own folders of the partition.
    pub donors: &'a [PathBuf],
    /// The bytes that have yet to be written.
    pub lacking: AtomicU64,
}

impl Transfer<'_> {
    /// Completes and checks these files, each of which comes with how much of it is here. A file that cannot be had
    /// yet does not hold up the others, whose only sound copies may be replaced soon.
    pub async fn run(
        &self,
        files: &[(FileEntry, u64)],
        claim: &Claim,
        place: &Place<'_>,
    ) -> Result<(), String> {
        self.lacking.store(files.iter().map(|(file, held)| file.bytes - held).sum(), Relaxed);
        let mut waiting = VecDeque::from_iter(files.iter().map(|it| &it.0));
        let (mut running, mut outcome) = (FuturesUnordered::new(), Ok(()));
        while waiting.len() + running.len() > 0 {
            while let Some(&file) = waiting.front() {
                let is_welcome = file.bytes <= Span::BYTES
                    || place.is_urgent
                    || !self.sources.iter().any(|it| it.is_busy.load(Relaxed));
                let may_join = is_welcome && running.len() < MOST_FILES && !place.must_yield();
                let room = may_join.then(|| place.room_for(file.bytes)).flatten();
                if room.is_none() && !running.is_empty() {
                    break;
                }
                waiting.pop_front();
                running.push(async move { (self.complete(file, claim, place).await, room).0 });
            }
            if let Ok(Some(ended)) = timeout(CRAWL, running.next()).await {
                outcome = outcome.and(ended);
            }
        }
        outcome
    }

    async fn complete(
        &self,
        file: &FileEntry,
        claim: &Claim,
        place: &Place<'_>,
    ) -> Result<(), String> {
        let mut offset = self.with_staged(file, 0, Staging::held).await?;
        let (mut spans, (sender, mut gathered)) = (self.spans(file, offset), mpsc::channel(2));
        let gather = async move {
            while let Some(span) = spans.try_next().await? {
                if place.must_yield() {
                    sleep(CRAWL).await;
                }
                let _ = sender.send(span).await;
            }
            Ok::<_, String>(())
        };
        let write = async {
            while let Some(span) = gathered.recv().await {
                offset = self.write(file, offset, span, claim).await?;
            }
            Ok(())
        };
        futures::try_join!(gather, write)?;
        match self.with_staged(file, file.bytes, Staging::finish).await? {
            true => Ok(()),
            false => Err(format!("every copy of {} is damaged", file.name)),
        }
    }

    /// The spans of a file from the one that has `offset` on, with one under way from each peer.
    pub fn spans(
        &self,
        file: &FileEntry,
        offset: u64,
    ) -> impl Stream<Item = Result<Vec<u8>, String>> + Unpin {
        let numbers = offset / Span::BYTES..file.bytes.div_ceil(Span::BYTES);
        stream::iter(numbers).map(|it| self.span(file, it)).buffered(self.sources.len().max(1))
    }

    async fn span(&self, file: &FileEntry, number: u64) -> Result<Vec<u8>, String> {
        let disk = &self.replicas.ports.disk;
        let (entry, donors, bytes) =
            (file.clone(), self.donors.to_vec(), file.bytes.min(Span::BYTES));
        let read_own = move || {
            let donors = Vec::from_iter(distinct(&donors, &entry).cloned());
            let mut span = Span::at(&entry, number * Span::BYTES);
            donors.iter().rev().for_each(|dir| span.add_folder(dir));
            (span, donors)
        };
        let (mut span, donors) = match self.donors {
            [] => read_own(),
            _ => disk.behind_reads(bytes, read_own).await,
        };
        let mut failures = String::new();
        for source in self.in_turn(file, number) {
            let Some(lacking) = span.lacking() else { break };
            match self.ask(source, file, number, lacking.clone()).await {
                Ok(pages) => span.add(lacking.start, pages),
                Err(failure) => {
                    source.has_failed.store(true, Relaxed);
                    failures += &format!(" ({failure})");
                }
            }
        }
        let finish = move || {
            donors.iter().take(1).for_each(|dir| span.add_parity(dir));
            span.finish()
        };
        disk.behind_reads(bytes, finish).await.map_err(|at| {
            let name = &file.name;
            format!(
                "{name} is damaged or cannot be read at byte {at}, and no peer has it{failures}"
            )
        })
    }

    /// The order in which the peers are asked for a span. Those whose checkpoints have the file come first.
    fn in_turn(&self, file: &FileEntry, span: u64) -> Vec<&Source<'_>> {
        let mut sources =
            Vec::from_iter(self.sources.iter().filter(|it| !it.has_failed.load(Relaxed)));
        let turn = span as usize % sources.len().max(1);
        sources.rotate_left(turn);
        sources.sort_by_key(|it| it.offered.is_none_or(|manifest| !manifest.files.contains(file)));
        sources
    }

    async fn ask(
        &self,
        source: &Source<'_>,
        file: &FileEntry,
        span: u64,
        pages: Range<usize>,
    ) -> Result<Pages, String> {
        let (&Slot { graph, partition, .. }, peer) = (self.slot, source.server);
        let (first, end) = (pages.start as u32, pages.end as u32);
        let question = ReadPages { partition, file: file.clone(), span, first, end };
        let (asked, limit) = (Instant::now(), source.offered.map_or(SHORT_TIMEOUT, |_| TIMEOUT));
        let answer = timeout(limit, self.replicas.ask(graph, peer, question)).await;
        let answer = answer.map_err(|_| format!("server {peer} fell silent"))??;
        if answer.bytes.len() as u64 == Span::BYTES {
            sleep(source.pause_after(asked.elapsed())).await;
        }
        Ok(Pages { bytes: answer.bytes.into(), checksums: answer.checksums.into() })
    }

    async fn with_staged<T: Send + 'static>(
        &self,
        file: &FileEntry,
        bytes: u64,
        job: fn(&Staging, &FileEntry) -> io::Result<T>,
    ) -> Result<T, String> {
        let (staging, entry) = (self.staging.clone(), file.clone());
        let done = self.replicas.ports.disk.behind_reads(bytes, move || job(&staging, &entry));
        done.await.map_err(|error| format!("cannot read the copy of {}: {error}", file.name))
    }

    /// Writes the span that has the byte at `offset`, and returns where the next one begins.
    async fn write(
        &self,
        file: &FileEntry,
        offset: u64,
        span: Vec<u8>,
        claim: &Claim,
    ) -> Result<u64, String> {
        let (staging, entry, bytes) = (self.staging.clone(), file.clone(), span.len() as u64);
        self.replicas.headroom.receive(claim, bytes, Margin::Narrow)?;
        let start = offset - offset % Span::BYTES;
        let job = move || staging.write(&entry, start, &span);
        let written = self.replicas.ports.disk.behind_reads(bytes, job).await;
        let written = written.inspect_err(|_| self.replicas.decline_move(self.slot));
        written.map_err(|error| format!("cannot write {}: {error}", file.name))?;

        let new = start + bytes - offset;
        let lacking = self.lacking.load(Relaxed).saturating_sub(new);
        self.lacking.store(lacking, Relaxed);
        *self.slot.copied.lock() =
            Some(1.0 - lacking as f64 / self.staging.manifest.bytes() as f64);
        Ok(start + bytes)
    }
}
