//! The queue in which batches wait for their turns. The limit is the real giver's, and its messages take no time.

use std::collections::VecDeque;

use shoal_scheduler::{Ended, TurnLimit};

use crate::clock::{Clock, Event};

/// The ordinary queue, and that of the stragglers.
pub struct Giver([Queue; 2]);

struct Queue {
    limit: TurnLimit,
    held: usize,
    /// The readers that wait.
    waiting: VecDeque<u32>,
}

impl Giver {
    pub fn new(servers: usize) -> Self {
        let queue =
            |turns| Queue { limit: TurnLimit::new(turns), held: 0, waiting: VecDeque::new() };
        Self([TurnLimit::first(servers), if shoal_scheduler::knob!("SONE", 0.0) > 0.0 { 1 } else { TurnLimit::first(servers) }].map(queue))
    }

    /// Says whether a reader has its turn at once. If not, it gets an [`Event::Turn`] later.
    pub fn ask(&mut self, reader: u32, is_straggler: bool) -> bool {
        let queue = &mut self.0[usize::from(is_straggler)];
        let is_given = queue.held < queue.limit.turns();
        match is_given {
            true => queue.held += 1,
            false => queue.waiting.push_back(reader),
        }
        is_given
    }

    pub fn show(&self) -> [(usize, usize, usize); 2] { self.0.each_ref().map(|it| (it.limit.turns(), it.held, it.waiting.len())) }
    /// Ends a turn.
    pub fn end(&mut self, is_straggler: bool, ended: Option<Ended>, clock: &mut Clock) {
        let queue = &mut self.0[usize::from(is_straggler)];
        ended.into_iter().for_each(|it| queue.limit.learn(it, !queue.waiting.is_empty()));
        queue.held -= 1;
        while queue.held < queue.limit.turns()
            && let Some(reader) = queue.waiting.pop_front()
        {
            queue.held += 1;
            clock.schedule(clock.now, Event::Turn(reader));
        }
    }
}
