//! This server's budget of memory and disk, which its replicas, reads and writes all share.
//!
//! Rows may take what is available, less a reserve for everything else. That is worked out again twice
//! a second, so when the neighbor lists grow, or another program does, rows give way and are read from
//! disk. So are the tables of quiet nodes then. Those and the neighbor lists must fit in memory, for a start. The memory that they can still
//! grow into is reported to [`Headroom`], which refuses writes before it runs out. Rows also give way
//! to what it has promised, and at once to whatever else grows fast ([`rivals`]).
//!
//! [`headroom`] refuses what would fill the disk or the memory. A message is charged to it by [`intake`].
//! Large writes for which there is no room together take [`turns`]. The [`brake`] slows writes that outrun compaction.
//! In tests, the [`audit`] holds each piece of work to what was reserved for it.

pub(crate) mod audit;
mod backlog;
mod brake;
mod decoding;
mod division;
pub(crate) mod headroom;
pub(crate) mod intake;
mod merging;
pub(crate) mod rivals;
pub(crate) mod small_jobs;
pub(crate) mod turns;

use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use shoal_graph::{Epoch, Memory, MergeRoom, Replica};
use shoal_protocol::Resource;
use shoal_replication::Group;
use tokio::time::{Instant, sleep};

use self::backlog::Backlog;
use self::brake::Brake;
use self::division::Wish;
use self::headroom::{Gauge, Headroom, Need, Promise, Purpose, Shortage};
use self::merging::Merges;
use self::small_jobs::SmallJobs;
use self::turns::Turns;
use crate::allocator;
use crate::ports::Disk;

/// The bounds on [`Budget::unsaved_bytes`], which is otherwise a share of the reserve.
const UNSAVED_BYTES: Range<u64> = 4 << 20..256 << 20;
/// Writes are not refused for lack of memory while the neighbor lists and the tables of ids are smaller
/// than this. If memory is full even then, something else has filled it.
const GRANTED_BYTES: u64 = 16 << 20;
/// About what a server holds with no graph, and what its smallest requests need.
pub(crate) const PROCESS_BYTES: u64 = 32 << 20;
/// However small a server is, its buffers may take this much without a promise.
const UNPROMISED_BYTES: u64 = 48 << 20;
/// Evicting fewer rows than this gives nothing back to the kernel.
const LEAST_EVICTION_BYTES: u64 = 8 << 20;
/// The tables of nodes stay in memory while they take less than the rows' memory divided by this.
const NODE_SHARE: u64 = 64;
/// Loads may take the reserve of the rows divided by this, for a moment.
const LOADING_SHARE: u64 = 8;
/// How soon room is asked for again, while other requests or rows have it.
const ASK_AGAIN: Duration = Duration::from_millis(25);

/// How much memory is free for writes, and how much of it must stay free. `fixed_bytes` is the present
/// size of the neighbor lists and the tables of ids, which compaction may bring down to `settled_bytes`.
/// Saving, compacting and reloading them will take `owed_bytes` of the `spare` memory.
fn gauge(
    memory: Memory,
    spare: u64,
    owed_bytes: u64,
    fixed_bytes: u64,
    settled_bytes: u64,
) -> Gauge {
    let free = spare.saturating_sub(owed_bytes);
    let (free, reserve) = match GRANTED_BYTES.checked_sub(fixed_bytes) {
        Some(granted) => (free.saturating_sub(PROCESS_BYTES).max(granted), 0),
        None => (free, memory.write_reserve_bytes(fixed_bytes)),
    };
    // A write is refused for good only if it would not fit after a compaction either.
    let least_reserve = reserve.min(memory.write_reserve_bytes(settled_bytes));
    let held = settled_bytes + 2 * PROCESS_BYTES;
    let taken = fixed_bytes + owed_bytes + PROCESS_BYTES / 2;
    let at_rest = memory.total_bytes.saturating_sub(taken).max(free);
    Gauge { reserve, at_rest, spare, ..Gauge::new(memory.total_bytes, held, free, least_reserve) }
}

