//! Encodes the random seed and the time of each node of a [call](crate::reads).
//!
//! A batch's million nodes have only as many seeds and times as it has subgraphs. So a call may begin with a *table* of
//! those, and then has a u16 for each node, which is the number of its subgraph. Without a table, each piece has a column
//! of seeds and one of times.
//!
//! A piece's nodes mostly come in the order of their subgraphs, so the numbers may be *packed*. Each 128 are then a byte, and
//! either themselves or their steps from the number before, in as many bits as that byte says. Any that are left over stay u16s.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use shoal_types::Time;
use zerocopy::IntoBytes;

use crate::frames::{Malformed, take_array};
use crate::reads::PerNode;

const BLOCK: usize = BitPacker4x::BLOCK_LEN;
/// It is added to a block's first byte if the block has steps.
const STEPS: u8 = 0x80;

/// The random seed and the time of each subgraph, as far as a call has those.
#[derive(Clone, Copy, Default)]
pub struct Table<'a> {
    /// A node is sampled with its subgraph's seed, XORed with that of its section's [`Work::Draw`](crate::reads::Work::Draw).
    pub seeds: Option<&'a [u64]>,
    /// A node is read as of its subgraph's time.
    pub times: Option<&'a [Time]>,
}

impl Table<'_> {
    /// How many subgraphs it has.
    pub fn subgraphs(&self) -> usize {
        self.seeds.map(<[_]>::len).or(self.times.map(<[_]>::len)).unwrap_or(0)
    }

    /// Whether a call for this many nodes can have the table, and is smaller with it.
    pub fn pays_for(&self, nodes: usize) -> bool {
        (1..=(nodes / 2).min(1 << u16::BITS)).contains(&self.subgraphs())
    }

    /// Appends the table.
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.seeds.unwrap_or_default().as_bytes());
        out.extend_from_slice(self.times.unwrap_or_default().as_bytes());
    }

    /// Appends the columns of a piece, in a call that has no table. `sections` has each one's seed and the `numbers` of its nodes.
    pub fn put_columns<'n>(
        &self,
        out: &mut Vec<u8>,
        sections: impl Iterator<Item = (u64, &'n [u32])> + Clone,
    ) {
        for (seeds, (own, numbers)) in self.seeds.into_iter().cycle().zip(sections.clone()) {
            out.extend(numbers.iter().flat_map(|&at| (seeds[at as usize] ^ own).to_le_bytes()));
        }
        for (times, (_, numbers)) in self.times.into_iter().cycle().zip(sections) {
            out.extend(numbers.iter().flat_map(|&at| times[at as usize].to_le_bytes()));
        }
    }
}

/// Appends the column of a piece, in a call that has a table.
pub fn put_numbers(out: &mut Vec<u8>, numbers: &[u32], are_packed: bool) {
    let (blocks, numbers) =
        if are_packed { numbers.as_chunks::<BLOCK>() } else { (&[][..], numbers) };
    let (packer, mut packed, mut last) = (BitPacker4x::new(), [0; size_of::<u32>() * BLOCK], 0);
    for block in blocks {
        let (head, bytes) = match (packer.num_bits_sorted(last, block), packer.num_bits(block)) {
            (steps, whole) if steps < whole => {
                (STEPS + steps, packer.compress_sorted(last, block, &mut packed, steps))
            }
            (_, whole) => (whole, packer.compress(block, &mut packed, whole)),
        };
        out.push(head);
        out.extend_from_slice(&packed[..bytes]);
        last = block[BLOCK - 1];
    }
    let start = out.len();
    out.resize(start + size_of::<u16>() * numbers.len(), 0);
    let room = out[start..].as_chunks_mut().0.iter_mut();
    room.zip(numbers).for_each(|(room, &number)| *room = (number as u16).to_le_bytes());
}

/// Takes `count` packed numbers from the front of `body`, and puts them in `room` as u16s.
fn unpack_numbers(
    body: &mut &[u8],
    count: usize,
    room: &mut Vec<[u8; 2]>,
) -> Result<(), Malformed> {
    let (packer, mut block) = (BitPacker4x::new(), [0; BLOCK]);
    room.clear();
    for _ in 0..count / BLOCK {
        let ([head], last) = (take_array(body, 1)?[0], block[BLOCK - 1]);
        let bits = Some(head & !STEPS).filter(|&it| u32::from(it) <= u16::BITS);
        let bits = bits.ok_or(Malformed("a block of an impossible width"))?;
        let packed = take_array::<{ BLOCK / 8 }>(body, bits.into())?.as_flattened();
        match head & STEPS {
            0 => packer.decompress(packed, &mut block, bits),
            _ => packer.decompress_sorted(last, packed, &mut block, bits),
        };
        room.extend(block.iter().map(|&it| (it as u16).to_le_bytes()));
    }
    take_array(body, count % BLOCK).map(|rest| room.extend_from_slice(rest))
}

