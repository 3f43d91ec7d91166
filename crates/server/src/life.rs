//! A server's life cycle: it listens, starts its catalog member, joins the cluster, serves and
//! stops.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use shoal_catalog::State;
use shoal_catalog::repair::SEATS;
use shoal_graph::Memory;
use shoal_replication::Folder;
use tokio::task::JoinSet;

use crate::backup_workers::BackupWorkers;
use crate::catalog::steward::Steward;
use crate::catalog::{Feeder, Hold, Member, Mirror, Peers, Proposer};
use crate::folder::{ClusterIdentity, DataFolder, once_disk_works, retry_folder};
use crate::import_worker::ImportWorker;
use crate::server::Server;
use crate::serving::{Context, Serving};
use crate::{Config, StartError, joining, listener, restore};

/// How long a stop waits for the parts of a server. Nothing is lost if they take longer.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs a server until `stop` comes or the server is removed from its cluster.
pub async fn serve(config: Config, stop: impl Future<Output = ()>) -> Result<(), StartError> {
    crate::allocator::start_background_threads();
    let address = config.address()?;
    let no_port = |cause| StartError::Listen { address: config.listen.clone(), cause };
    let port = listener::bind(&config.listen).await.map_err(no_port)?;
    let keys = config.load_keys(port.local_addr().map_err(no_port)?)?;
    let mut stop = std::pin::pin!(stop);
    let peers = Peers::new(keys.dialer(), &address, config.cluster_name.clone());
    let (folder, charter) = tokio::select! {
        biased;
        opened = open_folder(&config, &address, &peers) => opened?,
        () = &mut stop => return Ok(()),
    };
    if let Some(charter) = charter {
        // The ballast is a file that reserves disk space. If the disk is full, this deletes it, since
        // the steps of starting need to write.
        crate::ballast::release_if_needed(folder.path()).ok();
        let restored = || async { restore::complete(&folder, &address, &charter) };
        peers.adopt(once_disk_works(folder.path(), restored).await?);
    }
    let version = retry_folder(folder.path(), || folder.version()).await?;
    peers.require_version(version.unwrap_or_default());
    // Do this before listening, so that a folder of another cluster is refused with nothing
    // changed.
    joining::greet(&peers, &folder, &address, &config.cluster).await?;

    let catalog = folder.catalog();
    let open = || async {
        let disk = Folder::open(&catalog)?;
        folder.sync_if_moved(&disk).map(|()| disk)
    };
    let disk = tokio::select! {
        disk = once_disk_works(&catalog, open) => disk?,
        () = &mut stop => return Ok(()),
    };
    if let Err(error) = shoal_replication::mend(&disk).await {
        // The member reads the files itself, and waits if it cannot.
        tracing::warn!(%error, "cannot search the catalog's files for flipped bits");
    }
    let recall = || async { Ok((Hold::recall(folder.seal()?, folder.rival()?), folder.seen()?)) };
    let (hold, seen) = once_disk_works(&catalog, recall).await?;
    let seen = seen.unwrap_or_default();
    peers.known().advance_to(Arc::new(State::outline_of(seen.trail)));
    let listening = port.listen(listener::BACKLOG).map_err(no_port)?;
    let mut tasks = JoinSet::new();
    let (member, members) = ((disk, hold), seen.members);
    let server = Server::start(&config, address, folder, member, members, peers, &mut tasks);
    tasks.spawn(listener::serve(listening, server.clone(), keys.clone()));
    tracing::info!(listen = config.listen, address = server.address, "listening");

    let life = async {
        let me = server.join(&server.founders, &config.cluster).await?;
        let (data, mirror, proposer) =
            (server.folder.path().to_owned(), server.mirror.clone(), server.proposer.clone());
        let group = server.member.group().clone();
        let takes_readers = server.takes_readers;
        let context =
            Context { me, data: data.clone(), mirror, proposer, keys, group, takes_readers };
        let open = || async {
            let opened = Serving::start(context.clone()).await;
            *server.opening_error.lock() = opened.as_ref().err().map(ToString::to_string);
            opened
        };
        let (serving, working) = once_disk_works(&data, open).await?;
        server.serving.get_or_init(|| serving);
        tracing::info!(server = %me.server, incarnation = me.incarnation.0, "started");
        tokio::select! {
            ending = server.dismissal(me) => ending,
            () = working => Err(StartError::Failed("the replicas' work ended".into())),
        }
    };
    let stop = async {
        stop.await;
        server.member.group().hand_over(&[]).await;
    };
    let ending = tokio::select! {
        ending = life => ending,
        () = stop => Ok(()),
        change = server.change_of_history() => Err(change),
        Some(task) = tasks.join_next() => {
            Err(StartError::Failed(task.err().map_or("a task ended".into(), |panic| panic.to_string())))
        }
    };

    tracing::info!("stopping");
    tokio::time::timeout(STOP_TIMEOUT, server.member.group().shutdown()).await.ok();
    tasks.shutdown().await;
    ending
}

