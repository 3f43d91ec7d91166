//! A member of the catalog whose log has been changed behind its checksums, as a bug would change it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::common::{CALL, Service, eventually};
use shoal_client::At;
use xxhash_rust::xxh3::xxh3_64;

/// The bytes before each frame of the log: its length, a checksum of that, and one of the frame.
const HEADER_BYTES: usize = 24;

/// Replaces `old` by `new` wherever the log of a stopped member has it.
fn rewrite_log(data: &Path, old: &[u8], new: &[u8]) {
    let path = data.join("catalog/log");
    let (mut log, mut replaced) = (std::fs::read(&path).unwrap(), 0);
    let mut rest = &mut log[..];
    while let Some((header, after)) = rest.split_first_chunk_mut::<HEADER_BYTES>() {
        let length = u64::from_le_bytes(*header.first_chunk().unwrap()) as usize;
        let Some((frame, after)) = after.split_at_mut_checked(length) else { break };
        while let Some(at) = frame.windows(old.len()).position(|bytes| bytes == old) {
            frame[at..][..old.len()].copy_from_slice(new);
            header[16..].copy_from_slice(&xxh3_64(frame).to_le_bytes());
            replaced += 1;
        }
        rest = after;
    }
    assert!(replaced > 0, "the log does not have {old:?}");
    std::fs::write(path, log).unwrap();
}

/// The folders of a server's replicas. One that is set aside or copied again has another name.
fn replica_folders(data: &Path) -> BTreeSet<PathBuf> {
    let within = |dir: PathBuf| dir.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let homes = within(data.join("graphs")).flat_map(|graph| within(graph.join("replicas")));
    homes.flat_map(within).collect()
}

/// Changes the log of server 0, and waits until the status has a problem of that server with these words.
/// The server must keep its replicas, and the others must go on.
fn assert_reported(old: &[u8], new: &[u8], words: &str) {
    let mut service = Service::start(3);
    let client = service.client();
    let ack = service.write(&client, service.nth_write(0));
    client.snapshot(At::Epoch(ack.epoch), &CALL).unwrap().pin("marker", &CALL).unwrap();
    // A member that lacked the entry could be sent the changed one, if server 0 won the next election.
    for server in service.cluster.servers() {
        let log = server.data.join("catalog/log");
        eventually("every member has logged the pin", || {
            std::fs::read(&log).unwrap().windows(6).any(|it| it == b"marker")
        });
    }
    let data = service.cluster.servers()[0].data.clone();
    service.cluster.kill(0);
    let replicas = replica_folders(&data);
    rewrite_log(&data, old, new);
    service.cluster.restart(0).unwrap();

    eventually("the status says so", || {
        let says_so = |it: &String| it.starts_with("server 0: ") && it.contains(words);
        service.status().is_some_and(|it| !it.healthy && it.problems.iter().any(says_so))
    });
    service.write(&client, service.nth_write(1));
    service.assert_nothing_is_lost(&client);
    assert_eq!(replica_folders(&data), replicas);
}

#[test]
fn a_member_that_cannot_decode_an_entry_halts_and_says_so() {
    assert_reported(b"marker", b"mark\xff\xff", "cannot be decoded");
}

#[test]
fn a_member_that_has_lost_a_graph_halts_and_its_server_keeps_the_replicas() {
    // No graph may have such a name, so this member refuses the import.
    assert_reported(b"default", b"de ault", "differs from that of the other members");
}
