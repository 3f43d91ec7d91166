//! A scorer: in the phases with scoring, it samples both ends of payments that arrive at random.
//!
//! The payments are like the stream's newest, and are not written. Each goes through gRPC to the next server in turn.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use shoal_workload::Graph;
use shoal_workload::random::{Random, derive};

use super::session::Session;
use crate::Moment;
use crate::link::Role;
use crate::logs::{Log, Score};
use crate::plan::Phase;
use crate::scorer::score_all;

/// Joins a run as a scorer.
pub fn score(conductor: &str, logs: &Path) -> Result<()> {
    let session = Session::join(conductor, Role::Scorer, None)?;
    let (plan, mut phases) = (&session.part.plan, Vec::new());
    let graph = Graph::new(plan.spec)?;
    session.follow(|phase| {
        let has_scoring = phase.kind.has_scoring();
        phases.push(if has_scoring { play(&session, &graph, phase) } else { Ok(Vec::new()) });
        0
    });
    Log::Scorer(session.part.rank, phases.into_iter().collect::<Result<_>>()?).save(plan.run, logs)
}

fn play(session: &Session, graph: &Graph, phase: &Phase) -> Result<Vec<Score>> {
    let plan = &session.part.plan;
    let scoring = plan.scoring.context("the plan has no scoring")?;
    let mean_gap_s = f64::from(scoring.scorers) / f64::from(scoring.per_second);
    let mut random = Random::new(derive(plan.run, phase.begins.0), session.part.rank.into());
    let began_unix = SystemTime::UNIX_EPOCH.elapsed()? - (session.clock.now() - Moment(0));
    let (mut due, mut dues, mut payments) = (phase.begins, Vec::new(), Vec::new());
    while due < phase.ends {
        let (payer, payee) = graph.edge(random.below(graph.spec().edges));
        if payee.0 >= graph.accounts() {
            let (unix, time) = (began_unix + (due - Moment(0)), session.graph_clock(graph, due));
            payments.push([unix.as_micros() as i64, graph.id(payer), graph.id(payee), time, 0, 0]);
            dues.push(due);
            due = due + Duration::from_secs_f64(-mean_gap_s * (1.0 - random.unit()).ln());
        }
    }
    let servers = Vec::from_iter(plan.cluster.split(',').map(String::from));
    let results = score_all(&servers, None, plan.timeout, payments.clone())?;
    let scored = dues.into_iter().zip(payments).zip(results.as_chunks::<8>().0);
    let score = |((due, payment), result @ &[_, _, sampled, ..]): ((_, [i64; 6]), &[i64; 8])| {
        let took = u64::try_from(sampled).ok().map(Duration::from_micros);
        Ok(Score { due, took, row: [&payment[..], result].concat()[..].try_into()? })
    };
    scored.map(score).collect()
}
