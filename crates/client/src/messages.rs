//! Answers gRPC's `Sample` and `Features`, which name what the client's own calls number.

use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use shoal_protocol::Error;
use shoal_protocol::Error::InvalidArgument;
use shoal_protocol::proto::{
    FeatureRows, FeaturesReply, FeaturesRequest, GroupName, NodeIds, SampleReply, SampleRequest,
    SampledEdges, SampledNodes,
};
use shoal_types::{Epoch, Group, NodeType, Schema, TableId, Time};

use crate::options::Deadline;
use crate::source::GroupRows;
use crate::{At, Buffer, Call, Client, Lag, Names, Source, Subgraphs, TimeRules, TypedSample};

/// What both calls make of their arguments.
struct Asked {
    source: Source,
    seeds: Vec<(TableId, Vec<i64>)>,
    groups: Vec<TableId>,
    times: Option<Vec<Time>>,
}

impl Client {
    /// Samples what a gRPC caller asks for.
    pub fn answer_sample(
        &self,
        request: &SampleRequest,
        call: &Call,
    ) -> Result<SampleReply, Error> {
        let (schema, rules) = (&self.cluster.schema, time_rules(request)?);
        let fanouts = fanouts(request, schema).map_err(InvalidArgument)?;
        let seed = request.seed.unwrap_or_else(|| fastrand::u64(..));
        self.answer(request, call, |Asked { source, seeds, groups, times }, call| {
            let subgraphs = match &times {
                Some(times) => Subgraphs::AsOf(times, rules),
                None if request.disjoint => Subgraphs::Disjoint,
                None => Subgraphs::Shared,
            };
            let (seeds, induced) =
                (seeds.iter().map(|it| (it.0, &it.1[..])).collect(), request.induced);
            let weight_attr = Some(&*request.weight_attr).filter(|it| !it.is_empty());
            let (fanouts, allow_erased) = (fanouts.clone(), request.allow_erased);
            let sample = TypedSample {
                seeds,
                fanouts,
                seed,
                groups,
                subgraphs,
                induced,
                allow_erased,
                weight_attr,
            };
            let batch = source.sample_typed(&sample, call)?;
            let list =
                |column: Option<Buffer<i64>>| column.map(|it| it.to_vec()).unwrap_or_default();
            let counts = |hops: Vec<usize>| hops.into_iter().map(|it| it as u32).collect();
            let nodes = batch.nodes.into_iter().zip(schema.node_types.iter()).map(|(it, of)| {
                SampledNodes {
                    r#type: of.name.clone(),
                    n_id: it.n_id.to_vec(),
                    features: source.client().named_rows(it.features),
                    batch: list(it.batch),
                    num_sampled_nodes: counts(it.num_sampled_nodes),
                }
            });
            let edges = batch.edges.into_iter().zip(schema.relations.iter()).map(|(it, of)| {
                let ((src, dst), names) =
                    (it.edge_index.split_at(it.edge_index.len() / 2), schema.triple(of));
                SampledEdges {
                    src_type: names.0.into(),
                    relation: names.1.into(),
                    dst_type: names.2.into(),
                    src: src.to_vec(),
                    dst: dst.to_vec(),
                    time: list(it.values.time),
                    edge_attr: it.values.edge_attr.map(Bytes::from_owner).unwrap_or_default(),
                    e_id: list(it.values.e_id),
                    num_sampled_edges: counts(it.num_sampled_edges),
                }
            });
            let (nodes, edges, epoch) = (nodes.collect(), edges.collect(), batch.epoch.0);
            let (lag, graph, mark) = self.provenance(request, batch.lag)?;
            Ok(SampleReply { nodes, edges, seed, epoch, lag, graph, mark, erased: batch.erased })
        })
    }

