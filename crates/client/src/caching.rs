//! Decides when the feature cache is used. It is opened by the first request that could gain from it,
//! and is mostly bypassed while its hit rate is too low.
//!
//! Each group of features has a cache of its own, so writes to one evict nothing from another. The groups divide
//! the cache's size among them. For past rows, [the requests decide](crate::past_room) how.
//!
//! Trainers find their shared cache by a name that is made from the graph's history, so an election
//! does not change it. After a restore from disk images, which nobody can detect at the time, the cache
//! may turn out to hold epochs that were lost. The client then moves to another cache, whose name also
//! includes a random number drawn by a later leader of the catalog. A graph's *lineage* says which
//! leader committed each epoch, and that is how lost epochs are recognized.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use shoal_cache::{Agreement, Cache, Newest, VersionCache};
use shoal_protocol::history::Lineage;
use shoal_types::{Dtype, Epoch, Group, Schema, TableId, mix};

use crate::options::Options;
use crate::past_room::{PastRoom, Savings};
use crate::process::lock;
use crate::thrift::Thrift;
use crate::usual_rows::UsualRows;

/// By default each trainer has room for one row in this many.
const ROWS_PER_CACHED_ROW: u64 = 50;
/// The least room for each trainer by default, so that a small graph is cached whole.
const MIN_TRAINER_BYTES: u64 = 256 << 20;
/// By default, the cache of all of a host's trainers takes at most its memory divided by this.
const HOST_BYTES_PER_CACHE_BYTE: u64 = 4;
/// A row of this size takes less room in a cache than its bookkeeping does.
const NARROW_BYTES: usize = 16;
/// A request of at least this many rows counts towards the hit rate, and justifies committing the
/// cache's memory.
pub const LARGE_REQUEST: usize = 20_000;
/// Below this hit rate, in thousandths, look-ups cost more than hits save.
const USELESS: u32 = 40;
/// A useless cache still sees one large request in this many, in case things change.
const TRIED_ONCE_IN: u32 = 16;

/// The cache of newest rows or that of past rows. Each is opened when it is first needed.
struct Opened<C> {
    /// The name by which other processes find it, if it has been opened.
    name: Option<u64>,
    /// Where the system gives no shared memory, reads go on without a cache.
    cache: Option<Arc<C>>,
    /// Whether all of its memory has been committed.
    is_committed: bool,
}

impl<C> Default for Opened<C> {
    fn default() -> Self {
        Self { name: None, cache: None, is_committed: false }
    }
}

/// How a cache tells its newest epoch, and how it commits its memory.
type Methods<C> = (fn(&C) -> Newest, fn(&C));

impl<C: Send + Sync + 'static> Opened<C> {
    /// Returns the cache, unless it holds epochs of another history than `lineage`. `open` opens the
    /// cache with a given name.
    fn get(
        &mut self,
        (lineage, epoch): (&Lineage, Epoch),
        lookups: usize,
        (newest, commit): Methods<C>,
        mut open: impl FnMut(u64) -> Option<C>,
    ) -> Option<Arc<C>> {
        if self.name.is_none() {
            let name = lineage.history().0;
            *self = Self { name: Some(name), cache: open(name).map(Arc::new), is_committed: false };
        }
        loop {
            let (cache, name) = (self.cache.as_ref()?, lineage.fingerprint());
            match newest(cache).admit(epoch, |epoch| lineage.mark(epoch).branch.nonce) {
                Agreement::Same => {
                    if lookups >= LARGE_REQUEST && !std::mem::replace(&mut self.is_committed, true)
                    {
                        let cache = Arc::clone(cache);
                        std::thread::Builder::new().spawn(move || commit(&cache)).ok();
                    }
                    return Some(cache.clone());
                }
                Agreement::Different if self.name != Some(name) => {
                    *self = Self {
                        name: Some(name),
                        cache: open(name).map(Arc::new),
                        is_committed: false,
                    };
                }
                Agreement::Different | Agreement::Unknown => return None,
            }
        }
    }
}

