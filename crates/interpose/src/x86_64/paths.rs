//! Tells by its name whether a file is part of what is installed, which is taken to be the same for every attempt.

use std::sync::OnceLock;

use super::sys::read_memory;

/// These describe the machine and the program, and not what either is doing.
const MACHINES: &[&str] = &[
    "/bin/",
    "/etc/",
    "/lib/",
    "/lib64/",
    "/sbin/",
    "/sys/devices/system/",
    "/sys/kernel/mm/",
    "/usr/",
    "/proc/cpuinfo/",
    "/proc/filesystems/",
    "/proc/mounts/",
    "/proc/sys/",
    "/proc/version/",
    "/proc/self/auxv/",
    "/proc/self/cgroup/",
    "/proc/self/cmdline/",
    "/proc/self/exe/",
    "/proc/self/maps/",
    "/proc/self/mountinfo/",
];
/// These lie within those, and are not.
const CHANGING: &[&str] = &["/usr/src/", "/usr/tmp/", "/proc/sys/kernel/random/"];
const PACKAGES: &[&str] = &["/site-packages/", "/dist-packages/"];
const CODE: &[&str] = &[".py/", ".pyc/"];
const SINKS: &[&str] = &["/dev/null/", "/dev/zero/"];

static FOLDERS: OnceLock<Vec<Vec<u8>>> = OnceLock::new();

#[derive(Debug, PartialEq)]
pub enum Place {
    Installed,
    /// A module, wherever it lies.
    Code,
    Sink,
    Empty,
    /// It lies within whatever folder it is looked up in.
    Relative,
    Elsewhere,
}

/// Those of the installation that lie outside the system's own.
pub fn set_folders(folders: &[&[u8]]) {
    FOLDERS.get_or_init(|| folders.iter().map(|folder| [folder, &b"/"[..]].concat()).collect());
}

/// A library counts wherever it lies, since the loader maps it, and no record of reads would cover that.
pub fn is_installed(path: &std::ffi::CStr) -> bool {
    is_in_installation(path) || is_library(path.to_bytes())
}

pub fn is_in_installation(path: &std::ffi::CStr) -> bool {
    place_of(path.as_ptr().expose_provenance()) == Place::Installed
}

/// Its name may end with a version.
fn is_library(path: &[u8]) -> bool {
    path.rsplit(|byte| *byte == b'.').find(|part| !part.iter().all(u8::is_ascii_digit)) == Some(b"so")
}

/// `path` is an address that a program has given.
pub fn place_of(path: usize) -> Place {
    const FIRST_BYTES: usize = 256;
    let mut buffer = [0; libc::PATH_MAX as usize];
    let length = [FIRST_BYTES, buffer.len() - 1].into_iter().find_map(|most| {
        let read = read_memory(path, &mut buffer[..most]);
        buffer[..read].iter().position(|byte| *byte == 0)
    });
    match length {
        Some(1..) => judge(&mut buffer[..=length.unwrap_or_default()]),
        _ if path == 0 || length.is_some() => Place::Empty,
        _ => Place::Elsewhere,
    }
}

/// The path ends with a NUL.
fn judge(path: &mut [u8]) -> Place {
    let is_absolute = path[0] == b'/';
    let Some(path) = normalize(path) else { return Place::Elsewhere };
    let is_in = |folders: &[&str]| is_absolute && folders.iter().any(|it| path.starts_with(it.as_bytes()));
    let is_given = || FOLDERS.get().is_some_and(|folders| folders.iter().any(|it| path.starts_with(it)));
    let is_package = || PACKAGES.iter().any(|it| path.windows(it.len()).any(|part| part == it.as_bytes()));
    let is_code =
        || CODE.iter().any(|it| path.ends_with(it.as_bytes())) || path.strip_suffix(b"/").is_some_and(is_library);
    if is_in(SINKS) {
        Place::Sink
    } else if (is_in(MACHINES) && !is_in(CHANGING)) || is_given() || is_package() {
        Place::Installed
    } else if is_code() {
        Place::Code
    } else if is_absolute {
        Place::Elsewhere
    } else {
        Place::Relative
    }
}

/// Leaves out `.` and `..`, and ends each name with a slash. `None` if it leads above where it begins.
fn normalize(path: &mut [u8]) -> Option<&[u8]> {
    let root = usize::from(path[0] == b'/');
    let (mut kept, mut start) = (root, root);
    *path.last_mut()? = b'/';
    while start < path.len() {
        let end = start + path[start..].iter().position(|byte| *byte == b'/')? + 1;
        match &path[start..end] {
            b"/" | b"./" => {}
            b"../" if kept == root => return None,
            b"../" => kept = path[..kept - 1].iter().rposition(|byte| *byte == b'/').map_or(0, |at| at + 1),
            _ => {
                path.copy_within(start..end, kept);
                kept += end - start;
            }
        }
        start = end;
    }
    Some(&path[..kept])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(path: &str) -> Place {
        place_of(std::ffi::CString::new(path).unwrap().as_ptr().expose_provenance())
    }

    #[test]
    fn a_path_is_judged_by_where_it_leads() {
        for path in ["/usr", "/home/../usr//lib/x", "/v/site-packages/a/../b.xml", "/proc/cpuinfo"] {
            assert_eq!(place(path), Place::Installed, "{path}");
        }
        for path in ["/usr/../home/x", "/usrs/x", "/usr/src/app/a", "/v/site-packages/../a", "../a", "/proc/self/stat"]
        {
            assert_eq!(place(path), Place::Elsewhere, "{path}");
        }
        assert_eq!(
            ["/dev/null", "", "usr/x", "job.py"].map(place),
            [Place::Sink, Place::Empty, Place::Relative, Place::Code]
        );
        assert_eq!(place(&format!("/usr/{}", "a/".repeat(500))), Place::Installed);
        assert_eq!(["/a/b.so", "/a/b.so.1.2", "/a/b.so.txt"].map(place), [Place::Code, Place::Code, Place::Elsewhere]);
        assert_eq!(place_of(8), Place::Elsewhere);
    }
}
