//! Erasures in steps, and their purges, among writes and other work in a random order.

use std::path::Path;

use shoal_graph::dating::Dating;
use shoal_graph::{
    ColumnSet, Dtype, EdgeData, Epoch, Erasure, GraphId, Handle, ListsPart, NodeId, Order, Part,
    PartitionId, Replica, Schema, SegmentWriter, Spot, TableId, Time, Timed, Trail, Work, mix,
};

const NODES: u64 = 8;
const VICTIM: Handle = Handle(0);
/// The attributes of the victim's edges.
const MARK: [u8; 8] = *b"amt-kept";

struct Life {
    schema: Schema,
    /// The second is opened again after each order.
    replicas: Vec<(Replica, tempfile::TempDir)>,
    /// The length of each list, without the victim's edges.
    degrees: Vec<u64>,
    is_erased: bool,
    is_lean: bool,
    orders: u64,
    random: u64,
}

fn import(dir: &Path, schema: &Schema) -> Replica {
    let mut writer = SegmentWriter::with_stripes_of(2048, dir, schema, PartitionId(0)).unwrap();
    if schema.drops_idle() {
        writer.set_activity(vec![0; NODES as usize].into());
    }
    for id in 0..NODES {
        writer.push_node(NodeId(id as i64), &[0; 8]).unwrap();
        writer.push_list_with(&[], &EdgeData::default()).unwrap();
    }
    let directory = (0..NODES).map(|it| (NodeId(it as i64), Handle(it)));
    writer.write_directory(&Vec::from_iter(directory)).unwrap();
    writer.finish().unwrap().install(dir).unwrap();
    Replica::open(dir).unwrap()
}

fn times() -> Timed {
    Timed { row_step: 1, first_clock: 0, ..Timed::default() }
}

impl Life {
    fn new(timed: Option<Timed>, seed: u64) -> Self {
        let schema = Schema { timed, ..Schema::plain(GraphId(1), 1, 2, Dtype::Float32) }
            .with_relation(|it| it.attributes = ColumnSet::unnamed(2));
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let replicas = dirs.map(|it| (import(it.path(), &schema), it)).into();
        let degrees = vec![0; NODES as usize];
        Self {
            schema,
            replicas,
            degrees,
            is_erased: false,
            is_lean: seed >= 16,
            orders: 0,
            random: seed << 32,
        }
    }

    fn below(&mut self, end: u64) -> u64 {
        self.random += 1;
        mix(self.random) % end
    }

    fn replica(&self) -> &Replica {
        &self.replicas[0].0
    }

    fn apply(&mut self, mut part: Part) {
        let epoch = self.replica().applied().next();
        let clock = self.schema.timed.map_or(Time::MIN, |_| epoch.0 as Time - 1);
        if self.schema.timed.is_some() {
            part.date(
                Dating { clock, latest: clock, has_feeds: false, reached: None },
                &self.schema,
            );
            part.stamp(clock, &self.schema);
        }
        self.replicas.iter().for_each(|it| it.0.apply_at(epoch, clock, [&part]).unwrap());
    }

    /// All the edges of a write have one time.
    fn write(&mut self, edges: u64) {
        let (mut lists, first) = (ListsPart::default(), u64::from(self.is_erased));
        let time = self.schema.timed.map(|_| self.replica().applied().0 as Time);
        for _ in 0..edges {
            let a = Handle(first + self.below(2));
            let b = Handle(3 + self.below(NODES - 3));
            for (own, neighbor) in [(a, b), (b, a)] {
                lists.entries.push((own, neighbor));
                lists.neighbor_ids.extend(time.map(|_| NodeId(neighbor.0 as i64)));
                lists.edges.times.extend(time);
                lists.edges.attrs.extend(if a == VICTIM { MARK } else { [0; 8] });
                self.degrees[own.0 as usize] += u64::from(a != VICTIM);
            }
        }
        self.apply(lists.into());
    }

    fn order(&mut self, work: Option<Work>) {
        self.orders += 1;
        for (replica, _) in &self.replicas {
            let (number, horizon, work) = (self.orders, replica.applied(), work.clone());
            replica.order(Order { number, horizon, pins: Vec::new(), work, saves_former: true });
            while replica.take_step(&mut |_| ()).unwrap() {}
        }
        let (replica, dir) = &mut self.replicas[1];
        *replica = Replica::open(dir.path()).unwrap();
        let [first, second] = [0, 1].map(|at| self.replicas[at].0.checkpoint());
        assert_eq!(first.manifest(), second.manifest());
    }

    fn stir(&mut self) {
        for _ in 0..self.below(4) {
            let (slot, edges) = (self.below(NODES) as u32, 1 << self.below(8));
            match self.below(8) {
                0 => self.order(Some(Work::Nodes)),
                1 => self.order(Some(Work::Stripes { table: TableId::LISTS, slot })),
                2..5 => self.order(None),
                _ => self.write(edges),
            }
        }
    }

    /// The spots of each call of a trace, with one for each entry.
    fn trace(&self) -> Vec<Vec<Spot>> {
        let view = self.replica().view(self.replica().applied()).unwrap();
        let (mut pages, mut trail) = (Vec::new(), Some(Trail::START));
        while let Some(from) = trail {
            let mut spots = Vec::new();
            trail = view.trace((TableId::NODES, &[VICTIM]), from, &mut spots).unwrap();
            pages.push(spots);
        }
        pages
    }

