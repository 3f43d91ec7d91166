//! Works out what a restore needs: it chooses a base, and reads the catalog's share of the log from there to an epoch.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::Time;
use shoal_catalog::backups::{KEY_LIFETIME, Key, Note, Page};
use shoal_graph::{Epoch, PartitionId, Schema};
use shoal_protocol::history::HistoryId;

use crate::chain::Chain;
use crate::objects::{Base, BaseGraph, Folder, LogPiece, Section, whole_note};
use crate::replay::Recipe;
use crate::store::Store;

const PIECES_AT_ONCE: usize = 16;

/// Objects that are each sound, and do not fit together.
#[derive(Debug, thiserror::Error)]
#[error("the backup's log {0}")]
pub struct Senseless(String);

fn of_another_graph() -> Senseless {
    Senseless("has pieces of another graph".into())
}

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
    Ok((read_chain(store, &chain, epoch, true).await?, chain.base.object.name.clone()))
}

/// The epochs that a chain can restore. It fails if the plan for the last of them would.
pub async fn rehearse(store: &Store, chain: &Chain) -> Result<Option<RangeInclusive<Epoch>>> {
    read_chain(store, chain, chain.ends[0], false).await?;
    epochs_with_strings(store, chain).await
}

/// Unless it `keeps_extents`, which are many, the recipes are of no use.
async fn read_chain(
    store: &Store,
    chain: &Chain,
    epoch: Epoch,
    keeps_extents: bool,
) -> Result<Vec<Plan>> {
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
        for mut section in piece.sections {
            section.bundles.retain(|_| keeps_extents);
            // The first backups of two graphs may have been begun here at the same moment.
            let graph = section.graph as usize;
            let plan = plans.get_mut(graph).filter(|it| it.history == section.page.through.history);
            let plan = plan.ok_or_else(of_another_graph)?;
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
        ensure!(
            plan.note.epoch == end,
            Senseless(format!("lacks epoch {}", plan.note.epoch.next()))
        );
        let checkpoints = || plan.recipes.iter().map(|it| &it.checkpoint);
        let horizon = checkpoints().map(|it| it.horizon).max().unwrap_or_default();
        plan.note.fit_to_files(horizon, |pin| checkpoints().all(|it| it.keeps(pin)));
    }
    // The table of strings may have been added after this epoch.
    plans.truncate(1 + usize::from(plans[0].schema().names().is_some()));
    Ok(plans)
}

/// Those of a chain's epochs for whose nodes it has the strings. An earlier release may have copied the table of those
/// after an erasure, and still have begun the base's epochs before that.
async fn epochs_with_strings(
    store: &Store,
    chain: &Chain,
) -> Result<Option<RangeInclusive<Epoch>>> {
    let (Some(all), Some(&(begun, copied))) = (chain.epochs(), chain.base.stretch.epochs.get(1))
    else {
        return Ok(chain.epochs());
    };
    let base: Base = store.get_message(&chain.base.object.name).await?;
    if !base.reached.is_empty() {
        return Ok(Some(all));
    }
    // The erasures of nodes with their times, and the time of the last erasure of strings that the files may have.
    let (mut of_nodes, page) = (Vec::new(), &base.graphs[1].page);
    let mut last = (whole_note(page)?.0.erased() > Epoch(0)).then_some(page.at);
    let pieces = stream::iter(&chain.log).map(|it| store.get_message::<LogPiece>(&it.object.name));
    let (mut pieces, mut heard, mut reached) = (pieces.buffered(PIECES_AT_ONCE), Time(0), begun);
    while (reached < copied || Some(heard) < last)
        && let Some(piece) = pieces.try_next().await?
    {
        for Section { graph, page, .. } in &piece.sections {
            if *graph == 0 {
                of_nodes.extend(erasures(page));
                heard = page.at;
            } else {
                last = last.max(erasures(page).filter(|it| it.0 <= copied).map(|it| it.1).max());
                reached = page.through.epoch;
            }
        }
    }
    let first = of_nodes
        .iter()
        .filter(|it| Some(it.1) <= last)
        .map(|it| it.0)
        .fold(*all.start(), Epoch::max);
    Ok(Some(first..=*all.end()))
}

/// The epoch and the time of each of a page's erasures.
fn erasures(page: &Page) -> impl Iterator<Item = (Epoch, Time)> {
    let epochs = page.notes.iter().filter(|it| it.erased() == it.epoch).map(|it| it.epoch);
    epochs.filter_map(|epoch| Some((epoch, page.keys.iter().find(|it| it.epoch() == epoch)?.at)))
}

/// The epoch before a section's first erasure after a time.
fn before_erasure(Section { page, .. }: &Section, after: Time) -> Option<Epoch> {
    erasures(page).find(|it| it.1 > after).map(|(epoch, _)| Epoch(epoch.0 - 1))
}

async fn choose(store: &Store, epoch: Option<Epoch>) -> Result<(Chain, Epoch)> {
    let Some(epoch) = epoch else {
        let chain = Chain::newest(store).await?.context("there is no finished backup there")?;
        if let Some(problem) = chain.lost_piece(store).await? {
            bail!("{problem}. Give --epoch to restore what comes before it");
        }
        let last = chain.ends[0];
        return Ok((chain, last));
    };
    let chains = Chain::all(store).await?;
    ensure!(!chains.is_empty(), "there is no finished backup there");
    let covers = |all: Option<RangeInclusive<Epoch>>| all.is_some_and(|it| it.contains(&epoch));
    for chain in chains.into_iter().rev().filter(|it| covers(it.epochs())) {
        if covers(epochs_with_strings(store, &chain).await?) {
            return Ok((chain, epoch));
        }
    }
    bail!(
        "the backup does not cover epoch {epoch}: `shoal backup --verify` lists its epochs. If that is an older pin, \
         restore a later epoch, and read the pin in the new graph"
    )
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
                Senseless(format!("has a gap before epoch {}", note.epoch))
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
                let recipe = recipe.ok_or_else(of_another_graph)?;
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
