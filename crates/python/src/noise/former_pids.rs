//! A library may have kept the PID of a process that this one is an image of. That stands for this one, as it does in Python.
//! So does that of a child which has been restored with it.

use std::cell::RefCell;
use std::ffi::CStr;
use std::io::{Cursor, Write};
use std::process;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use upwell_interpose::Syscall;

const PATH_BYTES: usize = 128;

/// The last place is overwritten once they are all taken.
static FORMER: [AtomicU32; 64] = [const { AtomicU32::new(0) }; 64];
static COUNT: AtomicUsize = AtomicUsize::new(0);
/// In a fork it is still the restored process that is meant.
static PRESENT: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static PATH: RefCell<[u8; PATH_BYTES]> = const { RefCell::new([0; PATH_BYTES]) };
}

pub fn note(pid: u32) {
    PRESENT.store(process::id(), Relaxed);
    FORMER[COUNT.fetch_add(1, Relaxed).min(FORMER.len() - 1)].store(pid, Relaxed);
}

/// A child may have been given the same number on this machine.
fn present(pid: u32) -> Option<u32> {
    if let Some(child) = Some(upwell_snapshot::ids::present(pid as i32) as u32).filter(|child| *child != pid) {
        return Some(child);
    }
    FORMER.iter().take(COUNT.load(Relaxed)).find(|it| it.load(Relaxed) == pid)?;
    let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    waitid(WaitId::Pid(Pid::from_raw(pid as i32)?), options).is_err().then(|| PRESENT.load(Relaxed))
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

/// The same for a call that the net has caught.
pub fn translate(call: &mut Syscall, buffer: &mut [u8]) -> Option<()> {
    (COUNT.load(Relaxed) > 0).then_some(())?;
    // A restored child may have had the ID that this process has now, which only a `kill` is likely to mean it by.
    let means_itself = |pid: usize| pid as u32 == process::id() && call.number != libc::SYS_kill;
    let places =
        if call.processes().iter().any(|place| means_itself(call.arguments[*place])) { &[] } else { call.processes() };
    places.iter().for_each(|place| translate_pid(&mut call.arguments[*place]));
    let (argument, mut path) = (&mut call.arguments[call.path()?], [0; PATH_BYTES]);
    let length = upwell_interpose::read_memory(*argument, &mut path);
    translate_into(CStr::from_bytes_until_nul(&path[..length]).ok()?, buffer, argument)
}

fn translate_into(path: &CStr, buffer: &mut [u8], argument: &mut usize) -> Option<()> {
    let path = path.to_str().ok()?.strip_prefix("/proc/")?;
    let (pid, rest) = path.split_at(path.find('/').unwrap_or(path.len()));
    write!(Cursor::new(&mut *buffer), "/proc/{}{rest}\0", present(pid.parse().ok()?)?).ok()?;
    *argument = buffer.as_ptr().expose_provenance();
    Some(())
}
