//! A graph with every option, kept in the plainest way that its documents allow.
//!
//! It knows nothing of partitions, handles or files. It forgets nothing but idle nodes, and works
//! out what the window hides when it is asked.

use std::collections::{BTreeMap, BTreeSet};

use shoal_protocol::proto::WriteRequest;
use shoal_types::{Repeats, Schema, Time};

/// No edge or row that has a time is earlier than this.
const DAWN: Time = -20;

#[derive(Clone)]
pub struct Graph {
    pub schema: Schema,
    /// It is `Time::MIN` until something has had a time.
    pub clock: Time,
    pub nodes: BTreeMap<i64, Node>,
    pub bookmark: Vec<u8>,
    /// How many rows of the last write were superseded.
    pub superseded: u64,
    /// The latest time that has been written, or that the clock has reached.
    pub latest: Time,
    /// The time that each feed has reached. None is ever idle.
    pub feeds: BTreeMap<String, Time>,
    /// The ids that have ever been dropped as idle.
    pub dropped: BTreeSet<i64>,
}

#[derive(Clone)]
pub struct Node {
    /// Every version of its row, oldest first.
    pub rows: Vec<(Time, Vec<u8>)>,
    pub list: Vec<Entry>,
    /// The time of its latest row or edge.
    pub active: Time,
    /// The time of its last imported row, if it was imported.
    imported: Option<Time>,
    /// What each write of its present life has said of it, in order of commit.
    visits: Vec<Visit>,
}

/// One write's records of a node. It does not depend on which feed was faster.
#[derive(Clone)]
struct Visit {
    /// The times of the first and of the last.
    first: Time,
    last: Time,
    /// Its rows if no write has named the node for an earlier time, and if one has.
    creating: Vec<Row>,
    otherwise: Vec<Row>,
}

#[derive(Clone)]
struct Row {
    time: Time,
    given: Option<Time>,
    bytes: Vec<u8>,
}

impl Node {
    fn new() -> Self {
        Self {
            rows: Vec::new(),
            list: Vec::new(),
            active: Time::MIN,
            imported: None,
            visits: Vec::new(),
        }
    }

    /// Its rows in order of commit. The write with its earliest record creates it.
    fn written(&self) -> impl Iterator<Item = &Row> {
        let creator = (0..self.visits.len()).min_by_key(|&at| self.visits[at].first);
        let visits = self.visits.iter().enumerate();
        visits.flat_map(
            move |(at, it)| if Some(at) == creator { &it.creating } else { &it.otherwise },
        )
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub neighbor: i64,
    pub time: Option<Time>,
    pub known_at: Option<Time>,
    pub attrs: Vec<u8>,
    pub e_id: Option<i64>,
}

/// All that reads can tell of one node.
#[derive(Debug, PartialEq)]
pub struct Visible {
    pub row: Vec<u8>,
    pub list: Vec<Entry>,
    /// Its row as of each of [`Graph::readable_times`].
    pub as_of: Vec<Vec<u8>>,
    /// When it was created, or the horizon if that is later.
    pub created: Time,
    /// The versions of its row that an export holds.
    pub versions: Vec<(Time, Vec<u8>)>,
}

impl Graph {
    pub fn empty(schema: Schema) -> Self {
        Self {
            schema,
            clock: Time::MIN,
            nodes: BTreeMap::new(),
            bookmark: Vec::new(),
            superseded: 0,
            latest: Time::MIN,
            feeds: BTreeMap::new(),
            dropped: BTreeSet::new(),
        }
    }

    pub fn horizon(&self) -> Time {
        let window = self.schema.timed.and_then(|timed| timed.window);
        window.map_or(Time::MIN, |window| self.clock.saturating_sub(window))
    }

