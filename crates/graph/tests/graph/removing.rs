//! Random histories with removals and weights, against lists that are kept in the plainest way.

use std::path::Path;

use shoal_graph::dating::Dating;
use shoal_graph::{
    ColumnSet, Draw, Dtype, EdgeData, Epoch, Fanout, GraphId, Handle, ListsPart, NodeId, Order,
    Part, PartitionId, Relation, Removal, Repeats, Replica, Schema, SegmentWriter, Subgraphs,
    TableId, Time, Timed, View, Work, draw, mix,
};

use crate::weights::{self, some_weight, with_weight};

const NODES: u64 = 12;
const FIRST_CLOCK: Time = 40;
const WINDOW: i64 = 100;

#[derive(Clone, Debug)]
struct Entry {
    neighbor: Handle,
    id: i64,
    weight: f32,
    time: Time,
    known_at: Time,
    added: u64,
    /// The epoch and the time of each removal that has taken it.
    removed: Vec<(u64, Time)>,
}

impl Entry {
    fn removed_at(&self, epoch: u64) -> Time {
        let times = self.removed.iter().filter(|it| it.0 <= epoch).map(|it| it.1);
        times.min().unwrap_or(Time::MAX)
    }

    fn is_meant(&self, own: u64, removal: &Removal) -> bool {
        removal.handles == Some((Handle(own), self.neighbor))
            && removal.e_id.is_none_or(|it| it == self.id)
            && removal.time.is_none_or(|it| it == self.time)
    }
}

struct Model {
    schema: Schema,
    /// In order of commit.
    lists: Vec<Vec<Entry>>,
    removals: Vec<Removal>,
    /// By epoch.
    clocks: Vec<Time>,
    random: u64,
}

impl Model {
    fn below(&mut self, end: u64) -> u64 {
        self.random += 1;
        mix(self.random) % end
    }

    /// The first nodes are far busier than the others.
    fn node(&mut self) -> Handle {
        let end = self.below(NODES) + 1;
        Handle(self.below(end))
    }

    fn has_clock(&self) -> bool {
        self.schema.timed.is_some()
    }

    fn is_timed(&self) -> bool {
        self.has_clock() && !self.schema.relation().is_untimed
    }

    fn has_weights(&self) -> bool {
        self.schema.relation().weight.is_some()
    }

    fn merges(&self) -> bool {
        self.schema.repeats() == Repeats::Merge
    }

    fn epoch(&self) -> u64 {
        self.clocks.len() as u64 - 1
    }

    fn entry(&mut self, time: Time, clock: Time, edges: &mut EdgeData) -> Entry {
        let (neighbor, id, added) = (self.node(), self.below(8) as i64, self.epoch());
        edges.times.extend(self.is_timed().then_some(time));
        edges.ids.extend(self.schema.edge_ids().then_some(id));
        let weight = some_weight(self.random);
        edges.attrs.extend(
            self.has_weights()
                .then(|| [-1.0, weight].map(f32::to_le_bytes))
                .iter()
                .flatten()
                .flatten(),
        );
        let time = if self.has_clock() { time } else { Time::MIN };
        Entry { neighbor, id, weight, time, known_at: time.max(clock), added, removed: Vec::new() }
    }

