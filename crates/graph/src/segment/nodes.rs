//! The files of one type's nodes in an imported partition.

use std::io;

use crate::carried::WaitlistWriter;
use crate::disk::folder::{FileEntry, FileSet, FileWriter, Kind};
use crate::disk::layout::NodesLayout;
use crate::nodes::created::CreatedWriter;
use crate::nodes::files::save_timeline;
use crate::nodes::timeline::Moment;
use crate::{Epoch, Handle, Schema, Time};

pub(super) struct NodesStream {
    /// The file of the nodes' ids. If the graph drops idle nodes it has a whole [`Life`](crate::nodes::life::Life) for each,
    /// which includes the time of the node's latest row or edge.
    pub ids: FileWriter,
    pub created: CreatedWriter,
    pub count: u32,
    /// In order of handle.
    pub activity: Vec<(Handle, Time)>,
    /// No node of the type has a greater handle.
    pub largest: Handle,
    pub unborn: WaitlistWriter,
}

impl NodesStream {
    pub fn new(schema: &Schema, set: &FileSet) -> Self {
        let (ids, created) = match schema.drops_idle() {
            true => (Kind::Slots, Kind::Created),
            false => (Kind::Ids, Kind::ImportedCreated),
        };
        Self {
            ids: set.create(ids),
            created: CreatedWriter::new(set.create(created)),
            count: 0,
            activity: Vec::new(),
            unborn: WaitlistWriter::default(),
            largest: Handle::imported(Handle::MAX_INDEX),
        }
    }

    pub fn finish(
        self,
        set: &FileSet,
        clock: Time,
        files: &mut Vec<FileEntry>,
    ) -> io::Result<NodesLayout> {
        self.ids.finish(files)?;
        self.created.finish(files)?;
        self.unborn.finish(set, files)?;
        let first = Moment { epoch: Epoch::IMPORT, clock, nodes: self.count.into() };
        save_timeline(&[first], set, files)?;
        Ok(NodesLayout { imported: self.count, slots: self.count })
    }
}
