//! The servers' side of an import, which stores first and commits afterwards just as a write does.
//!
//! The importer *offers* each partition's manifest to its servers, and uploads the files. A server
//! *installs* an upload by checking and syncing it, but does not open it until the catalog has
//! committed the import as epoch 1. The commit names each partition's manifest by its digest, and
//! counts only servers that say, in their current incarnation, that they have installed it. A replica
//! that missed its upload copies a peer's.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shoal_catalog::{Command, Graph, ImportedPartition, Outcome, Receipt, Refusal, State};
use shoal_graph::{Manifest, StoreError};
use shoal_protocol::proto::{
    BeginImportReply, ImportTargets, OfferReply, OfferRequest, UploadChunk,
};
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, GraphId, PartitionId, Schema};
use tokio::time::{Instant, timeout, timeout_at};
use tonic::{Status, Streaming};

use super::Replicas;
use super::home::Home;
use super::staging::{PIECE_BYTES, Staging};
use crate::budget::headroom::{Margin, Need, Shortage};
use crate::peers::messages::{Survey, Upload};

/// How long to wait to learn of an import that was begun through another server.
pub(crate) const HEARING: Duration = Duration::from_secs(3);
/// How long to wait for a silent server, when asking all of them what they have installed.
const SURVEY: Duration = Duration::from_secs(3);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);

/// What each server said that it has installed, by partition.
type Uploads = BTreeMap<PartitionId, Vec<(Receipt, Upload)>>;

/// The memory that each partition's upload will need, once its files have been here to tell.
#[derive(Clone, Default)]
pub(super) struct Footprints(Arc<Mutex<BTreeMap<PartitionId, (Manifest, u64)>>>);

impl Footprints {
    fn get(&self, manifest: &Manifest) -> Option<u64> {
        let known = self.0.lock();
        known.get(&manifest.partition).filter(|(of, _)| of == manifest).map(|known| known.1)
    }

    /// Calls `measure` and remembers its result, unless that has been done for this manifest.
    pub fn learn<E>(
        &self,
        manifest: &Manifest,
        measure: impl FnOnce() -> Result<u64, E>,
    ) -> Result<(), E> {
        if self.get(manifest).is_none() {
            let footprint = measure()?;
            self.0.lock().insert(manifest.partition, (manifest.clone(), footprint));
        }
        Ok(())
    }
}

/// Consecutive chunks of one file, which are gathered up to the next multiple of [`PIECE_BYTES`] and
/// written together.
#[derive(Default)]
struct Piece {
    first: Option<UploadChunk>,
    data: Vec<u8>,
}

impl Piece {
    fn is_followed_by(&self, chunk: &UploadChunk) -> bool {
        self.first.as_ref().is_some_and(|first| {
            (first.file, first.offset / PIECE_BYTES) == (chunk.file, chunk.offset / PIECE_BYTES)
                && chunk.offset.checked_sub(first.offset) == Some(self.data.len() as u64)
        })
    }

    fn add(&mut self, chunk: UploadChunk) {
        self.data.extend_from_slice(&chunk.data);
        self.first.get_or_insert(chunk);
    }
}

impl Replicas {
    /// Says where each partition of an import goes, and which of those servers have it already.
    pub(crate) async fn targets(
        &self,
        graph: Graph,
        deadline: Instant,
    ) -> Result<BeginImportReply, Error> {
        // Wait until this server knows of the graph. It then also knows the addresses of the servers
        // that hold it.
        self.graph(graph.schema.graph).await?;
        let (uploads, state) = (self.uploads(&graph, deadline).await, self.ports.state());
        let targets = (0..).map(PartitionId).zip(&graph.placements).map(|(partition, placed)| {
            let uploads = uploads.get(&partition).map_or(&[][..], Vec::as_slice);
            let address = |&server| state.layout.address(server).unwrap_or_default().to_owned();
            let has_it = |&server: &ServerId| uploads.iter().any(|(by, _)| by.server == server);
            ImportTargets {
                addresses: placed.replicas.iter().map(address).collect(),
                installed: placed.replicas.iter().map(has_it).collect(),
            }
        });
        Ok(BeginImportReply {
            partitions: targets.collect(),
            committed: graph.manifests.is_some(),
            graph: graph.schema.graph.0,
        })
    }

