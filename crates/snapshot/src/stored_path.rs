//! Encodes a path as its bytes. serde refuses one that is not UTF-8, and postcard gives any other the same encoding.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::DeserializeOwned};

pub trait Paths {
    type Stored: Serialize + DeserializeOwned;
    fn store(&self) -> Self::Stored;
    fn load(stored: Self::Stored) -> Self;
}

impl Paths for PathBuf {
    type Stored = Vec<u8>;

    fn store(&self) -> Vec<u8> {
        self.as_os_str().as_bytes().into()
    }

    fn load(stored: Vec<u8>) -> Self {
        OsString::from_vec(stored).into()
    }
}

impl Paths for Option<PathBuf> {
    type Stored = Option<Vec<u8>>;

    fn store(&self) -> Self::Stored {
        self.as_ref().map(Paths::store)
    }

    fn load(stored: Self::Stored) -> Self {
        stored.map(Paths::load)
    }
}

impl Paths for Vec<PathBuf> {
    type Stored = Vec<Vec<u8>>;

    fn store(&self) -> Self::Stored {
        self.iter().map(Paths::store).collect()
    }

    fn load(stored: Self::Stored) -> Self {
        stored.into_iter().map(Paths::load).collect()
    }
}

pub fn serialize<S: Serializer>(paths: &impl Paths, encoder: S) -> Result<S::Ok, S::Error> {
    paths.store().serialize(encoder)
}

pub fn deserialize<'de, P: Paths, D: Deserializer<'de>>(decoder: D) -> Result<P, D::Error> {
    P::Stored::deserialize(decoder).map(P::load)
}

#[test]
fn a_plain_path_is_encoded_as_serde_would() {
    let path = PathBuf::from("/data/café");
    assert_eq!(postcard::to_allocvec(&path.store()), postcard::to_allocvec(&path));
}
