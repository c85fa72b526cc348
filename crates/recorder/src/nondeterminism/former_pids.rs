//! A library may have kept the PID of a process that this one is an image of. That stands for this one, as it does in
//! Python. So does that of a thread or a child which has been restored with it.

use std::cell::RefCell;
use std::ffi::CStr;
use std::io::{Cursor, Write};
use std::process;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use upwell_interpose::{Syscall, per_thread};
use upwell_snapshot::thread_ids;

const PATH_BYTES: usize = 128;

/// The last place is overwritten once they are all taken.
static FORMER: [AtomicU32; 64] = [const { AtomicU32::new(0) }; 64];
static COUNT: AtomicUsize = AtomicUsize::new(0);
/// In a fork it is still the restored process that is meant.
static PRESENT: AtomicU32 = AtomicU32::new(0);

per_thread! {
    static PATH: RefCell<[u8; PATH_BYTES]> = const { RefCell::new([0; PATH_BYTES]) };
}

pub fn note(pid: u32) {
    PRESENT.store(process::id(), Relaxed);
    FORMER[COUNT.fetch_add(1, Relaxed).min(FORMER.len() - 1)].store(pid, Relaxed);
    super::draws::reseed_pools();
}

pub fn contains(pid: i32) -> bool {
    FORMER.iter().take(COUNT.load(Relaxed)).any(|it| it.load(Relaxed) == pid as u32)
}

fn is_own_thread(id: u32) -> bool {
    // SAFETY: it sends no signal, and every thread has an `errno`.
    unsafe {
        let errno = *libc::__errno_location();
        let is_own = libc::syscall(libc::SYS_tgkill, process::id(), id, 0) == 0;
        *libc::__errno_location() = errno;
        is_own
    }
}

/// A thread or a child may have been given the same number on this machine.
fn present(pid: u32) -> Option<u32> {
    if let Some(child) = Some(upwell_snapshot::ids::present(pid as i32) as u32).filter(|child| *child != pid) {
        return Some(child);
    }
    let present = if contains(pid as i32) { PRESENT.load(Relaxed) } else { thread_ids::present(pid as i32)? as u32 };
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    (!is_own_thread(pid) && waitid(WaitId::Pid(Pid::from_raw(pid as i32)?), options).is_err()).then_some(present)
}

pub fn translate_pid(argument: &mut usize) {
    if let Some(pid) = present(*argument as u32) {
        *argument = pid as usize;
    }
}

/// For what is under `/proc`. The new path lasts until this thread's next.
pub fn translate_path(argument: &mut usize) -> Option<()> {
    (COUNT.load(Relaxed) > 0 && *argument != 0).then_some(())?;
    // SAFETY: the function that is about to be called takes it for a C string.
    let path = unsafe { CStr::from_ptr(*argument as *const _) };
    PATH.with(|buffer| translate_into(path, &mut buffer.try_borrow_mut().ok()?[..], argument))
}

/// The same for a call that interception has caught.
pub fn translate(call: &mut Syscall, buffer: &mut [u8]) -> Option<()> {
    (COUNT.load(Relaxed) > 0).then_some(())?;
    // A restored child may have had the ID that this process has now, which only a `kill` is likely to mean it by.
    let means_itself = |pid: usize| pid as u32 == process::id() && call.number != libc::SYS_kill;
    let is_about_itself = call.processes().iter().any(|place| means_itself(call.arguments[*place]));
    for place in call.processes() {
        let argument = &mut call.arguments[*place];
        if !(is_about_itself && is_own_thread(*argument as u32)) {
            translate_pid(argument);
        }
    }
    if call.number == libc::SYS_timer_create {
        return translate_event(&mut call.arguments[1], buffer);
    }
    let (argument, mut path) = (&mut call.arguments[call.path()?], [0; PATH_BYTES]);
    let length = upwell_interpose::read_memory(*argument, &mut path);
    translate_into(CStr::from_bytes_until_nul(&path[..length]).ok()?, buffer, argument)
}

/// A timer may be for one thread.
fn translate_event(argument: &mut usize, buffer: &mut [u8]) -> Option<()> {
    let event = &mut buffer[..size_of::<libc::sigevent>()];
    (upwell_interpose::read_memory(*argument, event) == event.len()).then_some(())?;
    let [_, _, _, notify, thread, ..] = event.as_chunks_mut().0 else { return None };
    (i32::from_ne_bytes(*notify) == libc::SIGEV_THREAD_ID).then_some(())?;
    *thread = present(u32::from_ne_bytes(*thread))?.to_ne_bytes();
    *argument = event.as_ptr().expose_provenance();
    Some(())
}

fn translate_into(path: &CStr, buffer: &mut [u8], argument: &mut usize) -> Option<()> {
    let path = path.to_str().ok()?.strip_prefix("/proc/")?;
    let (mut out, mut has_changed, mut folder) = (Cursor::new(&mut *buffer), false, "proc");
    write!(out, "/proc").ok()?;
    for name in path.split('/') {
        let id = name.parse().ok().filter(|_| ["proc", "task"].contains(&folder)).and_then(present);
        if let Some(id) = id { write!(out, "/{id}") } else { write!(out, "/{name}") }.ok()?;
        (has_changed, folder) = (has_changed || id.is_some(), name);
    }
    out.write_all(b"\0").ok().filter(|()| has_changed)?;
    *argument = buffer.as_ptr().expose_provenance();
    Some(())
}
