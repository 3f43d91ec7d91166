//! Scores payments through gRPC, as a service in another language would, by the advice of `docs/scoring.md`.
//!
//! `benchmarks/scoring/run.py` makes the payments, and has the answers [checked](crate::scores). Both files are rows of int64.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use parking_lot::Mutex;
use shoal_oracle::typed::{self, Digests};
use shoal_protocol::limits::GATEWAY_HEADER;
use shoal_protocol::priority::{PRIORITY_HEADER, go_ahead};
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::proto::{
    Edges, Features, NodeIds, Nodes, Pairs, SampleReply, SampleRequest, WriteReply, WriteRequest,
};
use shoal_protocol::{Channel, Dialer, GRAPH_HEADER, MARK_HEADER};
use shoal_workload::Typed;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::metadata::MetadataMap;
use tonic::{Request, Status};

/// A call that has had no answer for twice the usual time, and at least this long, goes to a second server too.
const HEDGE_AFTER: Duration = Duration::from_millis(10);
/// At most this many such copies are under way.
const MOST_HEDGES: usize = 16;
/// A server that could not be reached is avoided for this long.
const AVOIDANCE: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const FANOUTS: [i32; 2] = [15, 10];
pub(crate) const TIME_WINDOW: i64 = 15 * shoal_workload::Timeline::REFERENCE.day;
/// A new payer's row, and a payment's attributes.
pub(crate) const ROW: &[u8] = &[1; 256];
pub(crate) const ATTRIBUTES: &[u8] = &[0; 8];

#[derive(clap::Args)]
pub struct Args {
    /// Every server, in the order of their ids.
    #[arg(long, value_name = "ADDRS", value_delimiter = ',', required = true)]
    cluster: Vec<String>,
    /// The server that gets the samples while it answers. Without one, all get them in turn.
    #[arg(long, value_name = "ID")]
    home: Option<usize>,
    /// For each payment: when it is due in Unix microseconds, its payer, its payee, its time, whether it is written,
    /// and whether its payer is new.
    #[arg(long, value_name = "FILE")]
    payments: PathBuf,
    /// For each payment: the microseconds from when it was due until it was begun, acknowledged and sampled, its epoch,
    /// its digest, a zero, and its write's epoch and position. What it has failed to get is -1.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Clone, Copy)]
pub(crate) struct Payment {
    /// This is also its random seed.
    pub due: u64,
    pub payer: i64,
    pub payee: i64,
    pub time: i64,
    pub is_written: bool,
    pub is_new: bool,
}

impl From<[i64; 6]> for Payment {
    fn from([due, payer, payee, time, written, new]: [i64; 6]) -> Self {
        Self { due: due as u64, payer, payee, time, is_written: written == 1, is_new: new == 1 }
    }
}

pub(crate) fn read_rows<const WIDTH: usize>(file: &PathBuf) -> Result<Vec<[i64; WIDTH]>> {
    let bytes = std::fs::read(file)?;
    let numbers = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes));
    Ok(numbers.as_chunks().0.to_vec())
}

struct Server {
    client: GraphClient<Channel>,
    /// How many of its calls are overdue.
    overdue: AtomicUsize,
    /// When a call last failed to reach it.
    unreached: Mutex<Option<Instant>>,
}

impl Server {
    fn is_unreachable(&self) -> bool {
        self.unreached.lock().is_some_and(|it| it.elapsed() < AVOIDANCE)
    }
}

struct Scorer {
    servers: Vec<Server>,
    headers: Mutex<MetadataMap>,
    home: Option<usize>,
    timeout: Duration,
    turn: AtomicUsize,
    /// A running estimate of the median time of a sample, in microseconds.
    usual: AtomicU64,
    gateway: AtomicUsize,
    hedges: AtomicUsize,
    seen: AtomicU64,
}

pub fn run(Args { cluster, home, payments, out }: Args) -> Result<()> {
    let results = score_all(&cluster, home, TIMEOUT, read_rows::<6>(&payments)?)?;
    Ok(std::fs::write(out, Vec::from_iter(results.into_iter().flat_map(i64::to_le_bytes)))?)
}