    pub(crate) async fn offer(&self, request: OfferRequest) -> Result<OfferReply, Error> {
        let OfferRequest { graph, partition, manifest } = request;
        let manifest = Manifest::decode(&manifest)
            .map_err(|error| invalid(format!("the manifest is malformed: {error}")))?;
        if (manifest.schema.graph.0, manifest.partition.0) != (graph, partition) {
            return Err(invalid("the manifest is of another graph or partition".to_owned()));
        }
        Ok(match self.accept_offer(manifest).await? {
            Some(held_bytes) => OfferReply { installed: false, held_bytes },
            None => OfferReply { installed: true, held_bytes: Vec::new() },
        })
    }

    /// Takes the chunks of one partition, from the `first` on, and installs it.
    pub(crate) async fn upload(
        &self,
        first: UploadChunk,
        mut chunks: Streaming<UploadChunk>,
    ) -> Result<(), Status> {
        let (target, mut piece) = ((first.graph, first.partition), Piece::default());
        piece.add(first);
        while let Some(chunk) = next_chunk(&mut chunks).await? {
            if (chunk.graph, chunk.partition) != target {
                return Err(invalid("an upload is for one partition".to_owned()).into());
            }
            if !piece.is_followed_by(&chunk) {
                self.accept_piece(&mut piece).await?;
            }
            piece.add(chunk);
        }
        self.accept_piece(&mut piece).await?;
        Ok(self.install_upload(GraphId(target.0), PartitionId(target.1)).await?)
    }

    /// Prepares to receive a partition, and says how much of each file is here already. `None` means
    /// that the partition need not be sent.
    pub async fn accept_offer(&self, manifest: Manifest) -> Result<Option<Vec<u64>>, Error> {
        let (graph, partition) = (self.graph(manifest.schema.graph).await?, manifest.partition);
        if graph.manifests.is_some() {
            return Ok(None);
        }
        // This server may not have heard yet that the import is a restore.
        let is_its_epoch = |it: &State| it.layout.imported_epoch() == manifest.epoch;
        if manifest.schema != graph.schema
            || timeout(HEARING, self.ports.state_where(is_its_epoch)).await.is_err()
        {
            return Err(invalid("the manifest is not of the import that was begun".to_owned()));
        }
        if !self.ports.state().layout.held_by(self.ports.me.server).any(|held| held == partition) {
            return Err(invalid(format!("partition {partition} is not placed on this server")));
        }
        let (home, offered) = (self.home(graph.schema.graph, partition), manifest.clone());
        let job = move || match Manifest::read(&home.uploaded()) {
            Ok(installed) if installed == manifest => Ok(None),
            Ok(_) => Err(invalid(format!(
                "partition {partition} was uploaded before with other contents: abort the import \
                 and begin it again"
            ))),
            // The upload may be installed, and counted towards the import's commit.
            Err(error @ StoreError::Io { .. }) => Err(disk_error(error.into())),
            Err(_) => {
                home.keep_only(&home.upload());
                let staging =
                    Staging::begin(home.upload(), manifest, &[], None).map_err(disk_error)?;
                let held = staging.manifest.files.iter().map(|file| staging.held(file));
                held.collect::<io::Result<_>>().map(Some).map_err(disk_error)
            }
        };
        let held: Option<Vec<u64>> = self.in_turn(partition, job).await?;
        // Each file's parity is written when the upload is installed.
        let whole: u64 = offered.files.iter().map(|file| file.bytes + file.companion_bytes()).sum();
        let missing = held.as_ref().map_or(0, |held| whole - held.iter().sum::<u64>());
        self.claim_for_upload(&offered, missing)?;
        Ok(held)
    }

