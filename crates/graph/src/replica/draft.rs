//! Checks an epoch's parts, and works out what they change in each table. It changes nothing itself.

use std::mem::take;

use foldhash::HashMap;

use super::FreeSlots;
use super::births::{Arrival, Births};
use super::removing::Written;
use super::versions::{Outcome, Versions};
use crate::lists::count::EntryCount;
use crate::nodes::{Nodes, When};
use crate::part::{ListsPart, NodesPart};
use crate::record::Record;
use crate::rows::NewRow;
use crate::state::State;
use crate::time::row_times::Claim;
use crate::{BrokenInvariant, Epoch, Handle, NodeId, Part, Schema, TableId, Time};

/// An epoch's changes, while they are being checked. Its lists follow those of the state.
pub(super) struct Draft<'a, 'f> {
    state: &'a State,
    pub record: Record,
    pub nodes: Vec<NodesDraft<'a, 'f>>,
    pub rows: Vec<RowsDraft<'a>>,
    /// For each relation, the entries that the epoch commits.
    pub added: Vec<EntryCount>,
    /// For each relation without times, when each of those became known.
    pub dates: Vec<Vec<Time>>,
    /// For each relation, the parts' sections for it.
    pub written: Vec<Vec<Written<'a>>>,
    /// The [`Part::may_wait`] of the last part.
    may_wait: bool,
    /// The same for [`Part::lifts_bars`].
    lifts_bars: bool,
    /// Whether the last part was of an erasure, once there has been a part.
    has_erasure: Option<bool>,
}

pub(super) struct NodesDraft<'a, 'f> {
    held: &'a Nodes,
    /// The slots that hold no node, and have not been taken by this epoch. They are taken from the end.
    pub vacant: &'f [u32],
    slot_count: u32,
    /// The clock, the horizon and the number of nodes before this epoch.
    before: When,
    births: Births<'a>,
}

#[derive(Default)]
pub(super) struct RowsDraft<'a> {
    /// The rows that the epoch commits.
    arrivals: Vec<Arrival<'a>>,
    /// Those that it stores.
    pub rows: Vec<NewRow<'a>>,
    pub recent: Vec<(Handle, Epoch)>,
}

impl<'a, 'f> Draft<'a, 'f> {
    pub fn new(state: &'a State, free: &'f [FreeSlots], epoch: Epoch, clock: Time) -> Self {
        let clock = clock.max(state.timeline().last().clock);
        let nodes = state.nodes.iter().zip(&state.times).zip(free).map(|((held, tables), free)| {
            let before = held.when(state.applied, &state.schema);
            let births = Births::new(held, tables, before, clock);
            NodesDraft { held, vacant: &free.vacant, slot_count: held.slot_count, before, births }
        });
        Self {
            state,
            record: Record::new(epoch, clock),
            nodes: nodes.collect(),
            rows: state.rows.iter().map(|_| RowsDraft::default()).collect(),
            added: vec![EntryCount::default(); state.lists.len()],
            dates: vec![Vec::new(); state.lists.len()],
            written: state.lists.iter().map(|_| Vec::new()).collect(),
            may_wait: true,
            lifts_bars: false,
            has_erasure: None,
        }
    }

