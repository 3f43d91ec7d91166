//! The sections of a call: which table each is about, and which of a piece's nodes it has.

use std::mem::discriminant;
use std::ops::Range;
use std::sync::Arc;

use shoal_graph::View;
use shoal_memory::Destination;
use shoal_protocol::frames::{Malformed, take_array};
use shoal_protocol::reads::{Read, Refusal, Work};
use shoal_types::{Dtype, Schema, TableId};

/// The most sections in a call.
const MAX_SECTIONS: usize = 4 * Schema::MAX_TABLES;

pub struct Section {
    pub table: TableId,
    /// The schema as its table sees it.
    pub schema: Schema,
    pub work: Work,
    /// Where its nodes are in the present piece.
    pub nodes: Range<usize>,
    /// The type that the client wants its rows in, and their width in that type, which is 0 if it wants none.
    pub dtype: Dtype,
    pub row_bytes: usize,
    /// Which of the call's usual rows its rows are packed by.
    pub usual: Option<usize>,
    /// The client's array, if the rows are to go straight there.
    pub array: Option<Arc<Destination>>,
}

/// Refuses sections that no correct client sends.
pub fn check(read: &Read) -> Result<(), Malformed> {
    let fits = |&(_, work): &(TableId, Work)| {
        discriminant(&work) == discriminant(&read.work)
            || matches!(
                (read.work, work),
                (Work::Rows, Work::Ids) | (Work::RowsInPlace, Work::Rows | Work::Ids)
            )
    };
    let are_sound = read.sections.len().max(read.usual_rows.len()) <= MAX_SECTIONS
        && read.sections.iter().all(fits);
    are_sound.then_some(()).ok_or(Malformed("sections that do not go together"))
}

/// A call's sections, of which there is at least one. This server may not have heard yet of a new group.
pub fn of(read: &Read, schema: &Schema) -> Result<Vec<Section>, Refusal> {
    let section = |(at, &(table, work)): (u32, &(TableId, Work))| {
        let schema = schema.only(table).ok_or(Refusal::Behind)?;
        let dtype = read.dtype.map_or(schema.dtype(), |wanted| schema.dtype().read_as(wanted));
        let has_rows = matches!(work, Work::Rows | Work::RowsInPlace);
        let row_bytes = if has_rows { schema.row_bytes_as(read.dtype) } else { 0 };
        let usual = read.usual_rows.iter().position(|it| it.0 == at && work == Work::Rows);
        Ok(Section { table, schema, work, nodes: 0..0, dtype, row_bytes, usual, array: None })
    };
    if read.sections.is_empty() {
        let table = match read.work {
            Work::Draw { .. } | Work::Lists { .. } | Work::Degrees | Work::Removals { .. } => {
                schema.relation().table
            }
            Work::Rows
            | Work::RowsInPlace
            | Work::RowStarts
            | Work::Versions { .. }
            | Work::LastWrites { .. } => schema.group().table,
            _ => schema.node_type().table,
        };
        return Ok(vec![section((0, &(table, read.work)))?]);
    }
    (0..).zip(&read.sections).map(section).collect()
}

/// Gives the client's `arrays` to the sections whose rows go there, and checks the widths of the usual rows.
pub fn equip(
    sections: &mut [Section],
    read: &Read,
    arrays: Vec<Arc<Destination>>,
) -> Result<(), Malformed> {
    let in_place = sections.iter_mut().filter(|it| it.work == Work::RowsInPlace);
    in_place.zip(arrays).for_each(|(section, array)| section.array = Some(array));
    let fits = |it: &Section| it.usual.is_none_or(|at| read.usual_rows[at].1.len() == it.row_bytes);
    sections.iter().all(fits).then_some(()).ok_or(Malformed("a usual row of another width"))
}

/// The widest of the rows that the client wants.
pub fn widest(sections: &[Section]) -> usize {
    sections.iter().map(|it| it.row_bytes).max().unwrap_or(0)
}

/// Divides the next piece of a request's `body`, which has this many nodes, among the sections.
pub fn divide(sections: &mut [Section], count: usize, body: &mut &[u8]) -> Result<(), Malformed> {
    if let [only] = sections {
        only.nodes = 0..count;
        return Ok(());
    }
    let (counts, mut end) = (take_array(body, sections.len())?, 0);
    for (section, count) in sections.iter_mut().zip(counts) {
        section.nodes = end..end + u32::from_le_bytes(*count) as usize;
        end = section.nodes.end;
    }
    (end == count).then_some(()).ok_or(Malformed("sections that do not make up their piece"))
}

impl Section {
    /// Whether its array has all of its nodes' places, given those of the whole piece.
    pub fn has_places(&self, places: &[u32]) -> bool {
        let rows = self.array.as_ref().map_or(0, |array| array.matrix(self.row_bytes).rows());
        let last = || places[self.nodes.clone()].iter().copied().max();
        self.work != Work::RowsInPlace || last().is_none_or(|place| (place as usize) < rows)
    }

    /// The view of its table, given any view of the partition.
    pub fn view(&self, any: &View) -> Result<View, Refusal> {
        view_of(any, self.table, &self.schema)
    }
}

/// The view of a table, given any view of the partition. `schema` has the table's name.
pub fn view_of(any: &View, table: TableId, schema: &Schema) -> Result<View, Refusal> {
    let name = || schema.group_of(table).map(|group| group.name.clone()).unwrap_or_default();
    any.of(table).map_err(|_| Refusal::Expired)?.ok_or_else(|| Refusal::NoFeatures(name()))
}
