//! Which columns of the input mean what.

use shoal_types::{Casts, ColumnSet, Dtype, Group, TimeUnit, is_same_name};

/// The name of the column that an export writes times to.
pub const TIME: &str = "time";

/// The name of a column of booleans that marks each node's first row. An export writes it because a
/// node's second row may have the same time as its first. An import ignores the order of its input, so
/// it could not otherwise tell which came first.
pub const FIRST_ROW: &str = "shoal_first_row";

/// The name of a column that an export writes, with the latest `row_time` that each row's node was given. A later
/// write with an earlier one is superseded. It is null if the node was given none.
pub const ROW_TIME: &str = "shoal_row_time";

/// The same for when each row's node was last active. The edge or the row that made it so may be gone.
pub const LAST_ACTIVE: &str = "shoal_last_active";

/// The same for whether each row waits for the clock, so that a slower feed may yet write one before it. The [`ROW_TIME`] of
/// such a row is its own.
pub const WAITS: &str = "shoal_waits";

/// The same for the time of such a row if a slower feed creates its node sooner. If it is null, the row is then left out.
pub const TIME_IF_OLDER: &str = "shoal_time_if_older";

/// The name of the column that says when each edge or row became known. An export writes it for edges, and any
/// table may have it if the graph has times.
pub const KNOWN_AT: &str = "known_at";

/// The name of the column in which an export says when each edge was removed. It is null for the others.
pub const REMOVED_AT: &str = "shoal_removed_at";

/// The columns to read, and how.
#[derive(Clone, Debug)]
pub struct Columns {
    /// Where a large table is sorted if opening it takes that. By default it is the temporary folder.
    pub scratch: Option<std::path::PathBuf>,
    /// The nodes' ids.
    pub id: String,
    /// Whether ids are strings even if all of them look like integers.
    pub string_ids: bool,
    /// The most bytes that a string id may have. By default it is the length of the longest, rounded up
    /// to a power of two of at least 64.
    pub name_bytes: Option<u32>,
    /// The nodes' features: columns of numbers or of lists of numbers, which are put side by side.
    /// A name that ends in `*` stands for every column that begins so. By default, the column `x`
    /// if there is one.
    pub features: Vec<String>,
    /// The type to give the features. By default float32, unless they already have a narrow type.
    pub dtype: Option<Dtype>,
    /// The other groups of features. Those above are the group `x`.
    pub groups: Vec<GroupColumns>,
    /// Where each edge starts.
    pub src: String,
    /// Where each edge ends.
    pub dst: String,
    /// The edges' times. If the nodes have this column too, it gives the time from which each row is
    /// valid.
    pub time: Option<String>,
    /// If the records are for an existing graph and `time` is not given, the names that the times of its rows may
    /// have, and those of its edges. The first one that a table has is read.
    pub usual_times: [Vec<String>; 2],
    /// Whether any table of the graph has times, so that records without them may have [`KNOWN_AT`].
    pub graph_has_times: bool,
    /// Whether a table without times is refused if it has timestamps.
    pub needs_time: bool,
    /// The unit in which the graph stores timestamps. By default, the finest that a file of edges has.
    pub time_unit: Option<TimeUnit>,
    /// The columns of the edges' attributes. A name may end in `*`, as in `features`.
    pub edge_attr: Vec<String>,
    /// The edges' ids.
    pub edge_id: Option<String>,
    /// The nodes' placement hints. A hint is the id of a node in whose partition a new node should be
    /// created. Only `shoal ingest` reads them.
    pub near: Option<String>,
    /// The placement hints for the start and for the end of each edge.
    pub ends_near: [Option<String>; 2],
    /// Whether features and attributes may be rounded, and what replaces a null.
    pub casts: Casts,
    /// If the records are for an existing graph, its features and its attributes, which they are matched to.
    pub of_graph: Option<[ColumnSet; 2]>,
    /// Where the description is of the export that the tables were made from, if they are not its own.
    pub description: Option<String>,
    /// The columns of all that graph's groups for these nodes. None of them holds whole rows, whatever its name.
    pub of_any_group: Vec<String>,
}

