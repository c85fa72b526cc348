//! A command may be given the PID that its worker had before a recovery. That stands for the worker, unless some process
//! has it now. It may then mean either, so no signal is sent by it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};

use upwell_link::supervisor::{Answer, HeldCall};

/// Those that a replay has been told. The ones of the processes that this is an image of are known anyway.
static TOLD: Mutex<Vec<i32>> = Mutex::new(Vec::new());

pub fn told() -> MutexGuard<'static, Vec<i32>> {
    TOLD.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(PartialEq)]
enum Meaning {
    Itself,
    Present(i32),
    Either,
}

fn meaning_of(pid: i32) -> Meaning {
    let (own, mut present) = (std::process::id() as i32, pid as usize);
    crate::nondeterminism::former_pids::translate_pid(&mut present);
    let present = if told().contains(&pid) { own } else { present as i32 };
    let has_ended = |stat: String| stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with(['Z', 'X']));
    match present {
        _ if present == pid => Meaning::Itself,
        _ if fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, has_ended) => Meaning::Present(present),
        _ if upwell_link::leftovers::is_descendant(pid) => Meaning::Itself,
        _ => Meaning::Either,
    }
}

fn meaning_in(call: &HeldCall) -> Meaning {
    let pid = call.arguments[0] as i32;
    if call.number == libc::SYS_kill && pid > 0 { meaning_of(pid) } else { Meaning::Itself }
}

/// The call with the present PID in it.
pub fn translated(mut call: HeldCall) -> HeldCall {
    if let Meaning::Present(pid) = meaning_in(&call) {
        call.arguments[0] = pid as usize;
    }
    call
}

/// For a call that sends a signal by a former PID. That is sent here, if at all.
pub fn answer(call: &HeldCall) -> Option<Answer> {
    let pid = match meaning_in(call) {
        Meaning::Itself => return None,
        Meaning::Either => return Some(Answer::Return(-libc::EPERM as i64)),
        Meaning::Present(pid) => pid,
    };
    // SAFETY: it touches no memory.
    let is_sent = upwell_interpose::exempt(|| unsafe { libc::kill(pid, call.arguments[1] as i32) }) == 0;
    let error = std::io::Error::last_os_error().raw_os_error().filter(|_| !is_sent);
    Some(Answer::Return(-i64::from(error.unwrap_or(0))))
}

/// For what is under `/proc`.
pub fn present_path(path: &Path) -> Option<PathBuf> {
    let mut names = path.strip_prefix("/proc").ok()?.iter();
    let Meaning::Present(pid) = meaning_of(names.next()?.to_str()?.parse().ok()?) else { return None };
    Some(Path::new("/proc").join(pid.to_string()).components().map(|it| it.as_os_str()).chain(names).collect())
}
