//! How two processes find each other, prove that they belong together, and mark where one frame ends. Also
//! how each gets a core when the other wakes it.

pub mod bequest;
pub mod blob;
pub mod boot;
pub mod core_map;
pub mod cores;
pub mod frame;
pub mod leftovers;
pub mod memory;
pub mod private;
pub mod sealing;
pub mod shutdown;
pub mod supervisor;
pub mod tls;
pub mod unix;
pub mod write_lease;

mod address;
mod error;
mod key;
mod spinner;

pub use address::{Address, NODE_ADDRESS_VARIABLE, NODE_KEY_FILE_VARIABLE};
pub use error::Error;
pub use key::{Fingerprint, KEY_FILE_VARIABLE, Key, key_folder};
pub use rustls;
pub use spinner::Spinner;

/// The name of a client's IO thread, by which a worker's node finds that.
pub const IO_THREAD_NAME: &str = "upwell-keeper";

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn unhex<const N: usize>(text: &str) -> Option<[u8; N]> {
    let digits: Vec<u8> = text.chars().map(|c| c.to_digit(16).map(|digit| digit as u8)).collect::<Option<_>>()?;
    (digits.len() == 2 * N).then(|| std::array::from_fn(|i| digits[2 * i] << 4 | digits[2 * i + 1]))
}

fn random<const N: usize>() -> [u8; N] {
    ring::rand::generate(&ring::rand::SystemRandom::new())
        .map(|bytes: ring::rand::Random<[u8; N]>| bytes.expose())
        .expect("the kernel has random bytes")
}
