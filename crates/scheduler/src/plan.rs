//! Decides which replica is asked for which partition's nodes (its *piece*).
//!
//! A call has a fixed cost at both ends, so few calls are cheaper than many. But a round lasts as long
//! as its longest call, and servers should be equally busy. The plan weighs these as a greedy set cover
//! does: again and again, the server that would do the work at the lowest price takes a few of the
//! pieces that it holds. A server's price is higher if it is slow, busy or on another host. So small
//! pieces gather on few servers, and large ones spread over all.
//!
//! Costs are measured in bytes of rows. Other work counts as the bytes that a server could send in the
//! same time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use shoal_protocol::ServerId;
use shoal_types::PartitionId;

use crate::health::{Location, Opinion};

/// The bounds on the fixed cost of a call. If it were higher, even large requests for rows would gather
/// on a few servers, and clients that start together would all choose the same ones.
const CALL_COST: (usize, usize) = (256 << 10, 1 << 20);
/// A call that costs less than this is small.
pub const SMALL_COST: usize = CALL_COST.0;
/// A call that costs this much is worth its fixed cost in any round.
pub const LARGE_COST: usize = CALL_COST.1;
/// Once a round has this many calls to keep servers busy, more would only add to its cost.
const ENOUGH_CALLS: usize = 24;
/// The fixed cost of a small call is this many times higher on a server that has already answered this
/// read. A majority must confirm the epoch, and only a call to another server adds to that majority.
const HEARD: f32 = 1.25;
/// To shorten the longest call, a piece may move to a server that is this much slower.
const ABOUT_AS_FAST: f32 = 1.3;
/// What work on this host costs, as a share of the same work over the network.
const LOCAL: f32 = 0.1;
/// At most this many pieces are moved in one chain to relieve a server.
const LONGEST_CHAIN: usize = 8;

/// A replica that could be asked now.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub server: ServerId,
    pub opinion: Opinion,
    /// Whether its answer would add nothing to a majority, because it has already answered a call of this
    /// read or does not vote.
    pub heard: bool,
}

impl Candidate {
    fn is_local(&self) -> bool {
        self.opinion.location == Location::Local
    }

    fn is_as_good_as(&self, other: &Self) -> bool {
        self.is_local() == other.is_local()
            && self.opinion.slowness <= other.opinion.slowness * ABOUT_AS_FAST
    }

    /// What a unit of work costs here.
    fn price(&self) -> f32 {
        let distance = if self.is_local() { LOCAL } else { 1.0 };
        self.opinion.slowness * distance
    }
}

/// A piece that needs a server.
pub struct Piece {
    pub partition: PartitionId,
    pub cost: usize,
    /// The replicas that could take it. There is at least one.
    pub candidates: Vec<Candidate>,
}

/// A call that has yet to be sent.
#[derive(Debug)]
pub struct Planned {
    pub server: ServerId,
    /// Partitions whose nodes it asks about.
    pub pieces: Vec<PartitionId>,
    /// Partitions for which it asks only whether the epoch is held.
    pub confirmations: Vec<PartitionId>,
    pub cost: usize,
    pub is_local: bool,
    /// A factor that is above 1 if the trainers on its server's host are behind. See
    /// [`hosts`](crate::hosts).
    pub host_price: f32,
    /// The server was chosen although the client was avoiding it after a recent failure.
    pub was_avoided: bool,
}

impl Planned {
    pub fn empty(server: ServerId) -> Self {
        let (pieces, confirmations) = Default::default();
        Self {
            server,
            pieces,
            confirmations,
            cost: 0,
            host_price: 1.0,
            is_local: false,
            was_avoided: false,
        }
    }
}

/// The calls that a round is going to send.
pub struct Plan {
    calls: Vec<Planned>,
    /// Where each server's call is in `calls`.
    places: HashMap<ServerId, usize>,
    /// The cost of what each server has yet to send for a call in flight.
    in_flight: HashMap<ServerId, usize>,
    /// The pieces that cost at least as much as a call's fixed cost. Only these are moved to even out
    /// the calls.
    large: HashMap<PartitionId, Large>,
    random: fastrand::Rng,
}

struct Large {
    cost: usize,
    /// The replicas that would do about as well as the one that was chosen first.
    equals: Vec<Candidate>,
}

impl Plan {
    pub fn new(
        planned: impl Iterator<Item = Planned>,
        in_flight: impl Iterator<Item = (ServerId, usize)>,
        random: fastrand::Rng,
    ) -> Self {
        let calls: Vec<_> = planned.collect();
        let places = calls.iter().enumerate().map(|(at, call)| (call.server, at)).collect();
        Self { calls, places, in_flight: in_flight.collect(), large: HashMap::default(), random }
    }