    /// Fetches the rows that a gRPC caller asks for.
    pub fn answer_features(
        &self,
        request: &FeaturesRequest,
        call: &Call,
    ) -> Result<FeaturesReply, Error> {
        let FeaturesRequest { nodes, features, input_time, dtype, min_epoch, max_lag, epoch, pin } =
            request.clone();
        let nodes = nodes.unwrap_or_default();
        let names = if features.is_empty() { vec![Group::DEFAULT.into()] } else { features };
        let features = names
            .into_iter()
            .map(|name| GroupName { name, r#type: nodes.r#type.clone() })
            .collect();
        let seeds = vec![nodes];
        let request = &SampleRequest {
            seeds,
            features,
            input_time,
            dtype,
            min_epoch,
            max_lag,
            epoch,
            pin,
            ..Default::default()
        };
        self.answer(request, call, |Asked { source, seeds, groups, times }, call| {
            let (rows, epoch, lag) =
                source.groups((seeds[0].0, &seeds[0].1), groups, times.as_deref(), call)?;
            let (lag, graph, mark) = self.provenance(request, lag)?;
            Ok(FeaturesReply {
                features: source.client().named_rows(rows),
                epoch: epoch.0,
                lag,
                graph,
                mark,
            })
        })
    }

    /// Looks up what a request names, and has `read` answer it. Another client may have added a group, or replaced
    /// one, so a refusal is checked against the newest schema.
    fn answer<T>(
        &self,
        request: &SampleRequest,
        call: &Call,
        read: impl Fn(Asked, &Call) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let deadline = self.deadline(call);
        let source = self.source_for(request, deadline)?;
        let seeds = request.seeds.iter().map(|it| self.ids_of(it, deadline));
        let seeds = seeds.collect::<Result<Vec<_>, _>>()?;
        let times = match request.input_time[..] {
            [] => None,
            [time] => Some(vec![time; seeds.iter().map(|it| it.1.len()).sum()]),
            _ => Some(request.input_time.clone()),
        };
        let epoch = if let Source::Snapshot(it) = &source { Some(it.epoch()) } else { None };
        let choose =
            || groups(request, &self.cluster.newest_schema.load(), epoch).map_err(InvalidArgument);
        let with = |groups| {
            let (source, seeds, times) = (source.clone(), seeds.clone(), times.clone());
            read(Asked { source, seeds, groups, times }, &deadline.rest())
        };
        let chosen = choose();
        match chosen.clone().and_then(with) {
            Err(error @ InvalidArgument(_)) if error != Error::too_large() => {
                self.newest_schema(&Call { timeout: Some(deadline.left() / 2), ..*call }).ok();
                if choose() == chosen { Err(error) } else { choose().and_then(with) }
            }
            outcome => outcome,
        }
    }

    fn source_for(&self, request: &SampleRequest, deadline: Deadline) -> Result<Source, Error> {
        let least = Epoch(request.min_epoch);
        self.reach(least, &deadline.rest())?;
        let client = match request.dtype.as_str() {
            "" => self.clone(),
            name => self.with_dtype(name.parse().map_err(InvalidArgument)?),
        };
        let at = match (request.epoch, &request.pin) {
            (None, None) => return Ok(Source::Live(client)),
            (Some(epoch), None) => At::Epoch(Epoch(epoch)),
            (None, Some(name)) => At::Pin(name),
            _ => return Err(InvalidArgument("give either an epoch or a pin".into())),
        };
        match client.snapshot(at, &deadline.rest())? {
            it if it.epoch() < least => Err(InvalidArgument(format!(
                "min_epoch is {least}, and this is epoch {}",
                it.epoch()
            ))),
            snapshot => Ok(Source::Snapshot(snapshot)),
        }
    }

    fn ids_of(&self, nodes: &NodeIds, deadline: Deadline) -> Result<(TableId, Vec<i64>), Error> {
        let of = self.cluster.schema.type_named(&nodes.r#type).map_err(InvalidArgument)?;
        if nodes.names.is_empty() {
            return Ok((of.table, nodes.ids.clone()));
        } else if of.names.is_none() {
            return Err(InvalidArgument(format!(
                "{} has integer ids: give `ids`",
                of.description()
            )));
        } else if !nodes.ids.is_empty() {
            return Err(InvalidArgument("give either `ids` or `names` in each list".into()));
        }
        let names = Vec::from_iter(nodes.names.iter().map(String::as_str));
        let table = self.table_of_names(of.table, deadline)?;
        let mut ids = table.ids(&names, &deadline.rest())?;
        // Callers take an unknown node as final, and this client hears of no write but by reading.
        if ids.contains(&None) {
            table.catch_up(&Call { timeout: Some(deadline.left() / 4), ..deadline.rest() }).ok();
            ids = table.ids(&names, &deadline.rest())?;
        }
        let unknown = names.iter().zip(&ids).filter(|it| it.1.is_none());
        match Vec::from_iter(unknown.map(|it| shoal_types::names::candidate(it.0, 0))) {
            unknown if unknown.is_empty() => Ok((of.table, ids.into_iter().flatten().collect())),
            unknown => Err(Error::unknown(unknown).of_type(&self.cluster.schema, of.table)),
        }
    }

    fn table_of_names(&self, nodes: TableId, deadline: Deadline) -> Result<&Names, Error> {
        if let Some(names) = self.names.get() {
            return Ok(names);
        }
        // The table keeps a client, which must not keep the table.
        let mut client = self.table(nodes)?.with_memory(usize::MAX);
        client.names = Default::default();
        let names = client.connect_to_names(&deadline.rest())?;
        Ok(self.names.get_or_init(|| names))
    }

    fn named_rows(&self, groups: GroupRows) -> Vec<FeatureRows> {
        let schema = self.cluster.newest_schema.load();
        let named = |(table, rows)| {
            let group = schema.group_of(table).expect("a schema keeps its dropped groups");
            let (name, dtype) = (group.name.clone(), self.focus.read_as(group.dtype).to_string());
            FeatureRows { name, rows: Bytes::from_owner(rows), dim: group.columns.dim(), dtype }
        };
        groups.into_iter().map(named).collect()
    }

    /// A reply's `lag`, `graph` and `mark`.
    fn provenance(
        &self,
        request: &SampleRequest,
        lag: Lag,
    ) -> Result<(f64, String, String), Error> {
        let lag = Some(lag.now())
            .filter(|&it| it < Duration::MAX)
            .map_or(f64::INFINITY, |it| it.as_secs_f64());
        let is_live = request.epoch.is_none() && request.pin.is_none();
        match request.max_lag {
            Some(most) if most.is_nan() || most < 0.0 => {
                Err(InvalidArgument(format!("max_lag is {most}: give 0 or more seconds")))
            }
            Some(most) if is_live && lag > most => Err(Error::unavailable(format!(
                "the newest epoch that can be read may lag the writes by {lag:.3} s, which is over \
                 max_lag: run `shoal status` to see why"
            ))),
            _ => Ok((lag, self.cluster.schema.graph.0.to_string(), self.mark().to_string())),
        }
    }
}

fn time_rules(request: &SampleRequest) -> Result<TimeRules, Error> {
    let (window, last) = (request.time_window, request.temporal_strategy == "last");
    let problem = if !["", "uniform", "last"].contains(&request.temporal_strategy.as_str()) {
        "temporal_strategy must be uniform or last"
    } else if request.input_time.is_empty() && (last || window.is_some()) {
        "time_window and temporal_strategy count back from each seed's time: also give input_time"
    } else {
        return Ok(TimeRules { window, last, just_before: false });
    };
    Err(InvalidArgument(problem.into()))
}

fn fanouts<'a>(
    request: &'a SampleRequest,
    schema: &Schema,
) -> Result<Vec<(TableId, &'a [i32])>, String> {
    if request.relation_fanouts.is_empty() {
        return Ok(schema.relations.iter().map(|it| (it.table, &request.fanouts[..])).collect());
    }
    let mut all = Vec::new();
    for it in &request.relation_fanouts {
        let relation = schema.relation_named((&it.src_type, &it.relation, &it.dst_type))?;
        all.push((relation.table, &it.fanouts[..]));
    }
    match request.fanouts.is_empty() && all.iter().map(|it| it.0).all_unique() {
        true => Ok(all),
        false => Err("give either fanouts or relation_fanouts, and no relation twice".into()),
    }
}

/// The groups that a request names, in an epoch or else in the live graph.
fn groups(
    request: &SampleRequest,
    schema: &Schema,
    epoch: Option<Epoch>,
) -> Result<Vec<TableId>, String> {
    let find = |of: &NodeType, name: &str| {
        epoch.map_or_else(|| of.group_named(name), |it| of.group_at(name, it)).map(|it| it.table)
    };
    let (types, mut all) = (schema.node_types.iter(), Vec::new());
    match (request.no_features, request.features.is_empty()) {
        (true, false) => return Err("give either features or no_features".into()),
        (false, true) => {
            let with_x = types.filter(|of| of.groups.iter().any(|it| it.name == Group::DEFAULT));
            return with_x.map(|of| find(of, Group::DEFAULT)).collect();
        }
        _ => {}
    }
    for GroupName { name, r#type } in &request.features {
        if !r#type.is_empty() || !schema.is_typed() {
            all.push(find(schema.type_named(r#type)?, name)?);
        } else if types.clone().any(|of| find(of, name).is_ok()) {
            all.extend(types.clone().filter_map(|of| find(of, name).ok()));
        } else {
            return Err(format!("no type of node has features named {name:?}"));
        }
    }
    Ok(all.into_iter().unique().collect())
}
