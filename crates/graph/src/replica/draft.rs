//! Checks an epoch's parts, and works out what they change in each table. It changes nothing itself.
//!
//! A node is created at the time of its first row, in any group. If a group of the import has no row for it
//! by then, it gets one of zeros. A group that was added later has rows only for the nodes that were written
//! there. With times, the first of those also comes after one of zeros, which serves for reads of the past.

use std::mem::take;

use foldhash::HashSet;

use super::FreeSlots;
use crate::lists::count::EntryCount;
use crate::nodes::{Nodes, When};
use crate::part::{ListsPart, NodesPart, RowsPart};
use crate::record::Record;
use crate::row_times::Claim;
use crate::rows::NewRow;
use crate::state::State;
use crate::{BrokenInvariant, Epoch, Handle, NodeId, Part, Position, Schema, TableId, Time};

/// An epoch's changes, while they are being checked. Its lists follow those of the state.
pub(super) struct Draft<'a, 'f> {
    state: &'a State,
    pub record: Record,
    pub nodes: Vec<NodesDraft<'a, 'f>>,
    pub rows: Vec<RowsDraft<'a>>,
    /// For each relation, the entries that the epoch commits.
    pub added: Vec<EntryCount>,
}

pub(super) struct NodesDraft<'a, 'f> {
    held: &'a Nodes,
    /// The slots that hold no node, and have not been taken by this epoch. They are taken from the end.
    pub vacant: &'f [u32],
    slot_count: u32,
    /// The clock, the horizon and the number of nodes before this epoch.
    before: When,
    /// The row number of the first node that the present part creates, and when each of those is created.
    first_new: u64,
    created_at: Vec<Option<Time>>,
}

#[derive(Default)]
pub(super) struct RowsDraft<'a> {
    pub rows: Vec<NewRow<'a>>,
    /// The times of `rows`, if the graph has times.
    claims: Vec<Claim>,
    pub recent: Vec<(Handle, Epoch)>,
    /// In a sparse group, the slots that have got their first row in this epoch.
    begun: HashSet<u32>,
}

impl<'a, 'f> Draft<'a, 'f> {
    pub fn new(state: &'a State, free: &'f [FreeSlots], epoch: Epoch, clock: Time) -> Self {
        let nodes = state.nodes.iter().zip(free).map(|(held, free)| NodesDraft {
            held,
            vacant: &free.vacant,
            slot_count: held.slot_count,
            before: held.when(state.applied, &state.schema),
            first_new: 0,
            created_at: Vec::new(),
        });
        Self {
            state,
            record: Record::new(epoch, clock.max(state.timeline().last().clock)),
            nodes: nodes.collect(),
            rows: state.rows.iter().map(|_| RowsDraft::default()).collect(),
            added: vec![EntryCount::default(); state.lists.len()],
        }
    }

    pub fn add(&mut self, part: &'a Part) -> Result<(), BrokenInvariant> {
        let State { schema, rows, .. } = self.state;
        self.require(part.fits(schema), || "a part does not fit the schema".into())?;
        for at in 0..self.nodes.len() {
            self.add_nodes(at, &part.nodes[self.nodes[at].held.of_type])?;
        }
        let mut slots = Vec::new();
        for (table, rows) in part.rows.iter() {
            slots.push((table, self.note_rows(self.type_index(table), rows, !part.is_backfill)?));
        }
        (0..self.nodes.len()).try_for_each(|at| self.note_creation(at))?;
        let epoch = self.record.epoch;
        for (at, group) in
            rows.iter().enumerate().filter(|it| it.1.schema.group().is_stored_in(epoch))
        {
            let slots = slots.iter().find(|it| it.0 == group.table()).map_or(&[][..], |it| &it.1);
            self.add_rows(at, (&part.rows[group.table()], slots), part.position);
        }
        part.lists.iter().try_for_each(|(table, lists)| self.add_entries(table, lists))
    }

    fn type_index(&self, table: TableId) -> usize {
        self.state.schema.type_index(table).expect("the part fits the schema")
    }

    /// The slot and the id of each node of a type that the epoch has created so far.
    fn created(&self, of_type: usize) -> &[(u32, NodeId)] {
        &self.record.nodes[self.nodes[of_type].held.of_type].created
    }

    fn add_nodes(&mut self, at: usize, part: &NodesPart) -> Result<(), BrokenInvariant> {
        let table = self.nodes[at].held.of_type;
        self.nodes[at].first_new = self.nodes[at].before.rows + self.created(at).len() as u64;
        self.nodes[at].created_at = vec![None; part.created.len()];
        for &id in &part.created {
            let own = &mut self.nodes[at];
            let slot = own.vacant.split_off_last().copied().unwrap_or(own.slot_count);
            own.slot_count = own.slot_count.max(slot.saturating_add(1));
            self.require(slot < Schema::MAX_PARTITION_NODES, || "the partition is full".into())?;
            self.record.nodes[table].created.push((slot, id));
        }
        if part.named.is_empty() && part.active_ids.is_empty() && part.active_sources.is_empty() {
            return Ok(());
        }
        let (sources, times): (Vec<_>, Vec<_>) = part.active_sources.iter().copied().unzip();
        let (slots, changes) = (self.slots_of(at, &sources)?, &mut self.record.nodes[table]);
        changes.named.extend(&part.named);
        changes.active_ids.extend(&part.active_ids);
        changes.active_slots.extend(slots.into_iter().zip(times));
        Ok(())
    }

