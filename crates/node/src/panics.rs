//! Catching a panic, so that it costs the part that had it and not the node.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use upwell_store::tables::{Record, Tables};

/// A message goes into every node's view, and may have a whole record in it.
const MAX_MESSAGE_BYTES: usize = 512;

/// Is called before each record is applied, so that a test can check the tables, or plant a panic. Only the program
/// that makes a node can give it one, and the `upwell` command gives none.
pub type Hook = Arc<dyn Fn(&Tables, &Record, Applying) + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Applying {
    FirstTime,
    Replay,
}

/// Returns the message of a panic. Whatever `work` was changing is then in no known state, and must be dropped.
pub(crate) fn catch<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        let message = message.unwrap_or("no message");
        message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].to_owned()
    })
}
