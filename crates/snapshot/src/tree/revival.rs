//! Brings the members back. Each is forked by its parent and switches to its own memory, as the process is about to.
//! The process then traces it, in order to start its threads and give them their registers.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use rustix::fs::{MemfdFlags, Mode, memfd_create};
use rustix::process::Pid;
use serde::{Deserialize, Serialize};

use super::description::signals_in;
use super::locks::Lock;
use super::status::Status;
use super::stopping::Hush;
use super::supervisor::Supervisor;
use super::tracee::{Memory, Threads, Tracee};
use super::{Hold, Member, RunState, State, Thread, addresses_of, translation};
use crate::arch::{self, CallSite, Registers};
use crate::descriptors::Reopened;
use crate::image::{Manifest, OpenedFile};
use crate::process::{SignalAction, TIMERS};
use crate::restore::{Pages, Staging};
use crate::sys::{self, address, syscall};
use crate::threads::{Rseq, or_die};
use crate::{Refused, process};

/// The processes that these replace may have yet to end, and to remove what they leave.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);
const FORK_TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(5);

/// All that a member is made from.
pub struct Revival<'a> {
    pub manifest: &'a Manifest,
    pub pages: &'a Pages<'a>,
    pub files: &'a [OpenedFile],
    pub descriptors: &'a Reopened,
    pub supervisor: Option<&'a dyn Supervisor>,
}

/// What the process and its forks have in common until they switch.
struct Links {
    /// One for each member.
    reports: Vec<File>,
    /// Each closes it once it has.
    switching: io::PipeWriter,
    /// It has each new ID at the place of the old one.
    ids: File,
}

impl Links {
    fn tell_id(&self, old: i32, new: i32) -> io::Result<()> {
        self.ids.write_all_at(&new.to_ne_bytes(), old as u64 * size_of::<i32>() as u64)
    }

    /// Its parent may have yet to fork it.
    fn await_id(&self, old: i32) -> io::Result<Pid> {
        let (deadline, mut new) = (Instant::now() + FORK_TIMEOUT, [0; size_of::<i32>()]);
        loop {
            self.ids.read_at(&mut new, old as u64 * size_of::<i32>() as u64)?;
            match Pid::from_raw(i32::from_ne_bytes(new)) {
                Some(id) => return Ok(id),
                None if Instant::now() > deadline => return Err(io::ErrorKind::TimedOut.into()),
                None => std::thread::sleep(POLL),
            }
        }
    }
}

/// A member's last word before it switches.
#[derive(Default, Serialize, Deserialize)]
struct Report {
    id: i32,
    scaffold: Range<usize>,
    owners_of_locks: Vec<usize>,
}

/// The members, stopped. They are killed unless they are kept.
#[derive(Default)]
pub struct Revived {
    /// The slot and the new ID of each.
    pub ids: Vec<(usize, i32)>,
    children: Vec<i32>,
    threads: Vec<Threads>,
}

impl Revived {
    /// Any other than a member's is the process's own.
    pub fn new_id(&self, members: &[Member], old: i32) -> Pid {
        let found = members.iter().zip(&self.ids).find(|(member, _)| member.id == old);
        found.and_then(|(_, (_, id))| Pid::from_raw(*id)).unwrap_or_else(rustix::process::getpid)
    }

    pub fn keep(mut self, members: &[Member]) {
        if members.iter().any(|member| member.hold == Hold::Traced) {
            self.threads.iter_mut().flat_map(|threads| threads.0.drain(..)).for_each(Tracee::leave_stopped);
        }
        (self.ids, self.children) = Default::default();
    }
}

/// For the main thread of a restored process that [holds its children](Hold::Traced).
pub fn release_children() {
    let threads = super::ids::renamed().flat_map(|(_, id)| super::status::numbers_in(id, "task").unwrap_or_default());
    threads.for_each(Tracee::release);
}

