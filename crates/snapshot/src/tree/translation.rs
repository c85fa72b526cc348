//! A restored member has a new ID, and so have its parent and its children, but its memory is full of the old ones.
//!
//! So each place in its program or its C library that makes a system call about a process is sent through a
//! *translator*, which has a table of both.
//!
//! On a machine with another uptime, that also has its monotonic clock go on from where it was.

use std::io;
use std::ops::Range;

use super::State;
use super::tracee::{Memory, Tracee};
use crate::arch::{self, Registers, TRANSLATOR_TABLE};
use crate::maps::Mapping;
use crate::restore::vdso;
use crate::sys;
use crate::threads::Wait;

const BYTES: usize = 64 << 10;
/// Where the code for each place begins.
const CALLS: usize = 16 << 10;
const MARK_BYTES: usize = 8;
const HEADER_BYTES: usize = 32;
/// A recovery may really have taken this long.
const HARMLESS_JUMPS_NS: Range<i64> = -1_000_000..60_000_000_000;
const LOWEST_ADDRESS: usize = 1 << 20;
/// It must be within a short jump.
const MAX_DISTANCE: usize = 1 << 30;

pub struct Translator {
    start: usize,
    /// The end of its system call, and where a thread that waits in that begins again.
    called: usize,
    again: usize,
    read_clock: usize,
    ahead_ns: i64,
}

/// Those that earlier restores have put there.
pub fn find(memory: &Memory) -> Vec<Translator> {
    let read = |start| Translator::read(memory, start);
    let is_like = |it: &&Mapping| !it.has_file() && it.protection.bits() as i32 == libc::PROT_READ | libc::PROT_EXEC;
    let like = memory.mappings.iter().filter(is_like).filter(|it| it.range.len() <= 8 * BYTES);
    like.flat_map(|it| (it.range.start.next_multiple_of(BYTES)..it.range.end).step_by(BYTES)).filter_map(read).collect()
}

impl Translator {
    fn read(memory: &Memory, start: usize) -> Option<Self> {
        let header = memory.read(start, HEADER_BYTES).ok()?;
        let offsets = header.strip_prefix(&arch::translator_code(0)[..MARK_BYTES])?.as_chunks().0;
        let [called, again, read_clock] = [0, 1, 2].map(|place| start + u32::from_le_bytes(offsets[place]) as usize);
        Some(Translator { start, called, again, read_clock, ahead_ns: i64::from_le_bytes(*header.last_chunk()?) })
    }

    /// Anywhere else in it, a thread has an ID or a time in hand that a restore would outdate.
    pub fn can_go_on(&self, registers: &Registers) -> bool {
        !(self.start..self.start + TRANSLATOR_TABLE).contains(&registers.instruction())
            || (registers.instruction() == self.called && registers.interrupted_call().is_some())
    }

    fn update(&self, memory: &Memory, renamed: &[(i32, i32)], ahead_ns: i64) -> io::Result<()> {
        memory.write(self.start, &arch::translator_code(ahead_ns))?;
        let table = memory.read(self.start + TRANSLATOR_TABLE, CALLS - TRANSLATOR_TABLE)?;
        let ids: Vec<i32> = table.as_chunks().0.iter().map(|id| i32::from_le_bytes(*id)).collect();
        let earlier = ids.as_chunks::<2>().0.iter().take_while(|[known, _]| *known != 0);
        let known = |old: i32| earlier.clone().find(|[_, present]| *present == old).map_or(old, |[known, _]| *known);
        let table = renamed.iter().flat_map(|(old, new)| [known(*old), *new]).chain([0]);
        memory.write(self.start + TRANSLATOR_TABLE, &table.flat_map(i32::to_le_bytes).collect::<Vec<_>>())
    }
}

/// `code` is where to look for system calls, and `renamed` has the last ID and the new one of each process. A thread
/// that is about to make such a call again will do so by the translator.
pub fn install(
    memory: &Memory,
    threads: &mut [Tracee],
    state: &State,
    code: &[Range<usize>],
    renamed: &[(i32, i32)],
) -> io::Result<()> {
    let mut translators = find(memory);
    let mut detours: Vec<_> =
        translators.iter().map(|it| (it.called - arch::CALL_INSTRUCTION.len(), it.again)).collect();
    let are_near = |one: &Range<usize>, next: &Range<usize>| next.end - one.start < MAX_DISTANCE / 4;
    for near in if translators.is_empty() { code } else { &[] }.chunk_by(are_near) {
        let start = map_near(memory, &threads[0], &near[0])?;
        detours.extend(divert(memory, near, start)?);
        translators.extend(Translator::read(memory, start));
    }
    let jump_ns = sys::monotonic_ns() - state.stopped_ns;
    let keeper = translators.first().filter(|first| first.ahead_ns != 0 || !HARMLESS_JUMPS_NS.contains(&jump_ns));
    let ahead_ns = keeper.map_or(0, |keeper| keeper.ahead_ns - jump_ns);
    if let Some(keeper) = keeper {
        let old = (&memory.read(state.vdso.start, state.vdso.len())?[..], state.vdso.start);
        memory.write(vdso::entry_of(old, b"clock_gettime")?, &arch::far_jump(keeper.read_clock))?;
    }
    for registers in threads.iter_mut().map(|thread| &mut thread.registers) {
        let detour = detours.iter().find(|(old, _)| *old == registers.instruction());
        let detour =
            detour.map(|(_, moved)| *moved).or_else(|| earlier_detour(memory, &translators, registers.instruction()));
        if detour.is_none() || keeper.is_none() {
            move_deadline(memory, registers, jump_ns)?;
        }
        *registers = detour.map_or(*registers, |moved| registers.at(moved, registers.result()));
    }
    translators.iter().try_for_each(|translator| translator.update(memory, renamed, ahead_ns))
}

