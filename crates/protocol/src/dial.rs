//! The one place where gRPC connections are made, and where a caller's credentials are kept.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use rustls::client::Resumption;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream as Encrypted;
use tokio_util::either::Either;
use tonic::body::Body;
use tonic::codegen::http::header::AUTHORIZATION;
use tonic::codegen::http::{HeaderValue, Request, Uri};
use tonic::codegen::{BoxFuture, Service, StdError};
use tonic::transport::Endpoint;

use crate::access::{SERVER_NAME, Token, ciphers};
use crate::tls::TlsStream;
use crate::{Error, Names, Resends};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Either end closes a gRPC connection if its peer's kernel has acknowledged no data for this long.
///
/// TCP doubles its retransmission delay after each loss. A connection that survived a network
/// partition could stay silent for as long again after the network had healed, whereas a new one
/// works at once.
pub const UNDELIVERED: Duration = Duration::from_secs(2);

/// A call with this header asks the server to [put its end of the connection first](put_first) too.
pub const PROMPT_HEADER: &str = "shoal-prompt";

/// Has a socket's packets leave this host ahead of those with rows, if the network card's queue has bands, as
/// `pfifo_fast`, `prio` and `fq` do. Nothing is marked on the wire.
pub fn put_first(socket: &impl AsFd) {
    /// `TC_PRIO_INTERACTIVE`, which is the highest that needs no privilege.
    const PRIORITY: u32 = 6;
    socket2::SockRef::from(socket).set_priority(PRIORITY).ok();
}

/// Makes connections to servers. The default has no TLS and no token.
#[derive(Clone, Debug)]
pub struct Dialer {
    credentials: Option<Arc<Credentials>>,
    /// The addresses that host names had when they were last found, so that connections can be made
    /// again while a name server is silent.
    names: Names,
    /// The process that `names` belongs to. After a fork its lock may be held for ever.
    process: u32,
    resends: Option<Resends>,
}

impl Default for Dialer {
    fn default() -> Self {
        Self {
            credentials: None,
            names: Names::default(),
            process: std::process::id(),
            resends: None,
        }
    }
}

#[derive(Debug)]
struct Credentials {
    token: Option<Token>,
    grpc: Arc<ClientConfig>,
    reads: Arc<ClientConfig>,
}

impl Dialer {
    /// A dialer with a user's token and certificate authority. Either one defaults to `SHOAL_TOKEN`
    /// or `SHOAL_TLS_CA`. Without an authority there is no TLS, and then the token is never sent.
    pub fn new(token: Option<&str>, tls_ca: Option<&Path>) -> Result<Self, Error> {
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let token = token.map(str::to_owned).or_else(|| variable("SHOAL_TOKEN"));
        match tls_ca.map(Path::to_owned).or_else(|| variable("SHOAL_TLS_CA").map(PathBuf::from)) {
            Some(authority) => {
                Self::secure(token.map(|text| text.parse()).transpose()?, &authority)
            }
            None => Ok(Self::default()),
        }
    }

    /// A dialer that uses `SHOAL_TOKEN` and `SHOAL_TLS_CA`, if they are set.
    pub fn from_environment() -> Result<Self, Error> {
        Self::new(None, None)
    }

    /// A dialer that uses TLS and trusts only the certificates in a PEM file.
    pub fn secure(token: Option<Token>, authority: &Path) -> Result<Self, Error> {
        let unusable = |cause: &dyn std::fmt::Display| {
            Error::InvalidArgument(format!(
                "cannot use {} as the servers' authority ({cause}): give the ca.pem from `shoal keys`",
                authority.display()
            ))
        };
        let pem = std::fs::read(authority).map_err(|cause| unusable(&cause))?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem).flatten());
        if roots.is_empty() {
            return Err(unusable(&"it holds no certificate"));
        }
        let reads = ClientConfig::builder_with_provider(ciphers());
        let reads =
            reads.with_safe_default_protocol_versions().map_err(|cause| unusable(&cause))?;
        let mut reads = reads.with_root_certificates(roots).with_no_client_auth();
        // Disable session resumption, because a forked child could find the lock of its store held
        // for ever.
        reads.resumption = Resumption::disabled();
        let mut grpc = reads.clone();
        grpc.alpn_protocols = vec![b"h2".to_vec()];
        let credentials =
            Some(Credentials { token, grpc: grpc.into(), reads: reads.into() }.into());
        Ok(Self { credentials, ..Self::default() })
    }

    /// The same dialer, whose gRPC connections are counted in `resends`.
    pub fn counting(self, resends: Resends) -> Self {
        Self { resends: Some(resends), ..self }
    }

    /// The token to send on a connection for batches.
    pub fn token(&self) -> Option<&Token> {
        self.credentials.as_ref()?.token.as_ref()
    }

    /// Whether connections use TLS.
    pub fn is_secure(&self) -> bool {
        self.credentials.is_some()
    }

    /// Starts TLS on a new connection for batches. The dialer must be [secure](Self::is_secure).
    pub fn encrypt<S: Read + Write>(&self, socket: S) -> io::Result<TlsStream<S>> {
        let own =
            self.credentials.as_ref().ok_or_else(|| io::Error::other("no authority was given"))?;
        TlsStream::connect(socket, own.reads.clone())
    }

    /// A new connection to `host:port`, shared only by its own clones. Needs a tokio runtime.
    ///
    /// It is for writes and the catalog, and so is [put first](put_first).
    pub fn channel(&self, address: &str) -> Result<Channel, Error> {
        self.open(address, true)
    }

    /// As [`Dialer::channel`], for files that nobody's write waits for.
    pub fn bulk_channel(&self, address: &str) -> Result<Channel, Error> {
        self.open(address, false)
    }

    fn open(&self, address: &str, is_prompt: bool) -> Result<Channel, Error> {
        let not_an_address = || {
            Error::InvalidArgument(format!("{address:?} is not an address: write it as host:port"))
        };
        // The connector makes the TLS handshake, since tonic would choose its own key exchange.
        let tls = self.credentials.as_ref().map(|own| TlsConnector::from(own.grpc.clone()));
        let scheme = if tls.is_some() { "https" } else { "http" };
        let origin = format!("{scheme}://{address}").parse().map_err(|_| not_an_address())?;
        let names =
            if self.process == std::process::id() { self.names.clone() } else { Names::default() };
        // Pings detect a connection that breaks while it is only waiting for answers.
        let connection = Endpoint::from_shared(format!("http://{address}"))
            .map_err(|_| not_an_address())?
            .origin(origin)
            .http2_keep_alive_interval(Duration::from_secs(1))
            .keep_alive_timeout(Duration::from_secs(5))
            .initial_stream_window_size(8 << 20)
            .initial_connection_window_size(32 << 20)
            .max_frame_size((!is_prompt).then_some(1 << 20))
            .connect_with_connector_lazy(Connector {
                plain: connector(names),
                tls,
                is_prompt,
                resends: self.resends.clone(),
            });
        Ok(Channel { connection, is_prompt, bearer: self.token().map(bearer) })
    }
}

