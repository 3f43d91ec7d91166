//! Reads a table of a partition at one epoch.
//!
//! A read names thousands of nodes at random, and each costs a chain of two or three dependent
//! cache misses. So it follows one link of the chain at a time, for hundreds of nodes together, in loops that
//! are short enough for the processor to overlap their misses.
//!
//! Reads take no lock, and keep their scratch space from call to call. Handles come from the
//! network, so each is checked.

mod ahead;
mod answer;
mod archived;
mod counts;
mod cuttings;
mod dated;
mod erased;
mod gaps;
mod lists;
mod picks;
mod places;
mod rows;
mod runs;
mod spans;
mod tracing;
mod waiting;
mod weighted;
mod wholes;

use std::cell::Cell;
use std::sync::Arc;

pub use self::lists::{Draw, Subgraphs};
pub use self::places::ErasedPlace;
pub use self::rows::Rows;
pub use self::tracing::Trail;
use crate::machine::prefetch_all;
use crate::nodes::{Nodes, When};
use crate::rows::Lease;
use crate::state::State;
use crate::time::tables::TimeTables;
use crate::{Damage, Epoch, Handle, NodeId, ReadError, TableId, Time, ViewError};

/// A thread keeps room for this many slots between calls.
const KEPT_SLOTS: usize = 1 << 16;

thread_local! {
    static SLOTS: Cell<Vec<u32>> = const { Cell::new(Vec::new()) };
}

/// One partition at one epoch. Every call appends to its outputs.
///
/// It shows the nodes of one type, with the rows of at most one group and the lists of at most one relation.
/// Without a group its rows are empty, and without a relation its lists are. [`View::of`] chooses them.
///
/// A view stays exact for as long as it is held, whatever is applied, compacted or expired meanwhile.
/// It also keeps what compaction has replaced from being freed, so take one for each request.
#[derive(Clone)]
pub struct View {
    state: Arc<State>,
    when: When,
    /// The places of its tables in the state.
    of_type: usize,
    relation: Option<usize>,
    group: Option<(usize, Lease)>,
    /// Whether its lists have the entries that were removed.
    has_removed: bool,
    /// Whether it gives erased nodes as they are stored, and not as blanks.
    has_erased: bool,
}

impl View {
    /// A view of the first type. In a graph without types, it has the relation and the first group too.
    pub(crate) fn new(state: Arc<State>, epoch: Epoch) -> Result<Self, ViewError> {
        let is_plain = !state.schema.is_typed();
        let is_there = state.rows.first().is_some_and(|it| it.schema.group().is_in(epoch));
        Self::with(state, epoch, 0, is_plain.then_some(0), (is_plain && is_there).then_some(0))
    }

    /// A view of a type, a group or a relation, at the same epoch. It is `None` if the epoch has no such table.
    pub fn of(&self, table: TableId) -> Result<Option<Self>, ViewError> {
        let (state, epoch) = (&self.state, self.when.epoch);
        let is_there = state.schema.group_of(table).is_none_or(|group| group.is_in(epoch))
            && (state.schema.grown() <= epoch || state.schema.first_epoch_of(table) <= epoch);
        let of_type = state.schema.type_index(table).filter(|_| is_there);
        let (relation, group) = (state.lists_index(table), state.rows_index(table));
        of_type
            .map(|of_type| Self::with(state.clone(), epoch, of_type, relation, group))
            .transpose()
    }

    fn with(
        state: Arc<State>,
        epoch: Epoch,
        of_type: usize,
        relation: Option<usize>,
        group: Option<usize>,
    ) -> Result<Self, ViewError> {
        let lease = |at: usize| Lease::new(&state.rows[at].store, epoch).map(|it| (at, it));
        let group = group.map(|at| lease(at).ok_or(ViewError::Expired)).transpose()?;
        let when = state.nodes[of_type].when(epoch, &state.schema);
        Ok(Self { state, when, of_type, relation, group, has_removed: false, has_erased: false })
    }

