//! `shoal plan`: estimates what a cluster would need and deliver, with the model in the `capacity`
//! crate.

mod types;

use bytesize::ByteSize;
use clap::value_parser;
use indicatif::DecimalBytes;
use shoal_capacity::{
    Estimate, Graph, History, Load, Machines, Memory, Network, Past, Resource, Scenario,
};
use shoal_types::Dtype;

use self::types::Size;
use crate::text::labelled;

const GBIT_BYTES: f64 = 1e9 / 8.0;
/// The benchmark's writes create a node for this many edges.
const EDGES_A_NODE: f64 = 200.0;

#[derive(clap::Args)]
pub struct Args {
    /// The number of nodes, such as 3e9.
    #[arg(long, value_parser = positive, required_unless_present = "node_type")]
    nodes: Option<f64>,
    /// The number of edges, such as 40e9.
    #[arg(long, value_parser = positive, required_unless_present = "node_type")]
    edges: Option<f64>,
    /// The number of features for each node.
    #[arg(long, value_parser = value_parser!(u32).range(1..), required_unless_present = "node_type")]
    dim: Option<u32>,
    // This and the options below it only describe a graph, so they have no gain of their own
    // to measure. They are off because the import's are. Turn on those that the graph will have.
    // See journal/stripes.md and journal/births.md.
    /// Features are stored as float16 or bfloat16.
    #[arg(long)]
    half: bool,
    /// Features are stored as float8_e4m3fn.
    #[arg(long, conflicts_with = "half")]
    float8: bool,
    /// Edges have times.
    #[arg(long)]
    time: bool,
    /// Edges are kept for this long, such as 14d. Implies --time.
    #[arg(long, value_name = "TIME")]
    window: Option<humantime::Duration>,
    /// One version of each row is kept for every step of this length, such as 1d. Implies --time.
    #[arg(long, value_name = "TIME")]
    row_step: Option<humantime::Duration>,
    /// Nodes leave once their edges have left the window.
    #[arg(long, requires = "window")]
    drop_idle: bool,
    /// Each edge has this many float32 attributes.
    #[arg(long, value_name = "N", default_value_t = 0)]
    edge_attr: u32,
    /// Neighbors can be drawn by one of those attributes, as after `shoal import --weight`.
    #[arg(long, requires = "edge_attr")]
    weight: bool,
    /// Each edge has an id.
    #[arg(long)]
    edge_id: bool,
    /// The nodes' ids are strings, of this many bytes on average.
    #[arg(long, value_name = "BYTES", num_args = 0..=1, default_missing_value = "22", value_parser = positive)]
    string_ids: Option<f64>,
    // JSON is for scripts, and no gain was measured. It is off because people read text more
    // easily. Turn it on when a program reads the output. It has no journal entry.
    /// Print the estimate as JSON.
    #[arg(long)]
    json: bool,

