//! Which replica is asked for what. No I/O: a [round](super::round) says what it lacks, and sends
//! what this decides.

use shoal_graph::PartitionId;
use shoal_protocol::ServerId;

/// Against the cost of a call, which is one: that of this many bytes of answer.
const BYTES_A_CALL: f32 = (256 << 10) as f32;
/// Of each call that a server already has under way, as a share of what it is being asked for.
const CROWDING: f32 = 0.25;
/// Of asking a replica that has already vouched for the epoch, when another has yet to.
const KNOWN_WITNESS: f32 = 0.4;

/// What asking a server on this host costs, against asking one over the network.
const LOCAL: f32 = 0.1;

/// A replica that could be asked now.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub server: ServerId,
    /// Calls that it is likely to have under way.
    pub busy: f32,
    /// How many times longer than others' its large answers have been taking.
    pub pace: f32,
    /// It has already said that it holds the epoch.
    pub witness: bool,
    pub local: bool,
}

/// The calls to send: for each server, its pieces.
#[derive(Default)]
pub struct Plan {
    pub calls: Vec<Planned>,
}

pub struct Planned {
    pub server: ServerId,
    /// Partitions whose nodes it is asked about.
    pub pieces: Vec<PartitionId>,
    /// Partitions for which it is asked only whether it holds the epoch.
    pub vouches: Vec<PartitionId>,
    bytes: usize,
}

impl Planned {
    /// A call that asks for nothing but a report, and a newer map if there is one.
    pub fn empty(server: ServerId) -> Self {
        Self { server, pieces: Vec::new(), vouches: Vec::new(), bytes: 0 }
    }
}

impl Plan {
    /// Gives a piece with so many bytes of answer to the candidate that should finish it soonest.
    /// Small pieces gather on few servers, which saves calls; large ones spread over all.
    pub fn assign(
        &mut self,
        partition: PartitionId,
        bytes: usize,
        candidates: &[Candidate],
    ) -> Option<ServerId> {
        let call = self.cheapest(bytes, candidates)?;
        call.pieces.push(partition);
        call.bytes += bytes;
        Some(call.server)
    }

    /// The server that was given a partition's piece.
    pub fn asked(&self, partition: PartitionId) -> Option<ServerId> {
        self.calls.iter().find(|call| call.pieces.contains(&partition)).map(|call| call.server)
    }

    /// Asks a candidate to vouch for a partition, if possible in a call that is going anyway.
    pub fn vouch(&mut self, partition: PartitionId, candidates: &[Candidate]) -> Option<ServerId> {
        let call = self.cheapest(0, candidates)?;
        call.vouches.push(partition);
        Some(call.server)
    }

    fn cheapest(&mut self, bytes: usize, candidates: &[Candidate]) -> Option<&mut Planned> {
        let place = |server| self.calls.iter().position(|call| call.server == server);
        let cost = |candidate: &Candidate| {
            let planned = place(candidate.server).map(|at| self.calls[at].bytes);
            let queued = if bytes == 0 { 0 } else { planned.unwrap_or(0) + bytes };
            let work = queued as f32 / BYTES_A_CALL + f32::from(planned.is_none());
            let cost = work * candidate.pace * (1.0 + CROWDING * candidate.busy);
            let cost = cost + KNOWN_WITNESS * f32::from(candidate.witness);
            // The noise keeps clients that know the same things from all choosing alike.
            cost * if candidate.local { LOCAL } else { 1.0 } * (1.0 + 0.3 * fastrand::f32())
        };
        let costs = candidates.iter().map(|candidate| (cost(candidate), candidate.server));
        let (_, server) = costs.min_by(|a, b| a.0.total_cmp(&b.0))?;
        let at = place(server).unwrap_or(self.calls.len());
        if at == self.calls.len() {
            self.calls.push(Planned::empty(server));
        }
        Some(&mut self.calls[at])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: usize = 4 << 20;

    fn three() -> [Candidate; 3] {
        [0, 1, 2].map(|id| Candidate {
            server: ServerId(id),
            busy: 0.0,
            pace: 1.0,
            witness: false,
            local: false,
        })
    }

    fn calls_for(bytes: usize) -> usize {
        let mut plan = Plan::default();
        (0..3).for_each(|partition| _ = plan.assign(PartitionId(partition), bytes, &three()));
        plan.calls.len()
    }

    #[test]
    fn small_pieces_share_a_call_and_large_ones_spread() {
        assert_eq!((calls_for(100), calls_for(LARGE)), (1, 3));
    }

    #[test]
    fn a_slow_or_crowded_replica_is_passed_over() {
        let mut candidates = three();
        (candidates[0].pace, candidates[2].busy) = (2.0, 4.0);
        for _ in 0..100 {
            let chosen = Plan::default().assign(PartitionId(0), LARGE, &candidates);
            assert_eq!(chosen, Some(ServerId(1)));
        }
    }
}
