//! Recomputes scored payments with the oracle, which is given the stream's writes and the scorers' own.

use std::path::PathBuf;

use anyhow::{Context, Result};
use rayon::prelude::*;
use shoal_oracle::typed::{Oracle, Request, Write, WriteEdges, WriteNodes};
use shoal_workload::{Graph, Typed};

use crate::check::acknowledged;
use crate::logs::Run;
use crate::recompute::typed_history;
use crate::scorer::{ATTRIBUTES, FANOUTS, Payment, ROW, TIME_WINDOW, read_rows};

#[derive(clap::Args)]
pub struct Args {
    /// The logs of the run that has streamed writes meanwhile.
    #[arg(long, value_name = "DIR")]
    logs: PathBuf,
    /// All that was scored on the graph. A row has a payment and then its result, as `shoal bench scorer` has them.
    /// Payments that shared a call are neighbors, and have the same result.
    /// For each file it prints how many answers are wrong, how many there are, and their mean number of nodes.
    #[arg(value_name = "FILE")]
    cases: Vec<PathBuf>,
}

struct Score {
    payment: Payment,
    /// The epoch and the position of its write, if that was acknowledged.
    written: Option<(u64, u64)>,
    /// The epoch and the digest of its sample, if it got one.
    sampled: Option<(u64, u64)>,
}

impl From<[i64; 14]> for Score {
    fn from([payment @ .., _, _, _, epoch, digest, _, written_in, position]: [i64; 14]) -> Self {
        let written = (written_in > 0).then_some((written_in as u64, position as u64));
        let sampled = (epoch > 0).then_some((epoch as u64, digest as u64));
        Self { payment: payment.into(), written, sampled }
    }
}

pub fn run(Args { logs, cases }: Args) -> Result<()> {
    let read = |file| Ok(Vec::from_iter(read_rows::<14>(file)?.into_iter().map(Score::from)));
    let cases = cases.iter().map(read).collect::<Result<Vec<_>>>()?;
    let oracle = oracle(Run::read_all(&logs)?, cases.iter().flatten())?;
    for scores in cases {
        let calls = scores.par_chunk_by(|one, other| one.sampled == other.sampled);
        let verdicts: Vec<_> =
            calls.filter_map(|it| Some((it.len(), judge(&oracle, it)?))).collect();
        let all: usize = verdicts.iter().map(|it| it.0).sum();
        let wrong: usize = verdicts.iter().filter(|it| it.1.is_none()).map(|it| it.0).sum();
        let nodes = verdicts.iter().filter_map(|it| it.1).sum::<usize>() / (all - wrong).max(1);
        println!("{wrong} {all} {nodes}");
    }
    Ok(())
}

fn oracle<'a>(mut runs: Vec<Run>, scores: impl Iterator<Item = &'a Score>) -> Result<Oracle> {
    let plan = runs.first().context("there is no log of the stream")?.plan().clone();
    let streamed = acknowledged(&Vec::from_iter(&mut runs))?;
    let mut own = Vec::from_iter(scores.filter_map(|it| Some((it.written?, it.payment))));
    own.sort_by_key(|((_, position), _)| *position);
    let (mut own, graph) = (own.chunk_by(|a, b| a.0 == b.0).peekable(), Graph::new(plan.spec)?);
    let history = typed_history(&graph, plan.timed, plan.dtype, &streamed, |history, next| {
        while let Some(call @ [((epoch, _), _), ..]) = own.next_if(|call| call[0].0.1 < next) {
            history.apply(None, *epoch, &write_of(call.iter().map(|it| it.1)))?;
        }
        Ok(())
    })?;
    Ok(Oracle::new(history))
}

fn write_of(payments: impl Iterator<Item = Payment> + Clone) -> Write {
    let (key, new) = (Typed::RELATIONS[0], payments.clone().filter(|it| it.is_new));
    let (ids, row_time): (Vec<_>, _) = new.map(|it| (it.payer, it.time)).unzip();
    let features = vec![("x", ROW.repeat(ids.len()))];
    let rows = Some(WriteNodes { node_type: key[0], ids, features, row_time });
    let (src, dst, time): (Vec<_>, _, _) =
        payments.map(|it| (it.payer, it.payee, it.time)).collect();
    let attr = ATTRIBUTES.repeat(src.len());
    let edges = vec![WriteEdges { key, src, dst, time, attr, ..WriteEdges::default() }];
    Write { nodes: Vec::from_iter(rows.filter(|it| !it.ids.is_empty())), edges, ..Write::default() }
}

/// Whether a payment that was scored by itself got a wrong sample.
pub(crate) fn is_wrong(oracle: &Oracle, row: [i64; 14]) -> bool {
    judge(oracle, &[row.into()]) == Some(None)
}

/// If the payments of one call got a sample: its number of nodes, unless it is wrong or lacks their own write.
fn judge(oracle: &Oracle, call: &[Score]) -> Option<Option<usize>> {
    let Score { payment: first, written, sampled } = call.first()?;
    let ((epoch, digest), [payers, _, payees]) = ((*sampled)?, Typed::RELATIONS[0]);
    let payments = || call.iter().map(|it| it.payment);
    let seeds = payments().map(|it| (payers, it.payer));
    let request = Request {
        seeds: seeds.chain(payments().map(|it| (payees, it.payee))).collect(),
        input_time: &Vec::from_iter(payments().map(|it| it.time)).repeat(2),
        time_window: Some(TIME_WINDOW),
        just_before: true,
        pairs: Some(call.len()),
        zeros_for_missing: true,
        ..Request::generated(&[], &FANOUTS, first.due)
    };
    let is_fresh = written.is_none_or(|it| it.0 <= epoch);
    let batch = oracle.sample(epoch, &request).ok();
    let right = batch.filter(|it| is_fresh && it.digests.whole == digest);
    Some(right.map(|it| it.n_id.iter().map(Vec::len).sum()))
}