    /// The graph after a write, or why the write must be refused.
    pub fn after(&self, write: &WriteRequest) -> Result<Self, &'static str> {
        self.check_shape(write)?;
        self.check_times(write)?;
        if self.is_in_doubt(write) {
            return Err("it must wait until the slower feeds have shown whether a node is idle");
        }
        self.check_none_goes_idle(write)?;
        let mut next = self.clone();
        next.superseded = 0;
        let edges = 0..write.src.len();
        let edge_time = |edge: usize| write.time.get(edge).map_or(Time::MIN, |&it| self.stamp(it));
        let places = Self::rows_in_order(write)?;
        for &id in BTreeSet::from_iter(write.src.iter().chain(&write.dst).chain(&write.ids)) {
            let own = Vec::from_iter(places.iter().copied().filter(|&at| write.ids[at] == id));
            let (visit, superseded) = self.visit(write, id, &own)?;
            next.superseded += superseded;
            next.add_visit(id, visit);
        }
        if self.schema.names().is_some()
            && !write.ids_have_names
            && next.nodes.len() > self.nodes.len()
        {
            return Err("a new node has no name");
        }
        let mut in_order = Vec::from_iter(edges.clone());
        in_order.sort_by_key(|&edge| edge_time(edge));
        for edge in in_order {
            let attr_bytes = self.schema.attr_bytes();
            let entry = Entry {
                neighbor: write.src[edge],
                time: write.time.get(edge).copied(),
                known_at: self.schema.timed.map(|_| edge_time(edge)),
                attrs: write.edge_attr[edge * attr_bytes..][..attr_bytes].to_vec(),
                e_id: write.e_id.get(edge).copied(),
            };
            next.add_edge(write.dst[edge], entry);
        }
        if let Some(bookmark) = write.bookmark.as_ref().filter(|it| it.name == "input") {
            if bookmark.from != self.bookmark {
                return Err("the bookmark is elsewhere");
            }
            next.bookmark = bookmark.to.to_vec();
        }
        let latest = write.time.iter().chain(&write.row_time).copied().fold(Time::MIN, Time::max);
        next.latest = self.latest.max(latest);
        if let Some(reached) = write.bookmark.as_ref().and_then(|it| next.feeds.get_mut(&it.name)) {
            *reached = latest.max(*reached);
        }
        next.move_clock(next.feeds.values().copied().min().unwrap_or(latest));
        Ok(next)
    }

    /// What a write says of a node whose rows are at these `places`, and how many of those are superseded.
    fn visit(
        &self,
        write: &WriteRequest,
        id: i64,
        places: &[usize],
    ) -> Result<(Visit, u64), &'static str> {
        let (node, width) = (self.nodes.get(&id), self.schema.row_bytes());
        let edge_time = |edge: usize| write.time.get(edge).map_or(Time::MIN, |&it| self.stamp(it));
        let edges = Vec::from_iter(
            (0..write.src.len()).filter(|&it| [write.src[it], write.dst[it]].contains(&id)),
        );
        let edge_times = || edges.iter().copied().map(edge_time);
        let edges_before =
            |at: usize| write.sequence.as_ref().map(|it| it.edges_before[at] as usize);
        let edge_is_first = places
            .first()
            .is_none_or(|&at| edges.first().is_some_and(|&it| Some(it) < edges_before(at)));
        if node.is_none() && edge_is_first && !write.create_missing {
            return Err("an end of an edge does not exist");
        }

