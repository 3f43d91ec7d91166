//! Batches of a generated graph that is too large to hold.
//!
//! All batches are sampled together, one hop at a time. For each hop, one pass over the generator's edges counts the
//! lists of the nodes that any batch has just reached. Further passes collect those lists, as many at a time as fit
//! in memory. The cost is thus a few passes for each hop, and hardly depends on the number of batches.

use std::ops::Range;

use prefetch_index::prefetch_index;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use shoal_types::Dtype;
use shoal_workload::{Graph, Node};

use crate::history::Extent;
use crate::labels::label;
use crate::lists::{Entry, Lists};
use crate::{Batch, History, RowHash, UnknownNode, Write, positions, rounded, row_hashes};

/// A generated graph and the writes since. It holds only the writes.
pub struct Streaming {
    graph: Graph,
    dtype: Dtype,
    history: History,
}

/// The arguments of [`Oracle::sample`](crate::Oracle::sample).
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub struct Question<'a> {
    pub epoch: u64,
    pub seeds: &'a [i64],
    pub fanouts: &'a [i32],
    pub seed: u64,
}

/// A batch that is being sampled.
struct Draft<'a> {
    question: Question<'a>,
    extent: Extent,
    /// Its nodes, but for those of its last hop, and where the ones that each hop samples from begin.
    nodes: Vec<u32>,
    starts: Vec<usize>,
    hops: Vec<Hop>,
}

/// The neighbors that were drawn for the nodes of a frontier.
#[derive(Default)]
struct Hop {
    drawn: Vec<u32>,
    /// Where in `drawn` each node's neighbors are.
    spans: Vec<Range<u32>>,
}

impl Hop {
    fn in_order(&self) -> Vec<u32> {
        self.spans.iter().cloned().flatten().map(|at| self.drawn[at as usize]).collect()
    }
}

impl Streaming {
    /// A generated graph under the default rules, as it is read with this `dtype`.
    pub fn new(graph: &Graph, dtype: Dtype) -> Self {
        Self { graph: graph.clone(), dtype, history: History::of_writes_to(graph) }
    }

    /// See [`History::apply`].
    pub fn apply(&mut self, epoch: u64, write: &Write) -> Result<(), UnknownNode> {
        self.history.apply(epoch, write)
    }

