//! A partition kept in the plainest way, every epoch for ever, and a replica beside it to compare.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use shoal_graph::*;
use shoal_graph::{draw, mix};
use tempfile::TempDir;

/// The partition under test, of three.
pub const PARTITION: PartitionId = PartitionId(1);

pub fn schema(dim: u32, repeats: Repeats) -> Schema {
    Schema { repeats, ..Schema::plain(GraphId(9), 3, dim, Dtype::Float16) }
}

/// Numbers from a seed.
pub struct Random(pub u64);

impl Random {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.0)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        (self.next() % limit as u64) as usize
    }

    /// Like `below`, but small numbers are far likelier.
    pub fn skewed(&mut self, limit: usize) -> usize {
        let limit = self.below(limit) + 1;
        let limit = self.below(limit) + 1;
        self.below(limit)
    }

    pub fn bytes(&mut self, count: usize) -> Vec<u8> {
        (0..count.div_ceil(8)).flat_map(|_| self.next().to_le_bytes()).take(count).collect()
    }

    /// An id of the partition's shard.
    pub fn id(&mut self, schema: &Schema) -> NodeId {
        let mut ids = std::iter::repeat_with(|| NodeId((self.next() >> 1) as i64));
        ids.find(|&id| schema.shard_of(id) == PARTITION).unwrap()
    }
}

#[derive(Clone, Default)]
struct Node {
    id: NodeId,
    list: Vec<(Epoch, Handle)>,
    members: HashSet<Handle>,
    rows: Vec<(Epoch, Vec<u8>)>,
}

#[derive(Clone)]
pub struct Model {
    pub schema: Schema,
    /// In order of appearance.
    pub handles: Vec<Handle>,
    nodes: BTreeMap<Handle, Node>,
    writings: Vec<(Handle, Epoch)>,
}

impl Model {
    /// Imports nodes of these degrees into `dir`.
    pub fn import(dir: &Path, schema: Schema, degrees: &[usize], random: &mut Random) -> Self {
        let mut model =
            Self { schema, handles: Vec::new(), nodes: BTreeMap::new(), writings: Vec::new() };
        let mut writer = SegmentWriter::create(dir, &schema, PARTITION).unwrap();
        let mut shard = Vec::new();
        for (row, &degree) in degrees.iter().enumerate() {
            let index = schema.owners().index_of(PARTITION, row as u32).unwrap();
            let (id, bytes) = (random.id(&schema), random.bytes(schema.row_bytes()));
            let mut members = HashSet::new();
            let mut list: Vec<u32> =
                (0..degree).map(|_| random.below(2 * degree + 9) as u32).collect();
            list.retain(|&index| {
                members.insert(Handle::imported(index)) || schema.repeats == Repeats::Keep
            });
            writer.push_list(&list).unwrap();
            writer.push_node(id, &bytes).unwrap();
            shard.push((id, index));
            let list =
                list.into_iter().map(|index| (Epoch::IMPORT, Handle::imported(index))).collect();
            model.handles.push(Handle::imported(index));
            let node = Node { id, list, members, rows: vec![(Epoch::IMPORT, bytes)] };
            model.nodes.insert(Handle::imported(index), node);
        }
        writer.write_directory(&shard).unwrap();
        writer.finish().unwrap().install(dir).unwrap();
        model
    }

    /// A part that creates some nodes, rewrites some rows and adds some entries, mostly to the first nodes.
    pub fn part(&self, random: &mut Random, created: usize, rows: usize, entries: usize) -> Part {
        let mut nodes: Vec<_> =
            (0..created).map(|_| Handle::written(random.id(&self.schema))).collect();
        let known = [&self.handles[..], &nodes].concat();
        if known.is_empty() {
            return Part::default();
        }
        nodes.extend((0..rows).map(|_| known[random.skewed(known.len())]));
        let mut entry = |_| {
            let neighbor = match random.below(8) {
                0 => known[random.below(known.len())],
                1 => Handle::written(NodeId(i64::MAX - random.below(50) as i64)),
                2 => Handle::imported(Handle::MAX_INDEX - random.below(50) as u32),
                _ => Handle::imported(random.skewed(3000) as u32),
            };
            (known[random.skewed(known.len())], neighbor)
        };
        let entries = (0..entries).map(&mut entry).collect();
        Part {
            entries,
            rows: random.bytes(nodes.len() * self.schema.row_bytes()),
            nodes,
            ..Part::default()
        }
    }