        // A row without a time holds from its write's last edge, or else from the latest time so far.
        let undated = |at: usize| match edges_before(at) {
            Some(count) => (0..count).map(edge_time).fold(self.latest, Time::max),
            None => (0..write.src.len()).map(edge_time).max().unwrap_or(self.latest),
        };
        let mut otherwise = Vec::from_iter(places.iter().map(|&at| {
            let given = write.row_time.get(at).copied();
            let time = given.map_or_else(|| undated(at), |it| self.stamp(it));
            Row {
                time,
                given: given.or(Some(time)),
                bytes: write.x[at * width..][..width].to_vec(),
            }
        }));
        // Every record is activity, even a row that is left out.
        let times = Vec::from_iter(edge_times().chain(otherwise.iter().map(|it| it.time)));
        let (first, last) = (*times.iter().min().unwrap(), *times.iter().max().unwrap());
        let mut creating = otherwise.clone();
        if let Some(row) = otherwise.first().filter(|it| !edge_is_first && first < it.time) {
            if write.row_time.is_empty() {
                // A new node also begins with that row.
                creating.insert(0, Row { time: first, given: Some(first), ..row.clone() });
            } else if node.is_none() && self.feeds.is_empty() {
                return Err("an edge is earlier than the first row of its end");
            }
        }
        let has_first = !edge_is_first && creating[0].time == first;
        if write.keep_rows {
            otherwise.clear();
            // Each record of a sequence finds the nodes that the records before it have created.
            if write.sequence.is_some() || node.is_some() {
                creating.truncate(has_first.into());
            }
        }
        if !has_first {
            creating.insert(0, Row { time: first, given: None, bytes: vec![0; width] });
        }

