//! Mutual authentication from one key. Each side shows the raw public key (RFC 7250) and proves that it has the
//! secret, so there are no certificates to issue or to expire, and no clock matters.
//!
//! A handshake costs the side that answers a key exchange and a signature before it knows who is calling. So a caller's
//! hello also carries a *pass*, a nonce and its HMAC under the key, which is cheap to check. It earns a place in the
//! queue, and nothing else.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ring::hmac;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, DigitallySignedStruct, DistinguishedName, OtherError,
    ServerConfig, ServerConnection, SignatureScheme, StreamOwned,
};
use upwell_protocol::{codec::FORMAT_VERSION, wire::Hello};

use crate::{Error, Fingerprint, Key, frame, random};

/// A pass travels as the name of a protocol that nobody speaks: this, the nonce, and the HMAC.
const PASS_PREFIX: &[u8] = b"upwell-pass/";
const NONCE_BYTES: usize = 8;
const PASS_BYTES: usize = PASS_PREFIX.len() + NONCE_BYTES + ring::digest::SHA256_OUTPUT_LEN;

/// A blocking connection whose handshake is done.
pub type Stream = StreamOwned<ClientConnection, TcpStream>;

/// Both ends of a cluster's connections. It is cheap to clone.
#[derive(Clone, Debug)]
pub struct Tls {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pass_key: hmac::Key,
}

impl Tls {
    pub fn new(key: &Key) -> Self {
        Self::speaking(key, FORMAT_VERSION)
    }

    fn speaking(key: &Key, version: u32) -> Self {
        #[allow(
            deprecated,
            reason = "ring has no post-quantum key exchange, but the provider that has is a heavy build"
        )]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = Arc::new(SameKey { ours: key.identity().cert[0].clone(), provider: provider.clone() });
        let protocol = format!("upwell/{version}").into_bytes();

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.identity().clone())));
        client.alpn_protocols = vec![protocol.clone()];
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key.identity().clone())));
        server.alpn_protocols = vec![protocol];
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Tls { client: Arc::new(client), server: Arc::new(server), pass_key: key.pass_key() }
    }

    /// The state of a connection that this side opens. Its errors say more once they are turned into an [`Error`].
    pub fn connect(&self) -> ClientConnection {
        let name = ServerName::try_from("upwell").expect("this is a valid name");
        let nonce = random::<NONCE_BYTES>();
        let mut protocols = self.client.alpn_protocols.clone();
        protocols.push([PASS_PREFIX, &nonce, hmac::sign(&self.pass_key, &nonce).as_ref()].concat());
        ClientConnection::new_with_alpn(self.client.clone(), name, protocols).expect("the configuration is valid")
    }

    /// The nonce of the pass in a caller's first bytes, if it was made with the key. Whoever has seen it can repeat it.
    pub fn check_pass(&self, hello: &[u8]) -> Option<u64> {
        let pass = hello.windows(PASS_BYTES).find_map(|window| window.strip_prefix(PASS_PREFIX))?;
        let (nonce, tag) = pass.split_first_chunk::<NONCE_BYTES>()?;
        hmac::verify(&self.pass_key, nonce, tag).ok().map(|()| u64::from_le_bytes(*nonce))
    }

    /// The state of a connection that the other side opened. It yields no plaintext until that side has proved itself.
    pub fn accept(&self) -> ServerConnection {
        ServerConnection::new(self.server.clone()).expect("the configuration is valid")
    }

    /// Connects and shakes hands. What is left of `timeout` stays on the socket, for each later read and write.
    pub fn dial(&self, endpoint: SocketAddr, timeout: Duration) -> Result<Stream, Error> {
        self.dial_through(None, endpoint, timeout)
    }

    /// The same, by way of another node if there is a `relay`.
    pub fn dial_through(&self, relay: Option<SocketAddr>, to: SocketAddr, timeout: Duration) -> Result<Stream, Error> {
        let deadline = Instant::now() + timeout;
        let socket = TcpStream::connect_timeout(&relay.unwrap_or(to), timeout)?;
        socket.set_nodelay(true)?;
        let mut stream = self.shake_hands(socket, deadline)?;
        if relay.is_none() {
            return Ok(stream);
        }
        stream.write_all(&frame::encode(&Hello::Relay(to)))?;
        stream.flush()?;
        stream.read_exact(&mut [0]).map_err(name_timeout)?;
        self.shake_hands(stream.sock, deadline)
    }

    fn shake_hands(&self, mut socket: TcpStream, deadline: Instant) -> Result<Stream, Error> {
        let mut connection = self.connect();
        while connection.is_handshaking() {
            let left = deadline.saturating_duration_since(Instant::now());
            if left.is_zero() {
                return Err(Error::Io(io::ErrorKind::TimedOut.into()));
            }
            socket.set_read_timeout(Some(left))?;
            socket.set_write_timeout(Some(left))?;
            connection.complete_io(&mut socket).map_err(name_timeout)?;
        }
        Ok(StreamOwned::new(connection, socket))
    }
}

