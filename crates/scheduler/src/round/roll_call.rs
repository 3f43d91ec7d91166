//! Has a [teller](shoal_protocol::ClusterMap::tellers) confirm a read's epoch, so that the voters need not answer
//! every batch.
//!
//! The call goes out first in its round, and waits for the teller's next roll call while the rows arrive. Whatever
//! two tellers leave unconfirmed, the round asks of the voters. So does a small read from the start, since it
//! would spend most of its time waiting for the roll call.

use shoal_protocol::ServerId;

use super::{Action, Context, Goal, Round};
use crate::call::Call;
use crate::evidence::Witnesses;

const TELLERS_TRIED: usize = 2;

/// How far a round has got with the tellers.
#[derive(Default)]
pub(super) struct RollCall {
    calls: usize,
    pub is_answered: bool,
}

impl Round {
    /// Calls a teller if that is due. Returns whether the round counts on one, and so should not ask the voters.
    pub(super) fn call_roll(
        &mut self,
        cx: &Context,
        take_connection: &mut impl FnMut(ServerId) -> bool,
    ) -> bool {
        let is_wanted = self.terms.is_batch && self.goal == Goal::Majority(Witnesses::Any);
        if !is_wanted || self.roll_call.is_answered {
            return false;
        }
        if self.calls.iter().any(|call| call.is_roll_call && !call.late) {
            return true;
        }
        let is_free = |&teller: &ServerId| {
            self.call(teller).is_none()
                && self.planned.iter().all(|it| it.server != teller)
                && !cx.health.avoids(teller, cx.now)
        };
        // A round has one call to a server at a time, and the server on this host is needed for its rows. So
        // are those that come first in the client's order.
        let order = |&it: &ServerId| (cx.health.serves_locally(it), !cx.health.rank(it));
        let mut tellers = Vec::from_iter(cx.map.tellers.iter().copied().filter(is_free));
        if tellers.is_empty() || self.roll_call.calls == TELLERS_TRIED {
            return false;
        }
        tellers.sort_by_cached_key(order);
        self.update_unconfirmed(cx.map);
        if !self.unconfirmed.is_empty()
            && let Some(server) = tellers.into_iter().find(|&it| take_connection(it))
        {
            self.roll_call.calls += 1;
            let mut call = Call::new(server, Vec::new(), cx.now, self.terms.waited);
            call.is_roll_call = true;
            self.calls.push(call);
            self.actions.push_back(Action::Send { server, asks: Vec::new(), is_hedge: false });
        }
        true
    }
}
