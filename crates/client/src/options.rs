//! What a user can set, for a client and for one call.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use shoal_protocol::history::{HistoryId, Mark};
use shoal_protocol::priority::go_ahead;
use shoal_protocol::{Dialer, Error, Priority};
use shoal_types::Epoch;
use tokio::sync::Semaphore;

/// How a client behaves.
#[derive(Clone)]
pub struct Options {
    /// The name of the graph to connect to. The client stays with that graph if it is renamed later.
    pub graph: String,
    /// In place of `graph`, connects to the table of string ids of the graph with this history.
    pub companion_of: Option<HistoryId>,
    /// The deadline of every call that sets none of its own.
    pub timeout: Duration,
    /// The memory for cached rows, or zero for none. By default, each trainer on the host adds 2% of
    /// the graph's rows, and at least 256 MiB.
    pub cache_bytes: Option<usize>,
    /// Whether this user's clients on this host, with the same graph and `cache_bytes`, use one cache.
    pub share_cache: bool,
    /// The oldest epoch that a read may return, such as the newest that an earlier run of the
    /// program had seen.
    pub min_epoch: Option<Epoch>,
    /// Another client's [`mark`](crate::Client::mark), which identifies the newest epoch that it had
    /// seen. Calls fail if a restore has lost that epoch.
    pub mark: Option<Mark>,
    /// If set, a read of the newest epoch fails when its lag would exceed this.
    pub max_lag: Option<Duration>,
    /// Is told the lag of every answer about the newest epoch, on the thread that made the call. Only
    /// batches and rows carry their lag themselves.
    pub on_lag: Option<fn(Duration)>,
    /// The access token. The default is `SHOAL_TOKEN`.
    pub token: Option<String>,
    /// The CA certificate that the servers' certificates are checked against. The default is
    /// `SHOAL_TLS_CA`.
    pub tls_ca: Option<PathBuf>,
    /// Whether those two variables are used.
    pub uses_environment: bool,
    /// Whose reads and writes this client's go ahead of. Its token may cap that.
    pub priority: Priority,
    /// Whether a server on this host is read through shared memory.
    pub same_host: bool,
    /// Whether a read asks a second replica when the first is slow. Without it, a silent server
    /// holds up or fails every batch that asks it: turn it off only to measure what it is worth.
    pub hedging: bool,
    /// If set, a read needs one of these permits to wait for a partition that has no majority, and otherwise fails at
    /// once. It is for a program whose reads share a few threads.
    pub vigil_places: Option<Arc<Semaphore>>,
    // It gains nothing, and is off because it costs time. Turn it on to test those paths on a small cluster.
    // See journal/convoys.md.
    /// Whether batches share calls and threads even where that does not pay.
    pub always_teamwork: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            graph: shoal_protocol::limits::DEFAULT_GRAPH.to_owned(),
            companion_of: None,
            timeout: Duration::from_secs(5),
            cache_bytes: None,
            share_cache: true,
            min_epoch: None,
            mark: None,
            max_lag: None,
            on_lag: None,
            token: None,
            tls_ca: None,
            uses_environment: true,
            priority: Priority::Normal,
            same_host: true,
            hedging: true,
            vigil_places: None,
            always_teamwork: false,
        }
    }
}

impl Options {
    pub(crate) fn dialer(&self) -> Result<Dialer, Error> {
        match self.uses_environment || self.tls_ca.is_some() {
            true => Dialer::new(self.token.as_deref(), self.tls_ca.as_deref()),
            false => Ok(Dialer::default()),
        }
    }
}

/// How one call behaves.
#[derive(Clone, Copy, Default)]
pub struct Call<'a> {
    /// The timeout of this call, in place of the client's.
    pub timeout: Option<Duration>,
    /// Called every few hundredths of a second. If it returns true, the call stops.
    pub interrupted: Option<&'a dyn Fn() -> bool>,
}

/// When a call under way must stop.
#[derive(Clone, Copy)]
pub(crate) struct Deadline<'a> {
    pub timeout: Duration,
    /// When the call was made.
    pub began: Instant,
    /// A little before the timeout is up, so that the error reaches the caller within it.
    pub at: Instant,
    /// Whether time that is spent in a queue that moves does not count.
    pub is_patient: bool,
    interrupted: Option<&'a dyn Fn() -> bool>,
}

