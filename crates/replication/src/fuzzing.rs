//! The crate's private decoders, for `tools/fuzz/`.

use xxhash_rust::xxh3::xxh3_64;

use crate::store::Record;
use crate::store::format::{self, Head};
use crate::wire::{self, Request, Response};

/// Runs the decoders on `input`. It is given valid checksums, so that the code behind their checks is
/// reached.
pub fn decode(input: &[u8]) {
    let message = [input, &xxh3_64(input).to_le_bytes()].concat();
    drop((wire::decode::<Request>(&message), wire::decode::<Response>(&message)));

    let Ok((records, head, rest)) =
        shoal_wire::decode::<(Vec<Record>, Option<Head>, Vec<u8>)>(input)
    else {
        return drop(format::parse(Some(input), None));
    };
    let log = [&format::file(&records), &rest[..]].concat();
    let snapshot = format::file(&head);
    if let Ok(format::Parsed { contents, .. }) = format::parse(Some(&log), Some(&snapshot)) {
        drop((contents.membership(), contents.records()));
    }
}
