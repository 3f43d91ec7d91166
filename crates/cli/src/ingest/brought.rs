//! Finds the rows without times that have created their nodes.
//!
//! Such a row is [sent twice](super::sorted): its node's first edge brings it along, in case the node is new, and it
//! follows the last edge, in case the node is not. If the first has created the node, the second must not replace
//! a row that another feed has given it in between. The graph is asked, since an earlier run may have sent the first.
//! A slower feed may yet create the node sooner, so the second is still sent, and the servers decide.

use shoal_client::{Call, Error, Source, Time};

use super::Ingest;
use super::target::Target;
use crate::patience::patiently;

/// A row that an edge has brought along.
pub struct Brought<'a> {
    pub id: i64,
    pub x: &'a [u8],
    /// When that edge has created its node, if it has.
    pub time: Time,
}

impl Ingest {
    /// For each of the `rows` that is its node's first, when that node was created.
    pub(super) fn creations(
        &self,
        target: &Target,
        rows: &[Brought],
    ) -> Result<Vec<Option<Time>>, Error> {
        patiently(self.patience, || self.client.catch_up(&Call::default()))?;
        // Any writer may have created a node with zeros, so those show nothing.
        let telling = (0..rows.len()).filter(|&at| rows[at].x.iter().any(|&it| it != 0));
        let (mut places, mut creations) = (Vec::from_iter(telling), vec![None; rows.len()]);
        while !places.is_empty() {
            match patiently(self.patience, || self.first_among(target, rows, &places)) {
                Ok(found) => {
                    found.into_iter().for_each(|(at, created)| creations[at] = Some(created));
                    break;
                }
                // These nodes have gone idle since.
                Err(Error::UnknownNode { mut ids, .. }) => {
                    ids.sort_unstable();
                    places.retain(|&at| ids.binary_search(&rows[at].id).is_err());
                }
                // The window has moved on between the two reads.
                Err(Error::TimeExpired(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(creations)
    }

    /// Those of the `places` whose rows are their nodes' first, each with its time.
    fn first_among(
        &self,
        target: &Target,
        rows: &[Brought],
        places: &[usize],
    ) -> Result<Vec<(usize, Time)>, Error> {
        let (call, graph) = (&Call::default(), Source::Live(self.client.clone()));
        let ids = Vec::from_iter(places.iter().map(|&at| rows[at].id));
        let created = graph.table(target.node_type().table)?.created(&ids, call)?;
        let found = places.iter().copied().zip(created);
        let mut found = Vec::from_iter(found.filter(|&(at, time)| time == rows[at].time));
        let mut start = 0;
        for group in target.groups() {
            if found.is_empty() {
                break;
            }
            let (ids, times): (Vec<_>, Vec<_>) =
                found.iter().map(|&(at, time)| (rows[at].id, time)).unzip();
            let first = graph.table(group.table)?.features_as_of(&ids, &times, call)?.x;
            let (width, mut rest) = (group.row_bytes(), &first[..]);
            found.retain(|&(at, _)| rest.split_off(..width) == Some(&rows[at].x[start..][..width]));
            start += width;
        }
        Ok(found)
    }
}
