//! Lists every piece of work in turn, due or not, for a server that must free all that it can.

use super::Replica;
use super::row_schedule::RowPolicy;
use super::saver::Pacer;
use super::work::Work;

/// A round seals at most this many times, so that it ends even while writes go on.
const MOST_SHELVES: usize = 1024;

/// A place in a full compaction. Afterwards the only data of expired epochs on disk are the imported rows of a
/// graph without times, and the segments in which a window begins. Each piece needs spare room for only one stripe, or one file of rows.
#[derive(Clone, Copy, Default)]
pub struct Round(Stage, RowPolicy);

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Begun,
    /// The number of rewrites is bounded, so that the round ends even while rows go on expiring.
    Rows {
        left: usize,
        is_last: bool,
    },
    Shelves {
        left: usize,
    },
    Stripes {
        /// The relation's place in the schema.
        at: usize,
        slot: u32,
    },
    Nodes,
    NodeRanges {
        left: u64,
    },
    /// Dropping idle nodes leaves more rows to be removed.
    DroppedNodes,
    Done,
}

impl Round {
    /// A round that may order whatever the replicas know. The default serves one group at a time.
    pub fn new(policy: RowPolicy) -> Self {
        Self(Stage::Begun, policy)
    }

    /// The next piece of work. Call it after a checkpoint, and then whenever the last piece is done. Blocks.
    pub fn next(&mut self, replica: &Replica, pace: &mut dyn FnMut(u64)) -> Option<Work> {
        loop {
            let work;
            (work, self.0) = match self.0 {
                Stage::Begun | Stage::DroppedNodes => {
                    replica.prune_rows(&replica.saver.lock(), true, &mut Pacer::new(pace));
                    let left = replica.manifest.load().files.len();
                    (None, Stage::Rows { left, is_last: matches!(self.0, Stage::DroppedNodes) })
                }
                Stage::Rows { left, is_last } => match replica.thorough_rewrite(self.1) {
                    Some(work) if left > 0 => (Some(work), Stage::Rows { left: left - 1, is_last }),
                    _ if is_last => (None, Stage::Done),
                    _ => (replica.due_strings(), Stage::Shelves { left: MOST_SHELVES }),
                },
                Stage::Shelves { left } => match replica.due_shelf() {
                    Some(work) if left > 0 => (Some(work), Stage::Shelves { left: left - 1 }),
                    _ => (None, Stage::Stripes { at: 0, slot: 0 }),
                },
                Stage::Stripes { at, slot } => match replica.present_schema().relations.get(at) {
                    None => (None, Stage::Nodes),
                    Some(relation) => {
                        let next = replica.schedule(|schedule| schedule.slot_after(at, slot));
                        let (at, next) = next.map_or((at + 1, 0), |next| (at, next));
                        let work = Work::Stripes { table: relation.table, slot };
                        (Some(work), Stage::Stripes { at, slot: next })
                    }
                },
                Stage::Nodes => match replica.node_steps() {
                    Some(left) => (None, Stage::NodeRanges { left }),
                    None => (Some(Work::Nodes), Stage::NodeRanges { left: 0 }),
                },
                Stage::NodeRanges { left: 0 } if replica.schema.drops_idle() => {
                    (None, Stage::DroppedNodes)
                }
                Stage::NodeRanges { left: 0 } => (None, Stage::Done),
                Stage::NodeRanges { left } => {
                    (Some(Work::NodeRanges), Stage::NodeRanges { left: left - 1 })
                }
                Stage::Done => return None,
            };
            if work.is_some() {
                return work;
            }
        }
    }
}
