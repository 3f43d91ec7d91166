//! What a round sends, and what it says when there is no time left to send more.

use std::ops::Range;
use std::time::Instant;

use shoal_protocol::reads::{Read, Request, Work};
use shoal_protocol::{Error, ServerId, handles};
use shoal_types::PartitionId;
use zerocopy::IntoBytes;

use super::{MAP_CHECK_EVERY, RETRY_AFTER, Round};
use crate::process::lock;
use crate::read::flight::{Ask, Flight};
use crate::read::plan::{Candidate, Plan, Planned};
use crate::read::session::Session;

/// The most that a round lets servers put on the network at once. The rest is asked for as calls end.
/// More would not come sooner. It would queue ahead of writes and small calls, and tie a piece to a
/// replica before the round has seen which are quick.
const WINDOW_BYTES: usize = 4 << 20;
/// A server's send buffer lets no more of one answer be on its way.
const CALL_BYTES: usize = 512 << 10;
/// A byte of drawn neighbors takes a server about as long as this many of rows.
const DRAW_EFFORT: usize = 16;

impl Round<'_, '_> {
    /// Sends what is lacking and that no call in good standing will bring, as far as the window allows.
    pub(super) fn dispatch(&mut self) {
        let now = Instant::now();
        self.next_dispatch = now + RETRY_AFTER.0;
        let mut plan = Plan::default();
        // Any call vouches for all that its server holds, so most will never need asking for.
        if self.plan_pieces(&mut plan, now) {
            self.plan_vouches(&mut plan, now);
        }
        for planned in plan.calls {
            self.send(&planned);
        }
        if now >= self.next_map_check && self.flights.iter().all(|flight| flight.overdue) {
            self.next_map_check = now + MAP_CHECK_EVERY;
            let free = self.map.servers.keys().filter(|&&server| self.flight(server).is_none());
            if let Some(&server) = fastrand::choice(free.collect::<Vec<_>>()) {
                self.send(&Planned::empty(server));
            }
        }
    }

    /// Says whether the window had room for all.
    fn plan_pieces(&self, plan: &mut Plan, now: Instant) -> bool {
        let unasked = |&partition: &PartitionId| {
            let on_its_way = |(_, ask): (_, &Ask)| ask.end == self.left(partition).end;
            self.lacks_answer(partition) && !self.asks(partition).any(on_its_way)
        };
        let mut unasked: Vec<_> = self.partitions().filter(unasked).collect();
        // A piece that is far larger than the rest must not be the last to start.
        fastrand::shuffle(&mut unasked);
        unasked.sort_by_key(|&partition| self.left(partition).len().leading_zeros().div_ceil(2));

        let node_bytes = self.session.answer_bytes(self.task.work);
        let effort = if matches!(self.task.work, Work::Draw { .. }) { DRAW_EFFORT } else { 1 };
        let remote =
            self.flights.iter().filter(|flight| !flight.overdue && !flight.link.is_local());
        let mut coming_bytes: usize =
            remote.map(|flight| (flight.nodes() * node_bytes).min(CALL_BYTES)).sum();
        let is_local = |&server: &ServerId| self.session.process.doors.is_local(server);
        let mut all = true;
        for partition in unasked {
            if coming_bytes >= WINDOW_BYTES && !self.map.replicas(partition).iter().any(is_local) {
                all = false;
                continue;
            }
            let bytes = self.left(partition).len() * node_bytes;
            let candidates = self.candidates(partition, now, |_| true);
            let server = plan.assign(partition, bytes * effort, &candidates);
            if server.is_some_and(|server| !is_local(&server)) {
                coming_bytes += bytes.min(CALL_BYTES);
            }
        }
        plan.spread();
        all
    }

    fn plan_vouches(&self, plan: &mut Plan, now: Instant) {
        for partition in self.partitions().filter(|&p| self.witnesses_missing(p) > 0) {
            let coming =
                self.asks(partition).map(|(server, _)| server).chain(plan.asked(partition));
            let mut coming: Vec<_> = coming.filter(|&s| !self.is_witness(partition, s)).collect();
            while coming.len() < self.witnesses_missing(partition) {
                let new = |server| !coming.contains(&server) && !self.is_witness(partition, server);
                let Some(server) = plan.vouch(partition, &self.candidates(partition, now, new))
                else {
                    break;
                };
                coming.push(server);
            }
        }
    }

    fn flight(&self, server: ServerId) -> Option<&Flight> {
        self.flights.iter().find(|flight| flight.server == server)
    }

    /// What calls in good standing are asking of a partition.
    pub(super) fn asks(&self, partition: PartitionId) -> impl Iterator<Item = (ServerId, &Ask)> {
        let trusted = self.flights.iter().filter(|flight| !flight.overdue);
        trusted.filter_map(move |flight| Some((flight.server, flight.ask(partition)?)))
    }

