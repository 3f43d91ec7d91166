//! Makes a cluster's certificates and tokens.
//!
//! A new certificate authority signs the one certificate that all servers share. Its key is then
//! discarded, so no other server certificate can ever be made. Neither certificate expires, since an
//! expiry date would only add a way to fail. If a key is stolen, make new ones.

use std::fs::{DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SignatureAlgorithm,
};
use shoal_protocol::access::{Right, SERVER_NAME};

use super::{AUTHORITY, CERTIFICATE, KEY, OWN_TOKEN, TOKENS, fingerprint};

/// It is as strong as the cipher and the key exchange. With P-384, a handshake takes many times the CPU.
static ALGORITHM: &SignatureAlgorithm = &PKCS_ECDSA_P256_SHA256;

/// Writes new keys into `out`, which must not exist: `server/` for the servers, and for clients
/// `ca.pem`, `read.token`, `write.token` and `admin.token`. Only this user can read them.
pub fn make(out: &Path) -> io::Result<()> {
    let server = out.join("server");
    for folder in [out, &server] {
        DirBuilder::new().mode(0o700).create(folder)?;
    }
    let [authority, certificate, key] = certificates().map_err(io::Error::other)?;
    write(&out.join(AUTHORITY), &authority)?;
    write(&server.join(AUTHORITY), &authority)?;
    write(&server.join(CERTIFICATE), &certificate)?;
    write(&server.join(KEY), &key)?;

    let mut tokens = String::from(
        "# A right, the SHA-256 of a token that has it, and any limits: graph=NAME priority=normal\n",
    );
    for right in Right::ALL {
        let token = format!("shoal-{right}-{}", hex::encode(rand::random::<[u8; 32]>()));
        let path = match right {
            Right::Server => server.join(OWN_TOKEN),
            _ => out.join(format!("{right}.token")),
        };
        write(&path, &token)?;
        tokens += &format!("{right} {}\n", fingerprint(token.as_bytes()));
    }
    write(&server.join(TOKENS), &tokens)
}

/// The authority's certificate, the servers' certificate and its key, in PEM.
fn certificates() -> Result<[String; 3], rcgen::Error> {
    let mut authority = CertificateParams::default();
    let name = format!("Shoal cluster {:016x}", rand::random::<u64>());
    authority.distinguished_name.push(DnType::CommonName, name);
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    authority.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate_for(ALGORITHM)?)?;

    let mut server = CertificateParams::new([SERVER_NAME.to_owned()])?;
    server.distinguished_name.push(DnType::CommonName, SERVER_NAME);
    server.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    server.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate_for(ALGORITHM)?;
    Ok([authority.pem(), server.signed_by(&key, &authority)?.pem(), key.serialize_pem()])
}

fn write(path: &Path, contents: &str) -> io::Result<()> {
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()
}
