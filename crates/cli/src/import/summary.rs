//! The report at the end of an import, for people and for programs.

use std::fmt;

use bytesize::ByteSize;
use indicatif::HumanCount;
use serde_json::{Value, json};
use shoal_import::partition::Count;
use shoal_import::source::Input;
use shoal_import::{Error, Imported};

use super::bars::Timing;

/// The most servers that the report lists. If the cluster has more, the fullest ones are listed.
const SERVERS_SHOWN: usize = 8;

pub fn json(imported: &Imported, timing: &Timing) -> serde_json::Result<Value> {
    let mut report = serde_json::to_value(imported)?;
    let step = |(step, time): &(_, std::time::Duration)| json!({"step": step, "seconds": time.as_secs_f64()});
    report["cut"] = imported.report.cut().into();
    report["seconds"] = timing.total.as_secs_f64().into();
    report["steps"] = timing.steps.iter().map(step).collect();
    report["stages"] = serde_json::to_value(&timing.stages)?;
    Ok(report)
}

/// Says what kind of failure it was, so that a program knows whether to try again.
pub fn json_of_error(error: &Error) -> Value {
    let kind = match error {
        Error::Unavailable(_) | Error::Full(_) => "unavailable",
        Error::Failed(_) => "failed",
        Error::Unauthorized(_) => "unauthorized",
        Error::Build(_) | Error::Refused(_) => "invalid",
    };
    json!({"error": kind})
}

pub struct Summary<'a>(pub &'a Imported, pub &'a Timing, pub &'a Input<'a>);

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(Imported { report, committed, built, server_bytes, .. }, timing, input) = self;
        let (partitions, seconds) = (report.partitions.len(), timing.total.as_secs_f64());
        let (nodes, edges) = (HumanCount(report.nodes), HumanCount(report.edges));
        if *committed {
            write!(f, "Imported {nodes} nodes and {edges} edges into {partitions} partitions")?;
            writeln!(f, " in {seconds:.1} s.")?;
        } else {
            write!(f, "Sent {built} of {partitions} partitions in {seconds:.1} s.")?;
            writeln!(f, " The graph appears when the last share has been sent.")?;
        }
        for Count { name, count } in report.node_types.iter().chain(&report.edge_types) {
            writeln!(f, "  {name:<40} {}", HumanCount(*count))?;
        }

        let by_hash = 100.0 - 100.0 / partitions as f64;
        writeln!(
            f,
            "\nCut: {:.1}% of the edges (hashing cuts {by_hash:.1}%).",
            100.0 * report.cut()
        )?;
        writeln!(f, "Balance, from the lightest partition to the heaviest, over the mean:")?;
        for (name, [least, most]) in [
            ("nodes", report.spread(|load| load.nodes as f64)),
            ("entries", report.spread(|load| load.entries as f64)),
            ("expected reads", report.spread(|load| load.expected_reads)),
        ] {
            writeln!(f, "  {name:<24} {least:.2} to {most:.2}")?;
        }
        writeln!(f, "Largest degrees:")?;
        for hub in &report.hubs {
            let node = input.format_node(hub.node_type, hub.id.0, hub.name.as_deref());
            writeln!(f, "  {node:<24} {}", HumanCount(hub.entries))?;
        }

        writeln!(f, "Memory that each server needs to hold all of its replicas, before writes:")?;
        let mut servers: Vec<_> = server_bytes.iter().collect();
        servers.sort_by_key(|&(_, &bytes)| std::cmp::Reverse(bytes));
        for &(address, &bytes) in servers.iter().take(SERVERS_SHOWN) {
            writeln!(f, "  {address:<24} {}", ByteSize(bytes))?;
        }
        match servers.get(SERVERS_SHOWN) {
            None => Ok(()),
            Some(&(_, &bytes)) => {
                let others = format!("{} others, at most", servers.len() - SERVERS_SHOWN);
                writeln!(f, "  {others:<24} {}", ByteSize(bytes))
            }
        }
    }
}
