//! The moment at which one thread takes the interpreter from another is in no output snapshot, so to ask for it closes
//! the blocks, as an input does. Whoever then gets it need not be the one that asked, or have been woken. The asking is
//! put off for a while after each store that has had a snapshot, since the next store will need another.
//!
//! A restored process puts it off until its views have ended, so the thread that was storing gets as far as it had.
//! That goes for the engine's threads too, since any thread may have the interpreter after one of those.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use upwell_link::write_lease::now_us;

use super::{IS_OPEN, STATE, spans, this_thread};

/// Within this, a turn lasts as long as its output snapshot took.
const TURN_US: RangeInclusive<u64> = 50_000..=250_000;

static TURN_ENDS_US: AtomicU64 = AtomicU64::new(0);

pub fn begin_turn(output_snapshot: Duration) {
    TURN_ENDS_US.store(now_us() + (output_snapshot.as_micros() as u64).clamp(*TURN_US.start(), *TURN_US.end()), SeqCst);
}

fn is_in_turn() -> bool {
    IS_OPEN.load(SeqCst) && (1..=*TURN_US.end()).contains(&TURN_ENDS_US.load(SeqCst).wrapping_sub(now_us()))
}

/// For a thread that has waited for the interpreter. If that `has_timed_out`, returns whether it may ask for it now.
pub fn handle_wait(has_timed_out: bool, is_engines: impl FnOnce() -> bool) -> bool {
    if !has_timed_out || !spans::has_any() || spans::is_in_fork() {
        return has_timed_out;
    }
    let Some(mut guard) = STATE.try_lock() else { return false };
    let Some(state) = guard.as_mut() else { return true };
    let (is_behind, awaits_output_snapshot) =
        (state.has_restored_views && !state.behind.is_empty(), !state.waiting.is_empty());
    let is_put_off = state.resuming.is_some_and(|it| it != this_thread()) || (is_behind && !awaits_output_snapshot);
    let may_ask = !is_put_off && (!(awaits_output_snapshot || is_in_turn()) || is_engines());
    (may_ask && state.rests_on_output_snapshot).then(|| state.close());
    may_ask
}
