//! One call's use of its connection, of the server's threads and of the network link.

use std::io;
use std::time::{Duration, Instant};

use shoal_protocol::reads::Read;

use super::admission::Transfer;
use super::link::Share;
use super::pool::TIME_SLICE;
use super::shared::Shared;
use super::stream::Stream;
use crate::meters::METERS;

/// The body of a request that has been admitted has this long to arrive, and longer if it is large.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// No call waits longer than this for its turn, or for a client that has stopped reading.
const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// While a call's chunks come this soon after each other, each one's end shares a packet with the start of the next.
const BRISK: Duration = Duration::from_millis(1);

pub struct Call<'a> {
    pub shared: &'a Shared,
    pub stream: &'a mut Stream,
    pub read: &'a Read,
    pub began: Instant,
    /// When the call last sent all that it had.
    pub flushed: Instant,
    /// When the call last gave up its thread of its own accord.
    slice_began: Instant,
    /// Its share of the server's network link, if it sends many rows over the network.
    pub share: Option<Share<'a>>,
    /// How many reads it has asked of the disk.
    pub disk_reads: u64,
}

impl<'a> Call<'a> {
    pub fn new(shared: &'a Shared, stream: &'a mut Stream, read: &'a Read) -> Self {
        let began = Instant::now();
        Self {
            shared,
            stream,
            read,
            began,
            flushed: began,
            slice_began: began,
            share: None,
            disk_reads: 0,
        }
    }

    /// When to stop waiting for memory, or for the client to read.
    pub fn wait_limit(&self) -> Instant {
        Instant::now() + self.read.patience.saturating_sub(self.began.elapsed()).min(LONGEST_WAIT)
    }

    /// Reads a request's body into the start of `body`, or only skips it if it is not `wanted`.
    pub async fn receive(
        &mut self,
        body: &mut Vec<u8>,
        bytes: usize,
        wanted: bool,
    ) -> io::Result<()> {
        /// The buffer grows only as bytes really arrive.
        const STEP_BYTES: usize = 256 << 10;
        /// A body that is skipped has no reservation, so its buffer is small.
        const SKIP_BYTES: usize = 16 << 10;
        let mut transfer = Transfer::new(&self.shared.admission, Instant::now() + REQUEST_TIMEOUT);
        let mut received = 0;
        while received < bytes {
            let (start, step) = if wanted { (received, STEP_BYTES) } else { (0, SKIP_BYTES) };
            let end = start + (bytes - received).min(step);
            body.resize(body.len().max(end), 0);
            match self.stream.read(&mut body[start..end], transfer.next_check).await {
                Ok(more) => received += more,
                Err(error) => transfer.check(error, received)?,
            }
        }
        Ok(())
    }

    /// Lets other calls run if this one has had its time slice, and ends it if it was cancelled.
    pub async fn share_thread(&mut self) -> io::Result<()> {
        if self.slice_began.elapsed() >= TIME_SLICE {
            self.stream.watch.share_thread().await;
            self.slice_began = Instant::now();
            if self.stream.is_closed() {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        Ok(())
    }

    /// Sends all of `out`, and empties it.
    pub async fn flush(&mut self, out: &mut Vec<u8>) -> io::Result<()> {
        self.review_share()?;
        METERS.sent_bytes.inc_by(out.len() as u64);
        let mut transfer = Transfer::new(&self.shared.admission, self.wait_limit());
        let mut rest = &out[..];
        while let Err(error) = self.stream.write_all(&mut rest, transfer.next_check).await {
            transfer.check(error, out.len() - rest.len())?;
        }
        out.clear();
        self.flushed = Instant::now();
        Ok(())
    }

    /// Sends what the client takes of `out` until a time, and leaves the rest there. Returns whether all
    /// was sent. If not, [`Call::flush`] must follow.
    pub async fn try_flush(&mut self, out: &mut Vec<u8>, until: Instant) -> io::Result<bool> {
        self.review_share()?;
        let mut rest = &out[..];
        self.stream.set_more_follows(self.flushed.elapsed() < BRISK);
        let written = self.stream.write_all(&mut rest, until).await;
        self.stream.set_more_follows(false);
        let sent = out.len() - rest.len();
        METERS.sent_bytes.inc_by(sent as u64);
        out.drain(..sent);
        self.flushed = Instant::now();
        match written {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => Ok(false),
            written => written.map(|()| true),
        }
    }

    fn review_share(&mut self) -> io::Result<()> {
        let bytes = self.share.as_mut().and_then(|share| share.review(Instant::now()));
        bytes.map_or(Ok(()), |bytes| self.stream.set_send_buffer(bytes))
    }
}
