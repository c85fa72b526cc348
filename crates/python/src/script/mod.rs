//! The end of a submitted script. Its interpreter really ends, so what is left to do after that is done here.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, RawFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, fs::File, mem, ptr, sync::Arc, thread, thread::JoinHandle, time::Duration};

use parking_lot::Mutex;
use pyo3::{ffi, prelude::*};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, ioctl_fionread};
use rustix::pipe::{SpliceFlags, splice};
use upwell_client::{Host, Outgoing, Plain, TaskContext, Worker};
use upwell_protocol::{
    CallerId, ObjectId, TaskId,
    jobs::{Exit, JobNews},
    session::{Notice, Spool},
};
use upwell_recorder::{host::Interpreter, ids::parse_id, source::Source, traps};

use crate::session::Session;

/// As much as a pipe can be made to hold, so that one read empties it.
const PIPE_BYTES: usize = 1 << 20;
const FULL_DISK_PAUSE: Duration = Duration::from_millis(100);
const OUTPUT_SNAPSHOT_PAUSE: Duration = Duration::from_millis(5);
/// How often the spooler looks for an end that has been trapped.
const TRAP_CHECK: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
/// A thread that faults may have the lock itself.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// What Python exits with if it cannot flush its streams.
const FLUSH_FAILED: u8 = 120;
const FAULTS: [libc::c_int; 5] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGABRT];
/// A process whose memory is damaged may hang in its handler, and is then ended by an alarm.
const FAULT_TIMEOUT_S: u32 = 5;
/// Of each stream of a script that has crashed. It is as much as any event has.
const LAST_OUTPUT_BYTES: u64 = 256 << 10;

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(libc::c_int, *mut libc::c_void), argument: *mut libc::c_void) -> libc::c_int;
    fn __cxa_finalize(library: *mut libc::c_void);
}

/// How this process's script is to end, which must be known beforehand, since C code may exit at any moment.
static ENDING: Mutex<Option<Ending>> = Mutex::new(None);
/// It is held while a spooler moves bytes.
static TAILS: Mutex<Vec<Tail>> = Mutex::new(Vec::new());
static IS_ENDING: AtomicBool = AtomicBool::new(false);

/// What a stream has been given since Python last read its file for an output snapshot.
struct Tail {
    stream: mem::ManuallyDrop<Stream>,
    offset: u64,
    bytes: Vec<u8>,
}

/// For as long as `capture` runs, all that a script has printed is in its memory, or else still in its pipes.
pub fn with_output_at_rest<T>(capture: impl FnOnce() -> T) -> T {
    let mut tails = TAILS.lock();
    for Tail { stream, offset, bytes } in tails.iter_mut() {
        stream.pass_on(&mut vec![0; ioctl_fionread(&stream.pipe).unwrap_or(0) as usize]);
        *bytes = stream.read_file_from(*offset).unwrap_or_default();
    }
    capture()
}

struct Stream {
    pipe: File,
    file: File,
}

impl Stream {
    /// Returns how many bytes it has moved, or nothing once every writer has closed the pipe.
    fn pass_on(&self, buffer: &mut [u8]) -> Option<usize> {
        // Each byte is then in one or the other, whenever the process ends. Not every file system can do it.
        match splice(&self.pipe, None, &self.file, None, PIPE_BYTES, SpliceFlags::NONBLOCK) {
            Ok(count) => return (count > 0).then_some(count),
            Err(Errno::AGAIN) => return Some(0),
            Err(Errno::NOSPC | Errno::DQUOT) => {
                thread::sleep(FULL_DISK_PAUSE);
                return Some(0);
            }
            Err(_) => {}
        }
        let Ok(count) = (&self.pipe).read(buffer) else { return Some(0) };
        let mut rest = &buffer[..count];
        while !rest.is_empty() {
            match (&self.file).write(rest) {
                Ok(written) => rest = &rest[written..],
                Err(_) => thread::sleep(FULL_DISK_PAUSE),
            }
        }
        (count > 0).then_some(count)
    }

