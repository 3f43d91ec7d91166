//! The client's side, which refuses whatever does not add up.

use super::{
    BLOCK, Coded, FEW, LEVELS, Level, QUARTER, SCRATCH, Scratch, WRONG_COUNT, Window, room,
};
use crate::frames::{Malformed, take_array};
use crate::packing::{Kernel, MAX_ROW_BYTES};

/// This many blocks are decoded at a time, which stay in the first cache of a core.
const BLOCKS_AT_A_TIME: usize = 16;

/// Passes the `count` rows of a body that is not a plain one to `take`, a few at a time: their ids, and their rows end to end.
pub fn take_rows(
    body: &[u8],
    (count, row_bytes): (usize, usize),
    take: impl FnMut(&[[u8; 8]], &[u8]),
) -> Result<(), Malformed> {
    take_with(Kernel::best(), body, (count, row_bytes), take)
}

pub(super) fn take_with(
    kernel: Kernel,
    mut body: &[u8],
    (count, row_bytes): (usize, usize),
    mut take: impl FnMut(&[[u8; 8]], &[u8]),
) -> Result<(), Malformed> {
    if !(1..=MAX_ROW_BYTES).contains(&row_bytes) {
        return Err(Malformed("rows of another width"));
    }
    let mut ids = take_array(&mut body, count)?;
    let (levels, all) = (take_array::<3>(&mut body, LEVELS)?, count * row_bytes);
    let blocks = take_array::<{ size_of::<Coded>() }>(&mut body, all / BLOCK)?;
    let beyond = take_array::<1>(&mut body, all % BLOCK)?.as_flattened();
    SCRATCH.with_borrow_mut(|Scratch { values, escapes, rows, .. }| {
        let (values, spare) = (room(values, all), room(escapes, all));
        let escaped = take_level(kernel, (&levels[1..], all), body, values, spare)?;
        let mut escapes = &values[..escaped + size_of::<Window>()];
        let rows = room(rows, BLOCKS_AT_A_TIME * BLOCK + row_bytes);
        // `filled` bytes at the start of `rows` have yet to be passed on.
        let (mut filled, mut stretches) = (0, blocks.chunks(BLOCKS_AT_A_TIME));
        while !ids.is_empty() {
            if let Some(blocks) = stretches.next() {
                let coded = blocks.as_flattened();
                kernel.join::<true>(levels[0], coded, &mut escapes, &mut rows[filled..])?;
                filled += blocks.len() * BLOCK;
            } else {
                rows[filled..][..beyond.len()].copy_from_slice(beyond);
                filled += beyond.len();
            }
            let (whole, done) = (filled / row_bytes, filled - filled % row_bytes);
            take(ids.split_off(..whole).expect("each row has an id"), &rows[..done]);
            rows.copy_within(done..filled, 0);
            filled -= done;
        }
        all_taken(escapes)
    })
}

/// Puts the `values` that reach the first of these `levels`, and says how many there are, which may be at `most` so many.
fn take_level(
    kernel: Kernel,
    (levels, most): (&[Level], usize),
    mut body: &[u8],
    values: &mut [u8],
    spare: &mut [u8],
) -> Result<usize, Malformed> {
    let count = u32::from_le_bytes(take_array(&mut body, 1)?[0]) as usize;
    match levels.split_first().filter(|_| count > FEW) {
        _ if count > most => return Err(WRONG_COUNT),
        Some((&level, further)) => {
            let digits = take_array::<QUARTER>(&mut body, count.div_ceil(BLOCK))?.as_flattened();
            let escaped = take_level(kernel, (further, count), body, spare, values)?;
            let mut escapes = &spare[..escaped + size_of::<Window>()];
            kernel.join::<false>(level, digits, &mut escapes, values)?;
            all_taken(escapes)?;
        }
        None if body.len() == count => values[..count].copy_from_slice(body),
        None => return Err(WRONG_COUNT),
    }
    Ok(count)
}

fn all_taken(escapes: &[u8]) -> Result<(), Malformed> {
    (escapes.len() == size_of::<Window>()).then_some(()).ok_or(WRONG_COUNT)
}
