//! An HTTP connection, which is *on probation* until one of its calls has been authorized.
//!
//! A connection that is still on probation after a while is closed, however much or little it sends. So
//! an unauthorized caller cannot hold resources for long, while an authorized stream may stay open for
//! ever.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Sleep;
use tonic::transport::server::Connected;

/// A connection's place among the limited number of unauthorized ones, and the deadline for giving it
/// up.
pub(crate) struct Probation {
    pub ends: Pin<Box<Sleep>>,
    pub _place: OwnedSemaphorePermit,
}

/// What each call knows of its connection.
#[derive(Clone)]
pub(crate) struct ConnectionInfo {
    encrypted: bool,
    admitted: Arc<AtomicBool>,
}

impl ConnectionInfo {
    pub fn is_encrypted(&self) -> bool {
        self.encrypted
    }

    pub fn admit(&self) {
        self.admitted.store(true, Relaxed);
    }
}

pub(crate) trait Wire: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Wire for T {}

pub(crate) struct Caller {
    wire: Box<dyn Wire>,
    info: ConnectionInfo,
    probation: Option<Probation>,
}

impl Caller {
    pub fn new(wire: impl Wire, encrypted: bool, probation: Probation) -> Self {
        let info = ConnectionInfo { encrypted, admitted: Arc::default() };
        Self { wire: Box::new(wire), info, probation: Some(probation) }
    }

    /// The underlying socket, or an error if the connection has been on probation for too long.
    fn wire(&mut self, context: &mut Context) -> io::Result<Pin<&mut dyn Wire>> {
        self.probation.take_if(|_| self.info.admitted.load(Relaxed));
        if self.probation.as_mut().is_some_and(|left| left.ends.as_mut().poll(context).is_ready()) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        Ok(Pin::new(&mut *self.wire))
    }
}

impl Connected for Caller {
    type ConnectInfo = ConnectionInfo;

    fn connect_info(&self) -> ConnectionInfo {
        self.info.clone()
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Caller {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Polled<()> {
        self.get_mut().wire(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for Caller {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.get_mut().wire(context)?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[IoSlice],
    ) -> Polled<usize> {
        self.get_mut().wire(context)?.poll_write_vectored(context, bytes)
    }

    fn is_write_vectored(&self) -> bool {
        self.wire.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        self.get_mut().wire(context)?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Polled<()> {
        self.get_mut().wire(context)?.poll_shutdown(context)
    }
}