    fn step(&mut self, mut spots: Vec<Spot>, traced: Epoch, is_last: bool) {
        spots.sort_unstable();
        spots.dedup();
        let (table, nodes) = (TableId::NODES, vec![VICTIM]);
        let ids = Vec::from_iter(is_last.then_some(NodeId(0)));
        let erasure = Erasure {
            table,
            nodes,
            spots,
            is_last,
            ids,
            traced,
            entries: 0,
            is_lean: self.is_lean,
            ageless: Vec::new(),
        };
        self.apply(Part { erasure: Some(erasure), ..Part::default() });
        self.is_erased = is_last;
    }

    fn check_lists(&self) {
        for (replica, _) in &self.replicas {
            let (view, mut degrees) = (replica.view(replica.applied()).unwrap(), Vec::new());
            view.degrees(&Vec::from_iter((1..NODES).map(Handle)), &mut degrees).unwrap();
            assert_eq!(degrees, self.degrees[1..]);
            replica.recount().unwrap();
            assert_eq!(replica.stats().edge_ends, degrees.iter().sum());
        }
    }

    fn holders(&self) -> Vec<String> {
        let checkpoint = self.replica().checkpoint();
        let names = checkpoint.manifest().files.iter().map(|it| it.name.clone());
        let holds = |name: &String| {
            let bytes = std::fs::read(checkpoint.dir().join(name)).unwrap();
            bytes.windows(MARK.len()).any(|it| it == MARK)
        };
        names.filter(holds).collect()
    }
}

/// An earlier checkpoint is kept if its manifest says that it is purged, so that must be true from the first on.
#[test]
fn no_file_of_a_purged_checkpoint_has_an_erased_edge() {
    for seed in 0..32 {
        let mut life = Life::new((seed % 2 == 1).then(times), seed);
        life.write(40);
        life.order(None);
        assert!(!life.holders().is_empty());
        life.stir();
        // A gateway that takes over hides the same spots again.
        let (traced, mut spots) = (life.replica().applied(), life.trace().concat());
        let last = spots.split_off(spots.len() / 2);
        for (spots, is_last) in [(spots.clone(), false), (spots, false), (last, true)] {
            life.stir();
            life.step(spots, traced, is_last);
        }
        let erased = life.replica().applied();
        life.check_lists();
        while let Some(work) = life.replica().due_purge(erased) {
            life.order(Some(work));
            life.stir();
        }
        assert_eq!(life.holders(), [""; 0], "seed {seed}");
        life.check_lists();
    }
}

#[test]
fn a_trace_of_many_edges_with_one_time_has_each_once_in_bounded_pages() {
    let mut life = Life::new(Some(times()), 0);
    life.write(150_000);
    let (view, mut degree) = (life.replica().view(Epoch(2)).unwrap(), Vec::new());
    view.degrees(&[VICTIM], &mut degree).unwrap();
    let lengths = Vec::from_iter(life.trace().iter().map(Vec::len));
    assert_eq!(lengths.iter().sum::<usize>() as u64, 2 * degree[0]);
    assert!(lengths.iter().all(|&it| it <= 1 << 16), "{lengths:?}");
}

#[test]
fn an_epoch_keeps_its_count_when_an_erased_node_goes_idle() {
    let mut life = Life::new(Some(Timed { window: Some(3), drop_idle: true, ..times() }), 0);
    life.step(Vec::new(), Epoch(1), true);
    let mut counts = Vec::new();
    for last in 2..10 {
        let count = |epoch| life.replica().size_at(Epoch(epoch)).unwrap().nodes;
        counts.push(count(last));
        assert_eq!(Vec::from_iter((2..=last).map(count)), counts);
        life.apply(Part::default());
    }
    assert_eq!((counts[0], counts[7]), (NODES - 1, 0));
}

#[test]
fn a_hubs_own_list_gets_no_holes() {
    let grown = [0, 16].map(|seed| {
        let mut life = Life::new(Some(times()), seed);
        (0..20).for_each(|_| life.write(2000));
        life.order(None);
        let (traced, mut spots) = (life.replica().applied(), life.trace().concat());
        spots.retain(|it| it.1 == VICTIM);
        let before = life.replica().stats();
        life.step(spots, traced, false);
        assert!(life.replica().stats().edge_ends + 15_000 < before.edge_ends);
        life.order(None);
        life.replica().stats().disk_bytes - before.disk_bytes
    });
    assert!(grown[1] < 20_000 && grown[0] > 200_000, "{grown:?}");
}

#[test]
fn later_edges_are_known_from_the_first_step_on_although_the_log_is_cut() {
    let mut life = Life::new(Some(times()), 16);
    life.write(40);
    let (traced, spots) = (life.replica().applied(), life.trace().concat());
    life.step(spots.clone(), traced, false);
    let watched = life.replica().applied();
    life.write(40);
    let mut later = life.trace().concat();
    later.retain(|it| !spots.contains(it));
    while life.replica().checkpoint().manifest().files.iter().any(|it| it.name.starts_with("log"))
        || life.orders == 0
    {
        let slot = (life.orders % NODES) as u32;
        life.order(Some(Work::Stripes { table: TableId::LISTS, slot }));
        life.order(Some(Work::Nodes));
        life.order(None);
        assert!(life.orders < 100, "the log was not cut");
    }
    let after = |at: usize| life.replicas[at].0.spots_after((TableId::NODES, &[VICTIM]), watched);
    let (mut found, through) = after(0).unwrap().unwrap();
    [&mut found, &mut later].into_iter().for_each(|it| it.sort_unstable());
    assert_eq!((found, through), (later, life.replica().applied()));
    // The other has been opened again, and must search its lists.
    assert!(after(1).unwrap().is_none());
    life.step(Vec::new(), watched, true);
    life.order(None);
    life.check_lists();
}