    /// A view of the relation at a place in the state, with its removed entries, at the last epoch applied.
    pub(crate) fn for_removing(state: Arc<State>, relation: usize) -> Self {
        let of_type = state.lists[relation].of_type;
        let when = state.nodes[of_type].when(state.applied, &state.schema);
        Self {
            state,
            when,
            of_type,
            relation: Some(relation),
            group: None,
            has_removed: true,
            has_erased: true,
        }
    }

    /// The slot of a node, if it is in this partition at this epoch.
    pub(crate) fn slot_of(&self, node: Handle) -> Option<u32> {
        let mut found = Vec::new();
        self.nodes().find(&[node], &self.when, &mut found).ok()?;
        found.pop()
    }

    /// The node that has a slot at this epoch, if any.
    pub(crate) fn node_in(&self, slot: u32) -> Option<Handle> {
        let nodes = self.nodes();
        let node =
            (slot < nodes.slot_count).then(|| nodes.handle_since(slot, self.when.epoch))??;
        (self.slot_of(node) == Some(slot)).then_some(node)
    }

    #[inline(always)]
    fn nodes(&self) -> &Nodes {
        &self.state.nodes[self.of_type]
    }

    #[inline(always)]
    fn times(&self) -> &TimeTables {
        &self.state.times[self.of_type]
    }

    /// The time at which the node in a slot is created, by the writes up to this epoch.
    fn created_at(&self, slot: u32) -> Time {
        self.times().created(self.nodes(), slot, &self.when)
    }

