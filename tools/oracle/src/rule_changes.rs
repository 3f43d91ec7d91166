//! The windows and the row step of a graph whose rules have been changed, as `docs/time.md` describes that.

/// The rules from an epoch on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRules {
    /// The first epoch that has them.
    pub epoch: u64,
    /// The window of each relation.
    pub windows: Vec<Option<i64>>,
    /// The length of the steps that have not begun.
    pub row_step: i64,
}

/// All the rules that a graph has had, oldest first.
pub(crate) struct Eras(Vec<Era>);

struct Era {
    rules: NewRules,
    /// Where each relation's window began as these rules came in.
    least: Vec<i64>,
    /// The first time that has their row step.
    steps_from: i64,
}

impl Eras {
    pub fn new(windows: Vec<Option<i64>>, row_step: i64) -> Self {
        let least = vec![i64::MIN; windows.len()];
        let rules = NewRules { epoch: 0, windows, row_step };
        Self(vec![Era { rules, least, steps_from: i64::MIN }])
    }

    /// Adds rules whose epoch has this `clock`, and this `latest` time of an edge or a row.
    pub fn add(&mut self, rules: NewRules, clock: i64, latest: i64) {
        let least = (0..rules.windows.len()).map(|it| self.horizon(it, rules.epoch, clock));
        let next = (latest.max(clock) + 1..i64::MAX).find(|&time| self.step_start(time) == time);
        self.0.push(Era { least: least.collect(), steps_from: next.unwrap_or(i64::MAX), rules });
    }

    pub fn horizon(&self, relation: usize, epoch: u64, clock: i64) -> i64 {
        let era = self.0.iter().rfind(|era| era.rules.epoch <= epoch).unwrap_or(&self.0[0]);
        let start = era.rules.windows[relation].map(|window| clock.saturating_sub(window));
        start.unwrap_or(i64::MIN).max(era.least[relation])
    }

    pub fn step_start(&self, time: i64) -> i64 {
        let era = self.0.iter().rfind(|era| era.steps_from <= time).unwrap_or(&self.0[0]);
        time.saturating_sub(time.rem_euclid(era.rules.row_step)).max(era.steps_from)
    }
}
