//! Finds which nodes a table of rows has. It may list each many times, so its rows are sorted on disk.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytesize::ByteSize;
use shoal_types::{Time, mix};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::budget::Budget;
use crate::nodes::digest;
use crate::scratch::Scratch;
use crate::source::{NodeRun, Source};
use crate::spill::Spill;
use crate::{Error, Progress, Result, workers};

/// The distinct nodes of a table, which stay on disk.
pub(crate) struct Tally {
    pub nodes: usize,
    pub summary: RowSummary,
    spill: Spill,
}

/// One node of a table.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Tallied {
    pub id: i64,
    pub first_time: Time,
    pub versions: u64,
}

/// What there is to say of all the rows of a table.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct RowSummary {
    /// The sum of [`digest`] over them.
    pub digest: u64,
    /// How many of them are in a column of times.
    timed_rows: u64,
    pub latest_time: Time,
}

impl RowSummary {
    const EMPTY: Self = Self { digest: 0, timed_rows: 0, latest_time: Time::MIN };

    /// Whether the rows have times, so that a node may have several.
    pub fn has_times(&self) -> bool {
        self.timed_rows > 0
    }

    fn and(self, other: Self) -> Self {
        Self {
            digest: self.digest.wrapping_add(other.digest),
            timed_rows: self.timed_rows + other.timed_rows,
            latest_time: self.latest_time.max(other.latest_time),
        }
    }
}

impl Tally {
    /// Reads a source's nodes, and fails if a row is wrong or is there twice. `name` names its scratch files.
    pub fn of(
        source: &dyn Source,
        budget: Budget,
        (scratch, name): (&Scratch, &str),
        progress: &dyn Progress,
    ) -> Result<Self> {
        let (shape, row_bytes) = (source.shape(), source.row_bytes());
        let (dir, bytes) =
            (scratch.passing(&format!("keys-{name}")), shape.nodes.saturating_mul(16));
        if bytes > scratch.free_bytes()? {
            let problem = format!("sorting {} rows takes {} of disk", shape.nodes, ByteSize(bytes));
            return Err(Error::scratch(&dir)(std::io::Error::other(problem)));
        }
        let buckets = (bytes as usize).div_ceil(budget.buffer_bytes);
        let keys = Spill::create(dir, buckets)?;
        let state = || (keys.writer(budget.buffer_bytes), RowSummary::EMPTY);
        let states =
            workers::run(budget.threads, shape.node_chunks, state, |(writer, all), chunk| {
                source.read_nodes(chunk, &mut |run| {
                    if let Some(at) = run.ids.iter().position(|&id| id < 0) {
                        let problem = format!("the id {} is negative", run.ids[at]);
                        return Err(Error::input(
                            run.place.after(at),
                            problem,
                            "Use ids from 0 up",
                        ));
                    }
                    *all = all.and(RowSummary {
                        digest: digest(&run, row_bytes),
                        timed_rows: run.time.len() as u64,
                        latest_time: run.time.iter().copied().fold(Time::MIN, Time::max),
                    });
                    for (at, &id) in run.ids.iter().enumerate() {
                        let record =
                            writer.room(mix(id as u64) as usize % buckets, size_of::<RowKey>())?;
                        record.extend_from_slice(&RowKey::of(&run, at).0.to_le_bytes());
                    }
                    progress.advance(run.ids.len() as u64);
                    Ok(())
                })
            })?;
        let mut summary = RowSummary::EMPTY;
        for (writer, own) in states {
            writer.finish()?;
            summary = summary.and(own);
        }
        let spill = Spill::create(scratch.passing(&format!("tally-{name}")), 1)?;
        let nodes = AtomicUsize::new(0);
        workers::run(
            budget.threads,
            buckets,
            || (),
            |(), bucket| {
                count(source, (&keys, bucket), &spill).map(|it| _ = nodes.fetch_add(it, Relaxed))
            },
        )?;
        Ok(Self { nodes: nodes.into_inner(), summary, spill })
    }

