//! The thread that opens and accepts TCP connections. Strangers, and the cost of handshakes, stop here.
//!
//! However many call, no handshake is wasted. A node waits for as long as its TCP connection is up. Other callers may
//! give up, so the newest is answered first, and one that has gone is not answered. One without a pass can only be
//! asking which cluster this is, or attacking it, and gets a small share of the thread.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::Receiver;

use mio::{Events, Poll, Registry, Token};
use upwell_link::{Error, tls::Tls};
use upwell_node::Input;
use upwell_protocol::{Duration, Peer, Set, Time, wire::Hello};

use super::connection::{keep_probing, slowness, tune};
use super::{Connection, Switchboard, relay};
use crate::log::Throttle;
use crate::mailbox::{Event, Mailbox, Meeting};
use crate::os::threads::{self, Joined, Priority};
use crate::os::{self, clock};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// For a caller that has shown no pass.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(5);
/// For one that has, from when it is answered. It may be busy with callers of its own.
const CALLER_TIMEOUT: Duration = Duration::from_secs(60);
/// How often timeouts are checked, while there are any.
const TICK: Duration = Duration::from_millis(100);
/// Of those that have yet to speak, and again of those that have shown no pass. Each new one pushes out the oldest.
const STRANGERS_LIMIT: usize = 512;
/// Strangers' handshakes advance by one step in this time.
const STRANGERS_INTERVAL: Duration = Duration::from_millis(5);
/// A pass that is among this many latest has been copied.
const REMEMBERED_PASSES: usize = 1 << 14;
/// Several times the size of a hello.
const PEEK_BYTES: usize = 1_024;
/// Handshakes advance between batches, or a flood would push them out unheard.
const ACCEPT_BATCH: usize = 128;
/// Callers' handshakes get this long between two steps of one that this node has dialed. A leader must reach its
/// suspects just when hundreds of nodes are calling it.
const CALLERS_SLICE: Duration = Duration::from_millis(2);

const ORDERS: Token = Token(0);
const LISTENER: Token = Token(1);
const LINES: Token = Token(2);

enum Order {
    Dial(SocketAddr),
    Stop,
}

/// The event loop's end. Whatever comes of a connection arrives as a [`Meeting`].
pub struct PeerAcceptor {
    /// Joined while `orders` is still open, since closing a waker withdraws the wake-up that it has posted.
    _thread: Joined,
    orders: Mailbox<Order>,
}

impl PeerAcceptor {
    pub fn open(listener: Option<TcpListener>, tls: Tls, me: Peer, mailbox: Mailbox) -> io::Result<Self> {
        let poll = Poll::new()?;
        let (orders, queue) = Mailbox::new(poll.registry(), ORDERS)?;
        if let Some(listener) = &listener {
            os::watch(poll.registry(), listener, LISTENER)?;
        }
        let mut porter = Porter::new(listener, tls, me, mailbox, poll.registry())?;
        let thread = threads::spawn("door", Priority::Urgent, move || {
            if let Err(error) = porter.run(poll, queue) {
                porter.mailbox.post(Event::Failed(error.into()));
            }
        })?;
        Ok(PeerAcceptor { orders, _thread: thread.into() })
    }

    pub fn dial(&self, address: SocketAddr) {
        self.orders.post(Order::Dial(address));
    }
}

impl Drop for PeerAcceptor {
    fn drop(&mut self) {
        self.orders.post(Order::Stop);
    }
}

struct Handshake {
    address: SocketAddr,
    stage: Stage,
    deadline: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Dialed,
    /// Accepted, and yet to say anything.
    Silent,
    Stranger,
    /// It has shown a pass, and awaits its turn.
    Waiting,
    Answered,
}

#[derive(Default)]
struct Passes {
    seen: Set<u64>,
    in_order: VecDeque<u64>,
}

impl Passes {
    fn is_new(&mut self, nonce: u64) -> bool {
        if !self.seen.insert(nonce) {
            return false;
        }
        self.in_order.push_back(nonce);
        if self.in_order.len() > REMEMBERED_PASSES {
            self.seen.remove(&self.in_order.pop_front().expect("there are too many"));
        }
        true
    }
}

struct Porter {
    listener: Option<TcpListener>,
    tls: Tls,
    me: Peer,
    mailbox: Mailbox,
    lines: Switchboard<Handshake>,
    /// The accepted lines that have something to be read, by their stages.
    answered: VecDeque<u64>,
    waiting: BTreeSet<u64>,
    strangers: BTreeSet<u64>,
    next_stranger: Time,
    passes: Passes,
    complaints: Throttle,
}

