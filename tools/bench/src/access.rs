//! The credentials with which the conductor reaches a cluster under TLS.

use std::path::PathBuf;

use shoal_protocol::Dialer;

/// A token and a certificate authority. By default they are `SHOAL_TOKEN` and `SHOAL_TLS_CA`, if those are set.
#[derive(Clone, Default)]
pub struct Access {
    pub(crate) token: Option<String>,
    pub(crate) tls_ca: Option<PathBuf>,
}

impl Access {
    pub(crate) fn dialer(&self) -> anyhow::Result<Dialer> {
        Ok(Dialer::new(self.token.as_deref(), self.tls_ca.as_deref())?)
    }
}
