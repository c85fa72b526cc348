//! Feeds any bytes to whatever reads a socket, shared memory or a disk, and any requests and shard messages to nodes.
//! It panics if they misbehave. See docs/testing.md.

pub mod generate;
pub mod log;
pub mod stored;
pub mod wire;

mod damage;
mod encoding;
mod node;
mod payload;
mod stranger;
mod stream;

use std::panic::{catch_unwind, resume_unwind};

pub use stranger::tls;

/// serde reserves up to 1 MiB on a collection's word, and a few collections can be open at once.
const SPARE_BYTES: u64 = 4 << 20;
/// A byte can stand for a whole struct, in a vector that has just doubled.
const BYTES_PER_INPUT_BYTE: u64 = 1 << 10;

/// Says whether the input was accepted, so that a test can tell when seeds no longer get past the door.
type Check = fn(&[u8]) -> bool;

#[derive(Clone, Copy)]
pub struct Target {
    pub name: &'static str,
    check: Check,
}

pub const TARGETS: [Target; 12] = [
    Target { name: "wire", check: wire::check },
    Target { name: "frames", check: stream::check_frames },
    Target { name: "blob", check: stream::check_blob },
    Target { name: "payload", check: payload::check },
    Target { name: "handshake", check: stranger::check_handshake },
    Target { name: "http", check: stranger::check_http },
    Target { name: "log", check: log::check },
    Target { name: "damage", check: damage::check },
    Target { name: "records", check: stored::check_records },
    Target { name: "voter", check: stored::check_voter },
    Target { name: "requests", check: node::check_requests },
    Target { name: "letters", check: node::check_shard_messages },
];

impl Target {
    pub fn named(name: &str) -> Option<Self> {
        TARGETS.into_iter().find(|target| target.name == name)
    }

    /// Says whether the input was accepted.
    pub fn run(self, input: &[u8]) -> bool {
        // The counter does not survive being unwound through.
        let mut outcome = Ok(false);
        let peak_bytes = allocation_counter::measure(|| outcome = catch_unwind(|| (self.check)(input))).bytes_max;
        let is_accepted = outcome.unwrap_or_else(|panic| resume_unwind(panic));
        let limit_bytes = SPARE_BYTES + BYTES_PER_INPUT_BYTE * input.len() as u64;
        assert!(peak_bytes <= limit_bytes, "{} bytes of input took {peak_bytes} of memory", input.len());
        is_accepted
    }
}