/// Scores each payment when it is due, and returns the rows of the results, one after another.
pub(crate) fn score_all(
    cluster: &[String],
    home: Option<usize>,
    timeout: Duration,
    payments: Vec<[i64; 6]>,
) -> Result<Vec<i64>> {
    go_ahead();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (dialer, mut servers) = (Dialer::from_environment()?, Vec::new());
        for address in cluster {
            let client = GraphClient::new(dialer.channel(address)?);
            servers.push(Server { client, overdue: 0.into(), unreached: None.into() });
        }
        let (headers, turn, usual, gateway, hedges, seen) = Default::default();
        let scorer: &'static Scorer = Box::leak(
            Scorer { servers, headers, home, timeout, turn, usual, gateway, hedges, seen }.into(),
        );
        scorer.headers.lock().insert(PRIORITY_HEADER, "high".parse()?);
        let SampleReply { graph, mark, .. } = scorer.sample(SampleRequest::default()).await?;
        scorer.headers.lock().insert(GRAPH_HEADER, graph.parse()?);
        scorer.headers.lock().insert(MARK_HEADER, mark.parse()?);

        let (began, unix) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?);
        let mut tasks = Vec::new();
        for payment in payments.into_iter().map(Payment::from) {
            let due = began + Duration::from_micros(payment.due).saturating_sub(unix);
            sleep_until(due).await;
            tasks.push(tokio::spawn(async move {
                let mut result = [-1; 8];
                (scorer.score(payment, due, &mut result).await.err(), result)
            }));
        }
        let (mut results, mut failure) = (Vec::new(), None);
        for task in tasks {
            let (error, result) = task.await?;
            failure = error.or(failure);
            results.extend(result);
        }
        failure.inspect(|it| eprintln!("the last failure: {it}"));
        anyhow::Ok(results)
    })
}

