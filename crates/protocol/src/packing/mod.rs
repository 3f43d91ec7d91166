//! Packs rows for the network without loss, by leaving out each value that is its column's usual one.
//!
//! Tables of counts, sums and flags have many such values, even once they are standardized. The client learns the
//! *usual row* from rows that it has received, and sends it with each call, so a server remembers nothing.
//!
//! A row is divided into *lanes*, each as wide as a feature, or half of a 64-bit one. A packed row is a mask, with a bit for each
//! lane that differs from the usual row's, and then those lanes. Lanes are compared as bits, so NaNs and zeros keep their signs.
//!
//! Each kernel does as many whole blocks as it can, and leaves the rest of a row to the next narrower one.
//!
//! Rows of 8 bits that have too few usual values are shortened by their [`exponents`] instead.

pub mod exponents;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod x86;

use shoal_memory::LaterRow;
use shoal_types::Dtype;

use crate::frames::Malformed;

/// Wider rows are not packed, since each call would have to carry one.
pub const MAX_ROW_BYTES: usize = 8 << 10;

/// Packs and unpacks the rows of one group.
#[derive(Clone, Copy)]
pub struct Packer<'a> {
    usual: &'a [u8],
    lane_bytes: usize,
    /// The processor has its instructions.
    kernel: Kernel,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
enum Kernel {
    Portable,
    Avx2,
    Avx512,
}

impl Kernel {
    fn best() -> Self {
        #[cfg(target_arch = "x86_64")]
        return x86::best_kernel();
        #[cfg(not(target_arch = "x86_64"))]
        Self::Portable
    }
}

/// What is left to do of a row that is being packed.
struct Packing<'a> {
    row: &'a [u8],
    usual: &'a [u8],
    /// Where the rest of the mask is in the output.
    mask_at: usize,
    later: LaterRow,
}

/// What is left to do of a row that is being unpacked.
struct Unpacking<'a, 'r> {
    row: &'r mut [u8],
    usual: &'r [u8],
    mask: &'a [u8],
    /// The lanes that differ, and whatever follows them in the message.
    lanes: &'a [u8],
}

impl<'a> Packer<'a> {
    /// A packer for rows of this type that are as wide as the `usual` one.
    pub fn new(usual: &'a [u8], dtype: Dtype) -> Self {
        Self { usual, lane_bytes: lane_bytes(dtype), kernel: Kernel::best() }
    }

    /// Appends a packed row, and fetches a `later` one meanwhile.
    #[inline]
    pub fn pack(&self, row: &[u8], later: LaterRow, out: &mut Vec<u8>) {
        assert_eq!(row.len(), self.usual.len());
        match self.lane_bytes {
            1 => self.pack_lanes::<1>(row, later, out),
            2 => self.pack_lanes::<2>(row, later, out),
            _ => self.pack_lanes::<4>(row, later, out),
        }
    }

    /// Takes a packed row from the front of `body`, and fills `row` with it.
    #[inline]
    pub fn unpack(&self, body: &mut &[u8], row: &mut [u8]) -> Result<(), Malformed> {
        assert_eq!(row.len(), self.usual.len());
        let rest = match self.lane_bytes {
            1 => self.unpack_lanes::<1>(body, row),
            2 => self.unpack_lanes::<2>(body, row),
            _ => self.unpack_lanes::<4>(body, row),
        };
        *body = rest.ok_or(Malformed("a packed row that is too short"))?;
        Ok(())
    }

    fn pack_lanes<const LANE: usize>(&self, row: &[u8], later: LaterRow, out: &mut Vec<u8>) {
        let all = Packing { row, usual: self.usual, mask_at: out.len(), later };
        out.resize(out.len() + row.len().div_ceil(8 * LANE), 0);
        let Packing { row, usual, mask_at, .. } = match self.kernel {
            #[cfg(target_arch = "x86_64")]
            Kernel::Avx2 | Kernel::Avx512 => x86::pack::<LANE>(self, all, out),
            _ => all,
        };
        later.fetch_all(row);
        for (at, (lane, usual)) in
            row.as_chunks::<LANE>().0.iter().zip(usual.as_chunks().0).enumerate()
        {
            // Which lanes differ is unpredictable, so each is written, and then perhaps taken back.
            out[mask_at + at / 8] |= u8::from(lane != usual) << (at % 8);
            out.extend_from_slice(lane);
            out.truncate(out.len() - LANE * usize::from(lane == usual));
        }
    }

    /// Returns what follows the row.
    fn unpack_lanes<'b, const LANE: usize>(
        &self,
        body: &'b [u8],
        row: &mut [u8],
    ) -> Option<&'b [u8]> {
        let (mask, lanes) = body.split_at_checked(row.len().div_ceil(8 * LANE))?;
        let all = Unpacking { row, usual: self.usual, mask, lanes };
        let Unpacking { row, usual, mask, mut lanes } = match self.kernel {
            #[cfg(target_arch = "x86_64")]
            Kernel::Avx2 | Kernel::Avx512 => x86::unpack::<LANE>(self, all),
            _ => all,
        };
        let blocks = row.chunks_mut(64 * LANE).zip(usual.chunks(64 * LANE));
        for ((block, usual), mask) in blocks.zip(mask.chunks(8)) {
            block.copy_from_slice(usual);
            let mut differs = mask.iter().rfold(0, |all, &byte| all << 8 | u64::from(byte));
            while differs != 0 {
                let lane = block.as_chunks_mut().0.get_mut(differs.trailing_zeros() as usize)?;
                let (sent, rest) = lanes.split_first_chunk::<LANE>()?;
                (*lane, lanes, differs) = (*sent, rest, differs & (differs - 1));
            }
        }
        Some(lanes)
    }
}

fn lane_bytes(dtype: Dtype) -> usize {
    dtype.bytes().min(4)
}

/// Each column's commonest value.
#[derive(Debug)]
pub struct UsualRow {
    /// The values.
    pub row: Vec<u8>,
    /// About how large a row is once it is packed.
    pub packed_bytes: usize,
}

impl UsualRow {
    /// Packing pays for its work if it leaves at most this many hundredths of the bytes.
    const WORTHWHILE: usize = 85;

    /// The usual row of a `sample` of rows, if packing by it would pay.
    pub fn of(sample: &[&[u8]], dtype: Dtype) -> Option<Self> {
        let row_bytes = sample.get(1).map(|row| row.len()).filter(|&it| it <= MAX_ROW_BYTES)?;
        let (lane, mut row, mut unusual) = (lane_bytes(dtype), Vec::new(), 0);
        let mut column = Vec::with_capacity(sample.len());
        for at in (0..row_bytes).step_by(lane) {
            let bits = |lane: &[u8]| lane.iter().rfold(0, |all, &byte| all << 8 | u32::from(byte));
            column.clear();
            column.extend(sample.iter().map(|row| bits(&row[at..at + lane])));
            column.sort_unstable();
            let commonest = column.chunk_by(PartialEq::eq).max_by_key(|run| run.len())?;
            row.extend_from_slice(&commonest[0].to_le_bytes()[..lane]);
            unusual += sample.len() - commonest.len();
        }
        // The commonest value occurs once even in a column that repeats none, so that row is not counted.
        let packed_bytes = row_bytes.div_ceil(8 * lane) + lane * unusual / (sample.len() - 1);
        (100 * packed_bytes < Self::WORTHWHILE * row_bytes).then_some(Self { row, packed_bytes })
    }
}
