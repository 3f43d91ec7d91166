//! Sorts edges into neighbor lists, on disk.
//!
//! Nodes are numbered by *rank*, their position by type and id, and each range of ranks has a
//! file called a *bucket*. Each edge is written to the bucket of each of its two ends. Each bucket is
//! then read once to count every node's neighbors, and again to put them in place in memory. The second
//! step is repeated for one part at a time if the bucket is larger than a buffer.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use shoal_types::Repeats;
use xxhash_rust::xxh3::xxh3_64;

use super::mirroring::Mirroring;
use super::{Adjacency, Block};
use crate::budget::Budget;
use crate::edge_data::Summary;
use crate::nodes::{Nodes, Ranks};
use crate::numbers::{Rank, Width};
use crate::outline::{Outline, Route};
use crate::scratch::Scratch;
use crate::source::{EdgeRun, Input, NodeInput};
use crate::spill::{Spill, SpillWriter, stretches};
use crate::{Error, Progress, Result, Step, workers};

/// A block ends at the first node that takes it past this many neighbors.
const BLOCK_NEIGHBORS: usize = 1 << 19;

pub(crate) fn build(
    outline: &Outline<'_>,
    nodes: &Nodes,
    budget: Budget,
    scratch: &Scratch,
    progress: &dyn Progress,
) -> Result<Adjacency> {
    let (Outline { input, schema, routes }, ids) = (outline, &nodes.ids[..]);
    let format = Format::new(ids.len());
    let spill = Spill::create(scratch.passing("edges"), format.buckets())?;
    progress.begin(Step::ReadEdges, input.size()[1]);
    let (mut edge_data, lengths, ranks) =
        (Summary::EMPTY, Lengths::new(outline, nodes), nodes.ranks());
    for (relation, route) in outline.relations() {
        let (shape, mirroring) = (relation.edges.shape(), Mirroring::default());
        let state =
            || (spill.writer(budget.buffer_bytes), [Vec::new(), Vec::new()], Summary::EMPTY);
        let chunks = shape.edge_chunks;
        let states = workers::run(budget.threads, chunks, state, |(writer, ends, data), chunk| {
            relation.edges.read_edges(chunk, &mut |run| {
                find_ends(input, &ranks, route, &run, ends)?;
                data.add(&run, ends, (shape.edge_data, route.forward as u64), nodes, input)?;
                if route.refuses_mirroring {
                    mirroring.add(&run);
                }
                lengths.add(route, ends);
                format.spill(ends, route.backward.is_none(), writer)?;
                progress.advance(run.src.len() as u64);
                Ok(())
            })
        });
        let states = states.and_then(|states| mirroring.check().map(|()| states));
        for (writer, _, data) in states.map_err(|error| relation.blame(error))? {
            writer.finish()?;
            edge_data = edge_data.and(data);
        }
    }
    drop(ranks);
    let (listed, one_way) = lengths.finish(routes, ids.len());
    let has_directed = routes.iter().any(|route| route.backward.is_none());
    // With types, a node's neighbors here are of all relations, so equal ones are not repeats.
    let repeats = if schema.is_typed() { Repeats::Keep } else { schema.repeats() };

    progress.begin(Step::SortEdges, (0..format.buckets()).map(|at| spill.bytes(at)).sum());
    let dir = scratch.lasting(Adjacency::DIR);
    fs::create_dir_all(&dir).map_err(Error::scratch(&dir))?;
    let graph = Mutex::new(Adjacency {
        dir: dir.clone(),
        blocks: Vec::new(),
        degrees: vec![0; ids.len()],
        lengths: vec![0; if has_directed { ids.len() } else { 0 }],
        one_way,
        listed,
        edge_data,
    });
    workers::run(budget.threads, format.buckets(), Vec::new, |buffer, number| {
        let bucket = Bucket { spill: &spill, format, number, repeats };
        let path = dir.join(number.to_string());
        let mut file = File::create(&path).map_err(Error::scratch(&path))?;
        let mut write = |bytes: &[u8]| file.write_all(bytes).map_err(Error::scratch(&path));
        let sorted = bucket.sort(ids, budget.buffer_bytes, buffer, &mut write)?;
        spill.remove(number);
        sorted.record(format.ranks(number).start, &mut graph.lock());
        progress.advance(spill.bytes(number));
        Ok(())
    })?;
    let mut graph = graph.into_inner();
    graph.blocks.sort_unstable_by_key(|block| block.first);
    Ok(graph)
}

