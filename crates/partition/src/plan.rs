//! A graph that has been checked, sorted and partitioned, and whose partitions can now be built.

use std::path::PathBuf;

use shoal_types::{GraphId, Handle, NodeId, PartitionId, Schema, Timed};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};
use zerocopy::IntoBytes;

use crate::adjacency::{self, Adjacency};
use crate::assign::{self, Assignment, Weights};
use crate::budget::Budget;
use crate::layout::Layout;
use crate::nodes::Nodes;
use crate::scratch::Scratch;
use crate::source::{Shape, Source};
use crate::{Error, Options, Partitioner, Progress, Report, Result, time_options};

/// Everything that an import has computed before it builds the partitions' files.
pub struct Plan<'a> {
    pub(crate) source: &'a dyn Source,
    pub(crate) options: &'a Options,
    pub(crate) budget: Budget,
    pub(crate) nodes: Nodes,
    pub(crate) graph: Adjacency,
    pub(crate) layout: Layout,
    pub(crate) scratch: Scratch,
    timed: Option<Timed>,
    report: Report,
    fingerprint: u64,
}

impl<'a> Plan<'a> {
    /// Reads the whole input, and fails if anything is wrong with it.
    pub fn new(
        source: &'a dyn Source,
        partitions: u32,
        options: &'a Options,
        progress: &dyn Progress,
    ) -> Result<Self> {
        check_size(source, partitions, options)?;
        let rules = options.time.rules(source.shape().edge_data, options.repeats)?;
        let Shape { nodes, edges, .. } = source.shape();
        let assigning_bytes = assign::memory_bytes(&options.partitioner, edges);
        let budget = Budget::new(options.memory_bytes, nodes, partitions, assigning_bytes)?;
        if let Partitioner::Given(name) = &options.partitioner {
            // Open it now, so that a mistyped name is reported before the edges are sorted.
            assign::open_given(name)?;
        }
        let key = source.identity().map(|identity| {
            xxh3_64(format!("{identity} {} {:?}", options.directed, options.repeats).as_bytes())
        });
        let scratch = Scratch::open(&options.scratch, key)?;
        let (nodes, graph) = sort(source, options, budget, &scratch, progress)?;
        let weights = Weights::new(&graph, options, partitions);
        let assignment = match &options.partitioner {
            _ if nodes.ids.is_empty() => Vec::new().into(),
            Partitioner::Locality => {
                partition(&graph, &weights, options, partitions, &scratch, progress)?
            }
            Partitioner::Hash => assign::by_hash(&nodes.ids, partitions).into(),
            Partitioner::Given(name) => {
                assign::given(name, &nodes.ids, partitions, budget.threads)?.into()
            }
        };
        let report = Report::new(&graph, &nodes.ids, &assignment.labels, &weights, partitions)?;
        let layout = Layout::new(&graph, &assignment, partitions)?;

        let earliest = [graph.edge_data.earliest_time, nodes.earliest_time()];
        let latest = [graph.edge_data.latest_time, nodes.latest_time];
        let timed =
            rules.map(|it| time_options::complete(it, source, earliest, latest)).transpose()?;
        let mut plan = Self {
            source,
            options,
            budget,
            nodes,
            graph,
            layout,
            scratch,
            timed,
            report,
            fingerprint: 0,
        };
        let mut digest = Xxh3::with_seed(plan.nodes.digest);
        // The fingerprint includes the release, because another release may build different files from
        // the same graph.
        digest.update(env!("CARGO_PKG_VERSION").as_bytes());
        digest.update(format!("{:?}", plan.schema(GraphId::default())).as_bytes());
        digest.update(plan.nodes.ids.as_bytes());
        digest.update(plan.layout.handles.as_bytes());
        plan.graph.digest(&mut digest);
        // A graph that has been loaded with one export must not pass for the empty graph of another.
        source.awaited_export().into_iter().for_each(|it| digest.update(&it.to_le_bytes()));
        plan.fingerprint = digest.digest();
        Ok(plan)
    }

