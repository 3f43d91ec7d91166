//! Checks a backup, which needs no cluster.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_graph::Epoch;

use crate::chain::Chain;
use crate::objects::{Base, LogPiece};
use crate::plan;
use crate::store::{Broken, Store};

const OBJECTS_AT_ONCE: usize = 16;

/// What [`verify`] found.
#[derive(Default)]
pub struct Verified {
    /// The epochs that can be restored, oldest first.
    pub epochs: Vec<RangeInclusive<Epoch>>,
    /// Each object that is missing or damaged.
    pub problems: BTreeSet<String>,
}

/// Reads every object that any restore could need. Blocks.
pub fn verify(store: &Store) -> Result<Verified> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let (mut verified, mut sound) = (Verified::default(), HashSet::new());
        let chains = Chain::all(store).await?;
        ensure!(!chains.is_empty(), "there is no finished backup there");
        for chain in chains {
            let mut problems =
                Vec::from_iter(chain.lost_piece(store).await?.map(|it| it.to_string()));
            let mut names = objects_of(store, &chain.base.object.name, &mut problems).await?;
            let pieces = stream::iter(&chain.log).map(|it| store.get_message(&it.object.name));
            let mut pieces = pieces.buffer_unordered(OBJECTS_AT_ONCE);
            while let Some(piece) = pieces.next().await {
                let sections = unless_broken(piece, &mut problems)?.map(|it: LogPiece| it.sections);
                let bundles = sections.into_iter().flatten().flat_map(|it| it.bundles);
                names.extend(bundles.map(|it| it.name));
            }
            names.retain(|name| !sound.contains(name));
            let read = |name: String| {
                let store = store.clone();
                tokio::spawn(async move { store.get(&name).await.map(|_| name) })
            };
            let mut reads = stream::iter(names).map(read).buffer_unordered(OBJECTS_AT_ONCE);
            while let Some(read) = reads.try_next().await? {
                sound.extend(unless_broken(read, &mut problems)?);
            }
            let mut epochs = None;
            if problems.is_empty() {
                match plan::rehearse(store, &chain).await {
                    Err(error) if error.is::<plan::Senseless>() => problems.push(error.to_string()),
                    own => epochs = own?,
                }
            }
            if let Some(own) = epochs {
                let joined = verified
                    .epochs
                    .pop_if(|last| last.end().next() >= *own.start())
                    .unwrap_or(own.clone());
                verified
                    .epochs
                    .push(*joined.start().min(own.start())..=*joined.end().max(own.end()));
            }
            verified.problems.extend(problems);
        }
        Ok(verified)
    })
}

/// Adds an object that is missing or damaged to the `problems`. Any other error is returned.
fn unless_broken<T>(read: Result<T>, problems: &mut Vec<String>) -> Result<Option<T>> {
    match read {
        Err(error) if error.is::<Broken>() => {
            problems.push(error.to_string());
            Ok(None)
        }
        read => read.map(Some),
    }
}

/// The objects that the base of this name needs, as far as the objects that list them are sound.
async fn objects_of(store: &Store, base: &str, problems: &mut Vec<String>) -> Result<Vec<String>> {
    let Some(base): Option<Base> = unless_broken(store.get_message(base).await, problems)? else {
        return Ok(Vec::new());
    };
    let mut names = Vec::from_iter(base.graphs.iter().flat_map(|it| it.keys.clone()));
    let lists = stream::iter(base.checkpoints()).map(|(folder, it)| store.objects_of(folder, it));
    let mut lists = lists.buffer_unordered(OBJECTS_AT_ONCE);
    while let Some(list) = lists.next().await {
        names.extend(unless_broken(list, problems)?.into_iter().flatten());
    }
    Ok(names)
}