        let imported = node.and_then(|it| it.imported).unwrap_or(Time::MIN);
        let is_superseded = |row: &mut Row| {
            let earlier = node.into_iter().flat_map(Node::written).filter(|it| it.time <= row.time);
            row.given.unwrap_or(row.time)
                < earlier.filter_map(|it| it.given).fold(imported, Time::max)
        };
        let superseded = otherwise.extract_if(.., is_superseded).count() as u64;
        Ok((Visit { first, last, creating, otherwise }, superseded))
    }

    /// The time that the write's own feed has reached, or the clock if that is later.
    fn reached(&self, write: &WriteRequest) -> Option<Time> {
        let feed = write.bookmark.as_ref().and_then(|it| self.feeds.get(&it.name));
        feed.map(|&it| self.stamp(it)).or(self.feeds.is_empty().then_some(self.clock))
    }

    fn is_idle(&self, active: Time, by: Time) -> bool {
        let window = self.schema.timed.filter(|it| it.drop_idle).and_then(|it| it.window);
        window.is_some_and(|window| active < by.saturating_sub(window))
    }

    /// Whether a write names a node that is alive by the clock, and idle by the time that its own feed has reached.
    /// A slower feed may yet create a node that is missing, as early as the clock.
    pub fn is_in_doubt(&self, write: &WriteRequest) -> bool {
        let active = |id| self.nodes.get(id).map_or(self.clock, |node| node.active);
        let mut ids = write.src.iter().chain(&write.dst).chain(&write.ids);
        self.reached(write).is_some_and(|reached| ids.any(|id| self.is_idle(active(id), reached)))
    }

    /// The records of a sequence on a graph that drops idle nodes, in order. Each is a time and its nodes.
    fn records(&self, write: &WriteRequest) -> Vec<(Time, [i64; 2])> {
        let Some(sequence) = write.sequence.as_ref().filter(|_| self.schema.drops_idle()) else {
            return Vec::new();
        };
        let ends = write.src.iter().zip(&write.dst);
        let edges = write.time.iter().zip(ends).map(|(&time, (&src, &dst))| (time, [src, dst]));
        let mut records = Vec::from_iter(edges);
        for (at, (&id, &before)) in write.ids.iter().zip(&sequence.edges_before).enumerate().rev() {
            let before = records.len().min(before as usize);
            let so_far = records[..before].last().map_or(self.clock, |it| it.0);
            records.insert(before, (write.row_time.get(at).copied().unwrap_or(so_far), [id, id]));
        }
        records
    }

    /// One write cannot drop a node and create it anew, as the records of a sequence would one by one.
    fn check_none_goes_idle(&self, write: &WriteRequest) -> Result<(), &'static str> {
        let Some(mut reached) = self.reached(write) else { return Ok(()) };
        let mut active = BTreeMap::from_iter(self.nodes.iter().map(|(&id, it)| (id, it.active)));
        for (time, ids) in self.records(write) {
            for id in ids {
                let active = active.entry(id).or_insert(Time::MAX);
                if self.is_idle(*active, reached) {
                    return Err("a node goes idle part way through the sequence");
                }
                let is_new = *active == Time::MAX;
                *active = if is_new { self.stamp(time) } else { self.stamp(time).max(*active) };
            }
            reached = reached.max(time);
        }
        Ok(())
    }

    /// Whether a sequence reaches so far that a node of it may go idle, for all that a gateway can know.
    /// A node that is missing may be created by another write, as early as the clock.
    pub fn may_split(&self, write: &WriteRequest) -> bool {
        let records = self.records(write);
        let [(first, _), ..] = records[..] else { return false };
        let [.., (before_last, _), _] = records[..] else { return false };
        let active = |id| self.nodes.get(&id).map_or(self.clock, |node| node.active);
        let earliest = records.iter().flat_map(|it| it.1).map(active).fold(first, Time::min);
        self.is_idle(earliest, before_last)
    }

    /// The places of a write's rows, in the order in which they take effect.
    fn rows_in_order(write: &WriteRequest) -> Result<Vec<usize>, &'static str> {
        let mut places = Vec::from_iter(0..write.ids.len());
        if write.sequence.is_none() {
            let key = |at: &usize| (write.row_time.get(*at), write.ids[*at]);
            places.sort_by_key(key);
            if places.windows(2).any(|pair| key(&pair[0]) == key(&pair[1])) {
                return Err("a node has two rows with the same time");
            }
        }
        Ok(places)
    }

    /// Adds an imported row.
    pub fn add_row(&mut self, id: i64, time: Time, bytes: Vec<u8>) {
        let creating = vec![Row { time, given: Some(time), bytes }];
        let (first, otherwise) = (Time::MIN, creating.clone());
        self.add_visit(id, Visit { first, last: time, creating, otherwise });
        self.nodes.get_mut(&id).unwrap().imported = Some(time);
    }

    fn add_visit(&mut self, id: i64, visit: Visit) {
        let node = self.nodes.entry(id).or_insert_with(Node::new);
        node.active = node.active.max(visit.last);
        node.visits.push(visit);
        node.rows = node.written().map(|it| (it.time, it.bytes.clone())).collect();
        node.rows.sort_by_key(|it| it.0);
    }

    /// Adds an edge from the entry's neighbor to `dst`.
    pub fn add_edge(&mut self, dst: i64, entry: Entry) {
        let src = entry.neighbor;
        for (end, neighbor, is_listed) in
            [(dst, src, true), (src, dst, !self.schema.directed() && src != dst)]
        {
            let node = self.nodes.get_mut(&end).unwrap();
            node.active = node.active.max(entry.known_at.unwrap_or(Time::MIN));
            let is_repeat = node.list.iter().any(|it| it.neighbor == neighbor);
            if is_listed && !(is_repeat && self.schema.repeats() == Repeats::Merge) {
                node.list.push(Entry { neighbor, ..entry.clone() });
                node.list.sort_by_key(|entry| entry.known_at);
            }
        }
    }

    pub fn move_clock(&mut self, to: Time) {
        (self.clock, self.latest) = (self.clock.max(to), self.latest.max(to));
        let is_idle = |id: &i64| self.is_idle(self.nodes[id].active, self.clock);
        for id in Vec::from_iter(self.nodes.keys().copied().filter(is_idle)) {
            self.nodes.remove(&id);
            self.dropped.insert(id);
        }
    }

    /// The times as of which rows may be read, up to where every node has its newest.
    pub fn readable_times(&self) -> Vec<Time> {
        let Some(timed) = self.schema.timed else { return Vec::new() };
        Vec::from_iter(self.horizon().max(DAWN)..=self.latest.max(0) + timed.row_step)
    }

    pub fn visible(&self) -> BTreeMap<i64, Visible> {
        let (horizon, times) = (self.horizon(), self.readable_times());
        let step = self.schema.timed.map_or(1, |timed| timed.row_step);
        let visible = |Node { rows, list, .. }: &Node| {
            let version_at = |time: &Time| {
                rows.iter().rposition(|row| row.0 <= time - time.rem_euclid(step)).unwrap_or(0)
            };
            let read = Vec::from_iter(times.iter().map(version_at));
            // An end of a labelled edge that was created at the label's time has its first row.
            let keeps_first = self.schema.timed.is_some() && rows[0].0 >= horizon;
            let is_exported =
                |at: &usize| read.contains(at) || (*at == 0 && keeps_first) || at + 1 == rows.len();
            let is_in_window = |entry: &&Entry| entry.known_at.is_none_or(|time| time >= horizon);
            Visible {
                row: rows.last().unwrap().1.clone(),
                list: list.iter().filter(is_in_window).cloned().collect(),
                as_of: read.iter().map(|&at| rows[at].1.clone()).collect(),
                created: rows[0].0.max(horizon),
                versions: (0..rows.len()).filter(is_exported).map(|at| rows[at].clone()).collect(),
            }
        };
        self.nodes.iter().map(|(&id, node)| (id, visible(node))).collect()
    }

    /// The time that something gets if it is written now with this one.
    fn stamp(&self, time: Time) -> Time {
        time.max(self.clock)
    }

    fn check_shape(&self, write: &WriteRequest) -> Result<(), &'static str> {
        let (schema, edges, rows) = (&self.schema, write.src.len(), write.ids.len());
        let count_if = |has_column: bool, count: usize| if has_column { count } else { 0 };
        let fits = write.dst.len() == edges
            && write.x.len() == rows * schema.row_bytes()
            && write.time.len() == count_if(schema.timed.is_some(), edges)
            && write.e_id.len() == count_if(schema.edge_ids(), edges)
            && write.edge_attr.len() == edges * schema.attr_bytes()
            && [0, count_if(schema.timed.is_some(), rows)].contains(&write.row_time.len())
            && [0, rows].contains(&write.near.len())
            && [&write.src_near, &write.dst_near].iter().all(|it| [0, edges].contains(&it.len()))
            && [&write.src, &write.dst, &write.ids].into_iter().flatten().all(|&id| id >= 0);
        if fits { Ok(()) } else { Err("its columns do not fit the graph") }
    }

    fn check_times(&self, write: &WriteRequest) -> Result<(), &'static str> {
        let Some(timed) = self.schema.timed else { return Ok(()) };
        if !self.feeds.is_empty() && write.row_time.len() < write.ids.len() {
            return Err("a graph with feeds takes no row without a time");
        }
        let is_undated = write.time.is_empty() && write.row_time.is_empty();
        if timed.drop_idle && self.latest == Time::MIN && is_undated && !write.ids.is_empty() {
            return Err("a row would be idle as soon as the graph has a time");
        }
        if let Some(sequence) = &write.sequence {
            let mut times = write.time.clone();
            for (&before, &time) in sequence.edges_before.iter().zip(&write.row_time).rev() {
                times.insert(before as usize, time);
            }
            if !times.is_sorted() {
                return Err("the records of a sequence are out of order");
            }
        }
        // A feed that is behind the clock is late only by the time that it had reached.
        let reached = write.bookmark.as_ref().and_then(|it| self.feeds.get(&it.name));
        let expected =
            reached.filter(|&&it| it > Time::MIN).map_or(self.clock, |&it| it.min(self.clock));
        for &time in write.time.iter().chain(&write.row_time) {
            if time == Time::MIN || time == Time::MAX {
                return Err("a time is not valid");
            }
            if self.latest > Time::MIN
                && (timed.max_late.is_some_and(|limit| expected.saturating_sub(time) > limit)
                    || timed.max_jump.is_some_and(|limit| time - self.latest > limit))
            {
                return Err("a time is too far from the clock");
            }
        }
        Ok(())
    }
}