impl Drop for Revived {
    fn drop(&mut self) {
        self.ids.iter().rev().map(|(_, id)| id).chain(&self.children).for_each(|id| sys::kill(*id));
        self.threads.clear();
        self.children.iter().for_each(|child| _ = sys::reap(*child));
    }
}

impl Revival<'_> {
    /// But for those of a process that has forked in order to restore its own image.
    pub fn await_predecessors(members: &[Member]) {
        let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
        let lives = |member: &Member| {
            Status::of(member.id).is_ok_and(|it| {
                it.started_ticks == member.started_ticks
                    && it.ending.is_none()
                    && it.parent as u32 != std::os::unix::process::parent_id()
            })
        };
        while members.iter().any(lives) && Instant::now() < deadline {
            std::thread::sleep(POLL);
        }
    }

    /// # Safety
    /// The image must be trusted as a program is. The process must have one thread, with signals blocked.
    pub unsafe fn run(&self, staging: &Staging) -> Result<Revived, Refused> {
        let (members, mut revived) = (&self.manifest.members, Revived::default());
        let Some(root) = members.first().map(|first| first.parent) else { return Ok(revived) };
        members.iter().filter_map(Member::state).flat_map(|it| &it.locks).try_for_each(|lock| lock.check(root))?;
        let file = || io::Result::Ok(File::from(memfd_create(c"report", MemfdFlags::CLOEXEC)?));
        let ((mut all_switched, switching), reports) =
            (io::pipe()?, members.iter().map(|_| file()).collect::<Result<_, _>>()?);
        let links = Links { reports, switching, ids: file()? };
        links.tell_id(root, std::process::id() as i32)?;
        // SAFETY: the caller's promise.
        unsafe { self.fork_children((root, staging), &links, &mut revived.children) }?;
        drop(links.switching);
        all_switched.read_to_end(&mut Vec::new())?;

        let reports: Vec<_> = links.reports.into_iter().map(read_report).collect();
        revived.ids =
            members.iter().zip(&reports).filter_map(|(it, report)| Some((it.slot, report.as_ref().ok()?.id))).collect();
        let reports = reports.into_iter().collect::<Result<Vec<_>, _>>()?;
        let renamed = members.iter().zip(&reports).map(|(member, report)| (member.id, report.id));
        let (renamed, _hush): (Vec<_>, _) =
            (renamed.chain([(root, std::process::id() as i32)]).collect(), Hush::begin());
        for (member, report) in members.iter().zip(&reports) {
            if let Some(state) = member.state() {
                revived.threads.push(Threads(vec![Tracee::seize(report.id)?]));
                let threads = revived.threads.last_mut().expect("it has just been added");
                self.finish(member, state, report, &renamed, &mut threads.0)?;
            }
        }
        Ok(revived)
    }

    /// # Safety
    /// As for `run`.
    unsafe fn fork_children(
        &self,
        (of, staging): (i32, &Staging),
        links: &Links,
        ids: &mut Vec<i32>,
    ) -> io::Result<()> {
        let (members, parent) = (&self.manifest.members, rustix::process::getpid());
        // Then no ID can be taken for both an old one and a new one.
        let is_old = |id: i32| members.iter().any(|member| [member.id, member.known_as, member.parent].contains(&id));
        for (member, mut report) in members.iter().zip(&links.reports).filter(|(member, _)| member.parent == of) {
            // SAFETY: the process has one thread, and no fork returns from here.
            let fork = || unsafe { syscall(libc::SYS_clone, [libc::SIGCHLD as usize]) };
            if let Some(intermediate @ 1..) = member.is_orphan.then(fork).transpose()? {
                sys::reap(intermediate as i32)?;
                continue;
            }
            let child = loop {
                match fork().inspect_err(|_| _ = member.is_orphan.then(|| sys::exit(1)))? as i32 {
                    0 if is_old(std::process::id() as i32) => sys::exit(0),
                    child if is_old(child) => _ = sys::reap(child),
                    child => break child,
                }
            };
            if child == 0 {
                (!member.is_orphan).then(|| sys::die_with(parent));
                // SAFETY: the caller's promise.
                let attempt = || unsafe { self.turn_into(member, staging, report, links) };
                if let Ok(Err(refused)) = catch_unwind(AssertUnwindSafe(attempt)) {
                    _ = report.rewind().and_then(|()| send(report, Err(refused)));
                }
                sys::exit(1);
            }
            ids.push(child);
            let told = links.tell_id(member.id, child);
            if member.is_orphan { sys::exit(0) } else { told? }
        }
        Ok(())
    }

    /// # Safety
    /// As for `run`.
    unsafe fn turn_into(
        &self,
        member: &Member,
        parents: &Staging,
        report: &File,
        links: &Links,
    ) -> Result<Infallible, Refused> {
        let id = std::process::id() as i32;
        if member.session == member.id {
            rustix::process::setsid()?;
        } else if member.group == member.id {
            rustix::process::setpgid(None, None)?;
        }
        let state = match &member.run_state {
            RunState::Running(state) => state,
            RunState::Ended(status) => {
                send(report, Ok(Report { id, ..Report::default() }))?;
                end_with(*status)
            }
        };
        let terminal = state.terminal.map(|(master, _)| self.descriptors.take_control_of(master)).transpose()?;
        let space = self.manifest.space(member.slot, state.bounds, state.vdso.clone());
        let mut staging = Staging::map(&space, self.files, 0)?;
        // SAFETY: this fork never returns to its parent's code.
        unsafe { staging.inherit(parents) }?;
        let stored = addresses_of(member.slot);
        self.pages.read_memory(&stored, |address, pages| staging.fill(address - stored.start, pages))?;
        staging.drop_unfilled()?;
        // SAFETY: the caller's promise.
        unsafe { self.fork_children((member.id, &staging), links, &mut Vec::new()) }?;

        if let Some((terminal, (_, group))) = terminal.zip(state.terminal).filter(|(_, (_, group))| self.has(*group)) {
            // SAFETY: it touches no memory. The group need only have the ID of a process in this session.
            unsafe { libc::tcsetpgrp(terminal.as_raw_fd(), links.await_id(group)?.as_raw_pid()) };
        }
        let owners_of_locks = staging.find_owners_of_locks()?;
        staging.redirect_vdso()?;
        let mut descriptors = self.descriptors.for_member(&state.descriptors, links.switching.as_raw_fd())?;
        descriptors.open_processes(|old| links.await_id(old))?;
        let close = descriptors.passed().map(|it| [libc::SYS_close as usize, it as usize, 0, 0, 0, 0, 0]);
        let last_calls: Vec<_> = close.chain([[libc::SYS_ppoll as usize, 0, 0, 0, 0, 0, 0]]).collect();
        let scaffold = staging.scaffold();
        let switch = staging.finish(&[], &last_calls)?;
        let directory =
            state.directory.clone().unwrap_or_else(|| std::env::temp_dir().join(format!("upwell-gone-{id}")));
        fs::create_dir_all(&directory)?;
        std::env::set_current_dir(&directory)?;
        state.directory.is_none().then(|| fs::remove_dir(directory)).transpose()?;
        send(report, Ok(Report { id, scaffold, owners_of_locks }))?;

        let enrol = || _ = self.supervisor.filter(|_| state.is_supervised).inspect(|it| it.enrol());
        sys::set_signal_mask(u64::MAX);
        or_die(Rseq::find().map_or(Ok(()), Rseq::unregister));
        // SAFETY: this process's own code has run for the last time, and no signal comes until the handlers are there.
        unsafe {
            or_die(descriptors.install(enrol));
            or_die(state.locks.iter().try_for_each(Lock::take_again));
            or_die(apply_settings(state));
            switch.run(0)
        }
    }

    fn has(&self, id: i32) -> bool {
        self.manifest.members.iter().any(|member| member.id == id)
    }

    /// `threads` has only the main one so far.
    fn finish(
        &self,
        member: &Member,
        state: &State,
        report: &Report,
        renamed: &[(i32, i32)],
        threads: &mut Vec<Tracee>,
    ) -> io::Result<()> {
        threads[0].settle()?;
        let memory = Memory::of(report.id)?;
        // What the calls are given is put where the switch had its own.
        threads[0].registers = threads[0].registers.with_stack(report.scaffold.end);
        if let Some((_, leader)) = renamed.iter().find(|(old, _)| *old == member.group && *old != member.id) {
            _ = threads[0].call(&memory, libc::SYS_setpgid, &[0, *leader as usize]);
        }
        let shared = libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_SYSVSEM;
        for _ in 1..state.threads.len() {
            threads.push(threads[0].start(&memory, shared | libc::CLONE_THREAD)?);
        }
        for (thread, old) in threads.iter().zip(&state.threads) {
            register(thread, old, &memory)?;
            for signal in signals_in(old.pending_signals) {
                send_signal(libc::SYS_tgkill, [report.id, thread.id, signal])?;
            }
        }
        for signal in signals_in(state.pending_signals) {
            send_signal(libc::SYS_kill, [report.id, signal])?;
        }
        let new_id = |old| state.threads.iter().position(|it| it.id == old).map_or(0, |place| threads[place].id);
        state.posix_timers.iter().try_for_each(|timer| timer.make_again(&threads[0], &memory, new_id))?;
        for &owner in &report.owners_of_locks {
            let id = memory.read(owner, size_of::<i32>())?;
            if let Some(place) = state.threads.iter().position(|old| id == old.id.to_ne_bytes()) {
                memory.write(owner, &threads[place].id.to_ne_bytes())?;
            }
        }
        threads[0].call(&memory, libc::SYS_munmap, &[report.scaffold.start, report.scaffold.len()])?;
        for (thread, old) in threads.iter_mut().zip(&state.threads) {
            thread.set_vector_registers(&old.vector_registers)?;
            thread.registers = begin_call_again(old.registers, &memory)?;
            thread.mask = old.mask;
        }
        translation::install(&memory, threads, state, &self.code_with_system_calls(member, state), renamed)?;
        threads.iter_mut().filter(|_| member.hold == Hold::Parked).try_for_each(|thread| thread.park(&memory))
    }

    fn code_with_system_calls(&self, member: &Member, state: &State) -> Vec<Range<usize>> {
        const C_LIBRARIES: [&str; 4] = ["libc.so", "libc-2.", "libpthread", "ld-musl"];
        let mut code = self.manifest.space(member.slot, state.bounds, 0..0).regions;
        code.retain(|region| region.protection as i32 & libc::PROT_EXEC != 0);
        let is_c_library = |file| {
            let name = self.manifest.requirements.path_of(file).file_name().unwrap_or_default().to_string_lossy();
            C_LIBRARIES.iter().any(|library| name.starts_with(library))
        };
        code.retain(|it| {
            it.range.contains(&state.bounds.code()) || it.file.is_some_and(|(file, _)| is_c_library(file))
        });
        code.into_iter().map(|region| region.range).collect()
    }
}

