//! The one encoding used on the wire and on disk.
//!
//! It has no tags, so a format can only grow, in the ways that `crates/protocol/FORMATS.md` lists.

use std::ops::RangeInclusive;

use postcard::ser_flavors::Flavor;
use serde::{Serialize, de::DeserializeOwned};

/// What this release writes. It rises once between two releases, however much is added meanwhile.
pub const FORMAT_VERSION: u32 = 39;
/// That of the first release. All that has been written since is read for good.
pub const FIRST_FORMAT_VERSION: u32 = 35;
pub const READABLE_VERSIONS: RangeInclusive<u32> = FIRST_FORMAT_VERSION..=FORMAT_VERSION;
/// Of stored checksums. With any other, all that is stored would look damaged.
pub const CHECKSUM_SEED: u64 = 35;

#[derive(Debug, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(#[from] postcard::Error);

pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// For what is large. It is measured first, since a buffer that doubles takes up to three times as much meanwhile.
pub fn encode_exactly<T: Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size(value));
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

/// The length of its encoding. No payload is read for that.
pub fn size<T: Serialize>(value: &T) -> usize {
    size_within(value, usize::MAX).expect("our types have known lengths")
}

/// The same, but it gives up after so many numbers and payloads.
pub fn size_within<T: Serialize>(value: &T, max_pieces: usize) -> Option<usize> {
    postcard::serialize_with_flavor(value, Counter { size_bytes: 0, pieces_left: max_pieces }).ok()
}

struct Counter {
    size_bytes: usize,
    pieces_left: usize,
}

impl Flavor for Counter {
    type Output = usize;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.pieces_left = self.pieces_left.checked_sub(1).ok_or(postcard::Error::SerializeBufferFull)?;
        self.size_bytes += bytes.len();
        Ok(())
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.size_bytes)
    }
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

/// `#[serde(with = "codec::appended")]` marks a field that older versions did not write, and gives it its default then.
/// It is only for the last fields of a value that nothing follows, such as a shard's snapshot.
pub mod appended {
    use std::{fmt, marker::PhantomData};

    use serde::de::{Error, SeqAccess, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// A byte goes first. Only the end of the input can fail to be one, so a flaw in the field is never taken for that.
    pub fn serialize<T: Serialize, S: Serializer>(field: &T, encoder: S) -> Result<S::Ok, S::Error> {
        (0u8, field).serialize(encoder)
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(decoder: D) -> Result<T, D::Error> {
        decoder.deserialize_tuple(2, Field(PhantomData))
    }

    struct Field<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de> + Default> Visitor<'de> for Field<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("a field, or the end")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
            match parts.next_element::<u8>() {
                Ok(_) => parts.next_element()?.ok_or_else(|| A::Error::invalid_length(1, &self)),
                Err(_end) => Ok(T::default()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Grown(u32, #[serde(with = "appended")] String, #[serde(with = "appended")] Vec<u8>);

    #[test]
    fn an_appended_field_may_be_missing_but_not_cut_short() {
        let grown = Grown(7, "new".to_owned(), vec![1, 2]);
        let bytes = encode(&grown);
        assert_eq!(decode::<Grown>(&bytes).unwrap(), grown);
        assert_eq!(decode::<Grown>(&encode(&7u32)).unwrap(), Grown(7, String::new(), Vec::new()));
        assert!(decode::<Grown>(&bytes[..bytes.len() - 1]).is_err());
    }
}
