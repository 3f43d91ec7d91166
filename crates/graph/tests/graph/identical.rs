//! Replicas that get the same epochs and orders write the same bytes, whatever else happens to each.

use std::collections::BTreeMap;

use shoal_graph::*;
use tempfile::TempDir;

use crate::model::{Pair, Random, check_all, copy, schema, timed_schema, with_step};

enum Logged {
    Epoch(Time, Vec<Part>),
    Order(Order),
}

/// A replica that follows a log at its own pace.
struct Follower {
    replica: Replica,
    dir: TempDir,
    next: usize,
}

impl Follower {
    fn at(checkpoint: &Checkpoint) -> Self {
        let dir = copy(checkpoint);
        Self { replica: Replica::open(dir.path()).unwrap(), dir, next: 0 }
    }

    /// Takes the next entry that is new to it, and returns whether there was one.
    fn follow(&mut self, log: &[(Epoch, Logged)]) -> bool {
        while let Some((epoch, entry)) = log.get(self.next) {
            self.next += 1;
            match entry {
                Logged::Epoch(clock, parts) if *epoch > self.replica.applied() => {
                    self.replica.apply_at(*epoch, *clock, parts).unwrap();
                }
                Logged::Order(order) if order.number > self.replica.last_order() => {
                    assert_eq!(*epoch, self.replica.applied());
                    self.replica.order(order.clone());
                }
                _ => continue,
            }
            return true;
        }
        false
    }
}

/// Makes a random log. The pair carries out each order at once, and the manifest of each step is returned too.
fn lead(
    pair: &mut Pair,
    seals_lists: bool,
    by_range: bool,
) -> (Vec<(Epoch, Logged)>, Vec<Manifest>) {
    let (mut log, mut horizon, mut pins) = (Vec::new(), Epoch::IMPORT, Vec::new());
    let mut manifests = vec![pair.replica.checkpoint().manifest().clone()];
    for _ in 0..if by_range { 200 } else { 90 } {
        let entry = match pair.random.below(10) {
            0..5 => {
                let [created, rows, entries] = [6, 30, 200].map(|most| pair.random.below(most));
                let part = pair.write(created, rows, entries);
                Logged::Epoch(pair.model.clock(pair.replica.applied()), vec![part])
            }
            5 if pair.model.schema.timed.is_some() => {
                let time = 1 + pair.random.below(40);
                pair.wait(time as Time);
                Logged::Epoch(pair.model.clock(pair.replica.applied()), Vec::new())
            }
            _ => {
                let Pair { replica, random, model, .. } = pair;
                pins.retain(|_| random.below(8) > 0);
                pins.extend((random.below(4) == 0).then_some(horizon));
                horizon = replica.applied().min(Epoch(horizon.0 + random.below(4) as u64));
                let files = manifests.last().unwrap().files.iter().map(|file| file.name.clone());
                let work = match random.below(5) {
                    _ if model.schema.timed.is_some_and(|it| it.row_step > 1)
                        && random.below(3) == 0 =>
                    {
                        let through = model.clock(replica.applied()) - random.skewed(60) as Time;
                        let table = TableId::ROWS;
                        Some(if through % 2 == 0 {
                            Work::Seal { table, through }
                        } else {
                            Work::SealSpan { table, through }
                        })
                    }
                    _ if by_range && random.below(3) > 0 => Some(Work::NodeRanges),
                    _ if seals_lists && random.below(2) == 0 => Some(Work::Shelf {
                        table: shoal_graph::TableId::LISTS,
                        shelf: random.skewed(4) as u32,
                    }),
                    0 => None,
                    1 => Some(Work::Nodes),
                    2 => {
                        Some(Work::Rows { files: files.filter(|_| random.below(2) == 0).collect() })
                    }
                    _ => Some(Work::Stripes {
                        table: shoal_graph::TableId::LISTS,
                        slot: random.below(80) as u32,
                    }),
                };
                let number = replica.last_order() + 1;
                let order =
                    Order { number, horizon, pins: pins.clone(), work, saves_former: number > 8 };
                replica.order(order.clone());
                while replica.take_step(&mut |_| ()).unwrap() {
                    manifests.push(replica.checkpoint().manifest().clone());
                }
                Logged::Order(order)
            }
        };
        log.push((pair.replica.applied(), entry));
    }
    (log, manifests)
}

