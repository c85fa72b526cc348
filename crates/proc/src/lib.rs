//! Reads `/proc`. Its parsers allocate nothing and take any bytes for a name, so a signal's handler may use them too.
//!
//! A *process* here is what names its folder: a PID, a thread's ID, or `"self"`.

pub mod in_place;
pub mod maps;
mod stat;

use std::fmt::Display;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::{fs, io};

pub use stat::Stat;

/// With its newline, since digests of that have been stored.
pub fn boot_id() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

/// One of a process's files, such as `status`.
pub fn text_of(process: impl Display, file: &str) -> io::Result<String> {
    Ok(String::from_utf8_lossy(&fs::read(format!("/proc/{process}/{file}"))?).into())
}

/// Leads to what this thread has open under that number.
pub fn link_to(descriptor: RawFd) -> PathBuf {
    format!("/proc/thread-self/fd/{descriptor}").into()
}

pub fn processes() -> impl Iterator<Item = i32> {
    numbers_in("/proc".into())
}

/// None if it has ended.
pub fn threads(process: impl Display) -> impl Iterator<Item = i32> {
    numbers_in(format!("/proc/{process}/task"))
}

/// Of all its threads. The list is whole only while the parent is stopped.
pub fn children(pid: i32) -> impl Iterator<Item = i32> {
    let lists = threads(pid).filter_map(move |thread| text_of(pid, &format!("task/{thread}/children")).ok());
    lists.flat_map(|list| Vec::from_iter(list.split_whitespace().filter_map(|child| child.parse().ok())))
}

fn numbers_in(folder: String) -> impl Iterator<Item = i32> {
    fs::read_dir(folder).into_iter().flatten().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

/// The value that first follows a key, as in `status` or `fdinfo`.
pub fn field<'a>(text: &'a str, key: &str) -> Option<&'a str> {
    text.split_once(key)?.1.split_whitespace().next()
}

pub fn hex_field(text: &str, key: &str) -> Option<u64> {
    u64::from_str_radix(field(text, key)?, 16).ok()
}

/// On the line of a process's file that begins with the key.
pub fn number_in(process: impl Display, file: &str, key: &str) -> Option<i32> {
    text_of(process, file).ok()?.lines().find_map(|line| line.strip_prefix(key)?.trim().parse().ok())
}

#[cfg(test)]
mod tests {
    use std::process::{self, Command, Stdio};

    use super::*;

    #[test]
    fn a_child_is_listed_until_it_is_reaped_and_has_no_threads_then() {
        let own = process::id() as i32;
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let pid = child.id() as i32;
        assert!(children(own).any(|it| it == pid) && processes().any(|it| it == pid));
        assert_eq!(Vec::from_iter(threads(pid)), [pid]);
        assert_eq!((number_in(pid, "status", "Pid:"), number_in(pid, "status", "PPid:")), (Some(pid), Some(own)));
        assert_eq!(Stat::of(pid).unwrap().parent(), own);

        child.wait().unwrap();
        assert!(children(own).all(|it| it != pid));
        assert_eq!(threads(pid).count(), 0);
    }
}
