//! Makes a read of a graph with types, and summarizes what it gets.

use shoal_client::{Call, Source, TypedBatch};
use shoal_protocol::Error;
use shoal_types::{Schema, TableId};

use crate::record::{Answer, Import, Past, Question};
use crate::typed;

/// The reader that looks at the table of a read's [lone group](typed::lone_group), and the ids to ask it for.
/// A graph without types has just that table.
pub fn focus(
    import: &Import,
    source: Source,
    question: &Question,
) -> Result<(Source, Vec<i64>), Error> {
    match typed::lone_group(question).filter(|_| import.typed) {
        Some(group) => Ok((
            source.table(table_of(import, source.client().schema(), group)?)?,
            question.seeds.iter().copied().map(typed::id_of).collect(),
        )),
        None => Ok((source, question.seeds.clone())),
    }
}

fn table_of(import: &Import, schema: &Schema, group: usize) -> Result<TableId, Error> {
    let group = &typed::rules(import, &[]).groups[group];
    let found = schema.type_named(group.node_type).and_then(|it| it.group_named(group.name));
    found.map(|it| it.table).map_err(Error::InvalidArgument)
}

pub fn sample(import: &Import, source: &Source, question: &Question) -> Result<TypedBatch, Error> {
    let request = typed::request(import, question);
    let groups = request.groups.iter().map(|&it| table_of(import, source.client().schema(), it));
    let groups = groups.chain(question.added.map(Ok)).collect::<Result<_, _>>()?;
    shoal_bridge::sample(source, &request, groups, &Call::default())
}

pub fn summary(batch: &TypedBatch, schema: &Schema, past: Option<&Past>) -> Answer {
    let digests = shoal_bridge::digests(batch, schema);
    let lateness =
        batch.edges.iter().zip(schema.relations.iter()).filter_map(|(edges, relation)| {
            let subgraphs = batch.nodes[schema.type_index(relation.source)?].batch.as_deref()?;
            let (times, past) = (edges.values.time.as_deref()?, past?);
            let by = |(&node, &time): (&i64, &i64)| {
                let seed = *subgraphs.get(node as usize)? as usize;
                Some(time - past.input_time.get(seed)? + i64::from(past.just_before))
            };
            edges.edge_index.iter().zip(times).filter_map(by).max()
        });
    Answer {
        epoch: batch.epoch,
        lag: batch.lag(),
        structure: digests.structure,
        whole: digests.whole,
        rows_from_cache: batch.stats.rows_from_cache,
        disk_reads: batch.stats.disk_reads,
        too_late_by: lateness.max().filter(|&by| by > 0),
    }
}
