//! Decides whether an import runs on the servers' machines, and on which.

use std::collections::HashSet;
use std::ffi::OsString;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use shoal_partition::Site;
use shoal_partition::source::{Input, Readings};
use shoal_protocol::proto::{SurveyReply, WorkerInput};
use tokio_util::sync::CancellationToken;

use super::link::Link;
use super::messages::{Hire, Offer, encode};
use super::servers::Servers;
use crate::cluster::{Cluster, RETRY_PAUSE};
use crate::upload::GRACE;
use crate::{Error, Share, Workers, sizing};

/// A smaller graph is imported in under a minute here, and so by default the servers are left alone.
const LARGE_BYTES: u64 = 4 << 30;
const REPLICAS: u64 = 3;
/// The name of the checkpoint that holds the [`Terms`].
const TERMS: &str = "workers";
/// How often an import starts over after it has lost temporary files.
const MAX_NEW_STARTS: usize = 3;
/// An input of many files is slow to open, so the first worker may take this many times `--patience`.
const PATIENCE_FOR_FIRST: u32 = 10;

/// The workers that the importer's checkpoints were made with. It has none if it ran the tasks itself.
#[derive(Default, Serialize, Deserialize)]
struct Terms {
    job: u64,
    addresses: Vec<String>,
    room_bytes: u64,
}

pub(crate) struct Hiring<'a> {
    pub cluster: &'a Cluster<'a>,
    pub survey: &'a SurveyReply,
    pub input: &'a Input<'a>,
    pub site: &'a Site<'a>,
    pub partitions: u32,
}

impl<'a> Hiring<'a> {
    /// Makes attempts at the import, each with the workers that are left, for as long as a new start could help.
    pub fn insist<T>(
        &self,
        attempt: impl Fn(Option<&Servers<'_>>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        use shoal_partition::Error::Lost;
        let (mut unfit, mut starts, Cluster { options, progress, .. }) =
            (Vec::new(), 0, self.cluster);
        loop {
            let servers = self.hire(&unfit)?;
            let outcome = attempt(servers.as_ref());
            let may_move_here = servers.is_some() && options.workers == Workers::Auto;
            match &outcome {
                Err(lost @ Error::Build(Lost(_))) if starts < MAX_NEW_STARTS => {
                    progress.note(&format!("starting over, since {lost}"));
                }
                // What the workers themselves have taken may be all that the graph lacks.
                Err(Error::Full(_) | Error::Build(Lost(_))) if may_move_here => {
                    progress.note("starting over on this machine, since the servers cannot spare their workers");
                    unfit.clone_from(&self.survey.workers);
                }
                Err(Error::Unavailable(_)) => return outcome,
                _ => {
                    if servers.map(Servers::dismiss).is_some() {
                        self.site.scratch.clear().ok();
                    }
                    return outcome;
                }
            }
            unfit.extend(servers.into_iter().flat_map(Servers::dismiss));
            self.site.scratch.clear()?;
            starts += 1;
        }
    }

    /// Starts workers on the servers that are not `unfit`, unless the import is to run here. The checkpoints of an
    /// earlier run are kept only if that had the same workers.
    fn hire(&self, unfit: &[String]) -> Result<Option<Servers<'a>>, Error> {
        let saved =
            self.site.scratch.load(TERMS).and_then(|it| postcard::from_bytes::<Terms>(&it).ok());
        let hired = match self.candidates(unfit) {
            Some((invocation, addresses)) => {
                self.start(invocation, addresses, saved.as_ref()).map(Some)
            }
            None => Ok(None),
        };
        let hired = hired.or_else(|why| {
            if self.cluster.options.workers == Workers::Servers {
                return Err(Error::Refused(format!("the servers cannot run this import: {why}")));
            }
            self.cluster.progress.note(&format!("importing on this machine, since {why}"));
            Ok(None)
        })?;
        let (servers, terms) = hired.unzip();
        let terms = terms.unwrap_or_default();
        if saved.is_none_or(|saved| saved.addresses != terms.addresses) {
            self.site.scratch.clear()?;
            self.site.scratch.save(TERMS, &postcard::to_stdvec(&terms).unwrap_or_default())?;
        }
        Ok(servers)
    }

    /// The servers to ask, if any.
    fn candidates(&self, unfit: &[String]) -> Option<(&'a [OsString], Vec<&'a String>)> {
        let options = self.cluster.options;
        let invocation =
            options.invocation.as_deref().filter(|_| options.workers != Workers::Here)?;
        let mut addresses =
            Vec::from_iter(self.survey.workers.iter().filter(|it| !unfit.contains(it)));
        if options.workers == Workers::Auto {
            let mut hosts = HashSet::new();
            addresses.retain(|it| !is_loopback(it) && hosts.insert(host_of(it)));
            let is_large = sizing::graph_bytes(self.input) >= LARGE_BYTES;
            (addresses.len() > 1 && is_large && options.share == Share::ALL).then_some(())?;
        }
        Some((invocation, addresses))
    }