/// Does one thing to a follower that must not show in its files, and returns whether it has more to do.
fn disturb(follower: &mut Follower, log: &[(Epoch, Logged)], random: &mut Random) -> bool {
    let Follower { replica, dir, .. } = follower;
    match random.below(40) {
        0 if random.below(5) == 0 => *follower = Follower::at(&replica.checkpoint()),
        0 => (*replica, follower.next) = (Replica::open(dir.path()).unwrap(), 0),
        1 => replica.retain(Epoch(replica.applied().0 + 5), &[]),
        2 => replica.limit_row_memory(random.below(2000) as u64),
        3..5 => replica.evict(replica.applied()),
        5 => replica.tidy(&mut |_| ()).unwrap(),
        // This prunes every row that it can.
        6 => drop(Round::default().next(replica, &mut |_| ())),
        7..9 => {
            let draft = dir.path().join("manifest.new");
            std::fs::create_dir(&draft).unwrap();
            let _ = replica.take_step(&mut |_| ());
            std::fs::remove_dir(draft).unwrap();
        }
        9..21 => drop(replica.take_step(&mut |_| ()).unwrap()),
        _ => return follower.follow(log) || follower.replica.next_step().is_some(),
    }
    true
}

fn check(schema: Schema) {
    check_with(schema, false, false);
}

fn check_with(schema: Schema, seals_lists: bool, by_range: bool) {
    let seeds = std::env::var("PROPTEST_CASES").map_or(3, |cases| cases.parse().unwrap());
    for seed in 0..seeds {
        let mut pair = Pair::with_stripes_of(
            [1500, 1 << 20][seed as usize % 2],
            schema.clone(),
            &[9; 60],
            seed,
        );
        pair.model.lead = [0, 0, 5][seed as usize % 3];
        let followers = [(); 2].map(|()| Follower::at(&pair.replica.checkpoint()));
        let (log, manifests) = lead(&mut pair, seals_lists, by_range);
        let ranges =
            |it: &Manifest| it.files.iter().filter(|it| it.name.starts_with("names.")).count();
        assert!(!by_range || seed % 2 == 1 || manifests.iter().any(|it| ranges(it) > 1));
        let has_segments =
            manifests.iter().flat_map(|it| &it.files).any(|it| it.name.starts_with("segment."));
        assert!(has_segments || !seals_lists || seed % 2 == 1);
        for mut follower in followers {
            while disturb(&mut follower, &log, &mut pair.random) {
                let own = follower.replica.checkpoint().manifest().clone();
                let led = manifests.iter().find(|it| it.save == own.save).unwrap();
                let others = Vec::from_iter(own.files.iter().filter(|it| !led.files.contains(it)));
                assert!(others.is_empty(), "seed {seed}, {:?}: {others:?}", own.save);
                assert_eq!(own, *led, "seed {seed}");
            }
            assert_eq!(Some(follower.replica.checkpoint().manifest()), manifests.last());
            check_all(&pair.model, &follower.replica).unwrap();
        }
    }
}

#[test]
fn plain_replicas_write_the_same_files() {
    check(schema(3, Repeats::Keep));
}

#[test]
fn replicas_that_merge_repeats_write_the_same_files() {
    check(schema(3, Repeats::Merge));
}

#[test]
fn replicas_with_a_window_write_the_same_files() {
    check(timed_schema(Some(40), false));
}

#[test]
fn replicas_that_seal_steps_write_the_same_files() {
    check(with_step(timed_schema(Some(40), false), 7));
    check(with_step(timed_schema(Some(25), true), 4));
}

