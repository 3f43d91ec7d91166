//! Keeps [erased](crate::erased) nodes out of what a view shows.
//!
//! A view heeds every erasure that its replica has applied, whichever epoch it is of.

use super::View;
use super::tracing::mirror_of;
use crate::{Damage, EdgeData, Epoch, Handle, NodeId, ReadError, TableId, Time};

impl View {
    /// The last epoch that its replica had applied.
    pub fn applied(&self) -> Epoch {
        self.state.applied
    }

    /// Appends every handle that each of these ids has had and that is not erased, as far as those are remembered.
    pub fn lives(&self, ids: &[NodeId], lives: &mut Vec<(NodeId, Handle)>) -> Result<(), Damage> {
        let (erased, epoch) = (&self.times().erased, self.when.epoch);
        let archived = self.state.archive.handles(ids.iter().copied(), epoch, erased)?;
        for &id in ids {
            let all =
                self.nodes().directory.handles_of(id, epoch).chain(archived.get(&id).copied());
            lives.extend(all.filter(|&it| !erased.has(it)).map(|it| (id, it)));
        }
        Ok(())
    }

    /// Those of some nodes of a type that are in this partition and *ageless*: none of their edges in a relation without times
    /// was known before they were created. So a read that draws such an edge need not ask when that was, and once the node is
    /// erased its entries need not say which node it was. `are_dated` says that every written edge has a date.
    pub fn ageless(
        &self,
        (table, nodes): (TableId, &[Handle]),
        are_dated: bool,
    ) -> Result<Vec<Handle>, ReadError> {
        let (state, mut ageless) = (&self.state, Vec::new());
        let Some(of_type) = state.schema.type_index(table) else { return Ok(ageless) };
        let when = state.nodes[of_type].when(state.applied, &state.schema);
        let own = Self { when, of_type, ..Self::for_erasing(state.clone()) };
        let relations =
            state.schema.relations.iter().filter(|it| it.is_untimed && it.source == table);
        // The nodes' own lists have the same edges, unless the relation is directed and has no reverse.
        let mirrors =
            Vec::from_iter(relations.map(|it| state.lists_index(mirror_of(it, &state.schema)?)));
        for (node, slot) in nodes.iter().filter_map(|&it| Some((it, own.living_slot(it)?))) {
            let (created, mut earlier) = (own.created_at(slot), 0);
            for mirror in mirrors.iter().filter(|_| created > Time::MIN) {
                earlier += match *mirror {
                    Some(at) => {
                        let view = Self::for_removing(state.clone(), at);
                        view.count_known(&state.lists[at], &[(slot, Time::MIN..created)])?[0]
                    }
                    None => u64::from(!(are_dated && own.nodes().written_row(node).is_some())),
                };
            }
            ageless.extend((earlier == 0).then_some(node));
        }
        Ok(ageless)
    }

    /// As [`View::created`], if any of the nodes is erased and ageless. Such a node stands for all others of that kind.
    pub(super) fn created_unless_ageless(
        &self,
        nodes: &[Handle],
        times: &mut Vec<Time>,
    ) -> Option<Result<(), ReadError>> {
        let is_ageless = |&node: &Handle| self.times().erased.is_ageless(node);
        (!self.times().erased.own().is_empty() && nodes.iter().any(is_ageless)).then(|| {
            let mut first = 0;
            for run in nodes.chunk_by(|a, b| is_ageless(a) == is_ageless(b)) {
                match is_ageless(&run[0]) {
                    true => times.extend(run.iter().map(|_| Time::MIN)),
                    false => self.created(run, times).map_err(|it| it.after(first))?,
                }
                first += run.len();
            }
            Ok(())
        })
    }

    /// The first epoch after this one that erased an id of the view's type.
    pub fn erasure_after(&self, id: NodeId, epoch: Epoch) -> Option<Epoch> {
        self.times().erased.first_of_id(id, Epoch(epoch.0.saturating_add(1)))
    }

    /// Whether an id has ever been erased, in any type.
    pub fn has_erased_id(&self, id: NodeId) -> bool {
        self.state.times.iter().any(|it| it.erased.has_id(id, Epoch(0)..=self.state.applied))
    }

    /// What a look-up at an epoch gives for a node. One that was erased later is a blank.
    #[inline(always)]
    pub(super) fn shown(&self, node: Handle, epoch: Epoch) -> Option<Handle> {
        let erased = &self.times().erased;
        erased.epoch_of(node).map_or(Some(node), |it| (it > epoch).then(|| erased.blank()))
    }

    #[inline(always)]
    pub(super) fn refuse_erased(&self, nodes: &[Handle]) -> Result<(), ReadError> {
        let erased = &self.times().erased;
        match erased.own().is_empty() || self.has_erased || !nodes.iter().any(|&it| erased.has(it))
        {
            true => Ok(()),
            false => Err(ReadError::Erased),
        }
    }

    pub(super) fn blank_nodes(&self, nodes: &mut [Handle]) {
        let erased = &self.times().erased;
        nodes.iter_mut().filter(|it| erased.has(**it)).for_each(|it| *it = erased.blank());
    }

    /// Blanks the erased ones among the entries that a read has appended, from the `first` on.
    pub(super) fn blank_entries(
        &self,
        first: usize,
        neighbors: &mut [Handle],
        mut edges: Option<&mut EdgeData>,
    ) {
        let Some(relation) = self.lists().map(|it| it.schema.relation()) else { return };
        let Some(source) = self.state.nodes.iter().position(|it| it.of_type == relation.source)
        else {
            return;
        };
        let (erased, entries) = (&self.state.times[source].erased, neighbors.len());
        // From an erasure's epoch on, holes hide its entries.
        if self.has_erased
            || erased.is_empty()
            || (erased.last <= self.when.epoch && !self.has_removed)
        {
            return;
        }
        for (at, neighbor) in
            neighbors.iter_mut().enumerate().skip(first).filter(|it| erased.has(*it.1))
        {
            *neighbor = erased.blank().standing_for(if relation.is_untimed {
                *neighbor
            } else {
                Handle(0)
            });
            edges.iter_mut().for_each(|edges| edges.blank(at, entries));
        }
    }
}
