//! Runs a backup. A *session* follows the log without a gap, and takes bases beside that.
//!
//! The log and the bases fail separately: each says why, and tries again while the other goes on. Only a [`Gap`] ends a
//! session. The next one goes on from what the store holds if it can, and otherwise begins with a base.

use std::cell::RefCell;
use std::sync::Arc;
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
use tokio::time::{sleep, timeout};

use crate::checkpoints::Copier;
use crate::cluster::Cluster;
use crate::crew::Crew;
use crate::earlier::Earlier;
use crate::expiry::expire;
use crate::objects::{Base, Stretch, whole_note};
use crate::persist::{Lacking, Refused};
use crate::store::{Broken, Store};

/// A base is due once the log since the last is this many times as large as that one's unsealed files, and has this size.
/// Compaction may have rewritten all of those, so bases add at most half to what the log and the sealed files take.
const LOG_PER_BASE: u64 = 2;
const LEAST_LOG_BYTES: u64 = 64 << 20;
/// A backup that does not follow gives up after this many gaps.
const MOST_GAPS: usize = 3;
/// This often, the servers that have no worker are asked for one.
const HIRING_AGAIN: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_millis(500);
/// A follower warns once it has stored nothing for this long.
const STANDSTILL: Duration = Duration::from_secs(10);
/// The status of a chain that is being continued waits for its first audit, but only this long, since that of a large
/// one takes minutes.
const FIRST_AUDIT: Duration = Duration::from_secs(3);
/// No page has the epochs after this one, so asking for them only tells the catalog something.
pub(crate) const NO_EPOCHS: Option<Epoch> = Some(Epoch(u64::MAX));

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
    /// The backup goes on in spite of this.
    Warning(anyhow::Error),
}

/// Why a session cannot go on from what it has stored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Gap {
    #[error("the backup fell behind, and the servers no longer have the writes that it lacks")]
    Writes,
    #[error("the graph has got its first type with string ids, whose table the backup lacks")]
    Strings,
    #[error("{0}")]
    Store(Broken),
}

fn is_gap(error: &anyhow::Error) -> bool {
    error.is::<Gap>() || error.is::<Lacking>()
}

/// The base that leads up to the log.
#[derive(Clone)]
pub(crate) struct Anchor {
    pub name: String,
    pub stretch: Stretch,
    pub base: Arc<Base>,
    /// Its age at some moment.
    age: (Duration, Instant),
}

impl Anchor {
    pub fn new(name: String, stretch: Stretch, base: Base, age: Duration) -> Self {
        Self { name, stretch, base: base.into(), age: (age, Instant::now()) }
    }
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
    pub base: Option<Anchor>,
    /// The name of the log's last piece, unless the base does without that.
    pub last_piece: Option<String>,
    /// Whether this process has found the base and its log whole, and so may say what they can restore.
    pub is_audited: bool,
}

impl Stored {
    pub fn epochs(&self) -> Vec<Epoch> {
        self.marks.iter().map(|it| it.epoch).collect()
    }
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
    /// The name of a base whose chain has been found to lack an object. It is not continued.
    pub spoiled_base: RefCell<Option<String>>,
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
    let (graphs, partitions, stored, spoiled_base) = Default::default();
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
        spoiled_base,
    };
    let (runtime, mut gaps, mut lacks_parts) = (tokio::runtime::Runtime::new()?, 0, false);
    let outcome = loop {
        let Err(error) = runtime.block_on(session.run(lacks_parts)) else { break Ok(()) };
        lacks_parts = error.is::<Lacking>();
        gaps += 1;
        if error.is::<Refused>() || !(options.follow || (is_gap(&error) && gaps < MOST_GAPS)) {
            break Err(error);
        }
        report(Event::Retrying(error));
        std::thread::sleep(RETRY);
    };
    // A call to a folder that hangs would keep the process from ending.
    runtime.shutdown_background();
    outcome
}

