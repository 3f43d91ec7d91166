//! What a graph's former rules still mean for its answers. An export carries that to the copy.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::FormerRules;
use crate::{Epoch, Relation, Schema, Time, TimeUnit, Timed};

/// The steps and the horizons of a graph at one clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastRules {
    unit: Option<TimeUnit>,
    /// Each run of steps that reads can still reach, as the time at which it ends and its `--row-step`.
    steps: Vec<(Time, i64)>,
    /// The horizon of rows and idle nodes.
    pub horizon: Option<Time>,
    /// That of each relation that has one.
    horizons: Vec<([String; 3], Time)>,
}

impl PastRules {
    /// The horizon of the relation that has the same names as this one of a `schema`.
    pub fn horizon_of(&self, schema: &Schema, relation: &Relation) -> Option<Time> {
        self.horizons.iter().find(|old| old.0 == schema.key_of(relation)).map(|old| old.1)
    }

    /// The same for tables that may have been given older records.
    #[must_use]
    pub fn without_horizons(self) -> Self {
        Self { horizon: None, horizons: Vec::new(), ..self }
    }
}

impl Schema {
    /// Its steps and horizons when it has this clock.
    pub fn past_rules(&self, clock: Time) -> PastRules {
        let horizon_of = |it: &Self| Some(it.next_horizon(clock)).filter(|&it| it > Time::MIN);
        let (steps, horizon) = (self.row_steps(), horizon_of(self));
        let runs = steps.earlier.iter().copied().chain([(steps.since, steps.length)]);
        let ends = runs.clone().skip(1).map(|run| run.0).chain([Time::MAX]);
        let steps = ends.zip(runs.map(|run| run.1)).filter(|run| Some(run.0) > horizon).collect();
        let horizons = self
            .relations
            .iter()
            .filter_map(|it| Some((self.key_of(it), horizon_of(&self.only(it.table)?)?)));
        let unit = self.timed.and_then(|it| it.unit);
        let mut past = PastRules { unit, steps, horizon, horizons: horizons.collect() };
        // The step that holds the horizon may have begun with its run.
        let start = horizon.map(|it| self.row_steps().floor(it));
        if let Some(start) = start.filter(|it| it.rem_euclid(past.steps[0].1) != 0) {
            past.steps.insert(0, (start, 1));
        }
        past
    }

    /// Gives the schema of an import the `past` of the graph that was exported, as far as that fits its own rules.
    pub fn inherit(&mut self, past: &PastRules) {
        let Some(timed) = self.timed.filter(|it| it.unit == past.unit) else { return };
        let (clock, own) = (timed.first_clock, self.past_rules(timed.first_clock));
        let window =
            |horizon: Option<Time>| Some(clock.saturating_sub(horizon.filter(|&it| it <= clock)?));
        let windows =
            Vec::from_iter(self.relations.iter().map(|it| window(past.horizon_of(self, it))));
        let steps = match &past.steps[..] {
            [earlier @ .., (_, last)] if *last == timed.row_step && !earlier.is_empty() => earlier,
            _ => &[(Time::MIN, timed.row_step)],
        };
        let formers = steps.iter().map(|&(step_end, row_step)| FormerRules {
            epoch: Epoch::IMPORT,
            clock,
            step_end,
            timed: Timed { row_step, window: window(past.horizon), ..timed },
            windows: windows.clone(),
            differences: None,
        });
        self.former_rules = Arc::new(formers.collect());
        if self.past_rules(clock) == own {
            self.former_rules = Arc::default();
        }
    }

    fn key_of(&self, relation: &Relation) -> [String; 3] {
        <[&str; 3]>::from(self.triple(relation)).map(String::from)
    }
}