    fn import(&mut self, dirs: &[&Path]) {
        let lists = Vec::from_iter((0..NODES).map(|node| {
            let (count, mut edges) = (200 >> node, EdgeData::default());
            let times = (0..count).map(|at| at * FIRST_CLOCK / count);
            let mut list = Vec::from_iter(times.map(|it| self.entry(it, Time::MIN, &mut edges)));
            if self.merges() {
                list.sort_by_key(|it| it.neighbor);
                list.dedup_by_key(|it| it.neighbor);
            }
            if !self.is_timed() {
                let undated = if self.merges() { list.len() } else { list.len() / 2 };
                list[..undated].iter_mut().for_each(|it| it.known_at = Time::MIN);
                edges
                    .known_at
                    .extend(list.iter().filter(|_| self.has_clock()).map(|it| it.known_at));
            }
            let has_past = self.has_clock() && !self.merges();
            for entry in list.iter_mut().filter(|_| has_past) {
                let removed_at = entry.known_at.max(0) + self.below(200) as Time;
                entry.removed.extend((removed_at <= FIRST_CLOCK + 10).then_some((1, removed_at)));
            }
            (list, edges)
        }));
        for dir in dirs {
            let mut writer =
                SegmentWriter::with_stripes_of(2048, dir, &self.schema, PartitionId(0)).unwrap();
            writer.seal_lists();
            for (id, (list, edges)) in (0..).zip(&lists) {
                let neighbors = Vec::from_iter(list.iter().map(|it| it.neighbor));
                let removed_at = Vec::from_iter(list.iter().map(|it| it.removed_at(1)));
                writer.push_node(NodeId(id), &[0; 8]).unwrap();
                if self.has_clock() {
                    writer.note_removed(TableId::LISTS, (&neighbors, edges, &removed_at)).unwrap();
                }
                writer.push_list_with(&neighbors, edges).unwrap();
            }
            let directory = (0..NODES).map(|it| (NodeId(it as i64), Handle(it)));
            writer.write_directory(&Vec::from_iter(directory)).unwrap();
            writer.finish().unwrap().install(dir).unwrap();
        }
        self.lists = lists.into_iter().map(|it| it.0).collect();
    }

    /// A time that may be late, or ahead of the clock.
    fn time_near(&mut self, clock: Time) -> Time {
        match self.has_clock() && !self.merges() {
            true => clock + (self.below(3) * self.below(8)) as Time - self.below(4) as Time,
            false => clock,
        }
    }

    fn remove(&mut self, clock: Time) -> Removal {
        let (node, neighbor, epoch) = (self.node(), self.node(), self.epoch());
        let e_id = Some(self.below(9) as i64).filter(|&it| it < 8 && self.schema.edge_ids());
        let (time, known_at) = (self.time_near(clock), self.time_near(clock));
        let time = (self.is_timed() && e_id.is_none() && self.below(2) == 0).then_some(time);
        let removal = Removal {
            handles: Some((node, neighbor)),
            ends: (NodeId(node.0 as i64), NodeId(neighbor.0 as i64)),
            e_id,
            time,
            given: (self.has_clock() && self.below(4) > 0 && !self.merges()).then_some(known_at),
            known_at: known_at.max(clock),
            follows_latest: false,
        };
        let earlier = self.lists[node.0 as usize].iter_mut();
        let taken =
            earlier.filter(|it| it.is_meant(node.0, &removal) && it.known_at <= removal.known_at);
        taken.for_each(|it| it.removed.push((epoch, removal.known_at)));
        removal
    }

    fn add(&mut self, clock: Time, lists: &mut ListsPart) {
        let (node, time, epoch) = (self.node(), self.time_near(clock), self.epoch());
        let mut entry = self.entry(time, clock, &mut lists.edges);
        lists.entries.push((node, entry.neighbor));
        lists.neighbor_ids.extend(self.has_clock().then_some(NodeId(entry.neighbor.0 as i64)));
        let (is_dated, is_given) = (self.has_clock() && !self.is_timed(), time % 3 != 0);
        lists.dates.extend(is_dated.then_some(time));
        lists.given_dates.extend(is_dated.then_some(if is_given { time } else { Time::MIN }));
        let time = if is_dated && !is_given { entry.known_at } else { time };
        let earlier = self.removals.iter().filter(|it| entry.known_at < it.known_at);
        let own = lists.removals.iter().filter(|it| it.given > Some(time));
        let taking = earlier.chain(own).filter(|it| entry.is_meant(node.0, it));
        entry.removed = taking.map(|it| (epoch, it.known_at)).collect();
        let (merges, list) = (self.merges(), &mut self.lists[node.0 as usize]);
        if !(merges && list.iter().any(|it| it.neighbor == entry.neighbor && it.removed.is_empty()))
        {
            list.push(entry);
        }
    }