    /// Gives each piece to one of its candidates.
    pub fn assign(&mut self, mut pieces: Vec<Piece>) {
        let total: usize = pieces.iter().map(|piece| piece.cost).sum();
        let call_cost = (total / ENOUGH_CALLS).clamp(CALL_COST.0, CALL_COST.1);
        self.random.shuffle(&mut pieces);
        pieces.sort_by_key(|piece| piece.cost.leading_zeros());
        // Each candidate, with the pieces that it could take, the largest first.
        let (mut bidders, mut places) = (Vec::<(Candidate, Vec<usize>)>::new(), HashMap::default());
        for (at, piece) in pieces.iter().enumerate() {
            for candidate in &piece.candidates {
                let place = *places.entry(candidate.server).or_insert(bidders.len());
                if place == bidders.len() {
                    bidders.push((*candidate, Vec::new()));
                }
                bidders[place].1.push(at);
            }
        }
        self.random.shuffle(&mut bidders);
        // A server's price only rises as it takes pieces. So the head of the queue is really the
        // cheapest if its price has not changed since it was queued. Prices are queued by their bits,
        // which for positive floats are in the same order as their values.
        let mut queue: BinaryHeap<_> = (0..bidders.len()).map(|at| Reverse((0, at))).collect();
        let mut is_assigned = vec![false; pieces.len()];
        while let Some(Reverse((queued_price, place))) = queue.pop() {
            let (candidate, held) = &mut bidders[place];
            held.retain(|&at| !is_assigned[at]);
            let (mut count, mut cost) = (0, 0);
            while count < held.len() && cost < call_cost {
                (count, cost) = (count + 1, cost + pieces[held[count]].cost.max(1));
            }
            if count == 0 {
                continue;
            }
            let is_small = cost < SMALL_COST;
            let fixed_cost = match self.places.contains_key(&candidate.server) {
                true => 0.0,
                false => call_cost as f32 * if is_small && candidate.heard { HEARD } else { 1.0 },
            };
            let work = fixed_cost + (self.load(candidate.server) + cost) as f32;
            let price = (candidate.price() * work / cost as f32).to_bits();
            if price <= queued_price {
                for &at in &held[..count] {
                    is_assigned[at] = true;
                    self.take(&pieces[at], candidate, call_cost);
                }
            }
            queue.push(Reverse((price, place)));
        }
    }

    fn take(&mut self, piece: &Piece, chosen: &Candidate, call_cost: usize) {
        self.add(piece.partition, piece.cost, chosen);
        if piece.cost >= call_cost {
            let equals = piece.candidates.iter().copied().filter(|it| it.is_as_good_as(chosen));
            self.large
                .insert(piece.partition, Large { cost: piece.cost, equals: equals.collect() });
        }
    }

    /// Chooses one of these replicas to ask whether it holds the epoch. A server that is being called
    /// anyway is preferred.
    pub fn ask_to_confirm(&mut self, at: PartitionId, among: &[Candidate]) -> Option<ServerId> {
        let rank = |it: &&Candidate| {
            let price = it.price() * (1.0 + self.random.f32());
            (!self.places.contains_key(&it.server), price.to_bits())
        };
        let chosen = *among.iter().min_by_key(rank)?;
        let call = self.call(&chosen);
        if !call.pieces.contains(&at) {
            call.confirmations.push(at);
        }
        Some(chosen.server)
    }

    /// The calls, in the order in which to send them: those on this host first, and then the large ones
    /// and those to hosts that are behind, so that a round does not end by waiting for one of them.
    pub fn into_calls(mut self) -> Vec<Planned> {
        self.even_out();
        let mut calls = self.calls;
        calls.retain(|call| !call.pieces.is_empty() || !call.confirmations.is_empty());
        self.random.shuffle(&mut calls);
        // Lengths are rounded, so that calls of about the same length stay in random order. Otherwise
        // every client would begin with the same servers.
        let mean = calls.iter().map(|call| call.cost).sum::<usize>() / calls.len().max(1);
        let length = |call: &Planned| {
            (call.cost as f32 * call.host_price / mean.max(1) as f32).round() as usize
        };
        calls.sort_by_key(|call| (!call.is_local, Reverse(length(call))));
        calls
    }

    /// Evens out the calls, since a round lasts as long as its longest call. The last pieces to be
    /// assigned often find all their replicas busy, while other servers have nothing. So large pieces
    /// are moved along chains of servers to make room, as in bipartite matching.
    fn even_out(&mut self) {
        if self.large.is_empty() {
            return;
        }
        let mut heaviest: Vec<_> = self.calls.iter().map(|it| (it.cost, it.server)).collect();
        heaviest.sort_unstable_by(|a, b| b.cmp(a));
        let mean = heaviest.iter().map(|it| it.0).sum::<usize>() / heaviest.len();
        for (_, server) in heaviest {
            let load = self.load(server);
            if load > mean {
                self.relieve(server, load - load / 8, &mut vec![server]);
            }
        }
    }

