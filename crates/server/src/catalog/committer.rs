//! Group commit: the leader gathers the commands that are waiting into one Raft entry.
//!
//! One entry is in flight at a time. A command that finds the leader idle goes almost at once. Under
//! load, entries are spaced out, because each epoch costs every server some work, however few writes it
//! holds. With no commands at all an empty entry goes now and then, to carry catalog time forward.
//!
//! While writes keep coming, the replicas' proposals and reports of checkpoints wait a moment, to go with the next of those.
//!
//! The writes of one entry take effect in order of their times, so that none is late only because another has overtaken it.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use shoal_catalog::{Command, Entry, Order, Refusal, States, Verdict};
use shoal_graph::Replica;
use shoal_protocol::limits::MAX_WRITE_BYTES;
use shoal_replication::{Group, MAX_COMMAND_BYTES, Role};
use shoal_types::Time;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::wire::{self, Led, Undecided};

/// The least time from one entry to the next, unless a write is urgent: 40 epochs a second.
const SPACING: Duration = Duration::from_millis(25);
/// The least time between two entries if either has an urgent write, which means that writers are waiting for an
/// acknowledgement before they send more.
const URGENT_SPACING: Duration = Duration::from_millis(8);
/// The least time between two entries if the second has a small write of high priority.
const EXPRESS_SPACING: Duration = Duration::from_millis(3);
/// Each entry is sent to every server. So in a large cluster the first spacing is this long for each server, up to
/// [`MOST_SPACING`], and the others are a third and an eighth of that.
const SPACING_PER_SERVER: Duration = Duration::from_micros(300);
const MOST_SPACING: Duration = Duration::from_millis(80);
/// The next entry also waits at least this long for each command in the last. That holds all writers
/// together to 40,000 writes a second, which bounds the catalog's table of recent writes' keys. They
/// wait in one queue, so none can shut out the others.
const SPACING_PER_COMMAND: Duration = Duration::from_micros(25);
/// How long an idle leader waits for more commands after the first. Writes that a gateway has stored
/// together send their commits within about this time, and should share an epoch.
const STRAGGLERS: Duration = Duration::from_millis(1);
/// Commands that nobody waits for are held back until this long after the last entry with a write, in case another comes.
const NEXT_WRITE: Duration = Duration::from_millis(100);
/// The most time from one entry to the next.
const TICK: Duration = Duration::from_millis(500);
const MAX_WAITING: usize = 8_192;
/// An entry takes commands until it has this many bytes.
const FULL_BYTES: usize = MAX_COMMAND_BYTES / 4;
/// The largest command that still fits in the log as the last of such an entry, with each one's tag.
const MOST_BYTES: usize = MAX_COMMAND_BYTES - FULL_BYTES - 8 * MAX_WAITING;
const _: () = assert!(shoal_types::Schema::MAX_IMPORTED_BYTES + 1024 < MOST_BYTES);
/// An entry also takes no further command once its writes have this many rows. They may all be for one
/// node, and a replica can number only so many of those in an epoch.
const FULL_ROWS: u64 = 1 << 22;
const MOST_ROWS_OF_A_WRITE: u64 = (MAX_WRITE_BYTES / size_of::<i64>()) as u64;
const _: () = assert!(FULL_ROWS + MOST_ROWS_OF_A_WRITE < Replica::MAX_ROWS_IN_EPOCH);

struct Waiting {
    command: Order,
    bytes: usize,
    answer: oneshot::Sender<Led<Verdict>>,
}

impl Waiting {
    fn is_express(&self) -> bool {
        self.command.command().and_then(Command::commit).is_some_and(|it| it.express)
    }

    fn is_write(&self) -> bool {
        self.command.command().and_then(Command::commit).is_some()
    }

    fn can_wait(&self) -> bool {
        matches!(self.command.command(), Some(Command::Save { .. } | Command::Checkpointed { .. }))
    }

    fn is_urgent(&self) -> bool {
        self.command.command().and_then(Command::commit).is_some_and(|it| it.urgent)
    }

    /// The earliest time of a write that may change places with others. One that moves a bookmark keeps its place.
    fn time(&self) -> Option<Time> {
        let commit = self.command.command()?.commit().filter(|it| it.bookmark.is_none())?;
        Some(commit.times?.earliest)
    }
}

/// The queue through which commands get into the leader's next entry.
#[derive(Clone)]
pub(super) struct Committer {
    queue: mpsc::Sender<Waiting>,
    hurry: Arc<Hurry>,
}

/// Each holds a permit while such a write is in the queue.
#[derive(Default)]
struct Hurry {
    express: Notify,
    urgent: Notify,
}

impl Hurry {
    /// Waits until the next entry may be made. That is at `relaxed` at the latest, and at `urgent` if an urgent write has come.
    async fn until_due(&self, urgent: Instant, relaxed: Instant) {
        let for_urgent = async {
            self.urgent.notified().await;
            sleep_until(urgent.max(Instant::now() + STRAGGLERS)).await;
        };
        tokio::select! {
            () = self.express.notified() => {}
            () = for_urgent, if urgent < relaxed => {}
            () = sleep_until(relaxed) => {}
        }
    }
}

