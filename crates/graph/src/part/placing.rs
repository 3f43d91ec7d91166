//! Gives a committed part the handles that the catalog chose for its write's new nodes.

use shoal_types::Settlement;

use super::{NodesPart, Part, RowTraits, RowsPart};
use crate::{Group, Handle, PartitionId, Schema};

impl Part {
    /// Until the commit, the write's new nodes have placeholders for handles. This replaces those by
    /// the handles that the catalog chose, which `settlements` give for each type. A node that turned out to
    /// exist already is not created again.
    pub fn place(&mut self, settlements: &[Settlement], partition: PartitionId, schema: &Schema) {
        if settlements.iter().all(Settlement::is_empty) {
            return;
        }
        let (owners, may_recreate) =
            (schema.owners(), self.dating.is_some_and(|it| it.reached.is_some()));
        let of =
            |table| Settlement::of(settlements, schema.type_of(table).map_or(table, |it| it.table));
        let settle = |by: &Settlement, node: &mut Handle| *node = by.handle(*node, owners);
        for (table, nodes) in self.nodes.iter_mut() {
            let own = of(table);
            nodes.leave_out(partition, |node| own.existed(node, owners));
            nodes.named.iter_mut().for_each(|(_, node)| settle(own, node));
            nodes.all_sources().for_each(|(node, _)| settle(own, node));
        }
        for (table, rows) in self.rows.iter_mut() {
            let (own, width) = (of(table), schema.group_of(table).map_or(0, Group::row_bytes));
            rows.change_first_rows(width, may_recreate, |node| own.existed(node, owners));
            rows.nodes.iter_mut().for_each(|node| settle(own, node));
        }
        for (table, lists) in self.lists.iter_mut() {
            let (target, source) =
                (of(table), of(schema.relation_of(table).map_or(table, |it| it.source)));
            let removed = lists.removals.iter_mut().flat_map(|it| &mut it.handles);
            for (list, neighbor) in lists.entries.iter_mut().chain(removed) {
                settle(target, list);
                settle(source, neighbor);
            }
        }
    }
}

impl NodesPart {
    /// Leaves out the new nodes that `existed`.
    fn leave_out(&mut self, partition: PartitionId, existed: impl Fn(Handle) -> bool) {
        let if_new = self.active_if_new.drain(..).filter(|it| !existed(it.0));
        let active = if_new.chain(self.active_if_existing.drain(..).filter(|it| existed(it.0)));
        self.active_ids.extend(active.map(|(_, id, time)| (id, time)));
        let mut places = 0..;
        self.created
            .retain(|_| places.next().is_some_and(|it| !existed(Handle::unborn(partition, it))));
        self.named.retain(|&(_, node)| !existed(node));
    }
}

impl RowsPart {
    /// Does what `if_existing` says for the new nodes that `existed`. With `may_recreate` it keeps the writer's rows,
    /// since a faster feed may have created their nodes for a later time.
    fn change_first_rows(
        &mut self,
        width: usize,
        may_recreate: bool,
        existed: impl Fn(Handle) -> bool,
    ) {
        let changes = std::mem::take(&mut self.if_existing).into_iter();
        let mut changes = changes.filter(|it| existed(it.0)).peekable();
        if changes.peek().is_none() {
            return;
        }
        let Self { nodes, rows, row_times, given_row_times, traits, unless_created_at, .. } =
            std::mem::take(self);
        for (at, node) in nodes.into_iter().enumerate() {
            let is_kept = may_recreate
                && traits.get(at).is_some_and(|it| !it.contains(RowTraits::ONLY_IF_FIRST));
            let time = match changes.next_if(|change| change.0 == node) {
                Some((_, None)) if is_kept => row_times.get(at).copied(),
                Some((_, None)) => continue,
                Some((_, time)) => time,
                None => row_times.get(at).copied(),
            };
            self.nodes.push(node);
            self.row_times.extend(time);
            self.given_row_times.extend(given_row_times.get(at));
            self.traits.extend(traits.get(at));
            self.unless_created_at.extend(unless_created_at.get(at));
            // A part that does not fit the schema is left for the replica to refuse.
            self.rows.extend_from_slice(rows.get(at * width..(at + 1) * width).unwrap_or_default());
        }
    }
}
