//! A graph that has been checked, sorted and partitioned, and whose partitions can now be built.

use std::path::PathBuf;

use shoal_types::{GraphId, Handle, NodeId, PartitionId, Schema, Time};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};
use zerocopy::IntoBytes;

use crate::adjacency::{self, Adjacency};
use crate::assign::{self, Assignment, Weights};
use crate::budget::Budget;
use crate::layout::Layout;
use crate::more_rows::MoreRows;
use crate::nodes::Nodes;
use crate::outline::Outline;
use crate::scratch::Scratch;
use crate::source::Input;
use crate::{Error, Options, Partitioner, Progress, Report, Result, time_options};

/// Everything that an import has computed before it builds the partitions' files.
pub struct Plan<'a> {
    pub(crate) outline: Outline<'a>,
    pub(crate) options: &'a Options,
    pub(crate) budget: Budget,
    pub(crate) nodes: Nodes,
    /// For each type, its further tables of features.
    pub(crate) more_rows: Vec<Vec<MoreRows>>,
    pub(crate) graph: Adjacency,
    pub(crate) layout: Layout,
    pub(crate) scratch: Scratch,
    report: Report,
    fingerprint: u64,
    pub(crate) seals_lists: bool,
}

impl<'a> Plan<'a> {
    /// Reads the whole input, and fails if anything is wrong with it.
    pub fn new(
        input: impl Into<Input<'a>>,
        partitions: u32,
        options: &'a Options,
        progress: &dyn Progress,
    ) -> Result<Self> {
        let input = input.into();
        check_size(&input, partitions, options)?;
        let mut outline = Outline::new(input, partitions, options)?;
        let Outline { input, schema, .. } = &outline;
        let [nodes, edges] = input.size();
        let assigning_bytes = assign::memory_bytes(&options.partitioner, edges);
        let targets =
            (0..schema.relations.len()).map(|at| &input.node_types[outline.target_of(at)]);
        let lists = targets.map(|it| it.nodes.shape().nodes).chain([nodes]);
        // A further table has a count for each node, and is sorted by itself first.
        let more = input.node_types.iter().flat_map(|it| &it.more).map(|it| it.shape().nodes * 9);
        let lists = lists.filter(|_| input.is_typed()).chain(more).sum();
        let budget =
            Budget::new(options.memory_bytes, [nodes, lists], partitions, assigning_bytes)?;
        if let Partitioner::Given(name) = &options.partitioner {
            // Open it now, so that a mistyped name is reported before the edges are sorted.
            assign::open_given(name, input)?;
        }
        let key = input.identity().map(|identity| {
            xxh3_64(format!("{identity} {} {:?}", options.directed, options.repeats).as_bytes())
        });
        let scratch = Scratch::open(&options.scratch, key)?;
        let (nodes, graph) = sort(&outline, budget, &scratch, progress)?;
        let more_rows = MoreRows::read(input, &nodes, budget)?;
        let weights = Weights::new(&graph, options, partitions);
        let assignment = match &options.partitioner {
            _ if nodes.ids.is_empty() => Vec::new().into(),
            Partitioner::Locality => {
                partition(&graph, &weights, options, partitions, &scratch, progress)?
            }
            Partitioner::Hash => assign::by_hash(&nodes.ids, partitions).into(),
            Partitioner::Given(name) => {
                assign::given(name, (input, &nodes), partitions, budget.threads)?.into()
            }
        };
        let report =
            Report::new(&graph, (input, &nodes), &assignment.labels, &weights, partitions)?;
        let layout = Layout::new(&graph, &nodes, &assignment, partitions)?;

        let earliest = [graph.edge_data.earliest_time, nodes.earliest_time()];
        let latest_row =
            more_rows.iter().flatten().map(|it| it.latest_time).fold(nodes.latest_time, Time::max);
        let latest = [graph.edge_data.latest_time, latest_row];
        let timed = schema
            .timed
            .map(|it| time_options::complete(it, (input, options.format), earliest, latest));
        outline.schema.timed = timed.transpose()?;
        let seals_lists = outline.schema.timed.is_some() && options.format >= 12;
        outline.schema.communities = layout.communities;
        for (at, ranks) in nodes.types().enumerate() {
            let table = outline.schema.node_types[at].table;
            outline.schema.type_mut(table).imported_nodes = ranks.len() as u64;
        }
        let mut plan = Self {
            outline,
            options,
            budget,
            nodes,
            more_rows,
            graph,
            layout,
            scratch,
            report,
            fingerprint: 0,
            seals_lists,
        };
        let mut digest = Xxh3::with_seed(xxh3_64(plan.nodes.digests.as_bytes()));
        // The fingerprint includes the release, because another release may build different files from
        // the same graph.
        digest.update(env!("CARGO_PKG_VERSION").as_bytes());
        digest.update(format!("{:?}", plan.schema(GraphId::default())).as_bytes());
        digest.update(plan.nodes.ids.as_bytes());
        digest.update(plan.layout.handles.as_bytes());
        plan.more_rows.iter().flatten().for_each(|it| digest.update(it.digest.as_bytes()));
        plan.graph.digest(&mut digest);
        // A graph that has been loaded with one export must not pass for the empty graph of another.
        let awaited = plan.outline.input.awaited_export();
        awaited.into_iter().for_each(|it| digest.update(&it.to_le_bytes()));
        plan.fingerprint = digest.digest();
        Ok(plan)
    }

