//! Unpacks the gRPC messages that a client has compressed with gzip.
//!
//! gRPC's own decoder could, but only after a message has been charged by its length, and a packed one may grow a
//! thousandfold. So it is given plain messages, each of which has been checked and charged by its true length.

use std::io::{Cursor, Read};

use axum::http::HeaderMap;
use bytes::Bytes;
use flate2::bufread::GzDecoder;
use shoal_protocol::Error;

const ENCODING_HEADER: &str = "grpc-encoding";
/// The first byte of a message that is compressed.
pub(crate) const FLAG: u8 = 1;
/// How much is unpacked at a time.
const PIECE_BYTES: usize = 64 << 10;

/// Removes the header that names a call's compression, and fails unless that is gzip.
pub(crate) fn accept(headers: &mut HeaderMap) -> Result<(), Error> {
    match headers.remove(ENCODING_HEADER) {
        Some(name) if name != "gzip" && name != "identity" => Err(Error::InvalidArgument(format!(
            "the compression {name:?} is not supported: use gzip, or none"
        ))),
        _ => Ok(()),
    }
}

/// As many of a message's first `bytes` as this `start` of its packed form has.
pub(crate) fn start_of(start: &[u8], bytes: usize) -> Vec<u8> {
    let mut plain = Vec::new();
    GzDecoder::new(start).take(bytes as u64).read_to_end(&mut plain).ok();
    plain
}

/// The pieces of a plain message, of which the first is its flag and its length.
pub(crate) struct Unpacked {
    head: Option<Bytes>,
    decoder: GzDecoder<Cursor<Vec<u8>>>,
    /// How many bytes are left, after the head.
    pub left: usize,
}

impl Unpacked {
    /// gzip ends with the length of what it holds. The message is refused unless it has just that many bytes.
    pub fn new(packed: Vec<u8>) -> Result<Self, Error> {
        let length = packed
            .last_chunk()
            .map(|&it| u32::from_le_bytes(it))
            .filter(|_| packed.starts_with(b"\x1f\x8b"));
        let length = length.ok_or_else(damaged)?;
        let head = Some([&[0][..], &length.to_be_bytes()].concat().into());
        Ok(Self { head, decoder: GzDecoder::new(Cursor::new(packed)), left: length as usize })
    }

    fn piece(&mut self) -> Result<Bytes, Error> {
        let mut piece = vec![0; if self.head.is_some() { 0 } else { self.left.min(PIECE_BYTES) }];
        self.decoder.read_exact(&mut piece).map_err(|_| damaged())?;
        self.left -= piece.len();
        // Reading the end checks the checksum, before the last piece lets the message be decoded.
        if self.left == 0 {
            let has_ended = matches!(self.decoder.read(&mut [0]), Ok(0));
            let input = self.decoder.get_ref();
            if !has_ended || input.position() < input.get_ref().len() as u64 {
                return Err(damaged());
            }
        }
        Ok(self.head.take().unwrap_or(piece.into()))
    }
}

impl Iterator for Unpacked {
    type Item = Result<Bytes, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let piece = (self.head.is_some() || self.left > 0).then(|| self.piece())?;
        Some(piece.inspect_err(|_| (self.head, self.left) = (None, 0)))
    }
}

fn damaged() -> Error {
    Error::InvalidArgument(
        "the message is marked as compressed, but is not one whole stream of gzip".into(),
    )
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    fn packed(plain: &[u8]) -> Vec<u8> {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(plain).unwrap();
        encoder.finish().unwrap()
    }

    fn unpacked(packed: Vec<u8>) -> Result<Vec<u8>, Error> {
        Ok(Unpacked::new(packed)?.collect::<Result<Vec<_>, _>>()?.concat())
    }

    #[test]
    fn a_message_is_whole_and_as_long_as_it_says_or_is_refused() {
        for length in [0, 1, PIECE_BYTES, 3 * PIECE_BYTES + 5] {
            let plain = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
            let (sound, head) = (packed(&plain), (length as u32).to_be_bytes());
            assert_eq!(unpacked(sound.clone()).unwrap(), [&[0][..], &head, &plain].concat());
            assert_eq!(start_of(&sound[..sound.len() - 8], 1), plain[..length.min(1)]);
            // The checksum, and the lowest and the highest byte of the length.
            for back in [8, 4, 1] {
                let mut harmed = sound.clone();
                harmed[sound.len() - back] ^= 1;
                assert!(unpacked(harmed).is_err(), "{length} bytes, {back} from the end");
            }
            assert!(unpacked([&sound[..], &sound].concat()).is_err());
        }
        assert!(unpacked(b"plain".to_vec()).is_err());
    }
}
