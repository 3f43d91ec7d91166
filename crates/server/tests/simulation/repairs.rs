//! Scripts in which disks are damaged or failing, and every write is still intact somewhere.
//!
//! There is one partition on three servers, which are called A, B and C.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shoal_graph::FileEntry;
use shoal_types::{PartitionId, Schema, Timed};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::calls::Call;
use crate::disk::files_under;
use crate::seeds::for_each_seed;
use crate::world::{World, schema, simulate};

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const ONLY: PartitionId = PartitionId(0);
pub const SECOND: Duration = Duration::from_secs(1);

/// Runs a script on an imported graph, and then demands that every replica has every write.
fn scenario(servers: usize, script: impl AsyncFn(&Arc<World>)) {
    for seed in 0..3 {
        simulate(seed, servers, schema(1), async |world| {
            world.import(None).await;
            script(world).await;
            world.heal().await;
            world.ids().for_each(|id| world.cut_power(id));
            world.heal().await;
        });
    }
}

fn is_of_kind(path: &Path, kind: &str) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().split('.').next() == Some(kind))
}

/// Whether it is a file of this kind, or the parity of one.
pub fn holds_kind(path: &Path, kind: &str) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().split('.').any(|it| it == kind))
}

fn is_part_file(path: &Path) -> bool {
    path.parent().is_some_and(|dir| dir.ends_with("parts"))
}

impl World {
    async fn write_row(&self) {
        self.write(A, &self.compose(&[(1, 2), (3, 4)], &[5])).await.unwrap();
    }

    /// Stops C, and makes two writes. The others then have the first only in their checkpoints, and the
    /// second only as a part.
    pub async fn write_scarce_copies(&self) {
        self.ids().filter(|&id| id == C).for_each(|id| self.kill(id));
        self.set_free_mib(Some(100));
        self.write_row().await;
        let is_bare = |id: usize| self.machines[id].drive.lock().part_files().is_empty();
        self.until("the part is dropped", || self.ids().take(2).all(is_bare)).await;
        self.set_free_mib(None);
        sleep(SECOND).await;
        self.write_row().await;
    }

    pub fn has_all(&self, id: usize) -> bool {
        self.serving(id, ONLY).is_some_and(|replica| replica.applied() == self.state().newest())
    }

    pub fn set_free_mib(&self, free_mib: Option<u64>) {
        self.machines.iter().for_each(|machine| machine.drive.lock().free_mib = free_mib);
    }

    fn files(&self, id: usize, kind: &str) -> Vec<PathBuf> {
        let mut files = files_under(&self.machines[id].drive.lock().data().join("replicas"));
        files.retain(|path| is_of_kind(path, kind));
        files
    }

    /// Flips a bit at an offset in a server's one file of this kind. The file loses its parity, so that
    /// only another copy of its contents can mend it.
    pub fn flip(&self, id: usize, kind: &str, offset: usize) {
        let [path] = &self.files(id, kind)[..] else { panic!("{id} must have one file of {kind}") };
        self.flip_in(id, path, offset);
        self.remove_parity(id, path);
    }

    fn remove_parity(&self, id: usize, path: &Path) {
        let parity = format!("parity.{}", path.file_name().unwrap().display());
        let all = files_under(&self.machines[id].drive.lock().data());
        all.iter().filter(|it| it.ends_with(&parity)).try_for_each(fs::remove_file).unwrap();
    }

    fn flip_in(&self, id: usize, path: &Path, offset: usize) {
        let mut bytes = fs::read(path).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
        self.machines[id].drive.lock().has_flipped_bits = true;
    }

    fn restart_all(self: &Arc<Self>) {
        self.ids().for_each(|id| self.cut_power(id));
        self.ids().for_each(|id| self.start(id));
    }

    /// Waits until every replica is up to date, and has only sound files.
    pub async fn mended(&self) {
        let is_sound = |id| self.serving(id, ONLY).is_some_and(|it| it.scrub(&mut |_| ()).is_ok());
        self.until("every replica is sound", || self.ids().all(is_sound)).await;
    }
}

#[test]
fn parts_that_cannot_be_read_for_a_long_time_are_kept() {
    for failing in [Call::Open, Call::Stat, Call::Read] {
        scenario(3, async |world| {
            world.write_scarce_copies().await;
            for id in [A, B] {
                world.fail(id, move |call, path| call == failing && is_part_file(path));
            }
            world.restart_all();
            sleep(100 * SECOND).await;
            world.stop_failing();
        });
    }
}