/// A member must not send it itself, since its supervisor would hold that call, and nobody answers yet.
fn send_signal<const N: usize>(call: libc::c_long, arguments: [i32; N]) -> io::Result<usize> {
    // SAFETY: it touches no memory.
    unsafe { syscall(call, arguments.map(|it| it as usize)) }
}

fn send(mut file: &File, report: Result<Report, Refused>) -> io::Result<()> {
    file.write_all(&postcard::to_stdvec(&report).map_err(io::Error::other)?)
}

fn read_report(mut file: File) -> Result<Report, Refused> {
    let mut said = Vec::new();
    file.rewind()?;
    file.read_to_end(&mut said)?;
    postcard::from_bytes(&said).unwrap_or_else(|_| Err(Refused::Failed("a child process ended meanwhile".into())))
}

fn end_with(status: i32) -> ! {
    if libc::WIFSIGNALED(status) {
        // SAFETY: the signal has its default action, and the process is to end by it.
        unsafe {
            _ = syscall(libc::SYS_prctl, [libc::PR_SET_DUMPABLE as usize, 0]);
            SignalAction::default().install(libc::WTERMSIG(status));
            sys::set_signal_mask(!(1 << (libc::WTERMSIG(status) - 1)));
            _ = syscall(libc::SYS_kill, [std::process::id() as usize, libc::WTERMSIG(status) as usize]);
        }
    }
    sys::exit(libc::WEXITSTATUS(status))
}