    /// Promises an upload the disk for its `missing` bytes and the memory to be opened, or says why not.
    pub(super) fn claim_for_upload(
        &self,
        manifest: &Manifest,
        missing: u64,
    ) -> Result<(), Shortage> {
        let (mut claims, margin) = (self.upload_claims.lock(), self.upload_margin());
        claims.remove(&manifest.partition);
        // The reservation is needed only until the import is committed. After that, opening the replica
        // accounts for its memory.
        if self.ports.state().newest() < Epoch::IMPORT {
            let footprint = self.upload_footprints.get(manifest);
            let footprint = footprint.unwrap_or_else(|| manifest.least_footprint());
            let need = Need { disk: missing, memory: footprint };
            if margin == Margin::Wide {
                self.headroom.check_merge(footprint, manifest.largest_merge_bytes())?;
            } else {
                self.budget.check_writable(&*self.ports.disk, footprint)?;
            }
            claims.insert(manifest.partition, self.headroom.claim(need, margin)?);
        }
        Ok(())
    }

    /// An import must leave room for writes to it, and for any other graphs to grow.
    fn upload_margin(&self) -> Margin {
        if self.budget.has_replicas() { Margin::Wide } else { Margin::Narrow }
    }

    /// Adds to a file of an upload that was offered.
    pub async fn accept_chunk(&self, chunk: UploadChunk) -> Result<(), Error> {
        let claim = self.upload_claims.lock().get(&PartitionId(chunk.partition)).cloned();
        if self.ports.state().newest() < Epoch::IMPORT {
            let claim =
                claim.ok_or_else(|| disk_error(io::Error::other("no upload was offered")))?;
            self.headroom.receive(&claim, chunk.data.len() as u64, self.upload_margin())?;
        }
        self.staged(GraphId(chunk.graph), PartitionId(chunk.partition), move |staging, _| {
            match staging.manifest.files.get(chunk.file as usize) {
                Some(file) => staging.write(file, chunk.offset, &chunk.data),
                None if chunk.data.is_empty() => Ok(()),
                None => Err(io::Error::other("the manifest has no such file")),
            }
        })
        .await
        .map(drop)
    }

    /// Checks an upload against its manifest, and makes it durable, if there is memory to open it.
    pub async fn install_upload(
        &self,
        graph: GraphId,
        partition: PartitionId,
    ) -> Result<(), Error> {
        // Only the files tell how much memory the versions of rows and recent writes take.
        let footprints = self.upload_footprints.clone();
        let measure = move |staging: Staging, _| {
            footprints.learn(&staging.manifest, || staging.footprint()).map(|()| staging.manifest)
        };
        if let Some(manifest) = self.staged(graph, partition, measure).await?
            && self.upload_footprints.get(&manifest) != Some(manifest.least_footprint())
        {
            self.claim_for_upload(&manifest, 0).map_err(Error::unavailable)?;
        }
        let install = |staging: Staging, home: Home| staging.install(&home.uploaded());
        self.staged(graph, partition, install).await.map(drop)
    }

    /// Commits the import, if a majority of each partition's replicas has installed it.
    pub async fn commit_import(&self, id: GraphId, deadline: Instant) -> Result<(), Error> {
        let graph = self.graph(id).await?;
        if graph.manifests.is_some() {
            return Ok(());
        }
        let uploads = self.uploads(&graph, deadline).await;
        let (mut partitions, mut weak, mut edge_ends) = (Vec::new(), Vec::new(), 0);
        for (partition, placement) in (0..).map(PartitionId).zip(&graph.placements) {
            let uploads = uploads.get(&partition).map_or(&[][..], Vec::as_slice);
            let agreed = uploads.iter().find_map(|(_, upload)| {
                let alike = uploads.iter().filter(|(_, other)| other.manifest == upload.manifest);
                let receipts: Vec<Receipt> = alike.map(|&(receipt, _)| receipt).collect();
                let has_it = |server| receipts.iter().any(|receipt| receipt.server == server);
                placement.is_durable(has_it).then(|| (upload.clone(), receipts))
            });
            match agreed {
                Some((Upload { manifest, nodes, edge_ends: ends, .. }, receipts)) => {
                    edge_ends += ends;
                    partitions.push(ImportedPartition { manifest, receipts, nodes });
                }
                None => weak.push(partition),
            }
        }
        if !weak.is_empty() {
            let message = format!(
                "{} of the partitions, such as {}, are not installed on a majority of their \
                 replicas: start those servers, and run the import again",
                weak.len(),
                weak[0]
            );
            return Err(Error::Unavailable { partitions: weak, message, lack: None });
        }
        let commit = Command::CommitImport { graph: id, partitions, edges: edge_ends / 2 };
        self.decide(commit, deadline).await.map(drop)
    }

