//! The server's side. The first level is done while the rows are gathered, when the core would otherwise wait for memory.

use shoal_memory::LaterRow;
use shoal_types::NodeId;

use super::blocks::{digits_of, exponent};
use super::{
    BLOCK, Coded, EXPONENT_SHIFT, FEW, LEVELS, Level, QUARTER, SCRATCH, Scratch, Window, room,
};
use crate::packing::Kernel;

/// Fewer values than this would save less than the code's own size.
pub(super) const LEAST_VALUES: usize = 8 * BLOCK;
/// The code is picked by this many values, and is used if they would take at most so many bits.
const SAMPLES: usize = 256;
const WORTHWHILE_BITS: usize = 7 * SAMPLES + SAMPLES / 8;
/// Those are among this many at the start. After them, the second number are coded at a time.
const STAGED_VALUES: (usize, usize) = (16 * BLOCK, 4 * BLOCK);

/// Takes a chunk's rows one by one.
pub struct Coder<'a> {
    kernel: Kernel,
    out: &'a mut Vec<u8>,
    count: usize,
    row_bytes: usize,
    form: Form,
    /// The ids that are not in `out` yet.
    ids: &'a mut Vec<NodeId>,
    /// The same for the first `staged` of these values. They go there once they are as many as are `due`.
    stage: &'a mut [u8],
    staged: usize,
    due: usize,
    /// The first level's escapes are the first `escaped` of these.
    escapes: &'a mut [u8],
    escaped: usize,
}

enum Form {
    Undecided,
    Plain,
    /// The levels, and the digits of the first.
    Coded([Level; LEVELS], [u8; 16]),
}

/// Appends a body of `count` rows, which `gather` must all push. It is a plain one unless the code makes it shorter.
pub fn put_rows<E>(
    out: &mut Vec<u8>,
    (count, row_bytes): (usize, usize),
    gather: impl FnOnce(&mut Coder) -> Result<(), E>,
) -> Result<(), E> {
    put_with(Kernel::best(), out, (count, row_bytes), gather)
}

pub(super) fn put_with<E>(
    kernel: Kernel,
    out: &mut Vec<u8>,
    (count, row_bytes): (usize, usize),
    gather: impl FnOnce(&mut Coder) -> Result<(), E>,
) -> Result<(), E> {
    SCRATCH.with_borrow_mut(|Scratch { values, escapes, rows, ids }| {
        let (start, all, due) = (out.len(), count * row_bytes, STAGED_VALUES.0);
        let (stage, escapes) = (room(rows, due + row_bytes), room(escapes, all));
        let (form, staged, escaped) = (Form::Undecided, 0, 0);
        ids.clear();
        let mut coder = Coder {
            kernel,
            out,
            count,
            row_bytes,
            form,
            ids,
            stage,
            staged,
            due,
            escapes,
            escaped,
        };
        gather(&mut coder)?;
        // A level is done only while its values and those of the levels between are fewer than all.
        coder.finish(start, room(values, all + LEVELS * size_of::<Window>()));
        Ok(())
    })
}

