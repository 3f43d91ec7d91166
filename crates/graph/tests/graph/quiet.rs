//! Quiet nodes leave memory and come back, and neither an answer nor a file shows it.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use shoal_graph::*;

use crate::concurrency::SetOnDrop;
use crate::model::{Pair, Random, copy, schema, timed_schema, with_step};

/// Takes as much out of memory as a server would that has none to spare, for so many ticks.
fn squeeze(replica: &Replica, ticks: usize) {
    replica.limit_row_memory(0);
    for _ in 0..ticks {
        replica.count_tick(true);
        replica.evict(replica.applied());
    }
    replica.page_out_nodes(&|| true).unwrap();
}

fn schemas() -> [Schema; 3] {
    let timed = |window, drop_idle| with_step(timed_schema(window, drop_idle), 10);
    [schema(2, Repeats::Keep), timed(None, false), timed(Some(150), true)]
}

#[test]
fn quiet_nodes_take_a_few_bytes_until_they_are_read_and_still_count_for_a_start() {
    const NODES: u64 = 200_000;
    for schema in schemas() {
        let mut pair = Pair::new(schema, &[], 1);
        let part = pair.write(NODES as usize, 0, 0);
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        let replica = &pair.replica;
        let taken = || replica.node_memory()[0] + replica.row_memory().index_bytes;
        let [all, _] = replica.node_memory();
        squeeze(replica, 20);
        replica.compact(&mut |_| ()).unwrap();
        squeeze(replica, 4);
        // A graph that drops idle nodes keeps its table from row numbers to slots, and the activity at earlier epochs.
        let (quiet, [left, out]) = (taken(), replica.node_memory());
        let most = if replica.schema().drops_idle() { 30 } else { 18 };
        assert!(quiet < most * NODES, "{} bytes a node", quiet / NODES);
        assert!(replica.fixed_bytes() >= left + out && (left + out).abs_diff(all) < all / 5);

        replica.limit_row_memory(u64::MAX);
        replica.evict(replica.applied());
        let (view, named) =
            (replica.view(replica.applied()).unwrap(), &part.nodes[TableId::NODES].named);
        let (ids, handles): (Vec<_>, Vec<_>) = named[50_000..51_000].iter().copied().unzip();
        let (mut located, mut found) = (Vec::new(), Vec::new());
        view.locate(&ids, &mut located).unwrap();
        view.ids(&handles, &mut found).unwrap();
        view.append_rows(&handles, &mut Vec::new()).unwrap();
        assert!(found == ids && located.into_iter().eq(handles.into_iter().map(Some)));
        assert!((1..600_000).contains(&(taken() - quiet)));
        replica.scrub_memory(&mut |_| ()).unwrap();
    }
}

#[test]
fn a_squeezed_replica_answers_as_the_model_does_and_writes_the_files_of_its_peer() {
    // A replica that has been opened again begins with its nodes asleep, or with all of them awake.
    let cases = (0..).zip(schemas()).flat_map(|it| [(it.clone(), 0), (it, u64::MAX)]);
    for ((seed, schema), waking_bytes) in cases {
        let mut pair = Pair::new(schema, &vec![1; 9000], seed);
        let dir = copy(&pair.replica.checkpoint());
        let (peer, pin) = (Replica::open(dir.path()).unwrap(), Epoch(3));
        let mut was_out = 0;
        for number in 1..=12 {
            let created = if number == 1 { 16_000 } else { 300 };
            let part = pair.write(created, 3000, 3000);
            let epoch = pair.replica.applied();
            peer.apply_at(epoch, pair.model.clock(epoch), [&part]).unwrap();
            if pair.model.schema.timed.is_some() && number % 3 == 0 {
                pair.wait(30);
                peer.apply_at(epoch.next(), pair.model.clock(epoch.next()), []).unwrap();
            }
            let (replica, epoch) = (&pair.replica, pair.replica.applied());
            let files = replica.checkpoint().manifest().files.clone();
            let work = match number % 4 {
                0 => Work::Rows { files: files.into_iter().map(|it| it.name).collect() },
                1 => Work::NodeRanges,
                2 => Work::Seal { table: TableId::ROWS, through: pair.model.clock(epoch).max(0) },
                _ => Work::Nodes,
            };
            let work = Some(work).filter(|_| number % 4 != 2 || replica.schema().timed.is_some());
            let pins = Vec::from_iter((pin..Epoch(12)).contains(&epoch).then_some(pin));
            let order =
                Order { number, horizon: epoch, pins: pins.clone(), work, saves_former: true };
            for (replica, is_squeezed) in [(replica, true), (&peer, false)] {
                replica.retain(epoch, &pins);
                replica.order(order.clone());
                // Nodes leave and come back while they are being saved.
                while {
                    if is_squeezed {
                        squeeze(replica, 70);
                    }
                    replica.take_step(&mut |_| ()).unwrap()
                } {}
            }
            assert_eq!(
                replica.checkpoint().manifest().digest(),
                peer.checkpoint().manifest().digest()
            );
            was_out = was_out.max(replica.node_memory()[1]);
            replica.scrub_memory(&mut |_| ()).unwrap();
            if number % 3 == 0 {
                replica.limit_row_memory(pair.random.below(100_000) as u64);
                pins.into_iter().chain([epoch]).for_each(|epoch| pair.check(epoch));
                pair.model.check_count(replica);
            }
            if number == 7 {
                pair.replica = Replica::open(pair.dir.path()).unwrap();
                pair.replica.wake_all_within(waking_bytes);
                if waking_bytes > 0 {
                    pair.check(epoch);
                }
            }
        }
        assert!(was_out > 199_000, "{was_out}");
    }
}

