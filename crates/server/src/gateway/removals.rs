//! The edges that a write removes.
//!
//! A part names only the ends of such an edge, and the replicas find its entries. An end that does not exist has no edges.
//! The commit lists it, and is refused if another write has created it by then.
//!
//! A removal that some feed has not reached, be it an idle one, also takes edges that are written later. If a slower feed may yet create the node
//! that would list those, nobody knows its partition, and so every partition is told.
//!
//! While a feed is idle the clock goes on, and a node that was alive at its removal may be dropped before that feed's edge comes.
//! So the partition that has the node's entry in the directory keeps the removal too, and if the node is created anew meanwhile, it is put there.

use std::collections::HashMap;
use std::time::Duration;

use shoal_graph::{Part, Removal};
use shoal_protocol::version::Level;
use shoal_protocol::{Error, proto};
use shoal_types::dating::Undated;
use shoal_types::{Epoch, Handle, Node, NodeId, Relation, Repeats, Schema, TableId, Time};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use super::future::check_unwritten;
use super::resolved::Resolved;
use super::runs::{check_times, forward_relation};
use super::{Gateway, Job, fading};

/// The clock of this long ago stands for the present one, which only the catalog knows.
const LATELY: Duration = Duration::from_secs(1);

/// Some of a write's removals, all of one relation.
pub(crate) struct RemovalRun {
    relation: Relation,
    reverse: Option<TableId>,
    edges: proto::Removals,
}

/// What the directory said of the ends of a write's removals.
#[derive(Default)]
pub(super) struct Ends {
    /// Those that exist and that the write cannot create, each with a time at or after which it was active.
    pub found: HashMap<Node, (Handle, Time)>,
    /// Those that do not exist, and that the write does not create.
    pub absent: Vec<Node>,
    /// Those that may be idle by the commit, and that only a removal names. Ascending.
    pub fading: Vec<Node>,
    /// The graph's clock is no earlier.
    pub clock: Time,
    /// Nor is the time that any feed has reached.
    pub floor: Time,
    /// Whether a node may be dropped while a removal of its edges is kept for an idle feed.
    pub may_outlast_nodes: bool,
}

impl RemovalRun {
    pub fn check(
        edges: proto::Removals,
        schema: &Schema,
        is_sequence: bool,
    ) -> Result<Self, String> {
        let proto::Removals {
            src_type, relation, dst_type, src, dst, e_id, time, known_at, ..
        } = &edges;
        let relation = forward_relation((src_type, relation, dst_type), schema)?.clone();
        let is_timed = schema.timed.is_some();
        let problem = if src.len() != dst.len() {
            "give each edge to remove its src and its dst"
        } else if [e_id, time, known_at].iter().any(|it| ![0, src.len()].contains(&it.len())) {
            "give e_id, time and known_at either for every edge to remove or for none"
        } else if src.iter().chain(dst).any(|&id| id < 0) {
            "an edge to remove has a negative id, which no node has"
        } else if !e_id.is_empty() && !relation.edge_ids {
            "these edges were imported without --edge-id: remove them without e_id"
        } else if !time.is_empty() && (!is_timed || relation.is_untimed) {
            "these edges have no times: remove them without time"
        } else if !known_at.is_empty() && !is_timed {
            "this graph was imported without --time, so a removal cannot have known_at"
        } else if !known_at.is_empty() && relation.repeats == Repeats::Merge {
            "these edges merge their repeats, and so do not know when each was written: remove them \
             without known_at, and while the graph has no feeds"
        } else if known_at.len() < src.len() && is_timed && is_sequence {
            "in a sequence, each removal needs a known_at"
        } else {
            check_times(time.iter().chain(known_at))?;
            let reverse = schema.reverse_of(relation.table).map(|it| it.table);
            return Ok(Self { relation, reverse, edges });
        };
        Err(problem.into())
    }

    pub fn len(&self) -> usize {
        self.edges.src.len()
    }

