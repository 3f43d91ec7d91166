//! Runs a backup. A *session* follows the log without a gap, and takes bases beside that. After a failure, the next
//! session goes on from what the store holds.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use shoal_catalog::backups::{Page, PageRequest, Saved};
use shoal_catalog::{Command, Outcome, Time};
use shoal_graph::{Epoch, GraphId};
use shoal_protocol::Dialer;
use shoal_protocol::history::Mark;
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::version::{Level, Versions};
use tokio::sync::{Semaphore, watch};

use crate::chain::Chain;
use crate::checkpoints::Copier;
use crate::cluster::Cluster;
use crate::crew::Crew;
use crate::objects::{Base, LOG, LogPiece, whole_note};
use crate::persist::Refused;
use crate::store::{Broken, Store};
use crate::upkeep;

/// A base is due once the log since the last is this many times as large as that one's unsealed files, and has this size.
/// Compaction may have rewritten all of those, so bases add at most half to what the log and the sealed files take.
const LOG_PER_BASE: u64 = 2;
const LEAST_LOG_BYTES: u64 = 64 << 20;
/// A backup that does not follow gives up after this many gaps.
const MOST_GAPS: usize = 3;
/// This often, the servers that have no worker are asked for one.
const HIRING_AGAIN: Duration = Duration::from_secs(30);

/// How to back up.
pub struct BackupOptions {
    /// The graph's name.
    pub graph: String,
    /// Whether to go on for ever.
    pub follow: bool,
    /// For how long epochs stay restorable, if not for ever.
    pub keep: Option<Duration>,
    /// The longest time between two bases.
    pub base_every: Duration,
    /// How many partitions to copy at once.
    pub jobs: usize,
    /// How long to wait for servers that do not answer.
    pub patience: Duration,
    /// Makes the connections.
    pub dialer: Dialer,
}

/// What a backup reports as it runs.
pub enum Event {
    /// A base is complete, or an earlier one is being continued. This epoch can be restored.
    Saved(Epoch),
    /// This many expired objects were deleted.
    Deleted(usize),
    /// The backup tries again after this failure.
    Retrying(anyhow::Error),
    /// A server does not do its share, which another process does instead.
    Warning(anyhow::Error),
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum Gap {
    #[error("the backup fell behind, and the servers no longer have the writes that it lacks")]
    Writes,
    #[error("the graph has got its first type with string ids, so the backup needs a new base")]
    Strings,
}

/// How far the log in the store reaches.
#[derive(Clone, Default)]
pub(crate) struct Stored {
    /// For each graph.
    pub marks: Vec<Mark>,
    /// The latest revision of the catalog that the store is known to have.
    pub revision: u64,
    /// See [`Page::at`].
    pub at: Time,
    /// The size of the log since the last base.
    pub bytes: u64,
    /// Whether a base leads up to it.
    pub has_base: bool,
}

pub(crate) struct Session<'a> {
    pub copier: Copier,
    pub crew: Crew<'a>,
    /// The turns of the partitions that this process copies itself.
    pub own_jobs: Semaphore,
    pub store: &'a Store,
    pub options: &'a BackupOptions,
    report: &'a dyn Fn(Event),
    follower: u64,
    /// The graph, and the one with its string ids. They stay the same even if their names change.
    pub graphs: Vec<GraphId>,
    /// How many partitions each has.
    pub partitions: Vec<u32>,
    pub stored: watch::Sender<Stored>,
}

/// Backs up a graph of the cluster at `addresses`. If it follows, it returns only once the cluster refuses. Blocks.
pub fn back_up(
    addresses: &str,
    store: &Store,
    options: &BackupOptions,
    report: &(dyn Fn(Event) + Sync),
) -> Result<()> {
    let cluster = Cluster::new(addresses, options.dialer.clone(), options.patience).into();
    let copier = Copier { cluster, store: store.clone() };
    let warn = |error| report(Event::Warning(error));
    let crew = Crew::new(copier.cluster.clone(), store.clone(), options.jobs, &warn);
    let own_jobs = Semaphore::new(options.jobs);
    let (graphs, partitions, stored) = Default::default();
    let mut session = Session {
        copier,
        crew,
        own_jobs,
        store,
        options,
        report,
        follower: rand::random(),
        graphs,
        partitions,
        stored,
    };
    let (runtime, mut gaps) = (tokio::runtime::Runtime::new()?, 0);
    while let Err(error) = runtime.block_on(session.run()) {
        gaps += 1;
        if error.is::<Refused>() || !(options.follow || (error.is::<Gap>() && gaps < MOST_GAPS)) {
            return Err(error);
        }
        report(Event::Retrying(error));
        std::thread::sleep(Duration::from_millis(500));
    }
    Ok(())
}