#[test]
fn a_file_of_parts_that_can_never_be_read_stops_nothing_and_goes_once_it_is_needless() {
    scenario(3, async |world| {
        world.write_row().await;
        world.catch_up().await;
        world.fail(A, |call, path| call == Call::Read && path.ends_with("parts/0"));
        world.restart_all();
        world.catch_up().await;
        world.settle().await;
    });
}

#[test]
fn a_damaged_record_hides_no_later_part() {
    scenario(3, async |world| {
        world.kill(C);
        for _ in 0..5 {
            world.write_row().await;
        }
        for (id, record) in [(A, 0), (B, 2)] {
            world.cut_power(id);
            let path = world.machines[id].drive.lock().part_files().remove(0);
            let bytes = fs::read(&path).unwrap();
            let length = |at: usize| u32::from_le_bytes(*bytes[at + 20..].first_chunk().unwrap());
            let start = (0..record).fold(16, |at, _| at + 40 + length(at) as usize);
            world.flip_in(id, &path, start + 3);
        }
    });
}

#[test]
fn the_only_checkpoint_of_a_write_is_not_replaced_by_an_older_one() {
    for kind in ["neighbors", "versions", "manifest"] {
        scenario(3, async |world| {
            world.write_scarce_copies().await;
            for id in [A, B] {
                world.fail(id, move |call, path| call == Call::Open && holds_kind(path, kind));
            }
            world.restart_all();
            sleep(100 * SECOND).await;
            world.stop_failing();
        });
    }
}

#[test]
fn the_only_checkpoint_of_a_write_is_mended_with_a_file_of_an_older_one() {
    scenario(3, async |world| {
        world.write_scarce_copies().await;
        world.wipe(B);
        world.flip(A, "rows", 0);
        world.restart_all();
        world.mended().await;
    });
}

#[test]
fn a_replica_that_cannot_be_mended_does_not_wait_long_for_a_peers_checkpoint() {
    scenario(3, async |world| {
        world.machines[A].drive.lock().free_mib = Some(100);
        world.write_row().await;
        world.until("A has saved it", || !world.files(A, "log").is_empty()).await;
        world.flip(A, "log", 0);
        world.restart(A).await;
        let began = Instant::now();
        world.catch_up().await;
        assert!(began.elapsed() < 5 * SECOND, "it took {:?}", began.elapsed());
    });
}

#[test]
fn three_replicas_with_different_damaged_files_make_a_whole_one() {
    for kinds in [["rows", "neighbors", "directory"], ["versions", "log", "manifest"]] {
        scenario(3, async |world| {
            world.write_row().await;
            world.settle().await;
            world.ids().for_each(|id| world.cut_power(id));
            world.ids().for_each(|id| world.flip(id, kinds[id], 0));
            world.restart_all();
            world.mended().await;
        });
    }
}

#[test]
fn three_replicas_with_the_same_file_damaged_in_different_places_make_a_whole_one() {
    scenario(3, async |world| {
        world.write_scarce_copies().await;
        world.ids().for_each(|id| world.flip(id, "rows", 8 * id));
        world.restart_all();
        world.mended().await;
    });
}

#[test]
fn a_manifest_that_is_damaged_while_in_use_is_written_again_without_a_peer() {
    scenario(1, async |world| {
        world.write_row().await;
        world.settle().await;
        world.flip(A, "manifest", 9);
        world.mended().await;
    });
}

#[test]
fn a_copy_that_failed_to_open_does_not_replace_a_replica_that_went_on() {
    scenario(3, async |world| {
        world.write_scarce_copies().await;
        world.heal().await;
        // A finished copy has a higher number than the folder in use.
        let manifest = world.files(A, "manifest").remove(0);
        let copy = manifest.parent().unwrap().with_file_name(u64::MAX.to_string());
        fs::create_dir(&copy).unwrap();
        for file in files_under(manifest.parent().unwrap()) {
            fs::copy(&file, copy.join(file.file_name().unwrap())).unwrap();
        }
        world.write_scarce_copies().await;
        world.wipe(B);
        world.restart_all();
    });
}

