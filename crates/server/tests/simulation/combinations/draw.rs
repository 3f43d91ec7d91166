//! Draws a graph's options, its import and its writes.
//!
//! Every struct is written out in full, so a new option or field does not compile until it is drawn.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use shoal_protocol::proto::{BookmarkMove, Sequence, WriteRequest};
use shoal_types::names::NameTable;
use shoal_types::{Dtype, GraphId, Repeats, Schema, Time, TimeUnit, Timed};

use super::model::{Entry, Graph};

/// There are so few ids that each is created, dropped and created again many times.
pub const IDS: i64 = 14;
pub const FEEDS: [&str; 3] = ["a", "b", "c"];

pub struct Dice(pub StdRng);

impl Dice {
    pub fn chance(&mut self, percent: u32) -> bool {
        self.0.random_ratio(percent, 100)
    }

    pub fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.0).unwrap()
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn bytes(&mut self, count: usize) -> Vec<u8> {
        (0..count).map(|_| self.0.random()).collect()
    }

    fn schema(&mut self) -> Schema {
        let window = self.pick(&[None, Some(0), Some(4), Some(6), Some(10), Some(25)]);
        let timed = Timed {
            window,
            row_step: self.pick(&[1, 1, 2, 5]),
            drop_idle: window.is_some() && self.chance(70),
            unit: self.pick(&[None, Some(TimeUnit::Millis)]),
            max_late: self.pick(&[None, None, Some(2)]),
            max_jump: self.pick(&[None, None, Some(4)]),
            first_clock: Time::MIN,
            max_future: None,
            first_time: None,
            last_time: None,
            last_edge_ahead: None,
            has_zone: false,
        };
        let timed = self.chance(80).then_some(timed);
        let (partitions, communities) = (self.pick(&[1, 2, 3, 5]), self.pick(&[1, 4]));
        let (imported_nodes, dim) = (self.pick(&[0, 3, 8, 8]), self.pick(&[0, 1, 2, 3]));
        let dtype = self.pick(&[Dtype::Float32, Dtype::Float16, Dtype::Bfloat16]);
        Schema { communities, timed, ..Schema::plain(GraphId(7), partitions, dim, dtype) }
            .with_relation(|edges| {
                edges.directed = self.chance(50);
                if timed.is_none() && self.chance(50) {
                    edges.repeats = Repeats::Merge;
                }
                edges.attributes = shoal_types::ColumnSet::unnamed(self.pick(&[0, 1, 3]));
                edges.edge_ids = self.chance(50);
            })
            .with_node_type(|nodes| {
                nodes.imported_nodes = imported_nodes;
                nodes.names = self.chance(15).then_some(NameTable {
                    digest: 1,
                    width: 8,
                    lacks_erased: false,
                });
            })
    }

    /// A graph as its import's files hold it, in which the ids count from zero. Its clock has not
    /// been set, so it still has the nodes that are idle from the start.
    pub fn import(&mut self) -> Graph {
        let mut graph = Graph::empty(self.schema());
        let (schema, nodes) = (graph.schema.clone(), graph.schema.imported_nodes() as usize);
        for id in 0..nodes as i64 {
            let is_dated = schema.timed.is_some() && self.chance(60);
            let mut time = if is_dated { self.0.random_range(-10..-5) } else { Time::MIN };
            for _ in 0..if is_dated { 1 + self.below(3) } else { 1 } {
                graph.add_row(id, time, self.bytes(schema.row_bytes()));
                time += self.below(4) as Time;
            }
        }
        for time in -5..self.below(2 * nodes + 1) as Time - 5 {
            let entry = Entry {
                neighbor: self.below(nodes) as i64,
                time: schema.timed.map(|_| time - Time::from(time % 3 == 0)),
                known_at: schema.timed.map(|_| time),
                attrs: self.bytes(schema.attr_bytes()),
                e_id: schema.edge_ids().then(|| self.0.random()),
            };
            graph.add_edge(self.below(nodes) as i64, entry);
        }
        if let Some(timed) = &mut graph.schema.timed {
            timed.first_clock = graph.nodes.values().map(|it| it.active).fold(Time::MIN, Time::max);
        }
        graph
    }

    /// A time near the graph's clock, on either side of it.
    pub fn time(&mut self, graph: &Graph) -> Time {
        let is_ahead = !graph.feeds.is_empty() && self.chance(50);
        let clock = if is_ahead { graph.latest } else { graph.clock };
        let clock = if clock == Time::MIN { 0 } else { clock };
        clock
            + if self.chance(4) { self.pick(&[-4, 7, 12]) } else { self.pick(&[-2, 0, 0, 0, 1, 2]) }
    }

    /// A write that is more often valid for `graph` than not.
    pub fn write(&mut self, graph: &Graph, key: String) -> WriteRequest {
        let (schema, is_timed) = (&graph.schema, graph.schema.timed.is_some());
        let mut ids = Vec::from_iter(0..IDS);
        ids.shuffle(&mut self.0);
        ids.truncate(self.below(4));
        let mut ends = Vec::from_iter(graph.nodes.keys().chain(&ids).copied());
        ends.extend((0..IDS).filter(|_| self.chance(4)));
        let (edges, rows) = (if ends.is_empty() { 0 } else { self.below(4) }, ids.len());
        let has_row_times = is_timed && self.chance(if graph.feeds.is_empty() { 50 } else { 95 });
        let has_hints = self.chance(30);
        let mut write = WriteRequest {
            key,
            src: (0..edges).map(|_| self.pick(&ends)).collect(),
            dst: (0..edges).map(|_| self.pick(&ends)).collect(),
            ids,
            x: self.bytes(rows * schema.row_bytes()).into(),
            bookmark: self.chance(15).then(|| BookmarkMove {
                name: "input".into(),
                from: if self.chance(85) { graph.bookmark.clone() } else { vec![1] }.into(),
                to: self.bytes(1).into(),
            }),
            time: (0..edges).filter(|_| is_timed).map(|_| self.time(graph)).collect(),
            edge_attr: self.bytes(edges * schema.attr_bytes()).into(),
            e_id: (0..edges).filter(|_| schema.edge_ids()).map(|_| self.0.random()).collect(),
            row_time: (0..rows).filter(|_| has_row_times).map(|_| self.time(graph)).collect(),
            urgent: self.chance(50),
            create_missing: self.chance(40),
            near: (0..rows).filter(|_| has_hints).map(|_| self.0.random_range(-1..IDS)).collect(),
            keep_rows: self.chance(30),
            ids_have_names: self.chance(70),
            sequence: None,
            ..WriteRequest::default()
        };
        if has_hints {
            (write.src_near, write.dst_near) =
                (write.dst.clone(), write.src.iter().map(|id| id - 1).collect());
        }
        if self.chance(4) {
            self.spoil(&mut write);
        }
        write
    }

    /// A write that is more often a feed's than not.
    pub fn write_of_feed(&mut self, graph: &Graph, key: String) -> WriteRequest {
        let draw = self.pick(&[Self::write, Self::write, Self::write_with_order]);
        let mut write = draw(self, graph, key);
        let name = self.pick(&FEEDS).into();
        if self.chance(80) {
            write.bookmark = Some(BookmarkMove { name, ..BookmarkMove::default() });
        }
        write
    }

    /// A write in which the order of the rows matters: it may repeat ids, and may be a sequence.
    pub fn write_with_order(&mut self, graph: &Graph, key: String) -> WriteRequest {
        let mut write = self.write(graph, key);
        for at in 1..write.ids.len() {
            if self.chance(40) {
                write.ids[at] = write.ids[0];
            }
        }
        let has_all_times = graph.schema.timed.is_none() || write.row_time.len() == write.ids.len();
        if self.chance(if has_all_times { 30 } else { 90 }) {
            return write;
        }
        if self.chance(90) {
            write.time.sort_unstable();
            write.row_time.sort_unstable();
        }
        let mut edges_before = Vec::from_iter((0..write.ids.len()).map(|at| {
            let Some(time) = write.row_time.get(at) else {
                return self.below(write.src.len() + 1) as u32;
            };
            let tie_is_before = self.chance(50);
            write.time.partition_point(|it| it < time || (it == time && tie_is_before)) as u32
        }));
        edges_before.sort_unstable();
        WriteRequest {
            sequence: Some(Sequence {
                edges_before,
                known_at_dates_rows: true,
                ..Sequence::default()
            }),
            ..write
        }
    }

    /// Makes a mistake in one column.
    fn spoil(&mut self, write: &mut WriteRequest) {
        let WriteRequest { src, dst, ids, time, e_id, row_time, near, .. } = write;
        let (column, invalid) = match self.below(7) {
            0 => (src, -1),
            1 => (dst, i64::MIN),
            2 => (ids, -1),
            3 => (time, Time::MIN),
            4 => (row_time, Time::MAX),
            5 => (e_id, 0),
            _ => (near, i64::MAX),
        };
        if self.chance(50) {
            column.pop();
        }
        column.push(invalid);
    }
}
