//! Many connections on one thread. In a turn each gets at most one read and one write.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd};
use std::{io, mem, sync::Arc};

use mio::{Interest, Registry, Token, event::Event, unix::SourceFd};
use upwell_link::Error;

use super::connection::{Connection, Flow, TURN_BYTES};
use super::io_threads::{Direction, IoQueue, Outcome, Returned};

pub struct Line<T> {
    pub connection: Connection,
    pub state: T,
    unread: bool,
    /// Of a read that another thread has done, and whose frames are yet to be taken.
    finished_read: Option<Result<Flow, Error>>,
    writing: Writing,
    /// The end has been announced, and will not be again, so a short read is not the last.
    hung_up: bool,
}

enum Writing {
    Idle,
    /// Or to be listed once the connection is no longer lent.
    Listed,
    /// Only now is the socket watched for room. Otherwise each read by a Unix client would wake this thread.
    Blocked,
    /// Reported once all that arrived before has been read.
    Failed(io::ErrorKind),
}

/// Lines are numbered in the order added. A line's token is its number plus the board's base.
pub struct Switchboard<T> {
    pub registry: Registry,
    base: usize,
    last: u64,
    lines: BTreeMap<u64, Line<T>>,
    unread: Vec<u64>,
    unsent: Vec<u64>,
    scratch: Vec<u8>,
    io_queue: Arc<IoQueue>,
}

impl<T> Switchboard<T> {
    pub fn new(registry: &Registry, base: Token) -> io::Result<Self> {
        Ok(Switchboard {
            registry: registry.try_clone()?,
            base: base.0,
            last: 0,
            lines: BTreeMap::new(),
            unread: Vec::new(),
            unsent: Vec::new(),
            scratch: vec![0; TURN_BYTES],
            io_queue: Arc::default(),
        })
    }

    /// Whatever is lent to it must be passed to [`Switchboard::take_back`].
    pub fn with_io_queue(self, io_queue: Arc<IoQueue>) -> Self {
        Switchboard { io_queue, ..self }
    }

    pub fn add(&mut self, connection: Connection, state: T) -> io::Result<u64> {
        self.last += 1;
        crate::os::watch(&self.registry, &connection, Token(self.base + self.last as usize))?;
        // It may come with frames that are already buffered.
        let line =
            Line { connection, state, unread: true, finished_read: None, writing: Writing::Listed, hung_up: false };
        self.lines.insert(self.last, line);
        self.unread.push(self.last);
        self.unsent.push(self.last);
        Ok(self.last)
    }

    pub fn remove(&mut self, number: u64) -> Option<(Connection, T)> {
        let line = self.lines.remove(&number)?;
        let _ = self.registry.deregister(&mut SourceFd(&line.connection.as_fd().as_raw_fd()));
        Some((line.connection, line.state))
    }

    pub fn get(&mut self, number: u64) -> Option<&mut Line<T>> {
        self.lines.get_mut(&number)
    }

    /// As `get`, for a line on which something will be queued.
    pub fn writer(&mut self, number: u64) -> Option<&mut Line<T>> {
        let line = self.lines.get_mut(&number)?;
        if matches!(line.writing, Writing::Idle) {
            line.writing = Writing::Listed;
            self.unsent.push(number);
        }
        Some(line)
    }

    pub fn state(&self, number: u64) -> Option<&T> {
        self.lines.get(&number).map(|line| &line.state)
    }

