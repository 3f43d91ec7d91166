//! The cores of a virtual machine, which its server, its trainers and the tunnel that carries its packets all share.
//!
//! Linux gives each thread that can run an equal share. So work is slowed by the number of such threads when it is queued.
//! The hypervisor also takes some of the time, and how much varies.

use crate::clock::{MILLISECOND, Time};

/// How often the hypervisor's share changes.
pub const STEAL_EVERY: Time = 500 * MILLISECOND;
/// How much of its deviation from the host's usual share is left after each change. It halves in about 5 s.
const PERSISTENCE: f64 = 0.93;
/// The standard deviations of the logarithm of the stolen time: among hosts, and over time.
const SPREAD: (f64, f64) = (0.7, 0.4);
/// The time that a very slow host loses, for each second that it is left. It is more than a real one lost, and stands
/// for the wake-ups that come late too.
const VERY_SLOW: f64 = 2.4;
/// The very slow hosts' numbers are multiples of this. So they are in different zones, and have the usual number of trainers.
pub const VERY_SLOW_EVERY: usize = 9;

/// What all hosts of a run have in common.
#[derive(Clone, Copy, Debug)]
pub struct Sharing {
    /// The cores that writes leave.
    pub cores: f64,
    /// The threads that move packets.
    pub tunnel_threads: f64,
    /// The time that the hypervisor takes from the typical host, for each second that it leaves.
    pub steal: f64,
    /// How many hosts are very slow.
    pub very_slow: usize,
}

/// One host's cores.
pub struct Cores {
    pub sharing: Sharing,
    usual_steal: f64,
    /// How far the stolen time is from the usual, in standard deviations.
    deviation: f64,
    /// When each of the trainers' threads that has work will have finished it.
    trainers_until: Vec<Time>,
}

impl Cores {
    pub fn new(sharing: Sharing, host: usize, random: &mut fastrand::Rng) -> Self {
        let is_very_slow = (1..=sharing.very_slow).any(|it| host == VERY_SLOW_EVERY * it);
        let ordinary = sharing.steal * (SPREAD.0 * normal(random)).exp();
        let usual_steal = if is_very_slow { VERY_SLOW } else { ordinary };
        Self { sharing, usual_steal, deviation: normal(random), trainers_until: Vec::new() }
    }

    /// Lets the hypervisor's share drift.
    pub fn drift(&mut self, random: &mut fastrand::Rng) {
        let news = (1.0 - PERSISTENCE * PERSISTENCE).sqrt() * normal(random);
        self.deviation = PERSISTENCE * self.deviation + news;
    }

    /// The share of a core that a thread gets, among the trainers' threads and so many `others`.
    pub fn share(&self, others: f64, now: Time) -> f64 {
        let trainers = self.trainers_until.iter().filter(|&&until| until > now).count();
        let stolen = self.usual_steal * (SPREAD.1 * self.deviation).exp();
        (self.sharing.cores / (others + trainers as f64)).min(1.0) / (1.0 + stolen)
    }

    /// Notes that a trainer's thread has work until then.
    pub fn occupy(&mut self, until: Time, now: Time) {
        self.trainers_until.retain(|&it| it > now);
        self.trainers_until.push(until);
    }
}

fn normal(random: &mut fastrand::Rng) -> f64 {
    (0..12).map(|_| random.f64()).sum::<f64>() - 6.0
}
