//! Samples a relation that has no times, in a batch that is as of a time.
//!
//! Such an edge is in a read if it was known by then, and both its ends exist. The servers see to the first. A list does not know when its neighbors were created,
//! so the client asks, and leaves out those that are too new. If too few are left, it draws again with a wider
//! fanout, and keeps a random choice of those that exist. Either way, every set of existing neighbors is equally
//! likely. A wider draw by weight begins with the picks of a narrower one, so it keeps the first that exist. `docs/draw.md` states the rule.

use foldhash::HashMap;
use shoal_protocol::Error;
use shoal_protocol::columns::Table;
use shoal_protocol::reads::Work;
use shoal_types::{Fanout, Handle, TableId, Time, mix};

use super::draws::{self, Draws};
use super::fetch::Fetcher;
use super::pieces::Pieces;
use super::plan::Sampled;
use super::session::{Session, Stop};
use super::steps::degrees;
use super::task::Task;
use super::times::creation;

/// Each further draw has this many times the fanout of the last.
const WIDENING: u32 = 8;
/// About the most entries that are drawn at a time. Most of them may be left out, so they are not the batch's.
const SLICE_ENTRIES: u64 = 1 << 21;

/// A node whose neighbors are wanted, with the random seed for its draw and the time of its subgraph.
pub type Asker = (Handle, u64, Time);

/// When the nodes of one type were created, as far as that has been asked.
struct Creations(TableId, HashMap<Handle, Time>);

impl Creations {
    fn learn(
        &mut self,
        session: &mut Session,
        nodes: impl Iterator<Item = Handle>,
    ) -> Result<(), Stop> {
        let (mut new, mut pieces) = (Vec::new(), Pieces::default());
        for node in nodes.map(Handle::behind_blank) {
            self.1.entry(node).or_insert_with(|| {
                new.push(node);
                Time::MIN
            });
        }
        if !new.is_empty() {
            pieces.deal(
                session.schema.partitions,
                (0..).zip(new.iter().copied()),
                &session.deadline,
            )?;
            session.look_at(self.0)?;
            let (_, times) =
                creation(session, Task::new(Work::Created, &pieces.nodes), &pieces.places)?;
            self.1.extend(new.into_iter().zip(times));
        }
        Ok(())
    }

    fn exists(&self, node: Handle, time: Time) -> bool {
        self.1[&node.behind_blank()] <= time
    }
}

/// The draws of one relation in one hop.
struct Search<'a> {
    relation: &'a Sampled,
    fanout: Fanout,
    askers: &'a [Asker],
    neighbors: Creations,
    /// The edges that have been chosen so far, the place of the first asker's list among them, and how many more the batch may have.
    kept: &'a mut Draws,
    first: usize,
    room: usize,
}

/// Draws from the list of each of `askers`, for a batch that has `earlier` edges so far. Their places in `kept` begin with `first`.
pub fn draw(
    session: &mut Session,
    (relation, fanout): (&Sampled, Fanout),
    askers: &[Asker],
    earlier: usize,
    (kept, first): (&mut Draws, usize),
) -> Result<(), Stop> {
    let mut own = Creations(relation.schema.node_type().table, HashMap::default());
    own.learn(session, askers.iter().map(|it| it.0))?;
    // No node has neighbors before it exists.
    let mut open =
        Vec::from_iter((0..askers.len()).filter(|&at| own.exists(askers[at].0, askers[at].2)));
    // A replay of an epoch from before that rule must give the same batch as it did then.
    if open.len() < askers.len() && !session.cluster.is_dated(session.epoch) {
        open = Vec::from_iter(0..askers.len());
    }
    let mut search = Search {
        relation,
        fanout,
        askers,
        neighbors: Creations(relation.schema.relation().source, HashMap::default()),
        kept,
        first,
        room: session.focus.most_edges(&relation.schema).saturating_sub(earlier),
    };
    let (mut number, mut width) = (0, fanout);
    while !open.is_empty() {
        for slice in search.slices(session, std::mem::take(&mut open), width)? {
            open.extend(search.attempt(session, &slice, (number, width))?);
        }
        (number, width) = (number + 1, Fanout(width.0.saturating_mul(WIDENING)));
    }
    Ok(())
}