#[test]
fn copies_that_cannot_be_opened_do_not_pile_up() {
    scenario(1, async |world| {
        world.write_row().await;
        let has_failed = Arc::new(AtomicBool::new(false));
        let noted = has_failed.clone();
        world.fail(A, move |call, path| {
            let is_numbered = |dir: &Path| !dir.ends_with("mend") && !dir.ends_with("0");
            let fails = call == Call::Open
                && is_of_kind(path, "ids")
                && path.parent().is_some_and(is_numbered);
            noted.fetch_or(fails, Ordering::Relaxed);
            fails
        });
        world.started(A).unwrap().replicas.condemn(ONLY, "a passing fault");
        sleep(60 * SECOND).await;
        assert!(has_failed.load(Ordering::Relaxed) && world.files(A, "manifest").len() <= 3);
        world.stop_failing();
    });
}

/// Has each server save a different number of writes, so that only the import's files are in common.
async fn save_different_epochs(world: &Arc<World>) {
    // The servers now keep the import as their earlier checkpoint.
    sleep(SECOND).await;
    for id in world.ids() {
        world.write_row().await;
        world.catch_up().await;
        world.serving(id, ONLY).unwrap().compact(&mut |_| ()).unwrap();
    }
    world.ids().for_each(|id| world.cut_power(id));
}

#[test]
fn replicas_whose_latest_files_are_all_damaged_go_back_and_apply_the_writes_again() {
    for kinds in [["log", "versions", "manifest"], ["manifest"; 3], ["log"; 3]] {
        for servers in [1, 3] {
            scenario(servers, async |world| {
                save_different_epochs(world).await;
                world.ids().for_each(|id| world.flip(id, kinds[id], 0));
                world.restart_all();
                world.mended().await;
            });
        }
    }
}

/// Has each server save files that no other has, and waits until the parts of their writes are gone. By then the
/// servers have taken the files of one of them.
pub async fn save_scarce_files(world: &Arc<World>) {
    save_different_epochs(world).await;
    world.heal().await;
    world.settle().await;
    world.ids().for_each(|id| world.cut_power(id));
}

impl World {
    /// Empties a server's files of a kind, with their parity and tables of contents.
    fn destroy(&self, id: usize, kind: &str) {
        let all = files_under(&self.machines[id].drive.lock().data());
        all.iter().filter(|it| holds_kind(it, kind)).for_each(|it| fs::write(it, []).unwrap());
        self.machines[id].drive.lock().has_flipped_bits = true;
    }

    /// Fills a file with zeros, and deletes its parity, which would mend so small a file.
    fn overwrite(&self, id: usize, path: &Path) {
        fs::write(path, vec![0; fs::metadata(path).unwrap().len() as usize]).unwrap();
        self.remove_parity(id, path);
        self.machines[id].drive.lock().has_flipped_bits = true;
    }

    /// Damages the oldest file of a kind, and all links to it, but not its parity.
    pub fn harm(&self, id: usize, kind: &str, harm: fn(&mut Vec<u8>)) {
        let path = self.files(id, kind).remove(0);
        let mut bytes = fs::read(&path).unwrap();
        harm(&mut bytes);
        fs::write(path, bytes).unwrap();
        self.machines[id].drive.lock().has_flipped_bits = true;
    }
}

#[test]
fn damaged_files_that_no_peer_has_are_mended_from_their_parity() {
    let harms: [fn(&mut Vec<u8>); 3] = [|it| it[9] ^= 4, |it| it.fill(0), Vec::clear];
    for kinds in [["log", "log", "versions"], ["versions"; 3]] {
        for servers in [1, 3] {
            scenario(servers, async |world| {
                save_scarce_files(world).await;
                world.ids().for_each(|id| world.harm(id, kinds[id], harms[id]));
                world.restart_all();
                world.mended().await;
            });
        }
    }
}

#[test]
fn one_replicas_lists_are_joined_with_anothers_rows() {
    for kinds in [["log", "log", "versions"], ["versions", "log", "versions"]] {
        scenario(3, async |world| {
            save_scarce_files(world).await;
            world.ids().for_each(|id| world.destroy(id, kinds[id]));
            world.restart_all();
            world.mended().await;
        });
    }
}

/// Has each server save six writes in steps that no other takes, lets them converge, and stops them.
async fn save_in_different_steps(world: &Arc<World>) {
    for write in 0..6 {
        // Each write is much smaller than the last, so that a checkpoint does not absorb an earlier log.
        let edges = Vec::from_iter((0..4096 >> (2 * write)).map(|at| (at % 16, at / 16 % 16)));
        world.write(A, &world.compose(&edges, &[5, 6 + write as i64])).await.unwrap();
        world.catch_up().await;
        world.serving(write % 3, ONLY).unwrap().compact(&mut |_| ()).unwrap();
    }
    world.settle().await;
    world.ids().for_each(|id| world.cut_power(id));
}

