//! Writes an input's records. One write is in flight at a time, and holds the records that arrived during the
//! previous one.

use std::time::Instant;

use anyhow::{Context, Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use shoal_client::Error;
use shoal_protocol::version::Level;

use super::batch::{Batch, Rules};
use super::feed::Feed;
use super::names::Registrar;
use super::progress::{Backlog, Progress};
use super::saved::Saved;
use super::target::Target;
use crate::patience::is_passing;

pub struct Writer<'a> {
    pub feed: &'a Feed,
    pub target: &'a Target,
    /// Set if the graph has string ids.
    pub registrar: Option<&'a Registrar>,
    /// The order of the files, if it is to be saved.
    pub order: Option<&'a [u8]>,
    pub create_missing: bool,
    /// See [`Progress::rounds_once`].
    pub rounds_once: bool,
}

impl Writer<'_> {
    /// Goes on from the `progress`, which names the `saved` order, and returns the progress at the input's end.
    pub fn write_all(
        &self,
        backlog: &mut Backlog,
        mut progress: Progress,
        mut saved: Saved,
    ) -> Result<Progress> {
        let Self { feed, target, order, create_missing, .. } = *self;
        let mut rules = Rules {
            timed: target.graph_times,
            create_missing,
            most_records: usize::MAX,
            ..Rules::default()
        };
        let style = ProgressStyle::with_template("{human_pos} records")?;
        let (bar, mut failing_since) = (ProgressBar::no_length().with_style(style), None);
        // `stored` is this run's own order.
        let (mut late, mut stored, mut is_overtaken) = (0, None::<Saved>, false);
        let mut superseded = 0;
        loop {
            match backlog.pass_over(progress) {
                Err(_) if is_overtaken => bail!(
                    "another copy of this command has gone on with {:?}, and with other files than this \
                     one found: run the command again",
                    feed.name
                ),
                outcome => outcome.with_context(|| format!("cannot go on with {:?}", feed.name))?,
            }
            bar.set_position(progress.records);
            let unwritten = || format!("cannot write record {}", progress.records + 1);
            // With no record to write, the order is still saved, so that later runs know which files are gone.
            let is_outdated = || {
                progress.records > 0 && !is_overtaken && order.is_some_and(|it| it != saved.bytes())
            };
            rules.digests_all =
                rules.timed.is_some() && feed.client.level() >= Level::WHOLE_RECORDS;
            let next = backlog.next_batch(rules).with_context(unwritten)?;
            let Some((batch, mut after)) =
                next.or_else(|| is_outdated().then(|| (Batch::new(rules), backlog.unmoved())))
            else {
                bar.finish_and_clear();
                report(late, superseded);
                return Ok(progress);
            };
            if let (Some(order), None) = (order, &stored) {
                stored = Some(feed.store(order, &saved)?);
            }
            after.rounds_once = self.rounds_once;
            after.last_page = stored.as_ref().map_or(after.last_page, Saved::last_page);
            let switched = stored.as_ref().filter(|_| after.last_page != progress.last_page);
            let listed = switched.map(|_| feed.list_pages()).transpose()?;
            let error = match batch.send(target, |write| feed.send(write, progress, after)) {
                Ok(ack) => {
                    late += ack.clock.map_or(0, |clock| batch.count_late(clock));
                    superseded += ack.superseded.unwrap_or(0);
                    (rules.clock, rules.has_feeds) = (ack.clock.max(batch.latest()), ack.has_feeds);
                    rules.most_records =
                        rules.most_records.saturating_add(rules.most_records.div_ceil(4));
                    if let Some((new, listed)) = switched.zip(listed) {
                        saved = new.clone();
                        feed.sweep(&listed, new)?;
                    }
                    (progress, failing_since) = (after, None);
                    continue;
                }
                Err(error) => error,
            };
            let found = feed.progress()?;
            let is_refused = matches!(
                error,
                Error::InvalidArgument(_) | Error::TooLarge(_) | Error::UnknownNode { .. }
            );
            if found != progress {
                let (found, present) = feed.load()?;
                is_overtaken |= found.last_page != after.last_page;
                for other in [Some(saved), stored.take()].iter().flatten() {
                    feed.discard(other, &present)?;
                }
                (progress, saved, failing_since, rules.clock) = (found, present, None, None);
            } else if error == Error::unnamed()
                && backlog.revive_known(batch.records()).with_context(unwritten)?
            {
                // The catalog has found nothing else wrong with this write, so it is sent again.
            } else if is_refused && batch.records() > 1 {
                // Try again with half as many records. The ingest stops only when a record is refused
                // on its own, and by then all the records before that one have been written.
                rules.most_records = batch.records() / 2;
            } else if error == Error::unnamed()
                && failing_since.get_or_insert_with(Instant::now).elapsed() <= feed.patience
            {
                backlog.revive_next().with_context(unwritten)?;
            } else if !is_passing(
                &error,
                *failing_since.get_or_insert_with(Instant::now),
                feed.patience,
            ) {
                if let Some(unused) = stored.filter(|_| is_refused) {
                    feed.discard(&unused, &saved)?;
                }
                return Err(self.explain(error)).with_context(unwritten);
            }
        }
    }

    fn explain(&self, error: Error) -> anyhow::Error {
        match self.registrar {
            Some(registrar) => registrar.explain(error),
            None => error.into(),
        }
    }
}

fn report(late: usize, superseded: u64) {
    if late > 0 {
        eprintln!(
            "warning: {late} records were earlier than the graph's clock or than a record before them, so reads as \
             of their own time do not see them"
        );
    }
    if superseded > 0 {
        eprintln!("warning: {superseded} rows were left out, because their nodes have later ones");
    }
}
