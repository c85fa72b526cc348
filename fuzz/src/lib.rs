//! Feeds any bytes to whatever reads a socket, shared memory or a disk, and panics if it misbehaves. See
//! docs/fuzzing.md.

pub mod log;
pub mod stored;
pub mod wire;

mod damage;
mod encoding;
mod payload;
mod stranger;
mod stream;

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

pub const TARGETS: [Target; 11] = [
    Target { name: "wire", check: wire::check },
    Target { name: "frames", check: stream::check_frames },
    Target { name: "tray", check: stream::check_tray },
    Target { name: "blob", check: stream::check_blob },
    Target { name: "payload", check: payload::check },
    Target { name: "handshake", check: stranger::check_handshake },
    Target { name: "http", check: stranger::check_http },
    Target { name: "log", check: log::check },
    Target { name: "damage", check: damage::check },
    Target { name: "records", check: stored::check_records },
    Target { name: "voter", check: stored::check_voter },
];

impl Target {
    pub fn named(name: &str) -> Option<Self> {
        TARGETS.into_iter().find(|target| target.name == name)
    }

    /// Says whether the input was accepted.
    pub fn run(self, input: &[u8]) -> bool {
        let mut is_accepted = false;
        let peak_bytes = allocation_counter::measure(|| is_accepted = (self.check)(input)).bytes_max;
        let limit_bytes = SPARE_BYTES + BYTES_PER_INPUT_BYTE * input.len() as u64;
        assert!(peak_bytes <= limit_bytes, "{} bytes of input took {peak_bytes} of memory", input.len());
        is_accepted
    }
}
