//! Messages to and from other nodes. Two nodes share one connection, so that TCP's acknowledgements ride on answers.

use std::net::SocketAddr;
use std::{io, mem, sync::Arc};

use mio::{Registry, Token, event::Event};
use tracing::warn;
use upwell_link::boot::monotonic_ns;
use upwell_link::{Error, frame, sealing::RootKeys};
use upwell_node::Input;
use upwell_protocol::{Duration, Map, Message, Peer, Time, Traffic};

use super::connection::adjust_timeout;
use super::shared_clock::SharedClock;
use super::{Connection, IoQueue, PeerAcceptor, Returned, Switchboard};
use crate::{mailbox::Inbox, os};

/// A peer that is this far behind loses its connection and all that was queued on it.
const BACKLOG_LIMIT_BYTES: usize = 256 << 20;
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
/// After a dial that got no answer, which may be because too many others are dialing too.
const LONGEST_TIMEOUT_PAUSE: Duration = Duration::from_secs(2);
const MISMATCH_PAUSE: Duration = Duration::from_secs(1);
/// How often a broken connection is dialed again with nothing to send. A dying process may still accept the first try.
const PROBES: u32 = 6;
/// Two connections that are opened within this time have crossed, rather than one replacing the other.
const CROSSING: Duration = Duration::from_secs(1);
/// A connection that breaks after this much silence has lost nothing, and was probably closed for being idle.
const RECENT: Duration = Duration::from_secs(5);
/// A connection is closed after this much silence, so that a node that once spoke to every other does not stay so.
const IDLE: Duration = Duration::from_secs(10);
/// The most recently used are given longer. In a small cluster that is all of them, and saves calls a handshake.
const FAVOURITES: usize = 32;
const FAVOURITE_IDLE: Duration = Duration::from_secs(60);
const SWEEP_INTERVAL: Duration = Duration::from_secs(3);
/// Beyond this many, a sweep closes the least recently used.
const LINKS_LIMIT: usize = 4_096;

pub struct Peers {
    me: SocketAddr,
    peer_acceptor: PeerAcceptor,
    root_keys: Arc<RootKeys>,
    /// Some have been learnt since the last flush.
    has_new_keys: bool,
    pub clock: SharedClock,
    links: Switchboard<Link>,
    /// The link on which to send to each address.
    routes: Map<SocketAddr, u64>,
    /// The addresses that have no route, and have been wanted lately.
    attempts: Map<SocketAddr, Attempt>,
    sweep_at: Time,
    traffic: Traffic,
}

struct Link {
    peer: Peer,
    address: SocketAddr,
    opened: Time,
    used: Option<Time>,
}

#[derive(Default)]
struct Attempt {
    frames: Vec<u8>,
    probes: u32,
    dialing: bool,
    pause: Duration,
    not_before: Time,
}

impl Attempt {
    fn due(&self) -> Option<Time> {
        (!self.dialing && (self.probes > 0 || !self.frames.is_empty())).then_some(self.not_before)
    }

    /// How long to wait before the next dial. It is drawn, so that nodes which have failed together part.
    fn back_off(&mut self, error: &Error) -> Duration {
        self.pause = match error {
            _ if error.is_mismatch() => MISMATCH_PAUSE,
            Error::Io(error) if error.kind() == io::ErrorKind::TimedOut => {
                (self.pause * 2).clamp(LONGEST_PAUSE, LONGEST_TIMEOUT_PAUSE)
            }
            _ => (self.pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE),
        };
        self.pause - self.pause * u32::from(os::random().unwrap_or(0) as u8) / 512
    }
}

impl Peers {
    pub fn new(
        me: SocketAddr,
        peer_acceptor: PeerAcceptor,
        root_keys: Arc<RootKeys>,
        clock: SharedClock,
        registry: &Registry,
        base: Token,
        io_queue: Arc<IoQueue>,
    ) -> io::Result<Self> {
        let links = Switchboard::new(registry, base)?.with_io_queue(io_queue);
        let (routes, attempts, sweep_at, traffic) = Default::default();
        Ok(Peers {
            me,
            peer_acceptor,
            root_keys,
            has_new_keys: false,
            clock,
            links,
            routes,
            attempts,
            sweep_at,
            traffic,
        })
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { connections_open: self.links.iter().len() as u64, ..self.traffic }
    }

