//! Copies the log of committed writes to the store, a piece every few seconds.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::EpochRecord;
use shoal_catalog::backups::Page;
use shoal_graph::{GraphId, PartitionId};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::checkpoints::Copier;
use crate::crew::{Source, Task};
use crate::objects::{Bundle, LOG, LogPiece, Section, Stretch};
use crate::parts::narrowed;
use crate::persist::Refused;
use crate::session::Session;
use crate::store::Store;

const PERIOD: Duration = Duration::from_secs(2);
/// The parts of this many pieces may be on their way to the store at once.
const PIECES_AT_ONCE: usize = 3;
/// If a worker has not stored its parts of a piece by now, the command copies them too, once the worker has been silent
/// for as long or half of the others are done. If all are late the store is slow, and more uploads would only harm.
const HEDGE: Duration = Duration::from_secs(2);
/// A follower says why a call to its store has failed once it has tried for this long, and then begins that piece again.
const PATIENCE: Duration = Duration::from_secs(2);
const LOOK_AGAIN: Duration = Duration::from_millis(250);

/// The pages of one piece, each with its graph's place in the base.
type Pages = Vec<(usize, Page)>;

impl Session<'_> {
    /// Runs until it fails. Pieces are stored in order, so a gap in the store means that one has been lost.
    pub async fn follow(&self) -> Result<()> {
        let ((pages, mut read), (pieces, copied)) = (mpsc::channel(1), mpsc::channel(1));
        let copies = stream::poll_fn(move |context| read.poll_recv(context));
        let copies = copies.map(|it| self.copy_parts(it)).buffered(PIECES_AT_ONCE);
        let copy = copies.try_for_each(async |it| Ok(pieces.send(it).await?));
        tokio::try_join!(self.read_pages(pages), copy, self.store_pieces(copied)).map(drop)
    }

    fn log_store(&self) -> Store {
        self.store.for_log().within(if self.options.follow { PATIENCE } else { Duration::MAX })
    }

    async fn read_pages(&self, pieces: mpsc::Sender<Pages>) -> Result<()> {
        let mut marks = self.stored.borrow().marks.clone();
        loop {
            let (next, mut pages) = (Instant::now() + PERIOD, Pages::new());
            for (graph, mark) in marks.iter_mut().enumerate() {
                loop {
                    let page = self.page(graph, Some(mark.epoch), vec![*mark]).await?;
                    // The string ids must be at least as new as the nodes.
                    let is_enough = graph == 0 || page.is_newest;
                    *mark = page.through;
                    pages.push((graph, page));
                    if is_enough {
                        break;
                    }
                }
            }
            let is_newest = pages[0].1.is_newest;
            pieces.send(pages).await?;
            if is_newest {
                sleep_until(next).await;
            }
        }
    }

    async fn copy_parts(&self, pages: Pages) -> Result<Vec<Section>> {
        let revision = pages[pages.len() - 1].1.revision;
        let copy = async |(graph, mut page): (usize, Page)| {
            let records = std::mem::take(&mut page.records);
            // Each partition goes to one of its own servers, if that has a worker.
            let (id, mut shares) = (self.graphs[graph], BTreeMap::<_, Vec<Source>>::new());
            let all = (0..self.partitions[graph]).map(PartitionId);
            for partition in all.filter(|&it| records.iter().any(|own| own.changes(it))) {
                let servers = self.copier.cluster.replicas((id, partition));
                let server = servers.iter().find(|it| self.crew.has(it)).cloned();
                shares.entry(server).or_default().push((partition, servers));
            }
            let (half, done) = (shares.len() / 2, AtomicUsize::new(0));
            let are_others_done = || done.load(Relaxed) >= half;
            let shares = shares.into_iter().map(async |it| {
                let bundles = self.copy_share(id, it, &records, revision, &are_others_done).await;
                done.fetch_add(1, Relaxed);
                bundles
            });
            let bundles = try_join_all(shares).await?.into_iter().flatten().collect();
            Ok(Section { graph: graph as u32, page, bundles })
        };
        try_join_all(pages.into_iter().map(copy)).await
    }

    /// Has the worker on a server copy the parts of some partitions. If there is none, or it is slow, this process does.
    async fn copy_share(
        &self,
        graph: GraphId,
        (server, sources): (Option<String>, Vec<Source>),
        records: &[Arc<EpochRecord>],
        revision: u64,
        are_others_done: &dyn Fn() -> bool,
    ) -> Result<Vec<Bundle>> {
        let partitions = Vec::from_iter(sources.iter().map(|&(partition, _)| partition));
        let copier = Copier { store: self.log_store(), ..self.copier.clone() };
        let here = copier.copy_parts((graph, &partitions), records, revision);
        let Some(server) = server else { return here.await };
        let there = async {
            let records =
                records.iter().filter_map(|it| narrowed(it, &partitions)).map(Arc::new).collect();
            let task = Task::Parts { graph, sources, records, revision };
            let bundles: Vec<Bundle> = self.crew.run(std::slice::from_ref(&server), &task).await?;
            // A shared folder may no longer be mounted on that server.
            let checks = bundles.iter().filter(|_| self.store.is_folder());
            try_join_all(checks.map(|it| copier.store.require(&it.name))).await.ok()?;
            Some(bundles)
        };
        let mut there = std::pin::pin!(there);
        let is_late = async {
            sleep(HEDGE).await;
            let began = Instant::now();
            while self.crew.has_heard(&server, HEDGE) && !are_others_done() {
                // A shared folder may hang on all servers, and not here.
                if self.store.is_folder() && began.elapsed() >= HEDGE && self.store.has_time().await
                {
                    return;
                }
                sleep(LOOK_AGAIN).await;
            }
        };
        tokio::select! {
            biased;
            bundles = &mut there => match bundles {
                Some(bundles) => Ok(bundles),
                None => here.await,
            },
            () = is_late => {
                tokio::select! { Some(bundles) = there => Ok(bundles), bundles = here => bundles }
            }
        }
    }

    async fn store_pieces(&self, mut pieces: mpsc::Receiver<Vec<Section>>) -> Result<()> {
        let (store, mut stored_serials) = (self.log_store(), Vec::new());
        while let Some(sections) = pieces.recv().await {
            let (before, mut marks) =
                (self.stored.borrow().epochs(), self.stored.borrow().marks.clone());
            sections.iter().for_each(|it| marks[it.graph as usize] = it.page.through);
            let epochs = before.iter().zip(&marks).map(|(&after, it)| (after, it.epoch)).collect();
            let stretch = Stretch { revision: sections[sections.len() - 1].page.revision, epochs };
            let Page { at, is_swapped_out, is_newest, .. } = sections[0].page;
            let extents = sections.iter().flat_map(|it| &it.bundles).flat_map(|it| &it.extents);
            let mut bytes: u64 = extents.map(|it| it.range.end - it.range.start).sum();
            let notes = sections.iter().filter_map(|it| it.page.notes.last());
            let serials = Vec::from_iter(notes.map(|it| it.serial));
            // A graph in which nothing changes adds nothing to its backup.
            let name = (serials != stored_serials).then(|| stretch.name_in(LOG));
            if let Some(name) = &name {
                // Another folder may have taken this one's place, in which the piece would follow a gap.
                if store.is_folder() {
                    self.require_ends(&store).await?;
                }
                let (has_base, earlier) = {
                    let stored = self.stored.borrow();
                    (stored.base.is_some(), stored.bytes)
                };
                let piece = LogPiece { sections, has_base, bytes_since_base: earlier + bytes };
                bytes += store.put_message(name, piece).await?;
            }
            stored_serials = serials;
            self.require_ends(&store).await?;
            self.stored.send_modify(|it| {
                (it.marks, it.revision, it.at) = (marks, stretch.revision, at);
                let is_needed =
                    it.base.as_ref().is_none_or(|it| it.stretch.revision <= stretch.revision);
                it.last_piece = name.filter(|_| is_needed).or(it.last_piece.take());
                it.bytes += bytes;
            });
            if is_swapped_out
                && is_newest
                && self.options.follow
                && self.stored.borrow().base.is_some()
            {
                bail!(Refused(
                    "the graph has been swapped out, and its backup is complete: back up the one that now has its \
                     name, to a new folder"
                        .into()
                ));
            }
        }
        Ok(())
    }
}
