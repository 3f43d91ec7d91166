//! Random histories with removals, erasures and weights, against lists that are kept in the plainest way.

use std::path::Path;

use shoal_graph::{
    Draw, Dtype, EdgeData, Epoch, Fanout, GraphId, Handle, ListsPart, NodeId, NodesPart, Order,
    Part, PartitionId, Repeats, Replica, Schema, SegmentWriter, Subgraphs, TableId, Time, Timed,
    View, Work, draw, mix,
};

const NODES: u64 = 12;
const FIRST_CLOCK: Time = 40;
const WINDOW: i64 = 100;
/// Every row and attribute begins with this.
const MARK: &[u8; 6] = b"secret";

#[derive(Clone, Copy, Debug)]
struct Entry {
    neighbor: Handle,
    id: i64,
    known_at: Time,
    weight: f32,
    added: u64,
    removed: Option<(u64, Time)>,
}

struct Model {
    schema: Schema,
    lists: Vec<Vec<Entry>>,
    /// By epoch.
    clocks: Vec<Time>,
    /// The epoch that erased each node.
    erased: [u64; NODES as usize],
    /// One epoch in this many erases a node.
    erases: Option<u64>,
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
        let node = self.below(end);
        if self.is_erased(node, u64::MAX - 1) { self.node() } else { Handle(node) }
    }

    fn is_erased(&self, node: u64, epoch: u64) -> bool {
        self.erased[node as usize] <= epoch
    }

    /// An entry as a read gives it.
    fn as_read(&self, entry: Entry) -> Entry {
        let blank =
            Handle::blank((0..NODES).filter(|&it| self.is_erased(it, self.epoch())).count());
        if self.is_erased(entry.neighbor.0, self.epoch()) {
            Entry { neighbor: blank, id: 0, ..entry }
        } else {
            entry
        }
    }

    fn is_timed(&self) -> bool {
        self.schema.timed.is_some()
    }

    fn epoch(&self) -> u64 {
        self.clocks.len() as u64 - 1
    }

    fn entry(&mut self, own: u64, known_at: Time, edges: &mut EdgeData) -> Entry {
        let (neighbor, id, added) = (self.node(), self.below(8) as i64, self.epoch());
        edges.times.extend(self.is_timed().then_some(known_at));
        edges.ids.extend(self.schema.edge_ids().then_some(id));
        let scale = [1e-15, 1e12].get(self.below(60) as usize).unwrap_or(&0.3);
        let weight = self.below(5) as f32 * scale;
        edges.attrs.extend(
            MARK.iter()
                .chain(&[own as u8, neighbor.0 as u8])
                .chain(&weight.to_le_bytes())
                .take(self.schema.attr_bytes()),
        );
        Entry {
            neighbor,
            id,
            known_at: if self.is_timed() { known_at } else { 0 },
            weight,
            added,
            removed: None,
        }
    }

    fn import(&mut self, dirs: &[&Path]) {
        let lists = Vec::from_iter((0..NODES).map(|node| {
            let (count, mut edges) = (200 >> node, EdgeData::default());
            let mut list = Vec::from_iter(
                (0..count).map(|at| self.entry(node, at * FIRST_CLOCK / count, &mut edges)),
            );
            for entry in list.iter_mut().take(edges.times.len()) {
                entry.removed = Some((1, self.below(200) as Time)).filter(|it| it.1 <= FIRST_CLOCK);
                edges.removed_at.push(entry.removed.map_or(Time::MAX, |it| it.1));
            }
            (list, edges)
        }));
        for dir in dirs {
            let mut writer =
                SegmentWriter::with_stripes_of(2048, dir, &self.schema, PartitionId(0)).unwrap();
            writer.seal_lists();
            for (id, (list, edges)) in (0..).zip(&lists) {
                writer.push_node(NodeId(id), &[&MARK[..], &[id as u8; 2]].concat()).unwrap();
                writer
                    .push_list_with(&Vec::from_iter(list.iter().map(|it| it.neighbor)), edges)
                    .unwrap();
            }
            writer
                .write_directory(&Vec::from_iter(
                    (0..NODES).map(|it| (NodeId(it as i64), Handle(it))),
                ))
                .unwrap();
            writer.finish().unwrap().install(dir).unwrap();
        }
        self.lists = lists.into_iter().map(|it| it.0).collect();
    }

    /// Makes the parts of another epoch. Some of its edges are ahead of the clock.
    fn advance(&mut self) -> Vec<Part> {
        let mut clock = *self.clocks.last().unwrap();
        self.clocks.push(clock);
        let mut parts = Vec::from_iter((0..=self.below(3)).map(|_| {
            let (mut lists, removed) = (ListsPart::default(), (self.epoch(), clock));
            for _ in 0..self.below(3) {
                let (node, neighbor) = (self.node(), self.node());
                let id = Some(self.below(9) as i64).filter(|&it| it < 8 && self.schema.edge_ids());
                if id.is_some() { &mut lists.removed_by_id } else { &mut lists.removed }
                    .push((node, neighbor));
                lists.removed_ids.extend(id);
                let is_meant =
                    |it: &&mut Entry| it.neighbor == neighbor && id.is_none_or(|id| id == it.id);
                self.lists[node.0 as usize]
                    .iter_mut()
                    .filter(is_meant)
                    .for_each(|it| it.removed = it.removed.or(Some(removed)));
            }
            for _ in 0..self.below(20) {
                let (node, ahead) = (self.node(), self.below(3) * self.below(8));
                let entry = self.entry(node.0, clock + ahead as Time, &mut lists.edges);
                lists.entries.push((node, entry.neighbor));
                let list = &mut self.lists[node.0 as usize];
                let is_repeat =
                    list.iter().any(|it| it.neighbor == entry.neighbor && it.removed.is_none());
                if self.schema.repeats() == Repeats::Keep || !is_repeat {
                    list.insert(list.partition_point(|it| it.known_at <= entry.known_at), entry);
                }
            }
            let mut part = Part::from(lists);
            if self.is_timed() {
                part.stamp(clock, &self.schema);
                clock += self.below(3) as Time;
            }
            part
        }));
        *self.clocks.last_mut().unwrap() = clock;
        if self.erases.is_some_and(|one_in| self.below(one_in) == 0) {
            let node = self.node();
            self.erased[node.0 as usize] = self.epoch();
            let (erased, erased_ids) = (vec![node], vec![NodeId(node.0 as i64)]);
            parts.push(NodesPart { erased, erased_ids, ..NodesPart::default() }.into());
        }
        parts
    }

    fn shown(&self, node: u64, epoch: u64, since: Time, until: Time) -> Vec<Entry> {
        let is_shown = |it: &Entry| {
            it.added <= epoch
                && !self.is_erased(node, epoch)
                && !self.is_erased(it.neighbor.0, epoch)
                && (since..=until).contains(&it.known_at)
                && it.removed.is_none_or(|(when, clock)| when > epoch || clock > until)
        };
        self.lists[node as usize].iter().copied().filter(is_shown).collect()
    }

    fn check(&mut self, view: &View) {
        let (gone, nodes): (Vec<_>, Vec<_>) =
            (0..NODES).map(Handle).partition(|it| self.is_erased(it.0, self.epoch()));
        assert!(gone.iter().all(|&it| view.append_rows(&[it], &mut vec![]).is_err()));
        let epoch = view.epoch().0;
        let fanout = [Fanout(3), Fanout(70), Fanout::ALL][self.below(3) as usize];
        let (is_past, last) = (self.is_timed() && self.below(3) > 0, self.below(4) == 0);
        let window =
            Some(self.below(50) as i64).filter(|it| it % 2 == 0 || view.horizon() > Time::MIN);
        let until = (0..if is_past { nodes.len() } else { 0 })
            .map(|_| view.clock() + 10 - self.below(60) as Time);
        let (until, seeds) = (&Vec::from_iter(until), &vec![self.below(1 << 40); nodes.len()]);
        let (mut expected, mut degrees) = (Vec::new(), Vec::new());
        let by_weight = !last && self.schema.edge_ids() && self.below(2) == 0;
        for (at, &Handle(node)) in nodes.iter().enumerate() {
            let whole = self.shown(node, epoch, view.horizon(), Time::MAX);
            degrees.push(whole.len() as u64);
            let list = until.get(at).map_or(whole, |&until| {
                self.shown(node, epoch, window.map_or(Time::MIN, |it| until - it), until)
            });
            let (len, mut positions) = (list.len() as u64, Vec::new());
            match last {
                true => positions.extend(len.saturating_sub(fanout.0.into())..len),
                false if by_weight => {
                    let weights = list.iter().map(|it| it.weight);
                    positions = shoal_oracle::weighted_positions(
                        seeds[0],
                        node as i64,
                        weights,
                        fanout.0 as i32,
                        |_| true,
                    );
                }
                false => {
                    draw::positions(seeds[0], NodeId(node as i64), len, fanout, &mut positions)
                }
            }
            expected.extend(positions.iter().map(|&at| self.as_read(list[at as usize])));
        }
        let subgraphs = Some(Subgraphs { seeds, until, window, last });
        let (draw, mut neighbors, mut edges) =
            (Draw { seed: 0, fanout, limit: usize::MAX, subgraphs }, vec![], EdgeData::default());
        let (counts, data) = (&mut vec![], Some(&mut edges));
        let outcome = match by_weight {
            true => view.draw_by_weight(&nodes, (draw, false), counts, &mut neighbors, data),
            false => view.draw_with(&nodes, draw, counts, &mut neighbors, data),
        };
        if by_weight && outcome == Err(shoal_graph::ReadError::Erased) {
            return assert!(gone.iter().any(|it| !self.is_erased(it.0, epoch)));
        }
        outcome.unwrap();
        assert_eq!(
            neighbors,
            Vec::from_iter(expected.iter().map(|it| it.neighbor)),
            "{draw:?} at {epoch}"
        );
        assert!(edges.ids.iter().zip(&expected).all(|(&id, it)| id == it.id));
        assert!(edges.times.iter().zip(&expected).all(|(&time, it)| time == it.known_at));
        let mut found = Vec::new();
        view.degrees(&nodes, &mut found).unwrap();
        assert_eq!(found, degrees);
    }

    /// No file may have a row or an edge of a node that was erased by an epoch.
    fn check_files(&self, dir: &Path, epoch: Epoch) {
        for path in std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()) {
            let bytes = std::fs::read(&path).unwrap();
            let mut nodes = bytes.windows(8).filter_map(|it| it.strip_prefix(MARK)).flatten();
            let is_parity = path.file_name().unwrap().to_string_lossy().contains("parity");
            assert!(is_parity || !nodes.any(|&it| self.is_erased(it.into(), epoch.0)), "{path:?}");
        }
    }

    /// A listing, taken in pages, must give what a read as of any time sees.
    fn check_listing(&mut self, view: &View) {
        let (node, until, mut neighbors) =
            (self.node(), view.clock() - self.below(30) as Time, Vec::new());
        for from in (0..).step_by(50) {
            let (mut page, mut edges) = (Vec::new(), EdgeData::default());
            view.list_all(
                &[node],
                (from, 50),
                usize::MAX,
                &mut vec![],
                &mut page,
                Some(&mut edges),
            )
            .unwrap();
            let is_seen = |&at: &usize| edges.known_at[at] <= until && until < edges.removed_at[at];
            neighbors.extend((0..page.len()).filter(is_seen).map(|at| page[at]));
            if page.len() < 50 {
                break;
            }
        }
        let shown = self.shown(node.0, view.epoch().0, view.horizon(), until);
        assert_eq!(neighbors, Vec::from_iter(shown.iter().map(|&it| self.as_read(it).neighbor)));
    }
}

