//! Lets the body of a write be read only if the server has the memory for it.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use shoal_protocol::Error;
use tonic::Status;
use tonic::body::Body;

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
    match admitted(&server, Body::new(body)).await {
        Ok(body) => next.run(Request::from_parts(head, axum::body::Body::new(body))).await,
        Err(refusal) => refusal.into_http(),
    }
}

async fn admitted(server: &Server, body: Body) -> Result<Body, Status> {
    let serving = match server.started() {
        Ok(serving) => serving,
        Err(starting) => {
            Intake::discard(body).await;
            return Err(starting.into());
        }
    };
    match serving.intake.write(body).await {
        Ok(body) => Ok(body),
        Err(Unread::Failed(status)) => Err(status),
        // The gateway of any graph can ask whether another server is larger.
        Err(Unread::Short(shortage)) => Err(Status::from(match serving.graphs.all().first() {
            Some(graph) => graph.gateway.explain(shortage).await,
            None => Error::unavailable(shortage.to_string()),
        })),
    }
}
