//! The checks that every HTTP call passes before any of its body is read, and the limits on what it
//! may then take. [`table`] has each route's right and size.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::header::{ACCEPT_LANGUAGE, CONTENT_TYPE, HOST};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Method, StatusCode, Version};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use shoal_protocol::Error;
use shoal_protocol::access::Right;
use tokio::sync::Semaphore;
use tokio::time::{timeout, timeout_at};
use tonic::Status;

use super::table::{self, MAX_LIST_BYTES, MAX_SMALL_BYTES, ROUTES, Route, Size};
use super::{TIMEOUT_HEADER, deadline_of, status_page, timeout_in};
use crate::caller::Caller;
use crate::gzip::{self, Unpacked};
use crate::keys::Keys;
use crate::rooms::{Charge, Place, Reservation};

/// The memory that a small call is reckoned to hold, and what each of its headers adds to its own bytes.
const CALL_BYTES: usize = 12 << 10;
const HEADER_BYTES: usize = 128;
/// What gRPC puts before a message: a flag, and the message's length.
const GRPC_PREFIX_BYTES: usize = 5;

pub(super) struct Guard {
    keys: Keys,
    /// This server's host name.
    name: String,
    is_on_loopback: bool,
    /// For each costly route, the turns of the holders of each right.
    turns: HashMap<&'static str, [Semaphore; Right::ALL.len()]>,
}

pub(super) async fn guard(
    State(guard): State<Arc<Guard>>,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Response {
    let is_grpc = request.uri().path().starts_with("/shoal.");
    let checked = guard.check(&caller, &mut request, is_grpc);
    let Some((right, place)) = caller.admission() else {
        // A stranger's limits are those of its connection.
        return match checked {
            Ok(_) => next.run(request).await,
            Err(refusal) => *refusal,
        };
    };
    let patience = timeout_in(request.headers(), TIMEOUT_HEADER);
    let answer = async {
        let is_unpacked = |route: &Route| route.size != Size::Bulk || route.path == table::WRITE;
        let checked = checked.and_then(|route| {
            match is_unpacked(route).then(|| gzip::accept(request.headers_mut())) {
                Some(Err(error)) => Err(Status::from(error).into_http().into()),
                _ => Ok(route),
            }
        });
        let answer = match checked {
            Ok(route) if route.size == Size::Bulk => return next.run(request).await,
            Ok(route) => {
                let turns = guard.turns.get(route.path).map(|turns| &turns[*right as usize]);
                let most_bytes =
                    if route.size == Size::List { MAX_LIST_BYTES } else { MAX_SMALL_BYTES };
                answer_small(most_bytes, request, next, place, turns, is_grpc).await
            }
            Err(refusal) => counted(*refusal, place, None).await,
        };
        answer.unwrap_or_else(|error| match error {
            _ if is_grpc => Status::from(error).into_http(),
            Error::InvalidArgument(_) => StatusCode::PAYLOAD_TOO_LARGE.into_response(),
            _ => StatusCode::SERVICE_UNAVAILABLE.into_response(),
        })
    };
    let Some(patience) = patience else { return answer.await };
    let expired = |_| Status::cancelled("Timeout expired").into_http();
    timeout(patience, answer).await.unwrap_or_else(expired)
}

impl Guard {
    /// For a server that others know by `address`, and that listens on `bound`.
    pub fn new(keys: Keys, address: &str, bound: SocketAddr) -> Self {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let turns = ROUTES.iter().filter_map(|route| match route.size {
            Size::Costly(at_once) => {
                Some((route.path, Right::ALL.map(|_| Semaphore::new(at_once))))
            }
            Size::Small | Size::List | Size::Bulk => None,
        });
        Self {
            keys,
            name: host.into(),
            is_on_loopback: bound.ip().is_loopback(),
            turns: turns.collect(),
        }
    }

    /// The route of a request that may be answered, or else the answer that refuses it. It adds the
    /// caller's [`Grant`](crate::keys::Grant) to the request.
    fn check(
        &self,
        caller: &Caller,
        request: &mut Request,
        is_grpc: bool,
    ) -> Result<&'static Route, Box<Response>> {
        let refuse =
            |code: StatusCode, why: &str| Box::new((code, format!("{why}\n")).into_response());
        let (path, host) = (request.uri().path(), host_of(request));
        if is_grpc && !speaks_grpc(request) {
            let why = "gRPC needs a POST over HTTP/2, with the type application/grpc";
            return Err(refuse(StatusCode::UNSUPPORTED_MEDIA_TYPE, why));
        }
        if status_page::is_file(path) && self.keys.are_needed() && !caller.is_encrypted() {
            let host = host.ok_or_else(|| refuse(StatusCode::BAD_REQUEST, "use HTTPS"))?;
            let rest = request.uri().path_and_query().map_or("/", |it| it.as_str());
            return Err(Redirect::temporary(&format!("https://{host}{rest}"))
                .into_response()
                .into());
        }
        let route = table::find(path);
        if let Some(needed) = route.map_or(Some(Right::Server), |route| route.right) {
            match self.keys.admit(caller.shown(request.headers()), needed) {
                Ok(grant) => drop(request.extensions_mut().insert(grant)),
                Err(error) if is_grpc => return Err(Status::from(error).into_http().into()),
                Err(error) => return Err(refuse(StatusCode::UNAUTHORIZED, &error.to_string())),
            }
            if !is_grpc && self.checks_host(request.headers()) && self.may_be_a_web_site(host) {
                let why =
                    "a server without keys shows this only under its own address or localhost";
                return Err(refuse(StatusCode::FORBIDDEN, why));
            }
        }
        route.ok_or_else(|| match is_grpc {
            true => Status::unimplemented("this server has no such method").into_http().into(),
            false => refuse(StatusCode::NOT_FOUND, "there is no such page"),
        })
    }

    /// Whether nothing but a request's host keeps web sites out.
    ///
    /// Beyond loopback, Prometheus may know a server by any name, so only browsers are checked there. They
    /// send `Accept-Language` with every request, and a page can change that header but not remove it.
    fn checks_host(&self, headers: &HeaderMap) -> bool {
        !self.keys.are_needed()
            && headers.contains_key(HOST)
            && (self.is_on_loopback || headers.contains_key(ACCEPT_LANGUAGE))
    }

    /// A web site can make its own name lead to this server, and a browser then lets it read the answers.
    /// Such a request still names the site as its host.
    fn may_be_a_web_site(&self, host: Option<Authority>) -> bool {
        let Some(host) = host.map(|it| it.host().to_ascii_lowercase()) else { return true };
        let is_address = host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        // Nobody can register a name under these. Containers call their host by one under the second.
        let is_reserved = |name: &str| name.ends_with(".localhost") || name.ends_with(".internal");
        let name = host.trim_end_matches('.');
        name.contains('.')
            && !is_reserved(name)
            && !is_address
            && !name.eq_ignore_ascii_case(self.name.trim_end_matches('.'))
    }
}

