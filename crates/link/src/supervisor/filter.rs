//! The seccomp filter that says which calls are held.

use std::io;
use std::mem::offset_of;
use std::os::fd::{FromRawFd, OwnedFd};

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, c_long, seccomp_data, sock_filter};

const X86_64: u32 = 0xc000_003e;
const ALLOW: sock_filter = instruction(BPF_RET, libc::SECCOMP_RET_ALLOW, 0);
const HOLD: sock_filter = instruction(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0);
const REFUSE: sock_filter = instruction(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32, 0);

/// A jump skips so many instructions if its test fails.
const fn instruction(code: u32, operand: u32, skipped: u8) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: skipped, k: operand }
}

fn load(offset: usize) -> sock_filter {
    instruction(BPF_LD | BPF_ABS, offset as u32, 0)
}

/// When a call is held. Some ask about the argument at a place.
#[derive(Clone, Copy)]
pub enum Condition {
    Always,
    HasAnyBit(usize, u32),
    Equals(usize, u32),
    Differs(usize, u32),
    /// It is never held, and fails as though the kernel lacked it.
    Refused,
}

pub struct Filter(Vec<sock_filter>);

impl Filter {
    /// No call is held that has this in the upper half of its fifth argument. It is for those that a tracer asks for.
    pub const PASS: u32 = 0xd1b5_4a32;

    /// It holds the [`WRITERS`](super::WRITERS), the [`SENDERS`](super::SENDERS), the
    /// [`SIGNALLERS`](super::SIGNALLERS) and these calls.
    pub fn new(calls: impl Iterator<Item = (c_long, Condition)>) -> Self {
        let outputs = super::WRITERS.iter().map(|(number, _)| *number).chain(super::SENDERS);
        let condition = |number| match number {
            libc::SYS_sendmsg => Condition::Differs(2, super::OWN_FLAGS.bits()),
            _ => Condition::Always,
        };
        Self::for_signals_and(outputs.map(|number| (number, condition(number))).chain(calls))
    }

    pub fn for_signals() -> Self {
        Self::for_signals_and(std::iter::empty())
    }

    fn for_signals_and(calls: impl Iterator<Item = (c_long, Condition)>) -> Self {
        let signals = super::SIGNALLERS.map(|(number, place)| (number, Condition::HasAnyBit(place, u32::MAX)));
        let is_native = sock_filter { jt: 1, ..instruction(BPF_JMP | BPF_JEQ, X86_64, 0) };
        let mut code = vec![load(offset_of!(seccomp_data, arch)), is_native, ALLOW];
        let fifth_high = offset_of!(seccomp_data, args) + 4 * size_of::<u64>() + size_of::<u32>();
        code.extend([load(fifth_high), instruction(BPF_JMP | BPF_JEQ, Self::PASS, 1), ALLOW]);
        code.push(load(offset_of!(seccomp_data, nr)));
        for (number, condition) in calls.chain(signals) {
            let ask = |argument: usize, test, operand| {
                let argument = load(offset_of!(seccomp_data, args) + argument * size_of::<u64>());
                vec![argument, instruction(BPF_JMP | test, operand, 1), HOLD, ALLOW]
            };
            let verdict = match condition {
                Condition::Always => vec![HOLD],
                Condition::Refused => vec![REFUSE],
                Condition::HasAnyBit(argument, bits) => ask(argument, BPF_JSET, bits),
                Condition::Equals(argument, value) => ask(argument, BPF_JEQ, value),
                Condition::Differs(argument, value) => {
                    let mut test = ask(argument, BPF_JEQ, value);
                    test.swap(2, 3);
                    test
                }
            };
            code.push(instruction(BPF_JMP | BPF_JEQ, number as u32, verdict.len() as u8));
            code.extend(verdict);
        }
        code.push(ALLOW);
        Filter(code)
    }

    /// Returns its listener. Once that has taken a call no signal cuts it short, as none would a write to a disk.
    pub(super) fn install(&self) -> io::Result<OwnedFd> {
        let program = libc::sock_fprog { len: self.0.len() as u16, filter: self.0.as_ptr().cast_mut() };
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
            | libc::SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
            | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // SAFETY: the kernel only reads the program, and the descriptor is new.
        let install = || unsafe {
            match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) {
                ..0 => Err(io::Error::last_os_error()),
                listener => Ok(OwnedFd::from_raw_fd(listener as i32)),
            }
        };
        match install() {
            // Only an administrator's children may both have a filter and gain rights by a set-user-ID program.
            Err(error) if error.raw_os_error() == Some(libc::EACCES) => {
                rustix::thread::set_no_new_privs(true)?;
                install()
            }
            outcome => outcome,
        }
    }
}
