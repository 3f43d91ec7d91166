//! Copies the log of committed writes to the store, a piece every few seconds.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::backups::Page;
use shoal_graph::PartitionId;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::cluster::Refused;
use crate::objects::{BASES, LOG, LogPiece, Section, Stretch};
use crate::session::Session;

const PERIOD: Duration = Duration::from_secs(2);
/// The parts of this many pieces may be on their way to the store at once.
const PIECES_AT_ONCE: usize = 3;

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
        let (revision, mut sections) = (pages[pages.len() - 1].1.revision, Vec::new());
        for (graph, mut page) in pages {
            let records = std::mem::take(&mut page.records);
            let partitions = Vec::from_iter((0..self.partitions[graph]).map(PartitionId));
            let of = (self.graphs[graph], &partitions[..]);
            let bundles = self.copier.copy_parts(of, &records, revision).await?;
            sections.push(Section { graph: graph as u32, page, bundles });
        }
        Ok(sections)
    }

    async fn store_pieces(&self, mut pieces: mpsc::Receiver<Vec<Section>>) -> Result<()> {
        let mut stored_serials = Vec::new();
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
            if serials != stored_serials {
                let piece = LogPiece { sections, has_base: self.stored.borrow().has_base };
                bytes += self.store.put_message(&stretch.name_in(LOG), piece).await?;
            }
            stored_serials = serials;
            // The folder may have been moved away or unmounted. A log by itself is no backup.
            let has_base = self.stored.borrow().has_base;
            if has_base && self.store.list(BASES, "").await?.is_empty() {
                bail!("the backup's bases are gone, so it begins anew");
            }
            self.stored.send_modify(|it| {
                (it.marks, it.revision, it.at) = (marks, stretch.revision, at);
                it.bytes += bytes;
            });
            if is_swapped_out && is_newest && self.options.follow && self.stored.borrow().has_base {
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
