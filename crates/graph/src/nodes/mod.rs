//! The nodes of one type in one partition, and that partition's share of the type's directory.
//!
//! A node has an *id*, which is the user's; a *handle*, which is its partition and its *row number* there;
//! and a *slot*, which is where this replica keeps it. Row numbers are given out in order of creation,
//! and never reused.
//!
//! | module | holds |
//! | --- | --- |
//! | `files`, `frozen`, `ranges`, `loading` | saving the nodes, and loading them |
//! | `directory`, `imported`, `piece`, `packed`, `cold` | from an id to a handle |
//! | `slots`, `table` | from a handle to a slot, and from a slot to an id |
//! | `life`, `created` | at which epochs a node exists, and from what time |
//! | `activity` | when a node was last active |
//! | `price` | what the nodes take |
//! | `census` | how many nodes exist now, if idle ones are dropped |
//! | `timeline` | the clock and the number of nodes at each epoch |
//! | `checked`, `paged` | the checksums of the tables in `slots`, and their moves to the disk |

mod activity;
mod census;
mod checked;
mod cold;
pub(crate) mod created;
mod directory;
pub(crate) mod files;
pub(crate) mod frozen;
pub(crate) mod imported;
pub(crate) mod life;
pub(crate) mod loading;
mod packed;
mod paged;
mod piece;
pub(crate) mod price;
pub(crate) mod ranges;
mod slots;
mod table;
pub(crate) mod timeline;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};

use self::census::Census;
use self::checked::BLOCK_WORDS;
use self::directory::{Directory, PIECES};
use self::life::{Life, Readable};
use self::ranges::Portion;
use self::slots::{Slots, VACANT};
use self::table::SlotTable;
use self::timeline::{Moment, Timeline};
use crate::disk::scratch::Scratch;
use crate::former::Former;
use crate::machine::Words;
use crate::price::Owed;
use crate::record::Record;
use crate::retention::Retention;
use crate::{Epoch, Handle, NodeId, Owners, PartitionId, Schema, TableId, Time};

/// How many handles ahead the tables are prefetched.
const AHEAD: usize = 16;

/// The nodes as of one epoch. A clone is cheap, since it shares the tables, which may therefore hold
/// later epochs too.
#[derive(Clone)]
pub(crate) struct Nodes {
    /// The table of their type.
    pub of_type: TableId,
    owners: Owners,
    partition: PartitionId,
    pub drops_idle: bool,
    /// How many nodes the import gave it.
    imported: u32,
    /// How many slots have ever been used.
    pub slot_count: u32,
    pub slots: Arc<Slots>,
    /// In a graph that drops idle nodes, the slots of the written ones.
    table: SlotTable,
    pub directory: Arc<Directory>,
    pub timeline: Timeline,
    /// The creations that a slower feed has brought forward, of the slots whose files never change.
    created_sooner: imbl::OrdMap<u32, Time>,
    /// When nodes were last active at earlier epochs. All clones share it.
    former_activity: Arc<RwLock<Former>>,
    /// It does not know the [former times](crate::former) of the epochs before this one.
    pub former_since: Epoch,
    /// How many nodes exist at this value's epoch.
    pub count: u64,
    /// What keeps `count` up to date in a graph that drops idle nodes. All clones share it, and it is
    /// at the epoch of the newest.
    census: Arc<Mutex<Census>>,
    /// In a graph that drops idle nodes, the handles of all nodes at the epoch that was last scanned,
    /// in order. The next page of the scan is taken from here.
    scanned: Arc<Mutex<(Epoch, Arc<[Handle]>)>>,
}

/// The values that determine which nodes exist at one epoch.
#[derive(Clone, Copy)]
pub(crate) struct When {
    pub epoch: Epoch,
    pub clock: Time,
    /// The window's horizon.
    pub horizon: Time,
    /// The row numbers below this one have been given out.
    pub rows: u64,
}

impl Nodes {
    pub fn when(&self, epoch: Epoch, schema: &Schema) -> When {
        let Moment { clock, nodes, .. } = self.timeline.at(epoch);
        When { epoch, clock, horizon: schema.horizon(epoch, clock), rows: nodes }
    }

    /// The handle of the node in a slot.
    pub fn handle(&self, slot: u32) -> Handle {
        match self.drops_idle {
            true => self.slots.handle(slot),
            false => self.handle_of_row(slot.into()),
        }
    }

    /// The handle of the node in a slot, if it has been there since `epoch`.
    pub fn handle_since(&self, slot: u32, epoch: Epoch) -> Option<Handle> {
        (!self.drops_idle || self.slots.life(slot).born <= epoch).then(|| self.handle(slot))
    }