/// A blocking socket reports its timeout as "try again", which tells a person nothing.
pub fn name_timeout(error: io::Error) -> io::Error {
    if error.kind() == io::ErrorKind::WouldBlock { io::ErrorKind::TimedOut.into() } else { error }
}

/// Asks which cluster a node belongs to. The answer is unproven, and good only for choosing a key to try.
pub(crate) fn identify(endpoint: SocketAddr, timeout: Duration) -> Result<Fingerprint, Error> {
    match Tls::new(&Key::generate()).dial(endpoint, timeout) {
        Err(Error::WrongKey { theirs, .. }) => Ok(theirs),
        Err(error) => Err(error),
        Ok(_) => unreachable!("nobody else has a key that was just made"),
    }
}

/// Accepts only a peer that has our own key.
#[derive(Debug)]
struct SameKey {
    ours: CertificateDer<'static>,
    provider: Arc<CryptoProvider>,
}

type Verdict<T> = Result<T, rustls::Error>;

impl SameKey {
    fn check_key(&self, theirs: &CertificateDer) -> Verdict<()> {
        if *theirs == self.ours {
            return Ok(());
        }
        let error = Error::WrongKey { ours: Fingerprint::of(&self.ours), theirs: Fingerprint::of(theirs) };
        Err(CertificateError::Other(OtherError(Arc::new(error))).into())
    }

    fn check_signature(&self, message: &[u8], signed: &DigitallySignedStruct) -> Verdict<HandshakeSignatureValid> {
        let key = SubjectPublicKeyInfoDer::from(self.ours.as_ref());
        verify_tls13_signature_with_raw_key(message, &key, signed, &self.provider.signature_verification_algorithms)
    }
}

/// The methods that the two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Verdict<HandshakeSignatureValid> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Verdict<HandshakeSignatureValid> {
            self.check_signature(message, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameKey {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        theirs: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Verdict<ServerCertVerified> {
        self.check_key(theirs).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for SameKey {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        theirs: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Verdict<ClientCertVerified> {
        self.check_key(theirs).map(|()| ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::{net::TcpListener, thread};

    use rustls::sign::CertifiedKey;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Serves one connection, and returns the first byte of plaintext.
    fn serve(tls: Tls) -> (SocketAddr, thread::JoinHandle<Result<u8, Error>>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = listener.local_addr().unwrap();
        let server = thread::spawn(move || {
            let mut byte = [0];
            StreamOwned::new(tls.accept(), listener.accept()?.0).read_exact(&mut byte)?;
            Ok(byte[0])
        });
        (endpoint, server)
    }

    #[test]
    fn holders_of_one_key_can_talk() {
        let tls = Tls::new(&Key::generate());
        let (endpoint, server) = serve(tls.clone());
        tls.dial(endpoint, TIMEOUT).unwrap().write_all(&[7]).unwrap();
        assert_eq!(server.join().unwrap().unwrap(), 7);
    }

    #[test]
    fn a_stranger_learns_only_which_cluster_it_has_met() {
        let key = Key::generate();
        let (endpoint, server) = serve(Tls::new(&key));
        assert_eq!(identify(endpoint, TIMEOUT).unwrap(), key.fingerprint());
        assert!(server.join().unwrap().is_err());
    }

    #[test]
    fn a_client_without_the_secret_is_refused_whichever_public_key_it_shows() {
        let (key, other) = (Key::generate(), Key::generate());
        for shown in [&key, &other] {
            let forged = CertifiedKey::new(shown.identity().cert.clone(), other.identity().key.clone());
            let mut impostor = Tls::new(&key);
            Arc::make_mut(&mut impostor.client).client_auth_cert_resolver =
                Arc::new(AlwaysResolvesClientRawPublicKeys::new(Arc::new(forged)));
            let (endpoint, server) = serve(Tls::new(&key));
            let mut stream = impostor.dial(endpoint, TIMEOUT).unwrap();
            let _ = stream.write_all(&[7]);
            assert!(matches!(server.join().unwrap(), Err(Error::Tls(_) | Error::WrongKey { .. })));
        }
    }

    #[test]
    fn another_version_is_named_as_such_on_both_sides() {
        let key = Key::generate();
        let (endpoint, server) = serve(Tls::speaking(&key, FORMAT_VERSION + 1));
        assert!(matches!(Tls::new(&key).dial(endpoint, TIMEOUT), Err(Error::OtherVersion)));
        assert!(matches!(server.join().unwrap(), Err(Error::OtherVersion)));
    }
}
