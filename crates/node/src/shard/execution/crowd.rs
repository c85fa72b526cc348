//! Notices when busy actors far outnumber the node's cores.
//!
//! The kernel then gives a task's worker one actor's share of a core, though it may have reserved a whole one. Brief tasks
//! fall behind for good, and so does whatever waits for a lock that they hold.

use upwell_protocol::{Duration, Time, UNIT};

use crate::context::Context;

const ACTORS_PER_CORE: i64 = 4;
const COUNT_INTERVAL: Duration = Duration::from_millis(100);
/// Actors that wait for tasks are idle, so a crowd is remembered for this long.
const MEMORY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Crowd {
    count_at: Time,
    lasts_until: Time,
}

impl Crowd {
    pub fn is_here(&mut self, cx: &Context, busy_actors: impl FnOnce() -> usize) -> bool {
        if cx.now >= self.count_at {
            self.count_at = cx.now + COUNT_INTERVAL;
            let cores = cx.view.living(cx.me()).map_or(1, |info| info.resources.cpu / UNIT).max(1);
            if busy_actors() as i64 >= ACTORS_PER_CORE * cores {
                self.lasts_until = cx.now + MEMORY;
            }
        }
        cx.now < self.lasts_until
    }
}
