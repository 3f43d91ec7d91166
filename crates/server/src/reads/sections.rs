//! The sections of a call: which table each is about, and which of a piece's nodes it has.

use std::mem::discriminant;
use std::ops::Range;

use shoal_graph::View;
use shoal_protocol::frames::{Malformed, take_array};
use shoal_protocol::reads::{Read, Refusal, Work};
use shoal_types::{Schema, TableId};

/// The most sections in a call.
const MAX_SECTIONS: usize = 4 * Schema::MAX_TABLES;

pub struct Section {
    table: TableId,
    /// The schema as its table sees it.
    pub schema: Schema,
    pub work: Work,
    /// Where its nodes are in the present piece.
    pub nodes: Range<usize>,
}

/// Refuses sections that no correct client sends.
pub fn check(read: &Read) -> Result<(), Malformed> {
    let has_rows = matches!(read.work, Work::Rows | Work::RowsInPlace);
    let fits = |&(table, work): &(TableId, Work)| {
        discriminant(&work) == discriminant(&read.work)
            && !(has_rows && table != read.sections[0].0)
    };
    let are_sound = read.sections.len() <= MAX_SECTIONS && read.sections.iter().all(fits);
    are_sound.then_some(()).ok_or(Malformed("sections that do not go together"))
}

/// A call's sections, of which there is at least one. This server may not have heard yet of a new group.
pub fn of(read: &Read, schema: &Schema) -> Result<Vec<Section>, Refusal> {
    let section = |&(table, work): &(TableId, Work)| {
        let schema = schema.only(table).ok_or(Refusal::Behind)?;
        Ok(Section { table, schema, work, nodes: 0..0 })
    };
    if read.sections.is_empty() {
        let table = match read.work {
            Work::Draw { .. } | Work::Lists { .. } | Work::Degrees => schema.relation().table,
            Work::Rows | Work::RowsInPlace | Work::RowStarts | Work::Versions { .. } => {
                schema.group().table
            }
            _ => schema.node_type().table,
        };
        return Ok(vec![section(&(table, read.work))?]);
    }
    read.sections.iter().map(section).collect()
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
