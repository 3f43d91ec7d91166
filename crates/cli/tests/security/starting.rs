//! Which servers may start, and which may join.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use shoal_client::admin::Admin;
use shoal_local::{Cluster, Plan, Port};
use shoal_protocol::access::Right;
use tempfile::TempDir;

use crate::common::*;
use crate::locked::{Keys, Locked};

fn mode(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn a_server_does_not_listen_beyond_loopback_without_sound_keys() {
    let dir = TempDir::new().unwrap();
    let (data, keys) = (dir.path().join("data"), Keys::make(&dir.path().join("keys")));
    let reserved = Port::reserve(1).unwrap().remove(0);
    let port = reserved.number();
    let complaint = |more: &[&str]| {
        let (listen, own) = (format!("0.0.0.0:{port}"), format!("127.0.0.1:{port}"));
        let serve =
            ["serve", "--listen", &listen, "--cluster", &own, "--data", data.to_str().unwrap()];
        String::from_utf8(shoal(&[&serve, more].concat()).stderr).unwrap()
    };
    assert!(complaint(&[]).contains("--insecure"));
    assert!(complaint(&["--keys", keys.0.to_str().unwrap()]).contains("`server` folder"));
    let key = keys.0.join("server/key.pem");
    assert_eq!((mode(&keys.0), mode(&key)), (0o700, 0o600));
    fs::set_permissions(&key, Permissions::from_mode(0o644)).unwrap();
    assert!(complaint(&["--keys", &keys.for_servers()]).contains("chmod"));
    assert!(!data.exists());

    // With `--insecure` it gets as far as its data folder, which is invalid, so it never listens in
    // this test.
    fs::write(&data, "not a folder").unwrap();
    assert!(complaint(&["--insecure"]).contains("data folder"));
    assert!(!shoal(&["keys", "--out", keys.0.to_str().unwrap()]).status.success());
}

#[test]
fn a_data_folder_is_made_private() {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::stopped(Plan::new(SHOAL, dir.path(), 1)).unwrap();
    let data = cluster.servers()[0].data.clone();
    fs::create_dir(&data).unwrap();
    fs::set_permissions(&data, Permissions::from_mode(0o755)).unwrap();
    cluster.restart_all().unwrap();
    assert_eq!(mode(&data), 0o700);
}

/// Kills its process when the test ends, however that is.
struct Newcomer(std::process::Child, Port);

impl Drop for Newcomer {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[test]
fn only_a_server_with_the_clusters_keys_can_join() {
    let locked = Locked::start();
    // One trusts the right authority and has the best token that a client can have.
    let [foreign, insider] =
        ["foreign", "insider"].map(|name| Keys::make(&locked.dir.path().join(name)));
    let (folder, token) = (insider.0.join("server"), locked.keys.token(Right::Admin));
    let listed = fs::read_to_string(locked.keys.0.join("server/tokens")).unwrap();
    let admin_line = listed.lines().find(|line| line.starts_with("admin")).unwrap();
    fs::write(folder.join("tokens"), admin_line.replace("admin", "server")).unwrap();
    fs::write(folder.join("server.token"), token).unwrap();
    fs::copy(locked.keys.authority(), folder.join("ca.pem")).unwrap();

    let start = |keys: Option<&Keys>| {
        let port = Port::reserve(1).unwrap().remove(0);
        let (address, data) = (port.address(), locked.dir.path().join(port.number().to_string()));
        let mut command = std::process::Command::new(SHOAL);
        command.args(["serve", "--listen", &address, "--cluster", locked.cluster.address()]);
        command.arg("--data").arg(data).stderr(std::process::Stdio::null());
        command.envs(keys.map(|keys| ("SHOAL_KEYS", keys.for_servers())));
        Newcomer(command.spawn().unwrap(), port)
    };
    let strangers = [None, Some(&foreign), Some(&insider)].map(start);
    let page = |server: &Newcomer, path| {
        shoal_local::http_get(&server.1.address(), path).ok().map(|page| page.0)
    };
    eventually("the strangers run", || {
        strangers.iter().all(|one| page(one, "/health") == Some(200))
    });
    let member = start(Some(&locked.keys));
    eventually("the newcomer has joined", || page(&member, "/ready") == Some(200));

    let dialer = locked.keys.dialer(Some(&locked.keys.token(Right::Read)));
    assert_eq!(Admin::new(locked.first(), &dialer).unwrap().status().unwrap().servers.len(), 4);
    assert!(strangers.iter().all(|one| page(one, "/ready") == Some(503)));
}
