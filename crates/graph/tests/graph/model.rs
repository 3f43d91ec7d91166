//! A partition kept in the plainest way, every epoch for ever, and a replica beside it to compare.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::path::Path;

use shoal_graph::*;
use shoal_graph::{draw, mix};
use tempfile::TempDir;

/// The partition under test, of three.
pub const PARTITION: PartitionId = PartitionId(1);

pub fn schema(dim: u32, repeats: Repeats) -> Schema {
    Schema::plain(GraphId(9), 3, dim, Dtype::Float16).with_relation(|it| it.repeats = repeats)
}

/// Numbers from a seed.
pub struct Random(pub u64);

impl Random {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        (self.next() % limit as u64) as usize
    }

    /// Like `below`, but small numbers are far likelier.
    pub fn skewed(&mut self, limit: usize) -> usize {
        let limit = self.below(limit) + 1;
        let limit = self.below(limit) + 1;
        self.below(limit)
    }

    pub fn bytes(&mut self, count: usize) -> Vec<u8> {
        (0..count.div_ceil(8)).flat_map(|_| self.next().to_le_bytes()).take(count).collect()
    }

    /// An id of the partition's shard.
    pub fn id(&mut self, schema: &Schema) -> NodeId {
        let mut ids = std::iter::repeat_with(|| NodeId((self.next() >> 1) as i64));
        ids.find(|&id| schema.shard_of(id) == PARTITION).unwrap()
    }
}

/// A schema with times, ids and an odd number of attributes.
pub fn timed_schema(window: Option<i64>, drop_idle: bool) -> Schema {
    let timed = Timed { window, drop_idle, first_clock: IMPORTED_TIMES, ..Timed::default() };
    Schema { timed: Some(timed), ..schema(2, Repeats::Keep) }
        .with_relation(|it| it.attributes = ColumnSet::unnamed(3))
        .with_relation(|it| it.edge_ids = true)
}

/// The same schema with another `--row-step`.
pub fn with_step(schema: Schema, row_step: i64) -> Schema {
    Schema { timed: schema.timed.map(|timed| Timed { row_step, ..timed }), ..schema }
}

/// Imported entries have times from zero to this.
const IMPORTED_TIMES: Time = 100;

#[derive(Clone, Default)]
struct Node {
    id: NodeId,
    list: Vec<(Epoch, Handle)>,
    /// Of the entries of `list`.
    edges: EdgeData,
    members: HashSet<Handle>,
    rows: Vec<(Epoch, Vec<u8>)>,
    /// The time that each of `rows` was written with.
    row_times: Vec<Time>,
    /// When it got each row and edge.
    activity: Vec<(Epoch, Time)>,
}

#[derive(Clone)]
pub struct Model {
    pub schema: Schema,
    /// In order of appearance.
    pub handles: Vec<Handle>,
    nodes: BTreeMap<Handle, Node>,
    writings: Vec<(Handle, Epoch)>,
    clocks: Vec<(Epoch, Time)>,
    /// How far the clock stays behind the latest time, as it does with feeds.
    pub lead: Time,
}

/// Random attributes and ids for entries that became known at these times, as far as the schema has them.
fn edge_data(schema: &Schema, mut times: Vec<Time>, random: &mut Random) -> EdgeData {
    let count = times.len();
    times.sort_unstable();
    times.retain(|_| schema.timed.is_some());
    let ids = (0..count).filter(|_| schema.edge_ids()).map(|_| random.next() as i64).collect();
    let attrs = random.bytes(count * schema.attr_bytes());
    let mut edges = EdgeData { ids, attrs, ..EdgeData::default() };
    // Of some lists and parts no edge is late, of others a few, and of the rest most.
    for (at, known) in (0..).zip(times) {
        let delay = (mix(at ^ known as u64) % 16).saturating_sub([16, 14, 1][count % 3]);
        edges.push_time(known - delay as Time, known);
    }
    edges
}

