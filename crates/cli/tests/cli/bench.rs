//! `shoal bench` against real servers: it passes a right graph, and fails one that is the least bit wrong.
//!
//! A busy machine may fall behind with the writes, which costs a run its number. So these tests look at
//! what was checked and what was wrong, and never at a speed.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use shoal_bench::logs::{Log, Run};
use shoal_import::source::Memory;
use shoal_local::{Cluster, Plan, Port};
use shoal_workload::{Graph, Shape, Spec};
use tempfile::TempDir;

const SHOAL: &str = env!("CARGO_BIN_EXE_shoal");
const SPEC: Spec = Spec {
    shape: Shape::Payments,
    nodes: 3000,
    edges: 30_000,
    dim: 8,
    seed: 5,
    rows: shoal_workload::RowKind::Bits,
};
const WORKLOAD: &str = "--nodes 3000 --edges 30000 --dim 8 --seed 5 --trainers 2 --timeout 60s \
                        --warm-up 0s --duration 700ms";

fn shoal(arguments: &str) -> Command {
    let mut command = Command::new(SHOAL);
    command.args(arguments.split_whitespace());
    command
}

fn json(output: &Output) -> Result<Value> {
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn assert_all_right(report: &Value) {
    assert!(report["batches"].as_u64() > Some(0), "{report}");
    assert_eq!(report["batches_checked"], report["batches"]);
    assert_eq!((&report["batches_wrong"], &report["read_errors"]), (&0.into(), &0.into()));
    let mut flaws = report["flaws"].as_array().into_iter().flatten();
    assert!(flaws.all(|flaw| flaw.to_string().contains("s behind after")), "{report}");
}

/// A cluster that holds the generated graph as `alter` leaves it.
fn cluster(dir: &Path, alter: impl FnOnce(&Graph, &mut Memory)) -> Result<Cluster> {
    let graph = Graph::new(SPEC)?;
    let ids: Vec<i64> = graph.node_ids(0..SPEC.nodes).collect();
    let (src, dst) = graph.edge_ids(0..SPEC.edges).unzip();
    let dtype = shoal_client::Dtype::Float32;
    let mut arrays = Memory { x: graph.rows(&ids), ids, dim: SPEC.dim, dtype, src, dst };
    alter(&graph, &mut arrays);
    let cluster = Cluster::start(Plan::new(SHOAL, dir.join("cluster"), 3))?;
    shoal_import::import(cluster.address(), &arrays, &shoal_import::Options::default())?;
    Ok(cluster)
}

fn bench(cluster: &Cluster, logs: &Path, more: &str) -> Result<Output> {
    let (address, logs) = (cluster.address(), logs.display());
    Ok(shoal(&format!("bench --json --cluster {address} --logs {logs} {WORKLOAD} {more}"))
        .output()?)
}

#[test]
fn one_command_runs_every_phase_and_leaves_nothing_behind() -> Result<()> {
    let dir = TempDir::new()?;
    let phases = "throughput,barrier,waits,overload,writes,one-batch,one-seed";
    let arguments = format!("bench --json --servers 3 --seeds home --phases {phases} {WORKLOAD}");
    let report = json(&shoal(&arguments).arg("--dir").arg(dir.path()).output()?)?;
    assert_all_right(&report);
    assert_eq!(report["phases"].as_array().map(Vec::len), Some(7));
    for key in
        ["graph", "size", "servers", "trainers", "seeds", "batches_per_s", "commit", "machines"]
    {
        assert!(report.get(key).is_some(), "{key}");
    }
    assert_eq!(fs::read_dir(dir.path())?.count(), 0);
    Ok(())
}

#[test]
fn a_balanced_phase_deals_whole_steps_and_every_batch_is_checked() -> Result<()> {
    let dir = TempDir::new()?;
    let cluster = cluster(dir.path(), |_, _| ())?;
    let logs = dir.path().join("logs");
    let report = json(&bench(&cluster, &logs, "--phases throughput,barrier --balance")?)?;
    assert_all_right(&report);
    assert_eq!(report["phases"][1]["phase"], "balanced");
    for deal in Run::read_all(&logs)?[0].deals.values() {
        assert_eq!(deal.iter().flatten().map(|piece| piece.seeds.len()).sum::<usize>(), 2 * 1024);
    }
    Ok(())
}

fn assert_fails_when(alter: impl FnOnce(&Graph, &mut Memory)) -> Result<()> {
    let dir = TempDir::new()?;
    let cluster = cluster(dir.path(), alter)?;
    let output =
        bench(&cluster, &dir.path().join("logs"), "--phases throughput --edges-per-second 0")?;
    let report = json(&output)?;
    assert!(report["batches_wrong"].as_u64() > Some(0), "{report}");
    assert!(report["batches_per_s"].is_null() && !output.status.success());
    Ok(())
}

#[test]
fn one_wrong_bit_in_one_row_fails_the_run() -> Result<()> {
    assert_fails_when(|graph, arrays| {
        let hub = graph.id(graph.hub(u64::MAX));
        let row = arrays.ids.iter().take_while(|&&id| id != hub).count();
        arrays.x[row * SPEC.row_bytes() + 4] ^= 1;
    })
}

#[test]
fn one_wrong_neighbor_fails_the_run() -> Result<()> {
    assert_fails_when(|graph, arrays| {
        let hub = graph.id(graph.hub(u64::MAX));
        let edge = arrays.dst.iter().take_while(|&&id| id == hub).count();
        arrays.dst[edge] = hub;
    })
}

#[test]
fn runs_in_roles_follow_one_another_and_are_checked_in_shares() -> Result<()> {
    let dir = TempDir::new()?;
    let cluster = cluster(dir.path(), |_, _| ())?;
    let (logs, out) = (dir.path().join("logs"), dir.path().join("out"));
    assert_all_right(&json(&bench(
        &cluster,
        &logs.join("first"),
        "--phases throughput --seeds hub --half-to-hub",
    )?)?);

    let port = Port::reserve(1)?;
    let (conductor, second) = (port[0].address(), logs.join("second"));
    let lead = format!(
        "conductor --listen {conductor} --cluster {} --label second --writers 2 --seeds one-partition \
         --phases throughput {WORKLOAD}",
        cluster.address()
    );
    let roles =
        ["trainer", "writer", "trainer", "writer"].map(|role| format!("{role} --join {conductor}"));
    let start = |role| shoal(&format!("bench {role} --logs {}", second.display())).spawn();
    for mut role in roles.into_iter().chain([lead]).map(start).collect::<Result<Vec<_>, _>>()? {
        assert!(role.wait()?.success());
    }

    let report = |logs: &Path| -> Result<Value> {
        shoal(&format!("bench report --logs {} --out {}", logs.display(), out.display()))
            .status()?;
        Ok(serde_json::from_slice(&fs::read(out.join("second.json"))?)?)
    };
    for share in ["1/2", "2/2"] {
        assert!(
            shoal(&format!("bench check --share {share} --logs {}", logs.display()))
                .status()?
                .success()
        );
    }
    assert_all_right(&report(&logs)?);
    assert!(fs::read_to_string(out.join("second.csv"))?.contains("\nthroughput,1,"));
    // Alone, the second run lacks the first one's writes.
    assert!(report(&second)?["batches_wrong"].as_u64() > Some(0));
    Ok(())
}

#[test]
fn generated_files_hold_the_graph_that_the_oracle_expects() -> Result<()> {
    let dir = TempDir::new()?;
    let out = dir.path().display();
    let generate =
        format!("generate payments --nodes 3000 --edges 30000 --dim 8 --seed 5 --out {out}");
    assert!(shoal(&generate).status()?.success());
    assert!(String::from_utf8(shoal(&generate).output()?.stderr)?.contains("is not empty"));

    let cluster = Cluster::start(Plan::new(SHOAL, dir.path().join("cluster"), 1))?;
    let import =
        format!("import --cluster {} --nodes {out}/nodes --edges {out}/edges", cluster.address());
    assert!(shoal(&import).status()?.success());
    assert_all_right(&json(&bench(&cluster, &dir.path().join("logs"), "--phases throughput")?)?);
    Ok(())
}

/// A graph of 1,000 edges a day, which gains two days a second.
const SMALL_WITH_TIMES: &str = "--nodes 3000 --edges 30000 --servers 3 --trainers 2 --timeout 60s \
                                --edges-per-second 2000 --phases throughput --warm-up 500ms --duration 3s";
const FEEDS: &str = "--feeds --feed-lag 300ms --feed-stop 700ms";

#[test]
fn types_and_times_are_checked_together_under_tls() -> Result<()> {
    let arguments = format!("bench --json --size U32 --seeds home --one-day {SMALL_WITH_TIMES}");
    let report = json(&shoal(&arguments).output()?)?;
    assert_all_right(&report);
    let kind =
        ["typed", "timed", "dim", "stored_dtype", "tls", "same_host"].map(|key| &report[key]);
    assert_eq!(json!(kind), json!([true, "one_day", 256, "float32", true, false]));
    Ok(())
}

#[test]
fn feeds_into_a_graph_without_types_are_checked() -> Result<()> {
    let arguments = format!("bench --json --timed --tls --writers 2 {FEEDS} {SMALL_WITH_TIMES}");
    let report = json(&shoal(&arguments).output()?)?;
    assert_all_right(&report);
    assert_eq!((&report["late_records"], &report["tls"]), (&0.into(), &true.into()));
    Ok(())
}

#[test]
fn u_with_feeds_is_checked_by_a_sample_or_whole_and_needs_the_slow_feed() -> Result<()> {
    let dir = TempDir::new()?;
    let (logs, out) = (dir.path().join("logs"), dir.path().join("out"));
    let arguments = format!("bench --size U8 {FEEDS} {SMALL_WITH_TIMES} --check-later --logs");
    assert!(shoal(&arguments).arg(&logs).status()?.success());
    let report = |logs: &Path, more: &str| -> Result<Value> {
        let (from, to) = (logs.display(), out.display());
        shoal(&format!("bench report --logs {from} --out {to} {more}")).status()?;
        Ok(serde_json::from_slice(&fs::read(out.join("bench.json"))?)?)
    };

    let sampled = report(&logs, "--check-sample 2")?;
    let counts = ["batches_checked", "batches_wrong", "check_is_sample"].map(|key| &sampled[key]);
    assert_eq!(json!(counts), json!([2, 0, true]));
    let whole = report(&logs, "")?;
    assert_all_right(&whole);
    let kind = ["typed", "timed", "stored_dtype", "tls", "late_records", "check_is_sample"];
    assert_eq!(
        json!(kind.map(|key| &whole[key])),
        json!([true, "as_of", "float8_e4m3fn", true, 0, false])
    );

    // The last feed begins 300 ms after its turn. What falls into its stop is sent in one call.
    let mut run = Run::read_all(&logs)?.remove(0);
    let (id, begins) = (run.plan().run, run.conductor.phases[0].begins);
    let mut writer = run.writers.remove(&0).context("no writer's log")?;
    let slow = &mut writer.streams[3].acks;
    let due_ms = Vec::from_iter(slow.iter().take(7).map(|ack| (ack.due - begins).as_millis()));
    assert_eq!(due_ms, [330, 370, 410, 450, 490, 1200, 1200]);
    assert_eq!(slow[5].position, slow[6].position);
    assert!(slow[5].done - begins > Duration::from_millis(1200));

    // An oracle that has not heard of that feed's writes finds the batches that hold them wrong.
    slow.clear();
    let without = dir.path().join("without");
    let trainers = run.trainers.into_values().map(Log::Trainer);
    for log in trainers.chain([Log::Writer(writer), Log::Conductor(Box::new(run.conductor))]) {
        log.save(id, &without)?;
    }
    let wrong = report(&without, "")?;
    assert!(
        wrong["batches_wrong"].as_u64() > Some(0) && wrong["batches_per_s"].is_null(),
        "{wrong}"
    );
    Ok(())
}

#[test]
fn feeds_are_refused_where_an_earlier_run_would_make_them_late() -> Result<()> {
    let dir = TempDir::new()?;
    let cluster = Cluster::start(Plan::new(SHOAL, dir.path().join("cluster"), 1))?;
    let import = format!(
        "import --cluster {} --generate payments --nodes 3000 --edges 30000 --dim 8 --seed 5 \
         --with-times all --row-step 86400000",
        cluster.address()
    );
    assert!(shoal(&import).status()?.success());
    let run = |more| {
        bench(&cluster, &dir.path().join("logs"), &format!("--timed --phases throughput {more}"))
    };
    assert_all_right(&json(&run("--edges-per-second 2000")?)?);
    let refused = run("--feeds")?;
    assert!(String::from_utf8(refused.stderr)?.contains("the feeds would be late"));
    Ok(())
}

#[test]
fn a_second_run_goes_on_with_the_feeds_and_its_scored_payments_are_checked() -> Result<()> {
    let dir = TempDir::new()?;
    let cluster = Cluster::start(Plan::new(SHOAL, dir.path().join("cluster"), 3))?;
    let import = format!(
        "import --cluster {} --generate payments --nodes 3000 --edges 30000 --dim 8 --seed 5 \
         --with-types --with-times all --row-step 86400000",
        cluster.address()
    );
    assert!(shoal(&import).status()?.success());
    let (logs, forged) = (dir.path().join("logs"), dir.path().join("forged"));
    let feeds = "--typed --timed --feeds --feed-lag 300ms --edges-per-second 2000";
    for more in [
        "--phases throughput --seeds home --day-batches 1 --time-cursors 4",
        "--phases beside-scoring --scores-per-second 40",
    ] {
        let report = json(&bench(&cluster, &logs, &format!("{feeds} {more}"))?)?;
        assert_eq!((&report["batches_wrong"], &report["late_records"]), (&0.into(), &0.into()));
        assert_eq!(report["batches_checked"], report["batches"]);
    }

    // Each payment that got a sample is found wrong once its digest is changed.
    let mut changed = 0;
    for run in Run::read_all(&logs)? {
        let (id, mut scorers) = (run.plan().run, run.scorers);
        for score in scorers.values_mut().flatten().flatten().filter(|it| it.took.is_some()) {
            (score.row[10], changed) = (!score.row[10], changed + 1);
        }
        let others = run.trainers.into_values().map(Log::Trainer);
        let others = others.chain(run.writers.into_values().map(Log::Writer));
        let others = others.chain([Log::Conductor(Box::new(run.conductor))]);
        for log in others.chain(scorers.into_iter().map(|(rank, log)| Log::Scorer(rank, log))) {
            log.save(id, &forged)?;
        }
    }
    shoal("bench report --logs").arg(&forged).status()?;
    let verdicts = Run::read_all(&forged)?.into_iter().flat_map(|run| run.verdicts.into_values());
    assert_eq!(verdicts.map(|it| it.wrong).sum::<u64>(), changed);
    assert!(changed > 0);
    Ok(())
}
