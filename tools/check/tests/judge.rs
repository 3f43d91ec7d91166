//! The judge passes an honest record, and finds each way in which one is then falsified.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

use std::time::Duration;

use shoal_check::record::*;
use shoal_check::{Promise, judge};
use shoal_oracle::{History, Oracle};
use shoal_types::{Epoch, PartitionId, Position};
use shoal_workload::{Shape, Spec};

const ONLY: PartitionId = PartitionId(0);

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn call(client: usize, began: u64) -> Call {
    Call { client, began: seconds(began), ended: seconds(began + 1), timeout: seconds(5) }
}

fn ack(epoch: u64) -> Ack {
    Ack { epoch: Epoch(epoch), position: Position(epoch), clock: None, superseded: Some(0) }
}

fn failure(kind: Kind) -> Failure {
    Failure { kind, message: String::new() }
}

/// Client 0 writes to one node at 10 s and 20 s, in epochs 2 and 3, and reads it at 15 s. Client 1
/// reads it at 25 s.
fn honest() -> Record {
    let graph = Spec {
        shape: Shape::Flat,
        nodes: 200,
        edges: 2000,
        dim: 2,
        seed: 1,
        rows: Default::default(),
    };
    let import = Import {
        graph,
        directed: false,
        merge: false,
        time: None,
        typed: false,
        removals: false,
        weights: false,
        partitions: 1,
        owners: [].into(),
    };
    let node = import.contents().unwrap().ids[0];
    let write = |n: u64| Write {
        writer: 0,
        key: n.to_string(),
        contents: Contents { src: vec![node], dst: vec![node], ids: vec![node], version: n },
        time: None,
        dangling: false,
        attempts: vec![Attempt { call: call(0, 10 * n), altered: false, outcome: Ok(ack(n + 1)) }],
    };
    let mut record = Record {
        histories: ["first".to_owned()].into(),
        restore: None,
        version: VERSION,
        import,
        retention: seconds(60),
        faults: Vec::new(),
        phases: vec![Phase {
            began: seconds(0),
            name: "calm".into(),
            service: Service::Full,
            has_slow_feed: false,
        }],
        incidents: Vec::new(),
        own_delay: Duration::ZERO,
        reads: Vec::new(),
        overwritten: Vec::new(),
        changes: Vec::new(),
        lives: Vec::new(),
        rule_calls: Vec::new(),
        rules: Vec::new(),
        writes: vec![write(1), write(2)],
    };
    let question = Question {
        seeds: vec![node],
        fanouts: vec![3],
        seed: 1,
        features: true,
        ..Question::default()
    };
    for (call, epoch) in [(call(0, 15), 2), (call(1, 25), 3)] {
        let outcome = Ok(answer(&record, &question, epoch));
        record.reads.push(Read {
            call,
            same_host: false,
            at: At::Newest,
            question: question.clone(),
            outcome,
            is_tried_again: false,
        });
    }
    record
}

fn answer(record: &Record, question: &Question, epoch: u64) -> Answer {
    let mut history = History::generated(&shoal_workload::Graph::new(record.import.graph).unwrap());
    for write in &record.writes {
        let (Contents { src, dst, ids, .. }, x) = (&write.contents, &write.contents.rows(8));
        let epoch = write.ack().unwrap().1.epoch.0;
        history.apply(epoch, &shoal_oracle::Write { src, dst, ids, x }).unwrap();
    }
    let Question { seeds, fanouts, seed, .. } = question;
    let mut batch = Oracle::new(history).sample(epoch, seeds, fanouts, *seed).unwrap();
    let whole = batch.digest().0;
    batch.rows.clear();
    Answer {
        too_late_by: None,
        epoch: Epoch(epoch),
        lag: seconds(1),
        structure: batch.digest().0,
        whole,
        rows_from_cache: 0,
        disk_reads: 0,
    }
}

