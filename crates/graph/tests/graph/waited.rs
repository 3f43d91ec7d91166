//! A replica that moves what has waited for the clock to its disk answers as one that keeps it in memory.

use shoal_graph::*;

use crate::model::{Pair, copy, timed_schema, with_step};

/// All that a view says of its nodes, their rows and their lists.
fn contents(view: &View) -> impl PartialEq + use<> {
    let (mut nodes, mut created, mut rows, mut versions) = (vec![], vec![], vec![], vec![]);
    let (mut counts, mut neighbors, mut edges) = (vec![], vec![], EdgeData::default());
    view.scan(0, usize::MAX, &mut nodes).unwrap();
    view.created(&nodes, &mut created).unwrap();
    view.append_rows(&nodes, &mut rows).unwrap();
    let later = vec![view.clock() + 20; nodes.len()];
    view.rows_as_of(&nodes, &later).append(nodes.len(), &mut rows).unwrap();
    for &node in &nodes {
        let each = |time, row: &[u8], wait| versions.push((node, time, row.to_vec(), wait));
        view.exported_versions(node, 0..usize::MAX, each).unwrap();
    }
    view.list_all(&nodes, (0, 1000), usize::MAX, &mut counts, &mut neighbors, Some(&mut edges))
        .unwrap();
    (created, rows, versions, counts, neighbors, edges)
}

/// The next epoch, its clock and its part. Most of that is ahead of the clock, and some rows are late.
fn next_write(Pair { model, random, replica, .. }: &mut Pair) -> (Epoch, Time, Part) {
    let (epoch, mut part) = (replica.applied().next(), model.part(random, 2, 20, 30));
    model.apply(epoch, &part);
    let (clock, rows) = (model.clock(epoch), &mut part.rows[TableId::ROWS]);
    rows.row_times.iter_mut().for_each(|it| *it = clock + random.skewed(150) as Time);
    rows.given_row_times = rows.row_times.iter().map(|it| it - random.skewed(60) as Time).collect();
    (epoch, clock, Part { may_wait: true, position: Position(epoch.0), ..part })
}

fn moving(seed: u64) -> Pair {
    let mut pair = Pair::new(with_step(timed_schema(None, false), 5), &[3; 20], seed);
    pair.model.lead = 40;
    pair
}

fn files(replica: &Replica) -> Vec<FileEntry> {
    let mut files = replica.checkpoint().manifest().files.clone();
    files.retain(|it| it.name.starts_with("waited."));
    files
}

#[test]
fn every_epoch_keeps_its_contents_and_replicas_write_the_same_files() {
    for seed in 0..std::env::var("PROPTEST_CASES").map_or(4, |cases| cases.parse().unwrap()) {
        let mut pair = moving(seed);
        let dirs = [(); 2].map(|()| copy(&pair.replica.checkpoint()));
        let [plain, mut restarted] = dirs.each_ref().map(|it| Replica::open(it.path()).unwrap());
        let (mut pins, mut horizon, mut number) = (Vec::new(), Epoch::IMPORT, 0);
        for _ in 0..40 {
            let (epoch, clock, part) = next_write(&mut pair);
            for replica in [&pair.replica, &restarted, &plain] {
                replica.apply_at(epoch, clock, [&part]).unwrap();
            }
            if pair.random.below(2) == 0 {
                continue;
            }
            pins.extend((pair.random.below(6) == 0).then_some(horizon));
            (horizon, number) = (Epoch(epoch.0.saturating_sub(12).max(1)), number + 1);
            let work = (pair.random.below(3) == 0).then_some(Work::Nodes);
            let work = if number == 3 { Some(Work::Waited) } else { work };
            let order = Order { number, horizon, pins: pins.clone(), work, ..Order::default() };
            for replica in [&pair.replica, &restarted] {
                replica.order(order.clone());
                while replica.take_step(&mut |_| ()).unwrap() {}
            }
            assert_eq!(pair.replica.checkpoint().manifest(), restarted.checkpoint().manifest());
            restarted = Replica::open(dirs[1].path()).unwrap();
            for at in pins.iter().copied().chain((horizon.0..=epoch.0).map(Epoch)) {
                let [right, one, other] =
                    [&plain, &pair.replica, &restarted].map(|it| contents(&it.view(at).unwrap()));
                assert!(one == right && other == right, "seed {seed}, epoch {at} of {epoch}");
            }
        }
        pair.replica.scrub_memory(&mut |_| ()).unwrap();
        assert!(!files(&pair.replica).is_empty());
    }
}

