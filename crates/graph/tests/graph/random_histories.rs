//! Any order of writes, compactions, expiries, restarts and copies leaves every readable epoch exact.

use proptest::prelude::*;
use shoal_graph::*;

use crate::model::{Pair, copy, schema, timed_schema, with_step};

#[derive(Clone, Debug)]
enum Step {
    /// One epoch of some parts, after some epochs that change nothing here.
    Write {
        skipped: u64,
        parts: usize,
        created: usize,
        rows: usize,
        entries: usize,
    },
    Checkpoint,
    CompactFully,
    /// Seals the steps that ended this long before the clock, perhaps as one span, and prunes their versions.
    Seal(Time, bool),
    /// One step of compaction, if one is due.
    Merge,
    /// An epoch that moves the clock on by so much, in a graph that has one.
    Wait(Time),
    /// An epoch that changes the window or the row step, in a graph with times.
    ChangeRules(Option<i64>, Option<i64>),
    /// Evicts the rows that were replaced this many epochs ago.
    Evict(u64),
    /// Gives the rows memory for this many, and the sealed lists as many KiB.
    LimitMemory(u64),
    Warm,
    /// A loader reads the slices that end this long before the clock, with this window, while the lists do not all fit.
    Announce(Vec<Time>, i64),
    /// Moves the horizon on. It may pass what has been applied, as when a replica is behind.
    Expire(u64),
    Pin(u64),
    Unpin(usize),
    /// Of this many epochs ago.
    HoldView(u64),
    DropViews,
    Restart,
    Copy,
}

fn step() -> impl Strategy<Value = Step> {
    let entries = prop_oneof![3 => 0..20_usize, 1 => 0..600_usize];
    prop_oneof![
           12 => (0..4_u64, 0..3_usize, 0..4_usize, 0..8_usize, entries).prop_map(
               |(skipped, parts, created, rows, entries)| Step::Write { skipped: skipped / 3, parts, created, rows, entries }
           ),
           2 => Just(Step::Checkpoint),
           3 => Just(Step::CompactFully),
    6 => Just(Step::Merge),
    5 => (0..9_i64, any::<bool>()).prop_map(|it| Step::Seal(it.0, it.1)),
    2 => (prop::option::of(1..90_i64), prop::option::of(1..20_i64)).prop_map(|it| Step::ChangeRules(it.0, it.1)),
    2 => (1..60_i64).prop_map(Step::Wait),
           8 => (0..4_u64).prop_map(Step::Evict),
           2 => (0..200_u64).prop_map(Step::LimitMemory),
           1 => Just(Step::Warm),
           2 => (prop::collection::vec(-9..120_i64, 1..4), 0..40_i64).prop_map(|it| Step::Announce(it.0, it.1)),
           1 => Just(Step::DropViews),
           2 => (0..8_u64).prop_map(Step::Expire),
           2 => (0..6_u64).prop_map(Step::Pin),
           1 => (0..4_usize).prop_map(Step::Unpin),
           2 => prop_oneof![Just(0), 0..8_u64].prop_map(Step::HoldView),
           1 => Just(Step::Restart),
           1 => Just(Step::Copy),
       ]
}

fn schemas() -> impl Strategy<Value = Schema> {
    let dim = prop::sample::select(vec![0, 1, 2, 3, 7, 64, 601]);
    let repeats = prop::sample::select(vec![Repeats::Keep, Repeats::Merge]);
    prop_oneof![
        4 => (dim, repeats).prop_map(|(dim, repeats)| schema(dim, repeats)),
        1 => Just(schema(1, Repeats::Merge).with_relation(|it| it.attributes = ColumnSet::unnamed(2))),
        1 => Just(timed_schema(None, false)),
        4 => (0..80_i64, any::<bool>()).prop_map(|(window, drops)| timed_schema(Some(window), drops)),
        4 => (prop::option::weighted(0.8, 0..80_i64), any::<bool>(), 2..20_i64).prop_map(
            |(window, drops, step)| with_step(timed_schema(window, drops && window.is_some()), step)
        ),
    ]
}

struct Run {
    pair: Pair,
    log: Vec<(Epoch, Vec<Part>)>,
    horizon: Epoch,
    pins: Vec<Epoch>,
    held: Vec<View>,
    opened_at: Epoch,
    seals_lists: bool,
    /// The slices that were last announced, each with its window.
    announced: Vec<(std::ops::Range<Time>, i64)>,
}

