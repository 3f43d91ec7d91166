//! More writes than the cluster can carry only make writes slower.

use std::cell::Cell;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use shoal_protocol::{Error, Lack};
use shoal_types::{NodeId, PartitionId};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::model::{IMPORTED, imported};
use crate::world::{World, schema, simulate};

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);
const SPAN: Duration = Duration::from_secs(10);
/// A link of this speed carries about 100 small writes a second.
const BYTE_TIME: Duration = Duration::from_micros(70);

async fn write(world: &World, writer: u64) -> Result<(), Error> {
    world.write_as(writer, 0, &world.compose(&[(1, 2)], &[]), TIMEOUT).await.map(drop)
}

/// How many writes a writer gets through in the [`SPAN`], if it has this many in flight. None may fail.
async fn steadily(world: &World, writer: u64, in_flight: usize) -> u32 {
    let (end, count) = (Instant::now() + SPAN, Cell::new(0));
    let one_by_one = async |_| {
        while Instant::now() < end {
            write(world, writer).await.unwrap();
            count.set(count.get() + u32::from(Instant::now() <= end));
        }
    };
    join_all((0..in_flight).map(one_by_one)).await;
    count.get()
}

/// The same for a writer that sends this many, whatever becomes of them. Each that fails must have been
/// refused before it started.
async fn flood(world: &World, writer: u64, count: u32) -> u32 {
    let began = Instant::now();
    let send = async |number| {
        sleep_until(began + SPAN * number / count).await;
        let outcome = write(world, writer).await;
        let outcome = outcome.inspect_err(|it| assert_eq!(it.lack(), Some(Lack::Busy), "{it}"));
        u32::from(outcome.is_ok() && began.elapsed() <= SPAN)
    };
    FuturesUnordered::from_iter((0..count).map(send)).fold(0, async |sum, it| sum + it).await
}

fn check_overload(factor: u32) {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        world.network.lock().byte_time = Some(BYTE_TIME);
        let mut capacity = 0;
        for in_flight in [30, 60, 120, 240] {
            capacity = capacity.max(steadily(world, 0, in_flight).await);
        }
        let shares = [(1, 1), (2, 3), (3, 16)];
        let floods =
            shares.map(|(writer, share)| flood(world, writer, capacity * factor * share / 20));
        let (floods, modest) = futures::join!(join_all(floods), steadily(world, 0, 1));
        let delivered = modest + floods.iter().sum::<u32>();
        println!("{delivered} of {capacity}: {floods:?} and {modest}");
        assert!(10 * delivered >= 9 * capacity);
        assert!(floods.iter().all(|&count| count > delivered / 6) && modest >= 5);

        let began = Instant::now();
        write(world, 3).await.unwrap();
        assert!(began.elapsed() < SECOND / 2);
    });
}

#[test]
fn ten_times_the_capacity_delivers_the_capacity_and_starves_no_writer() {
    check_overload(10);
}

#[test]
fn forty_times_the_capacity_delivers_the_capacity_and_starves_no_writer() {
    check_overload(40);
}

#[test]
fn slow_disks_are_not_taken_for_an_overload() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        world.machines.iter().for_each(|machine| machine.drive.lock().is_slow = true);
        let (few, many) = (steadily(world, 0, 50).await, steadily(world, 0, 150).await);
        assert!(many > 2 * few, "{many} against {few}");
    });
}

#[test]
fn scorers_writes_share_their_calls_and_epochs() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        let (asked, epoch) = (world.network.lock().questions, world.state().newest());
        let (began, count) = (Instant::now(), 500);
        let score = async |number| {
            sleep_until(began + SECOND / 10 * number / count).await;
            write(world, World::SCORER).await.unwrap();
        };
        join_all((0..count).map(score)).await;
        assert!(world.network.lock().questions - asked < (count / 4).try_into().unwrap());
        assert!(world.state().newest().0 - epoch.0 < u64::from(count / 10));
        assert!(began.elapsed() < SECOND / 4);
    });
}

