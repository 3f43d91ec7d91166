//! The draws `floyd-mix-1` and `weighted-mix-1`, as `docs/draw.md` states them.

use std::num::Wrapping;

const GOLDEN: Wrapping<u64> = Wrapping(0x9E37_79B9_7F4A_7C15);

fn mix(x: Wrapping<u64>) -> Wrapping<u64> {
    let x = (x ^ x >> 30) * Wrapping(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27) * Wrapping(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}

/// Replaces the contents of `drawn` by the positions taken from a list. A fanout of -1 takes all.
pub fn positions(seed: u64, node: i64, degree: u64, fanout: i32, drawn: &mut Vec<u64>) {
    drawn.clear();
    let Some(fanout) = u64::try_from(fanout).ok().filter(|&fanout| fanout < degree) else {
        return drawn.extend(0..degree);
    };
    let mut state = mix(mix(Wrapping(seed) + GOLDEN) ^ Wrapping(node as u64));
    for last in degree - fanout..degree {
        state += GOLDEN;
        let pick = ((u128::from(mix(state).0) * (u128::from(last) + 1)) >> 64) as u64;
        drawn.push(if drawn.contains(&pick) { last } else { pick });
    }
}

/// The positions that a draw by weight takes from a list, of those that `exist`.
pub fn weighted_positions(
    seed: u64,
    node: i64,
    weights: impl Iterator<Item = f32>,
    fanout: i32,
    exist: impl Fn(u64) -> bool,
) -> Vec<u64> {
    let mut units =
        Vec::from_iter(weights.map(|it| (f64::from(it) * 2_f64.powi(48)).ceil() as u128));
    let Ok(fanout) = usize::try_from(fanout) else {
        return (0..units.len() as u64).filter(|&at| units[at as usize] > 0 && exist(at)).collect();
    };
    let mut state = mix(mix(Wrapping(seed) + GOLDEN) ^ Wrapping(node as u64));
    let picks = std::iter::from_fn(|| {
        state += GOLDEN;
        let (bits, left, mut sum) = (u128::from(mix(state).0), units.iter().sum::<u128>(), 0);
        let point = bits * (left >> 64) + ((bits * (left % (1 << 64))) >> 64);
        let pick = units.iter().position(|own| {
            sum += own;
            sum > point
        })?;
        units[pick] = 0;
        Some(pick as u64)
    });
    picks.filter(|&at| exist(at)).take(fanout).collect()
}

/// The float32 at a place among an edge's attributes.
pub(crate) fn weight(attr: &[u8], place: usize) -> f32 {
    f32::from_le_bytes(attr.as_chunks().0[place])
}

/// The seed of the draws in one seed node's own subgraph, as of `time` if there is one.
pub fn subgraph_seed(seed: u64, node: i64, time: Option<i64>) -> u64 {
    let of_node = mix(mix(Wrapping(seed) + GOLDEN) ^ Wrapping(node as u64));
    mix((of_node + GOLDEN) ^ Wrapping(time.unwrap_or(i64::MAX) as u64)).0
}

/// What the names of a type, or of a relation, mix into a random seed.
pub fn salt(names: &[&str]) -> u64 {
    let bytes = names.iter().flat_map(|name| name.bytes().chain([0]));
    bytes.fold(0xCBF2_9CE4_8422_2325, |hash, byte| {
        (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01B3)
    })
}

/// As [`positions`], when only the positions that `exist` may be taken.
pub(crate) fn existing_positions(
    seed: u64,
    node: i64,
    degree: u64,
    fanout: i32,
    exist: impl Fn(u64) -> bool,
    drawn: &mut Vec<u64>,
) {
    let wanted = usize::try_from(fanout).unwrap_or(usize::MAX);
    let (mut seed, mut asked) = (seed, fanout);
    loop {
        positions(seed, node, degree, asked, drawn);
        let is_short = asked < 0 || drawn.len() < asked as usize;
        drawn.retain(|&position| exist(position));
        if is_short || drawn.len() >= wanted {
            break;
        }
        (seed, asked) = (seed.wrapping_add(1), asked.saturating_mul(8));
    }
    if drawn.len() > wanted {
        let key = mix(Wrapping(!seed) ^ mix(Wrapping(node as u64)));
        let mut numbered = Vec::from_iter(drawn.drain(..).zip(0..));
        numbered.sort_by_key(|&(_, number)| mix(key ^ Wrapping(number)));
        drawn.extend(numbered[..wanted].iter().map(|it| it.0));
    }
}
