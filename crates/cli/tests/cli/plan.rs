//! `shoal plan`, against what was measured on separate machines.

use serde_json::Value;

/// The machines of `benchmarks/full-size/capacity`.
const MACHINES: &str = "--server-cores 2 --server-memory 8GiB --server-gbit 3 --trainer-cores 1 \
                        --trainer-gbit 3 --core-moves 300MB --call-cost 150us --no-readers";
const L: &str = "--nodes 50e6 --edges 1e9 --dim 64 --cache 256MB --servers 64 --trainers 200";

fn plan(arguments: &str) -> Value {
    let words: Vec<_> =
        ["plan", "--json"].into_iter().chain(arguments.split_whitespace()).collect();
    serde_json::from_slice(&crate::common::shoal(&words).stdout).expect("an estimate")
}

fn number(value: &Value) -> f64 {
    value.as_f64().expect("a number")
}

fn assert_expected(report: &str, keys: &[&str]) {
    let report: Value = serde_json::from_str(report).expect("a report");
    let (expected, measured) =
        (&plan(&format!("{L} {MACHINES}"))["batch"], &report["phases"][0]["per_batch"]);
    for key in keys {
        let ratio = number(&expected[key]) / number(&measured[key]);
        assert!((0.9..1.1).contains(&ratio), "{key}: {ratio}");
    }
}

#[test]
fn it_expects_the_bytes_and_calls_of_the_run_that_it_was_fitted_to() {
    let report = include_str!("../../../../benchmarks/full-size/capacity/shuffled.json");
    assert_expected(report, &["nodes", "bytes", "calls", "cache_hits"]);
}

#[test]
fn it_expects_the_bytes_of_a_later_run_on_another_graph() {
    let report = include_str!("../../../../benchmarks/full-size/apart-shuffled-1.json");
    assert_expected(report, &["nodes", "bytes", "cache_hits"]);
}

#[test]
fn the_bottleneck_is_whatever_is_scarce() {
    for (scarce, resource) in [
        ("--server-cores 0.1", "server_cores"),
        ("--server-gbit 1", "server_links"),
        ("--trainer-cores 0.1", "trainer_cores"),
        ("--trainer-gbit 0.1", "trainer_links"),
    ] {
        assert_eq!(plan(&format!("{L} {scarce}"))["speed"]["ceilings"][0]["resource"], resource);
    }
}

#[test]
fn it_explains_why_the_speed_is_below_its_ceiling() {
    let arguments = format!("{L} --server-gbit 1");
    let speed = &plan(&arguments)["speed"];
    let [rate, ceiling] = [speed, &speed["ceilings"][0]].map(|it| number(&it["batches_per_s"]));
    let words = Vec::from_iter(["plan"].into_iter().chain(arguments.split_whitespace()));
    let text = String::from_utf8(crate::common::shoal(&words).stdout).expect("text");
    let expected = format!(
        "{rate:.0} batches/s, limited by the servers' links That is {:.0}% of their ceiling of \
         {ceiling:.0}. A batch waits for its slowest server",
        100.0 * rate / ceiling
    );
    assert!(Vec::from_iter(text.split_whitespace()).join(" ").contains(&expected), "{text}");
}

#[test]
fn writes_fill_memory_and_a_graph_may_never_fit() {
    let days = |more: &str| plan(&format!("{L} {more}"))["memory"]["days_until_full"].clone();
    assert_eq!(days("--server-memory 1GB"), 0.0);
    assert_eq!(days("--edges-per-second 0"), Value::Null);
    let ratio = number(&days("--edges-per-second 1000")) / number(&days("--edges-per-second 2000"));
    assert!((ratio - 2.0).abs() < 1e-9);
}

#[test]
fn a_graph_fits_only_beside_the_reserve() {
    // Wide rows meet the reserve that rows leave, and long lists the one that writes leave.
    for (graph, too_little) in [("--edges 1e9 --dim 256", 1.1), ("--edges 400e9 --dim 1", 1.12)] {
        let arguments = format!("--nodes 50e6 {graph} --servers 64 --trainers 1");
        let needed = number(&plan(&arguments)["memory"]["needed_bytes"]);
        let days = |share: f64| {
            let plan = plan(&format!("{arguments} --server-memory {}", (needed * share) as u64));
            number(&plan["memory"]["days_until_full"])
        };
        assert!(days(too_little) == 0.0 && days(1.15) > 0.0, "{graph}");
    }
}

#[test]
fn a_window_that_fits_stops_the_growth_and_edge_data_shortens_it() {
    let memory = |more: &str| plan(&format!("{L} {more}"))["memory"].clone();
    let longest = number(&memory("--time")["longest_window_days"]);
    let with_window =
        |days: f64, more| memory(&format!("--window {}h {more}", (days * 24.0) as u64));
    assert!(number(&with_window(longest * 0.99, "")["days_until_full"]) > longest * 0.99);
    let dropping = |days| with_window(days, "--drop-idle");
    let lasting = number(&dropping(1.0)["longest_window_days"]);
    assert_eq!(dropping(lasting * 0.99)["days_until_full"], Value::Null);
    assert!(number(&dropping(lasting * 1.01)["days_until_full"]) < lasting * 1.01);
    assert!(
        number(&memory("--time --edge-attr 4 --edge-id")["longest_window_days"]) < longest / 2.0
    );
}

