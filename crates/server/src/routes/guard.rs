//! Checks that the caller's token has the right (read, write, admin or server) that an HTTP call needs,
//! before any of the call's body is read.

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use shoal_protocol::access::Right;
use tonic::Status;

use crate::caller::ConnectionInfo;
use crate::keys::{Keys, Shown};

/// The right that a call needs. A call that is not listed here is allowed only to other servers, so
/// forgetting one does not leave it open.
fn needed(path: &str) -> Option<Right> {
    Some(match path {
        "/health" | "/ready" => return None,
        _ if super::status_page::is_file(path) => return None,
        "/status.json" => Right::Read,
        "/metrics" | "/shoal.v1.Graph/Resolve" | "/shoal.v1.Admin/Status" => Right::Read,
        "/shoal.v1.Graph/Write" | "/shoal.v1.Graph/Pin" | "/shoal.v1.Graph/Unpin" => Right::Write,
        "/shoal.v1.Graph/Withdraw" => Right::Write,
        "/shoal.v1.Graph/Describe" => Right::Read,
        "/shoal.v1.Graph/ReadBookmark" | "/shoal.v1.Graph/ListBookmarks" => Right::Write,
        "/shoal.v1.Admin/Change" | "/shoal.v1.Graph/MoveClock" => Right::Admin,
        "/shoal.v1.Admin/Upgrade" | "/shoal.v1.Admin/NoteCopy" => Right::Admin,
        "/shoal.v1.Admin/DropGraph" | "/shoal.v1.Admin/SwapGraphs" => Right::Admin,
        "/shoal.v1.Admin/PlanRestore" | "/shoal.v1.Admin/Restore" => Right::Admin,
        _ if path.starts_with("/shoal.v1.Import/") => Right::Admin,
        _ => Right::Server,
    })
}

pub(super) async fn guard(State(keys): State<Keys>, request: Request, next: Next) -> Response {
    let path = request.uri().path();
    if let Some(needed) = needed(path) {
        let info = request.extensions().get::<ConnectionInfo>();
        let shown = if info.is_some_and(ConnectionInfo::is_encrypted) {
            let header = request.headers().get(AUTHORIZATION);
            let token = header.and_then(|header| header.as_bytes().strip_prefix(b"Bearer "));
            Shown::Token(token.unwrap_or_default())
        } else {
            Shown::InTheClear
        };
        match keys.admit(shown, needed) {
            Ok(()) => info.into_iter().for_each(ConnectionInfo::admit),
            Err(error) if path.starts_with("/shoal.") => return Status::from(error).into_http(),
            Err(error) => return (StatusCode::UNAUTHORIZED, format!("{error}\n")).into_response(),
        }
    }
    next.run(request).await
}
