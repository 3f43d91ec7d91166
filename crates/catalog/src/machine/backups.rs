//! The commands of [backups and restores](crate::backups).

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_protocol::bookmarks::writes_of;
use shoal_types::{Epoch, Position};

use super::{Catalog, invalid};
use crate::backups::{Counts, Key, Note, Page, PageRequest, Resumption};
use crate::clock::Clock;
use crate::{Command, Erasure, Erasures, Outcome, Refusal, Verdict};

/// No further epoch joins a page of this many bytes, or one that spans this long. That bounds the size of their parts too.
const PAGE_BYTES: usize = 2 << 20;
const PAGE_TIME: Duration = Duration::from_secs(4);
const PAGE_KEYS: u64 = 1 << 14;

impl Catalog {
    /// Answers [`Outcome::Done`] if the epochs that are asked for are no longer all here.
    pub(super) fn read_page(&mut self, request: &PageRequest) -> Verdict {
        self.require_graph()?;
        if !request.seen.iter().all(|&mark| self.state.holds(mark)) {
            return invalid(
                "the backup is of another graph, or of a history that this one has left: back up to \
                 a new folder, and keep the old one for as long as you need it",
            );
        }
        let (newest, now) = (self.state.newest(), self.state.now);
        let after = request.after.unwrap_or(newest).min(newest);
        self.followers.hear(request.follower, request.stored.min(newest), now);
        if request.saved.map(|it| it.at) > self.state.backup.map(|it| it.at) {
            self.state.backup = request.saved;
        }
        let (state, notes) = (&self.state, &self.followers.notes);
        let first = notes.len().checked_sub((newest.0 - after.0) as usize);
        let Some(first) = first.filter(|_| state.log.thinned() <= after) else {
            return Ok(Outcome::Done);
        };
        let (mut epochs, mut bytes, mut began, mut at) = (Vec::new(), 0, None, now);
        for (record, note) in state.log.after(after).zip(notes.range(first..)) {
            if bytes >= PAGE_BYTES || record.at.since(*began.get_or_insert(record.at)) > PAGE_TIME {
                at = record.at;
                break;
            }
            let epoch = (record.clone(), note.clone());
            bytes += shoal_wire::encode(&epoch).len();
            epochs.push(epoch);
        }
        let through = Epoch(after.0 + epochs.len() as u64);
        let positions = epochs.iter().flat_map(|it| &it.0.writes).map(|it| it.position);
        let positions = positions.clone().min().zip(positions.max());
        Ok(Outcome::Page(Box::new(Page {
            revision: state.revision,
            through: state.layout.lineage.mark(through),
            at,
            is_newest: through == newest,
            is_swapped_out: self.is_swapped_out,
            schema: state.schema().ok_or(Refusal::NoGraph)?.clone(),
            horizon: state.horizon,
            pins: state.layout.pins.clone(),
            pin_owners: state.layout.pin_owners.clone(),
            erased_strings: state.layout.erasures.iter().flat_map(|it| it.named.clone()).collect(),
            clock: self.clock.as_ref().map(Clock::without_ahead),
            keys: positions.map_or(Vec::new(), |(first, last)| self.keys.between(first, last)),
            epochs,
            whole: request
                .after
                .is_none()
                .then(|| self.note(self.bookmarks.all(), |_| true, self.register.all().collect())),
        })))
    }

    pub(super) fn read_keys(&self, last: Position) -> Verdict {
        Ok(Outcome::Keys(self.keys.between(Position(last.0.saturating_sub(PAGE_KEYS - 1)), last)))
    }

