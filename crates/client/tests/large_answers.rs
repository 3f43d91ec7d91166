//! Servers whose answers are each within the limits, and over them together.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};

use shoal_client::{Call, Client, Dtype, Error, Options, Schema, ServerId};
use shoal_protocol::ClusterMap;
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::reads::{MAX_REPLY_BYTES, MAX_REQUEST_BYTES, Reply, Report, Request};
use shoal_types::GraphId;

const SERVERS: u32 = 4;

/// Answers any call about nodes with half of the longest frame that there may be, and then waits.
fn serve(mut stream: TcpStream, server: ServerId, map: &ClusterMap) -> io::Result<()> {
    stream.read_exact(&mut frames::greeting(None))?;
    let mut inbox = Inbox::new(MAX_REQUEST_BYTES);
    loop {
        inbox.fill(&mut stream)?;
        let (reply, mut out) = match inbox.take()? {
            None => continue,
            Some((Request::Read(read), _)) => match read.pieces.first() {
                Some(piece) => (Reply::Chunk(piece.0), Vec::new()),
                None => (Reply::Done(Report { server, ..Report::default() }), Vec::new()),
            },
            Some(_) => (Reply::Map(map.clone()), Vec::new()),
        };
        frames::put(&mut out, &reply, |_| ());
        let body_bytes = if matches!(reply, Reply::Chunk(_)) { MAX_REPLY_BYTES } else { 0 };
        out[4..8].copy_from_slice(&(body_bytes as u32).to_le_bytes());
        stream.write_all(&out)?;
        (0..body_bytes >> 17).try_for_each(|_| stream.write_all(&[0; 1 << 16]))?;
    }
}

#[test]
fn a_read_stops_receiving_once_its_answers_together_are_over_the_limit() {
    let listeners =
        (0..SERVERS).map(|id| (ServerId(id), TcpListener::bind("127.0.0.1:0").unwrap()));
    let listeners: Vec<_> = listeners.collect();
    let map = ClusterMap {
        erased: Default::default(),
        version: 1,
        schema: Some(Schema::plain(GraphId(1), SERVERS, 1, Dtype::Float32)),
        servers: listeners
            .iter()
            .map(|(id, it)| (*id, it.local_addr().unwrap().to_string()))
            .collect(),
        placement: (0..SERVERS).map(|id| vec![ServerId(id)]).collect(),
        ..ClusterMap::default()
    };
    for (server, listener) in listeners {
        let map = map.clone();
        std::thread::spawn(move || {
            listener.incoming().flatten().for_each(|stream| drop(serve(stream, server, &map)));
        });
    }
    let options = Options { timeout: std::time::Duration::from_secs(60), ..Options::default() };
    let client = Client::connect(&map.servers[&ServerId(0)], options).unwrap();
    let error = client.features(&Vec::from_iter(0..100), &Call::default()).unwrap_err();
    assert_eq!(error, Error::too_large());
}
