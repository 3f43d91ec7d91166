//! The thread that checks for late writes into a batch's array by servers on the same host.
//!
//! Only large answers are written in place, so it asks for a few rows many times over. A server
//! that was frozen halfway could wake and go on writing into an array that now belongs to the user.
//! So this thread overwrites what it gets, keeps it for a while, and checks that it has not
//! changed.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use shoal_client::{Buffer, Call};

use super::reader::summary_of_rows;
use super::{Load, Numbered, READ_TIMEOUT};
use crate::record::{At, Question, Read};

const ANSWER_BYTES: usize = 512 << 10;
const PAUSE: Duration = Duration::from_millis(20);
const SCRIBBLE: u8 = 0xa5;
/// The number of answers that are kept, which covers more time than any server is frozen for.
const KEPT: usize = 64;
/// One answer in this many is kept, besides every answer for which a call was abandoned.
const KEEP_ONE_IN: u32 = 10;

pub fn run(load: &Load, thread: usize, Numbered { number, client }: &Numbered) {
    let (mut random, mut kept) = (load.random(thread), VecDeque::new());
    let inspect = |(call, x): (_, Buffer<u8>)| {
        if x.iter().any(|&byte| byte != SCRIBBLE) {
            load.recorder.overwritten(call);
        }
    };
    while load.is_running() {
        load.recorder.sleep(PAUSE);
        let seeds = load.nodes.several(16, &mut random);
        let copy_bytes = seeds.len() * load.nodes.import.graph.row_bytes();
        let ids = seeds.repeat(ANSWER_BYTES.div_ceil(copy_bytes));
        let (call, rows) =
            load.recorder.time(*number, READ_TIMEOUT, || client.features(&ids, &Call::default()));
        let question = Question { seeds, fanouts: Vec::new(), seed: 0, features: true, past: None };
        let outcome = rows.map_err(Into::into).map(|mut rows| {
            // If the copies differ, all are digested, which no oracle will agree with.
            let first = rows
                .x
                .get(..copy_bytes)
                .filter(|first| rows.x.chunks(copy_bytes).all(|copy| copy == *first));
            let answer = summary_of_rows(&question, &rows, first.unwrap_or(&rows.x));
            rows.x.fill(SCRIBBLE);
            if rows.stats.hedges > 0 || random.random_ratio(1, KEEP_ONE_IN) {
                kept.push_back((call, rows.x));
            }
            answer
        });
        load.recorder.read(Read { call, same_host: true, at: At::Newest, question, outcome });
        kept.drain(..kept.len().saturating_sub(KEPT)).for_each(inspect);
    }
    kept.into_iter().for_each(inspect);
}
