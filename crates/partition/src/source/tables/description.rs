//! What an export says of itself, in a file beside its two tables.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;
use shoal_types::dating::RemovalAhead;
use shoal_types::{Column, Dtype, Epoch, Group, PastRules, Repeats, Time, TimeUnit, Timed};

use super::columns::TIME;
use super::table::Table;
use super::{checksums, store};
use crate::{Contents, Error, Result};

/// The name of the file that describes an export.
pub const DESCRIPTION: &str = "export.json";

/// What follows the number in `edge_dim`, if an export has removed edges or weights.
const BAR: &str = ", with removed edges: import this with a later release of Shoal";

/// Makes a description unreadable to the releases that would take removed edges for present ones, or drop the weights. They check no
/// version, but they show a value that has the wrong type.
pub fn bar_earlier_releases(description: &mut Value) {
    if !description["edge_dim"].is_string() {
        description["edge_dim"] = format!("{}{BAR}", description["edge_dim"]).into();
    }
}

/// The part of an export's description that is needed to load its tables.
#[derive(Default, Deserialize)]
pub(super) struct Description {
    nodes: u64,
    edges: u64,
    /// How many features a row has.
    pub dim: Option<u32>,
    /// The graph's clock. If it was moved over a gap, it is later than any time in the tables.
    pub clock: Option<Time>,
    /// When the last row that was written became known, if feeds held the clock before that.
    pub last_row_ahead: Option<Time>,
    time: Option<TimeSettings>,
    /// The column that each table's times were once imported from, by the table's path.
    #[serde(default)]
    time_columns: BTreeMap<String, String>,
    /// The removals that were ahead of the clock, by the path of their relation's table.
    #[serde(default)]
    pub removals_ahead: BTreeMap<String, Vec<RemovalAhead>>,
    /// The string ids whose hashes collide, in an order that gives each the integer id that it had.
    #[serde(default)]
    pub colliding_ids: Vec<String>,
    /// What stands before the integer id of a node that has no string, in place of one.
    pub nameless_prefix: Option<String>,
    /// Whether the graph had erased string ids.
    #[serde(default)]
    pub had_erased_strings: bool,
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
    /// See [`Source::has_dropped_x`](crate::source::Source::has_dropped_x).
    #[serde(skip)]
    pub has_dropped_x: bool,
}

#[derive(Deserialize)]
struct TableDescription {
    rows: u64,
    /// The columns that each group's values came from, or those of `edge_attr`.
    columns: BTreeMap<String, Vec<Column>>,
    #[serde(default)]
    has_dropped_x: bool,
}

#[derive(Deserialize)]
struct TimeSettings {
    unit: Option<TimeUnit>,
    #[serde(default)]
    has_zone: bool,
}

impl Description {
    /// Whether it describes an export that has any rows.
    pub fn is_of_export(&self) -> bool {
        self.nodes > 0
    }

    /// The unit of a graph whose table has timestamps in `unit`. An export keeps its own, in which its rules count,
    /// although Parquet has no seconds and other programs write timestamps as they please.
    pub fn unit_for(&self, unit: Option<TimeUnit>) -> Option<TimeUnit> {
        unit.map(|unit| self.time.as_ref().and_then(|time| time.unit).unwrap_or(unit))
    }

    /// Whether the exported graph's times came with a zone, if it had any. The export's own are always in UTC.
    pub fn has_zone(&self) -> Option<bool> {
        self.time.as_ref().map(|it| it.has_zone)
    }

    /// The name that the times of the `table` "nodes" or "edges" first had, if they are now `read` from this column.
    /// An export has that column even for a table that was imported without times.
    pub fn first_name_of<'a>(&'a self, table: &str, read: &'a str) -> Option<&'a str> {
        let is_exported = read == TIME && self.time.is_some();
        if is_exported { self.time_columns.get(table).map(String::as_str) } else { Some(read) }
    }