    /// Hands over the nodes, some at a time and in no order.
    pub fn read(&self, mut each: impl FnMut(&[Tallied]) -> Result<()>) -> Result<()> {
        let mut frames = self.spill.frames(0);
        while let Some(records) = frames.next()? {
            let nodes =
                records.chunks_exact(size_of::<Tallied>()).flat_map(Tallied::read_from_bytes);
            each(&Vec::from_iter(nodes))?;
        }
        Ok(())
    }
}

/// Sorts a bucket of keys, adds its nodes to `out`, and returns how many they are.
fn count(source: &dyn Source, (keys, bucket): (&Spill, usize), out: &Spill) -> Result<usize> {
    let mut rows = Vec::with_capacity(keys.bytes(bucket) as usize / size_of::<RowKey>());
    keys.read(bucket, |records| {
        rows.extend(records.as_chunks().0.iter().map(|key| RowKey(u128::from_le_bytes(*key))));
    })?;
    keys.remove(bucket);
    rows.sort_unstable();
    if let Some(pair) = rows.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(listed_twice(source, pair[0]));
    }
    let (mut writer, mut nodes) = (out.writer(usize::MAX), 0);
    for rows in rows.chunk_by(|a, b| a.id() == b.id()) {
        let node =
            Tallied { id: rows[0].id(), first_time: rows[0].time(), versions: rows.len() as u64 };
        writer.room(0, size_of_val(&node))?.extend_from_slice(node.as_bytes());
        nodes += 1;
    }
    writer.finish().map(|()| nodes)
}

/// Reads all of a source's nodes, and fails if a row is wrong or is there twice. It takes 16 bytes of temporary
/// disk for each row, and 24 for each node.
pub fn check_rows(source: &dyn Source) -> Result<()> {
    let scratch = Scratch::open(&std::env::temp_dir(), None)?;
    let budget = Budget::new(512 << 20, [0, 0], 1, 0)?;
    Tally::of(source, budget, (&scratch, "all"), &crate::Silent).map(drop)
}

/// The key that identifies a row of the input and sorts it: its node's id, its time and its
/// [tie-break](NodeRun::tie_break). The three are packed into one number because an import sorts a key
/// for every row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RowKey(u128);

impl RowKey {
    /// The id must not be negative.
    fn new(id: i64, time: Time, tie_break: u8) -> Self {
        let since_min = time.abs_diff(Time::MIN);
        Self((id as u128) << 65 | u128::from(since_min) << 1 | u128::from(tie_break))
    }

    fn of(run: &NodeRun<'_>, at: usize) -> Self {
        Self::new(run.ids[at], run.time_of(at), run.tie_break(at))
    }

    fn id(self) -> i64 {
        (self.0 >> 65) as i64
    }

    fn time(self) -> Time {
        Time::MIN.wrapping_add_unsigned((self.0 >> 1) as u64)
    }
}

/// The error for a duplicate id. It reads the input again to find the rows, which the table of ids
/// does not record.
fn listed_twice(source: &dyn Source, key: RowKey) -> Error {
    let mut first = None;
    let mut look = |run: NodeRun<'_>| {
        for at in (0..run.ids.len()).filter(|&at| RowKey::of(&run, at) == key) {
            let place = run.place.after(at);
            if let Some(first) = first.replace(place.to_string()) {
                let node = source.format_id(key.id());
                let problem = format!("node {node} is listed twice, first at {first}");
                let remedy = match run.time {
                    [] => "Keep one row for each node",
                    _ => "Keep one row for each node and time",
                };
                return Err(Error::input(place, problem, remedy));
            }
        }
        Ok(())
    };
    let found = (0..source.shape().node_chunks).try_for_each(|at| source.read_nodes(at, &mut look));
    found.err().unwrap_or_else(Error::changed)
}