    pub fn send(&mut self, now: Time, to: SocketAddr, message: &Message, inbox: &mut Inbox) {
        self.traffic.messages_sent += 1;
        if let Some(&number) = self.routes.get(&to) {
            let link = self.links.writer(number).expect("a route has a link");
            link.state.used = Some(now);
            let backlog_bytes = link.connection.backlog_bytes();
            if backlog_bytes < BACKLOG_LIMIT_BYTES {
                link.connection.queue(message);
                self.traffic.message_bytes_sent += (link.connection.backlog_bytes() - backlog_bytes) as u64;
                return;
            }
            warn!("{to} is not keeping up, so its connection is dropped");
            self.hang_up(now, number, inbox);
        }
        let frames = &mut self.attempts.entry(to).or_default().frames;
        if frames.len() >= BACKLOG_LIMIT_BYTES {
            *frames = Vec::new();
            inbox.push(Input::Disconnected(to));
        }
        frame::encode_into(message, frames);
    }

    pub fn met(
        &mut self,
        now: Time,
        connection: Connection,
        peer: Peer,
        dialed: Option<SocketAddr>,
        inbox: &mut Inbox,
    ) {
        let address = dialed.unwrap_or(peer.address);
        let _ = adjust_timeout(&connection);
        let number = match self.links.add(connection, Link { peer, address, opened: now, used: None }) {
            Ok(number) => number,
            Err(error) => return self.missed(now, address, &Error::Io(error), inbox),
        };
        self.traffic.connections_made += 1;
        self.greet(number);
        // The newer link wins, since the other side would not have dialed if the older one worked. But if the two
        // crossed, both sides choose the one that the lower address dialed.
        let rival = self.routes.get(&address).and_then(|rival| self.links.get(*rival));
        let crossed = rival.is_some_and(|rival| rival.state.peer == peer && now - rival.state.opened < CROSSING);
        if !crossed || dialed.is_some() == (self.me < peer.address) {
            self.routes.insert(address, number);
        }
        if let Some(attempt) = self.attempts.remove(&address).filter(|attempt| !attempt.frames.is_empty()) {
            let link = self.links.writer(number).expect("it was just added");
            link.connection.queue_encoded(&attempt.frames);
            self.traffic.message_bytes_sent += attempt.frames.len() as u64;
            link.state.used = Some(now);
        }
    }

    fn greet(&mut self, number: u64) {
        let link = self.links.writer(number).expect("it is listed");
        link.connection.queue(&Message::RootKeys(self.root_keys.all()));
        link.connection.queue(&Message::Clock(self.clock.reading(monotonic_ns())));
    }

    pub fn missed(&mut self, now: Time, address: SocketAddr, error: &Error, inbox: &mut Inbox) {
        // Without an attempt, the other side has connected since, and this is old news.
        let Some(attempt) = self.attempts.get_mut(&address) else { return };
        let lost = !mem::take(&mut attempt.frames).is_empty();
        attempt.dialing = false;
        attempt.probes = attempt.probes.saturating_sub(1);
        attempt.not_before = now + attempt.back_off(error);
        if matches!(error, Error::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused) {
            attempt.probes = 0;
            inbox.push(Input::Refused(address));
        } else if lost {
            inbox.push(Input::Disconnected(address));
        }
    }

    pub fn notice(&mut self, event: &Event) {
        self.links.notice(event);
    }

    pub fn take_back(&mut self, returned: Returned) {
        self.links.take_back(returned);
    }

    pub fn receive(&mut self, now: Time, inbox: &mut Inbox) {
        for number in self.links.take_unread() {
            let read = self.links.read(number);
            if let Err(error) = self.deliver(now, number, inbox).and(read) {
                if let Some(link) = self.links.get(number)
                    && !matches!(error, Error::Io(_))
                {
                    warn!("the connection with {} is dropped: {error}", link.state.address);
                }
                self.hang_up(now, number, inbox);
            }
        }
    }

    fn deliver(&mut self, now: Time, number: u64, inbox: &mut Inbox) -> Result<(), Error> {
        let Some(link) = self.links.get(number) else { return Ok(()) };
        let mut answers = Vec::new();
        while let Some(message) = link.connection.next_frame()? {
            if let Message::Clock(reading) = message {
                answers.extend(self.clock.handle(monotonic_ns(), reading));
                continue;
            }
            if let Message::RootKeys(keys) = message {
                self.has_new_keys |= self.root_keys.merge(keys);
                continue;
            }
            link.state.used = Some(now);
            self.traffic.messages_received += 1;
            inbox.push(Input::Message { from: link.state.peer, message });
        }
        for answer in answers {
            self.links.writer(number).expect("it is listed").connection.queue(&Message::Clock(answer));
        }
        Ok(())
    }

