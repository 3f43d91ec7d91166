//! What is done about files that were damaged while the member was stopped.
//!
//! A member whose files are damaged normally gets everything again from a leader. But the other members'
//! files may be damaged too, and then these are all that is left. So a single flipped bit is found and
//! put right, and worse damage is copied to files that nothing overwrites.

use std::io;

use bytes::Bytes;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::format::{HEADER_BYTES, LOG, SNAPSHOT, read_header, split_frame};
use super::snapshot;
use crate::Disk;

/// The largest payload that is searched for a flipped bit. The search takes time in proportion to the
/// square of the size, and about two seconds at this one.
const MAX_SEARCHED_BYTES: usize = 64 << 10;

/// Puts right the frames of a stopped member's log and snapshot in which one bit has flipped.
///
/// It tries each bit of a bad frame in turn, until the frame's 64-bit checksums hold. It changes
/// nothing else, so [`Group::start`](crate::Group::start) finds whatever damage is left.
pub async fn mend(disk: &impl Disk) -> io::Result<()> {
    for name in [LOG, SNAPSHOT] {
        let Some(file) = disk.read(name).await? else { continue };
        let mut file = Vec::from(file);
        let (bits, file) = tokio::task::spawn_blocking(|| (mend_frames(&mut file), file)).await?;
        if bits > 0 {
            disk.replace(name, file.into()).await?;
            tracing::warn!(bits, "flipped bits in the group's {name} have been put right");
        }
    }
    Ok(())
}

/// Mends frames up to the first that cannot be mended, and returns how many it has changed.
pub fn mend_frames(file: &mut [u8]) -> usize {
    let (mut at, mut mended) = (0, 0);
    loop {
        while let Some((payload, _)) = split_frame(&file[at..]) {
            at += HEADER_BYTES + payload.len();
        }
        if !mend_frame(&mut file[at..]) {
            return mended;
        }
        mended += 1;
    }
}

/// Mends the bad frame at the start of `bytes`, and says whether it could.
fn mend_frame(bytes: &mut [u8]) -> bool {
    if bytes.len() < HEADER_BYTES {
        return false;
    }
    if flip_until(bytes, HEADER_BYTES, |bytes| split_frame(bytes).is_some()) {
        return true;
    }
    let Some((length, checksum)) = read_header(bytes) else { return false };
    let Some(payload) = bytes[HEADER_BYTES..].get_mut(..length) else { return false };
    length <= MAX_SEARCHED_BYTES && flip_until(payload, length, |it| xxh3_64(it) == checksum)
}

/// Flips the one bit among the first `count` bytes that makes them right, and says whether there is one.
fn flip_until(bytes: &mut [u8], count: usize, is_right: impl Fn(&[u8]) -> bool) -> bool {
    for bit in 0..8 * count {
        bytes[bit / 8] ^= 1 << (bit % 8);
        if is_right(bytes) {
            return true;
        }
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
    false
}

/// Copies the `log`, the `snapshot` and the snapshot's parts to new names, and returns the pattern of
/// those. The same files get the same names, so restarts make no more copies.
pub(super) async fn keep_copies(
    disk: &dyn Disk,
    log: Option<Bytes>,
    snapshot: Option<Bytes>,
) -> io::Result<String> {
    let mut hash = Xxh3::new();
    log.iter().chain(&snapshot).for_each(|file| hash.update(file));
    let prefix = format!("damaged-{:016x}-", hash.digest());
    for (name, file) in [(LOG, log), (SNAPSHOT, snapshot)] {
        if let Some(file) = file {
            disk.replace(&format!("{prefix}{name}"), file).await?;
        }
    }
    // The parts are numbered from zero, and their files are never deleted.
    for name in (0..).map(snapshot::name) {
        let Some(file) = disk.read(&name).await? else { break };
        disk.replace(&format!("{prefix}{name}"), file).await?;
    }
    Ok(format!("{prefix}*"))
}