    async fn accept_piece(&self, piece: &mut Piece) -> Result<(), Error> {
        let Piece { first: Some(first), data } = std::mem::take(piece) else { return Ok(()) };
        self.accept_chunk(UploadChunk { data: data.into(), ..first }).await
    }

    async fn decide(&self, command: Command, deadline: Instant) -> Result<Outcome, Error> {
        Ok(self.ports.catalog.propose(command, deadline).await?)
    }

    /// The graph of this id, once this server has heard of it.
    async fn graph(&self, id: GraphId) -> Result<Graph, Error> {
        let is_it = |schema: &Schema| schema.graph == id;
        let heard = self.ports.state_where(|state| state.schema().is_some_and(is_it));
        let state = timeout(HEARING, heard).await.ok();
        state.and_then(|state| state.layout.graph.clone()).ok_or_else(|| {
            if self.ports.state().newest() > Epoch(0) {
                return invalid(Refusal::AlreadyImported.to_string());
            }
            Error::unavailable("this server knows of no such import: begin it again")
        })
    }

    /// Runs a job on a partition's upload, unless the import has been committed.
    async fn staged<T: Send + 'static>(
        &self,
        graph: GraphId,
        partition: PartitionId,
        job: impl FnOnce(Staging, Home) -> io::Result<T> + Send + 'static,
    ) -> Result<Option<T>, Error> {
        // Once the import is committed, uploads are ignored, since a server that lacks the partition is
        // then copying it from a peer.
        if self.graph(graph).await?.manifests.is_some() {
            return Ok(None);
        }
        let home = self.home(graph, partition);
        let job = move || {
            let staging = Staging::resume(home.upload())?;
            job(staging.ok_or_else(|| io::Error::other("no upload was offered"))?, home)
        };
        self.in_turn(partition, job).await.map(Some).map_err(disk_error)
    }

    /// Runs a job on a partition's upload once no other is running. Otherwise a second offer could
    /// delete files of an upload that is being installed.
    async fn in_turn<T: Send + 'static>(
        &self,
        partition: PartitionId,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let lock = self.upload_locks.lock().entry(partition).or_default().clone();
        let job = move || {
            let _turn = lock.lock();
            job()
        };
        self.ports.disk.run(job).await
    }

    async fn uploads(&self, graph: &Graph, deadline: Instant) -> Uploads {
        let mut servers: Vec<_> = graph.placements.iter().flat_map(|at| at.holders()).collect();
        servers.sort_unstable();
        servers.dedup();
        let ask = |server| self.ask(graph.schema.graph, server, Survey);
        let mut answers: FuturesUnordered<_> = servers.into_iter().map(ask).collect();
        let now = Instant::now();
        let until = now + SURVEY.min(deadline.saturating_duration_since(now) / 2);
        let mut uploads = Uploads::new();
        while let Ok(Some(answer)) = timeout_at(until, answers.next()).await {
            let Ok(answer) = answer else { continue };
            for upload in answer.uploads {
                uploads.entry(upload.partition).or_default().push((answer.receipt, upload));
            }
        }
        uploads
    }
}

/// The next chunk of an upload, unless it has ended.
pub(crate) async fn next_chunk(
    chunks: &mut Streaming<UploadChunk>,
) -> Result<Option<UploadChunk>, Status> {
    let silent = |_| Error::unavailable("the upload timed out: offer the partition again");
    timeout(CHUNK_TIMEOUT, chunks.message()).await.map_err(silent)?
}

fn invalid(message: String) -> Error {
    Error::InvalidArgument(message)
}

fn disk_error(error: io::Error) -> Error {
    Error::unavailable(format!("an upload failed ({error}): offer the partition again"))
}
