//! Says for which partitions clients ask this server, when a history does not fit in memory.
//!
//! That is each partition that it [keeps](shoal_scheduler::keepers), and each whose keeper is away and has it as a deputy.

use shoal_protocol::ServerId;
use shoal_scheduler::{deputies, keepers};
use shoal_types::PartitionId;

use super::Replicas;
use super::slot::Slot;

/// The keepers and the deputies of a graph with times, at one version of the layout.
#[derive(Default)]
pub(super) struct Duties {
    version: Option<u64>,
    keepers: Vec<Option<ServerId>>,
    deputies: Vec<Option<ServerId>>,
}

impl Replicas {
    /// A partition's keeper and its deputy.
    fn in_charge_of(&self, partition: PartitionId) -> [Option<ServerId>; 2] {
        let (state, known) = (self.ports.state(), &mut *self.duties.lock());
        let version = Some(state.layout.version);
        if known.version != version {
            let placements = state.layout.placements().iter().map(|it| it.replicas.clone());
            let has_times = state.schema().is_some_and(|it| it.timed.is_some());
            let placement = Vec::from_iter(placements.filter(|_| has_times));
            let keepers = keepers(&placement);
            *known = Duties { version, deputies: deputies(&placement, &keepers), keepers };
        }
        [&known.keepers, &known.deputies].map(|all| *all.get(partition.index())?)
    }

    pub(super) fn is_keeper(&self, partition: PartitionId) -> bool {
        self.in_charge_of(partition)[0] == Some(self.ports.me.server)
    }

    /// Whether it is a slot's keeper, or stands in for that.
    pub(super) fn is_on_duty(&self, slot: &Slot) -> bool {
        let ([keeper, deputy], me) =
            (self.in_charge_of(slot.partition), Some(self.ports.me.server));
        let is_away = |keeper| {
            self.ports
                .state()
                .layout
                .servers
                .get(&keeper)
                .is_none_or(|it| it.silent_since.is_some())
                || slot.audience.lock().holds_clients()
        };
        keeper == me || (deputy == me && keeper.is_some_and(is_away))
    }
}
