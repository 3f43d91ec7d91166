//! Samples a relation that has no times, in a batch that is as of a time.
//!
//! Such an edge is in a read if both its ends exist by then. A list does not know when its neighbors were created,
//! so the client asks, and leaves out those that are too new. If too few are left, it draws again with a wider
//! fanout, and keeps a random choice of those that exist. Either way, every set of existing neighbors is equally
//! likely. `docs/draw.md` states the rule.

use shoal_protocol::reads::Work;
use shoal_types::{Fanout, Handle, Time, mix};

use super::draws::{self, Draws};
use super::edge_values::EdgeCollector;
use super::fetch::Fetcher;
use super::pieces::Pieces;
use super::plan::Sampled;
use super::session::{Session, Stop};
use super::task::Task;
use super::times::creation;

/// Each further draw has this many times the fanout of the last.
const WIDENING: u32 = 8;

/// A node whose neighbors are wanted, with the random seed for its draw and the time of its subgraph.
pub type Asker = (Handle, u64, Time);

/// One draw for some of the askers.
#[derive(Default)]
struct Attempt {
    draws: Draws,
    values: EdgeCollector,
}

/// Draws from the list of each of `askers`, for a batch that has `earlier` edges so far.
pub fn draw(
    session: &mut Session,
    (relation, fanout): (&Sampled, Fanout),
    askers: &[Asker],
    earlier: usize,
    (draws, values): (&mut Draws, &mut EdgeCollector),
) -> Result<(), Stop> {
    // For each asker, the attempt that has its edges, and their places in what that drew from its partition.
    let mut chosen = vec![(0, Vec::new()); askers.len()];
    let (mut attempts, mut width) = (Vec::new(), fanout);
    let mut open = Vec::from_iter(0..askers.len());
    while !open.is_empty() {
        let (number, mut pieces) = (attempts.len(), Pieces::default());
        let nodes = open.iter().map(|&at| (at as u32, askers[at].0));
        pieces.deal(session.schema.partitions, nodes, &session.deadline)?;
        let seed_of = |at: usize| askers[at].1.wrapping_add(number as u64);
        let attempt = draw_once(session, (relation, width), &pieces, seed_of, earlier)?;
        let mut created = created(session, relation, &attempt.draws)?.into_iter();
        let mut in_excess = Vec::new();
        open.clear();
        for (places, drawn) in pieces.places.iter().zip(&attempt.draws.0) {
            let mut first = 0;
            for (&at, &count) in places.iter().zip(&drawn.counts) {
                let (at, edges) = (at as usize, first..first + count as usize);
                first = edges.end;
                let edges = edges.zip(created.by_ref()).filter(|it| it.1 <= askers[at].2);
                chosen[at] = (number, edges.map(|it| it.0).collect());
                let existing = chosen[at].1.len();
                open.extend((existing < fanout.0 as usize && count == width.0).then_some(at));
                in_excess.extend((existing > fanout.0 as usize).then_some(at));
            }
        }
        if !in_excess.is_empty() {
            session.look_at(relation.schema.node_type().table)?;
            let nodes = Vec::from_iter(in_excess.iter().map(|&at| askers[at].0));
            let (ids, _) = Fetcher::default().fetch(session, &nodes, false)?;
            for (&at, &id) in in_excess.iter().zip(ids.iter()) {
                let start = mix(!seed_of(at) ^ mix(id as u64));
                let mut ranked = Vec::from_iter(
                    (0..).zip(&chosen[at].1).map(|(nth, &it)| (mix(start ^ nth), it)),
                );
                ranked.sort_unstable();
                chosen[at].1 = ranked.into_iter().take(fanout.0 as usize).map(|it| it.1).collect();
            }
        }
        attempts.push(attempt);
        width = Fanout(width.0.saturating_mul(WIDENING));
    }

    draws.clear(session.schema.partitions);
    for (&(node, ..), (number, edges)) in askers.iter().zip(chosen) {
        let (partition, from) = (session.schema.owners().of(node).index(), &attempts[number]);
        draws.0[partition].counts.push(edges.len() as u32);
        for edge in edges {
            draws.0[partition].neighbors.push(from.draws.0[partition].neighbors[edge]);
            values.push_from(&from.values, &relation.schema, partition, edge);
        }
    }
    Ok(())
}

fn draw_once(
    session: &mut Session,
    (relation, fanout): (&Sampled, Fanout),
    pieces: &Pieces,
    seed_of: impl Fn(usize) -> u64,
    earlier: usize,
) -> Result<Attempt, Stop> {
    let (work, mut attempt, mut seeds) =
        (Work::Draw { seed: 0, fanout }, Attempt::default(), Vec::new());
    attempt.values.reset(&relation.schema);
    let nodes = pieces.nodes.iter().map(|piece| 0..piece.len()).collect();
    let sections = &[session.section(relation.table(), work, nodes)?];
    let seeds = Some(pieces.fill_beside(&mut seeds, seed_of, &session.deadline)?);
    let task = Task { sections, seeds, ..Task::new(work, &pieces.nodes) };
    draws::fetch(session, task, earlier, &mut [(&mut attempt.draws, &mut attempt.values)])?;
    Ok(attempt)
}

/// When each drawn neighbor was created, for one partition's lists after another.
fn created(session: &mut Session, relation: &Sampled, draws: &Draws) -> Result<Vec<Time>, Stop> {
    let (neighbors, mut pieces) = (draws.0.iter().flat_map(|it| &it.neighbors), Pieces::default());
    pieces.deal(session.schema.partitions, (0..).zip(neighbors.copied()), &session.deadline)?;
    session.look_at(relation.schema.relation().source)?;
    Ok(creation(session, Task::new(Work::Created, &pieces.nodes), &pieces.places)?.1)
}
