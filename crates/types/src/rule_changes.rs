//! Changes to the window and to `--row-step` on a live graph.
//!
//! A schema has the present rules, and the [former](FormerRules) ones that each change replaced. So no change
//! alters an answer that could be given before it:
//!
//! - A window holds from the *epoch* of its change on. The horizon never goes back, so a longer window leaves it
//!   where it was until the clock has moved far enough.
//! - A step holds from a *time* on, which is the end of the last step that anything has been written to.

mod past;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::past::PastRules;
use crate::{Epoch, Relation, Schema, TableId, Time, Timed, format_span};

/// What to change.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleChange {
    /// The new windows of some relations. A relation and its reverse always have the same.
    pub windows: Vec<(TableId, i64)>,
    /// The new `--row-step`.
    pub row_step: Option<i64>,
    /// Whether a window may become shorter, which deletes edges for good.
    pub may_shorten: bool,
}

/// The rules that a change replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerRules {
    /// The first epoch that has the change, and its clock.
    epoch: Epoch,
    clock: Time,
    /// The first time that has the next `--row-step`.
    pub step_end: Time,
    /// The rules of the whole graph.
    pub timed: Timed,
    /// Each relation's own window, in the schema's order. It is empty if there are `differences`.
    windows: Vec<Option<i64>>,
    /// From format 15 on, with many relations: only the windows that the change replaced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    differences: Option<Vec<(TableId, Option<i64>)>>,
}

shoal_wire::message! {
    RuleChange { 1: windows, 2: row_step, 3: may_shorten }
    FormerRules { 1: epoch, 2: clock, 3: step_end, 4: timed, 5: windows, 1220: differences }
}

impl FormerRules {
    /// The own window that the relation at this place had before the change, given the one that it had after it.
    fn window(&self, at: usize, table: TableId, after: Option<i64>) -> Option<i64> {
        match &self.differences {
            Some(all) => all.iter().find(|it| it.0 == table).map_or(after, |it| it.1),
            // A relation that was added after the change has always had its first window.
            None => self.windows.get(at).copied().unwrap_or(after),
        }
    }

    /// Those of all `relations`.
    fn undo(&self, relations: &mut [Relation]) {
        (0..).zip(relations).for_each(|(at, it)| it.window = self.window(at, it.table, it.window));
    }
}

/// How time is divided into steps of `--row-step`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowSteps {
    /// The length of the steps from the time `since` on.
    length: i64,
    since: Time,
    /// The first time and the length of each earlier run of steps.
    earlier: Vec<(Time, i64)>,
}

impl RowSteps {
    /// The length of the latest steps.
    pub fn length(&self) -> i64 {
        self.length
    }

    /// When the steps of that length begin.
    pub fn since(&self) -> Time {
        self.since
    }

    /// The longest step whose multiples include every start of a step from a time on.
    pub fn common_divisor_from(&self, time: Time) -> i64 {
        fn divisor(a: i64, b: i64) -> i64 {
            if b % a == 0 { a } else { divisor(b.rem_euclid(a), a) }
        }
        let runs = self.earlier.iter().copied().chain([(self.since, self.length)]);
        runs.filter(|run| run.0 > time).flat_map(<[_; 2]>::from).fold(self.run_of(time).1, divisor)
    }

    /// Whether all steps are equally long.
    pub fn is_uniform(&self) -> bool {
        self.earlier.is_empty()
    }

    /// The start of the step that holds `time`.
    #[inline(always)]
    pub fn floor(&self, time: Time) -> Time {
        let (start, length, _) = self.run_of(time);
        time.saturating_sub(time.rem_euclid(length)).max(start)
    }

    /// The first start of a step at or after `time`.
    #[inline(always)]
    pub fn ceiling(&self, time: Time) -> Time {
        let (start, length, end) = self.run_of(time);
        match time.rem_euclid(length) {
            past @ 1.. if time != start || start == Time::MIN => {
                time.saturating_add(length - past).min(end)
            }
            _ => time,
        }
    }

