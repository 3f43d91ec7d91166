//! Applies Raft entries to the catalog.
//!
//! An entry first advances catalog time, which expires old epochs, the keys of old writes, and writes
//! that have taken too long to commit. Then its commands run, with the commits last, so that they are
//! checked against any restart of a server or move of a replica in the same entry. The accepted commits
//! form the next epoch. An entry makes no epoch unless it commits a write, moves the graph's clock or
//! changes its schema.

mod additions;
mod backups;
mod clock;
mod commits;
mod erasing;
mod features;
pub(crate) mod graphs;
mod history;
mod import;
mod inheriting;
mod late_changes;
mod lateness;
mod moves;
mod pins;
mod proof;
mod readers;
mod roster;
mod rules;
mod saves;
mod write_times;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::ServerId;
use shoal_protocol::status::ClockStatus;
use shoal_types::{Epoch, Position, Schema};

use self::late_changes::{LastChanges, Subject};
use crate::backups::{Followers, Resumption};
use crate::births::Register;
use crate::bookmarks::Bookmarks;
use crate::clock::Clock;
use crate::keys::{Keys, Remembered};
use crate::races::Arbiter;
use crate::replaced::Replaced;
use crate::retention::{Ages, Checkpoints};
use crate::withdrawals::Withdrawals;
use crate::{
    Ack, Command, Digest, Entry, EpochRecord, Layout, Listing, Outcome, Receipt, Refusal, State,
    Verdict,
};

/// How long a write may take from its first stored part to its commit.
const COMMIT_WINDOW: Duration = Duration::from_secs(60);

/// The most that one entry advances catalog time, so that a leader that was paused for long does not
/// expire everything at once when it resumes.
const MAX_STEP: Duration = Duration::from_secs(2);

/// The catalog of one graph, as a member holds it.
#[derive(Clone, Default)]
pub struct Catalog {
    state: State,
    /// The place of the last committed write in the order of all writes.
    position: Position,
    /// The graph's clock, once a graph with times has been imported.
    clock: Option<Clock>,
    keys: Keys,
    register: Register,
    bookmarks: Bookmarks,
    ages: Ages,
    checkpoints: Checkpoints,
    replaced: Replaced,
    decided: pins::Decided,
    last_changes: LastChanges,
    /// Settles the races over which of a write's nodes exist.
    arbiter: Arbiter,
    withdrawals: Withdrawals,
    /// The root's revision at which the graph's import was begun.
    begun: u64,
    /// Whether another graph has taken this one's name. It then takes no writes.
    is_swapped_out: bool,
    /// The clock and the feeds that an unfinished import is to begin with.
    imported_clock: Option<ClockStatus>,
    /// They share the memory for what is ahead of their clocks. It is counted anew before each entry.
    other_graphs_with_feeds: u64,
    followers: Followers,
    /// Set while the graph is being restored from a backup.
    resumption: Option<Resumption>,
}
shoal_wire::message! {
    Catalog {
        1: state, 2: position, 3: clock, 4: keys, 5: register, 6: bookmarks, 7: ages,
        8: checkpoints, 9: decided, 10: arbiter, 11: withdrawals, 30: replaced, 60: last_changes,
        20: begun, 21: is_swapped_out, 45: imported_clock, 1260: followers, 1261: resumption;
        other_graphs_with_feeds
    }
}

