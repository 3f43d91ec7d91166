//! The two ways to make a record: on a local cluster with faults from a seed, or by watching one that
//! is already running, to which anything may be done meanwhile.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::StdRng;
use shoal_bridge::Tables;
use shoal_client::{Call, Client, Error, Options};
use shoal_generated::GeneratedWithTimes;
use shoal_import::partition::Span;
use shoal_import::source::Memory;
use shoal_local::Plan;
use shoal_types::PartitionId;
use shoal_types::{Dtype, Repeats};
use shoal_workload::{Graph, Shape, Spec};

use crate::erasures::Eraser;
use crate::faults::{self, Follower, PendingRestore, PlannedFault, Rig};
use crate::load::{self, Earlier, Recorder};
use crate::record::{Contents, Failure, Import, Kind, Service};
use crate::timed::{FEEDS, TIMELINE, TimeRules};
use crate::{Fault, Record, many_groups, typed};

/// The servers' retention time. It is short, so that epochs expire and logs are truncated many times in
/// a run.
const RETENTION: Duration = Duration::from_secs(5);
/// If the random seed is a multiple of ten, rows have this many features. Answers then come in many
/// chunks, and the writes are enough to trigger compaction, at the price of some gigabytes of disk.
const WIDE_DIM: u32 = 256;
/// The nodes, edges and features of a long history, whose rows take 240 MB. Each server has this much memory, of
/// which rows may fill up to half.
const LONG: (u64, u64, u32) = (15_000, 100_000, 1024);
const LONG_MEMORY_BYTES: u64 = 256 << 20;
/// The load runs undisturbed for this long before the first fault, and after each.
const CALM: Duration = Duration::from_millis(500);

/// What a graph has besides edges and rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Variant {
    /// Times and edge data.
    pub timed: bool,
    /// Types of node and edge, and groups of features.
    pub typed: bool,
    /// Writes that remove edges. It needs `typed`.
    pub removals: bool,
    /// Draws by weight. It needs `typed`.
    pub weights: bool,
    /// Erasures, in a second graph.
    pub erasures: bool,
    /// Rules for times that change, and without types more old rows than the servers' memory holds.
    pub long: bool,
    /// Feeds, whichever the seed.
    pub feeds: bool,
    /// Whether the files of a graph with many groups are checked first.
    pub many_groups: bool,
}

/// One run on a local cluster.
pub struct Trial<'a> {
    /// The `shoal` binary whose servers are tried.
    pub program: &'a Path,
    /// A new folder for their data and logs.
    pub dir: &'a Path,
    /// Chooses the graph, the load and the faults.
    pub seed: u64,
    /// How many servers, at least three.
    pub servers: usize,
    /// The kinds of fault to choose from.
    pub kinds: &'a [Fault],
    /// How many faults, one after another.
    pub faults: usize,
    /// What the graph has.
    pub variant: Variant,
    /// Whether it has so few partitions that the servers hold readers.
    pub readers: bool,
    /// Whether its servers are in zones.
    pub zones: bool,
    /// Whether the graph is restored from a backup before the first fault.
    pub restored: bool,
    /// If set, a backup to a place below this follows the graph, which is restored from that after the last fault.
    pub backup_to: Option<&'a str>,
    /// Extra time that is added to every time limit.
    pub slack: Duration,
}

