//! Moves blobs between nodes in pieces, under flow control at both ends.
//!
//! A reader asks for a piece when its own window has room, and the source sends it when its window has. So neither
//! many readers of one node nor many sources for one node can fill a link's queue, which messages must share.
//! Bytes are asked for again only once the source has said that they are not coming, or has been given up.
//!
//! Asking costs round trips. So a blob that fits in the source's window is *pushed* whole to those who are sure or
//! likely to ask for it, if that takes nobody's turn.

mod downloads;
mod flow;
mod repairs;
#[cfg(test)]
mod tests;
mod uploads;
mod window;

pub(crate) use downloads::{Arrival, Downloads};
pub(crate) use repairs::RepairWrites;
pub(crate) use uploads::{MAX_PUSH_BYTES, Stock, Uploads};
pub(crate) use window::MIN_PIECE_BYTES;

use upwell_protocol::{Peer, View};

/// A peer, and whether the way to it avoids the machine's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Path {
    pub peer: Peer,
    pub is_local: bool,
}

impl Path {
    pub fn new(me: Peer, peer: Peer, view: &View) -> Self {
        let machine = |peer: Peer| view.members.get(&peer.node).map(|member| &member.info.machine);
        Path { peer, is_local: machine(me) == machine(peer) }
    }

    fn is_living(&self, view: &View) -> bool {
        view.living(self.peer.node).is_some_and(|info| info.peer == self.peer)
    }
}

/// Numbers start somewhere new in each life, so that what is late for one means nothing to the next.
pub(crate) fn first_number(me: Peer) -> u64 {
    me.incarnation.0 >> 16
}
