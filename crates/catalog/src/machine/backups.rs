//! The commands of [backups and restores](crate::backups).

use std::time::Duration;

use shoal_protocol::version::Level;
use shoal_types::Position;

use super::{Catalog, invalid};
use crate::backups::{Counters, Note, Page, PageRequest, Resume};
use crate::births::Register;
use crate::{Graph, Layout, Outcome, Refusal, State, Verdict};

/// No further epoch joins a page of this many bytes, or one that spans this long. That bounds the size of their parts too.
const PAGE_BYTES: usize = 2 << 20;
const PAGE_TIME: Duration = Duration::from_secs(4);
const PAGE_KEYS: u64 = 1 << 14;

impl Catalog {
    /// What has changed since the whole note `sum`, of all that a restored graph must have.
    ///
    /// A new field stops this from compiling. If it can change an answer or the fate of a later write, add it to
    /// [`Note`], and [`Self::resume`] will then ask for it too.
    fn changes_since(&self, sum: &Note) -> Note {
        let Self {
            state,
            position,
            clock,
            keys,
            register,
            bookmarks,
            // These are about this cluster's servers, or about calls that are on their way to it.
            checkpoints: _,
            replaced: _,
            decided: _,
            last_changes: _,
            arbiter: _,
            withdrawals: _,
            other_graphs_with_feeds: _,
            followers: _,
            // A restored graph is a new one in service, and its retention time starts again.
            begun: _,
            is_swapped_out: _,
            ages: _,
            // Only an unfinished import has these.
            imported_clock: _,
            resumption: _,
        } = self;
        let &State {
            horizon,
            nodes,
            edges,
            ref layout,
            // These are about this cluster, and its history.
            revision: _,
            last_change: _,
            now,
            fence: _,
            epochs_digest: _,
            log: _,
            saves: _,
            backup: _,
            stores: _,
        } = state;
        let &Layout {
            format,
            dated_from,
            has_removals,
            ref graph,
            ref pins,
            ref erasures,
            // A restored graph has its level from the first epoch on.
            levels: _,
            // So are these.
            version: _,
            cluster: _,
            predecessors: _,
            overruled: _,
            leaders: _,
            lineage: _,
            names: _,
            servers: _,
            restored_epoch: _,
            swapped_out_at: _,
        } = &**layout;
        let schema = graph
            .as_ref()
            .map(|Graph { schema, fingerprint: _, placements: _, manifests: _ }| schema);
        let (format, position) = (format.unwrap_or_default(), *position);
        let level = layout.level();
        let erased = erasures.as_ref().map(|it| (it.last.epoch, it.owed.clone()));
        let unfinished = layout.unfinished_erasures();
        let no_clock = Default::default();
        Note {
            serial: sum.serial,
            epoch: state.newest(),
            is_whole: false,
            counters: Counters {
                format,
                position,
                horizon,
                nodes,
                edges,
                dated_from,
                level,
                has_removals,
            },
            schema: schema.filter(|&it| Some(it) != sum.schema()).cloned(),
            clock: clock.as_ref().map(|it| sum.clock.as_ref().unwrap_or(&no_clock).until(it)),
            erased: erased.filter(|it| Some(it) != sum.erased.as_ref()),
            unfinished: (unfinished != sum.unfinished.as_deref().unwrap_or_default())
                .then(|| unfinished.to_vec()),
            pins: sum.pins.until(pins),
            bookmarks: sum.bookmarks.until_tracked(bookmarks.tracked()),
            rows: sum.rows.until(register.counts()),
            prolonged_keys: sum.prolonged_keys.until(keys.prolonged_at(now)),
        }
    }

    /// Takes an import that has just been committed to the epoch of a whole note.
    pub(super) fn resume(&mut self, note: Note) {
        let original = note.schema().map(|it| it.graph);
        let Note {
            serial: _,
            epoch,
            is_whole: _,
            counters:
                Counters {
                    format: _,
                    level: _,
                    position,
                    has_removals,
                    horizon,
                    nodes,
                    edges,
                    dated_from,
                },
            // The import was begun with it.
            schema: _,
            clock,
            erased,
            unfinished,
            pins,
            bookmarks,
            rows,
            prolonged_keys,
        } = note;
        erased.into_iter().for_each(|it| self.resume_erasures(it));
        self.resume_unfinished(unfinished.unwrap_or_default());
        self.resumption = None;
        let layout = self.edit();
        (layout.pins, layout.dated_from) = (pins.into_entries().collect(), dated_from);
        layout.has_removals = has_removals;
        let state = &mut self.state;
        (state.log.base, state.horizon, state.nodes, state.edges) = (epoch, horizon, nodes, edges);
        (self.position, self.clock) = (position, clock.map(|it| it.into_clock()));
        self.bookmarks = bookmarks.into_entries().collect();
        original.into_iter().for_each(|it| self.inherit_lateness(it));
        self.register = Register::of_counts(rows.into_entries().map(|(_, count)| count));
        self.keys.finish_restoring(prolonged_keys.into_entries(), self.state.now);
    }

