//! The key for one direction of a TLS connection, in whichever library is faster on this processor.
//!
//! AWS-LC has AES-GCM in 512-bit instructions and needs no copy, but without those it falls back to
//! 128 bits. *ring* has it in 256 bits, which is the most that AMD's Zen 3 and Intel's desktops can do.

use ::ring::aead as ring;
use aws_lc_rs::aead as aws;
use rustls::{ConnectionTrafficSecrets, Error};

pub const TAG_BYTES: usize = 16;
const NONCE_BYTES: usize = 12;

pub struct Cipher {
    key: Key,
    iv: [u8; NONCE_BYTES],
    /// The number of the next record. Only [`Cipher::next_nonce`] changes it.
    sequence: u64,
}

enum Key {
    AwsLc(aws::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

impl Cipher {
    /// Makes a cipher from the number of the next record and the secrets that rustls derived.
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let unusable = || Error::General("an unusable traffic key".into());
        let (in_aws, in_ring, key, iv) = match &secrets {
            Aes128Gcm { key, iv } => (&aws::AES_128_GCM, &ring::AES_128_GCM, key, iv),
            Aes256Gcm { key, iv } => (&aws::AES_256_GCM, &ring::AES_256_GCM, key, iv),
            Chacha20Poly1305 { key, iv } => {
                (&aws::CHACHA20_POLY1305, &ring::CHACHA20_POLY1305, key, iv)
            }
            _ => return Err(unusable()),
        };
        let key = key.as_ref();
        // Unit tests use both libraries on any processor.
        let uses_ring = if cfg!(test) { key[0] % 2 == 0 } else { is_ring_faster() };
        let key = if uses_ring {
            let key = ring::UnboundKey::new(in_ring, key).map_err(|_| unusable())?;
            Key::Ring(Box::new(ring::LessSafeKey::new(key)))
        } else {
            let key = aws::UnboundKey::new(in_aws, key).map_err(|_| unusable())?;
            Key::AwsLc(aws::LessSafeKey::new(key))
        };
        Ok(Self { key, iv: iv.as_ref().try_into().map_err(|_| unusable())?, sequence })
    }

    /// How many records this key has been used for.
    pub fn records(&self) -> u64 {
        self.sequence
    }

    /// Fills `out` with `content` and the byte `kind`, both encrypted, and then the tag.
    pub fn seal(&mut self, header: &[u8], content: &[u8], kind: u8, out: &mut [u8]) -> Option<()> {
        let nonce = self.next_nonce();
        match &self.key {
            Key::AwsLc(key) => {
                let (nonce, header) =
                    (aws::Nonce::assume_unique_for_key(nonce), aws::Aad::from(header));
                let (ciphertext, end) = out.split_at_mut(content.len());
                key.seal_out_of_place_scatter(nonce, header, content, ciphertext, &[kind], end).ok()
            }
            Key::Ring(key) => {
                let (nonce, header) =
                    (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(header));
                let (text, tag) = out.split_at_mut(content.len() + 1);
                text[..content.len()].copy_from_slice(content);
                text[content.len()] = kind;
                tag.copy_from_slice(
                    key.seal_in_place_separate_tag(nonce, header, text).ok()?.as_ref(),
                );
                Some(())
            }
        }
    }

    /// Checks what [`Cipher::seal`] wrote, and decrypts it into `out`, which is a tag shorter.
    pub fn open(&mut self, header: &[u8], sealed: &[u8], out: &mut [u8]) -> Option<()> {
        let (nonce, (ciphertext, tag)) =
            (self.next_nonce(), sealed.split_last_chunk::<TAG_BYTES>()?);
        match &self.key {
            Key::AwsLc(key) => {
                let (nonce, header) =
                    (aws::Nonce::assume_unique_for_key(nonce), aws::Aad::from(header));
                key.open_separate_gather(nonce, header, ciphertext, tag, out).ok()
            }
            Key::Ring(key) => {
                let (nonce, header) =
                    (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(header));
                out.copy_from_slice(ciphertext);
                key.open_in_place_separate_tag(nonce, header, (*tag).into(), out, 0..)
                    .ok()
                    .map(drop)
            }
        }
    }

    /// The IV combined with the record's number, as section 5.3 of RFC 8446 says.
    fn next_nonce(&mut self) -> [u8; NONCE_BYTES] {
        let mut nonce = self.iv;
        let low = nonce[NONCE_BYTES - size_of::<u64>()..].iter_mut();
        low.zip(self.sequence.to_be_bytes()).for_each(|(byte, number)| *byte ^= number);
        self.sequence += 1;
        nonce
    }
}

fn is_ring_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}
