//! Simulates a machine for one server, with a disk and a clock that can be made to fail. The server is
//! started with the library `shim.c` preloaded, which intercepts its calls to the C library.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;
use rand::seq::SliceRandom;
use shoal_local::{Cluster, Server};

use crate::synced_copy::{self, SyncedCopy};
use crate::{disk, network};

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// How many bytes are remembered from a flipped bit on (its *scar*). They show later whether the damage
/// is still there.
const SCAR_BYTES: usize = 32;

/// How a running server's machine misbehaves. It must match `switches` in `shim.c`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Switches {
    /// Every write fails with ENOSPC.
    pub disk_full: bool,
    /// Every fsync fails with EIO, and the data that it should have saved would be lost in a power
    /// failure.
    pub fsync_fails: bool,
    /// Added to the time of day.
    pub clock_offset_s: i64,
    /// The size of the disk. Zero leaves it as large as it really is.
    pub disk_bytes: i64,
    /// Starting a thread fails with EAGAIN.
    pub no_threads: bool,
    /// Opening a file or a socket fails with EMFILE.
    pub no_descriptors: bool,
    /// The server whose host name gets no reply when it is looked up.
    pub silent_name: Option<usize>,
}

/// A bit that was flipped.
#[derive(Debug)]
pub struct Flip {
    path: PathBuf,
    offset: u64,
    mask: u8,
    scar: Vec<u8>,
}

/// One server's disk and clock.
#[derive(Debug)]
pub struct Machine {
    id: usize,
    dir: PathBuf,
    synced_copy: SyncedCopy,
    switches: File,
}

impl Machine {
    /// Puts each server of a stopped cluster on a machine, and returns them by id.
    pub fn under(cluster: &mut Cluster) -> io::Result<Vec<Self>> {
        let of = |server: &Server| Self::new(server.id, server.data.clone());
        let machines = cluster.servers().iter().map(of).collect::<io::Result<Vec<_>>>()?;
        cluster.set_environments(machines.iter().map(Self::environment).collect());
        Ok(machines)
    }

    /// A machine whose disk is the folder `data`, an absolute path. The machine's own files go in a
    /// folder beside it.
    pub fn new(id: usize, data: PathBuf) -> io::Result<Self> {
        let dir = data.with_extension("machine");
        fs::create_dir_all(&dir)?;
        fs::write(dir.join("shim.so"), SHIM)?;
        let synced_copy = SyncedCopy { dir: dir.join("synced_copy"), data };
        synced_copy.settle()?;
        let machine = Self { id, switches: File::create(dir.join("switches"))?, dir, synced_copy };
        machine.set(Switches::default())?;
        Ok(machine)
    }

    /// The variables that put a process on this machine.
    pub fn environment(&self) -> Vec<(OsString, OsString)> {
        // Two servers in three have no memory for sealed lists, or little, so that they read them from disk.
        let list_bytes = [0, 64 << 10, u64::MAX][self.id % 3];
        vec![
            ("SHOAL_MOST_LIST_BYTES".into(), list_bytes.to_string().into()),
            ("LD_PRELOAD".into(), self.dir.join("shim.so").into()),
            ("SHOAL_SHIM_SWITCHES".into(), self.dir.join("switches").into()),
            ("SHOAL_SHIM_DATA".into(), self.synced_copy.data.clone().into()),
            ("SHOAL_SHIM_SYNCED_COPY".into(), self.synced_copy.dir.clone().into()),
            ("SHOAL_SHIM_SOURCE".into(), network::source_of(self.id).to_string().into()),
        ]
    }

    /// Changes how the machine misbehaves. A running server is affected at once.
    pub fn set(&self, switches: Switches) -> io::Result<()> {
        let words = [
            switches.disk_full.into(),
            switches.fsync_fails.into(),
            switches.clock_offset_s,
            switches.disk_bytes,
            switches.no_threads.into(),
            switches.no_descriptors.into(),
            switches.silent_name.map_or(-1, |server| server as i64),
        ]
        .map(i64::to_ne_bytes);
        self.switches.write_all_at(words.as_flattened(), 0)
    }

