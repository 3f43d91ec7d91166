//! Replicas that are given types and relations write the same files, whenever each hears of them and is opened again.

use shoal_graph::*;
use shoal_types::{Added, Addition, NewNodeType, NewRelation};

use crate::model::{Random, copy};
use crate::tables::{Written, contents, empty_replica, random_part, typed_schema};

const LAST: u64 = 70;

/// An epoch's clock and part, and the orders that follow it.
type Logged = (Time, Part, Vec<Order>);

fn addition(schema: &Schema, random: &mut Random, name: String) -> Addition {
    let (columns, dtype) = (ColumnSet::unnamed(random.below(3) as u32), Dtype::Float32);
    if random.below(3) == 0 {
        return Addition::NodeType(NewNodeType { name, columns, dtype, names: None });
    }
    let count = schema.node_types.len();
    let [source, target] = [random.below(count), count - 1].map(|it| &schema.node_types[it].name);
    Addition::Relation(NewRelation {
        key: (source.clone(), name, target.clone()),
        attributes: columns,
        edge_ids: false,
        window: [None, Some(9), Some(60 + count as i64)][random.below(3)],
        directed: random.below(2) == 0,
        repeats: Repeats::Keep,
        weight: None,
    })
}

fn work(schema: &Schema, now: Time, random: &mut Random) -> Option<Work> {
    let table = schema.relations[random.below(schema.relations.len())].table;
    let (_, group) = schema.groups().nth(random.below(schema.groups().count()))?;
    match random.below(8) {
        0 => Some(Work::Nodes),
        1 | 2 => Some(Work::NodeRanges),
        3 | 4 => Some(Work::Stripes { table, slot: 0 }),
        5 => Some(Work::Shelf { table, shelf: 0 }),
        6 => Some(Work::SealSpan { table: group.table, through: now - 9 }),
        _ => None,
    }
}

#[test]
fn added_tables_have_the_same_files_and_answers_on_every_replica() {
    for seed in 0..4 {
        let (first, random) = (typed_schema(seed % 2 == 0), &mut Random(seed));
        let ((plain, _dir), (leader, _own)) = (empty_replica(&first), empty_replica(&first));
        let (start, mut schema) = (copy(&leader.checkpoint()), first.clone());
        let (mut log, mut written, mut now) = (Vec::<Logged>::new(), Written::new(), 0);
        let mut manifests = vec![leader.checkpoint().manifest().clone()];
        for epoch in (2..=LAST).map(Epoch) {
            now += 1 + random.below(4) as Time;
            let part = random_part(
                &schema,
                &plain.view(plain.applied()).unwrap(),
                now,
                random,
                &mut written,
            );
            if random.below(8) == 0 {
                let addition = addition(&schema, random, format!("n{epoch}"));
                schema =
                    schema.with_addition(&addition, Added { epoch, clock: now }, now).unwrap().0;
            }
            for replica in [&plain, &leader] {
                replica.learn(&schema).unwrap();
                replica.apply_at(epoch, now, [&part]).unwrap();
            }
            let order = (random.below(2) == 0).then(|| Order {
                number: leader.last_order() + 1,
                horizon: Epoch(epoch.0.saturating_sub(6).max(1)),
                pins: Vec::from_iter([Epoch(4), Epoch(30)].into_iter().filter(|&it| it <= epoch)),
                work: work(&schema, now, random),
                saves_former: true,
            });
            order.iter().for_each(|it| leader.order(it.clone()));
            while leader.take_step(&mut |_| ()).unwrap() {
                manifests.push(leader.checkpoint().manifest().clone());
            }
            log.push((now, part, order.into_iter().collect()));
        }
        assert!(schema.grown() > Epoch(30) && schema.at(Epoch::IMPORT) == first);

        // This one hears of everything at the start, and is late with its steps.
        let mut follower = Replica::open(start.path()).unwrap();
        while follower.applied().0 < LAST
            || follower.last_order() < leader.last_order()
            || follower.next_step().is_some()
        {
            follower.learn(&schema).unwrap();
            let applied = follower.applied();
            let orders = applied.0.checked_sub(2).and_then(|it| log[it as usize].2.first());
            match (random.below(12), orders.filter(|it| it.number > follower.last_order())) {
                (0, _) if random.below(2) == 0 => {
                    drop(follower);
                    follower = Replica::open(start.path()).unwrap();
                }
                (0..5, _) => drop(follower.take_step(&mut |_| ()).unwrap()),
                (_, Some(order)) => follower.order(order.clone()),
                _ if applied.0 == LAST => {}
                _ => {
                    let (clock, part, _) = &log[applied.0 as usize - 1];
                    follower.apply_at(applied.next(), *clock, [part]).unwrap();
                }
            }
            let own = follower.checkpoint().manifest().clone();
            assert_eq!(manifests.iter().find(|it| it.save == own.save), Some(&own), "seed {seed}");
        }
        follower.scrub_memory(&mut |_| ()).unwrap();
        for epoch in [4, 30, LAST - 3, LAST].map(Epoch) {
            let [expected, found] =
                [&plain, &follower].map(|it| contents(&it.view(epoch).unwrap(), &schema));
            assert_eq!(found, expected, "seed {seed} at {epoch}");
            let absent = found.iter().filter(|it| it.starts_with("no table")).count();
            assert_eq!(absent, schema.tables().count() - schema.at(epoch).tables().count());
        }
    }
}
