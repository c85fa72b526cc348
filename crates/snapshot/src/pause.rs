//! The moment at which an image or an output snapshot is taken, and to which a restored process comes back.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;
use std::{ptr, thread};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::arch::Context;
use crate::posix_timers::OwnTimers;
use crate::process::Settings;
use crate::restore::Handover;
use crate::threads::{Parked, Stopped, or_die, owners};
use crate::{output_snapshot, sys, tree};

const HARMLESS_JUMP_NS: i64 = 2_000_000_000;
const LATE_RESTS_MS: [u64; 4] = [1, 4, 16, 64];

/// It runs in a restored process before any other thread does, and must not use the heap.
pub static ON_RESTORE: OnceLock<fn()> = OnceLock::new();
static RESTORES: AtomicU32 = AtomicU32::new(0);

/// Tells this process from its forks, and from those restored from it, which may happen to have its ID.
pub fn incarnation() -> (u32, u32) {
    (std::process::id(), RESTORES.load(SeqCst))
}

/// Only one thread may stop the others at a time.
pub fn take_turn() -> MutexGuard<'static, ()> {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    ONE_AT_A_TIME.lock().unwrap_or_else(PoisonError::into_inner)
}

pub struct Moment {
    pub first_thread: Context,
    pub has_threads: bool,
}

/// Has `during` copy the memory, and then releases the threads. In a process that is restored from that copy, `during`
/// is cut off, `on_restore` runs before any other thread does, and this gives the address of the handover.
///
/// Neither may use the heap, not even for an error.
pub fn hold(mut others: Stopped, mut during: impl FnMut(&Moment), on_restore: impl FnOnce()) -> Option<usize> {
    let mut running = std::mem::take(&mut others.room_for_running);
    let mask = sys::set_signal_mask(sys::BLOCKED_IN_PAUSE);
    let (settings, me, paused_ns) = (Settings::read(), Parked::this_thread(ptr::null_mut()), sys::monotonic_ns());
    let (first, timers) = (others.choose_first(&me), OwnTimers::read());
    let restored = me.suspend(|| {
        // Each file is opened a second time, here or by a fork, and that must not count against the program's limit.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        during(&Moment { first_thread: first.context(), has_threads: others.carries_any() });
        _ = setrlimit(Resource::Nofile, limit);
    });
    let mut jump_ns = 0;
    if let Some(handover) = restored {
        RESTORES.fetch_add(1, SeqCst);
        on_restore();
        ON_RESTORE.get().inspect(|hook| hook());
        output_snapshot::watch::forget();
        jump_ns = sys::monotonic_ns() - paused_ns;
        // SAFETY: this is the restored process, with the memory that it had, and `restore` gave that address.
        unsafe {
            tree::ids::note_restored(Handover::members(handover));
            or_die(settings.apply());
            or_die(others.restart(handover, jump_ns));
            owners::rename(Handover::owners(handover), |id| others.new_id_of(id, &me));
            others.note_new_ids(&me);
            or_die(timers.make_again(|id| others.new_id_of(id, &me)));
            Handover::end_if_trial(handover);
        }
        others.list_running(&mut running);
    }
    drop(others);
    sys::set_signal_mask(mask);
    if jump_ns < -HARMLESS_JUMP_NS {
        catch_late_deadlines(running, paused_ns, jump_ns);
    }
    restored
}

/// A thread that was running may have read the old clock, and be on its way to wait for a time that is days away by
/// the new one. So it is stopped again once it waits.
fn catch_late_deadlines(mut running: Vec<usize>, was_ns: i64, jump_ns: i64) {
    for rest_ms in LATE_RESTS_MS {
        if !running.is_empty() {
            thread::sleep(Duration::from_millis(rest_ms));
            _ = Stopped::anywhere(&[], &(0..0)).map(|others| others.move_late_deadlines(&mut running, was_ns, jump_ns));
        }
    }
}
