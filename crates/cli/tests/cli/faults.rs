//! A short run of `shoal check`, with most kinds of fault. `make faults` is the long one.

use crate::common::shoal;

/// These machines may be small and busy, so the limits on time are loose here.
fn check(seed: &str, kinds: &[&str]) {
    check_with(&[], seed, kinds);
}

fn check_with(flags: &[&str], seed: &str, kinds: &[&str]) {
    let (faults, only) = (kinds.len().to_string(), kinds.join(","));
    let command = ["check", "--seed", seed, "--faults", &faults, "--only", &only, "--slack", "10s"];
    let output = shoal(&[&command, flags].concat());
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{said}");
    // In CI, these tests have the machine to themselves.
    let is_quiet = std::env::var_os("SHOAL_QUIET_MACHINE").is_some();
    assert!(!(is_quiet && said.contains("only the slack excused")), "{said}");
}

#[test]
fn processes_and_links_fail() {
    check(
        "1",
        &["kill", "pause", "cut", "cut-inbound", "cut-outbound", "loss-and-delay", "clock-jump"],
    );
}

#[test]
fn disks_fail() {
    check(
        "2",
        &[
            "power-loss",
            "wipe",
            "rollback",
            "torn-files",
            "flip-running",
            "full-disk",
            "failed-fsync",
        ],
    );
}

#[test]
fn threads_descriptors_and_name_servers_fail() {
    check("4", &["no-threads", "no-descriptors", "crowd", "silent-name"]);
}

#[test]
fn memory_runs_short() {
    check("5", &["memory-limit", "memory-limit"]);
}

#[test]
fn disks_run_short() {
    check("7", &["disk-limit", "disk-limit"]);
}

#[test]
fn majorities_fail() {
    check("3", &["power-loss-all", "two-replicas-gone", "trap", "catalog-trap"]);
}

#[test]
fn every_disk_is_put_back() {
    check("6", &["folders-put-back", "images-put-back", "restore"]);
}

#[test]
fn servers_fail_while_a_window_moves_and_clients_read_the_past() {
    check_with(&["--time"], "5", &["kill", "wipe", "rollback", "power-loss-all"]);
}

#[test]
fn servers_fail_under_types_and_groups_that_come_and_go() {
    check_with(&["--typed", "--time", "--servers", "3"], "1", &["kill", "wipe", "power-loss-all"]);
}

#[test]
fn servers_fail_while_edges_are_removed_and_a_feed_lags() {
    check_with(&["--removals", "--servers", "3"], "1", &["wipe", "feed-lags"]);
}

#[test]
fn servers_fail_while_batches_are_drawn_by_weight() {
    check_with(&["--weights", "--removals", "--servers", "3"], "1", &["kill", "feed-lags"]);
}

#[test]
fn servers_fail_while_a_feed_lags_or_stops() {
    check_with(&["--typed", "--servers", "3"], "1", &["feed-lags", "feed-stops"]);
}

#[test]
fn servers_with_readers_fail() {
    let kinds = ["kill", "pause", "wipe", "rollback", "replace", "two-replicas-gone", "trap"];
    check_with(&["--readers", "--servers", "6"], "3", &kinds);
}

#[test]
fn replicas_with_many_groups_keep_the_same_files() {
    check_with(&["--many-groups", "--servers", "3"], "1", &["kill"]);
}

#[test]
fn zones_fail() {
    check_with(&["--servers", "6"], "2", &["zone-down", "drain", "zone-down"]);
}
