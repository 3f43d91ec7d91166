//! A graph that has been checked, sorted and partitioned, and whose partitions can now be built.

use std::path::PathBuf;
use std::sync::Arc;

use shoal_types::{Epoch, GraphId, NodeId, PartitionId, PastRules, Schema, Time};
use xxhash_rust::xxh3::Xxh3;

use crate::assign::{Weights, given};
use crate::build::segment::{Blueprint, Built};
use crate::edge_data::Summary;
use crate::job::Job;
use crate::layout::buckets::Layout;
use crate::layout::enlist::{Enlisted, Homes};
use crate::layout::number::{Members, Numbered};
use crate::report::{Count, HUBS, Hub, PartitionReport};
use crate::runner::Runner;
use crate::sizes::Sizes;
use crate::sort::nodes::RowsRead;
use crate::source::Input;
use crate::steps::census::names_of;
use crate::steps::needs::Needs;
use crate::steps::partitioning::find_homes;
use crate::steps::sorting::Findings;
use crate::task::{Set, Task};
use crate::worker::Stage;
use crate::{
    Contents, Crew, Error, NamesPlan, Options, Partitioner, Progress, Report, Result, Silent, Site,
    Step, time_options,
};

/// A community has at least about this many nodes, which is enough for the seeds of a few batches.
const MIN_COMMUNITY_NODES: u64 = 4096;
/// The least size of a bucket of rows or lists, and what each shard or slice should add to it, to be worth a read.
const MIN_BUCKET_BYTES: u64 = 8 << 20;
const PIECE_BYTES: u64 = 64 << 10;

/// Everything that an import has computed before it builds the partitions' files.
pub struct Plan<'a> {
    site: Arc<Site<'a>>,
    crew: Option<&'a dyn Crew>,
    schema: Schema,
    found: Findings,
    layout: Layout,
    /// For each partition, the size of its files, and that of the records which must wait on disk for it.
    bytes: Vec<[u64; 2]>,
    report: Report,
    fingerprint: u64,
}

impl<'a> Plan<'a> {
    /// Reads the whole input in this process, and fails if anything is wrong with it.
    pub fn new(
        input: impl Into<Input<'a>>,
        partitions: u32,
        options: &'a Options,
        progress: &dyn Progress,
    ) -> Result<Self> {
        Self::at(Arc::new(Site::open(input, partitions, options)?), None, progress)
    }

    /// As [`Plan::new`], with the tasks done by a `crew` if there is one. It fails with [`Error::Lost`] if files that an
    /// earlier stage or run has left are damaged. The scratch folder must then be [cleared](crate::Scratch::clear).
    pub fn at(
        site: Arc<Site<'a>>,
        crew: Option<&'a dyn Crew>,
        progress: &dyn Progress,
    ) -> Result<Self> {
        let (job, runner) = (&site.job, &mut Runner::new(&site, crew, progress));
        let found = Findings::gather(runner)?;
        let (schema, needs) = (complete_schema(job, &found)?, found.needs);
        let weights =
            Weights::new([needs.nodes, needs.neighbors, found.sum(|it| it.entries)], job.options);

        let homes = find_homes(runner, weights, needs.passing())?;
        let enlisted: Vec<Enlisted> =
            runner.shards(Stage::Enlist(homes.clone(), weights), needs.passing())?;
        if let Partitioner::Given(name) = &job.options.partitioner {
            given::check(job, name, &Vec::from_iter(enlisted.iter().map(|it| it.flaws)))?;
        }
        runner.spent.extend([Set::Assigned, Set::Closeness]);
        if let Homes::Found { pass, .. } = homes {
            runner.spent.push(Set::Labels(pass));
        }
        let mut report = report(job, &found, enlisted);
        let names = names_of(runner, report.hubs.iter().map(|it| it.id.0))?;
        for hub in report.hubs.iter_mut().filter(|it| job.names_of(it.node_type).is_some()) {
            hub.name = names.get(&hub.id.0).cloned();
        }

        let stage = Stage::Number {
            communities: schema.communities as usize,
            bucket_bytes: bucket_bytes(job),
        };
        let numbered =
            runner.stage(stage, 0..schema.partitions, needs.building(most_nodes(&report), 0))?;
        let layout = Numbered::layout(&numbered);
        runner.spent.push(Set::Applicants);
        let digests =
            runner.shards::<u64>(Stage::SpreadHandles(layout.handles), needs.passing())?;
        runner.spent.extend([Set::Nodes, Set::Homes, Set::RowNumbers]);
        runner.spent.extend((0..job.row_tables.len()).map(Set::RowPlaces));
        runner.spent.extend((0..job.outline.routes.len()).map(Set::EndPlaces));
        let cut_ends =
            runner.shards::<u64>(Stage::ScatterLists(layout.clone()), needs.passing())?;
        report.cut_edges = cut_ends.iter().sum::<u64>() / 2;

        // The fingerprint includes the release, because another release may build different files from
        // the same graph.
        let mut digest = Xxh3::new();
        digest.update(format!("{} {schema:?}", env!("CARGO_PKG_VERSION")).as_bytes());
        let digests = found.digests().chain(digests);
        digests.for_each(|it| digest.update(&it.to_le_bytes()));
        let (bytes, fingerprint) = (bytes(job, &report, &numbered), digest.digest());
        Ok(Self { site, crew, schema, found, layout, bytes, report, fingerprint })
    }