fn connector(names: Names) -> HttpConnector<Names> {
    let mut connector = HttpConnector::new_with_resolver(names);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_tcp_user_timeout(Some(UNDELIVERED));
    connector
}

struct Connector {
    plain: HttpConnector<Names>,
    tls: Option<TlsConnector>,
    resends: Option<Resends>,
    is_prompt: bool,
}

impl Service<Uri> for Connector {
    type Response = TokioIo<Either<TcpStream, Encrypted<TcpStream>>>;
    type Error = StdError;
    type Future = BoxFuture<Self::Response, Self::Error>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.plain.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, address: Uri) -> Self::Future {
        let (connecting, tls, is_prompt) =
            (self.plain.call(address), self.tls.clone(), self.is_prompt);
        let resends = self.resends.clone();
        Box::pin(async move {
            let stream = connecting.await?.into_inner();
            resends.inspect(|it| it.watch(&stream));
            if is_prompt {
                put_first(&stream);
            }
            let Some(tls) = tls else { return Ok(TokioIo::new(Either::Left(stream))) };
            let handshake = tls.connect(SERVER_NAME.try_into()?, stream);
            let ended = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
            Ok(TokioIo::new(Either::Right(ended.map_err(|_| "TLS handshake timeout")??)))
        })
    }
}

fn bearer(token: &Token) -> HeaderValue {
    let header = HeaderValue::try_from(format!("Bearer {}", token.reveal()));
    let mut header = header.expect("a token is printable");
    header.set_sensitive(true);
    header
}

type Connection = tonic::transport::Channel;

/// A connection to one server, which adds the token to each call. It connects on first use, and
/// again after a failure.
#[derive(Clone, Debug)]
pub struct Channel {
    connection: Connection,
    is_prompt: bool,
    bearer: Option<HeaderValue>,
}

impl Channel {
    /// Waits until the server answers a trivial request. If the server is paused or cut off, the
    /// connection takes some seconds to fail.
    pub async fn ping(mut self) -> Result<(), tonic::Status> {
        let mut request = Request::new(Body::empty());
        *request.uri_mut() = Uri::from_static("/health");
        let failed = |error| tonic::Status::from_error(Box::new(error));
        std::future::poll_fn(|context| self.poll_ready(context)).await.map_err(failed)?;
        self.call(request).await.map(drop).map_err(failed)
    }
}

impl Service<Request<Body>> for Channel {
    type Response = <Connection as Service<Request<Body>>>::Response;
    type Error = <Connection as Service<Request<Body>>>::Error;
    type Future = <Connection as Service<Request<Body>>>::Future;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.connection.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        if let Some(bearer) = &self.bearer {
            request.headers_mut().insert(AUTHORIZATION, bearer.clone());
        }
        if self.is_prompt {
            request.headers_mut().insert(PROMPT_HEADER, HeaderValue::from_static("1"));
        }
        self.connection.call(request)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn only_a_prompt_connection_goes_first() -> Result<(), StdError> {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        for is_prompt in [true, false] {
            let uri = format!("http://{}", listener.local_addr()?).parse()?;
            let mut connector = Connector {
                plain: connector(Names::default()),
                tls: None,
                resends: None,
                is_prompt,
            };
            let Either::Left(stream) = connector.call(uri).await?.into_inner() else {
                panic!("TLS")
            };
            assert_eq!(socket2::SockRef::from(&stream).priority()? > 0, is_prompt);
        }
        Ok(())
    }

    /// Dropping packets needs root, so this uses a peer that stops reading, which TCP treats alike.
    #[tokio::test]
    async fn a_connection_that_delivers_nothing_is_given_up()
    -> Result<(), Box<dyn std::error::Error>> {
        let deaf = std::net::TcpListener::bind("127.0.0.1:0")?;
        let uri = format!("http://{}", deaf.local_addr()?).parse()?;
        let mut stream = connector(Names::default()).call(uri).await?.into_inner();
        let flood = vec![0; 64 << 20];
        let ended = tokio::time::timeout(Duration::from_secs(60), stream.write_all(&flood)).await?;
        assert_eq!(ended.map_err(|error| error.kind()), Err(std::io::ErrorKind::TimedOut));
        Ok(())
    }
}
