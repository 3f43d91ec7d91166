//! Sending one partition's files to its replicas.
//!
//! A server says how much of each file it holds, so an upload that broke goes on from there. A
//! majority of the replicas must get the partition. One that stays away is left behind after a short
//! wait, and copies the partition from its peers once the graph is committed.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use parking_lot::Mutex;
use shoal_partition::Built;
use shoal_protocol::majority;
use shoal_protocol::proto::{OfferReply, OfferRequest, UploadChunk};
use tokio::sync::mpsc;

use crate::Error;
use crate::cluster::{CALL_TIMEOUT, Cluster, Placement, RETRY_PAUSE, answer};

const CHUNK_BYTES: u64 = 256 << 10;
/// How long a server that is not needed for a majority is waited for.
pub(crate) const GRACE: Duration = Duration::from_secs(3);
/// An upload slower than this is treated as stuck, and is restarted from the bytes already sent.
const MIN_BYTES_PER_S: u64 = 1 << 20;

/// Sends partitions, from many threads at once.
pub(crate) struct Uploader<'a> {
    cluster: &'a Cluster<'a>,
    placement: &'a Placement,
    /// When each failing server first failed. A dead server is then waited for once, rather than
    /// once for every partition.
    failing: Mutex<HashMap<String, Instant>>,
}

impl<'a> Uploader<'a> {
    pub fn new(cluster: &'a Cluster<'a>, placement: &'a Placement) -> Self {
        Self { cluster, placement, failing: Mutex::default() }
    }

    pub fn send(&self, built: Built<'_>) -> Result<(), Error> {
        let addresses = &self.placement.partitions[built.manifest.partition.index()].addresses;
        let installed = AtomicUsize::new(0);
        let is_safe = || installed.load(Ordering::Relaxed) >= majority(addresses.len());
        let to_each = addresses.iter().map(|address| async {
            let failure = self.insist(address, built, is_safe).await?;
            installed.fetch_add(usize::from(failure.is_none()), Ordering::Relaxed);
            Ok::<_, Error>(failure)
        });
        let failures = self.cluster.runtime.block_on(try_join_all(to_each))?;
        if is_safe() {
            return Ok(());
        }
        let causes = failures.into_iter().flatten().collect::<Vec<_>>().join("; ");
        let partition = built.manifest.partition;
        Err(Error::Unavailable(format!("too few replicas took partition {partition} ({causes})")))
    }

    /// Retries the upload until the server has the partition, or until the time allowed has passed.
    async fn insist(
        &self,
        address: &str,
        built: Built<'_>,
        is_safe: impl Fn() -> bool,
    ) -> Result<Option<String>, Error> {
        let (mut stuck_since, mut most_held) = (None, 0);
        loop {
            let mut held = 0;
            let cause = match self.attempt(address, built, &mut held).await {
                Ok(()) => {
                    self.failing.lock().remove(address);
                    return Ok(None);
                }
                // A full server fails the import. If it were skipped, it would only copy the partition
                // from its peers later.
                Err(Error::Full(cause)) => {
                    let graph = &self.cluster.options.graph;
                    return Err(Error::Full(format!(
                        "the graph does not fit ({cause}). Make room and run the same command \
                         again, or give back what was sent with `shoal drop {graph}`"
                    )));
                }
                Err(Error::Unavailable(cause)) => cause,
                // Another server has accepted the token, so this one's list may be out of date.
                Err(Error::Unauthorized(why)) => format!("{address}: {why}"),
                Err(error) => return Err(error),
            };
            if held > most_held {
                (stuck_since, most_held) = (None, held);
            }
            let failing_for = self.note_failure(address, &cause);
            let stuck_for = stuck_since.get_or_insert_with(Instant::now).elapsed();
            let is_spared = is_safe() && failing_for.max(stuck_for) >= GRACE;
            if is_spared || stuck_for >= self.cluster.options.patience {
                return Ok(Some(cause));
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    fn note_failure(&self, address: &str, cause: &str) -> Duration {
        let mut failing = self.failing.lock();
        let since = failing.entry(address.to_owned()).or_insert_with(|| {
            self.cluster.progress.note(&format!("a server is not taking its replicas ({cause})"));
            Instant::now()
        });
        since.elapsed()
    }

    async fn attempt(&self, address: &str, built: Built<'_>, held: &mut u64) -> Result<(), Error> {
        let mut client = self.cluster.client(address)?;
        let (graph, partition) = (self.placement.graph.0, built.manifest.partition.0);
        let offer = OfferRequest { graph, partition, manifest: built.manifest.encode().into() };
        let OfferReply { installed, held_bytes } =
            answer(address, CALL_TIMEOUT, client.offer(offer)).await?;
        if installed {
            return Ok(());
        }
        *held = held_bytes.iter().fold(0, |sum, &bytes| sum.saturating_add(bytes));
        let files = built.manifest.files.iter().zip(held_bytes);
        let files =
            files.map(|(file, held)| (built.dir.join(&file.name), held, file.bytes)).collect();

        let (sender, mut receiver) = mpsc::channel(2);
        let blank = UploadChunk { graph, partition, ..UploadChunk::default() };
        let reading = tokio::task::spawn_blocking(move || read_chunks(files, &blank, &sender));
        let chunks = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
        let timeout = CALL_TIMEOUT + Duration::from_secs(built.manifest.bytes() / MIN_BYTES_PER_S);
        let sent = answer(address, timeout, client.upload(chunks)).await;
        if sent.is_err()
            && reading.is_finished()
            && let Ok(Err(cause)) = reading.await
        {
            return Err(
                shoal_partition::Error::Scratch { path: built.dir.to_owned(), cause }.into()
            );
        }
        sent.map(drop)
    }
}

/// Reads the given range of each file as chunks, and stops if the receiver is dropped. The server
/// learns the partition from the first chunk, so an empty chunk is sent for each file that is
/// already complete, and also if there are no files.
fn read_chunks(
    files: Vec<(PathBuf, u64, u64)>,
    blank: &UploadChunk,
    sender: &mpsc::Sender<UploadChunk>,
) -> io::Result<()> {
    if files.is_empty() && sender.blocking_send(blank.clone()).is_err() {
        return Ok(());
    }
    for (file, (path, from, end)) in (0..).zip(files) {
        let contents = File::open(path)?;
        for offset in (from..end.max(from.saturating_add(1))).step_by(CHUNK_BYTES as usize) {
            let mut data = vec![0; end.saturating_sub(offset).min(CHUNK_BYTES) as usize];
            contents.read_exact_at(&mut data, offset)?;
            let chunk = UploadChunk { file, offset, data: data.into(), ..blank.clone() };
            if sender.blocking_send(chunk).is_err() {
                return Ok(());
            }
        }
    }
    Ok(())
}