/// One replica does its work at once and is often opened again. The other does it some epochs later.
fn run(schema: &Schema, seed: u64) {
    for erases in [None, Some(25)] {
        run_with(schema, seed, erases);
    }
}

fn run_with(schema: &Schema, seed: u64, erases: Option<u64>) {
    let clock = schema.timed.map_or(Time::MIN, |_| FIRST_CLOCK);
    let schema = Schema { has_removals: true, ..schema.clone() };
    let mut model = Model {
        schema,
        lists: Vec::new(),
        clocks: vec![clock; 2],
        erased: [u64::MAX; NODES as usize],
        erases,
        random: seed << 32,
    };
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
        let last =
            model.erased.into_iter().filter(|&it| it < horizon.0).max().map_or(Epoch(0), Epoch);
        for _ in 0..if prompt.due_purge(last).is_some() { 2 } else { model.below(3) / 2 } {
            while slow.take_step(&mut |_| ()).unwrap() {}
            assert_eq!(slow.checkpoint().manifest(), prompt.checkpoint().manifest());
            let work = Some(match model.below(6) {
                0 => Work::Nodes,
                1 => Work::Shelf { table: TableId::LISTS, shelf: model.below(2) as u32 },
                _ => Work::Stripes { table: TableId::LISTS, slot: model.node().0 as u32 },
            });
            let work = prompt.due_purge(last).filter(|_| model.below(4) > 0).or(work);
            number += 1;
            for it in [&prompt, &slow] {
                it.order(Order { number, horizon, pins: pins.clone(), work: work.clone() });
            }
            while prompt.take_step(&mut |_| ()).unwrap() {}
            model.check_files(dirs[0].path(), prompt.purged());
            prompt.scrub(&mut |_| ()).unwrap();
            if model.below(2) == 0 {
                prompt = Replica::open(dirs[0].path()).unwrap();
            }
        }
        for replica in [&prompt, &slow] {
            for readable in pins.iter().copied().chain((horizon.0..=epoch).map(Epoch)) {
                let view = replica.view(readable).unwrap();
                model.check(&view);
                model.is_timed().then(|| model.check_listing(&view));
            }
            let since = replica.view(Epoch(epoch)).unwrap().horizon();
            let ends = |node| {
                model
                    .shown(node, epoch, since, Time::MAX)
                    .into_iter()
                    .map(move |it| 1 + u64::from(it.neighbor.0 == node))
            };
            assert_eq!(
                replica.recount().map(|()| replica.stats().edge_ends),
                Ok((0..NODES).flat_map(ends).sum())
            );
        }
    }
    assert_eq!(prompt.purged() > Epoch(0), erases.is_some());
    if !model.is_timed() {
        slow.retain(slow.applied(), &[]);
        slow.compact_fully(&mut |_| ()).unwrap();
        let left = (0..NODES).flat_map(|it| model.shown(it, model.epoch(), Time::MIN, Time::MAX));
        assert_eq!(slow.stats().entries, left.count() as u64, "removed entries are dropped");
    }
}

fn plain() -> Schema {
    Schema::plain(GraphId(1), 1, 2, Dtype::Float32)
}

fn with_ids(timed: Option<Timed>) -> Schema {
    Schema { timed, ..plain() }.with_relation(|it| {
        (it.edge_ids, it.attributes) = (true, shoal_types::ColumnSet::unnamed(3));
        it.weight = Some(shoal_types::Weight { name: "w".into(), index: 2 })
    })
}

fn timed(window: Option<i64>) -> Schema {
    with_ids(Some(Timed { window, row_step: 1, first_clock: FIRST_CLOCK, ..Timed::default() }))
}

#[test]
fn without_times() {
    run(&with_ids(None), 1);
}

#[test]
fn a_merged_edge_can_come_back() {
    run(&plain().with_relation(|it| it.repeats = Repeats::Merge), 2);
}

#[test]
fn with_times() {
    (3..5).for_each(|seed| run(&timed(None), seed));
}

#[test]
fn with_a_window() {
    (5..9).for_each(|seed| run(&timed(Some(WINDOW)), seed));
}
