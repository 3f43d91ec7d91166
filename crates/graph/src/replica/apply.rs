//! Applying one epoch's parts.
//!
//! The parts are committed, so only a bug can make them unfit to apply. A first pass checks them and
//! finds their nodes' slots. It changes nothing, so if a check fails the earlier epochs stay readable.
//! Then the rows, the nodes and the tails are appended to, which cannot fail, and readers are given the
//! new [`State`].

use std::sync::Arc;

use shoal_types::Position;

use super::{Applier, Replica};
use crate::lists::count::EntryCount;
use crate::nodes::When;
use crate::part::{ListsPart, NodesPart, RowsPart};
use crate::record::Record;
use crate::row_times::Claim;
use crate::rows::{NewRow, RowStore};
use crate::state::State;
use crate::{
    ApplyError, BrokenInvariant, Epoch, Handle, NodeId, Part, Repeats, Schema, StoreError, TableId,
    Time,
};

/// For [`View::changed_since`](crate::View::changed_since), a replica remembers as many recent row
/// updates as it has nodes, within these bounds. A client's cache that has missed more updates than
/// that has few valid rows left anyway.
const LEAST_RECENT_ROWS: usize = 1 << 14;
const MOST_RECENT_ROWS: usize = 1 << 18;

impl Replica {
    /// Applies an epoch that leaves the clock where it was. See [`Replica::apply_at`].
    pub fn apply<'a>(
        &self,
        epoch: Epoch,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> Result<(), ApplyError> {
        self.apply_at(epoch, Time::MIN, parts)
    }

    /// Applies the parts of an epoch, in commit order, and makes the epoch readable: all or nothing.
    /// The parts must already have their final handles ([`Part::place`]) and times ([`Part::stamp`]).
    /// `clock` is the graph's clock after them.
    ///
    /// The epoch may be any after [`Replica::applied`]. Those between changed nothing in this
    /// partition, and did not move the clock.
    pub fn apply_at<'a>(
        &self,
        epoch: Epoch,
        clock: Time,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> Result<(), ApplyError> {
        self.make_room(epoch)?;
        let mut applier = self.applier.lock();
        let state = self.state.load_full();
        let mut draft = Draft::new(&state, &applier.vacant, epoch, clock);
        draft.require(epoch > state.applied, || {
            format!("the replica is at epoch {}", state.applied)
        })?;
        let mut parts = parts.into_iter();
        let (archive, archived) = self.archive(&state, epoch, &mut parts)?;
        parts.try_for_each(|part| draft.add(part))?;
        draft.drop_superseded(&self.rows);
        let mut committed = draft.record.lists[TableId::LISTS].appended.lists.len();
        draft.hold_back();
        draft.require(RowStore::can_number(epoch, &draft.rows), || {
            "its rows cannot be numbered".into()
        })?;
        let Draft { mut record, rows, recent, mut self_loops, slot_count, .. } = draft;

        let created = &record.nodes[TableId::NODES].created;
        let reused = created.len() - (slot_count - state.totals.slots) as usize;
        let vacant = applier.vacant.len() - reused;
        applier.vacant.truncate(vacant);
        let rows_digest = self.rows.append(epoch, created.iter().map(|&(slot, _)| slot), &rows);
        let (mut nodes, mut totals) = (state.nodes.clone(), state.totals);
        let is_logged = !record.is_empty() || record.clock > nodes.timeline.last().clock;
        applier.frozen.upgrade().inspect(|frozen| frozen.note(&nodes, &record));
        nodes.apply(&record);
        nodes.recount(created.iter().map(|&(slot, _)| slot), &self.schema);
        if self.schema.repeats() == Repeats::Merge {
            let new = &mut record.lists[TableId::LISTS].appended;
            applier.appender.drop_repeats(new);
            committed = new.lists.len();
            let entries = new.lists.iter().zip(&new.neighbors);
            self_loops = entries.filter(|&(&slot, &it)| nodes.handle(slot) == it).count() as u64;
        }
        applier.appender.append(&record);
        let added = EntryCount { entries: committed as u64, self_loops };
        let Applier { appender, expiry, .. } = &mut *applier;
        let in_window = expiry.as_mut().map(|expiry| {
            expiry.advance((&record, added), &appender.lists, &nodes, &self.schema);
            expiry.held
        });
        let mut unsaved_bytes = 0;
        if is_logged {
            totals.slots = slot_count;
            totals.entries += added;
            totals.logged += record.weight();
            unsaved_bytes = record.bytes();
            record.seal();
            let record = Arc::new(record);
            applier.unsaved.push(record);
        }
        applier.unordered_bytes += unsaved_bytes + archived.bytes;
        applier.unordered_rows_digest ^= rows_digest ^ archived.digest;
        self.publish(&mut applier, |state| {
            (state.applied, state.nodes, state.totals) = (epoch, nodes, totals);
            state.held = in_window.unwrap_or(totals.entries);
            state.archive = archive;
            state.unsaved_bytes += unsaved_bytes + archived.bytes;
            state.recent.push(&recent);
            let kept = (slot_count as usize).clamp(LEAST_RECENT_ROWS, MOST_RECENT_ROWS);
            if let Some(last_forgotten) = state.recent.len().checked_sub(kept + 1) {
                state.recent_since = state.recent.from(last_forgotten)[0].1;
                state.recent.skip(last_forgotten + 1);
            }
        });
        Ok(())
    }