impl Model {
    /// Imports nodes of these degrees into `dir`, in stripes of about this many bytes.
    pub fn import(
        dir: &Path,
        schema: Schema,
        degrees: &[usize],
        (stripe_bytes, is_sealed): (u64, bool),
        random: &mut Random,
    ) -> Self {
        let clocks = vec![(Epoch::IMPORT, schema.timed.map_or(Time::MIN, |it| it.first_clock))];
        let mut model = Self {
            schema: schema.clone(),
            handles: Vec::new(),
            nodes: BTreeMap::new(),
            writings: Vec::new(),
            clocks,
            lead: 0,
        };
        let mut activity = vec![Time::MIN; 3 * degrees.len()];
        for (row, &degree) in degrees.iter().enumerate() {
            let handle = schema.owners().handle(PARTITION, row as u64);
            let (id, bytes) = (random.id(&schema), random.bytes(schema.row_bytes()));
            let mut members = HashSet::new();
            let mut list: Vec<_> = (0..degree)
                .map(|_| (Epoch::IMPORT, Handle(random.below(2 * degree + 9) as u64)))
                .collect();
            list.retain(|entry| members.insert(entry.1) || schema.repeats() == Repeats::Keep);
            let times =
                list.iter().map(|_| random.below(IMPORTED_TIMES as usize + 1) as Time).collect();
            let edges = edge_data(&schema, times, random);
            let active = edges.known().last().copied().unwrap_or(Time::MIN);
            activity[handle.0 as usize] = active;
            let (rows, activity) = (vec![(Epoch::IMPORT, bytes)], vec![(Epoch::IMPORT, active)]);
            model.handles.push(handle);
            let row_times = vec![Time::MIN];
            model
                .nodes
                .insert(handle, Node { id, list, edges, members, rows, row_times, activity });
        }
        let mut writer =
            SegmentWriter::with_stripes_of(stripe_bytes, dir, &schema, PARTITION).unwrap();
        writer.set_activity(activity.into());
        if is_sealed {
            writer.seal_lists();
        }
        for node in model.nodes.values() {
            let list = Vec::from_iter(node.list.iter().map(|entry| entry.1));
            writer.push_list_with(&list, &node.edges).unwrap();
            writer.push_node(node.id, &node.rows[0].1).unwrap();
        }
        let shard = Vec::from_iter(model.nodes.iter().map(|(handle, node)| (node.id, *handle)));
        writer.write_directory(&shard).unwrap();
        writer.finish().unwrap().install(dir).unwrap();
        model
    }

