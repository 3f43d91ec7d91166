//! Turns weights into whole numbers of seeds that are within the bounds and add up to a step.

use std::ops::RangeInclusive;

/// How many seeds a rank may get: from a quarter of `batch_size` to one and a half times as many.
/// The upper bound limits the memory that a batch needs on the GPU.
pub fn bounds(batch_size: u32) -> RangeInclusive<u32> {
    batch_size.div_ceil(4)..=batch_size.saturating_add(batch_size / 2)
}

/// Splits `batch_size` seeds for each rank in proportion to the positive `weights`, as far as the
/// [`bounds`] allow.
pub fn sizes(weights: &[f64], batch_size: u32) -> Vec<u32> {
    let (least, most) = bounds(batch_size).into_inner();
    let total = u64::from(batch_size) * weights.len() as u64;
    let exact = |scale: f64| {
        weights.iter().map(move |weight| (weight * scale).clamp(least.into(), most.into()))
    };

    // Bisection finds the largest scale at which the sizes do not exceed the total.
    let lightest = weights.iter().copied().fold(f64::INFINITY, f64::min);
    let (mut low, mut high) = (0.0, f64::from(most) / lightest);
    for _ in 0..64 {
        let middle = (low + high) / 2.0;
        *(if exact(middle).sum::<f64>() <= total as f64 { &mut low } else { &mut high }) = middle;
    }

    // Rounding down leaves some seeds over. They go to the ranks that lost the most by it.
    let exact: Vec<f64> = exact(low).collect();
    let mut sizes: Vec<u32> = exact.iter().map(|&size| size as u32).collect();
    let mut over = total - sizes.iter().copied().map(u64::from).sum::<u64>();
    let mut ranks = Vec::from_iter(0..sizes.len());
    ranks.sort_by(|&a, &b| exact[b].fract().total_cmp(&exact[a].fract()));
    for &rank in ranks.iter().cycle() {
        if over == 0 {
            break;
        }
        if sizes[rank] < most {
            sizes[rank] += 1;
            over -= 1;
        }
    }
    sizes
}