/// Reads the columns of one call's pieces.
#[derive(Default)]
pub struct Columns<'a> {
    per_node: PerNode,
    seeds: &'a [[u8; 8]],
    times: &'a [[u8; 8]],
}

impl<'a> Columns<'a> {
    /// Takes the table from the front of a call's `body`, if it has one.
    pub fn new(body: &mut &'a [u8], per_node: PerNode) -> Result<Self, Malformed> {
        let (seeds, times) = take_both(body, per_node, per_node.subgraphs as usize)?;
        Ok(Self { per_node, seeds, times })
    }

    /// Takes the columns of a piece of `count` nodes. Packed numbers are unpacked into `room`.
    pub fn take<'p>(
        &self,
        body: &mut &'a [u8],
        count: usize,
        room: &'p mut Vec<[u8; 2]>,
    ) -> Result<PieceColumns<'p>, Malformed>
    where
        'a: 'p,
    {
        if self.per_node.subgraphs == 0 {
            let (seeds, times) = take_both(body, self.per_node, count)?;
            return Ok(PieceColumns { seeds, times, numbers: None });
        }
        let numbers = match self.per_node.packed_numbers {
            true => unpack_numbers(body, count, room).map(|()| &room[..])?,
            false => take_array(body, count)?,
        };
        let most = numbers.iter().copied().map(u16::from_le_bytes).fold(0, u16::max);
        if u32::from(most) >= self.per_node.subgraphs {
            return Err(Malformed("a subgraph that is not in the table"));
        }
        Ok(PieceColumns { seeds: self.seeds, times: self.times, numbers: Some(numbers) })
    }
}

/// The columns of one piece, as they were sent. Spelled out for all its nodes, they would not fit in a core's cache.
#[derive(Clone, Copy)]
pub struct PieceColumns<'a> {
    /// Those of each node or, with `numbers`, of each subgraph.
    seeds: &'a [[u8; 8]],
    times: &'a [[u8; 8]],
    numbers: Option<&'a [[u8; 2]]>,
}

impl PieceColumns<'_> {
    /// The seeds of some nodes of a section that has this `seed`. It is empty if the call has none.
    pub fn seeds(&self, nodes: Range<usize>, seed: u64) -> Vec<u64> {
        let own = if self.numbers.is_some() { seed } else { 0 };
        self.spell_out(self.seeds, nodes, |it| u64::from_le_bytes(it) ^ own)
    }

    /// The times of some nodes. It is empty if the call has none.
    pub fn times(&self, nodes: Range<usize>) -> Vec<Time> {
        self.spell_out(self.times, nodes, Time::from_le_bytes)
    }

    /// Whether any node is read as of an earlier time than this.
    pub fn has_time_before(&self, time: Time) -> bool {
        let is_earlier = |it: &[u8; 8]| Time::from_le_bytes(*it) < time;
        self.times.iter().any(is_earlier)
            && self
                .numbers
                .is_none_or(|all| all.iter().any(|it| is_earlier(&self.times[number(it)])))
    }

    fn spell_out<T>(
        &self,
        column: &[[u8; 8]],
        nodes: Range<usize>,
        read: impl Fn([u8; 8]) -> T,
    ) -> Vec<T> {
        match self.numbers {
            _ if column.is_empty() => Vec::new(),
            Some(numbers) => numbers[nodes].iter().map(|it| read(column[number(it)])).collect(),
            None => column[nodes].iter().copied().map(read).collect(),
        }
    }
}

#[inline]
fn number(bytes: &[u8; 2]) -> usize {
    u16::from_le_bytes(*bytes).into()
}

type Both<'a> = (&'a [[u8; 8]], &'a [[u8; 8]]);

