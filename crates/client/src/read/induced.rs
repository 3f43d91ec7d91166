//! Finds every edge of a relation among the nodes of a batch.
//!
//! No server knows the whole batch, so the client reads its nodes' whole lists, some thousands at a time, and keeps
//! the entries that lead into the batch.

use foldhash::HashMap;
use shoal_protocol::Error;
use shoal_protocol::reads::Work;
use shoal_types::{Fanout, Handle};

use super::draws;
use super::pieces::Pieces;
use super::plan::Sampled;
use super::session::{Session, Stop};
use super::steps::Collected;
use super::task::Task;

/// The most lists that one round reads. There are fewer while they have too many entries together.
const LISTS_AT_A_TIME: usize = 1 << 14;

/// Replaces the edges in `all` by those from the nodes `sources` to the nodes `targets`, which are by label. The
/// batch has `earlier` edges of other relations.
pub fn collect(
    session: &mut Session,
    relation: &Sampled,
    [sources, targets]: [&[Handle]; 2],
    earlier: usize,
    all: &mut Collected,
) -> Result<(), Stop> {
    if relation.is_left_out {
        return Ok(());
    }
    all.edges.clear();
    all.values.reset(&relation.schema);
    let labels = HashMap::from_iter(sources.iter().copied().zip(0_u32..));
    let (mut pieces, mut page) = (Pieces::default(), Collected::default());
    let (mut left, mut most) = (if sources.is_empty() { &[] } else { targets }, LISTS_AT_A_TIME);
    while !left.is_empty() {
        let (nodes, work) =
            (&left[..most.min(left.len())], Work::Draw { seed: 0, fanout: Fanout::ALL });
        pieces.clear(session.schema.partitions);
        let dealt = pieces.add((0..).zip(nodes.iter().copied()), &session.deadline)?;
        let sections = &[session.section(relation.table(), work, dealt)?];
        page.values.reset(&relation.schema);
        let task = Task { sections, ..Task::new(work, &pieces.nodes) };
        match draws::fetch(session, task, 0, &mut [(&mut page.draws, &mut page.values)]) {
            Err(Stop::Failed(error)) if error == Error::too_large() && nodes.len() > 1 => {
                most = nodes.len().div_ceil(8);
                continue;
            }
            outcome => outcome?,
        }
        // For each partition, how many of its lists and of its entries have been taken.
        let mut taken = vec![(0, 0); pieces.nodes.len()];
        for partition in nodes.iter().map(|&node| session.schema.owners().of(node).index()) {
            session.deadline.check()?;
            let (drawn, (list, first)) = (&page.draws.0[partition], taken[partition]);
            let (end, before) = (first + drawn.counts[list] as usize, all.edges.neighbors.len());
            for edge in first..end {
                if let Some(&label) = labels.get(&drawn.neighbors[edge]) {
                    all.edges.neighbors.push(label);
                    all.values.push_from(&page.values, &relation.schema, partition, edge);
                }
            }
            all.edges.counts.push((all.edges.neighbors.len() - before) as u32);
            taken[partition] = (list + 1, end);
        }
        if earlier + all.edges.neighbors.len() > session.focus.most_edges(&relation.schema) {
            return Err(Error::too_large().into());
        }
        (left, most) = (&left[nodes.len()..], LISTS_AT_A_TIME.min(2 * most));
    }
    Ok(())
}
