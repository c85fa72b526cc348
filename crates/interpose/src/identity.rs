//! A restored process goes on under the IDs that it had.

use std::sync::OnceLock;

use crate::Syscall;

pub(crate) static IDENTIFIER: OnceLock<fn(&Syscall) -> i64> = OnceLock::new();

/// It answers each `getpid`, `getppid` and `gettid` but the C library's own. It is a hook, but has no stack of its own.
pub fn set_identifier(identifier: fn(&Syscall) -> i64) {
    IDENTIFIER.get_or_init(|| identifier);
}
