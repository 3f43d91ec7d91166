//! Commands about [readers](crate::readers). No majority counts a reader, so none of these affects a write.

use shoal_protocol::ServerId;
use shoal_types::PartitionId;

use super::Catalog;
use crate::{Outcome, Reader, Receipt, Standing, Verdict};

impl Catalog {
    pub(super) fn set_readers(&mut self, server: ServerId, partitions: &[PartitionId]) -> Verdict {
        self.require_graph()?;
        let is_serving = self.server(server)?.standing == Standing::Serving;
        let Some(graph) = &mut self.edit().graph else { return Ok(Outcome::Done) };
        let mut dropped = Vec::new();
        for (partition, placement) in (0..).map(PartitionId).zip(&mut graph.placements) {
            if placement.is_held_by(server) {
                continue;
            }
            match (placement.is_read_by(server), is_serving && partitions.contains(&partition)) {
                (false, true) => placement.readers.push(Reader { server, is_ready: false }),
                (true, false) => {
                    placement.readers.retain(|it| it.server != server);
                    dropped.push(partition);
                }
                _ => {}
            }
        }
        dropped.into_iter().for_each(|partition| self.checkpoints.forget(partition, server));
        Ok(Outcome::Done)
    }

    pub(super) fn offer(&mut self, by: Receipt, places: u32, ready: &[PartitionId]) -> Verdict {
        self.require_current(by)?;
        let layout = self.edit();
        layout.servers.entry(by.server).and_modify(|server| server.places = Some(places));
        let placements = layout.graph.iter_mut().flat_map(|graph| &mut graph.placements);
        for (partition, placement) in (0..).map(PartitionId).zip(placements) {
            let own = placement.readers.iter_mut().filter(|it| it.server == by.server);
            own.for_each(|reader| reader.is_ready = ready.contains(&partition));
        }
        Ok(Outcome::Done)
    }
}
