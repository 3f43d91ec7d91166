//! Matches the columns of new records to those of an existing graph, by name.

use shoal_types::{Column, ColumnSet, is_same_name};

use super::columns::{expand, is_index};
use crate::{Error, Result};

/// The features of nodes, or the attributes of edges.
#[derive(Clone, Copy)]
pub struct Role<'a> {
    flag: &'static str,
    /// The column of lists that holds whole rows, as an export's does.
    pub whole: &'a str,
    /// Whether the user's names, if there are any, are those of columns. `--group NAME` names only a group.
    pub is_explicit: bool,
}

impl<'a> Role<'a> {
    /// The features of nodes.
    pub const FEATURES: Self = Self { flag: "--features", whole: "x", is_explicit: true };
    /// The attributes of edges.
    pub const ATTRIBUTES: Self =
        Self { flag: "--edge-attr", whole: "edge_attr", is_explicit: true };

    /// The features of a named group.
    pub fn group(name: &'a str, is_explicit: bool) -> Self {
        if name == Self::FEATURES.whole {
            Self::FEATURES
        } else {
            Self { flag: "--group", whole: name, is_explicit }
        }
    }

    /// Whether the user has named no columns but that of whole rows.
    pub fn is_whole(self, given: &[String]) -> bool {
        given.is_empty() || given == [self.whole]
    }

    /// Whether the graph's own columns are read if the input has that of whole rows too. They are unless the user has
    /// named that one, which `--group NAME` does not mean.
    pub fn prefers_own(self, given: &[String]) -> bool {
        given.is_empty() || !self.is_explicit
    }

    /// Which of the `available` columns to read, in the order of the `graph`'s. `given` are the user's
    /// names, which may be none.
    pub fn choose(
        self,
        given: &[String],
        available: &[&str],
        graph: &ColumnSet,
    ) -> Result<Vec<String>> {
        let is_data = |name: &&str| !is_index(name) || graph.names().any(|it| it == *name);
        let expanded = |names| expand(names, available.iter().copied().filter(is_data));
        if graph.named().is_empty() {
            return match given.chunks(1).find(|name| expanded(name).len() > 1) {
                None => Ok(expanded(given)),
                Some(star) => Err(Error::input(
                    self.flag,
                    format!(
                        "{} matches several columns, and the graph has no names to order them by",
                        star[0]
                    ),
                    "List the columns, in the order in which they were imported",
                )),
            };
        }
        let own = Vec::from_iter(graph.names().map(str::to_owned));
        let has = |name: &str| available.iter().any(|it| is_same_name(it, name));
        if self.is_whole(given) {
            let has_own = self.prefers_own(given) && graph.names().all(has);
            return Ok(if has(self.whole) && !has_own { vec![self.whole.into()] } else { own });
        }
        // The numbers of a single column have no names, so a list of others gives their order.
        if own.len() == 1 && graph.dim() > 1 && expanded(given) == given {
            return Ok(given.to_vec());
        }
        let given = expanded(given);
        let lacking = |some: &[String], all: &[String]| {
            all.iter().find(|name| !some.iter().any(|it| is_same_name(it, name))).cloned()
        };
        let problem = match (lacking(&own, &given), lacking(&given, &own)) {
            (None, None) => return Ok(own),
            (Some(name), _) => format!("the graph has no column {name}, only {}", describe(graph)),
            (_, Some(name)) => format!("it leaves out the graph's column {name}"),
        };
        Err(Error::input(
            self.flag,
            problem,
            "Give the columns the names that they had in the import",
        ))
    }

    /// Fails if the input and the graph both have names, and a number would get another's.
    pub(super) fn check(self, input: &ColumnSet, graph: &ColumnSet) -> Result<()> {
        let mut pairs = input.named().iter().zip(graph.named());
        if pairs
            .all(|(one, other)| is_same_name(&one.name, &other.name) && one.width == other.width)
        {
            return Ok(());
        }
        let problem =
            format!("the input has {}, and the graph {}", describe(input), describe(graph));
        Err(Error::input(
            self.flag,
            problem,
            "Write the graph's columns, or import this as a new graph",
        ))
    }
}

/// The names of the numbers that were `read`. A single column of `whole` rows, or of `x`, has none, unless an `export`
/// gives them.
pub(super) fn names(whole: &str, read: ColumnSet, export: &[Column]) -> ColumnSet {
    match read.named() {
        [only] if is_same_name(&only.name, whole) || only.name == Role::FEATURES.whole => {
            let named = Some(ColumnSet::of(export.to_vec())).filter(|it| it.dim() == read.dim());
            named.unwrap_or_else(|| ColumnSet::unnamed(read.dim()))
        }
        _ => read,
    }
}

fn describe(columns: &ColumnSet) -> String {
    const SHOWN: usize = 12;
    let shown = columns.named().iter().take(SHOWN).map(|column| match column.width {
        1 => column.name.clone(),
        width => format!("{} ({width} values)", column.name),
    });
    let more = columns.named().len().checked_sub(SHOWN + 1).map(|it| format!("{} more", it + 1));
    Vec::from_iter(shown.chain(more)).join(", ")
}
