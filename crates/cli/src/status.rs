//! `shoal status`: how a cluster is doing, and what to do about it.

use std::io::{IsTerminal, Write as _};
use std::time::Duration;

use bytesize::ByteSize;
use indicatif::HumanCount;
use shoal_client::admin::{Admin, ClusterStatus, ServerState, ServerStatus, Standing};
use shoal_protocol::Dialer;
use shoal_types::format_time;

use crate::cluster::{Cluster, GraphName};
use crate::text::{hanging, labelled, table};

const WATCH_EVERY: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const HEADINGS: [&str; 9] =
    ["id", "address", "zone", "state", "replicas", "cores", "reads/s", "memory", "free"];
/// The number of leading columns that hold text. The rest hold numbers.
const WORDS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    // JSON is for scripts, and no gain was measured. It is off because people read text more
    // easily. Turn it on when a program reads the output. See journal/monitoring.md.
    /// Print everything, as JSON. The exit status then says only whether a server answered.
    #[arg(long)]
    json: bool,
    // This saves running the command again, and no gain was measured. It is off so that the command
    // ends. Turn it on to follow a repair. See journal/monitoring.md.
    /// Print it again every two seconds, until interrupted.
    #[arg(long)]
    watch: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let admin = Admin::new(&args.cluster.addresses, &Dialer::from_environment()?)?;
    let render = |status: &ClusterStatus| {
        anyhow::Ok(if args.json { serde_json::to_string(status)? + "\n" } else { describe(status) })
    };
    let mut out = std::io::stdout();
    if !args.watch {
        let status = admin.status_of(args.graph.given.as_deref())?;
        out.write_all(render(&status)?.as_bytes())?;
        anyhow::ensure!(status.healthy || args.json, "the cluster is not healthy");
        return Ok(());
    }
    let clear = if out.is_terminal() && !args.json { CLEAR_SCREEN } else { "" };
    loop {
        match admin.status_of(args.graph.given.as_deref()) {
            Ok(status) => write!(out, "{clear}{}", render(&status)?)?,
            Err(error) => eprintln!("error: {error}"),
        }
        std::thread::sleep(WATCH_EVERY);
    }
}

fn describe(status: &ClusterStatus) -> String {
    let health = match (status.healthy, status.available) {
        (true, _) => "healthy",
        (false, true) => "DEGRADED, but all reads and writes work",
        (false, false) => "OUTAGE: some reads or writes fail",
    };
    let mut text = labelled("health", health);
    text += &describe_graph(status);
    let readers: usize = status.servers.iter().map(|server| server.readers).sum();
    if readers + status.unfinished_readers > 0 {
        let waiting = match status.unfinished_readers {
            0 => String::new(),
            count => format!("; {count} are yet to be copied"),
        };
        text += &labelled("readers", &format!("{readers}, shown after a + below{waiting}"));
    }
    // A server of the last release gives only the newest.
    for backup in
        status.backups.iter().chain(status.backup.iter().filter(|_| status.backups.is_empty()))
    {
        let age = humantime::format_duration(std::time::Duration::from_secs(backup.age as u64));
        let held = match backup.epoch.0 {
            0 => "nothing can be restored".to_owned(),
            epoch => format!("epoch {epoch}, {age} old"),
        };
        let place =
            if backup.store.is_empty() { String::new() } else { format!(", in {}", backup.store) };
        let is_stuck = backup.follows && backup.age > 60.0;
        let advice = if is_stuck { ": see the output of `shoal backup --follow`" } else { "" };
        text += &labelled("backup", &format!("{held}{place}{advice}"));
    }
    if let Some(clock) = &status.clock {
        let unit = status.schema.as_ref().and_then(|schema| schema.timed?.unit);
        text.extend(clock.time.map(|time| labelled("clock", &format_time(time, unit))));
        text.extend(
            crate::clock::details(clock, unit).iter().map(|(label, it)| labelled(label, it)),
        );
    }
    let names = crate::graphs::listed(status).map(|graph| graph.name.as_str());
    let others = Vec::from_iter(names.filter(|&name| Some(name) != status.graph.as_deref()));
    if let Some(shown) = status.graph.as_ref().filter(|_| !others.is_empty()) {
        let others = others.join(", ");
        text += &labelled("name", &format!("{shown}; --graph shows another: {others}"));
    }
    for (name, epoch) in &status.pins {
        let held = ByteSize(status.pin_bytes.get(name).copied().unwrap_or(0));
        text += &labelled("pin", &format!("{name:?} at epoch {epoch}, which holds back {held}"));
    }
    let least = |of: fn(&ServerStatus) -> Option<f64>| {
        status.servers.iter().filter_map(of).min_by(f64::total_cmp)
    };
    let forecasts =
        [("memory", least(|it| it.days_left.memory)), ("disk", least(|it| it.days_left.disk))];
    for (resource, days) in forecasts.into_iter().filter_map(|(name, days)| Some((name, days?))) {
        text +=
            &labelled(resource, &format!("full in {days:.1} days, on the first server to fill"));
    }

    let rows = status.servers.iter().map(|server| cells(server, status).into());
    let rows = Vec::from_iter([HEADINGS.map(String::from).into()].into_iter().chain(rows));
    text = text + "\n" + &table(&rows, WORDS);
    if !status.problems.is_empty() {
        text.push('\n');
        text.extend(status.problems.iter().map(|problem| hanging("- ", problem)));
    }
    text
}