impl Catalog {
    /// The part that servers mirror.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Applies the next entry, and answers its commands in their order.
    pub fn apply(&mut self, entry: &Entry) -> Vec<Verdict> {
        self.state.revision += 1;
        self.note_leader(entry.leader);
        let before = self.state.now;
        self.state.now = self.state.now.after(entry.elapsed.min(MAX_STEP));
        let fence = std::mem::replace(&mut self.state.fence, self.state.now.before(COMMIT_WINDOW));
        self.tend_erasures(fence);
        self.ages.advance(&mut self.state, entry.retention);
        self.arbiter.expire(&self.state);
        self.replaced.expire(self.state.fence);
        self.keys.expire(self.state.now);

        let mut verdicts: Vec<Verdict> =
            entry.commands.iter().map(|command| self.execute(command)).collect();
        let old_clock = self.clock_time();
        let mut record = EpochRecord {
            epoch: self.state.newest().next(),
            at: self.state.now,
            writes: Vec::new(),
            new_clock: None,
            floor: None,
        };
        // A step of an erasure comes first, since its epoch takes no other write.
        let is_erasure = |it: &(&Command, _)| it.0.commit().is_some_and(|it| it.erases.is_some());
        let (erasures, others): (Vec<_>, Vec<_>) =
            entry.commands.iter().zip(&mut verdicts).partition(is_erasure);
        for (command, verdict) in erasures.into_iter().chain(others) {
            match command {
                Command::Commit(commit) => {
                    *verdict = self
                        .commit(commit, &Listing::default(), &mut record)
                        .map(Outcome::Committed);
                }
                Command::Settle(commit, listing) => {
                    *verdict = self.commit(commit, listing, &mut record).map(Outcome::Committed);
                }
                Command::MoveClock(to) => *verdict = self.move_clock(*to),
                Command::Stalled { bookmark, at } => {
                    *verdict = self.stalled(bookmark.as_deref(), *at);
                }
                Command::ChangeFeatures { node_type, name, change, nonce, known_version } => {
                    let group = (node_type.as_str(), name.as_str());
                    *verdict = self.in_turn(
                        Subject::Group(node_type.clone(), name.clone()),
                        *nonce,
                        *known_version,
                        |this| this.change_features(group, change, record.epoch),
                    );
                }
                _ => {}
            }
        }
        let now = self.moment();
        self.clock.iter_mut().for_each(|clock| clock.tick(now));
        record.new_clock = self.clock_time().filter(|&clock| Some(clock) != old_clock);
        record.floor = self.floor();
        for (command, verdict) in entry.commands.iter().zip(&mut verdicts) {
            if let Command::ChangeRules { change, nonce, known_version } = command {
                *verdict = self.in_turn(
                    Subject::Rules(Digest::of(&shoal_wire::encode(change))),
                    *nonce,
                    *known_version,
                    |this| this.change_rules(change, record.epoch),
                );
            }
        }
        for (command, verdict) in entry.commands.iter().zip(&mut verdicts) {
            if let Command::AddType { addition, nonce } = command {
                *verdict = self.once(*nonce, |this| this.add_type(addition, record.epoch));
            }
        }
        let has_changed =
            |schema: &Schema| record.epoch > Epoch::IMPORT && schema.changed() == record.epoch;
        if !record.writes.is_empty()
            || record.new_clock.is_some()
            || self.state.schema().is_some_and(has_changed)
        {
            self.extend_history(record.epoch);
            if self.state.layout.uses(14) {
                let (logged, digest) = (shoal_wire::encode(&record), &mut self.state.epochs_digest);
                *digest = xxhash_rust::xxh3::xxh3_64_with_seed(&logged, *digest);
            }
            self.state.log.records.push_back(Arc::new(record));
        }
        self.checkpoints.cut(&mut self.state, Epoch(0), self.followers.stored());
        self.state.saves.expire(self.state.now, self.state.log.base);
        self.checkpoints.thin_if_due(&mut self.state, before);
        verdicts
    }