    /// What the files on the disk add up to.
    pub fn used_bytes(&self) -> u64 {
        let mut files = Vec::new();
        list_files(&self.synced_copy.data, &mut files);
        files.iter().filter_map(|path| Some(path.metadata().ok()?.len())).sum()
    }

    /// Drops what the stopped server had not synced.
    pub fn lose_power(&self) -> io::Result<()> {
        self.synced_copy.lose_power()
    }

    /// Empties the stopped server's disk.
    pub fn wipe(&self) -> io::Result<()> {
        disk::wipe(&self.synced_copy.data)?;
        self.synced_copy.settle()
    }

    /// Deletes the stopped server's copy of the catalog, and leaves its replicas.
    pub fn lose_catalog(&self) -> io::Result<()> {
        disk::wipe(&self.synced_copy.data.join("catalog"))?;
        self.synced_copy.settle()
    }

    /// Copies the paused server's disk, for [`Self::roll_back`].
    pub fn back_up(&self) -> io::Result<()> {
        disk::copy_image(&self.synced_copy.data, &self.dir.join("backup"))
    }

    /// Puts the last copy in place of the stopped server's disk, as restoring an image would.
    pub fn roll_back(&self) -> io::Result<()> {
        disk::copy_image(&self.dir.join("backup"), &self.synced_copy.data)?;
        self.synced_copy.settle()
    }

    /// Truncates up to `files` of the stopped server's files, each at a random place.
    pub fn tear(&self, files: usize, random: &mut impl Rng) -> io::Result<()> {
        for (path, offset) in self.places(files, random) {
            disk::truncate(&path, offset)?;
        }
        self.synced_copy.settle()
    }

    /// Flips a bit in each of some files, whether or not the server runs.
    pub fn flip(&self, files: usize, random: &mut impl Rng) -> Vec<Flip> {
        let places = self.places(files, random);
        let flip = |(path, offset): (PathBuf, u64)| {
            let mask = 1 << random.random_range(0..8);
            let mut scar = read_scar(&path, offset).ok()?;
            *scar.first_mut()? ^= mask;
            // A running server may have deleted the file since it was listed.
            disk::flip(&path, &[(offset, mask)]).ok()?;
            Some(Flip { path, offset, mask, scar })
        };
        places.into_iter().filter_map(flip).collect()
    }

    /// Undoes a flip if the damage is still on the paused server's disk, as it is if the server has not
    /// read and repaired it. Otherwise the next fault on another server would find two replicas faulty
    /// at once.
    pub fn mend(&self, flip: &Flip) {
        for path in [self.synced_copy.copy_of(&flip.path), Ok(flip.path.clone())].iter().flatten() {
            if read_scar(path, flip.offset).is_ok_and(|bytes| bytes.starts_with(&flip.scar)) {
                let _ = disk::flip(path, &[(flip.offset, flip.mask)]);
            }
        }
    }

    /// Picks up to `count` files at random, and a random offset in each that is before the zeros that
    /// pad its end.
    fn places(&self, count: usize, random: &mut impl Rng) -> Vec<(PathBuf, u64)> {
        let mut files = Vec::new();
        list_files(&self.synced_copy.data, &mut files);
        files.shuffle(random);
        let place = |path: &PathBuf| {
            let last = fs::read(path).ok()?.iter().rposition(|&byte| byte != 0)?;
            Some((path.clone(), random.random_range(0..=last as u64)))
        };
        files.iter().filter_map(place).take(count).collect()
    }
}

fn list_files(dir: &Path, files: &mut Vec<PathBuf>) {
    for path in synced_copy::entries(dir).unwrap_or_default().iter().map(fs::DirEntry::path) {
        if path.is_dir() { list_files(&path, files) } else { files.push(path) }
    }
}

fn read_scar(path: &Path, offset: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; SCAR_BYTES];
    let count = File::open(path)?.read_at(&mut bytes, offset)?;
    bytes.truncate(count);
    Ok(bytes)
}
