//! Every call, with every kind of token and with none.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::process::Command;
use std::time::Duration;

use shoal_check::record::Contents;
use shoal_client::{Client, Options};
use shoal_local::http_get;
use shoal_protocol::access::Right;
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::reads::{self, Reply, Request, Work};
use shoal_protocol::version::Level;
use shoal_protocol::{Dialer, Error};
use shoal_types::{Epoch, GraphId};
use tonic::codegen::{Service, http};
use tonic::{Code, Status};

use crate::common::*;
use crate::locked::{Keys, Locked};

/// Every method in the `.proto` files, as `Service/Method`.
fn methods() -> Vec<String> {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../protocol/proto")).unwrap();
    let text: String =
        files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
    let (mut service, mut methods) = ("", Vec::new());
    for line in text.lines() {
        match line.trim().split([' ', '(']).collect::<Vec<_>>()[..] {
            ["service", name, ..] => service = name,
            ["rpc", name, ..] => methods.push(format!("{service}/{name}")),
            _ => {}
        }
    }
    methods
}

/// As docs/security.md has it.
fn documented_right(method: &str) -> Right {
    match method.split_once('/').unwrap() {
        ("Graph", "Resolve" | "Describe" | "Sample" | "Features") | ("Admin", "Status") => {
            Right::Read
        }
        (
            "Graph",
            "MoveClock" | "DropFeatures" | "AddNodeType" | "AddEdgeType" | "ChangeRules" | "Erase"
            | "AwaitErasure",
        ) => Right::Admin,
        ("Graph", _) => Right::Write,
        ("Admin" | "Backup" | "Import", _) => Right::Admin,
        _ => Right::Server,
    }
}

/// Whether a call without a body is turned away for its token. Otherwise it fails for its body.
async fn is_refused(dialer: &Dialer, address: &str, path: &str) -> bool {
    let mut channel = dialer.channel(address).unwrap();
    std::future::poll_fn(|context| channel.poll_ready(context)).await.unwrap();
    let request = http::Request::post(path).header("content-type", "application/grpc");
    let response = channel.call(request.body(Default::default()).unwrap()).await.unwrap();
    let status = Status::from_header_map(response.headers());
    response.status() == 401 || status.is_some_and(|status| status.code() == Code::Unauthenticated)
}

#[test]
fn every_call_is_refused_without_its_right() {
    let locked = Locked::start();
    let foreign = Keys::make(&locked.dir.path().join("foreign")).token(Right::Server);
    let strangers =
        [Dialer::default(), locked.keys.dialer(None), locked.keys.dialer(Some(&foreign))];
    let holders =
        Right::ALL.map(|right| (Some(right), locked.keys.dialer(Some(&locked.keys.token(right)))));
    let mut calls: Vec<_> = methods()
        .iter()
        .map(|name| (format!("/shoal.v1.{name}"), documented_right(name)))
        .collect();
    assert!(calls.len() >= 15, "{calls:?}");
    calls.extend([("/metrics".into(), Right::Read), ("/anything/else".into(), Right::Server)]);

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        for (held, dialer) in strangers.map(|dialer| (None, dialer)).iter().chain(&holders) {
            for (path, needed) in &calls {
                let refused = is_refused(dialer, locked.first(), path).await;
                assert_eq!(refused, *held < Some(*needed), "{path} with {held:?}");
            }
        }
    });
    let plainly =
        ["/health", "/ready", "/metrics"].map(|page| http_get(locked.first(), page).unwrap().0);
    assert_eq!(plainly, [200, 200, 401]);
}

