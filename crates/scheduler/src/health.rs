//! What a client has learnt about the servers: whom to ask, and how long to wait before asking another
//! replica as well (a *hedge*).
//!
//! None of it affects a batch's contents. Every replica gives the same bytes, so a wrong estimate costs
//! only time.
//!
//! A server that has failed, been silent or fallen behind is *avoided* for a while: it is asked only
//! when no other replica will do. Each such failure is a *strike*.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use shoal_protocol::urgency::Pace;
use shoal_protocol::{ClusterMap, ServerId};
use shoal_types::PartitionId;

use crate::credit::Credit;
use crate::hosts::Hosts;
use crate::keepers::Duties;
use crate::window::Window;

/// A server that fails is avoided for this long. The time doubles with each further failure in a
/// row, up to a limit.
const FIRST_AVOIDANCE: Duration = Duration::from_millis(20);
const MAX_STRIKES: u32 = 8;
/// A server that was silent is avoided for a multiple of the time that the client waited for it, but
/// for no longer than this.
const LONGEST_AVOIDANCE: Duration = Duration::from_secs(20);
/// A server that is silent for this many calls in a row is taken to be down, and not merely slow.
const DOWN_AFTER: u32 = 2;
/// After this many failures in a row, the client stops expecting a server on its own host to supply
/// rows.
const LOST_AFTER: u32 = 3;

/// A call is hedged when it has been silent this many times longer than is usual.
const SILENCE_FACTOR: f32 = 2.0;
/// The *usual silence* is a quantile of the calls' longest silences: only this share of calls exceed
/// it.
const UNUSUAL_SHARE: f32 = 0.05;
/// Each silence that is longer than the usual silence raises the estimate of it by about this fraction.
const SILENCE_STEP: f32 = 0.1;
/// The shortest and the longest wait before a hedge, in seconds.
const HEDGE_DELAYS: (f32, f32) = (0.003, 1.0);

/// A server's recorded slowness halves in this time, so that a server that was once slow is tried
/// again.
const PACE_HALF_LIFE: Duration = Duration::from_secs(10);
/// The weight of one large answer in the average speed of all servers.
const SPEED_GAIN: f32 = 1.0 / 16.0;
/// One call can show its server to be at most this many times slower than usual.
const MAX_SLOWNESS: f32 = 16.0;
/// A server that says that it is still loading its rows is taken to be that slow, for this long. Reads from its disk
/// would also hold up its loading.
const LOADING_KNOWN_FOR: Duration = Duration::from_secs(3);

/// Every reply says how many other calls its server has under way. Each of them raises the server's
/// estimated cost by this fraction. The count is old by the time that it is used. With a greater
/// fraction, all clients would switch at once to the server that last seemed idle, and overload it.
const CROWDING: f32 = 0.05;
/// The same for a partition with readers. Clients keep to different ones, and so do not all switch to one.
const CROWDING_AMONG_MANY: f32 = 0.25;
/// Batches of fewer nodes are too small to measure how fast a client is being served, and are ignored
/// for that.
const LARGE_BATCH_NODES: usize = 20_000;

/// Of a partition with more replicas, a client keeps to this many, and so needs few connections. With
/// more, what it knows of how busy each is would be too old to choose by.
pub const FAVORITES: usize = 4;

/// Where a server is, as seen from the client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Location {
    /// It has not answered yet.
    #[default]
    Unknown,
    /// On the client's own host.
    Local,
    /// Across the network.
    Remote,
}

/// What the choice of a replica needs to know about a server.
#[derive(Clone, Copy, Debug)]
pub struct Opinion {
    /// How many times longer than an idle, ordinary server this one is expected to take, multiplied by
    /// `host_price`.
    pub slowness: f32,
    /// A factor that steers calls away from a server if the trainers on its host are behind, since
    /// serving would slow them further. It comes from [`Hosts::price`].
    pub host_price: f32,
    pub avoided: bool,
    /// Its last `DOWN_AFTER` calls or more were all hedged, and it has finished no reply since.
    pub seems_down: bool,
    pub location: Location,
}

/// What a client has learnt about every server.
pub struct Health {
    servers: HashMap<ServerId, Record>,
    /// What hedges are paid from.
    pub credit: Arc<Credit>,
    /// How long calls are silent, and how long a teller is.
    silence: UsualSilence,
    pub(crate) roll_call: UsualSilence,
    /// A geometric moving average of the time that each byte of a large answer takes.
    usual_byte_s: Option<f32>,
    /// How many calls for old data in a row have needed no read of a disk.
    calls_from_memory: u32,
    /// About the longest silence of the recent calls that waited for a disk.
    pub(crate) disk_silence: Duration,
    /// When a server last answered for the client's history.
    pub served_at: Option<Instant>,
    pub(crate) duties: Duties,
    pub(crate) hosts: Hosts,
    pub(crate) window: Window,
    /// Decides which of many replicas this client keeps to. It is the seed of its first read.
    pub(crate) taste: Option<u64>,
}

