//! Loading a replica's lists and nodes, and replaying into them the replica's log, which has a record
//! of what each epoch changed since they were saved.
//!
//! The stripes are independent of each other, so a large partition divides them among several threads.
//! Each reads its own stripes and then goes through the whole log, taking the entries that are for
//! them.

use std::path::Path;

use parking_lot::Mutex;

use super::parallel;
use crate::disk::folder::Kind;
use crate::disk::log::LogFile;
use crate::lists::appender::Appender;
use crate::lists::stripe::Stripe;
use crate::nodes::Nodes;
use crate::record::Record;
use crate::{Damage, Epoch, Manifest, StoreError};

/// The most threads that load stripes. Each of them reads the whole log, so more would gain little.
const MOST_SHARES: usize = 8;

pub(super) fn load(dir: &Path, manifest: &Manifest) -> Result<(Nodes, Appender), StoreError> {
    let loader = Loader::new(dir, manifest)?;
    let count = manifest.lists.stripes.len();
    let each = count.div_ceil(MOST_SHARES);
    let shares =
        Vec::from_iter((0..count).step_by(each).map(|first| first..count.min(first + each)));
    let bytes = manifest.files_of(Kind::Neighbors).map(|file| file.bytes).sum();
    let (shares, nodes) = parallel::join(
        bytes,
        || parallel::map(&shares, bytes, |share| loader.stripes(share.clone())),
        || loader.nodes(),
    );
    Ok((nodes?, Appender::join(shares.into_iter().collect::<Result<_, _>>()?)))
}

struct Loader<'a> {
    dir: &'a Path,
    manifest: &'a Manifest,
    log: Vec<LogFile>,
    /// See [`LogFile::replay`].
    turn: Mutex<()>,
}

impl<'a> Loader<'a> {
    fn new(dir: &'a Path, manifest: &'a Manifest) -> Result<Self, StoreError> {
        let log = manifest.files_of(Kind::Log).map(|file| LogFile::read(dir, file));
        Ok(Self { dir, manifest, log: log.collect::<Result<_, _>>()?, turn: Mutex::default() })
    }

    fn nodes(&self) -> Result<Nodes, StoreError> {
        let (layout, mut nodes) = (&self.manifest.lists, Nodes::load(self.dir, self.manifest)?);
        self.replay(layout.nodes.epoch, |record| {
            nodes.apply(record);
            true
        })?;
        if nodes.slot_count != layout.totals.slots {
            return Err(Damage::new(self.dir, "its log and its nodes do not agree").into());
        }
        nodes.recount(0..nodes.slot_count, &self.manifest.schema);
        Ok(nodes)
    }

    fn stripes(&self, run: std::ops::Range<usize>) -> Result<Appender, StoreError> {
        let Manifest { schema, lists, files, .. } = self.manifest;
        let (own, end) = (&lists.stripes[run.clone()], lists.stripes.get(run.end));
        let load = |layout| Stripe::load(self.dir, schema, layout, files, &|_| ());
        let stripes = own.iter().map(|(layout, _)| load(layout)).collect::<Result<_, _>>()?;
        let mut appender = Appender::new(schema, stripes, end.map(|(next, _)| next.first));
        let held = own.iter().map(|(_, progress)| progress.epoch).min().unwrap_or_default();
        self.replay(held, |record| {
            let has_room = appender.has_room(record);
            if has_room {
                appender.replay(record);
            }
            has_room
        })?;
        Ok(appender)
    }

    /// Passes each record after an epoch to `each` in order, and stops if one is rejected as
    /// invalid.
    fn replay(&self, after: Epoch, mut each: impl FnMut(&Record) -> bool) -> Result<(), Damage> {
        let (Manifest { schema, lists, epoch, .. }, mut last) = (self.manifest, Epoch::IMPORT);
        self.log.iter().filter(|file| file.epoch > after).try_for_each(|file| {
            file.replay(&self.turn, |record| {
                std::mem::replace(&mut last, record.epoch) < record.epoch
                    && record.epoch <= *epoch
                    && (record.epoch <= after
                        || (record.fits(lists.totals.slots, schema) && each(record)))
            })
        })
    }
}
