//! Which replica is asked for what. No I/O: a [round](super::round) says what it lacks, and sends
//! what this decides.

use shoal_protocol::ServerId;
use shoal_types::PartitionId;

/// Against the cost of a call, which is one: that of this many bytes of answer.
const BYTES_A_CALL: f32 = (256 << 10) as f32;
/// Of each call that a server already has under way, as a share of what it is being asked for.
const CROWDING: f32 = 0.25;
/// Of asking a replica that has already vouched for the epoch, when another has yet to.
const KNOWN_WITNESS: f32 = 0.4;
/// Costs are blurred by up to this share, which keeps clients that know the same things from all
/// choosing alike.
const NOISE: f32 = 0.3;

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

impl Candidate {
    fn slowness(&self) -> f32 {
        self.pace * (1.0 + CROWDING * self.busy)
    }

    fn distance(&self) -> f32 {
        if self.local { LOCAL } else { 1.0 }
    }

    fn is_as_good_as(&self, other: &Self) -> bool {
        self.local == other.local && self.slowness() <= other.slowness() * (1.0 + NOISE)
    }
}

/// The calls to send: for each server, its pieces.
#[derive(Default)]
pub struct Plan {
    pub calls: Vec<Planned>,
    large: Vec<Large>,
}

/// A piece that is worth a call of its own.
struct Large {
    partition: PartitionId,
    server: ServerId,
    /// The replicas that would do about as well as the one first chosen.
    equals: Vec<ServerId>,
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
        let chosen = self.cheapest(bytes, candidates)?;
        let call = self.call(chosen.server);
        call.pieces.push(partition);
        call.bytes += bytes;
        if bytes as f32 >= BYTES_A_CALL {
            let equals = candidates.iter().filter(|other| other.is_as_good_as(&chosen));
            let equals = equals.map(|other| other.server).collect();
            self.large.push(Large { partition, server: chosen.server, equals });
        }
        Some(chosen.server)
    }

    /// Once all pieces are assigned, gives each large one a server to itself where that can be done.
    ///
    /// The last pieces often find all their replicas taken while other servers have nothing, and a round
    /// lasts as long as its longest call. This is bipartite matching: others move along to make room.
    pub fn spread(&mut self) {
        for piece in 0..self.large.len() {
            let server = self.large[piece].server;
            if self.large_at(server).count() > 1 {
                self.move_along(piece, &mut vec![server]);
            }
        }
    }

    /// Moves a large piece to a server that has none, or whose only one can move in turn.
    fn move_along(&mut self, piece: usize, tried: &mut Vec<ServerId>) -> bool {
        let mut equals = self.large[piece].equals.clone();
        equals.sort_by_key(|&server| self.large_at(server).count());
        for to in equals {
            if tried.contains(&to) {
                continue;
            }
            tried.push(to);
            let is_free = match self.large_at(to).collect::<Vec<_>>()[..] {
                [] => true,
                [other] => self.move_along(other, tried),
                _ => false,
            };
            if is_free {
                let Large { partition, server: from, .. } = self.large[piece];
                self.call(from).pieces.retain(|&other| other != partition);
                self.call(to).pieces.push(partition);
                self.large[piece].server = to;
                return true;
            }
        }
        false
    }

    fn large_at(&self, server: ServerId) -> impl Iterator<Item = usize> {
        (0..self.large.len()).filter(move |&piece| self.large[piece].server == server)
    }

    /// The server that was given a partition's piece.
    pub fn asked(&self, partition: PartitionId) -> Option<ServerId> {
        self.calls.iter().find(|call| call.pieces.contains(&partition)).map(|call| call.server)
    }

    /// Asks a candidate to vouch for a partition, if possible in a call that is going anyway.
    pub fn vouch(&mut self, partition: PartitionId, candidates: &[Candidate]) -> Option<ServerId> {
        let server = self.cheapest(0, candidates)?.server;
        self.call(server).vouches.push(partition);
        Some(server)
    }

    fn cheapest(&self, bytes: usize, candidates: &[Candidate]) -> Option<Candidate> {
        let cost = |candidate: &Candidate| {
            let planned = self.calls.iter().find(|call| call.server == candidate.server);
            let queued = if bytes == 0 { 0 } else { planned.map_or(0, |call| call.bytes) + bytes };
            let work = queued as f32 / BYTES_A_CALL + f32::from(planned.is_none());
            let cost = work * candidate.slowness() + KNOWN_WITNESS * f32::from(candidate.witness);
            cost * candidate.distance() * (1.0 + NOISE * fastrand::f32())
        };
        let costs = candidates.iter().map(|candidate| (cost(candidate), *candidate));
        costs.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, candidate)| candidate)
    }

    fn call(&mut self, server: ServerId) -> &mut Planned {
        let at = self.calls.iter().position(|call| call.server == server).unwrap_or_else(|| {
            self.calls.push(Planned::empty(server));
            self.calls.len() - 1
        });
        &mut self.calls[at]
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

    /// Eight large pieces, each held by three neighbors on a ring of eight: the pieces of each call.
    fn on_a_ring(pace: impl Fn(u32) -> f32) -> Vec<(u32, Vec<u32>)> {
        let (mut plan, mut partitions) = (Plan::default(), Vec::from_iter(0..8));
        fastrand::shuffle(&mut partitions);
        for partition in partitions {
            let replicas = three().map(|candidate| {
                let id = (partition + candidate.server.0) % 8;
                Candidate { server: ServerId(id), pace: pace(id), ..candidate }
            });
            plan.assign(PartitionId(partition), LARGE, &replicas);
        }
        plan.spread();
        let pieces = |call: &Planned| call.pieces.iter().map(|partition| partition.0).collect();
        plan.calls.iter().map(|call| (call.server.0, pieces(call))).collect()
    }

    #[test]
    fn large_pieces_make_room_for_each_other_on_their_own_replicas() {
        for _ in 0..200 {
            let mut asked = Vec::new();
            for (server, pieces) in on_a_ring(|_| 1.0) {
                assert!(
                    pieces.len() == 1 && (server + 8 - pieces[0]) % 8 < 3,
                    "{server}: {pieces:?}"
                );
                asked.extend(pieces);
            }
            asked.sort_unstable();
            assert_eq!(asked, Vec::from_iter(0..8));
        }
    }

    #[test]
    fn no_piece_is_moved_to_a_slow_replica_to_make_room() {
        for _ in 0..200 {
            let calls = on_a_ring(|server| if server == 5 { 10.0 } else { 1.0 });
            assert!(calls.iter().all(|(server, _)| *server != 5), "{calls:?}");
        }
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
