//! Counts entries, and the edges that they stand for.

/// A number of entries, and how many of them are self-loops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct EntryCount {
    pub entries: u64,
    pub self_loops: u64,
}

impl EntryCount {
    /// Twice the number of edges that these entries stand for. An undirected edge has an entry at each
    /// end, unless it is a self-loop, and a directed edge has only one. A reverse has no edges of its own.
    pub fn edge_ends(self, relation: &crate::Relation) -> u64 {
        let more = if relation.directed { self.entries } else { self.self_loops };
        if relation.reverse_of.is_some() { 0 } else { self.entries.saturating_add(more) }
    }

    pub fn without(self, other: Self) -> Self {
        Self {
            entries: self.entries.saturating_sub(other.entries),
            self_loops: self.self_loops.saturating_sub(other.self_loops),
        }
    }
}

impl std::ops::AddAssign for EntryCount {
    fn add_assign(&mut self, other: Self) {
        self.entries = self.entries.wrapping_add(other.entries);
        self.self_loops = self.self_loops.wrapping_add(other.self_loops);
    }
}
