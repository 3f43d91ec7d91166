//! Checks that a server on the client's host never writes into an array after the user has got it.
//!
//! Such a server copies rows straight into the array. If it were frozen halfway, it could wake and go
//! on copying after the client had got the rows elsewhere and returned. So this thread overwrites each
//! array that it gets, keeps it for a while, and checks that it has not changed. Only large answers are
//! copied in that way, so it asks for a few rows many times over.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rand::Rng;
use shoal_client::{Buffer, Call, Source};

use super::reader::summary_of_rows;
use super::typed_reads::focus;
use super::{Load, Numbered, READ_TIMEOUT};
use crate::record::{At, Question, Read};

const ANSWER_BYTES: usize = 512 << 10;
const PAUSE: Duration = Duration::from_millis(20);
const SCRIBBLE: u8 = 0xa5;
/// The number of answers that are kept, which covers more time than any server is frozen for.
const KEPT: usize = 64;
/// Every answer for which the client asked a second replica is kept. Any other is kept with a
/// probability of one over this.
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
        let (import, mut seeds) = (load.nodes.import, load.nodes.several(16, &mut random));
        seeds.retain(|&id| import.has_x(id));
        if seeds.is_empty() {
            continue;
        }
        let copy_bytes = seeds.len() * import.graph.row_bytes();
        let question = Question { seeds, features: true, ..Question::default() };
        let first_try = Instant::now();
        loop {
            let (call, rows) = load.recorder.time(*number, READ_TIMEOUT, || {
                let (source, ids) = focus(import, Source::Live(client.clone()), &question)?;
                source.features(&ids.repeat(ANSWER_BYTES.div_ceil(copy_bytes)), &Call::default())
            });
            let outcome = rows.map_err(Into::into).map(|mut rows| {
                // The answer should be many copies of the same rows, and only the first copy is digested.
                // If the copies differ, the whole answer is digested, so that the oracle reports it as
                // wrong.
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
            let (at, question) = (At::Newest, question.clone());
            let read = Read { call, same_host: true, at, question, outcome, is_tried_again: false };
            if !load.record(read, first_try) {
                break;
            }
        }
        kept.drain(..kept.len().saturating_sub(KEPT)).for_each(inspect);
    }
    kept.into_iter().for_each(inspect);
}
