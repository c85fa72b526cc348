//! Stops a process's descendants, for as long as its own threads are stopped.

use std::fs;
use std::os::fd::{AsRawFd, RawFd};

use super::borrowing::Borrowed;
use super::status::{self, Status};
use super::supervisor::{self, SUPERVISOR};
use super::tracee::{Memory, Threads, Tracee};
use super::{Held, Member, RunState, Segment, copies, description, ids, segments, translation};
use crate::maps::{self, Mapping};
use crate::process::{self, SignalAction};
use crate::{Declined, Options, sys};

/// How often a thread may run on, in order to leave code that will not be there after a restore.
const MAX_BRIEF_RUNS: u32 = 1000;

/// They go on once this is dropped, which the thread that made it must do.
#[derive(Default)]
pub struct Tree {
    pub members: Vec<Member>,
    pub segments: Vec<Segment>,
    /// It is given back first, or a member that closed a pipe would not end it.
    borrowed: Borrowed,
    /// In the order of their slots.
    pub living: Vec<Living>,
    _hush: Option<Hush>,
}

/// A member that has not ended.
pub struct Living {
    pub id: i32,
    pub slot: usize,
    pub(super) is_supervised: bool,
    pub(super) threads: Threads,
    pub(super) memory: Memory,
}

impl Tree {
    /// What its children have shared with it may outlast them.
    pub fn is_wanted(options: &Options) -> bool {
        match options.carries_children {
            true => ids::has_had_members() || process::has_children() || !options.removed_files.is_empty(),
            false => options.is_last_resort && process::has_children(),
        }
    }

    /// The process's other threads must be stopped, since one that waited for a child would be told of its stop.
    /// Gives all that it has found, too.
    pub(super) fn halt(carries_children: bool) -> Result<(Self, Vec<Status>), Declined> {
        let mut tree = Tree { borrowed: Borrowed::new()?, _hush: Hush::begin(), ..Tree::default() };
        let mut waiting = status::children_of(std::process::id() as i32)?;
        waiting.retain(|child| child.is_seen);
        // Those that are not carried come back as though killed. Python would take one that had vanished for a success.
        let mut found = if carries_children { Vec::new() } else { std::mem::take(&mut waiting) };
        while !waiting.is_empty() {
            // All are asked at once, since each must be given a core before it can stop.
            let asked: Vec<_> = waiting.iter().map(|child| child.ending.is_none().then(|| ask(child.id))).collect();
            for (child, threads) in std::mem::take(&mut waiting).into_iter().zip(asked) {
                if let Some(threads) = threads {
                    let living = Living::stop(child.id, threads?)?;
                    waiting.extend(living.children()?);
                    tree.living.push(living);
                }
                found.push(Status::of(child.id)?);
            }
            let orphans = SUPERVISOR.get().filter(|_| waiting.is_empty()).map(|it| it.orphans()).unwrap_or_default();
            for orphan in orphans.into_iter().filter(|id| found.iter().all(|it| it.id != *id)) {
                waiting.extend(Status::of(orphan).ok().filter(|_| !copies::is_one(orphan)));
            }
        }
        Ok((tree, found))
    }

    /// The same, and it describes them.
    pub fn stop(options: &Options) -> Result<Self, Declined> {
        let (mut tree, found) = Self::halt(options.carries_children)?;
        let mappings = || tree.living.iter().flat_map(Living::mappings);
        let may_store_to = |inode| mappings().any(|it| it.inode == inode && it.is_shared);
        if SUPERVISOR.get().is_some_and(|it| !it.agrees_to_pause(&may_store_to)) {
            return Err(Declined::Failed("a child process was changing a file".into()));
        }
        for (status, (slot, known_as)) in found.iter().zip(ids::give_slots(&found)?) {
            let run_state = match tree.living.iter_mut().find(|living| living.id == status.id) {
                None => RunState::Ended(status.ending.unwrap_or(libc::SIGKILL)),
                Some(living) => {
                    living.slot = slot;
                    let descriptors = tree.borrowed.add(living.id, options)?;
                    RunState::Running(description::describe(living, status, descriptors)?.into())
                }
            };
            let Status { id, started_ticks, parent, group, session, .. } = *status;
            let own = std::process::id() as i32;
            let is_orphan = parent != own && found.iter().all(|it| it.id != parent);
            tree.members.push(Member {
                slot,
                id,
                known_as,
                started_ticks,
                parent: if is_orphan { own } else { parent },
                is_orphan,
                group,
                session,
                hold: options.hold,
                run_state,
            });
        }
        tree.living.sort_by_key(|living| living.slot);
        tree.segments = segments::copy(&tree, options)?;
        Ok(tree)
    }

