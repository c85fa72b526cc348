//! A thread of another process, which is stopped and makes system calls on request.

use std::ffi::{c_long, c_uint};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::{io, mem, slice, thread};

use upwell_proc::Stat;

use super::sequels::{self, Unfinished};
use super::sleeps::LastRun;
use super::supervisor::{self, SUPERVISOR};
use crate::arch::{self, Registers};
use crate::maps::{self, Mapping};
use crate::sys::{address, address_mut, syscall};

const GET_SIGNAL_MASK: c_uint = 0x420a;
const SET_SIGNAL_MASK: c_uint = 0x420b;
const GET_RSEQ: c_uint = 0x420f;
const GENERAL_REGISTERS: usize = 1;
const VECTOR_REGISTERS: usize = 0x202;
const MAX_VECTOR_BYTES: usize = 16 << 10;
const AT_CALL: i32 = libc::SIGTRAP | 0x80;
const INTERRUPTED: i32 = libc::SIGTRAP | libc::PTRACE_EVENT_STOP << 8;
/// The last argument of a parked thread's call, which the kernel ignores.
const PARKED: usize = 0x9e6c_63d0_676a_9a99;
const SCRATCH_BYTES: usize = 64;
/// A wait that blocks would never end if the thread were killed, or else would take the status from its parent.
const QUICK_LOOKS: u32 = 60;
const LOOK_GAP: Duration = Duration::from_micros(30);
/// On crowded cores each look uses up some of the share that the tracer will need next.
const MAX_LOOK_GAP: Duration = Duration::from_millis(1);
const LOOKS_PER_CHECK: u32 = 50;

/// The memory of a traced process.
pub struct Memory {
    pub file: File,
    pub mappings: Vec<Mapping>,
    /// Of an instruction that makes a system call.
    call_address: usize,
}

impl Memory {
    pub fn of(id: i32) -> io::Result<Self> {
        let file = Self::open(id)?;
        let mappings = maps::parse(&upwell_proc::maps::read(id)?)?;
        let vdso = maps::vdso(&mappings);
        let mut memory = Memory { file, mappings, call_address: vdso.start };
        let found = memory.read(vdso.start, vdso.len())?.windows(2).position(|it| it == arch::CALL_INSTRUCTION);
        memory.call_address += found.ok_or_else(|| io::Error::other("a child process has no vDSO"))?;
        Ok(memory)
    }

    /// Without the list of its mappings.
    pub fn of_fork(&self, id: i32) -> io::Result<Self> {
        Ok(Memory { file: Self::open(id)?, mappings: Vec::new(), call_address: self.call_address })
    }

    fn open(id: i32) -> io::Result<File> {
        File::options().read(true).write(true).open(format!("/proc/{id}/mem"))
    }

    pub fn read(&self, address: usize, bytes: usize) -> io::Result<Vec<u8>> {
        let mut contents = vec![0; bytes];
        self.file.read_exact_at(&mut contents, address as u64).map(|()| contents)
    }

    pub fn write(&self, address: usize, contents: &[u8]) -> io::Result<()> {
        self.file.write_all_at(contents, address as u64)
    }
}

/// It goes on with `registers` and `mask` once this is dropped. It is killed if the tracing thread ends first.
pub struct Tracee {
    pub id: i32,
    pub registers: Registers,
    pub mask: u64,
    pub has_run_briefly: bool,
    /// It was found parked, and is parked again as it is let go of.
    pub stays_parked: bool,
    is_stopped: bool,
    pub last_run: Option<LastRun>,
    /// As [`sequels::control_room_of`] found it.
    pub control_bytes: usize,
}

impl Tracee {
    /// Asks it to stop.
    pub fn seize(id: i32) -> io::Result<Self> {
        let options = (libc::PTRACE_O_TRACESYSGOOD | libc::PTRACE_O_EXITKILL) as usize;
        // SAFETY: it touches no memory.
        unsafe { syscall(libc::SYS_ptrace, [libc::PTRACE_SEIZE as usize, id as usize, 0, options]) }?;
        let mut tracee = Tracee::traced(id);
        (tracee.last_run, tracee.control_bytes) = (LastRun::of(id), sequels::control_room_of(id));
        tracee.tell(libc::PTRACE_INTERRUPT, 0).map(|()| tracee)
    }

    fn traced(id: i32) -> Self {
        Tracee {
            id,
            registers: Registers::default(),
            mask: 0,
            has_run_briefly: false,
            stays_parked: false,
            is_stopped: false,
            last_run: None,
            control_bytes: 0,
        }
    }

