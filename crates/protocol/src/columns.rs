//! Encodes the random seed and the time of each node of a [call](crate::reads).
//!
//! A batch's million nodes have only as many seeds and times as it has subgraphs. So a call may begin with a *table* of
//! those, and then has a u16 for each node, which is the number of its subgraph. Without a table, each piece has a column
//! of seeds and one of times.

use std::ops::Range;

use shoal_types::Time;
use zerocopy::IntoBytes;

use crate::frames::{Malformed, take_array};
use crate::reads::PerNode;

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
pub fn put_numbers(out: &mut Vec<u8>, numbers: &[u32]) {
    let start = out.len();
    out.resize(start + size_of::<u16>() * numbers.len(), 0);
    let room = out[start..].as_chunks_mut().0.iter_mut();
    room.zip(numbers).for_each(|(room, &number)| *room = (number as u16).to_le_bytes());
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

    /// Takes the columns of a piece of `count` nodes.
    pub fn take(&self, body: &mut &'a [u8], count: usize) -> Result<PieceColumns<'a>, Malformed> {
        if self.per_node.subgraphs == 0 {
            let (seeds, times) = take_both(body, self.per_node, count)?;
            return Ok(PieceColumns { seeds, times, numbers: None });
        }
        let numbers = take_array(body, count)?;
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
        let columns = Columns::new(&mut body, per_node).ok()?.take(&mut body, count).ok()?;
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
            sections.iter().for_each(|it| put_numbers(&mut numbered, &it.1));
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
    }
}
