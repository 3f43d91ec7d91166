//! Sets of partitions and of servers. Each write names both, so they must be small to send and quick to test.

use shoal_protocol::ServerId;
use shoal_types::PartitionId;
use shoal_wire::{Malformed, Wire};

use crate::{Incarnation, Receipt};

/// A set of small numbers, as a bitmap whose last byte is not zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Bits(Vec<u8>);

impl Bits {
    fn contains(&self, number: u32) -> bool {
        self.0.get(number as usize / 8).is_some_and(|byte| byte >> (number % 8) & 1 == 1)
    }

    fn insert(&mut self, number: u32) {
        let at = number as usize / 8;
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] |= 1 << (number % 8);
    }

    fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        let bytes = (0..).zip(&self.0).filter(|(_, byte)| **byte != 0);
        bytes.flat_map(|(at, byte)| {
            (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| at * 8 + bit)
        })
    }
}

/// A set is sent as its bitmap or, if that is shorter, as a list of 16-bit numbers that is followed by a zero byte.
impl Wire for Bits {
    fn put(&self, out: &mut Vec<u8>) {
        let count: usize = self.0.iter().map(|byte| byte.count_ones() as usize).sum();
        if 2 * count + 1 >= self.0.len() || self.0.len() > 1 << 13 {
            return out.extend_from_slice(&self.0);
        }
        out.extend(self.iter().flat_map(|number| (number as u16).to_le_bytes()).chain([0]));
    }

    fn take(bytes: &[u8]) -> Result<Self, Malformed> {
        let [list @ .., 0] = bytes else { return Ok(Self(bytes.to_vec())) };
        let (numbers, []) = list.as_chunks() else { return Err(Malformed::new("half a number")) };
        let mut bits = Self::default();
        numbers.iter().for_each(|&number| bits.insert(u16::from_le_bytes(number).into()));
        Ok(bits)
    }
}

/// A set of partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PartitionSet(Bits);
shoal_wire::newtype! { PartitionSet(Bits) }

impl PartitionSet {
    /// Whether the set holds this partition.
    pub fn contains(&self, partition: PartitionId) -> bool {
        self.0.contains(partition.0)
    }

    /// The partitions, ascending.
    pub fn iter(&self) -> impl Iterator<Item = PartitionId> + '_ {
        self.0.iter().map(PartitionId)
    }

    pub(crate) fn add_all(&mut self, Self(Bits(other)): &Self) {
        let Bits(own) = &mut self.0;
        own.resize(own.len().max(other.len()), 0);
        own.iter_mut().zip(other).for_each(|(own, other)| *own |= other);
    }
}

impl FromIterator<PartitionId> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = PartitionId>>(partitions: I) -> Self {
        let mut bits = Bits::default();
        partitions.into_iter().for_each(|partition| bits.insert(partition.0));
        Self(bits)
    }
}

/// Many servers' receipts. Most servers have started equally often, so this has a set of them for each incarnation.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Receipts(Vec<(Incarnation, Bits)>);
shoal_wire::newtype! { Receipts(Vec<(Incarnation, Bits)>) }

impl Receipts {
    /// Whether this receipt is among them.
    pub fn contains(&self, Receipt { server: ServerId(server), incarnation }: Receipt) -> bool {
        self.0.iter().any(|(of, servers)| *of == incarnation && servers.contains(server))
    }
}

impl FromIterator<Receipt> for Receipts {
    fn from_iter<I: IntoIterator<Item = Receipt>>(receipts: I) -> Self {
        let mut sets = std::collections::BTreeMap::<_, Bits>::new();
        for Receipt { server, incarnation } in receipts {
            sets.entry(incarnation).or_default().insert(server.0);
        }
        Self(sets.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use shoal_wire::{decode, encode};

    use super::*;

    #[test]
    fn a_set_is_sent_in_the_shorter_of_its_two_forms() {
        for (partitions, bytes) in
            [(vec![], 0), (vec![0], 1), (vec![0, 256, 999], 7), (Vec::from_iter(0..1000), 125)]
        {
            let set = PartitionSet::from_iter(partitions.iter().copied().map(PartitionId));
            assert_eq!(Vec::from_iter(set.iter().map(|it| it.0)), partitions);
            assert_eq!((encode(&set).len(), decode(&encode(&set))), (bytes, Ok(set)));
        }
    }

    #[test]
    fn a_thousand_receipts_take_little_more_than_a_bit_each() {
        let receipt =
            |id, starts| Receipt { server: ServerId(id), incarnation: Incarnation(starts) };
        let receipts =
            Receipts::from_iter((0..1000).map(|id| receipt(id, 1 + u64::from(id == 700))));
        let receipts: Receipts = decode(&encode(&receipts)).unwrap();
        assert!(encode(&receipts).len() < 150);
        assert!(receipts.contains(receipt(699, 1)) && receipts.contains(receipt(700, 2)));
        assert!(!receipts.contains(receipt(700, 1)) && !receipts.contains(receipt(1000, 1)));
    }
}
