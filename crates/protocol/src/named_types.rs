//! Whether a schema has the types that a request names. If not, they may have been added since.

use shoal_types::Schema;

use crate::proto::{SampleRequest, WriteRequest};

/// An empty name means no type, or a default.
fn has_type(schema: &Schema, name: &str) -> bool {
    name.is_empty() || schema.node_types.iter().any(|it| it.name == name)
}

impl WriteRequest {
    /// Whether a schema has every type and relation that it names.
    pub fn has_types_of(&self, schema: &Schema) -> bool {
        let has = |name: &String| has_type(schema, name);
        let has_relation = |key: [&str; 3]| schema.relation_named(key.into()).is_ok();
        !schema.is_typed()
            || (self.nodes.iter().all(|it| has(&it.r#type) && has(&it.near_type))
                && self.edges.iter().all(|it| {
                    has_relation([&it.src_type, &it.relation, &it.dst_type])
                        && has(&it.src_near_type)
                        && has(&it.dst_near_type)
                })
                && self
                    .remove
                    .iter()
                    .all(|it| has_relation([&it.src_type, &it.relation, &it.dst_type])))
    }
}

impl SampleRequest {
    /// Whether a schema has the types of its seeds, and every relation that it names.
    pub fn has_types_of(&self, schema: &Schema) -> bool {
        let ends = self.pairs.iter().flat_map(|it| it.src.iter().chain(&it.dst));
        !schema.is_typed()
            || (self.seeds.iter().chain(ends).all(|it| has_type(schema, &it.r#type))
                && self.relation_fanouts.iter().all(|it| {
                    schema.relation_named((&it.src_type, &it.relation, &it.dst_type)).is_ok()
                }))
    }
}
