//! The rules that every schema must follow.

use std::collections::BTreeSet;

use crate::schema_tables::reverse;
use crate::{ColumnSet, Group, Relation, Repeats, Schema, TableId};

/// The most bytes in the name of a type, a relation or a group.
const MAX_TABLE_NAME_BYTES: usize = 256;

impl Schema {
    /// Says what is wrong with a schema that came from a user, a file or another process.
    pub fn check(&self) -> Result<(), String> {
        if !(1..=Self::MAX_PARTITIONS).contains(&self.partitions) {
            return Err(format!("a graph has from 1 to {} partitions", Self::MAX_PARTITIONS));
        }
        self.check_counts(|group| group.dropped.is_none())?;
        require(repeated(self.tables()).is_none(), "two tables have one number")?;
        if self.is_typed() { self.check_types() } else { self.check_plain() }?;
        self.check_groups()?;
        let features = self.groups().map(|(_, group)| &group.columns);
        let mut sets = features.chain(self.relations.iter().map(|relation| &relation.attributes));
        require(sets.all(ColumnSet::is_sound), "the widths of the columns do not add up")?;
        let fits = |it: &Relation| it.weight.iter().all(|own| own.index < it.attributes.dim());
        require(self.relations.iter().all(fits), "a weight is not among the attributes")?;
        require(self.are_former_rules_sound(), "the changes to its rules make no sense")?;
        require(self.are_additions_sound(), "its added types make no sense")?;
        self.check_times()
    }

    /// Refuses a schema with too many tables or names of columns, of which only some groups `count`.
    pub fn check_counts(&self, counts: fn(&&Group) -> bool) -> Result<(), String> {
        let groups = self.groups().map(|(_, group)| group).filter(counts);
        if self.node_types.len() + self.relations.len() + groups.clone().count() > Self::MAX_TABLES
        {
            let most = Self::MAX_TABLES;
            return Err(format!(
                "a graph has at most {most} types, relations and groups of features"
            ));
        }
        let sets =
            groups.map(|it| &it.columns).chain(self.relations.iter().map(|it| &it.attributes));
        require(
            sets.flat_map(ColumnSet::names).map(str::len).sum::<usize>() <= Self::MAX_NAME_BYTES,
            "the names of the columns take over 1 MiB; put the numbers in one column of lists",
        )
    }

    /// Refuses a schema that takes over `most_bytes` in a message.
    pub fn check_size(&self, most_bytes: usize) -> Result<(), String> {
        let bytes = shoal_wire::encode(self).len();
        require(
            bytes <= most_bytes,
            &format!(
                "the graph's schema would take {bytes} bytes, and may take {most_bytes}: use fewer or \
                 shorter names of columns, or put the numbers in one column of lists"
            ),
        )
    }

    fn check_plain(&self) -> Result<(), String> {
        let is_plain = |it: &Relation| {
            (it.source, it.target, it.window, it.reverse_of)
                == (TableId::NODES, TableId::NODES, None, None)
                && it.name.is_empty()
                && !it.is_untimed
        };
        require(
            self.node_types.iter().map(|it| it.table).eq([TableId::NODES])
                && matches!(&self.relations[..], [only] if is_plain(only)),
            "a graph without types has one table of nodes, one relation and one window",
        )
    }

    fn check_types(&self) -> Result<(), String> {
        let names = self.node_types.iter().map(|it| &it.name);
        names
            .clone()
            .chain(self.relations.iter().map(|it| &it.name))
            .try_for_each(|it| check_name(it))?;
        if let Some(name) = repeated(names) {
            return Err(format!("two types of node are called {name:?}"));
        }
        if let Some(names) = repeated(self.relations.iter().map(|it| self.triple(it))) {
            return Err(format!(
                "there are two edge types {names:?}: each relation gets a reverse called rev_NAME, unless it is directed"
            ));
        }
        let is_type = |table| self.node_types.iter().any(|it| it.table == table);
        let is_sound = |it: &Relation| {
            let mirrors = |forward: &Relation| {
                forward.reverse_of.is_none()
                    && *it == Relation { table: it.table, ..reverse(forward) }
            };
            is_type(it.source)
                && is_type(it.target)
                && it.directed
                && it
                    .reverse_of
                    .is_none_or(|forward| self.relation_of(forward).is_some_and(mirrors))
        };
        require(
            self.relations.iter().all(is_sound),
            "a relation does not fit its ends or its reverse",
        )
    }

    fn check_groups(&self) -> Result<(), String> {
        for (_, group) in self.groups() {
            check_name(&group.name)?;
            if group.row_bytes() > Self::MAX_ROW_BYTES {
                return Err(format!(
                    "a row of {:?} has over {} bytes",
                    group.name,
                    Self::MAX_ROW_BYTES
                ));
            }
        }
        self.node_types.iter().try_for_each(|nodes| {
            repeated(nodes.live_groups().map(|it| &it.name)).map_or(Ok(()), |name| {
                Err(format!("{} has features named {name:?} already", nodes.description()))
            })
        })
    }

    fn check_times(&self) -> Result<(), String> {
        let Some(timed) = self.timed else {
            let has_window = self.relations.iter().any(|it| it.window.is_some());
            return require(!has_window, "a relation without times cannot have a window");
        };
        require(
            timed.row_step > 0 && timed.window.is_none_or(|window| window >= 0),
            "the row step must be positive, and the window must not be negative",
        )?;
        let fits = |it: &Relation| {
            let longest = timed.window.unwrap_or(i64::MAX);
            it.window.is_none_or(|window| !it.is_untimed && (0..=longest).contains(&window))
        };
        require(
            self.relations.iter().all(fits),
            "a relation's window needs times, and must not be negative or longer than the graph's",
        )?;
        require(
            self.relations.iter().all(|it| it.is_untimed || it.repeats == Repeats::Keep),
            "a graph with times keeps repeated edges",
        )
    }
}

fn require(holds: bool, problem: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(problem.to_owned()) }
}

fn check_name(name: &str) -> Result<(), String> {
    let is_good = (1..=MAX_TABLE_NAME_BYTES).contains(&name.len()) && !name.contains('\0');
    require(
        is_good,
        &format!("{name:?} is not a name: give from 1 to {MAX_TABLE_NAME_BYTES} bytes"),
    )
}

/// The first item that comes a second time.
pub(crate) fn repeated<T: Ord + Copy>(mut items: impl Iterator<Item = T>) -> Option<T> {
    let mut seen = BTreeSet::new();
    items.find(|&item| !seen.insert(item))
}
