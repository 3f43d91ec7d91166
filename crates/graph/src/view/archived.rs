//! Reads the nodes of a table of string ids, of which some are in slots and the others in the
//! [archive](crate::archive).

use shoal_types::names::PADDING;

use super::View;
use crate::machine::LaterRow;
use crate::{Damage, Epoch, Handle, NodeId, ReadError, Time};

impl View {
    /// As [`View::locate_each`], at an epoch that may be earlier than this view's.
    pub(super) fn locate_with_archive(
        &self,
        epoch: Epoch,
        ids: &[NodeId],
        mut each: impl FnMut(Option<(Handle, Time)>),
    ) -> Result<(), Damage> {
        let mut in_memory = Vec::with_capacity(ids.len());
        self.locate_in_memory(epoch, ids, |found| in_memory.push(found));
        let erased = &self.times().erased;
        in_memory.iter_mut().for_each(|it| *it = it.filter(|it| !erased.had(it.0, epoch)));
        let missing = ids.iter().zip(&in_memory).filter(|(_, found)| found.is_none());
        let archived = self.state.archive.handles(missing.map(|(&id, _)| id), epoch, erased)?;
        for (id, found) in ids.iter().zip(in_memory) {
            each(found.or_else(|| Some((*archived.get(id)?, Time::MAX))));
        }
        Ok(())
    }

    /// Calls `each` with the id and the row of every node, in order.
    pub(super) fn rows_with_archive(
        &self,
        nodes: &[Handle],
        each: &mut dyn FnMut(NodeId, &[u8], LaterRow),
    ) -> Result<(), ReadError> {
        self.refuse_erased(nodes)?;
        let schema = &self.state.schema;
        let archived_row = |node: Handle| {
            let row = schema.owners().place(node).1;
            (row >= self.when.rows && self.nodes().handle_of_row(row) == node).then_some(row)
        };
        let rows = nodes.iter().filter_map(|&node| archived_row(node));
        let names = self.state.archive.names(rows, self.when.epoch)?;
        let name_of = |node| names.get(&archived_row(node)?);

        let (places, others): (Vec<usize>, Vec<Handle>) =
            nodes.iter().copied().enumerate().filter(|&(_, node)| name_of(node).is_none()).unzip();
        let (mut others, mut row) = (self.rows(&others), Vec::new());
        for (place, &node) in nodes.iter().enumerate() {
            match name_of(node) {
                Some((id, name)) => {
                    row.clone_from(name);
                    row.resize(schema.row_bytes(), PADDING);
                    each(*id, &row, LaterRow::default());
                }
                None if self.group.is_none() => {
                    let found = self.with_slots(&[node], |slots| {
                        each(self.nodes().slots.id(slots[0]), &[], LaterRow::default());
                        Ok(())
                    });
                    found.map_err(|error| error.after(place))?
                }
                None => others.for_each_in_slots(1, &mut *each).map_err(|error| match error {
                    ReadError::Unknown(at) => ReadError::Unknown(places[at]),
                    other => other,
                })?,
            }
        }
        Ok(())
    }

    /// The archive's share of [`View::scan`].
    pub(super) fn scan_archive(
        &self,
        from: u64,
        limit: usize,
        nodes: &mut Vec<Handle>,
    ) -> Result<(), Damage> {
        let (first, archive) = (u64::from(self.nodes().slot_count), &self.state.archive);
        let rows = from.max(first)..from.saturating_add(limit as u64).min(first + archive.nodes);
        let names = archive.names(rows.clone(), self.when.epoch)?;
        let existing = rows.filter(|row| names.contains_key(row));
        nodes.extend(existing.map(|row| self.nodes().handle_of_row(row)));
        Ok(())
    }
}
