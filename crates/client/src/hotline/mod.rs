//! The two ends of a [`upwell_protocol::hotline`].

pub mod answering;
pub mod calling;

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::{io::Write, sync::Arc};

pub use answering::Answering;
pub use calling::Calling;
use parking_lot::Mutex;
use rustix::net::Shutdown;
use serde::{Serialize, de::DeserializeOwned};
use upwell_link::frame::{self, FrameReader};
use upwell_protocol::{TaskId, session::Op};

use crate::state::State;
use crate::transport::connection::{Socket, not_ended, unless_blocked};

pub struct End {
    socket: OwnedFd,
    reader: Mutex<FrameReader>,
}

/// One end or the other has hung up.
pub struct HungUp;

/// Sends a request that nobody is waiting for, by the tray if it can. Also returns whether it is out of this process,
/// and so would outlive it.
fn leave(state: &mut State, within: TaskId, confirm: bool, op: Op) -> (u64, bool) {
    let number = state.send(Some(within), confirm, op, Vec::new());
    if let Some(connection) = &mut state.connection {
        connection.leave_in_tray();
    }
    state.write();
    (number, state.connection.as_ref().is_some_and(|connection| !connection.has_unwritten()))
}

impl End {
    /// The end that has just come from the node, if one has.
    fn take(state: &mut State) -> Option<Arc<Self>> {
        let socket = state.connection.as_mut()?.hotline.take()?;
        Some(Arc::new(End { socket, reader: Mutex::default() }))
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