/// Locks the data folder, converts it if it is old, checks its format version, and reads its cluster.
async fn open_folder(
    config: &Config,
    address: &str,
    peers: &Peers,
) -> Result<(DataFolder, Option<ClusterIdentity>), StartError> {
    let path: &Path = &config.data;
    let failed = |cause| StartError::Folder { path: path.to_owned(), cause };
    let open = || {
        let folder = DataFolder::open(path)?;
        shoal_convert::convert(folder.path()).map_err(failed)?;
        folder.version()?;
        let charter = folder.charter(address)?;
        Ok((folder, charter))
    };
    let damage = match retry_folder(path, open).await {
        Err(StartError::Folder { cause, .. }) if shoal_convert::is_damaged_catalog(&cause) => cause,
        opened => return opened,
    };
    // Only the old release can mend the files, so they stay until no other server can need them.
    let folder = DataFolder::open(path)?;
    let mut others = [config.cluster.clone(), folder.roster()].concat();
    others.retain(|other| other != address);
    if others.is_empty() {
        return Err(failed(damage));
    }
    let can_do_without = async || {
        let greetings = futures::future::join_all(others.iter().map(|it| peers.greet(it))).await;
        greetings.iter().all(|it| it.as_ref().is_some_and(|it| it.charter.is_some()))
            || greetings.iter().flatten().any(|it| it.started && !it.is_cut_off)
    };
    while !can_do_without().await {
        tracing::error!(
            "{damage}. This server waits until the others work or have all converted theirs"
        );
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    tracing::warn!("the other servers have their logs, so the damaged catalog is set aside");
    shoal_convert::set_catalog_aside(path).map_err(failed)?;
    drop(folder);
    retry_folder(path, open).await
}

impl Server {
    /// Starts this server's part in the catalog, as `tasks` that never end. `members` are those that it
    /// last knew of.
    fn start(
        config: &Config,
        address: String,
        folder: DataFolder,
        (disk, hold): (Folder, Hold),
        members: Vec<String>,
        peers: Peers,
        tasks: &mut JoinSet<()>,
    ) -> Arc<Self> {
        let founders = peers.charter().map_or(&config.cluster, |charter| &charter.founders).clone();
        let seats: Vec<String> = founders.iter().take(SEATS).cloned().collect();
        // A cluster is founded once. Its identity or its roster shows that this has happened, whatever
        // has become of the catalog's files since.
        let roster = folder.roster();
        let is_founded = peers.charter().is_some() || !roster.is_empty();
        let first_members = if is_founded { Vec::new() } else { seats.clone() };
        let mut group = shoal_replication::Config::new(&address, first_members);
        group.snapshot_delay = crate::replicas::REACH.min(config.retention);
        group.free_memory = Some(free_memory);
        group.waits_on_copies = true;
        group.listens_when_alone = true;
        group.peers = [&seats[..], &roster].concat();
        let (member, working) = Member::start(group, disk, config.retention, &peers, hold);
        tasks.spawn(working);

        let mirror = Mirror::new(if members.is_empty() { seats } else { members });
        let contacts = [config.cluster.clone(), roster].concat();
        let own = address.clone();
        let feeder = Feeder {
            mirror: mirror.clone(),
            peers: peers.clone(),
            own,
            contacts: contacts.clone(),
            member: member.clone(),
        };
        tasks.spawn(feeder.run());
        let steward = Steward {
            member: member.clone(),
            peers: peers.clone(),
            founders: founders.clone(),
            replace_after: config.replace_after,
            failing: Default::default(),
        };
        tasks.spawn(steward.run());

        let proposer = Proposer::new(mirror.clone(), peers.clone(), member.clone(), &address);
        let (vitals, restoring, deciding, attended, replayed, met, opening_error, serving) =
            Default::default();
        let server = Arc::new(Self {
            address,
            zone: config.zone.clone(),
            takes_readers: config.takes_readers,
            backup_workers: BackupWorkers::new(folder.path(), config),
            import_worker: ImportWorker::new(folder.path(), config),
            folder,
            peers,
            member,
            mirror,
            proposer,
            vitals,
            contacts,
            founders,
            restoring,
            deciding,
            attended,
            replayed,
            met,
            opening_error,
            serving,
        });
        tasks.spawn(server.clone().claim_others());
        tasks.spawn(server.clone().watch_seal());
        tasks.spawn(server.clone().restore_from_copies());
        tasks.spawn(server.clone().remember_roster());
        tasks.spawn(server.clone().remember_version());
        tasks.spawn(server.clone().remember_history());
        tasks.spawn(server.clone().take_vitals());
        server
    }
}

/// The free memory as of a moment ago. Once its log is long, a member asks before each append, and measuring reads
/// several files.
fn free_memory() -> u64 {
    const FRESH: Duration = Duration::from_millis(20);
    static LAST: Mutex<Option<(Instant, u64)>> = Mutex::new(None);
    let last = LAST.lock().filter(|it| it.0.elapsed() < FRESH);
    let measure = || (Instant::now(), Memory::now().available_bytes.unwrap_or(u64::MAX));
    let measured = last.unwrap_or_else(measure);
    LAST.lock().insert(measured).1
}
