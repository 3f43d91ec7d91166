//! Puts a partition's lists and nodes together from the sound files of several replicas.
//!
//! Each stripe, and the files of nodes, can come from any replica, if the log that follows them is whole.
//! Replicas log the same record for an epoch, so the log is the union of all sound files of it. It is whole
//! for the epochs that those files [span](super::spans).
//!
//! In a graph without times there is a second proof, which also knows of epochs that changed nothing. A
//! [position](crate::disk::layout::Totals::logged) in the log is the sum of the weights of the records before
//! it. So no record is missing between two positions if the weights of those at hand add up to the distance.
//! With times, replicas' positions differ, since one that was away may have passed over expired epochs that
//! only moved the clock.

use std::collections::BTreeMap;
use std::path::Path;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::Remains;
use super::spans::Spans;
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::disk::layout::Progress;
use crate::disk::log::{LogFile, Record};
use crate::lists::Lists;
use crate::lists::merge::EntryCount;
use crate::lists::stripe::{Stripe, StripeLayout};
use crate::nodes::{self, Nodes};
use crate::{Damage, Epoch, Manifest, StoreError};

/// A stripe, and the replica that has it.
type Lent<'a> = (&'a Remains, &'a (StripeLayout, Progress));

/// Gives `manifest` stripes, files of nodes and a log, all in the folder of `set`. The first of the
/// `replicas` is the one being salvaged. Where there is a choice, the earlier are preferred.
pub(super) fn gather(
    replicas: &[&Remains],
    set: &FileSet,
    manifest: &mut Manifest,
) -> Result<(), StoreError> {
    let (dir, epoch, end) = (&set.folder.dir, manifest.epoch, manifest.lists.totals.logged);
    let log = Log::survey(replicas, epoch)?;
    let adds_up = |since: &Progress| {
        manifest.schema.timed.is_none()
            && end.checked_sub(since.logged) == Some(log.weight_after(since.epoch))
    };
    let is_usable = |from: &Remains, progress: &Progress, files: Vec<&FileEntry>| {
        progress.epoch <= epoch
            && files.iter().all(|file| from.sound.contains(file))
            && (log.spans.cover(progress.epoch, replicas[0].manifest.epoch) || adds_up(progress))
    };
    let lacking = |what| Damage::new(dir, format!("no replica has {what} with all the log since"));
    let nodes = replicas.iter().find(|it| is_usable(it, &it.manifest.lists.nodes, node_files(it)));
    let nodes = *nodes.ok_or_else(|| lacking("its nodes"))?;
    let stripes = cover(replicas, |lent| is_usable(lent.0, &lent.1.1, stripe_files(lent)));
    let stripes = stripes.ok_or_else(|| lacking("some of its lists"))?;

    let (layout, theirs) = (&mut manifest.lists, &nodes.manifest.lists);
    let placed =
        |it: Progress| Progress { logged: end.saturating_sub(log.weight_after(it.epoch)), ..it };
    (layout.nodes, layout.dropped_before) = (placed(theirs.nodes), theirs.dropped_before);
    layout.stripes =
        stripes.iter().map(|(_, (it, progress))| (it.clone(), placed(*progress))).collect();
    // A replica's files may lack any epoch that had expired there.
    for from in replicas {
        layout.kept = layout.kept.narrowed(&from.manifest.lists.kept, epoch);
    }
    let parts = stripes.iter().map(|&lent| (lent.0, stripe_files(lent)));
    for (from, files) in parts.chain([(nodes, node_files(nodes))]) {
        for file in files {
            manifest.files.push(from.lend(file, dir)?);
        }
    }
    log.write_after(layout.oldest().epoch, set, &mut manifest.files)
}

fn node_files(of: &Remains) -> Vec<&FileEntry> {
    nodes::files::KINDS.into_iter().flat_map(|kind| of.manifest.files_of(kind)).collect()
}

fn stripe_files<'a>((from, (stripe, _)): Lent<'a>) -> Vec<&'a FileEntry> {
    let find = |kind| stripe.files.find(kind, &from.manifest.files);
    Stripe::KINDS.into_iter().filter_map(find).collect()
}

