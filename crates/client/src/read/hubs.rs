//! Takes every neighbor of a hub, when no replica has the memory to send them all at once.
//!
//! A sample that has room for all of a node's neighbors is just its list, in order. So the client can read
//! that list a page at a time, which needs no more of a server's memory than any other call.

use shoal_protocol::limits::MAX_BATCH_EDGES;
use shoal_protocol::reads::{self, Work};
use shoal_protocol::version::Level;
use shoal_protocol::{Error, edge_data};
use shoal_types::{Fanout, PartitionId, Time};

use super::entries::{Entries, entries};
use super::session::{Session, Stop};
use super::task::{Chunk, Section, Sink, Task};

/// The neighbors in a page, if edges have no data. A server takes this much memory for any call.
const PAGE_ENTRIES: usize = 1 << 16;

/// The place of the attributes among the columns of edges.
const ATTRS: usize = 1;

/// Whether a task is certain to want all of a node's neighbors, however many they are.
fn takes_whole_lists(task: &Task) -> bool {
    let least = if task.by_weight { Fanout::ALL.0 } else { MAX_BATCH_EDGES as u32 };
    let is_whole = |it: &Section| matches!(it.work, Work::Draw { fanout, .. } if fanout.0 >= least);
    task.sections.iter().filter(|it| it.nodes.iter().any(|nodes| !nodes.is_empty())).all(is_whole)
}

/// Runs a round for a task. If that samples at most one node of each partition, and the servers lack the memory
/// for it, the answers that are missing are made from the nodes' lists.
pub fn run_or_page(session: &mut Session, task: &Task, sink: &mut Sink) -> Result<(), Stop> {
    let run = |session: &mut Session, sink: &mut Sink| {
        session.one_round(task, takes_whole_lists(task), sink)
    };
    // Any other draw by weight is not in the list's order.
    if task.pieces.iter().any(|piece| piece.len() > 1)
        || (task.by_weight && !takes_whole_lists(task))
    {
        return run(session, sink);
    }
    let mut is_missing = Vec::from_iter(task.pieces.iter().map(|piece| !piece.is_empty()));
    let outcome = run(session, &mut |chunk| {
        let partition = chunk.partition.index();
        sink(chunk).map(|()| is_missing[partition] = false)
    });
    if !matches!(&outcome, Err(Stop::Failed(error)) if *error == Error::no_room()) {
        return outcome;
    }
    for partition in (0..task.pieces.len() as u32).map(PartitionId) {
        let mut sections = task.sections.iter().enumerate();
        if is_missing[partition.index()]
            && let Some((section, own)) =
                sections.find(|(_, it)| !it.nodes[partition.index()].is_empty())
            && let Work::Draw { fanout, .. } = own.work
        {
            session.look_at(own.table)?;
            let Entries { neighbors, columns, .. } = whole_list(session, task, partition, fanout)?;
            let mut body = Vec::new();
            reads::put_drawn(&mut body, fanout, &[neighbors.len() as u32], &neighbors, true);
            columns.into_iter().for_each(|column| body.extend(column));
            sink(Chunk {
                partition,
                section,
                nodes: 0..1,
                work: task.work,
                is_packed: false,
                body: &body,
            })
            .expect("the body was made here");
        }
    }
    Ok(())
}

/// The entries that the task may draw for its node in a partition. It fails if they are more than `fanout`,
/// since only a server can then choose among them.
fn whole_list(
    session: &mut Session,
    task: &Task,
    partition: PartitionId,
    fanout: Fanout,
) -> Result<Entries, Stop> {
    let widths = edge_data::widths(&session.schema);
    let page = PAGE_ENTRIES.div_ceil(1 + widths.iter().sum::<usize>().div_ceil(6));
    let time = task.time_of(partition, 0);
    let range = time.filter(|_| session.schema.timed.is_some()).map(|until| {
        task.time_rules.window.map_or(Time::MIN, |window| until.saturating_sub(window))..=until
    });
    let as_of = time.filter(|_| range.is_none());
    let (node, mut all) = ((&task.pieces[partition.index()][..], as_of), Entries::default());
    let knows_removals = session.has_level(Level::REMOVALS);
    // An edge that has been removed since is still there as of an earlier time.
    let with_removed = knows_removals && range.is_some();
    let weight = session.schema.relation().weight.clone().filter(|_| task.by_weight);
    for from in (0..).step_by(page) {
        let work = Work::Lists { from, limit: page as u32, with_removed, knows_removals };
        let Entries { neighbors, columns, known_at, removed_at, .. } =
            entries(session, partition, node, work, page as u32)?;
        for (at, &neighbor) in neighbors.iter().enumerate() {
            if range.as_ref().is_none_or(|range| range.contains(&known_at[at]))
                && removed_at.get(at).is_none_or(|&it| it == Time::MAX || Some(it) > time)
                && weight
                    .as_ref()
                    .is_none_or(|it| it.of(&columns[ATTRS][at * widths[ATTRS]..]) > 0.0)
            {
                all.neighbors.push(neighbor);
                for ((kept, column), width) in all.columns.iter_mut().zip(&columns).zip(widths) {
                    kept.extend_from_slice(&column[at * width..][..width]);
                }
            }
        }
        if all.neighbors.len() > fanout.0 as usize {
            return Err(Error::no_room().into());
        }
        if all.neighbors.len() > session.focus.most_edges(&session.schema) {
            return Err(Error::too_large().into());
        }
        if neighbors.len() < page {
            break;
        }
    }
    Ok(all)
}