#[test]
fn clients_do_what_their_tokens_allow_and_no_secret_is_logged() {
    let locked = Locked::start();
    for same_host in [false, true] {
        locked.assert_serves(&locked.client(Right::Read, same_host));
    }
    let contents = Contents { src: vec![], dst: vec![], ids: (0..50_000).collect(), version: 1 };
    let refused = send(&locked.client(Right::Read, false), &contents, "key", &CALL);
    assert!(
        matches!(&refused, Err(Error::Unauthorized(why)) if why.contains("write right")),
        "{refused:?}"
    );
    // Requests and replies of many TLS records.
    let writer = locked.client(Right::Write, false);
    send(&writer, &contents, "key", &CALL).unwrap();
    assert!(*writer.features(&contents.ids, &CALL).unwrap().x == contents.rows(ROW_BYTES));

    let secrets = Right::ALL.map(|right| locked.keys.token(right));
    let wrong = format!("{}0", secrets[0]);
    for token in [None, Some(wrong)] {
        assert!(matches!(locked.connect(token, true), Err(Error::Unauthorized(_))));
    }
    let without_tls = Options { token: Some(secrets[0].clone()), ..Options::default() };
    let refused = Client::connect(locked.first(), without_tls).map(drop);
    assert!(
        matches!(&refused, Err(Error::Unauthorized(why)) if why.contains("TLS")),
        "{refused:?}"
    );

    let mut status = Command::new(SHOAL);
    status.args(["status", "--json", "--cluster", locked.first()]);
    assert!(!status.output().unwrap().status.success());
    status.env("SHOAL_TLS_CA", locked.keys.authority()).env("SHOAL_TOKEN", &secrets[0]);
    assert!(status.output().unwrap().status.success());

    for server in locked.cluster.servers() {
        let log = fs::read_to_string(&server.log).unwrap();
        assert!(log.contains("DEBUG") && secrets.iter().all(|secret| !log.contains(secret)));
    }
}

/// Greets as a reader, asks about no nodes, and returns the last word.
fn greet(mut stream: impl Read + Write, token: Option<&str>) -> Reply {
    let mut bytes = frames::greeting(token.map(|token| token.parse().unwrap()).as_ref());
    let (graph, epoch, patience, pieces) = (GraphId(0), Epoch(1), PATIENCE, vec![]);
    let read = reads::Read {
        claim: Default::default(),
        graph,
        map_version: u64::MAX,
        epoch,
        patience,
        work: Work::Ids,
        pieces,
        per_node: Default::default(),
        sections: Vec::new(),
        knows_rule_changes: true,
        level: Level::own(),
        outlook: None,
        erased: Default::default(),
        changes_since: vec![],
        usual_rows: Vec::new(),
        urgency: Default::default(),
        dtype: None,
    };
    frames::put(&mut bytes, &Request::Read(read), |_| ());
    stream.write_all(&bytes).unwrap();
    let mut inbox = Inbox::new(0);
    loop {
        inbox.fill(&mut stream).unwrap();
        while let Some((reply, _)) = inbox.take().unwrap() {
            if !matches!(reply, Reply::Map(_)) {
                return reply;
            }
        }
    }
}

#[test]
fn a_reader_on_the_same_host_needs_the_same_token() {
    let locked = Locked::start();
    let token = locked.keys.token(Right::Read);
    let plain = || TcpStream::connect(locked.first()).unwrap();
    assert!(matches!(greet(plain(), Some(&token)), Reply::Unauthorized(_)));

    let encrypted = locked.keys.dialer(None).encrypt(plain()).unwrap();
    let Reply::Done(report) = greet(encrypted, Some(&token)) else {
        panic!("the token was not accepted");
    };
    let local_socket = SocketAddr::from_abstract_name(report.local_socket.unwrap().name()).unwrap();
    let knock = |token| greet(UnixStream::connect_addr(&local_socket).unwrap(), token);
    assert!(matches!(knock(None), Reply::Unauthorized(_)));
    assert!(matches!(knock(Some("a-guess")), Reply::Unauthorized(_)));
    assert!(matches!(knock(Some(&token)), Reply::Done(_)));

    let pass = report.pass.unwrap().token();
    assert!(matches!(knock(Some(pass.reveal())), Reply::Done(_)));
    let encrypted = locked.keys.dialer(None).encrypt(plain()).unwrap();
    assert!(matches!(greet(encrypted, Some(pass.reveal())), Reply::Unauthorized(_)));
}

#[test]
fn a_client_tells_nothing_to_a_server_of_another_authority() {
    let locked = Locked::start();
    let other = Keys::make(&locked.dir.path().join("other"));
    let (token, tls_ca) = (Some(locked.keys.token(Right::Read)), Some(other.authority()));
    let options = Options { token, tls_ca, timeout: Duration::from_secs(3), ..Options::default() };
    let error = Client::connect(locked.first(), options).err().unwrap();
    assert!(error.to_string().contains("certificate"), "{error}");
    let dialer = other.dialer(Some(&locked.keys.token(Right::Read)));
    assert!(shoal_client::admin::Admin::new(locked.first(), &dialer).unwrap().status().is_err());
}
