//! Scores payments through gRPC, as a service in another language would, by the advice of `docs/scoring.md`.
//!
//! `benchmarks/scoring/run.py` makes the payments, and checks the answers. Both files are rows of int64.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use parking_lot::Mutex;
use shoal_protocol::limits::GATEWAY_HEADER;
use shoal_protocol::priority::{PRIORITY_HEADER, go_ahead};
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::proto::{
    Edges, Features, NodeIds, Nodes, Pairs, SampleReply, SampleRequest, WriteRequest,
};
use shoal_protocol::{Channel, Dialer, GRAPH_HEADER, MARK_HEADER};
use shoal_workload::Typed;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::metadata::MetadataMap;
use tonic::{Request, Status};
use xxhash_rust::xxh3::Xxh3;

/// A call that has had no answer for this long goes to a second server too.
const HEDGE_AFTER: Duration = Duration::from_millis(10);
/// At most this many such copies are under way.
const MOST_HEDGES: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(5);
const TIME_WINDOW: i64 = 15 * shoal_workload::Timeline::REFERENCE.day;
const ROW_BYTES: usize = 256;

#[derive(clap::Args)]
pub struct Args {
    /// Every server, in the order of their ids.
    #[arg(long, value_name = "ADDRS", value_delimiter = ',', required = true)]
    cluster: Vec<String>,
    /// For each payment: when it is due in Unix microseconds, its payer, its payee, its time, whether it is written,
    /// and whether its payer is new.
    #[arg(long, value_name = "FILE")]
    payments: PathBuf,
    /// For each payment: the microseconds from when it was due until it was begun, acknowledged and sampled, its epoch,
    /// its digest, and a zero.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

struct Scorer {
    /// Each server, and how many of its calls are overdue.
    servers: Vec<(GraphClient<Channel>, AtomicUsize)>,
    headers: Mutex<MetadataMap>,
    turn: AtomicUsize,
    gateway: AtomicUsize,
    hedges: AtomicUsize,
    seen: AtomicU64,
}

pub fn run(Args { cluster, payments, out }: Args) -> Result<()> {
    let bytes = std::fs::read(payments)?;
    let numbers = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes));
    go_ahead();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let results = runtime.block_on(async {
        let (dialer, mut servers) = (Dialer::from_environment()?, Vec::new());
        for address in &cluster {
            servers.push((GraphClient::new(dialer.channel(address)?), AtomicUsize::new(0)));
        }
        let (headers, turn, gateway, hedges, seen) = Default::default();
        let scorer: &'static Scorer =
            Box::leak(Scorer { servers, headers, turn, gateway, hedges, seen }.into());
        scorer.headers.lock().insert(PRIORITY_HEADER, "high".parse()?);
        let SampleReply { graph, mark, .. } = scorer.sample(SampleRequest::default()).await?;
        scorer.headers.lock().insert(GRAPH_HEADER, graph.parse()?);
        scorer.headers.lock().insert(MARK_HEADER, mark.parse()?);

        let (began, unix) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        let mut tasks = Vec::new();
        for &payment in numbers.as_chunks::<6>().0 {
            let due = began + Duration::from_micros(payment[0] as u64).saturating_sub(unix);
            sleep_until(due).await;
            tasks.push(tokio::spawn(scorer.score(payment, due)));
        }
        let (mut results, mut failure) = (Vec::new(), None);
        for task in tasks {
            results.extend(task.await?.map_err(|it| failure = Some(it)).unwrap_or([-1; 6]));
        }
        failure.inspect(|it| eprintln!("the last failure: {it}"));
        anyhow::Ok(results)
    })?;
    Ok(std::fs::write(out, Vec::from_iter(results.into_iter().flat_map(i64::to_le_bytes)))?)
}

