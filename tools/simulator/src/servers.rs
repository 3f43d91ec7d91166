//! The modelled servers and catalog: who holds what, at which epoch, and who can be reached.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use shoal_protocol::reads::{Report, Witness};
use shoal_protocol::urgency::HostPace;
use shoal_protocol::{ClusterMap, ServerId};
use shoal_types::{Epoch, PartitionId};

use crate::clock::{Clock, MILLISECOND, Resource, SECOND, Time};
use crate::cores::Cores;
use crate::scenario::{Layout, Scenario};

/// The catalog commits an epoch this often.
const EPOCH_EVERY: Time = 25 * MILLISECOND;
/// The epoch when a run begins.
const FIRST_EPOCH: u64 = 1000;
/// Epochs are retained for this much longer than a read's timeout. That is far shorter than in a real cluster, so that
/// short faults can make an epoch expire.
const RETENTION_BEYOND_TIMEOUT: Time = SECOND;

/// When trainers run on the servers' hosts, the hosts are divided into this many zones, and no two
/// replicas of a partition are in one zone. A host's zone is its number modulo this.
pub const ZONES: usize = 4;

/// The newest epoch at a time.
pub fn epoch_at(time: Time) -> Epoch {
    Epoch(FIRST_EPOCH + time / EPOCH_EVERY)
}

/// When the first write that an epoch lacks was acknowledged.
pub fn replaced_at(epoch: Epoch) -> Time {
    (epoch.0 + 1).saturating_sub(FIRST_EPOCH) * EPOCH_EVERY
}

/// What runs on a host.
#[derive(Clone, Copy, PartialEq)]
pub enum User {
    Server,
    Link,
    Trainer,
}

#[derive(Default)]
pub struct Server {
    pub partitions: Vec<PartitionId>,
    pub speed: f64,
    pub cores: Resource,
    /// The host's cores, if its trainers and its link compete with the server for them.
    pub shared: Option<Cores>,
    pub link: Resource,
    /// The link's incoming direction, which matters only if the host has trainers.
    pub inbound: Resource,
    /// For each call for rows, the weight that decides its share of the link.
    pub weights: BTreeMap<u32, f64>,
    pub host_pace: HostPace,
    pub delay: (f64, f64, Time),
    pub calls: u32,
    pub sent_bytes: u64,
    /// How long it takes to learn of an epoch and apply it.
    pub apply_delay: Time,
    retention: Time,
    /// It neither answers nor refuses until then.
    pub silent_until: Time,
    /// It refuses connections until then.
    pub down_until: Time,
    /// It accepts connections, but its replicas are not serving until then.
    pub recovering_until: Time,
    pub slow_until: Time,
    /// It hears nothing from the catalog between these two times.
    pub isolated: (Time, Time),
    /// How often it has been killed. A connection that was made when this count was lower is dead.
    pub life: u8,
    /// The newest epoch when it last started, or took on a replica.
    pub start_epoch: Epoch,
}

impl Server {
    /// The speed of a thread on the host, among those that have work. `user` says whose it is, since that counts as one of them.
    pub fn speed_for(&self, user: User, now: Time) -> f64 {
        let Some(shared) = &self.shared else { return self.speed };
        let serves = user == User::Server || self.cores.is_busy(now);
        let carries = user == User::Link || self.link.is_busy(now);
        let threads = f64::from(serves) * shared.sharing.cores.ceil()
            + f64::from(carries) * shared.sharing.tunnel_threads
            + f64::from(user == User::Trainer);
        self.speed * shared.share(threads, now)
    }

    /// The time up to which the server is informed at `now`: it knows of every write that was
    /// acknowledged before then.
    fn informed_at(&self, now: Time) -> Time {
        let (from, until) = self.isolated;
        let heard = if (from..until).contains(&now) { from } else { now };
        heard.saturating_sub(self.apply_delay)
    }

    pub fn epoch(&self, now: Time) -> Epoch {
        epoch_at(self.informed_at(now)).max(self.start_epoch)
    }

    pub fn has_expired(&self, epoch: Epoch, now: Time) -> bool {
        replaced_at(epoch) + self.retention < self.informed_at(now)
    }

    pub fn serves(&self, partition: PartitionId, now: Time) -> bool {
        now >= self.recovering_until && self.partitions.contains(&partition)
    }

    /// The report that ends a call for `epoch`, which asked about the partitions in `asked`.
    pub fn report(
        &self,
        id: ServerId,
        epoch: Epoch,
        mut asked: impl Iterator<Item = PartitionId>,
        clock: &Clock,
    ) -> Report {
        let now = clock.now;
        let newest = self.epoch(now);
        let lag = |epoch| Duration::from_nanos(now - replaced_at(epoch).min(self.informed_at(now)));
        let held = self.partitions.iter().filter(|&&partition| self.serves(partition, now));
        let offered = asked.any(|partition| self.serves(partition, now)).then_some(newest);
        Report {
            server: id,
            held: held.map(|&partition| (partition, newest)).collect(),
            lag: Some(lag(epoch)),
            newest: offered,
            newest_lag: offered.map(lag),
            start_epoch: self.start_epoch,
            busy: self.calls - 1,
            host_pace: {
                let (p, d) = (shoal_scheduler::knob!("P", 4.0), shoal_scheduler::knob!("D", 0.0));
                let pace = self.host_pace.at(clock.instant(now));
                if d == 0.0 && p == 4.0 { pace } else {
                    let pace = if p == 0.0 { Some(1.0) } else { pace.map(|it| it.0 as f32 / 3000.0) };
                    let delay = (self.delay.1 > 0.0).then(|| (self.delay.0 / self.delay.1 / 200.0) as f32);
                    pace.zip(delay).map(|(pace, delay)| shoal_protocol::urgency::Pace((10000.0 * pace.powf(p / 4.0) * delay.powf(d / 4.0)) as u32))
                }
            },
            ..Report::default()
        }
    }
}

