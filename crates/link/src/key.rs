//! A cluster's secret, and where a user keeps it.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::{env, fmt, sync::Arc};

use ring::digest::{SHA256, digest};
use ring::hmac;
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::sign::CertifiedKey;

use crate::{Error, hex, private, random, unhex};

/// Names a key file to use in place of those in the [`key_folder`].
pub const KEY_FILE_VARIABLE: &str = "UPWELL_KEY_FILE";

/// The second line of a key's file, once that is true. Copies of the file have it too.
const FOUNDED_MARK: &str = "# This key has founded a cluster.";

/// What precedes an Ed25519 seed in PKCS #8 (RFC 8410, section 7).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The seed of the one Ed25519 identity that all of a cluster's nodes and drivers share.
#[derive(Clone)]
pub struct Key {
    seed: [u8; 32],
    identity: Arc<CertifiedKey>,
    /// Its file says that it has founded a cluster.
    is_marked: bool,
}

/// Names a key, and so a cluster, without giving it away. It only finds keys: handshakes compare all of one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fingerprint(pub(crate) [u8; 8]);

/// Where this user's keys are: `$UPWELL_HOME/keys`, or else `~/.upwell/keys`.
pub fn key_folder() -> PathBuf {
    private::home().join("keys")
}

impl Key {
    pub fn generate() -> Self {
        Self::from_seed(random())
    }

    fn from_seed(seed: [u8; 32]) -> Self {
        let private = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat());
        let signer = rustls::crypto::ring::sign::any_eddsa_type(&private).expect("any 32 bytes are an Ed25519 seed");
        let public = CertificateDer::from(signer.public_key().expect("Ed25519 has public keys").to_vec());
        Key { seed, identity: Arc::new(CertifiedKey::new(vec![public], signer)), is_marked: false }
    }

    pub fn load(path: &Path) -> Result<Self, Error> {
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, "expected 64 hexadecimal digits");
        private::open_file(path)
            .and_then(io::read_to_string)
            .and_then(|text| {
                let unmarked = text.trim().strip_suffix(FOUNDED_MARK);
                let seed = unhex(unmarked.unwrap_or(&text).trim()).ok_or_else(malformed)?;
                Ok(Key { is_marked: unmarked.is_some(), ..Self::from_seed(seed) })
            })
            .map_err(|source| Error::KeyFile { path: path.to_owned(), source })
    }

    /// Writes all or nothing, for the owner's eyes only, and creates the folder if need be.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let write = || {
            let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
            private::check(path)?;
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let draft = path.with_extension(hex(&random::<8>()));
            let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
            writeln!(file, "{}", hex(&self.seed))?;
            if self.is_marked {
                writeln!(file, "{FOUNDED_MARK}")?;
            }
            file.sync_all()?;
            fs::rename(&draft, path)?;
            File::open(folder)?.sync_all()
        };
        write().map_err(|source| Error::KeyFile { path: path.to_owned(), source })
    }

    /// Saves the key where [`Key::find`] looks, so that an address is all that this user needs. Returns that path.
    pub fn install(&self) -> Result<PathBuf, Error> {
        let path = self.fingerprint().path();
        Key { is_marked: self.has_founded(), ..self.clone() }.save(&path).map(|()| path)
    }

    /// Whether its own file says so, or the one that this user has installed.
    pub fn has_founded(&self) -> bool {
        self.is_marked || Self::load(&self.fingerprint().path()).is_ok_and(|installed| installed.is_marked)
    }

    /// The same key, for a file that says that it has founded a cluster.
    pub fn as_founded(&self) -> Self {
        Key { is_marked: true, ..self.clone() }
    }

    /// The key of this cluster, from the file that [`KEY_FILE_VARIABLE`] names or else from the [`key_folder`].
    pub fn find(cluster: Fingerprint) -> Result<Self, Error> {
        let installed = cluster.path();
        let key = match Self::from_environment()? {
            Some(key) => key,
            None if installed.exists() => Self::load(&installed)?,
            None => return Err(Error::NoKey { cluster, expected_at: installed }),
        };
        match key.fingerprint() {
            ours if ours == cluster => Ok(key),
            ours => Err(Error::WrongKey { ours, theirs: cluster }),
        }
    }

    /// The key that [`KEY_FILE_VARIABLE`] names, if it is set.
    pub fn from_environment() -> Result<Option<Self>, Error> {
        env::var_os(KEY_FILE_VARIABLE).map(|path| Self::load(Path::new(&path))).transpose()
    }

    /// Lets its bearer watch the cluster, and do nothing else. The key cannot be had from it.
    pub fn token(&self) -> String {
        hex(&hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.seed), b"upwell dashboard").as_ref()[..16])
    }

    /// What a caller's first bytes are signed with.
    pub(crate) fn pass_key(&self) -> hmac::Key {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.seed), b"upwell pass");
        hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref())
    }

    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of(&self.identity.cert[0])
    }

    pub(crate) fn identity(&self) -> &Arc<CertifiedKey> {
        &self.identity
    }
}

impl Fingerprint {
    pub(crate) fn of(public_key: &[u8]) -> Self {
        let hash = digest(&SHA256, public_key);
        Fingerprint(std::array::from_fn(|i| hash.as_ref()[i]))
    }

    /// Where [`Key::install`] puts the key.
    pub fn path(self) -> PathBuf {
        key_folder().join(format!("{self}.key"))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex(&self.0))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Key({})", self.fingerprint())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_saved_key_is_the_same_key_and_only_its_owner_can_read_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("new/cluster.key");
        let key = Key::generate();
        key.save(&path).unwrap();
        assert_eq!(Key::load(&path).unwrap().fingerprint(), key.fingerprint());
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_ne!(Key::generate().fingerprint(), key.fingerprint());
    }
}
