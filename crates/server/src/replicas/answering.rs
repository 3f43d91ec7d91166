//! Hands the questions that arrive on a [line](crate::peers::line) to the replicas of their graph.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use shoal_protocol::limits::MAX_PARTS_MESSAGE_BYTES;
use shoal_protocol::proto::{ReplicaAnswer, ReplicaQuestion, replicas_server};
use shoal_types::GraphId;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming, async_trait};

use super::Replicas;
use crate::budget::intake::{Admissions, Intake};
use crate::peers::messages::{Addressed, encode};
use crate::shortage::Declined;

/// A server reads no further question from a line while this many are unanswered.
const MAX_UNANSWERED: usize = 2048;

/// The other end of every line to this server.
pub(crate) struct Answering(pub Arc<ReplicasOf>);

/// Finds a graph's replicas.
type ReplicasOf = dyn Fn(GraphId) -> Option<Arc<Replicas>> + Send + Sync;

impl Answering {
    /// The gRPC service through which other servers reach the replicas.
    pub fn routes(self, intake: Intake) -> axum::Router {
        let admit = move |request: axum::extract::Request| {
            let (mut head, body) = request.into_parts();
            let (body, admissions) = intake.line(Body::new(body));
            head.extensions.insert(admissions);
            http::Request::from_parts(head, axum::body::Body::new(body))
        };
        let service = replicas_server::ReplicasServer::new(self)
            .max_decoding_message_size(MAX_PARTS_MESSAGE_BYTES);
        Routes::new(service)
            .prepare()
            .into_axum_router()
            .layer(tower::util::MapRequestLayer::new(admit))
    }
}

#[async_trait]
impl replicas_server::Replicas for Answering {
    type AskStream = BoxStream<'static, Result<ReplicaAnswer, Status>>;

    async fn ask(
        &self,
        request: Request<Streaming<ReplicaQuestion>>,
    ) -> Result<Response<Self::AskStream>, Status> {
        let replicas_of = self.0.clone();
        let admissions = request.extensions().get::<Admissions>().cloned().unwrap_or_default();
        let answer = move |ReplicaQuestion { number, body }| {
            let room = admissions.take().map_err(Declined::Short);
            let replicas =
                room.and_then(|room| Ok((replicas_of(Addressed::graph_of(&body)?), room)));
            async move {
                let answer = match replicas {
                    Ok((Some(replicas), room)) => replicas.answer_within(body, room).await,
                    Ok((None, _)) => Err("it has not heard of this graph".into()),
                    Err(why) => Err(why),
                };
                Ok(match answer {
                    Ok(body) => ReplicaAnswer { number, body, failure: None },
                    Err(why) => {
                        ReplicaAnswer { number, body: Bytes::new(), failure: Some(encode(&why)) }
                    }
                })
            }
        };
        let answers = request.into_inner().map_ok(answer).try_buffer_unordered(MAX_UNANSWERED);
        Ok(Response::new(answers.boxed()))
    }
}

#[cfg(test)]
mod tests {
    use shoal_protocol::limits::MAX_MESSAGE_BYTES;
    use shoal_protocol::proto::replicas_client::ReplicasClient;

    use super::*;

    #[tokio::test]
    async fn a_line_carries_parts_that_are_many_times_as_large_as_their_write() {
        let routes = Answering(Arc::new(|_| None)).routes(Intake::new(Arc::default()));
        let question = |(number, bytes)| ReplicaQuestion { number, body: vec![0; bytes].into() };
        let questions = [(1, 10), (300, MAX_MESSAGE_BYTES + 1), (2, 10)].map(question);
        let answers = ReplicasClient::new(routes).ask(futures::stream::iter(questions)).await;
        let numbers = answers.unwrap().into_inner().map_ok(|answer| answer.number);
        assert_eq!(numbers.try_collect::<Vec<_>>().await.unwrap(), [1, 300, 2]);
    }
}
