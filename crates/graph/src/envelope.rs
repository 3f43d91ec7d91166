//! The envelope of small messages that are stored or sent: a kind, a version, a body and a
//! checksum.

use xxhash_rust::xxh3::xxh3_64;

use crate::DecodeError;

/// One kind of message, at one version.
pub(crate) struct Envelope {
    pub magic: [u8; 4],
    pub version: u8,
}

impl Envelope {
    /// Seals the body that `append` adds to its argument.
    pub fn seal_with(&self, append: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut bytes = [&self.magic[..], &[self.version]].concat();
        append(&mut bytes);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// What follows the kind and the version of any message. Nothing is checked.
    pub fn body(bytes: &[u8]) -> Option<&[u8]> {
        bytes.get(size_of::<Self>()..)
    }

    /// The body of an intact message of this kind and version.
    pub fn unseal<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], DecodeError> {
        let (sealed, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Malformed)?;
        if xxh3_64(sealed) != u64::from_le_bytes(*checksum) {
            return Err(DecodeError::Malformed);
        }
        let (&found, body) = sealed
            .strip_prefix(&self.magic)
            .and_then(<[u8]>::split_first)
            .ok_or(DecodeError::Malformed)?;
        if found != self.version {
            return Err(DecodeError::Version { found, expected: self.version });
        }
        Ok(body)
    }
}
