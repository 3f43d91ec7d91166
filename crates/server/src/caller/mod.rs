//! An HTTP connection, from its first byte to its end.
//!
//! It begins as a stranger, on the [door](crate::listener), with a few kilobytes, a few requests and ten
//! seconds. The first request that shows a valid token *admits* it. It then moves to the server's own
//! threads, and to the [room](crate::rooms) for that token's right, where it may stay for ever.

mod meter;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Request};
use axum::response::Response;
use futures::future::BoxFuture;
use hyper::body::Incoming;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use rustix::net::sockopt::set_tcp_user_timeout;
use shoal_protocol::access::Right;
use shoal_protocol::{PROMPT_HEADER, UNDELIVERED};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use self::meter::{Allowance, Metered, UNLIMITED};
use crate::keys::{Keys, Shown};
use crate::rooms::{Kind, Place, Room, STRANGER_BYTES};

/// A stranger is asked to leave after the first number of requests, and is cut off after the second.
const STRANGER_REQUESTS: (usize, usize) = (16, 32);
/// How much is read at a time from a caller that may not write, and so has only small requests, and from
/// one that may. If it all comes in frames of one byte, the HTTP library takes about 25 times as much
/// memory for it, and keeps that until the connection closes.
const TURN_BYTES: (usize, usize) = (4 << 10, 16 << 10);
/// The most bytes in the head of an HTTP/1 request.
const MAX_HEAD_BYTES: usize = 32 << 10;

/// What all HTTP connections share.
pub(crate) struct Callers {
    routes: axum::Router,
    keys: Keys,
    /// The server's own threads.
    inside: Handle,
    readers: Arc<Room>,
    writers: Arc<Room>,
    trusted: Arc<Room>,
}

/// One connection. Each of its requests has this among its extensions.
pub(crate) struct Caller {
    callers: Arc<Callers>,
    is_encrypted: bool,
    allowance: Arc<Allowance>,
    /// How many requests it has made as a stranger.
    requests: AtomicUsize,
    /// The right of the first valid token that it showed, and its place among that token's kind.
    admission: OnceLock<(Right, Arc<Place>)>,
    /// This is set once the connection has moved to the server's own threads.
    is_inside: SetOnce<()>,
    is_dismissed: SetOnce<()>,
}

trait Wire: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Wire for T {}

type Connection = Pin<Box<auto::Connection<'static, TokioIo<Box<dyn Wire>>, Hooks, Hooks>>>;

impl Callers {
    /// Call this on the server's own threads.
    pub fn new(routes: axum::Router, keys: Keys, memory_bytes: u64) -> Self {
        let [readers, writers, trusted] =
            [Kind::Readers, Kind::Writers, Kind::Trusted].map(|it| Room::new(it, memory_bytes));
        Self { routes, keys, inside: Handle::current(), readers, writers, trusted }
    }

    /// Serves a stranger on the calling thread, until it leaves or is admitted.
    pub async fn admit(
        self: Arc<Self>,
        stream: std::net::TcpStream,
        is_encrypted: bool,
        place: Place,
    ) -> io::Result<()> {
        let caller = Arc::new(Caller {
            callers: self.clone(),
            is_encrypted,
            allowance: Arc::new(Allowance {
                is_prompt: false.into(),
                in_all: STRANGER_BYTES.into(),
                this_turn: UNLIMITED.into(),
            }),
            requests: 0.into(),
            admission: OnceLock::new(),
            is_inside: SetOnce::new(),
            is_dismissed: SetOnce::new(),
        });
        let mut connection = place.on_probation(caller.open(stream)).await??;
        if place.on_probation(caller.serve_stranger(&mut connection)).await? {
            self.inside.spawn(async move { caller.serve(connection, place).await });
        }
        Ok(())
    }
}

impl Caller {
    pub fn is_encrypted(&self) -> bool {
        self.is_encrypted
    }

