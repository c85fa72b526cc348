//! Encrypts what may hold a secret, by a key that no disk has.
//!
//! The nodes share a few *root keys* in their memory. A worker is given only keys that are derived from those for one
//! salt, since all that it has ever held may end up in an image.

use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};
use ring::hmac;
use upwell_protocol::RootKey;

use crate::{Error, random, unix};

/// The oldest are kept, so that every node comes to have the same ones, and a newcomer changes nothing.
const ROOTS_KEPT: usize = 8;
const KEY_BYTES: usize = 32;
const ASKERS_TIMEOUT: Duration = Duration::from_secs(5);

type Salt = [u8; 32];

pub struct RootKeys(Mutex<Vec<RootKey>>);

impl RootKeys {
    pub fn generate() -> Self {
        let made_at_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        RootKeys(vec![RootKey { made_at_us, bytes: random() }].into())
    }

    pub fn all(&self) -> Vec<RootKey> {
        self.0.lock().unwrap().clone()
    }

    /// Returns whether any was news.
    pub fn merge(&self, mut theirs: Vec<RootKey>) -> bool {
        let mut ours = self.0.lock().unwrap();
        theirs.extend(&*ours);
        theirs.sort_unstable();
        theirs.dedup();
        theirs.truncate(ROOTS_KEPT);
        std::mem::replace(&mut *ours, theirs) != *ours
    }

    /// For a connection that the socket from [`listen`] has accepted.
    pub fn answer(&self, mut asker: UnixStream) -> Result<(), Error> {
        unix::check_user(&asker)?;
        asker.set_read_timeout(Some(ASKERS_TIMEOUT))?;
        let mut salt = Salt::default();
        asker.read_exact(&mut salt)?;
        for root in self.all() {
            asker.write_all(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &root.bytes), &salt).as_ref())?;
        }
        Ok(())
    }
}

fn socket_beside(node: &str) -> String {
    format!("{node}-keys")
}

/// `node` is the name of the socket for its sessions, here and below.
pub fn listen(node: &str) -> io::Result<UnixListener> {
    unix::listen(&socket_beside(node))
}

/// One from each root key, the oldest first.
fn keys_for(node: &str, salt: &[u8]) -> Result<Vec<LessSafeKey>, Error> {
    let mut socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(socket_beside(node))?)?;
    unix::check_user(&socket)?;
    socket.write_all(salt)?;
    let mut keys = Vec::new();
    socket.read_to_end(&mut keys)?;
    Ok(keys.chunks(KEY_BYTES).flat_map(|key| UnboundKey::new(&AES_256_GCM, key)).map(LessSafeKey::new).collect())
}

/// Each key seals only once.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key(Default::default())
}

/// Encrypts in place. Returns the label by which [`unseal`] undoes that.
pub fn seal(node: &str, contents: &mut [u8]) -> Result<Vec<u8>, Error> {
    let salt: Salt = random();
    let keys = keys_for(node, &salt)?;
    let tag = keys.first().and_then(|key| key.seal_in_place_separate_tag(nonce(), Aad::empty(), contents).ok());
    Ok([tag.ok_or_else(|| io::Error::other("its node has given it no key"))?.as_ref(), &salt].concat())
}

/// Fills `contents`, which must be as long as what is `sealed`. Returns false if the node lacks the root key.
pub fn unseal(node: &str, label: &[u8], sealed: &[u8], contents: &mut [u8]) -> Result<bool, Error> {
    let Some((tag, salt)) = label.split_first_chunk::<MAX_TAG_LEN>() else { return Ok(false) };
    Ok(keys_for(node, salt)?.iter().any(|key| {
        contents.copy_from_slice(sealed);
        key.open_in_place_separate_tag(nonce(), Aad::empty(), (*tag).into(), contents, 0..).is_ok()
    }))
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, thread};

    use super::*;

    fn start_node() -> (String, Arc<RootKeys>) {
        let (name, roots) = (unix::fresh_name(), Arc::new(RootKeys::generate()));
        let (listener, served) = (listen(&name).unwrap(), roots.clone());
        thread::spawn(move || listener.incoming().for_each(|asker| served.answer(asker.unwrap()).unwrap()));
        (name, roots)
    }

    #[test]
    fn only_a_node_that_has_been_told_the_root_key_can_unseal() {
        let ((other, others_roots), (own, own_roots)) = (start_node(), start_node());
        let mut contents = *b"a password";
        let label = seal(&own, &mut contents).unwrap();
        assert_ne!(&contents, b"a password");
        let mut opened = [0; 10];
        assert!(!unseal(&other, &label, &contents, &mut opened).unwrap());
        assert!(others_roots.merge(own_roots.all()) && !others_roots.merge(own_roots.all()));
        assert!(unseal(&other, &label, &contents, &mut opened).unwrap());
        assert_eq!(&opened, b"a password");
    }

    #[test]
    fn newcomers_push_no_older_key_out() {
        let roots = RootKeys::generate();
        let first = roots.all()[0];
        for later_us in 1..100 {
            roots.merge(vec![RootKey { made_at_us: first.made_at_us + later_us, bytes: random() }]);
        }
        assert_eq!((roots.all()[0], roots.all().len()), (first, ROOTS_KEPT));
    }
}