impl Committer {
    /// The committer, and the loop that does its work.
    pub fn new(
        group: Group,
        retention: Duration,
        states: watch::Receiver<Arc<States>>,
    ) -> (Self, impl Future<Output = ()> + use<>) {
        let (queue, waiting) = mpsc::channel(MAX_WAITING);
        let hurry = Arc::<Hurry>::default();
        (Self { queue, hurry: hurry.clone() }, run(group, retention, states, waiting, hurry))
    }

    pub async fn propose(&self, command: Order) -> Led<Verdict> {
        if matches!(command, Order::Become(_)) {
            return Ok(Err(Refusal::Invalid("this order cannot be proposed".into())));
        }
        let bytes = wire::encode(&command).len();
        if bytes > MOST_BYTES {
            return Ok(Err(Refusal::Invalid(format!(
                "a command to the catalog may have {MOST_BYTES} bytes at most"
            ))));
        }
        let (answer, answered) = oneshot::channel();
        let waiting = Waiting { command, bytes, answer };
        let (is_express, is_urgent) = (waiting.is_express(), waiting.is_urgent());
        if self.queue.try_send(waiting).is_err() {
            return Err(Undecided::Declined("the catalog is overloaded".into()));
        }
        is_express.then(|| self.hurry.express.notify_one());
        is_urgent.then(|| self.hurry.urgent.notify_one());
        answered.await.unwrap_or_else(|_| Err(Undecided::InDoubt("the leader stopped".into())))
    }
}

async fn run(
    group: Group,
    retention: Duration,
    states: watch::Receiver<Arc<States>>,
    mut queue: mpsc::Receiver<Waiting>,
    hurry: Arc<Hurry>,
) {
    // The term and the moment of this leader's last entry.
    let mut previous: Option<(u64, Instant)> = None;
    let (mut leader, mut next_write) = (0, Instant::now());
    while let Some(batch) = gather(&mut queue, next_write).await {
        if batch.iter().any(Waiting::is_write) {
            next_write = Instant::now() + NEXT_WRITE;
        }
        if queue.is_empty() {
            hurry.express.notified().now_or_never();
            hurry.urgent.notified().now_or_never();
        }
        let (status, now) = (group.status(), Instant::now());
        if batch.is_empty() && status.role != Role::Leader {
            continue;
        }
        let since = previous.replace((status.term, now)).filter(|&(term, _)| term == status.term);
        let elapsed = since.map_or(Duration::ZERO, |(_, at)| now - at);
        let servers = states.borrow().root.layout.roster().count() as u32;
        let wide = (SPACING_PER_SERVER * servers).min(MOST_SPACING);
        let urgent = URGENT_SPACING.max(wide / 3);
        let spacing = if batch.iter().any(Waiting::is_urgent) { urgent } else { SPACING.max(wide) };
        let least = EXPRESS_SPACING.max(wide / 8).max(SPACING_PER_COMMAND * batch.len() as u32);
        if since.is_none() {
            leader = rand::random();
        }
        let (commands, answers): (Vec<_>, Vec<_>) =
            batch.into_iter().map(|one| (one.command, one.answer)).unzip();
        let entry = Entry { elapsed, retention, leader, commands };
        let applied = group.propose(wire::encode(&entry)).await;
        let mut verdicts = applied.map(|applied| {
            wire::decode::<Vec<Verdict>>(&applied.reply).unwrap_or_default().into_iter()
        });
        for answer in answers {
            let verdict = match &mut verdicts {
                Ok(verdicts) => verdicts
                    .next()
                    .ok_or_else(|| Undecided::InDoubt("the entry was not understood".into())),
                Err(error) => Err(error.clone().into()),
            };
            answer.send(verdict).ok();
        }
        if now.elapsed() < least {
            sleep_until(now + least).await;
        }
        hurry.until_due(now + urgent, now + spacing).await;
    }
}

/// The commands for the next entry. The list is empty if none came within a [`TICK`]. Returns `None`
/// once the server stops. Those that can wait do so until `next_write` at most.
async fn gather(queue: &mut mpsc::Receiver<Waiting>, next_write: Instant) -> Option<Vec<Waiting>> {
    let mut was_idle = queue.is_empty();
    let Ok(first) = timeout(TICK, queue.recv()).await else { return Some(Vec::new()) };
    let (mut batch, mut bytes, mut rows, mut next) = (Vec::new(), 0, 0, Some(first?));
    let mut is_due = false;
    while let Some(waiting) = next {
        if !is_due && (!waiting.can_wait() || Instant::now() >= next_write) {
            is_due = true;
            if was_idle && !waiting.is_express() {
                sleep(STRAGGLERS).await;
            }
        }
        if !waiting.answer.is_closed() {
            bytes += waiting.bytes;
            rows += waiting.command.rows();
            batch.push(waiting);
        }
        if bytes >= FULL_BYTES || rows >= FULL_ROWS {
            break;
        }
        next = queue.try_recv().ok();
        if next.is_none() && !is_due {
            (next, was_idle) = (timeout_at(next_write, queue.recv()).await.ok().flatten(), true);
        }
    }
    Some(in_order_of_time(batch))
}

