//! Takes a base: the catalog's state, the keys of recent writes, and a checkpoint of each partition.

use anyhow::Result;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::backups::Page;
use shoal_catalog::{Command, Outcome};
use shoal_graph::{Epoch, PartitionId, Position};
use shoal_protocol::history::Mark;

use crate::crew::Task;
use crate::objects::{BASES, Base, BaseGraph, Checkpoint, Folder, KEYS, Stretch, whole_note};
use crate::session::Session;

const CHECKS_AT_ONCE: usize = 16;

impl Session<'_> {
    /// Takes a base that begins with the whole newest epoch of each graph.
    pub async fn take_base(&self, pages: Vec<Page>) -> Result<Base> {
        let earlier_log = self.stored.borrow().bytes;
        let (mut stretch, mut graphs) =
            (Stretch { revision: pages[0].revision, epochs: Vec::new() }, Vec::new());
        for (graph, page) in pages.into_iter().enumerate() {
            let prefix = format!("{}_{graph}", Stretch::prefix(stretch.revision));
            let keys = self.copy_keys(&page, &prefix).await?;
            let (checkpoints, mut marks) = self.copy_checkpoints(graph, &page).await?;
            marks.sort_unstable_by_key(|it| std::cmp::Reverse(it.epoch));
            marks.dedup_by_key(|it| it.branch);
            stretch.epochs.push((page.through.epoch, marks[0].epoch));
            // A checkpoint counts only if the catalog has had its epoch.
            self.page(graph, Some(Epoch(u64::MAX)), marks).await?;
            graphs.push(BaseGraph { page, checkpoints, keys });
        }
        self.stored.subscribe().wait_for(|it| stretch.is_reached_by(&it.epochs())).await?;
        let (base, name) = (Base { graphs }, stretch.name_in(BASES));
        let checks = stream::iter(base.checkpoints()).map(|(at, it)| self.store.require(at, it));
        checks.buffer_unordered(CHECKS_AT_ONCE).try_collect::<()>().await?;
        self.store.put_message(&name, base).await?;
        self.stored.send_modify(|it| (it.has_base, it.bytes) = (true, it.bytes - earlier_log));
        self.store.get_message(&name).await
    }

    /// Copies the keys of the writes up to a page, and returns the names of their objects.
    async fn copy_keys(&self, page: &Page, prefix: &str) -> Result<Vec<String>> {
        let ((note, schema), mut names) = (whole_note(page)?, Vec::new());
        let mut last = note.position();
        while let Outcome::Keys(keys) =
            self.copier.cluster.ask(Some(schema.graph), "", &Command::ReadKeys(last)).await?
            && let Some(first) = keys.first().map(|it| it.position())
        {
            let name = format!("{KEYS}/{prefix}_{}", last.0);
            self.store.put_message(&name, keys).await?;
            names.insert(0, name);
            last = Position(first.0 - 1);
        }
        Ok(names)
    }

    /// Copies a checkpoint of each partition that has its writes up to a page. Returns those, and their marks.
    async fn copy_checkpoints(
        &self,
        graph: usize,
        page: &Page,
    ) -> Result<(Vec<Checkpoint>, Vec<Mark>)> {
        let copy = async |partition| {
            let (place, through) = ((self.graphs[graph], partition), page.through);
            let folder = Folder { graph: graph as u32, partition };
            let servers = self.copier.cluster.replicas(place);
            let task = Task::Checkpoint {
                graph: place.0,
                source: (partition, servers.clone()),
                folder,
                through,
            };
            if let Some(copied) = self.crew.run(&servers, &task).await {
                return Ok((partition, copied));
            }
            let _turn = self.own_jobs.acquire().await?;
            anyhow::Ok((partition, self.copier.copy_checkpoint((place, folder), through).await?))
        };
        let partitions = (0..whole_note(page)?.1.partitions).map(PartitionId);
        let copies = FuturesUnordered::from_iter(partitions.map(copy));
        Ok(copies.try_collect::<std::collections::BTreeMap<_, _>>().await?.into_values().unzip())
    }
}