    /// The number of trainers. Each asks continuously for batches of 1,024 seeds with fanouts 15,
    /// 10, 5.
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = "Load")]
    trainers: u32,
    /// The size of the cache that a trainer reads: its own, or the one that its host's trainers
    /// share.
    #[arg(long, value_name = "SIZE", default_value = "256MiB", help_heading = "Load")]
    cache: ByteSize,
    // This plans for narrower rows: on 64 machines, 16 bits gave 1.86 times the batches
    // (benchmarks/full-size). It is off because the loader's `dtype` is. Set it if trainers will
    // use that. See journal/narrow-rows.md.
    /// The type in which trainers ask for their rows, such as float8_e4m3fn [default: as stored].
    #[arg(long, value_name = "TYPE", help_heading = "Load")]
    dtype: Option<Dtype>,
    // This plans for 58 MB a batch in place of 90, in a replay of the benchmark's large graph. It
    // is off because the loader's `locality` is. Turn it on if trainers will use that. See
    // journal/communities.md.
    /// Each trainer's seeds come from one partition, as with `locality=True`.
    #[arg(long, help_heading = "Load")]
    home_seeds: bool,
    /// New edges a second.
    #[arg(long, default_value = "200000", value_parser = rate, help_heading = "Load")]
    edges_per_second: f64,
    /// New nodes a second [default: one for every 200 new edges].
    #[arg(long, value_parser = rate, help_heading = "Load")]
    nodes_per_second: Option<f64>,
    /// New rows a second.
    #[arg(long, default_value = "20000", value_parser = rate, help_heading = "Load")]
    rows_per_second: f64,
    // This describes the load, and has no gain of its own. It is off because a loader's seeds have no times unless it
    // is given some. Turn it on if yours will. See journal/plan-of-u.md.
    /// Seeds are sampled as of their times, as with the loader's `input_time`. Implies --time.
    #[arg(long, help_heading = "Load")]
    input_time: bool,
    /// The loader's `time_window`, such as 30d. Implies --input-time [default: the whole history].
    #[arg(long, value_name = "TIME", help_heading = "Load")]
    time_window: Option<humantime::Duration>,
    /// The loader's `time_cursors`, added up over the jobs that run at once.
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u32).range(1..), help_heading = "Load")]
    time_cursors: u32,
    /// The number of nodes in a batch of your own graph [default: as in the generated payments graph].
    #[arg(long, value_name = "N", value_parser = positive, help_heading = "Load")]
    batch_nodes: Option<f64>,
    /// Your cache's hit rate, in percent [default: as in the generated payments graph].
    #[arg(long, value_name = "PERCENT", value_parser = value_parser!(u8).range(..=100), help_heading = "Load")]
    cache_hits: Option<u8>,

    /// Servers, each on a machine of its own.
    #[arg(long, value_parser = value_parser!(u32).range(1..), help_heading = "Hardware")]
    servers: u32,
    // On 64 machines, trainers beside servers made 366 batches a second, and apart 282 to 301
    // (benchmarks/full-size). It is off because it assumes that machines can be shared. Turn it on
    // if yours will be. See journal/same-host.md.
    /// Trainers run on the servers' machines. --server-cores, --server-memory and --server-gbit then
    /// describe the whole machine, and --cache is the cache that the machine's trainers share.
    #[arg(long, conflicts_with_all = ["trainer_cores", "trainer_gbit"], help_heading = "Hardware")]
    beside_servers: bool,
    // This plans for servers that have the same option, and is off because theirs is. Turn it on if yours
    // will have it. See journal/readers.md.
    /// Servers hold only their share of three copies, as with `shoal serve --no-readers`.
    #[arg(long, help_heading = "Hardware")]
    no_readers: bool,
    /// Each server's cores.
    #[arg(long, value_name = "N", default_value = "32", value_parser = positive, help_heading = "Hardware")]
    server_cores: f64,
    /// Each server's memory.
    #[arg(long, value_name = "SIZE", default_value = "512GiB", help_heading = "Hardware")]
    server_memory: ByteSize,
    /// The small random reads a second that each server's disks can do.
    #[arg(long, value_name = "N", default_value = "1e6", value_parser = positive, help_heading = "Hardware")]
    disk_reads: f64,
    /// Each server's link, in Gbit/s.
    #[arg(long, value_name = "N", default_value = "100", value_parser = positive, help_heading = "Hardware")]
    server_gbit: f64,
    /// The cores that each trainer can spare for its batches.
    #[arg(long, value_name = "N", default_value = "4", value_parser = positive, help_heading = "Hardware")]
    trainer_cores: f64,
    /// Each trainer's share of its host's link, in Gbit/s.
    #[arg(long, value_name = "N", default_value = "25", value_parser = positive, help_heading = "Hardware")]
    trainer_gbit: f64,
    /// The bytes a second that one core can send or receive over plain TCP: see `shoal bench
    /// tcp-pull`.
    #[arg(long, value_name = "SIZE", default_value = "1.5GB", help_heading = "Hardware")]
    core_moves: ByteSize,
    /// The CPU time of one small call, at each end.
    #[arg(long, value_name = "TIME", default_value = "20us", help_heading = "Hardware")]
    call_cost: humantime::Duration,

    #[command(flatten)]
    types: types::Args,
}

fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("give a number above zero")
}

fn rate(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (0.0..=1e9).contains(number));
    number.ok_or("give a number from 0 to 1e9")
}

fn days(time: humantime::Duration) -> f64 {
    time.as_secs_f64() / 86_400.0
}

