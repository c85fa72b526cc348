//! Appends to local files on behalf of workers. Each file system has a thread that writes and another that syncs, so
//! one that hangs holds up no other.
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
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use rustix::fs::fstatfs;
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
const MAX_ENDING_TIME: Duration = Duration::from_secs(2);

thread_local! {
    static DEADLINE_US: Cell<u64> = const { Cell::new(0) };
}

pub struct Appends {
    node: NodeId,
    /// That of the node's folder.
    own_device: Option<u64>,
    boot: Option<BootId>,
    lanes: Map<u32, Lane>,
    mailbox: Mailbox,
    view_version: u64,
}

/// For the files of one device.
struct Lane {
    files: Files,
    writer: ChoreThread,
    syncer: ChoreThread,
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
    device: u64,
    is_in_memory: bool,
}

#[derive(Clone, Copy)]
struct Terms {
    deadline_us: u64,
    /// Whether the shard can have another primary. If not, nothing is marked or synced.
    is_durable: bool,
    own_device: Option<u64>,
}

impl Appends {
    pub fn new(node: NodeId, folder: Option<&Path>, mailbox: Mailbox) -> io::Result<Self> {
        let own_device = folder.map(fs::metadata).transpose()?.map(|it| it.dev());
        let boot = upwell_proc::boot_id().map(String::into_bytes).ok().map(|it| xxh3_64(&it));
        Ok(Appends { node, own_device, boot, lanes: Map::default(), mailbox, view_version: 0 })
    }

    pub fn add(&mut self, job: Box<AppendJob>, view: Option<&View>, lease_until_us: u64) {
        let terms = Terms {
            deadline_us: lease_until_us.min(now_us() + MAX_DELAY.as_micros() as u64),
            is_durable: view.is_none_or(|view| view.cluster_config.durability != Durability::None),
            own_device: self.own_device,
        };
        let mailbox = self.mailbox.clone();
        let Ok(lane) = self.lane(job.target.file.device()) else {
            // There are no threads to be had just now, so the node is to ask again.
            return mailbox.tell(Input::Appended(job.target, AppendOutcome::Fenced));
        };
        let files = lane.files.clone();
        let thread = if matches!(job.work, AppendWork::Sync(_)) { &lane.syncer } else { &lane.writer };
        thread.chores.add(move || mailbox.tell(Input::Appended(job.target, files.carry_out(&job, terms))));
    }

    fn lane(&mut self, device: u32) -> io::Result<&Lane> {
        if !self.lanes.contains_key(&device) {
            self.lanes.retain(|_, lane| lane.files.is_in_use());
            let writer = ChoreThread::start("appends", Priority::Urgent)?;
            let syncer = ChoreThread::start("syncs", Priority::Normal)?;
            self.lanes.insert(device, Lane { files: Files(Arc::default(), self.boot), writer, syncer });
        }
        Ok(&self.lanes[&device])
    }

    pub fn end_run(&self, target: AppendTarget) {
        let Some(Lane { files, writer, .. }) = self.lanes.get(&target.file.device()) else { return };
        let files = files.clone();
        writer.chores.add(move || _ = files.get(target).map(|open| open.appender.lock().unwrap().take()));
    }

    /// Closes the files of shards that have gone to other nodes.
    pub fn handle_view(&mut self, view: &View) {
        if std::mem::replace(&mut self.view_version, view.version) != view.version && !self.lanes.is_empty() {
            let (view, me) = (Arc::new(view.clone()), self.node);
            for Lane { files, writer, .. } in self.lanes.values() {
                let (files, view) = (files.clone(), view.clone());
                let is_led = move |it: &AppendTarget| view.primary(it.shard).is_some_and(|primary| primary.node == me);
                writer.chores.add(move || files.0.lock().unwrap().retain(|target, _| is_led(target)));
            }
        }
    }
}

/// A disk that hangs must not keep the node from its next life. What is asked of it is fenced by then.
impl Drop for Appends {
    fn drop(&mut self) {
        let deadline = Instant::now() + MAX_ENDING_TIME;
        let threads = std::mem::take(&mut self.lanes).into_values().flat_map(|lane| [lane.writer, lane.syncer]);
        threads.for_each(|thread| thread.finish_by(deadline));
    }
}

