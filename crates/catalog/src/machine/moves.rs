//! Commands that report on replicas and move them. See [`Placement`] for why a move loses nothing.

use shoal_protocol::ServerId;
use shoal_types::{Epoch, PartitionId};

use super::{Catalog, invalid};
use crate::placement::REPLICAS;
use crate::{Move, Outcome, Placement, Reader, Receipt, Refusal, Standing, Verdict, readers};

impl Catalog {
    pub(super) fn checkpointed(
        &mut self,
        by: Receipt,
        checkpoints: &[(PartitionId, Epoch)],
    ) -> Verdict {
        self.require_current(by)?;
        for &(partition, epoch) in checkpoints {
            if self
                .state
                .placement(partition)
                .is_some_and(|placement| placement.keepers().any(|it| it == by.server))
            {
                self.checkpoints.report(partition, by.server, epoch.min(self.state.newest()));
            }
        }
        Ok(Outcome::Done)
    }

    pub(super) fn begin_move(
        &mut self,
        partition: PartitionId,
        from: Option<ServerId>,
        to: ServerId,
    ) -> Verdict {
        let is_importing = self.state.newest() < Epoch::IMPORT;
        let placement = match self.state.layout.placements().get(partition.index()) {
            Some(placement) => placement,
            None => self.placement(partition)?,
        };
        // A drain may have been accepted since this move was planned, and its replicas need somewhere to go.
        let serving = self.state.layout.roster().filter(|(_, it)| it.standing == Standing::Serving);
        let most = serving.count().min(REPLICAS);
        let makes_room =
            from.map_or(placement.replicas.len() < most, |from| placement.replicas.contains(&from));
        if !makes_room
            || placement.moving.is_some()
            || placement.is_held_by(to)
            || !self.server(to)?.is_available()
        {
            return invalid(format!("partition {partition} cannot move to server {to} now"));
        }
        let moving = Some(Move { from, to, since: self.state.newest() });
        self.edit_placement(partition, |placement| {
            placement.moving = moving;
            // Nothing has been promised yet. The import's commit will count only the uploads to the
            // servers that have the partition then.
            if is_importing {
                placement.finish_move();
            }
        });
        Ok(Outcome::Done)
    }

    pub(super) fn cancel_move(&mut self, partition: PartitionId, moving: Move) -> Verdict {
        if self.placement(partition)?.moving == Some(moving) {
            self.edit_placement(partition, |placement| placement.moving = None);
            self.checkpoints.forget(partition, moving.to);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn finish_move(
        &mut self,
        by: Receipt,
        partition: PartitionId,
        durable: Epoch,
    ) -> Verdict {
        self.require_current(by)?;
        let placement = self.placement(partition)?;
        if placement.replicas.contains(&by.server) {
            return Ok(Outcome::Done);
        }
        let Some(moving) =
            placement.moving.filter(|moving| moving.to == by.server && moving.since <= durable)
        else {
            return invalid(format!(
                "server {} has not caught up with a move of partition {partition}",
                by.server
            ));
        };
        // A server with places to spare keeps its replica as a reader, and so need not copy one.
        let layout = &self.state.layout;
        let stays = moving.from.filter(|from| {
            let places = layout.servers[from].places.unwrap_or(0) as usize;
            readers::are_wanted(layout)
                && layout.is_available(*from)
                && layout.kept_by(*from).count() <= places
        });
        self.edit_placement(partition, |placement| {
            placement.finish_move();
            placement.readers.extend(stays.map(|server| Reader { server, is_ready: true }));
        });
        if let Some(from) = moving.from.filter(|_| stays.is_none()) {
            self.checkpoints.forget(partition, from);
        }
        Ok(Outcome::Done)
    }

    fn placement(&self, partition: PartitionId) -> Result<&Placement, Refusal> {
        self.require_graph()?;
        self.state
            .placement(partition)
            .ok_or_else(|| Refusal::Invalid(format!("there is no partition {partition}")))
    }

    fn edit_placement(&mut self, partition: PartitionId, change: impl FnOnce(&mut Placement)) {
        let layout = self.edit();
        if let Some(graph) = &mut layout.graph {
            let placement = &mut graph.placements[partition.index()];
            let (old, version) = (placement.clone(), layout.version);
            change(placement);
            placement.placed = version;
            self.replaced.note(partition, version, self.state.now, old);
        }
    }
}