    /// The graph's shape, under the id that a cluster has given it.
    pub fn schema(&self, graph: GraphId) -> Schema {
        Schema { graph, ..self.outline.schema.clone() }
    }

    /// A digest of every id, row and edge, and of each node's partition. Two plans with the same
    /// fingerprint build the same files.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint ^ u64::from(self.seals_lists)
    }

    /// If the import with this fingerprint is the same, but was begun before the cluster could seal lists, builds
    /// the files that it did.
    pub fn go_on_with(&mut self, begun: u64) {
        self.seals_lists &= begun != self.fingerprint;
    }

    /// The fraction of edges that are cut, each partition's load, and the nodes with the longest lists.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// A partition's nodes, by type and then in order of row number.
    pub fn members(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let ranks = self.layout.members.iter().flat_map(move |of_type| &of_type[partition.index()]);
        ranks.map(|&rank| NodeId(self.nodes.ids[rank as usize]))
    }

    /// Keeps the sorted and partitioned graph on disk so that the same import can resume, and
    /// returns its folder. Returns `None` if a later run could not recognize the input. Dropping a
    /// plan deletes these files.
    pub fn suspend(self) -> Option<PathBuf> {
        self.outline.input.identity().map(|_| self.scratch.keep())
    }
}

fn check_size(input: &Input<'_>, partitions: u32, options: &Options) -> Result<()> {
    if !(1..=Schema::MAX_PARTITIONS).contains(&partitions) {
        let problem = format!("{partitions} is not from 1 to {}", Schema::MAX_PARTITIONS);
        return Err(Error::input("--partitions", problem, "Choose a number in that range"));
    }
    let [nodes, _] = input.size();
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
    outline: &Outline<'_>,
    budget: Budget,
    scratch: &Scratch,
    progress: &dyn Progress,
) -> Result<(Nodes, Adjacency)> {
    let nodes = match Nodes::load(scratch) {
        Some(nodes) => nodes,
        None => {
            let nodes = Nodes::read(&outline.input, budget, progress)?;
            nodes.save(scratch)?;
            nodes
        }
    };
    if let Some(graph) = Adjacency::load(scratch, &outline.schema) {
        progress.note("going on from the edges that an earlier run sorted");
        return Ok((nodes, graph));
    }
    let graph = adjacency::build(outline, &nodes, budget, scratch, progress)?;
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
