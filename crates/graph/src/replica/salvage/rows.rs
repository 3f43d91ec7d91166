//! Works out what a lost file of versions held, when its table of contents is lost too.
//!
//! The file's name says which [epochs](epochs_of) its rows can be of, and so do the names of the peers' files.
//! A peer has an epoch *in full* if its checkpoint includes that epoch, and none of its own lost files can have
//! rows of it. Its sound files then have every version of that epoch that is still needed, since a version has
//! the same stamp and time on every replica. If each of the lost file's epochs is in full on some peer, the
//! peers' versions of those epochs stand in for its table. Otherwise they cannot, because a missing
//! version would let the row that it replaced be served. The damaged file's own keys must then all be intact.
//!
//! A peer has dropped the versions that none of its readable epochs needs. So the salvage keeps only epochs that
//! those peers have kept.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use super::Remains;
use super::slots::{Stranger, slots_by_handle};
use super::spans::Spans;
use crate::disk::folder::{Folder, Kind};
use crate::nodes::{self, Nodes};
use crate::retention::Retention;
use crate::rows::{Listing, RowSalvage, epochs_of, has_contents};
use crate::{Damage, Epoch, FileEntry, Manifest, StoreError};

/// The lost files of versions that have no sound table of contents.
#[derive(Clone)]
pub struct Unlisted {
    files: Vec<FileEntry>,
    drops_idle: bool,
}

impl Unlisted {
    /// Looks for the tables of the lost files of `own` in the folders `tables`. Blocks.
    pub fn of(own: &Remains, tables: &[PathBuf]) -> Self {
        let lost = own.lost().filter(|file| file.has_versions());
        let files = lost.filter(|file| !tables.iter().any(|dir| has_contents(dir, file)));
        Self { files: files.cloned().collect(), drops_idle: own.manifest.schema.drops_idle() }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Whether a peer's file helps to replace them. Where slots are reused, its nodes and its log tell whose
    /// its rows are.
    pub fn wants(&self, file: &FileEntry) -> bool {
        if file.has_versions() {
            return self.overlap(&epochs_of(file));
        }
        let mut kinds =
            nodes::files::KINDS.into_iter().chain([Kind::Ids, Kind::Directory, Kind::Log]);
        self.drops_idle && !self.is_empty() && kinds.any(|kind| file.is(kind))
    }

    /// The most memory that it takes to go through a peer's rows for them.
    pub fn memory_bytes(&self, peer: &Manifest) -> u64 {
        let wanted = peer.files.iter().filter(|file| file.has_versions() && self.wants(file));
        let rows: u64 = wanted.map(|file| RowSalvage::memory_bytes(peer, file)).sum();
        let loads_nodes = self.drops_idle && !self.is_empty();
        rows + if loads_nodes { peer.list_and_node_bytes() } else { 0 }
    }

    /// Whether any of them can have rows of any of these epochs.
    fn overlap(&self, epochs: &RangeInclusive<Epoch>) -> bool {
        let mut own = self.files.iter().map(epochs_of);
        own.any(|own| own.start() <= epochs.end() && epochs.start() <= own.end())
    }
}

/// A peer whose rows can be told apart by node.
struct Witness<'a> {
    remains: &'a Remains,
    /// Its nodes, if it may keep them in other slots.
    nodes: Option<Nodes>,
    /// Its rows can be used up to this epoch.
    until: Epoch,
}

/// Peers that between them have in full every epoch of some unlisted files.
pub(super) struct Witnesses<'a> {
    unlisted: &'a Unlisted,
    all: Vec<Witness<'a>>,
    /// If there are no such peers, an epoch that none has in full.
    lacking: Option<Epoch>,
}