/// The columns of a named group of features.
#[derive(Clone, Debug)]
pub struct GroupColumns {
    /// The group's name.
    pub name: String,
    /// As [`Columns::features`].
    pub columns: Vec<String>,
    /// Whether the user has spelled those out, and not only named the group.
    pub is_explicit: bool,
    /// As [`Columns::dtype`].
    pub dtype: Option<Dtype>,
    /// If the records are for an existing graph, the group's columns there, which they are matched to.
    pub of_graph: Option<ColumnSet>,
}

impl GroupColumns {
    /// A group of a new graph, in its default type.
    pub fn new(name: &str, columns: Vec<String>) -> Self {
        Self { name: name.into(), columns, is_explicit: false, dtype: None, of_graph: None }
    }
}

impl Default for Columns {
    fn default() -> Self {
        Self {
            scratch: None,
            id: "id".into(),
            string_ids: false,
            name_bytes: None,
            features: Vec::new(),
            dtype: None,
            groups: Vec::new(),
            src: "src".into(),
            dst: "dst".into(),
            time: None,
            usual_times: Default::default(),
            graph_has_times: false,
            needs_time: false,
            time_unit: None,
            edge_attr: Vec::new(),
            edge_id: None,
            near: None,
            ends_near: [None, None],
            casts: Casts::default(),
            of_graph: None,
            description: None,
            of_any_group: Vec::new(),
        }
    }
}

impl Columns {
    /// The names that the times of rows may have, best first.
    pub fn times_of_rows(&self) -> impl Iterator<Item = &String> {
        self.time.iter().chain(&self.usual_times[0])
    }

    /// The same for edges. There are none if they have no times.
    pub fn times_of_edges(&self) -> impl Iterator<Item = &String> {
        self.time.iter().chain(&self.usual_times[1])
    }

    /// Whether a column called [`KNOWN_AT`] says when rows became known, given the column of their `time`. It does not
    /// if it is that column, or a feature.
    pub fn heeds_known_at_of_rows(&self, time: Option<&str>) -> bool {
        let features = self.features.iter().chain(self.groups.iter().flat_map(|it| &it.columns));
        let mut taken = features.chain(&self.of_any_group).map(String::as_str).chain(time);
        (self.graph_has_times || self.time.is_some()) && !taken.any(|it| is_same_name(it, KNOWN_AT))
    }

    /// The same for edges.
    pub fn heeds_known_at_of_edges(&self, time: Option<&str>) -> bool {
        let attributes = self.of_graph.iter().flat_map(|it| it[1].names());
        let named = self.edge_attr.iter().chain(&self.edge_id).map(String::as_str);
        match time {
            Some(time) => !is_same_name(time, KNOWN_AT),
            None => self.graph_has_times && !named.chain(attributes).any(|it| it == KNOWN_AT),
        }
    }

    /// Whether a column that has the name of a group may hold its whole rows.
    pub fn may_be_whole(&self, name: &str) -> bool {
        !self.of_any_group.iter().any(|it| is_same_name(it, name))
    }

    /// Adds groups of features. One called `x` gives the columns of [`features`](Self::features).
    pub fn set_groups(&mut self, groups: impl IntoIterator<Item = GroupColumns>) {
        for group in groups {
            match group.name == Group::DEFAULT {
                true => self.features.extend(group.columns),
                false => self.groups.push(group),
            }
        }
    }
}

/// Whether pandas has made this column of a frame's unnamed index. A `*` does not stand for it.
pub(super) fn is_index(name: &str) -> bool {
    name.is_empty() || name == "Unnamed: 0" || name.starts_with("__index_level_")
}

/// Replaces each name that ends in `*` by the `available` ones that it matches, if there are any.
pub(super) fn expand<'a>(
    names: &[String],
    available: impl Iterator<Item = &'a str>,
) -> Vec<String> {
    let available: Vec<_> = available.collect();
    let matching = |name: &String| {
        if available.contains(&name.as_str()) {
            return vec![name.clone()];
        }
        let matches = |fold: fn(&str) -> String| -> Vec<_> {
            let start = name.strip_suffix('*').map(fold);
            let fits = |other: &&&str| start.as_ref().is_some_and(|it| fold(other).starts_with(it));
            available.iter().filter(fits).map(|&other| other.to_owned()).collect()
        };
        let exact = matches(str::to_owned);
        let found = if exact.is_empty() { matches(str::to_lowercase) } else { exact };
        if found.is_empty() { vec![name.clone()] } else { found }
    };
    names.iter().flat_map(matching).collect()
}