/// Chooses usable stripes that hold every slot once. Replicas may have divided the slots in different
/// places, and only a replica's last stripe takes the nodes that were created after it.
fn cover<'a>(
    replicas: &[&'a Remains],
    is_usable: impl Fn(Lent<'a>) -> bool,
) -> Option<Vec<Lent<'a>>> {
    let mut usable = Vec::new();
    for &from in replicas {
        let stripes = &from.manifest.lists.stripes;
        let ends = stripes.iter().skip(1).map(|(next, _)| Some(next.first)).chain([None]);
        let all = stripes.iter().zip(ends).map(|(stripe, end)| ((from, stripe), end));
        usable.extend(all.filter(|&(lent, _)| is_usable(lent)));
    }
    // For each slot from which all the later ones can be covered, this has the first stripe that does so.
    let mut onward = BTreeMap::new();
    usable.sort_by_key(|((_, (stripe, _)), _)| std::cmp::Reverse(stripe.first));
    for (lent, end) in usable {
        if end.is_none_or(|end| onward.contains_key(&end)) {
            onward.entry(lent.1.0.first).or_insert((lent, end));
        }
    }
    let chain = std::iter::successors(Some(onward.get(&0)?), |(_, end)| onward.get(&(*end)?));
    Some(chain.map(|&(lent, _)| lent).collect())
}

/// Counts the entries of the lists that have been put together. Without a window, none may be missing. With
/// one, the manifest is told how many these stripes have found to have left it.
pub(super) fn recount(
    dir: &Path,
    lists: &Lists,
    nodes: &Nodes,
    manifest: &mut Manifest,
) -> Result<(), Damage> {
    let mut count = EntryCount::default();
    for slot in 0..nodes.slot_count {
        let list = lists.place(slot).newest();
        let first = list.count_before(list.stripe.layout.horizon);
        count += list.count(first..list.len, nodes.handle(slot));
    }
    let all = manifest.lists.totals.entries;
    manifest.lists.expired = all.without(count);
    let has_window = manifest.schema.timed.is_some_and(|timed| timed.window.is_some());
    match count == all || (has_window && count.entries <= all.entries) {
        true => Ok(()),
        false => Err(Damage::new(dir, "the replicas' lists do not add up")),
    }
}

/// The records of the log that are in some sound file.
struct Log<'a> {
    records: BTreeMap<Epoch, Found<'a>>,
    spans: Spans,
}

struct Found<'a> {
    weight: u64,
    digest: u64,
    /// The folder and the file that have it.
    place: (&'a Path, &'a FileEntry),
}

impl<'a> Log<'a> {
    /// Finds the records up to the epoch `last`.
    fn survey(replicas: &[&'a Remains], last: Epoch) -> Result<Self, StoreError> {
        let (mut records, mut spans) = (BTreeMap::new(), Spans::default());
        for from in replicas {
            spans.add_files(from, Kind::Log, from.manifest.lists.oldest().epoch);
            for file in from.sound.iter().filter(|file| file.is(Kind::Log)) {
                let (place, mut first) = ((&*from.dir, file), file.set().epoch);
                Self::replay(place, |record| {
                    first = first.min(record.epoch);
                    let (weight, digest) = (record.weight(), xxh3_64(&record.encode()));
                    let found = Found { weight, digest, place };
                    record.epoch > last
                        || records.entry(record.epoch).or_insert(found).digest == digest
                })?;
                // The first file may also have records that the replica itself no longer needs.
                spans.add(Epoch(first.0.saturating_sub(1)), file.set().epoch);
            }
        }
        Ok(Self { records, spans })
    }

    fn after(&self, epoch: Epoch) -> impl Iterator<Item = (&Epoch, &Found<'a>)> {
        self.records.range(epoch.next()..)
    }

    fn weight_after(&self, epoch: Epoch) -> u64 {
        self.after(epoch).map(|(_, found)| found.weight).sum()
    }

    /// Writes the records after `epoch` to one new file.
    fn write_after(
        &self,
        epoch: Epoch,
        set: &FileSet,
        files: &mut Vec<FileEntry>,
    ) -> Result<(), StoreError> {
        let (records, mut file) = (Vec::from_iter(self.after(epoch)), set.create(Kind::Log));
        for run in records.chunk_by(|(_, one), (_, next)| one.place == next.place) {
            let (epochs, mut written) = (*run[0].0..=*run[run.len() - 1].0, Ok(()));
            Self::replay(run[0].1.place, |record| {
                if written.is_ok() && epochs.contains(&record.epoch) {
                    written = file.write(&record.encode());
                }
                true
            })?;
            written?;
        }
        file.finish(files)
    }

    fn replay(
        (dir, file): (&Path, &FileEntry),
        each: impl FnMut(&Record) -> bool,
    ) -> Result<(), StoreError> {
        Ok(LogFile::read(dir, file)?.replay(&Mutex::default(), each)?)
    }
}
