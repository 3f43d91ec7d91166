//! Applies one committed epoch to a replica.
//!
//! A server that follows the log and a restore from a backup both do it here, so they cannot give a write different
//! handles or times.

use shoal_catalog::EpochRecord;
use shoal_graph::{ApplyError, BrokenInvariant, Part, Replica};
use shoal_types::{Schema, Time};

use super::halt;

/// Applies the epoch of `record`, all or nothing. `parts` has the replica's part of each write that touches its
/// partition, in the record's order. The replica must have [learned](Replica::learn) `schema`. Blocks.
pub fn apply_epoch(
    replica: &Replica,
    schema: &Schema,
    record: &EpochRecord,
    parts: Vec<impl AsRef<[u8]>>,
) -> Result<(), ApplyError> {
    let (epoch, partition) = (record.epoch, replica.partition());
    let broken = |problem: String| BrokenInvariant { epoch, problem };
    if record.writes_to(partition).count() != parts.len() {
        return Err(broken("its writes and its parts differ in number".into()).into());
    }
    let mut committed = Vec::with_capacity(parts.len());
    let writes = record.writes.iter().filter(|write| write.partitions.contains(partition));
    for (write, bytes) in writes.zip(parts) {
        // The part has passed its checksum, so these are the bytes that the gateway made. If they
        // cannot be decoded, that is a bug and not damage.
        let mut part = Part::decode(bytes.as_ref()).map_err(|error| broken(error.to_string()))?;
        (part.position, part.floor) = (write.position, write.floor);
        if let Some(dating) = write.dating() {
            part.date(dating, schema);
        }
        part.place(&write.nodes, partition, schema);
        if let Some(clock) = write.clock {
            part.stamp(clock, schema);
        }
        committed.push(part);
    }
    let clock = record.new_clock.unwrap_or(Time::MIN);
    halt::catching_panics(epoch, || {
        replica.apply_with_floor(epoch, (clock, record.floor), &committed)
    })
}
