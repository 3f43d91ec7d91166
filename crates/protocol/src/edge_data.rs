//! The times, attributes and ids of sampled edges. A reply comes in chunks, and these end the body of
//! each chunk.
//!
//! They are three columns, one after another, with the edges in the order of their neighbors. A column
//! that the graph does not have takes no room.

use shoal_types::Schema;

use crate::frames::Malformed;

/// The width of one edge's time, of its attributes, and of its id.
pub fn widths(schema: &Schema) -> [usize; 3] {
    let number = |present: bool| usize::from(present) * size_of::<i64>();
    [number(schema.timed.is_some()), schema.attr_bytes(), number(schema.edge_ids())]
}

/// Splits the three columns off the end of a body that holds `edges` edges.
pub fn take<'a>(body: &'a [u8], edges: usize, schema: &Schema) -> Result<[&'a [u8]; 3], Malformed> {
    let [times, attrs, ids] = widths(schema).map(|width| width * edges);
    let start =
        body.len().checked_sub(times + attrs + ids).ok_or(Malformed("edge data too short"))?;
    let (times, rest) = body[start..].split_at(times);
    let (attrs, ids) = rest.split_at(attrs);
    Ok([times, attrs, ids])
}