impl Search<'_> {
    /// Divides some askers so that no slice draws too much at this width.
    fn slices(
        &self,
        session: &mut Session,
        open: Vec<usize>,
        width: Fanout,
    ) -> Result<Vec<Vec<usize>>, Stop> {
        let most = SLICE_ENTRIES.min(session.focus.most_edges(&self.relation.schema) as u64);
        if open.len() as u64 * u64::from(width.0) <= most {
            return Ok(vec![open]);
        }
        let (nodes, mut pieces) = (open.iter().map(|&at| self.askers[at].0), Pieces::default());
        pieces.deal(session.schema.partitions, (0..).zip(nodes), &session.deadline)?;
        session.look_at(self.relation.table())?;
        let (mut slices, mut entries) = (Vec::<Vec<_>>::new(), 0);
        for (at, degree) in open.into_iter().zip(degrees(session, &pieces)?) {
            let more = degree.min(width.0.into());
            entries += more;
            match slices.last_mut().filter(|_| entries <= most) {
                Some(slice) => slice.push(at),
                None => {
                    slices.push(vec![at]);
                    entries = more;
                }
            }
        }
        Ok(slices)
    }

    /// Makes the attempt with this number for some askers. Returns those that need another.
    fn attempt(
        &mut self,
        session: &mut Session,
        slice: &[usize],
        (number, width): (u64, Fanout),
    ) -> Result<Vec<usize>, Stop> {
        let (askers, fanout) = (self.askers, self.fanout.0 as usize);
        let number = if self.relation.by_weight { 0 } else { number };
        let drawn = draw_once(session, (self.relation, width), (askers, slice), number)?;
        // Most of the neighbors that it has asked about may have been left out, so `room` does not bound them.
        if self.neighbors.1.len() > session.focus.most_edges(&self.relation.schema) {
            self.neighbors.1.clear();
        }
        self.neighbors.learn(session, drawn.neighbors.iter().copied())?;

        let (mut open, mut done) = (Vec::new(), Vec::new());
        for (&at, list) in slice.iter().zip(&drawn.lists) {
            let exists = |&edge: &usize| self.neighbors.exists(drawn.neighbors[edge], askers[at].2);
            match Vec::from_iter(list.edges().filter(exists)) {
                few if few.len() < fanout && list.count == width.0 => open.push(at),
                enough => done.push((at, enough)),
            }
        }
        if self.relation.by_weight {
            done.iter_mut().for_each(|it| it.1.truncate(fanout));
        }
        let in_excess = Vec::from_iter(done.iter_mut().filter(|it| it.1.len() > fanout));
        if !in_excess.is_empty() {
            session.look_at(self.relation.schema.node_type().table)?;
            let nodes = Vec::from_iter(in_excess.iter().map(|it| askers[it.0].0));
            let (ids, _) = Fetcher::default().fetch(session, &nodes, false)?;
            for ((at, edges), &id) in in_excess.into_iter().zip(ids.iter()) {
                let start = mix(!askers[*at].1.wrapping_add(number) ^ mix(id as u64));
                let mut ranked =
                    Vec::from_iter((0..).zip(&*edges).map(|(nth, &it)| (mix(start ^ nth), it)));
                ranked.sort_unstable();
                *edges = ranked.into_iter().take(fanout).map(|it| it.1).collect();
            }
        }
        for (at, edges) in done {
            self.room = self.room.checked_sub(edges.len()).ok_or_else(Error::too_large)?;
            self.kept.copy_from(self.first + at, (&drawn, edges), &self.relation.schema);
        }
        Ok(open)
    }
}

/// Makes the draw with this number for a `slice` of the askers. Their places are those in the slice.
fn draw_once(
    session: &mut Session,
    (relation, fanout): (&Sampled, Fanout),
    (askers, slice): (&[Asker], &[usize]),
    number: u64,
) -> Result<Draws, Stop> {
    let (work, mut pieces, mut drawn) =
        (Work::Draw { seed: 0, fanout }, Pieces::default(), Draws::default());
    pieces.clear(session.schema.partitions);
    let nodes = pieces.add((0..).zip(slice.iter().map(|&at| askers[at].0)), &session.deadline)?;
    let sections = &[session.section(relation.table(), work, nodes)?];
    let (mut seeds, mut times) = (Vec::new(), Vec::new());
    let mut enter = |&place: &u32| {
        let (_, seed, time) = askers[slice[place as usize]];
        if (seeds.last(), times.last()) != (Some(&seed.wrapping_add(number)), Some(&time)) {
            seeds.push(seed.wrapping_add(number));
            times.push(time);
        }
        seeds.len() as u32 - 1
    };
    let numbers = pieces.places.iter().map(|places| places.iter().map(&mut enter).collect());
    let numbers = &Vec::from_iter(numbers);
    let subgraphs = Table { seeds: Some(&seeds), times: Some(&times) };
    let task = Task {
        sections,
        numbers,
        subgraphs,
        by_weight: relation.by_weight,
        ..Task::new(work, &pieces.nodes)
    };
    drawn.extend_to(slice.len());
    draws::fetch(session, (task, &pieces.places), 0, &mut [&mut drawn])?;
    Ok(drawn)
}
