//! Proves that taking a graph out of service loses no acknowledged write and no pin.
//!
//! The proof is in the graphs' [bookmarks](crate::bookmarks), which travel with the data, from a graph to its
//! export and on to the copy. The catalog remembers nothing else of how graphs are related. So whatever is
//! forgotten or was never told can only cause a refusal.
//!
//! An *heir* has the graph's [origin](ORIGIN), has had the same records, and has a clock that is no earlier.

use std::collections::{BTreeMap, BTreeSet};

use shoal_protocol::bookmarks::{
    EXPORTED_ORIGIN, FEEDS_PREFIX, FILES_PREFIX, GIVEN_TIMES, LATE_COPIES, LATEST_WRITER,
    NOT_YET_PASSED, ORIGIN, OVERTAKEN_PREFIX, PARENT, PARTIAL_INGEST, Parent, REMOVAL_ORDER,
    WRITES_PREFIX, all_of, digest_of_name, ingested_records, is_partial_ingest, writes_of,
};
use shoal_protocol::limits::MAX_NAME_BYTES;
use shoal_protocol::status::EXPORT_PIN_PREFIX;
use shoal_protocol::version::Level;
use shoal_types::{Epoch, GraphId, Schema, mix};

use super::lateness::Lateness;
use super::{Catalog, invalid};
use crate::{Commit, Refusal};

