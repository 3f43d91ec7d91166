//! Lets the body of a write be read only if it is its turn, and the server has the memory for it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;
use tokio::time::Instant;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::MetadataMap;

use super::{Deadline, deadline_of, given_patience};
use crate::gateway::{Gateway, Place};
use crate::replicas::intake::{Announced, Intake, Unread};
use crate::server::Server;

/// How long a write that has its turn waits for the memory to be read.
const PATIENCE: Duration = Duration::from_secs(1);

pub(super) async fn admit(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Response {
    if request.uri().path() != "/shoal.v1.Graph/Write" {
        return next.run(request).await;
    }
    let (mut head, body) = request.into_parts();
    let deadline = deadline_of(&head.headers);
    // The caller's time runs while the body arrives. One that gave no deadline may take as long as it needs.
    if given_patience(&head.headers).is_some() {
        head.extensions.insert(Deadline(deadline));
    }
    match admitted(&server, &head.headers, Body::new(body), deadline).await {
        Ok((body, _turn)) => next.run(Request::from_parts(head, axum::body::Body::new(body))).await,
        Err(refusal) => refusal.into_http(),
    }
}

async fn admitted(
    server: &Server,
    headers: &HeaderMap,
    body: Body,
    deadline: Instant,
) -> Result<(Body, Option<Place>), Status> {
    let serving = match server.started() {
        Ok(serving) => serving,
        Err(starting) => {
            Intake::discard(body).await;
            return Err(starting.into());
        }
    };
    let hosted = async || {
        let headers = MetadataMap::from_headers(headers.clone());
        serving.graphs.wait_for(server.meant_graph(&headers, deadline).await?, deadline).await
    };
    let Some(write) = Announced::read(body).await? else { return Ok((Body::empty(), None)) };
    let turn = match Gateway::is_small(write.length()) {
        true => Ok(None),
        false => match hosted().await {
            Ok(hosted) => hosted.gateway.turn(write.length(), deadline).await,
            Err(error) => {
                write.discard().await;
                return Err(error.into());
            }
        },
    };
    let admission = match turn {
        Ok(turn) => {
            // The write that had the turn before may not have been applied yet.
            let patience = if turn.is_some() { PATIENCE } else { Duration::ZERO };
            let until = deadline.min(Instant::now() + patience);
            serving.intake.write(write, until).await.map(|body| (body, turn))
        }
        Err(shortage) => Err(write.refuse(shortage).await),
    };
    let (shortage, key) = match admission {
        Ok(admitted) => return Ok(admitted),
        Err(Unread::Failed(status)) => return Err(status),
        Err(Unread::Short(shortage, key)) => (shortage, key),
    };
    let gateway = &hosted().await?.gateway;
    let refusal = gateway.explain(shortage).await;
    Err(Status::from(match key {
        Some(key) => gateway.turn_away(key, refusal, deadline).await,
        None => refusal,
    }))
}
