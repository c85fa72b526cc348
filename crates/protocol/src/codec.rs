//! The one encoding used on the wire and on disk.

use postcard::ser_flavors::Flavor;
use serde::{Serialize, de::DeserializeOwned};

/// The encoding has no field tags, so handshakes and disk headers carry this number instead. `make formats` raises it
/// when an encoding has changed. Raise it by hand first if the same bytes are to mean something else.
pub const FORMAT_VERSION: u32 = 35;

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
    postcard::serialize_with_flavor(value, Appender(bytes)).expect("our types have known lengths");
}

/// Gives up, and so takes a bounded time, if the encoding is longer than `max_bytes`.
pub fn encode_within<T: Serialize>(value: &T, max_bytes: usize) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    postcard::serialize_with_flavor(value, Bounded { appender: Appender(&mut bytes), max_bytes }).ok()?;
    Some(bytes)
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most pieces are numbers of a few bytes, which are not worth a call to `memcpy`.
        match bytes.len() {
            ..=5 => bytes.iter().for_each(|byte| self.0.push(*byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

struct Bounded<'a> {
    appender: Appender<'a>,
    max_bytes: usize,
}

impl Flavor for Bounded<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let fits = self.appender.0.len() + bytes.len() <= self.max_bytes;
        if fits { self.appender.try_extend(bytes) } else { Err(postcard::Error::SerializeBufferFull) }
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes one value from the front of `bytes`, and returns it with what follows.
pub fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}