/// For a system call that a translator has had no need to make so far.
fn earlier_detour(memory: &Memory, translators: &[Translator], call: usize) -> Option<usize> {
    let moved = arch::near_jump_target(&memory.read(call - arch::NEAR_JUMP_BYTES, arch::NEAR_JUMP_BYTES).ok()?, call)?;
    translators
        .iter()
        .any(|it| (it.start + CALLS..it.start + BYTES).contains(&moved))
        .then_some(moved + arch::NEAR_JUMP_BYTES)
}

/// If the thread is about to wait for one of the monotonic clock.
fn move_deadline(memory: &Memory, registers: &Registers, by_ns: i64) -> io::Result<()> {
    let is_at_call = || memory.read(registers.instruction(), 2).is_ok_and(|code| code == arch::CALL_INSTRUCTION);
    let deadline = Wait::monotonic_deadline_of(registers.result() as _, registers.arguments()).filter(|_| is_at_call());
    let Some(deadline) = deadline else { return Ok(()) };
    let old = memory.read(deadline, size_of::<libc::timespec>())?;
    let time = [0, 1].map(|place| i64::from_ne_bytes(old.as_chunks().0[place]));
    memory.write(deadline, sys::later(time, by_ns).map(i64::to_ne_bytes).as_flattened())
}

/// Writes a translator at `start`. Gives each address whose instruction has been moved there, and its new one.
fn divert(memory: &Memory, code: &[Range<usize>], start: usize) -> io::Result<Vec<(usize, usize)>> {
    let (mut calls, mut sites) = (Vec::new(), Vec::new());
    for range in code {
        let text = memory.read(range.start, range.len())?;
        for call in memchr::memmem::find_iter(&text, &arch::CALL_INSTRUCTION) {
            let Some(bytes) = arch::lead_up_bytes(&text[..call]) else { continue };
            let (site, at) = (range.start + call - bytes, start + CALLS + calls.len());
            calls.extend(&text[call - bytes..call]);
            calls.extend(arch::translated_call(at + bytes, start, site + bytes));
            memory.write(site, &arch::near_jump(site, at))?;
            sites.extend((site..=site + bytes).zip(at..));
        }
    }
    if CALLS + calls.len() > BYTES {
        return Err(io::Error::other("a child's program makes system calls in too many places"));
    }
    memory.write(start, &arch::translator_code(0))?;
    memory.write(start + CALLS, &calls).map(|()| sites)
}

/// Just below a mapping, where it is in the way of no heap.
fn map_near(memory: &Memory, thread: &Tracee, code: &Range<usize>) -> io::Result<usize> {
    let below = |it: &Mapping| Some(it.range.start.checked_sub(BYTES)? / BYTES * BYTES);
    let mut places: Vec<usize> = memory.mappings.iter().filter(|it| it.name() != "[stack]").filter_map(below).collect();
    places.retain(|place| *place >= LOWEST_ADDRESS && place.abs_diff(code.start) < MAX_DISTANCE);
    places.sort_by_key(|place| place.abs_diff(code.start));
    let above = memory.mappings.iter().map(|it| it.range.end.next_multiple_of(BYTES));
    places.extend(above.filter(|place| (code.start..code.start + MAX_DISTANCE).contains(place)));
    let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE) as usize;
    let arguments = |place| [place, BYTES, (libc::PROT_READ | libc::PROT_EXEC) as usize, flags, usize::MAX];
    let is_free =
        |place: &usize| memory.mappings.iter().all(|it| it.range.end <= *place || place + BYTES <= it.range.start);
    let mapped =
        places.into_iter().filter(is_free).find_map(|at| thread.call(memory, libc::SYS_mmap, &arguments(at)).ok());
    mapped.ok_or_else(|| io::Error::other("no addresses are free beside a child's C library"))
}
