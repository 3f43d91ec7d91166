//! `shoal up` and `shoal down`, and servers that are given the wrong folder or port.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};

use crate::common::*;
use shoal_client::{Client, Options};
use shoal_local::{Layout, Port, http_get};
use tempfile::TempDir;

/// A folder for `shoal up`, whose servers are stopped however the test ends.
struct Folder {
    dir: TempDir,
    ports: Vec<Port>,
}

impl Folder {
    fn new() -> Self {
        Self { dir: TempDir::new().unwrap(), ports: Port::reserve(4).unwrap() }
    }

    fn run(&self, subcommand: &str, args: &[&str]) -> Output {
        shoal(&[&[subcommand, "--dir", self.dir.path().to_str().unwrap()], args].concat())
    }

    fn up(&self, servers: &str) -> Output {
        self.run("up", &["--servers", servers, "--port", &self.ports[0].number().to_string()])
    }

    fn layout(&self) -> Layout {
        Layout::read(self.dir.path()).unwrap().unwrap()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        self.run("down", &[]);
    }
}

fn succeeds(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn assert_refused(output: Output, naming: &[&str]) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{said}");
    naming.iter().for_each(|word| assert!(said.contains(word), "no {word:?} in: {said}"));
}

#[test]
fn up_starts_again_what_down_stopped_with_its_graph() {
    let (folder, files) = (Folder::new(), TempDir::new().unwrap());
    succeeds(folder.up("3"));
    let (layout, files) = (folder.layout(), files.path().to_str().unwrap());
    assert_eq!(layout.servers.len(), 3);
    for server in &layout.servers {
        assert!(server.data.is_dir() && Path::new(&format!("/proc/{}", server.pid)).exists());
        assert_eq!(server.metrics, format!("http://{}/metrics", server.address));
        assert_eq!(http_get(&server.address, "/metrics").unwrap().0, 200);
    }
    let size = ["--nodes", "500", "--edges", "2000", "--dim", "4", "--seed", "1"];
    succeeds(shoal(&[&["generate", "payments", "--out", files], &size[..]].concat()));
    let (nodes, edges) = (format!("{files}/nodes"), format!("{files}/edges"));
    succeeds(shoal(&[
        "import",
        "--cluster",
        &layout.address,
        "--nodes",
        &nodes,
        "--edges",
        &edges,
    ]));
    let connect =
        || Client::connect(&layout.address, Options { timeout: PATIENCE, ..Options::default() });
    let row = shoal_check::record::Contents { ids: vec![7], version: 1, ..Default::default() };
    send(&connect().unwrap(), &row, "row", &CALL).unwrap();

    assert!(succeeds(folder.run("down", &[])).contains("Stopped 3 servers"));
    assert!(layout.servers.iter().all(|server| http_get(&server.address, "/ready").is_err()));
    assert_refused(folder.up("2"), &["--servers 3"]);
    succeeds(folder.run("up", &[]));
    assert_eq!(*connect().unwrap().features(&[7], &CALL).unwrap().x, row.rows(ROW_BYTES));

    let pids = |layout: Layout| layout.servers.iter().map(|server| server.pid).collect::<Vec<_>>();
    let running = pids(folder.layout());
    succeeds(folder.run("up", &[]));
    assert_eq!(pids(folder.layout()), running, "running servers were not left alone");
    assert_refused(folder.run("up", &["--retention", "1h"]), &["--retention", "shoal down"]);
}

#[test]
fn one_server_says_that_nothing_is_replicated_and_down_finds_it_when_run_by_hand() {
    let folder = Folder::new();
    assert!(succeeds(folder.up("1")).contains("Nothing is replicated"));
    succeeds(folder.run("down", &[]));

    let server = &folder.layout().servers[0];
    let mut by_hand = Command::new(&server.command[0]).args(&server.command[1..]).spawn().unwrap();
    eventually("it is ready", || matches!(http_get(&server.address, "/ready"), Ok((200, _))));
    assert!(succeeds(folder.run("down", &[])).contains("Stopped 1 server"));
    assert!(by_hand.wait().unwrap().success());
}

#[test]
fn up_finds_its_servers_in_a_folder_that_it_made_by_a_roundabout_name() {
    let folder = Folder::new();
    std::fs::create_dir(folder.dir.path().join("here")).unwrap();
    let (dir, port) = (folder.dir.path().join("here/../new"), folder.ports[0].number().to_string());
    let dir = dir.to_str().unwrap();
    let ups = [(); 2].map(|()| shoal(&["up", "--dir", dir, "--servers", "1", "--port", &port]));
    assert!(succeeds(shoal(&["down", "--dir", dir])).contains("Stopped 1 server"));
    for up in ups {
        succeeds(up);
    }
}

#[test]
fn up_brings_back_a_cluster_from_which_a_server_was_removed() {
    let folder = Folder::new();
    succeeds(folder.up("4"));
    let Layout { address, servers, .. } = folder.layout();
    succeeds(shoal(&["server", "remove", "0", "--cluster", &address]));
    for is_deleted in [false, true] {
        succeeds(folder.run("down", &[]));
        if is_deleted {
            std::fs::remove_dir_all(&servers[0].data).unwrap();
        }
        let said = succeeds(folder.run("up", &[]));
        assert!(said.contains("Server 0 was removed") && said.contains("3 servers are"), "{said}");
    }
    succeeds(shoal(&["server", "add", &servers[0].address, "--cluster", &address]));
    assert!(succeeds(folder.run("up", &[])).contains("4 servers are ready"));
}

#[test]
fn up_names_a_server_that_cannot_start_and_leaves_the_others_running() {
    let folder = Folder::new();
    succeeds(folder.up("4"));
    succeeds(folder.run("down", &[]));
    let Layout { servers, .. } = folder.layout();
    // A server refuses the folder of another.
    std::fs::remove_dir_all(&servers[3].data).unwrap();
    let copy = Command::new("cp").arg("-a").args([&servers[0].data, &servers[3].data]).status();
    assert!(copy.unwrap().success());
    assert_refused(folder.run("up", &[]), &["server 3 stopped"]);
    assert!(succeeds(folder.run("down", &[])).contains("Stopped 3 servers"));
}

#[test]
fn a_port_in_use_is_named_and_nothing_changes() {
    let folder = Folder::new();
    let taken = folder.ports[1].address();
    let _listener = TcpListener::bind(&taken).unwrap();
    assert_refused(folder.up("3"), &[&taken, "--port"]);
    let data = folder.dir.path().join("data");
    let serve =
        ["serve", "--listen", &taken, "--cluster", &taken, "--data", data.to_str().unwrap()];
    assert_refused(shoal(&serve), &[&taken]);
    assert_eq!(folder.dir.path().read_dir().unwrap().count(), 0);
    assert_refused(folder.run("down", &[]), &["holds no cluster"]);
}

#[test]
fn a_data_folder_in_use_or_of_another_cluster_is_refused_and_unharmed() {
    let mut service = Service::start(1);
    service.write(&service.client(), service.nth_write(0));
    let (port, data) = (Port::reserve(1).unwrap(), service.cluster.servers()[0].data.clone());
    let (address, data) = (port[0].address(), data.to_str().unwrap());
    let serve = ["serve", "--listen", &address, "--cluster", &address, "--data", data];

    assert_refused(shoal(&serve), &[data, "in use"]);
    service.cluster.kill(0);
    assert_refused(shoal(&serve), &[data, "cluster"]);
    service.cluster.restart_all().unwrap();
    service.assert_nothing_is_lost(&service.client());
}
