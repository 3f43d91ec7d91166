//! The promises, checked at each commit, at each answer to a writer, and whenever a test looks.

use std::sync::Arc;
use std::time::Duration;

use shoal_catalog::{Ack, Command, Commit, Digest, Outcome, Verdict};
use shoal_graph::{ReadError, Replica, ViewError};
use shoal_protocol::proto::WriteRequest;
use shoal_protocol::{Error, ServerId};
use shoal_types::{Epoch, NodeId, PartitionId};
use tokio::time::Instant;

use crate::world::World;

pub const TIMEOUT: Duration = Duration::from_secs(5);

impl World {
    /// The writer whose priority is high.
    pub const SCORER: u64 = u64::MAX;

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.schema.partitions).map(PartitionId)
    }

    /// The servers of a partition's replicas.
    pub fn replicas_of(&self, partition: PartitionId) -> Vec<usize> {
        self.state().placement(partition).unwrap().replicas.iter().map(|id| id.0 as usize).collect()
    }

    pub fn serving(&self, id: usize, partition: PartitionId) -> Option<Arc<Replica>> {
        self.started(id)?.replicas.serving(partition)
    }

    pub fn compose(&self, edges: &[(i64, i64)], ids: &[i64]) -> WriteRequest {
        self.model.lock().compose(edges, ids)
    }

    /// Sends a write through a server, as a client would.
    pub async fn write(&self, id: usize, write: &WriteRequest) -> Result<Ack, Error> {
        self.write_within(id, write, TIMEOUT).await
    }

    pub async fn write_within(
        &self,
        id: usize,
        write: &WriteRequest,
        timeout: Duration,
    ) -> Result<Ack, Error> {
        self.write_as(0, id, write, timeout).await
    }

    pub async fn write_as(
        &self,
        writer: u64,
        id: usize,
        write: &WriteRequest,
        timeout: Duration,
    ) -> Result<Ack, Error> {
        let (Some(process), Some(started)) = (self.process(id), self.started(id)) else {
            return Err(Error::unavailable("the connection was refused"));
        };
        let (request, deadline) = (write.clone(), Instant::now() + timeout);
        let call = shoal_server::gateway::Call {
            writer,
            began: Instant::now(),
            deadline,
            priority: if writer == Self::SCORER {
                shoal_protocol::Priority::High
            } else {
                Default::default()
            },
        };
        let answer = process.spawn(async move { started.gateway.write(request, call).await });
        let cause = "the connection was reset".to_owned();
        let answer =
            answer.await.unwrap_or(Err(Error::WriteInDoubt { key: write.key.clone(), cause }));
        self.note(format_args!("{} through {id}: {answer:?}", write.key));
        assert!(Instant::now() <= deadline + Duration::from_millis(2), "an answer came late");
        answer.map(|(ack, superseded)| {
            let (mut model, key) = (self.model.lock(), Digest::of(write.key.as_bytes()));
            assert_eq!(model.acks.get(&key), Some(&ack));
            if let Some(count) = superseded {
                assert_eq!(*model.superseded.entry(ack.position).or_insert(count), count);
            }
            ack
        })
    }

    /// Notes that a write must never be committed, since its writer was told so.
    pub fn give_up(&self, write: &WriteRequest) {
        let (mut model, key) = (self.model.lock(), Digest::of(write.key.as_bytes()));
        assert!(!model.acks.contains_key(&key), "{} failed, yet was committed", write.key);
        model.refused.push(key);
    }

    /// Sees each of the catalog's verdicts.
    pub fn witness(&self, command: &Command, verdict: &Verdict) {
        match (command, verdict) {
            (Command::Start { server, .. }, Ok(_)) => {
                self.machines[server.0 as usize].drive.lock().forgot_unnoticed = false;
            }
            (Command::Commit(commit) | Command::Settle(commit, _), verdict) => {
                self.consensus.commits.lock().push(verdict.clone());
                if let Ok(Outcome::Committed(ack)) = verdict {
                    self.check_commit(commit, *ack);
                }
            }
            (Command::FinishMove { partition, by, .. }, Ok(_)) => {
                self.note(format_args!("partition {partition} has moved to {}", by.server));
            }
            _ => {}
        }
    }

    fn check_commit(&self, commit: &Commit, ack: Ack) {
        let mut model = self.model.lock();
        let key = model.sent[&commit.key].key.clone();
        assert!(!model.refused.contains(&commit.key), "{key} failed, yet is committed");
        if let Some(first) = model.acks.insert(commit.key, ack) {
            return assert_eq!(first, ack, "{key} is committed twice");
        }
        self.note(format_args!("{key} is in epoch {}", ack.epoch));
        model.order.push(commit.key);
        for partition in commit.partitions.iter() {
            let name = [commit.write.begun.0, commit.write.nonce].map(u64::to_le_bytes).concat();
            let name = [&name[..], &partition.0.to_le_bytes()].concat();
            // A disk that is lost unknown to the catalog is no worse than one lost a moment later.
            let has_it = |server: ServerId| {
                let drive = self.machines[server.0 as usize].drive.lock();
                drive.forgot_unnoticed || drive.has_flipped_bits || drive.has_synced(&name)
            };
            let is_durable = self.state().placement(partition).unwrap().is_durable(has_it);
            assert!(is_durable, "{key} is committed, but not durable in partition {partition}");
        }
    }

    /// Reads every serving replica, at its newest epoch and at another that must be readable.
    pub fn check_reads(&self) {
        let state = self.state();
        for (id, partition) in self.ids().flat_map(|id| self.partitions().map(move |p| (id, p))) {
            let Some(replica) = self.serving(id, partition) else { continue };
            let (applied, start_epoch) = (replica.applied(), self.started(id).unwrap().start_epoch);
            assert!(
                applied >= start_epoch,
                "server {id} answers at {applied}, but started at {start_epoch}"
            );
            let earlier = Epoch(self.roll(1..applied.0 as usize + 1) as u64);
            for epoch in [applied, earlier].into_iter().chain(state.pinned()) {
                let view = match replica.view(epoch) {
                    Ok(view) => view,
                    Err(ViewError::NotYet) if epoch > applied => continue,
                    Err(ViewError::Expired) if state.is_expired(epoch) => continue,
                    Err(error) => panic!("server {id}, partition {partition}, {epoch}: {error}"),
                };
                match self.check_view(&view, partition) {
                    Err(ReadError::Damaged(damage)) => {
                        assert!(self.machines[id].drive.lock().has_flipped_bits, "{damage}");
                        self.started(id).unwrap().replicas.condemn(partition, &damage.problem);
                        break;
                    }
                    read => read.unwrap(),
                }
            }
        }
    }

    pub fn check_view(
        &self,
        view: &shoal_graph::View,
        partition: PartitionId,
    ) -> Result<(), ReadError> {
        let (mut model, owners) = (self.model.lock(), self.schema.owners());
        let (nodes, epoch) = (model.at(view.epoch()), view.epoch());
        let named: Vec<i64> = model.sent.values().flat_map(|write| write.ids.clone()).collect();
        for id in named.into_iter().filter(|&id| owners.shard_of(NodeId(id)) == partition) {
            let mut found = Vec::new();
            view.locate(&[NodeId(id)], &mut found).unwrap();
            assert_eq!(found[0].is_some(), nodes.contains_key(&id), "node {id} at epoch {epoch}");
            found[0].into_iter().for_each(|handle| model.see(id, handle));
        }
        let (mut own, mut ids) = (Vec::new(), Vec::new());
        view.scan(0, usize::MAX, &mut own)?;
        view.ids(&own, &mut ids)?;
        for (&handle, &NodeId(id)) in own.iter().zip(&ids) {
            let (expected, mut list, mut row) = (&nodes[&id], Vec::new(), Vec::new());
            view.list(handle, 0, usize::MAX, &mut list)?;
            view.append_rows(&[handle], &mut row)?;
            assert_eq!(row[size_of::<i64>()..], expected.row, "node {id} at epoch {epoch}");
            assert_eq!(list.len(), expected.list.len(), "node {id} at epoch {epoch}");
            model.see(id, handle);
            expected.list.iter().zip(list).for_each(|(&id, handle)| model.see(id, handle));
        }
        for (id, handle) in model.handles.iter().filter(|(id, _)| nodes.contains_key(id)) {
            assert_eq!(
                own.contains(handle),
                owners.of(*handle) == partition,
                "node {id} at epoch {epoch}"
            );
        }
        Ok(())
    }

    /// Ends every fault, and waits until every replica holds every write, and is right.
    pub async fn heal(self: &Arc<Self>) {
        self.mend_network();
        self.consensus.release();
        *self.consensus.is_away.lock() = false;
        for id in self.ids() {
            let mut drive = self.machines[id].drive.lock();
            (drive.is_failing, drive.is_slow) = (false, false);
            drop(drive);
            self.start(id);
        }
        self.catch_up().await;
        self.check_reads();
    }

    /// Waits until every replica holds every write.
    pub async fn catch_up(&self) {
        let is_whole = || {
            let state = self.state();
            self.partitions().all(|partition| {
                let is_new =
                    |id| self.serving(id, partition).is_some_and(|r| r.applied() == state.newest());
                let placement = state.placement(partition).unwrap();
                placement.moving.is_none()
                    && placement.keepers().map(|it| it.0 as usize).all(is_new)
            })
        };
        self.until("every replica has every write", is_whole).await;
    }

    /// Waits until checkpoints have let the log be cut, and every part be dropped.
    pub async fn settle(&self) {
        self.until("the log is cut", || self.state().log.base() == self.state().newest()).await;
        let is_bare = |id: usize| self.machines[id].drive.lock().part_files().is_empty();
        self.until("every part is dropped", || self.ids().all(is_bare)).await;
    }
}
