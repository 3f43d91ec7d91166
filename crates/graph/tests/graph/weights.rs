//! Draws by weight from a long list, against the plainest way to make them. `removing` has random histories.

use std::path::Path;

use shoal_graph::*;
use shoal_types::Weight;

const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
const IMPORTED: u64 = 40_000;
const FIRST_CLOCK: Time = IMPORTED as Time / 10;

/// The draw as `docs/draw.md` states it.
pub fn positions(seed: u64, node: u64, weights: &[f32], fanout: Fanout) -> Vec<u64> {
    let mut units =
        Vec::from_iter(weights.iter().map(|&it| (f64::from(it) * 2_f64.powi(48)).ceil() as u128));
    if fanout == Fanout::ALL {
        return (0..).zip(units).filter(|it| it.1 > 0).map(|it| it.0).collect();
    }
    let (mut state, mut left) =
        (mix(mix(seed.wrapping_add(GOLDEN)) ^ node), units.iter().sum::<u128>());
    let pick = || {
        state = state.wrapping_add(GOLDEN);
        let (bits, mut sum) = (u128::from(mix(state)), 0);
        let point = bits * (left >> 64) + ((bits * (left % (1 << 64))) >> 64);
        let at = units.iter().position(|own| {
            sum += own;
            sum > point
        })?;
        left -= std::mem::take(&mut units[at]);
        Some(at as u64)
    };
    std::iter::from_fn(pick).take(fanout.0 as usize).collect()
}

/// A fifth are zero, a few are of any size that is allowed, and the rest are amounts.
pub fn some_weight(number: u64) -> f32 {
    match mix(!number) {
        it if it % 5 == 0 => 0.0,
        it if it % 97 == 0 => f32::from_bits((it >> 32) as u32 % Weight::LIMIT.to_bits()),
        it => (it % 99_991) as f32 / 100.0,
    }
}

/// The second of two attributes becomes the weight.
pub fn with_weight(schema: Schema) -> Schema {
    let weight = Some(Weight { name: "amount".into(), index: 1 });
    schema.with_relation(|it| (it.attributes, it.weight) = (ColumnSet::unnamed(2), weight))
}

/// The list of the node 0, whose entries have their places as their ids, and ten to each time.
struct Hub {
    replica: Replica,
    weight: fn(u64) -> f32,
    /// The epoch that added each entry, and the epoch and the time that removed it.
    entries: Vec<(Epoch, Option<(Epoch, Time)>)>,
}

fn edges(places: std::ops::Range<u64>, weight: fn(u64) -> f32) -> EdgeData {
    let attrs =
        places.clone().flat_map(|it| [-1.0, weight(it)]).flat_map(f32::to_le_bytes).collect();
    let (times, ids) = places.map(|it| (it as Time / 10, it as i64)).unzip();
    EdgeData { times, attrs, ids, known_at: Vec::new() }
}

