//! Bounds the log in bytes.
//!
//! A member holds its whole log in memory, and Raft shortens it by counting entries alone. But a command
//! can be a megabyte long, so a few thousand of them could fill the server, and then keep it from starting.
//!
//! A member that is [overburdened](crate::abstaining) does not wait for its log to reach any size, since large
//! commands are held back until it has room again. Nor does a leader whose snapshot such a member waits for.
//!
//! A member that is needed only now and then is never overburdened, yet its log grows each time. So one that is
//! about to run out of memory replaces its log with a snapshot at once.

use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::timeout;

use crate::abstaining;
use crate::member::{Member, Raft};
use crate::room::{HARMLESS_BYTES, copy_bytes, shortfall};
use crate::store::bytes;

const TICK: Duration = Duration::from_millis(500);

/// A snapshot is taken once the applied commands after the last one are larger than this, and than that
/// snapshot itself.
const SNAPSHOT_EVERY_BYTES: usize = 16 << 20;

/// Of the commands that a snapshot holds, at most this much is kept for members that are a little behind.
const KEPT_BYTES: usize = SNAPSHOT_EVERY_BYTES / 4;

/// An overburdened member takes a snapshot after this long. By then its state has let go of what it keeps
/// of recent commands, so the snapshot is small.
const LASTING_BURDEN: Duration = Duration::from_secs(45);

/// Whether the member is about to run out of memory, and a snapshot would be smaller than the applied commands.
fn must_drop_log(member: &Member, unapplied: u64) -> bool {
    let is_worthwhile = {
        let contents = member.store.contents();
        let applied: usize = contents.entries.range(..unapplied).map(|(_, it)| bytes(it)).sum();
        applied > contents.snapshot_bytes().max(HARMLESS_BYTES as usize)
    };
    is_worthwhile
        && shortfall(&member.config, copy_bytes(&member.store)).is_some_and(|it| it.is_grave())
}

/// Has Raft take snapshots and drop entries whenever their size calls for it. It never returns.
pub async fn trim(member: &Member, raft: &Raft) {
    let mut hurry = member.store.hurry().subscribe();
    loop {
        let is_awaited = *hurry.borrow() > member.store.contents().purged.next_index();
        timeout(if is_awaited { TICK / 10 } else { TICK }, hurry.changed()).await.ok();
        let unapplied = raft.metrics().borrow_watched().last_applied.next_index();
        if !is_awaited && must_drop_log(member, unapplied) {
            member.store.hurry().send_modify(|entries| *entries = unapplied.max(*entries));
        }
        let wanted = *hurry.borrow();
        let is_pressed = abstaining::burden(member).is_some_and(|(_, time)| time > LASTING_BURDEN);
        let (is_snapshot_due, last_needless) = {
            let contents = member.store.contents();
            let unsaved = contents.snapshot_end().next_index();
            let newer = contents.entries.range(unsaved..unapplied.max(unsaved));
            let newer_bytes: usize = newer.map(|(_, entry)| bytes(entry)).sum();
            let mut kept_bytes = 0;
            let last_needless = contents.entries.range(..unsaved).rev().find(|&(&index, entry)| {
                kept_bytes += bytes(entry);
                is_pressed || index < wanted || kept_bytes > KEPT_BYTES
            });
            let is_due = is_pressed
                || unsaved < wanted
                || newer_bytes > SNAPSHOT_EVERY_BYTES.max(contents.snapshot_bytes());
            (is_due, last_needless.map(|(&index, _)| index))
        };
        // These fail only if Raft has stopped. It ignores the first while a snapshot is under way.
        if is_snapshot_due {
            raft.trigger().snapshot().await.ok();
        }
        if let Some(index) = last_needless {
            raft.trigger().purge_log(index).await.ok();
        }
    }
}