    /// Returns what `summarize` makes of each question's batch. It holds lists of about `most_entries` together at
    /// a time, at 4 bytes each, and 6 bytes for each edge of every batch.
    pub fn sample_all<T: Send>(
        &self,
        questions: &[Question<'_>],
        most_entries: usize,
        summarize: impl Fn(Batch) -> T + Sync,
    ) -> Vec<Result<T, UnknownNode>> {
        let mut drafts = Vec::from_iter(questions.iter().map(|&question| {
            let extent = self.history.at(question.epoch);
            let nodes = self.history.find(extent, question.seeds)?;
            Ok(Draft { question, extent, nodes, starts: vec![0], hops: Vec::new() })
        }));
        for hop in 0..questions.iter().map(|it| it.fanouts.len()).max().unwrap_or(0) {
            let going = drafts.iter_mut().flatten().filter(|it| hop < it.question.fanouts.len());
            self.hop(&mut Vec::from_iter(going), most_entries);
        }
        let mut rewritten = FxHashMap::<u32, Vec<u32>>::default();
        for (number, &(node, _)) in (0..).zip(&self.history.written_rows) {
            rewritten.entry(node).or_default().push(number);
        }
        drafts.into_par_iter().map(|draft| Ok(summarize(self.finish(draft?, &rewritten)))).collect()
    }

    fn hop(&self, drafts: &mut [&mut Draft<'_>], most_entries: usize) {
        drafts.par_iter_mut().for_each(|draft| {
            if let Some(last) = draft.hops.last() {
                draft.starts.push(draft.nodes.len());
                label(&mut draft.nodes, &last.in_order(), |_| {});
            }
            draft.hops.push(Hop { drawn: Vec::new(), spans: vec![0..0; draft.frontier().len()] });
        });
        let reached = drafts.iter().flat_map(|it| it.frontier());
        let reached = Reached::new(self.history.at(u64::MAX).nodes, reached);
        let (count, edges) = (reached.nodes.len(), self.graph.spec().edges);
        let imported = |some: &Range<usize>, edges: Range<u64>, entries: &mut Vec<Entry>| {
            let ends =
                edges.map(|edge| self.graph.edge(edge)).map(|it| [it.0.0 as u32, it.1.0 as u32]);
            let ends = Vec::from_iter(
                ends.inspect(|ends| ends.iter().for_each(|&end| reached.prefetch(some, end))),
            );
            ends.into_iter().for_each(|ends| reached.list(some, ends, None, entries));
        };
        let written = |edge, entries: &mut Vec<Entry>| {
            reached.list(
                &(0..count),
                self.history.written_edges[edge as usize].into(),
                Some(edge as u32),
                entries,
            );
        };
        if count == 0 {
            return;
        }
        let written =
            Lists::new(count, self.history.written_edges.len() as u64, written, i64::from);
        let lengths =
            Lists::lengths(count, edges, |edges, entries| imported(&(0..count), edges, entries));
        let mut some = 0..0;
        while some.end < count {
            let mut sum = 0;
            let fit = lengths[some.end..].iter().take_while(|&length| {
                sum += length;
                sum <= most_entries
            });
            some = some.end..some.end + fit.count().max(1);
            let lists = Lists::of_lengths(
                &lengths[some.clone()],
                edges,
                |edges, entries| imported(&some, edges, entries),
                |neighbor| self.id(neighbor),
            );
            drafts.par_iter_mut().for_each(|draft| {
                self.draw(draft, |node| {
                    let at = reached.among(&some, node)?;
                    Some([lists.of(at), written.of(some.start as u32 + at)])
                });
            });
        }
    }

    /// Draws the neighbors of those of a frontier's nodes for which `lists_of` has the imported neighbors and the
    /// numbers of the written edges.
    fn draw<'a>(&self, draft: &mut Draft<'_>, lists_of: impl Fn(u32) -> Option<[&'a [u32]; 2]>) {
        let (mut hop, mut drawn) = (draft.hops.pop().unwrap_or_default(), Vec::new());
        let (fanout, seed) = (draft.question.fanouts[draft.hops.len()], draft.question.seed);
        for (&node, span) in draft.frontier().iter().zip(&mut hop.spans) {
            let Some([imported, written]) = lists_of(node) else { continue };
            let degree =
                imported.len() + written.partition_point(|&it| it < draft.extent.written_edges);
            positions(seed, self.id(node), degree as u64, fanout, &mut drawn);
            *span = hop.drawn.len() as u32..(hop.drawn.len() + drawn.len()) as u32;
            hop.drawn.extend(drawn.iter().map(|&position| {
                imported.get(position as usize).copied().unwrap_or_else(|| {
                    let edge = written[position as usize - imported.len()];
                    let (src, dst) = self.history.written_edges[edge as usize];
                    if dst == node { src } else { dst }
                })
            }));
        }
        hop.drawn.shrink_to_fit();
        draft.hops.push(hop);
    }

    fn finish(&self, draft: Draft<'_>, rewritten: &FxHashMap<u32, Vec<u32>>) -> Batch {
        let mut nodes = draft.nodes[..draft.question.seeds.len()].to_vec();
        let (mut edge_index, mut drawers) = (Vec::new(), Vec::new());
        let (mut num_sampled_nodes, mut num_sampled_edges) = (vec![nodes.len()], Vec::new());
        for (hop, &start) in draft.hops.iter().zip(&draft.starts) {
            let before = nodes.len();
            label(&mut nodes, &hop.in_order(), |position| edge_index.push(i64::from(position)));
            drawers.extend(
                (start as i64..)
                    .zip(&hop.spans)
                    .flat_map(|(at, span)| span.clone().map(move |_| at)),
            );
            num_sampled_nodes.push(nodes.len() - before);
            num_sampled_edges.push(hop.drawn.len());
        }
        edge_index.append(&mut drawers);
        let n_id = Vec::from_iter(nodes.iter().map(|&node| self.id(node)));
        let row_bytes = self.graph.spec().dim as usize * self.dtype.bytes();
        let hashes = |ids| row_hashes(&rounded(self.graph.rows(ids), self.dtype), row_bytes);
        let row = |(node, imported): (&u32, RowHash)| {
            let later = rewritten
                .get(node)
                .and_then(|all| all.iter().rfind(|&&it| it < draft.extent.written_rows));
            let first =
                || self.written_place(*node).map_or(imported, |at| self.history.first_rows[at]);
            later.map_or_else(first, |&number| self.history.written_rows[number as usize].1)
        };
        let rows = nodes.iter().zip(n_id.chunks(256).flat_map(hashes)).map(row).collect();
        Batch { n_id, edge_index, rows, num_sampled_nodes, num_sampled_edges }
    }

    /// Where a node is in the history's tables, if a write made it.
    fn written_place(&self, node: u32) -> Option<usize> {
        (node as usize).checked_sub(self.history.first_stored)
    }

    fn id(&self, node: u32) -> i64 {
        self.written_place(node)
            .map_or_else(|| self.graph.id(Node(node.into())), |at| self.history.ids[at])
    }
}

impl Draft<'_> {
    fn frontier(&self) -> &[u32] {
        &self.nodes[self.starts[self.starts.len() - 1]..]
    }
}

/// The nodes of all frontiers, numbered in ascending order.
struct Reached {
    nodes: Vec<u32>,
    /// For each 64 nodes of the graph, a bit for each that is here, and how many earlier ones are.
    words: Vec<(u64, usize)>,
}

impl Reached {
    fn new<'a>(all: u32, reached: impl Iterator<Item = &'a u32>) -> Self {
        let (mut words, mut nodes) = (vec![(0, 0); all.div_ceil(64) as usize], Vec::new());
        reached.for_each(|&node| words[node as usize / 64].0 |= 1 << (node % 64));
        for (word, (bits, before)) in (0..).zip(&mut words) {
            *before = nodes.len();
            nodes.extend((0..64).filter(|bit| *bits >> bit & 1 == 1).map(|bit| 64 * word + bit));
        }
        Self { nodes, words }
    }

