//! The baseline: offsets, neighbors and rows as plain arrays, on huge pages.

use memmap2::MmapMut;
use shoal_graph::*;
use zerocopy::FromBytes;

use crate::{ENTRIES, NODES, PARTITIONS, ROW_BYTES};

pub struct Plain {
    offsets: Vec<u32>,
    neighbors: MmapMut,
    rows: MmapMut,
}

fn huge(bytes: usize) -> MmapMut {
    let mut memory = MmapMut::map_anon(bytes).unwrap();
    #[cfg(target_os = "linux")]
    memory.advise(memmap2::Advice::HugePage).unwrap();
    memory.fill(1);
    memory
}

#[allow(unsafe_code)]
fn prefetch<T>(item: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<3>((item as *const T).cast());
    }
    let _ = item;
}

impl Plain {
    pub fn new(offsets: Vec<u32>) -> Self {
        Self { offsets, neighbors: huge(ENTRIES * 4), rows: huge(NODES * ROW_BYTES) }
    }

    pub fn draw(
        &self,
        nodes: &[Handle],
        seed: u64,
        positions: &mut Vec<u64>,
        out: &mut Vec<Handle>,
    ) {
        let neighbors = <[u32]>::ref_from_bytes(&self.neighbors).unwrap();
        let row = |node: &Handle| (node.0 / u64::from(PARTITIONS)) as usize;
        for nodes in nodes.chunks(64) {
            nodes.iter().for_each(|node| prefetch(&self.offsets[row(node)]));
            let unread = out.len();
            for node in nodes {
                let (start, end) = (self.offsets[row(node)], self.offsets[row(node) + 1]);
                positions.clear();
                draw::positions(
                    seed,
                    NodeId(node.0 as i64),
                    (end - start).into(),
                    Fanout(5),
                    positions,
                );
                let addresses = positions.iter().map(|position| u64::from(start) + position);
                out.extend(addresses.inspect(|&at| prefetch(&neighbors[at as usize])).map(Handle));
            }
            out[unread..]
                .iter_mut()
                .for_each(|at| *at = Handle::imported(neighbors[at.0 as usize]));
        }
    }

    pub fn rows(&self, nodes: &[Handle], out: &mut Vec<u8>) {
        let row = |node: &Handle| {
            &self.rows[(node.0 / u64::from(PARTITIONS)) as usize * ROW_BYTES..][..ROW_BYTES]
        };
        for (at, node) in nodes.iter().enumerate() {
            if let Some(later) = nodes.get(at + 16) {
                row(later).iter().step_by(64).for_each(prefetch);
            }
            out.extend_from_slice(&node.0.to_le_bytes());
            out.extend_from_slice(row(node));
        }
    }
}
