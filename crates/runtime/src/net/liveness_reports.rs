//! Speaks for a node whose loop is in one long turn, as over a call with millions of arguments. If it were declared
//! dead, the node that took over its shard would be given the same work, and be the next.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::thread;

use upwell_link::{Error, frame, tls::Tls};
use upwell_protocol::{Duration, Peer, Time, Timeouts, View, wire::Hello};

use crate::os::clock::{self, ThreadClock};
use crate::os::threads::{self, Priority};

/// How often the voters are told, in the time that a suspect has to answer.
const CALLS_PER_VERDICT: u32 = 3;
/// No request that fits in memory takes so long, so this is a loop that will never end.
const ENDLESS_TURN: Duration = Duration::from_secs(600);
/// A loop that has less than this part of a core is starved or thrashing, and its work is better done elsewhere.
const LEAST_SHARE_RATIO: u32 = 10;

/// The loop's end. Dropping it ends the thread.
pub struct Voucher {
    shared: Arc<Shared>,
    view_version: u64,
}

#[derive(Default)]
struct Shared {
    /// Zero between turns.
    turn_began: AtomicU64,
    voters: Mutex<Vec<SocketAddr>>,
}

impl Voucher {
    /// For the calling thread.
    pub fn start(me: Peer, tls: Tls, timeouts: Timeouts) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let (watched, cpu) = (Arc::downgrade(&shared), ThreadClock::of_this_thread()?);
        threads::spawn("voucher", Priority::Urgent, move || watch(&watched, cpu, me, &tls, timeouts))?;
        Ok(Voucher { shared, view_version: 0 })
    }

    pub fn begin_turn(&mut self, now: Time, view: Option<&View>) {
        if let Some(view) = view.filter(|view| view.version != self.view_version) {
            self.view_version = view.version;
            let voters = view.voters.iter().filter_map(|voter| view.living(*voter));
            *self.shared.voters.lock().unwrap() = voters.map(|info| info.peer.address).collect();
        }
        self.shared.turn_began.store(now.0, Relaxed);
    }

    pub fn end_turn(&self) {
        self.shared.turn_began.store(0, Relaxed);
    }
}

/// A loop that is stuck in the kernel is not spoken for, and one that hardly runs only up to the longest timeout.
fn is_busy(turn: Duration, used: Duration, within: Duration, timeouts: Timeouts) -> bool {
    let least = if turn < timeouts.longest { Duration::ZERO } else { within / LEAST_SHARE_RATIO };
    (timeouts.suspicion() / 2..ENDLESS_TURN.max(timeouts.longest)).contains(&turn) && used > least
}

fn watch(shared: &Weak<Shared>, cpu: ThreadClock, me: Peer, tls: &Tls, timeouts: Timeouts) {
    let gap = timeouts.verdict() / CALLS_PER_VERDICT;
    loop {
        let used = cpu.read();
        thread::sleep(gap);
        let Some(shared) = shared.upgrade() else { return };
        let began = shared.turn_began.load(Relaxed);
        if began > 0 && is_busy(clock::now() - Time(began), cpu.read() - used, gap, timeouts) {
            let voters = shared.voters.lock().unwrap().clone();
            for voter in voters.into_iter().filter(|voter| *voter != me.address) {
                let tls = tls.clone();
                let _ = threads::spawn("vouch", Priority::Urgent, move || _ = tell(voter, me, &tls, timeouts.failure));
            }
        }
    }
}

fn tell(voter: SocketAddr, me: Peer, tls: &Tls, timeout: Duration) -> Result<(), Error> {
    let mut stream = tls.dial(voter, timeout)?;
    stream.write_all(&frame::encode(&Hello::Busy(me)))?;
    stream.flush()?;
    // To hang up first might reset the connection before it is read.
    Ok(stream.read(&mut [0]).map(drop)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_may_outlast_the_longest_timeout_as_long_as_it_gets_on() {
        let ms = Duration::from_millis;
        let is_busy = |(turn_s, used_ms): (u64, u64)| is_busy(ms(1000 * turn_s), ms(used_ms), ms(200), Timeouts::USUAL);
        assert_eq!([(5, 1), (100, 100)].map(is_busy), [true; 2]);
        assert_eq!([(0, 200), (5, 0), (100, 1), (1000, 200)].map(is_busy), [false; 4]);
    }
}
