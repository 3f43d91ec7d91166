//! Answers `Sample` and `Features`.

use std::time::{Duration, Instant};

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
use crate::read::Wanted;
use crate::{At, Buffer, Call, Client, Lag, Source, Subgraphs, TimeRules, TypedSample};

type Seeds = Vec<(TableId, Vec<i64>)>;

/// The reply to either call.
trait Reply {
    fn lag(&mut self) -> &mut f64;
}

impl Reply for SampleReply {
    fn lag(&mut self) -> &mut f64 {
        &mut self.lag
    }
}

impl Reply for FeaturesReply {
    fn lag(&mut self) -> &mut f64 {
        &mut self.lag
    }
}

/// What both calls make of their arguments.
struct Asked<'a> {
    source: &'a Source,
    seeds: &'a Seeds,
    groups: Vec<TableId>,
    times: Option<&'a [Time]>,
    zeros_for_missing: bool,
}

impl Client {
    /// Samples what a gRPC caller asks for.
    pub fn answer_sample(
        &self,
        request: &SampleRequest,
        call: &Call,
    ) -> Result<SampleReply, Error> {
        let (rules, deadline) = (time_rules(request)?, self.deadline(call));
        let schema = self.schema_that(|it| request.has_types_of(it), deadline)?;
        let fanouts = fanouts(request, &schema).map_err(InvalidArgument)?;
        let call = &deadline.rest();
        let seed = request.seed.unwrap_or_else(|| fastrand::u64(..));
        self.answer(
            request,
            call,
            |Asked { source, seeds, groups, times, zeros_for_missing }, call| {
                let subgraphs = match times {
                    Some(times) => Subgraphs::AsOf(times, rules),
                    None if request.disjoint => Subgraphs::Disjoint,
                    None => Subgraphs::Shared,
                };
                let pairs = request.pairs.as_ref().map(|_| Ends::of(seeds, subgraphs));
                let sampled = pairs.as_ref().map_or(seeds, |it| &it.seeds);
                let sample = TypedSample {
                    seeds: sampled.iter().map(|it| (it.0, &it.1[..])).collect(),
                    fanouts: fanouts.clone(),
                    seed,
                    groups,
                    subgraphs,
                    induced: request.induced,
                    weight_attr: Some(&*request.weight_attr).filter(|it| !it.is_empty()),
                    allow_erased: request.allow_erased,
                    zeros_for_missing,
                };
                let batch = match pairs {
                    Some(_) => source.sample_pairs(sample, call),
                    None => source.sample_typed(&sample, call),
                }?;
                let schema = self.known_schema();
                let types = sampled.iter().flat_map(|it| std::iter::repeat_n(it.0, it.1.len()));
                let missing =
                    types.zip(batch.missing.iter().copied().chain(std::iter::repeat(false)));
                let list =
                    |column: Option<Buffer<i64>>| column.map(|it| it.to_vec()).unwrap_or_default();
                let counts = |hops: Vec<usize>| hops.into_iter().map(|it| it as u32).collect();
                let nodes =
                    batch.nodes.into_iter().zip(schema.node_types.iter()).map(|(it, of)| {
                        let mut subgraphs = list(it.batch);
                        if let Some(pairs) = &pairs {
                            subgraphs.iter_mut().for_each(|it| *it %= pairs.places[0].len() as i64);
                        }
                        SampledNodes {
                            r#type: of.name.clone(),
                            n_id: it.n_id.to_vec(),
                            features: source.client().named_rows(it.features),
                            batch: subgraphs,
                            num_sampled_nodes: counts(it.num_sampled_nodes),
                            missing: missing
                                .clone()
                                .filter(|it| it.0 == of.table)
                                .map(|it| it.1)
                                .collect(),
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
                let (nodes, edges, epoch, erased) =
                    (nodes.collect(), edges.collect(), batch.epoch.0, batch.erased);
                let (lag, graph, mark) = self.provenance(request, batch.lag)?;
                let [pair_src, pair_dst] =
                    pairs.as_ref().map(|it| it.places.clone()).unwrap_or_default();
                let missing = match &pairs {
                    Some(pairs) => pairs.spread(&batch.missing),
                    None => batch.missing,
                };
                let reply = SampleReply {
                    nodes,
                    edges,
                    seed,
                    epoch,
                    lag,
                    graph,
                    mark,
                    pair_src,
                    pair_dst,
                    erased,
                };
                Ok((reply, missing))
            },
        )
    }

    /// Fetches the rows that a gRPC caller asks for.
    pub fn answer_features(
        &self,
        request: &FeaturesRequest,
        call: &Call,
    ) -> Result<FeaturesReply, Error> {
        let FeaturesRequest {
            nodes,
            features,
            input_time,
            dtype,
            min_epoch,
            max_lag,
            epoch,
            pin,
            missing,
        } = request.clone();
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
            missing,
            ..Default::default()
        };
        self.answer(
            request,
            call,
            |Asked { source, seeds, groups, times, zeros_for_missing }, call| {
                let (nodes, ids) = (seeds[0].0, &seeds[0].1[..]);
                let found =
                    source.groups((nodes, ids), groups, (times, zeros_for_missing), call)?;
                let (lag, graph, mark) = self.provenance(request, found.lag)?;
                let (features, mut missing) =
                    (source.client().named_rows(found.rows), found.missing.clone());
                missing.resize(ids.len(), false);
                Ok((
                    FeaturesReply { features, epoch: found.epoch.0, lag, graph, mark, missing },
                    found.missing,
                ))
            },
        )
    }

    /// Has `read` answer a request. That a node is unknown is an answer too, and is held to `max_lag`.
    fn answer<T: Reply>(
        &self,
        request: &SampleRequest,
        call: &Call,
        read: impl Fn(Asked, &Call) -> Result<(T, Vec<bool>), Error>,
    ) -> Result<T, Error> {
        let deadline = self.deadline(call);
        let outcome = self.look_up_and_read(request, deadline, read);
        if matches!(outcome, Err(Error::UnknownNode { .. })) && request.max_lag.is_some() {
            let readable = self.reader_until(deadline).probe(Wanted::Newest(self.seen()))?;
            self.provenance(request, readable.lag)?;
        }
        outcome
    }

    /// Looks up what a request names, and has `read` answer it and say which seeds are missing.
    fn look_up_and_read<T: Reply>(
        &self,
        request: &SampleRequest,
        deadline: Deadline,
        read: impl Fn(Asked, &Call) -> Result<(T, Vec<bool>), Error>,
    ) -> Result<T, Error> {
        let lists = lists(request).map_err(InvalidArgument)?;
        let zeros_for_missing = match request.missing.as_str() {
            "" | "raise" => false,
            "zeros" => true,
            other => {
                return Err(InvalidArgument(format!("missing is {other:?}: give raise or zeros")));
            }
        };
        self.schema_that(|it| request.has_types_of(it), deadline)?;
        let source = &self.source_for(request, deadline)?;
        source.check_unit("input_time", &request.input_time, &deadline.rest())?;
        let (mut seeds, mut guesses) = self.seeds_of(&lists, zeros_for_missing, deadline)?;
        let times = match request.input_time[..] {
            [] => None,
            [time] => Some(vec![time; seeds.iter().map(|it| it.1.len()).sum()]),
            _ => Some(request.input_time.repeat(1 + usize::from(request.pairs.is_some()))),
        };
        let epoch = if let Source::Snapshot(it) = &source { Some(it.epoch()) } else { None };
        let choose =
            || groups(request, &self.cluster.newest_schema.load(), epoch).map_err(InvalidArgument);
        // Another client may have added a group, or replaced one. So a refusal is checked against the newest schema,
        // and so is an answer that brings a newer one.
        loop {
            let (chosen, times) = (choose(), times.as_deref());
            let asked = |groups| Asked { source, seeds: &seeds, groups, times, zeros_for_missing };
            let outcome = chosen.clone().and_then(|it| read(asked(it), &deadline.rest()));
            if matches!(&outcome, Err(error @ InvalidArgument(_)) if *error != Error::too_large()) {
                match self.schema_that(|_| choose() != chosen, deadline.share(2)) {
                    Err(unknown) if chosen.is_err() => return Err(unknown),
                    _ => {}
                }
            }
            if choose() != chosen {
                continue;
            }
            let (mut answer, missing) =
                outcome.map_err(|it| self.with_strings(it, &lists, deadline))?;
            let (answered, has_node) =
                (Instant::now(), |at: &mut usize| missing.get(*at) != Some(&true));
            let doubtful = Vec::from_iter(guesses.extract_if(.., has_node));
            if doubtful.is_empty() {
                return Ok(answer);
            }
            // The answer grows older meanwhile. If it is then too old, or was of other nodes, the seeds are read again.
            if self.confirm_seeds(&lists, (&mut seeds, &doubtful), deadline)? {
                *answer.lag() += answered.elapsed().as_secs_f64();
                if epoch.is_some() || request.max_lag.is_none_or(|most| *answer.lag() <= most) {
                    return Ok(answer);
                }
            }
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

    fn named_rows(&self, groups: Vec<(TableId, Buffer<u8>)>) -> Vec<FeatureRows> {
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

/// The seeds of some pairs, as Python's `_pairs.py` makes them.
struct Ends {
    /// The sources and the destinations. Repeats are left out, unless each has its own subgraph.
    seeds: Seeds,
    /// The place of each source and of each destination among the seeds of its type.
    places: [Vec<i64>; 2],
    /// The place of each among all the seeds.
    among_all: Vec<usize>,
}

impl Ends {
    fn of(given: &Seeds, subgraphs: Subgraphs) -> Self {
        let (mut seeds, mut places, mut among_all) =
            (Seeds::new(), <[Vec<_>; 2]>::default(), Vec::new());
        let (mut known, mut before) = (foldhash::HashMap::default(), 0);
        for ((table, ids), places) in given.iter().zip(&mut places) {
            if seeds.last().is_none_or(|it| it.0 != *table) {
                before = seeds.last().map_or(0, |it| it.1.len());
                seeds.push((*table, Vec::new()));
                known.clear();
            }
            let own = &mut seeds.last_mut().expect("it has just got one").1;
            for &id in ids {
                let place = match subgraphs {
                    Subgraphs::Shared => *known.entry(id).or_insert(own.len()),
                    _ => own.len(),
                };
                own.extend((place == own.len()).then_some(id));
                places.push(place as i64);
                among_all.push(before + place);
            }
        }
        Self { seeds, places, among_all }
    }

    /// Whether each end is missing, given which seeds are.
    fn spread(&self, missing: &[bool]) -> Vec<bool> {
        self.among_all.iter().map(|&at| missing.get(at) == Some(&true)).collect()
    }
}

/// The lists of nodes that a request starts from.
fn lists(request: &SampleRequest) -> Result<Vec<&NodeIds>, String> {
    let Some(pairs) = &request.pairs else { return Ok(request.seeds.iter().collect()) };
    let count = |it: &NodeIds| it.ids.len() + it.names.len();
    match pairs.src.as_ref().zip(pairs.dst.as_ref()) {
        _ if request.allow_erased => Err("allow_erased is for seeds, and not for pairs".into()),
        _ if !request.seeds.is_empty() => Err("give either seeds or pairs".into()),
        Some((src, dst)) if count(src) == count(dst) => Ok(vec![src, dst]),
        _ => Err("pairs needs as many nodes in src as in dst".into()),
    }
}

fn time_rules(request: &SampleRequest) -> Result<TimeRules, Error> {
    let (window, last) = (request.time_window, request.temporal_strategy == "last");
    let problem = if !["", "uniform", "last"].contains(&request.temporal_strategy.as_str()) {
        "temporal_strategy must be uniform or last"
    } else if request.input_time.is_empty() && (last || window.is_some()) {
        "time_window and temporal_strategy count back from each seed's time: also give input_time"
    } else {
        return Ok(TimeRules { window, last, just_before: request.pairs.is_some() });
    };
    Err(InvalidArgument(problem.into()))
}

fn fanouts<'a>(
    request: &'a SampleRequest,
    schema: &Schema,
) -> Result<Vec<(TableId, &'a [i32])>, String> {
    if request.relation_fanouts.is_empty() {
        return Ok(schema
            .imported_relations()
            .map(|it| (it.table, &request.fanouts[..]))
            .collect());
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
    let count = schema.counts_at(epoch.unwrap_or(Epoch(u64::MAX)))[0];
    let (types, mut all) = (schema.node_types[..count].iter(), Vec::new());
    match (request.no_features, request.features.is_empty()) {
        (true, false) => return Err("give either features or no_features".into()),
        (false, true) => {
            let x = |of| find(of, Group::DEFAULT);
            all.extend(types.clone().filter_map(|of| x(of).ok()));
            // It is an error if the last one has been dropped.
            let was_dropped = |it: &Group| {
                it.name == Group::DEFAULT && it.dropped.is_some_and(|at| at <= epoch.unwrap_or(at))
            };
            if all.is_empty() {
                return types.filter(|of| of.groups.iter().any(was_dropped)).map(x).collect();
            }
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
