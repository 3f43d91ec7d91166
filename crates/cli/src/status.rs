//! `shoal status`: how a cluster is doing, and what to do about it.

use std::fmt::Write as _;
use std::io::{IsTerminal, Write as _};
use std::time::Duration;

use indicatif::{HumanBytes, HumanCount};
use shoal_client::admin::{Admin, ClusterStatus, ServerStatus};
use shoal_protocol::Dialer;

use crate::cluster::Cluster;

const WATCH_EVERY: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const HEADINGS: [&str; 11] = [
    "server", "address", "state", "standing", "catalog", "replicas", "cores", "reads/s", "memory",
    "disk", "free",
];
/// So many columns hold words, and the rest numbers.
const WORDS: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Print everything, as JSON. The exit status then says only whether a server answered.
    #[arg(long)]
    json: bool,
    /// Print it again every two seconds, until interrupted.
    #[arg(long)]
    watch: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let admin = Admin::new(&args.cluster.addresses, &Dialer::from_environment()?)?;
    let render = |status: &ClusterStatus| {
        anyhow::Ok(if args.json {
            serde_json::to_string(status)? + "\n"
        } else {
            describe(status)?
        })
    };
    let mut out = std::io::stdout();
    if !args.watch {
        let status = admin.status()?;
        out.write_all(render(&status)?.as_bytes())?;
        anyhow::ensure!(status.healthy || args.json, "the cluster is not healthy");
        return Ok(());
    }
    let clear = if out.is_terminal() && !args.json { CLEAR_SCREEN } else { "" };
    loop {
        match admin.status() {
            Ok(status) => write!(out, "{clear}{}", render(&status)?)?,
            Err(error) => eprintln!("error: {error}"),
        }
        std::thread::sleep(WATCH_EVERY);
    }
}

fn describe(status: &ClusterStatus) -> Result<String, std::fmt::Error> {
    let mut text = String::new();
    writeln!(text, "health    {}", if status.healthy { "healthy" } else { "NOT HEALTHY" })?;
    match &status.schema {
        Some(schema) => {
            let (nodes, edges) = (HumanCount(status.nodes), HumanCount(status.edges));
            let (dim, dtype, partitions) = (schema.dim, word(&schema.dtype), schema.partitions);
            writeln!(
                text,
                "graph     {nodes} nodes, {edges} edges, rows of {dim} {dtype}, {partitions} partitions"
            )?;
            let lag = status.lag.map_or("unknown".into(), |lag| format!("{lag:.1} s"));
            writeln!(
                text,
                "epoch     {} (lag {lag}); the oldest retained is {}",
                status.epoch, status.horizon
            )?;
        }
        None if status.catalog.majority => {
            writeln!(text, "graph     none yet: `shoal import` loads one")?
        }
        None => writeln!(text, "graph     unknown")?,
    }
    for (name, epoch) in &status.pins {
        writeln!(text, "pin       {name:?} at epoch {epoch}")?;
    }

    let rows = status.servers.iter().map(|server| cells(server, status));
    let rows = Vec::from_iter([HEADINGS.map(String::from)].into_iter().chain(rows));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    for row in &rows {
        let pad = |(column, cell): (usize, &String)| match width(column) {
            width if column < WORDS => format!("{cell:<width$}"),
            width => format!("{cell:>width$}"),
        };
        write!(text, "\n{}", Vec::from_iter(row.iter().enumerate().map(pad)).join("  "))?;
    }
    text.push('\n');
    for problem in &status.problems {
        write!(text, "\n- {problem}")?;
    }
    Ok(if status.problems.is_empty() { text } else { text + "\n" })
}

fn cells(server: &ServerStatus, status: &ClusterStatus) -> [String; HEADINGS.len()] {
    let seat = match server.id {
        id if status.catalog.leader == Some(id) => "leader",
        id if status.catalog.members.contains(&id) => "member",
        _ => "",
    };
    let bytes = |bytes| if bytes == 0 { "-".to_owned() } else { HumanBytes(bytes).to_string() };
    [
        server.id.to_string(),
        server.address.clone(),
        word(&server.state),
        word(&server.standing),
        seat.to_owned(),
        server.replicas.to_string(),
        format!("{:.1}", server.cores_busy),
        format!("{:.0}", server.reads_per_s),
        bytes(server.memory_bytes),
        bytes(server.disk_bytes),
        bytes(server.free_bytes),
    ]
}

/// A value under the name that the JSON gives it.
fn word(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}
