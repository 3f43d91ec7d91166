//! Chooses replicas late, for a round that has more to fetch than the [window](crate::window) holds.
//!
//! Such a round sends a few calls at a time, and the others wait. A plan from its start would be seconds old when the
//! last of them is sent. All trainers would have made the same plan, so their windows would fill with calls to the servers
//! that were idle then, while the others had nothing to do. So what has not been sent is planned again as replies bring
//! news, and no call commits more than one server's share of the round.

use super::{Context, Round};
use crate::plan::{LARGE_COST, Planned};

/// The waiting calls are planned again when one more call has ended for every so many of them. So all of a round's plans
/// cost about this many times as much as its first.
const WAITING_FOR_A_REPLY: usize = 8;

/// The state of a round whose calls wait for room in the window.
#[derive(Default)]
pub struct Backlog {
    /// How many calls had ended when the waiting ones were planned.
    planned_after: usize,
}

impl Round {
    /// Takes the pieces back from the calls that have not been sent, if enough replies have come since those were planned.
    pub(super) fn reopen_plan(&mut self, cx: &Context) {
        let Some(Backlog { planned_after }) = &mut self.backlog else { return };
        if self.calls_finished - *planned_after > self.planned.len() / crate::knob!("WAITING", WAITING_FOR_A_REPLY as f32) as usize && crate::knob!("REPLAN", 1.0) > 0.0 {
            (*planned_after, self.next_plan) = (self.calls_finished, cx.now);
            self.planned.retain_mut(|call| {
                call.cost = 0;
                self.unassigned.append(&mut call.pieces);
                !call.confirmations.is_empty()
            });
        }
    }

    /// Leaves a call that is about to be sent with about one server's share of the round. Its other pieces go on waiting.
    pub(super) fn hold_back_excess(&mut self, call: &mut Planned, cx: &Context) {
        if self.backlog.is_none() || call.is_local || call.pieces.len() < 2 || crate::knob!("ONE", 1.0) == 0.0 {
            return;
        }
        let total = self.step.sizes.iter().sum::<usize>() * self.step.node_cost;
        let share = (total / cx.map.servers.len().max(1)).max(LARGE_COST);
        let (mut count, mut cost) = (1, self.cost_left(call.pieces[0]));
        while let Some(next) = call.pieces.get(count).map(|&it| self.cost_left(it))
            && cost + next / 2 <= share
        {
            (count, cost) = (count + 1, cost + next);
        }
        let pieces = call.pieces.split_off(count);
        if !pieces.is_empty() {
            let (confirmations, cost) = (Vec::new(), call.cost.saturating_sub(cost));
            self.planned.push_back(Planned { pieces, confirmations, cost, ..*call });
        }
    }
}
