//! Appends to local files on behalf of workers. One thread writes, and another syncs.
//!
//! A primary that has been replaced must not write. Its successor's [mark](marks) tells it so, if that can reach the
//! file. In any case a write is made only under the node's write lease, and soon after its save.

mod marks;
mod settling;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use upwell_link::write_lease::now_us;
use upwell_node::{AppendJob, AppendOutcome, AppendTarget, AppendWork, Input, Writes};
use upwell_protocol::appends::FileId;
use upwell_protocol::{Durability, Duration, Map, NodeId, View};
use xxhash_rust::xxh3::xxh3_64;

use self::marks::{Batch, Mark};
use crate::mailbox::Mailbox;
use crate::os::threads::{ChoreThread, Priority};

/// A write that has not begun so long after the node has asked for it never does.
const MAX_DELAY: Duration = Duration::from_millis(250);

thread_local! {
    static DEADLINE_US: Cell<u64> = const { Cell::new(0) };
}

pub struct Appends {
    node: NodeId,
    files: Files,
    writer: ChoreThread,
    syncer: ChoreThread,
    mailbox: Mailbox,
    view_version: u64,
}

#[derive(Clone, Default)]
struct Files(Arc<Mutex<Map<AppendTarget, Arc<Open>>>>, Option<BootId>);

type BootId = u64;

struct Open {
    /// For reading.
    file: File,
    mount: Option<u64>,
    /// Only if it is needed, since a file that is open for writing cannot be run as a program.
    appender: Mutex<Option<File>>,
    /// Those of its mark.
    batches: Mutex<Vec<Batch>>,
    /// The log has forgotten it, and it is open only for a run that may go on.
    is_resting: AtomicBool,
}

#[derive(Clone, Copy)]
struct Terms {
    deadline_us: u64,
    /// Whether the shard can have another primary. If not, nothing is marked or synced.
    is_durable: bool,
}

impl Appends {
    pub fn start(node: NodeId, mailbox: Mailbox) -> io::Result<Self> {
        let writer = ChoreThread::start("appends", Priority::Urgent)?;
        let syncer = ChoreThread::start("syncs", Priority::Normal)?;
        let files = Files(Arc::default(), upwell_proc::boot_id().map(String::into_bytes).ok().map(|it| xxh3_64(&it)));
        Ok(Appends { node, files, writer, syncer, mailbox, view_version: 0 })
    }

    pub fn add(&self, job: Box<AppendJob>, view: Option<&View>, lease_until_us: u64) {
        let terms = Terms {
            deadline_us: lease_until_us.min(now_us() + MAX_DELAY.as_micros() as u64),
            is_durable: view.is_none_or(|view| view.cluster_config.durability != Durability::None),
        };
        let (files, mailbox) = (self.files.clone(), self.mailbox.clone());
        let thread = if matches!(job.work, AppendWork::Sync(_)) { &self.syncer } else { &self.writer };
        thread.chores.add(move || mailbox.tell(Input::Appended(job.target, files.carry_out(&job, terms))));
    }

    /// At once, unless that would wait for a write.
    pub fn end_run(&self, target: AppendTarget) {
        let files = self.files.clone();
        files.get(target).inspect(|open| _ = open.appender.try_lock().map(|mut it| it.take()));
        self.writer.chores.add(move || files.end_run(target));
    }

    /// Closes the files of shards that have gone to other nodes.
    pub fn handle_view(&mut self, view: &View) {
        if std::mem::replace(&mut self.view_version, view.version) != view.version {
            let (files, view, me) = (self.files.clone(), view.clone(), self.node);
            let is_led = move |it: &AppendTarget| view.primary(it.shard).is_some_and(|primary| primary.node == me);
            self.writer.chores.add(move || files.0.lock().unwrap().retain(|target, _| is_led(target)));
        }
    }
}

impl Files {
    fn carry_out(&self, job: &AppendJob, terms: Terms) -> AppendOutcome {
        let mark = Mark::new(job.name, job.target.epoch);
        match &job.work {
            AppendWork::Write(writes) => {
                let nothing = |error| AppendOutcome::Written { position: 0, size_bytes: 0, errno: Some(errno(error)) };
                self.write(job, terms, writes).unwrap_or_else(nothing)
            }
            AppendWork::Settle(unsettled) => {
                self.0.lock().unwrap().retain(|it, _| (it.shard, it.file) != (job.target.shard, job.target.file));
                let settle = |file| {
                    let Some(positions) = settling::settle(&file, &mark.through(self.mount_of(&file)), unsettled)?
                    else {
                        return Ok(AppendOutcome::Fenced);
                    };
                    self.keep(job.target, file);
                    Ok(AppendOutcome::Settled(positions))
                };
                find(job).and_then(settle).unwrap_or_else(|error| AppendOutcome::Unreachable(errno(error)))
            }
            AppendWork::Sync(last) => {
                if !terms.is_durable || self.get(job.target).is_some_and(|open| open.file.sync_all().is_ok()) {
                    return AppendOutcome::Synced(*last);
                }
                self.remove(job.target);
                AppendOutcome::SyncFailed
            }
            AppendWork::Close => {
                if let Some(open) = self.get(job.target) {
                    terms.is_durable.then(|| mark.remove_all(&open.file));
                    open.batches.lock().unwrap().clear();
                    open.is_resting.store(true, SeqCst);
                    open.appender.lock().unwrap().is_none().then(|| self.remove(job.target));
                }
                AppendOutcome::Closed
            }
        }
    }

