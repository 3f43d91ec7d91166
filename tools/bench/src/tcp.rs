//! Measures the throughput of plain TCP between the benchmark's machines, which is an upper bound for
//! batches that cross the network.
//!
//! The traffic has the shape of a batch but does none of its work. A *source* stands in for a server,
//! and a *puller* for a trainer. A puller keeps two "batches" in flight, each a request to every source
//! at once for an equal share of the bytes. Sources send from one small buffer, and pullers read into
//! another.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};

use crate::plan::IN_FLIGHT;

const BUFFER_BYTES: usize = 256 << 10;
const MAX_CONNECTIONS: usize = 4096;
/// A puller runs this long before and after it measures. Pullers that were started at about the same
/// time are then all running while any of them measures.
const MARGIN: Duration = Duration::from_secs(3);
const SILENCE: Duration = Duration::from_secs(60);

/// Answers each request, a length in four bytes, with that many bytes. It returns only on an error.
pub fn source(listener: &TcpListener) -> Result<()> {
    let mut connections: Vec<thread::JoinHandle<std::io::Result<()>>> = Vec::new();
    loop {
        let (mut stream, _) = listener.accept()?;
        connections.retain(|connection| !connection.is_finished());
        if connections.len() < MAX_CONNECTIONS {
            connections.push(thread::spawn(move || {
                stream.set_nodelay(true)?;
                let (buffer, mut request) = (vec![0x5a; BUFFER_BYTES], [0; 4]);
                loop {
                    stream.read_exact(&mut request)?;
                    pieces(u32::from_le_bytes(request))
                        .try_for_each(|len| stream.write_all(&buffer[..len]))?;
                }
            }));
        }
    }
}

/// Pulls batches of `batch_bytes` from `sources` for `length`, and gives the bytes a second.
pub fn pull(sources: &[String], batch_bytes: u32, length: Duration) -> Result<f64> {
    let from = Instant::now() + MARGIN;
    let share = batch_bytes.div_ceil(sources.len() as u32);
    let lane = |lane: usize| -> Result<u64> {
        let mut streams = Vec::new();
        for source in sources {
            let stream = TcpStream::connect(source)
                .with_context(|| format!("no source listens at {source}"))?;
            stream.set_nodelay(true)?;
            stream.set_read_timeout(Some(SILENCE))?;
            streams.push(stream);
        }
        // Pullers that all began with the same source would queue behind each other.
        streams.rotate_left(
            shoal_workload::random::derive(std::process::id().into(), lane as u64) as usize
                % sources.len(),
        );
        let (mut buffer, mut measured) = (vec![0; BUFFER_BYTES], 0);
        while Instant::now() < from + length + MARGIN {
            streams.iter_mut().try_for_each(|stream| stream.write_all(&share.to_le_bytes()))?;
            for stream in &mut streams {
                pieces(share).try_for_each(|len| stream.read_exact(&mut buffer[..len]))?;
                measured +=
                    u64::from(share) * u64::from((from..from + length).contains(&Instant::now()));
            }
        }
        Ok(measured)
    };
    let bytes: Result<u64> = thread::scope(|scope| {
        let lanes: Vec<_> =
            (0..IN_FLIGHT as usize).map(|index| scope.spawn(move || lane(index))).collect();
        lanes.into_iter().map(|lane| lane.join().map_err(|_| anyhow!("a puller panicked"))?).sum()
    });
    Ok(bytes? as f64 / length.as_secs_f64())
}

fn pieces(bytes: u32) -> impl Iterator<Item = usize> {
    (0..bytes as usize)
        .step_by(BUFFER_BYTES)
        .map(move |done| (bytes as usize - done).min(BUFFER_BYTES))
}
