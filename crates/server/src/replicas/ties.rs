//! Answers the questions by which a swap [compares two graphs' removals](crate::gateway::ties).

use shoal_graph::View;
use shoal_types::{Epoch, NodeId, Time};

use super::Replicas;
use crate::peers::messages::{Entries, Losses, Tied};

impl Replicas {
    pub(super) async fn tied(&self, Tied { among, most }: Tied) -> Option<Vec<NodeId>> {
        let Entries { partition, table, since, at_least } = among;
        let read = move |view: View| {
            let view = view.of(table).ok().flatten();
            let lists = view.iter().flat_map(|it| it.removed_since(since));
            let tied = lists.filter(|it| it.1.iter().any(|(known, removed)| known == removed));
            Ok(tied.map(|it| it.0).take(most as usize).collect())
        };
        self.read_newest(partition, at_least, read).await
    }

    pub(super) async fn losses(&self, question: Losses) -> Option<Vec<(NodeId, u64)>> {
        let Losses { among, ids, before, with_erased } = question;
        let read = move |view: View| {
            let Some(view) = view.of(among.table).ok().flatten() else { return Ok(Vec::new()) };
            let is_erased = |id: NodeId| view.erasure_after(id, Epoch(0)).is_some();
            let is_lost = |at: Time| at < before || (with_erased && at == Time::MAX);
            let count = |(id, times): (NodeId, Vec<(Time, Time)>)| {
                (id, times.iter().filter(|it| is_lost(it.1)).count() as u64)
            };
            let own = view.removed_since(among.since);
            let own = own.filter(|it| ids.binary_search(&it.0).is_ok() && !is_erased(it.0));
            let erased = ids.iter().filter(|&&id| with_erased && is_erased(id));
            Ok(own.map(count).chain(erased.map(|&id| (id, u64::MAX))).collect())
        };
        self.read_newest(among.partition, among.at_least, read).await
    }
}