    /// The graph's shape, under the id that a cluster has given it.
    pub fn schema(&self, graph: GraphId) -> Schema {
        Schema { graph, ..self.schema.clone() }
    }

    /// The table of its string ids, if it has any.
    pub fn names(&self) -> Option<NamesPlan<'_>> {
        let ((table, names), partitions) = (self.found.census.names?, self.schema.partitions);
        Some(NamesPlan { site: &self.site, crew: self.crew, table, names, partitions })
    }

    /// A digest of every id, row and edge, and of each node's partition. Two plans with the same
    /// fingerprint build the same files.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// Gives its graph the past of one that was exported.
    pub fn inherit(&mut self, past: &PastRules) -> Result<()> {
        let schema = &mut self.schema;
        schema.inherit(past);
        if self.site.job.options.format >= 15 {
            schema.shrink_rule_changes(Epoch::IMPORT);
        }
        schema
            .check()
            .map_err(|it| Error::input("the export's rules", it, "Copy export.json again"))
    }

    /// What its graph will hold. This reads the edges once more.
    pub fn contents(&self) -> Result<Contents> {
        let (job, schema) = (&self.site.job, &self.schema);
        let mut all = Contents::of_schema(schema, schema.timed.map(|it| it.first_clock));
        for (table, slices) in job.row_tables.iter().zip(&self.found.rows) {
            let groups = table.source.groups();
            let names = groups.iter().filter(|it| it.row_bytes() > 0).map(|it| &it.name[..]);
            let digest = slices.iter().map(|it| it.digest).fold(0, u64::wrapping_add);
            all.add_rows(
                job.outline.input.node_types[table.node_type].name,
                &Vec::from_iter(names),
                digest,
            );
        }
        let mut runner = Runner::new(&self.site, self.crew, &Silent);
        for (relation, route) in job.outline.routes.iter().enumerate() {
            let (stage, slices) =
                (Stage::DigestEdges { relation }, job.edge_slices(relation).all());
            let digests = runner.afresh::<u64>(stage, slices, Needs::reading(0))?;
            // The first task adds the removals that wait, and a table without rows has no task.
            let removals = job.outline.input.relations[relation].edges.removals_ahead();
            let unread = digests.is_empty().then(|| Contents::digest_removals(&removals));
            let digest = digests.into_iter().chain(unread).fold(0, u64::wrapping_add);
            all.add_edges(schema, &schema.relations[route.forward], digest);
        }
        Ok(all)
    }

    /// See [`Site::suspend`].
    pub fn suspend(self) -> Option<PathBuf> {
        self.site.suspend()
    }

    /// The fraction of edges that are cut, each partition's load, and the nodes with the longest lists.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// About how large a partition's files are, and so how much memory a replica of it needs.
    pub fn bytes(&self, partition: PartitionId) -> u64 {
        self.bytes[partition.index()][0]
    }

    /// A partition's nodes, by type and then in order of row number. This is for measuring the partitioner.
    ///
    /// # Panics
    ///
    /// If the plan was made by a crew, or its files are damaged.
    pub fn members(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let (Site { job, scratch }, number) = (&*self.site, partition.0);
        let (folder, written) = (scratch.path(), &Default::default());
        let task =
            Task { job, number, folder, elsewhere: None, written, buffer_bytes: 0, buffers: 1 };
        let of_type = |at| Members::load(&task, at).expect("this process has the files").ids;
        Vec::from_iter((0..job.types()).flat_map(of_type).map(NodeId)).into_iter()
    }

    /// Builds these partitions, several at once, and hands each to `deliver` as soon as it is whole. A crew
    /// delivers them by itself. If the disk cannot hold all at once, they are built in *waves*, each of which reads
    /// the input again.
    pub fn build<E: From<Error> + Send>(
        &self,
        graph: GraphId,
        mut partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: impl Fn(Built<'_>) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let (job, runner) = (&self.site.job, &mut Runner::new(&self.site, self.crew, progress));
        let blueprint = Blueprint {
            schema: shoal_wire::encode(&self.schema(graph)),

            layout: self.layout.clone(),
            have_times: self
                .found
                .rows
                .iter()
                .map(|it| it.iter().any(|it| it.latest_time.is_some()))
                .collect(),
        };
        let need = self.found.needs.building(most_nodes(&self.report), bucket_bytes(job));
        runner.sizes = self.bytes.iter().map(|it| it[0]).collect();
        let waves = self.waves(partitions, runner.room_bytes()?, runner.cores());
        for (number, &length) in (1..).zip(&waves) {
            let now;
            (now, partitions) = partitions.split_at(length);
            progress.begin_pass(number, waves.len(), length);
            runner.spent.extend([Set::Lists, Set::Handles]);
            runner.spent.extend((0..job.row_tables.len()).map(Set::Rows));
            runner.spent.extend((0..self.schema.relations.len()).map(Set::Entries));
            self.scatter(runner, now, &blueprint.have_times)?;
            runner.begin(Step::Build, length);
            let tasks = Vec::from_iter(now.iter().map(|it| it.0));
            runner.order((Stage::Build(blueprint.clone()), need), &tasks, &deliver, |_, _| {})?;
        }
        Ok(())
    }

    /// How many of the partitions each wave has. All their records are on disk together, but only each core's
    /// partition has its files there too.
    fn waves(&self, partitions: &[PartitionId], room_bytes: u64, cores: usize) -> Vec<usize> {
        let (mut waves, mut sum) = (Vec::new(), 0);
        for [files, records] in partitions.iter().map(|it| self.bytes[it.index()]) {
            sum += records + if waves.last() < Some(&cores) { files } else { 0 };
            match waves.last_mut() {
                Some(length) if sum <= room_bytes => *length += 1,
                _ => {
                    waves.push(1);
                    sum = files + records;
                }
            }
        }
        waves
    }

    /// Has the input read again, and what these partitions need of it sent to their buckets.
    fn scatter(
        &self,
        runner: &mut Runner<'_>,
        partitions: &[PartitionId],
        have_times: &[bool],
    ) -> Result<()> {
        let (job, Findings { rows, edges, .. }) = (&self.site.job, &self.found);
        let edges = if job.has_plain_lists() { &[] } else { &edges[..] };
        runner.begin(
            Step::Scatter,
            rows.iter().map(Vec::len).chain(edges.iter().map(Vec::len)).sum(),
        );
        let mut wanted = vec![false; job.partitions()];
        partitions.iter().for_each(|it| wanted[it.index()] = true);
        for (at, first) in rows.iter().enumerate() {
            let (layout, wanted) = (self.layout.clone(), wanted.clone());
            let stage = Stage::ScatterRows { table: (at, have_times[at]), layout, wanted };
            let need = Needs::reading(first.iter().map(|it| it.rows).max().unwrap_or(0));
            if runner.afresh::<RowsRead>(stage, job.row_slices(at).all(), need)? != *first {
                return Err(Error::changed());
            }
        }
        for (relation, first) in edges.iter().enumerate() {
            let (layout, wanted) = (self.layout.clone(), wanted.clone());
            let stage = Stage::ScatterEntries { relation, layout, wanted };
            let need = Needs::reading(first.iter().map(|it| 2 * it.edges).max().unwrap_or(0));
            if runner.afresh::<Summary>(stage, job.edge_slices(relation).all(), need)? != *first {
                return Err(Error::changed());
            }
        }
        Ok(())
    }
}

