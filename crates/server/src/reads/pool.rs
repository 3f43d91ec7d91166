//! The threads that answer the reads of one priority.
//!
//! Every connection is a task, and a few threads take turns at all of them. The idle threads all wait
//! on one `epoll`, so a request wakes exactly one, which answers it without handing it to another. A
//! thread that is descheduled or waits for a page holds up only its own task. One that waits for the disk is not
//! counted, so readers of old data cannot take all the threads from those of the newest.
//!
//! A long call gives up its thread after each short slice of time. Calls for many rows are marked as
//! *bulk*, and then wait a little longer than others, so a call for one hop is not stuck behind
//! hundreds of megabytes of rows.
//!
//! Taking turns has a price: a connection's bytes move from core to core, and out of their caches. So
//! while a server has few connections, the pool grows by a thread for each one that is in regular use.
//! Such a thread stays with its connection and waits on that socket alone, provided that another thread
//! is idle and can serve everybody else.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd};
use shoal_protocol::Priority;
use slab::Slab;

use super::socket::Descriptor;
use crate::priority;

/// After working for this long, a call lets others have its thread.
pub const TIME_SLICE: Duration = Duration::from_millis(1);
/// The pool starts with this many threads. While all are busy it adds up to one more for each core.
const FIRST_THREADS: usize = 2;
/// The server has *few* connections if there are at most this many for each core, and at most
/// `FEW_AT_MOST` in all.
const FEW_PER_CORE: usize = 4;
const FEW_AT_MOST: usize = 64;
/// A thread that stays with one connection waits this long for its socket. Then it leaves the socket to
/// the `epoll`.
const LONGEST_STAY: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };
/// A bulk task yields to other tasks that became ready up to this much later. The bound keeps it
/// from starving.
const BULK_DELAY: Duration = Duration::from_millis(20);
/// The pool has a further thread for each that has waited for the disk at one time, up to this many. It keeps them
/// for the second value, so that it does not start one for each wait.
const FOR_DISK: (usize, Duration) = (512, Duration::from_secs(5));
/// The most events that a busy thread collects between two tasks.
const EVENTS: usize = 64;
/// Stands for the `eventfd` among the keys of sockets.
const WAKE_UP: u64 = u64::MAX;

thread_local! {
    /// Whether this is a pool thread that is between two tasks. It will then run any task that it
    /// wakes, so no other thread needs waking.
    static IS_BETWEEN_TASKS: Cell<bool> = const { Cell::new(false) };
}

/// A pool lasts as long as its process.
pub struct Pool {
    epoll: OwnedFd,
    /// Each write to it wakes one idle thread.
    wake_up: OwnedFd,
    queue: Mutex<Queue>,
    /// For each socket, the task that is waiting for it.
    waiting: Mutex<Slab<Option<Waker>>>,
    /// The runtime whose timers the tasks use.
    timers: tokio::runtime::Handle,
    cores: usize,
    priority: Priority,
}

#[derive(Default)]
struct Queue {
    /// The ordinary and the bulk tasks that are ready, each with the time at which it is due.
    ready: [VecDeque<(Instant, Runnable)>; 2],
    threads: usize,
    /// The threads that are waiting on the `epoll`, or are about to.
    idle: usize,
    connections: usize,
    /// The connections that are in regular use. See [`Watch::set_regular`].
    regulars: usize,
    /// The threads that are waiting for the disk, and the most that lately were, with when that was.
    at_disk: usize,
    most_at_disk: Option<(usize, Instant)>,
}

impl Queue {
    fn threads_for_disk(&self) -> usize {
        let recent = self.most_at_disk.filter(|(_, when)| when.elapsed() < FOR_DISK.1);
        recent.map_or(self.at_disk, |(most, _)| most).min(FOR_DISK.0)
    }

    fn is_empty(&self) -> bool {
        self.ready.iter().all(VecDeque::is_empty)
    }

    fn pop(&mut self) -> Option<Runnable> {
        let lanes = self.ready.iter_mut().filter(|lane| !lane.is_empty());
        Some(lanes.min_by_key(|lane| lane[0].0)?.pop_front()?.1)
    }
}

