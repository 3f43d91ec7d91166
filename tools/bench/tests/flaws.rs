//! Runs whose every batch the oracle passed, and which still must have no number.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_bench::logs::*;
use shoal_bench::{Feeds, Moment, PhaseKind, Plan, Report, SeedKind, Share, Writes};
use shoal_workload::{Pool, Shape, Spec, WriteMix};

fn ms(milliseconds: u64) -> Moment {
    Moment(milliseconds * 1000)
}

/// Ten seconds, in each tenth of which a write makes an epoch and a batch then reads it.
fn sound() -> Run {
    let length = Duration::from_secs(10);
    let plan = Plan {
        run: 1,
        label: String::new(),
        commit: String::new(),
        cluster: String::new(),
        spec: Spec {
            shape: Shape::Flat,
            nodes: 100,
            edges: 100,
            dim: 1,
            seed: 0,
            rows: Default::default(),
        },
        timed: None,
        typed: false,
        hops: 3,
        trainers: 1,
        watchers: 0,
        writes: Some(Writes {
            writers: 1,
            per_second: 10,
            mix: WriteMix::with_edges(7),
            feeds: None,
            earlier: 0,
        }),
        scoring: None,
        seeds: SeedKind::Shuffled,
        hub_edges: 0,
        cache_share: 0.0,
        cache_pool: 1,
        hedging: true,
        python: None,
        default_prefetch: false,
        same_host: false,
        dtype: shoal_types::Dtype::Float32,
        stores_dtype: false,
        timeout: length,
        warm_up: Duration::ZERO,
        phases: vec![(PhaseKind::Throughput, length)],
        throughput: None,
    };
    let phase = Phase {
        kind: PhaseKind::Throughput,
        begins: ms(0),
        measured_from: ms(0),
        ends: ms(10_000),
        rate: None,
    };
    let ack = |n| Ack { due: ms(100 * n), done: ms(100 * n + 10), epoch: n + 2, position: n };
    let attempt = |n| {
        let outcome = Outcome::Held(Held { epoch: n + 2, ..Held::default() });
        Attempt {
            number: n,
            due: ms(100 * n + 20),
            asked: ms(100 * n + 20),
            done: ms(100 * n + 50),
            outcome,
        }
    };
    let stream = StreamLog { acks: (0..100).map(ack).collect(), ..StreamLog::default() };
    let batches =
        TrainerPhase { attempts: (0..100).map(attempt).collect(), ..TrainerPhase::default() };
    Run {
        conductor: ConductorLog {
            plan,
            graph: 0,
            partitions: 1,
            servers: 1,
            tls: false,
            began_unix: Duration::ZERO,
            machines: Vec::new(),
            phases: vec![phase],
            steps: vec![0],
        },
        trainers: [(0, TrainerLog { rank: 0, pool: Pool::Range(0..100), phases: vec![batches] })]
            .into(),
        writers: [(0, WriterLog { rank: 0, streams: vec![stream], usage: Vec::new() })].into(),
        watchers: BTreeMap::new(),
        deals: BTreeMap::new(),
        scorers: BTreeMap::new(),
        verdicts: [(
            Share::ALL,
            Verdict { share: Share::ALL, checked: 100, left_out: 0, wrong: 0, first_wrong: None },
        )]
        .into(),
    }
}

fn batches(run: &mut Run) -> impl Iterator<Item = &mut Held> {
    let attempts = run.trainers.values_mut().flat_map(|trainer| &mut trainer.phases[0].attempts);
    attempts.filter_map(
        |one| if let Outcome::Held(held) = &mut one.outcome { Some(held) } else { None },
    )
}

fn streams(run: &mut Run) -> impl Iterator<Item = &mut StreamLog> {
    run.writers.values_mut().flat_map(|writer| &mut writer.streams)
}

#[test]
fn a_sound_run_has_the_figures_worked_out_by_hand() {
    let report = serde_json::to_value(Report::new(&sound())).unwrap();
    assert_eq!(report["batches_per_s"], 10.0, "{report}");
    let phase = &report["phases"][0];
    assert_eq!(phase["wait_ms"]["p99"], 30.0);
    assert_eq!(phase["writes"]["edges_per_s"], 70.0);
    assert_eq!(phase["writes"]["acknowledgement_ms"]["p50"], 10.0);
    assert_eq!(phase["writes"]["readable_ms"]["worst"], 40.0);
}