    /// The credentials in one of this connection's requests.
    pub fn shown<'a>(&self, headers: &'a HeaderMap) -> Shown<'a> {
        let header = headers.get(AUTHORIZATION);
        let token = header.and_then(|header| header.as_bytes().strip_prefix(b"Bearer "));
        if self.is_encrypted { Shown::Token(token.unwrap_or_default()) } else { Shown::InTheClear }
    }

    /// The connection's right and place, unless it is a stranger.
    pub fn admission(&self) -> Option<&(Right, Arc<Place>)> {
        self.admission.get()
    }

    /// Closes the connection once its calls have been answered.
    pub fn dismiss(&self) {
        self.is_dismissed.set(()).ok();
    }

    /// Makes the TLS handshake, if there is one, and starts to speak HTTP.
    async fn open(self: &Arc<Self>, stream: std::net::TcpStream) -> io::Result<Connection> {
        // Readers of batches get no such limit, since they may leave a long answer unread while they work
        // on another.
        set_tcp_user_timeout(&stream, UNDELIVERED.as_millis() as u32)?;
        // The server's own threads watch the socket, so that a busy door cannot delay it later.
        let stream = {
            let _inside = self.callers.inside.enter();
            Metered::new(TcpStream::from_std(stream)?, self.allowance.clone())
        };
        let wire: Box<dyn Wire> = match self.callers.keys.tls() {
            _ if !self.is_encrypted => Box::new(stream),
            Some(tls) => Box::new(TlsAcceptor::from(tls).accept(stream).await?),
            None => return Err(io::Error::other("TLS, but this server has no keys")),
        };
        let mut http = auto::Builder::new(Hooks(self.clone()));
        http.http1().timer(TokioTimer::new()).max_buf_size(MAX_HEAD_BYTES);
        http.http2()
            .timer(TokioTimer::new())
            .initial_stream_window_size(8 << 20)
            .initial_connection_window_size(32 << 20)
            // Each frame takes a system call to send.
            .max_frame_size(64 << 10)
            .max_concurrent_streams(4_096)
            // A caller that gives up resets its HTTP/2 stream. A server that was paused finds many such
            // resets at once, and must not take them for an attack.
            .max_pending_accept_reset_streams(4_096)
            // The library counts a connection's stream errors over its whole life, and data that arrives for a call
            // which was given up is one. A stranger's bytes are limited, and nothing is read from a caller that does not
            // take its answers, so the resets cannot pile up.
            .max_local_error_reset_streams(None)
            .keep_alive_interval(Duration::from_secs(30));
        Ok(Box::pin(http.serve_connection(TokioIo::new(wire), Hooks(self.clone())).into_owned()))
    }

    /// Runs a stranger's connection, and says whether it ended by being admitted.
    async fn serve_stranger(&self, connection: &mut Connection) -> bool {
        let mut is_leaving = false;
        poll_fn(|context| {
            let has_ended = self.take_turn(connection, context).is_ready();
            let requests = self.requests.load(Relaxed);
            if has_ended || requests > STRANGER_REQUESTS.1 {
                return Poll::Ready(false);
            }
            if self.admission().is_some() {
                return Poll::Ready(true);
            }
            let is_spent =
                requests >= STRANGER_REQUESTS.0 || self.allowance.in_all.load(Relaxed) == 0;
            if is_spent && !std::mem::replace(&mut is_leaving, true) {
                connection.as_mut().graceful_shutdown();
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    /// Runs an admitted connection to its end. It keeps its place as a stranger until its own room has
    /// space, so that it is always counted.
    async fn serve(&self, mut connection: Connection, as_stranger: Place) {
        let Some((_, place)) = self.admission() else { return };
        self.allowance.in_all.store(UNLIMITED, Relaxed);
        self.is_inside.set(()).ok();
        let run = async {
            tokio::select! {
                () = poll_fn(|context| self.take_turn(&mut connection, context)) => return,
                () = place.asked_to_leave() => connection.as_mut().graceful_shutdown(),
                () = self.is_dismissed.wait() => connection.as_mut().graceful_shutdown(),
            }
            poll_fn(|context| self.take_turn(&mut connection, context)).await;
        };
        let stay = async {
            tokio::select! {
                biased;
                () = place.room().make_space() => drop(as_stranger),
                () = as_stranger.must_close() => return,
            }
            std::future::pending().await
        };
        tokio::select! {
            () = run => {}
            () = stay => {}
            () = place.must_close() => tracing::debug!("closed a connection to make room for others"),
        }
    }

    /// Lets the connection read, write and start calls. It is ready once the connection has ended.
    fn take_turn(&self, connection: &mut Connection, context: &mut Context) -> Poll<()> {
        let bytes = match self.admission() {
            None | Some((Right::Read, _)) => TURN_BYTES.0,
            Some((Right::Write, _)) => TURN_BYTES.1,
            Some((Right::Admin | Right::Server, _)) => UNLIMITED,
        };
        self.allowance.this_turn.store(bytes, Relaxed);
        connection.as_mut().poll(context).map(|ended| {
            ended.unwrap_or_else(|error| tracing::debug!(%error, "a connection failed"));
        })
    }

    /// Counts a stranger's request as soon as its head has been read, or admits the stranger.
    fn note_stranger(&self, headers: &HeaderMap) {
        let Callers { keys, readers, writers, trusted, .. } = &*self.callers;
        let Some(right) = keys.right_of(self.shown(headers)) else {
            self.requests.fetch_add(1, Relaxed);
            return;
        };
        let room = match right {
            Right::Read => readers,
            Right::Write => writers,
            Right::Admin | Right::Server => trusted,
        };
        self.admission.get_or_init(|| (right, Arc::new(room.enter())));
    }
}

/// How the HTTP library has a connection's requests answered, and where it runs them.
#[derive(Clone)]
struct Hooks(Arc<Caller>);

impl hyper::service::Service<Request<Incoming>> for Hooks {
    type Response = Response;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response, Infallible>>;

    fn call(&self, mut request: Request<Incoming>) -> Self::Future {
        let caller = self.0.clone();
        if caller.admission().is_none() {
            caller.note_stranger(request.headers());
        }
        if caller.admission().is_some() && request.headers().contains_key(PROMPT_HEADER) {
            caller.allowance.is_prompt.store(true, Relaxed);
        }
        let limited = caller.admission().filter(|(right, _)| *right < Right::Admin);
        let queued = limited.and_then(|(_, place)| place.queue());
        request.extensions_mut().insert(caller.clone());
        Box::pin(async move {
            // HTTP/1 runs a request within its connection's task, which must leave the door first.
            if caller.admission().is_some() {
                caller.is_inside.wait().await;
            }
            drop(queued);
            caller.callers.routes.clone().oneshot(request).await
        })
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Hooks {
    fn execute(&self, call: F) {
        match self.0.admission() {
            Some((_, place)) if !place.is_closed() => drop(self.0.callers.inside.spawn(call)),
            None if self.0.requests.load(Relaxed) <= STRANGER_REQUESTS.1 => {
                drop(tokio::spawn(call))
            }
            // The connection is about to be closed.
            _ => {}
        }
    }
}
