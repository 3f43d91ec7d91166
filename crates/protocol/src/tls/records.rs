//! TLS 1.3 records after the handshake, as section 5 of RFC 8446 defines them.
//!
//! A record is a header of five bytes, the encrypted contents followed by one byte for their type, and
//! a tag. Its nonce is the key's IV combined with its number, and its header is authenticated too.

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets};

use crate::frames::Malformed;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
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

/// One direction's key.
struct Cipher {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// The number of the next record. Only [`Cipher::next_nonce`] changes it.
    sequence: u64,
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
            if self.sending.sequence >= RECORDS_PER_KEY {
                end += self.sending.seal(&KEY_UPDATE, HANDSHAKE, &mut buffer[end..])?;
                self.sending = Cipher::new(match &mut self.schedule {
                    KeySchedule::Client(schedule) => schedule.update_tx_secret()?,
                    KeySchedule::Server(schedule) => schedule.update_tx_secret()?,
                })?;
            }
            end += self.sending.seal(content, APPLICATION_DATA, &mut buffer[end..])?;
        }
        Ok(&buffer[..end])
    }

    /// Decrypts one whole record into `out`, which must have [`plaintext_room`] for it. Returns how
    /// many bytes of data it held. After an error, `out` holds nothing that may be used.
    pub fn open(&mut self, record: &[u8], out: &mut [u8]) -> Result<usize, Malformed> {
        let out = &mut out[..plaintext_room(record)];
        let (header, rest) = record.split_at(HEADER_BYTES);
        let (ciphertext, tag) = rest.split_at(out.len());
        let (nonce, key) = (self.receiving.next_nonce(), &self.receiving.key);
        key.open_separate_gather(nonce, Aad::from(header), ciphertext, tag, out)
            .map_err(|_| Malformed("a TLS record that fails its check"))?;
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

impl Cipher {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let unusable = || Error::General("an unusable traffic key".into());
        let (algorithm, key, iv) = match &secrets {
            Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(unusable()),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| unusable())?;
        let iv = iv.as_ref().try_into().map_err(|_| unusable())?;
        Ok(Self { key: LessSafeKey::new(key), iv, sequence })
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        let low = nonce[NONCE_LEN - size_of::<u64>()..].iter_mut();
        low.zip(self.sequence.to_be_bytes()).for_each(|(byte, number)| *byte ^= number);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    /// Writes one record at the start of `out`, and returns its length.
    fn seal(&mut self, content: &[u8], kind: u8, out: &mut [u8]) -> Result<usize, Error> {
        let record = &mut out[..content.len() + OVERHEAD_BYTES];
        let (header, rest) = record.split_at_mut(HEADER_BYTES);
        header[..3].copy_from_slice(&HEADER_START);
        header[3..].copy_from_slice(&(rest.len() as u16).to_be_bytes());
        let (ciphertext, end) = rest.split_at_mut(content.len());
        let (nonce, header) = (self.next_nonce(), Aad::from(&*header));
        self.key
            .seal_out_of_place_scatter(nonce, header, content, ciphertext, &[kind], end)
            .map_err(|_| Error::EncryptError)?;
        Ok(record.len())
    }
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
