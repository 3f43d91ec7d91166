//! Turns the tables of one type of node into the rows that write them again.
//!
//! Only the record that creates a node can give it first rows, so that record has them for all groups.
//! Each later version is a record of its own group.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use shoal_client::{Schema, Time};
use shoal_import::source::{Source as _, Tables};
use shoal_types::{Group, NodeType, RowSteps};
use zerocopy::IntoBytes;

use super::GroupTable;
use super::stream::{Head, ONLY_CREATES, Stream, StreamWriter};
use crate::ingest::scratch::{Cursor, Items, Scratch};
use crate::ingest::target::Target;

/// One node's rows in one table, oldest first.
type Versions = Vec<(Head, Vec<u8>)>;

/// Adds the streams of a type's `tables`. No node is made active after `last_activity`. Returns the head of each
/// node's creation, in order of node.
pub fn sort(
    schema: &Schema,
    own: &NodeType,
    tables: &[GroupTable],
    last_activity: Time,
    streams: &mut Vec<Stream>,
) -> Result<Items> {
    let by_node = tables.iter().map(|it| sort_by_node(&it.1)).collect::<Result<Vec<_>>>()?;
    let groups = Vec::from_iter(tables.iter().map(|it| it.0.clone()));
    let (stream, creations) = creations(schema, own, &groups, &by_node)?;
    streams.push(stream);
    for (group, rows) in
        groups.iter().zip(&by_node).filter_map(|(it, rows)| Some((it.as_ref()?, rows)))
    {
        let target = Arc::new(Target::of_groups(schema, own, vec![group.clone()]));
        let later = later_versions(&schema.row_steps(), group, rows, &creations)?;
        streams
            .push(later.finish(move |head, values, each| each(head.row(values.into(), &target)))?);
    }
    if let Some((_, table)) = tables.first().filter(|_| schema.drops_idle()) {
        let target = Arc::new(Target::of_groups(schema, own, Vec::new()));
        let mentions = activity(table, last_activity)?;
        streams.push(mentions.finish(move |head, _, each| each(head.row([].into(), &target)))?);
    }
    Ok(creations)
}

fn sort_by_node(table: &Tables) -> Result<Items> {
    let width = table.row_bytes();
    let mut rows = Scratch::new(size_of::<Head>() + width)?;
    for chunk in 0..table.shape().node_chunks {
        table.read_nodes(chunk, &mut |run| {
            for (at, &id) in run.ids.iter().enumerate() {
                let (known_at, mark) =
                    (run.time_of(at), (run.is_first.get(at) != Some(&true)).into());
                let mark = if run.only_creates(at) { ONLY_CREATES } else { mark };
                let time = known_at.min(run.row_time_of(at));
                let head = Head { key: id, known_at, time, nodes: [id; 2], mark };
                rows.add(&[head.as_bytes(), &run.x[at * width..][..width]], false);
            }
            Ok(())
        })?;
    }
    rows.finish()
}

/// Takes the rows of a node from a table that is sorted by node.
fn take_versions(rows: &mut Cursor, node: i64) -> Result<Versions> {
    let mut versions = Versions::new();
    while let Some((head, values)) = Head::at(rows).filter(|it| it.0.key == node) {
        versions.push((head, values.to_vec()));
        rows.advance()?;
    }
    versions.sort_by_key(|(head, _)| (head.known_at, head.mark));
    Ok(versions)
}

/// Of the rows from before the step in which a node is `created`, keeps only the last, as an import does.
fn begin_at(versions: &mut Versions, created: Time, steps: &RowSteps) {
    let is_early =
        |(head, _): &(Head, _)| head.known_at < created && head.known_at <= steps.floor(created);
    versions.drain(..versions.partition_point(is_early).saturating_sub(1));
}