/// The most memory that this server's replicas can have.
pub(crate) fn memory_limit_bytes() -> u64 {
    let memory = Memory::now();
    memory.total_bytes - memory.row_reserve_bytes()
}

// This lets a test reach sealed lists on disk with a graph that fits in memory, and gains nothing else. It is off
// because it only makes reads slower. Set it only in tests. See journal/sealed-lists.md.
/// The most memory for each replica's sealed lists, from an environment variable.
static MOST_LIST_BYTES: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
    std::env::var("SHOAL_MOST_LIST_BYTES").ok().and_then(|it| it.parse().ok()).unwrap_or(u64::MAX)
});

/// The replicas that share this server's memory and disk, including those that are warming and do not serve yet.
pub struct Budget {
    replicas: Mutex<Vec<Weak<Replica>>>,
    /// Those that clients ask for a history which does not fit.
    on_duty: Mutex<Vec<Weak<Replica>>>,
    /// The most bytes of applied writes that one replica may hold in memory without having saved them.
    /// Beyond that it must write a checkpoint before it applies more.
    unsaved_bytes: AtomicU64,
    /// See [`Budget::loadable_bytes`].
    loadable_bytes: AtomicU64,
    /// See [`Budget::room_for_reads`].
    room_for_reads: AtomicU64,
    are_nodes_in_the_way: AtomicBool,
    pub(crate) headroom: Arc<Headroom>,
    /// The estimated memory of the logs of all graphs.
    pub(crate) log_bytes: AtomicU64,
    pub(crate) turns: Mutex<Turns>,
    merges: Merges,
    backlog: Backlog,
    brake: Brake,
    pub(crate) small_checkpoints: SmallJobs,
    pub(crate) earlier_checkpoints: SmallJobs,
    /// How many measurements [`Budget::measure`] has begun. It holds the lock during each.
    measurements: AtomicU64,
    measuring: tokio::sync::Mutex<()>,
    /// Rows and writes leave room for the copies that this member of the catalog makes.
    group: Option<Group>,
    /// Whether spare room may go to readers.
    pub(crate) takes_readers: bool,
}

impl Default for Budget {
    fn default() -> Self {
        let (replicas, headroom, log_bytes, turns, measurements, measuring) = Default::default();
        let (small_checkpoints, earlier_checkpoints, merges, backlog) = Default::default();
        let unsaved_bytes = UNSAVED_BYTES.start.into();
        Self {
            replicas,
            on_duty: Mutex::default(),
            unsaved_bytes,
            loadable_bytes: u64::MAX.into(),
            room_for_reads: u64::MAX.into(),
            are_nodes_in_the_way: false.into(),
            headroom,
            log_bytes,
            turns,
            merges,
            backlog,
            brake: Brake::default(),
            small_checkpoints,
            earlier_checkpoints,
            measurements,
            measuring,
            group: None,
            takes_readers: false,
        }
    }
}

impl Budget {
    /// The budget of a server that has this end of the catalog's group.
    pub(crate) fn beside(group: Group, takes_readers: bool) -> Self {
        Self { group: Some(group), takes_readers, ..Self::default() }
    }

    pub(crate) fn add(&self, replica: &Arc<Replica>) {
        self.replicas.lock().push(Arc::downgrade(replica));
    }

    /// Notes whether clients should be asking a replica for its partition's history.
    pub(crate) fn note_duty(&self, replica: &Arc<Replica>, is_on_duty: bool) {
        let mut on_duty = self.on_duty.lock();
        on_duty.retain(|it| it.strong_count() > 0 && it.as_ptr() != Arc::as_ptr(replica));
        on_duty.extend(is_on_duty.then(|| Arc::downgrade(replica)));
    }

