//! Years of writes must not stop a replica, or make its compaction cost more than what is written.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use shoal_graph::*;

use crate::model::{PARTITION, Pair, Random, schema, timed_schema};

#[test]
fn epochs_may_be_any_distance_apart_with_no_compaction_between() {
    let mut pair = Pair::new(schema(1, Repeats::Keep), &[9; 9], 1);
    // Tails count epochs in 24 bits and stripes in 32. Ten years are under 2^34 epochs.
    let epochs =
        [2, 3, 1 << 24, (1 << 24) + 2, (1 << 25) + 7, 1 << 32, (1 << 32) + 1, 1 << 36].map(Epoch);
    for (at, &epoch) in epochs.iter().enumerate() {
        let part = pair.model.part(&mut pair.random, 1, 2, 40);
        pair.replica.apply(epoch, [&part]).unwrap();
        pair.model.apply(epoch, &part);
        pair.replica.retain(Epoch(epoch.0 - 1), &epochs[..at]);
        epochs[..=at].iter().for_each(|&epoch| pair.check(epoch));
    }
    pair.replica.compact(&mut |_| ()).unwrap();
    pair.replica = Replica::open(pair.dir.path()).unwrap();
    epochs.iter().for_each(|&epoch| pair.check(epoch));
}

#[test]
fn a_written_neighbor_takes_four_bytes_and_at_most_five() {
    let bytes_an_entry = |neighbor: Handle| {
        let mut pair = Pair::new(schema(1, Repeats::Keep), &[0], 2);
        let entries = vec![(pair.model.handles[0], neighbor); 1000];
        pair.apply(&Part::from(ListsPart { entries, ..Default::default() }));
        pair.replica.compact_fully(&mut |_| ()).unwrap();
        pair.check_all();
        let files = pair.replica.checkpoint().manifest().files.clone();
        files.iter().find(|file| file.name.starts_with("neighbors")).unwrap().bytes / 1000
    };
    assert_eq!(
        [u32::MAX.into(), 1 << 32, Handle::MAX.0].map(Handle).map(bytes_an_entry),
        [4, 5, 5]
    );
}

#[test]
fn imported_handles_go_on_past_32_bits() {
    let schema = Schema::plain(GraphId(1), Schema::MAX_PARTITIONS, 0, Dtype::Float32);
    let (dir, rows) = (tempfile::tempdir().unwrap(), (1 << 20) + 3);
    let handle = |row| schema.owners().handle(PARTITION, row);
    let list_of = |row| vec![handle(row), Handle(u32::MAX.into()), Handle(1 << 32), Handle::MAX];
    let mut writer = SegmentWriter::create(dir.path(), &schema, PARTITION).unwrap();
    assert!(writer.set_largest_handle(Handle(1 << 40)).is_err());
    writer.set_largest_handle(Handle::MAX).unwrap();
    for row in 0..rows {
        writer.push_node(NodeId(row as i64), &[]).unwrap();
        writer.push_list(&if row < rows - 6 { Vec::new() } else { list_of(row) }).unwrap();
    }
    let mut ids = (0..).map(NodeId).filter(|&id| schema.shard_of(id) == PARTITION);
    let handles = (0..400).flat_map(|it| [(1 << 32) - 200 + it, Handle::MAX.0 - it]).map(Handle);
    let shard = Vec::from_iter(ids.by_ref().zip(handles));
    writer.write_directory(&shard).unwrap();
    writer.finish().unwrap().install(dir.path()).unwrap();

    let view = Replica::open(dir.path()).unwrap().view(Epoch::IMPORT).unwrap();
    assert!(handle(rows - 6).0 < 1 << 32 && handle(rows - 1).0 > 1 << 32);
    for row in rows - 6..rows {
        let (mut list, mut id) = (Vec::new(), Vec::new());
        view.list(handle(row), 0, 9, &mut list).unwrap();
        view.append_rows(&[handle(row)], &mut id).unwrap();
        assert_eq!((list, id), (list_of(row), row.to_le_bytes().to_vec()));
    }
    let known = shard.into_iter().map(|(id, handle)| (id, Some(handle)));
    let (ids, expected): (Vec<_>, Vec<_>) = known.chain(ids.take(99).map(|id| (id, None))).unzip();
    let mut found = Vec::new();
    view.locate(&ids, &mut found).unwrap();
    assert_eq!(found, expected);
}

