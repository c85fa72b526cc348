//! Notices that native code opens a file to read it. The kernel's count of bytes misses a map, and a library's own
//! threads.

use std::ffi::{CStr, c_int};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// These describe the machine, or what is installed on it.
const MACHINES_FOLDERS: [&[u8]; 8] =
    [b"/dev/", b"/proc/", b"/sys/", b"/etc/", b"/usr/", b"/lib/", b"/lib64/", b"/run/"];
const PACKAGES_FOLDERS: [&[u8]; 2] = [b"/site-packages/", b"/dist-packages/"];
const USERS_FOLDERS: [&[u8]; 2] = [b"/dev/shm/", b"/usr/src/"];

static HAS_NEWS: AtomicBool = AtomicBool::new(false);

pub fn note(path: &CStr, flags: c_int) {
    let path = path.to_bytes();
    let is_in = |folder: &&[u8]| path.starts_with(folder);
    let is_installed = PACKAGES_FOLDERS.iter().any(|folder| path.windows(folder.len()).any(|part| part == *folder));
    let is_input = !is_installed && (USERS_FOLDERS.iter().any(is_in) || !MACHINES_FOLDERS.iter().any(is_in));
    if is_input && flags & (libc::O_ACCMODE | libc::O_DIRECTORY) == libc::O_RDONLY {
        HAS_NEWS.store(true, Relaxed);
    }
}

/// Returns whether there had been any.
pub fn replace(has_news: bool) -> bool {
    HAS_NEWS.swap(has_news, Relaxed)
}

#[cfg(test)]
mod tests {
    use libc::{O_DIRECTORY, O_RDONLY, O_WRONLY};

    use super::*;

    #[test]
    fn only_reading_a_users_file_is_news() {
        let is_news = |path, flags| (note(path, flags), replace(false)).1;
        for path in [c"/home/a/data.h5", c"data.h5", c"/dev/shm/data", c"/usr/src/app/data"] {
            assert!(is_news(path, O_RDONLY), "{path:?}");
            assert!(!is_news(path, O_WRONLY) && !is_news(path, O_RDONLY | O_DIRECTORY), "{path:?}");
        }
        for path in [c"/etc/hosts", c"/dev/urandom", c"/home/a/v/site-packages/model.xml"] {
            assert!(!is_news(path, O_RDONLY), "{path:?}");
        }
    }
}
