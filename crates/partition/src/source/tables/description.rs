//! What an export says of itself, in a file beside its two tables.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use shoal_types::{Column, Epoch, Group, Time, TimeUnit};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::files;
use super::table::Table;
use crate::{Error, Result};

/// The name of the file that describes an export.
pub const DESCRIPTION: &str = "export.json";

/// The part of an export's description that is needed to load its tables.
#[derive(Default, Deserialize)]
pub(super) struct Description {
    nodes: u64,
    edges: u64,
    /// The graph's clock. If it was moved over a gap, it is later than any time in the tables.
    pub clock: Option<Time>,
    /// When the last edge became known, if feeds held the clock before that.
    pub last_edge_ahead: Option<Time>,
    /// The same for the last row that was written.
    pub last_row_ahead: Option<Time>,
    time: Option<TimeSettings>,
    /// The string ids whose hashes collide, in an order that gives each the integer id that it had.
    #[serde(default)]
    pub colliding_ids: Vec<String>,
    /// The columns that the values of `x` came from, and those of `edge_attr`, if the graph knew them.
    #[serde(default)]
    pub feature_columns: Vec<Column>,
    #[serde(default)]
    pub edge_attr_columns: Vec<Column>,
    /// The same for each other group of features.
    #[serde(default)]
    group_columns: BTreeMap<String, Vec<Column>>,
    /// In a graph with types, what there is to say of each table, by the path of its folder in the export.
    #[serde(default)]
    tables: BTreeMap<String, TableDescription>,
}

#[derive(Deserialize)]
struct TableDescription {
    rows: u64,
    /// The columns that each group's values came from, or those of `edge_attr`.
    columns: BTreeMap<String, Vec<Column>>,
}

#[derive(Deserialize)]
struct TimeSettings {
    unit: Option<TimeUnit>,
}

impl Description {
    /// Whether it describes an export that has any rows.
    pub fn is_of_export(&self) -> bool {
        self.nodes > 0
    }

    /// The unit of a graph whose table has times in `unit`. Parquet has no seconds, so an export writes
    /// those as milliseconds.
    pub fn unit_for(&self, unit: Option<TimeUnit>) -> Option<TimeUnit> {
        match (self.time.as_ref().and_then(|time| time.unit), unit) {
            (own @ Some(TimeUnit::Seconds), Some(TimeUnit::Millis)) => own,
            _ => unit,
        }
    }

    /// One of its times in the unit of the graph that the export is loaded into, which may be another unit.
    pub fn in_unit(&self, time: Time, unit: Option<TimeUnit>) -> Option<Time> {
        match (self.time.as_ref()?.unit, unit) {
            _ if time == Time::MIN => Some(time),
            (Some(own), Some(unit)) => unit.at(i128::from(time) * i128::from(own.nanos())),
            _ => Some(time),
        }
    }

    /// If the table at `location` is the folder `name` of an export, checks that it has as many rows as
    /// the export wrote, and returns the export's description.
    pub fn check(location: Option<&str>, name: &str, table: &Table) -> Result<Option<Self>> {
        let Some((folder, _)) = location.map(split).filter(|(_, last)| *last == name) else {
            return Ok(None);
        };
        let Some(description) = Self::read(folder)? else { return Ok(None) };
        if !description.tables.is_empty() {
            let problem = "it holds a table for each type or group of an export";
            let remedy = "Import the export's graph.toml with --schema, or name one of the tables";
            return Err(Error::input(format!("{folder}{name}"), problem, remedy));
        }
        let written = if name == "nodes" { description.nodes } else { description.edges };
        check_rows(&format!("{folder}{name}"), table, written)?;
        Ok(Some(description))
    }

    /// The description of one table of a graph with types. It is empty unless the table is in an `export`,
    /// which is a folder that ends in a slash.
    pub fn of_typed(export: Option<&str>, location: Option<&str>, table: &Table) -> Result<Self> {
        let mut description = export.map(Self::read).transpose()?.flatten().unwrap_or_default();
        let path = export.zip(location).and_then(|(export, at)| at.strip_prefix(export));
        let Some(mut own) = path.and_then(|path| description.tables.remove(path)) else {
            return Ok(Self::default());
        };
        check_rows(location.unwrap_or_default(), table, own.rows)?;
        description.feature_columns = own.columns.remove(Group::DEFAULT).unwrap_or_default();
        description.edge_attr_columns = own.columns.get("edge_attr").cloned().unwrap_or_default();
        description.group_columns = own.columns;
        Ok(description)
    }

    /// The columns that a group's values came from.
    pub fn columns_of(&self, group: &str) -> &[Column] {
        let x = (group == Group::DEFAULT).then_some(&self.feature_columns);
        x.or(self.group_columns.get(group)).map_or(&[], Vec::as_slice)
    }

