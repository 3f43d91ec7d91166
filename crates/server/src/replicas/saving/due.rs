//! Chooses the compaction that a replica does next. A server and a restore from a backup both ask here, so that a
//! restored replica takes no more memory than its original did.

use shoal_graph::{Replica, RowPolicy, Work};
use shoal_protocol::version::Level;
use shoal_types::Epoch;

/// What the choice depends on, besides the replica.
#[derive(Clone, Copy, Default)]
pub struct Circumstances {
    /// The format level in use.
    pub level: Level,
    /// Whether to do early what would free much memory.
    pub is_memory_short: bool,
    /// Whether to put off what needs more disk for a while.
    pub is_disk_short: bool,
    /// Whether a checkpoint will be made even if there is no work.
    pub saves_anyway: bool,
    /// The nodes that were erased up to this epoch are to be purged.
    pub purging: Epoch,
}

/// The work that is due in the replica's order with this `number`.
pub fn due_work(replica: &Replica, number: u64, now: Circumstances) -> Option<Work> {
    replica.set_disk_short(now.is_disk_short);
    replica.seal_lists();
    if now.level >= Level::NODE_RANGES {
        replica.save_nodes_by_range();
    }
    let widen = |work| replica.with_other_relations(work);
    // Merging early frees the room that tails take. The two kinds take turns, so that neither starves.
    let mut due = [
        replica.due_merge(now.is_memory_short).map(widen),
        replica.due_rewrite(row_policy(now.is_disk_short, now.saves_anyway)),
    ];
    due.rotate_left(number as usize % 2);
    // A purge takes two turns in three.
    let purge = replica.due_purge(now.purging).map(widen);
    let purge = purge.filter(|_| !number.is_multiple_of(3) || due.iter().all(Option::is_none));
    replica.due_move_of_waited().or(purge).or(due.into_iter().flatten().next())
}

pub(super) fn row_policy(is_disk_short: bool, saves_anyway: bool) -> RowPolicy {
    RowPolicy { has_spans: true, has_groups: true, is_disk_short, saves_anyway }
}
