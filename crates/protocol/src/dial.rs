//! The one place where gRPC connections are made.

use std::time::Duration;

use tonic::transport::Endpoint;

use crate::Error;

/// A connection to one server. It connects on first use, and again after a failure.
pub type Channel = tonic::transport::Channel;

/// Makes connections to servers.
#[derive(Clone, Debug, Default)]
#[non_exhaustive]
pub struct Dialer {}

impl Dialer {
    /// A new connection to `host:port`, shared only by its own clones. Needs a tokio runtime.
    pub fn channel(&self, address: &str) -> Result<Channel, Error> {
        let endpoint = Endpoint::from_shared(format!("http://{address}")).map_err(|_| {
            Error::InvalidArgument(format!("{address:?} is not an address: write it as host:port"))
        })?;
        // Pings find a connection that was cut silently, which TCP would retry for minutes.
        Ok(endpoint
            .connect_timeout(Duration::from_secs(1))
            .http2_keep_alive_interval(Duration::from_secs(1))
            .keep_alive_timeout(Duration::from_secs(5))
            .initial_stream_window_size(8 << 20)
            .initial_connection_window_size(32 << 20)
            .connect_lazy())
    }
}