    /// Fails while this server's member of the catalog is short of memory, and cannot fall behind. A server
    /// whose replicas are within [`GRANTED_BYTES`] does not refuse a write to one of its own graphs for that.
    pub(crate) fn check_member(&self, holds_graph: bool) -> Result<(), Shortage> {
        let Some(lack) = self.group.as_ref().and_then(Group::shortfall) else { return Ok(()) };
        let fixed_bytes = self.replicas().iter().map(|it| it.fixed_bytes()).sum::<u64>();
        if holds_graph && fixed_bytes < GRANTED_BYTES {
            return Ok(());
        }
        let figures = format!(
            "{} MiB are free, and {} MiB must be for the catalog's log",
            lack.free_bytes >> 20,
            lack.needed_bytes.div_ceil(1 << 20)
        );
        Err(Shortage::Full(Resource::Memory, figures))
    }

    pub(crate) fn unsaved_bytes(&self) -> u64 {
        self.unsaved_bytes.load(Relaxed)
    }

    /// How much may be loaded from disk before memory is measured again. A replica's share may still be held by
    /// another that has yet to give it up, so a share alone does not show that the memory is free.
    pub(crate) fn loadable_bytes(&self) -> u64 {
        self.loadable_bytes.load(Relaxed)
    }

    /// The most that the reads in progress may take together. Their usual share counts on the reserve, so this limits
    /// them only once half of that has gone.
    pub(crate) fn room_for_reads(&self) -> u64 {
        self.room_for_reads.load(Relaxed)
    }

    /// Whether the data that is being read hardly fits, and the tables of nodes take enough to make a difference.
    pub(crate) fn are_nodes_in_the_way(&self) -> bool {
        self.are_nodes_in_the_way.load(Relaxed)
    }

    /// Fails if a server without replicas would refuse every write once it has those that are being uploaded, and one
    /// more that takes this much memory.
    pub(crate) fn check_writable(&self, disk: &dyn Disk, bytes: u64) -> Result<(), Shortage> {
        let fixed_bytes = self.headroom.claimed_memory() + bytes;
        if fixed_bytes <= GRANTED_BYTES {
            return Ok(());
        }
        let for_writes = disk.memory().write_reserve_bytes(fixed_bytes);
        // The gauge of a server without replicas keeps this much back, in place of a reserve.
        let free = self.headroom.free_memory().saturating_add(PROCESS_BYTES);
        if free >= fixed_bytes + for_writes {
            return Ok(());
        }
        let [needed, for_writes] =
            [fixed_bytes + for_writes, for_writes].map(|it| it.div_ceil(1 << 20));
        let figures = format!(
            "{} MiB are free, and {needed} MiB must be, with {for_writes} for writes",
            free >> 20
        );
        Err(Shortage::Full(Resource::Memory, figures))
    }

    /// The bytes of the newest rows for which there is no room. Those that have only lent theirs to sealed data
    /// do not count, since the process already holds that memory.
    pub(crate) fn lacking_bytes(&self) -> u64 {
        self.absent_bytes().saturating_sub(self.history_bytes())
    }

    /// The memory that sealed data takes, beyond what the newest rows have lent it.
    pub(crate) fn spare_history_bytes(&self) -> u64 {
        self.history_bytes().saturating_sub(self.absent_bytes())
    }

    /// The bytes of the rows that reads of recent epochs may need, and that are not in memory.
    fn absent_bytes(&self) -> u64 {
        let rows = self.replicas().into_iter().map(|replica| replica.row_memory());
        rows.map(|rows| rows.wanted_bytes.saturating_sub(rows.used_bytes)).sum()
    }

    pub(crate) fn has_replicas(&self) -> bool {
        self.replicas.lock().iter().any(|known| known.strong_count() > 0)
    }

    /// The replicas of all graphs.
    pub(crate) fn replicas(&self) -> Vec<Arc<Replica>> {
        let mut replicas = Vec::new();
        self.replicas.lock().retain(|known| known.upgrade().map(|it| replicas.push(it)).is_some());
        replicas
    }