/// Why one graph is not the heir of another.
enum Lack<'a> {
    Origin,
    /// It has more records under this bookmark, which may be others.
    Digest(&'a str),
    Bookmark(&'a str),
    /// One of them has had records under a bookmark whose digest leaves out `known_at`.
    Partial,
    Clock,
    /// It has not declared this feed.
    Feed(String),
    /// It may have had records of this feed late.
    Late(String, Lateness),
    /// The graph has an erasure between two steps, which would end only there.
    Erasure,
    /// It is not shown to have lost the same edges to removals of their own time.
    Ties,
    /// It lacks a type of node or a relation.
    Table,
    /// It does not know a column of times, or that times have a zone.
    TimeColumns,
}

impl Catalog {
    /// Every bookmark, with those that tell a copy where it comes from and which feeds it has.
    pub(super) fn exported_bookmarks(&self) -> BTreeMap<String, Vec<u8>> {
        let mut all = self.bookmarks.all();
        if self.state.layout.uses(13) {
            all.remove(ORIGIN);
            all.remove(PARTIAL_INGEST);
            all.insert(EXPORTED_ORIGIN.into(), self.origin());
            all.insert(PARENT.into(), Parent(self.id(), self.state.mark()).encode());
            let copies = Some(self.late_copies_with(self.id())).filter(|it| !it.is_empty());
            all.extend(copies.map(|it| (LATE_COPIES.into(), it)));
            all.retain(|name, _| {
                !name.starts_with(FEEDS_PREFIX) && !name.starts_with(OVERTAKEN_PREFIX)
            });
            let feeds =
                self.clock.as_ref().map(|it| shoal_wire::encode(&it.status(self.state.now)));
            let pages = feeds.iter().flat_map(|it| it.chunks(MAX_NAME_BYTES)).enumerate();
            all.extend(pages.map(|(at, page)| (format!("{FEEDS_PREFIX}{at:05}"), page.to_vec())));
        }
        all
    }

    /// Notes what a write of this `epoch` is about to do that its own bookmark does not show.
    pub(super) fn note_for_proofs(&mut self, commit: &Commit, epoch: Epoch) {
        if !self.state.layout.has(Level::WHOLE_RECORDS) {
            return self.note_given_time(commit);
        }
        self.note_lateness(commit);
        self.note_given_time(commit);
        let writer = commit.bookmark.as_ref().map_or(0, |it| digest_of_name(&it.name));
        // With feeds, a removal takes the same edges whichever writer is faster.
        let removals = if self.has_feeds() { 0 } else { commit.removals };
        self.bookmarks.note_order(writer, removals, commit.edges);
        let is_partial = commit.bookmark.as_ref().is_some_and(|it| is_partial_ingest(&it.to));
        if is_partial && self.clock.is_some() && commit.rows | commit.edges | commit.removals > 0 {
            self.bookmarks.set(PARTIAL_INGEST, epoch.0.to_le_bytes());
        }
    }

    /// A client that had connected before a type was added exports the graph without that type.
    fn has_table_lacked_by(&self, heir: &Self) -> bool {
        self.state.schema().zip(heir.state.schema()).is_some_and(|(own, heirs)| {
            own.node_types.iter().any(|it| heirs.type_named(&it.name).is_err())
                || own.relations.iter().any(|it| heirs.relation_named(own.triple(it)).is_err())
        })
    }

    /// Whether an ingest may have given this graph records, since its ways parted from those of an `other`, that have the
    /// digest of the other's and differ in `known_at`. Before the level of whole records, any write may have been one.
    fn has_partial_ingest_beside(&self, other: &Self) -> bool {
        let parent = Parent::decode(other.bookmarks.get(PARENT)).filter(|it| it.0 == self.id());
        let (parted, layout) = (parent.map_or(Epoch::IMPORT, |it| it.1.epoch), &self.state.layout);
        let noted = self.bookmarks.get(PARTIAL_INGEST).try_into().map_or(0, u64::from_le_bytes);
        layout.has(Level::WHOLE_RECORDS)
            && self.clock.is_some()
            && other.bookmarks.entries().any(|it| ingested_records(it.1).is_some())
            && (Epoch(noted) > parted || !layout.has_at(Level::WHOLE_RECORDS, parted.next()))
    }

    /// Notes the time that a write is about to get, if it has none and another writer decides it. The same records
    /// may get other times in a copy. The digest is a sum, so it does not depend on how they are cut into writes.
    fn note_given_time(&mut self, commit: &Commit) {
        let Some(clock) = self.clock.as_ref().filter(|_| self.state.layout.uses(13)) else {
            return;
        };
        let writer = commit.bookmark.as_ref().map_or(0, |it| digest_of_name(&it.name));
        let (latest, records) = (
            clock.latest_given(),
            commit.rows.wrapping_add(commit.edges).wrapping_add(commit.removals),
        );
        if let Some(times) = commit.times {
            if times.latest >= latest {
                self.bookmarks.set(LATEST_WRITER, writer.to_le_bytes());
            }
        } else if records > 0 && self.bookmarks.get(LATEST_WRITER) != writer.to_le_bytes() {
            let sum = self.bookmarks.get(GIVEN_TIMES).try_into().map_or(0, u64::from_le_bytes);
            let sum = sum.wrapping_add(records.wrapping_mul(mix(writer ^ latest as u64) | 1));
            self.bookmarks.set(GIVEN_TIMES, sum.to_le_bytes());
        }
    }

    /// The bookmark that its heir gets in a swap. It stays true as the heir goes on, since this graph does not.
    pub(super) fn bequest(&self) -> (String, String) {
        let changed = self.state.schema().map(Schema::changed).unwrap_or_default();
        let history = self.state.layout.lineage.history();
        (all_of(self.id()), format!("{history} {} {changed}", self.position.0))
    }

    /// Notes a change that deletes data, after which this graph is no whole copy of another.
    pub(super) fn lose_origin(&mut self) {
        if self.state.layout.uses(13) {
            self.bookmarks.remove(ORIGIN);
        }
    }

    pub(super) fn id(&self) -> GraphId {
        self.state.schema().map_or_else(GraphId::default, |schema| schema.graph)
    }

    fn origin(&self) -> Vec<u8> {
        match self.bookmarks.get(ORIGIN) {
            [] => self.id().to_string().into(),
            origin => origin.into(),
        }
    }

    /// Whether it has anything that its import did not have, or that the import had from another graph's writes.
    fn needs_heir(&self) -> bool {
        let (blank, by_identity) = (Self::default(), self.state.layout.uses(13));
        let first_clock = self.state.schema().and_then(|schema| Some(schema.timed?.first_clock));
        blank.bookmarks.lacks(&blank.state, &self.bookmarks, by_identity).is_some()
            || (by_identity && self.clock_time() > first_clock)
    }

    fn lacked_by(&self, heir: &Self, unlike: &[(GraphId, GraphId)]) -> Option<Lack<'_>> {
        let by_identity = self.state.layout.uses(13);
        let is_careful = self.state.layout.has(Level::WHOLE_RECORDS);
        let bookmark = heir.bookmarks.lacks(&heir.state, &self.bookmarks, by_identity);
        let bookmark =
            bookmark.or_else(|| heir.bookmarks.mistakes(&self.bookmarks).filter(|_| is_careful));
        if !by_identity {
            return bookmark.map(Lack::Bookmark);
        }
        let (name, value) = self.bequest();
        if self.is_swapped_out && heir.bookmarks.get(&name) == value.as_bytes() {
            return None;
        }
        let count = |graph: &Self, name| ingested_records(graph.bookmarks.get(name)).map(|it| it.0);
        let lack = match bookmark {
            _ if self.is_unwritten_child_of(heir) => None,
            _ if heir.origin() != self.origin() => Some(Lack::Origin),
            _ if is_careful && !self.state.layout.unfinished_erasures().is_empty() => {
                Some(Lack::Erasure)
            }
            _ if heir.has_partial_ingest_beside(self) => Some(Lack::Partial),
            Some(_) if self.has_partial_ingest_beside(heir) => Some(Lack::Partial),
            Some(name) if count(heir, name) > count(self, name) => Some(Lack::Digest(name)),
            Some(name) => Some(Lack::Bookmark(name)),
            None if heir.has_forgotten_times_of(self) => Some(Lack::TimeColumns),
            None if is_careful && self.has_table_lacked_by(heir) => Some(Lack::Table),
            None => (self.feed_lacked_by(heir).map(Lack::Feed))
                .or_else(|| self.feed_late_in(heir).map(|it| Lack::Late(it.0, it.1))),
        };
        let is_unlike =
            unlike.contains(&(self.id(), heir.id())) && !self.is_unwritten_child_of(heir);
        lack.or((heir.clock_time() < self.clock_time()).then_some(Lack::Clock))
            .or(is_unlike.then_some(Lack::Ties))
    }

    /// The release of format 14 makes such a copy, since it does not know what format 15 remembers.
    fn has_forgotten_times_of(&self, parent: &Self) -> bool {
        let [(own, has_zone), (parents, had_zone)] = [self, parent].map(|graph| {
            let schema = graph.state.schema();
            let types = || schema.iter().flat_map(|it| it.node_types.iter());
            let groups = types().flat_map(|it| it.live_groups()).map(|it| &it.time_column);
            let relations =
                schema.iter().flat_map(|it| it.relations.iter()).map(|it| &it.time_column);
            let names = types().map(|it| &it.time_column).chain(groups).chain(relations).flatten();
            // Every ingest looks for this name.
            let names = BTreeSet::from_iter(names.filter(|it| *it != "time").cloned());
            (names, schema.is_some_and(|it| it.timed.is_some_and(|it| it.has_zone)))
        });
        !parents.is_subset(&own) || (had_zone && !has_zone)
    }

    fn feed_lacked_by(&self, heir: &Self) -> Option<String> {
        let [own, heirs] = [self, heir].map(|graph| {
            let feeds = graph.clock.iter().flat_map(|it| it.status(graph.state.now).feeds);
            BTreeSet::from_iter(feeds.map(|it| it.name))
        });
        own.difference(&heirs).next().filter(|_| self.state.layout.uses(14)).cloned()
    }

    fn is_unwritten_child_of(&self, other: &Self) -> bool {
        let parent = Parent::decode(self.bookmarks.get(PARENT));
        parent.is_some_and(|Parent(graph, mark)| graph == other.id() && other.state.holds(mark))
            && self.position.0 == 0
            && self.bookmarks.get(&writes_of(self.id())).is_empty()
    }

    /// Refuses unless this graph, which has this `name`, has no pin, and one of its `heirs` has all its writes.
    pub(super) fn require_heir<'a>(
        &self,
        name: &str,
        heirs: impl IntoIterator<Item = (&'a str, &'a Self)>,
        unlike: &[(GraphId, GraphId)],
    ) -> Result<(), Refusal> {
        let lacks: Option<Vec<_>> = heirs
            .into_iter()
            .map(|(name, heir)| Some((name, self.lacked_by(heir, unlike)?)))
            .collect();
        // Any graph may replace one that has had no write, but a copy of it must not lose what it knew.
        let forgets =
            |lacks: &[(_, Lack<'_>)]| lacks.iter().any(|it| matches!(it.1, Lack::TimeColumns));
        if let Some(lacks) = lacks.filter(|it| self.needs_heir() || forgets(it)) {
            let problem =
                match lacks.iter().find(|it| !matches!(it.1, Lack::Origin) || lacks.len() == 1) {
                    Some((heir, lack)) => lack.explain(name, heir),
                    None => format!("no other graph in service is a whole copy of {name:?}"),
                };
            return invalid(format!(
                "nothing was changed, since writes would be lost: {problem}. To do without the proof, add \
                 --force"
            ));
        }
        match self.state.layout.pins.keys().find(|pin| !pin.starts_with(EXPORT_PIN_PREFIX)) {
            Some(pin) => invalid(format!(
                "nothing was changed, since {name:?} has the pin {pin:?}, which no other graph can take \
                 over: unpin it, or add --force"
            )),
            None => Ok(()),
        }
    }
}

impl Lack<'_> {
    fn explain(&self, name: &str, heir: &str) -> String {
        let unproved = |which: &str, remedy| {
            format!(
                "{name:?} has writes {which}, and nothing proves that {heir:?} has them all. {remedy}"
            )
        };
        match *self {
            Self::Origin => format!(
                "{heir:?} is not proved to be a whole copy of {name:?}. Import an export of {name:?} with \
                 the command that it prints"
            ),
            Self::Digest(bookmark) => format!(
                "the ingest {bookmark:?} has written more records to {heir:?} than to {name:?}, but \
                 {NOT_YET_PASSED}. Run it on {heir:?} again with its whole input, or bring both as far"
            ),
            Self::Bookmark(GIVEN_TIMES) => format!(
                "records without a time got other times in {heir:?} than in {name:?}, which changes the \
                 past. Stop their writers at the same place in both graphs. If that does not do, pause them \
                 from a new export until the swap, or give each record its time"
            ),
            Self::Bookmark(REMOVAL_ORDER) => format!(
                "removals have not come between the same edges of other writers in {heir:?} as in {name:?}, so an \
                 edge that one has removed may be in the other. Pause the writer of removals from a new export until \
                 the swap, or declare the writers as feeds"
            ),
            Self::Partial => format!(
                "since the export, {name:?} or {heir:?} has had records from a `shoal ingest` of an earlier release, or \
                 from before `shoal upgrade`, whose digest leaves out known_at. Run each ingest with this release, \
                 and import a new export"
            ),
            Self::Bookmark(bookmark) if bookmark.starts_with(WRITES_PREFIX) => {
                unproved("without a bookmark", "Pause those writers, and import a new export")
            }
            Self::Bookmark(bookmark) => unproved(
                &format!("under the bookmark {bookmark:?}"),
                "Stop that writer, and give the other graph the same records",
            ),
            Self::Feed(ref feed) => format!(
                "{name:?} has the feed {feed:?}, which would be late in {heir:?}. Declare it there too"
            ),
            Self::Erasure => format!(
                "{name:?} is still erasing some nodes, which {heir:?} would keep. Wait until that has ended, and import \
                 a new export"
            ),
            Self::Late(ref feed, Lateness::Undeclared) => format!(
                "records were late in {heir:?} before {feed:?} was declared as a feed there, which changes the past. \
                 Import a new export, which has the feeds"
            ),
            Self::Late(_, Lateness::InEarlierCopy) => format!(
                "{heir:?} comes from a copy in which a feed was late, which changes the past. Import a new export of \
                 {name:?} itself, and keep all its feeds running"
            ),
            Self::Late(ref feed, Lateness::Idle) => format!(
                "the feed {feed:?} was idle in {heir:?}, so its next records were late there, which changes the \
                 past. Import a new export, and keep all its feeds running"
            ),
            Self::Ties => format!(
                "{name:?} and {heir:?} have not removed the same edges, or some partition does not answer: see `shoal \
                 status`. A removal takes another feed's edge of its own time only if that edge comes first. Give removals a \
                 later known_at than their edges, or pause their writer from a new export until the swap"
            ),
            Self::Table => format!(
                "{heir:?} lacks a type of node or a relation of {name:?}. Export and import with this release"
            ),
            Self::TimeColumns => format!(
                "{heir:?} does not know the columns of times of {name:?}, or their zone, so an ingest could \
                 take rows as undated. Export and import with this release"
            ),
            Self::Clock => format!(
                "the clock of {heir:?} is earlier than that of {name:?}. Let its feeds catch up, or move it \
                 with `shoal clock --move-to`"
            ),
        }
    }
}

impl Commit {
    /// Whether its own bookmark does not show that a graph has this write. One that deletes its bookmark
    /// takes away what showed that of all the earlier ones.
    pub(super) fn leaves_no_trace(&self) -> bool {
        match self.bookmark.as_ref().filter(|it| it.from != it.to) {
            Some(moved) => moved.to.is_empty() && !moved.name.starts_with(FILES_PREFIX),
            None => self.partitions.iter().next().is_some(),
        }
    }
}