    /// Or whether it is the process itself, which has members.
    pub fn has(&self, id: i32) -> bool {
        self.members.iter().any(|member| [member.id, member.parent].contains(&id))
    }

    /// The descriptors that only serve to read it.
    pub fn tools(&self) -> Vec<RawFd> {
        let memories = self.living.iter().map(|living| living.memory.file.as_raw_fd());
        memories.chain(self.segments.iter().map(|segment| segment.copy.as_raw_fd())).collect()
    }

    /// Whether this is borrowed from a member whose calls are held.
    pub fn is_lender_supervised(&self, number: RawFd) -> bool {
        let mut supervised = self.members.iter().filter_map(Member::state).filter(|it| it.is_supervised);
        supervised.any(|state| state.descriptors.iter().any(|it| it.is_lent && it.original == number))
    }

    /// Those of the member from which the process has borrowed this one.
    pub fn lenders_descriptors(&self, number: RawFd) -> Option<&[Held]> {
        self.members
            .iter()
            .map(Member::descriptors)
            .find(|all| all.iter().any(|it| it.is_lent && it.original == number))
    }
}

impl Living {
    fn stop(id: i32, mut threads: Threads) -> Result<Self, Declined> {
        let mut settled = 0;
        while settled < threads.0.len() {
            threads.0[settled..].iter_mut().try_for_each(Tracee::settle)?;
            settled = threads.0.len();
            ask_others(id, &mut threads)?;
        }
        if threads.0[1..].iter().any(|thread| has_other_descriptors(thread.id, id)) {
            return Err(Declined::Failed("a thread of a child process had descriptors of its own".into()));
        }
        let is_supervised = check_is_alike(id)?;
        let memory = Memory::of(id)?;
        let (vdso, translators) = (maps::vdso(&memory.mappings), translation::find(&memory));
        for thread in &mut threads.0 {
            thread.unpark(&memory)?;
            for runs in 0.. {
                let is_fit = translators.iter().all(|it| it.can_go_on(&thread.registers));
                match is_fit && !vdso.contains(&thread.registers.instruction()) {
                    true => break,
                    false if runs == MAX_BRIEF_RUNS => {
                        Err(Declined::Failed("a child process was never at rest".into()))?
                    }
                    false => thread.run_briefly()?,
                }
            }
        }
        // One that has run on may have started another, or mapped something.
        let has_run = threads.0.iter().any(|thread| thread.has_run_briefly);
        match has_run && status::numbers_in(id, "task")?.len() != threads.0.len() {
            true => Err(Declined::Failed("a child process started a thread just as it was stopped".into())),
            false => Ok(Living {
                id,
                slot: 0,
                is_supervised,
                threads,
                memory: if has_run { Memory::of(id)? } else { memory },
            }),
        }
    }

    fn children(&self) -> Result<Vec<Status>, Declined> {
        let (seen, unseen): (Vec<_>, Vec<_>) = status::children_of(self.id)?.into_iter().partition(|it| it.is_seen);
        for child in unseen {
            if !copies::is_one(child.id) {
                return Err(Declined::Holds("a descendant whose parent is not told of its end".into()));
            }
            self.call(libc::SYS_wait4, &[child.id as usize, 0, (libc::__WCLONE | libc::WNOHANG) as usize])?;
        }
        Ok(seen)
    }