    /// A part that creates some nodes, rewrites some rows and adds some entries, mostly to the first nodes.
    /// Its times are a little after the clock.
    pub fn part(&self, random: &mut Random, created: usize, rows: usize, entries: usize) -> Part {
        let (schema, now) = (&self.schema, Epoch(u64::MAX));
        let (mut known, dropped): (Vec<Handle>, Vec<Handle>) =
            self.handles.iter().partition(|&&node| self.exists(node, now));
        let mut ids = HashMap::<_, _>::from_iter(known.iter().map(|it| (*it, self.nodes[it].id)));
        let mut part = Part::default();
        for row in self.handles.len()..self.handles.len() + created {
            // Half of the new nodes take the id of one that was dropped, if there is one to take.
            let old = dropped.get(random.below(2 * dropped.len() + 1)).map(|it| self.nodes[it].id);
            let id = old
                .filter(|id| !ids.values().any(|it| it == id))
                .unwrap_or_else(|| random.id(schema));
            let handle = schema.owners().handle(PARTITION, row as u64);
            ids.insert(handle, id);
            known.push(handle);
            part.nodes[TableId::NODES].created.push(id);
            part.nodes[TableId::NODES].named.push((id, handle));
            part.rows[TableId::ROWS].nodes.push(handle);
        }
        if known.is_empty() {
            return part;
        }
        part.rows[TableId::ROWS].nodes.extend((0..rows).map(|_| known[random.skewed(known.len())]));
        part.rows[TableId::ROWS].rows =
            random.bytes(part.rows[TableId::ROWS].nodes.len() * schema.row_bytes());
        let mut entry = |_| {
            let neighbor = match random.below(40) {
                0..5 => known[random.below(known.len())],
                5 => Handle(Handle::MAX.0 - random.below(50) as u64),
                6..10 => Handle::imported(Handle::MAX_INDEX - random.below(50) as u32),
                _ => Handle::imported(random.skewed(3000) as u32),
            };
            (known[random.skewed(known.len())], neighbor)
        };
        part.lists[TableId::LISTS].entries = (0..entries).map(&mut entry).collect();
        let mut times = |count| {
            Vec::from_iter(
                (0..count)
                    .map(|_| self.clock(now) + random.skewed(12 + 2 * self.lead as usize) as Time),
            )
        };
        part.rows[TableId::ROWS].row_times =
            times(if schema.timed.is_some() { part.rows[TableId::ROWS].nodes.len() } else { 0 });
        part.lists[TableId::LISTS].edges = edge_data(schema, times(entries), random);
        if schema.drops_idle() {
            let nodes = part.lists[TableId::LISTS]
                .entries
                .iter()
                .map(|(list, _)| list)
                .chain(&part.rows[TableId::ROWS].nodes);
            let times = part.lists[TableId::LISTS]
                .edges
                .known()
                .iter()
                .chain(&part.rows[TableId::ROWS].row_times);
            part.nodes[TableId::NODES].active_ids =
                nodes.map(|node| ids[node]).zip(times.copied()).collect();
        }
        part
    }

    pub fn apply(&mut self, epoch: Epoch, part: &Part) {
        let width = self.schema.row_bytes();
        for &id in &part.nodes[TableId::NODES].created {
            let handle = self.schema.owners().handle(PARTITION, self.handles.len() as u64);
            self.handles.push(handle);
            self.nodes.insert(handle, Node { id, ..Node::default() });
        }
        for (at, &handle) in part.rows[TableId::ROWS].nodes.iter().enumerate() {
            let node = self.nodes.get_mut(&handle).unwrap();
            node.rows.push((epoch, part.rows[TableId::ROWS].rows[at * width..][..width].to_vec()));
            node.row_times.extend(part.rows[TableId::ROWS].row_times.get(at));
            node.activity
                .extend(part.rows[TableId::ROWS].row_times.get(at).map(|&time| (epoch, time)));
            self.writings.push((handle, epoch));
        }
        for (at, &(list, neighbor)) in part.lists[TableId::LISTS].entries.iter().enumerate() {
            let node = self.nodes.get_mut(&list).unwrap();
            if node.members.insert(neighbor) || self.schema.repeats() == Repeats::Keep {
                node.list.push((epoch, neighbor));
                node.edges.push_from(&part.lists[TableId::LISTS].edges, at, &self.schema);
                node.activity.extend(
                    part.lists[TableId::LISTS].edges.known().get(at).map(|&time| (epoch, time)),
                );
            }
        }
        let latest = part.lists[TableId::LISTS]
            .edges
            .known()
            .iter()
            .chain(&part.rows[TableId::ROWS].row_times)
            .max();
        self.move_clock(epoch, latest.map_or(Time::MIN, |latest| latest - self.lead));
    }

    /// Changes the rules for times in an epoch that has no writes.
    pub fn change_rules(&mut self, epoch: Epoch, window: Option<i64>, row_step: Option<i64>) {
        let windows = Vec::from_iter(window.map(|window| (TableId::LISTS, window)));
        let (change, clock) =
            (RuleChange { windows, row_step, may_shorten: true }, self.clock(epoch));
        let latest =
            self.nodes.values().flat_map(|node| &node.row_times).fold(clock, |a, &b| a.max(b));
        self.schema = self.schema.with_rule_change(&change, epoch, [clock, latest]).unwrap();
    }

    pub fn move_clock(&mut self, epoch: Epoch, time: Time) {
        if time > self.clock(epoch) {
            self.clocks.push((epoch, time));
        }
    }

