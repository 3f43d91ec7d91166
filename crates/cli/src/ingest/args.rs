//! The options of `shoal ingest`.

use shoal_import::source::Columns;

use super::target;
use crate::cluster::{Cluster, GraphName};
use crate::columns;

#[derive(clap::Args)]
#[command(
    after_help = r#"With neither --nodes nor --edges, it reads lines of JSON from standard input:
  {"id": 17, "x": [0.5, 1.0]}     creates a node, or replaces its row
  {"src": 17, "dst": 42}          adds an edge
If the graph has them, an edge also needs "time", "edge_attr" and "e_id", and a row may have "time".
Those are the default names of the fields, and of the columns. The time may also have the name that it had in the
import, and any record may say in "known_at" when it became known. A row may have "near", and an edge
"src_near" and "dst_near", which name an existing node to store a new one beside."#
)]
pub struct Args {
    #[command(flatten)]
    pub cluster: Cluster,
    #[command(flatten)]
    pub graph: GraphName,
    /// A name for this input. Running the command again with the same name resumes where it
    /// stopped.
    #[arg(long)]
    pub name: String,
    /// The nodes, in Parquet or CSV: a file, a folder, or a URL such as s3://bucket/nodes.
    #[arg(long, value_name = "PATH")]
    pub nodes: Option<String>,
    /// The edges, in the same way. They are written after the nodes or, if they have times, sorted with them.
    #[arg(long, value_name = "PATH")]
    pub edges: Option<String>,
    /// The number of records, already ingested, that are missing from the start of standard input.
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with_all = ["nodes", "edges"])]
    pub after: u64,
    // This tells a feed where to go on, and no gain was measured. It is off because it writes
    // nothing. Turn it on to find the number for --after. See journal/export-and-ingest.md.
    /// Only print how many records have been ingested under the name.
    #[arg(long, conflicts_with_all = ["nodes", "edges", "after"])]
    pub count: bool,
    // This frees the name's bookmarks, and no gain was measured. It is off because they are what
    // keeps records from being written twice. Turn it on once the feed has ended for good. See
    // journal/export-and-ingest.md.
    /// Only forget how far the input with this name has been ingested. Giving the same input again
    /// afterwards would write it twice.
    #[arg(long, conflicts_with_all = ["nodes", "edges", "after", "count"])]
    pub forget: bool,
    /// How long to go on trying while the cluster takes no writes.
    #[arg(long, value_name = "TIME", default_value = "5m")]
    pub patience: humantime::Duration,
    // This saves listing each new node before its first edge. The gain was not measured. It is off
    // because a mistyped id would become a node of zeros. Turn it on for a feed whose edges come
    // before their nodes' features. See journal/births.md.
    /// Create each end of an edge that does not exist, with a row of zeros.
    #[arg(long)]
    pub create_missing: bool,
    // This streams reversed payments exactly once. It is off because records add edges. Turn it on for an input of
    // chargebacks. See journal/removing.md.
    /// Remove these edges. Each has its ends, its id if the graph has those, and when the removal became known in
    /// "known_at". If it also has the time at which the edge was made, only edges of that time go.
    #[arg(long, conflicts_with_all = ["nodes", "node_type", "create_missing", "edge_attr", "src_near", "dst_near"])]
    pub remove: bool,
    #[command(flatten)]
    pub types: target::Args,
    #[command(flatten)]
    pub columns: columns::Args,
    // With these three hints, 27% of a grown graph's edges crossed partitions, and 51% without.
    // They are off because only the feed knows where a node belongs. Give them if it has a column
    // with a related node. See journal/births.md.
    /// The nodes' column that names an existing node to store each new node beside. It may have nulls.
    #[arg(long, value_name = "COLUMN", requires = "nodes", help_heading = "Columns")]
    pub near: Option<String>,
    /// The edges' column that does the same for the node that each edge starts at.
    #[arg(long, value_name = "COLUMN", requires = "edges", help_heading = "Columns")]
    pub src_near: Option<String>,
    /// The edges' column that does the same for the node that each edge ends at.
    #[arg(long, value_name = "COLUMN", requires = "edges", help_heading = "Columns")]
    pub dst_near: Option<String>,
}

impl Args {
    pub fn tables(&self) -> [Option<&str>; 2] {
        [self.nodes.as_deref(), self.edges.as_deref()]
    }

    pub fn columns(&self) -> Columns {
        let (near, ends_near) = (self.near.clone(), [self.src_near.clone(), self.dst_near.clone()]);
        Columns { near, ends_near, ..self.columns.columns() }
    }
}
