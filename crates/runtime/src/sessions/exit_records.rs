//! The result of a submitted script whose process has ended without giving one. The node says whether it is to count.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use upwell_client::Outgoing;
use upwell_node::LastResult;
use upwell_protocol::jobs::{Exit, JobNews, JobNote};
use upwell_protocol::session::{ExitRecord, Finish, Spool};
use upwell_protocol::{Blob, Body, Digest, Value};

use crate::blobs::Store;
use crate::mailbox::{Mailbox, News};

/// An exit record, and the node's own descriptors for its spools. What is in a pipe is lost once nobody has that open.
pub struct OpenExitRecord {
    exit_record: ExitRecord,
    spools: [OpenSpool; 2],
}

struct OpenSpool {
    pipe: File,
    file: File,
}

impl OpenSpool {
    fn new(pid: u32, spool: &Spool) -> io::Result<Self> {
        let path = |descriptor| format!("/proc/{pid}/fd/{descriptor}");
        let pipe = OpenOptions::new().read(true).custom_flags(libc::O_NONBLOCK).open(path(spool.pipe))?;
        Ok(OpenSpool { pipe, file: File::open(path(spool.file))? })
    }

    /// A child may still be writing, so the pipe is read only as far as it goes now.
    fn read_from(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (&self.file).seek(SeekFrom::End(0))?.saturating_sub(offset) as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        let waiting_bytes = rustix::io::ioctl_fionread(&self.pipe)?;
        _ = io::copy(&mut io::Read::take(&self.pipe, waiting_bytes), &mut bytes);
        Ok(bytes)
    }

    fn unlink(&self) {
        _ = fs::read_link(format!("/proc/self/fd/{}", self.file.as_raw_fd())).and_then(fs::remove_file);
    }
}

impl OpenExitRecord {
    /// A process has the same spools for life, and may have ended since it made this will.
    pub fn new(exit_record: ExitRecord, pid: u32, earlier: Option<Box<OpenExitRecord>>) -> Option<Box<Self>> {
        if let Some(earlier) = earlier {
            return Some(Box::new(OpenExitRecord { exit_record, ..*earlier }));
        }
        let [out, err] = exit_record.spools.each_ref().map(|spool| OpenSpool::new(pid, spool).ok());
        Some(Box::new(OpenExitRecord { exit_record, spools: [out?, err?] }))
    }

    /// It reads files, and may have to make room.
    pub fn settle(self, status: Option<ExitStatus>, store: &Store, mailbox: &Mailbox) -> Option<Box<LastResult>> {
        let OpenExitRecord { exit_record, spools } = self;
        let code = status.and_then(|it| it.code());
        let signal = status.and_then(|it| it.signal()).unwrap_or(0) as u8;
        let (ending, exit) =
            code.map_or((vec![1, signal], Exit::Crash(signal)), |it| (vec![it as u8], Exit::Status(it as u8)));
        let [out, err] = [0, 1].map(|index| spools[index].read_from(exit_record.spools[index].offset).ok());
        let (out, err) = (out?, err?);
        let payload =
            Outgoing { buffers: vec![&ending, &out, &err], ..Outgoing::plain(&exit_record.pickle) }.to_bytes();
        let mut buffer = store.any_room(payload.len() as u64).ok()?;
        buffer.bytes_mut().copy_from_slice(&payload);
        mailbox.tell(News::Stored(exit_record.blob, store.in_memory(buffer)));
        if code.is_some() {
            spools.iter().for_each(OpenSpool::unlink);
        }
        let blob =
            Blob { id: exit_record.blob, size_bytes: payload.len() as u64, digest: Digest::default(), rebuild_us: 0 };
        let results = vec![Value { body: Body::Blob(blob), refs: exit_record.refs, is_error: false }];
        let finish =
            Finish { results, digest: Digest::default(), checkpoint: exit_record.checkpoint, took_us: 0, work_us: 0 };
        let rests = [(exit_record.spools[0].offset, &out[..]), (exit_record.spools[1].offset, &err[..])];
        let news = JobNews::of_ending(exit_record.step, rests, exit).into_iter();
        let notes = news.map(|news| JobNote { at_ms: super::unix_ms(), news }).collect();
        Some(Box::new(LastResult { step: exit_record.step, finish, has_exited: code.is_some(), notes }))
    }
}
