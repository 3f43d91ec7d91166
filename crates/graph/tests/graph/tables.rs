//! A replica with many tables: one that is compacted and opened again answers as one that never was, and each
//! group has the rows that were written to it, with zeros before them.

use std::collections::BTreeMap;

use shoal_graph::*;
use tempfile::TempDir;

use crate::model::Random;

const STEP: Time = 4;
const WINDOW: Time = 60;

/// Accounts with two groups, and devices with none. `pays` has a short window, and `uses` no times.
pub fn typed_schema(drop_idle: bool) -> Schema {
    let mut schema = Schema::empty(GraphId(1), 1);
    let [account, device] = ["account", "device"].map(|name| schema.add_node_type(name));
    schema.add_group(account, "x", ColumnSet::unnamed(1), Dtype::Float32);
    schema.add_group(account, "codes", ColumnSet::unnamed(1), Dtype::Int64);
    let attributes = ColumnSet::unnamed(1);
    schema.add_relation(Relation {
        window: Some(15),
        attributes,
        ..Relation::new(account, "pays", account)
    });
    schema.add_relation(Relation::new(device, "opens", account));
    schema.add_relation(Relation { is_untimed: true, ..Relation::new(account, "uses", device) });
    let timed = Timed {
        window: Some(WINDOW),
        row_step: STEP,
        drop_idle,
        first_clock: 0,
        ..Timed::default()
    };
    Schema { timed: Some(timed), ..schema }
}

pub fn empty_replica(schema: &Schema) -> (Replica, TempDir) {
    let dir = TempDir::new().unwrap();
    let writer = SegmentWriter::with_stripes_of(512, dir.path(), schema, PartitionId(0)).unwrap();
    writer.finish().unwrap().install(dir.path()).unwrap();
    (Replica::open(dir.path()).unwrap(), dir)
}

fn nodes_of(view: &View) -> Vec<Handle> {
    let mut nodes = Vec::new();
    view.scan(0, usize::MAX, &mut nodes).unwrap();
    nodes
}

/// For each group and node, the time and the first byte of each row that was written.
pub type Written = BTreeMap<(TableId, Handle), Vec<(Time, u8)>>;

/// A part in which each type gets a node, and random tables get rows and edges, all at the time `now`.
pub fn random_part(
    schema: &Schema,
    view: &View,
    now: Time,
    random: &mut Random,
    written: &mut Written,
) -> Part {
    let (mut part, mut alive) = (Part::default(), BTreeMap::new());
    for own in schema.node_types.iter() {
        let new = Handle(view.epoch().0 - own.first_epoch().0);
        part.nodes[own.table].created.push(NodeId(new.0 as i64));
        let nodes = [nodes_of(&view.of(own.table).unwrap().unwrap()), vec![new]].concat();
        let groups = own.live_groups().map(|it| (it.table, it.row_bytes()));
        for (table, width) in groups
            .filter(|_| random.below(2) == 0)
            .collect::<Vec<_>>()
            .into_iter()
            .chain([(own.table, 0)])
        {
            let node = if width == 0 || random.below(3) == 0 {
                new
            } else {
                nodes[random.below(nodes.len())]
            };
            let (rows, value) = (&mut part.rows[table], 1 + random.below(200) as u8);
            (rows.nodes, rows.rows, rows.row_times) = (vec![node], vec![value; width], vec![now]);
            written.entry((table, node)).or_default().push((now, value));
        }
        alive.insert(own.table, nodes);
    }
    for relation in schema.relations.iter() {
        for _ in 0..random.below(if relation.is_untimed { 2 } else { 4 }) {
            let [list, neighbor] = [relation.target, relation.source]
                .map(|it| alive[&it][random.below(alive[&it].len())]);
            if relation.is_untimed && schema.drops_idle() {
                part.nodes[relation.target].active_sources.push((list, Time::MAX));
            }
            let ListsPart { entries, edges, .. } = &mut part.lists[relation.table];
            entries.push((list, neighbor));
            edges.times.extend((!relation.is_untimed).then_some(now));
            edges.attrs.extend(vec![now as u8; relation.attr_bytes()]);
        }
    }
    part
}