    pub fn call(&self, number: libc::c_long, arguments: &[usize]) -> std::io::Result<usize> {
        self.threads.0[0].call(&self.memory, number, arguments)
    }

    /// Has it make a descriptor by this call, and takes that from it.
    pub fn open(&self, number: libc::c_long, arguments: &[usize]) -> std::io::Result<std::os::fd::OwnedFd> {
        let made = self.call(number, arguments)?;
        let taken = super::borrowing::Lender::new(self.id).and_then(|lender| lender.lend(made as RawFd));
        self.call(libc::SYS_close, &[made]).and(taken)
    }

    pub fn memory(&self) -> &fs::File {
        &self.memory.file
    }

    pub fn mappings(&self) -> &[Mapping] {
        &self.memory.mappings
    }
}

fn ask(id: i32) -> Result<Threads, Declined> {
    // It could be given no sequel, so a stop would cut its calls short, and in vain.
    if supervisor::has_other_filters(id) {
        return Err(Declined::Holds("a child process with a seccomp filter of its own".into()));
    }
    let main = Tracee::seize(id).map_err(|error| match Status::of(id) {
        Ok(status) if !status.stat.has_ended() && !status.stat.is_ending() => {
            Declined::Holds(format!("a child process that it may not trace ({error})"))
        }
        _ => error.into(),
    })?;
    let mut threads = Threads(vec![main]);
    ask_others(id, &mut threads).map(|()| threads)
}

fn ask_others(id: i32, threads: &mut Threads) -> Result<(), Declined> {
    for thread in status::numbers_in(id, "task")? {
        if threads.0.iter().all(|asked| asked.id != thread) {
            threads.0.push(Tracee::seize(thread)?);
        }
    }
    Ok(())
}

/// Restored, it would share those of its process, and close one of them for its own.
fn has_other_descriptors(thread: i32, process: i32) -> bool {
    const KCMP_FILES: usize = 2;
    // SAFETY: it touches no memory.
    unsafe { sys::syscall(libc::SYS_kcmp, [thread as usize, process as usize, KCMP_FILES]) }.is_ok_and(|it| it != 0)
}

/// A restored member is a fork of the process, so it would come back outside its sandbox. Returns whether it
/// has the supervisor's filter.
fn check_is_alike(id: i32) -> Result<bool, Declined> {
    let own = std::process::id() as i32;
    let differs = |link: &&str| {
        let [its, ours] = [id, own].map(|id| fs::read_link(format!("/proc/{id}/{link}")).ok());
        its != ours
    };
    let (its, ours) = (status::text_of(id, "status")?, status::text_of(own, "status")?);
    let keys = ["\nUid:", "\nGid:", "\nCapEff:", "\nx86_Thread_features:"];
    let is_other = |key: &&str| sys::field(&its, key) != sys::field(&ours, key);
    let more_filters = supervisor::more_filters(id);
    let is_supervised = supervisor::descriptor().is_some() && more_filters == 1;
    let has_other_rights =
        keys.iter().any(is_other) || (!is_supervised && (more_filters != 0 || is_other(&"\nNoNewPrivs:")));
    match has_other_rights || ["root", "ns/mnt", "ns/net", "ns/pid_for_children", "ns/user"].iter().any(differs) {
        true => Err(Declined::Holds("a child process with other rights or namespaces than its own".into())),
        false => Ok(is_supervised),
    }
}

/// Keeps the process's handler from hearing of its children's stops.
pub(super) struct Hush(SignalAction);

impl Hush {
    pub(super) fn begin() -> Option<Self> {
        let action = Some(SignalAction::of(libc::SIGCHLD)).filter(|action| action.handler > libc::SIG_IGN)?;
        // SAFETY: it has the same handler.
        unsafe { SignalAction { flags: action.flags | libc::SA_NOCLDSTOP as usize, ..action }.install(libc::SIGCHLD) };
        Some(Hush(action))
    }
}

impl Drop for Hush {
    fn drop(&mut self) {
        // SAFETY: it is what was there before.
        unsafe { self.0.install(libc::SIGCHLD) };
    }
}