    /// The start, the length of a step, and the end of the run that holds a time.
    #[inline(always)]
    fn run_of(&self, time: Time) -> (Time, i64, Time) {
        if time >= self.since {
            return (self.since, self.length, Time::MAX);
        }
        let next = self.earlier.partition_point(|run| run.0 <= time);
        let (start, length) = self.earlier[next - 1];
        (start, length, self.earlier.get(next).map_or(self.since, |run| run.0))
    }
}

impl Schema {
    /// The most times that a graph's rules may be changed. Every server and every client keeps them all.
    pub const MAX_RULE_CHANGES: usize = 1000;

    /// The earliest time that an edge can have in an epoch, which has this clock. Without a window, there
    /// is no such limit.
    pub fn horizon(&self, epoch: Epoch, clock: Time) -> Time {
        let start = |timed: &Timed, clock: Time| {
            timed.window.map_or(Time::MIN, |window| clock.saturating_sub(window))
        };
        let mut least = Time::MIN;
        for former in self.former_rules.iter() {
            if epoch < former.epoch {
                return least.max(start(&former.timed, clock));
            }
            least = least.max(start(&former.timed, former.clock));
        }
        self.timed.as_ref().map_or(least, |timed| least.max(start(timed, clock)))
    }

    /// The [horizon](Self::horizon) of an epoch that has all the changes that this schema knows of.
    pub fn next_horizon(&self, clock: Time) -> Time {
        self.horizon(Epoch(u64::MAX), clock)
    }

    /// The shortest window of any relation. The graph's own is the longest, and none if any relation with times has none.
    pub fn shortest_window(&self) -> Option<i64> {
        self.relations.iter().filter_map(|it| it.window).chain(self.timed?.window).min()
    }

    /// All the rules that it has had, oldest first.
    pub fn all_rules(&self) -> impl Iterator<Item = &Timed> + Clone {
        self.former_rules.iter().map(|former| &former.timed).chain(&self.timed)
    }

    /// Its steps of `--row-step`, which are the same at every epoch.
    pub fn row_steps(&self) -> RowSteps {
        let starts = [Time::MIN].into_iter().chain(self.former_rules.iter().map(|it| it.step_end));
        let mut earlier = Vec::from_iter(starts.zip(self.all_rules().map(|it| it.row_step.max(1))));
        earlier.dedup_by_key(|run| run.1);
        let (since, length) = earlier.pop().unwrap_or((Time::MIN, 1));
        RowSteps { length, since, earlier }
    }

    /// The schema after a change at the end of an epoch, which is the same schema if nothing differs. That epoch
    /// has this `clock`, and nothing that was written since the import is later than `latest`.
    pub fn with_rule_change(
        &self,
        change: &RuleChange,
        epoch: Epoch,
        [clock, latest]: [Time; 2],
    ) -> Result<Self, String> {
        let old =
            self.timed.ok_or("this graph has no times, since it was imported without --time")?;
        let lengths = change.windows.iter().map(|it| it.1).chain(change.row_step);
        if lengths.min().is_some_and(|least| least < 1) {
            return Err("a window and a row step must be at least one unit of time".into());
        }
        let mut new = self.with_windows(old, change)?;
        new.timed =
            new.timed.map(|it| Timed { row_step: change.row_step.unwrap_or(it.row_step), ..it });
        if new == *self {
            return Ok(new);
        }
        if self.former_rules.iter().filter(|it| it.epoch > Epoch::IMPORT).count()
            >= Self::MAX_RULE_CHANGES
        {
            return Err(format!(
                "a graph's rules can be changed {} times: renew it to change them again",
                Self::MAX_RULE_CHANGES
            ));
        }
        let latest = latest.max(clock).max(old.last_time.unwrap_or(Time::MIN));
        let step_end = self.row_steps().ceiling(latest.saturating_add(1));
        let windows = self.relations.iter().map(|it| it.window).collect();
        let former = FormerRules { epoch, clock, step_end, timed: old, windows, differences: None };
        Arc::make_mut(&mut new.former_rules).push(former);
        new.check().map(|()| new)
    }

