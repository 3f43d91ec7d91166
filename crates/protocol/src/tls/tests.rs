//! Each end is tested against the other, and against the streams that come with rustls.

use std::os::unix::net::UnixStream;

use rustls::pki_types::PrivateKeyDer;
use rustls::{ClientConnection, RootCertStore, ServerConnection, StreamOwned};

use super::*;
use crate::access::ciphers;

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error>>;

/// A client and a server that trust each other, and have only the cipher with this number.
fn configs(cipher: usize) -> Outcome<(Arc<ClientConfig>, Arc<ServerConfig>)> {
    let made = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])?;
    let mut provider = (*ciphers()).clone();
    provider.cipher_suites = vec![provider.cipher_suites[cipher]];
    let (provider, mut roots) = (Arc::new(provider), RootCertStore::empty());
    roots.add(made.cert.der().clone())?;
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], key)?;
    server.send_tls13_tickets = 0;
    Ok((Arc::new(client), Arc::new(server)))
}

/// Lengths on both sides of a record's and a write's limits. Some messages end in zeros, as padding does.
fn messages() -> impl Iterator<Item = Vec<u8>> {
    let lengths = [1, 2, 100, 16_383, 16_384, 16_385, 60_000, 131_072, 131_073, 700_000, 3];
    lengths
        .into_iter()
        .map(|length| (0..length).map(|at| (at % 251 * (length % 3)) as u8).collect())
}

/// Sends each message from `asker` and has `echo` send it back. Both read in steps of odd sizes.
fn exchange(mut asker: impl Read + Write, mut echo: impl Read + Write + Send) -> Outcome {
    fn expect(stream: &mut impl Read, message: &[u8], step: usize) -> io::Result<()> {
        let mut got = vec![0; message.len()];
        got.chunks_mut(step).try_for_each(|part| stream.read_exact(part))?;
        assert!(got == message, "a message of {} bytes changed", message.len());
        Ok(())
    }
    std::thread::scope(|scope| {
        // The echo's end stays open until both are done, since a key update may follow the last message.
        let echoing = scope.spawn(move || {
            for message in messages() {
                expect(&mut echo, &message, 40_001)?;
                echo.write_all(&message).and_then(|()| echo.flush())?;
            }
            io::Result::Ok(echo)
        });
        for (message, step) in messages().zip([7, 50_000].into_iter().cycle()) {
            asker.write_all(&message).and_then(|()| asker.flush())?;
            expect(&mut asker, &message, step)?;
        }
        echoing.join().expect("the echo does not panic")?;
        Ok(())
    })
}

/// A client's end and the server's socket, from which the preamble has been read.
fn connected(config: Arc<ClientConfig>) -> Outcome<(TlsStream<UnixStream>, UnixStream)> {
    let (near, mut far) = UnixStream::pair()?;
    let mut client = TlsStream::connect(near, config)?;
    client.flush()?;
    far.read_exact(&mut [0; TLS_PREAMBLE.len()])?;
    Ok((client, far))
}

#[test]
fn both_ends_agree_with_rustls_and_each_other() -> Outcome {
    for cipher in 0..ciphers().cipher_suites.len() {
        let (client, server) = configs(cipher)?;
        let (ours, far) = connected(client.clone())?;
        exchange(ours, StreamOwned::new(ServerConnection::new(server.clone())?, far))?;

        let (near, far) = UnixStream::pair()?;
        let theirs = ClientConnection::new(client.clone(), SERVER_NAME.try_into()?)?;
        exchange(StreamOwned::new(theirs, near), TlsStream::accept(far, server.clone())?)?;

        let (ours, far) = connected(client)?;
        exchange(ours, TlsStream::accept(far, server)?)?;
    }
    Ok(())
}

/// A socket that delivers its bytes in pieces of random sizes.
struct Uneven(UnixStream, fastrand::Rng);

fn any_size(random: &mut fastrand::Rng) -> usize {
    let bits = random.u32(..18);
    random.usize(1..=1 << bits)
}

impl Read for Uneven {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (&self.0).take(any_size(&mut self.1) as u64).read(buffer)
    }
}

