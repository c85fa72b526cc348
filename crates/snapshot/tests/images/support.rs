use std::fs::{self, File};
use std::os::fd::AsFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use upwell_snapshot::{Captured, Declined, Options, Refused, Resumed, Written};

const ALONE: &str = "UPWELL_TEST_ALONE";
/// What a restored process exits with, if its checks have passed.
const RESUMED: i32 = 42;

/// Runs the calling test again in a process with one thread, since a fork of this one would have the other tests'
/// locks and descriptors. It is given an empty folder.
pub fn alone(test: impl FnOnce(&Path)) {
    if std::env::var_os(ALONE).is_some() {
        let folder = tempfile::tempdir().unwrap();
        // Even as root, the tests have no privileges.
        let none = CapabilitySet::empty();
        set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none }).unwrap();
        return assert_eq!(in_fork(|| test(folder.path())), 0);
    }
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.args(["--exact", std::thread::current().name().unwrap(), "--nocapture"]).env(ALONE, "1");
    let output = again.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"));
}

/// Gives its exit code, or the negative of the signal that ended it.
pub fn in_fork(run: impl FnOnce()) -> i32 {
    let mut status = 0;
    // SAFETY: no other thread is doing anything, and the child never returns.
    unsafe {
        match libc::fork() {
            0 => {
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0);
                libc::_exit(catch_unwind(AssertUnwindSafe(run)).is_err().into())
            }
            child => libc::waitpid(child, &mut status, 0),
        }
    };
    if libc::WIFEXITED(status) { libc::WEXITSTATUS(status) } else { -libc::WTERMSIG(status) }
}

pub fn options<'a>() -> Options<'a> {
    Options { inherit_descriptors: vec![0, 1, 2], ..Options::default() }
}

/// Writes an image. In a process restored from that, it runs the checks and exits.
pub fn capture(path: &Path, options: &Options, check_resumed: impl FnOnce(Resumed)) -> Result<Written, Declined> {
    let out = File::create(path).unwrap();
    // SAFETY: the tests that leave something out read it only to see the fault.
    match unsafe { upwell_snapshot::capture(out.as_fd(), options) }? {
        Captured::Writing(writer) => writer.wait(),
        Captured::Resumed(resumed) => {
            check_resumed(resumed);
            // SAFETY: it only ends the process.
            unsafe { libc::_exit(RESUMED) }
        }
    }
}

/// Writes an image with the usual options, and gives its path.
pub fn image(folder: &Path, check_resumed: impl FnOnce()) -> PathBuf {
    let path = folder.join("image");
    capture(&path, &options(), |_| check_resumed()).unwrap();
    path
}

pub fn why_declined(folder: &Path) -> String {
    capture(&folder.join("image"), &options(), drop).unwrap_err().to_string()
}

pub fn become_image(paths: &[&Path], note: &[u8], pass: &[i32]) -> Refused {
    let images: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
    // SAFETY: the test made them.
    unsafe { upwell_snapshot::restore(&images.iter().map(Vec::as_slice).collect::<Vec<_>>(), None, &[], note, pass) }
        .unwrap_err()
}

#[track_caller]
pub fn assert_ends_resumed(run: impl FnOnce() -> Refused) {
    assert_eq!(in_fork(|| panic!("{}", run())), RESUMED);
}

#[track_caller]
pub fn assert_resumes(paths: &[&Path]) {
    assert_ends_resumed(|| become_image(paths, &[], &[]));
}

pub fn trial(images: &[&[u8]]) -> Result<(), Refused> {
    // SAFETY: the test made them.
    unsafe { upwell_snapshot::try_restore(images) }?.wait().map(drop)
}

/// Bytes that do not compress.
pub fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    (0..bytes as u64 / 8)
        .flat_map(|n| xxhash_rust::xxh3::xxh3_64_with_seed(&n.to_le_bytes(), seed).to_le_bytes())
        .collect()
}

pub fn map(bytes: usize, flags: i32, descriptor: i32) -> &'static mut [u8] {
    // SAFETY: it is a new mapping, which is never unmapped.
    unsafe {
        let start = libc::mmap(std::ptr::null_mut(), bytes, libc::PROT_READ | libc::PROT_WRITE, flags, descriptor, 0);
        assert_ne!(start, libc::MAP_FAILED);
        std::slice::from_raw_parts_mut(start.cast(), bytes)
    }
}
