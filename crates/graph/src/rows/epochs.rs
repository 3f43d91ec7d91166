//! The name of a file of versions says which epochs its rows can be of.
//!
//! The manifest has the name, so this is still known when the file and its table of contents are both gone.
//! A [salvage](crate::Salvage) then knows what to ask the peers for, and which epochs a peer has in full.
//!
//! Like any file, it is called `versions.EPOCH.SERIAL`, and has no row of a later epoch than `EPOCH`. How far
//! its rows go back is packed into `SERIAL`, because earlier releases must be able to read the manifest, and
//! accept any number there. From the highest bit down, that number has:
//!
//! | bits | hold |
//! | --- | --- |
//! | 1 | a mark, which no serial number of an import or of an earlier release has |
//! | 5, 18 | the distance to the oldest epoch, rounded up, as an exponent of two and a factor |
//! | 40 | the lowest bits of the [ordinary serial number](crate::disk::folder::next_serial), with all its hash |

use std::ops::RangeInclusive;

use crate::Epoch;
use crate::disk::folder::{FileEntry, FileSetName};

const MARK: u64 = 1 << 63;
const FACTOR_BITS: u32 = 18;
const SERIAL_BITS: u32 = 40;

/// The serial number for a file of versions that belongs to `set`, and has no row from before `oldest`.
pub(super) fn serial_since(set: FileSetName, oldest: Epoch) -> u64 {
    let distance = set.epoch.0.saturating_sub(oldest.0);
    // One bit of the factor is left free for rounding up.
    let exponent = (u64::BITS - distance.leading_zeros()).saturating_sub(FACTOR_BITS - 1);
    let packed = u64::from(exponent) << FACTOR_BITS | distance.div_ceil(1 << exponent);
    MARK | packed << SERIAL_BITS | set.serial & ((1 << SERIAL_BITS) - 1)
}

/// The epochs that the rows in a file of versions can be of.
pub(crate) fn epochs_of(file: &FileEntry) -> RangeInclusive<Epoch> {
    let FileSetName { epoch, serial } = file.set();
    if serial & MARK == 0 {
        return Epoch::IMPORT..=epoch;
    }
    let packed = (serial & !MARK) >> SERIAL_BITS;
    let distance = (packed & ((1 << FACTOR_BITS) - 1)) << (packed >> FACTOR_BITS);
    Epoch(epoch.0.saturating_sub(distance)).max(Epoch::IMPORT)..=epoch
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::folder::Kind;
    use crate::rows::version::Stamp;

    fn epochs_in(set: FileSetName) -> RangeInclusive<Epoch> {
        epochs_of(&FileEntry { name: set.of(Kind::Versions), bytes: 1, checksum: 0 })
    }

    #[test]
    fn a_name_never_leaves_out_an_epoch_and_adds_few() {
        let set = FileSetName { epoch: Stamp::MAX_EPOCH, serial: (1 << 60) - 1 };
        assert_eq!(epochs_in(set), Epoch::IMPORT..=set.epoch);
        for distance in (0..40).flat_map(|bits| (1 << bits) - 1..(1 << bits) + 2) {
            let oldest = Epoch(set.epoch.0 - distance);
            let epochs = epochs_in(FileSetName { serial: serial_since(set, oldest), ..set });
            assert!(epochs.contains(&oldest) && *epochs.end() == set.epoch);
            assert!(oldest.0 - epochs.start().0 <= distance >> 16);
        }
    }
}
