//! What a graph holds, in a form that does not depend on its files or its partitions.
//!
//! An export records its graph's contents. A copy gets the proof that a swap asks for only if it has the same,
//! whatever paths and options it was made with.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_types::dating::RemovalAhead;
use shoal_types::{ColumnSet, Relation, Schema, Time, Timed, mix};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::source::{EdgeRun, NodeRun};

/// A digest of each fact about a graph, by what a message calls it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contents(BTreeMap<String, String>);

impl Contents {
    /// The tables and the rules of a graph that has this clock. Limits on later writes change no answer, and so
    /// are left out.
    pub fn of_schema(schema: &Schema, clock: Option<Time>) -> Self {
        let mut all = Self::default();
        let columns = |set: &ColumnSet| {
            (set.dim(), Vec::from_iter(set.named().iter().map(|it| (it.name.clone(), it.width))))
        };
        for nodes in schema.node_types.iter() {
            all.add(format!("the ids of {}", nodes.description()), nodes.names.is_some());
            for group in nodes.live_groups().filter(|it| it.row_bytes() > 0) {
                let fact = format!("the columns {:?} of {}", group.name, nodes.description());
                all.add(fact, (columns(&group.columns), group.dtype));
            }
        }
        for it in schema.relations.iter() {
            let options =
                (it.directed, it.repeats, columns(&it.attributes), it.edge_ids, it.is_untimed);
            all.add(format!("the options of {}", title(schema, it)), (options, it.window));
            if it.added.is_some() {
                all.add(format!("whether {} were added", title(schema, it)), true);
            }
            if let Some(weight) = &it.weight {
                all.add(format!("the weight of {}", title(schema, it)), weight.to_string());
            }
        }
        if let Some((Timed { window, drop_idle, .. }, clock)) = schema.timed.zip(clock) {
            all.add("the clock".into(), clock);
            all.add("the window".into(), (window, drop_idle));
            all.add("the steps and horizons".into(), schema.past_rules(clock));
        }
        all
    }

    /// Adds a table of a type's nodes, given its groups that have any columns and the sum of [`Self::digest_rows`].
    pub fn add_rows(&mut self, node_type: &str, groups: &[&str], digest: u64) {
        self.add(format!("the rows {groups:?} {node_type}").trim_end().into(), digest);
    }

    /// Adds a relation, given the sum of [`Self::digest_edges`].
    pub fn add_edges(&mut self, schema: &Schema, relation: &Relation, digest: u64) {
        self.add(title(schema, relation), digest);
    }

    /// A digest of some rows. Exports keep these, so a change to it takes the proof from all earlier ones.
    pub fn digest_rows(run: &NodeRun<'_>, row_bytes: usize) -> u64 {
        digest_each_row(run, row_bytes).fold(0, u64::wrapping_add)
    }

    /// The same for some edges.
    pub fn digest_edges(
        EdgeRun { src, dst, data, removed_at, .. }: &EdgeRun<'_>,
        is_directed: bool,
    ) -> u64 {
        let attr_bytes = data.attrs.len() / src.len().max(1);
        let digests = src.iter().zip(*dst).enumerate().map(|(at, (src, dst))| {
            let ends = if is_directed { [src, dst] } else { [src.min(dst), src.max(dst)] };
            let known = data.known().get(at).filter(|&&it| Timed::is_valid(it));
            let numbers =
                ends.into_iter().chain(data.times.get(at)).chain(data.ids.get(at)).chain(known);
            let numbers = numbers.chain(removed_at.get(at).filter(|&&it| Timed::is_valid(it)));
            let seed = numbers.fold(0, |seed: u64, &it| mix(!seed ^ it as u64));
            xxh3_64_with_seed(&data.attrs[at * attr_bytes..][..attr_bytes], seed)
        });
        digests.fold(0, u64::wrapping_add)
    }

    /// What a relation's removals that are ahead of the clock add to the digests of its edges.
    pub fn digest_removals(removals: &[RemovalAhead]) -> u64 {
        let text = |it| serde_json::to_vec(it).expect("plain data always serializes");
        removals.iter().map(|it| xxh3_64(&text(it))).fold(0, u64::wrapping_add)
    }

    /// The warning for a `copy` that differs from this export.
    pub fn warning_for(&self, copy: &Self) -> Option<String> {
        let facts = self.0.keys().chain(copy.0.keys().filter(|it| !self.0.contains_key(*it)));
        let changed = facts.filter(|&it| self.0.get(it) != copy.0.get(it));
        let changed = Vec::from_iter(changed.take(5).map(String::as_str)).join(", ");
        (!changed.is_empty()).then(|| {
            format!(
                "warning: the graph differs from the one that was exported, in {changed}. So a swap or a drop \
                 that relies on it must be forced"
            )
        })
    }

    fn add(&mut self, fact: String, value: impl Serialize) {
        let text = serde_json::to_vec(&value).expect("plain data always serializes");
        self.0.insert(fact, format!("{:016x}", xxh3_64(&text)));
    }
}

fn title(schema: &Schema, relation: &Relation) -> String {
    match schema.is_typed() {
        true => format!("the edges ({})", <[&str; 3]>::from(schema.triple(relation)).join(", ")),
        false => "the edges".into(),
    }
}

/// A digest of each row's id, times and features. The sum of these over the input does not depend on the rows' order
/// or on how they are split into runs.
pub(crate) fn digest_each_row(run: &NodeRun<'_>, row_bytes: usize) -> impl Iterator<Item = u64> {
    (0..run.ids.len()).map(move |at| {
        let beyond = |time: Time| time.wrapping_sub(run.time_of(at)) as u64;
        let name = run.ids[at] as u64 ^ mix(run.time_of(at) as u64);
        let name = name ^ u64::from(run.tie_break(at) == 0) << 63;
        let last_writes = mix(beyond(run.row_time_of(at))) ^ beyond(run.last_active_of(at));
        let wait = run.wait_of(at).map_or(0, |time| mix(mix(!beyond(time))));
        let seed = (name ^ mix(last_writes)).wrapping_add(wait);
        xxh3_64_with_seed(&run.x[at * row_bytes..][..row_bytes], seed)
    })
}