impl Session<'_> {
    /// If the servers have been found to [lack parts](Lacking) of the log, it begins with a base.
    async fn run(&mut self, lacks_parts: bool) -> Result<()> {
        self.crew.dismiss();
        let (pages, without_strings) = self.begin(lacks_parts).await?;
        let hire = || self.crew.hire(self.copier.cluster.servers(self.graphs[0]), None);
        let hire_again = async {
            loop {
                sleep(HIRING_AGAIN).await;
                // If the store is down, the rest of the session reports that.
                hire().await.ok();
            }
        };
        // The log does not wait for the workers, since a silent server would hold it up.
        let bases = async {
            if let Some(anchor) = without_strings {
                // If this fails, a whole base is taken instead.
                if let Err(error) = self.add_strings(&anchor, &pages).await {
                    (self.report)(Event::Retrying(error));
                }
            }
            self.persist(hire).await?;
            tokio::select! { never = hire_again => never, outcome = self.take_bases(pages) => outcome }
        };
        tokio::select! {
            outcome = self.persist(|| self.follow()) => outcome,
            outcome = bases => outcome,
            outcome = self.audit(), if self.options.follow => outcome,
            never = self.warn_of_standstills(), if self.options.follow => never,
        }?;
        self.announce_base().await
    }

    /// Decides where the log begins. Returns the whole newest epoch of each graph, and the base that is continued if
    /// that lacks only the table of strings.
    async fn begin(&mut self, lacks_parts: bool) -> Result<(Vec<Page>, Option<Anchor>)> {
        self.stored.send_replace(Stored::default());
        let revision = self.page(0, None, Vec::new()).await?.revision;
        let Earlier { mut stored, mut saved } =
            Earlier::read(&self.store.for_log(), revision).await?;
        if stored.base.take_if(|it| self.spoiled_base.borrow().as_ref() == Some(&it.name)).is_some()
        {
            saved = Saved::default();
        }
        let mut anchor = stored.base.take().filter(|_| self.options.follow && !lacks_parts);
        self.stored.send_replace(stored.clone());
        let pages = self.whole_pages().await?;
        self.store.claim(pages[0].through.history).await?;
        self.graphs = pages.iter().map(graph_of).collect::<Result<_>>()?;
        let partitions = pages.iter().map(|it| Ok(whole_note(it)?.1.partitions));
        self.partitions = partitions.collect::<Result<_>>()?;
        self.ask(0, PageRequest { after: NO_EPOCHS, found: Some(saved), ..Default::default() })
            .await?;
        for (graph, &mark) in stored.marks.iter().enumerate() {
            if anchor.is_some() {
                match self.page(graph, Some(mark.epoch), vec![mark]).await {
                    Err(error) if is_gap(&error) => anchor = None,
                    page => drop(page?),
                }
            }
        }
        if anchor.is_none() {
            stored = Stored { revision: pages[0].revision, at: pages[0].at, ..Stored::default() };
        }
        let without_strings = anchor.take_if(|_| stored.marks.len() < pages.len());
        stored.marks.extend(pages[stored.marks.len()..].iter().map(|it| it.through));
        self.stored.send_replace(Stored { base: anchor, ..stored });
        Ok((pages, without_strings))
    }

    /// Runs one part of a session. If it follows, that is done again after any failure that may pass.
    async fn persist<T, F: Future<Output = Result<T>>>(&self, part: impl Fn() -> F) -> Result<T> {
        loop {
            match part().await {
                Err(error) if self.options.follow && !error.is::<Refused>() && !is_gap(&error) => {
                    (self.report)(Event::Retrying(error))
                }
                outcome => return outcome,
            }
            sleep(RETRY).await;
        }
    }

    async fn warn_of_standstills(&self) -> Result<()> {
        let mut stored = self.stored.subscribe();
        loop {
            if timeout(STANDSTILL, stored.changed()).await.is_err() {
                let problem = "nothing has been stored for ten seconds: the store or the servers do not answer";
                (self.report)(Event::Warning(anyhow::anyhow!(problem)));
                stored.changed().await?;
            }
        }
    }

    /// Takes a base that begins with these pages, unless an earlier one is continued, and then one whenever it is due.
    /// It returns after the first if it does not follow.
    async fn take_bases(&self, pages: Vec<Page>) -> Result<()> {
        let (mut stored, pages) = (self.stored.subscribe(), RefCell::new(Some(pages)));
        let take_base = || async {
            let given = pages.take();
            let pages = if let Some(pages) = given { pages } else { self.whole_pages().await? };
            ensure!(pages.len() == self.graphs.len(), Gap::Strings);
            self.take_base(pages).await
        };
        if stored.borrow().base.is_none() {
            self.persist(take_base).await?;
        } else if timeout(FIRST_AUDIT, stored.wait_for(|it| it.is_audited)).await.is_err() {
            self.stored.send_modify(|it| it.is_audited = true);
        }
        pages.take();
        if !self.options.follow {
            return Ok(());
        }
        loop {
            stored.mark_unchanged();
            self.persist(|| self.announce_base()).await?;
            stored.changed().await?;
            stored.wait_for(|it| self.is_base_due(it)).await?;
            self.persist(take_base).await?;
        }
    }

    /// One is due in time even if nothing is written, since only a later base lets an erased node expire.
    fn is_base_due(&self, stored: &Stored) -> bool {
        stored.base.as_ref().is_none_or(|Anchor { base, age: (age, since), .. }| {
            let unsealed: u64 = base.checkpoints().map(|(_, it)| it.unsealed_bytes).sum();
            stored.bytes >= LEAST_LOG_BYTES.max(LOG_PER_BASE * unsealed)
                || *age + since.elapsed() >= self.options.base_every
        })
    }

    /// Says what has been saved, and deletes what has expired. A backup that does not follow also tells the catalog that
    /// it needs no more.
    async fn announce_base(&self) -> Result<()> {
        let saved = self.stored.borrow().marks[0].epoch;
        for graph in 0..self.graphs.len() {
            let request = PageRequest {
                after: NO_EPOCHS,
                is_last: !self.options.follow,
                ..Default::default()
            };
            match self.ask(graph, request).await {
                // The catalog keeps no notes for a backup that has ended.
                Err(error) if error.is::<Gap>() && !self.options.follow => {}
                page => drop(page?),
            }
        }
        (self.report)(Event::Saved(saved));
        if let Some(keep) = self.options.keep {
            match expire(self.store, keep).await {
                Err(error) if self.options.follow => (self.report)(Event::Retrying(error)),
                count => (self.report)(Event::Deleted(count?)),
            }
        }
        Ok(())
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
        self.ask(graph, PageRequest { after, seen, ..Default::default() }).await
    }

    /// Adds to a request what the store holds, and sends it.
    async fn ask(&self, graph: usize, request: PageRequest) -> Result<Page> {
        let Stored { marks, revision, at, base, is_audited, .. } = self.stored.borrow().clone();
        let (stored, follows) = (marks.get(graph).map(|it| it.epoch), self.options.follow);
        let saved = stored.filter(|_| base.is_some() && is_audited && graph == 0);
        let saved = saved.map(|epoch| Saved { epoch, at, follows });
        let (follower, store, is_of_log) =
            (self.follower, self.store.name(), request.after.is_some());
        let command =
            Command::ReadPage(PageRequest { follower, stored, saved, store, follows, ..request });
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
                ensure!(!(has_strings && is_of_log && self.graphs.len() == 1), Gap::Strings);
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
