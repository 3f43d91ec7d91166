//! An erasure holds in every epoch, so going back to an earlier one must not bring its nodes back.

use anyhow::{Context, Result};
use shoal_graph::{Epoch, Node};

use crate::chain::Chain;
use crate::objects::{Base, LogPiece};
use crate::store::Store;

/// The erasures that a backup has after some epoch.
#[derive(Default)]
pub struct LaterErasures {
    /// Their nodes, in order.
    pub nodes: Vec<Node>,
    /// The last that is in no piece of the log. Its nodes and those of all earlier ones are not known.
    pub unknown: Option<Epoch>,
}

impl LaterErasures {
    /// Each erasure names the one before, so this reads only the pieces that have one.
    pub(crate) async fn find(store: &Store, after: Epoch) -> Result<Self> {
        let (chains, mut found) = (Chain::all(store).await?, Self::default());
        let newest = chains.last().context("the backup has been deleted")?;
        if newest.ends[0] <= after {
            return Ok(found);
        }
        let mut last =
            store.get_message::<Base>(&newest.base.object.name).await?.graphs[0].page.schema.erased;
        if let Some(piece) = newest.log.last() {
            let piece: LogPiece = store.get_message(&piece.object.name).await?;
            last = last.max(piece.sections[0].page.schema.erased);
        }
        while last > after && found.unknown.is_none() {
            let mut pieces = chains.iter().flat_map(|it| &it.log);
            let Some(piece) =
                pieces.find(|it| it.stretch.epochs[0].0 < last && last <= it.stretch.epochs[0].1)
            else {
                found.unknown = Some(last);
                continue;
            };
            let piece: LogPiece = store.get_message(&piece.object.name).await?;
            let record = piece.sections[0].page.epochs.iter().find(|it| it.0.epoch == last);
            let erased = record.and_then(|it| it.0.writes.last()?.erased.as_ref());
            let (before, nodes) = erased.context("a piece of the log lacks an erasure")?;
            found.nodes.extend(nodes.iter());
            last = *before;
        }
        found.nodes.sort_unstable();
        found.nodes.dedup();
        Ok(found)
    }
}