/// Sorts the writes that have times among their own places. All the commands are concurrent, so any order is right.
fn in_order_of_time(batch: Vec<Waiting>) -> Vec<Waiting> {
    let have_times = Vec::from_iter(batch.iter().map(|it| it.time().is_some()));
    let (mut timed, others): (Vec<_>, Vec<_>) =
        batch.into_iter().partition(|it| it.time().is_some());
    timed.sort_by_key(Waiting::time);
    let mut kinds = [others, timed].map(Vec::into_iter);
    have_times.into_iter().filter_map(|it| kinds[usize::from(it)].next()).collect()
}

#[cfg(test)]
mod tests {
    use shoal_catalog::{Commit, Digest, Incarnation, Receipt, Time, WriteId, WriteTimes};
    use shoal_protocol::ServerId;

    use super::super::wire::Request;
    use super::*;

    fn write_of(rows: u64) -> Order {
        Order::for_cluster(Command::Commit(Commit {
            erased: Default::default(),
            erases: None,
            lacks_strings: false,
            write: WriteId { begun: Time(0), nonce: 0 },
            key: Digest::of(b"key"),
            contents: Digest::of(b"contents"),
            partitions: Default::default(),
            receipts: Default::default(),
            layout: 0,
            active_since: 0,
            edges: 0,
            rows,
            urgent: false,
            express: false,
            has_own_room: false,
            bookmark: None,
            times: None,
            groups: Vec::new(),
            backfilled: None,
            has_undated_rows: false,
            has_undated_edges: false,
            removals: 0,
            has_undated_removals: false,
            has_punctual_rows: false,
        }))
    }

    fn received(message: &[u8]) -> Order {
        let Request::Propose(order) = wire::decode(message).unwrap() else { panic!() };
        order
    }

    #[test]
    fn writes_with_times_are_sorted_among_their_own_places() {
        let waiting = |(rows, time): (u64, Option<i64>)| {
            let mut commit = write_of(rows).command().and_then(Command::commit).unwrap().clone();
            commit.times =
                time.map(|it| WriteTimes { earliest: it, latest: it, first_row_after_edge: None });
            let command = Order::for_cluster(Command::Commit(commit));
            Waiting { command, bytes: 0, answer: oneshot::channel().0 }
        };
        let batch =
            (0..).zip([Some(9), None, Some(4), Some(4), None, Some(1)]).map(waiting).collect();
        let order = Vec::from_iter(in_order_of_time(batch).iter().map(|it| it.command.rows()));
        assert_eq!(order, [5, 1, 2, 3, 4, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn an_urgent_write_does_not_wait_out_the_spacing_after_an_entry_without_any() {
        for (arrival, due) in [(2, 8), (12, 13), (40, 25)] {
            let (hurry, start, ms) = (Hurry::default(), Instant::now(), Duration::from_millis);
            let waiting = async {
                hurry.until_due(start + URGENT_SPACING, start + SPACING).await;
                start.elapsed()
            };
            let arriving = sleep(ms(arrival)).map(|()| hurry.urgent.notify_one());
            assert_eq!(tokio::join!(waiting, arriving).0, ms(due));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_report_goes_with_the_next_write_if_one_comes_in_time() {
        let by = Receipt { server: ServerId(0), incarnation: Incarnation(1) };
        let report = Order::for_cluster(Command::Checkpointed { by, checkpoints: Vec::new() });
        for (write_at, expected) in [(30, (31, 2)), (300, (100, 1))] {
            let ((queue, mut waiting), start) = (mpsc::channel(2), Instant::now());
            let send = |command| {
                let (answer, caller) = oneshot::channel();
                assert!(queue.try_send(Waiting { command, bytes: 100, answer }).is_ok());
                caller
            };
            let _caller = send(report.clone());
            let gathering = gather(&mut waiting, start + NEXT_WRITE);
            let (entry, _caller) = tokio::join!(
                gathering.map(|it| (start.elapsed().as_millis(), it.unwrap().len())),
                sleep(Duration::from_millis(write_at)).map(|()| send(write_of(1))),
            );
            assert_eq!(entry, expected);
        }
    }

    #[tokio::test]
    async fn writes_from_other_servers_never_give_an_epoch_more_rows_than_it_can_number() {
        let (queue, mut waiting) = mpsc::channel(MAX_WAITING);
        let mut callers = Vec::new();
        for rows in [1, 1, 5_592_405, 5_592_405, 5_592_405, 1, 1] {
            let command = received(&wire::encode(&Request::Propose(write_of(rows))));
            let (answer, caller) = oneshot::channel();
            callers.push(caller);
            assert!(queue.try_send(Waiting { command, bytes: 100, answer }).is_ok());
        }
        drop(queue);
        let mut epochs = Vec::new();
        while let Some(batch) = gather(&mut waiting, Instant::now()).await {
            epochs.push(batch.iter().map(|it| it.command.rows()).sum::<u64>());
        }
        assert_eq!(epochs, [5_592_407, 5_592_405, 5_592_405, 2]);
    }
}
