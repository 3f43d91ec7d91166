//! Lets the body of a write be read only if the server has the memory for it.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::MetadataMap;

use super::deadline_of;
use crate::replicas::intake::{Intake, Unread};
use crate::server::Server;

pub(super) async fn admit(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Response {
    if request.uri().path() != "/shoal.v1.Graph/Write" {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    match admitted(&server, &head.headers, Body::new(body)).await {
        Ok(body) => next.run(Request::from_parts(head, axum::body::Body::new(body))).await,
        Err(refusal) => refusal.into_http(),
    }
}

async fn admitted(server: &Server, headers: &HeaderMap, body: Body) -> Result<Body, Status> {
    let deadline = deadline_of(headers);
    let serving = match server.started() {
        Ok(serving) => serving,
        Err(starting) => {
            Intake::discard(body).await;
            return Err(starting.into());
        }
    };
    let (shortage, key) = match serving.intake.write(body).await {
        Ok(body) => return Ok(body),
        Err(Unread::Failed(status)) => return Err(status),
        Err(Unread::Short(shortage, key)) => (shortage, key),
    };
    let graph = server.meant_graph(&MetadataMap::from_headers(headers.clone()), deadline).await?;
    let gateway = &serving.graphs.wait_for(graph, deadline).await?.gateway;
    let refusal = gateway.explain(shortage).await;
    Err(Status::from(match key {
        Some(key) => gateway.turn_away(key, refusal, deadline).await,
        None => refusal,
    }))
}