/// Adds to the schema what only reading the input could tell.
fn complete_schema(job: &Job<'_>, found: &Findings) -> Result<Schema> {
    let (mut schema, [earliest, latest]) = (job.outline.schema.clone(), found.times());
    let input = &job.outline.input;
    time_options::check_units(input, found)?;
    schema.timed =
        schema.timed.map(|it| time_options::complete(it, input, earliest, latest)).transpose()?;
    for at in 0..job.types() {
        let table = schema.node_types[at].table;
        let nodes = schema.type_mut(table);
        (nodes.imported_nodes, nodes.names) =
            (found.nodes(at), nodes.names.and(found.census.names.map(|it| it.0)));
    }
    // Only the partitioner can tell which nodes are close.
    let types = (0..job.types()).filter(|_| job.options.partitioner == Partitioner::Locality);
    let largest_type = types.map(|at| found.nodes(at)).max().unwrap_or(0);
    let most = largest_type / u64::from(schema.partitions) / MIN_COMMUNITY_NODES;
    schema.communities = 1 << most.clamp(1, Schema::MAX_COMMUNITIES.into()).ilog2();
    Ok(schema)
}

/// The report, but for the cut.
fn report(job: &Job<'_>, found: &Findings, enlisted: Vec<Enlisted>) -> Report {
    let (mut partitions, mut hubs) =
        (vec![PartitionReport::default(); job.partitions()], Vec::new());
    for shard in enlisted {
        partitions.iter_mut().zip(shard.loads).for_each(|(sum, load)| *sum += load);
        hubs.extend(shard.hubs);
    }
    hubs.sort_unstable();
    let hubs = hubs.into_iter().take(HUBS);
    let input = &job.outline.input;
    let types = input.node_types.iter().enumerate().filter(|_| input.is_typed());
    let relations = input.relations.iter().filter(|_| input.is_typed());
    Report {
        nodes: found.needs.nodes,
        edges: found.sum(|it| it.neighbors + it.self_loops) / 2,
        cut_edges: 0,
        partitions,
        hubs: hubs
            .map(|(entries, node_type, id)| Hub {
                id: NodeId(id),
                node_type,
                name: None,
                entries: entries.0,
            })
            .collect(),
        node_types: types
            .map(|(at, it)| Count { name: it.name.into(), count: found.nodes(at) })
            .collect(),
        edge_types: relations
            .map(|it| Count { name: it.key.join(", "), count: it.edges.shape().edges })
            .collect(),
    }
}

