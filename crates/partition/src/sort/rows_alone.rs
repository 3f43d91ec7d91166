//! Checks a table of rows that is not part of an import.

use shoal_spill::{Reader, Writer};
use shoal_types::mix;
use zerocopy::IntoBytes;

use super::flaws::{check_ids, listed_twice};
use super::keys::RowKey;
use crate::source::Source;
use crate::task::records;
use crate::{Error, Result, Scratch, threads};

const MOST_THREADS: usize = 8;
/// What each thread holds at a time.
const BUFFER_BYTES: usize = 32 << 20;

/// Reads all of a source's nodes, and fails if a row is wrong or is there twice. It takes 16 bytes of temporary
/// disk for each row.
pub fn check_rows(source: &dyn Source) -> Result<()> {
    let (shape, scratch) = (source.shape(), Scratch::open(&std::env::temp_dir(), None)?);
    let (failed, files) = (Error::scratch(scratch.path()), shape.node_chunks.min(MOST_THREADS));
    let path = |file: usize| shoal_spill::path(scratch.path(), "keys", file as u32);
    let buckets = shape.nodes as usize * size_of::<RowKey>() / BUFFER_BYTES + 1;
    let threads = rayon::current_num_threads().min(MOST_THREADS);
    let write = |(): &mut (), file: usize| {
        let mut keys = Writer::create(&path(file), buckets, BUFFER_BYTES);
        for chunk in file * shape.node_chunks / files..(file + 1) * shape.node_chunks / files {
            source.read_nodes(chunk, &mut |run| {
                check_ids(&run)?;
                for (at, &id) in run.ids.iter().enumerate() {
                    let out = keys.room(mix(id as u64) as usize % buckets, size_of::<RowKey>());
                    out.extend_from_slice(RowKey::of(&run, at).0.as_bytes());
                }
                Ok(())
            })?;
        }
        keys.finish().map_err(&failed)
    };
    threads::run(threads, files, || (), write)?;
    let check = |keys: &mut Vec<RowKey>, bucket: usize| {
        let mut frame = Vec::new();
        keys.clear();
        for file in 0..files {
            let mut reader = Reader::open(&path(file), bucket as u32).map_err(&failed)?;
            while reader.next(&mut frame).map_err(&failed)? {
                keys.extend(records(&frame).map(RowKey));
            }
        }
        keys.sort_unstable();
        let twice = keys.windows(2).find(|pair| pair[0] == pair[1]);
        twice.map_or(Ok(()), |pair| Err(listed_twice(source, pair[0])))
    };
    threads::run(threads, buckets, Vec::new, check).map(drop)
}