/// The 95th percentile of some calls' longest silences, in seconds.
pub(crate) struct UsualSilence(f32);

impl UsualSilence {
    /// How long such a call may be silent before another server is asked.
    pub fn delay(&self) -> Duration {
        Duration::from_secs_f32(SILENCE_FACTOR * self.0)
    }

    /// Records that a call's longest silence was at least this long.
    pub fn observe(&mut self, silence: Duration) {
        let unusual = f32::from(silence.as_secs_f32() > self.0);
        let moved = self.0 * (SILENCE_STEP * (unusual - UNUSUAL_SHARE)).exp();
        let (least, most) = HEDGE_DELAYS;
        self.0 = moved.clamp(least / SILENCE_FACTOR, most / SILENCE_FACTOR);
    }
}

#[derive(Clone, Copy, Default)]
struct Record {
    location: Location,
    /// Its failures since it last answered in good time.
    strikes: u32,
    avoided_until: Option<Instant>,
    /// How many calls to the server have been hedged since it last finished a reply.
    silences: u32,
    /// When it last did.
    answered_at: Option<Instant>,
    /// A moving average of the number of calls under way at the server, as its replies report.
    busy: f32,
    /// How much longer than usual its large answers took (1 means twice as long), and when the last came.
    slowness: Option<(f32, Instant)>,
    /// Whether its last report said that it reads rows from disk.
    is_short_of_memory: bool,
    has_old_rows_on_disk: bool,
    /// When its last report came, if that said that it is still loading its rows.
    loading_at: Option<Instant>,
}

impl Record {
    fn slowness(&self, now: Instant) -> f32 {
        self.slowness.map_or(0.0, |(slowness, then)| {
            slowness
                * (-now.saturating_duration_since(then).div_duration_f32(PACE_HALF_LIFE)).exp2()
        })
    }
}

impl Default for Health {
    fn default() -> Self {
        let (servers, hosts, window) = Default::default();
        let (silence, roll_call) = (UsualSilence(0.05), UsualSilence(0.25));
        Self {
            servers,
            credit: Arc::default(),
            silence,
            roll_call,
            usual_byte_s: None,
            calls_from_memory: 0,
            disk_silence: Duration::ZERO,
            served_at: None,
            duties: Duties::default(),
            hosts,
            window,
            taste: None,
        }
    }
}

impl Health {
    /// Puts the servers in this client's own order, which never changes.
    pub(crate) fn rank(&self, server: ServerId) -> u64 {
        shoal_types::mix(self.taste.unwrap_or(0) ^ shoal_types::mix(server.0.into()))
    }

    /// The replicas that this client's batches will keep to, apart from those on its host. `seed` decides that, unless
    /// a read has.
    pub fn favorites(&mut self, map: &ClusterMap, seed: u64) -> BTreeSet<ServerId> {
        self.taste.get_or_insert(seed);
        let of = |partition| {
            let mut replicas = Vec::from_iter(map.answerers(PartitionId(partition)));
            replicas.sort_by_cached_key(|&it| self.rank(it));
            replicas.into_iter().take(FAVORITES)
        };
        (0..map.placement.len() as u32).flat_map(of).collect()
    }

    /// How long a call may be silent before another replica is asked.
    pub(crate) fn hedge_delay(&self) -> Duration {
        self.silence.delay()
    }

    /// Whether a server should be asked only when no other will do.
    pub fn avoids(&self, server: ServerId, now: Instant) -> bool {
        self.servers.get(&server).and_then(|s| s.avoided_until).is_some_and(|until| now < until)
    }

    /// Whether a server is being avoided, and has not answered in good time since.
    pub(crate) fn is_struggling(&self, server: ServerId, now: Instant) -> bool {
        self.avoids(server, now) && self.servers.get(&server).is_some_and(|it| it.strikes > 0)
    }

    /// Where a server is.
    pub fn location(&self, server: ServerId) -> Location {
        self.servers.get(&server).map_or(Location::Unknown, |record| record.location)
    }

    /// Whether a server is on this host and is answering, so that its rows need not cross the network.
    pub fn serves_locally(&self, server: ServerId) -> bool {
        let serves = |it: &Record| it.location == Location::Local && it.strikes < LOST_AFTER;
        self.servers.get(&server).is_some_and(serves)
    }

    /// Records how long a batch of this many nodes took.
    pub fn delivered(&mut self, nodes: usize, took: Duration) {
        if nodes >= LARGE_BATCH_NODES {
            self.hosts.delivered(nodes, took);
        }
    }