    pub fn clock(&self, epoch: Epoch) -> Time {
        self.clocks.iter().rfind(|clock| clock.0 <= epoch).unwrap().1
    }

    pub fn exists(&self, node: Handle, epoch: Epoch) -> bool {
        let horizon = self.schema.horizon(epoch, self.clock(epoch));
        let is_active = |&(at, time): &(Epoch, Time)| at <= epoch && time >= horizon;
        self.row(node, epoch).is_some()
            && (!self.schema.drops_idle() || self.nodes[&node].activity.iter().any(is_active))
    }

    /// The places in a node's whole list of the entries that an epoch holds, with times in a range.
    fn entries(&self, node: Handle, epoch: Epoch, times: RangeInclusive<Time>) -> Vec<usize> {
        let (node, horizon) = (&self.nodes[&node], self.schema.horizon(epoch, self.clock(epoch)));
        let is_in_time = |time: &Time| *time >= horizon && times.contains(time);
        let is_held = |&at: &usize| {
            node.list[at].0 <= epoch && node.edges.known().get(at).is_none_or(is_in_time)
        };
        let mut held = Vec::from_iter((0..node.list.len()).filter(is_held));
        held.sort_by_key(|&at| node.edges.known().get(at));
        held
    }

    pub fn list(&self, node: Handle, epoch: Epoch) -> Vec<Handle> {
        let entries = self.entries(node, epoch, Time::MIN..=Time::MAX).into_iter();
        entries.map(|at| self.nodes[&node].list[at].1).collect()
    }

    fn row(&self, node: Handle, epoch: Epoch) -> Option<&[u8]> {
        self.nodes[&node].rows.iter().rfind(|row| row.0 <= epoch).map(|row| &row.1[..])
    }

    pub fn writings(&self, since: Epoch, epoch: Epoch) -> Vec<(Handle, Epoch)> {
        self.writings.iter().copied().filter(|&(_, at)| since < at && at <= epoch).collect()
    }

    /// In a graph with a window, the counts are exact only after a full compaction with no old epoch kept.
    pub fn check_stats(&self, stats: Stats) {
        let now = Epoch(u64::MAX);
        let lists = self.handles.iter().map(|&own| (own, self.list(own, now)));
        let entries =
            Vec::from_iter(lists.flat_map(|(own, list)| list.into_iter().map(move |it| own == it)));
        let (count, loops) =
            (entries.len() as u64, entries.iter().filter(|&&it| it).count() as u64);
        let nodes = self.handles.iter().filter(|&&node| self.exists(node, now)).count();
        assert_eq!((stats.nodes, stats.entries), (nodes as u64, count));
        assert_eq!((stats.existing_nodes, stats.edge_ends), (nodes as u64, count + loops));
    }

    /// Compares the counts of nodes and edges, which must be exact whatever has been compacted.
    pub fn check_count(&self, replica: &Replica) {
        replica.recount().unwrap();
        let nodes = self.handles.iter().filter(|&&node| self.exists(node, replica.applied()));
        assert_eq!(replica.stats().existing_nodes, nodes.count() as u64);
        let ends = self.handles.iter().flat_map(|&own| {
            let list = self.list(own, replica.applied()).into_iter();
            list.map(move |it| if self.schema.directed() || it == own { 2 } else { 1 })
        });
        assert_eq!(replica.stats().edge_ends, ends.sum::<u64>());
    }