    /// The replicas to choose from now. An avoided one is not among them while a better one is
    /// merely busy with another call of this round.
    fn candidates(
        &self,
        partition: PartitionId,
        now: Instant,
        wanted: impl Fn(ServerId) -> bool,
    ) -> Vec<Candidate> {
        let health = lock(&self.session.process.health);
        let usable = self.map.replicas(partition).iter().copied().filter(|&server| {
            wanted(server)
                && self
                    .setbacks
                    .get(&(partition, server))
                    .is_none_or(|setback| now >= setback.until)
                && self.flight(server).is_none_or(|flight| !flight.overdue)
        });
        let (avoided, good): (Vec<_>, Vec<_>) = usable.partition(|&s| health.avoids(s, now));
        let best = if good.is_empty() { avoided } else { good };
        let free = best.into_iter().filter(|&server| self.flight(server).is_none());
        // A replica that is never asked is never found to be on this host. So while little is at stake,
        // it gets the benefit of the doubt against one that has been.
        let doors = &self.session.process.doors;
        let explores = matches!(self.task.work, Work::Locate { .. })
            && self.map.replicas(partition).iter().any(|&server| doors.is_local(server));
        free.map(|server| Candidate {
            server,
            busy: health.busy(server),
            pace: health.pace(server, now),
            witness: self.is_witness(partition, server),
            local: doors.is_local(server) || (explores && doors.is_untried(server)),
        })
        .collect()
    }

    fn send(&mut self, planned: &Planned) {
        let ask = |partition, Range { start, end }| Ask {
            partition,
            first: start,
            next: start,
            end,
            refused: false,
        };
        let pieces = planned.pieces.iter().map(|&partition| ask(partition, self.left(partition)));
        let vouches = planned.vouches.iter().map(|&partition| ask(partition, 0..0));
        let asks: Vec<_> = pieces.chain(vouches).collect();
        let mut again = false;
        for partition in &planned.pieces {
            again |= std::mem::replace(&mut self.asked[partition.index()], true);
        }
        self.session.stats.hedges += u64::from(again);
        let (mut link, reused) = match self.session.link(&self.map, planned.server) {
            Ok(link) => link,
            Err(error) => return self.unreachable(planned.server, &asks, &error),
        };
        let in_place =
            self.task.in_place.filter(|(file, _)| !planned.pieces.is_empty() && link.attach(*file));
        let work = if in_place.is_some() { Work::RowsInPlace } else { self.task.work };
        let (epoch, owners) = (self.session.epoch, self.session.cluster.schema.owners());
        let unheard = |&partition| Some((partition, self.task.news?.unheard(partition, epoch)?));
        let read = Read {
            graph: self.session.cluster.schema.graph,
            map_version: self.map.version,
            epoch,
            patience: self.session.deadline.left(),
            work,
            pieces: asks.iter().map(|ask| (ask.partition, (ask.end - ask.first) as u32)).collect(),
            changes_since: planned.pieces.iter().filter_map(unheard).collect(),
        };
        let bytes = link.queue(&Request::Read(read), |body| {
            for ask in &asks {
                let (partition, nodes) = (ask.partition.index(), ask.first..ask.end);
                handles::put_piece(body, owners, &self.task.pieces[partition][nodes.clone()]);
                if let Some((_, places)) = in_place {
                    body.extend_from_slice(places[partition][nodes].as_bytes());
                }
            }
        });
        self.session.stats.calls += 1;
        self.session.stats.bytes_sent += bytes as u64;
        let mut flight = Flight::new(planned.server, link, reused, work, asks, self.idle);
        match flight.link.flush() {
            Ok(()) => self.flights.push(flight),
            Err(error) => self.broken(flight, &error),
        }
    }

    pub(super) fn unavailable(&self) -> Error {
        // A partition that was merely still arriving is not at fault, if another was stuck.
        let stuck = |&partition: &PartitionId| {
            self.asks(partition).all(|(server, _)| self.setbacks.contains_key(&(partition, server)))
        };
        let mut partitions: Vec<_> = self.lacking().filter(stuck).collect();
        if partitions.is_empty() {
            partitions = self.lacking().collect();
        }
        let Session { deadline, waited, .. } = *self.session;
        let is_late =
            |flight: &Flight| flight.overdue || 2 * flight.silence(self.idle) > deadline.timeout;
        if self.setbacks.is_empty() && !self.flights.iter().any(is_late) {
            let message = format!(
                "the read did not end within {:?}, though no server that it still needed had failed. \
                 It waited {waited:.1?} for servers, and the rest went by in this process: try again, \
                 allow longer, or ask for less at a time",
                deadline.timeout
            );
            return Error::Unavailable { partitions, message };
        }
        let first = partitions[0];
        let replicas = self.map.replicas(first).iter().map(|&server| {
            let address = self.map.servers.get(&server).map_or("no address", String::as_str);
            let why = match self.setbacks.get(&(first, server)) {
                Some(setback) => &setback.why,
                None if self.flight(server).is_some() => "did not finish answering",
                None if self.is_witness(first, server) => "is well",
                None => "was not asked",
            };
            format!("server {server} at {address} {why}")
        });
        let named: Vec<_> = partitions.iter().take(16).map(PartitionId::to_string).collect();
        let message = format!(
            "no majority of partition {} answered for epoch {} within {:?} (of partition {first}: \
             {}): run `shoal status` to see what is wrong, then try again",
            named.join(", "),
            self.session.epoch,
            self.session.deadline.timeout,
            replicas.collect::<Vec<_>>().join("; "),
        );
        Error::Unavailable { partitions, message }
    }
}
