//! The registers of a traced x86-64 thread. On other processors nothing comes to use them.

use std::ffi::c_long;

use serde::{Deserialize, Serialize};

use super::Call;

// Places in the kernel's `user_regs_struct`.
const RESULT: usize = 10;
const CALL: usize = 15;
const INSTRUCTION: usize = 16;
const STACK: usize = 19;
const ARGUMENTS: [usize; 6] = [14, 13, 12, 7, 9, 8];
const NO_CALL: usize = usize::MAX;

/// `ERESTARTNOHAND`: the kernel makes the call again, unless a handler runs first.
const RESTART_UNLESS_HANDLED: isize = -514;
/// With `ERESTARTSYS`, `ERESTARTNOINTR` and `ERESTART_RESTARTBLOCK`.
const RESTARTS: [isize; 4] = [-512, -513, RESTART_UNLESS_HANDLED, -516];

pub const CALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];
/// `mov eax, NUMBER; syscall`.
pub type CallSite = [u8; 7];

pub const NEAR_JUMP_BYTES: usize = 5;

/// If this is such a jump, which ends at `end`.
pub fn near_jump_target(code: &[u8], end: usize) -> Option<usize> {
    Some(end.wrapping_add_signed(i32::from_le_bytes(code.strip_prefix(&[0xe9])?.try_into().ok()?) as isize))
}

pub fn number_called_at(site: &CallSite) -> Option<c_long> {
    let [0xb8, low, high, 0, 0, 0x0f, 0x05] = *site else { return None };
    Some(u16::from_le_bytes([low, high]).into())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[repr(C)]
pub struct Registers([usize; 27]);

impl Registers {
    pub fn instruction(&self) -> usize {
        self.0[INSTRUCTION]
    }

    pub fn stack(&self) -> usize {
        self.0[STACK]
    }

    pub fn result(&self) -> isize {
        self.0[RESULT] as isize
    }

    pub fn arguments(&self) -> [usize; 6] {
        ARGUMENTS.map(|place| self.0[place])
    }

    /// The system call that the thread is on its way out of.
    pub fn call(&self) -> Option<c_long> {
        Some(self.0[CALL] as c_long).filter(|number| *number >= 0)
    }

    /// The same, with its arguments.
    pub fn whole_call(&self) -> Call {
        let [first, second, third, fourth, fifth, sixth] = self.arguments();
        [self.0[CALL], first, second, third, fourth, fifth, sixth]
    }

    /// The same, if the kernel would make it again.
    pub fn interrupted_call(&self) -> Option<c_long> {
        self.call().filter(|_| RESTARTS.contains(&self.result()))
    }

    pub fn restart_unless_handled(&mut self) {
        self.0[RESULT] = RESTART_UNLESS_HANDLED as usize;
    }

    /// As if it had been stopped in this call, whose instruction has that `end`. It makes it, unless a handler runs.
    pub fn interrupted_in(self, [number, arguments @ ..]: Call, end: usize) -> Self {
        let mut registers = self.at(end, RESTART_UNLESS_HANDLED).with_arguments(&arguments);
        registers.0[CALL] = number;
        registers
    }

    /// Outside any system call. `result` is also the number of one that it is about to make.
    pub fn at(mut self, instruction: usize, result: isize) -> Self {
        (self.0[INSTRUCTION], self.0[RESULT], self.0[CALL]) = (instruction, result as usize, NO_CALL);
        self
    }

    pub fn with_stack(mut self, stack: usize) -> Self {
        self.0[STACK] = stack;
        self
    }

    pub fn with_arguments(mut self, given: &[usize]) -> Self {
        ARGUMENTS.iter().enumerate().for_each(|(place, it)| self.0[*it] = given.get(place).copied().unwrap_or(0));
        self
    }
}
