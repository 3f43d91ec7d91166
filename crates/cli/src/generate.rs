//! `shoal generate`: writes a synthetic graph as the Parquet files that `shoal import` reads.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use arrow_array::RecordBatch;
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;
use shoal_client::{EdgePage, NodePage};
use shoal_types::{ColumnSet, Dtype, GraphId, Schema, Timed};
use shoal_workload::{Graph, RowKind, RowVersions, Shape, Spec, Timeline};

use crate::generator::WithTimes;
use crate::tables;

/// The approximate size of a file, and the size of the pieces in which it is generated.
const FILE_BYTES: u64 = 128 << 20;
const PIECE_BYTES: u64 = 4 << 20;
const ID_BYTES: u64 = 8;
/// With `--with-times all`, each day's new rows go in a file of their own. The numbers of those files
/// start here.
const FIRST_DAY_FILE: u64 = 90_000;

#[derive(clap::Args)]
pub struct Args {
    /// The kind of graph: payments, flat, rmat, or hub (payments in which one merchant is ten times as
    /// busy).
    graph: Shape,
    /// How many nodes: at least 100.
    #[arg(long)]
    nodes: u64,
    /// How many edges.
    #[arg(long)]
    edges: u64,
    /// The number of float32 features for each node.
    #[arg(long, default_value_t = 64)]
    dim: u32,
    /// What the rows look like: bits (random), normal (like embeddings), or tabular (columns often hold a usual value).
    #[arg(long, default_value = "bits")]
    rows: RowKind,
    /// The same seed gives the same graph.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Give the graph times.
    #[arg(long, value_name = "WHICH")]
    with_times: Option<WithTimes>,
    /// The folder to write to. It gets the folders `nodes` and `edges`.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let Args { graph: shape, nodes, edges, dim, rows, seed, with_times, out } = args;
    let timeline = with_times.map(Timeline::from);
    let timed = timeline.map(|it| Timed { row_step: it.day, ..Timed::default() });
    let attr_dim = timeline.map_or(0, |timeline| timeline.attr_dim);
    let schema = Schema { timed, ..Schema::plain(GraphId(0), 1, dim, Dtype::Float32) }
        .with_relation(|it| it.attributes = ColumnSet::unnamed(attr_dim));
    let graph = Graph::new(Spec { shape, nodes, edges, dim, seed, rows })?;
    let folders = [out.join("nodes"), out.join("edges")];
    folders.iter().try_for_each(|folder| tables::create_folder(folder))?;

    let style = ProgressStyle::with_template("{bar:40} {human_pos}/{human_len}, {eta} left")?;
    let bar = ProgressBar::new(nodes + edges).with_style(style);
    // Writes `count` records of `bytes` bytes each, in as many files as they need. An empty table still
    // gets one file.
    let write = |folder,
                 count: u64,
                 bytes: u64,
                 make: &(dyn Fn(Range<u64>) -> Result<RecordBatch> + Sync)| {
        let (in_file, in_piece) = (FILE_BYTES.div_ceil(bytes), PIECE_BYTES.div_ceil(bytes));
        (0..count.div_ceil(in_file).max(1)).into_par_iter().try_for_each(|file| {
            let (first, end) = (file * in_file, count.min((file + 1) * in_file));
            let pieces =
                (first..end.max(1)).step_by(in_piece as usize).map(|at| at..end.min(at + in_piece));
            tables::write_file(
                folder,
                file,
                pieces.inspect(|piece| bar.inc(piece.end - piece.start)).map(make),
            )
            .map(drop)
        })
    };
    write(&folders[0], nodes, ID_BYTES + graph.spec().row_bytes() as u64, &|places| {
        let ids: Vec<i64> = graph.node_ids(places).collect();
        let (x, time) = (graph.rows(&ids), vec![0; ids.len()]);
        tables::node_page(NodePage { ids, x, time, ..NodePage::default() }, &schema)
    })?;
    if let Some(timeline) = timeline.filter(|timeline| timeline.rewrites) {
        (0..timeline.days).into_par_iter().try_for_each(|day| {
            let rewritten = timeline.rewritten_on(&graph, day);
            let pieces =
                rewritten.chunks(PIECE_BYTES as usize / graph.spec().row_bytes()).map(|nodes| {
                    let RowVersions { ids, time, x } = timeline.new_rows(&graph, day, nodes);
                    tables::node_page(NodePage { ids, x, time, ..NodePage::default() }, &schema)
                });
            tables::write_file(&folders[0], FIRST_DAY_FILE + day, pieces).map(drop)
        })?;
    }
    write(&folders[1], edges, 2 * ID_BYTES, &|places| {
        let (src, dst) = graph.edge_ids(places.clone()).unzip();
        let data = timeline.map(|it| it.edge_data(&graph, places)).unwrap_or_default();
        let page = EdgePage {
            removed_at: None,
            known_at: Vec::new(),
            src,
            dst,
            time: data.time,
            edge_attr: data.attr,
            e_id: data.e_id,
        };
        tables::edge_page(page, &schema)
    })?;
    bar.finish_and_clear();

    let [nodes_at, edges_at] = folders.each_ref().map(|folder| folder.display());
    println!("Wrote {nodes} nodes and {edges} edges. Import them with:");
    println!(
        "shoal import --cluster ADDRS --nodes {nodes_at} --edges {edges_at}{}",
        tables::import_flags(&schema)
    );
    Ok(())
}