    /// Keeps a note of the epoch that these commands have just made, if a backup is running.
    pub(super) fn note_epoch(&mut self, commands: &[Command]) {
        let Some(schema) = self.state.schema().filter(|_| self.followers.stored().is_some()) else {
            return;
        };
        let moved =
            commands.iter().filter_map(|it| Some(it.commit()?.bookmark.as_ref()?.name.clone()));
        let value = |name: String| (self.bookmarks.get(&name).to_vec(), name);
        let moved = moved.chain([writes_of(schema.graph)]).map(value).map(|it| (it.1, it.0));
        let writes =
            self.state.log.record(self.state.newest()).into_iter().flat_map(|it| &it.writes);
        let rows = writes.flat_map(|it| &it.nodes).flat_map(|it| self.register.after(it, schema));
        let moved = BTreeMap::from_iter(moved);
        let note = self.note(moved.clone(), |feed| moved.contains_key(feed), rows.collect());
        self.followers.notes.push_back(note);
    }

    fn note(
        &self,
        bookmarks: BTreeMap<String, Vec<u8>>,
        has_feed: impl Fn(&String) -> bool,
        rows: BTreeMap<u32, u64>,
    ) -> Note {
        let feeds = self.clock.iter().flat_map(Clock::reached).filter(|it| has_feed(it.0));
        Note {
            position: self.position,
            clock: self.clock.as_ref().map(Clock::times),
            counts: Some(Counts { nodes: self.state.nodes, edges: self.state.edges, rows }),
            feeds: feeds.map(|(name, time)| (name.clone(), time)).collect(),
            bookmarks,
        }
    }

    /// Makes an unfinished import a restore.
    pub(super) fn plan_resumption(&mut self, resumption: &Resumption) -> Verdict {
        let is_timed = self.require_unfinished_import()?;
        let Resumption { epoch, horizon, pins, clock, .. } = resumption;
        let epochs = Epoch::IMPORT..=Epoch(epoch.0.min(1 << 60));
        if clock.is_some() != is_timed
            || !pins.values().chain([horizon, epoch]).all(|it| epochs.contains(it))
        {
            return invalid("the backup does not fit the graph that is being restored");
        }
        self.edit().restored_epoch = Some(*epoch);
        self.resumption = Some(resumption.clone());
        Ok(Outcome::Done)
    }

    pub(super) fn import_keys(&mut self, keys: &[Key]) -> Verdict {
        let is_timed = self.require_unfinished_import()?;
        for key in keys.iter().filter(|it| it.write.clock.is_some() == is_timed) {
            if key.position() > self.position {
                self.keys.restore(key, self.state.now);
                self.position = key.position();
            }
        }
        Ok(Outcome::Done)
    }

    /// Returns whether the graph has times.
    fn require_unfinished_import(&self) -> Result<bool, Refusal> {
        let schema = self.state.schema().filter(|_| self.require_graph().is_err());
        schema.map(|it| it.timed.is_some()).ok_or(Refusal::AlreadyImported)
    }

    /// Takes an import that has just been committed to the epoch of its backup, if it is a restore.
    pub(super) fn resume(&mut self) {
        let Some(Resumption {
            epoch,
            horizon,
            pins,
            mut pin_owners,
            erased_strings,
            mut clock,
            position,
            counts,
        }) = self.resumption.take()
        else {
            return;
        };
        pin_owners.retain(|name, _| pins.contains_key(name));
        self.edit().pin_owners = pin_owners;
        (self.state.log.base, self.state.horizon, self.edit().pins) = (epoch, horizon, pins);
        clock.iter_mut().for_each(|clock| clock.resume(self.state.now));
        (self.clock, self.position) = (clock, self.position.max(position));
        self.keys.seal();
        // The files may be of before the last erasure was purged, so the servers go through it again.
        if let Some(epoch) = self.state.schema().map(|it| it.erased).filter(|&it| it > Epoch(0)) {
            let pending = vec![Erasure { epoch, at: self.state.now }];
            self.edit().erasures =
                Some(Erasures { pending, named: erased_strings, ..Erasures::default() });
        }
        if let Some(Counts { nodes, edges, rows }) = counts {
            (self.state.nodes, self.state.edges) = (nodes, edges);
            self.register.set(rows);
        }
    }
}
