//! How a worker that is computing comes to hear that a step is cancelled. Nothing reads its socket meanwhile, so its
//! node signals it, and the signal sets the IO thread reading.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use crate::threads::alarm::Alarm;

/// The signal may come before the message has been written, or while the socket has much else in it.
const ATTENTION_SPAN: Duration = Duration::from_secs(1);
pub const ATTENTION_TICK: Duration = Duration::from_millis(2);

/// A process is a worker once in its life.
static ALARM: OnceLock<Arc<Alarm>> = OnceLock::new();
static WAS_SIGNALLED: AtomicBool = AtomicBool::new(false);

extern "C" fn handle_signal(_: libc::c_int) {
    WAS_SIGNALLED.store(true, SeqCst);
    if let Some(alarm) = ALARM.get() {
        alarm.ring_within(Duration::ZERO);
    }
}

/// Before the worker connects, since its node may signal it at any time from then on.
pub fn listen() {
    // SAFETY: the handler takes no lock and allocates nothing. It reads the clock, and writes to an eventfd.
    unsafe { libc::signal(libc::SIGURG, handle_signal as *const () as libc::sighandler_t) };
}

/// Has signals wake the IO thread, as one that came earlier should have.
pub fn pass_to(alarm: Arc<Alarm>) {
    let alarm = ALARM.get_or_init(|| alarm);
    if WAS_SIGNALLED.load(SeqCst) {
        alarm.ring_within(Duration::ZERO);
    }
}

#[derive(Default)]
pub struct Attention(Option<Instant>);

impl Attention {
    /// Whether a worker's IO thread should be reading just now.
    pub fn is_called_for(&mut self) -> bool {
        if WAS_SIGNALLED.swap(false, SeqCst) {
            self.0 = Some(Instant::now() + ATTENTION_SPAN);
        }
        self.0.take_if(|until| *until <= Instant::now());
        self.0.is_some()
    }
}