impl Scorer {
    async fn score(
        &'static self,
        payment: Payment,
        due: Instant,
        result: &mut [i64; 8],
    ) -> Result<(), Status> {
        let Payment { due: seed, payer, payee, time, is_written, .. } = payment;
        let (since, [src_type, _, dst_type]) =
            (|| due.elapsed().as_micros() as i64, Typed::RELATIONS[0]);
        let begun = since();
        if is_written {
            let WriteReply { epoch, position, .. } = self.write(payment).await?;
            result[6..].copy_from_slice(&[epoch as i64, position as i64]);
        }
        let end = |of: &str, id| Some(NodeIds { r#type: of.into(), ids: vec![id], names: vec![] });
        let request = SampleRequest {
            pairs: Some(Pairs { src: end(src_type, payer), dst: end(dst_type, payee) }),
            fanouts: FANOUTS.into(),
            seed: Some(seed),
            input_time: vec![time],
            time_window: Some(TIME_WINDOW),
            missing: "zeros".into(),
            min_epoch: self.seen.load(Relaxed),
            ..Default::default()
        };
        let acknowledged = since();
        let reply = self.sample(request).await?;
        let sampled = since();
        let usual = self.usual.load(Relaxed) as i64;
        self.usual.store((usual + (sampled - acknowledged - usual).clamp(-20, 20)) as u64, Relaxed);
        self.seen.fetch_max(reply.epoch, Relaxed);
        result[..6].copy_from_slice(&[
            begun,
            acknowledged,
            sampled,
            reply.epoch as i64,
            digest(&reply),
            0,
        ]);
        Ok(())
    }

    async fn write(&self, payment: Payment) -> Result<WriteReply, Status> {
        let Payment { due, payer, payee, time, is_new, .. } = payment;
        let [src_type, relation, dst_type] = Typed::RELATIONS[0].map(String::from);
        let row = Nodes {
            r#type: src_type.clone(),
            ids: vec![payer],
            features: vec![Features { name: "x".into(), rows: ROW.into() }],
            row_time: vec![time],
            ..Default::default()
        };
        let (src, dst, time, edge_attr) = (vec![payer], vec![payee], vec![time], ATTRIBUTES.into());
        let write = WriteRequest {
            key: format!("{due}:{payer}"),
            nodes: Vec::from_iter(is_new.then_some(row)),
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
        let send =
            |mut server: GraphClient<Channel>, request| async move { server.write(request).await };
        let reply = self.call(self.gateway.load(Relaxed), write, send).await?;
        let next =
            reply.metadata().get(GATEWAY_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        self.gateway.store(next.unwrap_or(0) % self.servers.len(), Relaxed);
        self.seen.fetch_max(reply.get_ref().epoch, Relaxed);
        Ok(reply.into_inner())
    }

    async fn sample(&'static self, request: SampleRequest) -> Result<SampleReply, Status> {
        let ask = |at: usize| {
            let send = |mut server: GraphClient<Channel>, request| async move {
                server.sample(request).await.map(tonic::Response::into_inner)
            };
            self.call(at, request.clone(), send)
        };
        let at = self.next_server();
        let mut first = Box::pin(ask(at));
        tokio::select! {
            biased;
            reply = &mut first => return reply,
            () = sleep(HEDGE_AFTER.max(2 * Duration::from_micros(self.usual.load(Relaxed)))) => {}
        }
        // The server is avoided until it has answered.
        let overdue = &self.servers[at].overdue;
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

    /// Makes a call at a server, and at others for as long as it reaches none. An answer is final, even a refusal:
    /// to send that call on would add to an overload.
    async fn call<Q: Clone, R, F: Future<Output = Result<R, Status>>>(
        &self,
        mut at: usize,
        message: Q,
        send: impl Fn(GraphClient<Channel>, Request<Q>) -> F,
    ) -> Result<R, Status> {
        let (deadline, mut tries) = (Instant::now() + self.timeout, 0);
        loop {
            let headers = self.headers.lock().clone();
            let mut request = Request::from_parts(headers, Default::default(), message.clone());
            request.set_timeout(deadline.saturating_duration_since(Instant::now()));
            let outcome = send(self.servers[at].client.clone(), request).await;
            tries += 1;
            // Every error of a server's own has a `Failure` in its details.
            let is_unreached = outcome.as_ref().is_err_and(|it| it.details().is_empty());
            if !is_unreached || Instant::now() >= deadline || tries == self.servers.len() {
                return outcome;
            }
            *self.servers[at].unreached.lock() = Some(Instant::now());
            at = self.next_server();
        }
    }

    fn next_server(&self) -> usize {
        let (count, turn) = (self.servers.len(), self.turn.fetch_add(1, Relaxed));
        let all = (0..count).map(|step| (self.home.unwrap_or(turn) + step) % count);
        let mut reachable = all.filter(|&at| !self.servers[at].is_unreachable());
        let prompt = reachable.clone().find(|&at| self.servers[at].overdue.load(Relaxed) == 0);
        prompt.or_else(|| reachable.next()).unwrap_or(turn % count)
    }
}

fn digest(reply: &SampleReply) -> i64 {
    let counts = |hops: &[u32]| Vec::from_iter(hops.iter().map(|&it| it as usize));
    let mut digests = Digests::default();
    for it in &reply.nodes {
        let (n_id, num_sampled_nodes) = (&it.n_id, &counts(&it.num_sampled_nodes));
        digests.add_nodes(&it.r#type, typed::Nodes { n_id, batch: &it.batch, num_sampled_nodes });
        it.features.iter().for_each(|x| digests.add_rows([&it.r#type, &x.name], n_id, &x.rows));
    }
    for it in &reply.edges {
        let edges = typed::Edges {
            edge_index: &[&it.src[..], &it.dst].concat(),
            num_sampled_edges: &counts(&it.num_sampled_edges),
            time: &it.time,
            attr: &it.edge_attr,
            e_id: &it.e_id,
        };
        digests.add_edges([&it.src_type, &it.relation, &it.dst_type], edges);
    }
    digests.whole as i64
}
