//! A replica's manifest.

use serde::Deserialize;
use shoal_types::{Epoch, Time};
use xxhash_rust::xxh3::xxh3_64;

use super::schema::Schema;

#[derive(Deserialize)]
pub struct Manifest {
    pub schema: Schema,
    pub partition: u32,
    pub epoch: Epoch,
    /// The name, length and checksum of each.
    pub files: Vec<(String, u64, u64)>,
    pub imported: u32,
    pub slots: u32,
    pub entries: EntryCount,
    pub logged: u64,
    pub expired: EntryCount,
    pub lists_kept: Retention,
    pub stripe_bytes: u64,
    pub stripes: Vec<(Stripe, Progress)>,
    pub nodes: Progress,
    pub dropped_before: Time,
    pub rows_kept: Retention,
    pub serial: u64,
}

/// The entries, and how many of them are self-loops.
pub type EntryCount = (u64, u64);
/// The pinned epochs, and the one from which all are kept.
pub type Retention = (Vec<Epoch>, Epoch);
/// An epoch, the position in the replica's log, and the clock.
pub type Progress = (Epoch, u64, Time);

#[derive(Deserialize)]
pub struct Stripe {
    pub files: (Epoch, u64),
    pub first: u32,
    pub nodes: u32,
    pub width: u8,
    pub kept: Retention,
    pub horizon: Time,
    pub oldest: Time,
    pub held: Vec<(Epoch, u64)>,
}

impl Manifest {
    /// `None` if the bytes are damaged, or are not of an old format.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (sealed, _) =
            bytes.split_last_chunk().filter(|(it, sum)| xxh3_64(it).to_le_bytes() == **sum)?;
        postcard::from_bytes(sealed.strip_prefix(b"SHmf\x04")?).ok()
    }
}