    /// Reads all of a view in every way. It panics at a wrong answer, and returns the first error.
    pub fn check(&self, view: &View) -> Result<(), ReadError> {
        let epoch = view.epoch();
        let (present, absent): (Vec<Handle>, Vec<Handle>) =
            self.handles.iter().partition(|&&node| self.exists(node, epoch));
        assert_eq!(view.clock(), self.clock(epoch));

        let mut scanned = Vec::new();
        for from in (0..self.handles.len() as u64 + 7).step_by(7) {
            view.scan(from, 7, &mut scanned)?;
        }
        assert_eq!(scanned, present);

        let (ids, mut located): (Vec<_>, _) =
            (present.iter().chain(&absent).map(|it| self.nodes[it].id).collect(), vec![]);
        view.locate(&ids, &mut located).unwrap();
        let handles = HashMap::<_, _>::from_iter(ids.iter().zip(&present));
        assert_eq!(located, Vec::from_iter(ids.iter().map(|id| handles.get(id).copied().copied())));

        let mut named = Vec::new();
        view.ids(&present, &mut named)?;
        assert_eq!(named, ids[..present.len()]);
        let (mut packed, mut expected) = (vec![42], vec![42]);
        let mut rows = view.rows(&present);
        for count in [0, 1, 3, usize::MAX] {
            rows.append(count, &mut packed)?;
        }
        for (&node, id) in present.iter().zip(&ids) {
            expected.extend(id.0.to_le_bytes());
            expected.extend_from_slice(self.row(node, epoch).unwrap());
        }
        assert!(packed == expected, "epoch {epoch}");

        if self.schema.timed.is_some() {
            self.check_past_rows(view, &present, &Steps::of(&self.schema))?;
        }
        self.check_lists(view, &present)?;
        if self.schema.has_edge_data() {
            self.check_subgraphs(view, &present)?;
        }
        for &node in absent.iter().take(2).chain(absent.last()) {
            let nodes = [&present[..], &[node]].concat();
            let drawn = view.draw(&nodes, 0, Fanout(1), usize::MAX, &mut vec![], &mut vec![]);
            for result in
                [drawn, view.append_rows(&nodes, &mut vec![]), view.ids(&nodes, &mut vec![])]
            {
                match result.unwrap_err() {
                    ReadError::Unknown(at) => assert_eq!(at, present.len()),
                    error => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Reads each node's row as of some times, asks when those versions start, and lists its versions.
    fn check_past_rows(
        &self,
        view: &View,
        nodes: &[Handle],
        steps: &Steps,
    ) -> Result<(), ReadError> {
        let (epoch, horizon, mut random) = (view.epoch(), view.horizon(), Random(view.epoch().0));
        let floor = |time: Time| steps.floor(time);
        let versions_of = |node: &Handle| {
            let (node, mut last) = (&self.nodes[node], None);
            let written = node.rows.iter().zip(&node.row_times).take_while(|it| it.0.0 <= epoch);
            Vec::from_iter(written.map(|((epoch, row), &time)| {
                last = Some(last.map_or(time.min(self.clock(*epoch)), |last| time.max(last)));
                (last.unwrap(), &row[..])
            }))
        };
        let earliest = horizon.max(IMPORTED_TIMES - 9);
        let span = (view.clock() + 9 - earliest) as usize;
        let (asked, times): (Vec<_>, Vec<_>) = (nodes.iter().chain(nodes).chain(nodes))
            .map(|&node| (node, earliest + random.below(span) as Time))
            .unzip();
        let (mut rows, mut ranges) = (Vec::new(), Vec::new());
        view.rows_as_of(&asked, &times)
            .for_each(usize::MAX, |id, row| rows.push((id, row.to_vec())))?;
        view.row_ranges(&asked, &times, &mut ranges)?;
        for (at, (node, versions)) in nodes.iter().zip(nodes.iter().map(versions_of)).enumerate() {
            let as_of = |time| versions.iter().rposition(|it| it.0 <= floor(time)).unwrap_or(0);
            for at in (at..asked.len()).step_by(nodes.len()) {
                let (time, found) = (times[at], as_of(times[at]));
                let (own, row) = versions[found];
                assert_eq!(
                    rows[at],
                    (self.nodes[node].id, row.to_vec()),
                    "{node} as of {time} at {epoch}"
                );
                let start = if found == 0 { own } else { steps.ceiling(own) };
                assert_eq!(
                    *ranges[at].start(),
                    start.max(floor(horizon)),
                    "{node} as of {time} at {epoch}"
                );
                // A row of a later epoch may have ended the version, but not before this epoch's clock.
                let next = versions.get(found + 1).map_or(Time::MAX, |it| steps.ceiling(it.0));
                assert_eq!(
                    ranges[at].end().saturating_add(1).min(view.clock()),
                    next.min(view.clock()),
                    "{node} as of {time} at {epoch}"
                );
            }
            let is_shown = |&at: &usize| {
                let (time, next) = (versions[at].0, versions.get(at + 1));
                next.is_none_or(|next| {
                    let last = steps.ceiling(next.0).saturating_sub(1);
                    (next.0 > Time::MIN && last >= horizon && last >= time && as_of(last) == at)
                        || (at == 0 && time >= horizon)
                })
            };
            let shown = (0..versions.len())
                .filter(is_shown)
                .map(|at| (versions[at].0, versions[at].1.to_vec()));
            let mut listed = Vec::new();
            for wanted in [0..2, 2..usize::MAX] {
                view.some_row_versions(*node, horizon, wanted, |time, row| {
                    listed.push((time, row.to_vec()))
                })?;
            }
            assert_eq!(listed, Vec::from_iter(shown), "{node} at {epoch}");
        }
        Ok(())
    }

    fn check_lists(&self, view: &View, nodes: &[Handle]) -> Result<(), ReadError> {
        let (epoch, mut positions) = (view.epoch(), Vec::new());
        let lists: Vec<_> = nodes.iter().map(|&node| self.list(node, epoch)).collect();
        let mut degrees = Vec::new();
        view.degrees(nodes, &mut degrees)?;
        assert_eq!(degrees, Vec::from_iter(lists.iter().map(|list| list.len() as u64)), "{epoch}");
        for fanout in [Fanout::ALL, Fanout(5), Fanout(if epoch.0 % 2 == 0 { 70 } else { 300 })] {
            let (mut counts, mut neighbors) = (Vec::new(), Vec::new());
            view.draw(nodes, epoch.0, fanout, usize::MAX, &mut counts, &mut neighbors)?;
            assert_eq!(counts.len(), nodes.len());
            let mut left = &neighbors[..];
            for ((node, list), count) in nodes.iter().zip(&lists).zip(counts) {
                positions.clear();
                draw::positions(
                    epoch.0,
                    self.nodes[node].id,
                    list.len() as u64,
                    fanout,
                    &mut positions,
                );
                let expected: Vec<_> = positions.iter().map(|&at| list[at as usize]).collect();
                assert_eq!(
                    left.split_off(..count as usize).unwrap(),
                    expected,
                    "{node} at epoch {epoch}"
                );
            }
            assert!(left.is_empty());
        }
        let mut listed = Vec::new();
        view.list_all(nodes, (2, 9), usize::MAX, &mut Vec::new(), &mut listed, None)?;
        assert!(listed.iter().eq(lists.iter().flat_map(|list| list.iter().skip(2).take(9))));
        if let Some(whole) = lists.first() {
            let (mut paged, mut edges, mut expected) = <(Vec<_>, EdgeData, EdgeData)>::default();
            for from in (0..whole.len() as u64 + 1).step_by(33) {
                view.list_with(nodes[0], from, 33, &mut Vec::new(), Some(&mut edges))?;
                assert_eq!(view.list(nodes[0], from, 33, &mut paged)?, whole.len() as u64);
            }
            assert_eq!(&paged, whole);
            for entry in self.entries(nodes[0], epoch, Time::MIN..=Time::MAX) {
                expected.push_from(&self.nodes[&nodes[0]].edges, entry, &self.schema);
            }
            assert_eq!(edges, EdgeData { known_at: expected.known().to_vec(), ..expected });
        }
        Ok(())
    }

    /// Draws with a seed and a time for each node, in every way, and compares the edge data too.
    fn check_subgraphs(&self, view: &View, nodes: &[Handle]) -> Result<(), ReadError> {
        let (epoch, horizon) = (view.epoch(), view.horizon());
        let mut random = Random(epoch.0);
        for (fanout, last, window) in [
            (3, false, Some(20)),
            (4, true, Some(0)),
            (300, true, None),
            (u32::MAX, false, Some(9)),
        ] {
            let is_bounded =
                self.schema.timed.is_some() && (window.is_some() || horizon == Time::MIN);
            let earliest = horizon.max(0) + window.unwrap_or(0);
            let span = view.clock().saturating_sub(earliest).max(0) as usize + 3;
            let until = Vec::from_iter(
                nodes.iter().filter(|_| is_bounded).map(|_| earliest + random.below(span) as Time),
            );
            self.check_draws(view, nodes, (fanout, last, window), &until, &mut random)?;
        }
        Ok(())
    }

    /// Draws whole windows as of every time of a slice, and of the times just outside it.
    pub fn check_slice(&self, view: &View, slice: &std::ops::Range<Time>, window: i64) {
        let nodes = Vec::from_iter(
            self.handles.iter().copied().filter(|&it| self.exists(it, view.epoch())),
        );
        for until in (slice.start - 1..=slice.end).filter(|&it| it - window >= view.horizon()) {
            let (how, until) = ((u32::MAX, false, Some(window)), vec![until; nodes.len()]);
            self.check_draws(view, &nodes, how, &until, &mut Random(0)).unwrap();
        }
    }

    fn check_draws(
        &self,
        view: &View,
        nodes: &[Handle],
        (fanout, last, window): (u32, bool, Option<i64>),
        until: &[Time],
        random: &mut Random,
    ) -> Result<(), ReadError> {
        let epoch = view.epoch();
        let seeds = Vec::from_iter(nodes.iter().map(|_| random.next()));
        let (mut expected, mut drawn) = <((Vec<u32>, Vec<Handle>, EdgeData), (_, _, _))>::default();
        for (at, handle) in nodes.iter().enumerate() {
            let times = match until.get(at) {
                Some(&until) => window.map_or(Time::MIN, |window| until - window)..=until,
                None => Time::MIN..=Time::MAX,
            };
            let (node, entries) = (&self.nodes[handle], self.entries(*handle, epoch, times));
            let (degree, mut positions) = (entries.len() as u64, Vec::new());
            match last {
                true => positions.extend(degree.saturating_sub(fanout.into())..degree),
                false => {
                    draw::positions(seeds[at], node.id, degree, Fanout(fanout), &mut positions)
                }
            }
            expected.0.push(positions.len() as u32);
            for entry in positions.into_iter().map(|position| entries[position as usize]) {
                expected.1.push(node.list[entry].1);
                expected.2.push_from(&node.edges, entry, &self.schema);
            }
        }
        expected.2.known_at.clear();
        let subgraphs = Some(Subgraphs { seeds: &seeds, until, window, last });
        let draw = Draw { seed: 0, fanout: Fanout(fanout), limit: usize::MAX, subgraphs };
        view.draw_with(nodes, draw, &mut drawn.0, &mut drawn.1, Some(&mut drawn.2))?;
        assert_eq!(drawn, expected, "epoch {epoch}");
        Ok(())
    }
}

/// A replica and its model, written to together.
pub struct Pair {
    pub replica: Replica,
    pub model: Model,
    pub random: Random,
    pub dir: TempDir,
}

impl Pair {
    pub fn new(schema: Schema, degrees: &[usize], seed: u64) -> Self {
        Self::with_stripes_of(32 << 20, schema, degrees, seed)
    }

    pub fn with_stripes_of(
        stripe_bytes: u64,
        schema: Schema,
        degrees: &[usize],
        seed: u64,
    ) -> Self {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), Random(seed));
        let model = Model::import(dir.path(), schema, degrees, (stripe_bytes, false), &mut random);
        Self { replica: Replica::open(dir.path()).unwrap(), model, random, dir }
    }

    /// A pair that seals its lists. For some seeds the import does not, as before an upgrade.
    pub fn sealing(stripe_bytes: u64, schema: Schema, degrees: &[usize], seed: u64) -> Self {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), Random(seed));
        let model = Model::import(
            dir.path(),
            schema,
            degrees,
            (stripe_bytes, !seed.is_multiple_of(3)),
            &mut random,
        );
        let replica = Replica::open(dir.path()).unwrap();
        replica.seal_lists();
        Self { replica, model, random, dir }
    }