/// Makes the second read a true answer at the first one's epoch, with this lag.
fn read_old_epoch(record: &mut Record, lag: u64) {
    let old = record.reads[0].outcome.clone().unwrap();
    record.reads[1].outcome = Ok(Answer { lag: seconds(lag), ..old });
}

fn from_second(record: &mut Record, began: u64, service: Service) {
    record.phases.push(Phase {
        began: seconds(began),
        name: "a fault".into(),
        service,
        has_slow_feed: false,
    });
}

#[track_caller]
fn assert_breaks(promises: &[Promise], falsify: impl FnOnce(&mut Record)) {
    let mut record = honest();
    falsify(&mut record);
    let violations = judge(&record, Duration::ZERO).unwrap().violations;
    let mut broken: Vec<_> = violations.iter().map(|violation| violation.promise).collect();
    broken.sort();
    broken.dedup();
    assert_eq!(broken, promises, "{violations:#?}");
}

#[test]
fn an_honest_record_passes_also_from_a_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    honest().save(file.path()).unwrap();
    assert_breaks(&[], |record| *record = Record::load(file.path()).unwrap());
    assert_breaks(&[], |record| read_old_epoch(record, 6));
}

#[test]
fn wrong_batches() {
    assert_breaks(&[Promise::OneEpoch], |record| record.overwritten.push(call(1, 25)));
    assert_breaks(&[Promise::OneEpoch], |record| {
        record.reads[1].outcome.as_mut().unwrap().whole ^= 1
    });
    assert_breaks(&[Promise::Replayable], |record| {
        record.reads[1].outcome.as_mut().unwrap().structure ^= 1;
    });
    assert_breaks(&[Promise::Durable], |record| {
        read_old_epoch(record, 1);
        record.reads[1].at = At::End;
        record.reads[1].outcome.as_mut().unwrap().epoch = Epoch(3);
    });
    assert_breaks(&[Promise::OneEpoch, Promise::Layout], |record| {
        read_old_epoch(record, 6);
        record.reads[1].outcome.as_mut().unwrap().whole ^= 1;
    });
}

#[test]
fn a_refused_write_that_shows() {
    assert_breaks(&[Promise::OneEpoch], |record| {
        record.writes[1].contents.src.clear();
        record.writes[1].contents.dst.clear();
        let question = record.reads[1].question.clone();
        record.reads[1].outcome = Ok(answer(record, &question, 3));
        record.writes[1].attempts[0].outcome = Err(failure(Kind::Unavailable(Vec::new())));
    });
}

#[test]
fn going_back_and_understating_the_lag() {
    assert_breaks(&[Promise::Forward], |record| read_old_epoch(record, 4));
    assert_breaks(&[Promise::Forward], |record| {
        read_old_epoch(record, 6);
        record.reads[1].call.client = 0;
    });
}

#[test]
fn writes_out_of_order_or_acknowledged_twice() {
    assert_breaks(&[Promise::Ordered], |record| {
        record.writes[1].attempts[0].outcome.as_mut().unwrap().position = Position(2);
    });
    assert_breaks(&[Promise::Ordered], |record| {
        record.reads.clear();
        record.writes[1].attempts[0].call = call(2, 5);
    });
    for (altered, epoch) in [(false, 4), (true, 2)] {
        assert_breaks(&[Promise::Ordered], |record| {
            let again = Attempt { call: call(0, 30), altered, outcome: Ok(ack(epoch)) };
            record.writes[0].attempts.push(again);
        });
    }
}

#[test]
fn a_count_of_superseded_rows_may_be_absent_only_after_a_wait_and_never_differs() {
    let again = |record: &mut Record, superseded, took: u64| {
        let call = Call { ended: seconds(12 + took), ..call(0, 12) };
        let outcome = Ok(Ack { superseded, ..ack(2) });
        record.writes[0].attempts.push(Attempt { call, altered: false, outcome });
    };
    assert_breaks(&[], |record| again(record, None, 2));
    assert_breaks(&[Promise::Ordered], |record| again(record, None, 1));
    assert_breaks(&[Promise::Ordered], |record| again(record, Some(1), 1));
}

