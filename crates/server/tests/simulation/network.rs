//! Messages that are delayed, reordered, lost and cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use shoal_protocol::ServerId;
use shoal_server::Declined;
use shoal_server::ports::{Lane, Peers};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::async_trait;

use crate::world::{Process, World};

/// Stands for the catalog among the servers' numbers.
pub const CATALOG: usize = usize::MAX;

#[derive(Default)]
pub struct Network {
    /// Each loses what the first sends to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// How many questions servers have asked of each other.
    pub questions: usize,
    /// Which servers have asked which.
    pub links: BTreeSet<(usize, usize)>,
    pub lost_percent: usize,
    /// This many messages take seconds, and a few of those longer than the fence.
    pub late_percent: usize,
    /// If this is set, all questions share one link, which takes this long for each byte.
    pub byte_time: Option<Duration>,
    link_free_at: Option<Instant>,
}

impl Network {
    /// When a question will have crossed the shared link. It takes its time there even if its caller gives up.
    fn book(&mut self, bytes: usize) -> Option<Instant> {
        let start = self.link_free_at.max(Some(Instant::now()))?;
        self.link_free_at = Some(start + self.byte_time? * bytes as u32);
        self.link_free_at
    }
}

impl World {
    pub fn cut(&self, from: usize, to: usize) {
        self.note(format_args!("cut {from} to {}", to as isize));
        self.network.lock().cuts.insert((from, to));
    }

    pub fn isolate(&self, id: usize) {
        for other in self.ids().chain([CATALOG]) {
            self.cut(id, other);
            self.cut(other, id);
        }
    }

    pub fn mend_network(&self) {
        self.note(format_args!("mend the network"));
        *self.network.lock() = Network::default();
    }

    /// Takes a message across. If it is lost, that shows only after a while.
    pub async fn carry(&self, from: usize, to: usize) -> Result<(), String> {
        let (is_cut, lost_percent, late_percent) = {
            let network = self.network.lock();
            (network.cuts.contains(&(from, to)), network.lost_percent, network.late_percent)
        };
        if is_cut || self.chance(lost_percent) {
            sleep(self.millis(1..6000)).await;
            return Err("the connection timed out".to_owned());
        }
        let most = match self.chance(late_percent) {
            true if self.chance(5) => 90_000,
            true => 3000,
            false => 4,
        };
        sleep(self.millis(1..most)).await;
        Ok(())
    }
}

impl Process {
    /// Makes a call, which goes on even if this process gives it up or dies.
    pub async fn round_trip<T: Send + 'static>(
        &self,
        to: usize,
        handle: impl Future<Output = Result<T, String>> + Send + 'static,
    ) -> Result<T, String> {
        self.awake().await;
        let (world, from, (done, answer)) = (self.world.clone(), self.id, oneshot::channel());
        self.world.spawn(async move {
            let trip = async {
                world.carry(from, to).await?;
                let answer = handle.await;
                world.carry(to, from).await?;
                answer
            };
            let _ = done.send(trip.await);
        });
        let answer = answer.await.unwrap();
        self.awake().await;
        answer
    }
}

#[async_trait]
impl Peers for Process {
    async fn call(&self, to: ServerId, _: Lane, message: Bytes) -> Result<Bytes, Declined> {
        let (world, to) = (self.world.clone(), to.0 as usize);
        world.network.lock().questions += 1;
        world.network.lock().links.insert((self.id, to));
        let crossed = world.network.lock().book(message.len());
        if let Some(crossed) = crossed {
            sleep_until(crossed).await;
        }
        let handle = async move {
            let process = world.process(to).ok_or("the connection was refused")?;
            let replicas = process.started().ok_or("it is starting")?.replicas;
            let receiver = process.clone();
            let answer = process.spawn(async move {
                receiver.awake().await;
                replicas.answer(message).await
            });
            answer.await.map_err(|_| "the connection was reset".to_owned())
        };
        self.round_trip(to, handle).await?
    }
}
