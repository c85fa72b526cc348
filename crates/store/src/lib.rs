//! The control store: each shard is a replicated log ([`copies`]) and the tables derived from it.

pub mod copies;
pub mod tables;