fn describe_graph(status: &ClusterStatus) -> String {
    let Some(schema) = &status.schema else {
        let known = status.catalog.majority;
        return labelled(
            "graph",
            if known { "none yet: `shoal import` loads one" } else { "unknown" },
        );
    };
    let (nodes, edges) = (HumanCount(status.nodes), HumanCount(status.edges));
    let (dim, dtype, partitions) = (schema.dim, word(&schema.dtype), schema.partitions);
    let is_plain = matches!(&status.node_types[..], [only] if only.name.is_empty() && only.features.len() == 1);
    let rows = if is_plain { format!(" rows of {dim} {dtype},") } else { String::new() };
    let size = format!("{nodes} nodes, {edges} edges,{rows} {partitions} partitions");
    let count = |count: Option<u64>| count.map_or("?".into(), |it| HumanCount(it).to_string());
    let types = status.node_types.iter().filter(|_| !is_plain).map(|it| {
        let groups =
            it.features.iter().map(|(name, dim, dtype)| format!(", {name} of {dim} {dtype}"));
        let name = if it.name.is_empty() { String::new() } else { format!("{}: ", it.name) };
        format!("{name}{} nodes{}", count(it.nodes), String::from_iter(groups))
    });
    let relations = status
        .edge_types
        .iter()
        .map(|it| format!("{}: {} edges", it.name.join(" "), count(it.edges)));
    let hidden = status.node_types.iter().flat_map(|nodes| {
        let of = if nodes.name.is_empty() { String::new() } else { format!(" of {}", nodes.name) };
        let line = move |name| {
            format!("the features {name}{of} are hidden: their import has not finished")
        };
        nodes.hidden_features.iter().map(line)
    });
    let tables =
        String::from_iter(types.chain(relations).chain(hidden).map(|line| labelled("", &line)));
    let lag = status.worst_lag().map_or("unknown".into(), |lag| format!("{lag:.1} s"));
    let epochs = format!("{} (lag {lag}); the oldest retained is {}", status.epoch, status.horizon);
    labelled("graph", &size) + &tables + &labelled("epoch", &epochs)
}

fn cells(server: &ServerStatus, status: &ClusterStatus) -> [String; HEADINGS.len()] {
    let state = match (server.state, server.standing) {
        (ServerState::Up, Standing::Serving) if status.catalog.leader == Some(server.id) => {
            "leader".to_owned()
        }
        (ServerState::Up, Standing::Serving) if status.catalog.members.contains(&server.id) => {
            "member".to_owned()
        }
        (ServerState::Up, Standing::Draining) | (_, Standing::Lost) => word(&server.standing),
        (state, _) => word(&state),
    };
    let figure = |text| if server.state == ServerState::Down { "-".to_owned() } else { text };
    [
        server.id.to_string(),
        server.address.clone(),
        server.zone.clone().unwrap_or_default(),
        state,
        match server.readers {
            0 => server.replicas.to_string(),
            readers => format!("{}+{readers}", server.replicas),
        },
        figure(format!("{:.1}", server.cores_busy)),
        figure(format!("{:.0}", server.reads_per_s)),
        size(server.memory_bytes),
        size(server.free_bytes),
    ]
}

/// Formats a size in the style of `df -h`.
fn size(bytes: u64) -> String {
    if bytes == 0 { "-".to_owned() } else { ByteSize(bytes).display().iec_short().to_string() }
}

/// Formats a value with the name that it has in the JSON output.
fn word(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").to_lowercase()
}
