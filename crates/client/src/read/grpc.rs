//! A link's calls over gRPC, to measure against plain frames. It does not survive a `fork`.
//!
//! The runtime receives each message and rings a socket, so that the caller waits as for any link.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use shoal_protocol::Channel;
use shoal_protocol::limits::MAX_MESSAGE_BYTES;
use shoal_protocol::proto::Frames;
use shoal_protocol::proto::reader_client::ReaderClient;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;
use tonic::transport::Endpoint;

const QUEUE: usize = 4;

pub static WANTED: LazyLock<bool> =
    LazyLock::new(|| std::env::var("SHOAL_READS").is_ok_and(|way| way == "grpc"));

/// One thread for each batch in flight.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(2).enable_all().build().expect("a runtime")
});

pub struct Grpc {
    reader: ReaderClient<Channel>,
    bell: Arc<UnixStream>,
    sender: mpsc::Sender<io::Result<Bytes>>,
    pub messages: mpsc::Receiver<io::Result<Bytes>>,
}

impl Grpc {
    /// Also gives the socket that gets a byte for each message.
    pub fn open(address: &str) -> io::Result<(Self, UnixStream)> {
        let _entered = RUNTIME.enter();
        let channel = Endpoint::from_shared(format!("http://{address}"))
            .map_err(io::Error::other)?
            .initial_stream_window_size(8 << 20)
            .initial_connection_window_size(32 << 20)
            .max_frame_size(1 << 20)
            .connect_lazy();
        let reader = ReaderClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
        let ((bell, ear), (sender, messages)) = (UnixStream::pair()?, mpsc::channel(QUEUE));
        ear.set_nonblocking(true)?;
        Ok((Self { reader, bell: Arc::new(bell), sender, messages }, ear))
    }

    pub fn call(&self, frames: Vec<u8>) {
        let (mut reader, bell, sender) =
            (self.reader.clone(), self.bell.clone(), self.sender.clone());
        RUNTIME.spawn(async move {
            let deliver = async |message| {
                sender.send(message).await.is_ok() && (&*bell).write_all(&[0]).is_ok()
            };
            let outcome = async {
                let mut stream = reader.read(Frames { frames: frames.into() }).await?.into_inner();
                while let Some(message) = stream.message().await?
                    && deliver(Ok(message.frames)).await
                {}
                Ok::<(), tonic::Status>(())
            };
            if let Err(status) = outcome.await {
                deliver(Err(io::Error::other(status))).await;
            }
        });
    }
}
