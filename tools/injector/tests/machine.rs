//! The imitated disk really loses what was not synced, tried with programs that know nothing of it.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use shoal_injector::{Machine, Switches};
use tempfile::TempDir;

struct Shell {
    machine: Machine,
    data: PathBuf,
    _dir: TempDir,
}

impl Shell {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let data = dir.path().canonicalize().unwrap().join("data");
        fs::create_dir(&data).unwrap();
        Self { machine: Machine::new(0, data.clone()).unwrap(), data, _dir: dir }
    }

    /// What a script printed, if it succeeded.
    fn run(&self, script: &str) -> Option<String> {
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(&self.data).envs(self.machine.environment());
        let output = shell.output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }

    fn after_power_loss(script: &str) -> String {
        let shell = Self::new();
        shell.run(script).unwrap();
        shell.machine.lose_power().unwrap();
        shell.run("for file in $(find . -type f | sort); do echo $file $(cat $file); done").unwrap()
    }
}

#[test]
fn a_file_keeps_what_it_held_at_its_last_fsync() {
    let script = "echo one > a; sync a; echo two >> a; echo never > b; sync .";
    assert_eq!(Shell::after_power_loss(script), "./a one\n./b\n");
}

#[test]
fn a_name_lasts_only_if_its_folder_was_synced() {
    assert_eq!(Shell::after_power_loss("echo one > a; sync a"), "");
    assert_eq!(Shell::after_power_loss("mkdir d; echo one > d/a; sync d/a d"), "");
    let renamed = "echo old > a; sync a .; echo new > b; sync b; mv b a";
    assert_eq!(Shell::after_power_loss(renamed), "./a old\n");
    assert_eq!(Shell::after_power_loss(&format!("{renamed}; sync .")), "./a new\n");
}

#[test]
fn a_deleted_mark_does_not_come_back_as_a_copy() {
    let shell = Shell::new();
    shell.run("mkdir d mark-0-old mark-0-new; sync .; rmdir d mark-0-old").unwrap();
    shell.machine.lose_power().unwrap();
    assert_eq!(shell.run("ls").unwrap(), "d\nmark-0-new\n");
}

#[test]
fn a_full_disk_refuses_writes_and_a_failed_fsync_saves_nothing() {
    let shell = Shell::new();
    shell.run("echo old > a; sync a .").unwrap();
    shell.machine.set(Switches { disk_full: true, ..Switches::default() }).unwrap();
    assert_eq!(shell.run("echo new | dd of=a"), None);
    shell.machine.set(Switches { fsync_fails: true, ..Switches::default() }).unwrap();
    shell.run("echo new | dd of=a").unwrap();
    assert_eq!(shell.run("sync a"), None);
    shell.machine.lose_power().unwrap();
    assert_eq!(shell.run("cat a").unwrap(), "old\n");
}

#[test]
fn a_rollback_keeps_the_inodes_and_leaves_nothing_newer() {
    let shell = Shell::new();
    shell.run("mkdir d; echo old > d/a; echo one > b; echo two > c").unwrap();
    let inodes = || {
        ["", "d", "d/a"].map(|name| {
            let inode = fs::metadata(shell.data.join(name)).unwrap();
            (inode.ino(), inode.created().ok())
        })
    };
    let before = inodes();
    shell.machine.back_up().unwrap();
    shell.run("echo newer > d/a; ln -f b c; mkdir e; echo new > e/f; echo new > d/g").unwrap();
    shell.machine.roll_back().unwrap();
    assert_eq!(shell.run("echo $(find . | LC_ALL=C sort)").unwrap(), ". ./b ./c ./d ./d/a\n");
    assert_eq!(shell.run("cat b c d/a").unwrap(), "one\ntwo\nold\n");
    assert_eq!(inodes(), before);
}

#[test]
fn the_time_of_day_jumps() {
    let shell = Shell::new();
    let year = || shell.run("date +%Y").unwrap().trim().parse::<i64>().unwrap();
    let now = year();
    shell
        .machine
        .set(Switches { clock_offset_s: -3 * 366 * 24 * 3600, ..Switches::default() })
        .unwrap();
    assert!(year() <= now - 3);
}