/// The records that create the nodes, and also their heads in order of node. Before its row of each group, such an
/// item has a byte that says whether the row is written. Zeros without a `row_time` are what a new node has
/// anyway. So if the graph began empty, they are left out where they would get another group's `row_time`.
fn creations(
    schema: &Schema,
    own: &NodeType,
    groups: &[Option<Group>],
    by_node: &[Items],
) -> Result<(Stream, Items)> {
    let widths = Vec::from_iter(groups.iter().map(|it| it.as_ref().map_or(0, Group::row_bytes)));
    let mut stream = StreamWriter::new(widths.iter().map(|it| 1 + it).sum())?;
    let (mut heads, steps) = (Scratch::new(size_of::<Head>())?, schema.row_steps());
    let mut tables = by_node.iter().map(Items::cursor).collect::<Result<Vec<_>>>()?;
    while let Some(node) = tables.first().and_then(|it| it.integer(0)) {
        let mut all =
            tables.iter_mut().map(|it| take_versions(it, node)).collect::<Result<Vec<_>>>()?;
        let (first, mut row_times, mut values) = (all[0][0].0, Vec::new(), Vec::new());
        let mut mark = None;
        all.iter_mut().for_each(|versions| begin_at(versions, first.known_at, &steps));
        let firsts = || all.iter().flat_map(|it| it.first());
        let has_row_time = firsts().any(|it| it.0.time > Time::MIN);
        let writes_zeros = (schema.imported_nodes() > 0 || !has_row_time)
            && firsts().all(|it| it.0.mark != ONLY_CREATES);
        for (versions, &width) in all.iter().zip(&widths) {
            let telling = versions
                .first()
                .filter(|(head, row)| head.time > Time::MIN || row.iter().any(|&it| it != 0));
            let row = telling.or(versions.first().filter(|_| writes_zeros && width > 0));
            row_times.extend(telling.map(|it| it.0.time.min(first.known_at)));
            mark = mark.max(telling.map(|it| it.0.mark));
            values.push(row.is_some().into());
            values.extend(row.map_or_else(|| vec![0; width], |it| it.1.clone()));
        }
        let head = Head {
            mark: mark.unwrap_or(0),
            time: row_times.into_iter().min().unwrap_or(Time::MIN),
            ..first
        };
        stream.add(head, &values);
        heads.add(&[head.as_bytes()], false);
    }
    ensure!(
        tables.iter().all(|it| it.item().is_none()),
        "nothing was written: the export has rows of {} that its first table of those lacks",
        own.description()
    );
    let (schema, own, groups, mut targets) =
        (schema.clone(), own.clone(), groups.to_vec(), HashMap::new());
    let stream = stream.finish(move |head, mut values, each| {
        let (mut written, mut row) = (Vec::new(), Vec::new());
        for (at, width) in widths.iter().enumerate() {
            if let Some([1, own @ ..]) = values.split_off(..1 + width) {
                written.push(at);
                row.extend(own);
            }
        }
        let target = targets.entry(written).or_insert_with_key(|written| {
            let groups = written.iter().filter_map(|&at| groups[at].clone());
            Arc::new(Target::of_groups(&schema, &own, groups.collect()))
        });
        each(head.row(row.into(), target));
    })?;
    Ok((stream, heads.finish()?))
}

/// The rows of a group that its nodes' `creations` do not stand for. Those have one `row_time` for all groups, so a
/// node's only row is written again if it has a later one.
fn later_versions(
    steps: &RowSteps,
    group: &Group,
    rows: &Items,
    creations: &Items,
) -> Result<StreamWriter> {
    let (mut rows, mut creations) = (rows.cursor()?, creations.cursor()?);
    let mut stream = StreamWriter::new(group.row_bytes())?;
    while let Some((creation, _)) = Head::at(&creations) {
        let mut versions = take_versions(&mut rows, creation.key)?;
        begin_at(&mut versions, creation.known_at, steps);
        let lacks_row_time = matches!(versions[..], [(only, _)] if only.time > creation.time);
        for (head, values) in versions.into_iter().skip((!lacks_row_time).into()) {
            stream.add(
                Head { mark: 1, known_at: head.known_at.max(creation.known_at), ..head },
                &values,
            );
        }
        creations.advance()?;
    }
    Ok(stream)
}

/// Names each node when it was last active, since that may have left no record.
fn activity(table: &Tables, latest: Time) -> Result<StreamWriter> {
    let mut stream = StreamWriter::new(0)?;
    for chunk in 0..table.shape().node_chunks {
        table.read_nodes(chunk, &mut |run| {
            for (at, (&id, &active)) in run.ids.iter().zip(run.last_active).enumerate() {
                if run.is_first.get(at) == Some(&true) && active.min(latest) > run.time_of(at) {
                    stream.add(Head::mention(id, active.min(latest)), &[]);
                }
            }
            Ok(())
        })?;
    }
    Ok(stream)
}
