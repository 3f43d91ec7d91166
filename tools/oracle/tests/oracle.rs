//! The oracle against answers worked out by hand, and the digest against every small change.

use shoal_oracle::{
    History, Oracle, Parts, Question, Rules, Streaming, UnknownNode, Write, digest, positions,
    row_hashes,
};
use shoal_types::Dtype;
use shoal_workload::{Graph, Shape, Spec, Stream, WriteMix};

#[test]
fn the_draw_gives_the_documented_vectors() {
    let is_row = |line: &&str| line.starts_with("| ");
    let page = include_str!("../../../docs/draw.md").lines();
    let table = page.skip_while(|line| !is_row(line)).take_while(is_row).skip(2);
    let (mut drawn, mut checked) = (Vec::new(), 0);
    for line in table {
        let numbers: Vec<u64> =
            line.split(['|', ',']).filter_map(|cell| cell.trim().parse().ok()).collect();
        positions(numbers[0], numbers[1] as i64, numbers[2], numbers[3] as i32, &mut drawn);
        assert_eq!(drawn, numbers[4..]);
        checked += 1;
    }
    assert!(checked >= 7);
}

/// Nodes 30, 10 and 20. At epoch 3, node 5 appears and 10 gets a new row.
fn small(rules: Rules) -> Result<Oracle, UnknownNode> {
    let import =
        Write { ids: &[30, 10, 20], x: &[3, 1, 2], src: &[30, 20, 10, 10], dst: &[10, 10, 10, 30] };
    let mut history = History::imported(&import, rules)?;
    history.apply(3, &Write { ids: &[5, 10], x: &[5, 9], src: &[20, 5], dst: &[10, 10] })?;
    let refused = history.apply(3, &Write { ids: &[10], x: &[8], src: &[6], dst: &[10] });
    assert_eq!(refused, Err(UnknownNode(6)));
    Ok(Oracle::new(history))
}

#[test]
fn a_list_is_imported_entries_by_id_and_then_written_ones_in_order() {
    let list = |directed, merge, epoch| {
        let batch =
            small(Rules { directed, merge }).unwrap().sample(epoch, &[10], &[-1], 0).unwrap();
        batch.edge_index[..batch.num_sampled_edges[0]]
            .iter()
            .map(|&at| batch.n_id[at as usize])
            .collect::<Vec<_>>()
    };
    assert_eq!(list(false, false, 2), [10, 20, 30, 30]);
    assert_eq!(list(false, false, 3), [10, 20, 30, 30, 20, 5]);
    assert_eq!(list(false, true, 3), [10, 20, 30, 5]);
    assert_eq!(list(true, false, 3), [10, 20, 30, 20, 5]);
}

#[test]
fn a_batch_is_as_promised() {
    let oracle = small(Rules::default()).unwrap();
    let batch = oracle.sample(3, &[5], &[-1, -1], 0).unwrap();
    let by_hand = Parts {
        n_id: &[5, 10, 20, 30],
        edge_index: &[1, 1, 2, 3, 3, 2, 0, 0, 1, 1, 1, 1, 1, 1],
        x: &[5, 9, 2, 3],
        num_sampled_nodes: &[1, 1, 2],
        num_sampled_edges: &[1, 6],
    };
    assert_eq!(batch.digest(), digest(&by_hand), "{batch:?}");
    assert_eq!(oracle.sample(2, &[5], &[1], 0), Err(UnknownNode(5)));
    assert_eq!(oracle.rows(2, &[10]).unwrap(), row_hashes(&[1], 1));
}

