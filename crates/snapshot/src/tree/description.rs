//! Finds what the kernel keeps for a stopped member. What `/proc` does not show, the member is made to ask for.

use std::{fs, io};

use super::locks::Lock;
use super::questions::{self, ANSWER, Answer, Question};
use super::status::{self, Status};
use super::timers::Timer;
use super::tracee::Tracee;
use super::{Held, Living, State, Thread};
use crate::descriptors::terminals;
use crate::process::{Bounds, SignalAction, TIMERS};
use crate::sys::{self, address_mut, syscall};
use crate::{Declined, arch, maps};

/// All but the last, which is for the caller to mark its processes by.
const LIMITS: u32 = libc::RLIMIT_RTTIME as _;

pub fn describe(living: &Living, status: &Status, descriptors: Vec<Held>) -> Result<State, Declined> {
    let (id, memory) = (living.id, &living.memory);
    let directory = Some(fs::read_link(format!("/proc/{id}/cwd"))?).filter(|it| it.is_dir());
    let about = status::text_of(id, "status")?;
    let [caught, ignored, pending_signals] =
        ["SigCgt:", "SigIgn:", "ShdPnd:"].map(|key| sys::hex_field(&about, key).unwrap_or(0));
    let ignoring = SignalAction { handler: libc::SIG_IGN, ..SignalAction::default() };
    let mut actions: Vec<_> = signals_in(ignored).map(|signal| (signal, ignoring)).collect();
    let mut answers = ask_all(living, status, caught)?.into_iter();
    let mut next = || answers.next().expect("each question has an answer");
    for signal in signals_in(caught) {
        let [handler, flags, restorer, mask] = next()?.words;
        actions.push((signal, SignalAction { handler, flags, restorer, mask: mask as u64 }));
    }
    let mut timers = [[0; 4]; TIMERS.len()];
    for timer in &mut timers {
        *timer = next()?.words.map(|it| it as i64);
    }
    let heap_end = next()?.result;
    let has_optional_registers = next().is_ok_and(|it| arch::allows_optional_registers(it.words[0]));
    let threads = living.threads.0.iter().map(|thread| describe_thread(thread, [next()?, next()?, next()?]));
    Ok(State {
        bounds: Bounds::of(&status.stat, heap_end),
        vdso: maps::vdso(&memory.mappings),
        posix_timers: Timer::all_of(living)?,
        terminal: terminal_of(status)?,
        is_supervised: living.is_supervised,
        locks: Lock::all_of(id, &descriptors)?,
        descriptors,
        threads: threads.collect::<Result<_, _>>()?,
        directory,
        umask: sys::field(&about, "Umask:").and_then(|umask| u32::from_str_radix(umask, 8).ok()).unwrap_or(0o022),
        actions,
        pending_signals,
        timers,
        limits: (0..LIMITS).map(|kind| (kind, limit(id, kind))).filter(|(kind, its)| *its != limit(0, *kind)).collect(),
        niceness: status.niceness,
        has_optional_registers,
        stopped_ns: sys::monotonic_ns(),
    })
}

/// The answers about the process come first, and then three about each thread.
fn ask_all(living: &Living, status: &Status, caught: u64) -> io::Result<Vec<io::Result<Answer>>> {
    let actions = signals_in(caught).map(|signal| Question(libc::SYS_rt_sigaction, [signal as usize, 0, ANSWER, 8]));
    let timers = TIMERS.map(|which| Question(libc::SYS_getitimer, [which as usize, ANSWER, 0, 0]));
    let (number, question) = arch::OPTIONAL_REGISTERS_QUESTION;
    let others = [Question(libc::SYS_brk, [0; 4]), Question(number, [question, ANSWER, 0, 0])];
    let mut of_process = actions.chain(timers).chain(others);
    let of_each = living.threads.0.iter().map(|thread| {
        let of_thread = [
            Question(libc::SYS_prctl, [libc::PR_GET_TID_ADDRESS as usize, ANSWER, 0, 0]),
            Question(libc::SYS_sigaltstack, [0, ANSWER, 0, 0]),
            Question(libc::SYS_prctl, [libc::PR_GET_PDEATHSIG as usize, ANSWER, 0, 0]),
        ];
        (thread, of_process.by_ref().chain(of_thread).collect())
    });
    questions::ask(&living.memory, Bounds::of(&status.stat, 0).stack(), &of_each.collect::<Vec<_>>())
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

fn describe_thread(thread: &Tracee, answers: [Answer; 3]) -> io::Result<Thread> {
    let [[id_address, ..], [signal_stack @ .., _], [parent_death_signal, ..]] = answers.map(|it| it.words);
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
        id_address,
        robust_list: [list, bytes],
        signal_stack,
        rseq: thread.rseq()?,
        parent_death_signal: parent_death_signal as i32,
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