    /// Waits until it has stopped. From then on no signal reaches it.
    pub fn settle(&mut self) -> io::Result<()> {
        let may_be_held = || !self.stat().is_ok_and(|it| it.state() == 'R');
        let hasten = || _ = SUPERVISOR.get().filter(|_| may_be_held()).inspect(|it| it.restart_call_of(self.id));
        let stop = loop {
            match self.await_stop(hasten)? {
                signal @ ..=0xff => self.tell(libc::PTRACE_CONT, signal).and(self.tell(libc::PTRACE_INTERRUPT, 0))?,
                stop => break stop,
            }
        };
        let mut mask = 0;
        // SAFETY: it writes one set there.
        unsafe { self.request(GET_SIGNAL_MASK, size_of::<u64>(), address_mut(&mut mask)) }?;
        (self.registers, self.mask, self.is_stopped) = (self.present_registers()?, mask, true);
        self.set_mask(u64::MAX)?;
        if stop == INTERRUPTED {
            self.send_to_sequel();
        }
        self.hide_interruption();
        if stop == INTERRUPTED { Ok(()) } else { Err(io::Error::other("a signal has stopped a child process")) }
    }

    /// A filter of the program's own might kill it for the calls that this takes.
    fn send_to_sequel(&mut self) {
        let call = Unfinished::of(self).filter(|_| !supervisor::has_other_filters(self.id));
        self.registers = call.and_then(|call| call.go_on().ok()?).unwrap_or(self.registers);
    }

    /// For a call that has no sequel, and that the kernel would not begin again. A poll with a timeout would never end.
    fn hide_interruption(&mut self) {
        let Some(number) = self.registers.call().filter(|_| self.registers.result() == -libc::EINTR as isize) else {
            return;
        };
        if arch::POLLS.iter().any(|(poll, timeout)| *poll == number && self.registers.arguments()[*timeout] as i32 >= 0)
        {
            return;
        }
        self.registers.restart_unless_handled();
    }

    /// It stays stopped, with its registers and its mask in place.
    pub fn leave_stopped(self) {
        _ = self.put_back();
        mem::forget(self);
    }

    /// For one that was left stopped.
    pub fn release(id: i32) {
        _ = mem::ManuallyDrop::new(Tracee::traced(id)).tell(libc::PTRACE_DETACH, 0);
    }

    /// Once it is let go of it waits for nothing, until some tracer calls [`Tracee::unpark`] and clears `stays_parked`.
    pub fn park(&mut self, memory: &Memory) -> io::Result<()> {
        let own = postcard::to_stdvec(&(self.registers, self.mask)).map_err(io::Error::other)?;
        let arguments = [self.lend(memory, &own)?, 0, 0, 0, own.len(), PARKED];
        (self.registers, self.mask) = (self.about_to_call(memory, libc::SYS_ppoll, &arguments), u64::MAX);
        Ok(())
    }

    pub fn unpark(&mut self, memory: &Memory) -> io::Result<()> {
        let [at, 0, 0, 0, bytes, PARKED] = self.registers.arguments() else { return Ok(()) };
        (self.registers, self.mask) = postcard::from_bytes(&memory.read(at, bytes)?).map_err(io::Error::other)?;
        self.stays_parked = true;
        self.call(memory, libc::SYS_munmap, &[at, bytes]).map(drop)
    }