    /// Whether a node is in this partition.
    pub fn owns(&self, node: Handle) -> bool {
        self.owners.of(node) == self.partition
    }

    pub fn handle_of_row(&self, row: u64) -> Handle {
        self.owners.handle(self.partition, row)
    }

    /// Appends the slot of each node. The error is the index of the first node that is not in this
    /// partition at that epoch.
    #[inline(always)]
    pub fn find(&self, nodes: &[Handle], when: &When, slots: &mut Vec<u32>) -> Result<(), usize> {
        if self.drops_idle {
            return self.find_lives(nodes, when, slots);
        }
        let is_here = |(partition, row)| partition == self.partition && row < when.rows;
        let mut all_here = true;
        slots.extend(nodes.iter().map(|&node| {
            let (partition, row) = self.owners.place(node);
            all_here &= is_here((partition, row));
            row as u32
        }));
        if all_here {
            return Ok(());
        }
        Err(nodes.iter().take_while(|&&node| is_here(self.owners.place(node))).count())
    }

    fn find_lives(&self, nodes: &[Handle], when: &When, slots: &mut Vec<u32>) -> Result<(), usize> {
        for (at, &node) in nodes.iter().enumerate() {
            if let Some(row) = nodes.get(at + 2 * AHEAD).and_then(|&it| self.written_row(it)) {
                self.table.prefetch(row);
            }
            if let Some(slot) = nodes.get(at + AHEAD).and_then(|&it| self.slot_given_to(it)) {
                self.slots.prefetch_life(slot);
            }
            // Row numbers are given out in order, so they tell which nodes had been created by an epoch.
            let slot = self.slot_given_to(node).filter(|_| self.owners.place(node).1 < when.rows);
            slots.push(slot.filter(|&slot| self.slots.holds(slot, node, when.horizon)).ok_or(at)?);
        }
        Ok(())
    }

    /// A node's row number, counted from the first that was not imported.
    #[inline(always)]
    pub fn written_row(&self, node: Handle) -> Option<u64> {
        self.owners.place(node).1.checked_sub(self.imported.into())
    }

    /// The only slot that may hold a node.
    #[inline(always)]
    fn slot_given_to(&self, node: Handle) -> Option<u32> {
        match self.written_row(node) {
            Some(row) => self.table.get(row),
            None => Some(self.owners.place(node).1 as u32),
        }
    }

    /// Gives the [written row](Nodes::written_row) of the node in a slot.
    fn row_in(&self) -> impl Fn(u32) -> Option<u64> + use<> {
        let (slots, owners, imported) = (self.slots.clone(), self.owners, self.imported);
        move |slot| {
            let node = Some(slots.handle(slot)).filter(|&node| node != VACANT.handle)?;
            owners.place(node).1.checked_sub(imported.into())
        }
    }

    /// Appends up to `limit` of the nodes that exist at an epoch, after the first `from`, in order of
    /// row number.
    pub fn scan(&self, when: &When, from: u64, limit: usize, nodes: &mut Vec<Handle>) {
        if !self.drops_idle {
            return nodes.extend((from..when.rows).take(limit).map(|row| self.handle_of_row(row)));
        }
        let (epoch, mut all) = self.scanned.lock().clone();
        if epoch != when.epoch {
            let lives = (0..self.slot_count).map(|slot| self.slots.life(slot));
            let lives = lives.filter(|life| life.exists_at(when.epoch, when.horizon));
            let mut handles = Vec::from_iter(lives.map(|life| life.handle));
            handles.sort_unstable();
            all = handles.into();
        }
        let rest = all.get(from as usize..).unwrap_or_default();
        nodes.extend(rest.iter().take(limit));
        *self.scanned.lock() =
            if rest.len() < limit { Default::default() } else { (when.epoch, all) };
    }

    /// Adds what an epoch changed. Only one thread may call this, and only on the newest clone.
    pub fn apply(&mut self, record: &Record, schema: &Schema) {
        self.apply_to_directory(record, |_| true);
        self.apply_to_slots(record, schema);
    }

    /// The part of that for the ids of the directory that pass a test.
    fn apply_to_directory(&self, record: &Record, is_due: impl Fn(NodeId) -> bool) {
        let (changes, born, active) =
            (&record.nodes[self.of_type], record.epoch, self.first_activity());
        for &(id, handle) in changes.named.iter().filter(|it| is_due(it.0)) {
            self.directory.insert(Life { id, handle, born, active });
        }
        if self.drops_idle {
            let ids = changes.active_ids.iter().copied().filter(|it| is_due(it.0));
            self.directory.note_active(&Vec::from_iter(ids));
        }
    }

