//! Builds the partitions' files from a plan.
//!
//! Neighbor lists are read in order of rank or from the input, and rows in the order of the input. A partition's files
//! (its *segment*) need both in order of row number. So they are first distributed into temporary files
//! called buckets, each for a range of one partition's rows that fits in a buffer. Each partition is
//! then written from its buckets, passed to the caller, and deleted. If the disk cannot hold all
//! partitions at once, they are built in *waves*, each of which reads the lists and the nodes again.

use std::fs;
use std::path::Path;

use shoal_graph::{Manifest, SegmentWriter};
use shoal_types::{GraphId, PartitionId, Time};

use crate::spill::stretches;
use crate::wave::Wave;
use crate::{Error, Plan, Progress, Result, Step, workers};

/// One partition's finished files. They are deleted as soon as the `deliver` callback of
/// [`Plan::build`] returns.
#[derive(Clone, Copy, Debug)]
pub struct Built<'a> {
    /// The folder that holds them.
    pub dir: &'a Path,
    /// Their names, sizes and checksums.
    pub manifest: &'a Manifest,
}

impl Plan<'_> {
    /// About how large a partition's files are, and so how much memory a replica of it needs.
    pub fn bytes(&self, partition: PartitionId) -> u64 {
        let (Self { outline, nodes, graph, layout, .. }, schema) = (self, &self.outline.schema);
        let members = |of_type: usize| layout.members[of_type][partition.index()].iter();
        let expected = |table, nodes, entries| {
            schema.only(table).map_or(0, |it| SegmentWriter::expected_bytes(&it, nodes, entries))
        };
        let of_nodes = schema.node_types.iter().enumerate().map(|(at, of_type)| {
            let versions: usize = members(at).map(|rank| nodes.versions(rank)).sum();
            let rows = of_type.groups.iter().map(|it| it.row_bytes() + size_of::<Time>());
            let further = outline.input.node_types[at].more.iter().zip(&self.more_rows[at]).map(
                |(source, more)| {
                    let versions =
                        members(at).map(|rank| more.versions[rank - nodes.of_type(at).start]);
                    versions.map(|it| it as usize).sum::<usize>()
                        * (source.row_bytes() + size_of::<Time>())
                },
            );
            let later_rows =
                (versions - members(at).len()) * rows.sum::<usize>() + further.sum::<usize>();
            let (count, first) = (members(at).len() as u64, of_type.groups.iter().take(1));
            let others = of_type.groups.iter().skip(1).map(|it| it.row_bytes() as u64 * count);
            let table = first.map(|it| it.table).next().unwrap_or(of_type.table);
            expected(table, count, 0) + others.sum::<u64>() + later_rows as u64
        });
        let of_lists = schema.relations.iter().enumerate().map(|(at, relation)| {
            let target = outline.target_of(at);
            let first = nodes.of_type(target).start;
            let entries = members(target).map(|rank| u64::from(graph.entries_in(at, first, rank)));
            expected(relation.table, 0, entries.sum())
        });
        of_nodes.chain(of_lists).sum()
    }

    /// Builds these partitions, several at once, and hands each to `deliver` as soon as it is whole.
    pub fn build<E: From<Error> + Send>(
        &self,
        graph: GraphId,
        mut partitions: &[PartitionId],
        progress: &dyn Progress,
        deliver: impl Fn(Built<'_>) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        let mut done = 0;
        while !partitions.is_empty() {
            let room = match self.options.disk_bytes {
                Some(bytes) => bytes,
                None => self.scratch.free_bytes()? / 3 * 2,
            };
            let now;
            let sizes = partitions.iter().map(|&partition| self.bytes(partition));
            let waves = stretches(sizes, room);
            (now, partitions) = partitions.split_at(waves[0].end);
            progress.begin_pass(done + 1, done + waves.len(), now.len());
            done += 1;
            let wave = Wave::scatter(self, self.schema(graph), now, progress)?;
            progress.begin(Step::Build, now.iter().map(|&partition| self.bytes(partition)).sum());
            workers::run(self.budget.builders, now.len(), Vec::new, |buffer, at| {
                let dir = self.scratch.passing(&format!("partition-{}", now[at]));
                let manifest = wave.write(now[at], &dir, buffer)?;
                deliver(Built { dir: &dir, manifest: &manifest })?;
                fs::remove_dir_all(&dir).map_err(Error::scratch(&dir))?;
                progress.advance(self.bytes(now[at]));
                Ok::<_, E>(())
            })?;
        }
        Ok(())
    }
}
