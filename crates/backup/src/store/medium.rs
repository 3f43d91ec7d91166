//! Single calls to a folder or an object store. Each fails if it makes no progress, and none is repeated here.

use std::future::ready;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::{Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::Error::{AlreadyExists, NotFound, Precondition};
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::folder;
use super::listing::{Listed, Names};

/// A call fails once it has been silent for this long.
pub const STALL: Duration = Duration::from_secs(30);
/// No store promises to list in order. One that has done so for this many names beyond those that are wanted, which is
/// several of its pages, is not asked for more.
const PROOF_OF_ORDER: usize = 2500;

/// A call that made no progress.
#[derive(Debug, thiserror::Error)]
#[error("the store does not answer")]
pub struct Stalled;

#[derive(Clone)]
pub enum Medium {
    /// The library would not sync a folder's files, and leaves out of a listing those that it cannot look at.
    Folder(Arc<PathBuf>),
    Objects(Arc<dyn ObjectStore>),
}

impl Medium {
    pub fn of_objects(url: &str) -> Result<Self> {
        // The library's limit is on a whole request, which a slow link never meets.
        let (objects, path) = shoal_import::source::object_store_at(url, &[("timeout", "1day")])
            .map_err(|cause| anyhow!("cannot open {url}: {cause}"))?;
        Ok(Self::Objects(Arc::new(PrefixStore::new(objects, path))))
    }

    /// Writes an object durably, and returns whether it did. It may not if the object `must_be_new`, though some stores
    /// ignore that. The caller must limit its time, since an upload's progress cannot be seen.
    pub async fn put(&self, name: &str, pieces: [Bytes; 2], must_be_new: bool) -> Result<bool> {
        match self {
            Self::Folder(root) => {
                let (root, name) = (root.clone(), name.to_owned());
                Ok(spawn_blocking(move || folder::write(&root, &name, &pieces, must_be_new))
                    .await??)
            }
            Self::Objects(objects) => {
                let mode = if must_be_new { PutMode::Create } else { PutMode::Overwrite };
                let payload = PutPayload::from_iter(pieces);
                match objects.put_opts(&name.into(), payload, mode.into()).await {
                    Err(AlreadyExists { .. } | Precondition { .. }) if must_be_new => Ok(false),
                    done => Ok(done.map(|_| true)?),
                }
            }
        }
    }

    /// An object or a range of it, unless it is missing. The bytes are too few if it has been cut short.
    pub async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let (size, chunks) = match self {
            Self::Folder(root) => {
                let path = root.join(name);
                let opened =
                    promptly(spawn_blocking(move || folder::open(&path, range))).await???;
                let Some(file) = opened else { return Ok(None) };
                (file.limit(), watched(folder::chunks(file)))
            }
            Self::Objects(objects) => {
                let options = GetOptions::new().with_range(range.clone());
                match promptly(objects.get_opts(&name.into(), options)).await? {
                    Ok(found) => {
                        (found.range.end - found.range.start, watched(found.into_stream()))
                    }
                    Err(NotFound { .. }) => return Ok(None),
                    // Each kind of store has its own error for an object that has been cut short.
                    Err(_)
                        if range.is_some() && self.size(name).await? < range.map(|it| it.end) =>
                    {
                        return Ok(Some(Bytes::new()));
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        };
        let all = BytesMut::with_capacity(size.min(1 << 26) as usize);
        let all = chunks.try_fold(all, |mut all, chunk| {
            all.extend_from_slice(&chunk);
            ready(Ok(all))
        });
        Ok(Some(all.await?.freeze()))
    }

    /// The size of an object with its checksum, unless it is missing.
    pub async fn size(&self, name: &str) -> Result<Option<u64>> {
        match self {
            Self::Folder(root) => {
                let path = root.join(name);
                Ok(promptly(spawn_blocking(move || folder::size(&path))).await???)
            }
            Self::Objects(objects) => match promptly(objects.head(&name.into())).await? {
                Err(NotFound { .. }) => Ok(None),
                found => Ok(Some(found?.size)),
            },
        }
    }

    /// Lists objects in any order.
    pub fn list(&self, names: Names) -> BoxStream<'static, Result<Listed>> {
        let objects = match self {
            Self::Folder(root) => {
                let batches = watched(folder::list(root.clone(), names));
                return batches.map_ok(|it| stream::iter(it).map(Ok)).try_flatten().boxed();
            }
            Self::Objects(objects) => objects,
        };
        let (prefix, start) = (names.folder.as_str().into(), names.folder.len() + 1);
        let listing = match &*names.after {
            "" => objects.list(Some(&prefix)),
            it => objects.list_with_offset(Some(&prefix), &format!("{}/{it}", names.folder).into()),
        };
        let (mut previous, mut is_sorted, mut beyond) = (String::new(), true, 0);
        let listing = watched(listing).map_ok(move |it| {
            let object = Listed::new(it.location.into(), it.size, it.last_modified.into());
            let name = object.name.get(start..).unwrap_or_default();
            is_sorted &= *std::mem::replace(&mut previous, name.into()) < *name;
            beyond += usize::from(names.end_before(name));
            (is_sorted && beyond > PROOF_OF_ORDER, names.has(name).then_some(object))
        });
        listing.try_take_while(|it| ready(Ok(!it.0))).try_filter_map(|it| ready(Ok(it.1))).boxed()
    }

    /// Deletes objects, with as few requests as the store allows. They need not exist.
    pub async fn delete(&self, names: Vec<String>) -> Result<()> {
        let deletions = match self {
            Self::Folder(root) => {
                let paths = Vec::from_iter(names.iter().map(|it| root.join(it)));
                let delete =
                    |path: PathBuf| async { spawn_blocking(move || folder::delete(&path)).await? };
                watched(stream::iter(paths).map(delete).buffer_unordered(16))
            }
            Self::Objects(objects) => {
                let paths = stream::iter(names).map(|it| Ok(it.into())).boxed();
                watched(objects.delete_stream(paths).map(|it| match it {
                    Ok(_) | Err(NotFound { .. }) => Ok(()),
                    Err(error) => Err(error),
                }))
            }
        };
        deletions.try_collect().await
    }
}

async fn promptly<T>(call: impl Future<Output = T>) -> Result<T, Stalled> {
    timeout(STALL, call).await.map_err(|_| Stalled)
}

/// The same items, but an error if the next does not come in time.
fn watched<T: Send + 'static, E: Into<anyhow::Error> + Send + 'static>(
    items: impl Stream<Item = Result<T, E>> + Send + 'static,
) -> BoxStream<'static, Result<T>> {
    let items = items.map_err(Into::<anyhow::Error>::into).boxed();
    let watched = stream::try_unfold(items, |mut items| async move {
        Ok(promptly(items.next()).await?.transpose()?.map(|item| (item, items)))
    });
    watched.boxed()
}