    /// Promises the memory for a step of a request. While other requests or rows have it, this waits
    /// `until` then.
    pub(crate) async fn promise(
        self: &Arc<Self>,
        disk: &Arc<dyn Disk>,
        memory: u64,
        until: Instant,
    ) -> Result<Promise, Shortage> {
        self.promise_for(Purpose::Request, disk, Need { disk: 0, memory }, until).await
    }

    /// As [`Budget::promise`], for any purpose.
    pub(crate) async fn promise_for(
        self: &Arc<Self>,
        purpose: Purpose,
        disk: &Arc<dyn Disk>,
        need: Need,
        until: Instant,
    ) -> Result<Promise, Shortage> {
        loop {
            if let Some(answer) = self.headroom.promise_at_once(need, purpose) {
                return answer;
            }
            let (budget, own_disk) = (self.clone(), disk.clone());
            let ask = move || {
                let answer = budget.make_room(purpose, &*own_disk, need);
                answer.map_err(|shortage| budget.unless_passing(shortage, need.memory, purpose))
            };
            match disk.run(ask).await {
                Err(Shortage::Busy | Shortage::Rows) if Instant::now() + ASK_AGAIN < until => {}
                answer => {
                    // The promise was made on another thread, perhaps since this one's job began.
                    let is_step = answer.is_ok() && purpose != Purpose::Stored;
                    audit::grant(if is_step { need.memory } else { 0 });
                    return answer;
                }
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// Turns a refusal of so many `bytes` into a reason to wait, if compaction is about to make room for them. Blocks.
    fn unless_passing(&self, shortage: Shortage, bytes: u64, purpose: Purpose) -> Shortage {
        let is_passing = shortage.full() == Some(Resource::Memory)
            && self.headroom.would_fit(bytes, purpose, self.expected_bytes());
        if is_passing {
            self.headroom.await_compaction(bytes);
        }
        if is_passing { Shortage::Rows } else { shortage }
    }

    /// The memory that compaction is about to free. Blocks.
    fn expected_bytes(&self) -> u64 {
        let bytes = self.replicas().iter().map(|it| it.passing_bytes()).sum();
        self.backlog.expected(bytes, Instant::now())
    }

    /// Works out whether writes must be slowed. Call it about twice a second. Blocks.
    pub(crate) fn adjust_brake(&self) {
        let left = self.headroom.left_if_backlogged(|| self.expected_bytes());
        self.brake.set(left, Instant::now());
    }

    /// Waits until a write may take so many `bytes` of memory. Compaction hurries if it has to.
    pub(crate) async fn await_pace(&self, bytes: u64) {
        let wait = self.brake.wait(bytes, Instant::now());
        if !wait.is_zero() {
            self.headroom.hurry_compaction();
            sleep(wait).await;
        }
    }

    /// Fails if the replicas leave too little memory for so many `bytes`, whatever other requests hold for now.
    pub(crate) async fn check_at_rest(
        self: &Arc<Self>,
        disk: &Arc<dyn Disk>,
        bytes: u64,
        purpose: Purpose,
    ) -> Result<(), Shortage> {
        let Err(shortage) = self.headroom.check_at_rest(bytes, purpose, 0) else { return Ok(()) };
        let budget = self.clone();
        let expected = disk.run(move || budget.expected_bytes()).await;
        self.headroom.check_at_rest(bytes, purpose, expected).or(Err(shortage))
    }

    /// Promises the memory to apply an epoch now. Blocks, but waits for no other request.
    pub(crate) fn promise_to_apply(
        &self,
        purpose: Purpose,
        disk: &dyn Disk,
        memory: u64,
    ) -> Result<Promise, Shortage> {
        let need = Need { disk: 0, memory };
        let answer = self.headroom.promise_at_once(need, purpose);
        answer.unwrap_or_else(|| self.make_room(purpose, disk, need))
    }

    /// Measures memory afresh, evicts the rows that are in the way, and asks for a promise. Blocks.
    fn make_room(
        &self,
        purpose: Purpose,
        disk: &dyn Disk,
        need: Need,
    ) -> Result<Promise, Shortage> {
        self.divide(disk);
        if self.headroom.is_tight(need.memory) && allocator::release_freed() {
            self.divide(disk);
        }
        match self.headroom.promise(need, purpose) {
            Err(Shortage::Rows) => {
                self.divide(disk).iter().for_each(|replica| replica.evict(Epoch(0)));
                self.divide(disk);
                self.headroom.promise(need, purpose)
            }
            answer => answer,
        }
    }

    /// The memory that sealed data takes.
    fn history_bytes(&self) -> u64 {
        self.replicas()
            .iter()
            .map(|it| it.row_memory().past_bytes + it.list_memory().used_bytes)
            .sum()
    }

    /// Grants a merge its room and evicts the rows that are in its way, or says why not. Blocks.
    pub(crate) fn grant_merge(&self, disk: &dyn Disk, room: &Arc<MergeRoom>) -> Result<(), String> {
        let bytes = room.pending();
        audit::grant(bytes);
        if bytes <= merging::SMALL_BYTES {
            return Ok(());
        }
        let _turn = self.merges.asking.lock();
        let require = |further: u64, evictable: u64| {
            let promised = self.merges.now().pending + self.headroom.memory_about_to_be_taken();
            let needed = further + promised + merging::MARGIN_BYTES;
            let available = disk.memory().available_bytes.ok_or("it cannot be measured")?;
            let free = available.saturating_add(evictable);
            let why = || format!("{} MiB are free, and {} MiB must be", free >> 20, needed >> 20);
            (free >= needed).then_some(()).ok_or_else(why)
        };
        if require(bytes, 0).is_err() {
            allocator::release_freed();
            // No row is evicted for a merge that would not fit anyway.
            let rows = self.replicas().into_iter().map(|it| it.row_memory());
            require(bytes, rows.map(|it| it.used_bytes + it.woken_bytes).sum())?;
        }
        // From this measurement on, requests and rows leave the room alone.
        self.merges.add(room);
        let replicas = self.divide(disk);
        // The rows' reserve is for what has no promise, so a merge does not take it while there are rows to evict.
        let is_tight = self.loadable_bytes() == 0 || self.headroom.is_out_of_memory_at_hand();
        if is_tight || require(0, 0).is_err() {
            replicas.iter().for_each(|replica| replica.evict(Epoch(0)));
            self.divide(disk);
        }
        require(0, 0).inspect_err(|_| self.headroom.note_wanted(bytes))
    }

    /// Returns once a [`Budget::divide`] that began after this call has ended. It looks at every replica,
    /// so it runs on the disk's threads, and all callers that wait together share one.
    pub(crate) async fn measure(self: &Arc<Self>, disk: &Arc<dyn Disk>) {
        let begun = self.measurements.load(SeqCst);
        let _turn = self.measuring.lock().await;
        if self.measurements.compare_exchange(begun, begun + 1, SeqCst, SeqCst).is_ok() {
            let (budget, own_disk) = (self.clone(), disk.clone());
            disk.run(move || drop(budget.divide(&*own_disk))).await;
        }
    }

    /// Measures memory, divides that for rows among all the replicas, and reports what is left for
    /// writes. Returns the replicas. Blocks.
    pub(crate) fn divide(&self, disk: &dyn Disk) -> Vec<Arc<Replica>> {
        let replicas = self.replicas();
        self.headroom.measure_memory(|| self.divide_among(&replicas, || disk.memory()));
        replicas
    }

    /// As [`Budget::divide`], for a server without replicas that has this `memory`.
    #[cfg(test)]
    pub(crate) fn pretend(&self, memory: Memory) {
        self.headroom.measure_memory(|| self.divide_among(&[], || memory));
    }

    /// Returns the gauge of memory, and how much can be had without evicting a row.
    fn divide_among(
        &self,
        replicas: &[Arc<Replica>],
        measure: impl FnOnce() -> Memory,
    ) -> Option<(Gauge, u64)> {
        // Merges are counted first, so that what they allocate meanwhile is counted at least once.
        let (merging, memory) = (self.merges.now(), measure());
        let (available_bytes, reserve) = (memory.available_bytes?, memory.row_reserve_bytes());
        let loadable =
            available_bytes.saturating_sub(reserve - reserve / LOADING_SHARE + merging.pending);
        self.loadable_bytes.store(loadable, Relaxed);
        let for_reads = if memory.is_nearly_gone() { available_bytes / 2 } else { u64::MAX };
        self.room_for_reads.store(for_reads, Relaxed);
        let unsaved = reserve / 4 / replicas.len().max(1) as u64;
        self.unsaved_bytes.store(unsaved.clamp(UNSAVED_BYTES.start, UNSAVED_BYTES.end), Relaxed);

        let rows: Vec<_> = replicas.iter().map(|replica| replica.row_memory()).collect();
        let lists = Vec::from_iter(replicas.iter().map(|replica| replica.list_memory()));
        let used: u64 = rows.iter().zip(&lists).map(|it| it.0.used_bytes + it.1.used_bytes).sum();
        // What is free for writes must not depend on how many rows happen to be in memory.
        let checksums: u64 = rows.iter().map(|rows| rows.checksum_bytes).sum();
        let spare = available_bytes.saturating_add(used + checksums);
        let promised = self.headroom.claimed_memory() + self.headroom.promised_memory();
        // Rows and lists that fill the memory leave the reserve free, which is enough for a moment's buffers.
        if available_bytes < 2 * reserve {
            let is_calm = used > reserve / 4
                && available_bytes.saturating_sub(promised + merging.pending) > reserve * 2 / 3;
            if is_calm { allocator::release_soon() } else { _ = allocator::release_freed() }
        }
        let copies = self.group.as_ref().map_or(0, Group::copy_bytes);
        // The copies are made for a moment now and then, as much else is that the reserve is for.
        let kept = reserve.max(reserve / 2 + copies);
        // A checkpoint copies what is unsaved twice. The reserve covers only the usual amount, which one epoch may far exceed.
        let unsaved: u64 = replicas.iter().map(|it| it.unsaved_bytes()).sum();
        let kept = kept + (2 * unsaved).saturating_sub(reserve / 2);
        let budget = spare.saturating_sub(kept + promised + merging.pending);
        let wishes = replicas.iter().zip(&rows).zip(&lists).map(|((replica, rows), lists)| {
            let wishes = rows.wishes.map(|bytes| rows.with_checksums(bytes));
            let latest = replica.latest_announced_reads();
            let is_on_duty =
                self.on_duty.lock().iter().any(|it| it.as_ptr() == Arc::as_ptr(replica));
            let duty = is_on_duty.then(|| replica.schema().graph);
            let of_rows = Wish { wishes, demand: replica.demand_for_old_rows(), latest, duty };
            [of_rows, Wish { wishes: lists.wishes, demand: lists.demand, ..of_rows }]
        });
        let wishes = Vec::from_iter(wishes);
        let of_nodes: u64 = replicas.iter().map(|it| it.node_memory()[0]).sum();
        let needed = division::needed(&wishes);
        tracing::trace!(
            total = memory.total_bytes,
            budget,
            needed,
            used,
            of_nodes,
            copies,
            "divided"
        );
        let is_in_the_way = of_nodes > LEAST_EVICTION_BYTES.max(budget / NODE_SHARE)
            && needed >= budget - budget / 4;
        self.are_nodes_in_the_way.store(is_in_the_way, Relaxed);
        let overdraft = if memory.is_nearly_gone() { 0 } else { reserve / LOADING_SHARE };
        if replicas.iter().any(|it| it.has_old_rows_on_disk()) {
            // Eviction may copy a slice to a smaller one.
            audit::grant(3 * overdraft);
        }
        let shares = division::divide(budget, &wishes);
        for ((replica, rows), [for_rows, for_lists]) in replicas.iter().zip(&rows).zip(shares) {
            replica.limit_row_memory(rows.fitting(for_rows));
            replica.limit_waking(loadable / 3 / replicas.len() as u64);
            replica.limit_list_memory(for_lists.min(*MOST_LIST_BYTES));
            replica.allow_slices(loadable.saturating_add(overdraft), overdraft);
        }

        let sum = |of: fn(&Replica) -> u64| replicas.iter().map(|it| of(it)).sum();
        // A row in memory also takes room in the index, which for a narrow one is several times its size.
        let woken: u64 = rows.iter().map(|rows| rows.woken_bytes).sum();
        // Only rows and slices may have the memory that quiet nodes have left.
        let spare =
            spare.saturating_add(woken).saturating_sub(sum(|replica| replica.node_memory()[1]));
        // A large snapshot of the catalog is replaced only as writes go on, so it must not stop them all.
        let owed = sum(|replica| replica.owed().memory) + copies.min(memory.total_bytes / 16);
        // While there are rows to evict, a part of their reserve is kept for what nobody asks a promise
        // for, such as the buffers of connections.
        let at_hand = match used + woken > LEAST_EVICTION_BYTES {
            true => available_bytes
                .saturating_sub((reserve / 3).max(UNPROMISED_BYTES.min(reserve)) + merging.pending),
            false => u64::MAX,
        };
        let fixed = u64::saturating_sub(
            sum(|it| it.fixed_bytes() + it.overhead_bytes()),
            checksums + woken,
        );
        let settled = sum(Replica::settled_bytes);
        let largest = replicas.iter().map(|it| it.largest_merge_bytes()).max().unwrap_or(0);
        let owed = owed + merging.pending;
        let for_merging = merging.kept_bytes(largest, memory.write_reserve_bytes(fixed));
        let for_merging = for_merging.min(spare.saturating_sub(owed));
        let gauge = gauge(memory, spare, owed + for_merging, fixed, settled);
        Some((Gauge { for_merging, ..gauge }, at_hand))
    }
}

#[cfg(test)]
mod tests {
    use shoal_graph::{Dtype, GraphId, NodeId, PartitionId, Schema, SegmentWriter, Timed};

    use super::*;

    #[test]
    fn narrow_rows_in_memory_take_no_room_from_writes() {
        let (timed, dir) = (Some(Timed::default()), tempfile::tempdir().unwrap());
        let schema = Schema { timed, ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) };
        let mut writer = SegmentWriter::create(dir.path(), &schema, PartitionId(0)).unwrap();
        for id in 0..1_500_000 {
            writer.push_node_versions(NodeId(id), [(0, &[0; 4][..])]).unwrap();
            writer.push_list(&[]).unwrap();
        }
        writer.finish().unwrap().install(dir.path()).unwrap();
        let replicas = [Arc::new(Replica::open(dir.path()).unwrap())];
        let for_writes = || {
            let held = replicas[0].fixed_bytes() + replicas[0].row_memory().used_bytes;
            let memory = Memory { total_bytes: 1 << 30, available_bytes: Some((1 << 30) - held) };
            let (gauge, _) = Budget::default().divide_among(&replicas, || memory).unwrap();
            (gauge.free - gauge.reserve, held)
        };
        let cold = for_writes();
        replicas[0].warm(u64::MAX).unwrap();
        let warm = for_writes();
        assert!(
            warm.1 > cold.1 + (64 << 20) && warm.0.abs_diff(cold.0) < 8 << 20,
            "{cold:?}, {warm:?}"
        );
    }

    #[test]
    fn what_compaction_will_free_makes_no_write_too_large_for_good() {
        let memory = Memory { total_bytes: 500 << 20, available_bytes: None };
        let most = |fixed: u64, settled: u64| gauge(memory, 0, 0, fixed << 20, settled << 20).most;
        assert_eq!(most(90, 40), most(40, 40));
        assert!(most(90, 90) < most(40, 40));
    }
}
