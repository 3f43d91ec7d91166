//! Answers the questions by which a swap [compares two graphs' removals](crate::gateway::ties).

use shoal_graph::View;
use shoal_types::NodeId;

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
        let Losses { among: Entries { partition, table, since, at_least }, ids, before } = question;
        let read = move |view: View| {
            let Some(view) = view.of(table).ok().flatten() else { return Ok(Vec::new()) };
            let count = |(id, times): (_, Vec<(_, _)>)| {
                (id, times.iter().filter(|it| before.is_none_or(|end| it.1 < end)).count() as u64)
            };
            let own = view.removed_since(since).filter(|it| ids.binary_search(&it.0).is_ok());
            let erased = ids.iter().filter(|&&id| before.is_none() && view.has_erased_id(id));
            Ok(own.map(count).chain(erased.map(|&id| (id, u64::MAX))).collect())
        };
        self.read_newest(partition, at_least, read).await
    }
}
