//! Copies one partition's checkpoint. Only the files that the store lacks are read.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_graph::{FileEntry, Manifest, PartitionId, Span};
use shoal_protocol::history::Mark;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::Xxh3Default;

use crate::cluster::{Cluster, Place};
use crate::objects::{Checkpoint, Folder, PIECE_BYTES};
use crate::store::{Store, unreadable};

const PIECES_AT_ONCE: usize = 4;
/// Copying one checkpoint holds that many pieces that are being read, and as many that are being stored.
pub const COPY_MEMORY_BYTES: u64 = (2 * PIECES_AT_ONCE as u64 + 2) * PIECE_BYTES;
/// A checkpoint's files may go if its server restarts, or if the store keeps it waiting. An erasure ends a loan too.
/// This many are tried that add nothing to the store.
const CHECKPOINTS: usize = 5;

/// The size of each object in a partition's folder, by its name.
type Held = HashMap<String, u64>;

/// A file that no replica could send.
#[derive(Debug, thiserror::Error)]
#[error("cannot read a file of partition {0}")]
struct Unread(PartitionId);

/// Carries the bytes of partitions from the servers to the store.
#[derive(Clone)]
pub struct Copier {
    pub cluster: Arc<Cluster>,
    pub store: Store,
}

impl Store {
    pub(crate) async fn manifest(&self, folder: Folder, of: &Checkpoint) -> Result<Manifest> {
        let name = folder.manifest(of);
        Manifest::decode(&self.get_message::<Bytes>(&name).await?)
            .with_context(|| unreadable(&name))
    }

    /// The names of a checkpoint's objects.
    pub(crate) async fn objects_of(&self, folder: Folder, of: &Checkpoint) -> Result<Vec<String>> {
        let files = self.manifest(folder, of).await?.files;
        let pieces = files.iter().flat_map(|file| folder.pieces(file)).map(|(name, _)| name);
        Ok(pieces.chain([folder.manifest(of)]).collect())
    }
}

impl Copier {
    /// Copies a checkpoint that has all of a partition's writes up to a mark. Returns it with its own mark.
    pub async fn copy_checkpoint(
        &self,
        (place, folder): (Place, Folder),
        through: Mark,
    ) -> Result<(Checkpoint, Mark)> {
        let (mut held, mut tried) = (self.store.held(folder).await?, 1);
        loop {
            let (encoded, mark) = self.cluster.lend(place, through).await?;
            let manifest =
                Manifest::decode(&encoded).context("use the servers' release of Shoal")?;
            let checkpoint = Checkpoint::of(&manifest);
            let before = held.len();
            match self.copy_files((place, folder), manifest, &mut held).await {
                Err(error) if error.is::<Unread>() && tried < CHECKPOINTS => {
                    tried += usize::from(held.len() == before)
                }
                Err(error) => return Err(error),
                Ok(()) => {
                    self.cluster.give_back(place).await;
                    self.store.put_message(&folder.manifest(&checkpoint), encoded).await?;
                    return Ok((checkpoint, mark));
                }
            }
        }
    }

    /// A file's last piece is stored after the others, and only if the whole matches its checksum. So the store
    /// has a file only if it has every piece.
    async fn copy_files(
        &self,
        (place, folder): (Place, Folder),
        mut manifest: Manifest,
        held: &mut Held,
    ) -> Result<()> {
        let is_held = |file: &FileEntry| {
            folder.pieces(file).all(|(name, it)| held.get(&name) == Some(&(it.end - it.start)))
        };
        manifest.files.retain(|file| !is_held(file));
        // The files that compaction may replace come first.
        manifest.files.sort_by_key(FileEntry::is_sealed);
        let all =
            manifest.files.iter().flat_map(|file| folder.pieces(file).map(move |it| (file, it)));
        let read = async |(file, (name, range)): (&FileEntry, (String, Range<u64>))| {
            let bytes =
                tokio::spawn(read_piece(self.cluster.clone(), place, file.clone(), range.clone()));
            anyhow::Ok((file.clone(), name, range, bytes.await?.context(Unread(place.1))?))
        };
        let mut reads = stream::iter(all).map(read).buffered(PIECES_AT_ONCE);
        let (mut puts, mut whole) = (JoinSet::<Result<_>>::new(), Xxh3Default::new());
        while let Some((file, name, range, bytes)) = reads.try_next().await? {
            whole.update(&bytes);
            let is_last = range.end == file.bytes;
            ensure!(
                !is_last || std::mem::take(&mut whole).digest() == file.checksum,
                Unread(place.1)
            );
            while puts.len() >= if is_last && range.start > 0 { 1 } else { PIECES_AT_ONCE } {
                held.extend(puts.join_next().await.transpose()?.transpose()?);
            }
            let store = self.store.clone();
            puts.spawn(async move {
                store.put(&name, bytes.into()).await.map(|()| (name, range.end - range.start))
            });
        }
        while let Some(done) = puts.join_next().await {
            held.extend([done??]);
        }
        Ok(())
    }
}

async fn read_piece(
    cluster: Arc<Cluster>,
    place: Place,
    file: FileEntry,
    range: Range<u64>,
) -> Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity((range.end - range.start) as usize);
    for offset in range.step_by(Span::BYTES as usize) {
        bytes.extend(cluster.read_span(place, &file, offset).await?);
    }
    Ok(bytes)
}
