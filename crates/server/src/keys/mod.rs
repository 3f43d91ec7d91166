//! A server's keys, with which it proves its identity and authorizes callers.
//!
//! They are a folder, the same on every server, which [`make`] writes. It holds the certificate and
//! its key, the CA certificate, this server's own token, and the list of accepted tokens. That list
//! has only their hashes. So a server's disk reveals no client's token, and the time of a look-up
//! does not reveal how much of a guess was right.

mod grant;
mod make;

use std::collections::HashMap;
use std::fmt::Display;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ring::digest::{SHA256, digest};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use shoal_protocol::access::{Right, Token, ciphers};
use shoal_protocol::reads::Pass;
use shoal_protocol::{Dialer, Error};

pub(crate) use self::grant::{Grant, parse_tokens};
pub use self::make::make;
use crate::StartError;

const AUTHORITY: &str = "ca.pem";
const CERTIFICATE: &str = "cert.pem";
const KEY: &str = "key.pem";
const OWN_TOKEN: &str = "server.token";
const TOKENS: &str = "tokens";

/// Decides who is let in. The default has no keys, and lets everybody do everything.
#[derive(Clone, Default)]
pub struct Keys(Option<Arc<Loaded>>);

struct Loaded {
    tls: Arc<ServerConfig>,
    reads_tls: Arc<ServerConfig>,
    dialer: Dialer,
    authority: PathBuf,
    /// What each accepted token allows, by the token's [`fingerprint`].
    rights: HashMap<String, Arc<Grant>>,
}

/// The credentials that a caller has presented.
#[derive(Clone, Copy)]
pub(crate) enum Shown<'a> {
    /// The call came over the network without TLS, so any token in it is not a secret and does not
    /// count.
    InTheClear,
    /// The caller's token, which is empty if it gave none.
    Token(&'a [u8]),
}

impl Keys {
    /// Reads a server's folder of keys.
    pub(crate) fn load(folder: &Path) -> Result<Self, StartError> {
        let unusable = |name: &str, cause: &dyn Display| StartError::Keys {
            path: folder.join(name),
            cause: cause.to_string(),
        };
        let read = |name| fs::read_to_string(folder.join(name)).map_err(|e| unusable(name, &e));
        for name in [KEY, OWN_TOKEN] {
            let facts = fs::metadata(folder.join(name)).map_err(|e| unusable(name, &e))?;
            if facts.permissions().mode() & 0o007 != 0 {
                return Err(unusable(name, &"other users have access to it, so run chmod 600"));
            }
        }
        let token: Token = read(OWN_TOKEN)?.parse().map_err(|e| unusable(OWN_TOKEN, &e))?;
        let rights = parse_tokens(&read(TOKENS)?).map_err(|e| unusable(TOKENS, &e))?;
        if rights.get(&fingerprint(token.reveal().as_bytes())).map(|it| it.right)
            != Some(Right::Server)
        {
            return Err(unusable(TOKENS, &"it does not list this server's own token"));
        }
        let dialer = Dialer::secure(Some(token), &folder.join(AUTHORITY));
        let dialer = dialer.map_err(|e| StartError::Config(e.to_string()))?;

        let chain =
            CertificateDer::pem_slice_iter(read(CERTIFICATE)?.as_bytes()).flatten().collect();
        // The parser's own error is discarded, since it may quote the private key.
        let key = PrivateKeyDer::from_pem_slice(read(KEY)?.as_bytes());
        let key = key.map_err(|_| unusable(KEY, &"it holds no private key"))?;
        let mut tls = ServerConfig::builder_with_provider(ciphers())
            .with_safe_default_protocol_versions()
            .and_then(|tls| tls.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|e| unusable(CERTIFICATE, &e))?;
        tls.send_tls13_tickets = 0;
        let reads_tls = tls.clone();
        tls.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self(Some(Arc::new(Loaded {
            tls: tls.into(),
            reads_tls: reads_tls.into(),
            dialer,
            authority: folder.join(AUTHORITY),
            rights,
        }))))
    }

    /// How this server reaches the others.
    pub(crate) fn dialer(&self) -> Dialer {
        self.0.as_ref().map(|keys| keys.dialer.clone()).unwrap_or_default()
    }

    /// TLS for the connections that read batches.
    pub(crate) fn reads_tls(&self) -> Option<Arc<ServerConfig>> {
        Some(self.0.as_ref()?.reads_tls.clone())
    }

    /// TLS for HTTP and gRPC.
    pub(crate) fn tls(&self) -> Option<Arc<ServerConfig>> {
        Some(self.0.as_ref()?.tls.clone())
    }

    /// Whether callers need TLS and a token.
    pub(crate) fn are_needed(&self) -> bool {
        self.0.is_some()
    }

    /// The right that a caller has, if any. Without keys, everybody has every right.
    pub(crate) fn right_of(&self, shown: Shown) -> Option<Right> {
        let Some(keys) = &self.0 else { return Some(Right::Server) };
        let Shown::Token(token @ [_, ..]) = shown else { return None };
        keys.rights.get(&fingerprint(token)).map(|grant| grant.right)
    }

    /// The grant of the token for which a pass to the Unix socket was given, if that is what a caller has `shown`.
    pub(crate) fn redeem(&self, socket: Pass, shown: &[u8]) -> Option<Arc<Grant>> {
        let mut grants = self.0.as_ref()?.rights.values();
        grants.find(|it| socket.for_holder(it.holder).is_shown_by(shown)).cloned()
    }

    /// The file with which a client in this server checks the others' certificates.
    pub(crate) fn authority(&self) -> Option<PathBuf> {
        Some(self.0.as_ref()?.authority.clone())
    }

    /// Lets a caller do what needs this right, or says why not.
    pub(crate) fn admit(&self, shown: Shown, needed: Right) -> Result<Arc<Grant>, Error> {
        let Some(keys) = &self.0 else { return Ok(Grant::ALL.into()) };
        let why = match shown {
            Shown::InTheClear => {
                "this cluster needs TLS and a token: give its ca.pem as tls_ca or \
                                  SHOAL_TLS_CA, and a token as token or SHOAL_TOKEN"
                    .into()
            }
            Shown::Token([]) => {
                format!(
                    "this needs a token with the {needed} right: give it as token or SHOAL_TOKEN"
                )
            }
            Shown::Token(token) => match keys.rights.get(&fingerprint(token)) {
                Some(held) if held.right >= needed => return Ok(held.clone()),
                Some(held) => {
                    format!("this needs the {needed} right, and the token has only {}", held.right)
                }
                None => "this cluster does not know the token: ask its operator for one".into(),
            },
        };
        Err(Error::Unauthorized(why))
    }
}

/// A token's SHA-256, as `sha256sum` prints it.
fn fingerprint(token: &[u8]) -> String {
    hex::encode(digest(&SHA256, token))
}