    /// Notes what some rows mean for their nodes: when the new ones are created, and that all `are_active`.
    /// Returns the nodes' slots.
    fn note_rows(
        &mut self,
        of_type: usize,
        part: &RowsPart,
        are_active: bool,
    ) -> Result<Vec<u32>, BrokenInvariant> {
        let (slots, owners) = (self.slots_of(of_type, &part.nodes)?, self.state.schema.owners());
        let NodesDraft { held, first_new, created_at, .. } = &mut self.nodes[of_type];
        slots.iter().for_each(|&slot| held.slots.prefetch_id(slot));
        let mut is_seen = vec![false; created_at.len()];
        for (at, &node) in part.nodes.iter().enumerate() {
            if let Some(new) = owners.place(node).1.checked_sub(*first_new)
                && !std::mem::replace(&mut is_seen[new as usize], true)
            {
                let (time, created) =
                    (part.time_of_first(at, self.record.clock), &mut created_at[new as usize]);
                *created = Some(created.map_or(time, |other| other.min(time)));
            }
        }
        if held.drops_idle && are_active {
            let active = slots.iter().copied().zip(part.row_times.iter().copied());
            self.record.nodes[held.of_type].active_slots.extend(active);
        }
        Ok(slots)
    }

    fn note_creation(&mut self, at: usize) -> Result<(), BrokenInvariant> {
        let NodesDraft { held, created_at, .. } = &self.nodes[at];
        if self.state.schema.timed.is_some() && !created_at.is_empty() {
            self.record.nodes[held.of_type].created_at.extend(created_at.iter().flatten());
        }
        self.require(!created_at.contains(&None), || "a new node has no row".into())
    }

    /// Adds the rows that a `write` gives to a group, whose nodes have these slots, and any of zeros that it needs.
    fn add_rows(&mut self, at: usize, (part, slots): (&'a RowsPart, &[u32]), write: Position) {
        let (State { schema, rows, .. }, Record { epoch, clock, .. }) = (self.state, &self.record);
        let (group, owners, is_timed) = (&rows[at], schema.owners(), schema.timed.is_some());
        let NodesDraft { held, before, first_new, created_at, .. } = &self.nodes[group.of_type];
        let (created, width) = (&self.record.nodes[held.of_type].created, group.zeros.len());
        let RowsDraft { rows, claims, recent, begun } = &mut self.rows[at];
        let mut push = |(node, slot, id), bytes: &'a [u8], known_at, creates, given| {
            rows.push(NewRow { slot, id, time: known_at, bytes });
            claims.extend(is_timed.then_some(Claim { slot, creates, known_at, given, write }));
            recent.push((node, *epoch));
        };
        // For each node that the part creates, the time from which it needs a row, until it has one.
        let mut owed = if group.is_sparse() { Vec::new() } else { created_at.clone() };
        let has_rows = (group.is_sparse() && is_timed).then(|| group.store.has_rows(slots));
        for (at, (&handle, &slot)) in part.nodes.iter().zip(slots).enumerate() {
            let row = owners.place(handle).1;
            let new = row.checked_sub(before.rows).map(|new| created[new as usize].1);
            let node = (handle, slot, new.unwrap_or_else(|| held.slots.id(slot)));
            let bytes = &part.rows[at * width..][..width];
            let first_at = match &has_rows {
                Some(has) => {
                    // The row that creates its node is that node's first, as in any other group.
                    let created = row
                        .checked_sub(*first_new)
                        .and_then(|new| *created_at.get(new as usize)?);
                    let created = created.filter(|&time| time == part.time_of_first(at, *clock));
                    ((new.is_some() || !has[at]) && begun.insert(slot))
                        .then_some(created.unwrap_or(Time::MIN))
                }
                None => {
                    row.checked_sub(*first_new).and_then(|new| owed.get_mut(new as usize)?.take())
                }
            };
            match first_at {
                Some(time) if time == part.time_of_first(at, *clock) => {
                    push(node, bytes, time, true, part.given_time(at));
                    continue;
                }
                Some(time) => push(node, &group.zeros, time, true, None),
                None => {}
            }
            push(node, bytes, part.time(at), false, part.given_time(at));
        }
        for (row, time) in (*first_new..).zip(owed).filter_map(|(row, time)| Some((row, time?))) {
            let (slot, id) = created[(row - before.rows) as usize];
            push((held.handle_of_row(row), slot, id), &group.zeros, time, true, None);
        }
    }

