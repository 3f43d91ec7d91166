//! Checks the three bytes of an encrypted record that rustls does not authenticate.
//!
//! A record's header has its type, a version and its length. The first two never vary once records are
//! encrypted, and rustls decrypts a record as if they were right. With this check, a change to any byte
//! of such a record ends the stream.

use std::io::{self, Read};

use crate::frames::Malformed;

/// The type and the version of every encrypted record.
const ENCRYPTED: [u8; 3] = [23, 3, 3];
const HEADER_BYTES: usize = 5;

/// Follows the records that come from a peer.
#[derive(Default)]
pub(super) struct Headers {
    /// What has come of the next header.
    header: Vec<u8>,
    /// How much of the present record's body has yet to come.
    body_bytes: usize,
    record_bytes: usize,
    is_encrypted: bool,
    was_changed: bool,
}

impl Headers {
    /// Follows all that is read from `source`.
    pub fn following(&mut self, source: impl Read) -> impl Read {
        Following(self, source)
    }

    /// How much has come of a record that is not yet whole.
    pub fn bytes_of_record(&self) -> usize {
        if self.body_bytes > 0 { self.record_bytes - self.body_bytes } else { self.header.len() }
    }

    /// How much has yet to come before the next record's body.
    pub fn bytes_to_next_body(&self) -> usize {
        self.body_bytes + HEADER_BYTES - self.header.len()
    }

    fn follow(&mut self, mut bytes: &[u8]) {
        loop {
            let skipped = self.body_bytes.min(bytes.len());
            self.body_bytes -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return };
            bytes = rest;
            self.header.push(byte);
            if let Ok([kind @ .., high, low]) = <[u8; HEADER_BYTES]>::try_from(&self.header[..]) {
                self.is_encrypted |= kind[0] == ENCRYPTED[0];
                self.was_changed |= self.is_encrypted && kind != ENCRYPTED;
                self.body_bytes = u16::from_be_bytes([high, low]).into();
                self.record_bytes = HEADER_BYTES + self.body_bytes;
                self.header.clear();
            }
        }
    }

    /// Fails for good once a header has been wrong.
    pub fn verdict(&self) -> Result<(), Malformed> {
        if self.was_changed { Err(Malformed("a TLS record with a changed header")) } else { Ok(()) }
    }
}

struct Following<'a, R>(&'a mut Headers, R);

impl<R: Read> Read for Following<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.read(buffer).inspect(|&bytes| self.0.follow(&buffer[..bytes]))
    }
}
