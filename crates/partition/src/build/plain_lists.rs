//! The neighbor lists of a graph whose edges are only their two ends. Each shard has such lists in order already.

use std::io;

use shoal_graph::SegmentWriter;
use shoal_types::Handle;
use zerocopy::{FromBytes, IntoBytes};

use super::list_writer::ListWriter;
use crate::layout::buckets::Layout;
use crate::layout::handles::width_of_sent;
use crate::packed::Width;
use crate::sort::lists::Lists;
use crate::task::{Set, Task};
use crate::{Error, Result};

/// A list is sent as records of at most this many entries. Each begins with its row number and its length.
const RECORD_ENTRIES: usize = 1 << 12;

/// Gives a shard's lists their neighbors' handles, and sends them to their partitions if they are plain. Returns
/// how many neighbors are in another partition than their node.
pub(crate) fn scatter(task: &Task<'_>, layout: &Layout) -> Result<u64> {
    let (job, lists, width) =
        (task.job, Lists::load(task)?, width_of_sent(task.job, layout.handles));
    let (owners, buckets) = (job.outline.schema.owners(), &layout.types[0].lists);
    let mut inbox = task.receive(width, &[(Set::Handles, job.shards.all())])?;
    let mut file = job.has_plain_lists().then(|| task.create(Set::PlainLists, buckets.len()));
    let (own, mut neighbors, mut cut) = (Lists::sent(task, Set::Handles)?, Vec::new(), 0);
    for ((degree, shards), node) in lists.nodes().zip(width.numbers(&own).map(Handle)) {
        let (home, mut left) = (owners.place(node).0, degree.entries as usize);
        for shards in shards.chunks(RECORD_ENTRIES) {
            neighbors.clear();
            let take = |&it: &u16| inbox.take(it.into()).expect("an edge is listed at both ends");
            neighbors.extend(shards.iter().map(take));
            cut +=
                neighbors.iter().filter(|&&it| owners.place(Handle(it)).0 != home).count() as u64;
            neighbors.truncate(left);
            left -= neighbors.len();
            if let Some(file) = file.as_mut().filter(|_| !neighbors.is_empty()) {
                let (bucket, row) = buckets.find(owners, node);
                let out = file.room(bucket, neighbors.len() * width.bytes() + 2 * size_of::<u64>());
                out.extend_from_slice([row, neighbors.len() as u32].as_bytes());
                neighbors.iter().for_each(|&neighbor| width.push(out, neighbor));
            }
        }
    }
    file.map_or(Ok(()), |file| file.finish()).map(|()| cut)
}

pub(super) fn write(
    task: &Task<'_>,
    layout: &Layout,
    segment: &mut SegmentWriter,
    failed: &impl Fn(io::Error) -> Error,
) -> Result<()> {
    let mut lists = ListWriter::new(segment, task.job.outline.schema.relation().table, 0);
    let fill = |own: &mut Bucket, &(bucket, _): &_| own.fill(task, bucket, layout.handles);
    let buckets = layout.types[0].lists.of(task.number);
    task.in_turn(
        &buckets,
        |_| Bucket::default(),
        fill,
        |Bucket { bytes, records }, (_, rows)| {
            let mut records = records.drain(..).peekable();
            rows.clone().try_for_each(|row| {
                while let Some((_, entries, at)) = records.next_if(|record| record.0 == row) {
                    let mut neighbors = layout.handles.numbers(&bytes[at..]).take(entries as usize);
                    neighbors.try_for_each(|it| lists.add(Handle(it))).map_err(failed)?;
                }
                lists.end_list().map_err(failed)
            })
        },
    )
}

/// The lists of a range of rows.
#[derive(Default)]
struct Bucket {
    bytes: Vec<u8>,
    /// Each record's row number, its length and where its entries are in `bytes`, in order of row number.
    records: Vec<(u32, u32, usize)>,
}

impl Bucket {
    fn fill(&mut self, task: &Task<'_>, bucket: usize, handles: Width) -> Result<()> {
        let Self { bytes, records } = self;
        bytes.clear();
        task.gather(Set::PlainLists, task.job.shards.all(), bucket, |_, frame| {
            bytes.extend_from_slice(frame);
            Ok(())
        })?;
        let mut at = 0;
        while let Ok((head @ [row, entries], _)) = <[u32; 2]>::read_from_prefix(&bytes[at..]) {
            at += size_of_val(&head);
            records.push((row, entries, at));
            at += entries as usize * handles.bytes();
        }
        // The records of one list come from one shard, and so have arrived in order.
        records.sort_unstable_by_key(|&(row, _, at)| u128::from(row) << 64 | at as u128);
        Ok(())
    }
}
