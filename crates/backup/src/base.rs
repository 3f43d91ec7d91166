//! Takes a base: a checkpoint of each partition, of which only the files that the store lacks are copied.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::backups::Page;
use shoal_catalog::{Command, Outcome};
use shoal_graph::{Epoch, FileEntry, Manifest, PartitionId, Position, Span};
use shoal_protocol::history::Mark;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::Xxh3Default;

use crate::cluster::{Cluster, Place};
use crate::objects::{BASES, Base, BaseGraph, FILES, KEYS, Stretch, pieces};
use crate::session::Session;

const PIECES_AT_ONCE: usize = 4;
/// A checkpoint's files may go if its server restarts, or if the store keeps it waiting. This many are tried.
const CHECKPOINTS: usize = 5;

/// The size of each piece of a file that the store has, by its name.
type Held = HashMap<String, u64>;

/// A file that no replica could send.
#[derive(Debug, thiserror::Error)]
#[error("cannot read a file of partition {0}")]
struct Unread(PartitionId);

impl Session<'_> {
    /// Takes a base that begins with the whole newest epoch of each graph.
    pub async fn take_base(&self, pages: Vec<Page>) -> Result<Base> {
        self.stored.send_modify(|it| it.bytes = 0);
        let held = self.held().await?;
        let (mut stretch, mut graphs) =
            (Stretch { revision: pages[0].revision, epochs: Vec::new() }, Vec::new());
        for (graph, page) in pages.into_iter().enumerate() {
            let keys = self
                .copy_keys(&page, &format!("{}_{graph}", Stretch::prefix(stretch.revision)))
                .await?;
            let copy = |number| {
                self.copy_partition((self.graphs[graph], PartitionId(number)), page.through, &held)
            };
            let copies = stream::iter(0..page.schema.partitions)
                .map(copy)
                .buffer_unordered(self.options.jobs);
            let copies: BTreeMap<_, _> = copies.try_collect().await?;
            let (manifests, mut marks): (_, Vec<Mark>) = copies.into_values().unzip();
            marks.sort_unstable_by_key(|it| std::cmp::Reverse(it.epoch));
            marks.dedup_by_key(|it| it.branch);
            stretch.epochs.push((page.through.epoch, marks[0].epoch));
            // A checkpoint counts only if the catalog has had its epoch.
            self.page(graph, Some(Epoch(u64::MAX)), marks).await?;
            graphs.push(BaseGraph { page, manifests, keys });
        }
        self.stored.subscribe().wait_for(|it| stretch.is_reached_by(&it.epochs())).await?;
        let (base, held, name) = (Base { graphs }, self.held().await?, stretch.name_in(BASES));
        for (piece, _) in base.files()?.iter().flat_map(pieces) {
            ensure!(
                held.contains_key(&piece),
                "{piece} was deleted during the backup: run it again"
            );
        }
        self.store.put_message(&name, base).await?;
        self.stored.send_modify(|it| it.has_base = true);
        self.store.get_message(&name).await
    }

    async fn held(&self) -> Result<Held> {
        Ok(self.store.list(FILES, "").await?.into_iter().map(|it| (it.name, it.bytes)).collect())
    }

    /// Copies the keys of the writes up to a page, and returns the names of their objects.
    async fn copy_keys(&self, page: &Page, prefix: &str) -> Result<Vec<String>> {
        let (mut last, mut names) =
            (page.whole.as_ref().map_or(Position(0), |it| it.position), Vec::new());
        while let Outcome::Keys(keys) =
            self.cluster.ask(Some(page.schema.graph), "", &Command::ReadKeys(last)).await?
            && let Some(first) = keys.first().map(|it| it.position())
        {
            let name = format!("{KEYS}/{prefix}_{}", last.0);
            self.store.put_message(&name, keys).await?;
            names.insert(0, name);
            last = Position(first.0 - 1);
        }
        Ok(names)
    }

    /// Copies a checkpoint, and returns its manifest and its mark.
    async fn copy_partition(
        &self,
        place: Place,
        through: Mark,
        held: &Held,
    ) -> Result<(PartitionId, (Bytes, Mark))> {
        let (mut copied, mut tried) = (Held::new(), 1);
        loop {
            let lent = self.cluster.lend(place, through).await?;
            match self.copy_files(place, Manifest::decode(&lent.0)?, held, &mut copied).await {
                Err(error) if error.is::<Unread>() && tried < CHECKPOINTS => tried += 1,
                outcome => return outcome.map(|()| (place.1, lent)),
            }
        }
    }

    /// A file's last piece is stored after the others, and only if the whole matches its checksum. So the store
    /// has a file only if it has every piece.
    async fn copy_files(
        &self,
        place: Place,
        mut manifest: Manifest,
        held: &Held,
        copied: &mut Held,
    ) -> Result<()> {
        let has = |all: &Held, file: &FileEntry| {
            pieces(file).all(|(name, it)| all.get(&name) == Some(&(it.end - it.start)))
        };
        manifest.files.retain(|file| !has(held, file) && !has(copied, file));
        // The files that compaction may replace come first.
        manifest.files.sort_by_key(FileEntry::is_sealed);
        let all = manifest.files.iter().flat_map(|file| pieces(file).map(move |it| (file, it)));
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
                copied.extend(puts.join_next().await.transpose()?.transpose()?);
            }
            let store = self.store.clone();
            puts.spawn(async move {
                store.put(&name, bytes.into()).await.map(|()| (name, range.end - range.start))
            });
        }
        while let Some(done) = puts.join_next().await {
            copied.extend([done??]);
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
