//! A pseudo-terminal whose master is within a tree, as `pexpect` makes. It comes back under another number.
//!
//! What is queued in one cannot be peeked at. So it is read, and put back with the terminal's editing turned off.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};

use rustix::event::PollFlags;
use rustix::fs::{Mode, OFlags, Stat, fcntl_getfl, fcntl_setfl, major, minor};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, unlockpt};
use serde::{Deserialize, Serialize};

use super::channels;

const MASTERS: (u32, u32) = (5, 2);
const SLAVES_MAJOR: u32 = 136;
/// More than this would be echoed again as it was let in.
const MAX_INPUT_BYTES: usize = 4000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terminal {
    /// For input, output, control and editing.
    modes: [u32; 4],
    keys: [u8; libc::NCCS],
    size: [u16; 4],
    input: Vec<u8>,
    output: Vec<u8>,
}

pub fn is_master(status: &Stat) -> bool {
    status.st_mode & libc::S_IFMT == libc::S_IFCHR && (major(status.st_rdev), minor(status.st_rdev)) == MASTERS
}

/// The device of the slave, if this is either end of one.
pub fn device_of(number: RawFd) -> Option<u32> {
    let mut device = 0_u32;
    // SAFETY: a terminal writes one number there.
    let is_known = unsafe { libc::isatty(number) == 1 && libc::ioctl(number, libc::TIOCGDEV, &mut device) == 0 };
    (is_known && major(device.into()) == SLAVES_MAJOR).then_some(device)
}

pub fn open_slave(master: BorrowedFd, flags: OFlags) -> io::Result<OwnedFd> {
    let flags = flags & (OFlags::ACCMODE | OFlags::NONBLOCK) | OFlags::NOCTTY | OFlags::CLOEXEC;
    Ok(ioctl_tiocgptpeer(master, OpenptFlags::from_bits_retain(flags.bits()))?)
}

impl Terminal {
    /// All who use it must be stopped.
    pub fn read(master: BorrowedFd) -> io::Result<Self> {
        let (slave, found) = (open_slave(master, OFlags::RDWR | OFlags::NONBLOCK)?, settings_of(master)?);
        let mut size = [0; 4];
        // SAFETY: it writes four such numbers there.
        unsafe { libc::ioctl(raw(master), libc::TIOCGWINSZ, &mut size) };
        let (modes, keys) = ([found.c_iflag, found.c_oflag, found.c_cflag, found.c_lflag], found.c_cc);
        let mut terminal = Terminal { modes, keys, size, input: Vec::new(), output: Vec::new() };
        await_editing(&slave);
        if rustix::io::ioctl_fionread(&slave)? as usize > MAX_INPUT_BYTES {
            return Err(io::Error::other("a terminal's input was full"));
        }
        terminal.set_modes(master, [0, 0, modes[2], 0])?;
        (terminal.input, terminal.output) = (drain(slave.as_fd())?, drain(master)?);
        terminal.fill(master, &slave).map(|()| terminal)
    }

    /// Gives its master, and a slave that keeps what is queued until all are open.
    pub fn open(&self) -> io::Result<(OwnedFd, OwnedFd)> {
        let master = rustix::fs::open("/dev/ptmx", OFlags::RDWR | OFlags::NOCTTY, Mode::empty())?;
        unlockpt(&master)?;
        let slave = open_slave(master.as_fd(), OFlags::RDWR | OFlags::NONBLOCK)?;
        // SAFETY: it reads four such numbers there.
        unsafe { libc::ioctl(raw(&master), libc::TIOCSWINSZ, &self.size) };
        self.fill(master.as_fd(), &slave).map(|()| (master, slave))
    }

    fn fill(&self, master: BorrowedFd, slave: &OwnedFd) -> io::Result<()> {
        let by_lines = self.modes[3] & libc::ICANON;
        self.set_modes(master, [0, 0, self.modes[2], by_lines])?;
        // Among lines, an end of the input is queued as a zero.
        let key = |&byte| if byte == 0 && by_lines != 0 { self.keys[libc::VEOF] } else { byte };
        let input: Vec<u8> = self.input.iter().map(key).collect();
        let written = write_all(master, &input).and(write_all(slave.as_fd(), &self.output));
        await_editing(slave);
        self.set_modes(master, self.modes).and(written)
    }

    fn set_modes(&self, master: BorrowedFd, modes: [u32; 4]) -> io::Result<()> {
        let mut settings = settings_of(master)?;
        ([settings.c_iflag, settings.c_oflag, settings.c_cflag, settings.c_lflag], settings.c_cc) = (modes, self.keys);
        // SAFETY: it only reads them.
        let is_set = unsafe { libc::tcsetattr(raw(master), libc::TCSANOW, &settings) } == 0;
        is_set.then_some(()).ok_or_else(io::Error::last_os_error)
    }
}

fn raw(descriptor: impl AsFd) -> RawFd {
    std::os::fd::AsRawFd::as_raw_fd(&descriptor.as_fd())
}

fn settings_of(master: BorrowedFd) -> io::Result<libc::termios> {
    // SAFETY: they hold only numbers, and the call fills them in.
    unsafe {
        let mut settings = std::mem::zeroed();
        (libc::tcgetattr(raw(master), &mut settings) == 0).then_some(settings).ok_or_else(io::Error::last_os_error)
    }
}

/// The kernel edits input on a thread of its own. A poll that finds nothing ready waits for that.
fn await_editing(slave: &OwnedFd) {
    channels::is_ready(raw(slave), PollFlags::IN);
}

fn drain(end: BorrowedFd) -> io::Result<Vec<u8>> {
    let (flags, mut all, mut piece) = (fcntl_getfl(end)?, Vec::new(), [0; 4096]);
    fcntl_setfl(end, flags | OFlags::NONBLOCK)?;
    while let Ok(count @ 1..) = rustix::io::read(end, &mut piece) {
        all.extend(&piece[..count]);
    }
    Ok(fcntl_setfl(end, flags).map(|()| all)?)
}

/// It fitted before, so room comes as that thread moves it on.
fn write_all(end: BorrowedFd, mut bytes: &[u8]) -> io::Result<()> {
    let deadline = std::time::Instant::now() + std::time::Duration::from_secs(5);
    while !bytes.is_empty() {
        match rustix::io::write(end, bytes) {
            Err(rustix::io::Errno::AGAIN) if std::time::Instant::now() < deadline => std::thread::yield_now(),
            written => bytes = &bytes[written?..],
        }
    }
    Ok(())
}