    /// The oldest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u64, &Line<T>)> {
        self.lines.iter().map(|(number, line)| (*number, line))
    }

    pub fn notice(&mut self, event: &Event) {
        let number = (event.token().0 - self.base) as u64;
        let Some(line) = self.lines.get_mut(&number) else { return };
        line.hung_up |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || line.hung_up) && !mem::replace(&mut line.unread, true) {
            self.unread.push(number);
        }
        if event.is_writable() && matches!(line.writing, Writing::Blocked) {
            line.writing = Writing::Listed;
            self.unsent.push(number);
            self.set_interest(number, Interest::READABLE);
        }
    }

    /// Whether there is work that no event will announce.
    pub fn is_busy(&self) -> bool {
        !self.unread.is_empty() || !self.unsent.is_empty()
    }

    /// The lines to [`Switchboard::read`] in this turn.
    pub fn take_unread(&mut self) -> Vec<u64> {
        mem::take(&mut self.unread)
    }

    /// In place of a read, which may follow if anything has come. Otherwise the line is announced again when it does.
    pub fn peek(&mut self, number: u64, bytes: &mut [u8]) -> io::Result<usize> {
        let line = self.lines.get_mut(&number).ok_or(io::ErrorKind::NotConnected)?;
        let count = line.connection.peek(bytes);
        line.unread = count.is_ok();
        count
    }

    /// After an error the line should be removed, once its remaining frames are taken.
    pub fn read(&mut self, number: u64) -> Result<(), Error> {
        let Some(line) = self.lines.get_mut(&number).filter(|line| !line.connection.is_lent()) else { return Ok(()) };
        // What is announced while another thread reads may come too late for that read.
        let (flow, is_announced) = match line.finished_read.take() {
            Some(flow) => (flow, line.unread),
            None if !mem::take(&mut line.unread) => return Ok(()),
            None if self.io_queue.is_in_use() => {
                self.io_queue.push(Token(self.base + number as usize), line.connection.lend(), Direction::Read);
                return Ok(());
            }
            None => (line.connection.read(&mut self.scratch), false),
        };
        if let (Ok(Flow::Blocked) | Err(Error::Io(_)), Writing::Failed(kind)) = (&flow, &line.writing) {
            return Err(Error::Io((*kind).into()));
        }
        line.unread = match flow? {
            Flow::More => true,
            Flow::Done => is_announced || line.hung_up,
            Flow::Blocked => is_announced,
        };
        if line.unread {
            self.unread.push(number);
        }
        // TLS answers some records by itself.
        if line.connection.wants_write() {
            self.writer(number);
        }
        Ok(())
    }

    pub fn flush(&mut self) {
        for number in mem::take(&mut self.unsent) {
            let is_due = |line: &&mut Line<T>| matches!(line.writing, Writing::Listed) && !line.connection.is_lent();
            let Some(line) = self.lines.get_mut(&number).filter(is_due) else { continue };
            line.writing = Writing::Idle;
            if !line.connection.wants_write() {
                continue;
            } else if self.io_queue.is_in_use() {
                self.io_queue.push(Token(self.base + number as usize), line.connection.lend(), Direction::Write);
            } else {
                let flow = line.connection.write();
                self.handle_written(number, flow);
            }
        }
    }

    fn handle_written(&mut self, number: u64, flow: io::Result<Flow>) {
        match flow {
            Ok(Flow::Done) => {}
            Ok(Flow::More) => _ = self.writer(number),
            Ok(Flow::Blocked) => {
                self.lines.get_mut(&number).expect("it was just written").writing = Writing::Blocked;
                self.set_interest(number, Interest::READABLE | Interest::WRITABLE);
            }
            Err(error) => self.fail(number, error),
        }
    }

    pub fn take_back(&mut self, Returned { token, connection, outcome }: Returned) {
        let number = (token.0 - self.base) as u64;
        let Some(line) = self.lines.get_mut(&number) else { return };
        line.connection.take_back(connection);
        if matches!(line.writing, Writing::Listed) {
            self.unsent.push(number);
        }
        if line.unread || matches!(outcome, Outcome::Read(_)) {
            self.unread.push(number);
        }
        match outcome {
            Outcome::Read(flow) => line.finished_read = Some(flow),
            Outcome::Written(flow) => self.handle_written(number, flow),
        }
    }

    fn set_interest(&mut self, number: u64, interest: Interest) {
        let socket = self.lines[&number].connection.as_fd().as_raw_fd();
        let token = Token(self.base + number as usize);
        if let Err(error) = self.registry.reregister(&mut SourceFd(&socket), token, interest) {
            self.fail(number, error);
        }
    }

    fn fail(&mut self, number: u64, error: io::Error) {
        let Some(line) = self.lines.get_mut(&number) else { return };
        (line.writing, line.hung_up) = (Writing::Failed(error.kind()), true);
        if !mem::replace(&mut line.unread, true) {
            self.unread.push(number);
        }
    }
}
