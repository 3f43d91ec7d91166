//! TLS 1.3 records after the handshake, as section 5 of RFC 8446 defines them.
//!
//! A record is a header of five bytes, the encrypted contents followed by one byte for their type, and
//! a tag, which authenticates the header too.

use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{Error, ExtractedSecrets};

use super::cipher::{Cipher, TAG_BYTES};
use crate::frames::Malformed;

const HEADER_BYTES: usize = 5;
const MAX_CONTENT_BYTES: usize = 1 << 14;
/// What a record adds to its contents.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
pub const MAX_RECORD_BYTES: usize = MAX_CONTENT_BYTES + OVERHEAD_BYTES;

/// Types of contents.
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// How every encrypted record begins. Its length follows.
const HEADER_START: [u8; 3] = [APPLICATION_DATA, 3, 3];
/// The message that says "my next record has the next key". It asks for no answer.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

/// AES-GCM is safe for 2^24.5 records under one key (section 5.5). Unit tests change keys often.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 7 } else { 1 << 23 };

/// Rustls's secrets, from which it derives each next key.
pub enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// Encrypts what one end sends, and decrypts what it receives.
pub struct Records {
    schedule: KeySchedule,
    sending: Cipher,
    receiving: Cipher,
}

impl Records {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<Self, Error> {
        Ok(Self {
            schedule,
            sending: Cipher::new(secrets.tx)?,
            receiving: Cipher::new(secrets.rx)?,
        })
    }

    /// Encrypts `plaintext` into the start of `buffer`, which only ever grows. Returns the records.
    pub fn seal<'a>(
        &mut self,
        plaintext: &[u8],
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Error> {
        let contents = plaintext.chunks(MAX_CONTENT_BYTES);
        let most = plaintext.len() + contents.len() * (2 * OVERHEAD_BYTES + KEY_UPDATE.len());
        buffer.resize(buffer.len().max(most), 0);
        let mut end = 0;
        for content in contents {
            if self.sending.records() >= RECORDS_PER_KEY {
                end += seal(&mut self.sending, &KEY_UPDATE, HANDSHAKE, &mut buffer[end..])?;
                self.sending = Cipher::new(match &mut self.schedule {
                    KeySchedule::Client(schedule) => schedule.update_tx_secret()?,
                    KeySchedule::Server(schedule) => schedule.update_tx_secret()?,
                })?;
            }
            end += seal(&mut self.sending, content, APPLICATION_DATA, &mut buffer[end..])?;
        }
        Ok(&buffer[..end])
    }

    /// Decrypts one whole record into `out`, which must have [`plaintext_room`] for it. Returns how
    /// many bytes of data it held. After an error, `out` holds nothing that may be used.
    pub fn open(&mut self, record: &[u8], out: &mut [u8]) -> Result<usize, Malformed> {
        let out = &mut out[..plaintext_room(record)];
        let (header, rest) = record.split_at(HEADER_BYTES);
        self.receiving
            .open(header, rest, out)
            .ok_or(Malformed("a TLS record that fails its check"))?;
        // Any zeros after the type are padding.
        let end = out.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        match out[end] {
            APPLICATION_DATA => Ok(end),
            HANDSHAKE if out[..end] == KEY_UPDATE => {
                let next = match &mut self.schedule {
                    KeySchedule::Client(schedule) => schedule.update_rx_secret(),
                    KeySchedule::Server(schedule) => schedule.update_rx_secret(),
                };
                self.receiving =
                    next.and_then(Cipher::new).map_err(|_| Malformed("no next TLS key"))?;
                Ok(0)
            }
            _ => Err(Malformed("a TLS alert or an unexpected TLS message")),
        }
    }
}

/// Writes one record at the start of `out`, and returns its length.
fn seal(cipher: &mut Cipher, content: &[u8], kind: u8, out: &mut [u8]) -> Result<usize, Error> {
    let record = &mut out[..content.len() + OVERHEAD_BYTES];
    let (header, rest) = record.split_at_mut(HEADER_BYTES);
    header[..3].copy_from_slice(&HEADER_START);
    header[3..].copy_from_slice(&(rest.len() as u16).to_be_bytes());
    cipher.seal(header, content, kind, rest).ok_or(Error::EncryptError)?;
    Ok(record.len())
}

/// The length of the record that `bytes` begin with, if all of it is there.
pub fn record_bytes(bytes: &[u8]) -> Result<Option<usize>, Malformed> {
    let Some(&[start @ .., high, low]) = bytes.first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    if start != HEADER_START || !(OVERHEAD_BYTES..=MAX_RECORD_BYTES).contains(&length) {
        return Err(Malformed("not a TLS record"));
    }
    Ok((length <= bytes.len()).then_some(length))
}

/// How much room decrypting a whole record takes.
pub fn plaintext_room(record: &[u8]) -> usize {
    record.len() - HEADER_BYTES - TAG_BYTES
}
