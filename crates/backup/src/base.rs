//! Takes a base: the catalog's state, the keys of recent writes, and a checkpoint of each partition.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use shoal_catalog::backups::Page;
use shoal_catalog::{Command, Outcome};
use shoal_graph::{PartitionId, Position};
use shoal_protocol::history::Mark;

use crate::crew::Task;
use crate::objects::{BASES, Base, BaseGraph, Checkpoint, Folder, KEYS, Stretch, whole_note};
use crate::session::{Anchor, Gap, NO_EPOCHS, Session};
use crate::store::Broken;

impl Session<'_> {
    /// Takes a base that begins with the whole newest epoch of each graph.
    pub async fn take_base(&self, pages: Vec<Page>) -> Result<()> {
        let earlier_log = self.stored.borrow().bytes;
        let stretch = Stretch { revision: pages[0].revision, epochs: Vec::new() };
        self.complete_base(stretch, Vec::new(), pages).await?;
        self.stored.send_modify(|it| it.bytes -= earlier_log);
        Ok(())
    }

    /// Lets a chain go on whose graph has got its first string ids. It stores a base that has the files of the old one, and
    /// those of the new table, which are few. The old one still serves the epochs before.
    pub async fn add_strings(&self, old: &Anchor, pages: &[Page]) -> Result<()> {
        let mut stretch = old.stretch.clone();
        stretch.epochs[0].1 = self.stored.borrow().marks[0].epoch;
        self.complete_base(stretch, old.base.graphs.clone(), pages[1..].to_vec()).await
    }

    /// Adds to the first `graphs` of a base those that begin with these pages, and stores it.
    async fn complete_base(
        &self,
        mut stretch: Stretch,
        mut graphs: Vec<BaseGraph>,
        pages: Vec<Page>,
    ) -> Result<()> {
        for (graph, page) in (graphs.len()..).zip(pages) {
            let prefix = format!("{}_{graph}", Stretch::prefix(page.revision));
            let keys = self.copy_keys(&page, &prefix).await?;
            let (checkpoints, mut marks) = self.copy_checkpoints(graph, &page).await?;
            marks.sort_unstable_by_key(|it| std::cmp::Reverse(it.epoch));
            marks.dedup_by_key(|it| it.branch);
            stretch.epochs.push((page.through.epoch, marks[0].epoch));
            // A checkpoint counts only if the catalog has had its epoch.
            self.page(graph, NO_EPOCHS, marks).await?;
            graphs.push(BaseGraph { page, checkpoints, keys });
        }
        if graphs.len() > 1 {
            // The files of the strings may lack those of any node that has been erased by now.
            let erased = whole_note(&self.page(0, None, Vec::new()).await?)?.0.erased();
            stretch.epochs[0].1 = stretch.epochs[0].1.max(erased);
        }
        let mut stored = self.stored.subscribe();
        let reached = stored.wait_for(|it| stretch.is_reached_by(&it.epochs())).await?.epochs();
        let (base, name) = (Base { graphs, reached }, stretch.name_in(BASES));
        self.require_all(&base, &stretch).await?;
        self.store.put_message(&name, base.clone()).await?;
        self.stored.send_modify(|it| {
            it.last_piece
                .take_if(|it| Stretch::parse(it).is_none_or(|it| it.revision < stretch.revision));
            (it.base, it.is_audited) =
                (Some(Anchor::new(name, stretch, base, Duration::ZERO)), true);
        });
        Ok(())
    }

    /// Fails unless all that a base needs is still there. Another process may have been expiring old bases.
    async fn require_all(&self, base: &Base, stretch: &Stretch) -> Result<()> {
        let log = async {
            let pieces = self.store.require_log(stretch, &base.reached).await?;
            // A follower goes through the bundles in its own time.
            self.store.require_bundles(if self.options.follow { &[] } else { &pieces }).await
        };
        let gap = |error: anyhow::Error| {
            error.downcast().map_or_else(|it| it, |it| Gap::Store(it).into())
        };
        log.await.map_err(gap)?;
        match self.store.require_base(base, stretch.revision).await {
            Err(error) if error.is::<Broken>() => {
                Err(anyhow!("the base was not finished, since {error}: run it again"))
            }
            outcome => outcome.map(drop),
        }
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
