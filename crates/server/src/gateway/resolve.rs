//! Finds the nodes that a write names, and which of them it creates.
//!
//! The first look-up goes to whichever replicas of the directory answer, however far behind they are.
//! That is safe, because the commit tells the catalog what was seen and at which epoch, and the catalog
//! knows what has changed since. If it refuses the write, the gateway looks again, at the newest epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_WRITE_BYTES;
use shoal_types::{Epoch, Node, PartitionId, Schema, Time};
use tokio::time::Instant;

use super::fading::{self, Fading};
use super::locate::{Answer, IDS_AT_A_TIME};
use super::request::Write;
use super::resolved::Resolved;
use super::runs::zero_row;
use super::split::Split;
use super::{Gateway, INLINE_BYTES, Job};

/// A node is never moved, so its [hint](Gateway::follow_hints) is given up only if no replica has answered
/// for it in half of the write's time, and in this long.
const HINT_PATIENCE: Duration = Duration::from_secs(2);
/// Servers that the catalog's leader does not hear may still answer this one. They get only this long for a
/// hint, and an eighth of the write's time.
const SILENT_PATIENCE: Duration = Duration::from_millis(250);

const NEEDS_NAMES: &str = "this graph has string ids, so a new node needs one: create it from Python or with `shoal ingest`";

impl Gateway {
    /// Looks up the nodes of a write of `bytes`, and checks that it may create those that are missing.
    pub(super) async fn resolve(
        &self,
        job: &Job,
        write: &Write,
        bytes: usize,
    ) -> Result<Resolved, Error> {
        let is_retry = !job.losses.is_empty() || (may_wait(job) && self.held_up.has(&job.name));
        let resolving = async {
            match self.look_up(job, write, bytes, is_retry).await {
                // To a replica that is behind, nodes seem new or close to idle that are not. So look again
                // before refusing.
                Err(Error::InvalidArgument(_)) if !is_retry => {}
                outcome => return outcome,
            }
            self.look_up(job, write, bytes, true).await
        };
        let ends = || write.removals.iter().flat_map(|it| it.ends()).flatten();
        let shards =
            || write.ids().iter().copied().chain(ends()).map(|id| job.schema.shard_of(id.id));
        self.unless_hopeless(shards, resolving).await
    }