    fn read(folder: &str) -> Result<Option<Self>> {
        let place = format!("{folder}{DESCRIPTION}");
        let Some(text) = files::read_if_there(&place)? else { return Ok(None) };
        let json = serde_json::from_slice(&text).map_err(|cause| damaged(&place, &cause))?;
        parse(&place, json)
    }
}

fn check_rows(location: &str, table: &Table, written: u64) -> Result<()> {
    if table.rows() == written {
        return Ok(());
    }
    Err(Error::input(
        location,
        format!("its files have {} rows, and the export wrote {written}", table.rows()),
        "Copy the export again. If you changed its tables on purpose, correct the counts in export.json",
    ))
}

/// Reads some fields of a description. It is `None` if the file is another program's, since others use its name too.
fn parse<T: DeserializeOwned>(place: &str, json: Value) -> Result<Option<T>> {
    if ["epoch", "dtype"].iter().any(|key| json.get(key).is_none()) {
        return Ok(None);
    }
    serde_json::from_value(json).map(Some).map_err(|cause| damaged(place, &cause))
}

fn damaged(place: &str, cause: &serde_json::Error) -> Error {
    let problem = format!("it is not an export's description ({cause})");
    Error::input(place, problem, "Copy it again, or remove it if the tables are no export")
}

/// The graph and the epoch that were exported.
#[derive(Deserialize)]
pub struct Origin {
    /// The graph's history at the time, as the status shows it. The export of an earlier release has none.
    pub history: Option<String>,
    /// The export has the writes up to this epoch of that history.
    pub epoch: Epoch,
    /// The value of each bookmark at that epoch, in hexadecimal, if the export could record them.
    pub bookmarks: Option<BTreeMap<String, String>>,
    /// The same for the bookmarks that prove which other writes the export has.
    #[serde(default)]
    pub writes: Option<BTreeMap<String, String>>,
    /// How many rows its table of nodes has.
    pub nodes: Option<u64>,
    /// The folder of each table, if the graph had types or groups.
    #[serde(default)]
    pub tables: BTreeMap<String, Value>,
    /// Whether the graph was directed.
    pub directed: Option<bool>,
}

impl Origin {
    /// Reads the description at `place`. It is `None` if there is none, or if the file is another program's.
    pub fn read(place: &str) -> Result<Option<Self>> {
        // A file that is not JSON may be another program's. Beside an export's own tables, `check` refuses it.
        let json = files::read_if_there(place)?.and_then(|text| serde_json::from_slice(&text).ok());
        json.map_or(Ok(None), |json| parse(place, json))
    }

    /// The export whose own table `name` this is, or is a link to.
    pub fn of_table(table: &str, name: &str) -> Result<Option<Self>> {
        Self::beside(table, |last| last == name)
    }

    /// The export that these edges are of. Edges that merely lie beside an export may be an edited copy of
    /// its own, or a feed's. They count as the export's only if the nodes are its own.
    pub fn of_tables(nodes: Option<&str>, edges: &str) -> Result<Option<Self>> {
        let of_nodes = nodes.map(|nodes| Self::of_table(nodes, "nodes")).transpose()?.flatten();
        let Some(own) = Self::of_table(edges, "edges")? else {
            let near = Self::beside(edges, |_| true)?;
            return Ok(near.filter(|near| of_nodes.is_some_and(|it| it.is_same(near))));
        };
        if of_nodes.is_some_and(|it| !it.is_same(&own)) {
            let problem = "these are of another export than the nodes";
            return Err(Error::input(edges, problem, "Give both tables of one export"));
        }
        Ok(Some(own))
    }

    /// Whether both describe the same epoch of the same history.
    pub fn is_same(&self, other: &Self) -> bool {
        (&self.history, self.epoch) == (&other.history, other.epoch)
    }

    /// A digest of the history and the epoch, if the export names its history.
    pub fn digest(&self) -> Option<u64> {
        Some(xxh3_64_with_seed(self.history.as_ref()?.as_bytes(), self.epoch.0))
    }

    /// Reads the description beside a table, or else beside the one that it is a link to, if the table's
    /// name `counts`.
    fn beside(table: &str, counts: impl Fn(&str) -> bool) -> Result<Option<Self>> {
        let beside = |table: &str| match split(table) {
            // A whole bucket has nothing beside it.
            (folder, last) if folder.ends_with("://") || !counts(last) => Ok(None),
            (folder, _) => Self::read(&format!("{folder}{DESCRIPTION}")),
        };
        match (beside(table)?, std::fs::canonicalize(table)) {
            (None, Ok(target)) => beside(&target.to_string_lossy()),
            (origin, _) => Ok(origin),
        }
    }
}

/// Splits a path or URL into its folder, which is empty or ends in a slash, and its last name.
fn split(location: &str) -> (&str, &str) {
    let location = location.trim_end_matches('/');
    location.split_at(location.rfind('/').map_or(0, |slash| slash + 1))
}