    /// Returns a function that does what [`View::created_at`] does, and is quicker for these few hundred slots.
    #[inline(always)]
    fn creations<S: IntoIterator<Item = u32>>(
        &self,
        slots: S,
    ) -> impl Fn(u32) -> Time + use<'_, S> {
        let (stored, least) = (&self.nodes().slots.created, self.least_unborn());
        prefetch_all(slots, |slot, fetch| fetch.add(stored.word(slot)));
        move |slot| if slot < least { stored.get(slot) } else { self.created_at(slot) }
    }

    /// The epoch that this view shows.
    pub fn epoch(&self) -> Epoch {
        self.when.epoch
    }

    /// The graph's clock at this epoch, or `Time::MIN` if there is none.
    pub fn clock(&self) -> Time {
        self.when.clock
    }

    /// The start of the graph's window at this epoch. Without a window it is `Time::MIN`.
    pub fn horizon(&self) -> Time {
        self.when.horizon
    }

    /// How many nodes of all types the replica is keeping, for this epoch or any other.
    pub fn stored_nodes(&self) -> u64 {
        self.state.stored_nodes()
    }

    /// Appends the handle of each id, or `None` unless the id is in this partition's share of the
    /// directory and exists at this epoch. Returns a time at or after which every node found has had a
    /// row or an edge. If idle nodes are dropped, none of them can be until the window has passed that
    /// time.
    pub fn locate(
        &self,
        ids: &[NodeId],
        handles: &mut Vec<Option<Handle>>,
    ) -> Result<Time, Damage> {
        let mut active_since = Time::MAX;
        self.locate_each(ids, |found| {
            active_since = found.map_or(active_since, |(_, active)| active.min(active_since));
            handles.push(found.map(|(handle, _)| handle));
        })?;
        Ok(active_since)
    }

    /// As [`View::locate`], but calls `each` with every node's handle and the time of its latest row or
    /// edge, as of this epoch or a later one.
    pub fn locate_each(
        &self,
        ids: &[NodeId],
        each: impl FnMut(Option<(Handle, Time)>),
    ) -> Result<(), Damage> {
        self.locate_at(self.when.epoch, ids, each)
    }

    /// As [`View::locate`], but finds only the nodes that are sure to have that handle at `epoch` and
    /// at all later ones. In a graph that drops idle nodes, that is none.
    pub fn locate_lasting(
        &self,
        epoch: Epoch,
        ids: &[NodeId],
        handles: &mut Vec<Option<Handle>>,
    ) -> Result<(), Damage> {
        if self.nodes().drops_idle {
            handles.resize(handles.len() + ids.len(), None);
            Ok(())
        } else {
            let lasting = |it: Option<(Handle, _)>| it.map(|it| it.0).filter(|it| !it.is_blank());
            self.locate_at(epoch.min(self.when.epoch), ids, |it| handles.push(lasting(it)))
        }
    }

    fn locate_at(
        &self,
        epoch: Epoch,
        ids: &[NodeId],
        mut each: impl FnMut(Option<(Handle, Time)>),
    ) -> Result<(), Damage> {
        let each = |found: Option<(Handle, Time)>| {
            each(found.and_then(|(node, active)| Some((self.shown(node, epoch)?, active))))
        };
        if !self.state.archive.is_empty() {
            return self.locate_with_archive(epoch, ids, each);
        }
        self.locate_in_memory(epoch, ids, each);
        Ok(())
    }

    fn locate_in_memory(
        &self,
        epoch: Epoch,
        ids: &[NodeId],
        mut each: impl FnMut(Option<(Handle, Time)>),
    ) {
        let (directory, erased, mut asked) =
            (&self.nodes().directory, &self.times().erased, ids.iter());
        directory.get_each(ids, (epoch, self.when.horizon), |mut life| {
            // An imported id that was erased may have been written since.
            if !erased.is_empty()
                && let Some(&id) = asked.next()
                && life.is_some_and(|it| erased.had(it.handle, epoch))
            {
                life = directory
                    .written(id, epoch)
                    .filter(|it| it.exists_at(epoch, self.when.horizon));
            }
            each(life.map(|life| (life.handle, life.active)));
        });
    }

    /// The id of each node.
    pub fn ids(&self, nodes: &[Handle], ids: &mut Vec<NodeId>) -> Result<(), ReadError> {
        if self.state.archive.nodes > 0 {
            return self.rows_with_archive(nodes, &mut |id, _, _| ids.push(id));
        }
        let table = &*self.nodes().slots;
        self.with_slots(nodes, |slots| {
            for slots in slots.chunks(spans::BLOCK) {
                prefetch_all(slots, |&slot, fetch| fetch.add(Some(table.id_word(slot))));
                ids.extend(slots.iter().map(|&slot| table.id(slot)));
            }
            Ok(())
        })
    }

    /// Appends the time at which each node was created, or `Time::MIN` if it has always been there. For a node
    /// that was created before the horizon, it may be any time up to the horizon.
    pub fn created(&self, nodes: &[Handle], times: &mut Vec<Time>) -> Result<(), ReadError> {
        if let Some(outcome) = self.created_unless_ageless(nodes, times) {
            return outcome;
        }
        self.with_any_slots(nodes, |slots| {
            for slots in slots.chunks(spans::BLOCK) {
                let created = self.creations(slots.iter().copied());
                times.extend(slots.iter().map(|&slot| created(slot)));
            }
            Ok(())
        })
    }

    /// Up to `limit` of the partition's nodes, after the first `from`. Fewer means that there are no
    /// more. The order is that of their row numbers, so it is the same on every replica. An erased node keeps its place, as a blank.
    pub fn scan(&self, from: u64, limit: usize, nodes: &mut Vec<Handle>) -> Result<(), ReadError> {
        let first = nodes.len();
        self.nodes().scan(&self.when, from, limit, nodes);
        self.scan_archive(from, limit, nodes)?;
        self.blank_nodes(&mut nodes[first..]);
        Ok(())
    }

    /// Checks that the nodes exist here, and calls `rest` with their slots. Every kind of read begins
    /// with this.
    #[inline(always)]
    fn with_slots(
        &self,
        nodes: &[Handle],
        rest: impl FnOnce(&[u32]) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        self.refuse_erased(nodes)?;
        self.with_any_slots(nodes, rest)
    }

    /// The same for nodes that may have been erased.
    #[inline(always)]
    fn with_any_slots(
        &self,
        nodes: &[Handle],
        rest: impl FnOnce(&[u32]) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        let mut slots = SLOTS.take();
        let found = self.nodes().find(nodes, &self.when, &mut slots);
        let result = found.map_err(ReadError::Unknown).and_then(|()| rest(&slots));
        slots.clear();
        slots.shrink_to(KEPT_SLOTS);
        SLOTS.set(slots);
        result
    }
}
