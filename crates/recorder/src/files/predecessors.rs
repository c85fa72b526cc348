//! An attempt whose node is paused or cut off lives on for a while, and may hold a lock that no log has. Its successor
//! must not take that for another's, and give up. So a file's attribute names the last worker to have it to itself.

use std::fs;
use std::os::fd::RawFd;
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use rustix::process::{Pid, test_kill_process};
use upwell_client::Site;

use super::{held, opened, output_snapshots, reservations};

const HOLDER: &str = "user.upwell.holder";
const TICK: Duration = Duration::from_millis(50);
/// For one on another machine, which may have died and left the lock to a process that is no worker.
const REMOTE_TIMEOUT: Duration = Duration::from_secs(300);

/// The work item, the set of processes among which it has its ID, and that ID.
type Holder = [u64; 3];

fn this_worker() -> Option<Holder> {
    let work_item = reservations::own_work_item()?.to_bytes();
    let (boot, namespace) =
        (upwell_proc::boot_id().map(String::into_bytes).ok()?, fs::metadata("/proc/self/ns/pid").ok()?);
    let pid = fs::read_link("/proc/self").ok()?.to_str()?.parse().ok()?;
    Some([Site::of(&work_item).0, Site::of(&(boot, namespace.ino())).0, pid])
}

fn holder_of(descriptor: RawFd) -> Option<Holder> {
    let mut words = [[0; 8]; 3];
    fgetxattr(opened::borrow(descriptor), HOLDER, words.as_flattened_mut()).ok()?;
    Some(words.map(u64::from_le_bytes))
}

pub fn note_lock(descriptor: RawFd) {
    if let Some(own) = this_worker().filter(|own| holder_of(descriptor) != Some(*own)) {
        _ = fsetxattr(
            opened::borrow(descriptor),
            HOLDER,
            own.map(u64::to_le_bytes).as_flattened(),
            XattrFlags::empty(),
        );
    }
}

/// For a lock that has been refused. Returns whether `try_again` was given it once an earlier attempt had let go.
pub fn outwait(descriptor: RawFd, try_again: impl Fn() -> bool) -> bool {
    let (began, Some(own)) = (Instant::now(), holder_of(descriptor).and_then(|_| this_worker())) else { return false };
    let may_be_alive = |[_, machine, pid]: Holder| match machine == own[1] {
        true => Pid::from_raw(pid as i32).is_some_and(|pid| test_kill_process(pid).is_ok()),
        false => began.elapsed() < REMOTE_TIMEOUT,
    };
    while let Some(holder) = holder_of(descriptor).filter(|it| it[0] == own[0] && *it != own) {
        let (_covering, was_alive) = (held::Covering::begin(), may_be_alive(holder));
        was_alive.then(|| output_snapshots::without_interpreter(|| thread::sleep(TICK)));
        match try_again() {
            false if was_alive => {}
            is_taken => return is_taken,
        }
    }
    false
}