/// All that a view of any table gives.
pub fn contents(any: &View, schema: &Schema) -> Vec<String> {
    let of_table = |table| {
        let Some(view) = any.of(table).unwrap() else { return format!("no table {table}") };
        let (nodes, mut rows, mut created) = (nodes_of(&view), Vec::new(), Vec::new());
        let (mut neighbors, mut edges) = (Vec::new(), EdgeData::default());
        view.append_rows(&nodes, &mut rows).unwrap();
        for time in (view.horizon()..=view.clock()).step_by(3) {
            view.rows_as_of(&nodes, &vec![time; nodes.len()])
                .append(nodes.len(), &mut rows)
                .unwrap();
        }
        view.created(&nodes, &mut created).unwrap();
        for &node in &nodes {
            view.list_with(node, 0, usize::MAX, &mut neighbors, Some(&mut edges)).unwrap();
        }
        format!("{table}: {nodes:?} {rows:?} {created:?} {neighbors:?} {edges:?}")
    };
    schema.tables().map(of_table).collect()
}

fn check_rows(any: &View, schema: &Schema, written: &Written) {
    for (_, group) in schema.groups().filter(|(_, group)| group.is_in(any.epoch())) {
        let (view, mut created) = (any.of(group.table).unwrap().unwrap(), Vec::new());
        let nodes = nodes_of(&view);
        view.created(&nodes, &mut created).unwrap();
        for (node, created) in nodes.into_iter().zip(created) {
            for time in created.max(view.horizon())..=view.clock() {
                let is_first = |at| at == created;
                let rows = written.get(&(group.table, node)).into_iter().flatten();
                let mut shown =
                    rows.filter(|&&(at, _)| at <= time - time.rem_euclid(STEP) || is_first(at));
                let (expected, mut found) = (shown.next_back().map_or(0, |it| it.1), 255);
                view.rows_as_of(&[node], &[time]).for_each(1, |_, row| found = row[0]).unwrap();
                assert_eq!(found, expected, "{} of {node} at {time}", group.name);
            }
        }
    }
}

#[test]
fn many_tables_survive_compaction_and_opening_while_groups_come_and_go() {
    // The second run of each seed also saves some ranges of nodes between a seal and the opening.
    for (seed, by_range) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut schema, mut random, mut written) =
            (typed_schema(seed % 2 == 0), Random(seed), Written::new());
        let ((plain, _dir), (mut saved, dir)) = (empty_replica(&schema), empty_replica(&schema));
        let (mut now, pin) = (0, Epoch(30));
        for epoch in (2..90).map(Epoch) {
            now += 1 + random.below(4) as Time;
            let part = random_part(
                &schema,
                &plain.view(plain.applied()).unwrap(),
                now,
                &mut random,
                &mut written,
            );
            let account = schema.node_type().table;
            if let 10 | 50 = epoch.0 {
                schema.add_group(account, "risk", ColumnSet::unnamed(3), Dtype::Float16);
                schema.type_mut(account).groups.last_mut().unwrap().added = Some(epoch);
            } else if let 20 | 40 = epoch.0 {
                schema.type_mut(account).groups[epoch.0 as usize / 20].dropped = Some(epoch);
            }
            for replica in [&plain, &saved] {
                replica.learn(&schema).unwrap();
                replica.apply_at(epoch, now, [&part]).unwrap();
            }
            let (oldest, pins) = (
                Epoch(epoch.0.saturating_sub(3).max(1)),
                Vec::from_iter((epoch >= pin).then_some(pin)),
            );
            saved.retain(oldest, &pins);
            match random.below(8) {
                0 => saved.compact_fully(&mut |_| ()).unwrap(),
                1 => saved.compact(&mut |_| ()).unwrap(),
                2 => {
                    let (_, group) =
                        schema.groups().nth(random.below(schema.groups().count())).unwrap();
                    saved
                        .save_alone(
                            Some(Work::Seal { table: group.table, through: now - 9 }),
                            &mut |_| (),
                        )
                        .unwrap();
                    if by_range {
                        saved.save_alone(Some(Work::NodeRanges), &mut |_| ()).unwrap();
                    }
                    drop(saved);
                    saved = Replica::open(dir.path()).unwrap();
                    saved.scrub_memory(&mut |_| ()).unwrap();
                }
                _ => continue,
            }
            for epoch in [oldest, epoch].into_iter().chain(pins) {
                let [expected, found] =
                    [&plain, &saved].map(|it| contents(&it.view(epoch).unwrap(), &schema));
                expected
                    .iter()
                    .zip(&found)
                    .for_each(|(expected, found)| assert_eq!(found, expected, "at {epoch}"));
            }
            check_rows(&saved.view(epoch).unwrap(), &schema, &written);
            assert_eq!(saved.stats().edge_ends, plain.stats().edge_ends);
        }
        saved.compact_fully(&mut |_| ()).unwrap();
        let codes = format!(".{}", schema.node_type().groups[1].table);
        let is_of_codes = |it: &FileEntry| {
            it.name.starts_with("versions")
                && it.name.matches('.').count() == 3
                && it.name.ends_with(&codes)
        };
        assert!(!saved.checkpoint().manifest().files.iter().any(is_of_codes));
    }
}

