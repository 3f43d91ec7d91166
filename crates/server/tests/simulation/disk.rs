//! Real files on a made-up disk, which knows how much of each file of parts has been synced.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use shoal_graph::Memory;
use shoal_server::Space;
use shoal_server::ports::{Disk, Job};
use tokio::time::sleep;
use tonic::async_trait;

use crate::calls::{self, Call, Rule};
use crate::room::checkpoint_bytes;
use crate::world::{Process, World};

#[derive(Default)]
pub struct Drive {
    root: PathBuf,
    /// Each process gets the data under a new name, where nothing left of the last can reach it.
    mounts: usize,
    synced: BTreeMap<OsString, u64>,
    /// Syncs fail, and lose what they were to save.
    pub is_failing: bool,
    /// Chooses single calls on files that fail.
    rule: Option<Rule>,
    pub is_slow: bool,
    /// How long each step of a copy takes besides, as if its files were large.
    pub copy_delay: Duration,
    /// What is left of a disk of 1 GiB, whose reserve is 64 MiB. None is plenty.
    pub free_mib: Option<u64>,
    /// If this is set, a repair finds the disk full once the checkpoints take so many bytes.
    pub room_for_checkpoints: Option<u64>,
    /// The server's memory, and how much of it is available. None is plenty.
    pub memory: Option<Memory>,
    /// A compaction or scrub that begins now never ends.
    pub stalls_upkeep: bool,
    /// It was wiped or rolled back, and the catalog has seen no start since.
    pub forgot_unnoticed: bool,
    pub has_flipped_bits: bool,
    pub jobs_behind_reads: usize,
    pub measurements_of_memory: usize,
}

impl Drive {
    pub fn new(root: PathBuf) -> Self {
        let drive = Self { root, ..Self::default() };
        fs::create_dir_all(drive.data()).unwrap();
        drive
    }

    pub fn data(&self) -> PathBuf {
        self.root.join(self.mounts.to_string())
    }

    pub fn mount(&mut self) -> PathBuf {
        let earlier = self.data();
        self.mounts += 1;
        fs::rename(earlier, self.data()).unwrap();
        self.data()
    }

    pub fn part_files(&self) -> Vec<PathBuf> {
        files_under(&self.data().join("parts"))
    }

    /// Whether these bytes are in a file of parts, and would survive a loss of power.
    pub fn has_synced(&self, bytes: &[u8]) -> bool {
        self.part_files().iter().any(|path| {
            let contents = fs::read(path).unwrap();
            let synced = contents.len().min(self.synced_of(path) as usize);
            memchr::memmem::find(&contents[..synced], bytes).is_some()
        })
    }

    fn synced_of(&self, path: &Path) -> u64 {
        self.synced.get(path.file_name().unwrap()).copied().unwrap_or(0)
    }

    fn replace_with(&mut self, source: Option<&Path>) {
        fs::remove_dir_all(self.mount()).unwrap();
        fs::create_dir(self.data()).unwrap();
        source.inspect(|source| copy_tree(source, &self.data()));
        let whole = |path: PathBuf| (path.file_name().unwrap().into(), length_of(&path));
        self.synced = self.part_files().into_iter().map(whole).collect();
        self.forgot_unnoticed = true;
    }
}

impl World {
    /// Kills a server, and tears its files of parts somewhere after what was synced.
    pub fn cut_power(&self, id: usize) {
        self.kill(id);
        self.note(format_args!("power loss at {id}"));
        let drive = self.machines[id].drive.lock();
        for path in drive.part_files() {
            let (synced, length) = (drive.synced_of(&path), length_of(&path));
            let torn = self.roll(synced.min(length) as usize..length as usize + 1) as u64;
            let file = File::options().write(true).open(path).unwrap();
            file.set_len(if self.chance(50) { synced.min(length) } else { torn }).unwrap();
            if self.chance(50) {
                file.set_len(length).unwrap();
            }
        }
    }

    /// From now on, a server's calls on files fail if `rule` says so.
    pub fn fail(&self, id: usize, rule: impl Fn(Call, &Path) -> bool + Send + Sync + 'static) {
        self.machines[id].drive.lock().rule = Some(Arc::new(rule));
    }

    pub fn stop_failing(&self) {
        self.machines.iter().for_each(|machine| machine.drive.lock().rule = None);
    }

    pub fn wipe(&self, id: usize) {
        self.kill(id);
        self.note(format_args!("wipe {id}"));
        self.machines[id].drive.lock().replace_with(None);
    }