/// # Safety
/// Signals must stay blocked until the process has the member's memory.
unsafe fn apply_settings(state: &State) -> io::Result<()> {
    // SAFETY: the caller's promise. The others only read the words that they are given.
    unsafe {
        for signal in 1..=process::SIGNALS as i32 {
            let action = state.actions.iter().find(|(other, _)| *other == signal);
            action.map_or(SignalAction::default(), |(_, action)| *action).install(signal);
        }
        for (which, timer) in TIMERS.into_iter().zip(&state.timers) {
            syscall(libc::SYS_setitimer, [which as usize, address(timer)])?;
        }
        for (kind, limit) in &state.limits {
            // This machine may allow less.
            _ = syscall(libc::SYS_prlimit64, [0, *kind as usize, address(limit)]);
        }
    }
    _ = rustix::process::setpriority_process(None, state.niceness);
    rustix::process::umask(Mode::from_bits_retain(state.umask));
    if state.has_optional_registers { arch::request_optional_registers() } else { Ok(()) }
}

/// Has a thread tell the kernel what the old one had.
fn register(thread: &Tracee, old: &Thread, memory: &Memory) -> io::Result<()> {
    thread.call(memory, libc::SYS_set_tid_address, &[old.id_address])?;
    if old.id_address != 0 && memory.read(old.id_address, size_of::<i32>())? == old.id.to_ne_bytes() {
        memory.write(old.id_address, &thread.id.to_ne_bytes())?;
    }
    thread.set_name(memory, &old.name)?;
    thread.call_with(memory, libc::SYS_sigaltstack, old.signal_stack, |at| [at])?;
    thread.call(memory, libc::SYS_prctl, &[libc::PR_SET_PDEATHSIG as usize, old.parent_death_signal as usize])?;
    // Some sandboxes forbid these two, and the C library does without them.
    _ = thread.call(memory, libc::SYS_set_robust_list, &old.robust_list);
    if let [area @ (1..), bytes, signature] = old.rseq {
        _ = thread.call(memory, libc::SYS_rseq, &[area, bytes, 0, signature]);
    }
    Ok(())
}

/// As the kernel would have.
fn begin_call_again(registers: Registers, memory: &Memory) -> io::Result<Registers> {
    let (end, arguments) = (registers.instruction(), registers.arguments());
    let number = match registers.interrupted_call() {
        None => return Ok(registers.at(end, registers.result())),
        // It has been stopped in this wait before, and only the old kernel knows which that is.
        Some(libc::SYS_restart_syscall) => {
            let site = memory.read(end - size_of::<CallSite>(), size_of::<CallSite>())?;
            let is_futex = arguments[1] as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAIT_BITSET;
            site.first_chunk().and_then(arch::number_called_at).or(is_futex.then_some(libc::SYS_futex))
        }
        number => number,
    };
    let Some(number) = number else { return Ok(registers.at(end, -libc::EINTR as isize)) };
    Ok(registers.at(end - arch::CALL_INSTRUCTION.len(), number as isize))
}
