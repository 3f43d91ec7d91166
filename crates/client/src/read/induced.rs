//! Finds every edge of a relation among the nodes of a batch.
//!
//! No server knows the whole batch, so the client reads its nodes' whole lists, some thousands at a time, and keeps
//! the entries that lead into the batch.

use foldhash::HashMap;
use shoal_protocol::Error;
use shoal_protocol::reads::Work;
use shoal_types::{Fanout, Handle};

use super::draws::{self, Draws};
use super::edges::Edges;
use super::pieces::Pieces;
use super::plan::Sampled;
use super::session::{Session, Stop};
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
    all: &mut Edges,
) -> Result<(), Stop> {
    if relation.is_left_out {
        return Ok(());
    }
    all.clear();
    let labels = HashMap::from_iter(sources.iter().copied().zip(0_u32..));
    let (mut pieces, mut page) = (Pieces::default(), Draws::default());
    let (mut left, mut most) = (if sources.is_empty() { &[] } else { targets }, LISTS_AT_A_TIME);
    while !left.is_empty() {
        let (nodes, work) =
            (&left[..most.min(left.len())], Work::Draw { seed: 0, fanout: Fanout::ALL });
        pieces.clear(session.schema.partitions);
        let dealt = pieces.add((0..).zip(nodes.iter().copied()), &session.deadline)?;
        let sections = &[session.section(relation.table(), work, dealt)?];
        page.clear();
        page.extend_to(nodes.len());
        let task = Task { sections, ..Task::new(work, &pieces.nodes) };
        match draws::fetch(session, (task, &pieces.places), 0, &mut [&mut page]) {
            Err(Stop::Failed(error)) if error == Error::too_large() && nodes.len() > 1 => {
                most = nodes.len().div_ceil(8);
                continue;
            }
            outcome => outcome?,
        }
        for list in &page.lists {
            session.deadline.check()?;
            let inner = |edge: usize| Some((edge, *labels.get(&page.neighbors[edge])?));
            all.push(&page, list.edges().filter_map(inner), &relation.schema);
        }
        if earlier + all.draws.edges() > session.focus.most_edges(&relation.schema) {
            return Err(Error::too_large().into());
        }
        (left, most) = (&left[nodes.len()..], LISTS_AT_A_TIME.min(2 * most));
    }
    Ok(())
}
