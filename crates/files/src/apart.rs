//! To close any descriptor of a file gives up the process's POSIX locks on it, such as SQLite's or DuckDB's. Those
//! belong to a table of descriptors, so files are opened here by a thread that has a table of its own.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;

/// `work` can use no descriptor that was open before, but for the standard streams. `claim_thread` is called first.
pub fn apart<T: Send>(claim_thread: fn(), work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    let run = || {
        claim_thread();
        // SAFETY: either call gives this new thread a table of its own, so nothing that another owns is closed.
        let is_apart = unsafe {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) == 0
                || libc::unshare(libc::CLONE_FILES) == 0 // Before Linux 5.9.
        };
        if is_apart { work() } else { Err(io::Error::last_os_error()) }
    };
    thread::scope(|scope| {
        let thread = thread::Builder::new().name("upwell-files".into()).spawn_scoped(scope, run)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// It does not wait if a named pipe has taken the path, and leaves no date that could be taken for another reader's.
pub(crate) fn open(path: &Path) -> io::Result<File> {
    let open = |flags| File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY | flags).open(path);
    open(libc::O_NOATIME).or_else(|_| open(0)) // Only a file's owner may leave none.
}

/// Any other error of a sync says that the file has gone, or that its file system needs no sync of a folder.
pub fn is_failure_to_write(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::ENOSPC | libc::EDQUOT))
}

/// Has these files outlast a power cut, and their names too. One that has gone is passed over.
pub fn sync(paths: &[PathBuf], claim_thread: fn()) -> io::Result<()> {
    let all: BTreeSet<&Path> = paths.iter().flat_map(|path| path.ancestors().take(2)).collect();
    apart(claim_thread, || {
        for path in all.into_iter().filter(|path| path.is_file() || path.is_dir()) {
            if let Err(error) = open(path).and_then(|file| file.sync_all())
                && is_failure_to_write(&error)
            {
                return Err(error);
            }
        }
        Ok(())
    })
}

/// Each span is an offset and a size. One that the file no longer reaches the end of comes out empty.
pub fn read(path: &Path, spans: &[(u64, usize)], claim_thread: fn()) -> io::Result<Vec<Vec<u8>>> {
    apart(claim_thread, || {
        let file = open(path)?;
        let read = |&(offset, size_bytes): &(u64, usize)| {
            let mut bytes = vec![0; size_bytes];
            match file.read_exact_at(&mut bytes, offset) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(Vec::new()),
                outcome => outcome.map(|()| bytes),
            }
        };
        spans.iter().map(read).collect()
    })
}