    /// The same schema with the windows of a change. As after an import, the graph's own window is the longest.
    fn with_windows(&self, old: Timed, change: &RuleChange) -> Result<Self, String> {
        let mut new = self.clone();
        let relations = Arc::make_mut(&mut new.relations);
        let mut timed = Vec::from_iter(relations.iter_mut().filter(|it| !it.is_untimed));
        timed.iter_mut().for_each(|it| it.window = it.window.or(old.window));
        let shortest_before = timed.iter().filter_map(|it| it.window).min();
        for &(table, window) in &change.windows {
            let named = self.relation_of(table).ok_or("the graph has no such relation")?;
            if named.is_untimed {
                return Err(format!("{:?} has no times, and so no window", self.triple(named)));
            }
            if named.window.or(old.window).is_none_or(|it| window < it) && !change.may_shorten {
                return Err(format!(
                    "nothing was changed: a window of {} is shorter than the present one, so older edges would \
                     be deleted for good. If that is what you want, add --force or force=True",
                    format_span(window, old.unit)
                ));
            }
            let forward = named.reverse_of.unwrap_or(table);
            let pair = timed.iter_mut().filter(|it| it.reverse_of.unwrap_or(it.table) == forward);
            pair.for_each(|it| it.window = Some(window));
        }
        let windows = timed.iter().map(|it| it.window);
        let Some(shortest) = windows.clone().flatten().min().filter(|_| !change.windows.is_empty())
        else {
            return Ok(self.clone());
        };
        let window = windows.clone().min().flatten().and(windows.max().flatten());
        timed.iter_mut().for_each(|it| it.window = it.window.filter(|&own| Some(own) != window));
        let max_jump =
            old.max_jump.map(|limit| old.max_jump_after(limit, shortest_before, shortest));
        Ok(Self { timed: Some(Timed { window, max_jump, ..old }), ..new })
    }

    /// Fails if a change gives a relation and its reverse different windows. They are the same edges.
    pub fn check_reverses(&self, change: &RuleChange) -> Result<(), String> {
        for &(table, window) in &change.windows {
            if let Some(reverse) = self.relation_of(table)
                && change
                    .windows
                    .iter()
                    .any(|it| Some(it.0) == reverse.reverse_of && it.1 != window)
            {
                return Err(format!(
                    "nothing was changed: {:?} has the window of the relation that it reverses, so leave it out or give both the same",
                    self.triple(reverse)
                ));
            }
        }
        Ok(())
    }

    /// Gives a graph that has a window the default limit on jumps, if it has none. Format 10 set none without a window.
    pub fn limit_jumps(&mut self) {
        let shortest =
            self.relations.iter().filter_map(|it| self.only(it.table)?.timed?.window).min();
        if let Some(timed) = self.timed.as_mut().filter(|it| it.max_jump.is_none()) {
            timed.max_jump = shortest.map(Timed::max_jump_within);
        }
    }

    /// Undoes the changes to its rules that came after an epoch.
    pub(crate) fn undo_rule_changes(&mut self, epoch: Epoch) {
        let kept = self.former_rules.partition_point(|former| former.epoch <= epoch);
        if let Some(former) = self.former_rules.get(kept) {
            let relations = Arc::make_mut(&mut self.relations);
            self.former_rules[kept..].iter().rev().for_each(|it| it.undo(relations));
            self.timed = Some(former.timed);
            Arc::make_mut(&mut self.former_rules).truncate(kept);
        }
    }

