//! A session's background thread. It writes what nobody else has, cuts short a dispatch batch that is late, reads for a
//! driver that is not waiting, and finds a driver's shard again. It keeps off the socket while other threads use it,
//! and sleeps for good when they stop.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{io, mem, sync::Arc, thread};

use upwell_protocol::{CallerId, Outage};
use upwell_session::Role;

use super::exchange::Exchange;
use crate::Ending;
use crate::state::{IO_THREAD_TICK, State};
use crate::transport::discovery::{Discovery, STATUS_TIMEOUT};
use crate::worker::cancel_signal::{ATTENTION_TICK, Attention};

/// After this much silence, other nodes are asked whether the shard has moved. Only their word ends a connection.
const SUSPICION_DELAY: Duration = Duration::from_millis(500);
/// The longer a silence lasts, the likelier it is just a long task, so the less often they are asked.
const MIN_PROBE_GAP: Duration = Duration::from_millis(200);
const MAX_PROBE_GAP: Duration = Duration::from_secs(2);
/// An ordinary failover is over well before this.
const WARNING_DELAY: Duration = Duration::from_secs(4);
const WATCH_TICK: Duration = Duration::from_millis(100);

/// What a driver needs to follow its shard.
pub struct Roaming {
    pub discovery: Discovery,
    pub caller: CallerId,
    /// How long to go on while no node at all answers.
    pub timeout: Duration,
}

struct Silence {
    signs_of_life: u64,
    since: Instant,
    next_probe: Instant,
}

struct IoThread {
    exchange: Arc<Exchange>,
    roaming: Option<Roaming>,
    silence: Option<Silence>,
    attention: Attention,
}

pub fn spawn(exchange: Arc<Exchange>, roaming: Option<Roaming>) -> io::Result<JoinHandle<()>> {
    let io_thread = IoThread { exchange, roaming, silence: None, attention: Attention::default() };
    thread::Builder::new().name(upwell_link::IO_THREAD_NAME.into()).spawn(|| {
        block_programs_signals();
        io_thread.run()
    })
}

/// Or this thread would be given one that the program has blocked to take later, and that would end the process.
fn block_programs_signals() {
    // SAFETY: all zeros is an empty set, and only that is written to.
    unsafe {
        let mut set: libc::sigset_t = std::mem::zeroed();
        for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGUSR1, libc::SIGUSR2, libc::SIGALRM, libc::SIGTERM] {
            libc::sigaddset(&mut set, signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, &set, std::ptr::null_mut());
    }
}

impl IoThread {
    fn run(mut self) {
        let exchange = self.exchange.clone();
        loop {
            let mut state = exchange.state();
            if state.ending.is_some() || state.pool.is_suspended {
                return;
            } else if state.connection.is_none() {
                drop(state);
                self.reconnect();
                continue;
            }

            // What it was signalled for may be among what is withheld.
            let is_signalled = state.session.role == Role::Worker
                && (self.attention.is_called_for() || state.session.is_withholding());
            let may_read = (state.session.role != Role::Worker || is_signalled) && !state.waiters.has_leader();
            if may_read {
                state.read();
            }
            state.queue_chores();
            state.session.confirm_unsaved();
            let now = state.now();
            state.session.handle_timeout(now);
            state.io_thread_due = state.session.deadline();
            state.carry_out();
            state.try_write();

            let was_busy = mem::take(&mut state.is_busy);
            let is_watching =
                self.roaming.is_some() && (state.session.awaits_anything() || !state.allocations.is_empty());
            let interest = state.connection.as_ref().and_then(|it| it.interest(may_read && !was_busy));
            let timeout = if was_busy { Some(IO_THREAD_TICK) } else { is_watching.then_some(WATCH_TICK) };
            let due_in = state.io_thread_due.map(|at| at - now);
            let State { session, pool, .. } = &mut *state;
            let look_in = pool.long_steps.poll(now, session.work()).into_iter().chain(pool.affinity.poll());
            let timeout =
                timeout.into_iter().chain(due_in).chain(look_in).chain(is_signalled.then_some(ATTENTION_TICK)).min();
            let signs_of_life = state.connection.as_ref().filter(|_| is_watching).map(|it| it.signs_of_life);
            let reminder = state.pool.long_steps.due.take();
            drop(state);

            reminder.inspect(|remind| remind());
            if self.has_shard_moved(signs_of_life) {
                exchange.state().disconnect("its shard has moved");
            } else if let Some(timeout) = self.overlong_silence() {
                exchange.state().end(Ending::ClusterGone(timeout));
            } else {
                exchange.alarm.sleep(interest, timeout);
            }
        }
    }

