//! Checks a backup, and deletes what has expired. Neither needs a cluster.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shoal_graph::Epoch;

use crate::chain::Chain;
use crate::objects::{BASES, Base, KEYS, LOG, LogPiece, PARTITIONS, PARTS, Stretch};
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

/// Deletes what no restore to a moment within `keep` needs, and returns how many objects that was.
pub(crate) async fn expire(store: &Store, keep: Duration) -> Result<usize> {
    // Only what was here before the bases were listed is deleted.
    let mut others = Vec::new();
    for folder in [LOG, PARTS, KEYS, PARTITIONS] {
        others.extend(store.list(folder, "").await?);
    }
    let mut expired = store.list(BASES, "").await?;
    expired.retain(|it| Stretch::parse(&it.name).is_some());
    let kept =
        expired.split_off(expired.iter().take_while(|it| it.age >= keep).count().saturating_sub(1));
    let Some((oldest, newest)) = kept.first().zip(kept.last()) else { return Ok(0) };
    let (mut needed, mut problems) = (HashSet::new(), Vec::new());
    for base in &kept {
        needed.extend(objects_of(store, &base.name, &mut problems).await?);
    }
    // A base that is kept may need any file, if the list of its own cannot be read.
    if let Some(problem) = problems.first() {
        bail!("nothing was deleted, since {problem}: delete the base that names it, in {BASES}/");
    }
    let mut replaced = HashSet::new();
    for base in &expired {
        replaced.extend(objects_of(store, &base.name, &mut problems).await?);
    }
    let first = Stretch::parse(&oldest.name).map_or(0, |it| it.revision);
    others.retain(|it| {
        let is_ours = match it.name.split(['/', '_']).collect::<Vec<_>>()[..] {
            [LOG | KEYS | PARTS, revision, _, ..] => {
                return revision.len() == 20 && revision.parse().is_ok_and(|it: u64| it < first);
            }
            [PARTITIONS, _, "manifest", digest] => digest.len() == 16,
            [PARTITIONS, _, _, file, _] => shoal_graph::FileEntry::epoch_in(file).is_some(),
            _ => false,
        };
        // Any other file is of a base that was never finished, or that another process is taking now.
        let is_abandoned = is_ours && it.age > newest.age + ABANDONED;
        !needed.contains(&it.name) && (replaced.contains(&it.name) || is_abandoned)
    });
    // A base goes before what it needs.
    for objects in [&expired, &others] {
        let deletions = stream::iter(objects).map(|it| store.delete(&it.name));
        deletions.buffer_unordered(OBJECTS_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(expired.len() + others.len())
}