    /// Keeps only the windows that differ for the changes from an `epoch` on. That needs format 15. Clients of format 14
    /// cannot read it, so it is left undone while there is room for every window of every change.
    pub fn shrink_rule_changes(&mut self, epoch: Epoch) {
        const FEW_RELATIONS: usize = 32;
        if self.relations.len() <= FEW_RELATIONS {
            return;
        }
        let mut after = Vec::from_iter(self.relations.iter().map(|it| (it.table, it.window)));
        let formers = Arc::make_mut(&mut self.former_rules).iter_mut().rev();
        for former in formers.take_while(|it| it.epoch >= epoch && it.differences.is_none()) {
            let pairs = after.iter_mut().zip(std::mem::take(&mut former.windows));
            let changed = pairs.filter_map(|(it, before)| {
                (std::mem::replace(&mut it.1, before) != before).then_some(*it)
            });
            former.differences = Some(changed.collect());
        }
    }

    /// The epoch of the last change to its rules.
    pub fn rules_changed(&self) -> Option<Epoch> {
        self.former_rules.last().map(|former| former.epoch)
    }

    /// The former rules as [one table](Self::only) sees them.
    pub(crate) fn former_rules_of(&self, table: TableId) -> Arc<Vec<FormerRules>> {
        let at = self.relations.iter().position(|it| it.table == table);
        let Some(at) = at.filter(|_| !self.former_rules.is_empty()) else {
            return self.former_rules.clone();
        };
        let all = self.former_rules.iter().filter(|_| !self.relations[at].is_untimed);
        let mut window = self.relations[at].window;
        let mut own = Vec::from_iter(all.rev().map(|it| {
            window = it.window(at, table, window);
            let timed = Timed { window: window.or(it.timed.window), ..it.timed };
            FormerRules { timed, windows: vec![window], differences: None, ..*it }
        }));
        own.reverse();
        Arc::new(own)
    }

    pub(crate) fn are_former_rules_sound(&self) -> bool {
        let older = |epoch: Epoch| self.counts_at(Epoch(epoch.0.saturating_sub(1)))[1];
        let fits = |it: &FormerRules| {
            self.timed.is_some()
                && it.timed.row_step > 0
                && (it.differences.is_some() || older(it.epoch) <= it.windows.len())
        };
        self.former_rules.iter().all(fits)
            && self.former_rules.is_sorted_by(|a, b| a.epoch <= b.epoch && a.step_end <= b.step_end)
    }
}

