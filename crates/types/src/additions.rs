//! Adds types of node and relations to a live graph.
//!
//! They are only ever appended, and never dropped. So the tables of an epoch are the first ones of any later schema,
//! and keep their places in it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::names::NameTable;
use crate::schema_rules::repeated;
use crate::{
    ColumnSet, Dtype, Epoch, Group, NodeType, Relation, Repeats, RuleChange, Schema, TableId, Time,
    Weight,
};

/// When a type or a relation was added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Added {
    /// The first epoch that has it.
    pub epoch: Epoch,
    /// That epoch's clock, or [`Time::MIN`] if it has none.
    pub clock: Time,
}

impl Added {
    /// For a table that an import has, and that was added to the graph which had been exported.
    pub const TO_THE_ORIGINAL: Self = Self { epoch: Epoch::IMPORT, clock: Time::MIN };
}

/// What to add.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Addition {
    /// A type of node.
    NodeType(NewNodeType),
    /// A relation.
    Relation(NewRelation),
}

/// A type of node that is to be added.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewNodeType {
    /// Its name.
    pub name: String,
    /// Those of its group `x`. Without any, it has no group.
    pub columns: ColumnSet,
    /// The type of each.
    pub dtype: Dtype,
    /// The graph's table of string ids, if it is to have such ids.
    pub names: Option<NameTable>,
}

/// A relation that is to be added. It has times if the graph has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRelation {
    /// Its [three names](Schema::triple).
    pub key: (String, String, String),
    /// The attributes of each edge.
    pub attributes: ColumnSet,
    /// Whether each edge has an id of the user's.
    pub edge_ids: bool,
    /// Without one, it has the graph's window.
    pub window: Option<i64>,
    /// Whether it gets no reverse.
    pub directed: bool,
    /// What becomes of repeated edges.
    pub repeats: Repeats,
    /// Its weight, as [`Weight::among`] takes it.
    pub weight: Option<String>,
}

shoal_wire::oneof! { Addition { 1: NodeType(1: it), 2: Relation(1: it) } }
shoal_wire::message! {
    Added { 1: epoch, 2: clock }
    NewNodeType { 1: name, 2: columns, 3: dtype, 4: names }
    NewRelation { 1: key, 2: attributes, 3: edge_ids, 4: window, 5: directed, 6: repeats, 7: weight }
}

fn first_epoch(added: Option<Added>) -> Epoch {
    added.map_or(Epoch::IMPORT, |it| it.epoch.max(Epoch::IMPORT))
}

impl NodeType {
    /// The first epoch that has it.
    pub fn first_epoch(&self) -> Epoch {
        first_epoch(self.added)
    }
}

impl Relation {
    /// The first epoch that has it.
    pub fn first_epoch(&self) -> Epoch {
        first_epoch(self.added)
    }
}

impl Schema {
    /// The schema after an addition at the end of an epoch, and the new table. Nothing that was written since the import is
    /// later than `latest`.
    pub fn with_addition(
        &self,
        addition: &Addition,
        added: Added,
        latest: Time,
    ) -> Result<(Self, TableId), String> {
        if !self.is_typed() {
            return Err(
                "this graph has no types, so none can be added: import it with types".into()
            );
        }
        let columns = match addition {
            Addition::NodeType(nodes) => &nodes.columns,
            Addition::Relation(relation) => &relation.attributes,
        };
        if let Some(name) = repeated(columns.names()) {
            return Err(format!("the column {name:?} is named twice"));
        }
        let (new, table) = match addition {
            Addition::NodeType(nodes) => self.with_new_node_type(nodes, added),
            Addition::Relation(relation) => self.with_new_relation(relation, added, latest),
        }?;
        new.check().map(|()| (new, table))
    }

    fn with_new_node_type(
        &self,
        own: &NewNodeType,
        added: Added,
    ) -> Result<(Self, TableId), String> {
        if self.type_named(&own.name).is_ok() {
            return Err(format!("the graph has the node type {:?} already", own.name));
        } else if own.names.zip(self.names()).is_some_and(|(new, old)| new != old) {
            return Err("all types with string ids share one table of them".into());
        }
        let mut new = self.clone();
        let table = new.add_node_type(&own.name);
        let nodes = new.type_mut(table);
        (nodes.names, nodes.added) = (own.names, Some(added));
        // The group is as old as its nodes, so it behaves as an imported one, and does not count as added.
        if own.columns.dim() > 0 {
            new.add_group(table, Group::DEFAULT, own.columns.clone(), own.dtype);
        }
        Ok((new, table))
    }