    /// Whether a node lies between the first and the last of those with `some` of the numbers.
    #[inline]
    fn spans(&self, some: &Range<usize>, node: u32) -> bool {
        (self.nodes[some.start]..=self.nodes[some.end - 1]).contains(&node)
    }

    #[inline]
    fn prefetch(&self, some: &Range<usize>, node: u32) {
        prefetch_index(&self.words, usize::from(self.spans(some, node)) * (node as usize / 64));
    }

    /// A node's place among those with `some` of the numbers, if it is one of them.
    #[inline]
    fn among(&self, some: &Range<usize>, node: u32) -> Option<u32> {
        if !self.spans(some, node) {
            return None;
        }
        let ((bits, before), bit) = (self.words[node as usize / 64], 1 << (node % 64));
        (bits & bit != 0)
            .then(|| (before + (bits & (bit - 1)).count_ones() as usize - some.start) as u32)
    }

    /// Lists an edge at those of its ends that are among `some`. An entry is the edge's `number`, or else its other end.
    #[inline]
    fn list(
        &self,
        some: &Range<usize>,
        [src, dst]: [u32; 2],
        number: Option<u32>,
        entries: &mut Vec<Entry>,
    ) {
        let entry = |end, other| {
            Some(Entry { node: self.among(some, end)?, value: number.unwrap_or(other) })
        };
        entries.extend(entry(dst, src));
        entries.extend(entry(src, dst).filter(|_| src != dst));
    }
}