impl<'a> Witnesses<'a> {
    /// Finds them for a salvage of `own` at `epoch`, among the `peers`.
    pub fn find(
        (own, unlisted): (&Remains, &'a Unlisted),
        peers: &'a [Remains],
        epoch: Epoch,
    ) -> Result<Self, StoreError> {
        let (mut all, mut spans) = (Vec::new(), Spans::default());
        for remains in peers.iter().filter(|_| !unlisted.is_empty()) {
            if let Some(witness) = Witness::load(own, remains, epoch)? {
                witness.add_full_epochs(&mut spans);
                all.push(witness);
            }
        }
        let lacking = unlisted.files.iter().map(epochs_of).find_map(|epochs| {
            Some(spans.reach(Epoch(epochs.start().0 - 1)).next()).filter(|it| epochs.contains(it))
        });
        if lacking.is_some() {
            all.clear();
        }
        Ok(Self { unlisted, all, lacking })
    }

    /// Those epochs in `kept` that they have all kept, together with `epoch` and the later ones.
    pub fn narrow(&self, kept: Retention, epoch: Epoch) -> Retention {
        let theirs = self.all.iter().flat_map(|it| kept_by(it.remains));
        theirs.fold(kept, |kept, theirs| kept.narrowed(theirs, epoch))
    }

    /// Lists what all the lost files of `own` may have held, with the slots that `nodes` has. What is left of
    /// those files and their tables is in the folders `tables`.
    pub fn list(
        &self,
        (own, tables): (&Remains, &[PathBuf]),
        nodes: &Nodes,
    ) -> Result<Listing, StoreError> {
        let (mut listing, schema) = (Listing::default(), &own.manifest.schema);
        let folder = |dir: &Path| Folder::new(dir, schema, own.manifest.partition);
        for file in own.lost().filter(|file| file.has_versions()) {
            if !self.unlisted.files.contains(file) {
                listing.add_table(&folder(&own.dir), file, tables)?;
            } else if let Some(epoch) = self.lacking {
                let problem = format!(
                    "{} has no sound table of contents, and no peer is known to have all the rows of epoch {epoch}",
                    file.name
                );
                let added =
                    tables.iter().find_map(|dir| listing.add_keys((&folder(dir), schema), file));
                added.ok_or_else(|| Damage::new(&own.dir, problem))?;
            }
        }

        let is_translated = self.all.iter().any(|it| it.nodes.is_some());
        let slots = if is_translated { slots_by_handle(nodes) } else { Default::default() };
        for (witness, file) in self.files() {
            let own_slot = |slot, epoch| {
                let is_wanted = epoch <= witness.until && self.unlisted.overlap(&(epoch..=epoch));
                match &witness.nodes {
                    _ if !is_wanted => None,
                    None => Some(slot),
                    // A node that either replica has dropped exists at no epoch that the salvage keeps.
                    Some(theirs) => slots.get(&theirs.handle_since(slot, epoch)?).copied(),
                }
            };
            listing.add_rows_of((&folder(&witness.remains.dir), schema), file, own_slot)?;
        }
        Ok(listing)
    }

    /// Gives `salvage` the rows that [`Witnesses::list`] has listed.
    pub fn lend(&self, salvage: &mut RowSalvage) -> Result<(), StoreError> {
        for (witness, file) in self.files() {
            let mut offset = 0;
            file.read(&witness.remains.dir, &mut |piece| {
                salvage.search(file, offset, piece)?;
                offset += piece.len() as u64;
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Their sound files that can have rows of the unlisted files' epochs.
    fn files(&self) -> impl Iterator<Item = (&Witness<'a>, &FileEntry)> {
        let files =
            self.all.iter().flat_map(|it| it.remains.sound.iter().map(move |file| (it, file)));
        files.filter(|(_, file)| file.has_versions() && self.unlisted.wants(file))
    }
}

impl<'a> Witness<'a> {
    fn load(own: &Remains, remains: &'a Remains, epoch: Epoch) -> Result<Option<Self>, StoreError> {
        let until = remains.manifest.epoch;
        Ok(if !kept_by(remains).iter().all(|kept| kept.holds(epoch)) {
            None
        } else if own.manifest.schema.drops_idle() {
            Stranger::load(remains, epoch)?.map(|Stranger { nodes, known_until, .. }| Self {
                remains,
                nodes: Some(nodes),
                until: until.min(known_until),
            })
        } else {
            own.may_share_slots(&remains.manifest).then_some(Self { remains, nodes: None, until })
        })
    }

    fn add_full_epochs(&self, spans: &mut Spans) {
        let lost = self.remains.lost().filter(|file| file.has_versions());
        let mut lost = Vec::from_iter(lost.map(|file| epochs_of(file).into_inner()));
        lost.sort_unstable();
        let mut after = Epoch(0);
        for (first, last) in lost {
            spans.add(after, Epoch(first.0 - 1).min(self.until));
            after = after.max(last);
        }
        spans.add(after, self.until);
    }
}

/// A replica has the rows of the epochs that are in both of these. It drops a row when the row has been
/// replaced, and when its node is idle.
fn kept_by(remains: &Remains) -> [&Retention; 2] {
    [&remains.manifest.rows_kept, &remains.manifest.lists.kept]
}
