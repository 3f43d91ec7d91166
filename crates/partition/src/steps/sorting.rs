//! Has the whole input read, checked and sorted into shards.

use shoal_types::Time;

use super::census::Census;
use super::needs::Needs;
use crate::edge_data::Summary;
use crate::packed::Width;
use crate::runner::Runner;
use crate::sort::edges::{EdgesRead, Sorted};
use crate::sort::nodes::{Counted, RowsRead};
use crate::task::Set;
use crate::worker::Stage;
use crate::{Result, Step};

/// What the tasks have found in the input.
pub(crate) struct Findings {
    pub census: Census,
    /// For each slice of each table of rows, and of each relation.
    pub rows: Vec<Vec<RowsRead>>,
    pub edges: Vec<Vec<Summary>>,
    /// For each shard.
    pub counted: Vec<Counted>,
    pub sorted: Vec<Sorted>,
    pub needs: Needs,
}

impl Findings {
    /// Fails if anything is wrong with the input.
    pub fn gather(runner: &mut Runner<'_>) -> Result<Self> {
        let job = runner.job;
        Needs::new(job, 0).check(job, job.least_nodes())?;
        let (census, (rows, edges, counted, sorted)) = (Census::take(runner)?, Default::default());
        let needs = Needs::new(job, census.implied);
        let mut found = Self { census, rows, edges, counted, sorted, needs };
        found.read_nodes(runner)?;
        found.needs.nodes = (0..job.types()).map(|at| found.nodes(at)).sum();
        found.needs.check(job, found.needs.nodes)?;
        found.read_edges(runner)?;
        found.needs.neighbors = found.sum(|it| it.neighbors);
        found.needs.longest = found.sorted.iter().map(|it| it.longest.0).max().unwrap_or(0);
        runner.sizes = found.sorted.iter().map(|it| it.neighbors).collect();
        Ok(found)
    }

    fn read_nodes(&mut self, runner: &mut Runner<'_>) -> Result<()> {
        let (job, tables) = (runner.job, 0..runner.job.row_tables.len());
        let slices: usize = tables.clone().map(|table| job.row_slices(table).all().len()).sum();
        let rows = self.needs.rows;
        let key_bytes = if job.is_timed() { 16 } else { 8 };
        runner.once(|it| it.require_disk(&format!("sorting {rows} rows"), rows * key_bytes))?;
        runner.begin(Step::ReadNodes, slices + job.shards.count());
        for table in tables.clone() {
            let slices = job.row_slices(table).all();
            self.rows.push(runner.stage(Stage::ReadRows { table }, slices, Needs::reading(0))?);
        }
        self.counted = runner.shards(Stage::CountNodes, self.needs.counting())?;
        runner.spent.extend(tables.map(Set::Keys));
        Counted::check(job, &self.counted)
    }

    /// If the disk cannot hold the ends of all edges, this reads them several times, each time for some shards.
    fn read_edges(&mut self, runner: &mut Runner<'_>) -> Result<()> {
        let (job, relations) = (runner.job, 0..runner.job.outline.routes.len());
        let slices = relations.clone().map(|relation| job.edge_slices(relation).all().len()).sum();
        let largest_id = self.counted.iter().map(|it| it.largest_id as u64).max().unwrap_or(0);
        let ids = Width::up_to(largest_id).bytes() + Width::up_to(2 * largest_id + 1).bytes();
        let others = 8 * usize::from(job.is_timed()) + 4 * usize::from(self.census.names.is_some());
        let bytes = self.needs.neighbors * (ids + others) as u64;
        // With more passes, the ends would take less disk than the partitioner's files do anyway.
        let passes = runner.once(|it| Ok(bytes.div_ceil(it.room_bytes()?.max(1)).min(4)))?;
        for shards in job.shards.ranges(passes) {
            runner.begin(Step::ReadEdges, slices);
            runner.sizes =
                vec![self.needs.neighbors / job.shards.count() as u64; job.shards.count()];
            for relation in relations.clone() {
                let stage = Stage::ReadEdges { relation, shards: shards.clone() };
                let read =
                    runner.stage(stage, job.edge_slices(relation).all(), Needs::reading(0))?;
                EdgesRead::check(job, relation, &read)?;
                for &(shard, more) in read.iter().flat_map(|it| &it.crowded) {
                    runner.sizes[shard as usize] += more;
                }
                let summaries = Vec::from_iter(read.iter().map(|it| it.summary));
                match self.edges.get(relation) {
                    None => self.edges.push(summaries),
                    Some(first) if *first != summaries => return Err(crate::Error::changed()),
                    Some(_) => {}
                }
            }
            runner.begin(Step::SortEdges, shards.len());
            let stage = Stage::SortEdges { first_shard: shards.start };
            self.sorted.extend(runner.stage::<Sorted>(
                stage,
                shards.clone(),
                self.needs.sorting(),
            )?);
            runner
                .spent
                .extend(relations.clone().map(|relation| Set::Ends(relation, shards.start)));
        }
        Sorted::check(job, &self.sorted)
    }

    /// How many nodes a type has.
    pub fn nodes(&self, node_type: usize) -> u64 {
        self.counted.iter().map(|it| it.nodes[node_type]).sum()
    }

    pub fn sum(&self, of: impl Fn(&Sorted) -> u64) -> u64 {
        self.sorted.iter().map(of).sum()
    }

    /// The earliest time of an edge and of a node's first row, and then the latest of an edge and of any row.
    pub fn times(&self) -> [[Time; 2]; 2] {
        let edges = || self.edges.iter().flatten();
        let earliest = [
            edges().filter_map(|it| it.earliest_time).min(),
            self.counted.iter().filter_map(|it| it.earliest_time).min(),
        ];
        let latest = [
            edges().filter_map(|it| it.latest_time).max(),
            self.rows.iter().flatten().filter_map(|it| it.latest_time).max(),
        ];
        [earliest.map(|it| it.unwrap_or(Time::MAX)), latest.map(|it| it.unwrap_or(Time::MIN))]
    }

    /// Digests of every row and edge, which do not depend on the input's order.
    pub fn digests(&self) -> impl Iterator<Item = u64> {
        let rows =
            self.rows.iter().map(|it| it.iter().map(|it| it.digest).fold(0, u64::wrapping_add));
        let edges =
            self.edges.iter().map(|it| it.iter().map(|it| it.digest).fold(0, u64::wrapping_add));
        rows.chain(edges).chain(self.sorted.iter().map(|it| it.digest))
    }
}
