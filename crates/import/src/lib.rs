//! Loads a graph into a cluster.
//!
//! [`shoal_partition`] reads, checks and partitions the whole input before the catalog hears of it,
//! so bad input changes nothing. Then, in rounds, the importer asks which replicas lack which
//! partitions, builds those, and sends each as soon as it is built. One catalog entry commits the
//! graph, which until then no one can see.
//!
//! The importer keeps no record of what it has sent: the servers know, and the plan's fingerprint
//! tells them that a second run is the same import. So a killed importer, a killed server and a lost
//! disk are all repaired by one more round, and several importers can each take a [`Share`].
//!
//! A large import runs on the servers' machines (`crew`). A worker that is killed is started again, and finds its
//! files. If those are lost, the import starts over on the other machines, and still skips what was sent.

mod cluster;
mod crew;
mod error;
mod options;
mod partitions;
mod share;
mod sizing;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Serialize;
use shoal_partition::source::Input;
use shoal_partition::{Crew, NamesPlan, Plan, Progress, Report, Silent, Site};
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::proto::SurveyReply;
use shoal_protocol::version::{Level, Versions};
use shoal_types::PartitionId;

use crate::cluster::{Cluster, Placement};
use crate::crew::hiring::Hiring;
use crate::crew::servers::Servers;
use crate::upload::Uploader;

pub use crew::session::{Loan, Session};
pub use error::Error;
pub use options::{Bookmarks, Options, Workers};
pub use partitions::Partitions;
pub use share::Share;
pub use shoal_partition::{self as partition, source};

/// The most rounds of sending. A further round is needed only when a server has lost what it was sent.
const MAX_ROUNDS: usize = 5;

/// What an import has done.
#[derive(Clone, Debug, Serialize)]
pub struct Imported {
    /// The graph and its partitions.
    #[serde(flatten)]
    pub report: Report,
    /// Whether the graph can be read. If not, other importers have yet to finish their shares, and the
    /// last of them commits the graph.
    pub committed: bool,
    /// How many partitions this run built.
    pub built: usize,
    /// For each server, the memory that would hold all of its replicas.
    pub server_bytes: BTreeMap<String, u64>,
    /// The [bookmarks](Options::bookmarks) that the graph should have begun with, if an earlier run committed it
    /// without them.
    #[serde(skip)]
    pub unset_bookmarks: Option<Bookmarks>,
}

/// Imports a graph into the cluster that any of `addresses`, separated by commas, belongs to.
///
/// It blocks, so it must not be called on a thread of an asynchronous runtime.
pub fn import<'a>(
    addresses: &str,
    input: impl Into<Input<'a>>,
    options: &Options,
) -> Result<Imported, Error> {
    import_with_progress(addresses, input, options, &Silent)
}

/// As [`import`], telling `progress` how far it has come.
pub fn import_with_progress<'a>(
    addresses: &str,
    input: impl Into<Input<'a>>,
    options: &Options,
    progress: &dyn Progress,
) -> Result<Imported, Error> {
    let (input, cluster) = (input.into(), Cluster::new(addresses, options, progress)?);
    let survey = cluster.survey()?;
    if survey.format < Versions::own().oldest.into() {
        return Err(Error::Refused(Versions::own().refuse_cluster()));
    }
    let has_removed = input.relations.iter().any(|it| it.edges.shape().edge_data.removed_at);
    if has_removed && Level::from_proto(survey.level) < Level::REMOVALS {
        return Err(Error::Refused(Level::REMOVALS.refuse("importing removed edges")));
    }
    let mut weights =
        input.relations.iter().flat_map(|it| &it.options.weight).chain(&options.build.weight);
    if weights.any(|it| !it.is_empty()) && Level::from_proto(survey.level) < Level::WEIGHTS {
        return Err(Error::Refused(Level::WEIGHTS.refuse("a graph with weights")));
    }
    if input.relations.iter().any(|it| it.options.is_added)
        && Level::from_proto(survey.level) < Level::ADDED_TYPES
    {
        return Err(Error::Refused(Level::ADDED_TYPES.refuse("a graph with added types")));
    }
    if survey.committed {
        progress.note(
            "the cluster holds a graph of this name already: checking whether it is this one",
        );
    }
    let chosen = options.partitions.or(survey.partitions.filter(|_| survey.committed));
    let partitions = chosen.unwrap_or_else(|| sizing::partitions(&survey, &input));
    let build = shoal_partition::Options { format: survey.format, ..options.build.clone() };
    let site = Arc::new(Site::open(input.clone(), partitions, &build)?);
    let hiring =
        Hiring { cluster: &cluster, survey: &survey, input: &input, site: &site, partitions };
    let outcome = hiring.insist(|servers| {
        let mut plan = Plan::at(Arc::clone(&site), servers.map(|it| it as &dyn Crew), progress)?;
        options.past_rules.iter().try_for_each(|past| plan.inherit(past))?;

        let names = plan.names().filter(|_| !survey.committed);
        names.map_or(Ok(()), |names| import_names(addresses, names, &cluster, servers))?;
        load(&cluster, &plan, servers)
    });
    if outcome.as_ref().is_err_and(Error::may_pass)
        && let Some(dir) = site.suspend()
    {
        progress.note(&format!("the work done so far is kept in {}", dir.display()));
    }
    outcome
}

/// What the cluster says of itself, and of the graph that `options` name. Blocks.
pub fn survey(
    addresses: &str,
    options: &Options,
    progress: &dyn Progress,
) -> Result<SurveyReply, Error> {
    Cluster::new(addresses, options, progress)?.survey()
}

