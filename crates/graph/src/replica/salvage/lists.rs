//! Puts a partition's lists and nodes together from the sound files of several replicas.
//!
//! Each stripe, and the files of nodes, can come from any replica with the same slots, if the [log](super::log)
//! that follows them is whole. A stripe that none has in that form is [written again](super::stripes). A
//! replica with [other slots](super::slots) can lend records of the log, single lists and its nodes.
//!
//! In a graph without times there is a second proof that the log is whole, which also knows of epochs that changed nothing. A
//! [position](crate::disk::layout::Totals::logged) in the log is the sum of the weights of the records before
//! it. So no record is missing between two positions if the weights of those at hand add up to the distance.
//! With times, replicas' positions differ, since one that was away may have passed over expired epochs that
//! only moved the clock.

use std::collections::BTreeMap;
use std::path::Path;

use super::Remains;
use super::log::Log;
use super::slots::{Stranger, replay_translated, slots_by_handle};
use super::stripes::{Lender, rewrite};
use crate::disk::folder::{FileEntry, FileSet, Kind};
use crate::disk::layout::Progress;
use crate::disk::log::Record;
use crate::lists::Lists;
use crate::lists::merge::EntryCount;
use crate::lists::stripe::StripeLayout;
use crate::nodes::life::Readable;
use crate::nodes::{self, Nodes};
use crate::replica::load::load_nodes;
use crate::{Damage, Manifest, StoreError};

/// A stripe, and the replica that has it.
type Lent<'a> = (&'a Remains, &'a (StripeLayout, Progress));

/// Gives `manifest` stripes, files of nodes and a log, in the folder of `set`. The first of the `replicas` is
/// the one being salvaged, and the others have the same slots. Where there is a choice, the earlier are
/// preferred. There may be `strangers` only if there are no such others.
pub(super) fn gather(
    (replicas, strangers): (&[&Remains], &[Stranger]),
    (set, next_set): (&FileSet, &mut dyn FnMut() -> FileSet),
    manifest: &mut Manifest,
) -> Result<(), StoreError> {
    let (dir, epoch, end) = (&set.folder.dir, manifest.epoch, manifest.lists.totals.logged);
    let (own, mut log) = (replicas[0], Log::survey(replicas, epoch)?);
    let table = strangers.iter().find(|it| !has_nodes(own) && it.has_nodes_of(own));
    // A stranger's records can be translated only with the replica's own files of nodes.
    let translated = if table.is_some() { &[] } else { strangers };
    translated.iter().for_each(|it| log.fill_from(&it.log, it.known_until));
    let adds_up = |since: &Progress| {
        own.manifest.schema.timed.is_none()
            && end.checked_sub(since.logged) == Some(log.weight_after(since.epoch))
    };
    let is_usable = |from: &Remains, progress: &Progress, files: Vec<&FileEntry>| {
        progress.epoch <= epoch
            && files.iter().all(|file| from.sound.contains(file))
            && (log.spans.cover(progress.epoch, own.manifest.epoch) || adds_up(progress))
    };
    let nodes = replicas.iter().find(|it| is_usable(it, &it.manifest.lists.nodes, node_files(it)));
    let lacking = || Damage::new(dir, "no replica has its nodes with all the log since");
    let nodes = table.map(|it| it.remains).or(nodes.copied()).ok_or_else(lacking)?;
    let is_usable = |lent: Lent| is_usable(lent.0, &lent.1.1, stripe_files(lent));
    let own_stripes = own.manifest.lists.stripes.iter().map(|stripe| (own, stripe));
    let stripes = cover(replicas, is_usable).unwrap_or_else(|| own_stripes.collect());
    let taken = Vec::from_iter(stripes.iter().copied().filter(|&lent| is_usable(lent)));

    let (layout, theirs) = (&mut manifest.lists, &nodes.manifest.lists);
    let placed =
        |it: Progress| Progress { logged: end.saturating_sub(log.weight_after(it.epoch)), ..it };
    (layout.nodes, layout.dropped_before) = (placed(theirs.nodes), theirs.dropped_before);
    layout.stripes =
        taken.iter().map(|(_, (it, progress))| (it.clone(), placed(*progress))).collect();
    // A replica's files may lack any epoch that had expired there.
    for from in replicas.iter().copied().chain(strangers.iter().map(|it| it.remains)) {
        layout.kept = layout.kept.narrowed(&from.manifest.lists.kept, epoch);
    }
    if let Some(table) = table {
        layout.nodes = Progress { epoch, logged: end, clock: table.nodes.timeline.last().clock };
        table.lend_nodes(own, set, manifest)?;
    }
    let parts = taken.iter().map(|&lent| (lent.0, stripe_files(lent)));
    for (from, files) in parts.chain(table.is_none().then(|| (nodes, node_files(nodes)))) {
        for file in files {
            manifest.files.push(from.lend(file, dir)?);
        }
    }
    let (oldest, mut file) = (manifest.lists.oldest().epoch, set.create(Kind::Log));
    let mut write = |record: &Record| file.write(&record.encode());
    match translated {
        [] => log.replay_after(oldest, |_, record| write(record))?,
        _ => replay_translated((own, strangers), (&log, oldest), write)?,
    }
    file.finish(&mut manifest.files)?;
    if taken.len() == stripes.len() {
        return Ok(());
    }

    let alike = replicas.iter().map(|remains| Lender { remains, log: &log, slots: None });
    let known = strangers.iter().filter(|it| it.known_until >= own.manifest.epoch);
    let lenders = Vec::from_iter(alike.chain(known.map(|it| Lender {
        remains: it.remains,
        log: &it.log,
        slots: Some(slots_by_handle(&it.nodes)),
    })));
    let nodes = load_nodes(dir, manifest)?;
    let readable = Readable::new(manifest.lists.kept.clone(), &nodes.timeline, &manifest.schema);
    let progress = Progress { epoch, logged: end, clock: nodes.timeline.last().clock };
    for (at, &lost) in stripes.iter().enumerate().filter(|&(_, &lent)| !is_usable(lent)) {
        let next = stripes.get(at + 1).map_or(nodes.slot_count, |(_, (next, _))| next.first);
        let (slots, set) = ((lost.1.0.first..next, None), next_set());
        let stripe =
            rewrite((own, &lenders), (&nodes, &readable), slots, (&set, &mut manifest.files))?;
        manifest.lists.stripes.insert(at, (stripe, progress));
        manifest.serial = set.serial;
    }
    Ok(())
}

/// Whether a replica has all the files that its nodes are loaded from.
pub(super) fn has_nodes(of: &Remains) -> bool {
    let mut kinds = nodes::files::KINDS.into_iter().chain([Kind::Ids, Kind::Directory]);
    kinds.all(|kind| of.manifest.files_of(kind).all(|file| of.sound.contains(file)))
}

fn node_files(of: &Remains) -> Vec<&FileEntry> {
    nodes::files::KINDS.into_iter().flat_map(|kind| of.manifest.files_of(kind)).collect()
}

pub(super) fn stripe_files<'a>((from, (stripe, _)): Lent<'a>) -> Vec<&'a FileEntry> {
    let find = |kind| stripe.files.find(kind, &from.manifest.files);
    Kind::OF_STRIPE.into_iter().filter_map(find).collect()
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