    pub fn apply(&mut self, epoch: Epoch, part: &Part) {
        let width = self.schema.row_bytes();
        for (at, &handle) in part.nodes.iter().enumerate() {
            let node = self.nodes.entry(handle).or_insert_with(|| {
                self.handles.push(handle);
                Node { id: handle.written_id().unwrap(), ..Node::default() }
            });
            node.rows.push((epoch, part.rows[at * width..][..width].to_vec()));
            self.writings.push((handle, epoch));
        }
        for &(list, neighbor) in &part.entries {
            let node = self.nodes.get_mut(&list).unwrap();
            if node.members.insert(neighbor) || self.schema.repeats == Repeats::Keep {
                node.list.push((epoch, neighbor));
            }
        }
    }

    pub fn list(&self, node: Handle, epoch: Epoch) -> Vec<Handle> {
        self.nodes[&node]
            .list
            .iter()
            .take_while(|entry| entry.0 <= epoch)
            .map(|entry| entry.1)
            .collect()
    }

    fn row(&self, node: Handle, epoch: Epoch) -> Option<&[u8]> {
        self.nodes[&node].rows.iter().rfind(|row| row.0 <= epoch).map(|row| &row.1[..])
    }

    pub fn writings(&self, since: Epoch, epoch: Epoch) -> Vec<(Handle, Epoch)> {
        self.writings.iter().copied().filter(|&(_, at)| since < at && at <= epoch).collect()
    }

    pub fn check_stats(&self, stats: Stats) {
        let entries =
            self.nodes.iter().flat_map(|(own, node)| node.list.iter().map(move |it| *own == it.1));
        let (count, loops) =
            (entries.clone().count() as u64, entries.filter(|&it| it).count() as u64);
        assert_eq!((stats.nodes, stats.entries), (self.nodes.len() as u64, count));
        assert_eq!(stats.edge_ends, count + loops);
    }

    /// Reads all of a view in every way. It panics at a wrong answer, and returns the first error.
    pub fn check(&self, view: &View) -> Result<(), ReadError> {
        let epoch = view.epoch();
        let (present, absent): (Vec<Handle>, Vec<Handle>) =
            self.handles.iter().partition(|&&node| self.row(node, epoch).is_some());

        let mut scanned = Vec::new();
        for from in (0..self.handles.len() as u64 + 7).step_by(7) {
            view.scan(from, 7, &mut scanned)?;
        }
        assert_eq!(scanned, present);

        let (ids, mut located): (Vec<_>, _) =
            (self.handles.iter().map(|it| self.nodes[it].id).collect(), vec![]);
        view.locate(&ids, &mut located)?;
        let expected: Vec<_> =
            present.iter().copied().map(Some).chain(absent.iter().map(|_| None)).collect();
        assert_eq!(located, expected);

        let mut named = Vec::new();
        view.ids(&present, &mut named)?;
        assert_eq!(named, ids[..present.len()]);
        let (mut packed, mut expected) = (vec![42], vec![42]);
        let mut rows = view.rows(&present);
        for count in [0, 1, 3, usize::MAX] {
            rows.append(count, &mut packed)?;
        }
        for (&node, id) in present.iter().zip(&ids) {
            expected.extend(id.0.to_le_bytes());
            expected.extend_from_slice(self.row(node, epoch).unwrap());
        }
        assert!(packed == expected, "epoch {epoch}");

        self.check_lists(view, &present)?;
        for &node in absent.iter().take(2) {
            let nodes = [&present[..], &[node]].concat();
            let drawn = view.draw(&nodes, 0, Fanout(1), usize::MAX, &mut vec![], &mut vec![]);
            for result in
                [drawn, view.append_rows(&nodes, &mut vec![]), view.ids(&nodes, &mut vec![])]
            {
                match result.unwrap_err() {
                    ReadError::Unknown(at) => assert_eq!(at, present.len()),
                    error => return Err(error),
                }
            }
        }
        Ok(())
    }