pub struct Servers {
    pub each: Vec<Server>,
    pub map: Rc<ClusterMap>,
}

impl Servers {
    /// Places replicas as the catalog does: every server gets as many, with random partners.
    pub fn new(scenario: &Scenario, random: &mut fastrand::Rng) -> Self {
        let mut each: Vec<_> = (0..scenario.servers)
            .map(|host| Server {
                shared: scenario.machines.sharing.map(|it| Cores::new(it, host, random)),
                speed: speed(scenario, random),
                apply_delay: random.u64(2 * MILLISECOND..40 * MILLISECOND),
                retention: scenario.timeout + RETENTION_BEYOND_TIMEOUT,
                start_epoch: Epoch::IMPORT,
                ..Server::default()
            })
            .collect();
        let mut placement = vec![Vec::<ServerId>::new(); scenario.partitions];
        let mut free = Vec::new();
        let has_zones = scenario.layout != Layout::Apart;
        let zone = |it: &ServerId| if has_zones { it.0 % ZONES as u32 } else { it.0 };
        let mut readers = vec![Vec::new(); scenario.partitions];
        let bands = scenario.partitions.div_ceil(3);
        for (id, server) in each.iter_mut().enumerate().filter(|_| scenario.has_readers) {
            let is_voter = id < 3 * bands;
            server.speed *= if is_voter { scenario.voter_speed } else { 1.0 };
            let band = if is_voter { id / 3 } else { (id + id / bands) % bands };
            let (first, count) = (3 * band, scenario.partitions);
            let (first, end) = match is_voter {
                true => (first, count.min(first + 3)),
                false => (first + id / bands % 3, first + id / bands % 3 + count.min(3)),
            };
            for at in (first..end).map(|at| at % count) {
                server.partitions.push(PartitionId(at as u32));
                let kind = if is_voter { &mut placement } else { &mut readers };
                kind[at].push(ServerId(id as u32));
            }
        }
        for replica in 0..if scenario.has_readers { 0 } else { 3 } {
            for (partition, replicas) in (0..).map(PartitionId).zip(&mut placement) {
                let fits = |server: &ServerId| replicas.iter().all(|it| zone(it) != zone(server));
                if has_zones && replica == 0 {
                    // As after an import, partition p has a replica on server p, and that host's
                    // trainers take their seeds from it.
                    free.push(ServerId(partition.0 % each.len() as u32));
                } else if !free.iter().any(fits) {
                    let mut all: Vec<_> = (0..each.len() as u32).map(ServerId).collect();
                    random.shuffle(&mut all);
                    free.append(&mut all);
                }
                let at = free.iter().position(fits);
                let server = free.remove(at.expect("there are at least three servers"));
                replicas.push(server);
                each[server.0 as usize].partitions.push(partition);
            }
        }
        let servers =
            (0..each.len() as u32).map(|id| (ServerId(id), format!("host{id}"))).collect();
        let others = (3 * bands..each.len()).filter(|_| scenario.has_tellers);
        let tellers = others.map(|id| ServerId(id as u32)).take(2 + each.len() / 16).collect();
        let map = ClusterMap {
            erased: Epoch(0),
            version: 1,
            servers,
            placement,
            readers,
            tellers,
            ..ClusterMap::default()
        };
        Self { each, map: Rc::new(map) }
    }

    /// What the voters that can be reached say to a teller now. It costs them nothing, since they answer a few
    /// roll calls a second however many reads there are.
    pub fn witnesses(&self, now: Time) -> Vec<Witness> {
        let voters = BTreeSet::from_iter(self.map.placement.iter().flatten().copied());
        let testify = |id: ServerId| {
            let server = &self.each[id.0 as usize];
            let held = server.partitions.iter().filter(|&&it| server.serves(it, now));
            (now >= server.silent_until.max(server.down_until)).then(|| Witness {
                server: id,
                held: held.map(|&partition| (partition, server.epoch(now))).collect(),
                lag: Some(Duration::from_nanos(now - server.informed_at(now))),
                start_epoch: server.start_epoch,
                map_version: self.map.version,
                newest: self.map.lineage.mark(server.epoch(now)),
            })
        };
        voters.into_iter().filter_map(testify).collect()
    }

    pub fn get(&mut self, id: ServerId) -> &mut Server {
        &mut self.each[id.0 as usize]
    }

    /// Moves a replica to a server that has finished copying it.
    pub fn move_replica(
        &mut self,
        partition: PartitionId,
        from: ServerId,
        to: ServerId,
        now: Time,
    ) {
        let map = Rc::make_mut(&mut self.map);
        map.version += 1;
        let replicas = &mut map.placement[partition.index()];
        replicas.retain(|&server| server != from);
        replicas.push(to);
        self.get(from).partitions.retain(|&other| other != partition);
        let to = self.get(to);
        to.partitions.push(partition);
        to.start_epoch = to.epoch(now);
    }
}

/// One machine's speed, as a multiple of the mean.
pub fn speed(scenario: &Scenario, random: &mut fastrand::Rng) -> f64 {
    scenario.machines.speed_spread.powf(random.f64() - 0.5)
}
