//! Shows a worker the system calls by which its descendants change files, and holds each until the worker answers.
//!
//! A child puts on a seccomp filter as it begins, which all that it starts inherit. The calls would fail once nobody
//! listened, and a daemon may outlive its worker. So a process apart, the *supervisor*, has the listeners. It lasts for
//! as long as anybody has a filter, and lets through by itself all that is no concern of the worker's.
//!
//! A restored worker has the engine of its image, so later releases must go on understanding these messages.

mod fence;
mod filter;
mod process;

use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};

pub use self::filter::{Condition, Filter};
pub use self::process::run;

/// Each call that changes a file by a descriptor, with the argument that has that.
pub const WRITERS: [(libc::c_long, usize); 10] = [
    (libc::SYS_write, 0),
    (libc::SYS_writev, 0),
    (libc::SYS_pwrite64, 0),
    (libc::SYS_pwritev, 0),
    (libc::SYS_pwritev2, 0),
    (libc::SYS_sendfile, 0),
    (libc::SYS_copy_file_range, 2),
    (libc::SYS_splice, 2),
    (libc::SYS_ftruncate, 0),
    (libc::SYS_fallocate, 0),
];

/// The other calls that send on a socket. Each has that as its first argument.
pub const SENDERS: [libc::c_long; 3] = [libc::SYS_sendto, libc::SYS_sendmsg, libc::SYS_sendmmsg];

/// No filter holds a `sendmsg` that has just these, since a child passes on its listener by one. The last means nothing
/// on a local socket.
const OWN_FLAGS: SendFlags = SendFlags::NOSIGNAL.union(SendFlags::CONFIRM);

/// The first word is one of the kinds below.
type Message = [u64; 11];

/// With a listener, the number of its command, and 2 if it shares data or else 1. An older worker says 0.
const LISTEN: u64 = 1;
/// Asks for one `CALL`, if possible that of this thread. The first comes unasked.
const NEXT: u64 = 2;
/// These three have a call's ID, and are answered by `DONE`.
const PASS: u64 = 3;
const RETURN: u64 = 4;
const GIVE: u64 = 5;
/// With a thread, and a pipe that is closed once that has left its call.
const RESTART: u64 = 6;
const CALL: u64 = 7;
/// Says whether the thread was still waiting. It is also the supervisor's first word.
const DONE: u64 = 8;
/// With a process that may store to a map, and the node's memory.
const FENCE: u64 = 9;

/// A system call in which a thread is waiting.
#[derive(Clone, Copy, Debug)]
pub struct HeldCall {
    id: u64,
    pub thread: i32,
    /// As it was given to [`Link::enrol`].
    pub command: u64,
    pub number: libc::c_long,
    pub arguments: [usize; 6],
}

impl HeldCall {
    /// That which it sends on or writes to, under `/proc`.
    fn descriptor(&self) -> Option<String> {
        let written = WRITERS.iter().find(|(number, _)| *number == self.number).map(|(_, place)| *place);
        let place = written.or(SENDERS.contains(&self.number).then_some(0))?;
        Some(format!("/proc/{}/fd/{}", self.thread, self.arguments[place] as i32))
    }

    /// Whether its socket is the machine's own. `None` if it sends on none.
    pub fn sends_locally(&self) -> Option<bool> {
        let mut name = [0; 32];
        rustix::fs::getxattr(self.descriptor()?, "system.sockprotoname", &mut name).ok()?;
        Some(name.starts_with(b"UNIX"))
    }
}

pub enum Answer {
    /// The thread makes the call.
    Pass,
    /// Its result, or an error's number below zero.
    Return(i64),
    /// Its result is a new descriptor for this.
    Give { file: OwnedFd, closes_on_exec: bool },
}

/// A worker's socket to its supervisor.
#[derive(Clone, Copy)]
pub struct Link<'a>(pub BorrowedFd<'a>);