    fn check_lists(&self, view: &View, nodes: &[Handle]) -> Result<(), ReadError> {
        let (epoch, mut positions) = (view.epoch(), Vec::new());
        let lists: Vec<_> = nodes.iter().map(|&node| self.list(node, epoch)).collect();
        for fanout in [Fanout(5), Fanout(if epoch.0 % 2 == 0 { 70 } else { 300 }), Fanout::ALL] {
            let (mut counts, mut neighbors) = (Vec::new(), Vec::new());
            view.draw(nodes, epoch.0, fanout, usize::MAX, &mut counts, &mut neighbors)?;
            assert_eq!(counts.len(), nodes.len());
            let mut left = &neighbors[..];
            for ((node, list), count) in nodes.iter().zip(&lists).zip(counts) {
                positions.clear();
                draw::positions(
                    epoch.0,
                    self.nodes[node].id,
                    list.len() as u64,
                    fanout,
                    &mut positions,
                );
                let expected: Vec<_> = positions.iter().map(|&at| list[at as usize]).collect();
                assert_eq!(
                    left.split_off(..count as usize).unwrap(),
                    expected,
                    "{node} at epoch {epoch}"
                );
            }
            assert!(left.is_empty());
        }
        if let Some(whole) = lists.first() {
            let mut paged = Vec::new();
            for from in (0..whole.len() as u64 + 1).step_by(33) {
                assert_eq!(view.list(nodes[0], from, 33, &mut paged)?, whole.len() as u64);
            }
            assert_eq!(&paged, whole);
        }
        Ok(())
    }
}

/// A replica and its model, written to together.
pub struct Pair {
    pub replica: Replica,
    pub model: Model,
    pub random: Random,
    pub dir: TempDir,
}

impl Pair {
    pub fn new(schema: Schema, degrees: &[usize], seed: u64) -> Self {
        let (dir, mut random) = (tempfile::tempdir().unwrap(), Random(seed));
        let model = Model::import(dir.path(), schema, degrees, &mut random);
        Self { replica: Replica::open(dir.path()).unwrap(), model, random, dir }
    }

    /// Applies one random part as the next epoch, and returns it.
    pub fn write(&mut self, created: usize, rows: usize, entries: usize) -> Part {
        let part = self.model.part(&mut self.random, created, rows, entries);
        self.apply(&part);
        part
    }

    pub fn apply(&mut self, part: &Part) {
        let epoch = self.replica.applied().next();
        self.replica.apply(epoch, [part]).unwrap();
        self.model.apply(epoch, part);
    }

    pub fn check(&self, epoch: Epoch) {
        self.model.check(&self.replica.view(epoch).unwrap()).unwrap();
    }

    /// Checks every epoch that has not expired.
    pub fn check_all(&self) {
        check_all(&self.model, &self.replica).unwrap();
    }
}

pub fn check_all(model: &Model, replica: &Replica) -> Result<(), ReadError> {
    let views = (1..=replica.applied().0).filter_map(|epoch| replica.view(Epoch(epoch)).ok());
    views.into_iter().try_for_each(|view| model.check(&view))
}

/// Copies a checkpoint as a peer would.
pub fn copy(checkpoint: &Checkpoint) -> TempDir {
    let (dir, manifest) = (tempfile::tempdir().unwrap(), checkpoint.manifest().encode());
    let manifest = Manifest::decode(&manifest).unwrap();
    for file in &manifest.files {
        std::fs::copy(checkpoint.path(file), dir.path().join(&file.name)).unwrap();
    }
    manifest.install(dir.path()).unwrap();
    dir
}