impl Hub {
    fn new(dir: &Path, is_sealed: bool, weight: fn(u64) -> f32) -> Self {
        let timed = Timed {
            window: Some(FIRST_CLOCK),
            row_step: 1,
            first_clock: FIRST_CLOCK,
            ..Timed::default()
        };
        let schema =
            Schema { timed: Some(timed), ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) };
        let schema = with_weight(schema.with_relation(|it| it.edge_ids = true));
        let mut writer =
            SegmentWriter::with_stripes_of(1 << 17, dir, &schema, PartitionId(0)).unwrap();
        is_sealed.then(|| writer.seal_lists());
        writer.push_node(NodeId(0), &[0; 4]).unwrap();
        writer
            .push_list_with(&[Handle(0); IMPORTED as usize], &edges(0..IMPORTED, weight))
            .unwrap();
        writer.write_directory(&[(NodeId(0), Handle(0))]).unwrap();
        writer.finish().unwrap().install(dir).unwrap();
        let entries = vec![(Epoch::IMPORT, None); IMPORTED as usize];
        Self { replica: Replica::open(dir).unwrap(), weight, entries }
    }

    /// Makes an epoch that adds so many entries, and removes some others from a time on.
    fn write(
        &mut self,
        clock: Time,
        added: u64,
        (removed, known_at): (impl Iterator<Item = u64>, Time),
    ) -> View {
        let (epoch, first) = (self.replica.applied().next(), self.entries.len() as u64);
        let removals = removed.map(|id| {
            self.entries[id as usize].1.get_or_insert((epoch, known_at));
            Removal {
                handles: Some((Handle(0), Handle(0))),
                ends: Default::default(),
                e_id: Some(id as i64),
                time: Some(id as Time / 10),
                given: Some(known_at),
                known_at,
                follows_latest: false,
            }
        });
        let part = ListsPart {
            removals: removals.collect(),
            entries: vec![(Handle(0), Handle(0)); added as usize],
            neighbor_ids: vec![NodeId(0); added as usize],
            edges: edges(first..first + added, self.weight),
            ..ListsPart::default()
        };
        self.entries.extend((0..added).map(|_| (epoch, None)));
        self.replica.apply_at(epoch, clock, [&Part::from(part)]).unwrap();
        self.replica.view(epoch).unwrap()
    }

    fn check(&self, view: &View, fanout: Fanout, window: Option<i64>) {
        let random = |at: u64| mix(at + 100 * view.epoch().0 + u64::from(fanout.0));
        let seeds = &Vec::from_iter((0..3).map(random));
        let until = seeds
            .iter()
            .filter(|_| window.is_some())
            .map(|it| view.clock() + 300 - (it % 1500) as Time);
        let (until, mut wanted) = (&Vec::from_iter(until), Vec::new());
        for (at, &seed) in seeds.iter().enumerate() {
            let times = window.map_or(view.horizon()..=Time::MAX, |it| until[at] - it..=until[at]);
            let is_there = |&at: &u64| {
                let (added, removed) = self.entries[at as usize];
                added <= view.epoch()
                    && times.contains(&(at as Time / 10))
                    && removed.is_none_or(|it| it.0 > view.epoch() || it.1 > *times.end())
            };
            let ids = Vec::from_iter((0..self.entries.len() as u64).filter(is_there));
            let drawn = positions(
                seed,
                0,
                &Vec::from_iter(ids.iter().map(|&it| (self.weight)(it))),
                fanout,
            );
            wanted.extend(drawn.iter().map(|&at| ids[at as usize] as i64));
        }
        let subgraphs = Some(Subgraphs { seeds, until, window, last: false });
        let (draw, mut found) =
            (Draw { seed: 0, fanout, limit: usize::MAX, subgraphs }, EdgeData::default());
        view.draw_by_weight(&[Handle(0); 3], draw, &mut vec![], &mut vec![], Some(&mut found))
            .unwrap();
        assert!(found.ids == wanted, "{draw:?} at {}", view.epoch());
    }

    fn check_all(&self, views: &[&View]) {
        for (fanout, window) in [
            (Fanout(12), None),
            (Fanout(12), Some(2500)),
            (Fanout(600), Some(300)),
            (Fanout::ALL, None),
        ] {
            for view in views {
                self.check(view, fanout, window);
                // A view that is taken later also has the holes of later epochs.
                self.check(&self.replica.view(view.epoch()).unwrap(), fanout, window);
            }
        }
    }
}

fn amount(number: u64) -> f32 {
    some_weight(number) % 1000.0
}

fn play(is_sealed: bool, is_loaded: bool, weight: fn(u64) -> f32) {
    let dir = tempfile::tempdir().unwrap();
    let mut hub = Hub::new(dir.path(), is_sealed, weight);
    is_loaded.then(|| hub.replica.warm(u64::MAX).unwrap());
    let clock = FIRST_CLOCK;
    let pin = hub.write(clock, 0, ((0..4000).step_by(3), clock));
    hub.check_all(&[&pin]);
    // The window passes all of the pin's holes, so the next ones count their positions from another start.
    let moved = hub.write(clock + 500, 8000, (0..0, clock));
    let later = hub.write(clock + 500, 0, ((6000..30_000).step_by(7), clock + 500));
    hub.check_all(&[&later, &pin, &later, &moved]);
    // Some entries and some removals are ahead of the clock.
    let ahead = hub.write(clock + 600, 2000, ((20_000..47_000).step_by(101), clock + 750));
    let passed = hub.write(clock + 780, 0, ((30_000..40_000).step_by(5), clock + 780));
    hub.check_all(&[&pin, &passed, &ahead, &later]);
    hub.replica.scrub_memory(&mut |_| ()).unwrap();
}

#[test]
fn a_long_list_in_a_stripe() {
    play(false, true, amount);
    play(false, true, some_weight);
}

#[test]
fn a_long_list_in_segments() {
    play(true, true, amount);
    play(true, false, amount);
}

#[test]
fn the_sums_count_as_memory() {
    let dir = tempfile::tempdir().unwrap();
    let mut hub = Hub::new(dir.path(), true, amount);
    hub.replica.warm(u64::MAX).unwrap();
    let files = hub.replica.checkpoint().manifest().files.clone();
    let sealed: u64 =
        files.iter().filter(|it| it.name.starts_with("segment")).map(|it| it.bytes).sum();
    let memory = hub.replica.list_memory();
    assert!(memory.used_bytes == memory.all_bytes && memory.all_bytes > sealed + IMPORTED);

    let view = hub.write(FIRST_CLOCK, 0, (0..4000, FIRST_CLOCK));
    let before = hub.replica.fixed_bytes();
    hub.check(&view, Fanout(3), None);
    assert!(hub.replica.fixed_bytes() >= before + 4000 * 32);
}
