//! For comparing draws. `SHOAL_SAMPLER=shared` gives the random numbers to the neighbors, and
//! `SHOAL_SEED_HELD=64` keeps a seed for so many of this process's batches.

use std::env::var;
use std::sync::{LazyLock, Mutex};

use shoal_graph::Fanout;
use shoal_protocol::reads::Work;

pub fn work(seed: u64, fanout: Fanout) -> Work {
    static SHARED: LazyLock<bool> =
        LazyLock::new(|| var("SHOAL_SAMPLER").as_deref() == Ok("shared"));
    if *SHARED { Work::DrawShared { seed, fanout } } else { Work::Draw { seed, fanout } }
}

/// The seed to use in place of this one.
pub fn held(seed: u64) -> u64 {
    static BATCHES: LazyLock<u32> =
        LazyLock::new(|| var("SHOAL_SEED_HELD").ok().and_then(|n| n.parse().ok()).unwrap_or(1));
    static HELD: Mutex<(u64, u32)> = Mutex::new((0, 0));
    if *BATCHES <= 1 {
        return seed;
    }
    let mut held = crate::process::lock(&HELD);
    *held = if held.1 == 0 { (seed, *BATCHES - 1) } else { (held.0, held.1 - 1) };
    held.0
}