impl Write for Uneven {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn bytes_arrive_whole_however_writes_packets_and_reads_divide_them() -> Outcome {
    let ((client, server), mut random) = (configs(0)?, fastrand::Rng::with_seed(1));
    let (mut client, far) = connected(client)?;
    let mut server = TlsStream::accept(Uneven(far, random.fork()), server)?;
    let (mut sent, mut got, mut sizes) = (vec![0; 16 << 20], Vec::new(), random.fork());
    random.fill(&mut sent);
    let (mut rest, length) = (&sent[..], sent.len());
    std::thread::scope(|scope| {
        let got = &mut got;
        scope.spawn(move || {
            while got.len() < length {
                let mut buffer = vec![0; any_size(&mut sizes)];
                let bytes = server.read(&mut buffer).expect("the stream is sound");
                got.extend_from_slice(&buffer[..bytes]);
            }
        });
        while !rest.is_empty() {
            rest = &rest[client.write(&rest[..any_size(&mut random).min(rest.len())])?..];
        }
        client.flush()
    })?;
    assert!(got == sent);
    Ok(())
}

/// A rustls stream that changes its keys, and asks its peer to, after each message.
struct Rekeying(StreamOwned<ClientConnection, UnixStream>);

impl Read for Rekeying {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for Rekeying {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.conn.refresh_traffic_keys().map_err(io::Error::other)?;
        self.0.flush()
    }
}

#[test]
fn messages_arrive_whole_through_key_updates() -> Outcome {
    for cipher in 0..ciphers().cipher_suites.len() {
        let ((client, server), (near, far)) = (configs(cipher)?, UnixStream::pair()?);
        let theirs = ClientConnection::new(client, SERVER_NAME.try_into()?)?;
        exchange(Rekeying(StreamOwned::new(theirs, near)), TlsStream::accept(far, server)?)?;
    }
    Ok(())
}

#[test]
fn a_peer_that_sends_only_key_updates_is_given_up() -> Outcome {
    let ((client, server), (near, far)) = (configs(0)?, UnixStream::pair()?);
    let mut peer = StreamOwned::new(ClientConnection::new(client, SERVER_NAME.try_into()?)?, near);
    let mut server = TlsStream::accept(far, server)?;
    std::thread::spawn(move || {
        peer.flush()?;
        for _ in 0..100 {
            peer.conn.refresh_traffic_keys().map_err(io::Error::other)?;
            peer.flush()?;
        }
        peer.write_all(b"late")?;
        peer.read(&mut [0])
    });
    let error = server.read(&mut [0; 4]).err().ok_or("the updates were all accepted")?;
    assert!(error.to_string().contains("TooManyKeyUpdateRequests"), "{error}");
    Ok(())
}

#[test]
fn a_server_with_another_certificate_is_sent_nothing() -> Outcome {
    let (mut client, far) = connected(configs(0)?.0)?;
    let mut impostor = TlsStream::accept(far, configs(0)?.1)?;
    let impostor = std::thread::spawn(move || impostor.read(&mut [0; 10]));
    assert!(client.write(b"token").is_err() && client.write(b"token").is_err());
    drop(client);
    assert!(impostor.join().is_ok_and(|read| read.is_err()));
    Ok(())
}

#[test]
fn a_changed_repeated_or_dropped_record_ends_the_stream() -> Outcome {
    const RECORD_BYTES: usize = 27;
    // Flips a bit in each byte of the second record in turn, then repeats the first, then drops it.
    for attack in 0..RECORD_BYTES + 2 {
        let (client, server) = configs(0)?;
        let (mut client, far) = connected(client)?;
        let mut server = TlsStream::accept(far, server)?;
        std::thread::scope(|scope| {
            scope.spawn(|| client.write_all(b"hello"));
            server.read_exact(&mut [0; 5])
        })?;
        server.write_all(b"first").and_then(|()| server.write_all(b"later"))?;
        let mut records = vec![0; 2 * RECORD_BYTES];
        client.socket().read_exact(&mut records)?;
        match attack.checked_sub(RECORD_BYTES) {
            None => records[RECORD_BYTES + attack] ^= 1,
            Some(0) => records.copy_within(..RECORD_BYTES, RECORD_BYTES),
            Some(_) => drop(records.drain(..RECORD_BYTES)),
        }
        server.socket().write_all(&records)?;
        drop(server);
        let mut got = Vec::new();
        assert!(client.read_to_end(&mut got).is_err());
        assert!(b"first".starts_with(&got), "attack {attack} delivered {got:?}");
        assert!(client.read(&mut [0]).is_err(), "the stream went on after attack {attack}");
    }
    Ok(())
}