    /// How many rows of an applied write were left out, because their nodes had rows with a later `row_time`.
    pub fn superseded(&self, write: Position) -> u64 {
        self.state.load().nodes.row_times.superseded(write)
    }

    /// Merges any stripe whose tails cannot take `epoch`. Its merge has long been due by then.
    fn make_room(&self, epoch: Epoch) -> Result<(), StoreError> {
        while let Some(work) = self.schedule(|schedule| schedule.required(epoch)) {
            if !self.take_step(&mut |_| ())? {
                self.save_alone(Some(work), &mut |_| ())?;
            }
        }
        Ok(())
    }
}

/// An epoch's changes, while they are being checked.
struct Draft<'a, 'p> {
    state: &'a State,
    /// The slots that hold no node, and have not been taken by this epoch. They are taken from the end.
    vacant: &'a [u32],
    slot_count: u32,
    /// The clock, the horizon and the number of nodes before this epoch.
    before: When,
    record: Record,
    rows: Vec<NewRow<'p>>,
    /// The times of `rows`, if the graph has times.
    claims: Vec<Claim>,
    recent: Vec<(Handle, Epoch)>,
    self_loops: u64,
}

impl<'a, 'p> Draft<'a, 'p> {
    fn new(state: &'a State, vacant: &'a [u32], epoch: Epoch, clock: Time) -> Self {
        let before = state.nodes.when(state.applied, &state.schema);
        Self {
            state,
            vacant,
            slot_count: state.totals.slots,
            before,
            record: Record::new(epoch, clock.max(before.clock)),
            rows: Vec::new(),
            claims: Vec::new(),
            recent: Vec::new(),
            self_loops: 0,
        }
    }

    fn add(&mut self, part: &'p Part) -> Result<(), BrokenInvariant> {
        self.require(part.fits(&self.state.schema), || "a part does not fit the schema".into())?;
        let first_new = self.before.rows + self.created().len() as u64;
        part.nodes.iter().try_for_each(|(table, nodes)| self.add_nodes(table, nodes))?;
        self.add_rows(&part.rows[TableId::ROWS], part.position, first_new)?;
        part.lists.iter().try_for_each(|(table, lists)| self.add_entries(table, lists))
    }

    /// The slot and the id of each node that the epoch has created so far.
    fn created(&self) -> &[(u32, NodeId)] {
        &self.record.nodes[TableId::NODES].created
    }

    fn add_nodes(&mut self, table: TableId, part: &NodesPart) -> Result<(), BrokenInvariant> {
        for &id in &part.created {
            let slot = self.vacant.split_off_last().copied().unwrap_or(self.slot_count);
            self.require(slot < Schema::MAX_PARTITION_NODES, || "the partition is full".into())?;
            self.slot_count = self.slot_count.max(slot + 1);
            self.record.nodes[table].created.push((slot, id));
        }
        let (sources, times): (Vec<_>, Vec<_>) = part.active_sources.iter().copied().unzip();
        let (slots, changes) = (self.slots_of(&sources)?, &mut self.record.nodes[table]);
        changes.named.extend(&part.named);
        changes.active_ids.extend(&part.active_ids);
        changes.active_slots.extend(slots.into_iter().zip(times));
        Ok(())
    }

