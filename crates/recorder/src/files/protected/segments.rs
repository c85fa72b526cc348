//! A segment of shared memory goes with its machine, and only its maker's checkpoints carry it. So another work item
//! that has stored there shows nothing until the maker has taken an output snapshot.
//!
//! They speak by attributes of the segment, most of which are times. An image need hold nothing for that.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{mem, thread};

use rustix::fs::{XattrFlags, getxattr, setxattr};
use upwell_client::{Clock, Recorder};
use upwell_interpose::Global;
use upwell_protocol::CallerId;

use super::spans;
use crate::files::{held, is_own, output_snapshots, repeats};

const ASKED: &str = "user.upwell.asked";
/// When the maker began the last output snapshot that it has saved.
const SAVED: &str = "user.upwell.saved";
const LOOKED: &str = "user.upwell.looked";
/// Stands for the maker's process.
const SERVER: &str = "user.upwell.server";
const BUSY_GAP: Duration = Duration::from_millis(1);
const IDLE_GAP: Duration = Duration::from_millis(20);
const BUSY_NS: i64 = 1_000_000_000;
/// A maker that has not looked for so long, and whose process is not to be seen, has ended.
const TIMEOUT_NS: i64 = 20_000_000_000;
const SLOW_MAKER: &str = "A task or actor that has stored to shared memory waits for its maker to take a snapshot.";
const NO_OUTPUT_SNAPSHOTS: &str = "A task or actor that can have no output snapshot has made shared memory, \
    to which others store. If its machine dies, what they have stored since its last reply is lost. Have an actor \
    with no GPU and no `__upwell_save__` make it.";

static CARRIED: Global<BTreeSet<PathBuf>> = Global::new(BTreeSet::new);
static UNSAVED: Global<BTreeSet<PathBuf>> = Global::new(BTreeSet::new);
static HAS_UNSAVED: AtomicBool = AtomicBool::new(false);

pub fn is_one(path: &Path) -> bool {
    path.starts_with("/dev/shm")
}

fn read(path: &Path, name: &str) -> i64 {
    let mut time_ns = [0; 8];
    _ = getxattr(path, name, &mut time_ns[..]);
    i64::from_le_bytes(time_ns)
}

fn write(path: &Path, name: &str, time_ns: i64) {
    _ = setxattr(path, name, &time_ns.to_le_bytes(), XattrFlags::empty());
}

/// Its PID, and part of the time at which it began.
fn sign_of(pid: u32) -> Option<i64> {
    let began_ticks = upwell_proc::Stat::of(pid).ok().filter(|it| it.state() != 'Z')?.started_ticks();
    Some((began_ticks << u32::BITS | u64::from(pid)) as i64)
}

fn note_look(path: &Path, now_ns: i64) {
    write(path, SERVER, sign_of(std::process::id()).unwrap_or(0));
    write(path, LOOKED, now_ns);
}

fn has_maker(path: &Path) -> bool {
    let (looked_ns, sign) = (read(path, LOOKED), read(path, SERVER));
    let is_slow = || {
        looked_ns != 0 && sign_of(sign as u32) == Some(sign) && (repeats::warn_running_steps(SLOW_MAKER.into()), true).1
    };
    Clock::Wall.real_ns() - looked_ns < TIMEOUT_NS || is_slow()
}

/// The work item has made this one.
pub fn carry(path: PathBuf) {
    if upwell_interpose::is_up() && !spans::is_in_fork() && output_snapshots::gate().is_some() {
        note_look(&path, Clock::Wall.real_ns());
        let driver = Recorder(crate::inputs::session()).driver();
        let (mut carried, serve) = (CARRIED.lock(), move || serve(driver));
        if !carried.is_empty() || thread::Builder::new().name("upwell-segments".into()).spawn(serve).is_ok() {
            carried.insert(path);
        }
    }
}

fn serve(driver: Option<CallerId>) {
    super::begin_thread();
    let (mut gap, mut has_warned) = (IDLE_GAP, false);
    loop {
        thread::sleep(gap);
        let (now_ns, mut carried) = (Clock::Wall.real_ns(), CARRIED.lock());
        carried.extract_if(.., |it| !it.exists() || !is_own(it)).for_each(|it| write(&it, LOOKED, 0));
        if carried.is_empty() {
            return;
        }
        let paths = (carried.clone(), drop(carried)).0;
        paths.iter().filter(|it| now_ns - read(it, LOOKED) > BUSY_NS).for_each(|it| note_look(it, now_ns));
        if paths.iter().any(|it| read(it, ASKED) > read(it, SAVED)) && !held::is_unsettled() {
            held::note_changes();
            output_snapshots::is_possible().then(|| held::take_output_snapshot(None));
            if let Some(driver) =
                driver.filter(|_| output_snapshots::is_forbidden() && !mem::replace(&mut has_warned, true))
            {
                repeats::warn(driver, NO_OUTPUT_SNAPSHOTS.into());
            }
            paths.iter().for_each(|it| write(it, SAVED, now_ns));
        }
        gap = if paths.iter().any(|it| now_ns - read(it, ASKED) < BUSY_NS) { BUSY_GAP } else { IDLE_GAP };
    }
}

pub fn note_store(path: &PathBuf) {
    if !CARRIED.lock().contains(path) {
        UNSAVED.lock().insert(path.clone());
        HAS_UNSAVED.store(true, SeqCst);
    }
}

/// For blocks that are closed.
pub fn await_makers() {
    if !HAS_UNSAVED.load(SeqCst) || spans::is_in_fork() {
        return;
    }
    static TURN: Global<()> = Global::new(|| ());
    let _covering = held::Covering::begin();
    output_snapshots::without_interpreter(|| {
        let (_turn, asked_ns) = (TURN.lock(), Clock::Wall.real_ns());
        let paths = mem::take(&mut *UNSAVED.lock());
        for path in &paths {
            while read(path, SAVED) < asked_ns && has_maker(path) {
                (read(path, ASKED) < asked_ns).then(|| write(path, ASKED, asked_ns));
                thread::sleep(BUSY_GAP);
            }
        }
        let unsaved = UNSAVED.lock();
        HAS_UNSAVED.store(!unsaved.is_empty(), SeqCst);
    });
}
