//! The status page. Its three files hold no data and are open to all. The page then fetches
//! `/status.json`, which needs the read token. With keys, the files are served only over HTTPS, so that
//! no page asks for a token that it would send in the clear.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use serde::Deserialize;

use crate::server::Server;

/// The path, the type and the contents of each file.
const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/status.css", "text/css; charset=utf-8", include_str!("status.css")),
    ("/status.js", "text/javascript; charset=utf-8", include_str!("status.js")),
];

/// The page loads nothing from elsewhere, and cannot be framed.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

pub(super) fn is_file(path: &str) -> bool {
    FILES.iter().any(|&(file, ..)| file == path)
}

pub(super) fn routes() -> Router<Arc<Server>> {
    let data = Router::new().route("/status.json", get(status));
    FILES.into_iter().fold(data, |routes, (path, kind, contents)| {
        routes.route(path, get(move || async move { reply(kind, contents) }))
    })
}

#[derive(Deserialize)]
struct Choice {
    graph: Option<String>,
}

async fn status(State(server): State<Arc<Server>>, Query(choice): Query<Choice>) -> Response {
    match server.status_as_json(choice.graph.as_deref()).await {
        Ok(json) => reply("application/json", json).into_response(),
        Err(error) => (StatusCode::NOT_FOUND, error.to_string()).into_response(),
    }
}

fn reply(kind: &'static str, body: impl IntoResponse) -> impl IntoResponse {
    ([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-store")], body)
}
