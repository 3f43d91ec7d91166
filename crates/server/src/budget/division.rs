//! Divides the memory that a server has to spare among its replicas' rows and sealed lists.
//!
//! Memory goes to data [by how often it is read](shoal_graph::Tier). Clients ask only one replica of a partition for
//! history that does not fit, so the history of the replicas that are being read comes before that of the others.
//!
//! Every batch needs every partition, and waits for the slowest. While it waits for one replica's disk, the others get
//! no reads. So the replicas that are *on duty* for one graph count as being read for as long as any of them is.

use std::collections::BTreeSet;

use shoal_graph::{Claimant, GraphId, Tier, Wishes, divide_memory};

/// A replica is being read if it has one in this many of the reads that the busiest has.
const READ_SHARE: f64 = 5.0;
/// Or if it has had one in this many of the announced reads that the busiest has had in the last second. When clients
/// turn to a replica, its disk slows all their reads, so the longer count would take half a minute to show that.
const LATEST_SHARE: f64 = 2.0;

/// What one replica's rows, or its sealed lists, could use.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Wish {
    pub wishes: Wishes,
    /// How much of its history has been read lately.
    pub demand: f64,
    /// See [`Replica::latest_announced_reads`](shoal_graph::Replica::latest_announced_reads).
    pub latest: Option<f64>,
    /// Its graph, if it is the replica that clients should be asking for its partition's history.
    pub duty: Option<GraphId>,
}

/// The rows and the lists of each replica.
fn claimants(replicas: &[[Wish; 2]]) -> Vec<Claimant> {
    let demand = |[rows, lists]: &[Wish; 2]| rows.demand + lists.demand;
    let most = replicas.iter().map(demand).fold(0.0, f64::max);
    let most_lately = replicas.iter().filter_map(|it| it[0].latest).fold(0.0, f64::max);
    let is_read = |replica: &[Wish; 2]| match replica[0].latest.filter(|_| most_lately > 0.0) {
        Some(latest) if LATEST_SHARE * latest >= most_lately => true,
        // Its loaders have gone to another replica.
        Some(0.0) => false,
        _ => READ_SHARE * demand(replica) >= most,
    };
    let graphs =
        BTreeSet::from_iter(replicas.iter().filter(|it| is_read(it)).flat_map(|it| it[0].duty));
    Vec::from_iter(replicas.iter().flat_map(|replica| {
        let is_stray = !is_read(replica) && replica[0].duty.is_none_or(|it| !graphs.contains(&it));
        let has_loaders = replica[0].latest > Some(0.0);
        replica.iter().zip([false, true]).map(move |(&Wish { wishes, demand, .. }, is_lists)| {
            Claimant { wishes, is_lists, is_stray, has_loaders, demand }
        })
    }))
}

/// The memory with which all that is read often is in memory.
pub(super) fn needed(replicas: &[[Wish; 2]]) -> u64 {
    let of = |Claimant { wishes, is_stray, .. }: Claimant| {
        wishes[Tier::Hot] + if is_stray { 0 } else { wishes[Tier::Slices] + wishes[Tier::Next] }
    };
    claimants(replicas).into_iter().map(of).sum()
}

