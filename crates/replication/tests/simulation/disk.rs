//! A disk that takes time, loses what was not synced, fills up, and can be copied.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shoal_replication::Disk;

#[derive(Clone, Default)]
struct File {
    /// What a reader sees.
    visible: Vec<u8>,
    /// How much of that is synced.
    synced: usize,
    /// What a power loss may bring back, while a replacement is not synced.
    replaced: Option<Box<Option<File>>>,
}

#[derive(Clone)]
pub struct Platter {
    files: BTreeMap<String, File>,
    pub disk_id: u64,
    pub failing: bool,
    pub latency_ms: Range<u64>,
    chance: SmallRng,
}

#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<Platter>>);

impl SimDisk {
    pub fn new(seed: u64) -> Self {
        let chance = SmallRng::seed_from_u64(seed);
        let files = BTreeMap::new();
        let platter = Platter { files, disk_id: seed, failing: false, latency_ms: 0..8, chance };
        Self(Arc::new(Mutex::new(platter)))
    }

    pub fn platter(&self) -> MutexGuard<'_, Platter> {
        self.0.lock()
    }

    /// Waits as long as an fsync takes, and marks the file synced unless the disk is failing.
    fn sync(&self, name: &str, failed: bool) -> BoxFuture<'static, io::Result<()>> {
        let (disk, name) = (self.clone(), name.to_owned());
        let latency = {
            let platter = &mut *self.platter();
            platter.chance.random_range(platter.latency_ms.clone())
        };
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(latency)).await;
            match disk.platter().files.get_mut(&name) {
                Some(file) if !failed => (file.synced, file.replaced) = (file.visible.len(), None),
                _ => return Err(io::ErrorKind::StorageFull.into()),
            }
            Ok(())
        })
    }
}

impl Platter {
    pub fn lose_power(&mut self) {
        for (name, mut file) in std::mem::take(&mut self.files) {
            let mut kept = true;
            while let Some(replaced) = file.replaced.take().filter(|_| self.chance.random()) {
                kept = replaced.is_some();
                file = replaced.unwrap_or_default();
            }
            file.visible.truncate(self.chance.random_range(file.synced..=file.visible.len()));
            if file.visible.len() > file.synced && self.chance.random() {
                let hole = self.chance.random_range(file.synced..file.visible.len());
                file.visible[file.synced..=hole].fill(0);
            }
            file.synced = file.visible.len();
            if kept {
                self.files.insert(name, file);
            }
        }
    }

    pub fn wipe(&mut self) {
        self.files.clear();
    }

    /// Flips one bit of a file, or cuts the file short.
    pub fn damage(&mut self) {
        let which = self.chance.random_range(0..self.files.len().max(1));
        let Some(file) = self.files.values_mut().nth(which) else { return };
        let at = self.chance.random_range(0..file.visible.len().max(1));
        match file.visible.get_mut(at) {
            Some(byte) if self.chance.random() => *byte ^= 1 << self.chance.random_range(0..8),
            _ => file.visible.truncate(at),
        }
        file.synced = file.synced.min(file.visible.len());
    }

    /// Changes the byte that lies this many percent into a file.
    pub fn ruin(&mut self, name: &str, percent: usize) {
        let bytes = &mut self.files.get_mut(name).unwrap().visible;
        let at = bytes.len() * percent / 100;
        bytes[at] ^= 0xff;
    }

    /// Changes a few bytes at random places of the log and the snapshot.
    pub fn ruin_anywhere(&mut self) {
        for _ in 0..self.chance.random_range(0..3) {
            let name = if self.chance.random_ratio(1, 5) { "snapshot" } else { "log" };
            if self.files.get(name).is_some_and(|file| !file.visible.is_empty()) {
                let percent = self.chance.random_range(0..100);
                self.ruin(name, percent);
            }
        }
    }

    /// Puts back the files of an earlier copy, as an image of the whole device would.
    pub fn roll_back(&mut self, copy: &Platter) {
        self.files = copy.files.clone();
    }
}

impl Disk for SimDisk {
    fn read(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        let contents = self.platter().files.get(name).map(|file| file.visible.clone().into());
        Box::pin(async { Ok(contents) })
    }

    fn replace(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let mut platter = self.platter();
        let failed = platter.failing;
        if !failed || platter.chance.random_ratio(1, 4) {
            let replaced = Some(Box::new(platter.files.remove(name)));
            let file = File { visible: contents.to_vec(), synced: contents.len(), replaced };
            platter.files.insert(name.to_owned(), file);
        }
        drop(platter);
        self.sync(name, failed)
    }

    fn append(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        let mut platter = self.platter();
        let failed = platter.failing;
        let fits = if failed { platter.chance.random_range(0..=bytes.len()) } else { bytes.len() };
        if let Some(file) = platter.files.get_mut(name) {
            file.visible.extend_from_slice(&bytes[..fits]);
        }
        drop(platter);
        self.sync(name, failed)
    }

    fn disk_id(&self) -> u64 {
        self.platter().disk_id
    }
}
