//! The thread that adds a group of features to a graph with types, drops it, and adds it again.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use shoal_client::{Call, Client};
use shoal_types::{ColumnSet, Dtype, Schema};

use super::{Load, Numbered, WRITE_TIMEOUT};
use crate::record::{Change, Life};
use crate::typed::{ADDED, ADDED_DIM, added_to};

/// The longest that the group is there. It is missing for up to a third as long.
const MAX_LIFE: Duration = Duration::from_secs(4);

pub fn run(load: &Load, thread: usize, client: &Numbered) {
    let mut random = load.random(thread);
    let mut pause = MAX_LIFE;
    while load.is_running() {
        sleep(pause.mul_f64(random.random()));
        pause = if change(load, client) { MAX_LIFE } else { MAX_LIFE / 3 };
    }
}

/// Drops the group if it is there, and otherwise adds it. Returns whether it was added.
pub fn change(load: &Load, Numbered { number, client }: &Numbered) -> bool {
    let _leave = load.recorder.leave_to_write();
    let (node_type, call) =
        (added_to(load.nodes.import), &Call { timeout: Some(WRITE_TIMEOUT), ..Call::default() });
    let Ok(schema) = client.newest_schema(call) else { return false };
    let adds = lives(&schema).last().is_none_or(|life| life.dropped.is_some());
    let (call, outcome) = load.recorder.time(*number, 2 * WRITE_TIMEOUT, || match adds {
        true => {
            client.add_features(node_type, ADDED, ColumnSet::unnamed(ADDED_DIM), Dtype::Int32, call)
        }
        false => client.drop_features(node_type, ADDED, call),
    });
    load.recorder.change(Change { call, adds, outcome: outcome.map_err(Into::into) });
    adds
}

/// Records every life that the group has had, once no change is under way.
pub fn settle(load: &Load, client: &Client) {
    match client.newest_schema(&Call::default()) {
        Ok(schema) => load.recorder.lives(lives(&schema)),
        Err(error) => load.recorder.incident(format!("cannot find the graph's groups: {error}")),
    }
}

/// The lives of the group that a schema knows of, oldest first.
pub fn lives(schema: &Schema) -> Vec<Life> {
    let life = |it: &shoal_types::Group| {
        Some(Life { table: it.table, added: it.added?, dropped: it.dropped })
    };
    schema.groups().filter_map(|(_, group)| life(group)).collect()
}