/// Destroys the first of A's files of these kinds, the second of B's and the last of C's, so that every write
/// is left on some server.
async fn destroy_a_different_file_on_each(world: &Arc<World>, kinds: &[&str]) {
    save_in_different_steps(world).await;
    for (id, kind) in world.ids().flat_map(|id| kinds.iter().map(move |kind| (id, kind))) {
        let mut files = world.files(id, kind);
        files.sort_by_key(|it| FileEntry::epoch_in(&it.file_name().unwrap().to_string_lossy()));
        world.overwrite(id, &files[id.min(files.len() - 1)]);
    }
}

#[test]
fn replicas_that_have_all_lost_rows_or_lists_are_mended() {
    for kinds in [&["versions"][..], &["log"], &["versions", "log"]] {
        scenario(3, async |world| {
            destroy_a_different_file_on_each(world, kinds).await;
            world.restart_all();
            world.mended().await;
        });
    }
}

#[test]
fn logs_that_are_all_damaged_in_one_page_are_mended_by_a_vote() {
    scenario(3, async |world| {
        save_in_different_steps(world).await;
        for id in world.ids() {
            for path in world.files(id, "log") {
                world.flip_in(id, &path, 10 + id);
                world.remove_parity(id, &path);
            }
        }
        world.restart_all();
        world.mended().await;
    });
}

#[test]
fn calls_may_fail_and_power_may_be_lost_while_all_replicas_are_mended() {
    for_each_seed(|seed| {
        simulate(seed, 3, schema(1), async |world| {
            world.import(None).await;
            destroy_a_different_file_on_each(world, &["versions", "log"]).await;
            for id in world.ids() {
                let dice = Mutex::new(StdRng::seed_from_u64(seed << 8 | id as u64));
                let one_in = [30, 200, 1000][world.roll(0..3)];
                world.fail(id, move |_, _| dice.lock().random_ratio(1, one_in));
            }
            world.restart_all();
            for _ in 0..4 {
                sleep(world.millis(5000..7000)).await;
                let id = world.roll(world.ids());
                world.cut_power(id);
                world.start(id);
            }
            world.stop_failing();
            world.heal().await;
            world.ids().for_each(|id| world.cut_power(id));
            world.heal().await;
        });
    });
}

#[test]
fn lists_are_not_joined_with_rows_that_lack_a_write() {
    scenario(3, async |world| {
        save_scarce_files(world).await;
        world.heal().await;
        world.write_row().await;
        world.catch_up().await;
        world.serving(A, ONLY).unwrap().compact(&mut |_| ()).unwrap();
        world.fail(A, |call, path| call == Call::Open && holds_kind(path, "versions"));
        for id in [B, C] {
            world.fail(id, |call, path| call == Call::Open && holds_kind(path, "log"));
        }
        world.restart_all();
        sleep(100 * SECOND).await;
        world.stop_failing();
    });
}

#[test]
fn two_damaged_copies_of_an_imported_file_are_mended_after_the_third_is_lost() {
    scenario(3, async |world| {
        save_scarce_files(world).await;
        world.harm(A, "rows", |it| it[0] ^= 1);
        world.harm(B, "rows", |it| it[40] ^= 1);
        world.wipe(C);
        world.restart_all();
        world.mended().await;
    });
}

#[test]
fn files_of_an_earlier_release_get_their_parity_from_the_scrub() {
    scenario(1, async |world| {
        save_scarce_files(world).await;
        let all = files_under(&world.machines[A].drive.lock().data());
        all.iter().filter(|it| is_of_kind(it, "parity")).try_for_each(fs::remove_file).unwrap();
        world.start(A);
        sleep(40 * SECOND).await;
        world.harm(A, "versions", |it| it[0] ^= 1);
        world.mended().await;
    });
}

#[test]
fn a_file_that_its_parity_mends_wrongly_is_not_used() {
    scenario(1, async |world| {
        save_scarce_files(world).await;
        let log = world.files(A, "log").remove(0);
        let parity =
            |it: &Path| it.with_file_name(format!("parity.{}", it.file_name().unwrap().display()));
        let sound = fs::read(parity(&log)).unwrap();
        world.harm(A, "log", |it| it[9] ^= 4);
        // This parity is of the damaged file, so every block seems to be sound.
        let bytes = fs::read(&log).unwrap();
        let checksum = (xxh3_64(&bytes) as u32).to_le_bytes();
        fs::write(parity(&log), [&checksum[..], &bytes].concat()).unwrap();
        world.start(A);
        sleep(60 * SECOND).await;
        assert!(world.serving(A, ONLY).is_none());
        world.kill(A);
        fs::write(parity(&world.files(A, "log")[0]), sound).unwrap();
    });
}

