//! Copies the log of committed writes to the store, a piece every few seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::WriteId;
use shoal_catalog::backups::Page;
use shoal_graph::PartitionId;
use shoal_protocol::history::Mark;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::cluster::Refused;
use crate::objects::{LOG, LogPiece, Section, Stretch};
use crate::session::Session;

const PERIOD: Duration = Duration::from_secs(2);
/// This many pieces may wait in memory for the store.
const WAITING_PIECES: usize = 2;
const PARTITIONS_AT_ONCE: usize = 32;

impl Session<'_> {
    /// Runs until it fails. Pieces are stored in order, so a gap in the store means that one has been lost.
    pub async fn follow(&self) -> Result<()> {
        let (sender, receiver) = mpsc::channel(WAITING_PIECES);
        tokio::try_join!(self.read_pieces(sender), self.store_pieces(receiver)).map(drop)
    }

    async fn read_pieces(&self, pieces: mpsc::Sender<Vec<Section>>) -> Result<()> {
        let mut marks = self.stored.borrow().marks.clone();
        loop {
            let (next, mut sections) = (Instant::now() + PERIOD, Vec::new());
            for (graph, mark) in marks.iter_mut().enumerate() {
                sections.push(self.read_section(graph, mark).await?);
                // The string ids must be at least as new as the nodes.
                while graph > 0 && sections.last().is_some_and(|it| !it.page.is_newest) {
                    sections.push(self.read_section(graph, mark).await?);
                }
            }
            let is_newest = sections[0].page.is_newest;
            pieces.send(sections).await?;
            if is_newest {
                sleep_until(next).await;
            }
        }
    }

    /// Reads the page of a graph that follows a mark, with its parts, and moves the mark on.
    async fn read_section(&self, graph: usize, mark: &mut Mark) -> Result<Section> {
        let page = self.page(graph, Some(mark.epoch), vec![*mark]).await?;
        let mut wanted = BTreeMap::<PartitionId, Vec<WriteId>>::new();
        for write in page.epochs.iter().flat_map(|it| &it.0.writes) {
            write.partitions.iter().for_each(|it| wanted.entry(it).or_default().push(write.write));
        }
        let read = async |(partition, writes): (_, Vec<_>)| {
            anyhow::Ok((
                partition,
                self.cluster.read_parts((self.graphs[graph], partition), &writes).await?,
            ))
        };
        let parts = stream::iter(wanted)
            .map(read)
            .buffer_unordered(PARTITIONS_AT_ONCE)
            .try_collect()
            .await?;
        *mark = page.through;
        Ok(Section { graph: graph as u32, page, parts })
    }

    async fn store_pieces(&self, mut pieces: mpsc::Receiver<Vec<Section>>) -> Result<()> {
        let mut last: Option<Page> = None;
        while let Some(sections) = pieces.recv().await {
            let (before, mut marks) =
                (self.stored.borrow().epochs(), self.stored.borrow().marks.clone());
            sections.iter().for_each(|it| marks[it.graph as usize] = it.page.through);
            let epochs = before.iter().zip(&marks).map(|(&after, it)| (after, it.epoch)).collect();
            let stretch = Stretch { revision: sections[sections.len() - 1].page.revision, epochs };
            let (page, mut bytes) = (sections[0].page.clone(), 0);
            if !(stretch.is_reached_by(&before)
                && last.as_ref().is_some_and(|it| it.has_settings_of(&page)))
            {
                let piece = LogPiece { sections, has_base: self.stored.borrow().has_base };
                bytes = self.store.put_message(&stretch.name_in(LOG), piece).await?;
            }
            self.stored
                .send_modify(|it| (it.marks, it.at, it.bytes) = (marks, page.at, it.bytes + bytes));
            if page.is_swapped_out && self.options.follow {
                bail!(Refused("the graph has been swapped out: back up the one that now has its name, to a new folder".into()));
            }
            last = Some(page);
        }
        Ok(())
    }
}