    /// As far as it goes now, since a child may still be writing.
    fn empty_pipe(&self) {
        let mut waiting_bytes = ioctl_fionread(&self.pipe).unwrap_or(0) as usize;
        let mut buffer = vec![0; waiting_bytes];
        while waiting_bytes > 0
            && let Some(count) = self.pass_on(&mut buffer)
        {
            waiting_bytes = waiting_bytes.saturating_sub(count);
        }
    }

    /// Its name is only for the case that the script dies.
    fn unlink(&self) {
        _ = fs::read_link(format!("/proc/self/fd/{}", self.file.as_raw_fd())).and_then(fs::remove_file);
    }

    fn read_file_from(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.file.metadata()?.len().saturating_sub(offset) as usize];
        self.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    /// With what is still in the pipe, for which the disk may have no room.
    fn read_from(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut bytes = self.read_file_from(offset)?;
        _ = (&self.pipe).take(ioctl_fionread(&self.pipe)?).read_to_end(&mut bytes);
        Ok(bytes)
    }
}

#[pyclass(frozen, module = "upwell._native")]
pub struct Spooler {
    descriptors: [(RawFd, RawFd); 2],
    #[pyo3(get)]
    own_descriptors: Vec<RawFd>,
    running: Mutex<Option<(io::PipeWriter, JoinHandle<[Stream; 2]>)>>,
}

#[pymethods]
impl Spooler {
    #[new]
    fn new(descriptors: [(RawFd, RawFd); 2]) -> io::Result<Self> {
        // SAFETY: the caller has these open, and they are only duplicated.
        let copy = |descriptor| unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned().map(File::from);
        let [out, err] =
            descriptors.map(|(pipe, file)| io::Result::Ok(Stream { pipe: copy(pipe)?, file: copy(file)? }));
        let (streams, (bell, rope)) = ([out?, err?], io::pipe()?);
        let copies = streams.iter().flat_map(|it| [it.pipe.as_raw_fd(), it.file.as_raw_fd()]);
        let own_descriptors = copies.chain([bell.as_raw_fd(), rope.as_raw_fd()]).collect();
        let thread = thread::Builder::new().name("upwell-spool".into()).spawn(move || spool(streams, &bell))?;
        Ok(Spooler { descriptors, own_descriptors, running: Mutex::new(Some((rope, thread))) })
    }

    fn stop(&self) {
        self.join().iter().flatten().for_each(Stream::empty_pipe);
    }

    #[staticmethod]
    fn keep_tails(streams: Vec<(RawFd, RawFd, u64)>) {
        let tail = |(pipe, file, offset)| {
            // SAFETY: the caller keeps these open until it takes the tails, and they are never closed here.
            let stream = unsafe { Stream { pipe: File::from_raw_fd(pipe), file: File::from_raw_fd(file) } };
            Tail { stream: mem::ManuallyDrop::new(stream), offset, bytes: Vec::new() }
        };
        *TAILS.lock() = streams.into_iter().map(tail).collect();
    }

    #[staticmethod]
    fn take_tails() -> Vec<Vec<u8>> {
        TAILS.lock().drain(..).map(|tail| tail.bytes).collect()
    }

    #[staticmethod]
    fn listen_for_faults() {
        // SAFETY: the handler has the signature that is asked for.
        FAULTS.into_iter().for_each(|fault| _ = unsafe { libc::signal(fault, handle_fault as *const () as usize) });
    }

    fn prepare_ending(
        this: &Bound<Self>,
        session: &Session,
        step: [u8; 24],
        follower: (String, String),
        offsets: [u64; 2],
        result: &Bound<PyAny>,
        checkpoint: Option<&Bound<PyAny>>,
    ) -> PyResult<()> {
        let (client, step) = (Arc::clone(&session.client), ObjectId::from_bytes(step).task);
        let copy = |payload| crate::payload::source(&client, payload).map(Payload::new);
        let (result, checkpoint) = (copy(result)?, checkpoint.map(copy).transpose()?);
        let spooler = this.clone().unbind();
        let spools = [0, 1].map(|index| {
            let (pipe, file) = spooler.get().descriptors[index];
            Spool { pipe, file, offset: offsets[index] }
        });
        let state = checkpoint.as_ref().map(|it| it.outgoing(&it.buffers));
        _ = Worker(&client).make_exit_record(step, &result.outgoing(&[]), state.as_ref(), spools);
        let follower = (parse_id(&follower.0)?, follower.1);
        let earlier = ENDING.lock().replace(Ending { client, step, follower, spooler, offsets, result, checkpoint });
        if earlier.is_none() {
            // SAFETY: the handler has the signature that is asked for, and this library is never unloaded.
            unsafe { on_exit(handle_exit, ptr::null_mut()) };
        }
        traps::set();
        Ok(())
    }