impl Scorer {
    async fn score(&'static self, payment: [i64; 6], due: Instant) -> Result<[i64; 6], Status> {
        let [number, payer, payee, time, is_written, _] = payment;
        let (since, [src_type, _, dst_type]) =
            (|| due.elapsed().as_micros() as i64, Typed::RELATIONS[0]);
        let begun = since();
        if is_written == 1 {
            self.write(payment).await?;
        }
        let end = |of: &str, id| Some(NodeIds { r#type: of.into(), ids: vec![id], names: vec![] });
        let request = SampleRequest {
            pairs: Some(Pairs { src: end(src_type, payer), dst: end(dst_type, payee) }),
            fanouts: vec![15, 10],
            seed: Some(number as u64),
            input_time: vec![time],
            time_window: Some(TIME_WINDOW),
            missing: "zeros".into(),
            min_epoch: self.seen.load(Relaxed),
            ..Default::default()
        };
        let acknowledged = since();
        let reply = self.sample(request).await?;
        let sampled = since();
        self.seen.fetch_max(reply.epoch, Relaxed);
        Ok([begun, acknowledged, sampled, reply.epoch as i64, digest(&reply), 0])
    }

    async fn write(&self, [number, payer, payee, time, _, is_new]: [i64; 6]) -> Result<(), Status> {
        let [src_type, relation, dst_type] = Typed::RELATIONS[0].map(String::from);
        let row = Nodes {
            r#type: src_type.clone(),
            ids: vec![payer],
            features: vec![Features { name: "x".into(), rows: vec![1; ROW_BYTES].into() }],
            row_time: vec![time],
            ..Default::default()
        };
        let (src, dst, time, edge_attr) = (vec![payer], vec![payee], vec![time], vec![0; 8].into());
        let write = WriteRequest {
            key: format!("{number}:{payer}"),
            nodes: Vec::from_iter((is_new == 1).then_some(row)),
            edges: vec![Edges {
                src_type,
                relation,
                dst_type,
                src,
                dst,
                time,
                edge_attr,
                ..Default::default()
            }],
            ..Default::default()
        };
        let reply =
            self.servers[self.gateway.load(Relaxed)].0.clone().write(self.request(write)).await?;
        let next =
            reply.metadata().get(GATEWAY_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        self.gateway.store(next.unwrap_or(0) % self.servers.len(), Relaxed);
        self.seen.fetch_max(reply.get_ref().epoch, Relaxed);
        Ok(())
    }

    async fn sample(&'static self, request: SampleRequest) -> Result<SampleReply, Status> {
        let ask = |at: usize| {
            let (mut server, request) = (self.servers[at].0.clone(), self.request(request.clone()));
            async move { server.sample(request).await.map(tonic::Response::into_inner) }
        };
        let at = self.next_server();
        let mut first = Box::pin(ask(at));
        tokio::select! {
            biased;
            reply = &mut first => return reply,
            () = sleep(HEDGE_AFTER) => {}
        }
        // The server is avoided until it has answered.
        let overdue = &self.servers[at].1;
        overdue.fetch_add(1, Relaxed);
        let mut first = tokio::spawn(async move { (first.await, overdue.fetch_sub(1, Relaxed)).0 });
        let may_hedge = self.hedges.fetch_add(1, Relaxed) < MOST_HEDGES;
        let reply = tokio::select! {
            biased;
            reply = &mut first => reply.unwrap_or_else(|it| Err(Status::internal(it.to_string()))),
            Ok(reply) = ask(self.next_server()), if may_hedge => Ok(reply),
        };
        self.hedges.fetch_sub(1, Relaxed);
        reply
    }

    fn next_server(&self) -> usize {
        let next = || self.turn.fetch_add(1, Relaxed) % self.servers.len();
        let mut all = std::iter::repeat_with(next).take(self.servers.len());
        all.find(|&at| self.servers[at].1.load(Relaxed) == 0).unwrap_or_else(next)
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let mut request =
            Request::from_parts(self.headers.lock().clone(), Default::default(), message);
        request.set_timeout(TIMEOUT);
        request
    }
}

/// As `run.py` computes it.
fn digest(reply: &SampleReply) -> i64 {
    let bytes = |column: &[i64]| Vec::from_iter(column.iter().flat_map(|it| it.to_le_bytes()));
    let mut hash = Xxh3::new();
    for nodes in &reply.nodes {
        [&nodes.n_id, &nodes.batch].into_iter().for_each(|it| hash.update(&bytes(it)));
        nodes.features.iter().for_each(|it| hash.update(&it.rows));
    }
    for edges in &reply.edges {
        [&edges.src, &edges.dst, &edges.time].into_iter().for_each(|it| hash.update(&bytes(it)));
        hash.update(&edges.edge_attr);
    }
    (hash.digest() >> 1) as i64
}