    /// Carries out any command that is not part of an epoch.
    fn execute(&mut self, command: &Command) -> Verdict {
        match command {
            Command::Found { cluster, addresses } => self.found(*cluster, addresses),
            Command::Restore { cluster, overruled } => {
                self.once(cluster.0, |this| this.restore(*cluster, overruled))
            }
            Command::Add { address } => self.add(address),
            Command::Start { server, after, zone, versions, memory_bytes, level } => {
                self.start(*server, *after, zone.as_deref(), (*versions, *level), *memory_bytes)
            }
            Command::Upgrade => self.upgrade(),
            Command::RaiseLevel { level, runs } => self.raise_level(*level, runs),
            Command::SetSilent { server, silent } => self.set_silent(*server, *silent),
            Command::SetShortOfSpace { by, short } => self.set_short_of_space(*by, *short),
            Command::SetMemory { by, bytes } => self.set_memory(*by, *bytes),
            Command::SetRoomAhead { by, bytes } => self.set_room_ahead(*by, *bytes),
            Command::SetStanding { server, standing } => self.set_standing(*server, *standing),
            Command::BeginImport { schema, fingerprint, width } => {
                self.begin_import(schema.clone(), *fingerprint, *width)
            }
            Command::CommitImport { graph, partitions, edges } => {
                self.commit_import(*graph, partitions, *edges)
            }
            Command::ImportBookmarks(bookmarks) => self.import_bookmarks(bookmarks),
            Command::ImportClock(clock) => self.import_clock(clock),
            Command::AbortImport(graph) => self.abort_import(*graph),
            Command::Pin { name, epoch, nonce, known_version } => self.in_turn(
                Subject::Pin(name.clone(), Some(*epoch)),
                *nonce,
                *known_version,
                |this| this.pin(name, *epoch),
            ),
            Command::Unpin { name, nonce, known_version } => {
                self.in_turn(Subject::Pin(name.clone(), None), *nonce, *known_version, |this| {
                    this.unpin(name)
                })
            }
            Command::Checkpointed { by, checkpoints } => self.checkpointed(*by, checkpoints),
            Command::Save { by, saves } => self.order_saves(*by, saves),
            Command::CutLog { through } => {
                self.checkpoints.cut(&mut self.state, *through, self.followers.stored());
                self.checkpoints.thin(&mut self.state, *through);
                Ok(Outcome::Done)
            }
            Command::Expire { before } => {
                self.state.horizon = self.state.horizon.max(self.state.log.thinned().min(*before));
                Ok(Outcome::Done)
            }
            Command::BeginMove { partition, from, to } => self.begin_move(*partition, *from, *to),
            Command::SetReaders { server, partitions } => self.set_readers(*server, partitions),
            Command::Offer { by, places, ready } => self.offer(*by, *places, ready),
            Command::CancelMove { partition, moving } => self.cancel_move(*partition, *moving),
            Command::FinishMove { by, partition, durable } => {
                self.finish_move(*by, *partition, *durable)
            }
            Command::Recall { key, contents } => {
                Ok(self.recall(*key, *contents)?.map_or(Outcome::Done, Outcome::Committed))
            }
            Command::Prolong { key } => match self.keys.prolong(*key, self.state.now) {
                true => Err(Refusal::KeyReused),
                false => Ok(Outcome::Done),
            },
            Command::Withdraw { key, call } => self.withdraw(*key, *call),
            Command::Admit { key, call, write } => self
                .withdrawals
                .admit(*key, *call, *write, self.state.fence)
                .map(|()| Outcome::Done),
            Command::SetFeeds { names, idle_after, nonce, known_version } => self.in_turn(
                Subject::Feeds(Digest::of(&shoal_wire::encode(&(names.clone(), *idle_after)))),
                *nonce,
                *known_version,
                |this| this.set_feeds(names, *idle_after),
            ),
            Command::Retry { bookmark, latest, active_since } => {
                self.retry(bookmark.as_deref(), *latest, *active_since)
            }
            Command::NoteBackfill(latest) => self.note_backfill(*latest),
            Command::ReadPage(request) => self.read_page(request),
            Command::ReadKeys(last) => self.read_keys(*last),
            Command::Resume(step) => self.take_resume_step(step),
            Command::Purge(through) => Ok(self.hurry_purge(*through)),
            Command::Purged { by, epoch } => self.purged(*by, *epoch),
            Command::Unnamed(epoch) => Ok(self.unnamed(*epoch)),
            Command::Erasing(notice) => self.take_notice(notice),
            Command::ReadClock => self.read_clock(),
            Command::PauseFeeds => self.keep_feeds_until(crate::Time(u64::MAX)),
            Command::ReadBookmark(name) => Ok(Outcome::Bookmark(self.bookmarks.get(name).into())),
            // This entry's writes are committed later, so they are in neither the epoch nor the bookmarks.
            Command::ListBookmarks => {
                self.require_graph()?;
                Ok(Outcome::Bookmarks(self.state.newest(), self.exported_bookmarks()))
            }
            Command::List { write, piece, nodes } => {
                self.arbiter.add_piece(*write, *piece, nodes);
                Ok(Outcome::Done)
            }
            Command::Claim { key, homes, looked } => {
                self.require_graph()?;
                let owners = self.state.schema().ok_or(Refusal::NoGraph)?.owners();
                let now = self.state.now;
                Ok(Outcome::Homes(self.arbiter.claim(*key, homes, *looked, owners, now)))
            }
            Command::Commit(_)
            | Command::Settle(..)
            | Command::MoveClock(_)
            | Command::Stalled { .. }
            | Command::ChangeRules { .. }
            | Command::AddType { .. }
            | Command::ChangeFeatures { .. } => Ok(Outcome::Done),
        }
    }

    /// If a write with this key has been committed, returns its acknowledgement. That has the epoch of
    /// the first commit, but names the present history, which a restore may have changed since.
    fn recall(&self, key: Digest, contents: Digest) -> Result<Option<Ack>, Refusal> {
        Ok(self.keys.recall(key, contents, self.state.now)?.map(|write| self.acknowledge(write)))
    }

    fn acknowledge(&self, Remembered { epoch, position, clock }: Remembered) -> Ack {
        let has_feeds = self.clock.as_ref().is_some_and(|it| it.has_had_feeds);
        let punctual_after = self.clock.as_ref().and_then(|it| it.punctual_after);
        let mark = self.state.layout.lineage.mark(epoch);
        Ack { epoch, position, clock, has_feeds, punctual_after, mark }
    }

    /// Gives the layout (the roster, the placement and the pins) for changing, and raises its version.
    /// Call it only for a command that is accepted.
    fn edit(&mut self) -> &mut Layout {
        let layout = Arc::make_mut(&mut self.state.layout);
        layout.version += 1;
        layout
    }

    /// The servers whose receipts still count, because they have not restarted since.
    fn current(&self, receipts: &[Receipt]) -> BTreeSet<ServerId> {
        receipts
            .iter()
            .filter(|&&receipt| self.state.layout.is_current(receipt))
            .map(|receipt| receipt.server)
            .collect()
    }

    fn require_graph(&self) -> Result<(), Refusal> {
        if self.state.newest() < Epoch::IMPORT { Err(Refusal::NoGraph) } else { Ok(()) }
    }
}

fn invalid<T>(message: impl Into<String>) -> Result<T, Refusal> {
    Err(Refusal::Invalid(message.into()))
}
