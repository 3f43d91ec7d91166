//! The types, relations and groups of a graph.

use std::ops::Range;

/// The names of a relation's source type, of itself and of its target type.
pub type Key<'a> = [&'a str; 3];

/// What a graph is made of.
#[derive(Clone, Debug)]
pub struct Rules {
    /// The names of its types of node.
    pub types: Vec<&'static str>,
    /// Its relations, without their reverses.
    pub relations: Vec<Relation>,
    /// Every group that any epoch has. A name that was dropped and added again is here twice.
    pub groups: Vec<Group>,
    /// Rows are read as of the last multiple of this.
    pub row_step: i64,
}

/// A relation, as it is imported and written.
#[derive(Clone, Copy, Debug, Default)]
pub struct Relation {
    /// Its names.
    pub key: Key<'static>,
    /// It has no reverse.
    pub directed: bool,
    /// A second edge between the same nodes changes nothing.
    pub merge: bool,
    /// Its edges have times.
    pub timed: bool,
    /// An epoch holds only its edges that are at most this much older than the clock.
    pub window: Option<i64>,
}

/// Features of one type that are written together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// The type that has it.
    pub node_type: &'static str,
    /// Its name.
    pub name: &'static str,
    /// The width of a row.
    pub row_bytes: usize,
    /// The epochs that have it.
    pub epochs: Range<u64>,
}

impl Group {
    /// The epochs of a group that was imported, and is never dropped.
    pub const ALWAYS: Range<u64> = 0..u64::MAX;
}

impl Rules {
    /// The place of a type in `types`.
    ///
    /// # Panics
    /// If there is no such type.
    pub fn type_named(&self, name: &str) -> usize {
        self.types.iter().position(|&it| it == name).expect("the rules have the type")
    }

    /// Adds to the relations' windows the graph's own, which is the longest of those with times. Rows can be read
    /// as far back as that reaches.
    pub(super) fn with_own_window(&self, mut windows: Vec<Option<i64>>) -> Vec<Option<i64>> {
        let timed = windows.iter().zip(&self.relations).filter(|(_, it)| it.timed);
        let all: Option<Vec<_>> = timed.map(|(&window, _)| window).collect();
        windows.push(all.and_then(|all| all.into_iter().max()));
        windows
    }
}
