//! The thread that opens and accepts TCP connections. Strangers, and the cost of handshakes, stop here.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::Receiver;

use mio::{Events, Poll, Token};
use upwell_link::{Error, tls::Tls};
use upwell_protocol::{Duration, Peer, Time, wire::Hello};

use super::connection::slowness;
use super::{Connection, Switchboard};
use crate::log::Throttle;
use crate::mailbox::{Event, Mailbox, Meeting};
use crate::os::threads::{self, Joined, Priority};
use crate::os::{self, clock};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// How often timeouts are checked, while there are any.
const TICK: Duration = Duration::from_millis(100);
/// Beyond this many, each new connection pushes out the oldest, so that idle ones cannot lock out a real peer.
const STRANGERS_LIMIT: usize = 512;
/// Handshakes advance between batches, or a flood would push them out unheard.
const ACCEPT_BATCH: usize = 32;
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
pub struct Door {
    /// Joined while `orders` is still open, since closing a waker withdraws the wake-up that it has posted.
    _thread: Joined,
    orders: Mailbox<Order>,
}

impl Door {
    pub fn open(listener: Option<TcpListener>, tls: Tls, me: Peer, mailbox: Mailbox) -> io::Result<Self> {
        let poll = Poll::new()?;
        let (orders, queue) = Mailbox::new(poll.registry(), ORDERS)?;
        if let Some(listener) = &listener {
            os::watch(poll.registry(), listener, LISTENER)?;
        }
        let lines = Switchboard::new(poll.registry(), LINES)?;
        let mut porter =
            Porter { listener, tls, me, mailbox, lines, callers: VecDeque::new(), complaints: Throttle::default() };
        let thread = threads::spawn("door", Priority::Urgent, move || {
            if let Err(error) = porter.run(poll, queue) {
                porter.mailbox.post(Event::Failed(error.into()));
            }
        })?;
        Ok(Door { orders, _thread: thread.into() })
    }

    pub fn dial(&self, address: SocketAddr) {
        self.orders.post(Order::Dial(address));
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        self.orders.post(Order::Stop);
    }
}

struct Handshake {
    address: SocketAddr,
    dialed: bool,
    deadline: Time,
}

struct Porter {
    listener: Option<TcpListener>,
    tls: Tls,
    me: Peer,
    mailbox: Mailbox,
    lines: Switchboard<Handshake>,
    /// The accepted lines that have something to be read, in the order in which that came.
    callers: VecDeque<u64>,
    complaints: Throttle,
}

impl Porter {
    fn run(&mut self, mut poll: Poll, orders: Receiver<Order>) -> io::Result<()> {
        let mut events = Events::with_capacity(256);
        let mut accept_in = None;
        loop {
            let lines_in = if self.lines.is_busy() || !self.callers.is_empty() {
                Some(Duration::ZERO)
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
            if accept_in.is_some() && self.callers.is_empty() {
                accept_in = self.accept();
            }
            self.advance_some();
            self.lines.flush();
            self.expire();
        }
    }

    fn dial(&mut self, address: SocketAddr) {
        let dialed = mio::net::TcpStream::connect(address).and_then(|socket| {
            let mut connection = Connection::secure(socket, self.tls.connect())?;
            connection.queue(&Hello::Node(self.me));
            self.lines.add(connection, Handshake { address, dialed: true, deadline: clock::now() + DIAL_TIMEOUT })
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
            let handshake = Handshake { address, dialed: false, deadline: clock::now() + HELLO_TIMEOUT };
            // One that fails this early is simply closed.
            let _ = socket
                .set_nonblocking(true)
                .and_then(|()| Connection::secure(socket, self.tls.accept()))
                .and_then(|connection| self.lines.add(connection, handshake));
        }
        Some(Duration::ZERO)
    }

    fn advance_some(&mut self) {
        for number in self.lines.take_unread() {
            match self.lines.get(number) {
                Some(line) if line.state.dialed => self.advance(number),
                _ => self.callers.push_back(number),
            }
        }
        let end = clock::now() + CALLERS_SLICE;
        while let Some(number) = self.callers.pop_front_if(|_| clock::now() < end) {
            self.advance(number);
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
        let Some((mut connection, Handshake { address, dialed, .. })) = self.lines.remove(number) else { return };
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
            (Hello::Blobs, false) => Meeting::Blobs(connection),
            (Hello::Node(_) | Hello::Worker, false) => return,
        }));
    }

    fn turn_away(&mut self, number: u64, error: Error) {
        let Some((mut connection, Handshake { address, dialed, .. })) = self.lines.remove(number) else { return };
        connection.send_alert();
        if error.is_mismatch() {
            let way = if dialed { "to" } else { "from" };
            self.complaints.log(format_args!("a connection {way} {address} failed: {error}"));
        }
        if dialed {
            self.mailbox.post(Event::Met(Meeting::Missed { address, error }));
        }
    }

    fn expire(&mut self) {
        let now = clock::now();
        let strangers = || self.lines.iter().filter(|(_, line)| !line.state.dialed);
        let crowded_out = strangers().take(strangers().count().saturating_sub(STRANGERS_LIMIT));
        let late = self.lines.iter().filter(|(_, line)| line.state.deadline <= now);
        let late = late.filter(|(_, line)| line.state.deadline + slowness(&line.connection) <= now);
        for number in crowded_out.chain(late).map(|(number, _)| number).collect::<Vec<_>>() {
            self.turn_away(number, Error::Io(io::ErrorKind::TimedOut.into()));
        }
    }
}
