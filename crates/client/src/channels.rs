//! One process's gRPC connections, and the thread that they run on. Both are made when first needed.

use std::sync::{Mutex, OnceLock};
use std::time::Instant;

use foldhash::HashMap;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_protocol::priority::{Priority, go_ahead};
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::{Channel, Dialer, Error};
use tokio::runtime::{Builder, Runtime};

use crate::process::lock;

#[derive(Default)]
pub struct Channels {
    /// The connection to each address, and when it was made.
    channels: Mutex<HashMap<String, (Channel, Instant)>>,
    runtime: OnceLock<Runtime>,
    starting: Mutex<()>,
}

impl Channels {
    /// The runtime, which is started on first use. A failure to start is not remembered, since the
    /// process may be short of files or threads only for now.
    pub fn runtime(&self, priority: Priority) -> Result<&Runtime, Error> {
        let _starting = lock(&self.starting);
        if let Some(runtime) = self.runtime.get() {
            return Ok(runtime);
        }
        // Tokio returns an error if it cannot open a file, but panics if it cannot start a thread.
        let started = std::panic::catch_unwind(|| {
            Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("shoal-client")
                .on_thread_start(move || _ = (priority == Priority::High).then(go_ahead))
                .enable_all()
                .build()
        });
        let cause = match started {
            Ok(Ok(runtime)) => return Ok(self.runtime.get_or_init(|| runtime)),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "it could not start a thread or open a file".to_owned(),
        };
        Err(Error::unavailable(format!(
            "this process could not set up a connection ({cause}): check its limits on open files and \
             threads, then try again"
        )))
    }

    /// The connection to an address. Call it inside the runtime.
    pub fn channel(&self, dialer: &Dialer, address: &str) -> Result<Channel, Error> {
        let mut channels = lock(&self.channels);
        if !channels.contains_key(address) {
            channels.insert(address.to_owned(), (dialer.channel(address)?, Instant::now()));
        }
        Ok(channels[address].0.clone())
    }

    /// Has later calls to an address use a new connection, unless its present one was made after `then`.
    /// Calls that are under way keep theirs.
    pub fn renew(&self, address: &str, then: Instant) {
        lock(&self.channels).retain(|to, (_, made)| to != address || *made > then);
    }

    /// A client of the service for writes and pins, on the connection to an address.
    pub fn graph(&self, dialer: &Dialer, address: &str) -> Result<GraphClient<Channel>, Error> {
        let channel = self.channel(dialer, address)?;
        Ok(GraphClient::new(channel).max_encoding_message_size(MAX_MESSAGE_BYTES))
    }
}

impl Drop for Channels {
    fn drop(&mut self) {
        // Do not wait for the runtime to end. Tokio forbids that inside another runtime, and a look-up
        // of a host name may never end.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
