//! Adding tables to a schema, finding them, and the schema as one table sees it.

use std::sync::Arc;

use crate::tables::salt;
use crate::{ColumnSet, Dtype, Epoch, Group, NodeType, Relation, Schema, TableId, Timed};

impl Schema {
    /// Whether its nodes and edges have types, with names.
    pub fn is_typed(&self) -> bool {
        self.node_types.iter().any(|nodes| !nodes.name.is_empty())
    }

    /// The numbers of all its tables.
    pub fn tables(&self) -> impl Iterator<Item = TableId> + Clone {
        let of_nodes = self.node_types.iter().map(|it| it.table);
        let of_rows = self.groups().map(|(_, group)| group.table);
        of_nodes.chain(of_rows).chain(self.relations.iter().map(|it| it.table))
    }

    fn next_table(&self) -> TableId {
        TableId(self.tables().max().map_or(0, |last| last.0.saturating_add(1)))
    }

    /// Adds a type of node that has integer ids and no features.
    pub fn add_node_type(&mut self, name: &str) -> TableId {
        let (table, name) = (self.next_table(), name.into());
        let nodes = NodeType {
            table,
            name,
            names: None,
            imported_nodes: 0,
            groups: Vec::new(),
            time_column: None,
            added: None,
        };
        Arc::make_mut(&mut self.node_types).push(nodes);
        table
    }

    /// Adds a group of features to a type, which must exist.
    pub fn add_group(
        &mut self,
        nodes: TableId,
        name: &str,
        columns: ColumnSet,
        dtype: Dtype,
    ) -> TableId {
        let (table, name) = (self.next_table(), name.into());
        let group = Group { table, name, columns, dtype, ..crate::schema::NO_GROUP.clone() };
        self.type_mut(nodes).groups.push(group);
        table
    }

    /// Adds a relation, and gives it a table.
    pub fn add_relation(&mut self, relation: Relation) -> TableId {
        let table = self.next_table();
        Arc::make_mut(&mut self.relations).push(Relation { table, ..relation });
        table
    }

    /// Adds the reverse of a relation, which must exist.
    pub fn add_reverse(&mut self, forward: TableId) -> TableId {
        let forward = self.relation_of(forward).expect("the relation exists");
        self.add_relation(reverse(forward))
    }

    /// A type of node, which must exist, to change it.
    pub fn type_mut(&mut self, table: TableId) -> &mut NodeType {
        let mut types = Arc::make_mut(&mut self.node_types).iter_mut();
        types.find(|it| it.table == table).expect("the type exists")
    }

    /// Every group of features, dropped or not, with the type of node that has it.
    pub fn groups(&self) -> impl Iterator<Item = (&NodeType, &Group)> + Clone {
        self.node_types.iter().flat_map(|nodes| nodes.groups.iter().map(move |it| (nodes, it)))
    }

    /// Every group of features, to change it.
    pub fn groups_mut(&mut self) -> impl Iterator<Item = &mut Group> {
        Arc::make_mut(&mut self.node_types).iter_mut().flat_map(|nodes| &mut nodes.groups)
    }

    /// The group of features whose rows are in a table.
    pub fn group_of(&self, table: TableId) -> Option<&Group> {
        self.groups().map(|(_, group)| group).find(|group| group.table == table)
    }

    /// The relation whose lists are in a table.
    pub fn relation_of(&self, table: TableId) -> Option<&Relation> {
        self.relations.iter().find(|relation| relation.table == table)
    }

    /// The reverse of a relation, if it has one.
    pub fn reverse_of(&self, forward: TableId) -> Option<&Relation> {
        self.relations.iter().find(|relation| relation.reverse_of == Some(forward))
    }

    /// The type of the nodes that a table of any kind has something for. A relation has a list for each
    /// node of its target.
    pub fn type_of(&self, table: TableId) -> Option<&NodeType> {
        self.type_index(table).map(|at| &self.node_types[at])
    }

    /// The place of [that type](Self::type_of) among the types.
    pub fn type_index(&self, table: TableId) -> Option<usize> {
        let table = self.relation_of(table).map_or(table, |relation| relation.target);
        let has = |it: &NodeType| it.table == table || it.groups.iter().any(|it| it.table == table);
        self.node_types.iter().position(has)
    }

    /// The type of this name, or an error that names it. The one type of a graph without types is "".
    pub fn type_named(&self, name: &str) -> Result<&NodeType, String> {
        self.node_types.iter().find(|nodes| nodes.name == name).ok_or_else(|| {
            let known = Vec::from_iter(self.node_types.iter().map(|it| &it.name));
            match (self.is_typed(), name) {
                (true, "") => format!("this graph has types of node: name one of {known:?}"),
                (true, _) => format!("there is no node type {name:?}: the graph has {known:?}"),
                (false, _) => format!("there is no node type {name:?}: this graph has no types"),
            }
        })
    }