    /// The rest of it.
    pub fn apply_to_slots(&mut self, record: &Record, schema: &Schema) {
        let (born, mut rows) = (record.epoch, self.timeline.last().nodes);
        let changes = &record.nodes[self.of_type];
        let active = self.first_activity();
        for &(slot, id) in &changes.created {
            self.put(slot, Life { id, handle: self.handle_of_row(rows), born, active });
            rows += 1;
        }
        let created = changes.created.iter().zip(&changes.created_at);
        created.for_each(|(&(slot, _), &time)| self.slots.created.set(slot, time));
        changes.created_sooner.iter().for_each(|&(slot, time)| self.create_sooner(slot, time));
        if self.drops_idle {
            self.note_activity(record, schema);
        }
        self.timeline.push(Moment { epoch: record.epoch, clock: record.clock, nodes: rows });
    }

    /// Forgets the times that only the epochs outside `kept` need.
    pub fn keep(&mut self, kept: &Retention) {
        self.keep_former(kept);
        self.timeline = self.timeline.keeping(kept);
    }

    /// Forgets the former activity that none of the `kept` epochs has.
    pub fn keep_former(&mut self, kept: &Retention) {
        self.change_former_activity(|former| former.keep(kept));
    }

    /// Brings `count` up to the last epoch that was applied. `filled` gives the slots that have got a node
    /// since the last call.
    pub fn recount(&mut self, filled: impl Iterator<Item = u32>, epoch: Epoch, schema: &Schema) {
        let when = self.when(epoch, schema);
        self.count = match self.drops_idle {
            true => self.census.lock().advance(&self.slots, self.slot_count, filled, &when),
            false => when.rows,
        };
    }

    /// What a new node's life has for `active`.
    fn first_activity(&self) -> Time {
        if self.drops_idle { Time::MIN } else { Time::MAX }
    }

    /// Puts a node in a slot that is vacant, or is the next that was never used.
    fn put(&mut self, slot: u32, life: Life) {
        self.set(slot, life);
        if self.drops_idle {
            self.index(slot);
        }
        self.slot_count = self.slot_count.max(slot + 1);
    }

    fn set(&self, slot: u32, life: Life) {
        self.slots.set_id(slot, life.id);
        if self.drops_idle {
            self.slots.set_life(slot, life);
        }
    }

    fn index(&mut self, slot: u32) {
        let node = Some(self.slots.handle(slot)).filter(|&node| node != VACANT.handle);
        if let Some(row) = node.and_then(|node| self.written_row(node)) {
            if !self.table.has_room_for(row) {
                self.table.make_room_for(row, self.row_in());
            }
            self.table.insert(row, slot);
        }
    }

    /// The slots that hold no node.
    pub fn vacant(&self) -> Vec<u32> {
        let slots = 0..if self.drops_idle { self.slot_count } else { 0 };
        slots.rev().filter(|&slot| self.slots.handle(slot) == VACANT.handle).collect()
    }

    /// In a graph that drops idle nodes, and so reuses slots, each slot and the epoch at which its node
    /// was created.
    pub fn births(&self) -> impl Iterator<Item = (u32, Epoch)> {
        let slots = 0..if self.drops_idle { self.slot_count } else { 0 };
        slots.map(|slot| (slot, self.slots.life(slot).born))
    }

    /// Those of some slots whose nodes were created by `epoch`, and exist at no `readable` epoch.
    pub fn idle(&self, slots: Range<u32>, readable: &Readable, epoch: Epoch) -> Vec<u32> {
        let is_idle = |life: Life| life.born <= epoch && !readable.needs(&life);
        let slots = if self.drops_idle { slots } else { 0..0 };
        slots.filter(|&slot| is_idle(self.slots.life(slot))).collect()
    }

    /// Frees slots that [`Nodes::idle`] returned. Call it on the newest clone. No epoch may be applied meanwhile.
    pub fn vacate(&self, slots: &[u32]) {
        for &slot in slots {
            self.written_row(self.slots.handle(slot)).inspect(|&row| self.table.note_dropped(row));
            self.slots.set_life(slot, VACANT);
        }
    }

    /// Whether [`Nodes::shrink`] would free memory that vacated slots took.
    pub fn can_shrink(&self) -> bool {
        self.table.too_large().is_some()
    }

