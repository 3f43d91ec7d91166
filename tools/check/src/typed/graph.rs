//! The types, relations and groups of the graph that is checked.

use shoal_oracle::typed::{Group, Key, Relation, Rules};
use shoal_types::Dtype;

use crate::record::{Import, Life};
use crate::typed_ids::TYPES;

/// The group that the load adds and drops over and over, and the number of its int32.
pub const ADDED: &str = "score";
pub const ADDED_DIM: u32 = 3;

/// Any two types have a relation, so any two nodes can be joined. Each comes with whether it is directed, and
/// whether it has times in a graph that has any.
pub(super) const RELATIONS: [(Key, bool, bool); 7] = [
    (["account", "pays", "merchant"], false, true),
    (["account", "uses", "device"], false, false),
    (["account", "sends", "account"], false, true),
    (["account", "refers", "account"], true, false),
    (["merchant", "owns", "merchant"], true, true),
    (["device", "pays", "merchant"], false, true),
    (["device", "near", "device"], false, false),
];

/// The name of the relation that merges its repeats.
pub(super) const MERGING: &str = "near";

/// With weights, that is the last attribute.
pub const WEIGHT_PLACE: usize = crate::timed::TIMELINE.attr_dim as usize - 1;

/// Whether a relation, or a reverse, has attributes.
pub(super) fn has_attributes(key: Key) -> bool {
    ["pays", "uses"].contains(&key[1].trim_start_matches("rev_"))
}

/// The type that gets the group [`ADDED`].
pub fn added_to(import: &Import) -> &'static str {
    TYPES[(import.graph.seed % 3) as usize]
}

pub fn dtype_of(group: &Group) -> Dtype {
    match group.name {
        ADDED => Dtype::Int32,
        "codes" => Dtype::Int64,
        _ => Dtype::Float32,
    }
}

/// The groups that are imported. The first two are the `x` of the first two types.
pub(super) fn imported_groups(import: &Import) -> [Group; 3] {
    [("merchant", "x", import.graph.row_bytes()), ("account", "x", 12), ("account", "codes", 16)]
        .map(|(node_type, name, row_bytes)| Group {
            node_type,
            name,
            row_bytes,
            epochs: Group::ALWAYS,
        })
}

pub(super) fn added_group(import: &Import) -> Group {
    let row_bytes = ADDED_DIM as usize * size_of::<i32>();
    Group { node_type: added_to(import), name: ADDED, row_bytes, epochs: Group::ALWAYS }
}

/// The graph as the oracle knows it. Its groups are the imported ones, and then one for each of `lives`.
pub fn rules(import: &Import, lives: &[Life]) -> Rules {
    let relation = |(key, directed, has_times): (Key<'static>, _, bool)| {
        let window = import.time.and_then(|it| it.window).filter(|_| has_times);
        let window = match key[1] {
            "pays" => window.map(|window| window / 2),
            // Without a window for one relation, rows are kept for ever.
            "owns" if import.directed => None,
            _ => window,
        };
        Relation {
            key,
            directed,
            merge: key[1] == MERGING,
            timed: has_times && import.time.is_some(),
            window,
        }
    };
    let added = lives.iter().map(|life| Group { epochs: life.epochs(), ..added_group(import) });
    Rules {
        types: TYPES.into(),
        relations: RELATIONS.map(relation).into(),
        groups: imported_groups(import).into_iter().chain(added).collect(),
        row_step: import.time.map_or(1, |it| it.row_step),
    }
}
