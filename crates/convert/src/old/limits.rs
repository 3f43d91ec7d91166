//! The limits by which the old catalog decided.

use std::time::Duration;

pub const MAX_NAME_BYTES: usize = 256;
pub const MAX_GRAPHS: usize = 128;
pub const COMPANION_PREFIX: &str = ".";
pub const EXPORT_PIN_PREFIX: &str = "export to ";
pub const LONGEST_WRITE: Duration = Duration::from_secs(30);

/// The format versions from which on it followed each of these rules.
pub const SETTLED_RACES: u8 = 9;
pub const GUARDED_NAMES: u8 = 9;
pub const GUARDED_SWAPS: u8 = 10;
pub const THINNED_LOG: u8 = 10;
pub const SLOW_WRITES: u8 = 10;
pub const REPLACED_NAMES: u8 = 10;
pub const DRAINED_IMPORTS: u8 = 10;

pub fn check_graph_name(name: &str) -> Result<(), String> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    let own = name.strip_prefix(COMPANION_PREFIX).unwrap_or(name);
    let is_legal = (1..=64).contains(&own.len()) && own.bytes().all(is_plain);
    if is_legal { Ok(()) } else { Err(format!("{name:?} cannot name a graph")) }
}
