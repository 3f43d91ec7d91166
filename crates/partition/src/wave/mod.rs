//! The partitions that are built together. Their rows, lists and directory entries are sorted into temporary
//! files, a set for each table, and each partition is then written from those.

mod directories;
mod list_sorter;
mod lists;
mod nodes;
mod versions;

use std::fs;
use std::path::Path;

use shoal_graph::{Manifest, SegmentWriter};
use shoal_types::{Handle, PartitionId, Schema};

use self::directories::Directories;
use self::lists::ListFiles;
use self::nodes::NodeFiles;
use crate::{Error, Plan, Progress, Result, Step};

pub(crate) struct Wave<'a> {
    plan: &'a Plan<'a>,
    schema: Schema,
    /// For each table of nodes.
    nodes: Vec<NodeFiles<'a>>,
    lists: ListFiles<'a>,
    directories: Directories<'a>,
}

impl<'a> Wave<'a> {
    pub fn scatter(
        plan: &'a Plan<'a>,
        schema: Schema,
        partitions: &[PartitionId],
        progress: &dyn Progress,
    ) -> Result<Self> {
        let tables = plan
            .more_rows
            .iter()
            .enumerate()
            .flat_map(|(at, more)| (0..=more.len()).map(move |it| (at, it)));
        let nodes = tables.map(|(at, number)| NodeFiles::new(plan, at, number, partitions));
        let (nodes, lists) =
            (nodes.collect::<Result<Vec<_>>>()?, ListFiles::new(plan, partitions)?);
        let known = plan.nodes.ranks();
        progress
            .begin(Step::Scatter, lists.work() + nodes.iter().map(NodeFiles::work).sum::<u64>());
        lists.scatter(&known, progress)?;
        for files in &nodes {
            files.scatter(&known, progress)?;
        }
        Ok(Self {
            plan,
            schema,
            nodes,
            lists,
            directories: Directories::scatter(plan, partitions)?,
        })
    }

    pub fn write(
        &self,
        partition: PartitionId,
        dir: &Path,
        buffer: &mut Vec<u8>,
    ) -> Result<Manifest> {
        let failed = Error::scratch(dir);
        fs::create_dir_all(dir).map_err(&failed)?;
        let stripe_bytes = self.plan.options.stripe_bytes;
        let mut segment =
            SegmentWriter::with_stripes_of(stripe_bytes, dir, &self.schema, partition)
                .map_err(&failed)?;
        if self.plan.seals_spans {
            segment.seal_spans();
        }
        if self.plan.seals_lists {
            segment.seal_lists();
        }
        for (at, of_type) in self.schema.node_types.iter().enumerate() {
            let most_rows =
                self.plan.layout.members[at].iter().map(|it| it.len()).max().unwrap_or(0);
            let handles = most_rows as u64 * u64::from(self.schema.partitions);
            let largest = Handle(handles.saturating_sub(1));
            segment.set_largest_handle_of(of_type.table, largest).map_err(&failed)?;
        }
        for tables in self.nodes.chunk_by(|a, b| a.at == b.at) {
            self.directories.set_activity((partition, tables[0].at), &mut segment, &failed)?;
            let mut creations = Vec::new();
            for files in tables {
                files.write_rows(partition, (buffer, &mut creations), &mut segment, &failed)?;
            }
        }
        self.lists.write(partition, buffer, &mut segment, &failed)?;
        *buffer = Vec::new();
        for of_type in 0..self.schema.node_types.len() {
            self.directories.write((partition, of_type), &mut segment, &failed)?;
        }
        segment.finish().map_err(&failed)
    }
}
