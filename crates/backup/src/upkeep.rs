//! Checks a backup, and deletes what has expired. Neither needs a cluster.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_graph::Epoch;

use crate::chain::Chain;
use crate::objects::{BASES, Base, FILES, KEYS, LOG, LogPiece, Stretch, pieces};
use crate::store::{Broken, Store};

const OBJECTS_AT_ONCE: usize = 16;
/// A file that no base has is deleted once it is this much older than the newest base.
const ABANDONED: Duration = Duration::from_secs(24 * 3600);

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
            let mut problems = Vec::from_iter(lost_piece(store, &chain).await?);
            let mut names = Vec::from_iter(chain.log.iter().map(|it| it.object.name.clone()));
            match store.get_message(&chain.base.object.name).await {
                Err(error) if error.is::<Broken>() => problems.push(error.to_string()),
                base => names.extend(objects_of(&base?)?),
            }
            names.retain(|name| !sound.contains(name));
            let read = |name: String| {
                let store = store.clone();
                tokio::spawn(async move { store.get(&name).await.map(|_| name) })
            };
            let mut reads = stream::iter(names).map(read).buffer_unordered(OBJECTS_AT_ONCE);
            while let Some(read) = reads.try_next().await? {
                match read {
                    Err(error) if error.is::<Broken>() => problems.push(error.to_string()),
                    name => drop(sound.insert(name?)),
                }
            }
            if let Some(own) = chain.epochs().filter(|_| problems.is_empty()) {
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

/// Says which piece of a chain's log is missing, if any is known to be.
pub(crate) async fn lost_piece(store: &Store, chain: &Chain) -> Result<Option<String>> {
    // A backup that has fallen behind leaves a gap too, until its next base is complete.
    let is_lost = match (chain.epochs(), &chain.stranded) {
        (None, _) => true,
        (_, None) => false,
        (_, Some(next)) => match store.get_message::<LogPiece>(&next.object.name).await {
            Err(error) if error.is::<Broken>() => true,
            piece => piece?.has_base,
        },
    };
    Ok(is_lost.then(|| format!("the backup's object {LOG}/*_{}-* is missing", chain.ends[0])))
}

fn objects_of(base: &Base) -> Result<Vec<String>> {
    let keys = base.graphs.iter().flat_map(|it| it.keys.clone());
    Ok(base.files()?.iter().flat_map(pieces).map(|it| it.0).chain(keys).collect())
}

/// Deletes what no restore to a moment within `keep` needs, and returns how many objects that was.
pub(crate) async fn expire(store: &Store, keep: Duration) -> Result<usize> {
    // Only what was here before the bases were listed is deleted.
    let mut others = Vec::new();
    for folder in [LOG, KEYS, FILES] {
        others.extend(store.list(folder, "").await?);
    }
    let mut expired = store.list(BASES, "").await?;
    expired.retain(|it| Stretch::parse(&it.name).is_some());
    let kept =
        expired.split_off(expired.iter().take_while(|it| it.age >= keep).count().saturating_sub(1));
    let Some((oldest, newest)) = kept.first().zip(kept.last()) else { return Ok(0) };
    let mut needed = HashSet::new();
    for base in &kept {
        needed.extend(objects_of(&store.get_message(&base.name).await?)?);
    }
    let mut replaced = HashSet::new();
    for base in &expired {
        match store.get_message(&base.name).await {
            Err(error) if error.is::<Broken>() => {}
            base => replaced.extend(objects_of(&base?)?),
        }
    }
    let first = Stretch::parse(&oldest.name).map_or(0, |it| it.revision);
    others.retain(|it| match it.name.split(['/', '_']).collect::<Vec<_>>()[..] {
        [LOG | KEYS, revision, _, ..] => {
            revision.len() == 20 && revision.parse().is_ok_and(|it: u64| it < first)
        }
        // Any other file is of a base that was never finished, or that another process is taking now.
        [FILES, _, file, _] => {
            let is_abandoned =
                shoal_graph::FileEntry::epoch_in(file).is_some() && it.age > newest.age + ABANDONED;
            !needed.contains(&it.name) && (replaced.contains(&it.name) || is_abandoned)
        }
        _ => false,
    });
    // A base goes before what it needs.
    for objects in [&expired, &others] {
        let deletions = stream::iter(objects).map(|it| store.delete(&it.name));
        deletions.buffer_unordered(OBJECTS_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(expired.len() + others.len())
}