impl Files {
    fn carry_out(&self, job: &AppendJob, terms: Terms) -> AppendOutcome {
        let mark = Mark::new(job.name, job.target.epoch);
        match &job.work {
            AppendWork::Write(writes) => {
                let nothing = |error| AppendOutcome::Written {
                    position: 0,
                    size_bytes: 0,
                    errno: Some(errno(error)),
                    is_steady: false,
                };
                self.write(job, terms, writes).unwrap_or_else(nothing)
            }
            AppendWork::Settle(unsettled) => {
                self.0.lock().unwrap().retain(|it, _| (it.shard, it.file) != (job.target.shard, job.target.file));
                let settle = |file| {
                    let Some(positions) = settling::settle(&file, &mark.through(self.mount_of(&file)), unsettled)?
                    else {
                        return Ok(AppendOutcome::Fenced);
                    };
                    self.keep(job.target, file)?;
                    Ok(AppendOutcome::Settled(positions))
                };
                find(job, FileId::may_be)
                    .and_then(settle)
                    .unwrap_or_else(|error| AppendOutcome::Unreachable(errno(error)))
            }
            AppendWork::Sync(last) => {
                if !terms.is_durable || self.get(job.target).is_some_and(|open| open.file.sync_all().is_ok()) {
                    return AppendOutcome::Synced(*last);
                }
                self.remove(job.target);
                AppendOutcome::SyncFailed
            }
            AppendWork::Close => {
                self.remove(job.target).filter(|_| terms.is_durable).inspect(|open| mark.remove_all(&open.file));
                AppendOutcome::Closed
            }
        }
    }

    /// Each job that is queued or under way shares these.
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1 || !self.0.lock().unwrap().is_empty()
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

    fn keep(&self, target: AppendTarget, file: File) -> io::Result<Arc<Open>> {
        let (appender, batches) = Default::default();
        let (device, is_in_memory) = (file.metadata()?.dev(), fstatfs(&file)?.f_type == libc::TMPFS_MAGIC);
        let open = Arc::new(Open { mount: self.mount_of(&file), file, appender, batches, device, is_in_memory });
        self.0.lock().unwrap().insert(target, open.clone());
        Ok(open)
    }

    fn write(&self, job: &AppendJob, terms: Terms, writes: &Writes) -> io::Result<AppendOutcome> {
        let open = match self.get(job.target) {
            Some(open) => open,
            None => {
                let file = find(job, FileId::is)?;
                terms.is_durable.then(|| marks::cap_all(&file)).transpose()?;
                self.keep(job.target, file)?
            }
        };
        let mut appender = open.appender.lock().unwrap();
        let file = appender.take().map_or_else(|| reopen(&open.file, File::options().append(true)), Ok)?;
        let mark = terms.is_durable.then(|| Mark::new(job.name, job.target.epoch).through(open.mount));
        let outcome = open.write(&file, mark, writes, terms);
        *appender = writes.stays_open.then_some(file);
        outcome
    }
}

impl Open {
    fn write(&self, mut file: &File, mark: Option<Mark>, writes: &Writes, terms: Terms) -> io::Result<AppendOutcome> {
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
        let result = if is_replaced { None } else { write_by(file, &bytes, terms.deadline_us) };
        // To remove a log is a way to make room, and its work would wait for ever for lines that nobody can read.
        let is_void = |_: &io::Error| *are_owed && file.metadata().is_ok_and(|it| it.nlink() == 0);
        let result = result.map(|it| it.or_else(|error| is_void(&error).then_some(bytes.len() as u64).ok_or(error)));
        if let Some(Ok(count)) = result {
            let end = file.stream_position().unwrap_or(batch.position + count);
            batch = Batch { position: end.saturating_sub(count), size_bytes: count, is_written: true, ..batch };
            batches.push(batch);
        }
        // The earlier value is only less exact.
        _ = mark.map(|mark| mark.set(file, &batches));
        let Some(size_bytes) = result.transpose()? else { return Ok(AppendOutcome::Fenced) };
        let errno = (size_bytes < bytes.len() as u64).then_some(libc::ENOSPC);
        let is_steady = self.is_in_memory || terms.own_device == Some(self.device);
        Ok(AppendOutcome::Written { position: batch.position, size_bytes, errno, is_steady })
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
fn find(job: &AppendJob, is_it: fn(FileId, &fs::Metadata) -> bool) -> io::Result<File> {
    let (path, wanted) = (Path::new(OsStr::from_bytes(&job.path)), job.target.file);
    let at = |path: &Path| {
        let place = File::options().read(true).custom_flags(libc::O_PATH).open(path).ok()?;
        is_it(wanted, &place.metadata().ok()?).then_some(place)
    };
    let beside = || {
        let entries = fs::read_dir(path.parent()?).ok()?.flatten();
        entries.filter(|it| it.ino() == wanted.inode).find_map(|it| at(&it.path()))
    };
    let place = at(path).or_else(beside).ok_or(io::Error::from_raw_os_error(libc::ENOENT))?;
    reopen(&place, File::options().read(true))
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