    /// Applies one random part as the next epoch, and returns it.
    pub fn write(&mut self, created: usize, rows: usize, entries: usize) -> Part {
        let part = self.model.part(&mut self.random, created, rows, entries);
        self.apply(&part);
        part
    }

    pub fn apply(&mut self, part: &Part) {
        let epoch = self.replica.applied().next();
        self.model.apply(epoch, part);
        self.replica.apply_at(epoch, self.model.clock(epoch), [part]).unwrap();
    }

    /// Applies an epoch that only moves the clock on.
    pub fn wait(&mut self, time: Time) {
        let epoch = self.replica.applied().next();
        self.model.move_clock(epoch, self.model.clock(epoch) + time);
        self.replica.apply_at(epoch, self.model.clock(epoch), []).unwrap();
    }

    /// Takes the steps of compaction that are due, as a server would.
    pub fn keep_up(&self) {
        if self.replica.wants_compaction() {
            self.replica.compact(&mut |_| ()).unwrap();
        }
        for step in 0.. {
            assert!(step < 1000, "steps of compaction never stop being due");
            if self.replica.due_merge(false).is_none() {
                return;
            }
            self.replica.merge(&mut |_| ()).unwrap();
        }
    }

    pub fn check(&self, epoch: Epoch) {
        self.model.check(&self.replica.view(epoch).unwrap()).unwrap();
    }

