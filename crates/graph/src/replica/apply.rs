//! Applying one epoch's parts.
//!
//! All that can fail comes first and changes nothing: checking the parts, finding slots, and asking the
//! base about repeats. Then the delta is appended to, which cannot fail, and a new state is published.

use std::collections::HashMap;
use std::sync::Arc;

use super::Replica;
use crate::disk::changes::Changes;
use crate::disk::manifest::MAX_COUNT;
use crate::retention::TICK_LIMIT;
use crate::rows::NewRow;
use crate::state::State;
use crate::{Epoch, Handle, NodeId, Part, Repeats, StoreError, Time};

/// How many writings of rows are remembered for [`View::changed_since`](crate::View::changed_since).
const RECENT_ROWS: usize = 1 << 18;

/// How many nodes ahead of the one in hand the base's records are asked for.
const AHEAD: usize = 16;

impl Replica {
    /// Applies the parts of an epoch, in commit order, and makes the epoch readable: all or nothing.
    ///
    /// The epoch may be any after [`Replica::applied`]. Those between changed nothing in this partition.
    pub fn apply<'a>(
        &self,
        epoch: Epoch,
        parts: impl IntoIterator<Item = &'a Part>,
    ) -> Result<(), StoreError> {
        let mut applier = self.applier.lock();
        let mut state = State::clone(&self.state.load());
        let tick = state.base.layout.kept.tick(epoch);
        let mut draft = Draft::new(&state, epoch);
        draft.require(epoch > state.applied, || {
            format!("the replica is at epoch {}", state.applied)
        })?;
        draft.require(tick < TICK_LIMIT, || {
            "too many epochs have passed without a compaction".into()
        })?;
        for part in parts {
            draft.add_rows(part)?;
            draft.add_entries(part)?;
        }
        draft.require(self.rows.has_room(epoch, draft.rows.len()), || {
            "the partition has no room for more row versions".into()
        })?;
        let Draft { mut changes, rows, recent, entries, self_loops, .. } = draft;
        let repeats = match self.schema.repeats {
            Repeats::Merge => state.base.holds(&entries)?,
            Repeats::Keep => vec![false; entries.len()],
        };

        changes.lists.reserve_exact(entries.len());
        changes.neighbors.reserve_exact(entries.len());
        for (((slot, neighbor), is_loop), is_repeat) in
            entries.into_iter().zip(self_loops).zip(repeats)
        {
            if !is_repeat && applier.appender.admit(slot, neighbor) {
                changes.lists.push(slot);
                changes.neighbors.push(neighbor);
                changes.self_loops += u32::from(is_loop);
            }
        }
        self.rows.append(epoch, &rows);
        if !changes.is_empty() {
            applier.appender.append(&changes, tick);
            state.tally = applier.appender.tally;
            state.delta_bytes = applier.appender.bytes();
            state.unsaved_bytes += changes.bytes();
            applier.unsaved.push(Arc::new(changes));
        }
        state.recent.push(&recent);
        if let Some(last_forgotten) = state.recent.len().checked_sub(RECENT_ROWS + 1) {
            state.recent_since = state.recent.from(last_forgotten)[0].1;
            state.recent.skip(last_forgotten + 1);
        }
        state.applied = epoch;
        self.state.store(Arc::new(state));
        Ok(())
    }
}

/// An epoch's changes, while they are being checked.
struct Draft<'a, 'p> {
    state: &'a State,
    /// All but the entries.
    changes: Changes,
    created: HashMap<Handle, u32>,
    rows: Vec<NewRow<'p>>,
    recent: Vec<(Handle, Epoch)>,
    /// `(slot, neighbor)`, repeats included.
    entries: Vec<(u32, Handle)>,
    /// Whether each entry names its own node.
    self_loops: Vec<bool>,
}

impl<'a, 'p> Draft<'a, 'p> {
    fn new(state: &'a State, epoch: Epoch) -> Self {
        let (created, rows, recent, entries, self_loops) = Default::default();
        Self {
            state,
            changes: Changes { epoch, ..Changes::default() },
            created,
            rows,
            recent,
            entries,
            self_loops,
        }
    }

    fn add_rows(&mut self, part: &'p Part) -> Result<(), StoreError> {
        let (state, schema) = (self.state, &self.state.base.schema);
        let width = schema.row_bytes();
        self.require(part.rows.len() == part.nodes.len() * width, || {
            "its rows are of another width".into()
        })?;
        let times = if schema.timed.is_some() { part.nodes.len() } else { 0 };
        self.require(part.row_times.len() == times, || {
            "its rows and their times do not agree".into()
        })?;
        let most = state.tally.nodes as usize + self.changes.created.len() + part.nodes.len();
        self.require(most <= MAX_COUNT as usize, || "the partition is full".into())?;
        self.rows.reserve(part.nodes.len());
        part.nodes.iter().take(AHEAD).for_each(|&node| self.prefetch(node));
        for (at, &node) in part.nodes.iter().enumerate() {
            if let Some(&later) = part.nodes.get(at + AHEAD) {
                self.prefetch(later);
            }
            let known = self.slot_of(node)?;
            let (slot, id) = match (known, node.written_id()) {
                (Some(slot), Some(id)) => (slot, id),
                (Some(slot), None) => (slot, state.node(slot)?.id),
                (None, Some(id)) if state.base.owners.shard_of(id) == state.base.partition => {
                    (self.create(id), id)
                }
                (None, _) => return Err(self.unknown(node)),
            };
            let time = part.row_times.get(at).copied().unwrap_or(Time::MIN);
            let bytes = &part.rows[at * width..][..width];
            self.rows.push(NewRow { slot, id, creates: known.is_none(), time, bytes });
            self.recent.push((node, self.changes.epoch));
        }
        Ok(())
    }

    fn add_entries(&mut self, part: &Part) -> Result<(), StoreError> {
        self.entries.reserve(part.entries.len());
        for &(list, neighbor) in &part.entries {
            let slot = self.slot_of(list)?.ok_or_else(|| self.unknown(list))?;
            let is_handle = neighbor.index().is_some() || neighbor.written_id().is_some();
            self.require(is_handle, || format!("{neighbor} is not a handle"))?;
            self.entries.push((slot, neighbor));
            self.self_loops.push(list == neighbor);
        }
        Ok(())
    }

    fn create(&mut self, id: NodeId) -> u32 {
        let slot = self.state.tally.nodes + self.changes.created.len() as u32;
        self.changes.created.push(id);
        self.created.insert(Handle::written(id), slot);
        slot
    }

    #[inline(always)]
    fn slot_of(&self, node: Handle) -> Result<Option<u32>, StoreError> {
        Ok(self.state.slot_of(node)?.or_else(|| self.created.get(&node).copied()))
    }

    fn prefetch(&self, node: Handle) {
        let base = &*self.state.base;
        match node.written_id() {
            Some(id) => base.written.prefetch(id),
            None => base.nodes.prefetch(base.owners.split(node.0 as u32).1.into()),
        }
    }

    #[inline(always)]
    fn require(&self, condition: bool, problem: impl FnOnce() -> String) -> Result<(), StoreError> {
        if condition {
            Ok(())
        } else {
            Err(StoreError::Refused { epoch: self.changes.epoch, problem: problem() })
        }
    }

    #[cold]
    fn unknown(&self, node: Handle) -> StoreError {
        let problem =
            format!("partition {} has no node with the handle {node}", self.state.base.partition);
        StoreError::Refused { epoch: self.changes.epoch, problem }
    }
}