    /// `signs_of_life` is `None` if nothing is awaited, so that silence means nothing.
    fn has_shard_moved(&mut self, signs_of_life: Option<u64>) -> bool {
        let now = Instant::now();
        // A silence that this process slept through says nothing about the cluster.
        let was_paused = |silence: &Silence| now > silence.next_probe + STATUS_TIMEOUT;
        self.silence.take_if(|silence| Some(silence.signs_of_life) != signs_of_life || was_paused(silence));
        let (Some(roaming), Some(signs_of_life)) = (&mut self.roaming, signs_of_life) else { return false };
        let silence =
            self.silence.get_or_insert(Silence { signs_of_life, since: now, next_probe: now + SUSPICION_DELAY });
        if silence.next_probe <= now {
            silence.next_probe = now + ((now - silence.since) / 8).clamp(MIN_PROBE_GAP, MAX_PROBE_GAP);
            roaming.discovery.learn(self.exchange.state().contacts.clone());
            roaming.discovery.probe();
        }
        roaming.discovery.has_moved(roaming.caller.shard)
    }

    /// The time limit, once no node has answered for that long, although the connection stands: all may be frozen.
    fn overlong_silence(&self) -> Option<Duration> {
        let (Roaming { discovery, timeout, .. }, silence) = self.roaming.as_ref().zip(self.silence.as_ref())?;
        // The slowest probe must have had time to be answered, however short the limit is.
        let allowed = *timeout + MAX_PROBE_GAP + STATUS_TIMEOUT;
        (discovery.answered_at().max(silence.since).elapsed() > allowed).then_some(*timeout)
    }

    fn reconnect(&mut self) {
        let Roaming { discovery, caller, timeout } = self.roaming.as_mut().expect("other sessions end with their node");
        self.silence = None;
        discovery.learn(self.exchange.state().contacts.clone());
        let (lost_at, mut told) = (Instant::now(), None);
        while self.exchange.state().ending.is_none() {
            match discovery.rejoin(*caller) {
                Some(connection) if connection.welcome.caller == *caller => {
                    return self.exchange.state().reconnect(connection);
                }
                Some(_) => self.exchange.state().end(Ending::LeaseExpired),
                None if discovery.view().is_lost(caller.shard) => {
                    self.exchange.state().end(Ending::ShardLost(caller.shard.home()));
                }
                None if discovery.view().is_quarantined(caller.shard) => {
                    let outage = Outage::observed(discovery.view(), caller.shard).to_string();
                    self.exchange.state().end(Ending::ShardQuarantined(outage));
                }
                None if discovery.answered_at().max(lost_at).elapsed() > *timeout => {
                    self.exchange.state().end(Ending::ClusterGone(*timeout));
                }
                None if lost_at.elapsed() > WARNING_DELAY => {
                    let outage = match discovery.awaited() {
                        Some(awaited) => awaited.to_string(),
                        None => Outage::observed(discovery.view(), caller.shard).to_string(),
                    };
                    if told.replace(outage.clone()).as_ref() != Some(&outage) {
                        self.exchange.state().warn(format!("This driver is cut off from its shard. {outage}"));
                    }
                }
                None => {}
            }
        }
    }
}