    #[staticmethod]
    fn note_default_action(signal: libc::c_int) {
        traps::note_changed_action(signal);
    }

    #[staticmethod]
    fn note_handler(signal: libc::c_int) {
        traps::note_handler(signal);
    }

    #[staticmethod]
    fn guard(descriptors: Vec<RawFd>) {
        upwell_recorder::nondeterminism::guard::keep(descriptors);
    }

    #[staticmethod]
    fn has_heard_stranger() -> bool {
        traps::has_heard_stranger()
    }

    #[staticmethod]
    fn has_default_action(signal: libc::c_int) -> bool {
        traps::has_default_action(signal)
    }

    #[staticmethod]
    fn end_script(py: Python, status: u8, is_orderly: bool) {
        if !is_orderly {
            end(&Interpreter::new(py), status);
        }
        // SAFETY: this thread has the interpreter's lock, and never returns to Python. The handler only makes system
        // calls, and the last two calls are what `exit` does.
        let has_flushed = unsafe {
            libc::signal(libc::SIGABRT, outlast_abort as *const () as usize);
            let has_flushed = ffi::Py_FinalizeEx() == 0;
            __cxa_finalize(ptr::null_mut());
            libc::fflush(ptr::null_mut());
            has_flushed
        };
        end(&Plain, if has_flushed { status } else { FLUSH_FAILED })
    }
}

fn end(host: &impl Host, status: u8) -> ! {
    match Ending::take() {
        Some(ending) => ending.report(host, traps::status().unwrap_or(status)),
        None => traps::await_end(),
    }
}

fn end_trapped(status: u8) -> ! {
    if !traps::is_stopped() {
        // What it leaves running is not ended with its worker.
        crate::leftovers::Leftovers::release_all_but(Vec::new());
        _ = rustix::process::setpgid(None, None);
    }
    end(&Plain, status)
}

/// C code has called `exit`.
extern "C" fn handle_exit(status: libc::c_int, _: *mut libc::c_void) {
    if traps::is_script() {
        // SAFETY: it has no preconditions.
        unsafe { libc::fflush(ptr::null_mut()) };
        traps::handle_exit(status);
    }
}

extern "C" fn handle_fault(signal: libc::c_int) {
    // SAFETY: what is done between these calls is not async-signal-safe. But the process is ending in any case, and the
    // alarm sees to it that it does.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        if let Some(ending) = Ending::take() {
            libc::signal(libc::SIGALRM, libc::SIG_DFL);
            libc::alarm(FAULT_TIMEOUT_S);
            // This thread may be on the small stack that is kept for signals.
            _ = thread::Builder::new()
                .spawn(move || mem::ManuallyDrop::new(ending).send_last_output())
                .map(JoinHandle::join);
        }
        libc::raise(signal);
    }
}

impl Spooler {
    fn join(&self) -> Option<[Stream; 2]> {
        let (mut rope, thread) = self.running.lock().take()?;
        // Closing it would not do, since a forked child may have a copy.
        rope.write_all(&[0]).ok().and_then(|()| thread.join().ok())
    }
}

/// Python ends a daemon thread by unwinding it, which an extension's frames may answer with an abort. The script's
/// work is done by then, so that must not have it run again.
extern "C" fn outlast_abort(_signal: libc::c_int) {
    while rustix::thread::gettid() != rustix::process::getpid() {
        rustix::event::pause();
    }
}