    /// Takes the epoch's parts, in order of commit.
    pub fn add_all(&mut self, parts: &[&'a Part]) -> Result<(), BrokenInvariant> {
        let state = self.state;
        let fit = parts.iter().all(|part| part.fits(&state.schema, |it| state.only(it)));
        self.require(fit, || "a part does not fit the schema".into())?;
        for (lists, written) in state.lists.iter().zip(&mut self.written) {
            let sections = parts.iter().filter_map(|part| part.lists.get(lists.table()));
            if let entries @ 1.. = sections.map(|it| it.entries.len()).sum() {
                self.record.lists[lists.table()].appended.reserve(entries, &lists.schema);
                written.reserve_exact(parts.len());
            }
        }
        parts.iter().try_for_each(|part| self.add(part))
    }

    fn add(&mut self, part: &'a Part) -> Result<(), BrokenInvariant> {
        let State { schema, rows, .. } = self.state;
        let is_erasure = part.erasure.is_some();
        let is_alone =
            self.has_erasure.replace(is_erasure).is_none_or(|before| !before && !is_erasure);
        self.require(is_alone, || "an erasure shares its epoch with another write".into())?;
        self.may_wait = part.may_wait;
        self.lifts_bars = part.lifts_bars && schema.timed.is_some();
        for at in 0..self.nodes.len() {
            self.add_nodes(at, &part.nodes[self.nodes[at].held.of_type])?;
        }
        part.lists.iter().try_for_each(|(table, lists)| self.add_entries(table, lists))?;
        let mut slots = Vec::new();
        for (table, rows) in part.rows.iter() {
            let of_type = self.type_index(table);
            let own = self.slots_of(of_type, &rows.nodes)?;
            let NodesDraft { held, births, .. } = &mut self.nodes[of_type];
            own.iter().for_each(|&slot| held.slots.prefetch_id(slot));
            if !part.is_backfill {
                births.note_rows((rows, &own));
            }
            if held.drops_idle && !part.is_backfill {
                let active = (0..own.len()).filter(|&at| births.is_activity((rows, &own), at));
                let active = active.map(|at| (own[at], rows.time(at)));
                self.record.nodes[held.of_type].active_slots.extend(active);
            }
            slots.push((table, own));
        }
        let have_rows = self.nodes.iter_mut().all(|nodes| nodes.births.settle());
        self.require(have_rows, || "a new node has no row".into())?;
        let (groups, epoch) = (rows.iter().zip(&mut self.rows), self.record.epoch);
        for (group, new) in groups.filter(|it| it.0.schema.group().is_stored_in(epoch)) {
            let slots = slots.iter().find(|it| it.0 == group.table()).map_or(&[][..], |it| &it.1);
            let (births, rows) = (&self.nodes[group.of_type].births, &part.rows[group.table()]);
            births.add_rows(group, (rows, slots), part, &mut new.arrivals);
        }
        Ok(())
    }

    /// Decides, once it has all the parts, what takes effect now and what waits for the clock.
    pub fn finish(&mut self) {
        self.settle_births();
        self.settle_rows();
        self.hold_back();
        self.record.waiting.retain(|it| it.count() > 0);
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
        let first_new = self.created(at).len();
        for &id in &part.created {
            let own = &mut self.nodes[at];
            let slot = own.vacant.split_off_last().copied().unwrap_or(own.slot_count);
            own.slot_count = own.slot_count.max(slot.saturating_add(1));
            self.require(slot < Schema::MAX_PARTITION_NODES, || "the partition is full".into())?;
            self.record.nodes[table].created.push((slot, id));
        }
        let new = self.record.nodes[table].created[first_new..].iter().map(|it| it.0);
        self.nodes[at].births.begin(new, self.may_wait);
        for (ends, have_times) in [(&part.sources, true), (&part.untimed_sources, false)] {
            let (ends, times): (Vec<_>, Vec<_>) = ends.iter().copied().unzip();
            let slots = self.slots_of(at, &ends)?;
            self.nodes[at].births.note_edges(&slots, &times, have_times);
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

    fn add_entries(&mut self, table: TableId, part: &'a ListsPart) -> Result<(), BrokenInvariant> {
        let at = self.state.lists_index(table).expect("the part fits the schema");
        let of_type = self.state.lists[at].of_type;
        let lists = Vec::from_iter(part.entries.iter().map(|it| it.0));
        let neighbors = part.entries.iter().map(|it| it.1);
        let are_handles = neighbors.clone().max() <= Some(Handle::MAX);
        self.require(are_handles, || "a neighbor is not a handle".into())?;
        let times = [&self.nodes[of_type].before.clock].into_iter().chain(part.edges.known());
        self.require(times.is_sorted(), || "its entries are not in order of time".into())?;
        let self_loops = part.entries.iter().filter(|(list, it)| list == it).count() as u64;
        self.added[at] += EntryCount { entries: lists.len() as u64, self_loops };
        let slots = self.slots_of(of_type, &lists)?;
        self.nodes[of_type].births.note_edges(&slots, part.edges.known(), true);
        self.nodes[of_type].births.note_edges(&slots, &part.dates, false);
        let dated =
            slots.iter().zip(&part.dates).zip(&part.given_dates).filter(|it| *it.1 != Time::MIN);
        let (ends, dates): (Vec<u32>, Vec<Time>) = dated.map(|it| it.0).unzip();
        self.nodes[of_type].births.note_edges(&ends, &dates, true);
        let new = &mut self.record.lists[table].appended;
        if self.may_wait && !part.dates.is_empty() {
            self.dates[at].resize(new.lists.len(), Time::MIN);
            self.dates[at].extend(&part.dates);
        }
        new.lists.extend(&slots);
        new.neighbors.extend(neighbors);
        new.edges.append(&part.edges);
        let removing = Vec::from_iter(part.removals.iter().filter_map(|it| Some(it.handles?.0)));
        let removal_slots = self.slots_of(of_type, &removing)?;
        self.written[at].push(Written { part, slots, removal_slots });
        Ok(())
    }

    fn settle_births(&mut self) {
        for NodesDraft { held, births, .. } in
            self.nodes.iter().filter(|_| self.state.schema.timed.is_some())
        {
            let (table, (sooner, unborn)) = (held.of_type, births.finish(self.may_wait));
            if !(sooner.is_empty() && self.record.nodes[table].created.is_empty()) {
                let changes = &mut self.record.nodes[table];
                changes.created_at = changes.created.iter().map(|it| births.of(it.0)).collect();
                changes.created_sooner = sooner;
            }
            self.record.waiting[table] = unborn.into();
        }
    }

    fn settle_rows(&mut self) {
        let Record { epoch, clock, .. } = self.record;
        let groups = self.state.rows.iter().zip(&mut self.rows);
        for (group, new) in groups.filter(|it| it.0.schema.group().is_stored_in(epoch)) {
            let NodesDraft { held, before, ref births, .. } = self.nodes[group.of_type];
            let created = self.record.nodes[held.of_type].created.iter().zip(before.rows..);
            let created = created.map(|(&(slot, id), row)| (slot, (held.handle_of_row(row), id)));
            let created = HashMap::from_iter(created);
            let is_new = &|slot| created.contains_key(&slot);
            // The past of a hidden group is stored as it comes.
            let may_wait = self.may_wait && group.schema.group().is_in(epoch);
            let tables = &self.state.times[group.of_type];
            let versions = Versions { group, tables, before, clock, may_wait, births, is_new };
            let Outcome { stored, mut times, waiting } = versions.sort_out(take(&mut new.arrivals));
            if self.lifts_bars {
                // Each row counts as the first of its node, and as given no time.
                let claims =
                    stored.iter().map(|&Arrival { slot, time: known_at, write, .. }| {
                        let (creates, given, waits, keeps_order) = (true, None, false, false);
                        (
                            Claim { slot, creates, known_at, given, write, waits, keeps_order },
                            known_at,
                        )
                    });
                times = tables.row_times[group.table()].judge(claims).1;
            }

            let handle = |slot| created.get(&slot).map_or_else(|| held.handle(slot), |it| it.0);
            let written = stored.iter().map(|it| it.slot);
            let written = written.chain(waiting.items.iter().map(|it| it.slot));
            // A creation that is brought forward may change which of its node's waiting rows is the newest.
            let sooner = &self.record.nodes[held.of_type].created_sooner;
            let written = written.chain(sooner.iter().map(|it| it.0));
            new.recent.extend(written.map(|slot| (handle(slot), epoch)));
            new.rows =
                Vec::from_iter(stored.into_iter().map(|Arrival { slot, time, bytes, .. }| {
                    let id = created.get(&slot).map_or_else(|| held.slots.id(slot), |it| it.1);
                    NewRow { slot, id, time, bytes }
                }));
            new.rows.shrink_to_fit();
            if times.count() > 0 {
                self.record.rows[group.table()] = times;
            }
            self.record.waiting[group.table()] = waiting.into();
        }
    }

    /// Sets aside the entries that are ahead of the clock, and adds the earlier ones that it has reached.
    fn hold_back(&mut self) {
        for lists in self.state.lists.iter().filter(|it| it.schema.timed.is_some()) {
            let (before, table) = (self.nodes[lists.of_type].before, lists.table());
            let (waiting, clock) =
                (&self.state.times[lists.of_type].ahead[table], before.clock..=self.record.clock);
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