#[test]
fn replicas_that_seal_lists_write_the_same_files() {
    check_with(timed_schema(Some(60), true), true, false);
}

#[test]
fn replicas_that_drop_idle_nodes_write_the_same_files() {
    check(timed_schema(Some(25), true));
}

#[test]
fn replicas_that_save_their_nodes_by_range_write_the_same_files() {
    check_with(schema(3, Repeats::Keep), false, true);
    check_with(with_step(timed_schema(Some(40), false), 7), false, true);
    check_with(timed_schema(Some(60), true), false, true);
}

#[test]
fn ordered_work_takes_nothing_from_a_reader_of_an_expired_epoch() {
    for is_of_nodes in [false, true] {
        let mut pair = Pair::new(timed_schema(Some(10), true), &[9; 20], 1);
        pair.write(3, 20, 20);
        let view = pair.replica.view(Epoch(2)).unwrap();
        pair.wait(1000);
        pair.write(3, 3, 3);
        let files = vec!["rows.1.0".to_owned()];
        let work = Some(if is_of_nodes { Work::Nodes } else { Work::Rows { files } });
        pair.replica.order(Order { number: 1, horizon: Epoch(4), work, ..Order::default() });
        pair.replica.take_step(&mut |_| ()).unwrap();
        assert!(matches!(pair.replica.take_step(&mut |_| ()), Err(StoreError::InUse)));
        pair.model.check(&view).unwrap();
        drop(view);
        assert!(pair.replica.take_step(&mut |_| ()).unwrap());
        pair.check_all();
    }
}

#[test]
fn a_slow_reader_of_an_epoch_that_stays_holds_up_no_save_of_the_nodes() {
    let mut pair = Pair::new(timed_schema(Some(10), true), &[9; 20], 1);
    pair.write(3, 20, 20);
    pair.wait(1000);
    pair.write(3, 3, 3);
    let view = pair.replica.view(Epoch(4)).unwrap();
    let (before, work) = (pair.replica.stats().nodes, Some(Work::Nodes));
    pair.replica.order(Order { number: 1, horizon: Epoch(4), work, ..Order::default() });
    while pair.replica.take_step(&mut |_| ()).unwrap() {}
    assert!(pair.replica.stats().nodes < before);
    pair.model.check(&view).unwrap();
}

#[test]
fn a_file_is_put_together_whenever_each_page_and_its_checksum_are_intact_somewhere() {
    let mut pair = Pair::new(schema(600, Repeats::Keep), &[1; 2000], 1);
    let checkpoint = pair.replica.checkpoint();
    let file = checkpoint.manifest().files.iter().max_by_key(|file| file.bytes).unwrap();
    let sound = std::fs::read(checkpoint.path(file)).unwrap();
    let dirs = [(); 3].map(|()| copy(&checkpoint));
    let mut damaged = BTreeMap::new();
    for (prefix, unit) in [("", PAGE_BYTES), ("pages.", 4)] {
        let paths = dirs.each_ref().map(|dir| dir.path().join(format!("{prefix}{}", file.name)));
        let mut copies = paths.each_ref().map(|path| std::fs::read(path).unwrap());
        for at in (0..copies[0].len()).step_by(unit) {
            // The two that are wrong agree, so no vote could tell.
            let spared = pair.random.below(3);
            (0..3).filter(|&copy| copy != spared).for_each(|copy| copies[copy][at] ^= 1);
        }
        damaged.extend(paths.into_iter().zip(copies));
    }
    damaged.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    for (offset, sound) in
        (0..).step_by(Span::BYTES as usize).zip(sound.chunks(Span::BYTES as usize))
    {
        let gather = |dirs: &[TempDir]| {
            let mut span = Span::at(file, offset);
            dirs.iter().for_each(|dir| span.add_folder(dir.path()));
            span.finish()
        };
        assert!(gather(&dirs).as_deref() == Ok(sound));
        assert!(gather(&dirs[..2]).as_deref() != Ok(sound));
    }
}
