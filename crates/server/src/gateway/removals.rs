//! The edges that a write removes.
//!
//! A part names only the ends of such an edge, and the replicas find its entries. An end that does not exist has no edges,
//! so its removals are left out. The commit lists it, and is refused if another write has created it by then.

use std::collections::HashMap;

use shoal_graph::Part;
use shoal_protocol::{Error, proto};
use shoal_types::{Epoch, Handle, Node, NodeId, Relation, Schema, TableId};
use xxhash_rust::xxh3::Xxh3;
use zerocopy::IntoBytes;

use super::resolved::Resolved;
use super::runs::forward_relation;
use super::{Gateway, Job, fading};

/// Some of a write's removals, all of one relation.
pub(crate) struct RemovalRun {
    relation: Relation,
    reverse: Option<TableId>,
    edges: proto::Removals,
}

impl RemovalRun {
    pub fn check(edges: proto::Removals, schema: &Schema) -> Result<Self, String> {
        let proto::Removals { src_type, relation, dst_type, src, dst, e_id } = &edges;
        let relation = forward_relation((src_type, relation, dst_type), schema)?.clone();
        if src.len() != dst.len() || ![0, src.len()].contains(&e_id.len()) {
            return Err(
                "give each edge to remove its src and its dst, and either all or none an e_id"
                    .into(),
            );
        } else if !e_id.is_empty() && !relation.edge_ids {
            return Err(
                "these edges were imported without --edge-id: remove them by src and dst alone"
                    .into(),
            );
        } else if let Some(id) = src.iter().chain(dst).find(|&&id| id < 0) {
            return Err(format!("{id} is not a node's id: ids are never negative"));
        }
        Ok(Self { reverse: schema.reverse_of(relation.table).map(|it| it.table), relation, edges })
    }

    pub fn len(&self) -> usize {
        self.edges.src.len()
    }

    pub fn hash(&self, hasher: &mut Xxh3) {
        let proto::Removals { src, dst, e_id, .. } = &self.edges;
        hasher.update(
            format!("remove {} {} {}", self.relation.table, src.len(), e_id.len()).as_bytes(),
        );
        [src, dst, e_id].iter().for_each(|column| hasher.update(column.as_bytes()));
    }

    /// Adds each removal to the parts of the lists that may have its entries.
    pub fn split(
        &self,
        schema: &Schema,
        handle: impl Fn(Node) -> Option<Handle>,
        parts: &mut [Part],
    ) {
        let (owners, table) = (schema.owners(), self.relation.table);
        for (at, ends) in self.ends().enumerate() {
            let [Some(src), Some(dst)] = ends.map(&handle) else { continue };
            let reverse = self.reverse.or((!self.relation.directed).then_some(table));
            for (table, entry) in
                reverse.map(|it| (it, (src, dst))).into_iter().chain([(table, (dst, src))])
            {
                let (part, id) =
                    (&mut parts[owners.of(entry.0).index()].lists[table], self.edges.e_id.get(at));
                if id.is_some() { &mut part.removed_by_id } else { &mut part.removed }.push(entry);
                part.removed_ids.extend(id);
            }
        }
    }

    pub fn ends(&self) -> impl Iterator<Item = [Node; 2]> {
        let (Relation { source, target, .. }, node) =
            (&self.relation, |table, id| Node { table, id: NodeId(id) });
        self.edges
            .src
            .iter()
            .zip(&self.edges.dst)
            .map(move |(&src, &dst)| [node(*source, src), node(*target, dst)])
    }
}

impl Gateway {
    /// Looks up the ends of some removals at the epoch `at_least` or later, and adds them to what has been `resolved` of the
    /// write's other `ids`.
    pub(super) async fn resolve_removals(
        &self,
        Job { schema, call, .. }: &Job,
        (runs, ids): (&[RemovalRun], &[Node]),
        at_least: Epoch,
        resolved: &mut Resolved,
    ) -> Result<(), Error> {
        if runs.is_empty() {
            return Ok(());
        }
        let mut ends = HashMap::<_, _>::from_iter(
            runs.iter().flat_map(RemovalRun::ends).flatten().zip(std::iter::repeat(None)),
        );
        for (id, &found) in ids.iter().zip(&resolved.found) {
            ends.entry(*id).and_modify(|known| *known = Some(found));
        }
        let mut others = Vec::from_iter(ends.iter().filter(|it| it.1.is_none()).map(|it| *it.0));
        others.sort_unstable();
        resolved
            .removed_ends
            .extend(ends.into_iter().filter_map(|(id, known)| Some((id, known??))));

        let answers = self.directory.locate(schema, &others, at_least, call.deadline).await?;
        let (state, clock) = (self.ports().state(), self.directory.clock());
        let mut fading = fading::among(schema, &state, clock, &others, &answers, true);
        let is_listing = !resolved.created.is_empty() || !resolved.fading.is_empty();
        let mut looks = Vec::from_iter(is_listing.then_some(resolved.looked));
        for (id, answer) in others.into_iter().zip(answers) {
            resolved.removed_ends.extend(answer.ok().map(|it| (id, it.handle)));
            match answer {
                Ok(node) if fading.contains_key(&id) => looks.extend(node.exact_at),
                Ok(node) => resolved.active_since = resolved.active_since.min(node.active),
                Err(missing) => {
                    resolved.absent.push(id);
                    looks.push(missing.epoch);
                }
            }
        }
        resolved.looked = looks.into_iter().min().unwrap_or(resolved.looked);
        resolved.fading.append(&mut fading);
        Ok(())
    }
}