/// The size of a cache that the user did not choose. Every trainer on a host arrives at the same
/// size, which they must in order to share one cache.
fn default_bytes(graph_bytes: u64, options: &Options) -> usize {
    // `torchrun` and Slurm say how many trainers they started on this host.
    let number = |name| std::env::var(name).ok()?.parse().ok().filter(|&count: &u64| count > 0);
    let trainers = number("LOCAL_WORLD_SIZE").or(number("SLURM_NTASKS_PER_NODE")).unwrap_or(1);
    let each = trainer_bytes(graph_bytes, trainers, shoal_memory::memory_bytes());
    (if options.share_cache { each * trainers } else { each }) as usize
}

fn trainer_bytes(graph_bytes: u64, trainers: u64, host_bytes: u64) -> u64 {
    let wanted = (graph_bytes / ROWS_PER_CACHED_ROW).max(MIN_TRAINER_BYTES);
    wanted.min(useful_bytes(graph_bytes).min(host_bytes / HOST_BYTES_PER_CACHE_BYTE) / trainers)
}

/// Twice the graph's rows leave room for the bookkeeping, and for nodes that are written later.
fn useful_bytes(graph_bytes: u64) -> u64 {
    (2 * graph_bytes).max(MIN_TRAINER_BYTES)
}

/// One process's caches, by group and by the type that its rows are read in.
#[derive(Default)]
pub struct Caches(Mutex<Groups>);

#[derive(Default)]
struct Groups {
    all: BTreeMap<(TableId, u8), Arc<Caching>>,
    past_room: PastRoom,
}

impl Caches {
    /// The imported groups, and the added ones that this process has read, divide the memory in proportion to
    /// their sizes. So a group that is added costs nothing until it is read, and trainers that read the same
    /// groups arrive at the same sizes, which they must in order to share their caches.
    pub fn of(
        &self,
        (group, dtype): (TableId, Dtype),
        schema: &Schema,
        options: &Options,
    ) -> Arc<Caching> {
        let (groups, key) = (&mut *lock(&self.0), (group, dtype as u8));
        let all = &mut groups.all;
        if let Some(caching) = all.get(&key) {
            return caching.clone();
        }
        let is_dropped = |table| schema.group_of(table).is_some_and(|it| it.dropped.is_some());
        all.retain(|key, _| is_dropped(group) || !is_dropped(key.0));
        all.insert(key, Arc::new(Caching::new(group, [0; 2])));
        let is_read = |it: &Group| all.keys().any(|key| key.0 == it.table);
        let counts = |it: &Group| it.added.is_none() || (is_read(it) && !is_narrow(it, schema));
        let sizes = sizes(schema, counts);
        let total = sizes.values().sum();
        let bytes = options.cache_bytes.unwrap_or_else(|| default_bytes(total, options));
        // A read that began with an older schema leaves the newer groups to be opened again.
        all.retain(|own, _| *own == key || schema.group_of(own.0).is_some());
        let [newest, past] = shares(bytes, &sizes);
        for (&(table, _), caching) in all.iter_mut() {
            let bytes = newest.get(&table).copied().unwrap_or(0);
            if bytes != caching.bytes {
                *caching = Arc::new(Caching::new(table, [bytes, 0]));
            }
        }
        groups.past_room.set(past, options.share_cache.then_some(schema.graph.0));
        groups.resize_past();
        groups.all[&key].clone()
    }

    /// Gives the caches of past rows the sizes that the host's trainers agree on. A large request's `savings` bear on those.
    pub fn divide_past(&self, savings: Option<&Savings>) {
        let mut groups = lock(&self.0);
        if groups.past_room.follow(savings) {
            groups.resize_past();
        }
    }
}

impl Groups {
    /// Closes each cache of past rows that does not have its size.
    fn resize_past(&self) {
        for (&(group, _), caching) in &self.all {
            let (bytes, mut past) = (self.past_room.bytes(group), lock(&caching.past_rows));
            if past.0 != bytes {
                *past = (bytes, Opened::default());
            }
        }
    }
}

/// Whether an added group goes without a cache, since its hits would not repay emptying the other groups' caches.
fn is_narrow(group: &Group, schema: &Schema) -> bool {
    let imported = schema.groups().filter(|(of, it)| of.added.is_none() && it.added.is_none());
    let widest = imported.map(|(_, it)| it.row_bytes()).max().unwrap_or(0);
    group.row_bytes() <= (widest / 8).max(NARROW_BYTES)
}

