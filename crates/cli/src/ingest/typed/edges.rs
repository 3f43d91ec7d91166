//! Turns the table of one relation into the edges that write it again.
//!
//! An edge without a time can be written only once both its ends exist, and no read sees it before that. So it is
//! known from then on at the earliest.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use shoal_client::{Schema, Time};
use shoal_import::source::{Source as _, Tables};
use shoal_types::{Relation, TableId};
use zerocopy::IntoBytes;

use super::stream::{Head, Stream, StreamWriter, given};
use crate::ingest::input::{NO_HINT, Record};
use crate::ingest::scratch::{Items, Scratch};
use crate::ingest::target::Target;

/// `creations` has what [`rows::sort`](super::rows::sort) returned for each type.
pub fn sort(
    schema: &Schema,
    relation: &Relation,
    table: &Tables,
    creations: &BTreeMap<TableId, Items>,
) -> Result<Stream> {
    let width = relation.attr_bytes();
    let mut stream = StreamWriter::new(width)?;
    if relation.is_untimed {
        let add = |scratch: &mut Scratch, end: usize, head: Head, values: &[u8]| {
            scratch.add(&[Head { key: head.nodes[end], ..head }.as_bytes(), values], false);
        };
        let scratch = || Scratch::new(size_of::<Head>() + width);
        let (mut by_src, mut by_dst) = (scratch()?, scratch()?);
        read(table, width, |head, values| add(&mut by_src, 0, head, values))?;
        delay(&by_src.finish()?, &creations[&relation.source], |head, values| {
            add(&mut by_dst, 1, head, values)
        })?;
        delay(&by_dst.finish()?, &creations[&relation.target], |head, values| {
            stream.add(head, values)
        })?;
    } else {
        read(table, width, |head, values| stream.add(head, values))?;
    }
    let target = Arc::new(Target::of_relation(schema, relation));
    stream.finish(move |Head { known_at, time, nodes: [src, dst], mark, .. }, values, each| {
        each(Record::Edge {
            src,
            dst,
            time: given(time),
            known_at: given(known_at),
            attr: values.into(),
            e_id: target.edge_ids().then_some(mark),
            near: [NO_HINT; 2],
            first_rows: Vec::new(),
            target: Some(target.clone()),
        });
    })
}

fn read(table: &Tables, width: usize, mut each: impl FnMut(Head, &[u8])) -> Result<()> {
    for chunk in 0..table.shape().edge_chunks {
        table.read_edges(chunk, &mut |run| {
            for (at, (&src, &dst)) in run.src.iter().zip(run.dst).enumerate() {
                let [known_at, time, mark] = [run.data.known(), &run.data.times, &run.data.ids]
                    .map(|it| it.get(at).copied().unwrap_or(Time::MIN));
                each(
                    Head { key: 0, known_at, time, nodes: [src, dst], mark },
                    &run.data.attrs[at * width..][..width],
                );
            }
            Ok(())
        })?;
    }
    Ok(())
}

/// Passes on `edges` that are sorted by one of their ends, each known no sooner than that end is created.
fn delay(edges: &Items, creations: &Items, mut each: impl FnMut(Head, &[u8])) -> Result<()> {
    let (mut edges, mut creations) = (edges.cursor()?, creations.cursor()?);
    while let Some((edge, values)) = Head::at(&edges) {
        while creations.integer(0).is_some_and(|node| node < edge.key) {
            creations.advance()?;
        }
        let created =
            Head::at(&creations).filter(|it| it.0.key == edge.key).map(|it| it.0.known_at);
        each(Head { known_at: edge.known_at.max(created.unwrap_or(Time::MIN)), ..edge }, values);
        edges.advance()?;
    }
    Ok(())
}