    /// Starts the workers, or says why they would not do.
    fn start(
        &self,
        words: &[OsString],
        addresses: Vec<&String>,
        saved: Option<&Terms>,
    ) -> Result<(Servers<'a>, Terms), String> {
        let cluster = self.cluster;
        let hire = Hire {
            words: words.to_vec(),
            folder: std::env::current_dir().unwrap_or_default().into(),
            graph: cluster.options.graph.clone(),
            partitions: self.partitions,
            format: self.survey.format,
            identity: self.site.job.identity().ok_or("only this process has the input")?,
            needed_bytes: self.site.job.least_memory_bytes(),
            readings: Readings::kept(),
        };
        let job = saved.map(|it| it.job).filter(|&it| it != 0).unwrap_or_else(rand::random);
        let hire = WorkerInput { job, data: encode(&hire).into() };
        let has_any = CancellationToken::new();
        let hiring = addresses.into_iter().map(async |address| {
            let mut link = Link::new(address.clone(), hire.clone());
            let hired = tokio::select! {
                hired = hire_despite_restarts(&mut link, cluster) => hired,
                () = wait_for_laggards(&has_any, cluster.options.patience) => Err(Error::Refused(
                    "its worker has not opened the input: check its mounts, or raise --patience".into(),
                )),
            };
            hired.iter().for_each(|_| has_any.cancel());
            match hired {
                Ok(offer) => Ok((link, offer)),
                Err(Error::Unavailable(why)) => Err(why),
                Err(why) => Err(format!("{address}: {why}")),
            }
        });
        let answers = cluster.runtime.block_on(join_all(hiring));
        let refusals = Vec::from_iter(answers.iter().filter_map(|it| it.as_ref().err().cloned()));
        let (links, offers): (Vec<Link>, Vec<Offer>) = answers.into_iter().flatten().unzip();
        let refusal = refusals
            .first()
            .map(|why| format!("{} of the servers cannot take part ({why})", refusals.len()));
        if links.is_empty() && refusal.is_none() && self.survey.format < 15 {
            return Err("the cluster has not been upgraded".into());
        }
        if links.is_empty() {
            return Err(refusal.unwrap_or_else(|| "no server is left that could take part".into()));
        }
        refusal.iter().for_each(|it| cluster.progress.note(it));

        let addresses = Vec::from_iter(links.iter().map(|it| it.address.clone()));
        let cores = offers.iter().map(|it| it.cores).sum();
        let mut servers = Servers::new(cluster, job, links, &offers);
        // The disks of workers that are taken up again hold some of the import already.
        let resumed = saved.filter(|it| it.addresses == addresses).map(|it| Ok(it.room_bytes));
        match resumed.unwrap_or_else(|| self.judge(&offers, cores)) {
            Ok(room_bytes) => servers.room_bytes = room_bytes,
            Err(why) => {
                servers.dismiss();
                return Err(why);
            }
        }
        cluster
            .progress
            .note(&format!("importing on {} servers with {cores} cores", addresses.len()));
        let terms = Terms { job, addresses, room_bytes: servers.room_bytes };
        Ok((servers, terms))
    }

    /// Returns the workers' [room](shoal_partition::Crew::room_bytes), if they are worth using. The graph's replicas
    /// have first claim on their disks.
    fn judge(&self, offers: &[Offer], cores: usize) -> Result<u64, String> {
        let (options, workers) = (self.cluster.options, offers.len() as u64);
        let servers =
            u64::from(self.survey.servers.min(self.partitions.saturating_mul(REPLICAS as u32)));
        let replicas = sizing::graph_bytes(self.input) * REPLICAS / servers.max(REPLICAS);
        let spare =
            offers.iter().map(|it| it.disk_bytes).min().unwrap_or(0).saturating_sub(replicas);
        let least_bytes = self.site.job.least_scratch_bytes();
        if spare < least_bytes / workers {
            let [needed, spare] = [least_bytes / workers, spare].map(ByteSize);
            return Err(format!(
                "each worker needs {needed} of disk besides the graph, and one has {spare}"
            ));
        }
        let own = std::thread::available_parallelism().map_or(1, usize::from);
        let fits_here = self.site.scratch.free_bytes().is_ok_and(|free| free / 3 * 2 > least_bytes);
        // Sending the records between machines takes nearly as much CPU as all the rest.
        if options.workers == Workers::Auto && cores < 2 * own && fits_here {
            return Err(format!("it has {own} cores, and the servers have only {cores}"));
        }
        Ok(workers * (spare / 3 * 2).min(options.build.disk_bytes.unwrap_or(u64::MAX)))
    }
}

async fn hire_despite_restarts(link: &mut Link, cluster: &Cluster<'_>) -> Result<Offer, Error> {
    let (start, mut hired) = (Instant::now(), link.hire(cluster).await);
    while matches!(hired, Err(Error::Unavailable(_))) && start.elapsed() < GRACE {
        tokio::time::sleep(RETRY_PAUSE).await;
        hired = link.hire(cluster).await;
    }
    hired
}

/// Ends when a worker has had enough time to open the input. One whose mount hangs goes on sending heartbeats.
async fn wait_for_laggards(has_any: &CancellationToken, patience: Duration) {
    let patience = patience.max(GRACE);
    let first = patience.saturating_mul(PATIENCE_FOR_FIRST);
    if tokio::time::timeout(first, has_any.cancelled()).await.is_ok() {
        tokio::time::sleep(patience).await;
    }
}

fn host_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

fn is_loopback(address: &str) -> bool {
    host_of(address) == "localhost"
        || host_of(address).parse::<IpAddr>().is_ok_and(|it| it.is_loopback())
}