/// See [`Plan::bytes`](Plan#structfield.bytes).
fn bytes(job: &Job<'_>, report: &Report, numbered: &[Vec<Numbered>]) -> Vec<[u64; 2]> {
    let sizes = Sizes::of(job);
    let of_partition = |(load, types): (&PartitionReport, &Vec<Numbered>)| {
        let first = |each: &[u64]| -> u64 {
            types.iter().zip(each).map(|(it, each)| it.nodes * each).sum()
        };
        let (rows, bytes) =
            types.iter().fold((0, 0), |sum, it| (sum.0 + it.later_rows, sum.1 + it.later_bytes));
        let entries = if job.has_plain_lists() { 0 } else { load.entries * sizes.entry_record };
        let later = bytes + rows * size_of::<Time>() as u64;
        [
            first(&sizes.node) + later + (load.entries as f64 * sizes.entry) as u64,
            first(&sizes.row_record) + Sizes::of_records(rows, bytes) + entries,
        ]
    };
    report.partitions.iter().zip(numbered).map(of_partition).collect()
}

fn most_nodes(report: &Report) -> u64 {
    report.partitions.iter().map(|it| it.nodes).max().unwrap_or(0)
}

fn bucket_bytes(job: &Job<'_>) -> u64 {
    (job.shards.count() as u64 * PIECE_BYTES)
        .min(job.options.memory_bytes / 32)
        .max(MIN_BUCKET_BYTES)
}

#[cfg(test)]
mod tests {
    use shoal_types::Dtype;

    use super::*;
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