    /// Only what it says of the graph as a whole.
    pub fn without_tables(self) -> Self {
        let Self {
            clock,
            last_row_ahead,
            time,
            colliding_ids,
            nameless_prefix,
            had_erased_strings,
            ..
        } = self;
        Self {
            clock,
            last_row_ahead,
            time,
            colliding_ids,
            nameless_prefix,
            had_erased_strings,
            ..Self::default()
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

    /// If the table at `location` is one of an export, checks that it is as the export wrote it, and returns what the
    /// export says of it.
    pub fn check(location: Option<&str>, table: &Table) -> Result<Option<Self>> {
        let Some(location) = location else { return Ok(None) };
        let Some((origin, path)) = Origin::around(location)? else { return Ok(None) };
        let mut description = origin.description()?;
        let rows = match description.tables.remove(&path) {
            Some(mut own) => {
                description.has_dropped_x = own.has_dropped_x;
                let (kind, time) =
                    (&path[..path.find('/').unwrap_or(0)], description.time_columns.remove(&path));
                description.time_columns = time.into_iter().map(|it| (kind.into(), it)).collect();
                let removals = description.removals_ahead.remove(&path);
                description.removals_ahead =
                    removals.into_iter().map(|it| (kind.into(), it)).collect();
                // The export's own `dim` is that of the first table of a graph without types.
                let of_first = description.dim.filter(|_| path == "nodes/all");
                description.dim = own.columns.is_empty().then_some(0).or(of_first);
                description.feature_columns =
                    own.columns.remove(Group::DEFAULT).unwrap_or_default();
                description.edge_attr_columns =
                    own.columns.get("edge_attr").cloned().unwrap_or_default();
                description.group_columns = own.columns;
                own.rows
            }
            None if !description.tables.is_empty() => {
                let problem = "it holds a table for each type or group of an export";
                let remedy =
                    "Import the export's graph.toml with --schema, or name one of the tables";
                return Err(Error::input(location, problem, remedy));
            }
            None if path == "nodes" => description.nodes,
            None => description.edges,
        };
        origin.check_table(&path, location, table.rows() == rows)?;
        check_rows(location, table, rows).map(|()| Some(description))
    }

    /// The description that the user has named, for tables that are not where the export left them.
    pub fn named(place: Option<&str>) -> Result<Self> {
        let origin = place.map(Origin::read).transpose()?.flatten();
        origin.map_or(Ok(Self::default()), |it| it.description())
    }

    /// The columns that a group's values came from.
    pub fn columns_of(&self, group: &str) -> &[Column] {
        let x = (group == Group::DEFAULT).then_some(&self.feature_columns);
        x.or(self.group_columns.get(group)).map_or(&[], Vec::as_slice)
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
    /// The rules for its times, if it had any.
    pub time: Option<Timed>,
    /// The type of its features. Like the next five, this matters only if it has no `tables`.
    pub dtype: Option<Dtype>,
    /// What became of repeated edges.
    pub repeats: Option<Repeats>,
    /// How many attributes each edge has.
    #[serde(default)]
    pub edge_dim: u32,
    /// Whether each edge has an id.
    #[serde(default)]
    pub edge_ids: bool,
    /// The attribute by which edges can be drawn.
    pub weight: Option<shoal_types::Weight>,
    /// The most bytes of a string id.
    pub name_bytes: Option<u32>,
    /// Its steps and horizons.
    pub past_rules: Option<PastRules>,
    /// Its feeds, and how far each had come.
    pub feeds: Option<Value>,
    /// What a copy must hold to get the proof. An export that lacks any of its graph has none.
    pub contents: Option<Contents>,
    /// The checksum of each file, by its path in the export.
    files: Option<BTreeMap<String, String>>,
    /// Where the description is, and all of it.
    #[serde(skip)]
    source: (String, Value),
}

impl Origin {
    /// Reads the description at `place`. It is `None` if there is none, or if the file is another program's, since
    /// others use its name too.
    pub fn read(place: &str) -> Result<Option<Self>> {
        // A file that is not JSON may be another program's. Beside an export's own tables, it is refused.
        let json = store::read_if_there(place)?.and_then(|text| serde_json::from_slice(&text).ok());
        json.map_or(Ok(None), |json| Self::parse(place, json))
    }

    fn parse(place: &str, mut json: Value) -> Result<Option<Self>> {
        let has = |keys: [&str; 2]| keys.iter().all(|key| json.get(key).is_some());
        if !has(["epoch", "dtype"]) && !has(["checksums", "colliding_ids"]) {
            return Ok(None);
        }
        checksums::check_fields(place, &mut json)?;
        let barred =
            json["edge_dim"].as_str().and_then(|it| it.strip_suffix(BAR)?.parse::<u32>().ok());
        barred.into_iter().for_each(|it| json["edge_dim"] = it.into());
        let origin = Self::deserialize(&json).map_err(|cause| damaged(place, &cause))?;
        Ok(Some(Self { source: (place.into(), json), ..origin }))
    }

    fn description(&self) -> Result<Description> {
        Description::deserialize(&self.source.1).map_err(|cause| damaged(&self.source.0, &cause))
    }

    /// The export that has its own table at `location`, and that table's path within it. The location may also be a
    /// link to the table, or the table's only file.
    pub fn around(location: &str) -> Result<Option<(Self, String)>> {
        let target = std::fs::canonicalize(location).map(|it| it.display().to_string());
        for whole in [location.trim_end_matches('/')].into_iter().chain(target.as_deref().ok()) {
            let folders = std::iter::successors(Some(whole), |it| Some(split(it).0));
            // A whole bucket has nothing beside it.
            for folder in folders.skip(1).take(3).take_while(|it| !it.ends_with("://")) {
                let (path, place) = (&whole[folder.len()..], format!("{folder}{DESCRIPTION}"));
                if !matches!(path.split('/').next(), Some("nodes" | "edges")) {
                    continue;
                }
                let Some(text) = store::read_if_there(&place)? else { continue };
                let json =
                    serde_json::from_slice(&text).map_err(|cause| damaged(&place, &cause))?;
                if let Some(origin) = Self::parse(&place, json)?
                    && let Some(table) = origin.table_at(path)
                {
                    return Ok(Some((origin, table.into())));
                }
            }
        }
        Ok(None)
    }

    fn table_at<'a>(&self, path: &'a str) -> Option<&'a str> {
        let Some((table, name)) = path.rsplit_once('/').filter(|_| !self.tables.contains_key(path))
        else {
            return Some(path);
        };
        self.files_in(table).keys().eq([&name]).then_some(table)
    }

    /// The checksums of the files at or below a path of the export, by their paths from there.
    fn files_in(&self, path: &str) -> BTreeMap<&str, &str> {
        let all = self.files.iter().flatten();
        let below = all.filter_map(|(file, checksum)| match file.strip_prefix(path)? {
            "" => Some(("", &checksum[..])),
            rest => Some((rest.strip_prefix('/')?, &checksum[..])),
        });
        below.collect()
    }

    /// Fails unless `location` has just what the export wrote at `path`.
    pub fn check_files(&self, path: &str, location: &str) -> Result<()> {
        self.check_table(path, location, false)
    }

    fn check_table(&self, path: &str, location: &str, has_all_rows: bool) -> Result<()> {
        let written = self.files_in(path);
        // A worker checks only the files that it reads, as it does so.
        if written.is_empty() || crate::source::confinement::is_confined() {
            Ok(())
        } else {
            checksums::check_files(location, &written, has_all_rows)
        }
    }

    /// The export whose own table `name` this is.
    pub fn of_table(table: &str, name: &str) -> Result<Option<Self>> {
        Ok(Self::around(table)?.filter(|it| it.1 == name).map(|it| it.0))
    }

    /// The export that these edges are of. Edges that merely lie beside an export may be an edited copy of
    /// its own, or a feed's. They count as the export's only if the nodes are its own.
    pub fn of_tables(nodes: Option<&str>, edges: &str) -> Result<Option<Self>> {
        let of_nodes = nodes.map(|nodes| Self::of_table(nodes, "nodes")).transpose()?.flatten();
        let Some(own) = Self::of_table(edges, "edges")? else {
            let near = Self::beside(edges)?;
            return Ok(near.filter(|near| of_nodes.is_some_and(|it| it.is_same(near))));
        };
        if of_nodes.is_some_and(|it| !it.is_same(&own)) {
            let problem = "these are of another export than the nodes";
            return Err(Error::input(edges, problem, "Give both tables of one export"));
        }
        Ok(Some(own))
    }

    /// The export's folder, which is empty or ends in a slash.
    pub fn folder(&self) -> &str {
        split(&self.source.0).0
    }

    /// Whether both describe the same epoch of the same history.
    pub fn is_same(&self, other: &Self) -> bool {
        (&self.history, self.epoch) == (&other.history, other.epoch)
    }

    /// Reads the description beside a table, or else beside the one that it is a link to.
    fn beside(table: &str) -> Result<Option<Self>> {
        let beside = |table: &str| match split(table) {
            // A whole bucket has nothing beside it.
            (folder, _) if folder.ends_with("://") => Ok(None),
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