    /// If the link was in use, dials again at once: a refusal is the quickest proof that the peer is dead.
    fn hang_up(&mut self, now: Time, number: u64, inbox: &mut Inbox) {
        let Some(link) = self.unlink(number) else { return };
        if link.used.is_some_and(|used| now - used < RECENT) {
            inbox.push(Input::Disconnected(link.address));
            if !self.routes.contains_key(&link.address) {
                self.attempts.entry(link.address).or_default().probes = PROBES;
            }
        }
    }

    fn unlink(&mut self, number: u64) -> Option<Link> {
        let (_, link) = self.links.remove(number)?;
        if self.routes.get(&link.address) == Some(&number) {
            self.routes.remove(&link.address);
        }
        Some(link)
    }

    pub fn flush(&mut self, now: Time, inbox: &mut Inbox) {
        if mem::take(&mut self.has_new_keys) | mem::take(&mut self.clock.has_news) {
            let numbers: Vec<_> = self.links.iter().map(|(number, _)| number).collect();
            numbers.into_iter().for_each(|number| self.greet(number));
        }
        self.links.flush();
        for (address, attempt) in &mut self.attempts {
            if attempt.due().is_some_and(|due| due <= now) {
                attempt.dialing = true;
                self.peer_acceptor.dial(*address);
            }
        }
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_INTERVAL;
            self.sweep(now, inbox);
        }
    }

    fn sweep(&mut self, now: Time, inbox: &mut Inbox) {
        self.attempts.retain(|_, attempt| attempt.dialing || attempt.due().is_some());
        let last_use = |link: &Link| link.used.unwrap_or(link.opened);
        for (_, link) in self.links.iter().filter(|(_, link)| now - last_use(&link.state) < RECENT) {
            // If the connection has broken, reading it will say so.
            let _ = adjust_timeout(&link.connection);
        }
        let mut by_use: Vec<_> = self.links.iter().map(|(number, link)| (last_use(&link.state), number)).collect();
        by_use.sort_unstable();
        let silences: Vec<_> = by_use.iter().map(|(used, _)| now - *used).collect();
        for (used, number) in by_use.into_iter().take(how_many_to_close(&silences)) {
            if let Some(link) = self.unlink(number).filter(|_| now - used < RECENT) {
                inbox.push(Input::Disconnected(link.address));
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        self.links.is_busy()
    }

    pub fn deadline(&self) -> Option<Time> {
        let sweep = (self.links.iter().len() > 0).then_some(self.sweep_at);
        self.attempts.values().filter_map(Attempt::due).chain(sweep).min()
    }
}

/// `silences` has one for each connection, the longest first.
fn how_many_to_close(silences: &[Duration]) -> usize {
    let silent_for = |limit| silences.partition_point(|silence| *silence >= limit);
    let beyond = |count| silences.len().saturating_sub(count);
    silent_for(IDLE).min(beyond(FAVOURITES)).max(silent_for(FAVOURITE_IDLE)).max(beyond(LINKS_LIMIT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dials_that_get_no_answer_spread_out_and_those_that_are_refused_do_not() {
        let pauses = |kind: io::ErrorKind| {
            let mut attempt = Attempt::default();
            (0..40).map(|_| attempt.back_off(&Error::Io(kind.into()))).skip(10).collect::<Vec<_>>()
        };
        let unanswered = pauses(io::ErrorKind::TimedOut);
        assert!(unanswered.iter().all(|pause| (LONGEST_TIMEOUT_PAUSE / 2..=LONGEST_TIMEOUT_PAUSE).contains(pause)));
        assert!(unanswered.iter().any(|pause| *pause != unanswered[0]));
        assert!(pauses(io::ErrorKind::ConnectionRefused).iter().all(|pause| *pause <= LONGEST_PAUSE));
    }

    #[test]
    fn a_node_that_spoke_to_thousands_keeps_a_few_connections_and_those_in_use() {
        let left = |silences: Vec<Duration>| silences.len() - how_many_to_close(&silences);
        assert_eq!(left(vec![IDLE; 2_000]), FAVOURITES);
        assert_eq!(left([vec![IDLE; 2_000], vec![Duration::ZERO; 100]].concat()), 100);
        assert_eq!(left(vec![FAVOURITE_IDLE; 10]), 0);
        assert_eq!(left(vec![Duration::ZERO; 10_000]), LINKS_LIMIT);
    }
}
