//! The part store against fjall, on one server's share of a stream of writes.
//!
//! `part_stores log|fjall DIR PART_BYTES WRITES` stores three parts a write from four callers, reads
//! each once, and drops them in order. Then it flips one bit in the middle of the newest parts, opens
//! the store again, and counts what is left.

#![allow(clippy::unwrap_used)]

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};
use shoal_catalog::{Time, WriteId};
use shoal_graph::PartitionId;
use shoal_server::replicas::{PartName, PartStore, SealedPart, Threads};

/// A minute of writes is kept, and the rest dropped every ten seconds' worth.
const KEPT: u64 = 6000;
const SWEEP: u64 = 1000;

#[derive(Clone)]
enum Store {
    Log(Arc<PartStore>),
    Fjall(Database, Keyspace),
}

fn name(write: u64, partition: u32) -> PartName {
    PartName { write: WriteId { begun: Time(write), nonce: 0 }, partition: PartitionId(partition) }
}

fn key(write: u64, partition: u32) -> Vec<u8> {
    [&write.to_be_bytes()[..], &[0; 8], &partition.to_be_bytes()].concat()
}

impl Store {
    fn open(kind: &str, dir: &Path) -> Result<Self, String> {
        if kind == "log" {
            let (store, appender) = PartStore::open(dir.to_owned()).map_err(|e| e.to_string())?;
            tokio::spawn(appender.run(Arc::new(Threads)));
            return Ok(Self::Log(store));
        }
        let database = Database::builder(dir).open().map_err(|e| e.to_string())?;
        let parts = database.keyspace("parts", KeyspaceCreateOptions::default).unwrap();
        Ok(Self::Fjall(database, parts))
    }

    async fn put(&self, write: u64, bytes: usize) {
        let part = |_| (0..bytes / 8).flat_map(|_| rand::random::<[u8; 8]>()).collect();
        let parts: Vec<Vec<u8>> = (0..3).map(part).collect();
        match self.clone() {
            Self::Log(store) => {
                let named = (0..).zip(parts).map(|(at, it)| (name(write, at), SealedPart::new(it)));
                store.put(named.collect()).await.unwrap();
            }
            Self::Fjall(database, keyspace) => {
                let commit = move || {
                    let mut batch = database.batch().durability(Some(PersistMode::SyncData));
                    (0..)
                        .zip(parts)
                        .for_each(|(at, it)| batch.insert(&keyspace, key(write, at), it));
                    batch.commit().unwrap();
                };
                tokio::task::spawn_blocking(commit).await.unwrap();
            }
        }
    }

    fn count(&self, write: u64) -> usize {
        let has = |&at: &u32| match self {
            Self::Log(store) => store.get(name(write, at)).is_some(),
            Self::Fjall(_, keyspace) => keyspace.get(key(write, at)).is_ok_and(|it| it.is_some()),
        };
        (0..3).filter(has).count()
    }

    fn drop_before(&self, first: u64) {
        match self {
            Self::Log(store) => store.sweep(|write| write.begun.0 >= first),
            Self::Fjall(_, keyspace) => {
                for write in first - SWEEP..first {
                    (0..3).for_each(|at| keyspace.remove(key(write, at)).unwrap());
                }
            }
        }
    }
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn field(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (kind, dir) = (&args[1], Path::new(&args[2]));
    let (bytes, writes): (usize, u64) = (args[3].parse().unwrap(), args[4].parse().unwrap());
    let store = Store::open(kind, dir).unwrap();
    let began = std::time::Instant::now();
    let caller = async |first: u64| {
        for write in (first..writes).step_by(4) {
            store.put(write, bytes).await;
            assert_eq!(store.count(write), 3);
            if write % SWEEP == 0 && write > KEPT {
                store.drop_before(write - KEPT);
            }
        }
    };
    futures::future::join_all((0..4).map(caller)).await;
    let stored = (writes * 3 * bytes as u64) as f64;
    let on_disk: u64 = files(dir).iter().filter_map(|it| Some(it.metadata().ok()?.len())).sum();
    println!(
        "{kind}: {:.0} writes/s, {:.2} bytes written a byte stored, {} MB of memory, {} MB on disk",
        writes as f64 / began.elapsed().as_secs_f64(),
        field("io", "wchar:") as f64 / stored,
        field("status", "VmHWM:") / 1000,
        on_disk / 1_000_000,
    );
    drop(store);

    let is_log = |path: &PathBuf| kind == "log" || path.extension().is_some_and(|it| it == "jnl");
    let newest = files(dir).into_iter().filter(is_log);
    let newest = newest.max_by_key(|path| path.metadata().unwrap().modified().unwrap()).unwrap();
    let contents = std::fs::read(&newest).unwrap();
    let middle = contents.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    let file = std::fs::File::options().write(true).open(newest).unwrap();
    file.write_all_at(&[contents[middle] ^ 1], middle as u64).unwrap();
    match Store::open(kind, dir) {
        Ok(store) => {
            let left: usize = (writes - KEPT..writes).map(|write| store.count(write)).sum();
            println!("after one flipped bit: {left} of {} parts", 3 * KEPT);
        }
        Err(error) => println!("after one flipped bit: it does not open: {error}"),
    }
}