impl Args {
    fn scenario(&self) -> anyhow::Result<Scenario> {
        let Size { nodes, edges, dim, groups, lists } = match (self.nodes, self.edges, self.dim) {
            (Some(nodes), Some(edges), Some(dim)) => {
                Size { nodes, edges, dim: dim.into(), groups: 1.0, lists: 1.0 }
            }
            _ => self.types.size()?,
        };
        let row_bytes = dim
            * if self.float8 {
                1.0
            } else if self.half {
                2.0
            } else {
                4.0
            };
        let machines =
            |count, cores, gbit| Machines { count, cores, link_bytes_per_s: gbit * GBIT_BYTES };
        let as_of = self.input_time || self.time_window.is_some();
        let timed = as_of || self.time || self.window.is_some() || self.row_step.is_some();
        let numbers = u32::from(timed) + u32::from(self.edge_id);
        Ok(Scenario {
            graph: Graph {
                nodes,
                edges,
                groups,
                lists,
                row_bytes,
                edge_data_bytes: 8.0 * f64::from(numbers) + 4.0 * f64::from(self.edge_attr),
                weighted: self.weight,
                timed,
                window_days: self.window.map(days),
                drop_idle: self.drop_idle,
                string_id_bytes: self.string_ids,
            },
            load: Load {
                edges_per_s: self.edges_per_second,
                nodes_per_s: self.nodes_per_second.unwrap_or(self.edges_per_second / EDGES_A_NODE),
                row_bytes: self.dtype.map_or(row_bytes, |it| dim * it.bytes() as f64),
                cache_bytes: self.cache.as_u64() as f64,
                home_seeds: self.home_seeds,
                as_of,
                batch_nodes: self.batch_nodes,
                cache_hits: self.cache_hits.map(|percent| f64::from(percent) / 100.0),
            },
            servers: machines(self.servers, self.server_cores, self.server_gbit),
            trainers: machines(self.trainers, self.trainer_cores, self.trainer_gbit),
            beside_servers: self.beside_servers,
            server_memory_bytes: self.server_memory.as_u64() as f64,
            takes_readers: !self.no_readers,
            network: Network {
                core_bytes_per_s: self.core_moves.as_u64() as f64,
                call_s: self.call_cost.as_secs_f64(),
            },
        })
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    anyhow::ensure!(args.core_moves.as_u64() > 0, "--core-moves must be more than zero");
    anyhow::ensure!(args.window.is_none_or(|time| !time.is_zero()), "--window must not be zero");
    let scenario = args.scenario()?;
    let estimate = scenario.estimate();
    let past = Past {
        rows_per_s: args.rows_per_second,
        step_s: args.row_step.map_or(0.0, |step| step.as_secs_f64()).max(1e-3),
        time_window_days: args.time_window.map(days),
        time_cursors: args.time_cursors,
        disk_reads_per_s: args.disk_reads,
    };
    let history = scenario.graph.timed.then(|| History::of(&scenario, &estimate, past));
    if args.json {
        let mut all = serde_json::to_value(&estimate)?;
        all["history"] = serde_json::to_value(history)?;
        println!("{}", serde_json::to_string_pretty(&all)?);
    } else {
        print!("{}{}", describe(&estimate), history.map(describe_history).unwrap_or_default());
    }
    Ok(())
}

fn describe_history(history: History) -> String {
    let History { days, shuffled_reads, shuffled_batches_per_s, .. } = history;
    let (rows, lists) = (size(history.row_disk_bytes), size(history.list_disk_bytes));
    let (least, slice) = (size(history.least_memory_bytes), size(history.slice_bytes));
    let [overhead, quiet, training] =
        [history.overhead_bytes, history.quiet_bytes, history.training_memory_bytes].map(size);
    let lines = [
        format!("Once memory is full, history stays on disk. For {days:.0} days of it:"),
        format!(
            "{:.1} million nodes by then, and {:.1} million versions of rows a day",
            history.nodes / 1e6,
            history.versions_per_day / 1e6
        ),
        format!("{rows} of disk a server for rows, and {lists} for lists"),
        format!(
            "{least} of memory a server at least, with {overhead} for the process and recent writes"
        ),
        format!("{slice} for the slices of time_slice, for which quiet nodes give up {quiet}"),
        format!("{training} in all, for time_slice to need no random reads"),
        format!(
            "{} in all, to keep that speed while a server is lost: buy this much",
            size(history.stand_in_memory_bytes)
        ),
        format!(
            "{} more, for the newest features of all active nodes",
            size(history.newest_row_bytes)
        ),
        format!("{} in all, for shuffled times to need no disk", size(history.all_memory_bytes)),
        format!(
            "{shuffled_batches_per_s:.1} batches/s with shuffled times, at {shuffled_reads:.0} reads each"
        ),
    ];
    let labels = ["history"].into_iter().chain(std::iter::repeat(""));
    labels.zip(&lines).map(|(label, text)| labelled(label, text)).collect()
}

fn describe(Estimate { layout, batch, speed, memory }: &Estimate) -> String {
    let (hits, bytes) = (100.0 * batch.cache_hits, size(batch.bytes));
    let gbit = |bytes_per_s: f64| format!("{:.1} Gbit/s", bytes_per_s / GBIT_BYTES);
    let (sent, received) = (gbit(speed.server_bytes_per_s), gbit(speed.trainer_bytes_per_s));
    let bottleneck = name(speed.ceilings[0].resource);
    let mut lines = vec![
        ("layout", format!("{} partitions, in {:.0} copies", layout.partitions, layout.copies)),
        ("a batch", format!("{:.0} nodes, {hits:.0}% of them cached", batch.nodes)),
        ("", format!("{bytes} and {:.0} calls over the network", batch.calls)),
        ("speed", format!("{:.0} batches/s, limited by {bottleneck}", speed.batches_per_s)),
        (
            "",
            format!(
                "That is {:.0}% of their ceiling of {:.0}. A batch waits for its slowest server, so \
                 nothing is busy all the time.",
                100.0 * speed.usable,
                speed.ceilings[0].batches_per_s
            ),
        ),
    ];
    lines.extend(speed.ceilings.iter().enumerate().map(|(at, ceiling)| {
        let (rate, resource) = (ceiling.batches_per_s, name(ceiling.resource));
        let label = if at == 0 { "ceilings" } else { "" };
        (label, format!("{rate:.0} batches/s would keep {resource} busy all the time"))
    }));
    lines.push(("network", format!("{sent} out of each server, {received} into each trainer")));
    lines.push(("writes", format!("{:.2} cores of each server", speed.write_cores)));
    lines.extend(describe_memory(memory));
    let text: String = lines.iter().map(|(label, text)| labelled(label, text)).collect();
    format!("Modelled, not measured: docs/planning.md says how far to trust it.\n\n{text}")
}

fn describe_memory(memory: &Memory) -> Vec<(&'static str, String)> {
    let (held, needed) = (size(memory.replicas_bytes), size(memory.needed_bytes));
    let mut lines =
        vec![("memory", format!("{held} a server; {needed} with room to stand in for a dead one"))];
    lines.push(("", format!("{} more that a server keeps free", size(memory.reserve_bytes))));
    if memory.trainers_bytes > 0.0 {
        lines.push(("", format!("{} more for its trainers", size(memory.trainers_bytes))));
    }
    if let Some(bytes) = memory.after_window_bytes {
        lines.push(("", format!("{} once the window holds only new edges", size(bytes))));
    }
    lines.push((
        "full",
        match memory.days_until_full {
            None => "never".to_owned(),
            Some(0.0) => {
                "at once, so reads wait for the disks and are slower than above: add servers \
                      or memory"
                    .to_owned()
            }
            Some(days) => format!("in {days:.1} days"),
        },
    ));
    if let Some(days) = memory.longest_window_days {
        lines.push(("window", format!("at most {days:.1} days of these writes fit in memory")));
    }
    lines
}

fn size(bytes: f64) -> DecimalBytes {
    DecimalBytes(bytes as u64)
}

fn name(resource: Resource) -> &'static str {
    match resource {
        Resource::ServerCores => "the servers' cores",
        Resource::ServerLinks => "the servers' links",
        Resource::TrainerCores => "the trainers' cores",
        Resource::TrainerLinks => "the trainers' links",
    }
}
