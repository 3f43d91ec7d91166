//! Access rights, and the tokens with which clients prove them.
//!
//! A *token* is a random secret that gives one [`Right`]. It travels only inside TLS: as a bearer
//! header in gRPC, and in the greeting with which a client opens a connection for batches. A server is
//! known by its certificate, which must be for [`SERVER_NAME`] and signed by the cluster's own
//! authority. No host name is in it, so machines can come and go without new certificates.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, aws_lc_rs, ring};

use crate::Error;

/// The name in every server's certificate.
pub const SERVER_NAME: &str = "shoal";

/// What a token allows. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// Batches, rows, snapshots, the status and metrics.
    Read,
    /// Writes and pins.
    Write,
    /// Imports, and changes to the roster.
    Admin,
    /// What servers ask of each other.
    Server,
}

impl Right {
    /// All of them, least first.
    pub const ALL: [Self; 4] = [Self::Read, Self::Write, Self::Admin, Self::Server];
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
            Self::Server => "server",
        })
    }
}

/// A secret: up to 255 printable characters. It does not show in any message or log.
#[derive(Clone, PartialEq, Eq)]
pub struct Token(String);

impl Token {
    /// The secret itself.
    pub fn reveal(&self) -> &str {
        &self.0
    }
}

impl FromStr for Token {
    type Err = Error;

    /// Space around it is dropped, so that a file's contents can be given as they are.
    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        if !(1..=255).contains(&text.len()) || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            let why = "that is not a token: give the contents of a .token file from `shoal keys`";
            return Err(Error::Unauthorized(why.into()));
        }
        Ok(Self(text.to_owned()))
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

/// The ciphers of TLS 1.3. The fastest comes first, since every byte of every batch is encrypted.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, as docs/security.md says")]
pub fn ciphers() -> Arc<CryptoProvider> {
    use ring::kx_group;

    let cipher_suites = vec![
        match has_512_bit_aes() {
            true => aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
            false => ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        },
        ring::cipher_suite::TLS13_AES_256_GCM_SHA384,
        ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // A client offers a share for the first. *Ring* has only generic code for P-384, which takes three times as long.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
}

/// AWS-LC has AES-GCM for vectors of 512 bits, and *ring* for those of 256. Each is the faster where that is the widest.
fn has_512_bit_aes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("vaes");
    #[cfg(not(target_arch = "x86_64"))]
    false
}