    /// The time for each node that this client's recent large batches took.
    pub fn pace(&self) -> Option<Pace> {
        self.hosts.own_pace()
    }

    /// Notes where a server has turned out to be.
    pub fn locate(&mut self, server: ServerId, location: Location) {
        self.servers.entry(server).or_default().location = location;
    }

    pub(crate) fn opinion(&self, server: ServerId, now: Instant) -> Opinion {
        self.opinion_among(server, false, now)
    }

    /// The opinion of one of a partition's replicas, of which there may be `many`.
    pub(crate) fn opinion_among(&self, server: ServerId, many: bool, now: Instant) -> Opinion {
        let crowding = if many { CROWDING_AMONG_MANY } else { crate::knob!("CROWD", CROWDING) };
        let record = self.servers.get(&server).copied().unwrap_or_default();
        let host_price =
            if record.location == Location::Local { 1.0 } else { self.hosts.price(server) };
        let is_loading = record.loading_at.is_some_and(|at| now < at + LOADING_KNOWN_FOR);
        let least = if is_loading { MAX_SLOWNESS } else { 1.0 };
        Opinion {
            // The recorded slowness is 1 for a server that takes twice the usual time. Times vary so
            // much by chance that anything below that is ignored.
            slowness: record.slowness(now).max(least) * (1.0 + crowding * record.busy) * host_price,
            host_price,
            avoided: record.avoided_until.is_some_and(|until| now < until),
            seems_down: record.silences >= DOWN_AFTER,
            location: record.location,
        }
    }

    /// How busy the least busy of these servers is, relative to the mean of all servers. It is 1 if the
    /// two are equal.
    pub fn crowding(&self, servers: &[ServerId]) -> f32 {
        let all: f32 = self.servers.values().map(|record| record.busy).sum();
        let busy = |server| self.servers.get(server).map_or(0.0, |record| record.busy);
        let least = servers.iter().map(busy).reduce(f32::min);
        (1.0 + least.unwrap_or(0.0)) / (1.0 + all / self.servers.len().max(1) as f32)
    }

    /// Records the time that each byte of a large answer took.
    pub(crate) fn observe_speed(&mut self, server: ServerId, byte_s: f32, now: Instant) {
        let usual = self.usual_byte_s.get_or_insert(byte_s);
        let pace = byte_s / *usual;
        *usual *= pace.powf(SPEED_GAIN);
        self.observe_pace(server, pace, now);
    }

    /// Records how many times longer than usual a large answer took, or would have taken had it been
    /// allowed to finish.
    pub(crate) fn observe_pace(&mut self, server: ServerId, pace: f32, now: Instant) {
        let record = self.servers.entry(server).or_default();
        let slowness = (pace - 1.0).clamp(0.0, MAX_SLOWNESS);
        record.slowness = Some((record.slowness(now).midpoint(slowness), now));
    }

    /// Records that a call was hedged after this much silence.
    pub(crate) fn hedged(&mut self, server: ServerId, silence: Duration, now: Instant) {
        self.strike(server, now);
        // Trying a silent server again costs the whole wait for a hedge, whereas a server that refuses
        // does so at once. So a silent one is avoided for longer.
        let record = self.servers.entry(server).or_default();
        let avoidance = (silence * (1 << record.strikes)).min(LONGEST_AVOIDANCE);
        record.avoided_until = record.avoided_until.max(Some(now + avoidance));
        record.silences = record.silences.saturating_add(1);
    }

    /// Records that a server has finished a reply, however late and even with an error, and so is not
    /// down.
    pub(crate) fn heard_from(&mut self, server: ServerId, now: Instant) {
        let record = self.servers.entry(server).or_default();
        (record.silences, record.answered_at) = (0, Some(now));
        self.credit.allow_for(self.servers.len());
    }

    /// Whether a server has finished a reply in the last `span`.
    pub fn has_answered_within(&self, server: ServerId, span: Duration, now: Instant) -> bool {
        self.servers.get(&server).and_then(|it| it.answered_at).is_some_and(|at| now < at + span)
    }

    /// Records whether a server lacks the memory for its sealed rows.
    pub(crate) fn note_old_rows(&mut self, server: ServerId, are_on_disk: bool) {
        self.servers.entry(server).or_default().has_old_rows_on_disk = are_on_disk;
    }

