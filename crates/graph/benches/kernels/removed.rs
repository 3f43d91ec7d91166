//! What removed entries and weights add to a draw, and what it takes to remove them.

use std::path::Path;

use shoal_graph::*;

use crate::{Random, nanoseconds, quantile};

const NODES: u64 = 200_000;
const ENTRIES: u64 = 8_000_000;
/// The first node has this many more.
const HUB: u64 = 5_000_000;
const SPAN: Time = 1 << 30;
const READ: usize = 12_000;

/// A node, in proportion to its degree. A fiftieth of them have 40% of the entries.
fn node(random: &mut Random) -> u64 {
    let (share, busy) = (random.next() as f64 / u64::MAX as f64, NODES / 50);
    match random.next() % 10 {
        0..4 => 1 + (share.powi(3) * busy as f64) as u64,
        _ => busy + (share.powi(2) * (NODES - busy - 1) as f64) as u64,
    }
}

/// Also returns the removals of one entry in a hundred.
fn import(
    dir: &Path,
    is_timed: bool,
    is_sealed: bool,
    has_weights: bool,
) -> (Replica, Vec<Removal>) {
    let timed =
        Timed { window: Some(2 * SPAN), row_step: 1, first_clock: SPAN, ..Timed::default() };
    let schema = Schema {
        timed: is_timed.then_some(timed),
        ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32)
    };
    let weight = has_weights.then(|| shoal_types::Weight { name: "amount".into(), index: 0 });
    let schema = schema.with_relation(|it| {
        (it.attributes, it.weight) = (ColumnSet::unnamed(has_weights.into()), weight)
    });
    let mut writer = SegmentWriter::create(dir, &schema, PartitionId(0)).unwrap();
    if is_sealed {
        writer.seal_lists();
    }
    let (mut degrees, mut removals, random) = (vec![0; NODES as usize], Vec::new(), &mut Random(0));
    (0..ENTRIES).for_each(|_| degrees[node(random) as usize] += 1);
    degrees[0] = HUB;
    for (own, degree) in (0..).zip(degrees) {
        let list = Vec::from_iter((0..degree).map(|_| Handle(random.next() % (1 << 30))));
        let mut times = Vec::from_iter((0..degree).map(|_| (random.next() >> 1) as Time % SPAN));
        times.sort_unstable();
        for (&neighbor, &time) in list.iter().zip(&times).filter(|it| it.0.0 % 100 == 0) {
            // An edge is removed soon after it was made.
            let known_at = if is_timed { time + SPAN / 100 } else { Time::MIN };
            let (handles, ends) = (Some((Handle(own), neighbor)), Default::default());
            removals.push(Removal {
                handles,
                ends,
                e_id: None,
                time: None,
                given: None,
                known_at,
                follows_latest: false,
            });
        }
        times.retain(|_| is_timed);
        writer.push_node(NodeId(own as i64), &[0; 4]).unwrap();
        // Amounts lie between 1 and 20,000, and most are small.
        let amounts = list
            .iter()
            .filter(|_| has_weights)
            .map(|it| (((it.0 >> 8) % 1000) as f32 / 100.0).exp());
        let attrs = amounts.flat_map(f32::to_le_bytes).collect();
        writer.push_list_with(&list, &EdgeData { times, attrs, ..EdgeData::default() }).unwrap();
    }
    writer.finish().unwrap().install(dir).unwrap();
    let replica = Replica::open(dir).unwrap();
    replica.warm(u64::MAX).unwrap();
    (replica, removals)
}

/// The time for each node of a draw of 10, which is as of a random time if it `is_past`.
fn draw(
    view: &View,
    (is_past, by_weight): (bool, bool),
    mut node: impl FnMut(&mut Random) -> u64,
) -> f64 {
    let (random, (mut counts, mut neighbors, mut edges)) =
        (&mut Random(1 << 40), Default::default());
    let times = (0..30).map(|_| {
        let nodes = Vec::from_iter((0..READ).map(|_| Handle(node(random))));
        let seeds = &Vec::from_iter((0..READ).map(|_| random.next()));
        let until = (0..READ).filter(|_| is_past).map(|_| (random.next() >> 1) as Time % SPAN);
        let (until, window) = (&Vec::from_iter(until), is_past.then_some(SPAN / 6));
        let subgraphs = Some(Subgraphs { seeds, until, window, last: false });
        let draw = Draw { seed: 0, fanout: Fanout(10), limit: usize::MAX, subgraphs };
        let took = nanoseconds(|| {
            let draw_with = if by_weight { View::draw_by_weight } else { View::draw_with };
            draw_with(view, &nodes, draw, &mut counts, &mut neighbors, Some(&mut edges)).unwrap()
        });
        counts.clear();
        neighbors.clear();
        edges.clear();
        took / READ as f64
    });
    quantile(times.collect(), 0.25)
}

pub fn run(has_weights: bool) {
    for (label, is_timed, is_sealed) in
        [("no times", false, false), ("times", true, false), ("sealed", true, true)]
    {
        let dir = tempfile::tempdir().unwrap();
        let (replica, removals) = import(dir.path(), is_timed, is_sealed, has_weights);
        let (count, clock) = (removals.len(), if is_timed { SPAN + SPAN / 100 } else { Time::MIN });
        let measure = |state: &str| {
            let view = replica.view(replica.applied()).unwrap();
            let kinds = [(false, false), (false, true), (true, false), (true, true)].into_iter();
            for kind @ (is_past, by_weight) in
                kinds.filter(|it| (is_timed || !it.0) && (has_weights || !it.1))
            {
                let how = if by_weight { "by weight" } else { "uniformly" };
                let mixed = draw(&view, kind, node);
                let small = draw(&view, kind, |random| NODES / 50 + random.next() % (NODES / 8));
                let (hub, when) =
                    (draw(&view, kind, |_| 0), if is_past { "as of a time" } else { "newest" });
                println!(
                    "{label:8} {state:10} {when:12} {how} ns a node: {mixed:6.1} by degree, {small:6.1} if small, {hub:6.1} for the hub"
                );
            }
        };
        measure("imported");
        let apply = |removals| {
            let part = Part::from(ListsPart { removals, ..ListsPart::default() });
            nanoseconds(|| replica.apply_at(replica.applied().next(), clock, [&part]).unwrap())
        };
        let (first, bytes) = (removals[0], replica.fixed_bytes());
        let each = apply(removals) / count as f64;
        measure("1% removed");
        let (again, bytes) = (
            apply(vec![Removal { known_at: clock, ..first }]) / 1e6,
            (replica.fixed_bytes() - bytes) / count as u64,
        );
        println!(
            "{label:8} each of {count} removals took {each:.0} ns and {bytes} bytes, and a search of the hub {again:.1} ms"
        );
    }
}
