//! `shoal export` and `shoal ingest`, against real servers.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use crate::common::{CALL, ROW_BYTES, SHOAL, Service, eventually, payments, shoal};
use shoal_check::record::Contents;
use shoal_client::{At, Client, Dtype, Options, Sample};
use shoal_import::source::{Memory, Source, Tables};
use shoal_local::{Cluster, Plan};
use tempfile::TempDir;

type Rows = BTreeMap<i64, Vec<u8>>;

fn text(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn complaint(output: Output) -> String {
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

fn table(dir: &Path, name: &str) -> String {
    dir.join(name).to_str().unwrap().to_owned()
}

fn export(cluster: &str, dir: &Path, more: &[&str]) -> Output {
    shoal(&[&["export", "--cluster", cluster, "--out", dir.to_str().unwrap()], more].concat())
}

fn sorted(edges: impl IntoIterator<Item = (i64, i64)>, directed: bool) -> Vec<(i64, i64)> {
    let turned = |(a, b): (i64, i64)| if directed { (a, b) } else { (a.min(b), a.max(b)) };
    let mut edges: Vec<_> = edges.into_iter().map(turned).collect();
    edges.sort_unstable();
    edges
}

/// The rows and the edges in an export's files.
fn files(dir: &Path, directed: bool) -> (Rows, Vec<(i64, i64)>) {
    let source = Tables::open(&table(dir, "nodes"), &table(dir, "edges")).unwrap();
    let (shape, mut rows, mut edges) = (source.shape(), Rows::new(), Vec::new());
    for chunk in 0..shape.node_chunks {
        let read = source.read_nodes(chunk, &mut |run| {
            rows.extend(
                run.ids.iter().copied().zip(run.x.chunks(shape.row_bytes()).map(Vec::from)),
            );
            Ok(())
        });
        read.unwrap();
    }
    for chunk in 0..shape.edge_chunks {
        let read = source.read_edges(chunk, &mut |run| {
            edges.extend(run.src.iter().copied().zip(run.dst.iter().copied()));
            Ok(())
        });
        read.unwrap();
    }
    assert_eq!(rows.len() as u64, shape.nodes);
    (rows, sorted(edges, directed))
}

/// The same of an import and the writes after it.
fn expected(history: &[&Contents]) -> (Rows, Vec<(i64, i64)>) {
    let mut rows = Rows::new();
    for contents in history {
        let x = contents.rows(ROW_BYTES);
        rows.extend(contents.ids.iter().copied().zip(x.chunks(ROW_BYTES).map(Vec::from)));
    }
    let edges = history.iter().flat_map(|it| it.src.iter().copied().zip(it.dst.iter().copied()));
    (rows, sorted(edges, false))
}

#[test]
fn an_export_holds_its_epoch_and_survives_an_import_into_another_cluster() {
    let (mut service, dir) = (Service::start(3), TempDir::new().unwrap());
    let (client, address) = (service.client(), service.cluster.address().to_owned());
    // A list of several pages, with a loop in it, and more nodes than one page has.
    let (hub, ids) = (service.graph.ids[0], (100..60_000).collect::<Vec<i64>>());
    let src: Vec<i64> = ids.iter().copied().cycle().take(1_100_000).chain([hub]).collect();
    let large = Contents { dst: vec![hub; src.len()], src, ids, version: 99 };
    let epoch = service.write(&client, large.clone()).epoch.to_string();
    let later = service.nth_write(0);
    service.write(&client, later.clone());
    service.wait_until_healthy();
    service.cluster.kill(1);

    let [old, new, again] = ["old", "new", "again"].map(|name| dir.path().join(name));
    text(export(&address, &old, &["--epoch", &epoch]));
    assert!(files(&old, false) == expected(&[&service.graph, &large]));
    text(export(&address, &new, &[]));
    assert!(files(&new, false) == expected(&[&service.graph, &large, &later]));
    assert!(service.status().unwrap().pins.is_empty());
    assert!(complaint(export(&address, &new, &[])).contains("choose another --out"));

    let other = Cluster::start(Plan::new(SHOAL, dir.path().join("other"), 1)).unwrap();
    let (nodes, edges) = (table(&new, "nodes"), table(&new, "edges"));
    text(shoal(&["import", "--cluster", other.address(), "--nodes", &nodes, "--edges", &edges]));
    text(export(other.address(), &again, &[]));
    assert!(files(&again, false) == files(&new, false));
}

#[test]
fn an_export_keeps_directions_and_narrow_types_and_an_ingest_rounds_to_them() {
    for (dtype, one) in [(Dtype::Float16, [0x00, 0x3c]), (Dtype::Bfloat16, [0x80, 0x3f])] {
        let dir = TempDir::new().unwrap();
        let cluster = Cluster::start(Plan::new(SHOAL, dir.path().join("cluster"), 1)).unwrap();
        let (ids, x, src, dst) = (vec![1, 2], vec![1, 2, 0xff, 0xff], vec![2, 2, 1], vec![1, 2, 2]);
        let mut options = shoal_import::Options { partitions: Some(4), ..Default::default() };
        options.build.directed = true;
        let source = Memory { ids, x, dim: 1, dtype, src, dst };
        shoal_import::import(cluster.address(), &source, &options).unwrap();
        text(ingest(cluster.address(), &[], "{\"id\": 3, \"x\": [1]}\n{\"src\": 3, \"dst\": 1}"));

        assert!(text(export(cluster.address(), dir.path(), &[])).contains("--directed"));
        let rows = Rows::from([(1, vec![1, 2]), (2, vec![0xff, 0xff]), (3, one.to_vec())]);
        assert_eq!(files(dir.path(), true), (rows, vec![(1, 2), (2, 1), (2, 2), (3, 1)]));
        let source = Tables::open(&table(dir.path(), "nodes"), &table(dir.path(), "edges"));
        assert_eq!(source.unwrap().shape().dtype, dtype);
    }
}

#[test]
fn an_export_rescues_a_graph_whose_catalog_is_lost_for_good() {
    let (mut service, dir) = (Service::holding(payments(), 5, 1, &[]), TempDir::new().unwrap());
    let written = service.nth_write(0);
    let epoch = service.write(&service.client(), written.clone()).epoch;
    eventually("every replica has the write", || {
        let replicas = service.status().map(|mut status| status.partitions.remove(0).replicas);
        replicas.is_some_and(|replicas| replicas.iter().all(|replica| replica.epoch >= epoch))
    });
    let left = service.placement()[0][..2].to_vec();
    (0..5).filter(|id| !left.contains(id)).for_each(|id| service.cluster.wipe(id).unwrap());

    let output = export(service.cluster.address(), dir.path(), &["--patience", "5s"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("may lack the last writes"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("may export the old one"));
    assert!(text(output).contains(&format!("of epoch {epoch}.")));
    assert!(files(dir.path(), false) == expected(&[&service.graph, &written]));
}

#[test]
fn an_export_that_fails_leaves_no_tables() {
    let (mut service, dir) = (Service::start(5), TempDir::new().unwrap());
    for id in service.placement()[0][..2].to_vec() {
        service.cluster.kill(id);
    }
    let said = complaint(export(service.cluster.address(), dir.path(), &["--patience", "3s"]));
    assert!(said.contains("partition"), "{said}");
    assert!(!dir.path().join("nodes").exists() && !dir.path().join("edges").exists());
}

fn start_ingest(cluster: &str, more: &[&str]) -> Child {
    let mut command = Command::new(SHOAL);
    command.args(["ingest", "--cluster", cluster, "--name", "test"]).args(more);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn ingest(cluster: &str, more: &[&str], input: &str) -> Output {
    let mut child = start_ingest(cluster, more);
    // It may fail before it has read everything.
    let _ = child.stdin.take().unwrap().write_all(input.as_bytes());
    child.wait_with_output().unwrap()
}

fn count(cluster: &str) -> usize {
    text(ingest(cluster, &["--count"], "")).trim().parse().unwrap()
}

/// The list of a node at the newest epoch, in order.
fn list(client: &Client, node: i64) -> Vec<i64> {
    client.catch_up(&CALL).unwrap();
    let sample =
        Sample { seeds: &[node], fanouts: &[-1], seed: 0, features: false, ..Sample::default() };
    let batch = client.snapshot(At::Newest, &CALL).unwrap().sample(&sample, &CALL).unwrap();
    batch.edge_index[..batch.num_sampled_edges[0]]
        .iter()
        .map(|&at| batch.n_id[at as usize])
        .collect()
}

#[test]
fn an_ingest_that_is_killed_or_doubled_neither_loses_nor_repeats_an_edge() {
    let mut service = Service::start(3);
    let address = service.cluster.address().to_owned();
    let payers: Vec<i64> = service.graph.ids.iter().copied().cycle().take(30_000).collect();
    let edges = payers.iter().map(|src| format!("{{\"src\": {src}, \"dst\": 5}}\n"));
    let lines: Vec<String> =
        ["{\"id\": 5, \"x\": [1, 2, 3, 4]}\n".into()].into_iter().chain(edges).collect();

    for round in 1..=8 {
        // Two copies race each other, and die with a write on its way.
        let mut copies = [(); 2].map(|()| start_ingest(&address, &[]));
        let mut feed = |lines: &[String]| {
            for copy in &mut copies {
                copy.stdin.as_mut().unwrap().write_all(lines.concat().as_bytes()).unwrap();
            }
        };
        feed(&lines[..round * 3000]);
        if round % 4 == 0 {
            service.cut_power();
            service.cluster.restart_all().unwrap();
            service.wait_until_healthy();
        }
        eventually("it has caught up", || count(&address) == round * 3000);
        lines[round * 3000..][..2000].chunks(100 * round).for_each(&mut feed);
        std::thread::sleep(std::time::Duration::from_millis(3 * round as u64));
        for mut copy in copies {
            assert!(
                copy.try_wait().unwrap().is_none(),
                "{}",
                complaint(copy.wait_with_output().unwrap())
            );
            copy.kill().unwrap();
            copy.wait().unwrap();
        }
    }
    text(ingest(&address, &["--after", "20000"], &lines[20_000..].concat()));
    assert!(text(ingest(&address, &[], &lines.concat())).contains("0 of them new"));
    assert!(list(&service.client(), 5) == payers);
}

#[test]
fn an_ingest_refuses_what_would_lose_or_repeat_records() {
    let service = Service::start(1);
    let (address, node) = (service.cluster.address(), service.graph.ids[0]);
    let edge = |src: i64| format!("{{\"src\": {src}, \"dst\": {node}, \"amount\": 3}}\n");
    let row = |first: u8| format!("{{\"id\": 5, \"x\": [{first}, 0, 0, 0]}}\n");
    let good = [row(1), row(2), edge(5)].concat();
    let said = complaint(ingest(address, &[], &format!("{good}{{\"src\": 5, \"ds")));
    assert!(said.contains("line 4"), "{said}");
    assert_eq!(count(address), 3);

    for (more, input, reason) in [
        (
            &[][..],
            [row(1), row(3), edge(5), edge(5)].concat(),
            "differ from those already ingested",
        ),
        (&[], row(1), "the input ends before"),
        (&["--after", "4"], edge(5), "goes on from 4"),
        (&[], format!("{good}{}", edge(6)), "has no node 6"),
        (&[], format!("{good}{{\"id\": 6, \"x\": [1]}}"), "x has 1 features"),
    ] {
        let said = complaint(ingest(address, more, &input));
        assert!(said.contains(reason), "{said}");
    }
    let client = service.client_with(Options::default());
    assert_eq!(list(&client, 5), [node]);
    assert_eq!(client.features(&[5], &CALL).unwrap().x[..4], 2f32.to_le_bytes());
    text(ingest(address, &["--forget"], ""));
    assert_eq!(count(address), 0);
}

#[test]
fn an_export_can_be_ingested_into_a_live_graph() {
    let (source, dir) = (Service::start(1), TempDir::new().unwrap());
    let seed = Contents { src: vec![1], dst: vec![2], ids: vec![1, 2], version: 7 };
    let target = Service::holding(seed.clone(), 1, 3, &[]);
    let (first, second) = (dir.path().join("first"), dir.path().join("second"));
    text(export(source.cluster.address(), &first, &[]));
    let (nodes, edges, address) =
        (table(&first, "nodes"), table(&first, "edges"), target.cluster.address());
    text(ingest(address, &["--nodes", &nodes], ""));
    for _ in 0..2 {
        text(ingest(address, &["--nodes", &nodes, "--edges", &edges], ""));
    }
    text(export(address, &second, &[]));
    assert!(files(&second, false) == expected(&[&seed, &payments()]));
}

#[test]
fn running_a_killed_export_again_keeps_its_epoch_until_it_succeeds() {
    let (service, dir) =
        (Service::holding(payments(), 1, 2, &["--retention", "1s"]), TempDir::new().unwrap());
    let (client, address) = (service.client(), service.cluster.address());
    let written = service.nth_write(0);
    let epoch = service.write(&client, written.clone()).epoch;
    // This is the pin that a killed export leaves. Soon it is all that keeps the epoch.
    let pin = format!("export to {}", dir.path().canonicalize().unwrap().display());
    client.snapshot(At::Epoch(epoch), &CALL).unwrap().pin(&pin, &CALL).unwrap();
    let next = service.write(&client, service.nth_write(1)).epoch;
    service.write(&client, service.nth_write(2));
    eventually("the next epoch has expired", || client.snapshot(At::Epoch(next), &CALL).is_err());

    let (again, obstacle) = (["--epoch", &epoch.to_string()], dir.path().join("unfinished"));
    std::fs::write(&obstacle, "").unwrap();
    complaint(export(address, dir.path(), &again));
    assert_eq!(client.snapshot(At::Pin(&pin), &CALL).unwrap().epoch(), epoch);

    std::fs::remove_file(obstacle).unwrap();
    text(export(address, dir.path(), &again));
    assert!(files(dir.path(), false) == expected(&[&service.graph, &written]));
    assert!(service.status().unwrap().pins.is_empty());
}

#[test]
fn an_ingest_refuses_features_that_would_become_infinite_and_ignores_an_edges_id() {
    let service = Service::start(1);
    let (address, node) = (service.cluster.address(), service.graph.ids[0]);
    let said = complaint(ingest(address, &[], r#"{"id": 5, "x": [0, 1e60, 0, 0]}"#));
    assert!(said.contains("line 1") && said.contains("1e60"), "{said}");
    text(ingest(address, &[], &format!(r#"{{"id": "tx-1", "src": {node}, "dst": {node}}}"#)));
    assert_eq!(count(address), 1);
}