    /// The graph's shape, under the id that a cluster has given it.
    pub fn schema(&self, graph: GraphId) -> Schema {
        let (shape, &Options { directed, repeats, .. }) = (self.source.shape(), self.options);
        let partitions = self.layout.members.len() as u32;
        let [features, attributes] = self.source.column_sets();
        let plain = Schema::plain(graph, partitions, shape.dim, shape.dtype);
        Schema { communities: self.layout.communities, timed: self.timed, ..plain }
            .with_node_type(|nodes| {
                nodes.imported_nodes = self.nodes.ids.len() as u64;
                nodes.names = self.source.names().map(|names| names.table());
            })
            .with_group(|group| group.columns = features)
            .with_relation(|edges| {
                (edges.directed, edges.repeats) = (directed, repeats);
                edges.attributes = attributes;
                edges.edge_ids = shape.edge_data.ids;
            })
    }

    /// A digest of every id, row and edge, and of each node's partition. Two plans with the same
    /// fingerprint build the same files.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// The fraction of edges that are cut, each partition's load, and the nodes with the longest lists.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// A partition's nodes, in order of row number.
    pub fn members(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let ranks = self.layout.members[partition.index()].iter();
        ranks.map(|&rank| NodeId(self.nodes.ids[rank as usize]))
    }

    /// Keeps the sorted and partitioned graph on disk so that the same import can resume, and
    /// returns its folder. Returns `None` if a later run could not recognize the input. Dropping a
    /// plan deletes these files.
    pub fn suspend(self) -> Option<PathBuf> {
        self.source.identity().map(|_| self.scratch.keep())
    }
}

fn check_size(source: &dyn Source, partitions: u32, options: &Options) -> Result<()> {
    if !(1..=Schema::MAX_PARTITIONS).contains(&partitions) {
        let problem = format!("{partitions} is not from 1 to {}", Schema::MAX_PARTITIONS);
        return Err(Error::input("--partitions", problem, "Choose a number in that range"));
    }
    let Shape { nodes, .. } = source.shape();
    if nodes > u64::from(Handle::MAX_INDEX) {
        let problem = format!("there are {nodes}, and an import holds {}", Handle::MAX_INDEX);
        return Err(Error::input("the nodes", problem, "Import fewer, and write the others later"));
    }
    if nodes == 0 && !options.may_be_empty {
        let remedy = "Give at least one node or edge, or ask for an empty graph with --empty";
        return Err(Error::input("the nodes", "there are no rows", remedy));
    }
    Ok(())
}

fn sort(
    source: &dyn Source,
    options: &Options,
    budget: Budget,
    scratch: &Scratch,
    progress: &dyn Progress,
) -> Result<(Nodes, Adjacency)> {
    let nodes = match Nodes::load(scratch) {
        Some(nodes) => nodes,
        None => {
            let nodes = Nodes::read(source, budget, progress)?;
            nodes.save(scratch)?;
            nodes
        }
    };
    if let Some(graph) = Adjacency::load(scratch) {
        progress.note("going on from the edges that an earlier run sorted");
        return Ok((nodes, graph));
    }
    let graph = adjacency::build(source, &nodes, options, budget, scratch, progress)?;
    graph.save(scratch)?;
    Ok((nodes, graph))
}

/// Runs the partitioner, unless an earlier run of the same import has left its result.
fn partition(
    graph: &Adjacency,
    weights: &Weights<'_>,
    Options { balanced, batch_edges, .. }: &Options,
    partitions: u32,
    scratch: &Scratch,
    progress: &dyn Progress,
) -> Result<Assignment> {
    let name = |table| format!("{table}-{partitions}-{balanced:?}-{batch_edges}");
    let saved = scratch.load(&name("labels")).zip(scratch.load(&name("closeness")));
    if let Some((labels, closeness)) = saved {
        return Ok(Assignment { labels, closeness });
    }
    let assignment = assign::by_locality(graph, weights, partitions, progress)?;
    scratch.save(&name("labels"), &assignment.labels)?;
    scratch.save(&name("closeness"), &assignment.closeness)?;
    Ok(assignment)
}
