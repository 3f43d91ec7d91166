//! Encodes the old catalogs with the tags that `shoal_catalog` has in format 11.
//!
//! What only served calls that were under way is left out, since no old server can reach a new one. So are
//! the reports of checkpoints, which a server's next start would make void. A field that is new in format 11
//! is absent unless it is set here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use shoal_protocol::bookmarks::writes_of;
use shoal_types::{Epoch, GraphId};
use shoal_wire::{Wire, put_nested};

use crate::old::catalog::keys::{Keys, Known, Remembered, Segment};
use crate::old::catalog::{
    Catalog, Catalogs, ClusterId, Digest, EpochRecord, Incarnation, Layout, Log, Move, Outcome,
    PartitionSet, Placement, Server, Standing, Time, Versions, WriteId,
};

/// The format that a conversion makes.
pub const FORMAT: u8 = 11;

/// An entry repeats the ages of epochs, so only this many are kept. An epoch then expires a little late.
const MOST_AGES: usize = 256;
/// It also repeats this many nonces of the latest pins, swaps and restores, in case a client retries one.
const MOST_NONCES: usize = 64;

shoal_wire::newtype! {
    ClusterId(u64) Incarnation(u64) Time(u64) Digest([u8; 16]) PartitionSet(Vec<u8>)
}
shoal_wire::oneof! { Standing { 1: Serving, 2: Lost, 3: Draining, 4: Removed } }
shoal_wire::message! {
    WriteId { 1: begun, 2: nonce }
    Versions { 1: oldest, 2: newest }
    Server {
        1: address, 2: zone, 3: incarnation, 4: versions, 5: standing, 6: silent_since, 7: short_of_space
    }
    Placement { 1: replicas, 2: moving, 3: placed }
    Move { 1: from, 2: to, 3: since }
    Remembered { 1: epoch, 2: position, 3: clock }
    Known { 1: contents, 2: write, 3: since }
    Segment<B> where [B: Default] { 1: first, 2: has_clocks; records, slots, epochs }
    Keys { 1: sealed, 2: prolonged; open, added }
}

/// The parts of a snapshot. Those that hold the keys of writes have the same bytes as before.
pub fn snapshot(old: &mut Catalogs) -> Vec<Bytes> {
    let keys = Vec::from_iter(old.graphs.values_mut().flat_map(|graph| graph.keys.seal()));
    [catalogs(old, old.root.state.layout.leader()).into()].into_iter().chain(keys).collect()
}

/// An entry with the one order `Become`, which takes the catalogs from `before` to `after`.
pub fn entry(before: &Catalogs, after: &Catalogs) -> Bytes {
    let (mut news, none) = (after.clone(), Catalog::default());
    leave_out_the_same(&before.root, &mut news.root);
    let mut inherited = BTreeMap::new();
    for (&id, graph) in &mut news.graphs {
        let keys = std::mem::take(&mut graph.keys.added);
        inherited
            .insert(id, (leave_out_the_same(before.graphs.get(&id).unwrap_or(&none), graph), keys));
    }
    let leader = after.root.state.layout.leader();
    let result = shoal_wire::encode(&(catalogs(&news, leader), inherited));
    let commands = vec![shoal_catalog::Order::Become(result.into())];
    let (elapsed, retention) = Default::default();
    shoal_wire::encode(&shoal_catalog::Entry { elapsed, retention, leader, commands }).into()
}

/// Takes out of `after` the large things that it inherits. Returns the epochs whose records are among them.
fn leave_out_the_same(before: &Catalog, after: &mut Catalog) -> Vec<Range<Epoch>> {
    if after.state.layout == before.state.layout {
        after.state.layout = Arc::default();
    }
    after.keys.sealed.clear();

    let (old, new) = (&before.bookmarks.0, &mut after.bookmarks.0);
    let names = BTreeSet::from_iter(old.keys().chain(new.keys()));
    let changed = names.into_iter().filter(|&name| old.get(name) != new.get(name));
    *new = changed.map(|name| (name.clone(), new.get(name).cloned().unwrap_or_default())).collect();

    let mut kept = Vec::<Range<Epoch>>::new();
    for record in std::mem::take(&mut after.state.log.records) {
        if !before.state.log.record(record.epoch).is_some_and(|it| std::ptr::eq(it, &*record)) {
            after.state.log.records.push_back(record);
        } else if let Some(run) = kept.last_mut().filter(|run| run.end == record.epoch) {
            run.end = record.epoch.next();
        } else {
            kept.push(record.epoch..record.epoch.next());
        }
    }
    kept
}