/// The imported size of each group that `counts`.
fn sizes(schema: &Schema, counts: impl Fn(&Group) -> bool) -> BTreeMap<TableId, u64> {
    // An added type has no such size, and must not change the others' shares, which would empty their caches.
    let groups = schema.groups().filter(|(nodes, it)| nodes.added.is_none() && counts(it));
    groups
        .map(|(nodes, it)| (it.table, nodes.imported_nodes.max(1) * it.row_bytes() as u64))
        .collect()
}

/// Each group's share of `bytes` for its newest rows, which is in proportion to its size, and its usual share for its past rows.
///
/// A batch as of a time has a popular node once for each subgraph, so a small type has far more than its part of the
/// rows. That share therefore goes by the square root of the size.
fn shares(bytes: usize, sizes: &BTreeMap<TableId, u64>) -> [BTreeMap<TableId, usize>; 2] {
    [std::convert::identity, u64::isqrt].map(|weigh: fn(u64) -> u64| {
        let total = u128::from(sizes.values().copied().map(weigh).sum::<u64>().max(1));
        let share = |size| (bytes as u128 * u128::from(weigh(size)) / total) as usize;
        sizes.iter().map(|(&group, &size)| (group, share(size))).collect()
    })
}

/// One process's access to the cache of one group.
pub struct Caching {
    /// The size of its cache of newest rows, and what sets its caches' names apart from those of other groups.
    bytes: usize,
    salt: u64,
    opened: Mutex<Opened<Cache>>,
    /// The size of the cache of rows as of a time, and that cache.
    past_rows: Mutex<(usize, Opened<VersionCache>)>,
    /// A moving average of large requests' hit rate, in thousandths. It starts high, so that the
    /// cache gets tried.
    hit_share: AtomicU32,
    is_on_device: bool,
    /// What is known for packing the rows that the cache lacks.
    pub usual: UsualRows,
    /// Whether it pays to count how often a request wants each node's past rows.
    pub counting: Thrift,
}

impl Caching {
    /// A group's cache on a device, where the groups that a loader `reads` divide at most `bytes` among them.
    pub fn on_device(schema: &Schema, (group, reads): (TableId, &[TableId]), bytes: usize) -> Self {
        let sizes = sizes(schema, |it| reads.contains(&it.table));
        let bytes = bytes.min(useful_bytes(sizes.values().sum()) as usize);
        let shares = shares(bytes, &sizes).map(|it| it.get(&group).copied().unwrap_or(0));
        Self { is_on_device: true, ..Self::new(group, shares) }
    }

    fn new(group: TableId, [bytes, past_bytes]: [usize; 2]) -> Self {
        let (salt, (opened, is_on_device, usual, counting)) =
            (mix((group.0 ^ TableId::ROWS.0).into()), Default::default());
        let hit_share = 1000.into();
        Self {
            bytes,
            salt,
            opened,
            past_rows: Mutex::new((past_bytes, Opened::default())),
            hit_share,
            is_on_device,
            usual,
            counting,
        }
    }

    /// The cache, if a request for this many rows should look in it.
    pub fn for_request(
        &self,
        schema: &Schema,
        options: &Options,
        reading: (&Lineage, Epoch),
        lookups: usize,
    ) -> Option<Arc<Cache>> {
        let large = lookups >= LARGE_REQUEST;
        let useless = large && self.hit_share.load(Relaxed) < USELESS;
        if lookups == 0 || (useless && fastrand::u32(..TRIED_ONCE_IN) > 0) {
            return None;
        }
        lock(&self.opened).get(reading, lookups, (Cache::newest, Cache::use_huge_pages), |name| {
            if self.is_on_device {
                return Cache::on_device(schema, self.bytes).ok()?;
            }
            Cache::open(schema, self.bytes, options.share_cache.then_some(name ^ self.salt)).ok()?
        })
    }

