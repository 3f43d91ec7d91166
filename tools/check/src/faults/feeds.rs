//! A feed that falls behind the others, so that what they write waits for the clock.
//!
//! A server fails meanwhile, and must get back all that waits: from its own files, or from a peer's.

use std::thread::sleep;
use std::time::Duration;

use rand::seq::IndexedRandom;

use super::{Fault, Rig};
use crate::record::Service;
use crate::timed::Pace;

/// The clock must fall this many ticks behind the latest time, or the fault has not happened.
const LEAST_LAG: i64 = 50;
/// How long the lag then grows before a server fails. With that failure, it lasts longer than epochs are kept.
const GROWING: Duration = Duration::from_secs(3);
const MEANWHILE: [Fault; 5] =
    [Fault::Kill, Fault::Pause, Fault::PowerLoss, Fault::Wipe, Fault::Rollback];

impl Rig<'_> {
    /// One feed goes on at this `pace` while the server `id` fails and heals. Then the feed catches up.
    pub(super) fn slow_feed(&mut self, pace: Pace, id: usize) -> anyhow::Result<()> {
        self.recorder.set_pace(pace);
        self.recorder.phase("a feed falls behind", Service::Full);
        self.wait_until("the clock to fall behind", |rig| rig.lag() >= Some(LEAST_LAG))?;
        sleep(GROWING);
        let fault = *MEANWHILE.choose(&mut self.random).expect("there are some");
        self.single(fault, id)?;
        self.recover()?;
        self.recorder.set_pace(Pace::CatchingUp);
        self.recorder.phase("the feed catches up", Service::Full);
        self.wait_until("the clock to catch up", |rig| {
            rig.recorder.pace() == Pace::Level && rig.lag().is_some_and(|it| it < LEAST_LAG)
        })
    }

    /// How far the clock is behind the latest time, if the catalog can say.
    fn lag(&self) -> Option<i64> {
        let clock = self.admin.status().ok()?.clock?;
        Some(clock.latest? - clock.time?)
    }
}