/// Takes `count` seeds and as many times, as far as a call has those.
fn take_both<'a>(body: &mut &'a [u8], has: PerNode, count: usize) -> Result<Both<'a>, Malformed> {
    let seeds = take_array(body, count * usize::from(has.seeds))?;
    Ok((seeds, take_array(body, count * usize::from(has.times))?))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn take(
        mut body: &[u8],
        per_node: PerNode,
        sections: &[(u64, Vec<u32>)],
    ) -> Option<[Vec<u8>; 2]> {
        let (mut seeds, mut times) = (Vec::new(), Vec::new());
        let (count, mut nodes) = (sections.iter().map(|it| it.1.len()).sum(), 0..0);
        let room = &mut Vec::new();
        let columns = Columns::new(&mut body, per_node).ok()?.take(&mut body, count, room).ok()?;
        for (seed, numbers) in sections {
            nodes = nodes.end..nodes.end + numbers.len();
            seeds.extend(columns.seeds(nodes.clone(), *seed));
            times.extend(columns.times(nodes.clone()));
        }
        let least = times.iter().copied().min().unwrap_or(Time::MAX);
        assert!(!columns.has_time_before(least));
        assert_eq!(columns.has_time_before(least.saturating_add(1)), least < Time::MAX);
        body.is_empty().then(|| [seeds.as_bytes().to_vec(), times.as_bytes().to_vec()])
    }

    proptest! {
        #[test]
        fn a_table_gives_what_the_columns_give(
            seeds in proptest::option::of(vec(any::<u64>(), 300)),
            times in proptest::option::of(vec(any::<Time>(), 300)),
            sections in vec((any::<u64>(), vec(0..300_u32, 0..40)), 1..4),
        ) {
            let table = Table { seeds: seeds.as_deref(), times: times.as_deref() };
            let plain = PerNode { seeds: seeds.is_some(), times: times.is_some(), ..PerNode::default() };
            let (mut columns, mut numbered) = (Vec::new(), Vec::new());
            table.put_columns(&mut columns, sections.iter().map(|it| (it.0, &it.1[..])));
            table.put(&mut numbered);
            sections.iter().for_each(|it| put_numbers(&mut numbered, &it.1, false));
            let with_table = PerNode { subgraphs: 300, ..plain };
            prop_assert_eq!(take(&numbered, with_table, &sections).map(|it| it.concat()), Some(columns.clone()));
            prop_assert_eq!(take(&columns, plain, &sections), take(&numbered, with_table, &sections));
            if sections.iter().any(|it| !it.1.is_empty()) {
                let last = numbered.len() - size_of::<u16>();
                numbered[last..].copy_from_slice(&300_u16.to_le_bytes());
                prop_assert_eq!(take(&numbered, with_table, &sections), None);
                prop_assert_eq!(take(&numbered[..last], with_table, &sections), None);
            }
        }

        #[test]
        fn packed_numbers_come_back_in_any_order(
            runs in vec((0..=u16::MAX, 0..12_u32, vec(any::<u16>(), 0..300)), 0..4),
            cut in 1..400_usize,
        ) {
            let numbers = Vec::from_iter(runs.iter().flat_map(|(first, bits, steps)| {
                steps.iter().scan(*first, move |at, step| {
                    *at = at.wrapping_add(step % (1 << bits));
                    Some(u32::from(*at))
                })
            }));
            let (mut plain, mut packed, mut back) = (Vec::new(), Vec::new(), Vec::new());
            put_numbers(&mut plain, &numbers, false);
            put_numbers(&mut packed, &numbers, true);
            let mut body = &packed[..];
            unpack_numbers(&mut body, numbers.len(), &mut back)?;
            prop_assert_eq!((back.as_flattened(), body.len()), (&plain[..], 0));
            if let Some(kept) = packed.len().checked_sub(cut) {
                prop_assert!(unpack_numbers(&mut &packed[..kept], numbers.len(), &mut back).is_err());
            }
        }

        #[test]
        fn no_body_makes_the_unpacking_panic(body in vec(prop_oneof![any::<u8>(), 0x7f..0x92_u8], 0..900)) {
            let mut back = Vec::new();
            prop_assert!(unpack_numbers(&mut &body[..], 3 * BLOCK, &mut back).is_err() || back.len() == 3 * BLOCK);
        }
    }

    #[test]
    fn numbers_in_the_order_of_their_subgraphs_take_one_bit() {
        let mut packed = Vec::new();
        put_numbers(&mut packed, &Vec::from_iter((0..12_800).map(|at| at / 13)), true);
        assert_eq!(packed.len(), 12_800 / 8 + 100);
    }
}