#[test]
fn service_without_a_majority() {
    assert_breaks(&[Promise::WholeOrError], |record| {
        from_second(record, 22, Service::Without { lost: vec![ONLY], catalog: true, cut: false })
    });
    assert_breaks(&[Promise::Durable], |record| {
        from_second(record, 18, Service::Unwritable(vec![ONLY]))
    });
    assert_breaks(&[Promise::Durable], |record| from_second(record, 18, Service::ReadOnly));
    for (named, broken) in [(vec![ONLY], &[][..]), (vec![], &[Promise::WholeOrError])] {
        assert_breaks(broken, |record| {
            from_second(
                record,
                22,
                Service::Without { lost: vec![ONLY], catalog: true, cut: false },
            );
            record.reads[1].outcome = Err(failure(Kind::Unavailable(named)));
        });
    }
    assert_breaks(&[Promise::NoAmnesia], |record| {
        from_second(record, 22, Service::Forgetful(vec![ONLY]));
        read_old_epoch(record, 6);
    });
}

#[test]
fn errors_that_are_late_untrue_or_uncalled_for() {
    assert_breaks(&[Promise::WholeOrError], |record| {
        record.reads[1].call.began = seconds(20);
    });
    assert_breaks(&[Promise::Availability], |record| {
        record.reads[1].outcome = Err(failure(Kind::Unavailable(Vec::new())));
    });
    assert_breaks(&[Promise::Availability], |record| {
        record.writes[1].attempts[0].call.began = seconds(17)
    });
    // A slow feed excuses no other writer of a load that cannot reach the limit on what is ahead.
    assert_breaks(&[Promise::Availability], |record| {
        (record.phases[0].has_slow_feed, record.writes[1].writer) = (true, 1);
        record.writes[1].attempts[0].call.began = seconds(17)
    });
    assert_breaks(&[Promise::OneEpoch], |record| {
        record.reads[1].outcome =
            Err(failure(Kind::UnknownNode(record.reads[1].question.seeds.clone())));
    });
    assert_breaks(&[Promise::Replayable], |record| {
        record.reads[1].at = At::Epoch(Epoch(2));
        record.reads[1].outcome = Err(failure(Kind::EpochExpired));
    });
}

#[test]
fn histories_that_mix_break_promise_nine() {
    let restored = |old: &str, answered| shoal_check::record::Restore {
        old_history: Some(old.to_owned()),
        old_calls: vec![(call(7, 30), answered)],
    };
    let broken = |change: &dyn Fn(&mut Record)| {
        let mut record = honest();
        change(&mut record);
        let violations = shoal_check::judge(&record, Duration::ZERO).unwrap().violations;
        Vec::from_iter(violations.iter().map(|violation| violation.promise))
    };
    assert_eq!(broken(&|it| it.restore = Some(restored("earlier", false))), []);
    assert_eq!(broken(&|it| it.restore = Some(restored("earlier", true))), [Promise::OneHistory]);
    assert_eq!(broken(&|it| it.restore = Some(restored("first", false))), [Promise::OneHistory]);
    assert_eq!(broken(&|it| it.histories.extend(["second".to_owned()])), [Promise::OneHistory]);
}

#[test]
fn a_read_that_timed_out_is_excused_only_by_slack_and_another_try() {
    for at in [At::Newest, At::End] {
        for (slack, is_tried_again, is_kept) in
            [(10, true, true), (10, false, false), (0, true, false)]
        {
            let mut record = honest();
            let outcome = Err(failure(Kind::Unavailable(Vec::new())));
            record.reads.push(Read { at, outcome, is_tried_again, ..record.reads[1].clone() });
            assert_eq!(judge(&record, seconds(slack)).unwrap().violations.is_empty(), is_kept);
        }
    }
}