/// Imports partitions that need no planning, such as those of a backup. Blocks.
pub fn install(
    addresses: &str,
    graph: &dyn Partitions,
    options: &Options,
    progress: &dyn Progress,
) -> Result<(), Error> {
    let cluster = Cluster::new(addresses, options, progress)?;
    send(&cluster, graph, cluster.begin(graph)?, None).map(drop)
}

/// Sends one partition of an import that another process has begun to the servers that it was [placed](Partitions::place)
/// on. Blocks.
pub fn deliver(
    built: shoal_partition::Built<'_>,
    addresses: Vec<String>,
    options: &Options,
) -> Result<(), Error> {
    let targets = shoal_protocol::proto::ImportTargets { addresses, ..Default::default() };
    let partitions = vec![targets; built.manifest.partition.index() + 1];
    let placement = Placement { graph: built.manifest.schema.graph, committed: false, partitions };
    Uploader::new(&Cluster::new("", options, &Silent)?, &placement).send(built)
}

/// Imports the table of a graph's string ids, which must be there before the graph appears.
fn import_names(
    addresses: &str,
    names: NamesPlan<'_>,
    &Cluster { options, progress, .. }: &Cluster<'_>,
    servers: Option<&Servers<'_>>,
) -> Result<(), Error> {
    let graph = format!("{COMPANION_PREFIX}{}", options.graph);
    progress.note("importing the string ids");
    let own = Options { graph: graph.clone(), ..options.clone() };
    let import = || {
        let cluster = Cluster::new(addresses, &own, progress)?;
        let survey = cluster.survey()?;
        let chosen = options.partitions.or(survey.partitions.filter(|_| survey.committed));
        let partitions = chosen.unwrap_or_else(|| sizing::partitions_of_names(&survey, &names));
        let names = NamesPlan::with_partitions(names, partitions);
        send(&cluster, &names, cluster.begin(&names)?, servers)
    };
    match import() {
        Err(Error::Refused(why)) => Err(Error::Refused(format!(
            "the string ids were refused ({why}). If an unfinished import left others, run `shoal drop {}`",
            options.graph
        ))),
        outcome => outcome.map(drop),
    }
}

fn load(
    cluster: &Cluster<'_>,
    plan: &Plan<'_>,
    servers: Option<&Servers<'_>>,
) -> Result<Imported, Error> {
    let Cluster { options, progress, .. } = *cluster;
    let mut bookmarks = options.bookmarks.clone();
    if let Some((exported, proof)) = &options.proof {
        match exported.warning_for(&plan.contents()?) {
            Some(warning) => progress.note(&warning),
            None => bookmarks.extend(proof.clone()),
        }
    }
    let placement = cluster.begin(plan)?;
    let unset_bookmarks =
        (!cluster.set_bookmarks(placement.graph, &bookmarks)?).then_some(bookmarks);
    options.feeds.iter().try_for_each(|feeds| cluster.set_feeds(placement.graph, feeds))?;
    let (placement, built) = send(cluster, plan, placement, servers)?;
    Ok(conclude(plan, &placement, built, unset_bookmarks))
}

/// Sends the partitions of an import that has been begun, and commits it unless other shares are missing. Returns
/// where the partitions are, and how many were built.
fn send(
    cluster: &Cluster<'_>,
    plan: &dyn Partitions,
    mut placement: Placement,
    servers: Option<&Servers<'_>>,
) -> Result<(Placement, usize), Error> {
    let Cluster { options, progress, .. } = *cluster;
    let (mut built, mut refusal) = (0, None);
    let mine = |partitions: Vec<PartitionId>| -> Vec<_> {
        partitions.into_iter().filter(|&partition| options.share.holds(partition)).collect()
    };
    let mut wanted = mine(placement.lacking(|replicas| replicas));
    for _ in 0..MAX_ROUNDS {
        if !placement.committed {
            servers.iter().for_each(|it| it.deliver_to(&placement));
            plan.place(placement.partitions.iter().map(|it| it.addresses.clone()).collect());
            let uploader = Uploader::new(cluster, &placement);
            match plan.build(placement.graph, &wanted, progress, &|built| uploader.send(built)) {
                // Another importer may have committed the graph, or a replica may have moved, so ask
                // again.
                Err(error @ Error::Refused(_)) => refusal = Some(error),
                // The catalog gives other servers to a partition whose own have gone down.
                Err(error @ Error::Unavailable(_)) => match cluster.look_again(plan) {
                    Ok(now) if now.has_moved_since(&placement) => refusal = Some(error),
                    _ => return Err(error),
                },
                sent => sent?,
            }
            built += wanted.len();
            placement = cluster.look_again(plan)?;
        }
        let lacking = placement.lacking(shoal_protocol::majority);
        if lacking.is_empty() && !placement.committed {
            match cluster.commit(placement.graph) {
                Ok(()) => placement.committed = true,
                Err(error) => {
                    refusal = Some(error);
                    std::thread::sleep(cluster::RETRY_PAUSE * 4);
                }
            }
        }
        let is_others_turn = !lacking.is_empty() && mine(lacking.clone()).is_empty();
        if placement.committed || is_others_turn {
            return Ok((placement, built));
        }
        wanted = mine(lacking);
    }
    Err(refusal.unwrap_or_else(|| Error::Unavailable("servers keep losing their replicas".into())))
}

fn conclude(
    plan: &Plan<'_>,
    placement: &Placement,
    built: usize,
    unset_bookmarks: Option<Bookmarks>,
) -> Imported {
    let mut server_bytes = BTreeMap::new();
    for (partition, targets) in (0..).map(PartitionId).zip(&placement.partitions) {
        for address in &targets.addresses {
            *server_bytes.entry(address.clone()).or_default() += plan.bytes(partition);
        }
    }
    Imported {
        report: plan.report().clone(),
        committed: placement.committed,
        built,
        server_bytes,
        unset_bookmarks,
    }
}
