//! A small graph, held whole, as the importer reads it.

use shoal_graph::EdgeData;
use shoal_oracle::typed::{Group, Relation, Rules, Write};
use shoal_partition::source::{
    EdgeColumns, EdgeSink, Features, Input, Memory, MemoryWithData, NodeRun, NodeSink, Place,
    RelationInput, RelationOptions, Shape, Source, Span,
};
use shoal_types::{ColumnSet, Dtype, Repeats};

/// A source for each type and each relation.
pub struct Tables {
    nodes: Vec<(&'static str, NodeTable)>,
    edges: Vec<(Relation, MemoryWithData)>,
}

/// The nodes of a type, whose groups lie side by side in `x`.
struct NodeTable {
    groups: Vec<Features>,
    ids: Vec<i64>,
    x: Vec<u8>,
    time: Vec<i64>,
}

impl Tables {
    /// The graph that [`History::imported`](shoal_oracle::typed::History::imported) makes of these pieces. Each
    /// gives its nodes a row in every imported group, in the order of `rules`. A type's first group is `x`.
    pub fn new(rules: &Rules, pieces: &[Write], dtype_of: impl Fn(&Group) -> Dtype) -> Self {
        let features = |group: &Group| {
            let (name, dtype) = (group.name.into(), dtype_of(group));
            Features {
                name,
                columns: ColumnSet::unnamed((group.row_bytes / dtype.bytes()) as u32),
                dtype,
            }
        };
        let nodes = rules.types.iter().map(|&name| {
            let own =
                rules.groups.iter().filter(|it| it.node_type == name && it.epochs.contains(&1));
            (name, NodeTable::new(name, own.map(features).collect(), pieces))
        });
        let edges =
            rules.relations.iter().map(|&relation| (relation, edge_table(relation, pieces)));
        Self { nodes: nodes.collect(), edges: edges.collect() }
    }

    /// What to import.
    pub fn input(&self) -> Input<'_> {
        let mut input =
            self.nodes.iter().fold(Input::default(), |input, it| input.with_nodes(it.0, &it.1));
        input.relations.extend(self.edges.iter().map(|(relation, edges)| {
            let options = RelationOptions {
                is_added: false,
                directed: Some(relation.directed),
                repeats: relation.merge.then_some(Repeats::Merge),
                weight: None,
                window: relation.window.map(Span::Ticks),
            };
            RelationInput { key: relation.key, edges, options }
        }));
        input
    }
}

fn edge_table(relation: Relation, pieces: &[Write]) -> MemoryWithData {
    let (mut src, mut dst, mut edges) = (Vec::new(), Vec::new(), EdgeData::default());
    for own in pieces.iter().flat_map(|it| &it.edges).filter(|it| it.key == relation.key) {
        src.extend(&own.src);
        dst.extend(&own.dst);
        edges.times.extend(&own.time);
        edges.attrs.extend(&own.attr);
        edges.ids.extend(&own.e_id);
    }
    let attr_dim = (edges.attrs.len() / size_of::<f32>() / src.len().max(1)) as u32;
    let columns = EdgeColumns {
        time: relation.timed,
        attr_dim,
        ids: !edges.ids.is_empty(),
        ..EdgeColumns::default()
    };
    let graph = Memory { ids: Vec::new(), x: Vec::new(), dim: 0, dtype: Dtype::Float32, src, dst };
    MemoryWithData { graph, columns, edges, row_times: Vec::new() }
}

impl NodeTable {
    fn new(name: &str, mut groups: Vec<Features>, pieces: &[Write]) -> Self {
        let (mut ids, mut x, mut time) = (Vec::new(), Vec::new(), Vec::new());
        for own in pieces.iter().flat_map(|it| &it.nodes).filter(|it| it.node_type == name) {
            ids.extend(&own.ids);
            time.extend(&own.row_time);
            for at in 0..own.ids.len() {
                for (group, (_, rows)) in groups.iter().zip(&own.features) {
                    x.extend(&rows[at * group.row_bytes()..][..group.row_bytes()]);
                }
            }
        }
        if groups.is_empty() {
            groups.push(Features {
                name: "x".into(),
                columns: ColumnSet::default(),
                dtype: Dtype::Float32,
            });
        }
        Self { groups, ids, x, time }
    }
}

impl Source for NodeTable {
    fn shape(&self) -> Shape {
        let (dim, dtype) = (self.groups[0].columns.dim(), self.groups[0].dtype);
        let (nodes, edge_data) = (self.ids.len() as u64, EdgeColumns::default());
        Shape { nodes, edges: 0, node_chunks: 1, edge_chunks: 0, dim, dtype, edge_data }
    }

    fn groups(&self) -> Vec<Features> {
        self.groups.clone()
    }

    fn identity(&self) -> Option<u64> {
        None
    }

    fn read_nodes(&self, _: usize, each: NodeSink<'_>) -> shoal_partition::Result<()> {
        let Self { ids, x, time, .. } = self;
        each(NodeRun {
            place: Place::new("nodes", 0),
            ids,
            x,
            time,
            is_first: &[],
            strings: &[],
            near: &[],
            row_time: &[],
            last_active: &[],
            waits: &[],
        })
    }

    fn read_edges(&self, _: usize, _: EdgeSink<'_>) -> shoal_partition::Result<()> {
        Ok(())
    }
}
