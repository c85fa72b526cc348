//! Threads that read and write for a busy loop, with the TLS that goes with it.
//!
//! The loop still learns which sockets are ready. It lends a connection for one read or one write, and gets it back by
//! its mailbox. So it can decide afresh in every turn, and pays for the extra hops only while it has no time itself.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};
use std::{io, thread};

use mio::Token;
use upwell_link::Error;
use upwell_protocol::UNIT;

use super::connection::{Connection, Flow, TURN_BYTES};
use crate::Options;
use crate::mailbox::{Event, Mailbox};
use crate::os::threads::{self, Joined, Priority};

const CORES_PER_THREAD: usize = 16;
/// How long a thread stays awake for more. Waking it would cost the loop as much as the write that it is spared.
const SPIN_WINDOW: Duration = Duration::from_micros(300);

#[derive(Clone, Copy)]
pub enum Direction {
    Read,
    Write,
}

/// A connection that has come back, and what came of it.
pub struct Returned {
    pub token: Token,
    pub connection: Connection,
    pub outcome: Outcome,
}

pub enum Outcome {
    Read(Result<Flow, Error>),
    Written(io::Result<Flow>),
}

#[derive(Default)]
pub struct IoQueue {
    waiting: Mutex<Waiting>,
    /// Spares the threads that are awake from taking the lock to look.
    length: AtomicUsize,
    filled: Condvar,
    is_in_use: AtomicBool,
}

#[derive(Default)]
struct Waiting {
    connections: VecDeque<(Token, Connection, Direction)>,
    awake: usize,
    asleep: usize,
    is_closed: bool,
}

/// Dropping it finishes what was lent.
pub struct IoThreads {
    pub queue: Arc<IoQueue>,
    threads: Vec<Joined>,
}

impl IoThreads {
    /// An embedded node has no peers, and a small one has neither the load nor the cores to spare.
    pub fn count_for(options: &Options) -> usize {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        options.dir.as_ref().map_or(0, |_| cores.min((options.resources.cpu / UNIT) as usize) / CORES_PER_THREAD)
    }

    pub fn start(count: usize, mailbox: &Mailbox) -> io::Result<Self> {
        let mut pool = IoThreads { queue: Arc::default(), threads: Vec::new() };
        for _ in 0..count {
            let (queue, mailbox) = (pool.queue.clone(), mailbox.clone());
            pool.threads.push(threads::spawn("io", Priority::Urgent, move || serve(&queue, &mailbox))?.into());
        }
        Ok(pool)
    }

    pub fn set_in_use(&self, is_wanted: impl FnOnce() -> bool) {
        self.queue.is_in_use.store(!self.threads.is_empty() && is_wanted(), Relaxed);
    }
}

impl Drop for IoThreads {
    fn drop(&mut self) {
        self.queue.waiting.lock().unwrap().is_closed = true;
        self.queue.filled.notify_all();
    }
}

impl IoQueue {
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Relaxed)
    }

    pub fn push(&self, token: Token, connection: Connection, direction: Direction) {
        let mut waiting = self.waiting.lock().unwrap();
        waiting.connections.push_back((token, connection, direction));
        let is_short_handed = self.length.fetch_add(1, Relaxed) >= waiting.awake && waiting.asleep > 0;
        drop(waiting);
        if is_short_handed {
            self.filled.notify_one();
        }
    }

    fn pop(&self) -> Option<(Token, Connection, Direction)> {
        let sleeps_at = Instant::now() + SPIN_WINDOW;
        loop {
            while self.length.load(Relaxed) == 0 && Instant::now() < sleeps_at {
                thread::yield_now();
            }
            let mut waiting = self.waiting.lock().unwrap();
            if Instant::now() >= sleeps_at {
                (waiting.awake, waiting.asleep) = (waiting.awake - 1, waiting.asleep + 1);
                waiting = self.filled.wait_while(waiting, |it| it.connections.is_empty() && !it.is_closed).unwrap();
                (waiting.awake, waiting.asleep) = (waiting.awake + 1, waiting.asleep - 1);
            }
            if let Some(next) = waiting.connections.pop_front() {
                self.length.fetch_sub(1, Relaxed);
                return Some(next);
            } else if waiting.is_closed {
                return None;
            }
        }
    }
}

fn serve(queue: &IoQueue, mailbox: &Mailbox) {
    queue.waiting.lock().unwrap().awake += 1;
    let mut scratch = vec![0; TURN_BYTES];
    while let Some((token, mut connection, direction)) = queue.pop() {
        let outcome = match direction {
            Direction::Read => Outcome::Read(connection.read(&mut scratch)),
            Direction::Write => Outcome::Written(connection.write()),
        };
        mailbox.post(Event::Returned(Returned { token, connection, outcome }));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use mio::{Events, Poll};
    use upwell_link::frame::{self, FrameReader};

    use super::*;
    use crate::net::Switchboard;
    use crate::tokens;

    const CLIENTS: usize = 4;

    /// Sends frames of many sizes, and expects them back. Some are larger than the socket's buffer.
    fn converse(mut socket: UnixStream) {
        let mut reader = FrameReader::default();
        for round in 0..200 {
            let frames = [round, round * 7, if round % 20 == 0 { 1 << 20 } else { 1 }].map(|size| "x".repeat(size));
            frames.iter().for_each(|it| socket.write_all(&frame::encode(it)).unwrap());
            frames.iter().for_each(|it| assert!(reader.read_frame::<String>(&mut socket).unwrap() == *it));
        }
        socket.write_all(&frame::encode(&"last")).unwrap();
    }

    #[test]
    fn no_frame_is_lost_or_overtaken_whoever_reads_and_writes_in_each_turn() {
        let mut poll = Poll::new().unwrap();
        let (mailbox, mail) = Mailbox::new(poll.registry(), tokens::MAILBOX).unwrap();
        let threads = IoThreads::start(2, &mailbox).unwrap();
        let mut lines = Switchboard::new(poll.registry(), tokens::PEERS).unwrap().with_io_queue(threads.queue.clone());
        for _ in 0..CLIENTS {
            let (ours, theirs) = UnixStream::pair().unwrap();
            ours.set_nonblocking(true).unwrap();
            lines.add(Connection::plain(ours), ()).unwrap();
            thread::spawn(|| converse(theirs));
        }
        let (mut events, mut turn, mut last_frames, mut pins) = (Events::with_capacity(16), 0, 0, 0);
        while lines.iter().len() > 0 {
            turn += 1;
            threads.set_in_use(|| turn % 7 < 5);
            let is_busy = lines.is_busy();
            poll.poll(&mut events, Some(Duration::from_secs(if is_busy { 0 } else { 60 }))).unwrap();
            assert!(is_busy || !events.is_empty(), "a connection was forgotten");
            events.iter().filter(|event| event.token() != tokens::MAILBOX).for_each(|event| lines.notice(event));
            while let Ok(Event::Returned(returned)) = mail.try_recv() {
                pins += 1;
                lines.take_back(returned);
            }
            for number in lines.take_unread() {
                let read = lines.read(number);
                while let Some(text) = lines.get(number).and_then(|it| it.connection.next_frame::<String>().unwrap()) {
                    last_frames += usize::from(text == "last");
                    lines.writer(number).unwrap().connection.queue(&text);
                }
                if read.is_err() {
                    lines.remove(number);
                }
            }
            lines.flush();
        }
        assert_eq!(last_frames, CLIENTS);
        assert!(pins > 0);
    }
}