    fn add_entries(&mut self, table: TableId, part: &ListsPart) -> Result<(), BrokenInvariant> {
        let at = self.state.lists_index(table).expect("the part fits the schema");
        let of_type = self.state.lists[at].of_type;
        let (lists, neighbors): (Vec<_>, Vec<_>) = part.entries.iter().copied().unzip();
        let are_handles = neighbors.iter().all(|&neighbor| neighbor <= Handle::MAX);
        self.require(are_handles, || "a neighbor is not a handle".into())?;
        let times = [&self.nodes[of_type].before.clock].into_iter().chain(part.edges.known());
        self.require(times.is_sorted(), || "its entries are not in order of time".into())?;
        let self_loops = part.entries.iter().filter(|(list, it)| list == it).count() as u64;
        self.added[at] += EntryCount { entries: lists.len() as u64, self_loops };
        let slots = self.slots_of(of_type, &lists)?;
        let new = &mut self.record.lists[table].appended;
        new.lists.extend(slots);
        new.neighbors.extend(neighbors);
        new.edges.append(&part.edges);
        Ok(())
    }

    /// Leaves out the rows whose nodes have had one that was given a later time, in the same group.
    pub fn drop_superseded(&mut self) {
        for (group, new) in
            self.state.rows.iter().zip(&mut self.rows).filter(|it| !it.1.claims.is_empty())
        {
            let newest =
                group.store.newest_times(&Vec::from_iter(new.claims.iter().map(|it| it.slot)));
            let times = &self.state.nodes[group.of_type].row_times[group.table()];
            let (are_kept, changes) = times.judge(new.claims.iter().zip(newest));
            let (mut rows, mut recent) = (are_kept.iter(), are_kept.iter());
            new.rows.retain(|_| rows.next() != Some(&false));
            new.recent.retain(|_| recent.next() != Some(&false));
            if changes.count() > 0 {
                self.record.rows[group.table()] = changes;
            }
        }
    }

    /// Sets aside the entries that are ahead of the clock, and adds the earlier ones that it has reached.
    pub fn hold_back(&mut self) {
        for lists in self.state.lists.iter().filter(|it| it.schema.timed.is_some()) {
            let (NodesDraft { held, before, .. }, table) =
                (&self.nodes[lists.of_type], lists.table());
            let (waiting, clock) = (&held.ahead[table], before.clock..=self.record.clock);
            if waiting.bytes() > 0 || self.record.lists.get(table).is_some() {
                let changes = &mut self.record.lists[table];
                let [due, ahead] =
                    waiting.sort_out(take(&mut changes.appended), clock, &lists.schema);
                (changes.appended, changes.ahead) = (due, ahead.into());
            }
        }
        // Whether a section was made must not depend on what this replica has yet to forget.
        self.record.lists.retain(|it| !(it.appended.lists.is_empty() && it.ahead.lists.is_empty()));
    }

    /// The slot of each node of a type, which must exist or have been created by this epoch so far.
    fn slots_of(
        &self,
        of_type: usize,
        mut handles: &[Handle],
    ) -> Result<Vec<u32>, BrokenInvariant> {
        let NodesDraft { held, before, .. } = &self.nodes[of_type];
        let (owners, created) = (self.state.schema.owners(), self.created(of_type));
        let new_slot = |node: Handle| {
            let row = owners.place(node).1;
            let new = usize::try_from(row.checked_sub(before.rows)?).ok()?;
            created.get(new).filter(|_| held.handle_of_row(row) == node).map(|it| it.0)
        };
        let mut slots = Vec::with_capacity(handles.len());
        while !handles.is_empty() {
            let old = handles.iter().take_while(|&&node| new_slot(node).is_none()).count();
            if let Err(at) = held.find(&handles[..old], before, &mut slots) {
                let problem = format!("the partition has no node with the handle {}", handles[at]);
                return Err(BrokenInvariant { epoch: self.record.epoch, problem });
            }
            slots.extend(handles.get(old).and_then(|&node| new_slot(node)));
            handles = handles.get(old + 1..).unwrap_or_default();
        }
        Ok(slots)
    }

    #[inline(always)]
    pub fn require(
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

impl RowsPart {
    /// When a row became known.
    fn time(&self, at: usize) -> Time {
        self.row_times.get(at).copied().unwrap_or(Time::MIN)
    }

    fn given_time(&self, at: usize) -> Option<Time> {
        self.given_row_times.get(at).copied().filter(|&time| time != Time::MIN)
    }

    /// When a row became known if it is a new node's first, in an epoch that ends with this clock. A feed that is
    /// behind may yet give that node edges from the clock on.
    fn time_of_first(&self, at: usize, clock: Time) -> Time {
        if self.given_time(at).is_some() { self.time(at) } else { self.time(at).min(clock) }
    }
}
