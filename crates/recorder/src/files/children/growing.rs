//! A file that a child writes from its beginning is *growing*. What is added to it needs no output snapshot: a restore
//! takes that off again, and the child writes it anew. So a video of a million writes waits for one snapshot.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, getxattr, setxattr};

use super::calls::WriteCall;
use crate::files::calls::c_string;

/// How long the work item's children may have made the file. If it is longer, another process has added to it.
const MARK: &str = "user.upwell.extent";
const CLOSED: u64 = u64::MAX;
const MAX_FILES: usize = 1024;

struct File {
    path: PathBuf,
    /// To the descriptor that it was last written by.
    link: PathBuf,
    /// As its mark has it.
    extent_bytes: u64,
    /// These are as at the last pause. The size is `CLOSED` if no child had it open.
    inode: u64,
    size_bytes: u64,
}

pub struct Growing(Vec<File>);

impl Growing {
    pub const fn new() -> Self {
        Growing(Vec::new())
    }

    pub fn begin(&mut self, path: &Path, link: PathBuf) {
        self.end(path);
        (self.0.len() == MAX_FILES).then(|| self.0.remove(0));
        self.0.push(File { path: path.into(), link, extent_bytes: 0, inode: 0, size_bytes: 0 });
    }

    pub fn end(&mut self, path: &Path) {
        self.0.retain(|file| file.path != path);
    }

    /// Whether this write needs no output snapshot. One who locks a file shares it with others.
    pub fn admits(&mut self, path: &Path, write: &WriteCall) -> bool {
        (write.is_locked || write.is_append).then(|| self.end(path));
        let Some(file) = self.0.iter_mut().find(|file| file.path == path && file.size_bytes != CLOSED) else {
            let is_at_end = fs::metadata(path).is_ok_and(|it| it.len() <= write.offset);
            (is_at_end && !write.is_locked && !write.is_append).then(|| self.begin(path, write.link.clone()));
            return false;
        };
        file.link.clone_from(&write.link);
        if write.end > file.extent_bytes {
            file.extent_bytes = write.end;
            _ = setxattr(path, MARK, &write.end.to_le_bytes(), XattrFlags::empty());
        }
        write.offset >= file.size_bytes
    }

    /// While the children are stopped. It keeps nothing that it allocates, and frees nothing older.
    pub fn measure(&mut self) {
        for file in self.0.iter_mut().filter(|file| file.size_bytes != CLOSED) {
            let is_open = fs::read_link(&file.link).is_ok_and(|it| it == file.path);
            let found = fs::metadata(&file.link).ok().filter(|_| is_open);
            (file.inode, file.size_bytes) = found.map_or((0, CLOSED), |it| (it.ino(), it.len()));
        }
    }

    /// For a process that has been restored from an output snapshot.
    pub fn cut_back(&self) {
        for file in &self.0 {
            let mut mark = u64::MAX.to_le_bytes();
            _ = getxattr(&file.path, MARK, &mut mark[..]);
            let has_grown = |size_bytes| size_bytes > file.size_bytes && size_bytes <= u64::from_le_bytes(mark);
            if fs::metadata(&file.path).is_ok_and(|it| it.ino() == file.inode && has_grown(it.len())) {
                // SAFETY: the path ends with a NUL.
                unsafe { libc::truncate(c_string(&file.path).as_ptr(), file.size_bytes as i64) };
            }
        }
    }
}
