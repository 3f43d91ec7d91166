//! Draws from sealed lists, beside the same lists in stripes, for partitions with the shapes of timed M and of H.

use std::path::Path;

use shoal_graph::*;

use crate::{NODES, Random, nanoseconds, quantile};

const DAY: i64 = 86_400_000;
/// The nodes in one partition's share of a batch's last hop.
const PIECE: usize = 4096;

struct Shape {
    name: &'static str,
    nodes: usize,
    entries: usize,
    days: i64,
    /// Seeds are as of any time in this many last days, with each of these windows.
    seed_days: i64,
    windows: &'static [i64],
}

const SHAPES: [Shape; 2] = [
    Shape { name: "M", nodes: NODES, entries: 25_000_000, days: 30, seed_days: 15, windows: &[15] },
    Shape {
        name: "H",
        nodes: 33_333,
        entries: 70_000_000,
        days: 180,
        seed_days: 150,
        windows: &[7, 30],
    },
];

impl Shape {
    /// A node, in proportion to its degree.
    fn node(&self, random: &mut Random) -> usize {
        random.row() as usize * self.nodes / NODES
    }

    fn import(&self, dir: &Path, is_sealed: bool) -> Replica {
        let (span, random) = (self.days * DAY, &mut Random(1));
        let timed = Timed { window: Some(span), first_clock: span + DAY / 2, ..Timed::default() };
        let schema =
            Schema { timed: Some(timed), ..Schema::plain(GraphId(1), 1, 0, Dtype::Float32) };
        let schema = schema.with_relation(|it| it.attributes = ColumnSet::unnamed(2));
        let mut writer = SegmentWriter::create(dir, &schema, PartitionId(0)).unwrap();
        if is_sealed {
            writer.seal_lists();
        }
        let mut degrees = vec![0; self.nodes];
        (0..self.entries).for_each(|_| degrees[self.node(random)] += 1);
        let mut spent = 0.0;
        for (id, degree) in (0..).zip(degrees) {
            let list = Vec::from_iter((0..degree).map(|_| Handle(random.next() >> 40)));
            let mut times = Vec::from_iter(
                list.iter().map(|_| (random.next() >> 1) as i64 % timed.first_clock),
            );
            times.sort_unstable();
            let edges =
                EdgeData { times, attrs: vec![id as u8; 8 * degree], ..EdgeData::default() };
            writer.push_node(NodeId(id), &[]).unwrap();
            spent += nanoseconds(|| writer.push_list_with(&list, &edges).unwrap());
        }
        spent += nanoseconds(|| writer.finish().unwrap().install(dir).unwrap());
        let replica = Replica::open(dir).unwrap();
        let (manifest, entries) = (replica.checkpoint().manifest().clone(), self.entries as f64);
        println!(
            "{}, sealed {is_sealed}: {} files; an entry takes {:.0} ns to import, {:.1} bytes of disk and {:.2} of memory for good",
            self.name,
            manifest.files.len(),
            spent / entries,
            manifest.bytes() as f64 / entries,
            replica.fixed_bytes() as f64 / entries,
        );
        replica.warm(u64::MAX).unwrap();
        let count = 300_000;
        let entries = (0..count).map(|_| (Handle(self.node(random) as u64), Handle(1))).collect();
        let edges = EdgeData {
            times: vec![timed.first_clock; count],
            attrs: vec![0; 8 * count],
            ..EdgeData::default()
        };
        replica
            .apply_at(
                Epoch(2),
                timed.first_clock,
                [&Part::from(ListsPart { entries, edges, ..ListsPart::default() })],
            )
            .unwrap();
        replica
    }

    /// Without a window, it reads the newest graph.
    fn compare(
        &self,
        replicas: &[Replica; 2],
        window: Option<i64>,
        last: bool,
        random: &mut Random,
    ) {
        let views = replicas.each_ref().map(|it| it.view(it.applied()).unwrap());
        let (mut spent, mut answers) =
            <([Vec<f64>; 2], [(Vec<u32>, Vec<Handle>, EdgeData); 2])>::default();
        for _ in 0..1000 {
            let nodes = Vec::from_iter((0..PIECE).map(|_| Handle(self.node(random) as u64)));
            let seeds = Vec::from_iter(nodes.iter().map(|_| random.next()));
            let time = |seed: &u64| views[0].clock() - (seed >> 1) as i64 % (self.seed_days * DAY);
            let until = Vec::from_iter(seeds.iter().filter(|_| window.is_some()).map(time));
            let subgraphs = Some(Subgraphs {
                seeds: &seeds,
                until: &until,
                window: window.map(|it| it * DAY),
                last,
            });
            let draw = Draw { seed: 0, fanout: Fanout(5), limit: usize::MAX, subgraphs };
            for ((view, spent), (counts, neighbors, edges)) in
                views.iter().zip(&mut spent).zip(&mut answers)
            {
                counts.clear();
                neighbors.clear();
                edges.clear();
                spent.push(nanoseconds(|| {
                    view.draw_with(&nodes, draw, counts, neighbors, Some(edges)).unwrap()
                }));
            }
            assert!(answers[0] == answers[1]);
        }
        let [stripes, sealed] = spent.map(|spent| quantile(spent, 0.25) / PIECE as f64);
        println!(
            "  window of {window:?} days, last {last}: {stripes:.0} ns a node from stripes, {sealed:.0} sealed"
        );
    }
}

pub fn read(random: &mut Random) {
    for shape in SHAPES {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let replicas = [0, 1].map(|at| shape.import(dirs[at].path(), at == 1));
        shape.windows.iter().for_each(|&days| shape.compare(&replicas, Some(days), false, random));
        shape.compare(&replicas, Some(shape.windows[0]), true, random);
        shape.compare(&replicas, None, false, random);
    }
}
