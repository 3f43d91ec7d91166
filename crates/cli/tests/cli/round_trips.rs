//! Properties of `shoal export` and `shoal ingest`, on random graphs with every option.
//!
//! The reference is a graph that is given each record in a write of its own, by the plain client.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::io::Write as _;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use crate::common::{CALL, PATIENCE, SHOAL};
use rand::prelude::*;
use shoal_client::{
    At, Client, Error, Options, PartitionId, Sample, Source, Subgraphs, Time, TimeRules, Write,
};
use shoal_local::{Cluster, Plan};
use tempfile::TempDir;

const IMPORTED_NODES: i64 = 5;
const RECORDS: usize = 150;
/// The tick of a graph with timestamps is a second, counted in microseconds from this day.
const DAY: (&str, Time) = ("2025-03-01", 1_740_787_200_000_000);

/// The options of a graph and of its ingest. Lengths of time are in ticks.
#[derive(Debug)]
struct Case {
    seed: u64,
    directed: bool,
    merges: bool,
    has_times: bool,
    has_timestamps: bool,
    imported_rows_have_times: bool,
    row_step: i64,
    window: Option<i64>,
    drop_idle: bool,
    max_late: Option<i64>,
    max_jump: Option<i64>,
    has_attrs: bool,
    has_edge_ids: bool,
    has_string_ids: bool,
    create_missing: bool,
}

#[derive(Clone, Copy, Debug)]
enum Record {
    Edge { src: i64, dst: i64, tick: i64, number: i64 },
    Row { id: i64, tick: Option<i64>, number: i64 },
}

impl Case {
    fn draw(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let has_times = rng.random_bool(0.8);
        let merges = !has_times && rng.random();
        let mut length =
            |from, to| Some(rng.random_range(from..to)).filter(|_| has_times && rng.random());
        let (row_step, window) = (length(2, 9).unwrap_or(1), length(4, 40));
        let (max_late, max_jump) = (length(1, 6), length(3, 9));
        Self {
            seed,
            directed: rng.random(),
            merges,
            has_times,
            has_timestamps: has_times && rng.random(),
            imported_rows_have_times: has_times && rng.random(),
            row_step,
            window,
            drop_idle: window.is_some() && rng.random_bool(0.6),
            max_late,
            max_jump,
            has_attrs: !merges && rng.random(),
            has_edge_ids: !merges && rng.random(),
            has_string_ids: rng.random_bool(0.3),
            create_missing: rng.random_bool(0.6),
        }
    }

    fn tick(&self) -> i64 {
        if self.has_timestamps { 1_000_000 } else { 1 }
    }

    fn time(&self, tick: i64) -> Time {
        tick * self.tick() + if self.has_timestamps { DAY.1 } else { 0 }
    }

    /// A time as the input has it. A timestamp is in a zone that changes from one to the next.
    fn time_text(&self, tick: i64) -> String {
        let (hours, minutes, seconds) = (tick % 10, tick / 60, tick % 60);
        match self.has_timestamps {
            true => format!("{}T{hours:02}:{minutes:02}:{seconds:02}.000+{hours:02}:00", DAY.0),
            false => tick.to_string(),
        }
    }

    fn id_text(&self, id: i64) -> String {
        if self.has_string_ids { format!("n{id}") } else { id.to_string() }
    }

