//! Deletes what has expired. A large backup has a hundred million objects, so their names are never all held at once.

use std::collections::{BTreeMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};

use crate::chain::{Named, list_bases};
use crate::objects::{BASES, Base, Checkpoint, Folder, KEYS, LOG, PARTS, Stretch};
use crate::store::{Broken, Listed, Names, Store};

const FOLDERS_AT_ONCE: usize = 8;
/// S3 deletes this many objects with one request.
const BATCH: usize = 1000;
/// A file that no base has is deleted once it is this much older than the newest base.
const ABANDONED: Duration = Duration::from_secs(24 * 3600);

/// One partition's checkpoints in the bases that are kept, and in those that have expired.
#[derive(Default)]
struct Uses {
    kept: Vec<Checkpoint>,
    expired: Vec<Checkpoint>,
}

/// Deletes what no restore to a moment within `keep` needs, and returns how many objects that was.
pub async fn expire(store: &Store, keep: Duration) -> Result<usize> {
    let bases = list_bases(store).await?;
    let old = bases.iter().take_while(|it| it.object.age >= keep).count();
    let (expired, kept) = bases.split_at(old.saturating_sub(1));
    let Some((oldest, newest)) = kept.first().zip(kept.last()) else { return Ok(0) };
    let folders = match uses(store, kept, expired).await {
        // A base that is kept may need any file, if the list of its own cannot be read.
        Err(error) if error.is::<Broken>() => {
            bail!("nothing was deleted, since {error}: delete the base that names it, in {BASES}/")
        }
        folders => folders?,
    };
    // A base goes before what it needs.
    let mut count = expired.len();
    store.delete(expired.iter().map(|it| it.object.name.clone()).collect()).await?;
    let thin = |(folder, uses)| thin_folder(store, folder, uses, newest.object.age + ABANDONED);
    let thinned = stream::iter(folders).map(thin).buffer_unordered(FOLDERS_AT_ONCE);
    count += thinned.try_fold(0, async |sum, it| Ok(sum + it)).await?;
    for folder in [LOG, PARTS, KEYS] {
        count += delete_before(store, folder, oldest.stretch.revision).await?;
    }
    Ok(count)
}

/// It fails unless the manifests of the kept bases can all be read.
async fn uses(
    store: &Store,
    kept: &[Arc<Named>],
    expired: &[Arc<Named>],
) -> Result<BTreeMap<Folder, Uses>> {
    let mut all = BTreeMap::<_, Uses>::new();
    for Named { object, .. } in kept.iter().map(Arc::as_ref) {
        let base: Base = store.get_message(&object.name).await?;
        let reads = stream::iter(base.checkpoints()).map(|(folder, it)| store.manifest(folder, it));
        reads.buffer_unordered(FOLDERS_AT_ONCE).map_ok(drop).try_collect::<()>().await?;
        base.checkpoints()
            .for_each(|(folder, it)| all.entry(folder).or_default().kept.push(it.clone()));
    }
    for Named { object, .. } in expired.iter().map(Arc::as_ref) {
        let base: Base = match store.get_message(&object.name).await {
            Err(error) if error.is::<Broken>() => continue,
            base => base?,
        };
        base.checkpoints()
            .for_each(|(folder, it)| all.entry(folder).or_default().expired.push(it.clone()));
    }
    Ok(all)
}

/// Deletes the files that only expired bases have, and those of no base that are older than `abandoned`.
async fn thin_folder(
    store: &Store,
    folder: Folder,
    uses: Uses,
    abandoned: Duration,
) -> Result<usize> {
    let (mut needed, mut replaced) = (HashSet::new(), HashSet::new());
    for checkpoint in &uses.kept {
        needed.extend(store.objects_of(folder, checkpoint).await?);
    }
    for checkpoint in &uses.expired {
        match store.objects_of(folder, checkpoint).await {
            Err(error) if error.is::<Broken>() => {}
            names => replaced.extend(names?),
        }
    }
    let mut needless = store.list(&folder.name(), "").await?;
    needless.retain(|it| {
        let is_ours = match Vec::from_iter(it.name.split(['/', '_']).skip(2))[..] {
            ["manifest", digest] => digest.len() == 16,
            [_, file, _] => shoal_graph::FileEntry::epoch_in(file).is_some(),
            _ => false,
        };
        // Any other file is of a base that was never finished, or that another process is taking now.
        !needed.contains(&it.name)
            && (replaced.contains(&it.name) || (is_ours && it.age > abandoned))
    });
    let count = needless.len();
    store.delete(needless.into_iter().map(|it| it.name).collect()).await.map(|()| count)
}

/// Deletes the objects of the revisions before `first`, while it lists them.
async fn delete_before(store: &Store, folder: &str, first: u64) -> Result<usize> {
    let is_ours = |it: &Listed| {
        let revision = it.name[folder.len() + 1..].split_once('_').map_or("", |it| it.0);
        revision.len() == 20 && revision.parse::<u64>().is_ok()
    };
    let names = Names::after(folder, "").up_to(Some(Stretch::prefix(first)));
    let (mut batches, mut count) = (pin!(store.listing(names).try_chunks(BATCH)), 0);
    while let Some(batch) = batches.try_next().await.map_err(|it| it.1)? {
        let names = Vec::from_iter(batch.into_iter().filter(is_ours).map(|it| it.name));
        count += names.len();
        store.delete(names).await?;
    }
    Ok(count)
}