impl Timed {
    /// What becomes of a `limit` on jumps when the shortest window changes. The default follows the window. Any
    /// other limit that kept one wrong time from expiring every edge goes on doing so.
    fn max_jump_after(&self, limit: i64, before: Option<i64>, after: i64) -> i64 {
        let default = |window| Self::default_max_jump(self.unit, window);
        if Some(limit) == default(before) {
            default(Some(after)).unwrap_or(limit)
        } else if limit <= Self::max_jump_within(before.unwrap_or(i64::MAX)) {
            limit.min(Self::max_jump_within(after))
        } else {
            limit
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Dtype, GraphId};

    fn changed(schema: &Schema, epoch: u64, clock: Time, change: RuleChange) -> Schema {
        let new = schema.with_rule_change(&change, Epoch(epoch), [clock; 2]).unwrap();
        assert_eq!(new.at(Epoch(epoch - 1)), *schema);
        assert_eq!(shoal_wire::decode::<Schema>(&shoal_wire::encode(&new)).unwrap(), new);
        new
    }

    fn window(table: TableId, window: i64) -> RuleChange {
        RuleChange { windows: vec![(table, window)], row_step: None, may_shorten: true }
    }

    fn plain() -> Schema {
        let timed = Timed { row_step: 10, max_jump: Some(1000), ..Timed::default() };
        Schema { timed: Some(timed), ..Schema::plain(GraphId(1), 1, 1, Dtype::Float32) }
    }

    #[test]
    fn a_window_holds_from_its_epoch_and_the_horizon_never_goes_back() {
        let careful = RuleChange { may_shorten: false, ..window(TableId::LISTS, 30) };
        assert!(plain().with_rule_change(&careful, Epoch(5), [100; 2]).is_err());
        let short = changed(&plain(), 5, 100, window(TableId::LISTS, 20));
        let long = changed(&short, 9, 110, careful);
        let horizons = [(4, 100), (5, 100), (8, 110), (9, 110), (10, 119), (11, 125)]
            .map(|(epoch, clock)| long.horizon(Epoch(epoch), clock));
        assert_eq!(horizons, [Time::MIN, 80, 90, 90, 90, 95]);
        assert_eq!([&short, &long].map(|it| it.timed.unwrap().max_jump), [Some(10), Some(15)]);
        assert_eq!(Timed::default().max_jump_after(i64::MAX, None, 20), i64::MAX);
        assert_eq!(changed(&long, 12, 125, window(TableId::LISTS, 30)), long);
    }

    #[test]
    fn a_new_step_begins_where_the_present_one_ends() {
        let step = |length| RuleChange { row_step: Some(length), ..RuleChange::default() };
        let steps = changed(&changed(&plain(), 5, 13, step(3)), 6, 24, step(100)).row_steps();
        let starts = [0, 10, 20, 21, 24, 27, 100, 200];
        for time in 0..200 {
            assert_eq!(Some(&steps.floor(time)), starts.iter().rfind(|&&it| it <= time));
            assert_eq!(Some(&steps.ceiling(time)), starts.iter().find(|&&it| it >= time));
        }
        assert_eq!([0, 21, 27].map(|time| steps.common_divisor_from(time)), [1, 1, 100]);
        assert_eq!(changed(&plain(), 5, 13, step(15)).row_steps().common_divisor_from(0), 5);
    }

    #[test]
    fn changes_that_are_kept_as_differences_mean_the_same_and_take_little_room() {
        let mut whole = Schema { timed: plain().timed, ..Schema::empty(GraphId(1), 1) };
        let nodes = whole.add_node_type("account");
        let tables = Vec::from_iter(
            (0..400).map(|it| whole.add_relation(Relation::new(nodes, &format!("r{it}"), nodes))),
        );
        let all = RuleChange {
            windows: (1..).zip(&tables).map(|(n, &it)| (it, n << 40)).collect(),
            ..window(nodes, 0)
        };
        whole = changed(&whole, 2, 100, all);
        let (mut small, before) = (whole.clone(), shoal_wire::encode(&whole).len());
        for epoch in 3..40 {
            let change =
                window(tables[399 - epoch as usize % 7], (epoch as i64 * 37 % 11 + 395) << 40);
            whole = changed(&whole, epoch, 100, change.clone());
            small = changed(&small, epoch, 100, change);
            small.shrink_rule_changes(Epoch(epoch));
        }
        for epoch in (1..40).map(Epoch) {
            assert_eq!(small.at(epoch).relations, whole.at(epoch).relations);
        }
        assert!(tables.iter().all(|&it| small.only(it) == whole.only(it)));
        assert!(shoal_wire::encode(&small).len() < before + 37 * 150);
    }

    #[test]
    fn a_relation_takes_its_reverse_along_and_the_graph_has_the_longest_window() {
        let mut schema = Schema { timed: plain().timed, ..Schema::empty(GraphId(1), 1) };
        let nodes = schema.add_node_type("account");
        let [pays, knows] =
            ["pays", "knows"].map(|name| schema.add_relation(Relation::new(nodes, name, nodes)));
        let paid = schema.add_reverse(pays);
        let one = changed(&schema, 5, 100, window(paid, 20));
        let both = changed(&one, 6, 100, window(knows, 50));
        let horizons = |epoch| {
            [nodes, pays, paid, knows].map(|it| both.only(it).unwrap().horizon(Epoch(epoch), 100))
        };
        assert_eq!(horizons(5), [Time::MIN, 80, 80, Time::MIN]);
        assert_eq!(horizons(6), [50, 80, 80, 50]);
    }
}
