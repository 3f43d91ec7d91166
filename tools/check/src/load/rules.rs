//! The thread that changes the windows and the row step of a graph with a long history.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use shoal_client::{Call, Client};
use shoal_types::{Epoch, Relation, RuleChange, Schema};

use super::{Load, Numbered, WRITE_TIMEOUT};
use crate::record::RuleCall;
use crate::timed::{ROW_STEPS, Rules, WINDOW};

const LONGEST_PAUSE: Duration = Duration::from_secs(6);

pub fn run(load: &Load, thread: usize, Numbered { number, client }: &Numbered) {
    let mut random = load.random(thread);
    let call = &Call { timeout: Some(WRITE_TIMEOUT), ..Call::default() };
    while load.is_running() {
        sleep(LONGEST_PAUSE.mul_f64(random.random()));
        let timed =
            client.schema().relations.iter().filter(|it| it.reverse_of.is_none() && !it.is_untimed);
        let relation = timed.choose(&mut random).expect("some relation has times");
        let window = random.random_range(WINDOW / 4..2 * WINDOW);
        let row_step = ROW_STEPS[random.random_range(..ROW_STEPS.len())];
        let change = RuleChange {
            windows: vec![(relation.table, window)],
            row_step: Some(row_step),
            may_shorten: true,
        };
        let _leave = load.recorder.leave_to_write();
        let (call, outcome) =
            load.recorder.time(*number, WRITE_TIMEOUT, || client.change_rules(&change, call));
        let windows = [(name(client.schema(), relation), window)].into();
        let outcome = outcome.map(|epoch| Rules { epoch, windows, row_step }).map_err(Into::into);
        load.recorder.rule_call(RuleCall { call, outcome });
    }
}

/// Records all the rules that the graph has been given, once no change is under way.
pub fn settle(load: &Load, client: &Client) {
    let schema = match client.newest_schema(&Call::default()) {
        Ok(schema) => schema,
        Err(error) => return load.recorder.incident(format!("cannot find the rules: {error}")),
    };
    let before = |schema: &Schema| Some(schema.at(Epoch(schema.rules_changed()?.0 - 1)));
    let all = std::iter::successors(Some(schema), before).filter_map(|schema| {
        let windows = schema
            .relations
            .iter()
            .filter_map(|it| Some((name(&schema, it), schema.only(it.table)?.timed?.window?)));
        let (epoch, row_step) = (schema.rules_changed()?, schema.timed?.row_step);
        Some(Rules { epoch, windows: windows.collect(), row_step })
    });
    load.recorder.rules(Vec::from_iter(all).into_iter().rev().collect());
}

fn name(schema: &Schema, relation: &Relation) -> String {
    <[&str; 3]>::from(schema.triple(relation)).join(",")
}
