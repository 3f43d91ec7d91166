//! The part store on a real disk, with real threads.

#![allow(clippy::unwrap_used)]

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use futures::future::join_all;
use shoal_catalog::{Time, WriteId};
use shoal_graph::Memory;
use shoal_server::Space;
use shoal_server::parts::{PartName, PartStore, SealedPart};
use shoal_server::ports::live::Threads;
use shoal_server::ports::{Disk, Job};
use shoal_types::PartitionId;

#[derive(Default)]
struct Watched {
    syncs: AtomicUsize,
    fails: AtomicBool,
}

#[tonic::async_trait]
impl Disk for Watched {
    async fn execute(&self, bytes_per_s: Option<u64>, job: Job) {
        Threads.execute(bytes_per_s, job).await;
    }

    async fn execute_behind_reads(&self, job: Job) {
        Threads.execute_behind_reads(job).await;
    }

    async fn save(
        &self,
        path: &Path,
        file: Arc<File>,
        offset: u64,
        bytes: Vec<u8>,
    ) -> io::Result<()> {
        self.syncs.fetch_add(1, Ordering::Relaxed);
        if self.fails.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Threads.save(path, file, offset, bytes).await
    }

    async fn space(&self, path: &Path) -> Space {
        Threads.space(path).await
    }

    fn memory(&self) -> Memory {
        Threads.memory()
    }
}

fn open(dir: &Path) -> (Arc<PartStore>, Arc<Watched>) {
    let (store, appender) = PartStore::open(dir.to_owned()).unwrap();
    let disk = Arc::new(Watched::default());
    tokio::spawn(appender.run(disk.clone()));
    (store, disk)
}

fn part(number: u64) -> (PartName, SealedPart) {
    let write = WriteId { begun: Time(number), nonce: !number };
    (PartName { write, partition: PartitionId(3) }, SealedPart::new(vec![number as u8; 20]))
}

/// Those of the first ten parts that the store gives, each of which must be right.
fn held(store: &PartStore) -> Vec<u64> {
    let is_held = |&number: &u64| {
        let (name, expected) = part(number);
        store.get(name).inspect(|found| assert_eq!(*found, expected)).is_some()
    };
    (0..10).filter(is_held).collect()
}

fn files(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn calls_that_arrive_together_share_a_sync() {
    let dir = tempfile::tempdir().unwrap();
    let (store, disk) = open(dir.path());
    let results = join_all((0..10).map(|number| store.put(vec![part(number)]))).await;
    assert!(results.iter().all(Result::is_ok));
    assert_eq!(disk.syncs.load(Ordering::Relaxed), 1);
    assert_eq!(held(&open(dir.path()).0).len(), 10);
}

#[tokio::test]
async fn a_file_whose_sync_failed_is_not_used_again() {
    let dir = tempfile::tempdir().unwrap();
    let (store, disk) = open(dir.path());
    store.put(vec![part(0)]).await.unwrap();
    disk.fails.store(true, Ordering::Relaxed);
    for number in 1..9 {
        store.put(vec![part(number)]).await.unwrap_err();
    }
    assert_eq!(files(dir.path()).len(), 1);
    disk.fails.store(false, Ordering::Relaxed);
    store.put(vec![part(9)]).await.unwrap();
    assert_eq!((held(&store), files(dir.path()).len()), (vec![0, 9], 2));
}

#[tokio::test]
async fn any_cut_or_flipped_bit_costs_parts_but_changes_none() {
    let dir = tempfile::tempdir().unwrap();
    open(dir.path()).0.put((0..3).map(part).collect()).await.unwrap();
    let path = files(dir.path()).remove(0);
    let whole = fs::read(&path).unwrap();
    let held_of = |bytes: &[u8]| {
        fs::write(&path, bytes).unwrap();
        held(&PartStore::open(dir.path().to_owned()).unwrap().0)
    };
    let (header, record) = (16, (whole.len() - 16) / 3);
    for at in 0..whole.len() {
        let before: Vec<u64> = (0..(at.saturating_sub(header) / record) as u64).collect();
        assert_eq!(held_of(&whole[..at]), before);
        let mut flipped = whole.clone();
        flipped[at] ^= 1 << (at % 8);
        let left = held_of(&flipped);
        assert!(left.starts_with(&before) && (left.len() == 3) == (at < header), "byte {at}");
    }
}

#[tokio::test]
async fn a_file_is_deleted_only_once_none_of_its_parts_is_needed() {
    let dir = tempfile::tempdir().unwrap();
    open(dir.path()).0.put(vec![part(0), part(1)]).await.unwrap();
    open(dir.path()).0.put(vec![part(1), part(2)]).await.unwrap();
    let (store, _) = open(dir.path());
    store.sweep(|name| name.write.begun == Time(2));
    assert_eq!((held(&store), files(dir.path()).len()), (vec![1, 2], 1));
    store.sweep(|_| false);
    assert_eq!((held(&store), files(dir.path()).len()), (vec![], 0));
}

#[tokio::test]
async fn a_few_needed_parts_move_on_so_that_their_file_can_go_but_only_once_they_are_synced() {
    let dir = tempfile::tempdir().unwrap();
    open(dir.path()).0.put((0..10).map(part).collect()).await.unwrap();
    let ((store, watched), first) = (open(dir.path()), files(dir.path()));
    let disk: Arc<dyn Disk> = watched.clone();
    assert!(store.sweep(|_| true).is_empty());
    let sparse = || store.sweep(|name| name.write.begun == Time(7)).pop().unwrap();

    watched.fails.store(true, Ordering::Relaxed);
    store.vacate(sparse(), &disk).await;
    assert_eq!((held(&store).len(), files(dir.path())), (10, first.clone()));

    watched.fails.store(false, Ordering::Relaxed);
    store.vacate(sparse(), &disk).await;
    assert!(!first[0].exists());
    assert_eq!([held(&store), held(&open(dir.path()).0)], [[7], [7]]);
}

#[tokio::test]
async fn a_torn_second_copy_does_not_hide_the_first() {
    let dir = tempfile::tempdir().unwrap();
    open(dir.path()).0.put(vec![part(1)]).await.unwrap();
    open(dir.path()).0.put(vec![part(1)]).await.unwrap();
    let second = files(dir.path()).into_iter().max().unwrap();
    let mut bytes = fs::read(&second).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&second, bytes).unwrap();
    assert_eq!(held(&open(dir.path()).0), [1]);
}