/// `leader` is the tag of the leader that made the last entry.
fn catalogs(old: &Catalogs, leader: u64) -> Vec<u8> {
    let mut out = Vec::new();
    put_nested(1, &mut out, |out| catalog(&old.root, None, leader, out));
    for (id, graph) in &old.graphs {
        put_nested(2, &mut out, |out| {
            id.put_field(1, out);
            put_nested(2, out, |out| catalog(graph, Some(*id), leader, out));
        });
    }
    out
}

fn catalog(old: &Catalog, id: Option<GraphId>, leader: u64, out: &mut Vec<u8>) {
    let state = &old.state;
    put_nested(1, out, |out| {
        state.revision.put_field(1, out);
        // Nobody noted which entry last changed a graph, so it may have been the very last.
        (state.revision, leader).put_field(16, out);
        state.now.put_field(2, out);
        state.fence.put_field(3, out);
        state.horizon.put_field(4, out);
        state.nodes.put_field(5, out);
        state.edges.put_field(6, out);
        put_nested(7, out, |out| layout(&state.layout, out));
        put_nested(8, out, |out| log(&state.log, out));
    });
    old.position.put_field(2, out);
    // Without feeds, the clock is also the latest time.
    old.clock.map(|clock| (clock, clock)).put_field(3, out);
    old.keys.put_field(4, out);
    put_nested(5, out, |out| old.register.rows.put_field(1, out));
    // Any graph may hold writes without a bookmark. Only an export from now on proves that it has them.
    let mut bookmarks = old.bookmarks.0.clone();
    let unknown = format!("all until revision {} of leader {leader:x}", state.revision);
    bookmarks.extend(id.map(|id| (writes_of(id), unknown.into_bytes())));
    bookmarks.put_field(6, out);

    let ages = old.ages.marks.iter().rev().step_by(old.ages.marks.len() / MOST_AGES + 1).rev();
    put_nested(7, out, |out| Vec::from_iter(ages.copied()).put_field(1, out));
    let latest = old.decided.0.iter().skip(old.decided.0.len().saturating_sub(MOST_NONCES));
    let done = latest.filter(|(_, verdict)| *verdict == Ok(Outcome::Done));
    let verdict = || shoal_catalog::Verdict::Ok(shoal_catalog::Outcome::Done);
    Vec::from_iter(done.map(|&(nonce, _)| (nonce, verdict()))).put_field(9, out);
    // The arbiter has forgotten which nodes were created, so a write must look them up at this epoch.
    put_nested(10, out, |out| state.newest().put_field(5, out));
}

fn layout(old: &Layout, out: &mut Vec<u8>) {
    old.version.put_field(1, out);
    old.cluster.put_field(2, out);
    old.format.map(|_| FORMAT).put_field(3, out);
    old.predecessors.put_field(4, out);
    old.leaders.put_field(5, out);
    old.lineage.put_field(6, out);
    old.names.put_field(7, out);
    old.servers.put_field(8, out);
    let graph = old.graph.clone().map(|it| {
        (shoal_types::Schema::from(it.schema), it.fingerprint, it.placements, it.manifests)
    });
    graph.put_field(9, out);
    old.pins.put_field(10, out);
}

fn log(old: &Log, out: &mut Vec<u8>) {
    old.base.put_field(1, out);
    for it in &old.records {
        put_nested(2, out, |out| record(it, out));
    }
    old.last_cut.put_field(3, out);
}

fn record(old: &EpochRecord, out: &mut Vec<u8>) {
    old.epoch.put_field(1, out);
    old.at.put_field(2, out);
    for write in &old.writes {
        put_nested(3, out, |out| {
            write.write.put_field(1, out);
            write.position.put_field(2, out);
            write.partitions.put_field(3, out);
            write.clock.put_field(4, out);
            shoal_types::Settlement::from(write.nodes.clone()).put_field(5, out);
        });
    }
    old.new_clock.put_field(4, out);
}
