//! Opens the object store that a location names, and reads small files and folders there or on a disk.

use std::error::Error as StdError;
use std::fs;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use object_store::Error::{NotFound, PermissionDenied};
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;
use url::Url;

use crate::source::confinement;
use crate::{Error, Result};

type Cause = Box<dyn StdError + Send + Sync>;

/// The settings, after `AWS_`, that each say where S3's credentials come from.
const CREDENTIALS: [&str; 5] = [
    "ACCESS_KEY_ID",
    "WEB_IDENTITY_TOKEN_FILE",
    "CONTAINER_CREDENTIALS_RELATIVE_URI",
    "CONTAINER_CREDENTIALS_FULL_URI",
    "SKIP_SIGNATURE",
];

/// The store that a location such as `s3://bucket/run#2` names, and the key within it. The environment has the
/// store's settings, which override the `defaults`.
///
/// All that follows a bucket is the key, as it is for the stores' own tools. Only `http`, `https` and `file`
/// locations are URLs, in which `#`, `?` and `%` have a meaning.
pub fn object_store_at(
    location: &str,
    defaults: &[(&str, &str)],
) -> Result<(Box<dyn ObjectStore>, Key), Cause> {
    let settings = std::env::vars_os().filter_map(|(key, value)| {
        let key = key.into_string().ok()?.to_ascii_lowercase();
        let known = ["aws_", "azure_", "google_"].iter().any(|store| key.starts_with(store));
        known.then_some((key, value.into_string().ok()?))
    });
    let settings = defaults.iter().map(|&(key, value)| (key.into(), value.into())).chain(settings);
    let url = Url::parse(location)?;
    if matches!(url.scheme(), "http" | "https" | "file") {
        return Ok(object_store::parse_url_opts(&url, settings)?);
    }
    let is_set = |name| std::env::var_os(format!("AWS_{name}")).is_some();
    // The library would go on to ask the machine's metadata service, though Amazon's own tools obey this setting.
    if url.scheme().starts_with("s3")
        && std::env::var("AWS_EC2_METADATA_DISABLED")
            .is_ok_and(|it| it.eq_ignore_ascii_case("true"))
        && !CREDENTIALS.into_iter().any(is_set)
    {
        return Err(
            "there are no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY".into()
        );
    }
    let key = location.splitn(4, '/').nth(3).unwrap_or_default();
    let bucket = Url::parse(&location[..location.len() - key.len()])?;
    Ok((object_store::parse_url_opts(&bucket, settings)?.0, Key::parse(key)?))
}

/// An object store, for callers that are not async.
pub(super) struct Store {
    pub objects: Box<dyn ObjectStore>,
    pub runtime: Runtime,
    /// Its location up to the key, such as `s3://bucket`.
    bucket: String,
}

/// The file system, or a store. Paths in either have `/` between their parts.
#[derive(Clone)]
pub(super) enum Medium {
    Disk,
    Store(Arc<Store>),
}

impl Medium {
    /// Where a location is, and its path there.
    pub fn of(location: &str) -> Result<(Self, String)> {
        if !location.contains("://") {
            return Ok((Self::Disk, location.into()));
        }
        let open = || -> Result<_, Cause> {
            let (objects, key) = object_store_at(location, &[])?;
            let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
            let bucket = Vec::from_iter(location.split('/').take(3)).join("/");
            Ok((Self::Store(Arc::new(Store { objects, runtime, bucket })), key.into()))
        };
        open().map_err(|cause| Error::unreadable(location, cause))
    }

    /// A worker finds nothing where it may not look. If that matters, its input then differs from the importer's.
    fn is_hidden(&self, path: &str) -> bool {
        match self {
            Self::Disk => !confinement::allows(path),
            Self::Store(it) => {
                !confinement::allows(format!("{}/{}", it.bucket, path.trim_start_matches('/')))
            }
        }
    }

    /// The contents of a small file, or `None` if there is no such file.
    pub fn read(&self, path: &str) -> Result<Option<Vec<u8>>, Cause> {
        if self.is_hidden(path) {
            return Ok(None);
        }
        let Self::Store(store) = self else {
            return match fs::read(path) {
                Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
                read => Ok(Some(read?)),
            };
        };
        let key = Key::parse(path)?;
        match store.runtime.block_on(async { store.objects.get(&key).await?.bytes().await }) {
            // A store does not tell whether an object exists to someone who may read only other objects.
            Err(NotFound { .. } | PermissionDenied { .. }) => Ok(None),
            read => Ok(Some(read?.into())),
        }
    }

    /// The names of the files in a folder, or `None` if there is no such folder.
    pub fn names_in(&self, folder: &str) -> Result<Option<Vec<String>>, Cause> {
        if self.is_hidden(folder) {
            return Ok(None);
        }
        let Self::Store(store) = self else {
            let name = |it: io::Result<fs::DirEntry>| Ok(it?.file_name().display().to_string());
            return match fs::read_dir(folder).and_then(|entries| entries.map(name).collect()) {
                Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    Ok(None)
                }
                names => Ok(Some(names?)),
            };
        };
        let key = Key::parse(folder)?;
        match store.runtime.block_on(store.objects.list_with_delimiter(Some(&key))) {
            Err(NotFound { .. } | PermissionDenied { .. }) => Ok(None),
            listed => {
                let objects = listed?.objects;
                let names = objects.iter().filter_map(|it| it.location.filename().map(Into::into));
                Ok((!objects.is_empty()).then(|| names.collect()))
            }
        }
    }
}

/// The contents of a small file, or `None` if there is no such file.
pub fn read_if_there(location: &str) -> Result<Option<Vec<u8>>> {
    let (medium, path) = Medium::of(location)?;
    medium.read(&path).map_err(|cause| Error::unreadable(location, cause))
}