/// Replaces the two vectors with the ranks of the edges' ends. `ranks` has a table for each type.
pub(crate) fn find_ends(
    input: &Input<'_>,
    ranks: &[Ranks<'_>],
    Route { ends, .. }: Route,
    run: &EdgeRun<'_>,
    [src, dst]: &mut [Vec<Rank>; 2],
) -> Result<()> {
    let both = [("src", run.src, src), ("dst", run.dst, dst)].into_iter().zip(ends);
    let missing = both.filter_map(|((end, ids, found), of_type)| {
        ranks[of_type].find(ids, found).err().map(|at| (at, end, ids[at], of_type))
    });
    missing.min().map_or(Ok(()), |(at, end, id, of_type)| {
        let NodeInput { name, nodes, .. } = input.node_types[of_type];
        let (id, of) = (nodes.format_id(id), if name.is_empty() { "" } else { " of type " });
        let problem = format!("{end} is {id}, which is not among the nodes{of}{name}");
        Err(Error::input(run.place.after(at), problem, "Give that node a row, or drop the edge"))
    })
}

/// Counts the entries of each list of each relation, in a graph with types. It has the first rank of the
/// relation's target, and a count for each node of that type.
struct Lengths(Vec<(Rank, Vec<AtomicU32>)>);

impl Lengths {
    fn new(outline: &Outline<'_>, nodes: &Nodes) -> Self {
        let relations = (0..outline.schema.relations.len()).filter(|_| outline.schema.is_typed());
        let targets = relations.map(|at| nodes.of_type(outline.target_of(at)));
        Self(targets.map(|ranks| (ranks.start, ranks.map(|_| 0.into()).collect())).collect())
    }

    fn add(&self, route: Route, [src, dst]: &[Vec<Rank>; 2]) {
        if self.0.is_empty() {
            return;
        }
        let entries = src.iter().zip(dst).flat_map(|(&src, &dst)| route.entries(src, dst));
        for (relation, node, _) in entries {
            let (first, counts) = &self.0[relation];
            counts[node - first].fetch_add(1, Relaxed);
        }
    }

    /// Returns [`Adjacency::listed`] and [`Adjacency::one_way`].
    fn finish(self, routes: &[Route], nodes: usize) -> (Vec<Vec<u32>>, Vec<u32>) {
        let mut one_way = Vec::new();
        if routes.iter().any(|route| route.backward.is_some()) {
            for route in routes.iter().filter(|route| route.backward.is_none()) {
                one_way.resize(nodes, 0u32);
                let (first, counts) = &self.0[route.forward];
                let sums = one_way[*first..].iter_mut().zip(counts);
                sums.for_each(|(sum, count)| *sum = sum.saturating_add(count.load(Relaxed)));
            }
        }
        let listed =
            self.0.into_iter().map(|it| it.1.into_iter().map(AtomicU32::into_inner).collect());
        (listed.collect(), one_way)
    }
}

/// How ranks are divided into buckets and blocks, and how a record in a bucket is packed.
///
/// A record is a *slot* and a neighbor, in as few bytes as the graph's size allows: six for 50 million
/// nodes. The slot says whose neighbor it is. A node has two slots in its bucket: one for its neighbor
/// list, and one for the nodes of a directed graph whose lists contain it.
#[derive(Clone, Copy)]
struct Format {
    nodes: usize,
    rank_bits: u32,
    bucket_bits: u32,
    record: Width,
    /// A block also ends at every rank that is a multiple of this.
    block_nodes: usize,
}

impl Format {
    fn new(nodes: usize) -> Self {
        let rank_bits = nodes.next_power_of_two().ilog2();
        let bucket_bits = rank_bits.saturating_sub(8).max(12).min(63 - rank_bits);
        let record = Width::of(1 << (rank_bits + bucket_bits));
        let block_nodes = 1 << rank_bits.saturating_sub(12).min(14);
        Self { nodes, rank_bits, bucket_bits, record, block_nodes }
    }

    fn buckets(self) -> usize {
        self.nodes.div_ceil(1 << self.bucket_bits)
    }

    fn ranks(self, bucket: usize) -> Range<usize> {
        bucket << self.bucket_bits..self.nodes.min((bucket + 1) << self.bucket_bits)
    }

    fn spill(
        self,
        [src, dst]: &[Vec<Rank>; 2],
        directed: bool,
        to: &mut SpillWriter<'_>,
    ) -> Result<()> {
        let mut push = |node: Rank, unlisted: bool, neighbor: Rank| {
            let slot = (node & ((1 << self.bucket_bits) - 1)) * 2 + usize::from(unlisted);
            let record = slot << self.rank_bits | neighbor;
            let frame = to.room(node >> self.bucket_bits, 8)?;
            frame.extend_from_slice(&record.to_le_bytes());
            frame.truncate(frame.len() - (8 - self.record.bytes()));
            Ok(())
        };
        for (&src, &dst) in src.iter().zip(dst) {
            push(dst, false, src)?;
            if src != dst {
                push(src, directed, dst)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn unpack(self, records: &[u8], mut each: impl FnMut(usize, Rank)) {
        let mask = (1 << self.rank_bits) - 1;
        self.record.all(records).for_each(|record| each(record >> self.rank_bits, record & mask));
    }
}

struct Bucket<'a> {
    spill: &'a Spill,
    format: Format,
    number: usize,
    repeats: Repeats,
}

/// The metadata that stays in memory after a bucket has been sorted and written.
struct Sorted {
    blocks: Vec<Block>,
    /// How many neighbors each slot has.
    counts: Vec<u64>,
}

impl Bucket<'_> {
    fn sort(
        &self,
        ids: &[i64],
        buffer_bytes: usize,
        buffer: &mut Vec<Rank>,
        write: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<Sorted> {
        let ranks = self.format.ranks(self.number);
        let mut counts = vec![0u64; 2 * ranks.len()];
        self.read(|slot, _| counts[slot] += 1)?;
        let crowded = |pair: &[u64]| pair[0] + pair[1] > u64::from(u32::MAX);
        if let Some(at) = counts.chunks_exact(2).position(crowded) {
            let place = format!("node {}", ids[ranks.start + at]);
            let problem = format!("it has more than {} edges", u32::MAX);
            return Err(Error::input(place, problem, "Drop some of them"));
        }

        let width = Width::of(self.format.nodes);
        let (mut blocks, mut block) = (Vec::new(), Vec::new());
        let (mut first, mut offset_bytes) = (ranks.start, 0);
        for slots in stretches(counts.iter().copied(), (buffer_bytes / size_of::<Rank>()) as u64) {
            self.lay_out(&counts, slots.clone(), buffer)?;
            let mut rest = buffer.as_mut_slice();
            for slot in slots {
                let neighbors;
                (neighbors, rest) = rest.split_at_mut(counts[slot] as usize);
                counts[slot] = self.append(neighbors, width, &mut block);
                let end = ranks.start + slot / 2 + 1;
                let full = end.is_multiple_of(self.format.block_nodes)
                    || block.len() >= BLOCK_NEIGHBORS * width.bytes();
                if slot % 2 == 1 && (full || end == ranks.end) {
                    write(&block)?;
                    blocks.push(Block {
                        first,
                        end,
                        file: self.number as u64,
                        offset_bytes,
                        neighbors: (block.len() / width.bytes()) as u64,
                        checksum: xxh3_64(&block),
                    });
                    (first, offset_bytes) = (end, offset_bytes + block.len() as u64);
                    block.clear();
                }
            }
        }
        Ok(Sorted { blocks, counts })
    }

    fn read(&self, mut each: impl FnMut(usize, Rank)) -> Result<()> {
        self.spill.read(self.number, |records| self.format.unpack(records, &mut each))
    }

    /// Fills `buffer` with the neighbors of these slots, slot after slot.
    fn lay_out(&self, counts: &[u64], slots: Range<usize>, buffer: &mut Vec<Rank>) -> Result<()> {
        let mut total = 0;
        let start = |count: &u64| {
            total += *count as usize;
            total - *count as usize
        };
        let mut next: Vec<usize> = counts[slots.clone()].iter().map(start).collect();
        buffer.reserve_exact(total.saturating_sub(buffer.len()));
        buffer.resize(total, 0);
        self.read(|slot, neighbor| {
            if let Some(next) = next.get_mut(slot.wrapping_sub(slots.start)) {
                buffer[*next] = neighbor;
                *next += 1;
            }
        })
    }

    /// Sorts one slot's neighbors and appends them to a block, without repeats if those are to be
    /// merged. Returns how many it appended.
    fn append(&self, neighbors: &mut [Rank], width: Width, block: &mut Vec<u8>) -> u64 {
        let before = block.len();
        neighbors.sort_unstable();
        let is_repeat = |a: &Rank, b: &Rank| self.repeats == Repeats::Merge && a == b;
        block.reserve(neighbors.len() * width.bytes());
        neighbors.chunk_by(is_repeat).for_each(|same| width.put(same[0], block));
        ((block.len() - before) / width.bytes()) as u64
    }
}

impl Sorted {
    fn record(self, first: usize, graph: &mut Adjacency) {
        graph.blocks.extend(self.blocks);
        for (rank, slots) in (first..).zip(self.counts.chunks_exact(2)) {
            graph.degrees[rank] = (slots[0] + slots[1]) as u32;
            if let Some(length) = graph.lengths.get_mut(rank) {
                *length = slots[0] as u32;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edges_between_ranks_of_over_32_bits_come_back() {
        for nodes in [(1 << 32) + 2, 1 << 38] {
            let (format, dir) = (Format::new(nodes), tempfile::tempdir().unwrap());
            let spill = Spill::create(dir.path().join("edges"), format.buckets()).unwrap();
            let (mut writer, src, dst) = (spill.writer(0), (1 << 32) - 1, nodes - 1);
            format.spill(&[vec![src], vec![dst]], true, &mut writer).unwrap();
            writer.finish().unwrap();
            let mut found = Vec::new();
            for bucket in 0..format.buckets() {
                let first = format.ranks(bucket).start;
                let mut note = |slot, other| found.push((first + slot / 2, slot % 2, other));
                spill.read(bucket, |records| format.unpack(records, &mut note)).unwrap();
            }
            assert_eq!(found, [(src, 1, dst), (dst, 0, src)]);
        }
    }
}
