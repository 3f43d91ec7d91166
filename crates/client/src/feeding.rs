//! Tells the servers of a writer whose write none of them has been able to read, so that its feed does not go idle
//! and a full graph still lets old edges go.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

use shoal_protocol::limits::FEED_PULSE;
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Error, proto};
use shoal_types::Time;

use crate::{Call, Client};

/// The longest that a refusal is held back while a server is told its times.
const NOTICE: Duration = Duration::from_millis(100);
/// How long a notice may take that holds nothing back.
const PULSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps a feed from going idle for as long as it is held.
pub struct Feeding(Option<Sender<()>>);

impl Feeding {
    /// Says that the write has failed, and will be sent again.
    pub fn fail(&self) {
        self.0.iter().for_each(|pulse| pulse.send(()).unwrap_or_default());
    }
}

impl Client {
    /// Says that a write with this bookmark is being prepared or sent. [`Client::write`] calls this itself, and
    /// [`Names::register`](crate::Names::register) does not.
    pub fn feeding(&self, bookmark: Option<&str>) -> Feeding {
        let Some(name) = bookmark.filter(|_| self.cluster.schema.timed.is_some()) else {
            return Feeding(None);
        };
        let (client, name, (sender, failures)) = (self.clone(), name.to_owned(), channel());
        let pulse = move || {
            while failures.recv_timeout(FEED_PULSE) != Err(RecvTimeoutError::Disconnected) {
                client.notify(Some(&name), (Time::MIN, Time::MIN), PULSE_TIMEOUT);
            }
        };
        // Without a thread, the gateway still speaks for a write that reaches it.
        let thread = std::thread::Builder::new().name("shoal-feed".into()).spawn(pulse);
        Feeding(thread.ok().map(|_| sender))
    }

    /// Tells a server the `times` of a write that has found [no room](crate::Error::full) before any server saw them.
    /// The clock of a graph with a window follows such writes, so that old edges still expire.
    /// [`Client::write`] calls this itself, and [`Names::register`](crate::Names::register) does not.
    pub fn note_refusal<'a>(
        &self,
        bookmark: Option<&str>,
        times: impl Iterator<Item = &'a Time> + Clone,
    ) {
        if let Some((&earliest, &latest)) = times.clone().min().zip(times.max()) {
            self.notify(bookmark, (earliest, latest), NOTICE);
        }
    }

    /// Tells the servers what they must know of a write that has failed.
    pub(crate) fn note_failure(
        &self,
        write: &proto::WriteRequest,
        feeding: &Feeding,
        error: &Error,
    ) {
        if error.full().is_some_and(|full| !full.clock_follows) && write.backfill.is_none() {
            self.note_refusal(write.bookmark.as_ref().map(|it| &*it.name), write.times());
        }
        if matches!(error, Error::Unavailable { .. } | Error::WriteInDoubt { .. }) {
            feeding.fail();
        }
    }

    fn notify(&self, bookmark: Option<&str>, (earliest, latest): (Time, Time), timeout: Duration) {
        let request =
            proto::NoteRefusalRequest { earliest, latest, bookmark: bookmark.map(Into::into) };
        let deadline = self.deadline(&Call { timeout: Some(timeout), ..Call::default() });
        let note =
            async |mut graph: GraphClient<Channel>, request| graph.note_refusal(request).await;
        // If this fails, the next notice serves instead.
        let _ = self.cluster.ask(deadline, request, note);
    }
}
