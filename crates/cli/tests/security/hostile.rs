//! Random, cut-off and slow input on a server's port, with keys and without.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shoal_local::Cluster;
use shoal_protocol::access::Right;
use shoal_protocol::reads::{self, Request, Work};
use shoal_protocol::version::Level;
use shoal_protocol::{frames, handles};
use shoal_types::Owners;
use shoal_types::{Epoch, Handle, PartitionId};

use crate::common::*;
use crate::locked::{Keys, Locked};

/// How a reader, a gRPC client, a browser, a TLS client and a reader with TLS begin.
fn openings(client: &shoal_client::Client, keys: &Keys) -> [Vec<u8>; 5] {
    let mut reader = frames::greeting(None);
    let (epoch, pieces) = (Epoch(1), vec![(PartitionId(0), 2)]);
    let read = reads::Read {
        claim: claim_of(client),
        graph: client.schema().graph,
        map_version: 0,
        epoch,
        patience: PATIENCE,
        work: Work::Rows,
        pieces,
        per_node: Default::default(),
        dtype: None,
        sections: Vec::new(),
        knows_rule_changes: true,
        level: Level::own(),
        outlook: None,
        erased: Default::default(),
        changes_since: vec![(PartitionId(0), shoal_types::TableId::ROWS, epoch)],
        usual_rows: Vec::new(),
        urgency: Default::default(),
    };
    let nodes = [Handle::imported(0), Handle::imported(3)];
    frames::put(&mut reader, &Request::Read(read), |body| {
        handles::put_piece(body, Owners::new(3), &nodes)
    });

    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    };
    // In HPACK: POST, http, the path, and the type of the contents.
    let headers = b"\x83\x86\x04\x15/shoal.v1.Graph/Write\x5f\x10application/grpc";
    let grpc = [
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec(),
        frame(4, 0, 0, &[]),
        frame(1, 4, 1, headers),
        frame(0, 1, 1, b"\0\0\0\0\x03\x0a\x01k"),
    ];
    let mut tls = keys.dialer(None).encrypt(std::io::Cursor::new(Vec::new())).unwrap();
    tls.flush().unwrap();
    let tls_reader = tls.socket().get_ref().clone();
    let tls = tls_reader[frames::TLS_PREAMBLE.len()..].to_vec();
    [
        reader,
        grpc.concat(),
        b"GET /metrics HTTP/1.1\r\nHost: shoal\r\n\r\n".to_vec(),
        tls,
        tls_reader,
    ]
}

/// Sends each opening cut short, with bytes changed, and with noise after it.
fn batter(address: &str, openings: &[Vec<u8>]) {
    let mut chance = SmallRng::seed_from_u64(1);
    for opening in openings.iter().cycle().take(1200) {
        let mut bytes = opening.clone();
        let at = chance.random_range(0..bytes.len());
        match chance.random_range(0..3) {
            0 => bytes.truncate(at),
            1 => bytes[at] = chance.random(),
            _ => drop(bytes.splice(at.., (0..5000).map(|_| chance.random()))),
        }
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(&bytes).and_then(|()| stream.shutdown(std::net::Shutdown::Write)).ok();
        let ended = stream.read_to_end(&mut Vec::new());
        assert!(!ended.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "{bytes:?}");
    }
}

/// Keeps 200 connections dripping while `meanwhile` runs, and then until the server has closed them.
fn drip(address: &str, openings: &[Vec<u8>], meanwhile: impl FnOnce() + Send) {
    let mut slow: Vec<_> = (openings.iter().cycle().take(200))
        .map(|opening| (TcpStream::connect(address).unwrap(), opening.iter()))
        .collect();
    std::thread::scope(|scope| {
        scope.spawn(meanwhile);
        // A byte a second takes longer than any deadline to finish even the shortest greeting.
        for _ in 0..PATIENCE.as_secs() / 2 {
            slow.retain_mut(|(stream, rest)| stream.write(&[*rest.next().unwrap_or(&0)]).is_ok());
            std::thread::sleep(Duration::from_secs(u64::from(!slow.is_empty())));
        }
        assert_eq!(slow.len(), 0, "slow connections are still open");
    });
}

fn assert_unharmed(cluster: &mut Cluster) {
    assert_eq!(cluster.exit_status(0), None);
    let log = std::fs::read_to_string(&cluster.servers()[0].log).unwrap();
    assert!(!log.contains("panicked"), "{log}");
}

#[test]
fn a_cluster_with_keys_serves_through_hostile_input() {
    let mut locked = Locked::start();
    let client = locked.client(Right::Read, false);
    let openings = openings(&client, &locked.keys);
    drip(locked.first(), &openings, || {
        batter(locked.first(), &openings);
        locked.assert_serves(&locked.client(Right::Read, false));
    });
    // Connections that were let in have outlived the others' deadline.
    locked.assert_serves(&client);
    assert_unharmed(&mut locked.cluster);
}

#[test]
fn a_cluster_without_keys_serves_through_hostile_input() {
    let (mut service, dir) = (Service::start(3), tempfile::TempDir::new().unwrap());
    let openings = openings(&service.client(), &Keys::make(&dir.path().join("keys")));
    let address = &service.cluster.servers()[0].address;
    drip(address, &openings, || {
        batter(address, &openings);
        service.write(&service.client(), service.nth_write(0));
    });
    service.assert_nothing_is_lost(&service.client());
    assert_unharmed(&mut service.cluster);
}

#[test]
fn a_reader_that_was_let_in_cannot_drag_a_request_out() {
    let service = Service::start(1);
    let mut stream = TcpStream::connect(service.cluster.address()).unwrap();
    let lengths = [1u32, 1 << 20].map(u32::to_le_bytes).concat();
    stream.write_all(&[frames::greeting(None), lengths].concat()).unwrap();
    eventually("the server hangs up", || stream.write(&[0]).is_err());
}

/// To TCP that looks like a network partition, after which the connection would stay silent for
/// seconds.
#[test]
fn a_caller_that_was_let_in_and_takes_no_answers_is_given_up() {
    let service = Service::start(1);
    let mut stream = TcpStream::connect(service.cluster.address()).unwrap();
    stream.write_all(&b"GET /metrics HTTP/1.1\r\nhost: shoal\r\n\r\n".repeat(1000)).unwrap();
    // Empty lines may come before a request.
    eventually("the server hangs up", || stream.write(b"\r\n").is_err());
}