    /// Brings the notes up to date. Call it after every entry.
    pub(super) fn tend_backups(&mut self) {
        self.note_for_backups();
        self.followers.expire(self.state.now, self.state.log.base);
        // The next note is made from these tables' touched keys, unless the sum of the notes has just been dropped.
        let is_noted = self.followers.stored().is_some() && self.followers.sum().is_whole;
        self.bookmarks.track(is_noted);
        self.clock.iter_mut().for_each(|clock| clock.track(is_noted));
        if self.state.layout.has(Level::BACKUP_STORES) {
            self.state.stores.needed_after = self.followers.stored();
        }
    }

    /// Notes what a backup says of itself and of its store.
    fn hear_backup(&mut self, request: &PageRequest) {
        let &PageRequest { follower, stored, saved, ref store, follows, found, is_last, .. } =
            request;
        let (followers, state) = (&mut self.followers, &mut self.state);
        followers.make_room();
        followers.hear(follower, stored, state.newest(), state.now);
        if !state.layout.has(Level::BACKUP_STORES) {
            if saved.map(|it| it.at) > state.backup.map(|it| it.at) {
                state.backup = saved;
            }
            return;
        }
        // Until it knows what its store holds, it may need all that is kept for the process before it.
        if follows && stored.is_some() {
            followers.give_store(follower, store);
        }
        if is_last {
            followers.end(follower);
        }
        state.stores.inherit(state.backup);
        found.into_iter().for_each(|it| state.stores.correct(store, it));
        saved.into_iter().for_each(|it| state.stores.advance(store, it, state.now));
        state.backup = state.stores.newest().or(state.backup);
    }

    /// Notes what has changed since this was last called, if a backup is running.
    fn note_for_backups(&mut self) {
        if self.followers.stored().is_some() {
            let changes = self.changes_since(self.followers.sum());
            self.followers.note(changes, self.state.revision);
        }
    }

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
        self.hear_backup(request);
        self.note_for_backups();
        let state = &self.state;
        let notes = self.followers.notes_from(after).filter(|_| state.log.thinned() <= after);
        let Some(mut later) = notes else { return Ok(Outcome::Done) };
        let first = if request.after.is_some() { later.next() } else { Some(self.followers.sum()) };
        let (mut records, mut notes) = (Vec::new(), Vec::from_iter(first.cloned()));
        let (mut bytes, mut began, mut at) = (0, None, now);
        for (record, note) in state.log.after(after).zip(later) {
            if bytes >= PAGE_BYTES || record.at.since(*began.get_or_insert(record.at)) > PAGE_TIME {
                at = record.at;
                break;
            }
            bytes += shoal_wire::encode(record).len() + shoal_wire::encode(note).len();
            records.push(record.clone());
            notes.push(note.clone());
        }
        let through = records.last().map_or(after, |it| it.epoch);
        let positions = records.iter().flat_map(|it| &it.writes).map(|it| it.position);
        let positions = positions.clone().min().zip(positions.max());
        Ok(Outcome::Page(Box::new(Page {
            revision: state.revision,
            through: state.layout.lineage.mark(through),
            at,
            is_newest: through == newest,
            is_swapped_out: self.is_swapped_out,
            keys: positions.map_or(Vec::new(), |(first, last)| self.keys.between(first, last)),
            records,
            notes,
        })))
    }

    pub(super) fn read_keys(&self, last: Position) -> Verdict {
        Ok(Outcome::Keys(self.keys.between(Position(last.0.saturating_sub(PAGE_KEYS - 1)), last)))
    }

    /// Takes a step of making an unfinished import a restore.
    pub(super) fn take_resume_step(&mut self, step: &Resume) -> Verdict {
        let is_timed = self.state.schema().ok_or(Refusal::NoGraph)?.timed.is_some();
        if self.require_graph().is_ok() {
            return Err(Refusal::AlreadyImported);
        }
        if let &Resume::Begin { epoch, .. } = step {
            self.edit().restored_epoch = Some(epoch);
        }
        self.resumption.get_or_insert_default().take(
            step,
            &mut self.keys,
            is_timed,
            self.state.now,
        );
        Ok(Outcome::Done)
    }

    /// The note to [resume](Self::resume) from, if the unfinished import is a restore.
    pub(super) fn note_to_resume(&self) -> Result<Option<Note>, Refusal> {
        let Some(resumption) = &self.resumption else { return Ok(None) };
        let (note, own) = (resumption.finish()?, self.state.schema().ok_or(Refusal::NoGraph)?);
        let fits = note
            .schema()
            .is_some_and(|it| shoal_types::Schema { graph: own.graph, ..it.clone() } == *own)
            && note.clock.is_some() == own.timed.is_some()
            && note.rows.clone().into_entries().count()
                == own.node_types.len() * own.partitions as usize
            && self.state.layout.uses(note.format())
            && self.state.layout.has(note.level());
        match fits {
            true => Ok(Some(note)),
            false => invalid("the backup does not fit the graph that is being restored"),
        }
    }
}
