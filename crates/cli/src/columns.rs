//! The options of `shoal import` and `shoal ingest` that say how to read their tables.

use shoal_import::source::{Casts, Columns, Tables};

#[derive(clap::Args)]
#[group(id = "columns")]
#[command(next_help_heading = "Columns")]
pub struct Args {
    /// The column of the nodes' ids.
    #[arg(long, value_name = "COLUMN", default_value = "id")]
    id: String,
    /// The columns of the nodes' features, as in age,balance or 'feature_*' [default: x, if there
    /// is such a column].
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    features: Vec<String>,
    /// The column of the node that each edge starts at.
    #[arg(long, value_name = "COLUMN", default_value = "src")]
    src: String,
    /// The column of the node that each edge ends at.
    #[arg(long, value_name = "COLUMN", default_value = "dst")]
    dst: String,
    /// Round values that the graph's type cannot hold exactly, such as most float64 values.
    #[arg(long)]
    round: bool,
    /// The number, or nan, that takes the place of a null feature [default: refuse nulls].
    #[arg(long, value_name = "NUMBER", allow_hyphen_values = true)]
    fill_nulls: Option<f64>,
}

impl Args {
    pub fn columns(&self) -> Columns {
        Columns {
            id: self.id.clone(),
            features: self.features.clone(),
            src: self.src.clone(),
            dst: self.dst.clone(),
            casts: Casts { round: self.round, fill_nulls: self.fill_nulls },
            ..Columns::default()
        }
    }
}

/// Says which columns are not being read.
pub fn report_left_out(tables: &Tables) {
    for (table, names) in
        [("nodes", tables.unread_node_columns()), ("edges", tables.unread_edge_columns())]
    {
        if !names.is_empty() {
            eprintln!("note: these columns of the {table} are left out: {}", names.join(", "));
        }
    }
}
