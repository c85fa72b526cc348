//! The sockets that carry a worker's direct channels.

use std::io::Write;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::Shutdown;
use serde::{Serialize, de::DeserializeOwned};
use upwell_link::cores;
use upwell_link::frame::{self, FrameReader};
use upwell_protocol::exclusive::Response;
use upwell_session::{ChannelId, Signal};

use super::connection::{Socket, not_ended, unless_blocked};
use crate::threads::exchange::INTERRUPT_TICK;
use crate::{Error, Host};

#[derive(Default)]
pub struct Channels {
    open: Vec<Arc<End>>,
    opened: u64,
}

impl Channels {
    pub fn add(&mut self, socket: OwnedFd) -> ChannelId {
        self.opened += 1;
        let id = ChannelId(self.opened);
        self.open.push(Arc::new(End { id, socket, reader: Mutex::default(), core: Mutex::default() }));
        id
    }

    pub fn get(&self, id: ChannelId) -> Option<&Arc<End>> {
        self.open.iter().find(|end| end.id == id)
    }

    pub fn descriptors(&self) -> impl Iterator<Item = RawFd> {
        self.open.iter().map(|end| end.socket.as_raw_fd())
    }

    /// Dropping the socket would not do, since the node and any forked child have it too.
    pub fn close(&mut self, id: ChannelId) {
        for end in self.open.extract_if(.., |end| end.id == id) {
            _ = rustix::net::shutdown(&end.socket, Shutdown::Both);
        }
    }
}

pub struct End {
    pub id: ChannelId,
    socket: OwnedFd,
    reader: Mutex<FrameReader>,
    /// Where the last response asked to have the next one waited for.
    core: Mutex<Option<u32>>,
}

impl End {
    /// Each side has one frame on its way at most. Returns whether the socket had room for that.
    pub fn send(&self, frame: &impl Serialize) -> bool {
        let bytes = frame::encode(frame);
        Socket(&self.socket).write(&bytes).ok() == Some(bytes.len())
    }

    /// Reads once, without waiting.
    pub fn receive<T: DeserializeOwned>(&self, signal: impl FnOnce(T) -> Signal) -> Option<Signal> {
        let mut reader = self.reader.lock();
        let read = unless_blocked(reader.read_from(&mut Socket(&self.socket)).and_then(not_ended));
        read.and_then(|_| reader.next_frame()).map_or(Some(Signal::Closed), |frame| frame.map(signal))
    }

    /// Leaves the node's socket to other threads, whose answers then wake nobody else. If the node dies, so does this
    /// process.
    pub fn await_response(&self, host: &impl Host) -> Result<Signal, Error> {
        let tick = Timespec::try_from(INTERRUPT_TICK).ok().filter(|_| host.is_interruptible());
        let core = *self.core.lock();
        loop {
            let heard = host.block(|| {
                let wait = || _ = poll(&mut [PollFd::new(self, PollFlags::IN)], tick.as_ref());
                core.map_or_else(wait, |core| cores::wait_on(core, wait));
                self.receive(|response: Response| {
                    *self.core.lock() = response.core;
                    Signal::Response(response)
                })
            });
            match heard {
                Some(signal) => return Ok(signal),
                None => host.check_interrupt()?,
            }
        }
    }
}

impl AsFd for End {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
