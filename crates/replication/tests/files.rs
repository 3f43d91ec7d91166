//! A group of one on a real folder: what survives a restart, and what damage is noticed.
#![allow(clippy::unwrap_used)]

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use futures::future::BoxFuture;
use shoal_replication::*;
use tempfile::TempDir;

/// Appends each command, and replies with all of them.
#[derive(Default)]
struct Tape(Vec<u8>);

impl StateMachine for Tape {
    fn apply(&mut self, _: LogIndex, command: &[u8]) -> io::Result<Bytes> {
        self.0.extend(command);
        Ok(self.0.clone().into())
    }

    fn snapshot(&mut self) -> Vec<Bytes> {
        let (first, second) = self.0.split_at(self.0.len() / 2);
        [first, second].map(Bytes::copy_from_slice).into()
    }

    fn restore(&mut self, snapshot: &[Bytes]) -> io::Result<()> {
        self.0 = snapshot.concat();
        Ok(())
    }
}

struct Alone;

impl Transport for Alone {
    fn call(&self, _: &str, _: Bytes) -> BoxFuture<'static, io::Result<Bytes>> {
        Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
    }
}

/// Starts the group, and waits until it leads or knows that it cannot.
async fn start(folder: &Path) -> Group {
    let config = Config { snapshot_every_entries: 16, ..Config::new("one", vec!["one".into()]) };
    let group = Group::start(config, Folder::open(folder).unwrap(), Alone, Tape::default());
    let mut status = group.watch();
    let settled = status.wait_for(|status| {
        matches!(status.role, Role::Leader | Role::Waiting(Waiting::Reseating | Waiting::Disk(_)))
    });
    tokio::time::timeout(Duration::from_secs(60), settled).await.unwrap().unwrap();
    group
}

async fn recorded(commands: u8) -> TempDir {
    let folder = TempDir::new().unwrap();
    let group = start(folder.path()).await;
    let first_log = fs::File::open(folder.path().join("log")).unwrap();
    for command in 0..commands {
        group.propose(vec![command].into()).await.unwrap();
    }
    // Two snapshots make the log due to be replaced by a shorter one, but only a later write does that.
    let replaced = async {
        while commands >= 32 && first_log.metadata().unwrap().nlink() > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            group.propose(Bytes::new()).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(60), replaced).await.unwrap();
    group.shutdown().await;
    folder
}

/// What a restart finds, or `None` if it treats the disk as lost.
async fn replay(folder: &Path) -> Option<Vec<u8>> {
    let group = start(folder).await;
    let tape = match group.propose(Bytes::new()).await {
        Ok(applied) => Some(applied.reply.to_vec()),
        Err(Error::Waiting(Waiting::Reseating)) => None,
        Err(other) => panic!("{other}"),
    };
    group.shutdown().await;
    tape
}

fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).unwrap();
    change(&mut bytes);
    fs::write(file, bytes).unwrap();
}

#[tokio::test]
async fn a_restart_finds_everything_in_a_snapshot_and_a_short_log() {
    let folder = recorded(100).await;
    assert_eq!(replay(folder.path()).await, Some((0..100).collect()));
    assert!(fs::metadata(folder.path().join("log")).unwrap().len() < 1500);
}

#[tokio::test]
async fn a_torn_last_write_leaves_the_earlier_ones() {
    let folder = recorded(5).await;
    edit(&folder.path().join("log"), |log| log.truncate(log.len() - 3));
    assert_eq!(replay(folder.path()).await, Some((0..4).collect()));
}