#[test]
fn the_cpu_of_a_batch_leaves_out_the_digest_and_the_writers() {
    let mut run = sound();
    let usage = |seconds| Usage { cpu: Duration::from_secs(seconds), memory_bytes: 0 };
    run.trainers.get_mut(&0).unwrap().phases[0].usage = usage(5);
    run.writers.get_mut(&0).unwrap().usage = vec![usage(1)];
    run.watchers.insert(0, vec![usage(7)]);
    for held in batches(&mut run) {
        (held.digest_cpu, held.bytes_received) = (Duration::from_millis(20), 3_000_000);
    }
    run.verdicts.values_mut().for_each(|it| (it.checked, it.left_out) = (40, 60));
    let report = Report::new(&run);
    assert_eq!(
        report.to_string().lines().last().unwrap(),
        "10.00 checked batches/s; 100.0 ms of CPU a batch; 3.0 MB a batch; p99 30 ms; \
         writes p50 10 ms, p99 10 ms; 40 of 100 checked"
    );
    assert_eq!(
        serde_json::to_value(report).unwrap()["phases"][0]["per_batch"]["cpu_ms"],
        serde_json::json!({ "trainers": 30.0, "servers": 70.0, "digest": 20.0, "writers": 10.0 })
    );
}

#[test]
fn what_a_lagging_feed_has_yet_to_send_is_no_backlog() {
    let mut run = sound();
    let feeds = Feeds { lag: Duration::from_secs(8), stop: Duration::ZERO };
    run.conductor.plan.writes.as_mut().unwrap().feeds = Some(feeds);
    // Of the last feed's 25 writes, only five are due within the ten seconds.
    for (acknowledged, backlog_s) in [(80, 0.0), (65, 1.5)] {
        streams(&mut run).for_each(|stream| stream.acks.truncate(acknowledged));
        let report = serde_json::to_value(Report::new(&run)).unwrap();
        assert_eq!(report["phases"][0]["writes"]["backlog_s"], backlog_s);
        assert_eq!(report["batches_per_s"].is_null(), backlog_s > 1.0);
    }
}

#[test]
fn a_balanced_phase_counts_seeds_and_names_the_slowest_trainer() {
    // Trainer 1 gets each batch 40 ms after trainer 0, and has half of a batch's usual seeds.
    let mut run = sound();
    (run.conductor.plan.trainers, run.conductor.phases[0].kind) = (2, PhaseKind::Balanced);
    let mut slow = TrainerLog { rank: 1, ..run.trainers[&0].clone() };
    slow.phases[0].attempts.iter_mut().for_each(|one| one.done.0 += 40_000);
    run.trainers.insert(1, slow);
    let piece = |of, seeds| shoal_balance::Piece { of, seeds };
    let deal = vec![vec![piece(0, 0..1024), piece(1, 512..1024)], vec![piece(1, 0..512)]];
    run.deals = (0..100).map(|number| (number, deal.clone())).collect();

    let report = serde_json::to_value(Report::new(&run)).unwrap();
    assert_eq!(report["phases"][0]["delivered_per_s"], 20.0);
    let trainers = &report["phases"][0]["trainers"];
    assert_eq!(trainers["slowest_rank"], 1);
    let pace = |rate: f64, seeds: f64, fetch: f64, own: f64, others: f64| {
        serde_json::json!({
            "batches_per_s": rate, "seeds": seeds, "fetch_ms": fetch,
            "waited_for_batch_ms": own, "waited_for_others_ms": others,
        })
    };
    assert_eq!(trainers["slowest"], pace(5.0, 512.0, 70.0, 100.0, 0.0));
    assert_eq!(trainers["mean"], pace(10.0, 1024.0, 50.0, 80.0, 20.0));
}

#[test]
fn each_kind_of_failed_read_is_quoted_once() {
    let mut run = sound();
    let errors = &mut run.trainers.get_mut(&0).unwrap().phases[0].errors;
    for said in ["partition 3 is lost", "overloaded", "partition 14, 15 is lost"] {
        errors.note(said);
    }
    let report = Report::new(&run);
    assert!(report.to_string().contains("  partition 3 is lost\n  overloaded\n"), "{report}");
    let quoted = &serde_json::to_value(report).unwrap()["read_error_messages"];
    assert_eq!(*quoted, serde_json::json!(["partition 3 is lost", "overloaded"]));
}

#[test]
fn each_flaw_takes_the_number_away() {
    let assert_flaw = |flaw: &str, spoil: fn(&mut Run)| {
        let mut run = sound();
        spoil(&mut run);
        let report = Report::new(&run);
        assert!(
            report.flaws.iter().any(|found| found.contains(flaw)),
            "{flaw}: {:?}",
            report.flaws
        );
        assert!(serde_json::to_value(report).unwrap()["batches_per_s"].is_null());
    };
    assert_flaw("2.0 s behind", |run| streams(run).for_each(|stream| stream.acks.truncate(80)));
    assert_flaw("never acknowledged", |run| {
        streams(run).for_each(|stream| stream.abandoned = Some("no".into()))
    });
    assert_flaw("older than one that it already had", |run| {
        batches(run).nth(50).unwrap().epoch -= 2
    });
    assert_flaw("older than its lag", |run| batches(run).for_each(|held| held.epoch = 1));
    assert_flaw("0 of 1 writers", |run| run.writers.clear());
    assert_flaw("cut short", |run| run.conductor.phases.clear());
    assert_flaw("not been checked", |run| {
        let half = Share { count: 2, index: 0 };
        run.verdicts = [(half, run.verdicts[&Share::ALL].clone())].into();
    });
}
