//! Limits how much is read from an HTTP connection.
//!
//! The HTTP library takes in every request that it can read before any of them is answered or refused.
//! So the only way to bound what it holds for a caller is to bound what it reads.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use shoal_protocol::put_first;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Stands for an allowance that is never used up.
pub const UNLIMITED: usize = usize::MAX;

/// How many more bytes may be read from a connection.
pub struct Allowance {
    /// Once this is used up, nothing is read until the connection's task raises it.
    pub in_all: AtomicUsize,
    /// Once this is used up, the connection's task lets other tasks run. It sets this again each time
    /// that it runs.
    pub this_turn: AtomicUsize,
    /// Whether the connection's answers may [go first](put_first).
    pub is_prompt: AtomicBool,
}

/// A socket that is read only within its allowance.
pub struct Metered {
    stream: TcpStream,
    allowance: Arc<Allowance>,
    /// Whether the last write found no room.
    is_backed_up: bool,
    is_first: bool,
}

impl Metered {
    pub fn new(stream: TcpStream, allowance: Arc<Allowance>) -> Self {
        Self { stream, allowance, is_backed_up: false, is_first: false }
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Metered {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Polled<()> {
        let Self { stream, allowance, is_backed_up, .. } = self.get_mut();
        let limits = [&allowance.in_all, &allowance.this_turn];
        let [in_all, this_turn] = limits.map(|limit| limit.load(Relaxed));
        if in_all.min(this_turn) == UNLIMITED {
            return Pin::new(stream).poll_read(context, buffer);
        }
        // A caller that does not take its answers gets no more. The waiting write wakes the task.
        if in_all == 0 || *is_backed_up {
            return Poll::Pending;
        }
        if this_turn == 0 {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let (most, before) = (in_all.min(this_turn), buffer.filled().len());
        if buffer.remaining() <= most {
            ready!(Pin::new(stream).poll_read(context, buffer))?;
        } else {
            let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
            ready!(Pin::new(stream).poll_read(context, &mut part))?;
            let bytes = part.filled().len();
            buffer.advance(bytes);
        }
        let bytes = buffer.filled().len() - before;
        for limit in limits.into_iter().filter(|limit| limit.load(Relaxed) != UNLIMITED) {
            limit.fetch_sub(bytes, Relaxed);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[IoSlice],
    ) -> Polled<usize> {
        if !self.is_first && self.allowance.is_prompt.load(Relaxed) {
            self.is_first = true;
            put_first(&self.stream);
        }
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, bytes);
        if std::mem::replace(&mut self.is_backed_up, written.is_pending()) && written.is_ready() {
            // A read may be waiting for this.
            context.waker().wake_by_ref();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
