//! Which hosts' trainers are behind, so that their servers can be spared.
//!
//! A host's server and its trainers share its cores and its link. Every partition has two other
//! replicas, so a slow host need serve little, and its trainers then hold up a synchronous job less. A
//! client's *pace* is the time that its batches take for each of their nodes. It tells the server on
//! its host its pace, and that server passes it on in every reply.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shoal_protocol::ServerId;
use shoal_protocol::urgency::Pace;

/// The weight of one batch in a client's own pace.
const GAIN: f32 = 0.25;
/// Work on a server counts as more costly the slower its host's trainers are. The factor, its *price*,
/// is the host's time for each node over the mean of all hosts, to this power.
const STEEPNESS: f32 = 2.0;
/// The bounds on the natural logarithm of that price. They are narrow enough that a server which is
/// itself slow still costs more than one whose trainers are only behind.
const LOG_PRICES: (f32, f32) = (-1.0, 2.0);

/// The pace of this client, and of the trainers on each server's host.
#[derive(Default)]
pub struct Hosts {
    own_pace: Option<f32>,
    /// How long this client's last large batch took.
    last_batch: Duration,
    /// The logarithm of each host's pace, and when it was heard.
    log_paces: BTreeMap<ServerId, (f32, Instant)>,
    /// The mean of those, as of the last reply.
    mean: f32,
}

impl Hosts {
    pub fn own_pace(&self) -> Option<Pace> {
        self.own_pace.map(|pace| Pace(pace as u32))
    }

    pub fn delivered(&mut self, nodes: usize, took: Duration) {
        let pace = took.as_nanos() as f32 / nodes as f32;
        let mean = self.own_pace.get_or_insert(pace);
        *mean += crate::knob!("PGAIN", GAIN) * (pace - *mean);
        self.last_batch = took;
    }

    /// Records the pace of a server's host, as given in that server's reply.
    pub fn observe(&mut self, server: ServerId, pace: Option<Pace>, now: Instant) {
        match pace {
            Some(Pace(pace)) => self.log_paces.insert(server, ((pace.max(1) as f32).ln(), now)),
            None => self.log_paces.remove(&server),
        };
        let kept_for = Pace::KEPT_FOR.max(self.last_batch * crate::knob!("KEPT", 8.0) as u32);
        self.log_paces.retain(|_, (_, then)| now.saturating_duration_since(*then) < kept_for);
        let sum: f32 = self.log_paces.values().map(|it| it.0).sum();
        self.mean = sum / self.log_paces.len().max(1) as f32;
    }

    /// What work on a server costs the job, as a multiple of the same on an ordinary host.
    pub fn price(&self, server: ServerId) -> f32 {
        let behind = self.log_paces.get(&server).map_or(0.0, |it| it.0 - self.mean);
        (crate::knob!("STEEP", STEEPNESS) * behind).clamp(LOG_PRICES.0, LOG_PRICES.1).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_is_behind_is_dear_until_that_is_old_news() {
        let (mut hosts, now) = (Hosts::default(), Instant::now());
        for (id, pace) in [(0, Some(1500)), (1, Some(1000)), (2, Some(1000)), (3, None)] {
            hosts.observe(ServerId(id), pace.map(Pace), now);
        }
        let [behind, ahead, alone] = [0, 1, 3].map(|id| hosts.price(ServerId(id)));
        assert!(behind > 2.0 && ahead < 1.0 && alone == 1.0, "{behind}, {ahead}, {alone}");
        hosts.observe(ServerId(1), Some(Pace(1000)), now + Pace::KEPT_FOR);
        assert_eq!(hosts.price(ServerId(0)), 1.0);
    }
}
