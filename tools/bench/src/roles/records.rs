//! The edges and rows that a writer sends in one call.

use shoal_client::{Dtype, Write};
use shoal_oracle::typed;
use shoal_workload::{Stream, Typed};

use crate::Plan;

/// One generated write, or several that a feed sends together.
pub(super) struct Records {
    key: String,
    create_missing: bool,
    /// All the records, in a graph with types.
    typed: Option<typed::Write>,
    /// Otherwise they are here.
    plain: Plain,
}

#[derive(Default)]
struct Plain {
    src: Vec<i64>,
    dst: Vec<i64>,
    time: Vec<i64>,
    edge_attr: Vec<u8>,
    ids: Vec<i64>,
    x: Vec<u8>,
    row_time: Vec<i64>,
}

impl Records {
    /// The write with this `number` in its stream, and this `place` in the schedule of all streams.
    pub fn generate(plan: &Plan, graph: &Typed, stream: &Stream, number: u64, place: u64) -> Self {
        let (made, place) = (stream.write(&graph.0, number), plan.earlier_writes() + place);
        let columns = plan.timed.map(|it| it.columns(&graph.0, stream, &made, place));
        let stored = |x| Dtype::Float32.converted(x, plan.stored_dtype());
        let create_missing = plan.timed.is_some_and(|timed| timed.drops_idle());
        if plan.typed {
            let columns = columns.as_ref().map(|it| (&it.edges, &it.row_time[..]));
            let mut write = typed::Write::generated(graph, &made, columns);
            for (_, x) in write.nodes.iter_mut().flat_map(|it| &mut it.features) {
                *x = stored(std::mem::take(x));
            }
            return Self {
                key: made.key,
                create_missing,
                typed: Some(write),
                plain: Plain::default(),
            };
        }
        let x = stored(made.rows(&graph.0));
        let shoal_workload::Write { src, dst, ids, key, .. } = made;
        let (edges, row_time) = columns.map(|it| (it.edges, it.row_time)).unwrap_or_default();
        let plain = Plain { src, dst, time: edges.time, edge_attr: edges.attr, ids, x, row_time };
        Self { key, create_missing, typed: None, plain }
    }

    /// Adds the records of the stream's next write.
    pub fn append(&mut self, next: Self) {
        if let Some((own, next)) = self.typed.as_mut().zip(next.typed) {
            own.nodes.extend(next.nodes);
            own.edges.extend(next.edges);
        }
        let (own, Plain { src, dst, time, edge_attr, ids, x, row_time }) =
            (&mut self.plain, next.plain);
        own.src.extend(src);
        own.dst.extend(dst);
        own.time.extend(time);
        own.edge_attr.extend(edge_attr);
        own.ids.extend(ids);
        own.x.extend(x);
        own.row_time.extend(row_time);
    }

    /// Hands `send` the records as the client takes them.
    pub fn with_write<T>(&self, send: impl FnOnce(&Write) -> T) -> T {
        let (key, create_missing) = (Some(&*self.key), self.create_missing);
        if let Some(typed) = &self.typed {
            return shoal_bridge::with_write(typed, key, send);
        }
        let Plain { src, dst, time, edge_attr, ids, x, row_time } = &self.plain;
        send(&Write {
            src,
            dst,
            time,
            edge_attr,
            ids,
            x,
            row_time,
            key,
            create_missing,
            ..Write::default()
        })
    }
}
