//! Fails each file operation of a conversion in turn, or ends the process there. The folder is one that an
//! earlier release wrote, with one of its replicas.

#![allow(clippy::unwrap_used)]

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{env, fs};

use shoal_convert::convert;
use shoal_injector::Machine;
use tempfile::TempDir;

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn run(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
}

fn list(dir: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()));
    paths.sort();
    paths
}

fn files(folder: &Path) -> Files {
    let (mut found, mut paths) = (Files::new(), list(folder));
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(list(&path));
        } else {
            found.insert(path.strip_prefix(folder).unwrap().to_owned(), fs::read(&path).unwrap());
        }
    }
    found
}

struct OldFolder {
    scratch: TempDir,
    files: Files,
}

impl OldFolder {
    fn unpack(format: u8) -> Self {
        let (scratch, here) =
            (TempDir::new_in("/dev/shm").unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")));
        let packed = here.join(format!("../../python/tests/old_folders/format-{format}.tar.xz"));
        run(Command::new("tar").arg("-xf").arg(packed).current_dir(&scratch));
        let data = scratch.path().join("data-0");
        let graphs = list(&data.join("graphs"));
        let replicas = list(&graphs[0].join("replicas"));
        graphs[1..].iter().chain(&replicas[1..]).for_each(|dir| fs::remove_dir_all(dir).unwrap());
        Self { files: files(&data), scratch }
    }

    fn copy(&self) -> (TempDir, PathBuf) {
        let dir = TempDir::new_in(&self.scratch).unwrap();
        let data = dir.path().join("data");
        for (path, contents) in &self.files {
            fs::create_dir_all(data.join(path).parent().unwrap()).unwrap();
            fs::write(data.join(path), contents).unwrap();
        }
        (dir, data)
    }

    /// The files after a conversion of a copy, to which `before` has been done.
    fn converted(&self, before: impl FnOnce(&Path)) -> Files {
        let (_dir, data) = self.copy();
        before(&data);
        convert(&data).unwrap();
        files(&data)
    }
}

/// `test` is the caller's name. It is run again as the process that meets the fault.
fn sweep(test: &str, fault: &str, format: u8) {
    if let Some(data) = env::var_os("FAULT_FOLDER") {
        return drop(convert(data.as_ref()));
    }
    let (old, built) = (OldFolder::unpack(format), TempDir::new().unwrap());
    let (library, source) = (
        built.path().join("nth_call.so"),
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/nth_call.c"),
    );
    run(Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library));
    let (whole, version) = (old.converted(|_| ()), Path::new("version"));
    let [next, still_old, new] = [0; 3].map(AtomicUsize::new);
    let is_hit = |call: usize| {
        let (_dir, data) = old.copy();
        let mut process = Command::new(env::current_exe().unwrap());
        let machine = (fault == "power").then(|| Machine::new(0, data.clone()).unwrap());
        let mut variables = BTreeMap::from_iter(machine.iter().flat_map(Machine::environment));
        let preloaded = variables.entry("LD_PRELOAD".into()).or_default();
        *preloaded = env::join_paths([library.as_os_str(), preloaded]).unwrap();
        process.args(["--exact", test]).envs(variables).env("FAULT", fault);
        run(process.env("FAULT_FOLDER", &data).env("FAULT_AT", call.to_string()));
        machine.inspect(|it| it.lose_power().unwrap());
        let left = files(&data);
        let is_old = left[version] == old.files[version];
        for (path, contents) in old.files.iter().filter(|_| is_old) {
            assert!(
                left.get(path) == Some(contents),
                "call {call} leaves an old folder without {path:?}"
            );
        }
        (if is_old { &still_old } else { &new }).fetch_add(1, Ordering::Relaxed);
        convert(&data).unwrap();
        assert!(files(&data) == whole, "call {call} changes the result");
        data.with_extension("hit").exists()
    };
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| while is_hit(next.fetch_add(1, Ordering::Relaxed)) {});
        }
    });
    let (still_old, new) = (still_old.into_inner(), new.into_inner());
    println!("{still_old} calls came before the point of no return, and {new} after it");
    let least = if fault == "power" { (5, 2) } else { (50, 20) };
    assert!(still_old > least.0 && new > least.1);
}

#[test]
fn a_crash_at_any_call_loses_nothing() {
    sweep("a_crash_at_any_call_loses_nothing", "crash", 10);
}

#[test]
fn a_full_disk_at_any_call_loses_nothing() {
    sweep("a_full_disk_at_any_call_loses_nothing", "full", 10);
}

#[test]
fn a_loss_of_power_at_any_sync_loses_nothing() {
    for format in 8..=10 {
        sweep("a_loss_of_power_at_any_sync_loses_nothing", "power", format);
    }
}

fn spoil(path: &Path, bits: u8) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= bits;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_lost_version_or_a_flipped_bit_changes_nothing() {
    let old = OldFolder::unpack(10);
    let whole = old.converted(|_| ());
    assert!(old.converted(|data| fs::remove_file(data.join("version")).unwrap()) == whole);
    assert!(old.converted(|data| spoil(&data.join("version"), 1)) == whole);
    assert!(old.converted(|data| spoil(&data.join("catalog/log"), 1)) == whole);
    let lose_it_later =
        |data: &Path| convert(data).and_then(|()| fs::remove_file(data.join("version"))).unwrap();
    let mut again = old.converted(lose_it_later);
    again.insert("version".into(), whole[Path::new("version")].clone());
    assert!(again == whole, "a converted folder is not converted twice");
}

#[test]
fn a_folder_whose_log_is_damaged_is_left_for_the_old_release() {
    let old = OldFolder::unpack(10);
    let (_dir, data) = old.copy();
    spoil(&data.join("catalog/log"), 0xff);
    let before = files(&data);
    assert!(convert(&data).unwrap_err().to_string().contains("start the old release"));
    assert!(files(&data) == before);
    fs::remove_dir_all(data.join("catalog")).unwrap();
    convert(&data).unwrap();
}