    /// Makes the parts of another epoch.
    fn advance(&mut self) -> Vec<Part> {
        let mut clock = *self.clocks.last().unwrap();
        self.clocks.push(clock);
        let parts = Vec::from_iter((0..self.below(4)).map(|_| {
            let removals = (0..self.below(5)).map(|_| self.remove(clock)).collect();
            let mut lists = ListsPart { removals, ..ListsPart::default() };
            (0..self.below(20)).for_each(|_| self.add(clock, &mut lists));
            self.removals.extend(&lists.removals);
            let mut part = Part::decode(&Part::from(lists).encode()).unwrap();
            if self.has_clock() {
                let dating = Dating { clock, latest: clock, has_feeds: true, reached: Some(clock) };
                part.date(dating, &self.schema);
                part.stamp(clock, &self.schema);
                clock += self.below(3) as Time;
            }
            part
        }));
        *self.clocks.last_mut().unwrap() =
            clock + Time::from(self.has_clock() && self.below(4) == 0);
        parts
    }

    /// A list with its removed entries, as of a time or of none.
    fn stored(&self, node: u64, epoch: u64, since: Time, until: Option<Time>) -> Vec<&Entry> {
        let times = since..=until.unwrap_or(Time::MAX);
        let all = self.lists[node as usize].iter();
        let mut list =
            Vec::from_iter(all.filter(|it| it.added <= epoch && times.contains(&it.known_at)));
        if self.is_timed() || until.is_some() {
            list.sort_by_key(|it| it.known_at);
        }
        list
    }

    fn shown(&self, node: u64, epoch: u64, since: Time, until: Option<Time>) -> Vec<&Entry> {
        let mut list = self.stored(node, epoch, since, until);
        list.retain(|it| it.removed_at(epoch) > until.unwrap_or(Time::MAX - 1));
        list
    }

    fn horizon(&self, view: &View) -> Time {
        if self.is_timed() { view.horizon() } else { Time::MIN }
    }

    fn check(&mut self, view: &View) {
        let nodes = Vec::from_iter((0..NODES).chain([0, 0, 1]).map(Handle));
        let (epoch, horizon) = (view.epoch().0, self.horizon(view));
        let fanout = [Fanout(3), Fanout(70), Fanout::ALL][self.below(3) as usize];
        let (is_past, last) = (self.has_clock() && self.below(3) > 0, self.below(4) == 0);
        let window = Some(self.below(50) as i64).filter(|it| it % 2 == 0 || horizon > Time::MIN);
        let until = nodes.iter().filter(|_| is_past);
        let until = &Vec::from_iter(until.map(|_| view.clock() + 15 - self.below(60) as Time));
        let seeds = &vec![self.below(1 << 40); nodes.len()];
        let (mut expected, mut degrees) = (Vec::new(), Vec::new());
        for (at, &Handle(node)) in nodes.iter().enumerate() {
            let whole = self.shown(node, epoch, horizon, None);
            degrees.push(whole.len() as u64);
            let list = until.get(at).map_or(whole, |&until| {
                let since = window.filter(|_| self.is_timed()).map_or(Time::MIN, |it| until - it);
                self.shown(node, epoch, since, Some(until))
            });
            let (len, mut positions) = (list.len() as u64, Vec::new());
            match last {
                _ if self.has_weights() => {
                    let all = Vec::from_iter(list.iter().map(|it| it.weight));
                    positions = weights::positions(seeds[0], node, &all, fanout);
                }
                true => positions.extend(len.saturating_sub(fanout.0.into())..len),
                false => {
                    draw::positions(seeds[0], NodeId(node as i64), len, fanout, &mut positions)
                }
            }
            expected.extend(positions.iter().map(|&at| list[at as usize]));
        }
        let subgraphs = Some(Subgraphs { seeds, until, window, last });
        let draw = Draw { seed: 0, fanout, limit: usize::MAX, subgraphs };
        let (mut neighbors, mut edges) = (Vec::new(), EdgeData::default());
        let draw_with = if self.has_weights() { View::draw_by_weight } else { View::draw_with };
        draw_with(view, &nodes, draw, &mut vec![], &mut neighbors, Some(&mut edges)).unwrap();
        assert!(
            edges
                .attrs
                .chunks(8)
                .zip(&expected)
                .all(|(attrs, it)| attrs[4..] == it.weight.to_le_bytes())
        );
        let wanted = Vec::from_iter(expected.iter().map(|it| it.neighbor));
        assert_eq!(neighbors, wanted, "{draw:?} at {epoch}");
        assert!(edges.ids.iter().zip(&expected).all(|(&id, it)| id == it.id));
        assert!(edges.times.iter().zip(&expected).all(|(&time, it)| time == it.time));
        let mut found = Vec::new();
        view.degrees(&nodes, &mut found).unwrap();
        assert_eq!(found, degrees);
    }