    pub(crate) fn has_old_rows_on_disk(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|record| record.has_old_rows_on_disk)
    }

    /// Records how many reads of its disk a server made for a call for old data.
    pub(crate) fn note_disk_reads(&mut self, reads: u64) {
        self.calls_from_memory =
            if reads == 0 { self.calls_from_memory.saturating_add(1) } else { 0 };
    }

    /// Records the longest silence of a call that waited for a disk, and has then been heard from.
    pub(crate) fn observe_disk_silence(&mut self, silence: Duration) {
        self.disk_silence = silence.max(self.disk_silence * 63 / 64);
    }

    /// Whether this client's next call for old data will probably wait for a server's disk.
    pub fn expects_disk(&self, server: ServerId) -> bool {
        const CALLS_THAT_SHOW: u32 = 256;
        self.has_old_rows_on_disk(server) && self.calls_from_memory < CALLS_THAT_SHOW
    }

    /// Records what a server's report says about its memory.
    pub(crate) fn note_memory(&mut self, server: ServerId, is_short: bool) {
        self.servers.entry(server).or_default().is_short_of_memory = is_short;
    }

    /// Whether a server said, when it was last heard from, that it reads rows from disk.
    pub fn is_short_of_memory(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|record| record.is_short_of_memory)
    }

    /// Records whether a server's report says that it is still loading its rows.
    pub fn note_loading(&mut self, server: ServerId, is_loading: bool, now: Instant) {
        self.servers.entry(server).or_default().loading_at = is_loading.then_some(now);
    }

    /// Whether a server said, when it was last heard from, that it is still loading its rows.
    pub(crate) fn is_loading_rows(&self, server: ServerId) -> bool {
        self.loading_at(server).is_some()
    }

    /// When it said so.
    pub(crate) fn loading_at(&self, server: ServerId) -> Option<Instant> {
        self.servers.get(&server)?.loading_at
    }

    /// Records that a server answered in good time, and said that it had `busy` calls under way.
    pub(crate) fn answered(&mut self, server: ServerId, busy: u32) {
        self.credit.earn();
        let record = self.servers.entry(server).or_default();
        record.strikes = 0;
        record.busy += (busy as f32 - record.busy) * crate::knob!("BGAIN", 1.0);
    }

    /// Records that a server was unreachable, slow or behind.
    pub fn strike(&mut self, server: ServerId, now: Instant) {
        // A failure while the server is already avoided is not counted. It is most likely of a call
        // that was sent before the first failure, and so has the same cause.
        if !self.avoids(server, now) {
            let record = self.servers.entry(server).or_default();
            record.avoided_until = Some(now + FIRST_AVOIDANCE * (1 << record.strikes));
            record.strikes = (record.strikes + 1).min(MAX_STRIKES);
        }
    }

    /// Records that a call's longest silence was at least this long.
    pub(crate) fn observe_silence(&mut self, silence: Duration) {
        self.silence.observe(silence);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SILENT: ServerId = ServerId(0);

    #[test]
    fn a_silent_server_is_avoided_for_longer_than_it_was_waited_for_and_then_tried_again() {
        let (mut health, now, waited) = (Health::default(), Instant::now(), Duration::from_secs(1));
        health.hedged(SILENT, waited, now);
        assert!(health.avoids(SILENT, now + waited));
        assert!(!health.avoids(SILENT, now + 3 * waited));
        health.hedged(SILENT, waited, now + 3 * waited);
        assert!(health.avoids(SILENT, now + 6 * waited));
    }

    #[test]
    fn hedges_wait_longer_when_every_server_is_slow_and_return_with_good_calls() {
        let (mut health, slow) = (Health::default(), Duration::from_millis(400));
        (0..100).for_each(|_| health.observe_silence(slow));
        assert!(health.hedge_delay() > slow);
        (0..1000).for_each(|_| health.observe_silence(slow / 100));
        assert!(health.hedge_delay() < slow / 10);
    }

    #[test]
    fn a_server_on_this_host_is_counted_on_until_it_keeps_failing_and_again_once_it_answers() {
        let (mut health, now) = (Health::default(), Instant::now());
        health.locate(SILENT, Location::Local);
        for second in 0..LOST_AFTER {
            assert!(health.serves_locally(SILENT));
            health.strike(SILENT, now + Duration::from_secs(second.into()));
        }
        assert!(!health.serves_locally(SILENT));
        health.answered(SILENT, 0);
        assert!(health.serves_locally(SILENT));
    }

    #[test]
    fn a_server_that_is_loading_its_rows_costs_more_until_that_is_old_news() {
        let (mut health, now) = (Health::default(), Instant::now());
        health.note_loading(SILENT, true, now);
        let slowness = |at| health.opinion(SILENT, at).slowness;
        assert_eq!([now, now + LOADING_KNOWN_FOR].map(slowness), [MAX_SLOWNESS, 1.0]);
    }

    #[test]
    fn a_partition_is_crowded_only_if_every_replica_is() {
        let mut health = Health::default();
        (0..16).for_each(|id| health.answered(ServerId(id), if id < 3 { 40 } else { 0 }));
        assert!(health.crowding(&[0, 1, 2].map(ServerId)) > 2.0);
        assert!(health.crowding(&[0, 1, 3].map(ServerId)) < 1.0);
    }
}
