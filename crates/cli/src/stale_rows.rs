//! Checks before a swap that no node's row would go back to an imported one.
//!
//! An export has when each row became known, and not its `row_time`. So its copy leaves out a late row that the
//! original takes, while the writer's bookmark moves in both. The catalog's proof cannot see that.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use shoal_client::{At, Call, Client, Error, Options, PartitionId, Snapshot, Time};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::Cluster;

/// How many nodes the error names.
const NAMED_NODES: usize = 20;
/// How many partitions are read at once.
const JOBS: usize = 4;

/// Fails if the graph `second` still has an imported row for a node that has been given another in `first`.
pub fn check(cluster: &Cluster, first: &str, second: &str) -> Result<()> {
    let connect = |name: &str| {
        let options = Options { graph: name.into(), cache_bytes: Some(0), ..Options::default() };
        Client::connect(&cluster.addresses, options)
    };
    let (old, new) = (connect(first)?, connect(second)?);
    let (old_schema, new_schema) = (old.known_schema(), new.known_schema());
    let Some((old_times, new_times)) = old_schema.timed.zip(new_schema.timed) else {
        return Ok(());
    };
    let since = old_times.first_clock.max(new_times.first_clock);
    // A graph that began empty has had its export ingested, and does not know where that ended.
    let imported_until = new_times.last_time.unwrap_or(Time::MAX);
    let (old, new) = (newest_epoch(&old)?, newest_epoch(&new)?);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(JOBS).build()?;
    for (nodes, group) in old_schema.groups().filter(|it| it.1.is_in(old.epoch())) {
        let copy = new_schema.type_named(&nodes.name).and_then(|it| it.group_named(&group.name));
        let Ok(copy) = copy else { continue };
        if (copy.dtype, copy.row_bytes()) != (group.dtype, group.row_bytes()) {
            continue;
        }
        let compare = || {
            let written = newest_rows(&old.table(group.table)?, |_, time| time >= since)?;
            if written.is_empty() {
                return Ok::<_, Error>(Vec::new());
            }
            let mut copied =
                newest_rows(&new.table(copy.table)?, |id, _| written.contains_key(&id))?;
            copied.retain(|id, row| {
                row.time <= imported_until.min(written[id].time) && row.digest != written[id].digest
            });
            Ok(Vec::from_iter(copied.into_keys()))
        };
        let mut stale = pool.install(compare).context(
            "cannot compare the rows of the two graphs: try again, or do without with --force",
        )?;
        stale.sort_unstable();
        ensure!(
            stale.is_empty(),
            "nothing was swapped: {second} lacks the newest row of {} nodes in {:?}, such as {:?}. Let its \
             feeds catch up, and pause them at the same place as in {first}. If rows still differ, they were \
             late, and {second} left them out: write them to it again without a row_time, or drop it and \
             start again. --force swaps without them",
            stale.len(),
            format!("{} {}", nodes.name, group.name).trim_start(),
            &stale[..stale.len().min(NAMED_NODES)],
        );
    }
    Ok(())
}

fn newest_epoch(client: &Client) -> Result<Snapshot, Error> {
    client.catch_up(&Call::default())?;
    client.snapshot(At::Newest, &Call::default())
}

struct Row {
    /// When it became known.
    time: Time,
    digest: u64,
}

/// For each node, the last of its versions that `is_wanted` by the node's id and the version's time.
fn newest_rows(
    group: &Snapshot,
    is_wanted: impl Fn(i64, Time) -> bool + Sync,
) -> Result<HashMap<i64, Row>, Error> {
    let schema = group.client().schema();
    let (partitions, width) = (schema.partitions, schema.row_bytes());
    let of_partition = |number| {
        let mut rows = HashMap::new();
        for page in group.nodes(PartitionId(number)) {
            let page = page?;
            for ((&id, &time), x) in
                page.ids.iter().zip(&page.time).zip(page.x.chunks(width.max(1)))
            {
                if is_wanted(id, time) {
                    rows.insert(id, Row { time, digest: xxh3_64(x) });
                }
            }
        }
        Ok(rows)
    };
    (0..partitions).into_par_iter().map(of_partition).try_reduce(HashMap::new, |mut all, rows| {
        all.extend(rows);
        Ok(all)
    })
}
