//! How a worker fetches what the others have written, from their servers.

use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use shoal_partition::{FrameSink, Held, Peers};
use shoal_protocol::proto::{FetchFiles, FetchReply, FetchRequest};
use shoal_types::Schema;
use tokio_util::sync::CancellationToken;
use tonic::{Response, Streaming};

use super::messages::Stage;
use crate::Error;
use crate::cluster::{CALL_TIMEOUT, Cluster, RETRY_PAUSE, answer};

/// How many servers one task fetches from at once, or a quarter of them if that is more. Each then has little.
const AT_ONCE: usize = 16;

pub(super) struct Fetcher<'a> {
    pub cluster: &'a Cluster<'a>,
    pub stage: &'a Stage,
    pub called_off: CancellationToken,
}

/// A fetch from one server.
struct Fetch<'a> {
    address: &'a str,
    /// It skips the frames that have arrived.
    request: FetchRequest,
    replies: Option<Streaming<FetchReply>>,
}

impl Peers for Fetcher<'_> {
    fn check(&self) -> shoal_partition::Result<()> {
        if self.called_off.is_cancelled() { Err(called_off()) } else { Ok(()) }
    }

    fn fetch(
        &self,
        files: &[Held],
        buckets: &[u32],
        each: FrameSink<'_>,
    ) -> shoal_partition::Result<()> {
        let Stage { job, crew, own, .. } = self.stage;
        let mut of_each = vec![Vec::new(); crew.len()];
        for Held { worker, set, tasks } in files {
            of_each[*worker].push(FetchFiles { set: set.clone(), tasks: tasks.clone() });
        }
        let mut fetches = Vec::from_iter(crew.iter().zip(of_each));
        // Each worker begins with another server, so that they do not all wait for the same one.
        fetches.rotate_left(*own);
        let fetches = fetches.into_iter().filter(|it| !it.1.is_empty()).map(|(address, files)| {
            let request = FetchRequest { job: *job, files, buckets: buckets.to_vec(), skip: 0 };
            Fetch { address, request, replies: None }
        });
        let replies = fetches.map(|fetch| {
            Box::pin(stream::try_unfold(Some(fetch), async |fetch| {
                let Some(mut fetch) = fetch else { return Ok(None) };
                let reply = fetch.insist(self.cluster).await?;
                let rest = (!reply.is_last).then_some(fetch);
                shoal_partition::Result::Ok(Some((reply.frames, rest)))
            }))
        });
        let mut replies = stream::iter(replies).flatten_unordered(AT_ONCE.max(crew.len() / 4));
        loop {
            let next = self.called_off.run_until_cancelled(replies.try_next());
            let Some(frames) = self.cluster.runtime.block_on(next).ok_or_else(called_off)?? else {
                return Ok(());
            };
            frames.iter().try_for_each(|frame| each(frame.task, frame.bucket, &frame.data))?;
        }
    }
}

/// The importer ignores how such a task ends.
pub(super) fn called_off() -> shoal_partition::Error {
    shoal_partition::Error::Lost("the task was called off".into())
}

impl Fetch<'_> {
    /// The next reply. This waits for a server that is being started again.
    async fn insist(&mut self, cluster: &Cluster<'_>) -> shoal_partition::Result<FetchReply> {
        let (start, lost) = (Instant::now(), shoal_partition::Error::Lost);
        loop {
            match self.next(cluster).await {
                Ok(reply) => return Ok(reply),
                Err(Error::Unavailable(why)) if start.elapsed() >= cluster.options.patience => {
                    return Err(lost(why));
                }
                Err(Error::Unavailable(_)) => tokio::time::sleep(RETRY_PAUSE).await,
                Err(error) => return Err(lost(format!("{}: {error}", self.address))),
            }
        }
    }

    async fn next(&mut self, cluster: &Cluster<'_>) -> Result<FetchReply, Error> {
        let mut replies = match self.replies.take() {
            Some(replies) => replies,
            None => {
                // A frame may be a row of every group.
                let most_bytes = Schema::MAX_ROW_BYTES.saturating_mul(Schema::MAX_TABLES);
                let mut client =
                    cluster.client(self.address)?.max_decoding_message_size(most_bytes);
                answer(self.address, CALL_TIMEOUT, client.fetch(self.request.clone())).await?
            }
        };
        let reply = async { replies.message().await.map(Response::new) };
        let cut_off = || Error::Unavailable(format!("{}: a reply was cut off", self.address));
        let reply = answer(self.address, CALL_TIMEOUT, reply).await?.ok_or_else(cut_off)?;
        if reply.is_last {
            // A call that is dropped before its end is reset, and a server takes many resets for an attack.
            tokio::time::timeout(CALL_TIMEOUT, replies.message()).await.ok();
        }
        self.request.skip += reply.frames.len() as u64;
        self.replies = Some(replies);
        Ok(reply)
    }
}
