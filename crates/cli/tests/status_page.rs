//! The status page, in a real browser where Chromium is installed.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

mod common;

use std::process::{Command, ExitCode};

use common::*;
use shoal_client::At;
use shoal_local::{Cluster, Plan, http_get};
use tempfile::TempDir;

fn main() -> ExitCode {
    let has_browser = needs::works("chromium", &["--version"]);
    needs::run([
        needs::test(the_status_is_served_as_json_and_fits_a_terminal, true),
        needs::test(the_page_draws_zones_servers_partitions_and_what_is_wrong, has_browser),
        needs::test(an_outage_is_told_from_a_dead_server_and_the_advice_ends_it, true),
        needs::test(in_an_outage_the_page_says_so_and_its_lag_agrees_with_its_chart, has_browser),
        needs::test(with_keys_the_status_needs_a_token, true),
        needs::test(with_keys_the_page_shows_nothing_without_the_read_token, has_browser),
    ])
}

/// The page as the browser has drawn it.
fn browse(url: &str) -> String {
    let profile = TempDir::new().unwrap();
    let output = Command::new("chromium")
        .args(["--headless", "--no-sandbox", "--ignore-certificate-errors", "--dump-dom"])
        .args(["--no-proxy-server", "--disable-background-networking"])
        .arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
        .args(["--virtual-time-budget=2000", url])
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .output();
    String::from_utf8(output.unwrap().stdout).unwrap()
}

fn with_a_pin_and_a_dead_server() -> Service {
    let mut service = Service::in_zones(6, 3);
    let newest = service.client().snapshot(At::Newest, &CALL).unwrap();
    newest.pin("<b>run</b>", &CALL).unwrap();
    service.cluster.kill(5);
    service
}

fn the_status_is_served_as_json_and_fits_a_terminal() {
    let service = with_a_pin_and_a_dead_server();
    let address = &service.cluster.servers()[0].address;
    assert!(http_get(address, "/status.json").unwrap().1.contains(r#""healthy":false"#));
    assert_eq!(http_get(address, "/status.json?graph=default").unwrap().0, 200);
    assert_eq!(http_get(address, "/status.json?graph=other").unwrap().0, 404);

    let text = String::from_utf8(shoal(&["status", "--cluster", address]).stdout).unwrap();
    assert!(text.contains("zone") && text.lines().all(|line| line.chars().count() <= 80), "{text}");
}

fn the_page_draws_zones_servers_partitions_and_what_is_wrong() {
    let service = with_a_pin_and_a_dead_server();
    wait_until_available(&service);
    let page = browse(&format!("http://{}/", service.cluster.servers()[0].address));
    for (part, count) in [
        (r#"class="zone""#, 3),
        (r#"class="server serving""#, 5),
        (r#"class="server down""#, 1),
        (r#"class="partition""#, 6),
        ("<li>server 5 (", 1),
        (r#"<i class="absent" title="Server 5 is down">×</i>"#, 4),
        ("&lt;b&gt;run&lt;/b&gt;: graph epoch 1", 1),
    ] {
        assert_eq!(page.matches(part).count(), count, "{part} in {page}");
    }
}

fn wait_until_available(service: &Service) {
    eventually("all reads and writes work", || {
        service.status().is_some_and(|status| status.available)
    });
}

/// Waits until `shoal status`, with its lines joined, has all of these texts.
fn wait_until_status_says(service: &Service, texts: &[&str]) {
    eventually(texts[0], || {
        let output = shoal(&["status", "--cluster", service.cluster.address()]).stdout;
        let said = Vec::from_iter(str::from_utf8(&output).unwrap().split_whitespace()).join(" ");
        texts.iter().all(|text| said.contains(text))
    });
}

fn an_outage_is_told_from_a_dead_server_and_the_advice_ends_it() {
    let mut service = Service::start(5);
    service.cluster.kill(4);
    wait_until_status_says(&service, &["DEGRADED, but all reads and writes work"]);

    service.cluster.kill(2);
    service.cluster.kill(3);
    let advice =
        "Bring back any 1 of servers 2, 3, 4 if they are only paused or cut off, or any 2 if";
    wait_until_status_says(&service, &["OUTAGE", advice]);
    service.cluster.restart(2).unwrap();
    wait_until_status_says(&service, &["OUTAGE", "Bring back any 1 of servers 3, 4 -"]);
    service.cluster.restart(3).unwrap();
    wait_until_status_says(&service, &["DEGRADED"]);
    service.write(&service.client(), service.nth_write(0));
}

fn in_an_outage_the_page_says_so_and_its_lag_agrees_with_its_chart() {
    let mut service = Service::start(3);
    let url = format!("http://{}/", service.cluster.servers()[0].address);
    service.cluster.kill(2);
    eventually("one dead server is harmless", || browse(&url).contains(">degraded, but all"));

    service.cluster.kill(1);
    eventually("the lag grows", || service.status().is_some_and(|status| status.lag > Some(0.5)));
    let page = browse(&url);
    let seconds_after = |parts: &[&str]| {
        let rest = parts.iter().fold(&*page, |rest, part| rest.split_once(part).unwrap().1);
        rest.split_once(" s<").unwrap().0.parse::<f64>().unwrap()
    };
    let (figure, chart) = (seconds_after(&["<dt>lag", "<dd>"]), seconds_after(&[">Lag ", "most "]));
    assert!(page.contains(">outage: ") && figure > 0.0 && figure == chart, "{page}");
}

/// A server whose keys are in the folder `keys` of `dir`.
fn with_keys(dir: &TempDir) -> Cluster {
    let keys = dir.path().join("keys");
    assert!(shoal(&["keys", "--out", keys.to_str().unwrap()]).status.success());
    let mut plan = Plan::new(SHOAL, dir.path().join("cluster"), 1);
    plan.settings = vec!["--keys".into(), keys.join("server").display().to_string()];
    Cluster::start(plan).unwrap()
}

fn with_keys_the_status_needs_a_token() {
    let dir = TempDir::new().unwrap();
    let cluster = with_keys(&dir);
    assert_eq!(http_get(cluster.address(), "/status.json").unwrap().0, 401);
}

fn with_keys_the_page_shows_nothing_without_the_read_token() {
    let dir = TempDir::new().unwrap();
    let (cluster, keys) = (with_keys(&dir), dir.path().join("keys"));
    let with = |token: &str| browse(&format!("https://{}/#token={token}", cluster.address()));
    let refused = with("wrong");
    assert!(refused.contains(">locked<") && !refused.contains("class=\"server"), "{refused}");
    let shown = with(std::fs::read_to_string(keys.join("read.token")).unwrap().trim());
    assert!(shown.contains("1 of 1"), "{shown}");
}