/// A replica with 20 epochs whose waits have all ended, but for one row of each.
fn after_long_waits() -> Pair {
    let mut pair = moving(1);
    pair.replica.save_alone(Some(Work::Waited), &mut |_| ()).unwrap();
    let before = pair.replica.settled_bytes();
    for _ in 0..20 {
        let (epoch, clock, mut part) = next_write(&mut pair);
        let RowsPart { row_times, given_row_times, .. } = &mut part.rows[TableId::ROWS];
        [row_times, given_row_times].into_iter().for_each(|it| *it.last_mut().unwrap() = 1 << 30);
        pair.replica.apply_at(epoch, clock, [&part]).unwrap();
    }
    let grown = pair.replica.settled_bytes() - before;
    pair.replica.apply_at(Epoch(99), 1 << 20, []).unwrap();
    pair.replica.compact(&mut |_| ()).unwrap();
    assert!(pair.replica.settled_bytes() - before < grown);
    pair
}

#[test]
fn a_file_is_deleted_once_no_epoch_needs_it() {
    let Pair { replica, dir, .. } = after_long_waits();
    let (names, view) = (files(&replica), replica.view(Epoch(5)).unwrap());
    let before = contents(&view);
    replica.retain(Epoch(99), &[]);
    replica.compact(&mut |_| ()).unwrap();
    assert!(files(&replica).is_empty() && contents(&view) == before);
    drop(view);
    replica.tidy(&mut |_| ()).unwrap();
    assert!(!dir.path().join(&names[0].name).exists());
}

#[test]
fn a_damaged_file_fails_only_the_epochs_that_need_it() {
    let Pair { replica, dir, .. } = after_long_waits();
    let path = dir.path().join(&files(&replica)[0].name);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(matches!(replica.view(Epoch(5)), Err(ViewError::Unreadable(Some(_)))));
    assert!(replica.view(Epoch(99)).is_ok());
}

#[test]
fn long_lists_that_wait_for_many_epochs_are_right_at_each_of_them() {
    for (seed, (nodes, entries, lead)) in (0..).zip([(3, 150, 300), (8, 60, 100), (40, 100, 30)]) {
        let mut pair = Pair::new(timed_schema(None, false), &vec![2; nodes], seed);
        pair.model.lead = lead;
        pair.replica.save_alone(Some(Work::Waited), &mut |_| ()).unwrap();
        for write in 1..=24 {
            pair.write(0, 2, entries);
            if write % 12 == 0 {
                pair.check_all();
                pair.replica.save_alone(None, &mut |_| ()).unwrap();
            }
        }
        pair.check_all();
        pair.replica.scrub_memory(&mut |_| ()).unwrap();
    }
}

#[test]
fn a_checkpoint_sends_no_batch_that_is_under_way_to_the_disk_if_there_is_room() {
    let mut pair = moving(2);
    pair.replica.save_alone(Some(Work::Waited), &mut |_| ()).unwrap();
    for limit in [u64::MAX, 1, u64::MAX] {
        let first = pair.replica.applied().next();
        (0..12).for_each(|_| drop(pair.write(1, 5, 60)));
        pair.replica.limit_recalled_memory(limit);
        pair.replica.save_alone(None, &mut |_| ()).unwrap();
        pair.write(1, 5, 60);
        assert_eq!(pair.replica.must_recall(Epoch(first.0 + 6)), limit == 1);
        pair.check_all();
        pair.replica.evict(first);
        assert_eq!(pair.replica.must_recall(Epoch(first.0 + 6)), limit == 1);
        (0..=10).for_each(|_| pair.replica.evict(pair.replica.applied()));
        assert!(pair.replica.must_recall(Epoch(first.0 + 6)));
    }
}