    /// The times that the writer gave, which are none or one for each.
    pub fn known_at(&self) -> &[Time] {
        &self.edges.known_at
    }

    /// When the edges were made, if the writer said so.
    pub fn made(&self) -> &[Time] {
        &self.edges.time
    }

    pub fn hash(&self, hasher: &mut Xxh3) {
        let proto::Removals { src, dst, e_id, time, known_at, .. } = &self.edges;
        let columns = [src, dst, e_id, time, known_at];
        hasher.update(
            format!("remove {} {:?}", self.relation.table, columns.map(Vec::len)).as_bytes(),
        );
        columns.iter().for_each(|column| hasher.update(column.as_bytes()));
    }

    /// Adds each removal to the parts of the lists that may have its entries. One without a `known_at` is `undated`.
    pub(super) fn split(
        &self,
        (schema, undated): (&Schema, Undated),
        (ends, unborn): (&Ends, &HashMap<Node, Handle>),
        parts: &mut [Part],
    ) {
        let reverse = self.reverse.or((!self.relation.directed).then_some(self.relation.table));
        let (Undated::ByEdges(date) | Undated::ByLatest(date)) = undated;
        for (at, [src, dst]) in self.ends().enumerate() {
            let [e_id, time, given] = [&self.edges.e_id, &self.edges.time, &self.edges.known_at]
                .map(|it| it.get(at).copied());
            let known_at = given.unwrap_or(date);
            let follows_latest = given.is_none() && matches!(undated, Undated::ByLatest(_));
            let lists = reverse.map(|it| (it, src, dst)).into_iter();
            for (table, own, other) in lists.chain([(self.relation.table, dst, src)]) {
                let find = |id| {
                    ends.found.get(&id).copied().or(unborn.get(&id).map(|&it| (it, Time::MIN)))
                };
                let home = find(own).map(|it| schema.owners().of(it.0).index());
                let may_go = |active| {
                    schema.drops_idle() && active <= schema.next_horizon(known_at.max(ends.clock))
                };
                let is_ahead = given > Some(ends.floor);
                let is_for_all = is_ahead && find(own).is_none_or(|it| may_go(it.1));
                let handles = find(own).zip(find(other)).map(|(own, other)| (own.0, other.0));
                let home = home.filter(|_| is_ahead || handles.is_some());
                let told =
                    if is_for_all { 0..parts.len() } else { home.map_or(0..0, |it| it..it + 1) };
                let shard =
                    (is_ahead && ends.may_outlast_nodes).then(|| schema.shard_of(own.id).index());
                for partition in told.clone().chain(shard.filter(|it| !told.contains(it))) {
                    parts[partition].lists[table].removals.push(Removal {
                        handles: handles.filter(|_| Some(partition) == home),
                        ends: (own.id, other.id),
                        e_id,
                        time,
                        given,
                        known_at,
                        follows_latest,
                    });
                }
            }
        }
    }

    pub fn ends(&self) -> impl Iterator<Item = [Node; 2]> {
        let Relation { source, target, .. } = self.relation;
        let (node, pairs) = (|table, id| Node { table, id: NodeId(id) }, self.edges.src.iter());
        pairs.zip(&self.edges.dst).map(move |(&src, &dst)| [node(source, src), node(target, dst)])
    }
}

impl Ends {
    /// About the most removals that the parts get, besides two for each that the write has.
    pub fn extra_copies(&self, runs: &[RemovalRun], schema: &Schema) -> usize {
        let is_settled = |id: &Node, known_at| {
            let stays = |it: &(_, Time)| {
                !schema.drops_idle() || it.1 > schema.next_horizon(self.clock.max(known_at))
            };
            known_at <= self.floor || self.found.get(id).is_some_and(stays)
        };
        let dated = runs.iter().flat_map(|run| run.ends().zip(run.known_at()));
        let copies = |(id, known_at)| match is_settled(&id, known_at) {
            true => usize::from(self.may_outlast_nodes && known_at > self.floor),
            false => schema.partitions as usize,
        };
        let ends = dated.flat_map(|(ends, &at)| ends.map(|id| (id, at)));
        ends.map(copies).fold(0, usize::saturating_add)
    }
}