    /// Writes the files of a small graph, and gives the options that import them.
    fn import_options(&self, dir: &Path) -> String {
        let row_time = |text: &str| {
            if self.imported_rows_have_times { format!(",{text}") } else { String::new() }
        };
        let (mut nodes, mut edges) =
            (format!("id,a,b{}\n", row_time("t")), "src,dst,t,w,e\n".to_owned());
        for id in 0..IMPORTED_NODES {
            let (own, next) = (self.id_text(id), self.id_text((id + 1) % IMPORTED_NODES));
            writeln!(nodes, "{own},{id},-1{}", row_time(&self.time_text(0))).unwrap();
            writeln!(edges, "{own},{next},{},0.5,{}", self.time_text(10 + id), -1 - id).unwrap();
        }
        std::fs::write(dir.join("nodes.csv"), nodes).unwrap();
        std::fs::write(dir.join("edges.csv"), edges).unwrap();
        let unit = if self.has_timestamps { "s" } else { "" };
        let length = |flag, ticks: Option<i64>| ticks.map(|it| format!("--{flag} {it}{unit}"));
        let flag = |is_set: bool, flag: &str| is_set.then(|| flag.to_owned());
        let options = [
            Some(format!(
                "--nodes {0}/nodes.csv --edges {0}/edges.csv --features a,b",
                dir.display()
            )),
            flag(self.directed, "--directed"),
            flag(self.merges, "--repeats merge"),
            flag(self.has_times, "--time t"),
            length("row-step", self.has_times.then_some(self.row_step)),
            length("window", self.window),
            flag(self.drop_idle, "--drop-idle"),
            length("max-late", self.max_late),
            length("max-jump", self.max_jump),
            flag(self.has_attrs, "--edge-attr w"),
            flag(self.has_edge_ids, "--edge-id e"),
        ];
        Vec::from_iter(options.into_iter().flatten()).join(" ")
    }