#[test]
fn a_generated_graph_is_the_same_as_its_arrays() {
    let graph = Graph::new(Spec {
        shape: Shape::Payments,
        nodes: 5000,
        edges: 100_000,
        dim: 7,
        seed: 3,
        rows: Default::default(),
    })
    .unwrap();
    let ids: Vec<i64> = graph.node_ids(0..5000).collect();
    let (src, dst): (Vec<i64>, Vec<i64>) = graph.edge_ids(0..100_000).unzip();
    let listed = History::imported(
        &Write { src: &src, dst: &dst, ids: &ids, x: &graph.rows(&ids) },
        Rules::default(),
    );
    let [one, other] = [History::generated(&graph), listed.unwrap()].map(|mut history| {
        for number in 0..10 {
            let write = Stream { name: 0, mix: WriteMix::with_edges(500) }.write(&graph, number);
            let x = write.rows(&graph);
            history
                .apply(
                    2 + number / 2,
                    &Write { src: &write.src, dst: &write.dst, ids: &write.ids, x: &x },
                )
                .unwrap();
        }
        Oracle::new(history)
    });
    let batch = |oracle: &Oracle, epoch| oracle.sample(epoch, &ids[..50], &[15, 10, 5], 1).unwrap();
    for epoch in 2..7 {
        assert_eq!(batch(&one, epoch), batch(&other, epoch));
        assert_ne!(batch(&one, epoch), batch(&one, epoch - 1));
    }
}

#[test]
fn every_bit_and_every_position_moves_the_digest() {
    // Zeros are the hard case for a hash made of products.
    let mut arrays = [vec![0; 5], vec![0; 300], vec![0; 2], vec![0; 1]];
    let mut x = vec![0; 5 * 262];
    let of = |arrays: &[Vec<i64>; 4], x: &[u8]| {
        let counts = |array: &[i64]| array.iter().map(|&count| count as usize).collect::<Vec<_>>();
        let (num_sampled_nodes, num_sampled_edges) = (&counts(&arrays[2]), &counts(&arrays[3]));
        digest(&Parts {
            n_id: &arrays[0],
            edge_index: &arrays[1],
            x,
            num_sampled_nodes,
            num_sampled_edges,
        })
    };
    // All differ from each other, so the same change at another position is told apart too.
    let mut seen = std::collections::HashSet::from([of(&arrays, &x)]);
    for bit in 0..x.len() * 8 {
        x[bit / 8] = 1 << (bit % 8);
        assert!(seen.insert(of(&arrays, &x)));
        x[bit / 8] = 0;
    }
    for array in 0..4 {
        for bit in 0..arrays[array].len() * 64 {
            arrays[array][bit / 64] = 1 << (bit % 64);
            assert!(seen.insert(of(&arrays, &x)));
            arrays[array][bit / 64] = 0;
        }
        arrays[array].push(0);
        assert!(seen.insert(of(&arrays, &x)));
        arrays[array].pop();
    }
}

#[test]
fn streaming_gives_the_batches_of_the_whole_oracle() {
    let spec = Spec {
        shape: Shape::Payments,
        nodes: 3000,
        edges: 20_000,
        dim: 4,
        seed: 5,
        rows: Default::default(),
    };
    let graph = Graph::new(spec).unwrap();
    let (mut history, mut streaming) =
        (History::generated(&graph), Streaming::new(&graph, Dtype::Float32));
    let old = Vec::from_iter(graph.node_ids(0..200));
    for epoch in 2..6 {
        // A new node with many edges and a loop, and a new row for an old node.
        let (ids, x) = (&[epoch as i64, old[epoch as usize % 2]], &[epoch as u8; 32]);
        let src = &[&old[..50], &ids[..1]].concat();
        let write = Write { ids, x, src, dst: &[ids[0]; 51] };
        history.apply(epoch, &write).and(streaming.apply(epoch, &write)).unwrap();
    }
    let asked: [(_, &[i64], &[i32]); 5] = [
        (1, &old, &[5, 4, 3]),
        (3, &old[..9], &[-1, 2]),
        (5, &[4, 2], &[-1, 3, 3]),
        (2, &[4], &[1]),
        (4, &old, &[]),
    ];
    let questions =
        asked.map(|(epoch, seeds, fanouts)| Question { epoch, seeds, fanouts, seed: epoch });
    let oracle = Oracle::new(history);
    let expected = questions.map(|it| oracle.sample(it.epoch, it.seeds, it.fanouts, it.seed));
    for most_entries in [1000, usize::MAX] {
        assert!(streaming.sample_all(&questions, most_entries, |batch| batch) == expected);
    }
}
