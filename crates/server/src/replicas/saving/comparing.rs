//! Checks that the replicas of each partition have the same files, and brings back one that has not.
//!
//! A replica *diverges* if it saves alone, gives up some work, misses an order, or was converted from an older
//! format. It still has every write, but its peers cannot mend its pages. So after each save it compares
//! digests with them. The files that most replicas have count, or else those of the lowest server. The others
//! copy them, one at a time and only while all keep up, since a replica does not answer while it is replaced.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shoal_graph::SaveMark;
use shoal_protocol::ServerId;
use shoal_types::PartitionId;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::peers::messages::{Compare, Saved};
use crate::replicas::Replicas;
use crate::replicas::slot::Slot;

const TICK: Duration = Duration::from_secs(5);
/// Of the servers that have only readers, one asks the voters in this time.
const READER_TURN: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(2);
/// A replica that keeps diverging waits twice as long before each copy, up to this many doublings of [`TICK`].
const MOST_DOUBLINGS: u32 = 7;

/// Whether two replicas had the same manifest at the latest mark that both remember.
fn agree(one: &[(SaveMark, u64)], other: &[(SaveMark, u64)]) -> Option<bool> {
    one.iter().rev().find_map(|own| Some(other.iter().find(|it| it.0 == own.0)? == own))
}

/// The server whose files count, and the first that has others. `all` must be in order of server.
fn first_to_copy(all: &[(ServerId, Saved)]) -> Option<(ServerId, ServerId)> {
    let with = |one: &Saved, verdict| {
        Vec::from_iter(all.iter().filter(|(_, it)| agree(&one.recent, &it.recent) == Some(verdict)))
    };
    let (model, files) =
        all.iter().max_by_key(|(server, it)| (with(it, true).len(), Reverse(server)))?;
    Some((*model, with(files, false).iter().find(|(_, it)| it.has_room)?.0))
}

impl Replicas {
    /// Answers a [`Compare`].
    pub(in crate::replicas) fn saved(&self, partition: PartitionId) -> Saved {
        let slot = self.slot(partition);
        Saved {
            recent: slot
                .iter()
                .flat_map(|it| it.replica())
                .flat_map(|it| it.recent_saves())
                .collect(),
            is_keeping_up: slot
                .is_some_and(|it| self.is_keeping_up(&it) && it.saving.lock().model.is_none()),
            has_room: !self.headroom.is_disk_short() && !self.headroom.is_memory_short(),
        }
    }

    pub(super) async fn compare_files(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            let layout = self.ports.state().layout.clone();
            if layout.held_by(self.ports.me.server).next().is_none() {
                sleep_until(self.next_turn(READER_TURN * layout.servers.len() as u32)).await;
            }
            let (state, mut slots) = (self.ports.state(), self.slots());
            let latest = |slot: &Slot| slot.compactable()?.recent_saves().pop();
            slots.retain(|slot| {
                latest(slot).is_some_and(|it| Some(it) != slot.saving.lock().agreed)
            });
            let Some(graph) = slots.first().map(|slot| slot.graph) else { continue };
            let mut asked = BTreeMap::<ServerId, Vec<PartitionId>>::new();
            for slot in &slots {
                for server in
                    state.placement(slot.partition).into_iter().flat_map(|it| it.holders())
                {
                    asked.entry(server).or_default().push(slot.partition);
                }
            }
            let ask = |(&server, partitions): (_, &Vec<_>)| {
                timeout(
                    TIMEOUT,
                    self.ask(graph, server, Compare { partitions: partitions.clone() }),
                )
            };
            let answers = join_all(asked.iter().map(ask)).await;
            let mut all = BTreeMap::<PartitionId, Vec<(ServerId, Saved)>>::new();
            for ((server, partitions), answer) in asked.into_iter().zip(answers) {
                // A server that does not answer counts as not keeping up.
                let mut answer = answer.into_iter().flatten().flatten();
                for partition in partitions {
                    all.entry(partition)
                        .or_default()
                        .push((server, answer.next().unwrap_or_default()));
                }
            }
            for slot in slots {
                let voters = all.remove(&slot.partition).unwrap_or_default();
                self.judge(&slot, voters, self.is_reader(&state, slot.partition));
            }
        }
    }

    fn judge(&self, slot: &Slot, mut all: Vec<(ServerId, Saved)>, is_reader: bool) {
        let (me, mut to_copy) = (self.ports.me.server, first_to_copy(&all));
        if is_reader {
            // A reader has no say in whose files count. It waits until the voters agree, and then copies them.
            let own = self.saved(slot.partition);
            let differs = |(_, it): &&(_, Saved)| agree(&own.recent, &it.recent) == Some(false);
            let model = all.iter().find(differs).filter(|_| to_copy.is_none() && own.has_room);
            to_copy = model.map(|(model, _)| (*model, me));
            all.push((me, own));
        }
        let own = all.iter().find(|(server, _)| *server == me);
        let Some(latest) = own.and_then(|(_, own)| own.recent.last()) else { return };
        let saving = &mut *slot.saving.lock();
        let marks = all.iter().filter_map(|(_, it)| it.recent.last());
        saving.of_peers = marks.map(|(mark, _)| mark.last_done()).max().unwrap_or(0);
        if all.iter().all(|(_, it)| it.recent.contains(latest)) {
            saving.agreed = Some(*latest);
        }
        let rest = TICK * (1 << saving.copies.min(MOST_DOUBLINGS));
        let rested = saving.copied_at.map_or(Duration::MAX, |at| at.elapsed());
        if let Some((model, first)) = to_copy
            && first == me
            && rested >= rest
            && all.iter().all(|(_, it)| it.is_keeping_up)
        {
            tracing::warn!(partition = %slot.partition, "its files differ from those of server {model}, and are replaced by them");
            saving.copies =
                if rested > TICK * (2 << MOST_DOUBLINGS) { 0 } else { saving.copies + 1 };
            (saving.model, saving.copied_at) = (Some(model), Some(Instant::now()));
        }
    }
}
