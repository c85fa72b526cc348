//! Whether an attempt made the native append that it had begun when it died.
//!
//! The file's bytes cannot say, since others may have appended the same. So the file has a mark from before the append
//! is saved as begun until it has been made. Without one, any equal bytes pass for it.

use std::os::fd::RawFd;
use std::path::PathBuf;
use std::{fs, io};

use rustix::fs::{XattrFlags, fgetxattr, fremovexattr, fsetxattr};
use upwell_files::appends;
use upwell_interpose::Syscall;

use super::calls;
use super::opened::{borrow, link_to, stamp_at};

const WAITING: u64 = 0;
const WRITING: u64 = 1;

/// An append that has been begun. Its mark goes when this is dropped.
pub struct Begun {
    descriptor: RawFd,
    /// Of its mark. It has none if a stand-in sees to that.
    name: Option<String>,
    /// Of the file, just then.
    size_bytes: u64,
}

impl Begun {
    /// One that an earlier attempt began.
    pub fn recall(descriptor: RawFd, writer: Option<u64>, size_bytes: u64) -> Self {
        Begun { descriptor, name: writer.map(|it| format!("user.upwell.begun.{it:x}")), size_bytes }
    }

    pub fn new(descriptor: RawFd, writer: Option<u64>, size_bytes: u64) -> Self {
        let begun = Begun::recall(descriptor, writer, size_bytes);
        begun.mark(WAITING, size_bytes);
        begun
    }

    fn mark(&self, stage: u64, present_bytes: u64) {
        let Some(name) = &self.name else { return };
        let words = [self.size_bytes, stage, present_bytes].map(u64::to_le_bytes);
        if fsetxattr(borrow(self.descriptor), name, words.as_flattened(), XattrFlags::empty()).is_err() {
            self.unmark();
        }
    }

    fn unmark(&self) {
        _ = self.name.as_ref().map(|name| fremovexattr(borrow(self.descriptor), name));
    }

    pub fn make(&self, call: &Syscall) -> i64 {
        self.mark(WRITING, stamp_at(self.descriptor).map_or(self.size_bytes, |(size_bytes, _)| size_bytes));
        let result = calls::perform(call);
        self.unmark();
        result
    }

    /// By the process that began it, which has died.
    pub fn was_made(&self, call: &Syscall) -> bool {
        let mut words = [[0; 8]; 3];
        let read = |name| fgetxattr(borrow(self.descriptor), name, words.as_flattened_mut()).is_ok();
        let is_marked = self.name.as_ref().is_some_and(read);
        let [size_bytes, stage, present_bytes] = words.map(u64::from_le_bytes);
        let data = calls::written_data(call);
        let is_in = |path: PathBuf| -> io::Result<bool> {
            let find = |from, data: &[u8]| appends::find(&path, from, data, super::claim_thread);
            Ok(match stage {
                _ if !is_marked || size_bytes != self.size_bytes => find(self.size_bytes, &data)?.is_some(),
                WAITING => false,
                // It died in the write itself. The ending of another's line must not pass for its own.
                _ => match find(present_bytes, &data)? {
                    Some(start) if start > present_bytes && data.ends_with(b"\n") => {
                        find(present_bytes, &[b"\n", &data[..]].concat())?.is_some()
                    }
                    start => start.is_some(),
                },
            })
        };
        fs::read_link(link_to(self.descriptor)).and_then(is_in).unwrap_or(false)
    }
}

impl Drop for Begun {
    fn drop(&mut self) {
        self.unmark();
    }
}