    /// The names of a relation's source, of itself and of its target.
    pub fn triple<'a>(&'a self, relation: &'a Relation) -> (&'a str, &'a str, &'a str) {
        let name_of = |table| self.type_of(table).map_or("", |nodes| &nodes.name);
        (name_of(relation.source), &relation.name, name_of(relation.target))
    }

    /// The relation with these [three names](Self::triple), or an error that names it.
    pub fn relation_named(&self, names: (&str, &str, &str)) -> Result<&Relation, String> {
        let find = |names| self.relations.iter().find(|it| self.triple(it) == names);
        find(names).ok_or_else(|| {
            let known = Vec::from_iter(self.relations.iter().map(|it| self.triple(it)));
            let swapped = (names.2, names.1, names.0);
            match (self.is_typed(), names.1) {
                (false, _) => format!("there is no edge type {names:?}: this graph has no types"),
                (true, "") => format!("this graph has types of edge: name one of {known:?}"),
                _ if find(swapped).is_some() => {
                    format!("the edge type {names:?} is backwards: the graph has {swapped:?}")
                }
                _ => format!("there is no edge type {names:?}: the graph has {known:?}"),
            }
        })
    }

    /// What is mixed into the random seed of a draw from a relation's lists.
    pub fn salt(&self, relation: &Relation) -> u64 {
        let (source, name, target) = self.triple(relation);
        salt(&[source, name, target])
    }

    /// The schema as it was at an epoch, before any later change to its tables or its rules.
    #[must_use]
    pub fn at(&self, epoch: Epoch) -> Self {
        let mut schema = self.clone().without_later_types(epoch);
        schema.undo_rule_changes(epoch);
        for nodes in Arc::make_mut(&mut schema.node_types) {
            nodes.groups.retain(|group| group.added <= Some(epoch));
            for group in &mut nodes.groups {
                group.dropped = group.dropped.filter(|&it| it <= epoch);
                group.shown = group.shown.map(|it| if it <= epoch { it } else { Group::NOT_YET });
            }
        }
        schema
    }

    /// The last epoch that changed a table or the rules. It serves as the schema's version.
    pub fn changed(&self) -> Epoch {
        let changes = self.groups().flat_map(|(_, it)| [it.added, it.shown, it.dropped]).flatten();
        let changes = changes.filter(|&epoch| epoch != Group::NOT_YET).chain(self.rules_changed());
        changes.fold(self.grown(), Epoch::max)
    }

    /// The graph as one table sees it, so that code which deals with one table needs no other.
    ///
    /// It has one type, which is the table's [own](Self::type_of). Its group is the table, or else the type's
    /// `x`, or else the type's first. Its relation is the table, or the only one of a graph without types.
    /// For a relation, `timed` has that relation's window, and is `None` if the relation has no times.
    pub fn only(&self, table: TableId) -> Option<Self> {
        let nodes = self.type_of(table)?;
        if !self.is_typed() && matches!(&nodes.groups[..], [only] if only.dropped.is_none()) {
            return Some(self.clone());
        }
        let first = || nodes.group_named(Group::DEFAULT).ok().or(nodes.live_groups().next());
        let groups = Vec::from_iter(self.group_of(table).or_else(first).cloned());
        let relation = self.relation_of(table);
        let timed = match relation {
            None => self.timed,
            Some(relation) => (self.timed.filter(|_| !relation.is_untimed))
                .map(|timed| Timed { window: relation.window.or(timed.window), ..timed }),
        };
        let relation = relation.or(self.relations.first().filter(|_| !self.is_typed()));
        let (name, time_column) = (nodes.name.clone(), nodes.time_column.clone());
        let node_types = vec![NodeType { groups, name, time_column, ..*nodes }].into();
        let relations = Vec::from_iter(relation.cloned()).into();
        Some(Self {
            timed,
            node_types,
            relations,
            former_rules: self.former_rules_of(table),
            ..*self
        })
    }
}

/// The reverse of a relation, still with that relation's table.
pub(crate) fn reverse(forward: &Relation) -> Relation {
    Relation {
        source: forward.target,
        name: format!("{}{}", Relation::REVERSE_PREFIX, forward.name),
        target: forward.source,
        reverse_of: Some(forward.table),
        ..forward.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GraphId;

    #[test]
    fn salts_are_as_documented_and_a_plain_graph_has_none() {
        let mut schema = Schema::empty(GraphId(1), 1);
        let [account, merchant] = ["account", "merchant"].map(|name| schema.add_node_type(name));
        let pays = schema.add_relation(Relation::new(account, "pays", merchant));
        schema.add_reverse(pays);
        assert_eq!(schema.check(), Ok(()));
        let salts = Vec::from_iter(schema.relations.iter().map(|it| schema.salt(it)));
        assert_eq!(salts, [14089158001432983043, 14982967218048272375]);
        assert_eq!(schema.node_type().salt(), 8546866177493887604);
        let plain = Schema::plain(GraphId(1), 1, 1, Dtype::Float32);
        assert_eq!([plain.salt(plain.relation()), plain.node_type().salt()], [0, 0]);
    }
}