#[test]
fn a_replica_whose_manifest_is_damaged_still_lends_the_only_sound_copy_of_a_file() {
    scenario(3, async |world| {
        save_different_epochs(world).await;
        world.ids().for_each(|id| world.flip(id, ["rows", "rows", "manifest"][id], 0));
        // Without its parts, C cannot go back to an earlier checkpoint.
        world.machines[C].drive.lock().part_files().iter().try_for_each(fs::remove_file).unwrap();
        world.restart_all();
        world.mended().await;
    });
}

#[test]
fn a_replica_does_not_go_back_if_it_lacks_a_write_since() {
    scenario(1, async |world| {
        save_different_epochs(world).await;
        let parts = world.machines[A].drive.lock().part_files().remove(0);
        world.flip_in(A, &parts, fs::metadata(&parts).unwrap().len() as usize - 1);
        world.fail(A, |call, path| call == Call::Open && holds_kind(path, "log"));
        world.restart_all();
        sleep(100 * SECOND).await;
        world.stop_failing();
    });
}

#[test]
fn the_scrub_replaces_a_file_that_can_no_longer_be_opened() {
    scenario(3, async |world| {
        let broken = world.files(A, "ids").remove(0);
        let lost = broken.clone();
        world.fail(A, move |call, path| call == Call::Open && path == lost);
        world.until("it is replaced", || !broken.exists()).await;
    });
}

#[test]
fn a_folder_that_can_never_be_listed_is_replaced_by_a_peers_checkpoint() {
    scenario(3, async |world| {
        world.write_row().await;
        let is_the_upload = |dir: &Path| {
            dir.file_stem().is_some_and(|name| name == "0")
                && dir.iter().nth_back(2).is_some_and(|root| root == "replicas")
        };
        // A rename touches only the folder's parent.
        world
            .fail(A, move |call, path| call != Call::Rename && path.ancestors().any(is_the_upload));
        world.restart_all();
    });
}

#[test]
fn the_only_checkpoint_of_a_write_is_kept_while_its_folder_cannot_be_listed() {
    for is_restarted in [false, true] {
        scenario(3, async |world| {
            world.write_scarce_copies().await;
            for id in [A, B] {
                world.fail(id, |call, path| {
                    let is_generation = path.iter().nth_back(2).is_some_and(|it| it == "replicas");
                    is_of_kind(path, "manifest") || (call == Call::List && is_generation)
                });
                world.started(id).unwrap().replicas.condemn(ONLY, "a passing fault");
            }
            if is_restarted {
                world.restart_all()
            } else {
                world.start(C)
            }
            sleep(100 * SECOND).await;
            world.stop_failing();
        });
    }
}

#[test]
fn two_bad_pages_of_a_long_history_are_mended_though_the_first_repair_trusts_one() {
    let timed = Some(Timed { first_clock: 0, ..Timed::default() });
    simulate(0, 3, Schema { timed, ..schema(1) }, async |world| {
        world.import(None).await;
        let replica = || world.serving(A, ONLY).unwrap();
        for _ in 0..30 {
            world.write(A, &world.compose(&[(1, 2); 10], &[])).await.unwrap();
            sleep(4 * SECOND).await;
        }
        world.settle().await;
        let old = replica().checkpoint();
        assert!(old.manifest().has_long_history());
        let first =
            |kind| old.manifest().files.iter().find(|it| it.name.starts_with(kind)).unwrap();
        let damaged = ["segment.", "tally."].map(first);
        for path in damaged.map(|file| old.path(file)) {
            world.flip_in(A, &path, 0);
            world.remove_parity(A, &path);
        }
        let is_new = || world.serving(A, ONLY).is_some_and(|it| it.checkpoint().dir() != old.dir());
        world.until("the replica is replaced", is_new).await;
        assert_eq!(
            damaged.map(|it| it.verify(replica().checkpoint().dir()).is_ok()),
            [true, false]
        );
        world.mended().await;
        world.heal().await;
    });
}