#[test]
fn rows_keep_their_ids_while_their_nodes_fall_asleep_wake_and_move() {
    for (schema, waking_bytes) in
        schemas().into_iter().flat_map(|it| [(it.clone(), 0), (it, u64::MAX)])
    {
        let mut pair = Pair::new(schema, &vec![1; 12_000], 5);
        pair.replica.wake_all_within(waking_bytes);
        for _ in 0..4 {
            pair.write(500, 6000, 0);
        }
        let (replica, nodes) = (&pair.replica, &pair.model.handles);
        let clock = pair.model.clock(replica.applied());
        let is_timed = replica.schema().timed.is_some();
        let seal = is_timed.then(|| Work::Seal { table: TableId::ROWS, through: clock - 1 });
        replica.save_alone(seal, &mut |_| ()).unwrap();
        replica.retain(replica.applied(), &[]);
        replica.compact_fully(&mut |_| ()).unwrap();
        let read = |nodes: &[Handle], is_past: bool| {
            let (view, mut rows) = (replica.view(replica.applied()).unwrap(), Vec::new());
            match is_past && is_timed {
                true => view
                    .rows_as_of(nodes, &vec![clock - 25; nodes.len()])
                    .append(usize::MAX, &mut rows)
                    .map(drop),
                false => view.append_rows(nodes, &mut rows),
            }
            .unwrap();
            rows
        };
        let (expected, done) = ([false, true].map(|it| read(nodes, it)), AtomicBool::new(false));
        let width = expected[0].len() / nodes.len();
        std::thread::scope(|scope| {
            let _done = SetOnDrop(&done);
            for is_past in [false, true] {
                let (read, done, mut random) = (&read, &done, Random(is_past.into()));
                let expected = &expected[usize::from(is_past)];
                scope.spawn(move || {
                    while !done.load(SeqCst) {
                        let first = random.below(nodes.len() - 40);
                        assert!(
                            read(&nodes[first..first + 40], is_past)
                                == expected[first * width..][..40 * width]
                        );
                    }
                });
            }
            for turn in 0..400 {
                replica.limit_row_memory([1 << 20, 1 << 20, 0, 0, 0, 2000, 2000, 0][turn % 8]);
                if turn % 40 == 0 {
                    assert!(read(nodes, turn % 80 == 0) == expected[usize::from(turn % 80 == 0)]);
                }
                replica.evict(replica.applied());
            }
        });
        replica.scrub_memory(&mut |_| ()).unwrap();
        squeeze(replica, 10);
        let asleep = replica.row_memory().index_bytes;
        replica.limit_row_memory(1 << 20);
        replica.evict(replica.applied());
        replica.limit_waking(10_000);
        assert!(read(nodes, false) == expected[0]);
        let RowMemory { index_bytes, used_bytes, .. } = replica.row_memory();
        // Each row in memory has a checksum too.
        assert!(used_bytes > 0 && index_bytes <= asleep + 10_000 + 8 * used_bytes / 4);
    }
}

#[test]
fn quiet_nodes_are_read_and_written_on_the_disk_while_there_is_no_room_to_bring_them_back() {
    for schema in schemas() {
        let mut pair = Pair::new(schema, &[], 1);
        pair.write(60_000, 0, 0);
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        squeeze(&pair.replica, 20);
        pair.replica.limit_waking(0);
        let (view, out) = (pair.replica.view(Epoch(2)).unwrap(), pair.replica.node_memory()[1]);
        let scattered = Vec::from_iter(pair.model.handles.iter().copied().step_by(100));
        view.ids(&scattered, &mut Vec::new()).unwrap();
        assert!(out > 0 && pair.replica.node_memory()[1] == out);

        pair.write(0, 300, 300);
        assert!(pair.replica.node_memory()[1] > out * 9 / 10);
        for room in [0, u64::MAX] {
            pair.replica.limit_waking(room);
            pair.check(pair.replica.applied());
            pair.replica.scrub_memory(&mut |_| ()).unwrap();
            pair.replica.compact_fully(&mut |_| ()).unwrap();
        }
    }
}

#[test]
fn the_index_says_how_much_of_it_leaves_with_the_rows() {
    const NODES: usize = 400_000;
    let mut pair = Pair::new(with_step(timed_schema(None, false), 1), &vec![0; NODES], 1);
    // Nodes with several versions cannot rest, and keep their blocks awake.
    pair.write(0, 3000, 0);
    let replica = &pair.replica;
    replica.save_alone(None, &mut |_| ()).unwrap();
    replica.warm(u64::MAX).unwrap();
    let lasting = || {
        let rows @ RowMemory { index_bytes, used_bytes, woken_bytes, .. } = replica.row_memory();
        let checksums = rows.with_checksums(used_bytes) - used_bytes;
        (index_bytes - checksums - woken_bytes, index_bytes)
    };
    let (expected, awake) = lasting();
    for _ in 0..10 {
        squeeze(replica, 4);
        replica.tidy(&mut |_| ()).unwrap();
    }
    let (_, asleep) = lasting();
    assert!(
        asleep < awake / 3 && asleep.abs_diff(expected) < awake / 50,
        "{awake}, {expected}, {asleep}"
    );
}