impl Coder<'_> {
    /// Takes the next node, and fetches a `later` row meanwhile.
    #[inline(always)]
    pub fn push(&mut self, id: NodeId, row: &[u8], later: LaterRow) {
        self.ids.push(id);
        let (lines, rest) = row.as_chunks::<QUARTER>();
        let (room, room_of_rest) = self.stage[self.staged..][..row.len()].as_chunks_mut();
        for (line, room) in lines.iter().zip(room) {
            later.fetch(&line[0]);
            *room = *line;
        }
        if let Some(first) = rest.first() {
            later.fetch(first);
            room_of_rest.copy_from_slice(rest);
        }
        self.staged += row.len();
        if self.staged >= self.due {
            self.drain();
        }
    }

    /// Appends what is staged, but for a part of a block.
    fn drain(&mut self) {
        let Self { kernel, out, ids, stage, escapes, .. } = self;
        let values = &stage[..self.staged];
        if let Form::Undecided = self.form {
            self.due = STAGED_VALUES.1;
            self.form = pick_levels(values).map_or(Form::Plain, |levels| {
                out.resize(out.len() + self.count * size_of::<NodeId>(), 0);
                out.extend_from_slice(levels.as_flattened());
                Form::Coded(levels, digits_of(levels[0]))
            });
        }
        let Form::Coded(_, digits) = &self.form else {
            put_plain(out, ids, (values, self.row_bytes));
            self.staged = 0;
            return ids.clear();
        };
        let (blocks, beyond) = values.as_chunks();
        self.escaped += kernel.split::<true>(digits, blocks, &mut escapes[self.escaped..], out);
        let beyond = self.staged - beyond.len()..self.staged;
        self.staged = beyond.len();
        if !beyond.is_empty() {
            stage.copy_within(beyond, 0);
        }
    }

    /// Completes the body that begins at `start`.
    fn finish(mut self, start: usize, spare: &mut [u8]) {
        self.drain();
        let Self { kernel, out, count, row_bytes, ids, stage, staged, escapes, escaped, .. } = self;
        let Form::Coded(levels, _) = self.form else { return };
        assert_eq!(ids.len(), count);
        let rooms = out[start..].as_chunks_mut().0.iter_mut();
        rooms.zip(&*ids).for_each(|(room, id)| *room = id.0.to_le_bytes());
        let (all, end) = (count * row_bytes, out.len());
        out.extend_from_slice(&stage[..staged]);
        let limit = start + size_of_val(&ids[..]) + all;
        if put_further(kernel, (&levels[1..], limit), (escapes, escaped), spare, out).is_none() {
            // The first rows were not like the others.
            let blocks = &out[end - all / BLOCK * size_of::<Coded>()..end];
            kernel
                .join::<true>(levels[0], blocks, &mut &*escapes, spare)
                .expect("they were just split");
            spare[all - staged..all].copy_from_slice(&stage[..staged]);
            out.truncate(start);
            put_plain(out, ids, (&spare[..all], row_bytes));
        }
    }
}

fn put_plain(out: &mut Vec<u8>, ids: &[NodeId], (rows, row_bytes): (&[u8], usize)) {
    for (id, row) in ids.iter().zip(rows.chunks_exact(row_bytes)) {
        out.extend_from_slice(&id.0.to_le_bytes());
        out.extend_from_slice(row);
    }
}

/// The levels that suit these values, unless they would save too little.
fn pick_levels(values: &[u8]) -> Option<[Level; LEVELS]> {
    if values.len() < LEAST_VALUES {
        return None;
    }
    // The steps are of the golden ratio, so that they meet all columns alike.
    let mut counts = [0_u16; 16];
    for step in (0..SAMPLES as u32).map(|at| at.wrapping_mul(0x9e37_79b9)) {
        let at = (u64::from(step) * values.len() as u64) >> u32::BITS;
        counts[exponent(values[at as usize])] += 1;
    }
    let keys: [u16; 16] = std::array::from_fn(|at| counts[at] << 4 | (15 - at as u16));
    let (mut ranked, mut bits) = ([[0; 3]; LEVELS + 1], 0);
    for (exponent, key) in (0..).zip(keys) {
        let rank = usize::from(keys.iter().map(|&it| u16::from(it > key)).sum::<u16>());
        ranked.as_flattened_mut()[rank] = exponent;
        bits += usize::from(key >> 4) * (6 + rank / 3 * 2);
    }
    ranked.first_chunk().copied().filter(|_| bits <= WORTHWHILE_BITS)
}

/// Appends the `levels` after the first, given its `count` escapes, which stay as they are. Gives up before `out` reaches the `limit`.
fn put_further(
    kernel: Kernel,
    (levels, limit): (&[Level], usize),
    (escapes, mut count): (&mut [u8], usize),
    spare: &mut [u8],
    out: &mut Vec<u8>,
) -> Option<()> {
    let (mut values, mut free, mut levels) = (escapes, spare, levels.iter());
    loop {
        let level = levels.next().filter(|_| count > FEW);
        let bytes = level.map_or(count, |_| count.div_ceil(BLOCK) * QUARTER);
        (out.len() + size_of::<u32>() + bytes < limit).then_some(())?;
        out.extend((count as u32).to_le_bytes());
        let Some(&level) = level else {
            out.extend_from_slice(&values[..count]);
            return Some(());
        };
        values[count..][..BLOCK].fill(level[0] << EXPONENT_SHIFT);
        let blocks = &values.as_chunks().0[..count.div_ceil(BLOCK)];
        count = kernel.split::<false>(&digits_of(level), blocks, free, out);
        (values, free) = free.split_at_mut(count + size_of::<Window>() - count % QUARTER);
    }
}