#[test]
fn beside_servers_it_expects_the_bytes_that_the_full_size_had_and_fits_a_terminal() {
    let arguments = "--nodes 50e6 --edges 1e9 --dim 64 --cache 768MB --servers 64 --trainers 192 \
                     --home-seeds --beside-servers --server-memory 1GB --window 2d";
    assert!((38e6..46e6).contains(&number(&plan(arguments)["batch"]["bytes"])));
    let words = Vec::from_iter(["plan"].into_iter().chain(arguments.split_whitespace()));
    let text = String::from_utf8(crate::common::shoal(&words).stdout).expect("text");
    assert!(text.contains("its trainers") && text.lines().all(|line| line.len() <= 80), "{text}");
}

#[test]
fn with_readers_more_servers_add_copies_and_no_calls() {
    let [few, many] = [64, 256].map(|servers| {
        plan(&format!("--nodes 50e6 --edges 1e9 --dim 64 --trainers 1 --servers {servers}"))
    });
    assert_eq!(few["batch"]["calls"], many["batch"]["calls"]);
    assert_eq!([&few, &many].map(|it| number(&it["layout"]["copies"])), [8.0, 32.0]);
}

#[test]
fn it_counts_the_lists_and_the_features_of_each_type() {
    let bytes = |graph: &str| {
        number(&plan(&format!("{graph} --servers 3 --trainers 1"))["memory"]["replicas_bytes"])
    };
    let types = "--node-type account=9e6:64 --node-type device=1e6";
    let one = bytes(&format!("{types} --edge-type account,uses,device=2e8"));
    let two = bytes(&format!(
        "{types} --edge-type account,uses,device=1e8 --edge-type account,pays,account=1e8"
    ));
    assert!(
        one < bytes("--nodes 10e6 --edges 2e8 --dim 64") - 1e6 * 256.0,
        "devices have no features"
    );
    assert!(two > one + 18e6 * 4.0, "each account has two more lists");
}

#[test]
fn it_expects_the_disk_and_the_reads_of_half_of_h() {
    let arguments = "--nodes 50e3 --edges 52.2e6 --dim 256 --edge-attr 2 --row-step 1d --servers 3 \
                     --edges-per-second 3.36 --rows-per-second 0.087 --trainers 4 \
                     --server-memory 500MiB --batch-nodes 118500 --nodes-per-second 0";
    let history = &plan(arguments)["history"];
    for (key, measured) in
        [("list_disk_bytes", 2.0e9), ("row_disk_bytes", 1.05e9), ("shuffled_reads", 89_800.0)]
    {
        let ratio = number(&history[key]) / measured;
        assert!((0.75..1.25).contains(&ratio), "{key}: {ratio}");
    }
}

#[test]
fn the_memory_to_buy_holds_a_share_of_a_lost_servers_slices() {
    for (servers, share) in [(3, 0.5), (64, 0.25)] {
        let history = &plan(&format!(
            "--nodes 1e8 --edges 1e10 --dim 256 --row-step 1d --time-window 7d --servers {servers} \
             --nodes-per-second 0 --trainers 4"
        ))["history"];
        let [lost, whole, slices] =
            ["stand_in_memory_bytes", "training_memory_bytes", "slice_bytes"]
                .map(|it| number(&history[it]));
        assert!(((lost - whole) / slices - share).abs() < 1e-6, "{history}");
    }
}

#[test]
fn a_history_grows_with_new_nodes_strings_and_cursors_and_shuffled_times_get_no_cache() {
    let history = |more: &str, key: &str| {
        let graph =
            "--nodes 3e9 --edges 40e9 --dim 256 --window 180d --row-step 1d --time-window 7d";
        let machines = "--trainers 200 --servers 64 --server-memory 16TiB --no-readers";
        number(&plan(&format!("{graph} {machines} {more}"))["history"][key])
    };
    assert_eq!(history("--nodes-per-second 1000", "nodes"), 3e9 + 1000.0 * 86_400.0 * 180.0);
    let least =
        ["--nodes-per-second 0", "", "--string-ids"].map(|it| history(it, "least_memory_bytes"));
    assert!(1.5 * least[0] < least[1] && least[1] < least[2], "{least:?}");
    let slices = ["--time-cursors 1", ""].map(|it| history(it, "slice_bytes"));
    assert!((3.0..4.0).contains(&(slices[1] / slices[0])), "{slices:?}");
    let shuffled = ["--cache 0B", "--cache 600GB"].map(|it| history(it, "shuffled_batches_per_s"));
    assert_eq!(shuffled[0], shuffled[1]);
}

#[test]
fn weights_add_two_bytes_to_each_entry_in_memory_and_to_the_slices() {
    let [plain, weighted] =
        ["", "--weight"].map(|more| plan(&format!("{L} --time --edge-attr 2 --no-readers {more}")));
    let more = |part: &str, key: &str| number(&weighted[part][key]) - number(&plain[part][key]);
    let entries = 2e9 * 3.0 / 64.0;
    assert!((2.0..2.5).contains(&(more("memory", "replicas_bytes") / entries)));
    assert!(more("history", "slice_bytes") > more("history", "least_memory_bytes"));
    assert!(more("history", "least_memory_bytes") > 0.0);
}