impl Session<'_> {
    async fn run(&mut self) -> Result<()> {
        self.crew.dismiss();
        self.stored.send_replace(Stored::default());
        let earlier = self.earlier(self.page(0, None, Vec::new()).await?.revision).await?;
        self.stored.send_replace(earlier.as_ref().map(|it| it.0.clone()).unwrap_or_default());
        let pages = self.whole_pages().await?;
        self.graphs = pages.iter().map(graph_of).collect::<Result<_>>()?;
        let partitions = pages.iter().map(|it| Ok(whole_note(it)?.1.partitions));
        self.partitions = partitions.collect::<Result<_>>()?;
        let last = earlier.and_then(|it| it.1).filter(|it| it.0.graphs.len() == pages.len());
        let mut last = last.filter(|_| self.options.follow);
        let marks = self.stored.borrow().marks.clone();
        for (graph, mark) in
            marks.into_iter().enumerate().take(if last.is_some() { usize::MAX } else { 0 })
        {
            match self.page(graph, Some(mark.epoch), vec![mark]).await {
                Err(error) if error.is::<Gap>() => last = None,
                page => drop(page?),
            }
        }
        self.stored.send_modify(|stored| match last {
            Some(_) => stored.has_base = true,
            None => {
                *stored = Stored {
                    marks: pages.iter().map(|it| it.through).collect(),
                    revision: pages[0].revision,
                    at: pages[0].at,
                    ..Stored::default()
                }
            }
        });
        let hire = || self.crew.hire(self.copier.cluster.servers(self.graphs[0]), None);
        let hire_again = async {
            loop {
                tokio::time::sleep(HIRING_AGAIN).await;
                // If the store is down, the rest of the session reports that.
                hire().await.ok();
            }
        };
        // The log does not wait for the workers, since a silent server would hold it up.
        let bases = async {
            hire().await?;
            tokio::select! { never = hire_again => never, outcome = self.take_bases(pages, last) => outcome }
        };
        tokio::select! { outcome = self.follow() => outcome, outcome = bases => outcome }
    }

    /// Where the store's newest chain ends, and its base and that one's age unless the chain is broken. The
    /// catalog is at this `revision`.
    async fn earlier(&self, revision: u64) -> Result<Option<(Stored, Option<(Base, Duration)>)>> {
        let store = &self.store.for_log();
        let Some(chain) = Chain::newest_near(store, revision).await? else {
            // A first backup that was never finished has left some of its log.
            let Some(last) = store.list(LOG, "").await?.pop() else { return Ok(None) };
            let mut sections = store.get_message::<LogPiece>(&last.name).await?.sections;
            sections.dedup_by_key(|it| it.graph);
            let marks = sections.iter().map(|it| it.page.through).collect();
            let revision = sections[0].page.revision;
            return Ok(Some((Stored { marks, revision, ..Stored::default() }, None)));
        };
        let base: Base = match store.get_message(&chain.base.object.name).await {
            Err(error) if error.is::<Broken>() => {
                bail!(Refused(format!("{error}: delete it, and run this again")))
            }
            base => base?,
        };
        let marks = base.graphs.iter().map(|it| it.page.through).collect();
        let mut stored = Stored { marks, ..Stored::default() };
        stored.revision = chain.log.last().unwrap_or(&chain.base).stretch.revision;
        // With two writers, the last piece may end before the one before it.
        for piece in chain.log.iter().rev().take(4) {
            let piece = match store.get_message::<LogPiece>(&piece.object.name).await {
                Err(error) if error.is::<Broken>() => return Ok(Some((stored, None))),
                piece => piece?,
            };
            stored.bytes = stored.bytes.max(piece.bytes_since_base);
            for section in piece.sections {
                let mark = &mut stored.marks[section.graph as usize];
                *mark = std::cmp::max_by_key(*mark, section.page.through, |it| it.epoch);
            }
            if stored.epochs() == chain.ends {
                break;
            }
        }
        Ok(Some((stored, chain.epochs().map(|_| (base, chain.base.object.age)))))
    }

    /// Takes a base that begins with these pages, unless the `last` can be continued, and then one whenever it is due.
    async fn take_bases(
        &self,
        mut pages: Vec<Page>,
        mut last: Option<(Base, Duration)>,
    ) -> Result<()> {
        loop {
            let (base, age) = match last.take() {
                Some(last) => last,
                None => (self.take_base(pages).await?, Duration::ZERO),
            };
            let (since, saved) = (Instant::now(), self.stored.borrow().marks[0].epoch);
            // This tells the catalog what has been saved.
            self.page(0, Some(Epoch(u64::MAX)), Vec::new()).await?;
            (self.report)(Event::Saved(saved));
            if let Some(keep) = self.options.keep {
                match upkeep::expire(self.store, keep).await {
                    Err(error) if self.options.follow => (self.report)(Event::Retrying(error)),
                    count => (self.report)(Event::Deleted(count?)),
                }
            }
            if !self.options.follow {
                return Ok(());
            }
            let unsealed: u64 = base.checkpoints().map(|(_, it)| it.unsealed_bytes).sum();
            let is_due = |it: &Stored| {
                it.bytes >= LEAST_LOG_BYTES.max(LOG_PER_BASE * unsealed)
                    || (it.bytes > 0 && age + since.elapsed() >= self.options.base_every)
            };
            self.stored.subscribe().wait_for(is_due).await?;
            pages = self.whole_pages().await?;
            ensure!(pages.len() == self.graphs.len(), Gap::Strings);
        }
    }

    /// The whole newest epoch of each graph. It fails unless they have had what the store holds.
    async fn whole_pages(&self) -> Result<Vec<Page>> {
        let seen = |graph| Vec::from_iter(self.stored.borrow().marks.get(graph).copied());
        let mut pages = vec![self.page(0, None, seen(0)).await?];
        if whole_note(&pages[0])?.1.names().is_some() {
            pages.push(self.page(1, None, seen(1)).await?);
            // Both were found by name, so a swap between the two calls would pair the wrong ones.
            if self.graphs.is_empty()
                && graph_of(&self.page(0, None, seen(0)).await?)? != graph_of(&pages[0])?
            {
                bail!(Gap::Writes);
            }
            let [own, table] =
                [whole_note(&pages[0])?, whole_note(&pages[1])?].map(|it| it.1.names());
            ensure!(own == table, Refused("the graph has been renamed: run this again".into()));
        }
        Ok(pages)
    }

    /// The epochs of a graph that come `after` one. See [`PageRequest`].
    pub async fn page(&self, graph: usize, after: Option<Epoch>, seen: Vec<Mark>) -> Result<Page> {
        let Stored { marks, revision, at, has_base, .. } = self.stored.borrow().clone();
        let stored = marks.get(graph).map(|it| it.epoch);
        let saved = stored.filter(|_| has_base && graph == 0).map(|epoch| Saved {
            epoch,
            at,
            follows: self.options.follow,
        });
        let command =
            Command::ReadPage(PageRequest { follower: self.follower, seen, after, stored, saved });
        let name = COMPANION_PREFIX.repeat(graph) + &self.options.graph;
        match self.copier.cluster.ask(self.graphs.get(graph).copied(), &name, &command).await? {
            // Objects are in the order of their revisions, so a restore would pass over what came next.
            Outcome::Page(page) if page.revision < revision => bail!(Refused(
                "the cluster has gone back to before this backup's end: see docs/restoring.md, and back up to a \
                 new folder"
                    .into()
            )),
            Outcome::Page(page)
                if page.notes.iter().all(|it| Versions::own().contains(it.format()) && it.level() <= Level::own()) =>
            {
                let has_strings = page.notes.iter().any(|it| it.schema().is_some_and(|it| it.names().is_some()));
                ensure!(!(has_strings && after.is_some() && self.graphs.len() == 1), Gap::Strings);
                Ok(*page)
            }
            Outcome::Page(_) => bail!(Refused("back up with the servers' release of Shoal".into())),
            _ => bail!(Gap::Writes),
        }
    }
}

fn graph_of(whole: &Page) -> Result<GraphId> {
    Ok(whole_note(whole)?.1.graph)
}

impl Stored {
    pub fn epochs(&self) -> Vec<Epoch> {
        self.marks.iter().map(|it| it.epoch).collect()
    }
}
