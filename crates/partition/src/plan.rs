//! A graph that has been checked, sorted and partitioned, and whose partitions can now be built.

use std::path::PathBuf;

use shoal_types::{GraphId, NodeId, PartitionId, Schema, Time};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};
use zerocopy::IntoBytes;

use crate::activity::Activity;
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
    /// Set if idle nodes are to be dropped.
    pub(crate) activity: Option<Activity>,
    pub(crate) graph: Adjacency,
    pub(crate) layout: Layout,
    pub(crate) scratch: Scratch,
    report: Report,
    fingerprint: u64,
    pub(crate) seals_lists: bool,
    pub(crate) seals_spans: bool,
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
        let [_, edges] = input.size();
        let assigning_bytes = assign::memory_bytes(&options.partitioner, edges);
        let budget_for = |counts: &[usize]| {
            let nodes = counts.iter().sum();
            let lists = (0..schema.relations.len()).map(|at| counts[outline.target_of(at)]);
            let lists = lists.chain([nodes]).filter(|_| input.is_typed());
            // A further table has a count for each node.
            let more = input.node_types.iter().zip(counts).map(|(it, count)| it.more.len() * count);
            let sizes = [nodes, lists.chain(more).sum()].map(|it| it as u64);
            Budget::new(options.memory_bytes, sizes, partitions, assigning_bytes)
        };
        // With times, only reading the rows tells how many nodes they are of.
        let least = input.node_types.iter().map(|it| match schema.timed {
            None => it.nodes.shape().nodes as usize,
            Some(_) => 0,
        });
        let first_budget = budget_for(&Vec::from_iter(least))?;
        if let Partitioner::Given(name) = &options.partitioner {
            // Open it now, so that a mistyped name is reported before the edges are sorted.
            assign::open_given(name, input)?;
        }
        let key = input.identity().map(|identity| {
            xxh3_64(format!("{identity} {} {:?}", options.directed, options.repeats).as_bytes())
        });
        let scratch = Scratch::open(&options.scratch, key)?;
        let read = || Nodes::read(input, (first_budget, budget_for), &scratch, progress);
        let mut nodes = Nodes::load(&scratch).map_or_else(read, Ok)?;
        let budget = budget_for(&Vec::from_iter(nodes.types().map(|ranks| ranks.len())))?;
        let mut graph = sort(&outline, &nodes, budget, &scratch, progress)?;
        let earliest = [graph.edge_data.earliest_time, nodes.forget_first_times()];
        let more_rows = MoreRows::read(input, &nodes, budget, &scratch)?;
        let activity =
            schema.drops_idle().then(|| Activity::read(&outline, &nodes, budget, &scratch));
        let activity = activity.transpose()?;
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
        drop(assignment);
        graph.keep_only_lists_if(!outline.lists_are_whole());
        nodes.load_versions(&scratch)?;

        let rows = || nodes.rows.iter().chain(more_rows.iter().flatten().map(|it| &it.rows));
        let latest_row = rows().map(|it| it.latest_time).fold(Time::MIN, Time::max);
        let mut digest = Xxh3::new();
        rows().for_each(|it| digest.update(it.as_bytes()));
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
            activity,
            graph,
            layout,
            scratch,
            report,
            fingerprint: 0,
            seals_lists,
            seals_spans: seals_lists && options.format >= 13,
        };
        // The fingerprint includes the release, because another release may build different files from
        // the same graph.
        digest.update(env!("CARGO_PKG_VERSION").as_bytes());
        digest.update(format!("{:?}", plan.schema(GraphId::default())).as_bytes());
        digest.update(plan.nodes.ids.as_bytes());
        digest.update(&plan.layout.handles.bytes);
        plan.graph.digest(&mut digest);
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
        self.fingerprint ^ u64::from(self.seals_lists) ^ u64::from(self.seals_spans) << 1
    }

    /// If the import with this fingerprint is the same, but was begun before the cluster could seal lists or spans, builds
    /// the files that it did.
    pub fn go_on_with(&mut self, begun: u64) {
        self.seals_lists &= begun != self.fingerprint;
        self.seals_spans &= self.seals_lists && begun != self.fingerprint ^ 1;
    }

    /// The fraction of edges that are cut, each partition's load, and the nodes with the longest lists.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// A partition's nodes, by type and then in order of row number.
    pub fn members(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let ranks =
            self.layout.members.iter().flat_map(move |of_type| of_type[partition.index()].iter());
        ranks.map(|rank| NodeId(self.nodes.ids[rank]))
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
    if nodes == 0 && !options.may_be_empty {
        let remedy = "Give at least one node or edge, or ask for an empty graph with --empty";
        return Err(Error::input("the nodes", "there are no rows", remedy));
    }
    Ok(())
}

fn sort(
    outline: &Outline<'_>,
    nodes: &Nodes,
    budget: Budget,
    scratch: &Scratch,
    progress: &dyn Progress,
) -> Result<Adjacency> {
    if let Some(graph) = Adjacency::load(scratch, &outline.schema) {
        progress.note("going on from the edges that an earlier run sorted");
        return Ok(graph);
    }
    let graph = adjacency::build(outline, nodes, budget, scratch, progress)?;
    graph.save(scratch).map(|()| graph)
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

#[cfg(test)]
mod tests {
    use shoal_types::Dtype;

    use super::*;
    use crate::Silent;
    use crate::source::{EdgeColumns, EdgeSink, NodeSink, Shape, Source};

    const ROWS: u64 = (1 << 32) + 5;

    /// Says that it has more rows than 32 bits can count, and fails when they are read.
    struct Huge {
        has_times: bool,
    }

    impl Source for Huge {
        fn shape(&self) -> Shape {
            let (edge_data, dtype) =
                (EdgeColumns { time: self.has_times, ..EdgeColumns::default() }, Dtype::Float32);
            Shape {
                nodes: ROWS,
                edges: 0,
                node_chunks: 1,
                edge_chunks: 0,
                dim: 0,
                dtype,
                edge_data,
            }
        }

        fn identity(&self) -> Option<u64> {
            None
        }

        fn read_nodes(&self, _: usize, _: NodeSink<'_>) -> Result<()> {
            Err(Error::input("the rows", "they were read", "Stop"))
        }

        fn read_edges(&self, _: usize, _: EdgeSink<'_>) -> Result<()> {
            Ok(())
        }
    }

    #[test]
    fn more_rows_than_32_bits_count_need_only_memory_and_disk() {
        let failure = |has_times, memory_bytes| {
            let options =
                Options { memory_bytes, scratch: std::env::temp_dir(), ..Options::default() };
            Plan::new(&Huge { has_times }, 64, &options, &Silent).err().unwrap()
        };
        assert!(matches!(failure(false, 1 << 30), Error::Memory { nodes: ROWS, .. }));
        for error in [failure(true, 1 << 30), failure(false, 1 << 40)].map(|it| it.to_string()) {
            assert!(
                error.contains("they were read") || error.contains(&format!("sorting {ROWS} rows")),
                "{error}"
            );
        }
    }
}