    pub fn back_up(&self, id: usize) {
        self.note(format_args!("back up {id}"));
        let drive = self.machines[id].drive.lock();
        let _ = fs::remove_dir_all(drive.root.join("backup"));
        copy_tree(&drive.data(), &drive.root.join("backup"));
    }

    /// Kills a server, and gives it the disk that it had at its last backup.
    pub fn roll_back(&self, id: usize) {
        self.kill(id);
        self.note(format_args!("roll back {id}"));
        let mut drive = self.machines[id].drive.lock();
        let backup = drive.root.join("backup");
        drive.replace_with(Some(&backup));
    }

    /// Flips a bit in some file under `folder`, even while it is mapped.
    pub fn flip_bit(&self, id: usize, folder: &str) {
        let mut drive = self.machines[id].drive.lock();
        let mut files = files_under(&drive.data().join(folder));
        files.retain(|path| length_of(path) > 0);
        if files.is_empty() {
            return;
        }
        let path = &files[self.roll(0..files.len())];
        let (offset, mut byte) = (self.roll(0..length_of(path) as usize) as u64, [0]);
        let name = path.strip_prefix(drive.data()).unwrap().display();
        self.note(format_args!("flip a bit at {offset} of {name} on {id}"));
        let file = File::options().read(true).write(true).open(path).unwrap();
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1 << self.roll(0..8)], offset).unwrap();
        drive.has_flipped_bits = true;
    }
}

impl Process {
    fn rule(&self) -> Option<Rule> {
        self.world.machines[self.id].drive.lock().rule.clone()
    }

    async fn wait_for_disk(&self, most_ms: usize) {
        let is_slow = self.world.machines[self.id].drive.lock().is_slow;
        let time = self.world.millis(0..most_ms * if is_slow { 100 } else { 1 });
        if !time.is_zero() {
            sleep(time).await;
        }
        self.awake().await;
    }
}

#[async_trait]
impl Disk for Process {
    fn memory(&self) -> Memory {
        let mut drive = self.world.machines[self.id].drive.lock();
        drive.measurements_of_memory += 1;
        drive.memory.unwrap_or(Memory::AMPLE)
    }

    async fn space(&self, _: &Path) -> Space {
        let drive = self.world.machines[self.id].drive.lock();
        // A repair may use half of the reserve.
        let left = |room: u64| (32 << 20) + room - checkpoint_bytes(&drive.data());
        let free = drive.room_for_checkpoints.map(left).or(drive.free_mib.map(|mib| mib << 20));
        free.map_or(Space::AMPLE, |free| Space { free, capacity: 1 << 30 })
    }

    async fn execute(&self, bytes_per_s: Option<u64>, job: Job) {
        if bytes_per_s.is_some() && self.world.machines[self.id].drive.lock().stalls_upkeep {
            std::future::pending::<()>().await;
        }
        self.wait_for_disk(if bytes_per_s.is_some() { 200 } else { 2 }).await;
        calls::under(self.rule(), || job(&mut |_| {}));
        self.wait_for_disk(2).await;
    }

    async fn execute_behind_reads(&self, job: Job) {
        self.world.machines[self.id].drive.lock().jobs_behind_reads += 1;
        let delay = self.world.machines[self.id].drive.lock().copy_delay;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        self.execute(None, job).await;
    }

    async fn save(
        &self,
        path: &Path,
        file: Arc<File>,
        offset: u64,
        bytes: Vec<u8>,
    ) -> io::Result<()> {
        self.wait_for_disk(2).await;
        calls::under(self.rule(), || file.write_all_at(&bytes, offset))?;
        self.wait_for_disk(2).await;
        let length = file.metadata()?.len();
        self.wait_for_disk(8).await;
        let mut drive = self.world.machines[self.id].drive.lock();
        if drive.is_failing || drive.rule.as_ref().is_some_and(|fails| fails(Call::Sync, path)) {
            file.set_len(drive.synced_of(path).min(length))?;
            file.set_len(length)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        drive.synced.insert(path.file_name().unwrap().into(), length);
        Ok(())
    }
}

fn length_of(path: &Path) -> u64 {
    fs::metadata(path).unwrap().len()
}

/// In an order that does not depend on the file system.
pub fn files_under(dir: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for path in fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path()) {
        if path.is_dir() { files.extend(files_under(&path)) } else { files.push(path) }
    }
    files.sort();
    files
}

fn copy_tree(from: &Path, to: &Path) {
    for file in files_under(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
}
