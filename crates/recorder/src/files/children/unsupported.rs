//! With no interception, no child's calls are caught either.

use std::{ffi::OsString, io, os::fd::OwnedFd};

pub use self::{end_task as expect_displacement, end_task as listen_for_change, end_task as note_copy};
pub use self::{
    is_linked as has_changes, is_linked as has_lasting_changes, is_linked as have_connected, supervise as settle_in,
};

pub mod maps {
    use std::{ffi::OsString, io, path::PathBuf};

    use upwell_snapshot::Options;

    pub use super::{end_task as pass_input, end_task as pass_result, end_task as publish};

    pub fn paths(_has_retries: bool) -> Vec<OsString> {
        Vec::new()
    }

    pub fn announce_fork(_is_native: bool) {}

    pub fn has_any_of(_inodes: &[u64]) -> bool {
        true
    }

    pub fn go_on(_rebuilt: &[PathBuf]) -> io::Result<()> {
        Ok(())
    }

    pub fn table() -> io::Result<Vec<u8>> {
        upwell_proc::maps::read("self")
    }

    pub fn capture<T>(options: &Options, take: impl FnOnce(&Options) -> T) -> T {
        take(options)
    }
}

pub fn install(_launch: Vec<OsString>, _listener: impl Fn(super::child_changes::News)) {}
pub fn come_back(_link: &OwnedFd) {}
pub fn end_task() {}
pub fn set_scratch_token(_token: Option<u64>) {}
pub fn expect_former_pids(_pids: Vec<i32>, _may_be_given: bool) {}
pub fn name_command(_command: Option<u64>) {}

pub fn supervise() -> io::Result<()> {
    Ok(())
}

pub fn is_linked() -> bool {
    false
}

pub fn take_touched(_command: Option<u64>) -> Vec<(OsString, bool, Option<usize>)> {
    Vec::new()
}
