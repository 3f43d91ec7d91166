//! A writer process. It has many *streams*, each a thread that sends writes on a fixed schedule, from
//! the first phase until the run is over.
//!
//! A write is sent again, with the same key, until it is acknowledged, and for a while even after the
//! run has ended. That is because the oracle must know of every write that was applied, to check this
//! run and all later ones.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use shoal_client::{Call, Client, Dtype, Error, Write};
use shoal_oracle::typed;
use shoal_workload::{Graph, Stream, Typed};

use super::session::Session;
use super::usage;
use crate::link::Role;
use crate::logs::{Ack, Log, StreamLog, WriterLog};
use crate::timed::Columns;

const REST_AFTER_ERROR: Duration = Duration::from_millis(50);
/// How many more times a write is sent once the run is over.
const LAST_TRIES: u32 = 20;

/// Joins a run as a writer.
pub fn write(conductor: &str, logs: &Path) -> Result<()> {
    let session = Session::join(conductor, Role::Writer, None)?;
    let (plan, rank) = (&session.part.plan, session.part.rank);
    let writer = Writer {
        session: &session,
        client: session.connect(0)?,
        graph: Typed(Graph::new(plan.spec)?),
        streams: plan.streams(),
    };
    let own = (rank as usize..writer.streams.len()).step_by(plan.writers() as usize);
    let mut streams: Vec<_> =
        own.map(|stream| StreamLog { stream, ..StreamLog::default() }).collect();
    let mut usage = Vec::new();
    thread::scope(|scope| {
        for log in &mut streams {
            scope.spawn(|| writer.stream(log));
        }
        session.follow(|phase| {
            usage.push(usage::during(phase, &session, &[std::process::id()]));
            0
        });
    });
    Log::Writer(WriterLog { rank, streams, usage }).save(plan.run, logs)
}

struct Writer<'a> {
    session: &'a Session,
    client: Client,
    /// The graph, and its typed variant.
    graph: Typed,
    streams: Vec<Stream>,
}

impl Writer<'_> {
    fn stream(&self, log: &mut StreamLog) {
        let (Some(first), Some(writes)) = (self.session.phase(0), self.session.part.plan.writes)
        else {
            return;
        };
        for number in 0.. {
            let made = self.streams[log.stream].write(&self.graph.0, number);
            let typed =
                self.session.part.plan.typed.then(|| typed::Write::generated(&self.graph, &made));
            let x = if typed.is_some() { Vec::new() } else { made.rows(&self.graph.0) };
            let x = Dtype::Float32.converted(x, self.session.part.plan.stored_dtype());
            let place = number * self.streams.len() as u64 + log.stream as u64;
            let timed = self.session.part.plan.timed;
            let columns =
                timed.map(|it| it.columns(&self.graph.0, &self.streams[log.stream], &made, place));
            let (src, dst, ids, key) = (&made.src, &made.dst, &made.ids, Some(&*made.key));
            let create_missing = timed.is_some_and(|timed| timed.drops_idle());
            let mut write = Write { src, dst, ids, x: &x, key, create_missing, ..Write::default() };
            if let Some(Columns { edges, row_time }) = &columns {
                write = Write { time: &edges.time, edge_attr: &edges.attr, row_time, ..write };
            }
            let due = first.begins + Duration::from_secs(place) / writes.per_second;
            if !self.session.wait_until(due) {
                return;
            }
            let mut settle = |write: &Write| self.settle(write, &mut log.errors);
            let settled = match &typed {
                Some(typed) => shoal_bridge::with_write(typed, key, settle),
                None => settle(&write),
            };
            match settled {
                Ok(ack) => {
                    let done = self.session.clock.now();
                    log.acks.push(Ack { due, done, epoch: ack.epoch.0, position: ack.position.0 });
                }
                Err(error) => return log.abandoned = Some(error.to_string()),
            }
        }
    }

    fn settle(&self, write: &Write, errors: &mut u64) -> Result<shoal_client::Ack, Error> {
        let mut last_tries = 0;
        loop {
            match self.client.write(write, &Call::default()) {
                Err(error @ (Error::Unavailable { .. } | Error::WriteInDoubt { .. }))
                    if last_tries < LAST_TRIES =>
                {
                    tracing::debug!("a write will be sent again: {error}");
                    *errors += 1;
                    thread::sleep(REST_AFTER_ERROR);
                    last_tries += u32::from(!self.session.wait_until(self.session.clock.now()));
                }
                settled => return settled,
            }
        }
    }
}
