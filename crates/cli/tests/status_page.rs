//! The status page, in a real browser where Chromium is installed.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

mod common;

use std::process::Command;

use common::*;
use shoal_client::At;
use shoal_local::{Cluster, Plan, http_get};
use tempfile::TempDir;

/// The page as the browser has drawn it, or None without a browser.
fn browse(url: &str) -> Option<String> {
    let profile = TempDir::new().unwrap();
    let output = Command::new("chromium")
        .args(["--headless", "--no-sandbox", "--ignore-certificate-errors", "--dump-dom"])
        .args(["--no-proxy-server", "--disable-background-networking"])
        .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        .args(["--virtual-time-budget=2000", url])
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .output();
    let output = output.inspect_err(|_| eprintln!("skipped: chromium is not installed")).ok()?;
    Some(String::from_utf8(output.stdout).unwrap())
}

#[test]
fn the_page_draws_zones_servers_partitions_and_what_is_wrong() {
    let mut service = Service::in_zones(6, 3);
    let newest = service.client().snapshot(At::Newest, &CALL).unwrap();
    newest.pin("<b>run</b>", &CALL).unwrap();
    service.cluster.kill(5);
    let address = &service.cluster.servers()[0].address;
    assert!(http_get(address, "/status.json").unwrap().1.contains(r#""healthy":false"#));
    assert_eq!(http_get(address, "/status.json?graph=default").unwrap().0, 200);
    assert_eq!(http_get(address, "/status.json?graph=other").unwrap().0, 404);

    let text = String::from_utf8(shoal(&["status", "--cluster", address]).stdout).unwrap();
    assert!(text.contains("zone") && text.lines().all(|line| line.chars().count() <= 80), "{text}");

    let Some(page) = browse(&format!("http://{address}/")) else { return };
    for (part, count) in [
        (r#"class="zone""#, 3),
        (r#"class="server serving""#, 5),
        (r#"class="server down""#, 1),
        (r#"class="partition""#, 6),
        ("<li>server 5 (", 1),
        ("&lt;b&gt;run&lt;/b&gt;: graph epoch 1", 1),
    ] {
        assert_eq!(page.matches(part).count(), count, "{part} in {page}");
    }
}

#[test]
fn with_keys_the_page_shows_nothing_without_the_read_token() {
    let dir = TempDir::new().unwrap();
    let keys = dir.path().join("keys");
    assert!(shoal(&["keys", "--out", keys.to_str().unwrap()]).status.success());
    let mut plan = Plan::new(SHOAL, dir.path().join("cluster"), 1);
    plan.settings = vec!["--keys".into(), keys.join("server").display().to_string()];
    let cluster = Cluster::start(plan).unwrap();
    assert_eq!(http_get(cluster.address(), "/status.json").unwrap().0, 401);

    let with = |token: &str| browse(&format!("https://{}/#token={token}", cluster.address()));
    let Some(refused) = with("wrong") else { return };
    assert!(refused.contains(">locked<") && !refused.contains("class=\"server"), "{refused}");
    let shown = with(std::fs::read_to_string(keys.join("read.token")).unwrap().trim()).unwrap();
    assert!(shown.contains("1 of 1"), "{shown}");
}
