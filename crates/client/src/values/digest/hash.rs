//! A digest in the making, built up from parts.

use upwell_protocol::Digest;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::op;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hash(pub(super) u128);

impl Hash {
    pub(super) fn of(kind: u8, bytes: &[u8]) -> Self {
        Hash(xxh3_128_with_seed(bytes, kind.into()))
    }

    pub(super) fn join(self, kind: u8, next: Hash) -> Self {
        Hash::of(kind, [self.0.to_le_bytes(), next.0.to_le_bytes()].as_flattened())
    }

    /// With a part that an opcode of this kind has put into the object.
    pub(super) fn with_part(self, kind: u8, part: Hash) -> Self {
        if matches!(kind, op::ADDITEMS | op::FROZENSET) { self.with_member(part) } else { self.join(kind, part) }
    }

    /// The order of members does not count.
    pub(super) fn with_member(self, member: Hash) -> Self {
        Hash(self.0.wrapping_add(Hash::of(op::ADDITEMS, &member.0.to_le_bytes()).0))
    }

    pub fn then(self, next: Digest) -> Self {
        self.join(0, next.into())
    }

    pub fn then_bytes(self, bytes: &[u8]) -> Self {
        self.join(0, Hash::of(0, bytes))
    }
}

impl From<Digest> for Hash {
    fn from(digest: Digest) -> Self {
        Hash(u128::from_le_bytes(digest.0))
    }
}

impl From<Hash> for Digest {
    fn from(hash: Hash) -> Self {
        Digest(hash.0.to_le_bytes())
    }
}