    /// Listings that are taken in pages, with and without the removed entries.
    fn check_listings(&mut self, view: &View) {
        let (node, epoch, since) = (self.node(), view.epoch().0, self.horizon(view));
        let until = (!self.is_timed()).then_some(Time::MAX);
        let (nodes, bounds) = ([node], Vec::from_iter(until));
        let (mut neighbors, mut edges, mut removed_at) = (vec![], EdgeData::default(), vec![]);
        let (mut shown, mut data) = (Vec::new(), EdgeData::default());
        for from in (0..=self.lists[node.0 as usize].len() as u64).step_by(50) {
            let (lists, page, room) = ((&nodes[..], &bounds[..]), (from, 50), usize::MAX);
            let into = (&mut vec![], &mut neighbors, &mut edges);
            view.list_with_removed(lists, page, room, into, &mut removed_at).unwrap();
            view.list_as_of(lists, page, room, &mut vec![], &mut shown, Some(&mut data)).unwrap();
        }
        let stored = self.stored(node.0, epoch, since, until);
        let wanted = stored.iter().map(|it| (it.neighbor, it.removed_at(epoch)));
        assert_eq!(Vec::from_iter(neighbors.into_iter().zip(removed_at)), Vec::from_iter(wanted));
        let left = || stored.iter().filter(|it| it.removed_at(epoch) == Time::MAX);
        assert_eq!(shown, Vec::from_iter(left().map(|it| it.neighbor)));
        assert!(data.known_at.iter().zip(left()).all(|(&time, it)| time == it.known_at));
    }
}

