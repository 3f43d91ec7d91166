//! Simulates the links between servers and clients. Each direction of a link can be cut, or made slow
//! and lossy.
//!
//! Every server advertises the address of a proxy here, which identifies the caller by its source
//! address. The proxy imitates what a program sees of each fault through TCP. A cut is silence, after
//! which the bytes that were held arrive late. A lost packet is a stall until it would be sent again,
//! and now and then a connection is reset.

use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use shoal_local::{Cluster, Plan, Port};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, watch};

use crate::names::Names;

const CHUNK_BYTES: usize = 64 << 10;
const THREADS: usize = 2;

/// A poor link delays each chunk by up to this much.
const MAX_DELAY: Duration = Duration::from_millis(40);
/// A poor link loses this share of chunks, each of which is delayed by Linux's shortest retransmission
/// timeout.
const LOSS: f64 = 0.05;
const RETRANSMIT: Duration = Duration::from_millis(200);
/// A poor link resets the connection at this share of chunks.
const RESET: f64 = 0.01;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Host {
    /// Every client.
    Clients,
    /// The server with this id.
    #[serde(untagged)]
    Server(usize),
}

/// The state of one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Link {
    /// Bytes pass at once.
    Sound,
    /// Bytes are delayed and lost.
    Poor,
    /// Nothing passes.
    Cut,
}

type Rule = Arc<dyn Fn(Host, Host) -> Link + Send + Sync>;

/// The proxies. They stop when this is dropped.
pub struct Network {
    rule: watch::Sender<Rule>,
    resets: Arc<Notify>,
    runtime: Runtime,
    fronts: Vec<Port>,
    /// The names by which the servers are known.
    pub names: Names,
}

/// The loopback address that a server calls from.
pub fn source_of(server: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1, server as u8)
}

fn host_at(source: IpAddr) -> Host {
    match source {
        IpAddr::V4(ip) if ip.octets()[2] == 1 => Host::Server(ip.octets()[3].into()),
        _ => Host::Clients,
    }
}

impl Network {
    /// Makes a network without faults, and the cluster of `plan` behind its proxies. The servers are
    /// not started.
    pub fn around(mut plan: Plan) -> anyhow::Result<(Self, Cluster)> {
        let fronts = Port::reserve(plan.servers)?;
        let names = Names::new();
        let on_host = |front: &Port, host: String| front.address().replace("127.0.0.1", &host);
        plan.advertise =
            (0..).zip(&fronts).map(|(id, front)| on_host(front, names.name(id))).collect();
        let cluster = Cluster::stopped(plan)?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .enable_all()
            .build()?;
        let rule = watch::Sender::<Rule>::new(Arc::new(|_, _| Link::Sound));
        let network = Self { rule, resets: Arc::default(), runtime, fronts, names };
        for (server, front) in cluster.servers().iter().zip(&network.fronts) {
            let front = on_host(front, network.names.address(server.id).to_string());
            network.attach(server.id, &front, &server.address)?;
        }
        Ok((network, cluster))
    }

    /// Passes what arrives at `front` on to the server that listens at `back`.
    fn attach(&self, server: usize, front: &str, back: &str) -> io::Result<()> {
        let listener = self.runtime.block_on(TcpListener::bind(front))?;
        let (back, rule, resets) = (back.to_owned(), self.rule.subscribe(), self.resets.clone());
        self.runtime.spawn(async move {
            loop {
                let Ok((caller, source)) = listener.accept().await else { continue };
                let ends = (host_at(source.ip()), Host::Server(server));
                let connection = connect(caller, back.clone(), ends, rule.clone());
                let reset = resets.clone().notified_owned();
                tokio::spawn(async {
                    tokio::select! { _ = connection => {}, () = reset => {} }
                });
            }
        });
        Ok(())
    }

    /// Sets the state of every link. `rule(from, to)` gives it for each direction. A host always
    /// reaches itself.
    pub fn set(&self, rule: impl Fn(Host, Host) -> Link + Send + Sync + 'static) {
        self.rule.send_replace(Arc::new(
            move |from, to| {
                if from == to { Link::Sound } else { rule(from, to) }
            },
        ));
    }

    /// Puts the directions for which `affected` holds in one state, and makes the others sound.
    pub fn spoil(
        &self,
        state: Link,
        affected: impl Fn(Host, Host) -> bool + Send + Sync + 'static,
    ) {
        self.set(move |from, to| if affected(from, to) { state } else { Link::Sound });
    }

    /// Ends every connection, and loses the bytes that cuts were holding.
    pub fn reset_connections(&self) {
        self.resets.notify_waiters();
    }

    /// Makes every link sound.
    pub fn heal(&self) {
        self.set(|_, _| Link::Sound);
    }
}

async fn connect(
    mut caller: TcpStream,
    back: String,
    (from, to): (Host, Host),
    mut rule: watch::Receiver<Rule>,
) -> io::Result<()> {
    cross(&mut rule, from, to).await?;
    let mut server = match TcpStream::connect(back).await {
        Ok(server) => server,
        // The caller learns that the connection was refused only once the link back to it lets that
        // through.
        Err(_) => return cross(&mut rule, to, from).await,
    };
    caller.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((asks, answered), (answers, asked)) = (caller.split(), server.split());
    let there = pass(asks, asked, (from, to), rule.clone());
    let back = pass(answers, answered, (to, from), rule);
    tokio::try_join!(there, back).map(drop)
}

async fn pass(
    mut sender: ReadHalf<'_>,
    mut receiver: WriteHalf<'_>,
    (from, to): (Host, Host),
    mut rule: watch::Receiver<Rule>,
) -> io::Result<()> {
    let mut chunk = vec![0; CHUNK_BYTES];
    loop {
        let read = sender.read(&mut chunk).await;
        cross(&mut rule, from, to).await?;
        match read? {
            0 => return receiver.shutdown().await,
            count => {
                if let Err(gone) = receiver.write_all(&chunk[..count]).await {
                    return cross(&mut rule, to, from).await.and(Err(gone));
                }
            }
        }
    }
}

/// Waits for as long as one chunk takes from one host to another: while the link is cut, and then for
/// any delay. Fails if the link resets the connection.
async fn cross(rule: &mut watch::Receiver<Rule>, from: Host, to: Host) -> io::Result<()> {
    let open = rule.wait_for(|rule| rule(from, to) != Link::Cut);
    let link = open.await.map(|rule| rule(from, to)).map_err(io::Error::other)?;
    if link == Link::Poor {
        let (luck, share): (f64, f64) = rand::rng().random();
        if luck < RESET {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        let stall = if luck < RESET + LOSS { RETRANSMIT } else { Duration::ZERO };
        tokio::time::sleep(MAX_DELAY.mul_f64(share) + stall).await;
    }
    Ok(())
}