    /// Puts them in a new mapping of its process.
    pub fn lend(&self, memory: &Memory, bytes: &[u8]) -> io::Result<usize> {
        let (protection, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let at =
            self.call(memory, libc::SYS_mmap, &[0, bytes.len(), protection as usize, flags as usize, usize::MAX])?;
        memory.write(at, bytes).map(|()| at)
    }

    /// Lets it run for a moment.
    pub fn run_briefly(&mut self) -> io::Result<()> {
        self.put_back()?;
        (self.is_stopped, self.has_run_briefly) = (false, true);
        self.tell(libc::PTRACE_CONT, 0)?;
        thread::sleep(LOOK_GAP);
        self.tell(libc::PTRACE_INTERRUPT, 0)?;
        self.settle()
    }

    pub fn call(&self, memory: &Memory, number: c_long, arguments: &[usize]) -> io::Result<usize> {
        self.set_registers(self.about_to_call(memory, number, arguments))?;
        for _entry_and_exit in 0..2 {
            self.tell(libc::PTRACE_SYSCALL, 0)?;
            loop {
                match self.next_stop()? {
                    AT_CALL => break,
                    libc::SIGSTOP => self.tell(libc::PTRACE_SYSCALL, libc::SIGSTOP)?,
                    signal @ ..=0xff => return Err(io::Error::other(format!("a child process met signal {signal}"))),
                    _ => self.tell(libc::PTRACE_SYSCALL, 0)?,
                }
            }
        }
        match self.present_registers()?.result() {
            error @ -4095..0 => Err(io::Error::from_raw_os_error(-error as i32)),
            result => Ok(result as usize),
        }
    }

    /// Lets it run code that ends by waiting for ever. Call [`Tracee::stop_once`] next.
    pub fn run_from(&self, instruction: usize, arguments: &[usize]) -> io::Result<()> {
        self.set_registers(self.registers.at(instruction, 0).with_arguments(arguments))?;
        self.tell(libc::PTRACE_CONT, 0)
    }

    pub fn stop_once(&self, is_done: impl Fn() -> bool) -> io::Result<()> {
        loop {
            match self.await_stop(|| _ = is_done().then(|| self.tell(libc::PTRACE_INTERRUPT, 0)))? {
                libc::SIGSTOP => self.tell(libc::PTRACE_CONT, libc::SIGSTOP)?,
                signal @ ..=0xff => return Err(io::Error::other(format!("a child process met signal {signal}"))),
                _ if is_done() => return Ok(()),
                _ => self.tell(libc::PTRACE_CONT, 0)?,
            }
        }
    }

    pub fn about_to_call(&self, memory: &Memory, number: c_long, arguments: &[usize]) -> Registers {
        self.registers.at(memory.call_address, number as isize).with_arguments(arguments)
    }

    /// The call is given the address of `words`, and they are returned as it has left them.
    pub fn call_with<const N: usize, const M: usize>(
        &self,
        memory: &Memory,
        number: c_long,
        mut words: [usize; N],
        arguments: impl FnOnce(usize) -> [usize; M],
    ) -> io::Result<[usize; N]> {
        // A thread that has just begun has its pointer at the very end of its stack.
        let scratch = (self.registers.stack() - 1) / SCRATCH_BYTES * SCRATCH_BYTES;
        // SAFETY: any bytes are valid words.
        let bytes = unsafe { slice::from_raw_parts_mut(words.as_mut_ptr().cast::<u8>(), size_of::<[usize; N]>()) };
        let before = memory.read(scratch, bytes.len())?;
        memory.write(scratch, bytes)?;
        let outcome = self.call(memory, number, &arguments(scratch));
        let outcome = outcome.and_then(|_| memory.file.read_exact_at(bytes, scratch as u64));
        memory.write(scratch, &before).and(outcome).map(|()| words)
    }

    pub fn set_name(&self, memory: &Memory, name: &[u8]) -> io::Result<()> {
        let mut words = [[0; size_of::<usize>()]; 2];
        words.as_flattened_mut().iter_mut().zip(name).for_each(|(place, byte)| *place = *byte);
        let arguments = |at| [libc::PR_SET_NAME as usize, at];
        self.call_with(memory, libc::SYS_prctl, words.map(usize::from_ne_bytes), arguments).map(drop)
    }

    /// Has it start a thread or a process, which is stopped before it runs.
    pub fn start(&self, memory: &Memory, flags: i32) -> io::Result<Tracee> {
        let id = self.call(memory, libc::SYS_clone, &[(flags | libc::CLONE_PTRACE) as usize])?;
        let mut started = Tracee::traced(id as i32);
        started.settle().map(|()| started)
    }

    pub fn vector_registers(&self) -> io::Result<Vec<u8>> {
        let mut registers = vec![0_u8; MAX_VECTOR_BYTES];
        let mut room = [registers.as_mut_ptr().expose_provenance(), registers.len()];
        // SAFETY: it writes within that room, and says how much.
        unsafe { self.request(libc::PTRACE_GETREGSET, VECTOR_REGISTERS, address_mut(&mut room)) }?;
        registers.truncate(room[1]);
        Ok(registers)
    }

    pub fn set_vector_registers(&self, registers: &[u8]) -> io::Result<()> {
        let mut room = [registers.as_ptr().expose_provenance(), registers.len()];
        // SAFETY: it only reads the registers.
        unsafe { self.request(libc::PTRACE_SETREGSET, VECTOR_REGISTERS, address_mut(&mut room)) }
    }

    pub fn rseq(&self) -> io::Result<[usize; 3]> {
        let mut words = [0_usize; 3];
        // SAFETY: it writes no more than that much there.
        unsafe { self.request(GET_RSEQ, size_of_val(&words), address_mut(&mut words)) }?;
        Ok([words[0], words[1] as u32 as usize, words[1] >> u32::BITS])
    }

    fn present_registers(&self) -> io::Result<Registers> {
        let mut registers = Registers::default();
        let mut room = [address_mut(&mut registers), size_of::<Registers>()];
        // SAFETY: it writes within that room.
        unsafe { self.request(libc::PTRACE_GETREGSET, GENERAL_REGISTERS, address_mut(&mut room)) }.map(|()| registers)
    }

    fn set_registers(&self, registers: Registers) -> io::Result<()> {
        let mut room = [address(&registers), size_of::<Registers>()];
        // SAFETY: it only reads the registers.
        unsafe { self.request(libc::PTRACE_SETREGSET, GENERAL_REGISTERS, address_mut(&mut room)) }
    }

    fn set_mask(&self, mask: u64) -> io::Result<()> {
        // SAFETY: it reads one set there.
        unsafe { self.request(SET_SIGNAL_MASK, size_of::<u64>(), address(&mask)) }
    }

    fn put_back(&self) -> io::Result<()> {
        self.set_registers(self.registers).and(self.set_mask(self.mask))
    }

    fn tell(&self, request: c_uint, signal: i32) -> io::Result<()> {
        // SAFETY: these requests touch no memory.
        unsafe { self.request(request, 0, signal as usize) }
    }

    /// # Safety
    /// The request must be sound with these arguments.
    unsafe fn request(&self, request: c_uint, first: usize, second: usize) -> io::Result<()> {
        // SAFETY: the caller's promise.
        unsafe { syscall(libc::SYS_ptrace, [request as usize, self.id as usize, first, second]) }.map(drop)
    }

    fn look_for(&self, event: i32) -> io::Result<Option<i32>> {
        let options = (event | libc::WNOHANG | libc::__WALL) as usize;
        // SAFETY: it holds only numbers, and the kernel writes one there.
        unsafe {
            let mut info: libc::siginfo_t = mem::zeroed();
            syscall(libc::SYS_waitid, [libc::P_PID as usize, self.id as usize, address_mut(&mut info), options])?;
            Ok((info.si_pid() != 0).then(|| info.si_status()))
        }
    }

    fn next_stop(&self) -> io::Result<i32> {
        self.await_stop(|| ())
    }

    /// It calls `hasten` between its looks, if the stop is slow to come.
    fn await_stop(&self, hasten: impl Fn()) -> io::Result<i32> {
        for looks in 1_u32.. {
            match self.look_for(libc::WSTOPPED)? {
                Some(stop) => return Ok(stop),
                None if looks < QUICK_LOOKS => std::hint::spin_loop(),
                None if looks.is_multiple_of(LOOKS_PER_CHECK) && self.stat()?.has_ended() => break,
                None => {
                    hasten();
                    thread::sleep(LOOK_GAP.saturating_mul(1 + looks - QUICK_LOOKS).min(MAX_LOOK_GAP));
                }
            }
        }
        Err(io::Error::other("a child process has ended meanwhile"))
    }

    fn stat(&self) -> io::Result<Stat> {
        Stat::of(self.id)
    }

    /// Its parent cannot wait for it until its tracer has, unless they are one.
    fn pass_on_ending(&self) {
        let is_own_child = |stat: Stat| stat.field(4) == u64::from(std::process::id()) && stat.field(38) as i32 >= 0;
        if self.stat().is_ok_and(|stat| !is_own_child(stat)) {
            _ = self.look_for(libc::WEXITED);
        }
    }
}

impl Drop for Tracee {
    fn drop(&mut self) {
        if !self.is_stopped {
            _ = self.settle();
        }
        if self.stays_parked {
            _ = Memory::of(self.id).and_then(|memory| self.park(&memory));
        }
        if !self.is_stopped || self.put_back().and(self.tell(libc::PTRACE_DETACH, 0)).is_err() {
            _ = self.next_stop();
            self.pass_on_ending();
        }
    }
}

/// The threads of one process. The first is its main thread, which can be let go of only after the others.
#[derive(Default)]
pub struct Threads(pub Vec<Tracee>);

impl Drop for Threads {
    fn drop(&mut self) {
        while self.0.pop().is_some() {}
    }
}