impl Trial<'_> {
    /// Starts a cluster, loads it, harms it, and stops it. Each restore begins another record.
    pub fn run(&self) -> anyhow::Result<Vec<Record>> {
        let mut random = StdRng::seed_from_u64(self.seed);
        let planned_faults = faults::deal(self.kinds, self.faults, &mut random);
        let mut plan = Plan::new(self.program, self.dir, self.servers);
        plan.settings = vec!["--retention".into(), format!("{}s", RETENTION.as_secs())];
        // The judge must know for how long a partition has no majority, so no repair may end that early.
        plan.settings.extend(["--replace-after".into(), "8h".into()]);
        plan.zones = if self.zones { crate::faults::ZONES } else { 0 };
        plan.memory_bytes = self.variant.long.then_some(LONG_MEMORY_BYTES);

        let of_groups = self
            .variant
            .many_groups
            .then(|| many_groups::check(self.program, self.dir, self.slack));
        let recorder = Recorder::new(self.slack);
        if let Some(Err(error)) = of_groups {
            recorder.incident(format!("with many groups: {error:#}"));
        }
        let mut rig = Rig::start(plan, &recorder, random)?;
        let address = rig.address().to_owned();
        let least_partitions = if self.readers { self.servers / 4 + 1 } else { self.servers };
        let import = import(&address, self.seed, least_partitions, self.variant)?;
        let eraser = self
            .variant
            .erasures
            .then(|| Eraser::import(&address, self.seed, self.variant.timed, &recorder))
            .transpose()?;
        rig.prepare()?;
        let (first, last) =
            (self.restored.then_some(Step::FromBackup), self.backup_to.map(|_| Step::FromBackup));
        let mut steps =
            first.into_iter().chain(planned_faults.into_iter().map(Step::Fault)).chain(last);
        let (mut records, mut earlier) = (Vec::new(), Earlier::default());
        loop {
            let (mut pending, mut follower) = (None, self.follower(&address, records.len())?);
            earlier = load::run(&address, &import, &recorder, earlier, || {
                let folders = rig.folders();
                let mut inflict = || inflict_until_restore(&mut rig, &mut steps, follower.as_mut());
                let inflicted = match &eraser {
                    Some(it) => it.beside(inflict, &folders),
                    None => inflict(),
                };
                match inflicted {
                    Ok(restore) => pending = restore,
                    Err(error) => give_up(&recorder, &error),
                }
                std::thread::sleep(CALM);
            })?;
            if let Some(Err(error)) = follower.as_mut().map(Follower::finish) {
                recorder.incident(format!("{error:#}"));
            }
            if pending.is_none() {
                rig.look_for_panics();
            }
            let owners = written_owners(&address, &import, &recorder);
            let record = recorder.finish(Import { owners, ..import.clone() }, RETENTION);
            pending.inspect(|it| recorder.go_back(&record, it.epoch, it.is_known()));
            records.push(record);
            let node = import.owners.keys().next().copied().unwrap_or_default();
            let restore =
                |pending: PendingRestore| match follower.filter(|_| pending.is_from_backup()) {
                    Some(follower) => rig.restore_from_backup(&follower, pending.epoch),
                    None => rig.restore(pending, node),
                };
            match pending.map(restore) {
                Some(Ok(())) => {}
                Some(Err(error)) => {
                    give_up(&recorder, &error);
                    records.push(recorder.finish(import, RETENTION));
                    return Ok(records);
                }
                None => return Ok(records),
            }
        }
    }

    /// Starts the backup of the history with this number, if it needs one.
    fn follower(&self, address: &str, history: usize) -> anyhow::Result<Option<Follower>> {
        let folder = (self.restored && history == 0).then(|| self.dir.to_string_lossy());
        let Some(place) = self.backup_to.or(folder.as_deref()) else { return Ok(None) };
        // The place may have the backups of an earlier run.
        let name = format!("backup-{}-{history}-{:08x}", self.seed, rand::random::<u32>());
        let (store, log) = (
            format!("{}/{name}", place.trim_end_matches('/')),
            self.dir.join(format!("{name}.log")),
        );
        Follower::start(self.program, address, store, &log).map(Some)
    }
}

enum Step {
    Fault(PlannedFault),
    /// The graph is lost, and is restored from its backup.
    FromBackup,
}

fn inflict_until_restore(
    rig: &mut Rig,
    steps: &mut impl Iterator<Item = Step>,
    follower: Option<&mut Follower>,
) -> anyhow::Result<Option<PendingRestore>> {
    for step in steps {
        std::thread::sleep(CALM);
        let Step::Fault(planned) = step else {
            return rig.give_up_graph(follower.context("the graph has no backup")?).map(Some);
        };
        if let Some(restore) = rig.inflict(planned)? {
            return Ok(Some(restore));
        }
    }
    // If the last fault was a restore, the loop above is empty. Let the load run for a while anyway, so
    // that the new history is tested.
    std::thread::sleep(4 * CALM);
    Ok(None)
}

fn give_up(recorder: &Recorder, error: &anyhow::Error) {
    recorder.incident(format!("{error:#}"));
    recorder.phase("given up", Service::Unknown);
}

/// Imports a small graph into the empty cluster at `address`, and records the load for `duration`, by
/// the end of which any faults must be over.
///
/// Wrong answers, and errors that come after their deadline, are always violations. A call that fails
/// within its deadline is one only if `single_faults` says that no more than one server is ever faulty.
pub fn observe(
    address: &str,
    seed: u64,
    duration: Duration,
    single_faults: bool,
    variant: Variant,
    slack: Duration,
) -> anyhow::Result<Record> {
    let import = import(address, seed, address.split(',').count(), variant)?;
    let recorder = Recorder::new(slack);
    recorder
        .phase("faults from outside", if single_faults { Service::Full } else { Service::Unknown });
    load::run(address, &import, &recorder, Earlier::default(), || std::thread::sleep(duration))?;
    let owners = written_owners(address, &import, &recorder);
    Ok(recorder.finish(Import { owners, ..import }, Duration::ZERO))
}