impl Run {
    fn take(&mut self, step: Step) {
        let Pair { replica, model, random, dir } = &mut self.pair;
        let applied = replica.applied();
        match step {
            Step::Write { skipped, parts, created, rows, entries } => {
                let epoch = Epoch(applied.0 + 1 + skipped);
                let mut part = |_| {
                    let part = model.part(random, created, rows, entries);
                    model.apply(epoch, &part);
                    Part::decode(&part.encode()).unwrap()
                };
                let parts: Vec<_> = (0..parts).map(&mut part).collect();
                replica.apply_at(epoch, model.clock(epoch), &parts).unwrap();
                self.log.push((epoch, parts));
            }
            Step::Checkpoint => replica.compact(&mut |_| ()).unwrap(),
            Step::Merge => {
                replica.merge(&mut |_| ()).unwrap();
                if applied.0.is_multiple_of(2) {
                    replica.save_alone(Some(Work::NodeRanges), &mut |_| ()).unwrap();
                }
            }
            Step::Seal(ago, is_span) => {
                let (table, through) = (TableId::ROWS, model.clock(applied).saturating_sub(ago));
                let work = if is_span {
                    Work::SealSpan { table, through }
                } else {
                    Work::Seal { table, through }
                };
                replica.save_alone(Some(work), &mut |_| ()).unwrap();
                replica.tidy(&mut |_| ()).unwrap();
            }
            Step::Wait(_) | Step::ChangeRules(..) if model.schema.timed.is_none() => (),
            Step::ChangeRules(window, row_step) => {
                model.change_rules(applied.next(), window, row_step);
                replica.learn(&model.schema).unwrap();
                return self.take(Step::Wait(0));
            }
            Step::Wait(time) => {
                self.pair.wait(time);
                self.log.push((applied.next(), Vec::new()));
            }
            Step::CompactFully => replica.compact_fully(&mut |_| ()).unwrap(),
            Step::Evict(ago) => {
                replica.evict(Epoch(applied.0.saturating_sub(ago)));
                if cfg!(target_os = "linux") && ago == 1 {
                    replica.page_out_nodes(&|| true).unwrap();
                }
            }
            Step::LimitMemory(rows) => {
                replica.limit_row_memory(rows * model.schema.row_bytes() as u64);
                replica.limit_list_memory(rows << 10);
            }
            Step::Warm => replica.warm(u64::MAX).unwrap(),
            Step::Announce(..) if model.schema.timed.is_none() => (),
            Step::Announce(ago, window) => {
                let clock = model.clock(applied).max(0);
                let cursor = |end: Time| TimeCursor { now: end - 9..end, next: end..end + 4 };
                let outlook = Outlook {
                    loader: 1,
                    cursors: ago.iter().map(|it| cursor(clock - it)).collect(),
                };
                replica.limit_list_memory(replica.list_memory().all_bytes.saturating_sub(1));
                // The checks have read the newest graph, which would otherwise keep all the memory.
                while replica.list_memory().newest_bytes > 0 {
                    replica.evict(Epoch::IMPORT);
                }
                let (Ok(view), nodes) = (replica.view(applied), &model.handles) else { return };
                let nodes =
                    Vec::from_iter(nodes.iter().copied().filter(|&it| model.exists(it, applied)));
                for table in [TableId::ROWS, model.schema.relation().table] {
                    replica.expect(table, &outlook, Some(window), 1000);
                }
                for end in ago.iter().map(|it| clock - it).filter(|&it| it > view.horizon()) {
                    let (seeds, until) = (&vec![0; nodes.len()], &vec![end - 1; nodes.len()]);
                    let subgraphs =
                        Some(Subgraphs { seeds, until, window: Some(window), last: false });
                    let draw = Draw { seed: 0, fanout: Fanout::ALL, limit: usize::MAX, subgraphs };
                    _ = view.draw_with(&nodes, draw, &mut vec![], &mut vec![], None);
                }
                self.announced =
                    outlook.cursors.iter().map(|it| (it.now.start..it.next.end, window)).collect();
                replica.count_tick(true);
                replica.evict(Epoch::IMPORT);
                replica.warm(u64::MAX).unwrap();
            }
            Step::DropViews => self.held.clear(),
            Step::Expire(epochs) => self.horizon.0 = (self.horizon.0 + epochs).min(applied.0 + 2),
            Step::Pin(after) => self.pins.push(Epoch(self.horizon.0 + after)),
            Step::Unpin(at) if at < self.pins.len() => drop(self.pins.remove(at)),
            Step::Unpin(_) => (),
            Step::HoldView(ago) => {
                self.held.extend(replica.view(Epoch(applied.0.saturating_sub(ago).max(1))));
            }
            Step::Restart => self.reopen(),
            Step::Copy => {
                *dir = copy(&replica.checkpoint());
                self.reopen();
            }
        }
        self.pair.replica.retain(self.horizon, &self.pins);
    }