    /// Brings a server's load down to `limit`, by moving one of its pieces to another server. That one
    /// must stay within the limit too, if need be by passing on a piece in its turn.
    fn relieve(&mut self, server: ServerId, limit: usize, tried: &mut Vec<ServerId>) -> bool {
        let Some(&place) = self.places.get(&server) else { return false };
        let excess = self.load(server).saturating_sub(limit);
        let mut moves = Vec::new();
        for partition in &self.calls[place].pieces {
            if let Some(large) = self.large.get(partition).filter(|large| large.cost >= excess) {
                moves.extend(large.equals.iter().map(|to| (*partition, large.cost, *to)));
            }
        }
        moves.sort_by_key(|(_, cost, to)| self.load(to.server) + cost);
        for (partition, cost, to) in moves {
            if cost > limit || tried.contains(&to.server) || tried.len() > LONGEST_CHAIN {
                continue;
            }
            tried.push(to.server);
            self.add(partition, cost, &to);
            let fits = self.load(to.server) <= limit || self.relieve(to.server, limit, tried);
            self.remove(partition, cost, if fits { server } else { to.server });
            if fits {
                return true;
            }
        }
        false
    }

    fn add(&mut self, partition: PartitionId, cost: usize, to: &Candidate) {
        let call = self.call(to);
        call.confirmations.retain(|&other| other != partition);
        call.pieces.push(partition);
        call.cost += cost;
    }

    fn remove(&mut self, partition: PartitionId, cost: usize, from: ServerId) {
        let call = &mut self.calls[self.places[&from]];
        call.pieces.retain(|&other| other != partition);
        call.cost -= cost;
    }

    fn load(&self, server: ServerId) -> usize {
        let planned = self.places.get(&server).map_or(0, |&at| self.calls[at].cost);
        planned + self.in_flight.get(&server).unwrap_or(&0)
    }

    fn call(&mut self, to: &Candidate) -> &mut Planned {
        let at = *self.places.entry(to.server).or_insert_with(|| {
            let (is_local, host_price) = (to.is_local(), to.opinion.host_price);
            self.calls.push(Planned { is_local, host_price, ..Planned::empty(to.server) });
            self.calls.len() - 1
        });
        self.calls[at].was_avoided |= to.opinion.avoided;
        &mut self.calls[at]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: usize = 4 << 20;

    fn candidate(id: u32, slowness: f32) -> Candidate {
        let opinion = Opinion {
            slowness,
            host_price: 1.0,
            avoided: false,
            seems_down: false,
            location: Location::Remote,
        };
        Candidate { server: ServerId(id), opinion, heard: false }
    }

    fn piece(partition: u32, cost: usize, candidates: &[Candidate]) -> Piece {
        Piece { partition: PartitionId(partition), cost, candidates: candidates.into() }
    }

    fn plan(seed: u64) -> Plan {
        Plan::new([].into_iter(), [].into_iter(), fastrand::Rng::with_seed(seed))
    }

    fn calls_for(cost: usize) -> usize {
        let (mut plan, three) = (plan(0), [0, 1, 2].map(|id| candidate(id, 1.0)));
        plan.assign((0..3).map(|at| piece(at, cost, &three)).collect());
        plan.into_calls().len()
    }

    #[test]
    fn small_pieces_share_a_call_and_large_ones_spread() {
        assert_eq!((calls_for(100), calls_for(LARGE)), (1, 3));
    }

    /// Plans eight large pieces, each held by three neighbors on a ring of eight servers.
    fn on_a_ring(seed: u64, slowness: impl Fn(u32) -> f32) -> Vec<Planned> {
        let mut plan = plan(seed);
        let on_three = |partition| {
            let ids = [0, 1, 2].map(|offset| (partition + offset) % 8);
            piece(partition, LARGE, &ids.map(|id| candidate(id, slowness(id))))
        };
        plan.assign((0..8).map(on_three).collect());
        plan.into_calls()
    }

    #[test]
    fn large_pieces_make_room_for_each_other_on_their_own_replicas() {
        for seed in 0..200 {
            let mut asked = Vec::new();
            for Planned { server, pieces, .. } in on_a_ring(seed, |_| 1.0) {
                let is_its_own = (server.0 + 8 - pieces[0].0) % 8 < 3;
                assert!(pieces.len() == 1 && is_its_own, "{server}: {pieces:?}");
                asked.push(pieces[0].0);
            }
            asked.sort_unstable();
            assert_eq!(asked, Vec::from_iter(0..8));
        }
    }

    #[test]
    fn no_piece_is_moved_to_a_slow_replica_to_make_room() {
        for seed in 0..200 {
            let calls = on_a_ring(seed, |server| if server == 5 { 10.0 } else { 1.0 });
            assert!(calls.iter().all(|call| call.server.0 != 5), "{calls:?}");
        }
    }
}
