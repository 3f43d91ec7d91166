//! Types and named features: one epoch for a write of many tables, errors that name what is wrong, and groups that
//! come and go.

use std::collections::BTreeSet;

use shoal_client::{
    At, Client, Options, Source, Subgraphs, TableId, TypedBatch, TypedSample, Write, WriteEdges,
    WriteNodes,
};
use shoal_import::source::{EdgeColumns, Input, Memory, MemoryWithData};
use shoal_local::{Cluster, Plan};
use shoal_protocol::Error;
use shoal_types::{ColumnSet, Dtype};
use tempfile::TempDir;
use zerocopy::IntoBytes;

use crate::common::*;

type Names = (&'static str, &'static str, &'static str);
const PAYS: Names = ("account", "pays", "merchant");
const PAID: Names = ("merchant", "rev_pays", "account");
const USES: Names = ("account", "uses", "device");
const USED: Names = ("device", "rev_uses", "account");
const ACCOUNTS: i64 = 30_000;

/// Account `i` has the row `[i]`, pays merchant `i % 100` and uses device `i % 7`. Merchant `i` has `[-i, -i]`.
fn start() -> (Cluster, Client, TempDir) {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::stopped(Plan::new(SHOAL, dir.path(), 3)).unwrap();
    cluster.restart_all().unwrap();
    let table = |count: i64, dim: u32, sign: f32| {
        let x = Vec::from_iter((0..count).flat_map(|id| vec![sign * id as f32; dim as usize]));
        let (src, dst) =
            (Vec::from_iter(0..ACCOUNTS), (0..ACCOUNTS).map(|id| id % count).collect());
        Memory {
            ids: (0..count).collect(),
            x: x.as_bytes().to_vec(),
            dim,
            dtype: Dtype::Float32,
            src,
            dst,
        }
    };
    let (accounts, merchants, devices) =
        (table(ACCOUNTS, 1, 1.0), table(100, 2, -1.0), table(7, 0, 0.0));
    let input =
        (Input::default().with_nodes("account", &accounts).with_nodes("merchant", &merchants))
            .with_nodes("device", &devices)
            .with_edges(PAYS.into(), &merchants)
            .with_edges(USES.into(), &devices);
    let options = shoal_import::Options { partitions: Some(3), ..Default::default() };
    shoal_import::import(cluster.address(), input, &options).unwrap();
    let client = connect(&cluster);
    (cluster, client, dir)
}

fn connect(cluster: &Cluster) -> Client {
    let options =
        Options { timeout: PATIENCE, same_host: false, share_cache: false, ..Options::default() };
    Client::connect(cluster.address(), options).unwrap()
}

fn nodes(client: &Client, name: &str) -> TableId {
    client.schema().type_named(name).unwrap().table
}

fn group(client: &Client, of: &str, name: &str) -> TableId {
    client.known_schema().type_named(of).unwrap().group_named(name).unwrap().table
}

fn around<'a>(client: &Client, accounts: &'a [i64], fanouts: &'a [i32]) -> TypedSample<'a> {
    TypedSample {
        seeds: vec![(nodes(client, "account"), accounts)],
        fanouts: client.schema().relations.iter().map(|it| (it.table, fanouts)).collect(),
        groups: vec![group(client, "account", "x"), group(client, "merchant", "x")],
        ..TypedSample::default()
    }
}

fn edges(client: &Client, batch: &TypedBatch, names: Names) -> BTreeSet<(i64, i64)> {
    let relation = client.schema().relation_named(names).unwrap();
    let ids = |table| &batch.nodes.iter().find(|it| it.table == table).unwrap().n_id;
    let index = &batch.edges.iter().find(|it| it.table == relation.table).unwrap().edge_index;
    let (src, dst) = index.split_at(index.len() / 2);
    let edge =
        |(&src, &dst)| (ids(relation.source)[src as usize], ids(relation.target)[dst as usize]);
    src.iter().zip(dst).map(edge).collect()
}

fn floats(rows: &[u8]) -> Vec<f32> {
    rows.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect()
}

#[test]
fn a_batch_follows_every_relation_and_a_write_of_many_tables_is_one_epoch() {
    let (mut cluster, client, _dir) = start();
    let seeds = Vec::from_iter(0..9000);
    for subgraphs in [Subgraphs::Shared, Subgraphs::Disjoint] {
        let batch = client
            .sample_typed(&TypedSample { subgraphs, ..around(&client, &seeds, &[2, 3]) }, &CALL)
            .unwrap();
        assert_eq!(edges(&client, &batch, PAID), seeds.iter().map(|&id| (id % 100, id)).collect());
        assert_eq!(edges(&client, &batch, USED), seeds.iter().map(|&id| (id % 7, id)).collect());
        assert!(
            edges(&client, &batch, PAYS)
                .iter()
                .all(|(account, merchant)| account % 100 == *merchant)
        );
        assert!(edges(&client, &batch, USES).len() >= 21);
        let [accounts, merchants] = [0, 1].map(|at| &batch.nodes[at]);
        assert!(
            floats(&accounts.features[0].1)
                .into_iter()
                .eq(accounts.n_id.iter().map(|&id| id as f32))
        );
        assert!(
            floats(&merchants.features[0].1)
                .into_iter()
                .eq(merchants.n_id.iter().flat_map(|&id| [-id as f32; 2]))
        );
    }
    let induced = TypedSample { induced: true, ..around(&client, &[5, 6], &[1]) };
    let induced = client.sample_typed(&induced, &CALL).unwrap();
    assert_eq!(edges(&client, &induced, PAYS), [(5, 5), (6, 6)].into());

    let new = &[ACCOUNTS];
    let rows = [WriteNodes {
        node_type: "account",
        ids: new,
        features: vec![("x", 0.5_f32.as_bytes())],
        ..Default::default()
    }];
    let edge = |edge_type| WriteEdges { edge_type, src: new, dst: new, ..Default::default() };
    let write = Write { nodes: &rows, edges: &[edge(PAYS), edge(USES)], ..Write::default() };
    let refusal = |write: Write| client.write(&write, &CALL).unwrap_err().to_string();
    assert!(refusal(write).contains("no \"merchant\" node 30000"));
    assert!(refusal(Write { edges: &[edge(PAID)], ..write }).contains("rev_pays"));
    assert!(
        refusal(Write { edges: &[edge(("merchant", "pays", "account"))], ..write })
            .contains("backwards")
    );
    assert!(
        refusal(Write { nodes: &[WriteNodes { node_type: "card", ..rows[0].clone() }], ..write })
            .contains("\"card\"")
    );
    assert!(
        refusal(Write {
            nodes: &[WriteNodes { node_type: "merchant", ..rows[0].clone() }],
            ..write
        })
        .contains("a row of 2")
    );
    let ack = client.write(&Write { create_missing: true, ..write }, &CALL).unwrap();
    assert_eq!(ack.epoch.0, 2);

    cluster.kill_all();
    cluster.restart_all().unwrap();
    let batch = client.sample_typed(&around(&client, new, &[-1, -1]), &CALL).unwrap();
    for names in [PAYS, PAID, USES, USED] {
        assert_eq!(edges(&client, &batch, names), [(ACCOUNTS, ACCOUNTS)].into());
    }
    assert_eq!([0, 1].map(|at| floats(&batch.nodes[at].features[0].1)), [vec![0.5], vec![0.0; 2]]);
    let described = client.describe(&CALL).unwrap();
    assert_eq!(
        (described.nodes, described.edges),
        (ACCOUNTS as u64 + 110, 2 * ACCOUNTS as u64 + 2)
    );
}

#[test]
fn a_group_is_zeros_until_written_evicts_no_other_and_stays_in_the_epochs_that_had_it() {
    let (mut cluster, client, _dir) = start();
    let ids = Vec::from_iter(0..ACCOUNTS);
    let read = |source: Source, table| source.table(table)?.features(&ids, &CALL);
    let (live, x) = (|| Source::Live(client.clone()), group(&client, "account", "x"));
    let (other, before) = (connect(&cluster), client.snapshot(At::Newest, &CALL).unwrap());
    (0..3).for_each(|_| drop(read(live(), x).unwrap()));
    let warm = read(live(), x).unwrap().stats;

    let add =
        || client.add_features("account", "risk", ColumnSet::unnamed(1), Dtype::Float32, &CALL);
    add().unwrap();
    assert!(matches!(add(), Err(Error::InvalidArgument(_))));
    let (risk, ones) = (group(&client, "account", "risk"), vec![1.0_f32; 20_000]);
    let rows = [WriteNodes {
        node_type: "account",
        ids: &ids[..20_000],
        features: vec![("risk", ones.as_bytes())],
        ..Default::default()
    }];
    assert_eq!(floats(&read(live(), risk).unwrap().x), vec![0.0; ids.len()]);
    let keyed = Write { nodes: &rows, key: Some("risks"), ..Write::default() };
    let ack = other.write(&keyed, &CALL).unwrap();
    client.advance_to(ack.epoch);
    let written = [&ones[..], &[0.0; 10_000]].concat();
    assert_eq!(floats(&read(live(), risk).unwrap().x), written);
    assert!(
        warm.rows_from_cache > 0
            && read(live(), x).unwrap().stats.rows_from_cache >= warm.rows_from_cache
    );
    assert!(matches!(read(Source::Snapshot(before), risk), Err(Error::InvalidArgument(_))));

    let pinned = client.snapshot(At::Newest, &CALL).unwrap();
    pinned.pin("with risk", &CALL).unwrap();
    client.advance_to(other.drop_features("account", "risk", &CALL).unwrap());
    assert!(matches!(read(live(), risk), Err(Error::InvalidArgument(_))));
    let write = client.write(&Write { nodes: &rows, ..Write::default() }, &CALL);
    assert!(matches!(write, Err(Error::InvalidArgument(_))));
    assert_eq!(client.write(&keyed, &CALL), Ok(ack));
    add().unwrap();
    assert_eq!(client.write(&keyed, &CALL), Ok(ack));
    cluster.kill_all();
    cluster.restart_all().unwrap();
    assert_eq!(
        floats(&read(live(), group(&client, "account", "risk")).unwrap().x),
        vec![0.0; ids.len()]
    );
    assert_eq!(floats(&read(Source::Snapshot(pinned), risk).unwrap().x), written);
}

#[test]
fn an_imported_group_appears_in_one_epoch_with_its_true_times() {
    let dir = TempDir::new().unwrap();
    let cluster = Cluster::start(Plan::new(SHOAL, dir.path(), 3)).unwrap();
    let graph = Memory {
        ids: vec![1, 2],
        x: vec![0; 8],
        dim: 1,
        dtype: Dtype::Float32,
        src: vec![1, 1],
        dst: vec![2, 2],
    };
    let columns = EdgeColumns { time: true, ..EdgeColumns::default() };
    let mut source =
        MemoryWithData { graph, columns, edges: Default::default(), row_times: Vec::new() };
    source.edges.times = vec![0, 100];
    shoal_import::import(cluster.address(), &source, &Default::default()).unwrap();
    let client = connect(&cluster);
    let live = Source::Live(client.clone());

    let begin = || {
        client
            .import_features("", "velocity", ColumnSet::unnamed(1), Dtype::Float32, &CALL)
            .unwrap()
    };
    let ordered = client
        .import_features_in_order(
            "",
            "ordered",
            (ColumnSet::unnamed(1), Dtype::Float32),
            None,
            &CALL,
        )
        .unwrap();
    ordered.write(&[1, 1], &[0; 8], &[20, 10], &CALL).unwrap();
    for earlier in [&[19][..], &[]] {
        let refusal = ordered.write(&[2], &[0; 4], earlier, &CALL).unwrap_err().to_string();
        assert!(refusal.contains("in order of time"), "{refusal}");
    }
    ordered.write(&[2], &[0; 4], &[20], &CALL).unwrap();

    let (abandoned, import) = (begin(), begin());
    assert!(
        abandoned.write(&[1], [9.0_f32].as_bytes(), &[5], &CALL).is_err()
            && abandoned.finish(&CALL).is_err()
    );
    import.write(&[1, 1], [2.0_f32, 1.0].as_bytes(), &[20, 10], &CALL).unwrap();
    import.write(&[1, 2], [3.0_f32, 4.0].as_bytes(), &[30, 150], &CALL).unwrap();
    assert!(import.write(&[1], [9.0_f32].as_bytes(), &[25], &CALL).is_err());
    assert!(matches!(import.write(&[3], &[0; 4], &[40], &CALL), Err(Error::UnknownNode { .. })));
    assert!(client.newest_schema(&CALL).unwrap().node_type().group_named("velocity").is_err());
    let before = Source::Snapshot(client.snapshot(At::Newest, &CALL).unwrap());
    import.finish(&CALL).unwrap();

    let velocity = group(&client, "", "velocity");
    let rows = live.table(velocity).unwrap().features_as_of(
        &[1, 1, 1, 1, 2, 2],
        &[9, 10, 29, 99, 99, 150],
        &CALL,
    );
    assert_eq!(floats(&rows.unwrap().x), [0.0, 1.0, 2.0, 3.0, 0.0, 4.0]);
    assert_eq!(live.clock(&CALL), Ok(100));
    assert!(before.table(velocity).unwrap().features(&[1], &CALL).is_err());
    assert!(import.write(&[2], &[0; 4], &[160], &CALL).is_err());
}