#[test]
fn a_scorers_write_of_many_payments_waits_no_more_than_one_of_a_single_payment() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        let longest_wait = async |payments| {
            let mut longest = Duration::ZERO;
            for number in 0..8 {
                sleep(SECOND / 2 + SECOND / 100 * number).await;
                let (write, began) = (world.compose(&vec![(1, 2); payments], &[]), Instant::now());
                world.write_as(World::SCORER, 0, &write, TIMEOUT).await.unwrap();
                longest = longest.max(began.elapsed());
            }
            longest
        };
        let scorer = async { (longest_wait(1).await, longest_wait(200).await) };
        let (_, (one, many)) = futures::join!(steadily(world, 0, 20), scorer);
        assert!(many < 2 * one, "{many:?} against {one:?}");
    });
}

#[test]
fn scorers_writes_to_a_slow_partition_leave_room_for_the_others() {
    simulate(0, 6, schema(6), async |world| {
        world.import(None).await;
        let frozen = &world.replicas_of(PartitionId(0))[..2];
        let is_slow =
            |it| world.replicas_of(it).iter().filter(|it| frozen.contains(it)).count() > 1;
        let owners = world.schema.owners();
        let needs_slow = |id| [owners.of(imported(id)), owners.shard_of(NodeId(id))].map(is_slow);
        let slow = (0..IMPORTED).find(|&id| needs_slow(id)[0]).unwrap();
        let sound = (0..IMPORTED).find(|&id| needs_slow(id) == [false; 2]).unwrap();
        let gateway = world.ids().find(|it| !frozen.contains(it)).unwrap();
        frozen.iter().for_each(|&id| world.freeze(id, 60 * SECOND));
        let began = Instant::now();
        let score = async |id, after| {
            sleep_until(began + after).await;
            let write = world.compose(&[], &[id]);
            let outcome = world.write_as(World::SCORER, gateway, &write, TIMEOUT).await;
            outcome.inspect_err(|_| world.give_up(&write)).map(|_| began.elapsed() - after)
        };
        let stuck = join_all((0..3000).map(|number| score(slow, SECOND * number / 1000)));
        let others = join_all((1..30).map(|number| score(sound, SECOND * number / 10)));
        let (stuck, others) = futures::join!(stuck, others);
        assert!(stuck.iter().all(Result::is_err));
        others.into_iter().for_each(|took| assert!(took.unwrap() < SECOND / 4));
    });
}

#[test]
fn a_write_whose_caller_leaves_while_it_waits_is_never_begun() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        world.consensus.hold(|command| command.commit().is_some());
        let leave = async {
            sleep(SECOND / 2).await;
            let (gateway, write) =
                (world.started(0).unwrap().gateway, world.compose(&[(3, 4)], &[]));
            let (began, asked) = (Instant::now(), world.network.lock().questions);
            let call = shoal_server::gateway::Call {
                writer: 1,
                began,
                deadline: began + TIMEOUT,
                priority: Default::default(),
            };
            timeout(SECOND / 4, gateway.write(write.clone(), call)).await.unwrap_err();
            assert_eq!(world.network.lock().questions, asked);
            assert!(
                !gateway.has_backlog(),
                "a gateway that commits nothing must not keep its writers"
            );
            world.give_up(&write);
            world.consensus.release();
        };
        let (others, ()) = futures::join!(join_all((0..200).map(|_| write(world, 0))), leave);
        others.into_iter().for_each(Result::unwrap);
    });
}

#[test]
fn a_large_write_may_take_as_long_to_prepare_as_its_caller_allows() {
    simulate(0, 3, schema(1), async |world| {
        world.import(None).await;
        let write = world.compose(&vec![(1, 2); 20_000], &[]);
        world.machines[0].drive.lock().is_slow = true;
        let hold_up = async {
            sleep(Duration::from_millis(1)).await;
            world.freeze(0, 45 * SECOND);
        };
        let (outcome, ()) = futures::join!(world.write_as(0, 0, &write, 120 * SECOND), hold_up);
        outcome.unwrap();
    });
}