    /// Frees some of it. Call it on the newest clone.
    pub fn shrink(&mut self) {
        if let Some(at) = self.table.too_large() {
            self.table.shrink(at, self.row_in());
        }
    }

    /// Removes idle nodes from some pieces of this partition's share of the directory.
    pub fn forget_idle(&self, pieces: Range<u32>, readable: &Readable, epoch: Epoch) {
        for piece in if self.drops_idle { pieces } else { 0..0 } {
            self.directory.retain(piece as usize, |life| life.born > epoch || readable.needs(life));
        }
    }

    /// Whether all the tables are unchanged in memory. `pace` is told each amount checked, and may sleep.
    ///
    /// Epochs may be applied meanwhile, which can make a block of a table seem damaged. Such a block is
    /// checked again while holding `writer`, the lock that all who change the slots hold.
    pub fn is_intact<T>(&self, writer: &Mutex<T>, pace: &mut dyn FnMut(u64)) -> bool {
        let all = [(false, 0..u32::MAX), (true, 0..PIECES as u32)]
            .map(|(is_directory, units)| Portion { table: self.of_type, is_directory, units });
        all.iter().all(|portion| self.is_intact_in(portion, writer, pace))
            && self
                .table
                .shards()
                .inspect(|it| pace(it.bytes()))
                .all(|it| holds(writer, || it.is_intact()))
            && self.directory.imported.0.is_intact()
            && self.timeline.is_intact()
    }

    /// The same for one portion.
    pub fn is_intact_in<T>(
        &self,
        Portion { is_directory, units, .. }: &Portion,
        writer: &Mutex<T>,
        pace: &mut dyn FnMut(u64),
    ) -> bool {
        if *is_directory {
            let piece_bytes = self.directory.bytes() / PIECES as u64;
            units
                .clone()
                .inspect(|_| pace(piece_bytes))
                .all(|it| self.directory.is_intact(it as usize))
        } else {
            let mut blocks = self.slots.blocks(units).inspect(|_| pace(BLOCK_WORDS * 8));
            blocks.all(|(table, block)| holds(writer, || table.is_intact(block)))
        }
    }

    /// What it has yet to take. Its files of slots and of the directory now take `file_bytes`, and its tables of times
    /// take `time_bytes`.
    pub fn owed(&self, file_bytes: u64, time_bytes: u64) -> Owed {
        // Once imported nodes go idle, a few new ones in their slots can touch every page of the births.
        let slots = u64::from(self.slot_count);
        let births = if self.drops_idle && self.count < slots { 8 * slots } else { 0 };
        Owed {
            memory: self.table.owed_bytes() + births.saturating_sub(self.slots.births.bytes()),
            disk: (self.saved_bytes() + time_bytes).saturating_sub(file_bytes),
        }
    }

    /// Call it twice a second.
    pub fn count_tick(&self) {
        self.directory.count_tick();
        self.slots.columns().iter().for_each(|(table, _)| table.words.count_tick());
    }

    /// Moves the runs of slots that are quiet to the disk. The rest is as for [`Directory::cool`] and [`Nodes::is_intact`].
    pub fn page_out_slots<T>(
        &self,
        scratch: &Arc<Scratch>,
        is_quiet: impl Fn(Range<u32>) -> bool,
        writer: &Mutex<T>,
        after_step: &mut impl FnMut(u64) -> io::Result<bool>,
    ) -> io::Result<bool> {
        for (table, each) in self.slots.columns() {
            for run in table.leaving_runs() {
                let Range { start, end } = Words::words_of(run);
                if is_quiet((start / each) as u32..(end / each) as u32)
                    && !after_step(table.move_out(run, scratch, writer))?
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// The further memory that it would take with nothing on the disk.
    pub fn out_bytes(&self) -> u64 {
        self.out_slot_bytes() + self.directory.out_bytes()
    }

    fn out_slot_bytes(&self) -> u64 {
        self.slots.columns().iter().map(|(table, _)| table.words.out_bytes()).sum()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        let slots = u64::from(self.slot_count) * price::slot_bytes(self.drops_idle)
            + self.slots.created.0.bytes()
            + self.slots.births.bytes();
        slots.saturating_sub(self.out_slot_bytes())
            + self.table.bytes()
            + self.directory.bytes()
            + self.former_activity.read().bytes()
    }
}

/// Whether a test passes, at least while nothing is being written.
fn holds<T>(writer: &Mutex<T>, test: impl Fn() -> bool) -> bool {
    test() || {
        let _writer = writer.lock();
        test()
    }
}
