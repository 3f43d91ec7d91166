//! What weights and removed entries add to a draw.

use std::hint::black_box;

use shoal_graph::*;
use shoal_types::{ColumnSet, Weight};

use crate::{DRAWN_NODES, ENTRIES, NODES, PARTITIONS, Random, nanoseconds, quantile};

/// Entries whose weights are spread evenly over twelve powers of two.
fn entries(count: usize, random: &mut Random) -> (Vec<Handle>, EdgeData) {
    let weight = |_| (random.next() as u32 % (12 << 23) + (127 << 23)).to_le_bytes();
    let edges = EdgeData { attrs: (0..count).flat_map(weight).collect(), ..EdgeData::default() };
    ((0..count).map(|_| Handle::imported(random.next() as u32 % 5_000_000)).collect(), edges)
}

pub fn run() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut Random(0));
    let schema = Schema::plain(GraphId(1), PARTITIONS, 1, Dtype::Float32).with_relation(|it| {
        (it.attributes, it.weight) =
            (ColumnSet::unnamed(1), Some(Weight { name: "w".into(), index: 0 }));
    });
    let import = |partition| {
        let (dir, mut degrees) = (&dir.path().join(format!("{partition}")), vec![0; NODES]);
        (0..ENTRIES).for_each(|_| degrees[random.row() as usize] += 1);
        let mut writer = SegmentWriter::create(dir, &schema, PartitionId(partition)).unwrap();
        let mut removed = Vec::new();
        for (row, degree) in (0..).zip(degrees) {
            let ((list, edges), own) =
                (entries(degree, random), Handle::imported(row * PARTITIONS + partition));
            writer.push_list_with(&list, &edges).unwrap();
            writer.push_node(NodeId((random.next() >> 1) as i64), &[0; 4]).unwrap();
            removed.extend(list.into_iter().filter(|it| it.0 % 100 == 0).map(|it| (own, it)));
        }
        writer.finish().unwrap().install(dir).unwrap();
        (Replica::open(dir).unwrap(), ListsPart { removed, ..ListsPart::default() })
    };
    let (replicas, removals): (Vec<_>, Vec<_>) = (0..PARTITIONS).map(import).unzip();
    read("imported", &replicas, random);

    for (partition, replica) in (0..).zip(&replicas) {
        for _ in 0..100 {
            let (neighbors, edges) = entries(ENTRIES / 2000, random);
            let entries = neighbors.into_iter().map(|it| (random.node(partition), it)).collect();
            let part = ListsPart { entries, edges, ..ListsPart::default() };
            replica.apply(replica.applied().next(), [&part.into()]).unwrap();
        }
    }
    read("5% written", &replicas, random);

    for (replica, part) in replicas.iter().zip(removals) {
        replica.apply(replica.applied().next(), [&part.into()]).unwrap();
    }
    read("and 1% removed", &replicas, random);
}

fn read(label: &str, replicas: &[Replica], random: &mut Random) {
    let (mut counts, mut neighbors, mut edges) = (Vec::new(), Vec::new(), EdgeData::default());
    let mut times = [const { Vec::new() }; 2];
    for round in 0..800 {
        let (partition, by_weight) = (round % PARTITIONS, round / PARTITIONS % 2 == 1);
        let (replica, nodes) =
            (&replicas[partition as usize], random.distinct(partition, DRAWN_NODES));
        let view = replica.view(replica.applied()).unwrap();
        let draw =
            Draw { seed: random.next(), fanout: Fanout(5), limit: usize::MAX, subgraphs: None };
        let took = nanoseconds(|| match by_weight {
            true => view
                .draw_by_weight(
                    &nodes,
                    (draw, false),
                    &mut counts,
                    &mut neighbors,
                    Some(&mut edges),
                )
                .unwrap(),
            false => {
                view.draw_with(&nodes, draw, &mut counts, &mut neighbors, Some(&mut edges)).unwrap()
            }
        });
        times[usize::from(by_weight)].push(took / DRAWN_NODES as f64);
        counts.clear();
        black_box(&mut neighbors).clear();
        black_box(&mut edges).attrs.clear();
    }
    let [uniform, weighted] = times.map(|times| quantile(times, 0.5));
    println!("{label:16} a draw of 5 takes {uniform:5.1} ns, and {weighted:5.1} by weight");
}
