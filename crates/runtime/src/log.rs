//! The few lines that a node writes to its standard error.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::time::SystemTime;

use upwell_protocol::{Duration, Time};

use crate::os::clock;

const THROTTLE_GAP: Duration = Duration::from_secs(10);

macro_rules! log {
    ($($text:tt)*) => { $crate::log::write(format_args!($($text)*)) };
}
pub(crate) use log;

/// One write, so that lines do not mix with the workers'. A closed standard error is no reason to stop.
pub fn write(text: Arguments) {
    let line = format!("{} upwell: {text}\n", humantime::format_rfc3339_millis(SystemTime::now()));
    let _ = io::stderr().write_all(line.as_bytes());
}

/// For a line that somebody else can provoke at will.
#[derive(Default)]
pub struct Throttle {
    quiet_until: Time,
}

impl Throttle {
    pub fn log(&mut self, text: Arguments) {
        let now = clock::now();
        if now >= self.quiet_until {
            self.quiet_until = now + THROTTLE_GAP;
            write(text);
        }
    }
}