#[tokio::test]
async fn a_flipped_bit_before_the_last_write_loses_the_disk_and_founds_nothing() {
    let folder = recorded(20).await;
    // The last write of the log is shorter than this, and its loss is the test above.
    for (name, spared) in [("log", 100), ("snapshot", 0)] {
        let file = folder.path().join(name);
        let intact = fs::read(&file).unwrap();
        for at in (0..intact.len() - spared).step_by(7) {
            edit(&file, |bytes| bytes[at] ^= 1 << (at % 8));
            assert_eq!(replay(folder.path()).await, None, "byte {at} of {name}");
            fs::write(&file, &intact).unwrap();
        }
    }
    assert_eq!(replay(folder.path()).await, Some((0..20).collect()));
}

/// What a restart finds, and whether it knows that commands may have been lost.
async fn replay_and_doubt(folder: &Path) -> (Option<Vec<u8>>, bool) {
    let group = start(folder).await;
    let was_put_back = group.was_put_back();
    group.shutdown().await;
    (replay(folder).await, was_put_back)
}

/// Where the last frame of a log begins.
fn last_frame(log: &[u8]) -> usize {
    let next = |&at: &usize| {
        let length = u64::from_le_bytes(*log[at..].first_chunk().unwrap());
        Some(at + 24 + length as usize).filter(|&next| next < log.len())
    };
    std::iter::successors(Some(0), next).last().unwrap()
}

fn has_file_with(folder: &Path, contents: &[u8]) -> bool {
    let mut entries = fs::read_dir(folder).unwrap();
    entries.any(|entry| fs::read(entry.unwrap().path()).is_ok_and(|file| file == contents))
}

#[tokio::test]
async fn a_damaged_last_write_is_not_taken_for_a_torn_one() {
    let folder = recorded(5).await;
    let file = folder.path().join("log");
    let intact = fs::read(&file).unwrap();
    for at in (last_frame(&intact)..intact.len()).step_by(5) {
        let mut damaged = intact.clone();
        damaged[at] ^= 0x81;
        fs::write(&file, &damaged).unwrap();
        let found = replay_and_doubt(folder.path()).await;
        assert_eq!(found, (Some((0..4).collect()), true), "byte {at}");
        assert!(has_file_with(folder.path(), &damaged));
    }
}

#[tokio::test]
async fn a_last_write_that_is_cut_short_or_has_a_hole_casts_no_doubt() {
    let folder = recorded(4).await;
    let group = start(folder.path()).await;
    group.read_index().await.unwrap();
    let ends = ["end", "end-synced"].map(|name| folder.path().join(name));
    let ends_before = ends.map(|path| (fs::read(&path).unwrap(), path));
    group.propose(vec![9; 2000].into()).await.unwrap();
    group.shutdown().await;
    let file = folder.path().join("log");
    let intact = fs::read(&file).unwrap();
    let (frame, end) = (last_frame(&intact), intact.len());
    let sector = (frame + 24).next_multiple_of(512);
    for (length, hole) in [
        (frame + 9, 0..0),
        (end - 1, 0..0),
        (end, frame..sector),
        (end, sector..sector + 512),
        (end, frame..end),
    ] {
        let mut torn = intact[..length].to_vec();
        torn[hole.clone()].fill(0);
        fs::write(&file, torn).unwrap();
        // A write that is torn has not been noted as the log's end.
        ends_before.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let found = replay_and_doubt(folder.path()).await;
        assert_eq!(found, (Some((0..4).collect()), false), "{length} bytes without {hole:?}");
    }
}

#[tokio::test]
async fn any_one_flipped_bit_of_the_log_or_the_snapshot_is_mended() {
    let folder = recorded(20).await;
    let disk = Folder::open(folder.path()).unwrap();
    for name in ["log", "snapshot"] {
        let file = folder.path().join(name);
        let intact = fs::read(&file).unwrap();
        for at in (0..intact.len()).step_by(7) {
            edit(&file, |bytes| bytes[at] ^= 1 << (at % 8));
            mend(&disk).await.unwrap();
            assert_eq!(fs::read(&file).unwrap(), intact, "byte {at} of {name}");
        }
    }
}