    fn end_run(&self, target: AppendTarget) {
        let Some(open) = self.get(target) else { return };
        open.appender.lock().unwrap().take();
        open.is_resting.load(SeqCst).then(|| self.remove(target));
    }

    fn get(&self, target: AppendTarget) -> Option<Arc<Open>> {
        self.0.lock().unwrap().get(&target).cloned()
    }

    fn remove(&self, target: AppendTarget) -> Option<Arc<Open>> {
        self.0.lock().unwrap().remove(&target)
    }

    fn mount_of(&self, file: &File) -> Option<u64> {
        marks::mount_of(file, self.1?)
    }

    fn keep(&self, target: AppendTarget, file: File) -> Arc<Open> {
        let (appender, batches, is_resting) = Default::default();
        let open = Arc::new(Open { mount: self.mount_of(&file), file, appender, batches, is_resting });
        self.0.lock().unwrap().insert(target, open.clone());
        open
    }

    fn write(&self, job: &AppendJob, terms: Terms, writes: &Writes) -> io::Result<AppendOutcome> {
        let open = match self.get(job.target) {
            Some(open) => open,
            None => {
                let file = find(job)?;
                terms.is_durable.then(|| marks::cap_all(&file)).transpose()?;
                self.keep(job.target, file)
            }
        };
        open.is_resting.store(false, SeqCst);
        let mut appender = open.appender.lock().unwrap();
        let file = appender.take().map_or_else(|| reopen(&open.file, File::options().append(true)), Ok)?;
        let mark = terms.is_durable.then(|| Mark::new(job.name, job.target.epoch).through(open.mount));
        let outcome = open.write(&file, mark, writes, terms.deadline_us);
        *appender = writes.stays_open.then_some(file);
        outcome
    }
}

impl Open {
    fn write(
        &self,
        mut file: &File,
        mark: Option<Mark>,
        writes: &Writes,
        deadline_us: u64,
    ) -> io::Result<AppendOutcome> {
        let Writes { appends, logged_before, are_owed, .. } = writes;
        let (bytes, mut batches) = (join(appends), self.batches.lock().unwrap());
        // The same numbers may have been fenced before.
        batches.retain(|it| it.is_written && it.last >= *logged_before);
        let (first, last) = (appends[0].0, appends[appends.len() - 1].0);
        let mut batch = Batch { first, last, position: file.metadata()?.len(), size_bytes: 0, is_written: false };
        if let Some(mark) = &mark {
            mark.set(file, &[&batches[..], &[batch]].concat()).or_else(|error| are_owed.then_some(()).ok_or(error))?;
        }
        let is_replaced = mark.as_ref().map_or(Ok(false), |mark| mark.has_successor(file))?;
        let result = if is_replaced { None } else { write_by(file, &bytes, deadline_us) };
        if let Some(Ok(count)) = result {
            let end = file.stream_position().unwrap_or(batch.position + count);
            batch = Batch { position: end.saturating_sub(count), size_bytes: count, is_written: true, ..batch };
            batches.push(batch);
        }
        // The earlier value is only less exact.
        _ = mark.map(|mark| mark.set(file, &batches));
        let Some(size_bytes) = result.transpose()? else { return Ok(AppendOutcome::Fenced) };
        let errno = (size_bytes < bytes.len() as u64).then_some(libc::ENOSPC);
        Ok(AppendOutcome::Written { position: batch.position, size_bytes, errno })
    }
}

fn errno(error: io::Error) -> i32 {
    error.raw_os_error().unwrap_or(libc::EIO)
}

fn join(appends: &[(u64, Bytes)]) -> Vec<u8> {
    appends.iter().map(|(_, bytes)| &bytes[..]).collect::<Vec<_>>().concat()
}

fn reopen(file: &File, options: &fs::OpenOptions) -> io::Result<File> {
    options.open(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

/// At its path, or else beside that, where a log goes as it is rotated.
fn find(job: &AppendJob) -> io::Result<File> {
    let (path, wanted) = (Path::new(OsStr::from_bytes(&job.path)), job.target.file);
    let at = |path: &Path| {
        let place = File::options().read(true).custom_flags(libc::O_PATH).open(path).ok()?;
        (id_of(&place) == Some(wanted)).then_some(place)
    };
    let beside = || {
        let entries = fs::read_dir(path.parent()?).ok()?.flatten();
        entries.filter(|it| it.ino() == wanted.inode).find_map(|it| at(&it.path()))
    };
    let place = at(path).or_else(beside).ok_or(io::Error::from_raw_os_error(libc::ENOENT))?;
    reopen(&place, File::options().read(true))
}

fn id_of(file: &File) -> Option<FileId> {
    let status = file.metadata().ok().filter(fs::Metadata::is_file)?;
    let born_ns = status.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64;
    Some(FileId { inode: status.ino(), born_ns })
}

/// `None` if it is too late, however long the thread may have been stopped just ahead of the call.
fn write_by(file: &File, bytes: &[u8], deadline_us: u64) -> Option<io::Result<u64>> {
    extern "C" fn is_in_time() -> bool {
        now_us() < DEADLINE_US.get()
    }
    DEADLINE_US.set(deadline_us);
    let arguments = [file.as_raw_fd() as usize, bytes.as_ptr().expose_provenance(), bytes.len(), 0, 0, 0];
    // SAFETY: the call reads only those bytes.
    let result = unsafe { upwell_interpose::call_if(libc::SYS_write, &arguments, is_in_time) }?;
    Some(u64::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32)))
}