impl<'a> Deadline<'a> {
    /// How often a waiting call looks for an interruption.
    pub const TICK: Duration = Duration::from_millis(50);
    const LONGEST: Duration = Duration::from_secs(365 * 24 * 3600);
    const MARGIN: Duration = Duration::from_millis(100);
    /// How many short steps of a loop may pass between two looks at the clock.
    pub const STEPS: usize = 2048;

    pub fn new(call: &Call<'a>, options: &Options) -> Self {
        let timeout = call.timeout.unwrap_or(options.timeout).min(Self::LONGEST);
        thread_local!(static ONCE: bool = go_ahead());
        if options.priority == Priority::High {
            ONCE.with(|_| ());
        }
        let began = Instant::now();
        let at = began + timeout - (timeout / 20).min(Self::MARGIN);
        Self { timeout, began, at, is_patient: false, interrupted: call.interrupted }
    }

    pub fn left(&self) -> Duration {
        self.at.saturating_duration_since(Instant::now())
    }

    /// A further call that ends when this one must.
    pub fn rest(&self) -> Call<'a> {
        let left = self.timeout.saturating_sub(self.began.elapsed());
        Call { timeout: Some(left), interrupted: self.interrupted }
    }

    pub fn passed(&self) -> bool {
        self.left().is_zero()
    }

    /// Fails if the time is up. Work that grows with a batch calls this between its steps, since only waiting
    /// for servers ends by itself. It may use up the margin.
    pub fn check(&self) -> Result<(), Error> {
        if Instant::now() < self.at + Self::MARGIN {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "the read did not end within {:?}. The time ran out in this process, while it put the \
             servers' answers together: allow longer, or ask for less at a time",
            self.timeout
        )))
    }

    /// As [`check`](Self::check), for step number `step` of a loop whose steps are too short to read the
    /// clock in each.
    #[inline]
    pub fn check_at(&self, step: usize) -> Result<(), Error> {
        if step.is_multiple_of(Self::STEPS) { self.check() } else { Ok(()) }
    }

    pub fn patient(self) -> Self {
        Self { is_patient: true, ..self }
    }

    /// The same, with another function to call at every tick.
    pub fn ticking(self, interrupted: &'a dyn Fn() -> bool) -> Self {
        Self { interrupted: Some(interrupted), ..self }
    }

    /// Makes the same deadline for other threads, which do not look for an interruption.
    pub fn for_threads(&self) -> impl Fn() -> Deadline<'static> + Sync + use<> {
        let Self { timeout, began, at, is_patient, .. } = *self;
        move || Deadline { timeout, began, at, is_patient, interrupted: None }
    }

    /// The deadline of the same call, had it been made at another time.
    pub fn counted_from(self, began: Instant) -> Self {
        Self { began, at: began + (self.at - self.began), ..self }
    }

    /// The same, but no more than `span` from now.
    pub fn within(self, span: Duration) -> Self {
        Self { at: self.at.min(Instant::now() + span), ..self }
    }

    /// The same, with the time that is left divided by this.
    pub fn share(self, divisor: u32) -> Self {
        self.within(self.left() / divisor)
    }

    /// The next message, unless its senders have gone or the time is up. It fails only if the call is interrupted.
    pub fn receive<T>(&self, messages: &Receiver<T>) -> Result<Option<T>, Error> {
        loop {
            match messages.recv_timeout(self.left().min(Self::TICK)) {
                Err(RecvTimeoutError::Timeout) if !self.passed() => self.check_interrupted()?,
                outcome => return Ok(outcome.ok()),
            }
        }
    }

    pub fn check_interrupted(&self) -> Result<(), Error> {
        match self.interrupted {
            // It may run a signal handler, which may make a call of its own.
            Some(interrupted) if tokio::task::block_in_place(interrupted) => {
                Err(Error::Interrupted)
            }
            _ => Ok(()),
        }
    }
}