impl Porter {
    fn new(
        listener: Option<TcpListener>,
        tls: Tls,
        me: Peer,
        mailbox: Mailbox,
        registry: &Registry,
    ) -> io::Result<Self> {
        let lines = Switchboard::new(registry, LINES)?;
        let (answered, waiting, strangers, next_stranger, passes, complaints) = Default::default();
        Ok(Porter {
            listener,
            tls,
            me,
            mailbox,
            lines,
            answered,
            waiting,
            strangers,
            next_stranger,
            passes,
            complaints,
        })
    }

    fn run(&mut self, mut poll: Poll, orders: Receiver<Order>) -> io::Result<()> {
        let mut events = Events::with_capacity(256);
        let mut accept_in = None;
        loop {
            let lines_in = if self.lines.is_busy() || !self.answered.is_empty() || !self.waiting.is_empty() {
                Some(Duration::ZERO)
            } else if !self.strangers.is_empty() {
                Some(self.next_stranger - clock::now())
            } else {
                self.lines.iter().next().map(|_| TICK)
            };
            match poll.poll(&mut events, lines_in.into_iter().chain(accept_in).min()) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                match event.token() {
                    ORDERS => {}
                    LISTENER => accept_in = Some(Duration::ZERO),
                    _ => self.lines.notice(event),
                }
            }
            for order in orders.try_iter() {
                match order {
                    Order::Dial(address) => self.dial(address),
                    Order::Stop => return Ok(()),
                }
            }
            if accept_in.is_some() {
                accept_in = self.accept();
            }
            self.advance_some(clock::now());
            self.lines.flush();
            self.expire(clock::now());
        }
    }

    fn dial(&mut self, address: SocketAddr) {
        let dialed = mio::net::TcpStream::connect(address).and_then(|socket| {
            let mut connection = Connection::secure(socket, self.tls.connect())?;
            keep_probing(&connection)?;
            connection.queue(&Hello::Node(self.me));
            let deadline = Some(clock::now() + CONNECT_TIMEOUT);
            self.lines.add(connection, Handshake { address, stage: Stage::Dialed, deadline })
        });
        if let Err(error) = dialed {
            self.mailbox.post(Event::Met(Meeting::Missed { address, error: Error::Io(error) }));
        }
    }

    /// Returns how soon to try again without being prompted.
    fn accept(&mut self) -> Option<Duration> {
        for _ in 0..ACCEPT_BATCH {
            let (socket, address) = match self.listener.as_ref()?.accept() {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
                Err(error) => {
                    self.complaints.log(format_args!("cannot accept a connection: {error}"));
                    return Some(TICK);
                }
            };
            let handshake =
                Handshake { address, stage: Stage::Silent, deadline: Some(clock::now() + STRANGER_TIMEOUT) };
            // One that fails this early is simply closed.
            let _ = socket
                .set_nonblocking(true)
                .and_then(|()| Connection::secure(socket, self.tls.accept()))
                .and_then(|connection| self.lines.add(connection, handshake));
        }
        Some(Duration::ZERO)
    }

    fn advance_some(&mut self, now: Time) {
        for number in self.lines.take_unread() {
            match self.lines.get(number).map(|line| line.state.stage) {
                Some(Stage::Dialed) => self.advance(number),
                Some(Stage::Silent) => self.check_pass(number),
                Some(Stage::Stranger) => _ = self.strangers.insert(number),
                Some(Stage::Answered) => self.answered.push_back(number),
                Some(Stage::Waiting) | None => {}
            }
        }
        let end = clock::now() + CALLERS_SLICE;
        while let Some(number) = self.answered.pop_front().or_else(|| self.next_to_answer(now)) {
            self.advance(number);
            if clock::now() >= end {
                break;
            }
        }
        if now >= self.next_stranger
            && let Some(number) = self.strangers.pop_last()
        {
            self.next_stranger = now + STRANGERS_INTERVAL;
            self.advance(number);
        }
    }

    fn check_pass(&mut self, number: u64) {
        let mut hello = [0; PEEK_BYTES];
        let count = match self.lines.peek(number, &mut hello) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
            Ok(0) | Err(_) => return drop(self.lines.remove(number)),
            Ok(count) => count,
        };
        let handshake = &mut self.lines.get(number).expect("it was just peeked at").state;
        if self.tls.check_pass(&hello[..count]).is_some_and(|nonce| self.passes.is_new(nonce)) {
            (handshake.stage, handshake.deadline) = (Stage::Waiting, None);
            self.waiting.insert(number);
        } else {
            handshake.stage = Stage::Stranger;
            self.strangers.insert(number);
        }
    }

    fn next_to_answer(&mut self, now: Time) -> Option<u64> {
        loop {
            let number = self.waiting.pop_last()?;
            if let Some(line) = self.lines.get(number).filter(|line| !line.connection.has_hung_up()) {
                (line.state.stage, line.state.deadline) = (Stage::Answered, Some(now + CALLER_TIMEOUT));
                return Some(number);
            }
            self.lines.remove(number);
        }
    }

    fn advance(&mut self, number: u64) {
        let read = self.lines.read(number);
        let Some(line) = self.lines.get(number) else { return };
        // TLS yields no plaintext until the other side has proved that it has the key.
        match read.and_then(|()| line.connection.next_frame()) {
            Ok(None) => {}
            Ok(Some(hello)) => self.admit(number, hello),
            Err(error) => self.turn_away(number, error),
        }
    }

    fn admit(&mut self, number: u64, hello: Hello) {
        let Some((mut connection, Handshake { address, stage, .. })) = self.lines.remove(number) else { return };
        let dialed = stage == Stage::Dialed;
        if dialed {
            // If the connection has broken, reading it will say so.
            let _ = tune(&connection);
        }
        self.mailbox.post(Event::Met(match (hello, dialed) {
            (Hello::Node(peer), true) => Meeting::Peer { connection, peer, dialed: Some(address) },
            (_, true) => Meeting::Missed { address, error: Error::OtherVersion },
            (Hello::Node(peer), false) if peer != self.me => {
                connection.queue(&Hello::Node(self.me));
                Meeting::Peer { connection, peer, dialed: None }
            }
            (
                hello @ (Hello::Driver { .. }
                | Hello::Status { .. }
                | Hello::Command(_)
                | Hello::Watch(_)
                | Hello::Debug(_)),
                false,
            ) => Meeting::Client { connection, hello },
            (Hello::Busy(peer), false) => return self.mailbox.tell(Input::Busy(peer)),
            (Hello::Relay(to), false) => return relay::start(connection, to),
            (Hello::Blobs, false) => Meeting::Blobs(connection),
            (Hello::Node(_) | Hello::Worker(_), false) => return,
        }));
    }

    fn turn_away(&mut self, number: u64, error: Error) {
        let Some((mut connection, Handshake { address, stage, .. })) = self.lines.remove(number) else { return };
        let dialed = stage == Stage::Dialed;
        self.strangers.remove(&number);
        connection.send_alert();
        if error.is_mismatch() {
            let way = if dialed { "to" } else { "from" };
            self.complaints.log(format_args!("a connection {way} {address} failed: {error}"));
        }
        if dialed {
            self.mailbox.post(Event::Met(Meeting::Missed { address, error }));
        }
    }

    fn expire(&mut self, now: Time) {
        let crowded_out = [Stage::Silent, Stage::Stranger].into_iter().flat_map(|stage| {
            let crowd = self.lines.iter().filter(|(_, line)| line.state.stage == stage).map(|(number, _)| number);
            let mut crowd: Vec<_> = crowd.collect();
            crowd.truncate(crowd.len().saturating_sub(STRANGERS_LIMIT));
            crowd
        });
        let mut over: Vec<_> = crowded_out.collect();
        let is_due = |deadline: &Time| *deadline <= now;
        let due = self.lines.iter().filter_map(|(number, line)| Some((number, line.state.deadline.filter(is_due)?)));
        for (number, deadline) in due.collect::<Vec<_>>() {
            let line = self.lines.get(number).expect("it was just listed");
            if line.state.stage == Stage::Dialed && line.connection.is_connected() {
                line.state.deadline = None;
            } else if deadline + slowness(&line.connection) <= now {
                over.push(number);
            }
        }
        over.into_iter().for_each(|number| self.turn_away(number, Error::Io(io::ErrorKind::TimedOut.into())));
    }
}