#[test]
fn handles_are_taken_apart_exactly_up_to_the_last() {
    let mut random = Random(3);
    for partitions in 1..=Schema::MAX_PARTITIONS {
        let (owners, count) = (Owners::new(partitions), u64::from(partitions));
        let last_row = Handle::MAX.0 / count * count;
        for number in [last_row - 1, last_row, Handle::MAX.0, 1 << 32, random.next() >> 24] {
            let place = (PartitionId((number % count) as u32), number / count);
            assert_eq!(owners.place(Handle(number)), place);
            assert_eq!(owners.handle(place.0, place.1), Handle(number));
        }
    }
}

/// With no compactor but the applier, as when a replica catches up faster than it compacts.
#[test]
fn merging_only_what_is_overdue_bounds_the_memory() {
    let pair = Pair::new(schema(1, Repeats::Keep), &[0; 100], 4);
    let entries = (0..100_000).map(|at| (pair.model.handles[at % 100], Handle(7))).collect();
    let part = Part::from(ListsPart { entries, ..Default::default() });
    for epoch in (2..60).map(Epoch) {
        if pair.replica.is_merge_overdue() {
            pair.replica.merge(&mut |_| ()).unwrap();
        }
        pair.replica.apply(epoch, [&part]).unwrap();
        pair.replica.retain(epoch, &[]);
    }
    // In tails and unsaved, each entry would take over 20 bytes.
    let Stats { entries, memory_bytes, .. } = pair.replica.stats();
    assert!(memory_bytes < 16 * entries, "{memory_bytes} bytes for {entries} entries");
}

#[test]
fn compaction_goes_in_small_steps_and_orders_are_taken_meanwhile() {
    const STRIPE_BYTES: u64 = 1 << 20;
    let mut pair = Pair::with_stripes_of(STRIPE_BYTES, schema(1, Repeats::Keep), &[1000; 2000], 5);
    let (mut most_work, mut checkpoints) = (0, 0);
    for _ in 0..24 {
        let nodes = (0..50_000).map(|_| pair.model.handles[pair.random.below(2000)]);
        let part = Part::from(ListsPart {
            entries: nodes.map(|node| (node, node)).collect(),
            ..Default::default()
        });
        pair.apply(&part);
        pair.replica.retain(pair.replica.applied(), &[Epoch(5)]);
        pair.replica.compact(&mut |_| ()).unwrap();
        let Pair { replica, model, .. } = &mut pair;
        while replica.due_merge(false).is_some() {
            // This runs in the middle of the step, so it would hang if the step held what an order needs.
            let mut work = 0;
            let mut pause = |bytes| {
                work += bytes;
                let epoch = replica.applied().next();
                let part = model.part(&mut Random(epoch.0), 1, 1, 50);
                replica.apply(epoch, [&part]).unwrap();
                model.apply(epoch, &part);
                checkpoints += 1;
                replica.order(Order {
                    saves_former: true,
                    number: checkpoints,
                    horizon: epoch,
                    pins: vec![Epoch(5)],
                    work: None,
                });
            };
            replica.merge(&mut pause).unwrap();
            assert_eq!(replica.checkpointed(), replica.applied());
            most_work = most_work.max(work);
        }
    }
    assert!(checkpoints >= 4 && most_work < 3 * STRIPE_BYTES, "{checkpoints} {most_work}");
    pair.replica = Replica::open(pair.dir.path()).unwrap();
    [Epoch(5), pair.replica.applied()].into_iter().for_each(|epoch| pair.check(epoch));
}

