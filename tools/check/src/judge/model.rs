//! Builds the oracle's model of the graph from the import and the acknowledged writes.

use shoal_oracle::timed::{self, Refused};
use shoal_oracle::{History, Oracle, Rules};
use shoal_types::Epoch;
use shoal_workload::Graph;

use super::timeline::in_commit_order;
use super::{Case, Promise, typed_model};
use crate::record::{Contents, Question, TimeRules, Write};
use crate::timed::{Columns, FEEDS, TIMELINE};
use crate::typed::lone_group;

/// The oracle for a graph without times, for one with them, or for one with types.
pub enum Model {
    Plain(Box<Oracle>),
    Timed(Box<timed::Oracle>),
    Typed(Box<typed_model::Model>),
}

pub fn build(case: &mut Case) -> anyhow::Result<Model> {
    Ok(match case.record.import.time {
        _ if case.record.import.typed => Model::Typed(typed_model::build(case)?.into()),
        None => Model::Plain(plain(case)?.into()),
        Some(rules) => Model::Timed(with_times(case, rules)?.into()),
    })
}

fn plain(case: &mut Case) -> anyhow::Result<Oracle> {
    fn borrow<'a>(contents: &'a Contents, x: &'a [u8]) -> shoal_oracle::Write<'a> {
        shoal_oracle::Write { src: &contents.src, dst: &contents.dst, ids: &contents.ids, x }
    }
    let import = &case.record.import;
    let (imported, row_bytes) = (import.contents()?, import.graph.row_bytes());
    let rules = Rules { directed: import.directed, merge: import.merge };
    let mut history = History::imported(&borrow(&imported, &imported.rows(row_bytes)), rules)?;

    for ((call, ack), write) in in_commit_order(case.record) {
        let x = write.contents.rows(row_bytes);
        let epoch = ack.epoch.max(Epoch::IMPORT);
        if let Err(unknown) = history.apply(epoch.0, &borrow(&write.contents, &x)) {
            let what = format!("write {} was acknowledged, but {unknown}", write.key);
            case.report(Promise::Ordered, call.ended, what);
        }
    }
    Ok(Oracle::new(history))
}

fn with_times(
    case: &mut Case,
    time_rules @ TimeRules { window, row_step, has_feeds, .. }: TimeRules,
) -> anyhow::Result<timed::Oracle> {
    let import = &case.record.import;
    let rules = timed::Rules { directed: import.directed, window, row_step };
    let mut history = timed::History::generated(&Graph::new(import.graph)?, TIMELINE, rules);
    history.set_feeds(if has_feeds { FEEDS.len() } else { 0 });
    let all_settled = !case.record.writes.iter().any(Write::in_doubt);
    for ((call, ack), write) in in_commit_order(case.record) {
        if all_settled && ack.clock != Some(history.clock()) {
            let (key, told, right) = (&write.key, ack.clock, history.clock());
            let what = format!("write {key} was told of the clock {told:?}, which was {right}");
            case.report(Promise::Ordered, call.ended, what);
        }
        let (Contents { src, dst, ids, .. }, x) =
            (&write.contents, &write.contents.rows(import.graph.row_bytes()));
        let Columns { time, attr, e_id, row_time } = &write.columns(&write.contents);
        let contents = timed::Write { src, dst, time, known_at: &[], attr, e_id, ids, x, row_time };
        let (feed, told) = (time_rules.feed_of(write.writer), ack.superseded);
        let problem = match history.apply_of(feed, ack.epoch.max(Epoch::IMPORT).0, &contents) {
            Err(unknown) => unknown.to_string(),
            Ok(right) if all_settled && told.is_some_and(|it| it != right) => {
                format!("{right} of its rows were superseded, and not {told:?}")
            }
            Ok(_) => continue,
        };
        let what = format!("write {} was acknowledged, but {problem}", write.key);
        case.report(Promise::Ordered, call.ended, what);
    }
    case.record.rules.iter().for_each(|rules| history.change_rules(rules.for_oracle([[""; 3]])));
    Ok(timed::Oracle::new(history))
}

impl Model {
    /// The batch that a read should get at an epoch.
    pub fn sample(&self, question: &Question, epoch: u64) -> Result<timed::Batch, Refused> {
        let Question { seeds, fanouts, seed, past, .. } = question;
        match self {
            Self::Typed(model) => {
                let (batch, time, attr, e_id) = Default::default();
                Ok(timed::Batch {
                    plain: model.sample(question, epoch)?.0,
                    batch,
                    time,
                    attr,
                    e_id,
                })
            }
            Self::Plain(oracle) => {
                let plain = oracle.sample(epoch, seeds, fanouts, *seed);
                let plain = plain.map_err(|unknown| Refused::UnknownNode(unknown.0))?;
                let (batch, time, attr, e_id) = Default::default();
                Ok(timed::Batch { plain, batch, time, attr, e_id })
            }
            Self::Timed(oracle) => {
                let past = past.clone().unwrap_or_default();
                let request = timed::Request {
                    seeds,
                    fanouts,
                    seed: *seed,
                    input_time: &past.input_time,
                    just_before: past.just_before,
                    // A read of rows alone needs no edges from before its time. A window of zero says
                    // so, and the oracle then refuses the read only if that time itself has expired.
                    time_window: if fanouts.is_empty() { Some(0) } else { past.time_window },
                    last: past.last,
                    disjoint: false,
                };
                oracle.sample(epoch, &request)
            }
        }
    }

    /// Two digests of the batch that a read should get at an epoch: one without its rows, and one of
    /// all that was asked for.
    pub fn digests(&self, question: &Question, epoch: u64) -> Result<(u64, u64), Refused> {
        if let (Self::Typed(model), None) = (self, lone_group(question)) {
            return model.sample(question, epoch).map(|(_, it)| (it.structure, it.whole));
        }
        let digest = |batch: &timed::Batch| match self {
            Self::Timed(_) if !question.fanouts.is_empty() => batch.digest().0,
            _ => batch.plain.digest().0,
        };
        let mut batch = self.sample(question, epoch)?;
        let whole = digest(&batch);
        batch.plain.rows.clear();
        let structure = digest(&batch);
        Ok((structure, if question.features { whole } else { structure }))
    }

    /// Whether `id` is one of a read's seeds, and does not exist at `epoch`. For a read as of a time,
    /// it is enough that the node did not exist at its seed's time.
    pub fn lacks(&self, question: &Question, id: i64, epoch: u64) -> bool {
        let mut places = (0..question.seeds.len()).filter(|&at| question.seeds[at] == id);
        places.any(|at| match self {
            Self::Typed(model) => {
                !model.has(id, epoch, question.past.as_ref().map(|it| it.input_time[at]))
            }
            Self::Plain(oracle) => oracle.rows(epoch, &[id]).is_err(),
            Self::Timed(oracle) => {
                !oracle.exists(epoch, id, question.past.as_ref().map(|it| it.input_time[at]))
            }
        })
    }
}
