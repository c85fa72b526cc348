//! Membership, epochs and copysets.