    /// The cache for rows that are read as of a time, if there can be one.
    pub fn for_past_rows(
        &self,
        schema: &Schema,
        options: &Options,
        reading: (&Lineage, Epoch),
        lookups: usize,
    ) -> Option<Arc<VersionCache>> {
        // Rows are read as of a time that is rounded down to a multiple of `row_step`. If the graph's
        // window is shorter than that step, a node could be dropped and its handle reused within one
        // step. The cache could not tell the two nodes' rows apart.
        let longest = schema.all_rules().map(|it| it.row_step).max();
        if schema.all_rules().any(|it| it.drop_idle && it.window < longest) {
            return None;
        }
        let (bytes, opened) = &mut *lock(&self.past_rows);
        opened.get(reading, lookups, (VersionCache::newest, VersionCache::use_huge_pages), |name| {
            let name = mix(name ^ self.salt) ^ mix(schema.dtype() as u64);
            let cache = match self.is_on_device {
                true => VersionCache::on_device(*bytes, schema.row_bytes()),
                false => VersionCache::open(
                    options.share_cache.then_some(name),
                    *bytes,
                    schema.row_bytes(),
                ),
            };
            Some(cache.ok()??.with_step(schema.row_steps().length()))
        })
    }

    /// The cache, if it is open and the next request is likely to look in it.
    pub fn in_use(&self, (lineage, epoch): (&Lineage, Epoch)) -> Option<Arc<Cache>> {
        let cache = lock(&self.opened).cache.clone()?;
        let agreement = cache.newest().admit(epoch, |epoch| lineage.mark(epoch).branch.nonce);
        (agreement == Agreement::Same && self.hit_share.load(Relaxed) >= USELESS).then_some(cache)
    }

    pub fn observe(&self, lookups: usize, hits: usize) {
        if lookups >= LARGE_REQUEST {
            let share = (1000 * hits / lookups) as u32;
            self.hit_share.store((7 * self.hit_share.load(Relaxed) + share) / 8, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use shoal_types::GraphId;

    use super::*;

    #[test]
    fn groups_stay_within_the_size_and_an_added_one_counts_once_it_is_read() {
        let [x, added] = [TableId::ROWS, TableId(9)];
        let schema = Schema::plain(GraphId(1), 1, 8, Dtype::Float32).with_node_type(|nodes| {
            nodes.groups.push(Group {
                table: added,
                added: Some(Epoch(2)),
                ..nodes.groups[0].clone()
            });
        });
        let (caches, options) =
            (Caches::default(), Options { cache_bytes: Some(1000), ..Options::default() });
        let sizes =
            [x, added, x].map(|it| caches.of((it, Dtype::Float32), &schema, &options).bytes);
        assert_eq!(sizes, [1000, 500, 500]);
    }

    #[test]
    fn the_group_whose_past_rows_would_save_most_gets_most_of_the_room_on_the_whole_host() {
        let [x, other] = [TableId::ROWS, TableId(9)];
        let graph = GraphId(std::process::id().into());
        let schema = Schema::plain(graph, 1, 8, Dtype::Float32).with_node_type(|nodes| {
            nodes.groups.push(Group { table: other, ..nodes.groups[0].clone() });
        });
        let options =
            Options { cache_bytes: Some(16 << 20), share_cache: true, ..Options::default() };
        let [one, another] = [Caches::default(), Caches::default()];
        let mebibytes = |caches: &Caches| {
            [x, other].map(|it| {
                lock(&caches.of((it, Dtype::Float32), &schema, &options).past_rows).0 >> 20
            })
        };
        assert_eq!([mebibytes(&one), mebibytes(&another)], [[8, 8]; 2]);
        one.divide_past(Some(&|group, bytes| bytes as u64 / if group == x { 50 } else { 5 }));
        another.divide_past(None);
        assert_eq!([mebibytes(&one), mebibytes(&another)], [[1, 15]; 2]);
        // Now each needs just its half.
        (0..3).for_each(|_| another.divide_past(Some(&|_, bytes| bytes.min(8 << 20) as u64)));
        one.divide_past(None);
        assert_eq!(mebibytes(&one), [8, 8]);
    }

    #[test]
    fn the_default_size_follows_the_graph_until_the_host_has_no_more_room() {
        const GB: u64 = 1 << 30;
        assert_eq!(trainer_bytes(100 * GB, 4, 512 * GB), 2 * GB);
        assert_eq!(trainer_bytes(3000 * GB, 8, 512 * GB), 16 * GB);
        assert_eq!(trainer_bytes(GB, 4, 512 * GB), MIN_TRAINER_BYTES);
        assert_eq!(trainer_bytes(1000, 8, 512 * GB), MIN_TRAINER_BYTES / 8);
    }
}