impl Pool {
    pub fn start(timers: tokio::runtime::Handle, priority: Priority) -> io::Result<Arc<Self>> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let wake_up = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        epoll::add(&epoll, &wake_up, EventData::new_u64(WAKE_UP), EventFlags::IN | EventFlags::ET)?;
        let queue = Mutex::new(Queue { threads: FIRST_THREADS, ..Queue::default() });
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let waiting = Mutex::default();
        let pool = Arc::new(Self { epoll, wake_up, queue, waiting, timers, cores, priority });
        for _ in 0..FIRST_THREADS {
            pool.add_thread()?;
        }
        Ok(pool)
    }

    /// Runs `task` for a socket that does not block. A panic ends only that task.
    pub fn spawn<F>(
        self: &Arc<Self>,
        socket: Arc<Descriptor>,
        task: impl FnOnce(Watch) -> F,
    ) -> io::Result<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (key, is_bulk) = (self.waiting.lock().insert(None), Arc::<AtomicBool>::default());
        self.queue.lock().connections += 1;
        let watch =
            Watch { pool: self.clone(), socket, key, is_bulk: is_bulk.clone(), is_regular: false };
        epoll::add(
            &self.epoll,
            &watch.socket,
            EventData::new_u64(key as u64),
            EventFlags::ONESHOT,
        )?;
        let pool = self.clone();
        let schedule = WithInfo(move |runnable, info: ScheduleInfo| {
            pool.schedule(runnable, is_bulk.load(Relaxed), info.woken_while_running);
        });
        let task = task(watch);
        let (runnable, handle) =
            async_task::Builder::new().propagate_panic(true).spawn(|()| task, schedule);
        handle.detach();
        runnable.schedule();
        Ok(())
    }

    fn schedule(&self, task: Runnable, is_bulk: bool, has_yielded: bool) {
        let due = Instant::now() + if is_bulk { BULK_DELAY } else { Duration::ZERO };
        let mut queue = self.queue.lock();
        queue.ready[usize::from(is_bulk)].push_back((due, task));
        let wakes_a_thread = queue.idle > 0 && !has_yielded && !IS_BETWEEN_TASKS.get();
        drop(queue);
        if wakes_a_thread {
            self.wake_a_thread();
        }
    }

    fn wake_a_thread(&self) {
        rustix::io::write(&self.wake_up, &1u64.to_ne_bytes()).ok();
    }

    fn add_thread(self: &Arc<Self>) -> io::Result<()> {
        let pool = self.clone();
        let work = move || {
            priority::serve(pool.priority);
            let (_timers, observer) = (pool.timers.enter(), pool.clone());
            shoal_graph::observe_disk_waits(Box::new(move |begins| observer.note_disk(begins)));
            while !pool.retire() {
                if let Some(task) = pool.next_task() {
                    task.run();
                }
            }
        };
        let name = ["shoal-read-low", "shoal-read", "shoal-read-high"][self.priority as usize];
        std::thread::Builder::new().name(name.into()).spawn(work).map(drop)
    }

    /// Notes that the calling thread begins or ends a wait for the disk.
    fn note_disk(self: &Arc<Self>, begins: bool) {
        let mut queue = self.queue.lock();
        queue.at_disk = if begins { queue.at_disk + 1 } else { queue.at_disk - 1 };
        if queue.at_disk >= queue.threads_for_disk() {
            queue.most_at_disk = Some((queue.at_disk, Instant::now()));
        }
        self.grow_if_busy(queue);
    }

    fn grow_if_busy(self: &Arc<Self>, mut queue: parking_lot::MutexGuard<Queue>) {
        let grows = queue.idle == 0 && queue.threads < self.max_threads(&queue);
        queue.threads += usize::from(grows);
        drop(queue);
        // Under a limit on threads, the pool does all of its work with those that it has.
        if grows && self.add_thread().is_err() {
            self.queue.lock().threads -= 1;
        }
    }

    fn has_few_connections(&self, queue: &Queue) -> bool {
        queue.connections <= (FEW_PER_CORE * self.cores).min(FEW_AT_MOST)
    }

    fn max_threads(&self, queue: &Queue) -> usize {
        let for_regulars = if self.has_few_connections(queue) { queue.regulars } else { 0 };
        FIRST_THREADS + self.cores + for_regulars + queue.threads_for_disk()
    }

    /// Takes the calling thread out of the pool if that has too many, and says whether it did.
    fn retire(&self) -> bool {
        let mut queue = self.queue.lock();
        // The other threads may all be waiting on their own connections, so this one leaves only if
        // another is waiting on the `epoll`.
        let retires = queue.threads > self.max_threads(&queue) && queue.idle > 0;
        queue.threads -= usize::from(retires);
        // A task that has just yielded counts on this thread to run it again.
        if retires && !queue.is_empty() {
            self.wake_a_thread();
        }
        retires
    }

    /// Wakes the tasks whose sockets are ready, waiting for one if there is nothing else to do.
    fn next_task(self: &Arc<Self>) -> Option<Runnable> {
        let mut queue = self.queue.lock();
        let is_idle = queue.is_empty();
        queue.idle += usize::from(is_idle);
        drop(queue);

        // An idle thread takes a single event, and leaves the next to another thread.
        let (most, timeout) =
            if is_idle { (1, None) } else { (EVENTS, Some(&Timespec::default())) };
        let mut events = [MaybeUninit::uninit(); EVENTS];
        if let Ok((events, _)) = epoll::wait(&self.epoll, &mut events[..most], timeout) {
            IS_BETWEEN_TASKS.set(true);
            for event in events {
                let key = event.data.u64() as usize;
                let waker = self.waiting.lock().get_mut(key).and_then(Option::take);
                waker.into_iter().for_each(Waker::wake);
            }
            IS_BETWEEN_TASKS.set(false);
        }

        let mut queue = self.queue.lock();
        queue.idle -= usize::from(is_idle);
        let task = queue.pop()?;
        let needs_help = queue.idle > 0 && !queue.is_empty();
        self.grow_if_busy(queue);
        if needs_help {
            self.wake_a_thread();
        }
        Some(task)
    }
}

