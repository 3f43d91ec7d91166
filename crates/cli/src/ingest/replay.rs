//! What an ingest does besides writing records, so that an export with times gives the graph that was exported.

use anyhow::{Context, Result, ensure};
use shoal_client::{Call, Schema, Time};
use shoal_import::source::{Source as _, Tables};
use shoal_protocol::bookmarks::{GIVEN_TIMES, KINSHIP_PREFIX, ORIGIN};
use shoal_protocol::status::ClockStatus;
use shoal_types::{RuleChange, TableId, format_time};

use super::Ingest;
use crate::bookmarks::{AWAITED, Export};
use crate::patience::patiently;

/// A relation, and the length of its window.
pub type Window = (TableId, i64);

/// The ingest of a whole export into a graph that has been given nothing else.
pub struct Replay {
    /// The exported clock.
    pub clock: Time,
    /// No record up to this time moves the graph's clock past that one.
    pub latest: Time,
}

impl Ingest {
    /// Whether this ingest of both tables of an `export`, which has this `clock`, is a replay.
    pub(super) fn replay_of(&self, export: &Export, clock: Time) -> Result<Option<Replay>> {
        if self.client.schema().imported_nodes() > 0 {
            return Ok(None);
        }
        let writers = patiently(self.patience, || self.client.writers(&Call::default()))?;
        let is_of_the_load = |name: &String| {
            self.is_own(name)
                || [AWAITED, GIVEN_TIMES].contains(&name.as_str())
                || (name.starts_with(KINSHIP_PREFIX) && name != ORIGIN)
        };
        let reached = |clock: &ClockStatus| {
            Vec::from_iter(clock.feeds.iter().map(|it| (it.name.clone(), it.reached)))
        };
        let held = export.feeds()?.filter(|exported| {
            !exported.feeds.is_empty()
                && exported.time == Some(clock)
                && exported.feeds.iter().all(|it| it.name != self.name)
                && writers.clock.as_ref().map(reached) == Some(reached(exported))
        });
        let latest = held.and_then(|it| it.latest).unwrap_or(clock);
        Ok(writers.bookmarks.keys().all(is_of_the_load).then_some(Replay { clock, latest }))
    }

    /// If some of the exported `windows` had been lengthened, makes the graph refuse reads of the parts that it lacks.
    /// A horizon never moves back, so shorter windows are set for a moment.
    pub(super) fn restore_horizons(&self, export: &Export, windows: &[Window]) -> Result<()> {
        let schema = self.client.schema();
        let (Some(Replay { clock, .. }), Some(past)) = (&self.replay, &export.origin.past_rules)
        else {
            return Ok(());
        };
        let filled = windows.iter().map(|&(table, window)| {
            let filled = clock
                .saturating_sub(past.horizon_of(schema, schema.relation_of(table)?)?)
                .min(window);
            [window, filled]
                .contains(&schema.only(table)?.timed?.window?)
                .then_some((table, filled))
        });
        let Some(filled) = filled.collect::<Option<Vec<_>>>().filter(|it| it != windows) else {
            return Ok(());
        };
        if schema.timed.map(|it| it.unit) != export.origin.time.map(|it| it.unit)
            || self.clock()? != *clock
        {
            return Ok(());
        }
        for windows in [filled, windows.to_vec()] {
            let change = RuleChange { windows, row_step: None, may_shorten: true };
            patiently(self.patience, || self.client.change_rules(&change, &Call::default()))
                .context("cannot give the graph the export's horizon: run this again")?;
        }
        Ok(())
    }

    /// Moves the graph's clock from `last` to `next`, if these are the times of consecutive records of
    /// an export and are further apart than `max_jump` lets a write move it. That limit guards against
    /// mistaken times, but these are known to be good, since the exported graph held both records.
    /// Returns whether it moved the clock.
    pub(super) fn cross_gap(&self, last: Option<Time>, next: Option<Time>) -> Result<bool> {
        let max_jump = self.client.schema().timed.and_then(|timed| timed.max_jump);
        match (self.is_export, last, next, max_jump) {
            (true, Some(last), Some(next), Some(most)) if next.saturating_sub(last) > most => {
                // Records that are ahead of the exported clock must stay so.
                let held = self.replay.as_ref().filter(|it| next <= it.latest).map(|it| it.clock);
                let next = held.map_or(next, |it| it.min(next));
                Ok(next > last && self.move_clock(last, next)?)
            }
            _ => Ok(false),
        }
    }

    /// Moves the graph's clock from `last`, the time of the last record that was written, on to `next`.
    /// Returns whether it did.
    pub(super) fn move_clock(&self, last: Time, next: Time) -> Result<bool> {
        // If the clock is not at `last`, another writer is using the graph. Leave the clock alone then,
        // since a jump could push that writer's edges out of the window.
        if self.clock()? != last {
            return Ok(false);
        }
        let unit = self.client.schema().timed.and_then(|timed| timed.unit);
        let [from, to] = [last, next].map(|time| format_time(time, unit));
        let gap = || format!("cannot move the clock over the export's gap from {from} to {to}");
        patiently(self.patience, || self.client.move_clock(next, &Call::default()))
            .with_context(gap)?;
        Ok(true)
    }
}

/// Refuses an export whose `latest` record would move the graph's clock past its own, if that does harm. Edges would leave
/// the window, and the feeds that held the clock back would be late. Records up to `harmless` do not move it so.
pub fn check_export_clock(
    source: &Tables,
    schema: &Schema,
    latest: Option<Time>,
    harmless: Time,
) -> Result<()> {
    let Some(exported) = source.clock() else { return Ok(()) };
    let was_held = source.last_edge_ahead().or(source.last_row_ahead()).is_some();
    let has_window = schema.timed.is_some_and(|it| it.window.is_some());
    ensure!(
        latest <= Some(exported.max(harmless)) || !(was_held || has_window),
        "nothing was written: this export has records that are ahead of its clock. An ingest would move \
         the clock to them, which expires edges and makes slower feeds late. Load it with the `shoal \
         import` command that the export printed, without --empty"
    );
    Ok(())
}
