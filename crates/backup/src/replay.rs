//! Brings a base's checkpoints to one epoch, in a scratch folder.
//!
//! The log is read once, and split into a *spool* file for each partition. Each partition is then downloaded, and its
//! spool applied as a server would have applied it.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use shoal_catalog::WriteRecord;
use shoal_catalog::backups::{KEY_LIFETIME, Key, Note, Page};
use shoal_graph::{Epoch, Manifest, Part, PartitionId, Replica, Schema, Time};

use crate::objects::{BaseGraph, Section, pieces};
use crate::store::Store;

const PIECES_AT_ONCE: usize = 4;
/// A partition is saved and compacted whenever it has this much that is only in memory.
const UNSAVED_BYTES: u64 = 128 << 20;

/// One epoch of one partition, in its spool.
struct Step {
    epoch: Epoch,
    clock: Option<Time>,
    writes: Vec<(WriteRecord, Bytes)>,
}
shoal_wire::message! { Step { 1: epoch, 2: clock, 3: writes } }

/// One graph of a backup, on its way to an epoch.
pub struct Replay {
    pub epoch: Epoch,
    pub manifests: Vec<Manifest>,
    /// The page that was read closest to that epoch.
    pub page: Page,
    /// The sum of the notes up to the epoch `reached`.
    pub note: Note,
    pub reached: Epoch,
    /// The last epoch up to there that erased nodes.
    pub erased: Epoch,
    pub keys: VecDeque<Key>,
    /// Whether these are the string ids of a graph that drops idle nodes.
    pub archives_names: bool,
    spools: PathBuf,
}

impl Replay {
    pub async fn begin(
        store: &Store,
        base: BaseGraph,
        epoch: Epoch,
        spools: PathBuf,
    ) -> Result<Self> {
        std::fs::create_dir(&spools)?;
        let (manifests, mut page, mut keys) = (base.manifests()?, base.page, VecDeque::new());
        for name in &base.keys {
            keys.extend(
                store
                    .get_message::<Vec<Key>>(name)
                    .await?
                    .into_iter()
                    .filter(|it| it.epoch() <= epoch),
            );
        }
        let (note, reached) =
            (page.whole.take().context("a base lacks its bookmarks")?, page.through.epoch);
        Ok(Self {
            epoch,
            manifests,
            erased: page.schema.erased,
            page,
            note,
            reached,
            keys,
            archives_names: false,
            spools,
        })
    }

    /// Takes the next section of the log, which may repeat some epochs.
    pub fn add(&mut self, Section { mut page, parts, .. }: Section) -> Result<()> {
        let wanted = self.reached.next()..=self.epoch;
        let mut parts =
            BTreeMap::from_iter(parts.into_iter().map(|(at, parts)| (at, parts.into_iter())));
        for manifest in &self.manifests {
            let (parts, mut spooled) = (parts.entry(manifest.partition).or_default(), Vec::new());
            for (record, _) in page.epochs.iter().filter(|it| it.0.changes(manifest.partition)) {
                let writes =
                    record.writes.iter().filter(|it| it.partitions.contains(manifest.partition));
                let writes =
                    writes.map(|it| Some((it.clone(), parts.next()?))).collect::<Option<_>>();
                let writes = writes.context("a piece of the log lacks a part")?;
                if wanted.contains(&record.epoch) && record.epoch > manifest.epoch {
                    let step = shoal_wire::encode(&Step {
                        epoch: record.epoch,
                        clock: record.new_clock,
                        writes,
                    });
                    spooled.extend((step.len() as u64).to_le_bytes());
                    spooled.extend(step);
                }
            }
            if !spooled.is_empty() {
                self.spool(manifest.partition)?
                    .write_all(&spooled)
                    .context("cannot write to --scratch")?;
            }
        }
        for (record, note) in page.epochs.drain(..).filter(|it| wanted.contains(&it.0.epoch)) {
            self.reached = record.epoch;
            if record.writes.iter().any(|it| it.erased.is_some()) {
                self.erased = record.epoch;
            }
            self.note.add(note);
        }
        self.keys.extend(page.keys.drain(..).filter(|it| wanted.contains(&it.epoch())));
        let expired = self.keys.partition_point(|key| page.at.since(key.at) > KEY_LIFETIME);
        self.keys.drain(..expired);
        let (own, last) = (page.through.epoch, self.page.through.epoch);
        if own >= last && (last < self.epoch || (own == last && page.revision > self.page.revision))
        {
            self.page = page;
        }
        Ok(())
    }

