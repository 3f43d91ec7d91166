//! The options of `shoal import` and `shoal ingest` that say how to read their tables.

use std::convert::Infallible;

use shoal_import::source::{Casts, Columns, GroupColumns, Tables};

#[derive(clap::Args)]
#[group(id = "columns")]
#[command(next_help_heading = "Columns")]
pub struct Args {
    /// The column of the nodes' ids.
    #[arg(long, value_name = "COLUMN", default_value = "id")]
    id: String,
    /// The columns of the nodes' features, as in age,balance or 'feature_*' [default: x, if there
    /// is such a column]. Write \, for a comma within a name.
    #[arg(long, value_name = "COLUMNS")]
    features: Vec<String>,
    /// A named group of features and its columns, as in codes=mcc,bin. Give it once for each group. A
    /// name alone means the column of that name or, in an ingest, the columns that the group was made from.
    #[arg(long, value_name = "NAME=COLUMNS", value_parser = group)]
    group: Vec<GroupColumns>,
    /// The column of the node that each edge starts at.
    #[arg(long, value_name = "COLUMN", default_value = "src")]
    src: String,
    /// The column of the node that each edge ends at.
    #[arg(long, value_name = "COLUMN", default_value = "dst")]
    dst: String,
    /// The edges' column of times: integers or timestamps. If the table of nodes has this column too,
    /// it lists a node once for each version of the node's features.
    #[arg(long, value_name = "COLUMN")]
    time: Option<String>,
    /// The columns of the edges' attributes, in the same form as --features.
    #[arg(long, value_name = "COLUMNS")]
    edge_attr: Vec<String>,
    /// The column of your own int64 id for each edge.
    #[arg(long, value_name = "COLUMN")]
    edge_id: Option<String>,
    // This accepts columns such as float64 as they are. The gain was not measured. It is off
    // because no value may change unless the user asks. Turn it on if the lost digits do not
    // matter. See journal/inputs.md.
    /// Round values that the graph's type cannot hold exactly, such as most float64 values. Integers stay exact.
    #[arg(long)]
    round: bool,
    // This accepts tables with missing features. The gain was not measured. It is off because no
    // number means "missing" to every model. Set it if yours has one. See journal/inputs.md.
    /// Replace null features, and NaN, with this number, which may be nan [default: refuse nulls].
    #[arg(long, value_name = "NUMBER", allow_hyphen_values = true)]
    fill_nulls: Option<f64>,
}

impl Args {
    pub fn columns(&self) -> Columns {
        let mut columns = Columns {
            id: self.id.clone(),
            features: names(&self.features),
            src: self.src.clone(),
            dst: self.dst.clone(),
            time: self.time.clone(),
            edge_attr: names(&self.edge_attr),
            edge_id: self.edge_id.clone(),
            casts: Casts { round: self.round, fill_nulls: self.fill_nulls, ..Casts::default() },
            ..Columns::default()
        };
        columns.set_groups(self.group.clone());
        columns
    }
}

fn group(text: &str) -> Result<GroupColumns, Infallible> {
    Ok(match text.split_once('=') {
        Some((name, columns)) => {
            GroupColumns { is_explicit: true, ..GroupColumns::new(name, names(&[columns])) }
        }
        None => GroupColumns::new(text, vec![text.into()]),
    })
}

/// The names in some lists of columns. Commas separate them, unless a backslash comes first.
pub fn names(lists: &[impl AsRef<str>]) -> Vec<String> {
    let mut names = Vec::new();
    for list in lists {
        let (mut name, mut rest) = (String::new(), list.as_ref().chars().peekable());
        while let Some(next) = rest.next() {
            match next {
                ',' => names.push(std::mem::take(&mut name)),
                '\\' => name.push(rest.next_if(|it| matches!(it, ',' | '\\')).unwrap_or(next)),
                _ => name.push(next),
            }
        }
        names.push(name);
    }
    names
}

/// A name as it is written in such a list.
pub fn escaped(name: &str) -> String {
    name.replace('\\', r"\\").replace(',', r"\,")
}

/// Says which columns are not being read, and how many rows are not. `title` names the tables' type, if they have one.
pub fn report_left_out(tables: &Tables, title: Option<&str>) {
    report_overtaken(tables, title.unwrap_or("the nodes"));
    for (table, names, flags) in [
        ("the nodes", tables.unread_node_columns(), "--features"),
        ("the edges", tables.unread_edge_columns(), "--time or --edge-attr"),
    ] {
        if !names.is_empty() {
            let (table, names) = (title.unwrap_or(table), names.join(", "));
            eprintln!("note: these columns of {table} are left out: {names} (see {flags})");
        }
    }
}

/// Refuses times that look like a spreadsheet's dates, in a column whose name speaks of days. With another name they
/// may as well count steps.
pub fn check_serial_dates(tables: &Tables) -> anyhow::Result<()> {
    let Some(name) = tables.column_of_serial_dates()? else { return Ok(()) };
    let problem = format!(
        "the column {name} seems to hold a spreadsheet's serial numbers of dates, and a graph of plain integers takes \
         no date later. Save them as dates such as 2024-03-01"
    );
    anyhow::ensure!(
        !["date", "day"].iter().any(|it| name.to_lowercase().contains(it)),
        "{problem}. If they are to be plain integers, give the column a name without \"date\" or \"day\""
    );
    eprintln!("warning: {problem}");
    Ok(())
}

/// Says how many rows of a table were left out.
pub fn report_overtaken(tables: &Tables, title: &str) {
    if let rows @ 1.. = tables.overtaken_rows() {
        eprintln!(
            "warning: {rows} rows of {title} were left out, because their nodes had later ones by their known_at"
        );
    }
}
