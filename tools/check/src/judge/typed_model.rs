//! The oracle's model of a graph with types.

use shoal_oracle::Batch;
use shoal_oracle::timed::Refused;
use shoal_oracle::typed::{Digests, History, Oracle};
use shoal_types::Epoch;

use super::timeline::in_commit_order;
use super::{Case, Promise};
use crate::record::{Life, Question, Record, Write};
use crate::timed::FEEDS;
use crate::typed::{self, TYPES};

pub struct Model {
    oracle: Oracle,
    lives: Vec<Life>,
    import: crate::record::Import,
}

pub fn build(case: &mut Case) -> anyhow::Result<Model> {
    let Record { import, lives, writes, .. } = case.record;
    let mut history = History::imported(typed::rules(import, lives), typed::imported(import)?)?;
    history.set_feeds(if import.time.is_some_and(|it| it.has_feeds) { FEEDS.len() } else { 0 });
    let all_settled = !writes.iter().any(Write::in_doubt);
    for ((call, ack), write) in in_commit_order(case.record) {
        let feed = import.time.and_then(|rules| rules.feed_of(write.writer));
        let (clock, epoch) = (import.time.map(|_| history.clock()), ack.epoch.max(Epoch::IMPORT));
        let problem = match history.apply(
            feed,
            epoch.0,
            &typed::written(import, &write.contents, write.time),
        ) {
            Err(unknown) => unknown.to_string(),
            Ok(superseded)
                if all_settled
                    && (clock, superseded) != (ack.clock, ack.superseded.unwrap_or(superseded)) =>
            {
                format!("the clock was {clock:?}, and {superseded} of its rows were superseded")
            }
            Ok(_) => continue,
        };
        case.report(
            Promise::Ordered,
            call.ended,
            format!("write {} got {ack:?}, but {problem}", write.key),
        );
    }
    let names = Vec::from_iter(typed::rules(import, lives).relations.iter().map(|it| it.key));
    case.record
        .rules
        .iter()
        .for_each(|rules| history.change_rules(rules.for_oracle(names.clone())));
    Ok(Model { oracle: Oracle::new(history), lives: lives.clone(), import: import.clone() })
}

impl Model {
    /// The digests of the batch that a read should get. They come with its nodes of all types and its rows, as a
    /// batch without hops.
    pub fn sample(&self, question: &Question, epoch: u64) -> Result<(Batch, Digests), Refused> {
        let (mut request, groups) =
            (typed::request(&self.import, question), self.oracle.rules().groups.len());
        request.groups.extend(question.added.map(|table| {
            let later_lives = self.lives.iter().skip_while(|life| life.table != table);
            groups - later_lives.count()
        }));
        let batch = self.oracle.sample(epoch, &request)?;
        let nodes = batch.n_id.iter().enumerate();
        let n_id = Vec::from_iter(
            nodes.flat_map(|(at, ids)| ids.iter().map(move |&id| typed::node(at, id))),
        );
        let (num_sampled_nodes, rows) = (vec![n_id.len()], batch.rows.concat());
        let (edge_index, num_sampled_edges) = Default::default();
        Ok((Batch { n_id, edge_index, rows, num_sampled_nodes, num_sampled_edges }, batch.digests))
    }

    /// Whether a node existed at an epoch, and at a time if there is one.
    pub fn has(&self, node: i64, epoch: u64, time: Option<i64>) -> bool {
        self.oracle.exists(epoch, TYPES[typed::type_of(node)], typed::id_of(node), time)
    }
}
