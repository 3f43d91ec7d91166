//! Lets the body of a write be read only if it is its turn, and the server has the memory for it.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::Response;
use http_body_util::BodyExt;
use shoal_protocol::{COUNTS_HEADER, Error, Resource};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::MetadataMap;

use super::{Deadline, deadline_of, given_patience, grant_of, priority_of, table};
use crate::budget::audit;
use crate::budget::intake::{Announced, Intake};
use crate::caller::Caller;
use crate::gateway::{Call, Counts, Outline, Place};
use crate::server::Server;

/// How long a large write waits to find its graph, and then, when it has its turn, for the memory to be read.
const PATIENCE: Duration = Duration::from_secs(1);
/// A write keeps its turn only while this many of its bytes arrive in each such time.
const LEAST_PACE: (usize, Duration) = (4 << 20, Duration::from_millis(500));

/// Who sent a write, and when its first bytes came.
#[derive(Clone, Copy)]
struct Origin {
    writer: u64,
    began: Instant,
}

/// What the gateway is told of the call that has brought a write.
pub(super) fn call_of<T>(request: &tonic::Request<T>, deadline: Instant) -> Result<Call, Error> {
    let unknown = Origin { writer: 0, began: Instant::now() };
    let Origin { writer, began } = *request.extensions().get().unwrap_or(&unknown);
    Ok(Call { writer, began, deadline, priority: priority_of(request)? })
}

/// The turn of a write of this length.
struct Turn {
    place: Option<Place>,
    length: usize,
}

impl Turn {
    /// Keeps the turn for ever, unless the write's sender is slow or frozen. That one would hold up the
    /// large writes of the whole cluster, so its write goes on without a turn.
    async fn keep(&mut self, arrived: &AtomicUsize) -> std::convert::Infallible {
        let (place, mut due) = (&mut self.place, 0);
        while place.is_some() && due < self.length {
            due = self.length.min(arrived.load(Relaxed) + LEAST_PACE.0);
            sleep(LEAST_PACE.1).await;
            place.take_if(|_| arrived.load(Relaxed) < due);
        }
        std::future::pending().await
    }
}

pub(super) async fn admit(
    State(server): State<Arc<Server>>,
    request: Request,
    next: Next,
) -> Response {
    if request.uri().path() != table::WRITE {
        return next.run(request).await;
    }
    let (mut head, body) = request.into_parts();
    let deadline = deadline_of(&head.headers);
    // Each connection counts as one writer.
    let writer = head.extensions.get::<Arc<Caller>>().map_or(0, |it| Arc::as_ptr(it) as u64);
    head.extensions.insert(Origin { writer, began: Instant::now() });
    // The caller's time runs while the body arrives. One that gave no deadline may take as long as it needs.
    if given_patience(&head.headers).is_some() {
        head.extensions.insert(Deadline(deadline));
    }
    let (body, turn) = match admitted(&server, &head, Body::new(body), deadline).await {
        Ok(admitted) => admitted,
        Err(refusal) => return refusal.into_http(),
    };
    let run = |body| audit::task("a write", next.run(Request::from_parts(head, body)));
    let Some(mut turn) = turn else { return run(axum::body::Body::new(body)).await };
    let arrived = Arc::new(AtomicUsize::new(0));
    let counter = arrived.clone();
    let body = body.map_frame(move |frame| {
        counter.fetch_add(frame.data_ref().map_or(0, |data| data.len()), Relaxed);
        frame
    });
    let answer = tokio::select! {
        answer = run(axum::body::Body::new(body)) => answer,
        never = turn.keep(&arrived) => match never {},
    };
    // A failure is in the answer's headers.
    let status = Status::from_header_map(answer.headers());
    let full = status.as_ref().and_then(|it| Error::from_status(it)?.full());
    let is_full = full.is_some_and(|it| it.resource == Resource::Memory && it.is_everywhere);
    if let Some(place) = turn.place.filter(|_| is_full || status.is_none()) {
        place.end(!is_full);
    }
    answer
}

async fn admitted(
    server: &Server,
    Parts { headers, extensions, .. }: &Parts,
    body: Body,
    deadline: Instant,
) -> Result<(Body, Option<Turn>), Status> {
    let serving = match server.started() {
        Ok(serving) => serving,
        Err(starting) => {
            Intake::discard(body).await;
            return Err(starting.into());
        }
    };
    let hosted = async || {
        let headers = MetadataMap::from_headers(headers.clone());
        let graph = server.meant_graph(&headers, deadline).await?;
        grant_of(extensions).cover(|| server.mirror.name_of(graph))?;
        serving.graphs.wait_for(graph, deadline).await
    };
    let Some(mut write) = Announced::read(body).await? else { return Ok((Body::empty(), None)) };
    let intake = &serving.intake;
    let unpacked = write.unpack(intake).await?;
    let length = write.length();
    let share = intake.share_of(length).filter(|_| unpacked.is_ok());
    let outline = match share.and_then(|_| counts_in(headers, length)) {
        Some(counts) => write.key().await?.map(|key| Outline { key, counts }),
        None => None,
    };
    let room = async {
        unpacked?;
        let Some(share) = share else {
            return Ok((intake.admit_write(length, Instant::now()).await?, None));
        };
        let _waiting = intake.let_wait()?;
        let place = match timeout(PATIENCE, hosted()).await {
            Ok(Ok(hosted)) => {
                hosted.gateway.turn((length, share), outline.as_ref(), deadline).await?
            }
            // The write is read and charged like any other, and is then told what is wrong.
            _ => None,
        };
        // The write that had the turn before may not have been applied yet.
        let room = intake.admit_write(length, deadline.min(Instant::now() + PATIENCE)).await?;
        Ok((room, place.map(|place| Turn { place: Some(place), length })))
    };
    let (shortage, key) = match room.await {
        Ok((room, turn)) => return Ok((write.accept(room), turn)),
        Err(shortage) => (shortage, write.refuse().await?),
    };
    let gateway = &hosted().await?.gateway;
    // Counts that nobody has checked may delay a write, but never refuse it for good.
    let needed = outline.and_then(|it| gateway.least_bytes(&it)).unwrap_or(0);
    let needed = needed.min(intake.most_memory());
    let refusal = gateway.explain(shortage, needed.max(Intake::bytes_to_read(length))).await;
    Err(Status::from(match key {
        Some(key) => gateway.turn_away(key, refusal, deadline).await,
        None => refusal,
    }))
}

/// The counts that the writer gave. Wrong ones can do no more than get its own write refused.
fn counts_in(headers: &HeaderMap, length: usize) -> Option<Counts> {
    let (edges, rows) = headers.get(COUNTS_HEADER)?.to_str().ok()?.split_once(',')?;
    let count = |text: &str| text.parse::<u32>().ok().map(|count| count as usize);
    Some(Counts::new(length, count(edges)?, count(rows)?))
}