    fn with_new_relation(
        &self,
        own: &NewRelation,
        added: Added,
        latest: Time,
    ) -> Result<(Self, TableId), String> {
        let key @ (source, name, target) = (&*own.key.0, &*own.key.1, &*own.key.2);
        let (source, target) = (self.type_named(source)?.table, self.type_named(target)?.table);
        let has_data = self.timed.is_some() || own.edge_ids || own.attributes.dim() > 0;
        if self.relation_named(key).is_ok() {
            return Err(format!("the graph has the edge type {key:?} already"));
        } else if own.window.is_some() && self.timed.is_none() {
            return Err("this graph has no times, so its relations can have no window".into());
        } else if own.window.is_some_and(|it| it < 1) {
            return Err("a window must be at least one unit of time".into());
        } else if own.repeats == Repeats::Merge && has_data {
            return Err("edges with times, attributes or ids differ, and cannot be merged".into());
        }
        let weight = own.weight.as_ref().map(|it| {
            Weight::among(&own.attributes, it).ok_or_else(|| {
                format!("the weight must be an attribute, and the edges have no {it:?}")
            })
        });
        let longest = self.timed.and_then(|it| it.window);
        let relation = Relation {
            repeats: own.repeats,
            attributes: own.attributes.clone(),
            edge_ids: own.edge_ids,
            window: own.window.filter(|&window| longest.is_none_or(|it| window < it)),
            weight: weight.transpose()?,
            added: Some(added),
            // So an ingest finds the times in files that are like the imported ones.
            time_column: self.relations.iter().find_map(|it| it.time_column.clone()),
            ..Relation::new(source, name, target)
        };
        if relation.attr_bytes() > Self::MAX_ROW_BYTES {
            return Err(format!("an edge's attributes have over {} bytes", Self::MAX_ROW_BYTES));
        }
        let mut new = self.clone();
        let table = new.add_relation(relation);
        if !own.directed {
            new.add_reverse(table);
        }
        // The graph's own window is the longest, so it grows with this one.
        if let Some(window) = own.window.filter(|&window| longest.is_some_and(|it| it < window)) {
            let change = RuleChange { windows: vec![(table, window)], ..RuleChange::default() };
            new = new.with_rule_change(&change, added.epoch, [added.clock, latest])?;
        }
        Ok((new, table))
    }

    /// The relations that a list of fanouts samples. An added one is sampled only by name.
    pub fn imported_relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.iter().filter(|it| it.added.is_none())
    }

    /// Whether any table was added, to this graph or to the one that it is a copy of.
    pub fn has_additions(&self) -> bool {
        self.node_types.iter().any(|it| it.added.is_some())
            || self.relations.iter().any(|it| it.added.is_some())
    }

    /// The first epoch that has a type or a relation, or the type of a group.
    pub fn first_epoch_of(&self, table: TableId) -> Epoch {
        let of_type = || self.type_of(table).map_or(Epoch::IMPORT, NodeType::first_epoch);
        self.relation_of(table).map_or_else(of_type, Relation::first_epoch)
    }

    /// The last epoch that added a type or a relation, or else the import's.
    #[inline]
    pub fn grown(&self) -> Epoch {
        let (nodes, relation) = (self.node_types.last(), self.relations.last());
        first_epoch(nodes.and_then(|it| it.added))
            .max(first_epoch(relation.and_then(|it| it.added)))
    }

    /// How many of its types, and how many of its relations, an epoch has.
    pub fn counts_at(&self, epoch: Epoch) -> [usize; 2] {
        let epoch = epoch.max(Epoch::IMPORT);
        [
            self.node_types.partition_point(|it| it.first_epoch() <= epoch),
            self.relations.partition_point(|it| it.first_epoch() <= epoch),
        ]
    }

    /// The same schema without the types and the relations that were added after an epoch.
    #[must_use]
    pub fn without_later_types(mut self, epoch: Epoch) -> Self {
        if self.grown() > epoch {
            let [types, relations] = self.counts_at(epoch);
            Arc::make_mut(&mut self.node_types).truncate(types);
            Arc::make_mut(&mut self.relations).truncate(relations);
        }
        self
    }

    /// Whether its tables are in the order of their addition, and no relation is older than its ends.
    pub(crate) fn are_additions_sound(&self) -> bool {
        let follows_ends = |it: &Relation| {
            [it.source, it.target].iter().all(|&end| self.first_epoch_of(end) <= it.first_epoch())
        };
        self.node_types.first().is_some_and(|it| it.added.is_none())
            && self.node_types.is_sorted_by_key(NodeType::first_epoch)
            && self.relations.is_sorted_by_key(Relation::first_epoch)
            && (self.grown() == Epoch::IMPORT || self.relations.iter().all(follows_ends))
            && (self.is_typed() || self.relations.iter().all(|it| it.added.is_none()))
    }
}