    /// With `is_retry`, the answers come from the newest epoch, and not from a replica that may be behind.
    async fn look_up(
        &self,
        job: &Job,
        write: &Write,
        bytes: usize,
        is_retry: bool,
    ) -> Result<Resolved, Error> {
        let (schema, deadline) = (&job.schema, job.call.deadline);
        let newest = || self.ports().catalog.newest_epoch(deadline);
        let (ids, at_least) = (write.ids(), if is_retry { newest().await? } else { Epoch(0) });
        let mut answers = self.directory.locate(schema, ids, at_least, deadline).await?;
        let state = self.ports().state();
        let mut absent = Vec::new();
        if answers.iter().any(Result::is_err) {
            let newcomers = self.newcomers.lock();
            for (place, (answer, &id)) in answers.iter_mut().zip(ids).enumerate() {
                if answer.is_err() {
                    match newcomers.get(id, &state).filter(|_| !is_retry) {
                        Some(newcomer) => *answer = Ok(newcomer),
                        None => absent.extend((!write.has_row(id)).then_some(place)),
                    }
                }
            }
        }
        let mut missing = Vec::new();
        if write.creates_missing {
            missing.extend(absent.drain(..).map(|place| ids[place]));
            missing.sort_unstable();
            missing.dedup();
        }
        // A replica that is behind may not know nodes that an acknowledged write has created, so look
        // again before refusing.
        if !absent.is_empty() && !is_retry {
            let newest = newest().await?;
            for places in absent.chunks(IDS_AT_A_TIME) {
                let again = Vec::from_iter(places.iter().map(|&place| ids[place]));
                let again = self.directory.locate(schema, &again, newest, deadline).await?;
                places.iter().zip(again).for_each(|(&place, answer)| answers[place] = answer);
            }
            absent.retain(|&place| answers[place].is_err());
        }
        if !absent.is_empty() {
            return Err(self.unknown(job, absent.iter().map(|&at| ids[at]).collect()).await);
        }

        let active = |answer: &Answer| answer.map_or_else(|it| it.clock, |node| node.active);
        if is_retry && may_wait(job) {
            self.refuse_if_ahead(job, answers.iter().map(active).min()).await?;
        }
        let (clock, is_quick) = (self.directory.clock(), !is_retry && bytes <= INLINE_BYTES);
        write.check_none_goes_idle(schema, clock, answers.iter().map(active))?;
        // The catalog takes a listed node to be active either as before or at the clock. A backfill may make it
        // anything between, so it lists none, and `active_since` speaks for them all.
        let listable = if write.is_backfill { &[] } else { ids };
        let fading = fading::among(schema, &state, clock, listable, &answers, is_quick);
        let zero_bytes = |nodes: &[Node]| {
            let of_type =
                |nodes: &[Node]| nodes.len().saturating_mul(zero_row(schema, nodes[0].table).1);
            nodes.chunk_by(|a, b| a.table == b.table).map(of_type).fold(0, usize::saturating_add)
        };
        let zeros = zero_bytes(&missing);
        if zeros > MAX_WRITE_BYTES - bytes {
            return Err(Error::InvalidArgument(format!(
                "with {zeros} bytes of rows for its new nodes, this write is over the limit of {MAX_WRITE_BYTES}: split it"
            )));
        }
        let renewable = renewable(schema, write, &fading, MAX_WRITE_BYTES - bytes - zeros);
        missing.extend(renewable.iter().filter(|&&id| !write.has_row(id)));
        missing.sort_unstable();
        let (mut active_since, mut first_look) = (Time::MAX, None);
        let has_erased = answers.iter().any(|it| it.is_err_and(|it| it.was_erased));
        if has_erased && write.refuses_erased {
            let erased = ids.iter().zip(&answers).filter(|it| it.1.is_err_and(|it| it.was_erased));
            return Err(Error::Erased { ids: erased.map(|it| it.0.id.0).collect() });
        }
        let with_removals =
            ids.iter().zip(&answers).filter(|it| it.1.is_err_and(|it| it.has_removals));
        let with_removals = with_removals.map(|it| *it.0).collect();
        let mut found = Vec::with_capacity(ids.len());
        for (id, answer) in ids.iter().zip(answers) {
            let is_fading = fading.contains_key(id);
            let look =
                answer.map_or_else(|it| Some(it.epoch), |node| node.exact_at.filter(|_| is_fading));
            first_look = first_look.into_iter().chain(look).min();
            let node = answer.ok().filter(|_| !is_fading || renewable.binary_search(id).is_err());
            found.push(node.map(|node| node.handle));
            active_since =
                node.filter(|_| !is_fading).map_or(active_since, |it| it.active.min(active_since));
        }
        let looked = first_look.unwrap_or(at_least);
        let created =
            write.rows().filter(|&place| found[place].is_none() && write.is_first_row(place));
        let (zero_rows, zero_bytes) = (missing.len(), zero_bytes(&missing));
        let created = Vec::from_iter(created.map(|place| ids[place]).chain(missing));
        if !created.iter().all(|node| write.may_create(schema, node.table)) {
            return Err(Error::InvalidArgument(NEEDS_NAMES.into()));
        }
        let mut near = BTreeMap::new();
        for &(place, hint) in write.hints.iter().filter(|&&(place, _)| found[place].is_none()) {
            near.entry(ids[place]).or_insert(hint);
        }
        let hints = self.follow_hints(schema, &near, deadline).await?;
        let removed_ends = Default::default();
        let mut resolved = Resolved {
            hints,
            zero_rows,
            zero_bytes,
            created,
            looked,
            active_since,
            fading,
            found,
            with_removals,
            removed_ends,
            has_erased,
        };
        if !write.removals.is_empty() {
            let removals = (&write.removals[..], ids);
            let active =
                Box::pin(self.resolve_removals(job, removals, at_least, &mut resolved)).await?;
            if is_retry && may_wait(job) {
                self.refuse_if_ahead(job, Some(active)).await?;
            }
        }
        Ok(resolved)
    }

    /// A hint names a node beside which a new node should be stored. This looks up those nodes'
    /// partitions.
    async fn follow_hints(
        &self,
        schema: &Schema,
        near: &BTreeMap<Node, Node>,
        deadline: Instant,
    ) -> Result<BTreeMap<Node, PartitionId>, Error> {
        let hints = BTreeSet::from_iter(near.values().copied());
        let mut homes = self.homes_of(schema, &hints, Epoch(0), deadline).await?;
        // A replica that is behind may not know a node that an acknowledged write has created.
        if homes.values().any(Option::is_none) {
            let newest = self.ports().catalog.newest_epoch(deadline).await?;
            let missing = homes.iter().filter_map(|(&id, home)| home.is_none().then_some(id));
            homes.extend(self.homes_of(schema, &missing.collect(), newest, deadline).await?);
        }
        Ok(near.iter().filter_map(|(&id, hint)| Some((id, (*homes.get(hint)?)?))).collect())
    }

