//! A `stat` file, of a process or of one of its threads.

use std::fmt::Display;
use std::{fs, io};

const STATE: usize = 3;
const LAST_FIELD: usize = 52;
const EXITING: u64 = 0x4;

pub struct Stat {
    state: u8,
    fields: [u64; LAST_FIELD + 1],
}

impl Stat {
    pub fn of(process: impl Display) -> io::Result<Self> {
        Ok(Stat::parse(&fs::read(format!("/proc/{process}/stat"))?))
    }

    pub fn of_thread(process: impl Display, thread: i32) -> io::Result<Self> {
        Stat::of(format_args!("{process}/task/{thread}"))
    }

    pub fn parse(text: &[u8]) -> Self {
        // The name comes first, and may contain anything.
        let after_name = text.rsplit(|byte| *byte == b')').next().unwrap_or_default();
        let mut words = str::from_utf8(after_name).unwrap_or_default().split_whitespace();
        let (state, mut fields) = (words.next().map_or(0, |it| it.as_bytes()[0]), [0; LAST_FIELD + 1]);
        for (field, word) in fields[STATE + 1..].iter_mut().zip(words) {
            *field = word.parse::<i128>().unwrap_or(0) as u64;
        }
        Stat { state, fields }
    }

    /// By its number in proc_pid_stat(5). It is zero if the kernel has none such, and wraps if it is negative.
    pub fn field(&self, number: usize) -> u64 {
        self.fields[number]
    }

    /// Such as `R` for runnable, `S` for asleep, `D` for waiting for a disk and `T` for stopped by a signal.
    pub fn state(&self) -> char {
        self.state.into()
    }

    /// The thread has. A process's main thread may have while others run.
    pub fn has_ended(&self) -> bool {
        matches!(self.state(), 'Z' | 'X')
    }

    /// Every thread of the process has.
    pub fn is_gone(&self) -> bool {
        self.has_ended() && self.threads() <= 1
    }

    pub fn is_ending(&self) -> bool {
        self.field(9) & EXITING != 0
    }

    pub fn parent(&self) -> i32 {
        self.field(4) as i32
    }

    pub fn threads(&self) -> u64 {
        self.field(20)
    }

    /// Since the boot.
    pub fn started_ticks(&self) -> u64 {
        self.field(22)
    }

    /// The lowest bit is the first signal's.
    pub fn ignored_signals(&self) -> u64 {
        self.field(33)
    }

    pub fn handled_signals(&self) -> u64 {
        self.field(34)
    }

    /// The one on which it has last run.
    pub fn core(&self) -> usize {
        self.field(39) as usize
    }

    pub fn arguments_end(&self) -> usize {
        self.field(49) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_may_look_like_the_fields_after_it() {
        let stat = Stat::parse(b"7 (a\xff) R 1) Z 12 7 7 0 -1 4194308 0 0 0 0 0 0 0 0 20 -5 2 0 9000\n");
        assert_eq!((stat.state(), stat.parent(), stat.started_ticks()), ('Z', 12, 9000));
        assert_eq!((stat.field(19) as i32, stat.field(LAST_FIELD)), (-5, 0));
        assert!(stat.is_ending() && stat.has_ended() && !stat.is_gone());
    }

    #[test]
    fn this_thread_is_running_and_has_the_signals_of_any_rust_program() {
        let (stat, bit) = (Stat::of("thread-self").unwrap(), |signal: u32| 1 << (signal - 1));
        let (broken_pipe, fault) = (bit(13), bit(11));
        assert_eq!(stat.state(), 'R');
        assert!(stat.ignored_signals() & broken_pipe != 0 && stat.handled_signals() & fault != 0);
        assert_eq!(stat.arguments_end() - stat.field(48) as usize, fs::read("/proc/self/cmdline").unwrap().len());
    }
}
