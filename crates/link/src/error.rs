use std::{io, path::PathBuf};

use upwell_protocol::codec::{FORMAT_VERSION, Malformed};

use crate::{Fingerprint, KEY_FILE_VARIABLE};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{text:?} is not a cluster's address: {reason}; `upwell up` prints one")]
    BadAddress { text: String, reason: &'static str },
    #[error("cannot look up {host}: {source}")]
    UnknownHost { host: String, source: io::Error },
    #[error("cannot use the key file {}: {source}", path.display())]
    KeyFile { path: PathBuf, source: io::Error },
    #[error(
        "this user has no key for the cluster {cluster}: copy its key file to {}, or name it in {KEY_FILE_VARIABLE}",
        expected_at.display()
    )]
    NoKey { cluster: Fingerprint, expected_at: PathBuf },
    #[error("wrong key: the other side belongs to the cluster {theirs}, but the key in use is for {ours}")]
    WrongKey { ours: Fingerprint, theirs: Fingerprint },
    #[error("wrong key: the other side did not accept the key in use")]
    KeyRefused,
    #[error("the other side runs another version of Upwell (this one has format {FORMAT_VERSION}); use one everywhere")]
    OtherVersion,
    #[error("the other side of the socket belongs to another user (uid {uid})")]
    OtherUser { uid: u32 },
    #[error("a frame of {size_bytes} bytes is over the limit of {limit_bytes}")]
    FrameTooLarge { size_bytes: usize, limit_bytes: usize },
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error(transparent)]
    Io(io::Error),
}

impl Error {
    /// Whether something answered, but is not ours to talk to, so that trying again cannot help.
    pub fn is_mismatch(&self) -> bool {
        matches!(self, Error::WrongKey { .. } | Error::KeyRefused | Error::OtherVersion | Error::OtherUser { .. })
    }
}

impl From<rustls::Error> for Error {
    fn from(error: rustls::Error) -> Self {
        use rustls::{AlertDescription as Alert, CertificateError, Error as Tls};
        match &error {
            Tls::InvalidCertificate(CertificateError::Other(other)) => match other.0.downcast_ref() {
                Some(&Error::WrongKey { ours, theirs }) => Error::WrongKey { ours, theirs },
                _ => Error::Tls(error),
            },
            Tls::AlertReceived(Alert::CertificateUnknown | Alert::BadCertificate) => Error::KeyRefused,
            Tls::NoApplicationProtocol | Tls::AlertReceived(Alert::NoApplicationProtocol) => Error::OtherVersion,
            _ => Error::Tls(error),
        }
    }
}

impl From<io::Error> for Error {
    /// The blocking calls of rustls wrap its errors, which say more once they are unwrapped.
    fn from(error: io::Error) -> Self {
        error.downcast::<rustls::Error>().map_or_else(Error::Io, Error::from)
    }
}

impl From<rustix::io::Errno> for Error {
    fn from(error: rustix::io::Errno) -> Self {
        Error::Io(error.into())
    }
}
