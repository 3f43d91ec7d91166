//! The times, attributes and ids of sampled edges. A reply comes in chunks, and these end the body of
//! each chunk.
//!
//! They are three columns, one after another, with the edges in the order of their neighbors. A column
//! that the graph does not have takes no room.
//!
//! A draw's times may be *short*, if the call allows that and it takes fewer bytes. The column is then the least time,
//! and for each edge its distance from that, in as few bytes as the greatest needs. Its length tells which form it has.

use shoal_types::{Schema, Time};
use zerocopy::IntoBytes;

use crate::frames::Malformed;

const TIME_BYTES: usize = size_of::<Time>();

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

/// Appends a draw's column of times, short if that is smaller.
pub fn put_short_times(out: &mut Vec<u8>, times: &[Time]) {
    let (least, most) = (times.iter())
        .fold((Time::MAX, Time::MIN), |(least, most), &it| (least.min(it), most.max(it)));
    let width = (most.abs_diff(least) | 1).ilog2() as usize / 8 + 1;
    if TIME_BYTES + width * times.len() >= size_of_val(times) {
        return out.extend_from_slice(times.as_bytes());
    }
    out.extend(least.to_le_bytes());
    // Each store reaches into the places of later times.
    let (start, length) = (out.len(), width * times.len());
    out.resize(start + length + TIME_BYTES, 0);
    let room = &mut out[start..];
    for (at, time) in (0..).step_by(width).zip(times) {
        room[at..][..TIME_BYTES].copy_from_slice(&time.wrapping_sub(least).to_le_bytes());
    }
    out.truncate(start + length);
}

/// Appends the values of a draw's `edges` to the three `columns`, with whole times. `rest` is what follows the neighbors.
pub fn take_drawn(
    rest: &[u8],
    edges: usize,
    schema: &Schema,
    columns: &mut [Vec<u8>; 3],
) -> Result<(), Malformed> {
    let [whole, attrs, ids] = widths(schema).map(|width| width * edges);
    let length = rest.len().checked_sub(attrs + ids).ok_or(Malformed("edge data too short"))?;
    let (times, (attrs, ids)) = (&rest[..length], rest[length..].split_at(attrs));
    match length.checked_sub(whole) {
        Some(start) => columns[0].extend_from_slice(&times[start..]),
        None => take_short_times(times, edges, &mut columns[0])?,
    }
    columns[1].extend_from_slice(attrs);
    columns[2].extend_from_slice(ids);
    Ok(())
}

/// Appends the times of at least one edge, given a column that is shorter than they are.
fn take_short_times(column: &[u8], edges: usize, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let (least, width) = (column.split_first_chunk())
        .filter(|(_, rest)| !rest.is_empty() && rest.len().is_multiple_of(edges))
        .map(|(least, rest)| (Time::from_le_bytes(*least), rest.len() / edges))
        .ok_or(Malformed("a column of times of an impossible length"))?;
    let widen =
        [widen::<1>, widen::<2>, widen::<3>, widen::<4>, widen::<5>, widen::<6>, widen::<7>];
    widen[width - 1](least, &column[TIME_BYTES..], out);
    Ok(())
}

/// Appends the times that lie at these `distances` from the `least`.
fn widen<const WIDTH: usize>(least: Time, distances: &[u8], out: &mut Vec<u8>) {
    let mut times = [0; 256];
    for distances in distances.as_chunks::<WIDTH>().0.chunks(times.len()) {
        for (time, distance) in times.iter_mut().zip(distances) {
            let mut word = [0; TIME_BYTES];
            word[..WIDTH].copy_from_slice(distance);
            *time = least.wrapping_add(Time::from_le_bytes(word));
        }
        out.extend_from_slice(times[..distances.len()].as_bytes());
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use shoal_types::{Dtype, GraphId, Timed};

    use super::*;

    fn schema() -> Schema {
        Schema { timed: Some(Timed::default()), ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) }
    }

    proptest! {
        #[test]
        fn times_of_any_range_come_back_in_both_forms(
            distances in vec(any::<Time>(), 0..20),
            (middle, shift) in (any::<Time>(), 0..64),
        ) {
            let times = Vec::from_iter(distances.iter().map(|it| middle.saturating_add(it >> shift)));
            let mut short = Vec::new();
            put_short_times(&mut short, &times);
            prop_assert!(short.len() <= size_of_val(&times[..]));
            for column in [&short, times.as_bytes()] {
                let mut columns = [vec![7], Vec::new(), Vec::new()];
                take_drawn(column, times.len(), &schema(), &mut columns)?;
                prop_assert_eq!(&columns[0][1..], times.as_bytes());
            }
        }
    }

    #[test]
    fn a_month_of_milliseconds_takes_four_bytes_and_a_cut_column_is_refused() {
        let (times, mut short) = (Vec::from_iter((0..30).map(|day| day * 86_400_000)), Vec::new());
        put_short_times(&mut short, &times);
        assert_eq!(short.len(), 8 + 4 * 30);
        for length in [0, 7, 8, 9, short.len() - 1] {
            assert!(take_drawn(&short[..length], 30, &schema(), &mut Default::default()).is_err());
        }
    }
}
