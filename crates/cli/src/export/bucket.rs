//! The place in an object store that an export writes to.
//!
//! Each file is written to a temporary folder, uploaded and deleted. A store cannot move a table into place, so each
//! table has a marker among its files until the export is whole. The marker is not Parquet, and so makes any import
//! of that table fail.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use futures::StreamExt;
use object_store::buffered::BufWriter;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use shoal_import::source::{DESCRIPTION, open_store};
use tempfile::TempDir;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::runtime::Runtime;

use super::folder::{Destination, EDGES, NODES, SCHEMA};

const MARKER: &str = "this-export-is-unfinished";
/// A file is uploaded in at most this many parts, of at least this size.
const MAX_PARTS: u64 = 5000;
const MIN_PART_BYTES: u64 = 8 << 20;

pub struct Bucket {
    url: String,
    objects: Arc<dyn ObjectStore>,
    staging: TempDir,
    runtime: Runtime,
}

impl Bucket {
    /// Fails unless the place holds no export, finished or not.
    pub fn open(url: &str) -> Result<Self> {
        let (store, prefix) =
            open_store(url).map_err(|cause| anyhow!("cannot open {url}: {cause}"))?;
        let (objects, runtime) = (Arc::new(PrefixStore::new(store, prefix)), Runtime::new()?);
        let found = runtime.block_on(objects.list_with_delimiter(None));
        let found = found.with_context(|| format!("cannot write to {url}"))?;
        for key in found.common_prefixes.iter().chain(found.objects.iter().map(|it| &it.location)) {
            let is_ours = [NODES, EDGES, DESCRIPTION, SCHEMA].contains(&key.as_ref());
            // Some stores go on listing a folder whose objects have all been deleted.
            let is_empty = || {
                found.common_prefixes.contains(key)
                    && runtime.block_on(objects.list(Some(key)).next()).is_none()
            };
            ensure!(
                !is_ours || is_empty(),
                "{url}/{key} exists: remove it, or choose another --out"
            );
        }
        let private = Permissions::from_mode(0o700);
        let staging =
            tempfile::Builder::new().prefix("shoal-export-").permissions(private).tempdir()?;
        Ok(Self { url: url.into(), objects, staging, runtime })
    }

    async fn upload(&self, file: &Path) -> Result<()> {
        let key = Key::parse(file.strip_prefix(&self.staging)?.to_string_lossy())?;
        let part_bytes = (fs::metadata(file)?.len() / MAX_PARTS).max(MIN_PART_BYTES) as usize;
        let mut object = BufWriter::with_capacity(self.objects.clone(), key, part_bytes);
        let mut file = BufReader::with_capacity(1 << 20, tokio::fs::File::open(file).await?);
        tokio::io::copy_buf(&mut file, &mut object).await?;
        Ok(object.shutdown().await?)
    }
}

fn markers() -> [Key; 2] {
    [NODES, EDGES].map(|table| Key::from_iter([table, MARKER]))
}

impl Destination for Bucket {
    fn name(&self) -> String {
        self.url.clone()
    }

    fn begin(&self) -> Result<&Path> {
        for marker in markers() {
            // Of two exports that begin at once, only one can create this.
            let put = self.objects.put_opts(&marker, MARKER.into(), PutMode::Create.into());
            self.runtime.block_on(put).with_context(|| format!("cannot write to {}", self.url))?;
        }
        Ok(self.staging.path())
    }

    fn keep(&self, file: &Path) -> Result<()> {
        self.runtime
            .block_on(self.upload(file))
            .with_context(|| format!("cannot write to {}", self.url))?;
        Ok(fs::remove_file(file)?)
    }

    fn finish(&self, description: &str, schema: Option<&str>) -> Result<()> {
        for (name, text) in
            [(DESCRIPTION, description)].into_iter().chain(schema.map(|it| (SCHEMA, it)))
        {
            let file = self.staging.path().join(name);
            fs::write(&file, text)?;
            self.keep(&file)?;
        }
        markers()
            .iter()
            .try_for_each(|marker| Ok(self.runtime.block_on(self.objects.delete(marker))?))
    }
}
