//! The envelope of small messages that are stored or sent: a kind, a version, a body and a
//! checksum.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::DecodeError;

/// One kind of message, at one version.
pub(crate) struct Envelope {
    pub magic: [u8; 4],
    pub version: u8,
}

impl Envelope {
    pub fn seal(&self, body: &impl Serialize) -> Vec<u8> {
        let head = [&self.magic[..], &[self.version]].concat();
        let mut bytes = postcard::to_extend(body, head).expect("plain data always serializes");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Whether the bytes begin as a message of this kind and version does.
    pub fn heads(&self, bytes: &[u8]) -> bool {
        bytes.strip_prefix(&self.magic).is_some_and(|rest| rest.first() == Some(&self.version))
    }

    /// What follows the kind and the version of any message. Nothing is checked.
    pub fn body(bytes: &[u8]) -> Option<&[u8]> {
        bytes.get(size_of::<Self>()..)
    }

    pub fn open<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, DecodeError> {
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
        match postcard::take_from_bytes(body) {
            Ok((body, [])) => Ok(body),
            _ => Err(DecodeError::Malformed),
        }
    }
}
