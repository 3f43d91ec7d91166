//! The deal on ranks whose times are given, so that every result is exact.

use proptest::collection::vec;
use proptest::prelude::*;
use shoal_balance::{Balancer, Piece, Place, Report, bounds, pieces, sizes};

const RANKS: usize = 8;
const BATCH: u32 = 1000;
/// The reports on a step decide the sizes of the one that is this much later, as in a loader whose steps are short.
const LEAD: usize = 4;

/// The sizes of each step, when `slowness(step, rank)` multiplies the time of a fetch. A full batch
/// usually takes a second to fetch, and `train_s` to train on. `None` is a rank that does not report.
fn run(
    steps: usize,
    train_s: f64,
    slowness: impl Fn(usize, usize) -> Option<f64>,
) -> Vec<Vec<u32>> {
    let mut balancer = Balancer::new(RANKS, BATCH, 2);
    let mut dealt = vec![balancer.sizes(); LEAD];
    for step in 0..steps {
        let report = |(rank, &seeds): (usize, &u32)| {
            let fetch_s = slowness(step, rank)? * (f64::from(seeds) / f64::from(BATCH)).powf(0.8);
            Some(Report { seeds, fetch_s, train_s_per_seed: train_s / f64::from(BATCH) })
        };
        balancer.observe(&Vec::from_iter(dealt[step].iter().enumerate().map(report)));
        dealt.push(balancer.sizes());
    }
    dealt
}

#[test]
fn a_rank_that_becomes_slow_is_soon_relieved_and_later_gets_its_seeds_back() {
    let dealt = run(200, 0.0, |step, rank| {
        Some(if rank == 3 && (20..100).contains(&step) { 2.0 } else { 1.0 })
    });
    assert_eq!(dealt[20], [BATCH; RANKS]);
    assert!(dealt[20 + 7][3] < 800, "{:?}", dealt[20 + 7]);
    let times = 2.0 * (f64::from(dealt[100][3]) / f64::from(dealt[100][0])).powf(0.8);
    assert!((times - 1.0).abs() < 0.05, "{:?}", dealt[100]);
    assert!(dealt[200][3].abs_diff(BATCH) < 20, "{:?}", dealt[200]);
}

#[test]
fn the_first_step_relieves_a_rank_that_stands_out() {
    let dealt = run(20, 0.0, |_, rank| Some(if rank == 3 { 2.0 } else { 1.0 }));
    let time_over_usual = |sizes: &[u32]| 2.0 * (f64::from(sizes[3]) / f64::from(sizes[0])).powf(0.8);
    assert!(dealt[LEAD..].iter().all(|sizes| time_over_usual(sizes) < 1.16), "{dealt:?}");
}

#[test]
fn a_first_step_in_which_all_differ_moves_no_seed() {
    let first = |rank| 0.5 * 1.3_f64.powi(rank as i32);
    let dealt = run(20, 0.0, |step, rank| Some(if step == 0 { first(rank) } else { 1.0 }));
    assert!(dealt.iter().all(|sizes| *sizes == [BATCH; RANKS]), "{dealt:?}");
}

#[test]
fn a_change_is_followed_in_full_as_soon_as_it_has_outlasted_a_pause() {
    let dealt = run(40, 0.0, |step, rank| Some(if rank == 3 && step >= 20 { 2.0 } else { 1.0 }));
    assert_eq!(dealt[21 + LEAD], [BATCH; RANKS]);
    assert!(dealt[22 + LEAD][3] * 2 <= dealt[22 + LEAD][0] + 1, "{dealt:?}");
}

#[test]
fn one_pause_changes_nothing() {
    for paused in [Some(50.0), None] {
        // A pause delays both of the batches that are in flight.
        let dealt =
            run(
                40,
                0.0,
                |step, rank| if rank == 3 && (20..22).contains(&step) { paused } else { Some(1.0) },
            );
        assert!(dealt.iter().all(|sizes| *sizes == [BATCH; RANKS]), "{dealt:?}");
    }
}

#[test]
fn ranks_that_differ_by_a_tenth_keep_their_own_seeds() {
    let dealt = run(40, 0.0, |_, rank| Some([0.9, 1.0, 1.1][rank % 3]));
    assert!(dealt.iter().all(|sizes| *sizes == [BATCH; RANKS]), "{dealt:?}");
}

#[test]
fn a_slow_fetch_that_training_hides_changes_nothing() {
    let dealt = run(40, 2.0, |_, rank| Some(if rank == 3 { 2.5 } else { 1.0 }));
    assert!(dealt.iter().all(|sizes| *sizes == [BATCH; RANKS]), "{dealt:?}");
}

#[test]
fn a_rank_that_stays_silent_gets_the_fewest_seeds() {
    assert_eq!(run(60, 0.0, |_, rank| (rank != 3).then_some(1.0))[60][3], BATCH / 4);
}

#[test]
fn spare_seeds_go_first_to_a_host_with_their_partition() {
    let place = |home, local: &[u32]| Place { home: Some(home), local: local.to_vec() };
    let places = [place(0, &[0]), place(1, &[1, 2]), place(2, &[2, 0]), place(3, &[3, 1])];
    let dealt = pieces(&[4, 8, 13, 15], 10, &places);
    let piece = |of, seeds| Piece { of, seeds };
    assert_eq!(dealt[0], [piece(0, 0..4)]);
    assert_eq!(dealt[2], [piece(2, 0..10), piece(0, 4..7)]);
    assert_eq!(dealt[3], [piece(3, 0..10), piece(1, 8..10), piece(0, 7..10)]);
}

proptest! {
    #[test]
    fn a_step_has_each_seed_once_within_the_bounds(
        ranks in vec((-12.0..12.0, 0..4_u32, vec(0..4_u32, 0..3)), 1..40),
        batch_size in 1..300_u32,
    ) {
        let weights = Vec::from_iter(ranks.iter().map(|rank| f64::exp(rank.0)));
        let places = ranks.into_iter().map(|(_, home, local)| Place { home: Some(home), local });
        let sizes = sizes(&weights, batch_size);
        let mut seeds = Vec::new();
        for (pieces, size) in pieces(&sizes, batch_size, &Vec::from_iter(places)).iter().zip(&sizes) {
            prop_assert!(bounds(batch_size).contains(size));
            prop_assert_eq!(pieces.iter().map(|it| it.seeds.len()).sum::<usize>(), *size as usize);
            seeds.extend(pieces.iter().flat_map(|it| it.seeds.clone().map(|at| it.of * batch_size + at)));
        }
        seeds.sort_unstable();
        prop_assert!(seeds.into_iter().eq(0..batch_size * weights.len() as u32));
    }
}
