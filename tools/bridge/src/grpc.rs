//! Samples through gRPC, as a program in another language does, and returns what the client would have.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shoal_client::{
    BatchEdges, BatchNodes, Client, EdgeValues, Error, Lag, Subgraphs, TypedBatch, TypedSample,
};
use shoal_protocol::priority::{PRIORITY_HEADER, go_ahead};
use shoal_protocol::proto::graph_client::GraphClient;
use shoal_protocol::proto::{GroupName, NodeIds, RelationFanouts, SampleReply, SampleRequest};
use shoal_protocol::{Channel, Dialer, GRAPH_HEADER, MARK_HEADER, Priority};
use shoal_types::{Epoch, Schema, TableId};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use tonic::metadata::MetadataValue;

/// A server gets this many calls in a row, since those that reach it together share their work.
const RUN: usize = 256;
/// A second call soon after the first is earned by this many calls, and a hundred can be saved up. Without such a limit,
/// second calls would keep a cluster overloaded for good after one slow moment.
const HEDGE_PRICE: usize = 20;
const MOST_CREDIT: usize = 100 * HEDGE_PRICE;

/// A connection to each server. They take turns, and one that is slow loses its turn.
pub struct Grpc {
    /// It supplies the graph, the priority, the timeout and `min_epoch`, and makes no call itself.
    client: Client,
    servers: Vec<Channel>,
    runtime: Runtime,
    calls: AtomicUsize,
    credit: AtomicUsize,
    patience: Duration,
}

impl Grpc {
    /// Calls on behalf of `client`, and asks a further server whenever all have been silent for `patience`.
    pub fn new(client: &Client, patience: Duration) -> Result<Self, Error> {
        let (dialer, is_urgent) =
            (Dialer::from_environment()?, client.options().priority == Priority::High);
        let mut runtime = Builder::new_multi_thread();
        runtime
            .worker_threads(4)
            .on_thread_start(move || _ = is_urgent.then(go_ahead))
            .enable_all();
        let runtime = runtime.build().map_err(|error| Error::unavailable(error.to_string()))?;
        let dial = async {
            client.addresses().iter().map(|it| dialer.channel(it)).collect::<Result<_, _>>()
        };
        let servers = runtime.block_on(dial)?;
        let (calls, credit) = ((std::process::id() as usize * RUN).into(), MOST_CREDIT.into());
        Ok(Self { client: client.clone(), servers, runtime, calls, credit, patience })
    }

    /// Samples at an epoch, or else at the newest.
    pub fn sample(&self, sample: &TypedSample, at: Option<Epoch>) -> Result<TypedBatch, Error> {
        let (schema, asked) = (self.client.known_schema(), Instant::now());
        let (epoch, min_epoch) = at.map_or((None, self.client.seen().0), |it| (Some(it.0), 0));
        let request = SampleRequest { epoch, min_epoch, ..request_for(sample, &schema) };
        let reply = self.runtime.block_on(self.ask_in_turn(&request))?;
        self.client.advance_to(Epoch(reply.epoch));
        Ok(batch_of(reply, sample, &schema, asked))
    }

