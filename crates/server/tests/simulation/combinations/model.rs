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
    /// The same rows, in order of commit.
    written: Vec<Written>,
}

#[derive(Clone)]
struct Written {
    time: Time,
    given: Option<Time>,
    row: Vec<u8>,
    /// Its time if a slower feed turns out to create its node sooner, or `None` if it is then left out.
    if_existing: Option<Time>,
}

impl Written {
    fn zeros(time: Time, width: usize) -> Self {
        Self { time, given: None, row: vec![0; width], if_existing: None }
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
        self.check_none_goes_idle(write)?;
        let (mut next, width) = (self.clone(), self.schema.row_bytes());
        next.superseded = 0;
        let edges = 0..write.src.len();
        let edge_time = |edge: usize| write.time.get(edge).map_or(Time::MIN, |&it| self.stamp(it));
        let first_edge = |id: i64| {
            let own = edges.clone().filter(|&edge| write.src[edge] == id || write.dst[edge] == id);
            own.map(edge_time).min()
        };
        let edges_before =
            |at: usize| write.sequence.as_ref().map(|it| it.edges_before[at] as usize);
        let row_time = |at: usize| match (write.row_time.get(at), edges_before(at)) {
            (Some(&given), _) => self.stamp(given),
            (None, Some(before)) => (0..before).map(edge_time).fold(self.latest, Time::max),
            (None, None) => edges.clone().map(edge_time).max().unwrap_or(self.latest),
        };

        // A write that names a node before a faster feed created it counts as creating that node.
        let mut sooner = BTreeSet::new();
        for (&id, node) in next.nodes.iter_mut().filter(|it| it.1.imported.is_none()) {
            let rows = (0..write.ids.len()).filter(|&at| write.ids[at] == id && !write.keep_rows);
            if rows.map(row_time).chain(first_edge(id)).any(|time| time < node.rows[0].0) {
                node.written.retain_mut(|it| it.if_existing.map(|time| it.time = time).is_some());
                sooner.insert(id);
            }
        }
        for at in Self::rows_in_order(write)? {
            let (id, given) = (write.ids[at], write.row_time.get(at).copied());
            let is_missing = !next.nodes.contains_key(&id);
            let follows_edge = (0..edges_before(at).unwrap_or(0))
                .any(|edge| write.src[edge] == id || write.dst[edge] == id);
            if follows_edge && is_missing && !write.create_missing {
                return Err("an end of an edge does not exist yet");
            }
            let mut time = row_time(at);
            if (sooner.remove(&id) || is_missing)
                && let Some(edge) = first_edge(id)
            {
                if edge < time && given.is_some() && is_missing && !follows_edge {
                    return Err("an edge is earlier than the first row of its end");
                } else if given.is_none()
                    && write.sequence.is_none()
                    && (is_missing || !write.keep_rows)
                {
                    time = edge;
                } else if follows_edge || edge < time {
                    next.write_row(id, Written::zeros(edge, width));
                } else if write.keep_rows && !is_missing {
                    sooner.insert(id);
                }
            }
            // Each record of a sequence finds the nodes that the records before it have created.
            let exists = match write.sequence {
                Some(_) => !is_missing || follows_edge,
                None => self.nodes.contains_key(&id),
            };
            if !(write.keep_rows && exists) {
                let if_existing = (!write.keep_rows).then(|| row_time(at));
                let row = write.x[at * width..][..width].to_vec();
                next.write_row(id, Written { time, given, row, if_existing });
            }
        }
        for &id in write.src.iter().chain(&write.dst) {
            if !(next.nodes.contains_key(&id) || write.create_missing) {
                return Err("an end of an edge does not exist");
            }
            if sooner.remove(&id) || !next.nodes.contains_key(&id) {
                next.write_row(id, Written::zeros(first_edge(id).unwrap(), width));
            }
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

    /// The records of a sequence on a graph that drops idle nodes, in order. Each is a time and its nodes.
    fn records(&self, write: &WriteRequest) -> Vec<(Time, [i64; 2])> {
        let Some(sequence) = write.sequence.as_ref().filter(|_| self.schema.drops_idle()) else {
            return Vec::new();
        };
        let ends = write.src.iter().zip(&write.dst);
        let edges = write.time.iter().zip(ends).map(|(&time, (&src, &dst))| (time, [src, dst]));
        let mut records = Vec::from_iter(edges);
        let rows = write.row_time.iter().zip(&write.ids).zip(&sequence.edges_before);
        for ((&time, &id), &before) in rows.rev() {
            records.insert(records.len().min(before as usize), (time, [id, id]));
        }
        records
    }

    /// One write cannot drop a node and create it anew, as the records of a sequence would one by one.
    fn check_none_goes_idle(&self, write: &WriteRequest) -> Result<(), &'static str> {
        let mut graph = Self::empty(self.schema.clone());
        let mut active = BTreeMap::from_iter(self.nodes.iter().map(|(&id, it)| (id, it.active)));
        graph.clock = self.clock;
        for (time, ids) in self.records(write) {
            for id in ids {
                if active.insert(id, graph.stamp(time)).is_some_and(|it| it < graph.horizon()) {
                    return Err("a node goes idle part way through the sequence");
                }
            }
            graph.move_clock(time);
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
        earliest < Self { clock: before_last, ..Self::empty(self.schema.clone()) }.horizon()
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
    pub fn add_row(&mut self, id: i64, time: Time, row: Vec<u8>) {
        self.write_row(id, Written { time, given: Some(time), row, if_existing: Some(time) });
        self.nodes.get_mut(&id).unwrap().imported = Some(time);
    }

    fn write_row(&mut self, id: i64, new: Written) {
        let empty = Node {
            rows: Vec::new(),
            list: Vec::new(),
            active: new.time,
            imported: None,
            written: Vec::new(),
        };
        let node = self.nodes.entry(id).or_insert(empty);
        let active = new.if_existing.filter(|_| !self.feeds.is_empty()).unwrap_or(new.time);
        node.active = node.active.max(active);
        let earlier = node.written.iter().filter(|it| it.time <= new.time);
        let bar = earlier.filter_map(|it| it.given).chain(node.imported).max();
        if Some(new.given.unwrap_or(new.time)) < bar {
            self.superseded += 1;
            return;
        }
        node.written.push(new);
        node.rows = node.written.iter().map(|it| (it.time, it.row.clone())).collect();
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
        if self.schema.timed.is_some_and(|timed| timed.drop_idle) {
            let horizon = self.horizon();
            self.nodes.retain(|_, node| node.active >= horizon);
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
        for &time in write.time.iter().chain(&write.row_time) {
            if time == Time::MIN || time == Time::MAX {
                return Err("a time is not valid");
            }
            if self.latest > Time::MIN
                && (timed.max_late.is_some_and(|limit| self.clock.saturating_sub(time) > limit)
                    || timed.max_jump.is_some_and(|limit| time - self.latest > limit))
            {
                return Err("a time is too far from the clock");
            }
        }
        Ok(())
    }
}
