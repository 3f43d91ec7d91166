//! The string ids of an import, and the integer ids that they get.

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use shoal_types::Dtype;
use shoal_types::names::{NameTable, candidate};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{EdgeColumns, EdgeSink, NodeRun, NodeSink, Place, Shape, Source};
use crate::{Error, Result};

/// The smallest default and the largest allowed width, in bytes, of a row in the table of names. A row
/// holds one name.
const MIN_WIDTH: u32 = 64;
const MAX_WIDTH: u32 = 4096;
const CHUNK_NAMES: usize = 1 << 14;

/// Every string id (*name*) of an import, in memory. As a [`Source`], it yields the graph's *table of
/// names*: a companion graph without edges, in which each node's row is its name.
pub struct Names {
    table: NameTable,
    /// Ascending by id.
    entries: Vec<(i64, Box<str>)>,
    /// Where in `entries` each id is.
    places: HashMap<i64, u32>,
    /// An export writes a node that has no name as this and its id. Those `nameless` ids are not in the table.
    nameless_prefix: Option<String>,
    nameless: HashSet<i64>,
}

impl Names {
    /// Gives distinct names their ids. The order in which they come does not matter. The names in
    /// `first`, which need not be among the others, get theirs before all others, and in their order.
    pub(super) fn new(
        mut names: Vec<Box<str>>,
        first: &[String],
        width: Option<u32>,
        nameless_prefix: Option<String>,
    ) -> Result<Self> {
        let mut nameless = HashSet::default();
        if let Some(prefix) = &nameless_prefix {
            names.retain(|name| nameless_id(name, prefix).map(|id| nameless.insert(id)).is_none());
        }
        let longest = names.par_iter().map(|name| name.len()).max().unwrap_or(0);
        let longest = first.iter().map(String::len).fold(longest, usize::max);
        let width = width.unwrap_or(
            longest.next_power_of_two().clamp(MIN_WIDTH as usize, MAX_WIDTH as usize) as u32,
        );
        if longest > width as usize || !(1..=MAX_WIDTH).contains(&width) {
            let problem = format!("the longest has {longest} bytes, and the limit is {width}");
            return Err(Error::input("the string ids", problem, "Set --name-bytes, up to 4096"));
        }
        let (mut taken, mut settled) = (HashSet::default(), HashMap::default());
        for name in first {
            let mut candidates = (0..).map(|attempt| candidate(name, attempt));
            let free = || candidates.find(|&id| taken.insert(id)).expect("candidates never end");
            settled.entry(name.as_str()).or_insert_with(free);
        }
        names.retain(|name| !settled.contains_key(&**name));
        let mut entries: Vec<_> =
            names.into_par_iter().map(|name| (candidate(&name, 0), name)).collect();
        entries.par_sort_unstable();

        // When several names hash to one id, the smallest name gets it and the others try their
        // next candidate.
        let collides = |&at: &usize| {
            taken.contains(&entries[at].0) || (at > 0 && entries[at - 1].0 == entries[at].0)
        };
        let (colliding, mut moves) =
            (Vec::from_iter((0..entries.len()).filter(collides)), Vec::new());
        for at in colliding {
            let mut attempt = 1;
            let id = loop {
                let id = candidate(&entries[at].1, attempt);
                if entries.binary_search_by_key(&id, |entry| entry.0).is_err() && taken.insert(id) {
                    break id;
                }
                attempt += 1;
            };
            moves.push((at, id));
        }
        moves.into_iter().for_each(|(at, id)| entries[at].0 = id);
        entries.extend(settled.into_iter().map(|(name, id)| (id, name.into())));
        entries.par_sort_unstable();

        let digest =
            entries.iter().fold(0, |digest, (_, name)| xxh3_64_with_seed(name.as_bytes(), digest));
        let places =
            HashMap::from_iter(entries.iter().zip(0..=u32::MAX).map(|(entry, at)| (entry.0, at)));
        nameless.retain(|id| !places.contains_key(id));
        Ok(Self {
            table: NameTable { digest, width: width.next_multiple_of(4) },
            entries,
            places,
            nameless_prefix,
            nameless,
        })
    }

    /// What a graph's schema says of these names.
    pub(crate) fn table(&self) -> NameTable {
        self.table
    }

    /// Every id, in no order.
    pub(super) fn ids(&self) -> impl Iterator<Item = i64> {
        self.entries.iter().map(|entry| entry.0).chain(self.nameless.iter().copied())
    }

    pub(super) fn name_of(&self, id: i64) -> Option<&str> {
        self.places.get(&id).map(|&at| &*self.entries[at as usize].1)
    }

    pub(super) fn id_of(&self, name: &str) -> Option<i64> {
        let holders = (0..).map_while(|attempt| self.places.get(&candidate(name, attempt)));
        holders
            .map(|&at| &self.entries[at as usize])
            .find(|entry| *entry.1 == *name)
            .map(|entry| entry.0)
            .or_else(|| nameless_id(name, self.nameless_prefix.as_ref()?))
            // A node may have been given its name while it was being exported.
            .or_else(|| self.nameless.get(&candidate(name, 0)).copied())
    }
}

fn nameless_id(name: &str, prefix: &str) -> Option<i64> {
    name.strip_prefix(prefix)?.parse().ok()
}

impl Source for Names {
    fn shape(&self) -> Shape {
        Shape {
            nodes: self.entries.len() as u64,
            edges: 0,
            node_chunks: self.entries.len().div_ceil(CHUNK_NAMES),
            edge_chunks: 0,
            dim: self.table.width / 4,
            dtype: Dtype::Float32,
            edge_data: EdgeColumns::default(),
        }
    }

    fn identity(&self) -> Option<u64> {
        None
    }

    fn names(&self) -> Option<&Names> {
        Some(self)
    }

    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        let (mut ids, mut x) = (Vec::new(), Vec::new());
        for (id, name) in self.entries.iter().skip(chunk * CHUNK_NAMES).take(CHUNK_NAMES) {
            ids.push(*id);
            self.table.push_row(name, &mut x);
        }
        let place = Place::new("the string ids", (chunk * CHUNK_NAMES) as u64);
        each(NodeRun::new(place, &ids, &x))
    }

    fn read_edges(&self, _: usize, _: EdgeSink<'_>) -> Result<()> {
        Ok(())
    }
}