    /// Checks every epoch that has not expired.
    pub fn check_all(&self) {
        check_all(&self.model, &self.replica).unwrap();
    }
}

pub fn check_all(model: &Model, replica: &Replica) -> Result<(), ReadError> {
    replica.recount()?;
    model.check_count(replica);
    let views = (1..=replica.applied().0).filter_map(|epoch| replica.view(Epoch(epoch)).ok());
    views.into_iter().try_for_each(|view| model.check(&view))
}

/// Copies a checkpoint as a peer would.
pub fn copy(checkpoint: &Checkpoint) -> TempDir {
    let (dir, manifest) = (tempfile::tempdir().unwrap(), checkpoint.manifest().encode());
    let manifest = Manifest::decode(&manifest).unwrap();
    for file in &manifest.files {
        std::fs::copy(checkpoint.path(file), dir.path().join(&file.name)).unwrap();
    }
    manifest.install(dir.path()).unwrap();
    dir
}

/// The first time and the length of each run of steps, worked out without the product's arithmetic.
struct Steps(Vec<(Time, i64)>);

impl Steps {
    fn of(schema: &Schema) -> Self {
        let starts =
            [Time::MIN].into_iter().chain(schema.former_rules.iter().map(|it| it.step_end));
        let rules = schema.former_rules.iter().map(|it| it.timed).chain(schema.timed);
        let mut runs = Vec::from_iter(starts.zip(rules.map(|it| it.row_step)));
        runs.dedup_by_key(|run| run.1);
        Self(runs)
    }

    fn floor(&self, time: Time) -> Time {
        let &(start, step) = self.0.iter().rfind(|run| run.0 <= time).unwrap();
        time.saturating_sub(time.rem_euclid(step)).max(start)
    }

    fn ceiling(&self, time: Time) -> Time {
        let is_start = |it: &Time| match *it {
            Time::MIN => it.rem_euclid(self.0[0].1) == 0,
            it => self.floor(it) == it,
        };
        let next =
            |&(start, step): &(Time, i64)| [start, time + (step - time.rem_euclid(step)) % step];
        self.0.iter().flat_map(next).filter(|it| *it >= time && is_start(it)).min().unwrap()
    }
}