/// The tests take the peer acceptor's turns themselves, and tell it the time.
#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpStream};

    use upwell_link::Key;
    use upwell_protocol::{Incarnation, NodeId};

    use super::*;

    struct Bench {
        porter: Porter,
        address: SocketAddr,
        mail: Receiver<Event>,
        _poll: Poll,
    }

    impl Bench {
        fn new() -> Self {
            let (poll, listener) = (Poll::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
            listener.set_nonblocking(true).unwrap();
            let address = listener.local_addr().unwrap();
            let me = Peer { node: NodeId(1), incarnation: Incarnation(1), address };
            let (mailbox, mail) = Mailbox::new(poll.registry(), ORDERS).unwrap();
            let porter = Porter::new(Some(listener), Tls::new(&Key::generate()), me, mailbox, poll.registry()).unwrap();
            Bench { porter, address, mail, _poll: poll }
        }

        /// Returns once the peer acceptor has accepted the caller, and could see its hello.
        fn call(&mut self, hello: &[u8]) -> (TcpStream, u64) {
            let mut socket = TcpStream::connect(self.address).unwrap();
            socket.write_all(hello).unwrap();
            let before = self.porter.lines.iter().len();
            while self.porter.lines.iter().len() == before {
                self.porter.accept();
            }
            let (number, line) = self.porter.lines.iter().last().unwrap();
            while line.connection.peek(&mut [0]).is_err() {}
            (socket, number)
        }

        /// No time passes, as far as strangers are concerned.
        fn answer_all(&mut self, now: Time) {
            while self.porter.lines.is_busy() || !self.porter.waiting.is_empty() {
                self.porter.advance_some(now);
                self.porter.lines.flush();
            }
        }
    }

    fn hello(tls: &Tls) -> Vec<u8> {
        let mut bytes = Vec::new();
        tls.connect().write_tls(&mut bytes).unwrap();
        bytes
    }

    fn is_answered(mut socket: &TcpStream) -> bool {
        socket.read(&mut [0]).is_ok_and(|count| count > 0)
    }

    #[test]
    fn a_dial_that_has_connected_waits_for_its_turn_however_long_that_takes() {
        let (mut bench, busy) = (Bench::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        bench.porter.dial(busy.local_addr().unwrap());
        let _unanswered = busy.accept().unwrap();
        bench.porter.expire(clock::now() + Duration::from_secs(86_400));
        assert!(bench.porter.lines.iter().len() == 1 && bench.mail.try_recv().is_err());
    }

    #[test]
    fn a_dial_goes_ahead_of_a_crowd_of_callers() {
        let (mut bench, suspect) = (Bench::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        let _crowd: Vec<_> = (0..200).map(|_| bench.call(&hello(&bench.porter.tls))).collect();
        bench.porter.dial(suspect.local_addr().unwrap());
        drop(suspect.accept().unwrap());
        while !bench.porter.lines.iter().last().unwrap().1.connection.has_hung_up() {}
        bench.porter.advance_some(clock::now());
        assert!(matches!(bench.mail.try_recv(), Ok(Event::Met(Meeting::Missed { .. }))));
        assert!(!bench.porter.waiting.is_empty());
    }

    #[test]
    fn no_handshake_is_spent_on_a_caller_that_has_gone() {
        let mut bench = Bench::new();
        let [(gone, number), (waiting, _)] = [(); 2].map(|()| bench.call(&hello(&bench.porter.tls)));
        gone.shutdown(Shutdown::Write).unwrap();
        while !bench.porter.lines.get(number).unwrap().connection.has_hung_up() {}
        bench.answer_all(clock::now());
        assert!(is_answered(&waiting) && !is_answered(&gone));
    }

    #[test]
    fn a_caller_with_the_key_is_answered_while_strangers_and_copied_passes_wait() {
        let mut bench = Bench::new();
        let (overheard, foreign) = (hello(&bench.porter.tls), Tls::new(&Key::generate()));
        let (caller, _) = bench.call(&overheard);
        let crowd: Vec<_> = (0..50).flat_map(|_| [bench.call(&overheard), bench.call(&hello(&foreign))]).collect();
        let now = clock::now();
        bench.answer_all(now);
        assert!(is_answered(&caller));
        assert_eq!(bench.porter.strangers.len(), crowd.len() - 1);
        bench.answer_all(now);
        bench.porter.advance_some(now + STRANGERS_INTERVAL);
        assert_eq!(bench.porter.strangers.len(), crowd.len() - 2);
    }
}