#[test]
fn one_order_merges_every_small_relation_while_writes_go_on() {
    let (schema, mut random, mut written) = (typed_schema(false), Random(1), Written::new());
    let ((plain, _plain_dir), dir) = (empty_replica(&schema), TempDir::new().unwrap());
    let writer = SegmentWriter::create(dir.path(), &schema, PartitionId(0)).unwrap();
    writer.finish().unwrap().install(dir.path()).unwrap();
    let saved = Replica::open(dir.path()).unwrap();
    let mut write = |epochs| {
        for _ in 0..epochs {
            let (view, epoch) = (plain.view(plain.applied()).unwrap(), plain.applied().next());
            let part = random_part(&schema, &view, epoch.0 as Time, &mut random, &mut written);
            for replica in [&plain, &saved] {
                replica.apply_at(epoch, epoch.0 as Time, [&part]).unwrap();
            }
        }
    };
    let first = Work::Stripes { table: schema.relations[0].table, slot: 0 };
    for _ in 0..4 {
        write(20);
        let horizon = saved.applied();
        for work in [saved.with_other_relations(first.clone()), Work::Nodes].map(Some) {
            saved.order(Order {
                number: saved.last_order() + 1,
                horizon,
                work,
                ..Order::default()
            });
        }
        write(3);
        while saved.take_step(&mut |_| ()).unwrap() {}
        let checkpoint = saved.checkpoint();
        assert!(!checkpoint.manifest().files.iter().any(|it| it.name.starts_with("log.")));
        let copied = crate::model::copy(&checkpoint);
        for replica in [&saved, &Replica::open(copied.path()).unwrap()] {
            let at = |it: &Replica| contents(&it.view(replica.applied()).unwrap(), &schema);
            assert_eq!(at(replica), at(&plain));
        }
    }
}

#[test]
fn the_past_of_one_group_leaves_another_room_to_grow() {
    let (schema, mut random, mut written) = (typed_schema(false), Random(1), Written::new());
    let (replica, _dir) = empty_replica(&schema);
    for now in 2..40 {
        let view = replica.view(replica.applied()).unwrap();
        let part = random_part(&schema, &view, now, &mut random, &mut written);
        replica.apply_at(Epoch(now as u64), now, [&part]).unwrap();
    }
    replica.retain(replica.applied(), &[]);
    let table = schema.node_type().groups[0].table;
    for work in [None, Some(Work::SealSpan { table, through: 32 })] {
        replica.save_alone(work, &mut |_| ()).unwrap();
    }
    let memory = replica.row_memory();
    replica.limit_row_memory(2 * (memory.wanted_bytes + memory.wanted_past_bytes));
    replica.evict(replica.applied());
    assert!(memory.wanted_past_bytes > 0 && !replica.has_evicted_rows());
}