    fn line(&self, record: Record) -> String {
        let quoted = |text: String, is_quoted| if is_quoted { format!("{text:?}") } else { text };
        let id = |id| quoted(self.id_text(id), self.has_string_ids);
        let time =
            |tick| format!(r#", "time": {}"#, quoted(self.time_text(tick), self.has_timestamps));
        match record {
            Record::Edge { src, dst, tick, number } => {
                let data = format!(r#""edge_attr": {number}, "e_id": {number}{}"#, time(tick));
                format!("{{\"src\": {}, \"dst\": {}, {data}}}\n", id(src), id(dst))
            }
            Record::Row { id: node, tick, number } => {
                let time = tick.map(time).unwrap_or_default();
                format!("{{\"id\": {}, \"x\": [{node}, {number}]{time}}}\n", id(node))
            }
        }
    }

    /// Sends one record in a write of its own. `ids` has the graph's id for each node.
    fn write_alone(&self, client: &Client, ids: &[i64], record: Record) -> Result<(), Error> {
        let floats = |values: &[i64]| {
            Vec::from_iter(values.iter().flat_map(|&it| (it as f32).to_le_bytes()))
        };
        let times = |tick: Option<i64>| {
            Vec::from_iter(tick.filter(|_| self.has_times).map(|it| self.time(it)))
        };
        let rest =
            Write { create_missing: self.create_missing, ids_have_names: true, ..Write::default() };
        let written = match record {
            Record::Edge { src, dst, tick, number } => {
                let (src, dst, time) =
                    (&[ids[src as usize]], &[ids[dst as usize]], &times(Some(tick)));
                let edge_attr = &floats(&[number][..self.has_attrs.into()]);
                let e_id = &[number][..self.has_edge_ids.into()];
                client.write(&Write { src, dst, time, edge_attr, e_id, ..rest }, &CALL)
            }
            Record::Row { id, tick, number } => {
                let (ids, x, row_time) =
                    (&[ids[id as usize]], &floats(&[id, number]), &times(tick));
                client.write(&Write { ids, x, row_time, ..rest }, &CALL)
            }
        };
        written.map(drop)
    }

    /// Writes random records one by one. It returns the lines of those that were taken, and of the
    /// first that was refused after them, if one soon was.
    fn write_reference(&self, client: &Client) -> (Vec<String>, Option<String>) {
        let mut rng = StdRng::seed_from_u64(!self.seed);
        let mut ids = Vec::from_iter(0..rng.random_range(8..40));
        if self.has_string_ids {
            let names = Vec::from_iter(ids.iter().map(|&id| self.id_text(id)));
            let names = Vec::from_iter(names.iter().map(String::as_str));
            ids = client.connect_to_names(&CALL).unwrap().register(&names, &CALL).unwrap();
        }
        let (mut lines, mut now, mut last_src) = (Vec::new(), 10 + IMPORTED_NODES - 1, 0);
        for number in 1.. {
            let tick = now + [0, 0, 0, 0, 0, 1, 1, 2, -1, -2, -7, 5].choose(&mut rng).unwrap();
            let [src, dst] = [(); 2].map(|()| rng.random_range(0..ids.len() as i64));
            let record = match rng.random_range(0..10) {
                0..5 => Record::Edge { src, dst, tick, number },
                5..7 => Record::Row { id: last_src, tick: Some(tick), number },
                7..9 => Record::Row { id: src, tick: Some(tick), number },
                _ => Record::Row { id: src, tick: None, number },
            };
            match self.write_alone(client, &ids, record) {
                Ok(()) => lines.push(self.line(record)),
                Err(Error::InvalidArgument(_) | Error::UnknownNode { .. }) => match lines.len() {
                    RECORDS.. => return (lines, Some(self.line(record))),
                    _ => continue,
                },
                Err(error) => panic!("{error}"),
            }
            if !matches!(record, Record::Row { tick: None, .. }) {
                now = now.max(tick);
            }
            last_src = src;
            if lines.len() == RECORDS + 20 {
                break;
            }
        }
        (lines, None)
    }

    /// Everything that reads can tell about a graph.
    fn observe(&self, client: &Client) -> BTreeMap<i64, Node> {
        client.catch_up(&CALL).unwrap();
        let (snapshot, schema) = (client.snapshot(At::Newest, &CALL).unwrap(), client.schema());
        let (source, width) = (Source::Snapshot(snapshot.clone()), schema.row_bytes());
        let clock = if self.has_times { source.clock(&CALL).unwrap() } else { Time::MIN };
        let (horizon, mut nodes) = (schema.next_horizon(clock), BTreeMap::<_, Node>::new());
        let oldest = if self.drop_idle { horizon } else { Time::MIN };
        for page in (0..schema.partitions).flat_map(|it| snapshot.nodes(PartitionId(it))) {
            let page = page.unwrap();
            for (at, (&id, row)) in page.ids.iter().zip(page.x.chunks(width)).enumerate() {
                let time = page.time.get(at).map(|&time| time.max(oldest));
                nodes.entry(id).or_default().versions.push((time, row.to_vec()));
            }
        }
        for (&id, node) in &mut nodes {
            let sample =
                Sample { seeds: &[id], fanouts: &[-1], features: true, ..Sample::default() };
            let batch = snapshot.sample(&sample, &CALL).unwrap();
            node.rows_read.push(batch.x.as_ref().unwrap()[..width].to_vec());
            node.list.extend((0..batch.num_sampled_edges[0]).map(|at| Entry {
                time: batch.edges.time.as_ref().map(|it| it[at]),
                neighbor: batch.n_id[batch.edge_index[at] as usize],
                e_id: batch.edges.e_id.as_ref().map(|it| it[at]),
                attr: batch.edges.edge_attr.as_ref().map(|it| it[4 * at..][..4].to_vec()),
            }));
            if !self.has_times {
                continue;
            }
            let created = source.created(&[id], &CALL).unwrap()[0].max(horizon);
            let times = created.max(self.time(0))..=clock + self.row_step * self.tick();
            let times = Vec::from_iter(times.step_by(self.tick() as usize));
            let rows = source.features_as_of(&vec![id; times.len()], &times, &CALL).unwrap();
            node.rows_read.extend(rows.x.chunks(width).map(Vec::from));
            if created > horizon {
                // This is what the end of an edge gets that is labelled at the node's creation.
                let rules = TimeRules { window: Some(0), last: false, just_before: true };
                let sample = Sample { subgraphs: Subgraphs::AsOf(&[created], rules), ..sample };
                node.rows_read.push(snapshot.sample(&sample, &CALL).unwrap().x.unwrap().to_vec());
            }
        }
        nodes
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Node {
    versions: Vec<(Option<Time>, Vec<u8>)>,
    rows_read: Vec<Vec<u8>>,
    list: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    time: Option<Time>,
    neighbor: i64,
    e_id: Option<i64>,
    attr: Option<Vec<u8>>,
}

/// A copy of a graph may order the entries of a list that have the same time in another way.
fn ties_sorted(mut nodes: BTreeMap<i64, Node>) -> BTreeMap<i64, Node> {
    nodes.values_mut().for_each(|node| node.list.sort());
    nodes
}

fn assert_same(found: &BTreeMap<i64, Node>, wanted: &BTreeMap<i64, Node>, what: &str, case: &Case) {
    for id in found.keys().chain(wanted.keys()) {
        assert_eq!(found.get(id), wanted.get(id), "node {id} after {what}, in {case:?}");
    }
}

struct Servers {
    cluster: Cluster,
    dir: TempDir,
}

impl Servers {
    fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let mut cluster =
            Cluster::stopped(Plan::new(SHOAL, dir.path().join("cluster"), 1)).unwrap();
        cluster.restart_all().unwrap();
        cluster.wait_until_ready().unwrap();
        Self { cluster, dir }
    }

    fn try_run(&self, command: &str, input: &str) -> Output {
        let mut child = Command::new(SHOAL);
        child.args(command.split_whitespace()).args(["--cluster", self.cluster.address()]);
        let child = child.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = child.spawn().unwrap();
        child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
        child.wait_with_output().unwrap()
    }

    fn run(&self, command: &str, input: &str) -> String {
        let Output { status, stdout, stderr } = self.try_run(command, input);
        assert!(status.success(), "{command}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    fn import(&self, graph: &str, partitions: u32, options: &str) -> Client {
        self.run(&format!("import --graph {graph} --partitions {partitions} {options}"), "");
        let options = Options { graph: graph.into(), timeout: PATIENCE, ..Options::default() };
        Client::connect(self.cluster.address(), options).unwrap()
    }

    /// Exports a graph, and gives the options that import it.
    fn export(&self, graph: &str) -> String {
        let out = self.dir.path().join(graph).display().to_string();
        let printed = self.run(&format!("export --graph {graph} --out {out}"), "");
        printed.split_once("ADDRS").unwrap().1.to_owned()
    }
}

fn check_groupings(servers: &Servers, case: &Case) {
    let (options, seed) = (case.import_options(servers.dir.path()), case.seed);
    let reference = servers.import(&format!("alone-{seed}"), 2, &options);
    let (lines, refused) = case.write_reference(&reference);
    let wanted = case.observe(&reference);

    let mut rng = StdRng::seed_from_u64(seed);
    for (runs, partitions) in [(1, 3), (6, 1)] {
        let graph = format!("runs-{runs}-{seed}");
        let client = servers.import(&graph, partitions, &options);
        let flag = if case.create_missing { "--create-missing" } else { "" };
        let ingest = format!("ingest --graph {graph} --name feed {flag}");
        let mut ends = Vec::from_iter((1..runs).map(|_| rng.random_range(0..lines.len())));
        ends.sort_unstable();
        for (&from, &to) in [0].iter().chain(&ends).zip(&ends) {
            servers.run(&format!("{ingest} --after {from}"), &lines[from..to].concat());
        }
        // A record that is refused alone stops the ingest, whatever comes after it.
        let rest = refused.iter().flat_map(|line| std::iter::once(line).chain(&lines));
        let output =
            servers.try_run(&ingest, &String::from_iter(lines.iter().chain(rest).cloned()));
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.success(), refused.is_none(), "{said} in {case:?}");
        let count = servers.run(&format!("{ingest} --count"), "");
        assert_eq!(count.trim(), lines.len().to_string(), "{said} in {case:?}");
        assert_same(&case.observe(&client), &wanted, &format!("{runs} ingests"), case);
    }
}

fn check_copies(servers: &Servers, case: &Case) {
    let [original, imported] = ["original", "imported"].map(|name| format!("{name}-{}", case.seed));
    let client = servers.import(&original, 3, &case.import_options(servers.dir.path()));
    case.write_reference(&client);
    let wanted = ties_sorted(case.observe(&client));
    let options = servers.export(&original);

    let copy = servers.import(&imported, 2, &options);
    assert_same(&ties_sorted(case.observe(&copy)), &wanted, "an import", case);
}

/// Checks a number of cases, which `SHOAL_SEEDS=FROM..TO` replaces for a longer search.
fn for_each_case(count: u64, check: fn(&Servers, &Case)) {
    let seeds = std::env::var("SHOAL_SEEDS").map_or(0..count, |text| {
        let (from, to) = text.split_once("..").unwrap();
        from.parse().unwrap()..to.parse().unwrap()
    });
    // The cases spend most of their time waiting for writes, so several clusters work at once.
    for seeds in Vec::from_iter(seeds).chunks(24) {
        std::thread::scope(|scope| {
            for seeds in seeds.chunks(6) {
                let servers = Servers::start();
                scope.spawn(move || seeds.iter().for_each(|&it| check(&servers, &Case::draw(it))));
            }
        });
    }
}

#[test]
fn an_ingest_stores_what_its_records_would_if_each_were_written_alone() {
    for_each_case(24, check_groupings);
}

#[test]
fn an_imported_export_gives_the_same_graph() {
    for_each_case(24, check_copies);
}

fn write_files(dir: &Path, files: &[(&str, &str)]) {
    for (name, text) in files {
        std::fs::create_dir_all(dir.join(name).parent().unwrap()).unwrap();
        std::fs::write(dir.join(name), text).unwrap();
    }
}

/// A graph with integer times, whose nodes 1 and 2 have an edge at time 1.
fn small_graph(servers: &Servers, graph: &str, more: &str) -> Client {
    let dir = servers.dir.path();
    write_files(dir, &[("n.csv", "id,x\n1,0\n2,0\n"), ("e.csv", "src,dst,time,w,v\n1,2,1,0,0\n")]);
    let files = format!("--nodes {0}/n.csv --edges {0}/e.csv", dir.display());
    servers.import(graph, 2, &format!("{files} --time time {more}"))
}

fn edge_times(client: &Client, node: i64) -> Vec<Time> {
    client.catch_up(&CALL).unwrap();
    let sample = Sample { seeds: &[node], fanouts: &[-1], ..Sample::default() };
    client.sample(&sample, &CALL).unwrap().edges.time.unwrap().to_vec()
}

#[test]
fn a_new_file_of_edges_may_begin_before_the_last_old_row() {
    let servers = Servers::start();
    let (client, dir) = (small_graph(&servers, "g", ""), servers.dir.path());
    let ingest = format!("ingest --graph g --name f --nodes {0}/n --edges {0}/e", dir.display());
    write_files(
        dir,
        &[("n/b.csv", "id,x,time\n1,1,2\n1,2,9\n"), ("e/b.csv", "src,dst,time\n1,2,3\n")],
    );
    servers.run(&ingest, "");
    write_files(dir, &[("e/c.csv", "src,dst,time\n1,2,5\n1,2,11\n")]);
    assert!(servers.run(&ingest, "").contains("2 of them new"));

    // This run stops with fewer records written than its file of nodes has.
    let (rows, edges) = ("id,x,time\n1,3,20\n1,4,21\n1,5,22\n", "src,dst,time\n1,2,12\n1,7,13\n");
    write_files(dir, &[("n/a.csv", rows), ("e/d.csv", edges)]);
    assert!(!servers.try_run(&ingest, "").status.success());
    write_files(dir, &[("e/a.csv", "src,dst,time\n1,2,10\n1,2,30\n")]);
    assert!(servers.run(&format!("{ingest} --create-missing"), "").contains("6 of them new"));
    assert_eq!(edge_times(&client, 1), [1, 3, 5, 11, 12, 13, 10, 30]);
}

#[test]
fn a_write_may_hold_several_rows_of_a_node_if_their_times_differ() {
    let servers = Servers::start();
    let client = small_graph(&servers, "g", "");
    let x = &Vec::from_iter([1f32, 2., 3., 4.].into_iter().flat_map(f32::to_le_bytes));
    let write =
        Write { src: &[7], dst: &[1], time: &[6], ids: &[7, 1, 7, 1], x, ..Write::default() };
    for row_time in [&[][..], &[9, 4, 5, 4], &[9, 8, 7, 4]] {
        let refused = client.write(&Write { row_time, ..write }, &CALL);
        assert!(matches!(refused, Err(Error::InvalidArgument(_))), "{refused:?}");
    }
    client.write(&Write { row_time: &[9, 8, 5, 4], ..write }, &CALL).unwrap();
    let rows = Source::Live(client).features_as_of(&[7, 1, 7, 1], &[9, 8, 5, 4], &CALL).unwrap();
    assert_eq!(*rows.x, **x);
}

#[test]
fn sequences_that_race_to_create_a_node_keep_all_their_rows() {
    let servers = Servers::start();
    let client = small_graph(&servers, "g", "");
    for node in 100..200 {
        // Each writer gives the new node an edge, and then a row with the same time.
        let write = |number: f32| {
            let (ids, x, time) = (&[node], &number.to_le_bytes(), &[node]);
            let row =
                Write { ids, x, row_time: time, edges_before: Some(&[1]), ..Write::default() };
            let write = Write { src: ids, dst: &[1], time, create_missing: true, ..row };
            (client.write(&write, &CALL).unwrap().position, *x)
        };
        let written = std::thread::scope(|scope| {
            [1., 2., 3., 4.].map(|it| scope.spawn(move || write(it))).map(|it| it.join().unwrap())
        });
        assert_eq!(*client.features(&[node], &CALL).unwrap().x, written.iter().max().unwrap().1);
    }
}

#[test]
fn an_export_holds_every_version_however_many_a_node_has() {
    let servers = Servers::start();
    // One node has more versions than a page, and many have more than fit in one page together.
    let counts = [70_000].into_iter().chain(0..600).zip(0..);
    let rows = counts.flat_map(|(count, id): (i64, i64)| (0..=count).map(move |time| (time, id)));
    let mut wanted = Vec::from_iter(rows);
    let text = String::from_iter(wanted.iter().map(|(time, id)| format!("{id},{time},{time}\n")));
    let dir = servers.dir.path();
    write_files(
        dir,
        &[("n.csv", &format!("id,x,time\n{text}")), ("e.csv", "src,dst,time\n1,2,1\n")],
    );
    servers.import(
        "g",
        2,
        &format!("--nodes {0}/n.csv --edges {0}/e.csv --time time", dir.display()),
    );

    let copy = servers.import("copy", 1, &servers.export("g"));
    let mut found = Vec::new();
    for page in copy.snapshot(At::Newest, &CALL).unwrap().nodes(PartitionId(0)) {
        let page = page.unwrap();
        assert!(page.time.iter().flat_map(|&time| (time as f32).to_le_bytes()).eq(page.x));
        found.extend(page.time.into_iter().zip(page.ids));
    }
    found.sort_unstable();
    wanted.sort_unstable();
    assert!(found == wanted);
}

#[test]
fn an_export_without_edges_keeps_the_width_of_their_attributes() {
    let servers = Servers::start();
    let client = small_graph(&servers, "g", "--window 5 --edge-attr w,v");
    servers.run("clock --graph g --move-to 50 --force", "");
    let copy = servers.import("copy", 1, &servers.export("g"));
    assert_eq!([client.schema().attr_dim(), copy.schema().attr_dim()], [2, 2]);
}
