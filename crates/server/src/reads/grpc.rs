//! The same calls over gRPC. Each is worked on a blocking thread, and its chunks are handed over whole.

use std::io;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use shoal_protocol::frames::Inbox;
use shoal_protocol::proto::Frames;
use shoal_protocol::proto::reader_server::Reader;
use shoal_protocol::reads::{MAX_REQUEST_BYTES, Request};
use tokio::sync::mpsc;
use tonic::{Response, Status};

use super::Reads;
use super::call::{Call, Scratch};

/// Chunks between a call's thread and the runtime.
const QUEUE: usize = 4;

static SCRATCHES: Mutex<Vec<Scratch>> = Mutex::new(Vec::new());

/// Where a call's chunks go.
pub trait Sink {
    fn put(&mut self, out: &mut Vec<u8>) -> io::Result<()>;
}

impl<W: io::Write> Sink for W {
    fn put(&mut self, out: &mut Vec<u8>) -> io::Result<()> {
        self.write_all(out)
    }
}

struct Chunks(mpsc::Sender<Bytes>);

impl Sink for Chunks {
    fn put(&mut self, out: &mut Vec<u8>) -> io::Result<()> {
        let full = std::mem::replace(out, Vec::with_capacity(out.capacity()));
        self.0.blocking_send(full.into()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

#[tonic::async_trait]
impl Reader for Reads {
    type ReadStream = BoxStream<'static, Result<Frames, Status>>;

    async fn read(
        &self,
        request: tonic::Request<Frames>,
    ) -> Result<Response<Self::ReadStream>, Status> {
        let (reads, (chunks, mut queue)) = (self.clone(), mpsc::channel(QUEUE));
        tokio::task::spawn_blocking(move || -> io::Result<()> {
            let mut inbox = Inbox::new(MAX_REQUEST_BYTES);
            inbox.lend(request.into_inner().frames);
            if let Some((Request::Read(read), body)) = inbox.take()? {
                let mut scratch = SCRATCHES.lock().pop().unwrap_or_default();
                Call::new(&reads, &read, None, &mut scratch).answer(body, &mut Chunks(chunks))?;
                SCRATCHES.lock().push(scratch);
            }
            Ok(())
        });
        let chunks = futures::stream::poll_fn(move |context| queue.poll_recv(context));
        Ok(Response::new(chunks.map(|frames| Ok(Frames { frames })).boxed()))
    }
}