fn host_of(request: &Request) -> Option<Authority> {
    request.headers().get(HOST)?.as_bytes().try_into().ok()
}

/// Any web page can make a browser send a POST to loopback, but not one like this.
fn speaks_grpc(request: &Request) -> bool {
    let kind = request.headers().get(CONTENT_TYPE).map_or(&[][..], |it| it.as_bytes());
    request.version() == Version::HTTP_2
        && request.method() == Method::POST
        && matches!(kind.strip_prefix(b"application/grpc"), Some([] | [b'+' | b';', ..]))
}

/// Answers a call that is not bulk, within the memory of its caller's room.
async fn answer_small(
    most_bytes: usize,
    request: Request,
    next: Next,
    place: &Arc<Place>,
    turns: Option<&Semaphore>,
    is_grpc: bool,
) -> Result<Response, Error> {
    let (mut head, body) = request.into_parts();
    let _charge = place.charge(CALL_BYTES + memory_of(&head.headers)).ok_or_else(busy)?;
    let ready = async {
        let body = read_small(body, most_bytes, is_grpc).await?;
        let Some(turns) = turns else { return Ok((body, None)) };
        Ok::<_, Error>((body, turns.acquire().await.ok()))
    };
    let (body, _turn) =
        timeout_at(deadline_of(&head.headers), ready).await.map_err(|_| busy())??;
    // A list is also held as it is decoded, where a name of one byte takes many.
    let _list = (body.len() > MAX_SMALL_BYTES)
        .then(|| place.charge(16 * body.len()).ok_or_else(busy))
        .transpose()?;
    let reservation = Reservation::new(place.clone());
    head.extensions.insert(reservation.clone());
    counted(next.run(Request::from_parts(head, body.into())).await, place, Some(&reservation)).await
}

async fn read_small(mut body: Body, most_bytes: usize, is_grpc: bool) -> Result<Vec<u8>, Error> {
    let too_large =
        || Error::InvalidArgument(format!("this request may have {most_bytes} bytes at most"));
    let mut bytes = Vec::new();
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Error::unavailable(error.to_string()))?;
        let data = frame.data_ref().map_or(&[][..], |data| data);
        if bytes.len() + data.len() > GRPC_PREFIX_BYTES + most_bytes {
            return Err(too_large());
        }
        bytes.extend(data);
    }
    // The decoder allocates whatever length a message claims to have.
    match bytes.split_first_chunk::<GRPC_PREFIX_BYTES>() {
        Some((&[_, length @ ..], rest))
            if is_grpc && u32::from_be_bytes(length) as usize != rest.len() =>
        {
            Err(Error::InvalidArgument("the request is not one whole message".into()))
        }
        Some((&[gzip::FLAG, ..], packed)) if is_grpc => match Unpacked::new(packed.to_vec())? {
            plain if plain.left > most_bytes => Err(too_large()),
            plain => Ok(plain.collect::<Result<Vec<_>, _>>()?.concat()),
        },
        _ => Ok(bytes),
    }
}

/// Makes a reply count against its caller until the last of it has been sent.
async fn counted(
    reply: Response,
    place: &Arc<Place>,
    reservation: Option<&Reservation>,
) -> Result<Response, Error> {
    struct Counted {
        bytes: Bytes,
        _charge: Charge,
    }

    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }

    if reply.body().is_end_stream() {
        return Ok(reply);
    }
    let (head, body) = reply.into_parts();
    let body = body.collect().await.map_err(|error| Error::unavailable(error.to_string()))?;
    let (trailers, bytes) = (body.trailers().cloned(), body.to_bytes());
    let body = match reservation.and_then(|it| it.pieces(&bytes)) {
        Some(pieces) => Body::from_stream(futures::stream::iter(pieces.map(Ok::<_, Infallible>))),
        None => {
            let _charge = place.charge(CALL_BYTES + bytes.len()).ok_or_else(busy)?;
            Body::from(Bytes::from_owner(Counted { bytes, _charge }))
        }
    };
    let body = match trailers {
        Some(trailers) => Body::new(body.with_trailers(std::future::ready(Some(Ok(trailers))))),
        None => body,
    };
    Ok(Response::from_parts(head, body))
}

fn memory_of(headers: &HeaderMap) -> usize {
    headers.iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len()).sum()
}

fn busy() -> Error {
    Error::unavailable("this server has too many calls under way; try again")
}