    /// Adds the rows of a `write`. The nodes with row numbers from `first_new` on are those that it
    /// creates, each at the time of its first row.
    fn add_rows(
        &mut self,
        part: &'p RowsPart,
        write: Position,
        first_new: u64,
    ) -> Result<(), BrokenInvariant> {
        let State { schema, nodes, .. } = self.state;
        let (width, owners) = (schema.row_bytes(), schema.owners());
        let mut created_at =
            vec![None; self.created().len() - (first_new - self.before.rows) as usize];
        let slots = self.slots_of(&part.nodes)?;
        slots.iter().for_each(|&slot| nodes.slots.prefetch_id(slot));
        for (at, (&node, slot)) in part.nodes.iter().zip(slots).enumerate() {
            let row = owners.place(node).1;
            let id = match row.checked_sub(self.before.rows) {
                Some(new) => self.created()[new as usize].1,
                None => nodes.slots.id(slot),
            };
            let new = row.checked_sub(first_new).map(|new| &mut created_at[new as usize]);
            let creates = matches!(new, Some(None));
            let time = part.row_times.get(at).copied().unwrap_or(Time::MIN);
            let bytes = &part.rows[at * width..][..width];
            let given = part.given_row_times.get(at).copied().filter(|&it| it != Time::MIN);
            // A feed that is behind may yet give a new node edges from the clock on.
            let known_at =
                if creates && given.is_none() { time.min(self.record.clock) } else { time };
            new.map(|created_at| created_at.get_or_insert(known_at));
            self.rows.push(NewRow { slot, id, time: known_at, bytes });
            let claim = Claim { slot, creates, known_at, given, write };
            self.claims.extend(schema.timed.map(|_| claim));
            self.recent.push((node, self.record.epoch));
            if nodes.drops_idle {
                self.record.nodes[TableId::NODES].active_slots.push((slot, time));
            }
        }
        if schema.timed.is_some() && !created_at.is_empty() {
            self.record.nodes[TableId::NODES].created_at.extend(created_at.iter().flatten());
        }
        self.require(!created_at.contains(&None), || "a new node has no row".into())
    }

    fn add_entries(&mut self, table: TableId, part: &ListsPart) -> Result<(), BrokenInvariant> {
        let (lists, neighbors): (Vec<_>, Vec<_>) = part.entries.iter().copied().unzip();
        let are_handles = neighbors.iter().all(|&neighbor| neighbor <= Handle::MAX);
        self.require(are_handles, || "a neighbor is not a handle".into())?;
        self.require([self.before.clock].iter().chain(part.edges.known()).is_sorted(), || {
            "its entries are not in order of time".into()
        })?;
        self.self_loops += part.entries.iter().filter(|(list, it)| list == it).count() as u64;
        let slots = self.slots_of(&lists)?;
        let new = &mut self.record.lists[table].appended;
        new.lists.extend(slots);
        new.neighbors.extend(neighbors);
        new.edges.append(&part.edges);
        Ok(())
    }

    /// Leaves out the rows whose nodes have had one that was given a later time.
    fn drop_superseded(&mut self, store: &RowStore) {
        let newest = store.newest_times(&Vec::from_iter(self.claims.iter().map(|it| it.slot)));
        let (are_kept, changes) = self.state.nodes.row_times.judge(self.claims.iter().zip(newest));
        let (mut rows, mut recent) = (are_kept.iter(), are_kept.iter());
        self.rows.retain(|_| rows.next() != Some(&false));
        self.recent.retain(|_| recent.next() != Some(&false));
        if changes.count() > 0 {
            self.record.rows[TableId::ROWS] = changes;
        }
    }

    /// Sets aside the entries that are ahead of the clock, and adds the earlier ones that it has reached.
    fn hold_back(&mut self) {
        let State { nodes, schema, .. } = self.state;
        let (clock, changes) = (self.record.clock, &mut self.record.lists[TableId::LISTS]);
        let new = std::mem::take(&mut changes.appended);
        let [due, ahead] = nodes.ahead.sort_out(new, self.before.clock..=clock, schema);
        (changes.appended, changes.ahead) = (due, ahead.into());
    }

    /// The slot of each node, which must exist or have been created by this epoch so far.
    fn slots_of(&self, mut handles: &[Handle]) -> Result<Vec<u32>, BrokenInvariant> {
        let (nodes, mut slots) = (&self.state.nodes, Vec::with_capacity(handles.len()));
        let (owners, created) = (self.state.schema.owners(), self.created());
        let new_slot = |node: Handle| {
            let row = owners.place(node).1;
            let new = usize::try_from(row.checked_sub(self.before.rows)?).ok()?;
            created.get(new).filter(|_| nodes.handle_of_row(row) == node).map(|it| it.0)
        };
        while !handles.is_empty() {
            let old = handles.iter().take_while(|&&node| new_slot(node).is_none()).count();
            if let Err(at) = nodes.find(&handles[..old], &self.before, &mut slots) {
                let problem = format!("the partition has no node with the handle {}", handles[at]);
                return Err(BrokenInvariant { epoch: self.record.epoch, problem });
            }
            slots.extend(handles.get(old).and_then(|&node| new_slot(node)));
            handles = handles.get(old + 1..).unwrap_or_default();
        }
        Ok(slots)
    }

    #[inline(always)]
    fn require(
        &self,
        condition: bool,
        problem: impl FnOnce() -> String,
    ) -> Result<(), BrokenInvariant> {
        if condition {
            Ok(())
        } else {
            Err(BrokenInvariant { epoch: self.record.epoch, problem: problem() })
        }
    }
}