impl Link<'_> {
    pub fn await_supervisor(self) -> io::Result<()> {
        receive(self.0, RecvFlags::empty()).map(drop)
    }

    /// For a new process, which may share its parent's memory. It makes only system calls.
    ///
    /// The worker is shown its sends to servers if it `shares_data` with it, or once it maps any for itself.
    pub fn enrol(self, filter: &Filter, command: u64, shares_data: bool) -> io::Result<()> {
        send(self.0, &[LISTEN, command, 1 + u64::from(shares_data)], Some(filter.install()?.as_fd()))
    }

    /// From now on that process, and those that it starts, run only while the lease in this `memory` lasts. That holds
    /// through a freeze only if it `may_kill` them and the worker.
    pub fn fence(self, process: i32, memory: BorrowedFd, may_kill: bool) -> io::Result<()> {
        send(self.0, &[FENCE, process as u64, may_kill.into()], Some(memory))
    }

    pub fn ask_for_call(self, preferred_thread: i32) -> io::Result<()> {
        send(self.0, &[NEXT, preferred_thread as u64], None)
    }

    /// The one that was asked for. It does not wait.
    pub fn take_call(self) -> io::Result<HeldCall> {
        let ([_, id, thread, command, number, arguments @ ..], _) = receive(self.0, RecvFlags::DONTWAIT)?;
        let arguments = arguments.map(|it| it as usize);
        Ok(HeldCall { id, thread: thread as i32, command, number: number as _, arguments })
    }

    /// Returns whether the thread has had the answer. If not it has ended, or will make the call again.
    pub fn answer(self, call: &HeldCall, answer: &Answer) -> io::Result<bool> {
        self.answer_by(crate::write_lease::UNLIMITED, call, answer)
    }

    /// The same, but a call stays held if the write lease has run out by the time that it would be let through.
    pub fn answer_by(self, until_us: u64, call: &HeldCall, answer: &Answer) -> io::Result<bool> {
        match answer {
            Answer::Pass => send(self.0, &[PASS, call.id, until_us], None),
            Answer::Return(result) => send(self.0, &[RETURN, call.id, *result as u64], None),
            Answer::Give { file, closes_on_exec } => {
                send(self.0, &[GIVE, call.id, (*closes_on_exec).into()], Some(file.as_fd()))
            }
        }?;
        Ok(receive(self.0, RecvFlags::empty())?.0[1] != 0)
    }

    /// For a thread that `ptrace` has been told to stop, which it could not in a call that is held. It makes that
    /// again.
    pub fn restart_call_of(self, thread: i32) -> io::Result<()> {
        let (mut done, doing) = io::pipe()?;
        send(self.0, &[RESTART, thread as u64], Some(doing.as_fd()))?;
        drop(doing);
        done.read(&mut [0]).map(drop)
    }
}

fn send(socket: BorrowedFd, words: &[u64], enclosed: Option<BorrowedFd>) -> io::Result<()> {
    let message: Message = std::array::from_fn(|place| words.get(place).copied().unwrap_or(0));
    let (bytes, mut room) = (message.map(u64::to_ne_bytes), [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut room);
    enclosed.is_some().then(|| control.push(SendAncillaryMessage::ScmRights(enclosed.as_slice())));
    retry_on_intr(|| sendmsg(socket, &[IoSlice::new(bytes.as_flattened())], &mut control, OWN_FLAGS))?;
    Ok(())
}

fn receive(socket: BorrowedFd, flags: RecvFlags) -> io::Result<(Message, Option<OwnedFd>)> {
    let mut bytes = Message::default().map(u64::to_ne_bytes);
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, flags) = (RecvAncillaryBuffer::new(&mut room), flags | RecvFlags::CMSG_CLOEXEC);
    let read = || recvmsg(socket, &mut [IoSliceMut::new(bytes.as_flattened_mut())], &mut control, flags);
    if retry_on_intr(read)?.bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let enclosed = control
        .drain()
        .find_map(|it| if let RecvAncillaryMessage::ScmRights(mut all) = it { all.next() } else { None });
    Ok((bytes.map(u64::from_ne_bytes), enclosed))
}

/// The calls that send a signal, each with the argument that names it.
pub const SIGNALLERS: [(libc::c_long, usize); 5] = [
    (libc::SYS_kill, 1),
    (libc::SYS_tkill, 1),
    (libc::SYS_tgkill, 2),
    (libc::SYS_rt_sigqueueinfo, 1),
    (libc::SYS_pidfd_send_signal, 1),
];
