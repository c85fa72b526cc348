//! Finds what the kernel keeps for a stopped member. What `/proc` does not show, the member is made to ask for.

use std::{fs, io};

use super::locks::Lock;
use super::status::{self, Status};
use super::timers::Timer;
use super::tracee::{Memory, Tracee};
use super::{Held, Living, State, Thread};
use crate::descriptors::terminals;
use crate::process::{Bounds, SignalAction, TIMERS};
use crate::sys::{self, address_mut, syscall};
use crate::{Declined, arch, maps};

/// All but the last, which is for the caller to mark its processes by.
const LIMITS: u32 = libc::RLIMIT_RTTIME as _;

pub fn describe(living: &Living, status: &Status, descriptors: Vec<Held>) -> Result<State, Declined> {
    let (id, memory, main) = (living.id, &living.memory, &living.threads.0[0]);
    let directory = Some(fs::read_link(format!("/proc/{id}/cwd"))?).filter(|it| it.is_dir());
    let about = status::text_of(id, "status")?;
    let [caught, ignored, pending_signals] =
        ["SigCgt:", "SigIgn:", "ShdPnd:"].map(|key| sys::hex_field(&about, key).unwrap_or(0));
    let ignoring = SignalAction { handler: libc::SIG_IGN, ..SignalAction::default() };
    let mut actions: Vec<_> = signals_in(ignored).map(|signal| (signal, ignoring)).collect();
    for signal in signals_in(caught) {
        let [handler, flags, restorer, mask] =
            main.call_with(memory, libc::SYS_rt_sigaction, [0; 4], |at| [signal as usize, 0, at, 8])?;
        actions.push((signal, SignalAction { handler, flags, restorer, mask: mask as u64 }));
    }
    let mut timers = [[0; 4]; TIMERS.len()];
    for (which, timer) in TIMERS.into_iter().zip(&mut timers) {
        *timer = main.call_with(memory, libc::SYS_getitimer, [0; 4], |at| [which as usize, at])?.map(|it| it as i64);
    }
    let ask = |number, question| Ok(main.call_with(memory, number, [0], |at| [question, at])?[0]);
    Ok(State {
        bounds: Bounds::of(&status.stat, living.call(libc::SYS_brk, &[0])?),
        vdso: maps::vdso(&memory.mappings),
        posix_timers: Timer::all_of(living)?,
        terminal: terminal_of(status)?,
        is_supervised: living.is_supervised,
        locks: Lock::all_of(id, &descriptors)?,
        descriptors,
        threads: living.threads.0.iter().map(|thread| describe_thread(thread, memory)).collect::<Result<_, _>>()?,
        directory,
        umask: sys::field(&about, "Umask:").and_then(|umask| u32::from_str_radix(umask, 8).ok()).unwrap_or(0o022),
        actions,
        pending_signals,
        timers,
        limits: (0..LIMITS).map(|kind| (kind, limit(id, kind))).filter(|(kind, its)| *its != limit(0, *kind)).collect(),
        niceness: status.niceness,
        has_optional_registers: arch::has_optional_registers_by(ask),
        stopped_ns: sys::monotonic_ns(),
    })
}

/// Its master is open in one of its ancestors, and so has been borrowed by now.
fn terminal_of(status: &Status) -> Result<Option<(i32, i32)>, Declined> {
    let (device, foreground) = (status.stat.field(7) as u32, status.stat.field(8) as i32);
    if status.session != status.id || device == 0 {
        return Ok(None);
    }
    let is_master = |number| rustix::fs::fstat(sys::borrow(number)).is_ok_and(|it| terminals::is_master(&it));
    let master =
        sys::open_descriptors()?.into_iter().find(|it| is_master(*it) && terminals::device_of(*it) == Some(device));
    Ok(Some((master.ok_or_else(|| Declined::Holds("a child process with another's terminal".into()))?, foreground)))
}

fn describe_thread(thread: &Tracee, memory: &Memory) -> io::Result<Thread> {
    let ask = |question: i32| thread.call_with(memory, libc::SYS_prctl, [0], |at| [question as usize, at]);
    let (about, [mut list, mut bytes]) = (status::text_of(thread.id, "status")?, [0; 2]);
    // SAFETY: it writes a word to each.
    _ = unsafe {
        syscall(libc::SYS_get_robust_list, [thread.id as usize, address_mut(&mut list), address_mut(&mut bytes)])
    };
    Ok(Thread {
        id: thread.id,
        name: fs::read(format!("/proc/{}/comm", thread.id))?.trim_ascii_end().into(),
        registers: thread.registers,
        vector_registers: thread.vector_registers()?,
        mask: thread.mask,
        pending_signals: sys::hex_field(&about, "SigPnd:").unwrap_or(0),
        id_address: ask(libc::PR_GET_TID_ADDRESS)?[0],
        robust_list: [list, bytes],
        signal_stack: thread.call_with(memory, libc::SYS_sigaltstack, [0; 3], |at| [0, at])?,
        rseq: thread.rseq()?,
        parent_death_signal: ask(libc::PR_GET_PDEATHSIG)?[0] as i32,
    })
}

pub fn signals_in(set: u64) -> impl Iterator<Item = i32> {
    (1..=u64::BITS as i32).filter(move |signal| set >> (signal - 1) & 1 != 0)
}

fn limit(id: i32, kind: u32) -> [u64; 2] {
    let mut limit = [0; 2];
    // SAFETY: it writes two words there.
    _ = unsafe { syscall(libc::SYS_prlimit64, [id as usize, kind as usize, 0, address_mut(&mut limit)]) };
    limit
}