#[tokio::test]
async fn either_file_alone_is_a_lost_disk() {
    for name in ["log", "snapshot"] {
        let folder = recorded(40).await;
        fs::remove_file(folder.path().join(name)).unwrap();
        assert_eq!(replay(folder.path()).await, None, "without {name}");
    }
}

#[test]
fn a_copy_of_a_folder_has_another_birthmark() {
    let (original, copy) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let disk_id = |folder: &TempDir| Folder::open(folder.path()).unwrap().disk_id();
    let first = disk_id(&original);
    fs::write(original.path().join("log"), "more").unwrap();
    assert_eq!(disk_id(&original), first);
    assert_ne!(disk_id(&copy), first);
}

#[test]
fn so_has_a_folder_into_which_a_backup_was_copied() {
    let run = |script: &str, folder: &Path, backup: &Path| {
        let mut shell = std::process::Command::new("sh");
        assert!(shell.args(["-c", script]).args([folder, backup]).status().unwrap().success());
    };
    for put_back in [
        r#"cp -a "$1/." "$0""#,
        r#"rm -r "$0"/* && cp -r "$1/." "$0""#,
        r#"tar -C "$1" -c . | tar -C "$0" -x"#,
    ] {
        let (folder, backup) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let disk_id = || Folder::open(folder.path()).unwrap().disk_id();
        let original = disk_id();
        run(r#"cp -a "$0/." "$1""#, folder.path(), backup.path());
        assert_eq!(disk_id(), original);
        for _ in 0..2 {
            run(put_back, folder.path(), backup.path());
            let copied = disk_id();
            assert_ne!(copied, original, "{put_back}");
            assert_eq!(disk_id(), copied, "{put_back}");
        }
    }
}

#[test]
fn so_has_one_whose_mark_gave_way_to_a_backup_without_any() {
    let folder = TempDir::new().unwrap();
    if rustix::fs::setxattr(folder.path(), "user.trial", b"", rustix::fs::XattrFlags::empty())
        .is_err()
    {
        return eprintln!("skipped: needs a file system with extended attributes");
    }
    let disk_id = || Folder::open(folder.path()).unwrap().disk_id();
    let mut seen = vec![disk_id()];
    for _ in 0..2 {
        fs::read_dir(folder.path())
            .unwrap()
            .for_each(|it| fs::remove_dir_all(it.unwrap().path()).unwrap());
        let copied = disk_id();
        assert!(!seen.contains(&copied));
        assert_eq!(disk_id(), copied);
        seen.push(copied);
    }
}

/// Whether listing a temporary folder changes its time of access, which it does not with `noatime`.
fn is_listing_noted() -> bool {
    let (folder, long_ago) = (TempDir::new().unwrap(), std::time::UNIX_EPOCH);
    let times = fs::FileTimes::new().set_accessed(long_ago);
    fs::File::open(folder.path()).unwrap().set_times(times).unwrap();
    fs::read_dir(folder.path()).unwrap().for_each(drop);
    fs::metadata(folder.path()).unwrap().accessed().unwrap() != long_ago
}

#[tokio::test]
async fn so_has_one_whose_backup_was_taken_while_it_was_in_use() {
    let copy = |from: &TempDir, to: &TempDir| {
        let mut cp = std::process::Command::new("cp");
        assert!(cp.arg("-aT").args([from.path(), to.path()]).status().unwrap().success());
    };
    if !is_listing_noted() {
        return eprintln!("skipped: needs a file system that notes when a folder is listed");
    }
    for (is_put_back, is_rewritten) in [(false, false), (true, false), (true, true)] {
        let (folder, backup) = (TempDir::new().unwrap(), TempDir::new().unwrap());
        let disk = Folder::open(folder.path()).unwrap();
        disk.replace("log", "kept".into()).await.unwrap();
        copy(&folder, &backup);
        let write = if is_rewritten { Folder::replace } else { Folder::append };
        write(&disk, "log", "lost".into()).await.unwrap();
        if is_put_back {
            copy(&backup, &folder);
        }
        assert_eq!(Folder::open(folder.path()).unwrap().disk_id() != disk.disk_id(), is_put_back);
    }
}

#[tokio::test]
async fn hostile_requests_and_oversized_commands_change_nothing() {
    use rand::{Rng, SeedableRng};

    let folder = recorded(3).await;
    let group = start(folder.path()).await;
    let mut chance = rand::rngs::SmallRng::seed_from_u64(0);
    for _ in 0..20_000 {
        // A right version and checksum, and mostly small numbers, so that decoding goes deep.
        let mut request = vec![1];
        for _ in 0..chance.random_range(0..60) {
            request.push(if chance.random_ratio(1, 8) { 0xff } else { chance.random_range(0..4) });
        }
        request.extend(xxhash_rust::xxh3::xxh3_64(&request).to_le_bytes());
        group.handle(request.into()).await;
    }
    let oversized = group.propose(vec![0; MAX_COMMAND_BYTES + 1].into()).await;
    assert!(matches!(oversized, Err(Error::Refused(_))));
    assert_eq!(group.propose(Bytes::new()).await.unwrap().reply[..], [0, 1, 2]);
}

#[tokio::test]
async fn a_new_group_can_be_founded_without_the_commands_of_the_snapshot_delay() {
    let (old, new) = (recorded(40).await, TempDir::new().unwrap());
    let mut config = Config::new("one", vec!["one".into()]);
    (config.snapshot_every_entries, config.snapshot_delay) = (16, Duration::from_secs(3600));
    let group = Group::start(config, Folder::open(old.path()).unwrap(), Alone, Tape::default());
    group.watch().wait_for(|status| status.role == Role::Leader).await.unwrap();
    for command in 40..120 {
        group.propose(vec![command].into()).await.unwrap();
    }
    let mut log = group.saved_log().unwrap().unwrap();
    group.shutdown().await;

    log.commands()
        .filter(|(_, command)| command.first() >= Some(&40))
        .for_each(|(_, command)| command.clear());
    log.refound(Folder::open(new.path()).unwrap(), "one", vec![vec![40].into()]).await.unwrap();
    assert_eq!(replay(new.path()).await, Some((0..=40).collect()));
}

/// Replies with the length of all commands so far.
#[derive(Default)]
struct Length(u64);

impl StateMachine for Length {
    fn apply(&mut self, _: LogIndex, command: &[u8]) -> io::Result<Bytes> {
        self.0 += command.len() as u64;
        Ok(self.0.to_string().into())
    }

    fn snapshot(&mut self) -> Vec<Bytes> {
        vec![self.0.to_le_bytes().to_vec().into()]
    }

    fn restore(&mut self, snapshot: &[Bytes]) -> io::Result<()> {
        self.0 = u64::from_le_bytes(snapshot[0][..].try_into().unwrap());
        Ok(())
    }
}

#[tokio::test]
async fn a_log_of_few_large_commands_is_shortened_too() {
    let (folder, command) = (TempDir::new().unwrap(), Bytes::from(vec![7; 500_000]));
    let start = async || {
        let (config, disk) = (Config::new("one", vec!["one".into()]), Folder::open(folder.path()));
        let group = Group::start(config, disk.unwrap(), Alone, Length::default());
        group.watch().wait_for(|status| status.role == Role::Leader).await.unwrap();
        group
    };
    let group = start().await;
    for _ in 0..60 {
        group.propose(command.clone()).await.unwrap();
    }
    let shortened = async {
        while fs::metadata(folder.path().join("log")).unwrap().len() > 20_000_000 {
            // The file is shortened by the first write after a snapshot.
            group.propose(Bytes::new()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), shortened).await.unwrap();
    group.shutdown().await;
    assert_eq!(start().await.propose(Bytes::new()).await.unwrap().reply, "30000000");
}
