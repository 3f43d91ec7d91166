//! A worker's process. It reads tasks from standard input, and answers on standard output.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use shoal_import::partition::Built;
use shoal_import::source::{allows, confine_to};
use shoal_protocol::Dialer;
use shoal_wire::encode;
use tokio::runtime::{Handle, Runtime};

use super::tasks::{Reply, Request, Room, Source, Task, frame, unframe};
use crate::checkpoints::Copier;
use crate::cluster::Cluster;
use crate::store::{Stalled, Store};

const HEARTBEAT: Duration = Duration::from_secs(1);

struct Worker {
    scratch: PathBuf,
    room: Room,
    dialer: Dialer,
    /// The greeting sets this, and the address of the worker's own server.
    copier: OnceLock<(Copier, String)>,
}

/// Does a command's tasks until standard input ends, after which the process must exit. The worker may use the folder
/// `scratch`, and the backups at or below `places`. Blocks.
pub fn work(scratch: &Path, room: Room, places: &[String], dialer: Dialer) -> Result<()> {
    confine_to(places);
    let worker =
        Arc::new(Worker { scratch: scratch.into(), room, dialer, copier: OnceLock::new() });
    // Dropping it would wait for the tasks, whose results nobody wants by then.
    let runtime = std::mem::ManuallyDrop::new(Runtime::new()?);
    std::thread::spawn(|| {
        loop {
            say(&(0, Err(String::new())));
            std::thread::sleep(HEARTBEAT);
        }
    });
    let (mut received, mut buffer) = (BytesMut::new(), vec![0; 1 << 16]);
    while let bytes @ 1.. = io::stdin().read(&mut buffer)? {
        received.extend_from_slice(&buffer[..bytes]);
        while let Some((number, task)) = unframe::<Request>(&mut received)? {
            let (worker, handle) = (worker.clone(), runtime.handle().clone());
            let done = runtime.spawn_blocking(move || worker.carry_out(task, &handle));
            runtime.spawn(async move {
                let done = done.await.map_err(anyhow::Error::from).flatten();
                let has_stalled = done.as_ref().is_err_and(|it| it.is::<Stalled>());
                say(&(
                    number,
                    done.map(|(it, moved)| (it.into(), moved)).map_err(|it| format!("{it:#}")),
                ));
                // Each further task would wait as long. The command asks for another worker in a while.
                if has_stalled {
                    std::process::exit(1);
                }
            });
        }
    }
    Ok(())
}

/// If this fails the server has gone, and so standard input is about to end.
fn say(reply: &Reply) {
    let mut stdout = io::stdout().lock();
    stdout.write_all(&frame(reply)).and_then(|()| stdout.flush()).ok();
}

impl Worker {
    /// Returns the encoded result, and how many bytes it moved. Blocks.
    fn carry_out(&self, task: Task, runtime: &Handle) -> Result<(Vec<u8>, u64)> {
        if let Task::Greet { address, location, patience, .. } = &task {
            ensure!(allows(location), "it has no {location} within its --backup-to");
            let cluster = Cluster::new("", self.dialer.clone(), *patience).into();
            let copier = Copier { cluster, store: Store::open(location, *patience)? };
            self.copier.set((copier, address.clone())).ok();
        }
        let (Copier { cluster, store }, own) =
            self.copier.get().context("it has not been greeted")?;
        let copier = Copier { cluster: cluster.clone(), store: store.counting_anew() };
        let read_from = |graph, (partition, mut servers): Source| {
            servers.sort_by_key(|it| it != own);
            cluster.read_from((graph, partition), servers);
            partition
        };
        let result = match task {
            Task::Greet { probe, .. } => {
                runtime
                    .block_on(copier.store.within(Duration::ZERO).get(&probe))
                    .context("it cannot read what the command can")?;
                encode(&self.room)
            }
            Task::Checkpoint { graph, source, folder, through } => {
                let partition = read_from(graph, source);
                encode(
                    &runtime
                        .block_on(copier.copy_checkpoint(((graph, partition), folder), through))?,
                )
            }
            Task::Parts { graph, sources, records, revision } => {
                let partitions = Vec::from_iter(sources.into_iter().map(|it| read_from(graph, it)));
                encode(&runtime.block_on(copier.copy_parts(
                    (graph, &partitions),
                    &records,
                    revision,
                ))?)
            }
            Task::Rebuild { recipe, goal, targets } => {
                let dir = tempfile::tempdir_in(&self.scratch)?;
                let manifest = recipe.rebuild(&goal, &copier.store, dir.path(), runtime)?;
                let (dialer, patience) = (self.dialer.clone(), store.patience());
                let options = shoal_import::Options { dialer, patience, ..Default::default() };
                shoal_import::deliver(
                    Built { dir: dir.path(), manifest: &manifest },
                    targets,
                    &options,
                )?;
                encode(&())
            }
        };
        Ok((result, copier.store.moved_bytes()))
    }
}
