use std::fs::{self, File};
use std::os::fd::AsFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use upwell_snapshot::{
    Captured, Declined, Figures, Options, OutputSnapshot, OutputSnapshotter, Refused, Resumed, Tracking, Written,
};

const ALONE: &str = "UPWELL_TEST_ALONE";
/// What a restored process exits with, if its checks have passed.
const RESUMED: i32 = 42;

/// Runs the calling test again in a process with one thread, since a fork of this one would have the other tests'
/// locks and descriptors. It is given an empty folder.
pub fn alone(test: impl FnOnce(&Path)) {
    if std::env::var_os(ALONE).is_some() {
        let folder = tempfile::tempdir().unwrap();
        // Even as root, the tests have no privileges, nor have the programs that they run.
        let none = CapabilitySet::empty();
        set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none }).unwrap();
        rustix::thread::set_no_new_privs(true).unwrap();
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
    unsafe {
        upwell_snapshot::restore(&images.iter().map(Vec::as_slice).collect::<Vec<_>>(), &[], None, &[], note, pass)
    }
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
    unsafe { upwell_snapshot::try_restore(images, &[], None) }?.wait().map(drop)
}

/// Bytes that do not compress.
pub fn nondeterminism(seed: u64, bytes: usize) -> Vec<u8> {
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

/// A chain whose base and deltas are files in a folder.
pub struct Chain<'a> {
    pub output_snapshotter: OutputSnapshotter,
    pub folder: &'a Path,
    pub count: usize,
    pub options: Options<'a>,
}

impl<'a> Chain<'a> {
    pub fn begin(folder: &'a Path, tracking: Tracking, options: Options<'a>) -> Self {
        (0..deltas(folder).len()).for_each(|number| fs::remove_file(folder.join(format!("delta-{number}"))).unwrap());
        let mut output_snapshotter = OutputSnapshotter::new(tracking);
        output_snapshotter.begin(&[&capture(&folder.join("base"), &options, drop).unwrap().index]).unwrap();
        Chain { output_snapshotter, folder, count: 0, options }
    }

    /// In a process restored from this output snapshot, it runs the checks and exits.
    pub fn take(&mut self, check_resumed: impl FnOnce()) -> Figures {
        // SAFETY: nothing is left out.
        match unsafe { self.output_snapshotter.take(&self.options, &[]) }.unwrap() {
            OutputSnapshot::Taken(delta) => {
                keep(self.folder, self.count, delta.bytes);
                self.count += 1;
                delta.figures
            }
            OutputSnapshot::Resumed(_) => {
                check_resumed();
                // SAFETY: it only ends the process.
                unsafe { libc::_exit(RESUMED) }
            }
        }
    }

    #[track_caller]
    pub fn assert_resumes(&self) {
        assert_ends_resumed(|| become_chain(self.folder, &[]));
    }
}

pub fn keep(folder: &Path, number: usize, delta: &[u8]) {
    fs::write(folder.join("draft"), delta).unwrap();
    fs::rename(folder.join("draft"), folder.join(format!("delta-{number}"))).unwrap();
}

pub fn deltas(folder: &Path) -> Vec<Vec<u8>> {
    (0..).map_while(|number| fs::read(folder.join(format!("delta-{number}"))).ok()).collect()
}

pub fn become_chain(folder: &Path, pass: &[i32]) -> Refused {
    let (base, deltas) = (fs::read(folder.join("base")).unwrap(), deltas(folder));
    let deltas: Vec<_> = deltas.iter().map(Vec::as_slice).collect();
    // SAFETY: the test made them.
    unsafe { upwell_snapshot::restore(&[&base], &deltas, None, &[], &[], pass) }.unwrap_err()
}