    /// The schema at the epoch.
    pub fn schema(&self) -> Schema {
        Schema { erased: self.erased, ..self.page.schema.at(self.epoch) }
    }

    fn spool(&self, partition: PartitionId) -> std::io::Result<File> {
        File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(self.spools.join(partition.to_string()))
    }

    /// Puts the files of a partition's checkpoint in `dir`.
    pub async fn download(&self, store: &Store, partition: PartitionId, dir: &Path) -> Result<()> {
        let files = self.manifests[partition.index()].files.iter();
        let all = files.flat_map(|file| pieces(file).map(|it| (dir.join(&file.name), it)));
        let downloads = stream::iter(all).map(|(path, (name, range))| {
            let store = store.clone();
            tokio::spawn(async move {
                let bytes = store.get(&name).await?;
                let open = File::options().write(true).create(true).truncate(false).open(path);
                open.and_then(|file| file.write_all_at(&bytes, range.start))
                    .context("cannot write to --scratch")
            })
        });
        downloads.buffer_unordered(PIECES_AT_ONCE).map(|done| done?).try_collect().await
    }

    /// Opens a partition that was downloaded to `dir`, and takes it at least to the epoch. It keeps the `pins`, and
    /// the epochs from `horizon` on. Blocks.
    pub fn open(
        &self,
        partition: PartitionId,
        dir: &Path,
        horizon: Epoch,
        pins: &[Epoch],
    ) -> Result<Replica> {
        let (manifest, schema) = (&self.manifests[partition.index()], self.schema());
        manifest.install_trusting(dir, &manifest.files)?;
        let replica = Replica::open(dir)?;
        replica.retain(horizon, pins);
        replica.limit_row_memory(UNSAVED_BYTES);
        replica.seal_lists();
        replica.learn(&schema)?;
        if self.archives_names {
            replica.archive_names();
        }
        let mut spool = BufReader::new(self.spool(partition)?);
        while !spool.fill_buf()?.is_empty() {
            let (mut length, mut parts) = ([0; 8], Vec::new());
            spool.read_exact(&mut length)?;
            let mut step = vec![0; u64::from_le_bytes(length) as usize];
            spool.read_exact(&mut step)?;
            let Step { epoch, clock, writes } = shoal_wire::decode(&step)?;
            for (WriteRecord { position, nodes, clock, .. }, part) in writes {
                parts.push(Part::decode(&part)?.committed(
                    (position, &nodes, clock),
                    partition,
                    &schema,
                ));
            }
            replica.apply_at(epoch, clock.unwrap_or(Time::MIN), &parts)?;
            if replica.unsaved_bytes() >= UNSAVED_BYTES {
                compact(&replica)?;
            }
        }
        if replica.applied() < self.epoch {
            replica.apply(self.epoch, [])?;
        }
        Ok(replica)
    }
}

/// Saves a replica, and merges as much as a server must before it applies more.
pub fn compact(replica: &Replica) -> Result<()> {
    replica.save_alone(None, &mut |_| ())?;
    while replica.is_merge_overdue()
        && let Some(work) = replica.due_merge(false)
    {
        replica.save_alone(Some(work), &mut |_| ())?;
    }
    while let Some(work) =
        replica.due_rewrite(true).filter(|_| replica.row_memory().index_bytes > UNSAVED_BYTES)
    {
        replica.save_alone(Some(work), &mut |_| ())?;
        replica.tidy(&mut |_| ())?;
    }
    replica.evict(replica.checkpointed());
    Ok(replica.tidy(&mut |_| ())?)
}