fn spool(streams: [Stream; 2], bell: &io::PipeReader) -> [Stream; 2] {
    let (mut buffer, mut open, mut is_ending) = (vec![0; PIPE_BYTES], Vec::from_iter(&streams), false);
    loop {
        let pipes = open.iter().map(|stream| PollFd::new(&stream.pipe, PollFlags::IN));
        let mut watched: Vec<_> = [PollFd::new(bell, PollFlags::IN)].into_iter().chain(pipes).collect();
        let is_last = poll(&mut watched, Some(&TRAP_CHECK)).is_ok() && !watched[0].revents().is_empty();
        // No restored process has this thread, so it must not be in line for the lock.
        match TAILS.try_lock() {
            Some(_turn) => open.retain(|stream| stream.pass_on(&mut buffer).is_some()),
            None => thread::sleep(OUTPUT_SNAPSHOT_PAUSE),
        }
        if is_last {
            return streams;
        }
        if let Some(status) = traps::status().filter(|_| !is_ending) {
            is_ending = thread::Builder::new().spawn(move || end_trapped(status)).is_ok();
        }
    }
}

/// One that outlasts the interpreter.
struct Payload {
    tag: u8,
    stream: Vec<u8>,
    buffers: Vec<Vec<u8>>,
    refs: Vec<ObjectId>,
}

impl Payload {
    fn new(source: Source) -> Self {
        let Outgoing { tag, stream, buffers, refs } = source.outgoing();
        let copy = Payload {
            tag,
            stream: stream.concat(),
            buffers: buffers.iter().map(|it| it.to_vec()).collect(),
            refs: refs.to_vec(),
        };
        // So its refs stay held.
        mem::forget(source);
        copy
    }

    fn outgoing<'a>(&'a self, buffers: &'a [Vec<u8>]) -> Outgoing<'a> {
        let (stream, buffers) = ([&self.stream[..]].into_iter().collect(), buffers.iter().map(Vec::as_slice).collect());
        Outgoing { tag: self.tag, stream, buffers, refs: self.refs.clone() }
    }
}

struct Ending {
    client: Arc<upwell_client::Session>,
    step: TaskId,
    follower: (CallerId, String),
    spooler: Py<Spooler>,
    offsets: [u64; 2],
    result: Payload,
    checkpoint: Option<Payload>,
}

impl Ending {
    /// Only the first thread to ask gets it.
    fn take() -> Option<Self> {
        let is_first = traps::is_script() && !IS_ENDING.swap(true, SeqCst);
        is_first.then(|| ENDING.try_lock_for(LOCK_TIMEOUT)?.take()).flatten()
    }

    /// As events, in the form that `_commands/script_output.py` gives them.
    fn send_last_output(&self) -> Option<()> {
        let (driver, topic) = &self.follower;
        for (index, stream) in self.spooler.get().join()?.iter().enumerate() {
            let offset = stream.file.metadata().ok()?.len().saturating_sub(LAST_OUTPUT_BYTES).max(self.offsets[index]);
            let latin: String = stream.read_from(offset).ok()?.into_iter().map(char::from).collect();
            let event = Notice::Event { topic: topic.clone(), text: format!("{index} {offset} {latin}") };
            self.client.notify(*driver, event).ok()?;
        }
        Some(())
    }

    fn report(&self, host: &impl Host, status: u8) -> ! {
        let worker = Worker(&self.client);
        TaskContext(&self.client).act_for(Some(self.step));
        upwell_client::shutdown::look_at_children();
        _ = upwell_client::Gate(&self.client).abandon();
        let finish = || {
            let [out, err] = self.spooler.get().join()?;
            let buffers = [vec![status], out.read_from(self.offsets[0]).ok()?, err.read_from(self.offsets[1]).ok()?];
            [out, err].iter().for_each(Stream::unlink);
            let rests = [(self.offsets[0], &buffers[1][..]), (self.offsets[1], &buffers[2][..])];
            for news in JobNews::of_ending(self.step, rests, Exit::Status(status)) {
                self.client.notify(self.follower.0, Notice::of_job(news)).ok()?;
            }
            let checkpoint = self.checkpoint.as_ref().map(|it| it.outgoing(&it.buffers));
            worker.finish(host, &[Ok(self.result.outgoing(&buffers))], checkpoint.as_ref(), None).ok()
        };
        // The node ends the actor once it has the result. To leave before that is a crash.
        let is_finished = finish().is_some();
        traps::note_finished();
        while is_finished && worker.next_order(&Plain).is_ok() {}
        // Not by an exit, whose status the node would take for the script's.
        _ = rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL);
        traps::await_end()
    }
}