    async fn ask_in_turn(&self, message: &SampleRequest) -> Result<SampleReply, Error> {
        let (options, first) = (self.client.options(), self.calls.fetch_add(1, Relaxed) / RUN);
        self.credit.fetch_update(Relaxed, Relaxed, |it| Some(MOST_CREDIT.min(it + 1))).ok();
        let deadline = Instant::now() + options.timeout;
        let left = || deadline.saturating_duration_since(Instant::now());
        let ask = async |turn: usize| {
            let mut request = tonic::Request::new(message.clone());
            request.set_timeout(left());
            let headers = request.metadata_mut();
            headers.insert(PRIORITY_HEADER, MetadataValue::from_static(options.priority.name()));
            headers.insert(GRAPH_HEADER, self.client.schema().graph.0.into());
            if let Ok(mark) = self.client.mark().to_string().parse() {
                headers.insert(MARK_HEADER, mark);
            }
            let server = GraphClient::new(self.servers[turn % self.servers.len()].clone());
            (turn, server.max_decoding_message_size(usize::MAX).sample(request).await)
        };
        let (mut turns, mut calls) = (first..first + self.servers.len(), FuturesUnordered::new());
        let (mut partitions, mut message) = (Vec::new(), "no server answered".to_owned());
        while !left().is_zero() {
            calls.extend(turns.next().map(&ask));
            let mut next = timeout(self.patience.min(left()), calls.next()).await;
            let pay = |credit: usize| credit.checked_sub(HEDGE_PRICE);
            if next.is_err() && self.credit.fetch_update(Relaxed, Relaxed, pay).is_err() {
                next = timeout(left() / 8, calls.next()).await;
            }
            match next {
                Ok(Some((turn, Ok(reply)))) => {
                    self.calls.fetch_max(turn * RUN, Relaxed);
                    return Ok(reply.into_inner());
                }
                Ok(Some((_, Err(status)))) => match Error::from_status(&status) {
                    Some(Error::Unavailable { partitions: more, message: why, .. }) => {
                        partitions.extend(more);
                        message = why;
                    }
                    Some(error) => return Err(error),
                    None => {}
                },
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(Error::Unavailable { partitions, message, lack: None })
    }
}

fn request_for(sample: &TypedSample, schema: &Schema) -> SampleRequest {
    let type_of = |table| schema.type_of(table).map(|it| it.name.clone()).unwrap_or_default();
    let seeds = |&(nodes, ids): &(_, &[i64])| NodeIds {
        r#type: type_of(nodes),
        ids: ids.into(),
        names: vec![],
    };
    let fanouts = |&(relation, hops): &(TableId, &[i32])| {
        let of = schema.relation_of(relation)?;
        let (src_type, dst_type) = (type_of(of.source), type_of(of.target));
        Some(RelationFanouts {
            src_type,
            relation: of.name.clone(),
            dst_type,
            fanouts: hops.into(),
        })
    };
    let group =
        |&it| Some(GroupName { name: schema.group_of(it)?.name.clone(), r#type: type_of(it) });
    let mut request = SampleRequest {
        seeds: sample.seeds.iter().map(seeds).collect(),
        relation_fanouts: sample.fanouts.iter().filter_map(fanouts).collect(),
        seed: Some(sample.seed),
        disjoint: matches!(sample.subgraphs, Subgraphs::Disjoint),
        induced: sample.induced,
        allow_erased: sample.allow_erased,
        weight_attr: sample.weight_attr.unwrap_or_default().into(),
        features: sample.groups.iter().filter_map(group).collect(),
        no_features: sample.groups.is_empty(),
        ..SampleRequest::default()
    };
    if let Subgraphs::AsOf(times, rules) = sample.subgraphs {
        assert!(!rules.just_before, "only loaders read as of just before a time");
        (request.input_time, request.time_window) = (times.into(), rules.window);
        request.temporal_strategy = if rules.last { "last" } else { "uniform" }.into();
    }
    request
}

fn batch_of(
    reply: SampleReply,
    sample: &TypedSample,
    schema: &Schema,
    asked: Instant,
) -> TypedBatch {
    let counts = |hops: &[u32]| hops.iter().map(|&it| it as usize).collect();
    let is_disjoint = !matches!(sample.subgraphs, Subgraphs::Shared);
    let nodes = reply.nodes.iter().zip(schema.node_types.iter()).map(|(it, of)| {
        let groups =
            sample.groups.iter().filter(|&&group| of.groups.iter().any(|own| own.table == group));
        BatchNodes {
            table: of.table,
            n_id: it.n_id[..].into(),
            features: groups
                .zip(&it.features)
                .map(|(&group, it)| (group, it.rows[..].into()))
                .collect(),
            assemblies: Vec::new(),
            batch: is_disjoint.then(|| it.batch[..].into()),
            num_sampled_nodes: counts(&it.num_sampled_nodes),
        }
    });
    let edges = reply.edges.iter().zip(schema.relations.iter()).map(|(it, of)| BatchEdges {
        table: of.table,
        edge_index: [&it.src[..], &it.dst].concat()[..].into(),
        values: EdgeValues {
            time: (schema.timed.is_some() && !of.is_untimed).then(|| it.time[..].into()),
            edge_attr: (of.attr_bytes() > 0).then(|| it.edge_attr[..].into()),
            e_id: of.edge_ids.then(|| it.e_id[..].into()),
        },
        num_sampled_edges: counts(&it.num_sampled_edges),
    });
    TypedBatch {
        nodes: nodes.collect(),
        edges: edges.collect(),
        epoch: Epoch(reply.epoch),
        seed: reply.seed,
        erased: reply.erased,
        lag: Lag::reported(asked, reply.lag),
        stats: Default::default(),
    }
}