    fn reopen(&mut self) {
        let replica = Replica::open(self.pair.dir.path()).unwrap();
        if self.seals_lists {
            replica.seal_lists();
        }
        assert_eq!(replica.applied(), self.pair.replica.checkpointed());
        self.opened_at = replica.applied();
        replica.learn(&self.pair.model.schema).unwrap();
        for (epoch, parts) in self.log.iter().filter(|(epoch, _)| *epoch > self.opened_at) {
            replica.apply_at(*epoch, self.pair.model.clock(*epoch), parts).unwrap();
        }
        self.pair.replica = replica;
    }

    fn check(&self) {
        let Pair { replica, model, .. } = &self.pair;
        let applied = replica.applied();
        assert_eq!(replica.view(applied.next()).err(), Some(ViewError::NotYet));
        for epoch in (1..=applied.0).map(Epoch) {
            if epoch < self.horizon && !self.pins.contains(&epoch) {
                assert_eq!(replica.view(epoch).err(), Some(ViewError::Expired));
                continue;
            }
            self.pair.check(epoch);
            if epoch == applied || self.pins.contains(&epoch) {
                let view = replica.view(epoch).unwrap();
                self.announced
                    .iter()
                    .for_each(|(slice, window)| model.check_slice(&view, slice, *window));
            }
            let (since, mut changed) = (Epoch(epoch.0.saturating_sub(3)), Vec::new());
            let known = replica.view(epoch).unwrap().changed_since(since, usize::MAX, &mut changed);
            assert_eq!(known, since >= self.opened_at);
            assert_eq!(changed, if known { model.writings(since, epoch) } else { Vec::new() });
        }
        model.check_count(replica);
        self.held.iter().for_each(|view| model.check(view).unwrap());
        if model.schema.timed.is_none_or(|timed| timed.window.is_none()) {
            model.check_stats(replica.stats());
        }
    }
}

/// The histories mostly wait for the disk, so they are divided among this many threads.
const THREADS: u32 = 8;

#[test]
fn a_replica_matches_the_model() {
    let cases = std::env::var("PROPTEST_CASES").map_or(160, |cases| cases.parse::<u32>().unwrap());
    let check_some = || {
        let config = ProptestConfig {
            source_file: Some(file!()),
            ..ProptestConfig::with_cases(cases.div_ceil(THREADS))
        };
        proptest!(config, |(
            schema in schemas(),
            stripe_bytes in prop::sample::select(vec![600, 6000, 1 << 20]),
            degrees in prop_oneof![Just(vec![]), prop::collection::vec(0..120_usize, 0..6), prop::collection::vec(0..30_usize, 0..150)],
            seed: u64,
            steps in prop::collection::vec(step(), 0..100),
        )| check_history(schema, stripe_bytes, &degrees, seed, steps));
    };
    std::thread::scope(|threads| (0..THREADS).for_each(|_| drop(threads.spawn(check_some))));
}

fn check_history(
    schema: Schema,
    stripe_bytes: u64,
    degrees: &[usize],
    seed: u64,
    steps: Vec<Step>,
) {
    let seals_lists = seed % 5 > 1;
    let new = if seals_lists { Pair::sealing } else { Pair::with_stripes_of };
    let mut pair = new(stripe_bytes, schema.clone(), degrees, seed);
    pair.model.lead = [0, 0, 5, 40][seed as usize % 4];
    if pair.model.lead > 0 && !seed.is_multiple_of(3) {
        pair.replica.save_alone(Some(Work::Waited), &mut |_| ()).unwrap();
    }
    let (horizon, opened_at) = (Epoch::IMPORT, Epoch::IMPORT);
    let mut run = Run {
        pair,
        log: vec![],
        horizon,
        pins: vec![],
        held: vec![],
        opened_at,
        seals_lists,
        announced: vec![],
    };
    for step in steps {
        let checks = matches!(
            step,
            Step::CompactFully
                | Step::Seal(..)
                | Step::ChangeRules(..)
                | Step::Merge
                | Step::Evict(_)
                | Step::Announce(..)
                | Step::Restart
                | Step::Copy
        );
        run.take(step);
        if checks {
            run.check();
        }
    }
    run.check();
    // Every history ends with several small checkpoints between two full compactions.
    run.take(Step::Write { skipped: 0, parts: 1, created: 2, rows: 5, entries: 20 });
    run.take(Step::CompactFully);
    run.check();
    for rows in [1, 7, 3].repeat(2) {
        run.take(Step::Write { skipped: 0, parts: 1, created: rows % 3, rows, entries: 3 });
        run.take(Step::Checkpoint);
    }
    run.take(Step::Write { skipped: 0, parts: 2, created: 5, rows: 5, entries: 20 });
    run.check();
    run.take(Step::CompactFully);
    run.check();
    run.pair.replica.scrub_memory(&mut |_| ()).unwrap();
    run.pair.replica.scrub(&mut |_| ()).unwrap();
}
