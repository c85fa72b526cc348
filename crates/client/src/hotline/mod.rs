//! The two ends of a [`upwell_protocol::hotline`].

mod answering;
mod calling;

use std::io::Write;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

pub use answering::Answering;
pub use calling::{Calling, fetch};
use parking_lot::Mutex;
use rustix::net::Shutdown;
use serde::{Serialize, de::DeserializeOwned};
use upwell_link::frame::{self, FrameReader};

use crate::connection::{Socket, not_ended, unless_blocked};

pub struct End {
    socket: OwnedFd,
    reader: Mutex<FrameReader>,
}

/// One end or the other has hung up.
pub struct HungUp;

impl End {
    pub fn new(socket: OwnedFd) -> Self {
        End { socket, reader: Mutex::default() }
    }

    /// Each side has one frame on its way at most. If the socket has no room for that, the node had better carry it.
    fn send(&self, frame: &impl Serialize) {
        let bytes = frame::encode(frame);
        if Socket(&self.socket).write(&bytes).ok() != Some(bytes.len()) {
            self.hang_up();
        }
    }

    /// Reads once, without waiting.
    fn receive<T: DeserializeOwned>(&self) -> Result<Option<T>, HungUp> {
        let mut reader = self.reader.lock();
        unless_blocked(reader.read_from(&mut Socket(&self.socket)).and_then(not_ended)).map_err(|_| HungUp)?;
        reader.next_frame().map_err(|_| HungUp)
    }

    /// Closing would not do, since the node and any forked child have this socket too.
    fn hang_up(&self) {
        _ = rustix::net::shutdown(&self.socket, Shutdown::Both);
    }
}

impl AsFd for End {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
