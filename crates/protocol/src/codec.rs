//! The one encoding used on the wire and on disk.

use serde::{Serialize, de::DeserializeOwned};

/// The encoding has no field tags, so handshakes and disk headers carry this number instead.
pub const FORMAT_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(#[from] postcard::Error);

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Appends the encoding of `value` to `bytes`.
pub fn encode_into<T: Serialize>(value: &T, bytes: &mut Vec<u8>) {
    postcard::to_io(value, bytes).expect("our types have known lengths, and a vector takes every write");
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes one value from the front of `bytes`, and returns it with what follows.
pub fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}