/// The busiest merchant of the reference workload gets this far in 47 days.
#[test]
#[ignore = "takes minutes, 35 GB of memory, and as much room in the temporary folder"]
fn a_list_grows_past_four_billion_entries() {
    const IMPORTED: u64 = (1 << 32) - 1000;
    let (dir, schema) = (tempfile::tempdir().unwrap(), schema(1, Repeats::Keep));
    let mut writer = SegmentWriter::create(dir.path(), &schema, PARTITION).unwrap();
    // Pages of zeros take no memory.
    let zeros = vec![0_u64; IMPORTED as usize];
    writer.push_list(zerocopy::transmute_ref!(&zeros[..])).unwrap();
    writer.push_node(NodeId(5), &[0; 2]).unwrap();
    writer.finish().unwrap().install(dir.path()).unwrap();

    let (mut replica, hub) = (Replica::open(dir.path()).unwrap(), Handle(1));
    for epoch in 2..5 {
        let entries = (0..1000).map(|at| (hub, Handle(epoch * 1000 + at))).collect();
        replica
            .apply(Epoch(epoch), [&Part::from(ListsPart { entries, ..Default::default() })])
            .unwrap();
    }
    replica.retain(Epoch(4), &[Epoch(3)]);
    let check = |replica: &Replica| {
        for epoch in [3, 4] {
            let (view, degree) =
                (replica.view(Epoch(epoch)).unwrap(), IMPORTED + (epoch - 1) * 1000);
            let (mut last, mut drawn, mut positions) = (Vec::new(), Vec::new(), Vec::new());
            assert_eq!(view.list(hub, IMPORTED, usize::MAX, &mut last), Ok(degree));
            assert_eq!(last, Vec::from_iter((2000..(epoch + 1) * 1000).map(Handle)));
            let fanout = Fanout(10_000_000);
            view.draw(&[hub], 1, fanout, usize::MAX, &mut Vec::new(), &mut drawn).unwrap();
            draw::positions(1, NodeId(5), degree, fanout, &mut positions);
            let entry =
                |position: u64| Handle(position.checked_sub(IMPORTED).map_or(0, |it| it + 2000));
            assert!(
                drawn.iter().any(|it| it.0 > 0)
                    && drawn.into_iter().eq(positions.into_iter().map(entry))
            );
        }
    };
    check(&replica);
    replica.compact_fully(&mut |_| ()).unwrap();
    check(&replica);
    drop(replica);
    replica = Replica::open(dir.path()).unwrap();
    check(&replica);
}

#[test]
fn no_stripe_is_merged_without_its_memory() {
    let mut pair = Pair::new(schema(1, Repeats::Keep), &[0; 100], 5);
    let has_room = Arc::new(AtomicBool::new(false));
    let is_granted = has_room.clone();
    pair.replica.ask_before_merging(move |_| match is_granted.load(Relaxed) {
        true => Ok(()),
        false => Err("it is full".into()),
    });
    let (replica, pace) = (&pair.replica, &mut |_| ());
    let is_merged =
        || replica.checkpoint().manifest().files.iter().any(|it| it.name.starts_with("neighbors"));
    let entries = vec![(pair.model.handles[0], Handle(7)); 100_000];
    let part = Part::from(ListsPart { entries, ..Default::default() });

    // Applying goes on although a merge is overdue, and a full compaction takes the other steps.
    (2..20).for_each(|epoch| replica.apply(Epoch(epoch), [&part]).unwrap());
    replica.compact_fully(pace).unwrap();
    assert!(matches!(replica.merge(pace), Err(StoreError::NoMemory(_))));
    // The tails cannot hold an epoch that is so much later.
    let apply_late = || replica.apply(Epoch(1 << 25), [&part]);
    assert!(matches!(apply_late(), Err(ApplyError::Disk(StoreError::NoMemory(_)))));
    assert!(!is_merged());

    has_room.store(true, Relaxed);
    apply_late().unwrap();
    assert!(is_merged());
    assert_eq!(replica.stats().entries, 1_900_000);
}

/// Otherwise a full server could not take the very step that frees its memory.
#[test]
fn a_merge_asks_for_no_memory_for_what_has_left_the_window() {
    let mut pair = Pair::new(timed_schema(Some(1_000_000), false), &[0; 10], 6);
    let asked = Arc::new(AtomicU64::new(0));
    let told = asked.clone();
    pair.replica.ask_before_merging(move |room| {
        told.store(room.pending(), Relaxed);
        Ok(())
    });
    pair.write(0, 0, 10_000);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    assert!(asked.load(Relaxed) > 100_000);

    pair.wait(10_000_000);
    pair.replica.retain(pair.replica.applied(), &[]);
    pair.replica.compact_fully(&mut |_| ()).unwrap();
    assert!(asked.load(Relaxed) < 100_000);
}
