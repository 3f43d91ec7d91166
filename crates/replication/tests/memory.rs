//! A member that is short of memory, in a group of three on real folders.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shoal_replication::*;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

struct Nothing;

impl StateMachine for Nothing {
    fn apply(&mut self, _: LogIndex, _: &[u8]) -> io::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn snapshot(&mut self) -> Vec<Bytes> {
        vec![Bytes::new()]
    }

    fn restore(&mut self, _: &[Bytes]) -> io::Result<()> {
        Ok(())
    }
}

/// The members that are running, by address.
#[derive(Clone, Default)]
struct Members(Arc<Mutex<BTreeMap<String, Group>>>);

impl Transport for Members {
    fn call(&self, address: &str, request: Bytes) -> BoxFuture<'static, io::Result<Bytes>> {
        let group = self.0.lock().get(address).cloned();
        Box::pin(async { Ok(group.ok_or(io::ErrorKind::ConnectionRefused)?.handle(request).await) })
    }
}

impl Members {
    /// Has whichever member leads commit a command.
    async fn commit(&self, bytes: usize) -> LogIndex {
        loop {
            let groups = Vec::from_iter(self.0.lock().values().cloned());
            for group in groups {
                if let Ok(applied) = group.propose(vec![7; bytes].into()).await {
                    return applied.index;
                }
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_is_short_of_memory_falls_behind_until_it_is_needed() {
    fall_behind_and_catch_up(12).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_is_short_of_memory_skips_the_entries_that_it_has_missed() {
    assert!(fall_behind_and_catch_up(80).await < 20_000_000);
}

/// Such a member may be needed for only a few seconds at a time, so it cannot wait to be overburdened for long.
#[tokio::test(flavor = "multi_thread")]
async fn a_needed_member_that_runs_out_of_memory_drops_its_log() {
    let (members, folder, [_, _, third]) = start();
    let story = async {
        members.commit(0).await;
        members.0.lock().remove("third");
        third.shutdown().await;
        for _ in 0..24 {
            members.commit(500_000).await;
        }
        while folder.path().join("small/log").metadata().unwrap().len() > 6_000_000 {
            members.commit(0).await;
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), story).await.unwrap();
}

/// Starts three members, of which the first has no memory to spare.
fn start() -> (Members, TempDir, [Group; 3]) {
    let (members, folder) = (Members::default(), TempDir::new().unwrap());
    let names = ["small", "second", "third"].map(String::from);
    let groups = names.clone().map(|name| {
        let mut config = Config::new(&name, names.to_vec());
        config.snapshot_delay = Duration::from_secs(3600);
        config.free_memory = Some(if name == "small" { || 0 } else { || u64::MAX });
        let disk = Folder::open(folder.path().join(&name)).unwrap();
        let group = Group::start(config, disk, members.clone(), Nothing);
        members.0.lock().insert(name, group.clone());
        group
    });
    (members, folder, groups)
}

/// Commits this many large commands, and returns the size of the small member's log once it has caught up.
async fn fall_behind_and_catch_up(commands: usize) -> u64 {
    let (members, folder, [small, second, third]) = start();
    let log_bytes = || folder.path().join("small/log").metadata().unwrap().len();
    let story = async {
        for _ in 0..12 {
            members.commit(500_000).await;
        }
        // If the small member took all those, it replaces its log by a snapshot, and must be made short again.
        let filling = || if log_bytes() < 2_200_000 { 500_000 } else { 0 };
        while members.commit(filling()).await.0 < small.last_entry().map_or(0, |it| it.1.0) + 50 {
            sleep(Duration::from_millis(20)).await;
        }
        for _ in 12..commands {
            members.commit(500_000).await;
        }
        // After many commands the leader is lost, since the next one knows least of what is committed.
        let is_second = commands > 12 && second.status().role == Role::Leader;
        let (name, lost) = if is_second { ("second", second) } else { ("third", third) };
        members.0.lock().remove(name);
        lost.shutdown().await;
        let index = members.commit(500_000).await;
        assert!(small.last_entry().unwrap().1 >= index);
    };
    timeout(Duration::from_secs(60), story).await.unwrap();
    log_bytes()
}
