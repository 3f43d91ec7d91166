//! The commands of an import. Like a write, an import stores its data first and then commits it.

use shoal_protocol::status::ClockStatus;
use shoal_types::{Epoch, GraphId, Schema};

use super::{Catalog, invalid};
use crate::births::Register;
use crate::clock::Clock;
use crate::{Graph, ImportedPartition, Outcome, Refusal, Verdict, first_placement};

impl Catalog {
    pub(super) fn begin_import(&mut self, schema: Schema, fingerprint: u64, width: u32) -> Verdict {
        // The fingerprint covers the schema that was imported, which may have been changed since.
        let resumes = |graph: &Graph| {
            graph.fingerprint == fingerprint
                && (self.state.layout.uses(13) && graph.schema.changed() > Epoch::IMPORT
                    || Schema { graph: schema.graph, ..graph.schema.clone() } == schema)
        };
        match &self.state.layout.graph {
            Some(graph) if resumes(graph) => return Ok(self.resume_import(graph.clone())),
            Some(graph) if graph.manifests.is_some() => return Err(Refusal::AlreadyImported),
            _ => {}
        }
        self.check_schema(&schema)?;
        let servers = first_placement::servers(&self.state.layout);
        if servers.is_empty() {
            return invalid("no server is serving; start or add one first");
        }
        // These are of the unfinished import or restore that this one replaces.
        (self.bookmarks, self.imported_clock, self.keys, self.resumption) = Default::default();
        let layout = self.edit();
        layout.restored_epoch = None;
        layout.servers.values_mut().for_each(|server| server.places = Some(width));
        let placements = first_placement::place(layout, schema.partitions, width, &servers);
        let graph = Graph { schema, fingerprint, placements, manifests: None };
        layout.graph = Some(graph.clone());
        Ok(Outcome::Placed(graph))
    }

    /// Resumes an import. If it is unfinished, each partition that has no majority of its servers up
    /// gets other servers, since the import could not be committed otherwise.
    fn resume_import(&mut self, mut graph: Graph) -> Outcome {
        if graph.manifests.is_none()
            && first_placement::replace_stranded(&self.state.layout, &mut graph.placements)
        {
            self.edit().graph = Some(graph.clone());
        }
        Outcome::Placed(graph)
    }

    pub(super) fn import_bookmarks(&mut self, bookmarks: &[(String, Vec<u8>)]) -> Verdict {
        if self.require_graph().is_err() {
            self.bookmarks.import(bookmarks)?;
        } else if !self.bookmarks.were_imported(bookmarks) {
            return Err(Refusal::AlreadyImported);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn import_clock(&mut self, clock: &ClockStatus) -> Verdict {
        if self.require_graph().is_err() {
            let mut clock = clock.clone();
            for feed in &mut clock.feeds {
                feed.is_given_up &= self.state.layout.uses(14);
                feed.had_grace &= self.state.layout.uses(15);
            }
            self.imported_clock = Some(clock);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn commit_import(
        &mut self,
        id: GraphId,
        partitions: &[ImportedPartition],
        edges: u64,
    ) -> Verdict {
        let Some(graph) = self.state.layout.graph.as_ref().filter(|graph| graph.schema.graph == id)
        else {
            return invalid(format!(
                "the import of graph {id} was aborted or never begun; run it again"
            ));
        };
        let manifests: Vec<_> = partitions.iter().map(|partition| partition.manifest).collect();
        match &graph.manifests {
            Some(committed) if *committed == manifests => return Ok(Outcome::Done),
            Some(_) => return Err(Refusal::AlreadyImported),
            None if partitions.len() != graph.placements.len() => {
                return invalid(format!(
                    "the import has {} partitions, not {}",
                    graph.placements.len(),
                    manifests.len()
                ));
            }
            None => {}
        }
        let weak =
            (0..).zip(partitions).zip(&graph.placements).filter(|((_, partition), placement)| {
                let stored = self.current(&partition.receipts);
                !placement.is_durable(|server| stored.contains(&server))
            });
        let weak: Vec<u32> = weak.map(|((index, _), _)| index).collect();
        if !weak.is_empty() {
            return Err(Refusal::NotDurable(weak));
        }
        let restored = self.note_to_resume()?;

        if let Some(graph) = &mut self.edit().graph {
            graph.manifests = Some(manifests);
        }
        self.state.nodes =
            partitions.iter().flat_map(|it| &it.nodes).fold(0, |all, it| it.saturating_add(all));
        self.state.edges = edges;
        self.begin_history(id);
        self.register =
            Register::new(self.state.schema().map_or(0, |it| it.node_types.len()), partitions);
        self.clock =
            self.state.schema().and_then(|schema| Some(Clock::at(schema.timed?.first_clock)));
        let now = self.moment();
        if let (Some(exported), Some(clock)) = (self.imported_clock.take(), &mut self.clock) {
            clock.resume(&exported, now);
        }
        self.state.log.base = Epoch::IMPORT;
        self.state.horizon = Epoch::IMPORT;
        restored.into_iter().for_each(|note| self.resume(note));
        Ok(Outcome::Done)
    }

    pub(super) fn abort_import(&mut self, id: GraphId) -> Verdict {
        match self.state.layout.graph.as_ref().filter(|graph| graph.schema.graph == id) {
            Some(graph) if graph.manifests.is_some() => return Err(Refusal::AlreadyImported),
            Some(_) => self.edit().graph = None,
            None => {}
        }
        Ok(Outcome::Done)
    }
}