impl Gateway {
    /// Refuses removals that name a time which no edge of the graph can have, as one in another unit is.
    pub(super) async fn check_removals(&self, job: &Job, runs: &[RemovalRun]) -> Result<(), Error> {
        let made = || runs.iter().flat_map(RemovalRun::made).copied();
        let (Some(rules), Some((earliest, latest))) =
            (job.schema.timed, made().min().zip(made().max()))
        else {
            return Ok(());
        };
        let clock = self.directory.clock().max(rules.first_clock);
        let known = job.name.times.map_or(clock, |it| it.latest.max(clock));
        let refusal = |problem| Error::InvalidArgument(format!("nothing was written: {problem}"));
        rules.check_made(earliest, known).map_err(refusal)?;
        if latest > known {
            check_unwritten(&self.replicas, &job.schema, latest, job.call.deadline).await?;
        }
        Ok(())
    }

    /// Looks up the ends of some removals at the epoch `at_least` or later, and adds them to what has been `resolved` of the
    /// write's other `ids`. Returns a time at or after which all of them were active, as a missing one counts.
    pub(super) async fn resolve_removals(
        &self,
        Job { schema, call, .. }: &Job,
        (runs, ids): (&[RemovalRun], &[Node]),
        at_least: Epoch,
        resolved: &mut Resolved,
    ) -> Result<Time, Error> {
        let all = runs.iter().flat_map(RemovalRun::ends).flatten();
        let mut all = HashMap::<_, _>::from_iter(all.zip(std::iter::repeat(None)));
        for (id, &found) in ids.iter().zip(&resolved.found) {
            all.entry(*id).and_modify(|known| *known = Some(found));
        }
        let mut others = Vec::from_iter(all.iter().filter(|it| it.1.is_none()).map(|it| *it.0));
        others.sort_unstable();
        let active = |id| resolved.fading.get(&id).map_or(resolved.active_since, |it| it.active);
        let found = all.into_iter().filter_map(|(id, known)| Some((id, (known??, active(id)))));
        let mut ends = Ends { found: found.collect(), ..Ends::default() };

        let answers = self.directory.locate(schema, &others, at_least, call.deadline).await?;
        let (state, clock) = (self.ports().state(), self.directory.clock());
        let mut fading = fading::among(schema, &state, clock, &others, &answers, true);
        let is_listing = !resolved.created.is_empty() || !resolved.fading.is_empty();
        let (mut looks, mut least) =
            (Vec::from_iter(is_listing.then_some(resolved.looked)), Time::MAX);
        for (id, answer) in others.into_iter().zip(answers) {
            least = least.min(answer.map_or_else(|it| it.clock, |it| it.active));
            ends.found.extend(answer.ok().map(|it| (id, (it.handle, it.active))));
            match answer {
                Ok(node) if fading.contains_key(&id) => looks.extend(node.exact_at),
                Ok(node) => resolved.active_since = resolved.active_since.min(node.active),
                Err(missing) => {
                    ends.absent.push(id);
                    looks.push(missing.epoch);
                }
            }
        }
        ends.clock =
            state.log.clock_since(state.now.before(LATELY)).unwrap_or(Time::MIN).max(clock);
        let has_floor = state.layout.has(Level::WHOLE_RECORDS);
        ends.floor = if has_floor { state.log.floor() } else { ends.clock };
        ends.may_outlast_nodes = has_floor && schema.drops_idle();
        ends.fading.extend(fading.keys());
        resolved.looked = looks.into_iter().min().unwrap_or(resolved.looked);
        resolved.fading.append(&mut fading);
        resolved.removed_ends = ends;
        Ok(least)
    }
}