    /// The partition of each of these nodes, or `None` if it does not exist. A write does not fail
    /// because no replica can answer for a hint, so such ids are left out.
    async fn homes_of(
        &self,
        schema: &Schema,
        ids: &BTreeSet<Node>,
        at_least: Epoch,
        deadline: Instant,
    ) -> Result<BTreeMap<Node, Option<PartitionId>>, Error> {
        let state = self.ports().state();
        let is_up =
            |server| state.layout.servers.get(server).is_some_and(|it| it.silent_since.is_none());
        let has_server = |at| state.placement(at).is_some_and(|it| it.replicas.iter().any(is_up));
        let (heard, silent): (Vec<_>, Vec<_>) =
            ids.iter().partition(|&&id| has_server(schema.shard_of(id.id)));
        let now = Instant::now();
        let left = deadline.saturating_duration_since(now);
        let give_up = deadline.min(now + HINT_PATIENCE.max(left / 2));
        if silent.is_empty() {
            return self.ask_for_homes(schema, heard, at_least, [give_up, deadline]).await;
        }
        let brief = SILENT_PATIENCE.min(left / 8);
        let (heard, silent) = tokio::join!(
            self.ask_for_homes(schema, heard, at_least, [give_up, deadline]),
            self.ask_for_homes(schema, silent, at_least, [now + brief, now + 2 * brief]),
        );
        Ok(heard?.into_iter().chain(silent.unwrap_or_default()).collect())
    }

    /// As [`Gateway::homes_of`]. It leaves out the ids for which nobody has answered by `give_up`.
    async fn ask_for_homes(
        &self,
        schema: &Schema,
        mut ids: Vec<Node>,
        at_least: Epoch,
        [give_up, deadline]: [Instant; 2],
    ) -> Result<BTreeMap<Node, Option<PartitionId>>, Error> {
        let answers = match self.directory.locate(schema, &ids, at_least, give_up).await {
            Err(Error::Unavailable { partitions, .. }) if give_up < deadline => {
                ids.retain(|&id| !partitions.contains(&schema.shard_of(id.id)));
                self.directory.locate(schema, &ids, at_least, deadline).await?
            }
            answers => answers?,
        };
        let home = |answer: Answer| Some(schema.owners().of(answer.ok()?.handle));
        Ok(ids.into_iter().zip(answers.into_iter().map(home)).collect())
    }

    /// The error for nodes that the newest epoch does not hold. It names those of the first type.
    async fn unknown(&self, job: &Job, mut ids: Vec<Node>) -> Error {
        // Like any other answer, this error is given only if the partitions that were asked have a
        // majority of their replicas up. Storing an empty write checks that.
        let asked = Split::touching(ids.iter().map(|&id| job.schema.shard_of(id.id)));
        if let Err(error) = Box::pin(self.store(job, &asked)).await {
            return error;
        }
        ids.sort_unstable();
        ids.dedup();
        let of_type = ids.iter().take_while(|node| node.table == ids[0].table);
        Error::unknown(of_type.map(|node| node.id.0).collect()).of_type(&job.schema, ids[0].table)
    }
}

/// Whether a write may have to wait because the idleness of one of its nodes is in doubt.
fn may_wait(job: &Job) -> bool {
    job.schema.drops_idle() && job.name.bookmark.is_some()
}

/// `fading` has the nodes that exist now, but may be dropped as idle before the commit. This chooses
/// those that the write will create again in that case, in ascending order. Some may lack a row in the write,
/// and the rows of zeros that those need must fit in `room`.
fn renewable(
    schema: &Schema,
    write: &Write,
    fading: &BTreeMap<Node, Fading>,
    mut room: usize,
) -> Vec<Node> {
    if fading.is_empty() {
        return Vec::new();
    }
    let late_rows = write.times.late_rows(
        write.ids(),
        &Vec::from_iter(fading.keys().copied()),
        &write.row_order,
    );
    let at_risk =
        fading.iter().filter(|(id, node)| node.is_at_risk && write.may_create(schema, id.table));
    let can_create = |&id: &Node| match write.has_row(id) {
        true => !late_rows.contains_key(&id),
        false => {
            let left =
                room.checked_sub(zero_row(schema, id.table).1).filter(|_| write.creates_missing);
            left.inspect(|&left| room = left).is_some()
        }
    };
    at_risk.map(|(&id, _)| id).filter(can_create).collect()
}