/// The partitions of the imported nodes, and of those that the load has created. If the cluster cannot
/// say, that is recorded as an incident.
fn written_owners(
    address: &str,
    import: &Import,
    recorder: &Recorder,
) -> BTreeMap<i64, PartitionId> {
    let (mut owners, mut ids) = (import.owners.clone(), recorder.written_ids());
    ids.retain(|id| !owners.contains_key(id));
    let found =
        Client::connect(address, Options::default()).map_err(Failure::from).and_then(|client| {
            loop {
                match owners_of(&client, import, &ids).map_err(Failure::from) {
                    Err(Failure { kind: Kind::UnknownNode(unknown), .. }) => {
                        ids.retain(|id| !unknown.contains(id))
                    }
                    found => break found,
                }
            }
        });
    match found {
        Ok(found) => owners.extend(found),
        Err(error) => recorder
            .incident(format!("cannot find where the written nodes live: {}", error.message)),
    }
    owners
}

fn owners_of(
    client: &Client,
    import: &Import,
    ids: &[i64],
) -> Result<BTreeMap<i64, PartitionId>, Error> {
    if !import.typed {
        return Ok(ids.iter().copied().zip(client.owner(ids, &Call::default())?).collect());
    }
    let mut owners = BTreeMap::new();
    for (place, name) in typed::TYPES.into_iter().enumerate() {
        let table = client.schema().type_named(name).map_err(Error::InvalidArgument)?.table;
        let nodes = ids.iter().copied().filter(|&node| typed::type_of(node) == place);
        let ids = Vec::from_iter(nodes.clone().map(typed::id_of));
        owners.extend(nodes.zip(client.table(table)?.owner(&ids, &Call::default())?));
    }
    Ok(owners)
}

/// Generates and imports a small graph. The seed also chooses whether it is directed, whether repeated
/// edges are merged, and the number of partitions, which need not divide evenly among the servers.
fn import(
    address: &str,
    seed: u64,
    least_partitions: usize,
    Variant { timed, typed, removals, weights, long, feeds, .. }: Variant,
) -> anyhow::Result<Import> {
    let dim = if seed.is_multiple_of(10) { WIDE_DIM } else { 8 };
    let (nodes, edges, dim) = if long && !typed { LONG } else { (3000, 20_000, dim) };
    let mut import = Import {
        graph: Spec { shape: Shape::Payments, nodes, edges, dim, seed, rows: Default::default() },
        directed: seed % 4 == 3,
        merge: seed % 7 >= 5 && !timed,
        time: timed.then(|| TimeRules::of(seed, long, feeds)),
        typed,
        removals,
        weights,
        partitions: least_partitions as u32 + (seed % 3) as u32,
        owners: Default::default(),
    };
    let contents = import.contents()?;
    let x = contents.rows(import.graph.row_bytes());
    let Contents { src, dst, ids, .. } = contents;
    let source = Memory { ids, x, dim, dtype: Dtype::Float32, src, dst };
    let mut options = shoal_import::Options {
        partitions: Some(import.partitions),
        dialer: shoal_protocol::Dialer::from_environment()?,
        ..Default::default()
    };
    if let Some(TimeRules { row_step, .. }) = import.time {
        options.build.time.row_step = Some(Span::Ticks(row_step));
        // So small a graph would otherwise have no sealed lists.
        options.build.stripe_bytes = 4 * edges;
        // The load's time goes on while its writes fail.
        options.build.time.max_jump = Some(Span::Ticks(i64::MAX));
    }
    options.build.weight =
        weights.then(|| format!("{}={}", shoal_bridge::WEIGHT, typed::WEIGHT_PLACE));
    if !typed {
        options.build.directed = import.directed;
        options.build.repeats = if import.merge { Repeats::Merge } else { Repeats::Keep };
        options.build.time.window = import.time.and_then(|it| it.window).map(Span::Ticks);
    }
    let imported = if typed {
        let tables =
            Tables::new(&typed::rules(&import, &[]), &typed::imported(&import)?, typed::dtype_of);
        shoal_import::import(address, tables.input(), &options)
    } else if timed {
        let source = GeneratedWithTimes::new(Graph::new(import.graph)?, TIMELINE);
        shoal_import::import(address, &source, &options)
    } else {
        shoal_import::import(address, &source, &options)
    };
    imported.context("cannot import the graph")?;
    let ids = source.ids;
    let client = Client::connect(address, Options::default())?;
    if import.time.is_some_and(|rules| rules.has_feeds) {
        // No feed may go idle, since the oracle could not know when it did.
        client.set_feeds(&FEEDS, Duration::MAX, &Call::default())?;
    }
    import.owners = owners_of(&client, &import, &ids)?;
    Ok(import)
}