/// One replica does its work at once and is often opened again. The other does it some epochs later.
fn run(schema: &Schema, seed: u64) {
    let clock = schema.timed.map_or(Time::MIN, |_| FIRST_CLOCK);
    let (lists, removals, clocks) = (Vec::new(), Vec::new(), vec![clock; 2]);
    let mut model = Model { schema: schema.clone(), lists, removals, clocks, random: seed << 32 };
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    model.import(&[dirs[0].path(), dirs[1].path()]);
    let [mut prompt, slow] = dirs.each_ref().map(|it| Replica::open(it.path()).unwrap());
    let (mut pins, mut number) = (vec![Epoch(1)], 0);
    for epoch in 2..160_u64 {
        let (parts, horizon) = (model.advance(), Epoch(epoch.saturating_sub(6).max(1)));
        for replica in [&prompt, &slow] {
            replica.apply_at(Epoch(epoch), model.clocks[epoch as usize], &parts).unwrap();
        }
        if model.below(20) == 0 {
            pins.drain(..pins.len().saturating_sub(model.below(3) as usize));
            pins.push(Epoch(epoch));
        }
        if model.below(3) == 0 {
            while slow.take_step(&mut |_| ()).unwrap() {}
            assert_eq!(slow.checkpoint().manifest(), prompt.checkpoint().manifest());
            let work = Some(match model.below(6) {
                0 | 1 => Work::Nodes,
                2 => Work::Shelf { table: TableId::LISTS, shelf: model.below(2) as u32 },
                _ => Work::Stripes { table: TableId::LISTS, slot: model.node().0 as u32 },
            });
            number += 1;
            for it in [&prompt, &slow] {
                it.order(Order {
                    number,
                    horizon,
                    pins: pins.clone(),
                    work: work.clone(),
                    saves_former: true,
                });
            }
            while prompt.take_step(&mut |_| ()).unwrap() {}
            prompt.scrub(&mut |_| ()).unwrap();
            if model.below(2) == 0 {
                prompt = Replica::open(dirs[0].path()).unwrap();
            }
        }
        if model.has_weights() {
            // One replica has its sealed lists on disk, and the other in memory.
            slow.warm(u64::MAX).unwrap();
            slow.scrub_memory(&mut |_| ()).unwrap();
        }
        for replica in [&prompt, &slow] {
            for readable in pins.iter().copied().chain((horizon.0..=epoch).map(Epoch)) {
                let view = replica.view(readable).unwrap().of(TableId::LISTS).unwrap().unwrap();
                model.check(&view);
                model.has_clock().then(|| model.check_listings(&view));
            }
            let since = model.horizon(&replica.view(Epoch(epoch)).unwrap());
            let ends = |node| {
                let list = model.shown(node, epoch, since, None).into_iter();
                list.map(move |it| 1 + u64::from(it.neighbor.0 == node || schema.directed()))
            };
            replica.recount().unwrap();
            assert_eq!(replica.stats().edge_ends, (0..NODES).flat_map(ends).sum());
        }
    }
    if model.is_timed() {
        let files = prompt.checkpoint().manifest().files.clone();
        assert!(files.iter().any(|it| it.name.starts_with("segment")), "nothing was sealed");
    }
}

/// `SHOAL_REMOVING_SEEDS=100` plays more.
fn run_all(schema: &Schema, usual: u64) {
    let seeds = std::env::var("SHOAL_REMOVING_SEEDS").map_or(usual, |it| it.parse().unwrap());
    (0..seeds).for_each(|seed| run(schema, seed));
}

fn graph(timed: Option<Timed>) -> Schema {
    let plain = Schema::plain(GraphId(1), 1, 2, Dtype::Float32);
    Schema { timed, ..plain }.with_relation(|it| it.edge_ids = true)
}

fn timed(window: Option<i64>) -> Schema {
    graph(Some(Timed { window, row_step: 1, first_clock: FIRST_CLOCK, ..Timed::default() }))
}

fn merging(schema: Schema) -> Schema {
    schema.with_relation(|it| (it.repeats, it.edge_ids) = (Repeats::Merge, false))
}

#[test]
fn without_times() {
    run_all(&graph(None), 1);
}

#[test]
fn a_merged_edge_can_come_back() {
    run_all(&merging(graph(None)), 1);
}

fn untimed() -> Schema {
    let mut schema = Schema { timed: timed(None).timed, ..Schema::empty(GraphId(1), 1) };
    let nodes = schema.add_node_type("account");
    schema.add_group(nodes, "x", ColumnSet::unnamed(2), Dtype::Float32);
    let owns = Relation::new(nodes, "owns", nodes);
    schema.add_relation(Relation { is_untimed: true, edge_ids: true, ..owns });
    schema
}

#[test]
fn without_times_in_a_graph_that_has_them() {
    run_all(&untimed(), 2);
    run_all(&merging(untimed()), 1);
}

#[test]
fn with_times() {
    run_all(&timed(None), 2);
}

#[test]
fn with_a_window() {
    run_all(&timed(Some(WINDOW)), 4);
}

#[test]
fn by_weight_without_times() {
    run_all(&with_weight(graph(None)), 1);
    run_all(&with_weight(untimed()), 1);
}

#[test]
fn by_weight_with_times() {
    run_all(&with_weight(timed(None)), 1);
    run_all(&with_weight(timed(Some(WINDOW))), 2);
}
