//! Works out what a restore needs: it chooses a base, and reads the catalog's share of the log from there to an epoch.

use std::collections::VecDeque;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::Time;
use shoal_catalog::backups::{KEY_LIFETIME, Key, Note};
use shoal_graph::{Epoch, PartitionId, Schema};
use shoal_protocol::history::HistoryId;

use crate::chain::Chain;
use crate::objects::{Base, BaseGraph, Folder, LogPiece, Section, whole_note};
use crate::replay::Recipe;
use crate::store::Store;
use crate::upkeep::lost_piece;

const PIECES_AT_ONCE: usize = 16;

/// One graph of a backup, at the epoch that is to be restored.
pub struct Plan {
    history: HistoryId,
    /// The whole state of its catalog.
    pub note: Note,
    pub keys: VecDeque<Key>,
    /// For each partition.
    pub recipes: Vec<Recipe>,
}

/// The plan of the graph, at this epoch or else at the last, and that of its string ids if it has any. Also returns
/// the name of their base.
pub async fn read(store: &Store, epoch: Option<Epoch>) -> Result<(Vec<Plan>, String)> {
    let (chain, epoch) = choose(store, epoch).await?;
    let (base, (log, mut ends)): (Base, _) =
        (store.get_message(&chain.base.object.name).await?, chain.until(epoch));
    ends[0] = epoch;
    let (mut plans, mut of_names) = (Vec::new(), Vec::new());
    // No erasure after `epoch` was committed before the second of these times, or else before the first.
    let (mut heard, mut left) = (base.graphs[0].page.at, None);
    for (graph, own) in (0..).zip(base.graphs) {
        plans.push(Plan::begin(store, graph, own).await?);
    }
    let pieces = stream::iter(log).map(|it| store.get_message::<LogPiece>(&it.object.name));
    let mut pieces = pieces.buffered(PIECES_AT_ONCE);
    while let Some(piece) = pieces.try_next().await? {
        for section in piece.sections {
            // The first backups of two graphs may have been begun here at the same moment.
            let graph = section.graph as usize;
            let plan = plans.get_mut(graph).filter(|it| it.history == section.page.through.history);
            let plan = plan.context("the backup's log has pieces of another graph")?;
            if graph == 0 {
                heard = heard.max(section.page.at);
                left =
                    left.or(section.page.keys.iter().find(|it| it.epoch() > epoch).map(|it| it.at));
                plan.add(section, epoch)?;
            } else {
                of_names.push(section);
            }
        }
    }
    if let Some(names) = plans.get_mut(1) {
        // A node that is restored needs its string, although the same piece of the log may erase that later.
        let last = of_names.iter().find_map(|it| before_erasure(it, left.unwrap_or(heard)));
        ends[1] = last.filter(|&it| it >= chain.base.stretch.epochs[1].1).unwrap_or(ends[1]);
        of_names.into_iter().try_for_each(|section| names.add(section, ends[1]))?;
    }
    for (plan, end) in plans.iter_mut().zip(ends) {
        ensure!(plan.note.epoch == end, "the backup's log lacks epoch {}", plan.note.epoch.next());
        let checkpoints = || plan.recipes.iter().map(|it| &it.checkpoint);
        let horizon = checkpoints().map(|it| it.horizon).max().unwrap_or_default();
        plan.note.fit_to_files(horizon, |pin| checkpoints().all(|it| it.keeps(pin)));
    }
    Ok((plans, chain.base.object.name.clone()))
}

/// The epoch before a section's first erasure after a time.
fn before_erasure(Section { page, .. }: &Section, after: Time) -> Option<Epoch> {
    let is_later = |epoch| page.keys.iter().any(|key| key.epoch() == epoch && key.at > after);
    let erasure = page.notes.iter().find(|it| it.erased() == it.epoch && is_later(it.epoch))?;
    Some(Epoch(erasure.epoch.0 - 1))
}

async fn choose(store: &Store, epoch: Option<Epoch>) -> Result<(Chain, Epoch)> {
    let Some(epoch) = epoch else {
        let chain = Chain::newest(store).await?.context("there is no finished backup there")?;
        if let Some(problem) = lost_piece(store, &chain).await? {
            bail!("{problem}. Give --epoch to restore what comes before it");
        }
        let last = chain.ends[0];
        return Ok((chain, last));
    };
    let mut chains = Chain::all(store).await?;
    ensure!(!chains.is_empty(), "there is no finished backup there");
    let covers = |chain: &Chain| chain.epochs().is_some_and(|all| all.contains(&epoch));
    match chains.iter().rposition(covers) {
        Some(at) => Ok((chains.swap_remove(at), epoch)),
        None => bail!(
            "the backup does not cover epoch {epoch}: `shoal backup --verify` lists its epochs. If that is an older \
             pin, restore a later epoch, and read the pin in the new graph"
        ),
    }
}

impl Plan {
    async fn begin(store: &Store, graph: u32, base: BaseGraph) -> Result<Self> {
        let mut keys = VecDeque::new();
        for name in &base.keys {
            keys.extend(store.get_message::<Vec<Key>>(name).await?);
        }
        keys.retain(|key| base.page.at.since(key.at) <= KEY_LIFETIME);
        let recipes =
            (0..).map(PartitionId).zip(base.checkpoints).map(|(partition, checkpoint)| Recipe {
                folder: Folder { graph, partition },
                checkpoint,
                extents: Vec::new(),
            });
        let (history, note) = (base.page.through.history, whole_note(&base.page)?.0.clone());
        Ok(Self { history, note, keys, recipes: recipes.collect() })
    }

    /// Takes the next section of the log, as far as the epoch `end`. It may repeat some epochs.
    fn add(&mut self, Section { page, bundles, .. }: Section, end: Epoch) -> Result<()> {
        let reached = self.note.epoch;
        for note in page.notes.into_iter().filter(|it| it.epoch <= end) {
            ensure!(
                note.epoch <= self.note.epoch.next(),
                "the backup's log has a gap before epoch {}",
                note.epoch
            );
            self.note.add(note);
        }
        if self.note.epoch == reached {
            return Ok(());
        }
        self.keys.extend(
            page.keys.into_iter().filter(|it| (reached.next()..=end).contains(&it.epoch())),
        );
        self.keys.drain(..self.keys.partition_point(|key| page.at.since(key.at) > KEY_LIFETIME));
        for bundle in bundles {
            let name = std::sync::Arc::new(bundle.name);
            for extent in bundle.extents {
                let recipe = self.recipes.get_mut(extent.partition.index());
                let recipe = recipe.context("the backup's log has pieces of another graph")?;
                if page.through.epoch > recipe.checkpoint.epoch {
                    recipe.extents.push((name.clone(), extent));
                }
            }
        }
        Ok(())
    }

    pub fn schema(&self) -> &Schema {
        self.note.schema().expect("it began with a whole note")
    }
}
