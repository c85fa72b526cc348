//! What a node lends to a shard while the shard acts.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::{CallerId, Durability, Message, NodeId, Peer, SessionId, Time, View};
use upwell_store::copies::Copies;

use crate::Output;
use crate::blobs::Blobs;
use crate::chronicle::Chronicle;

/// The parts of a node that all its shards share.
pub(crate) struct Commons {
    /// The last view that the parts were given. `None` until the node has joined.
    pub view: Option<Arc<View>>,
    pub copies: Copies,
    pub blobs: Blobs,
    pub outbox: Outbox,
    pub chronicle: Chronicle,
}

impl Commons {
    pub fn lend(&mut self, now: Time) -> Option<Context<'_>> {
        let Commons { view, copies, blobs, outbox, chronicle } = self;
        Some(Context { now, view: view.as_deref()?, copies, blobs, outbox, chronicle })
    }

    pub fn durability(&self) -> Durability {
        self.view.as_ref().map(|view| view.charter.durability).unwrap_or_default()
    }
}

pub(crate) struct Context<'a> {
    pub now: Time,
    pub view: &'a View,
    pub copies: &'a mut Copies,
    pub blobs: &'a mut Blobs,
    pub outbox: &'a mut Outbox,
    pub chronicle: &'a mut Chronicle,
}

impl Context<'_> {
    pub fn me(&self) -> NodeId {
        self.outbox.me.node
    }

    /// Does nothing if the node is dead.
    pub fn send(&mut self, to: NodeId, message: Message) {
        if let Some(info) = self.view.living(to) {
            self.outbox.send(info.peer.address, message);
        }
    }

    pub fn reply(&mut self, session: SessionId, reply: Reply) {
        self.outbox.push(Output::Reply { session, reply });
    }

    pub fn notify(&mut self, driver: CallerId, notice: Notice) {
        self.chronicle.note_notice(self.now, &notice);
        if let Some(primary) = self.view.primary(driver.shard) {
            self.outbox.send(primary.address, Message::Notice { driver, notice });
        }
    }
}

pub(crate) struct Outbox {
    pub me: Peer,
    pub outputs: Vec<Output>,
    /// Messages from this node to itself.
    pub loopback: VecDeque<Message>,
}

impl Outbox {
    pub fn new(me: Peer) -> Self {
        Outbox { me, outputs: Vec::new(), loopback: VecDeque::new() }
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send(&mut self, to: SocketAddr, message: Message) {
        if to == self.me.address { self.loopback.push_back(message) } else { self.push(Output::Send { to, message }) }
    }
}