/// A task's socket, and what the pool knows about the task.
pub struct Watch {
    pool: Arc<Pool>,
    socket: Arc<Descriptor>,
    key: usize,
    is_bulk: Arc<AtomicBool>,
    is_regular: bool,
}

impl Watch {
    pub fn socket(&self) -> &Descriptor {
        &self.socket
    }

    /// Says whether the task should let others go first from now on.
    pub fn set_bulk(&self, is_bulk: bool) {
        self.is_bulk.store(is_bulk, Relaxed);
    }

    /// Says whether more calls are expected on this connection, so that it is worth a thread.
    pub fn set_regular(&mut self, is_regular: bool) {
        if std::mem::replace(&mut self.is_regular, is_regular) != is_regular {
            let regulars = &mut self.pool.queue.lock().regulars;
            *regulars = if is_regular { *regulars + 1 } else { *regulars - 1 };
        }
    }

    /// Lets the other tasks that are ready have the thread, unless an idle one will serve them.
    pub async fn share_thread(&self) {
        if !self.keeps_thread() {
            yield_now().await;
        }
    }

    fn keeps_thread(&self) -> bool {
        self.is_regular && {
            let queue = self.pool.queue.lock();
            queue.idle > 0 && self.pool.has_few_connections(&queue)
        }
    }

    /// Waits until the socket is ready for any of `events`. Rarely, it returns early.
    ///
    /// A timeout around this may be late by [`LONGEST_STAY`].
    pub async fn ready(&self, events: EventFlags) -> io::Result<()> {
        if self.keeps_thread() {
            let mut flags = PollFlags::empty();
            flags.set(PollFlags::IN, events.contains(EventFlags::IN));
            flags.set(PollFlags::OUT, events.contains(EventFlags::OUT));
            let polled = &mut [PollFd::new(&self.socket, flags)];
            if rustix::event::poll(polled, Some(&LONGEST_STAY)).is_ok_and(|ready| ready > 0) {
                return Ok(());
            }
        }
        let mut is_armed = false;
        std::future::poll_fn(|context| {
            if std::mem::replace(&mut is_armed, true) {
                // The socket's event removes the waker. If it is still there, something else woke the
                // task.
                let has_come = self.pool.waiting.lock()[self.key].is_none();
                return if has_come { Poll::Ready(Ok(())) } else { Poll::Pending };
            }
            self.pool.waiting.lock()[self.key] = Some(context.waker().clone());
            let key = EventData::new_u64(self.key as u64);
            epoll::modify(&self.pool.epoll, &self.socket, key, events | EventFlags::ONESHOT)?;
            Poll::Pending
        })
        .await
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.set_regular(false);
        // The socket may live on in another pool.
        epoll::delete(&self.pool.epoll, &self.socket).ok();
        self.pool.queue.lock().connections -= 1;
        let _dropped_after_unlocking = self.pool.waiting.lock().remove(self.key);
    }
}

/// Lets the other tasks that are ready have the thread.
async fn yield_now() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