/// The limits for the rows and for the lists of each replica. Any surplus goes equally to the rows and the lists
/// that may grow.
pub(super) fn divide(budget: u64, replicas: &[[Wish; 2]]) -> Vec<[u64; 2]> {
    let claimants = claimants(replicas);
    let mut given = divide_memory(budget, &claimants);
    let surplus = budget - given.iter().sum::<u64>();
    let may_grow = |at: &usize| !claimants[*at].is_lists || claimants[*at].wishes.total() > 0;
    let growing = Vec::from_iter((0..claimants.len()).filter(may_grow));
    growing.iter().for_each(|&at| given[at] += surplus / growing.len() as u64);
    given.as_chunks().0.to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wish(tiers: &[(Tier, u64)], past_bytes: u64, demand: f64) -> Wish {
        let all = past_bytes + tiers.iter().map(|it| it.1).sum::<u64>();
        Wish { wishes: Wishes::default().with(all, tiers, Tier::Rest), demand, ..Wish::default() }
    }

    fn of_rows(budget: u64, rows: [(u64, u64, f64); 3]) -> Vec<u64> {
        let wishes = rows.map(|(newest_bytes, past_bytes, demand)| {
            [wish(&[(Tier::Hot, newest_bytes)], past_bytes, demand), Wish::default()]
        });
        divide(budget, &wishes).into_iter().map(|[rows, _]| rows).collect()
    }

    #[test]
    fn memory_goes_to_the_newest_rows_and_then_to_the_sealed_ones_that_are_read() {
        let divide = |budget| of_rows(budget, [(10, 1000, 1.0), (10, 1000, 90.0), (40, 0, 0.0)]);
        assert_eq!(divide(30), [5, 5, 20]);
        assert_eq!(divide(560), [10, 510, 40]);
        assert_eq!(divide(1560), [510, 1010, 40]);
        assert_eq!(divide(2090), [1020, 1020, 50]);
    }

    #[test]
    fn slices_get_memory_as_soon_as_loaders_turn_to_them_and_lose_it_when_they_leave() {
        let divide = |budget, reads: [(f64, f64); 2]| {
            let of = |(demand, latest)| Wish {
                latest: Some(latest),
                ..wish(&[(Tier::Slices, 100)], 900, demand)
            };
            Vec::from_iter(
                divide(budget, &reads.map(|it| [of(it), Wish::default()])).iter().map(|it| it[0]),
            )
        };
        let (hedged, turned_to, left) = ((5.0, 5.0), (20.0, 40.0), (900.0, 0.0));
        assert_eq!(divide(120, [(1000.0, 50.0), hedged]), [100, 20]);
        assert_eq!(divide(300, [(1000.0, 50.0), hedged]), [200, 100]);
        assert_eq!(divide(120, [(1000.0, 50.0), turned_to]), [60, 60]);
        assert_eq!(divide(120, [(1000.0, 50.0), left]), [120, 0]);
    }

    #[test]
    fn replicas_on_duty_keep_their_slices_while_batches_wait_for_another_of_their_graph() {
        let shares = |duties: [Option<u64>; 2], (demand, latest)| {
            let of = |demand, latest, duty: Option<u64>| {
                let (latest, duty) = (Some(latest), duty.map(GraphId));
                [
                    Wish { latest, duty, ..wish(&[(Tier::Slices, 100)], 900, demand) },
                    Wish::default(),
                ]
            };
            let replicas = [of(1000.0, 50.0, duties[0]), of(demand, latest, duties[1])];
            Vec::from_iter(divide(120, &replicas).iter().map(|it| it[0]))
        };
        for reads in [(900.0, 0.0), (20.0, 5.0)] {
            assert_eq!(shares([Some(1), Some(1)], reads), [60, 60]);
            assert!(shares([Some(1), Some(2)], reads)[0] >= 100);
            assert!(shares([Some(1), None], reads)[0] >= 100);
        }
    }

    #[test]
    fn the_smaller_of_the_newest_rows_and_the_newest_lists_comes_first() {
        let wish = |newest_bytes| wish(&[(Tier::Hot, newest_bytes)], 0, 0.0);
        assert_eq!(divide(500, &[[wish(1000), wish(100)]]), [[400, 100]]);
        assert_eq!(divide(500, &[[wish(100), wish(1000)]]), [[100, 400]]);
    }

    #[test]
    fn a_shortage_is_shared_in_proportion_and_a_surplus_equally() {
        let shares = |budget| of_rows(budget, [80, 20, 0].map(|bytes| (bytes, 0, 0.0)));
        assert_eq!(shares(50), [40, 10, 0]);
        assert_eq!(shares(130), [90, 30, 10]);
    }

    #[test]
    fn a_slice_comes_after_the_newest_graph_and_before_other_history() {
        let wish = |newest_bytes, focus_bytes, demand| {
            wish(
                &[(Tier::Hot, newest_bytes), (Tier::Slices, focus_bytes)],
                900 - focus_bytes,
                demand,
            )
        };
        let wishes =
            [[wish(10, 20, 900.0), wish(0, 100, 100.0)], [wish(10, 20, 0.0), wish(50, 100, 9.0)]];
        assert_eq!(divide(60, &wishes), [[10, 0], [10, 40]]);
        assert_eq!(divide(190, &wishes), [[30, 100], [10, 50]]);
        assert_eq!(divide(290, &wishes), [[120, 110], [10, 50]]);
    }

    #[test]
    fn newest_rows_that_nobody_reads_give_way_to_slices_and_share_with_other_old_reads() {
        let unread = [wish(&[(Tier::Hot, 10), (Tier::Cold, 4000)], 0, 0.0), Wish::default()];
        let shares = |budget, tier| {
            let read = [100, 200].map(|bytes| wish(&[(tier, bytes)], 900, 50.0));
            divide(budget, &[unread, read])
        };
        assert_eq!(shares(310, Tier::Slices), [[10, 0], [100, 200]]);
        assert_eq!(shares(310, Tier::Busy), [[160, 0], [50, 100]]);
        assert_eq!(shares(1000, Tier::Busy), [[700, 0], [100, 200]]);
    }
}
