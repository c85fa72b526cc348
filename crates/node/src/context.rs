//! What a node lends to a shard while the shard acts.

use std::cell::Cell;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::{
    CallerId, Durability, Message, NodeId, Peer, PlacementMessage, Relayable, Relayed, SessionId, Time, View,
};
use upwell_store::copies::Copies;

use crate::blobs::Blobs;
use crate::bypasses::Bypasses;
use crate::disks::Disks;
use crate::event_buffer::EventBuffer;
use crate::{Hook, MemoryPressure, Output};

/// The parts of a node that all its shards share.
pub(crate) struct Commons {
    /// The last view that the parts were given. `None` until the node has joined.
    pub view: Option<Arc<View>>,
    pub freshness: Freshness,
    pub copies: Copies,
    pub blobs: Blobs,
    pub disks: Disks,
    pub outbox: Outbox,
    pub event_buffer: EventBuffer,
    pub replays_go_first: bool,
    pub workers_run_ahead: bool,
    pub memory_pressure: MemoryPressure,
    pub room_for_recoveries: Option<u64>,
    pub hook: Option<Hook>,
}

/// How recent the view is known to be.
#[derive(Default)]
pub(crate) struct Freshness {
    pub latest_at: Option<Time>,
    /// A shard needs to know of a later time.
    pub is_wanted: Cell<bool>,
}

impl Commons {
    pub fn lend(&mut self, now: Time) -> Option<Context<'_>> {
        let Commons {
            view,
            copies,
            blobs,
            disks,
            outbox,
            event_buffer,
            hook,
            replays_go_first,
            workers_run_ahead,
            memory_pressure,
            room_for_recoveries,
            freshness,
        } = self;
        Some(Context {
            now,
            view: view.as_deref()?,
            freshness,
            copies,
            blobs,
            disks,
            outbox,
            event_buffer,
            hook,
            replays_go_first: *replays_go_first,
            workers_run_ahead: *workers_run_ahead && view.as_ref()?.cluster_config.durability != Durability::None,
            memory_pressure: *memory_pressure,
            room_for_recoveries: *room_for_recoveries,
        })
    }

    pub fn durability(&self) -> Durability {
        self.view.as_ref().map(|view| view.cluster_config.durability).unwrap_or_default()
    }
}

pub(crate) struct Context<'a> {
    pub now: Time,
    pub view: &'a View,
    freshness: &'a Freshness,
    pub copies: &'a mut Copies,
    pub blobs: &'a mut Blobs,
    pub disks: &'a Disks,
    pub outbox: &'a mut Outbox,
    pub event_buffer: &'a mut EventBuffer,
    pub replays_go_first: bool,
    pub workers_run_ahead: bool,
    memory_pressure: MemoryPressure,
    pub room_for_recoveries: Option<u64>,
    pub hook: &'a Option<Hook>,
}

impl Context<'_> {
    pub fn me(&self) -> NodeId {
        self.outbox.me.node
    }

    /// Whether the view has every node that had joined by then. If that is not known the voters are asked, and the
    /// caller is to look again shortly.
    pub fn is_view_as_recent_as(&self, time: Time) -> bool {
        let is_recent = self.freshness.latest_at >= Some(time);
        self.freshness.is_wanted.update(|is_wanted| is_wanted || !is_recent);
        is_recent
    }

    /// How many unfinished submissions a shard may have just now.
    pub fn longest_backlog(&self) -> u64 {
        self.backlog_under(MemoryPressure::Exhausted)
    }

    /// How many it may have before their callers are slowed.
    pub fn unhindered_backlog(&self) -> u64 {
        self.backlog_under(MemoryPressure::Swapping)
    }

    fn backlog_under(&self, pressure: MemoryPressure) -> u64 {
        if self.memory_pressure >= pressure { self.copies.limits().backlog } else { u64::MAX }
    }

    /// Does nothing if the node is dead.
    pub fn send(&mut self, to: NodeId, message: PlacementMessage) {
        if let Some(info) = self.view.living(to) {
            self.outbox.route(info.peer, Relayable::Placement(message));
        }
    }

    pub fn reply(&mut self, session: SessionId, reply: Reply) {
        self.outbox.push(Output::Reply { session, reply });
    }

    pub fn notify(&mut self, driver: CallerId, notice: Notice) {
        let Some(notice) = notice.shown() else { return };
        self.event_buffer.note_notice(self.now, &notice);
        if let Some(primary) = self.view.primary(driver.shard) {
            self.outbox.route(primary, Relayable::Notice { driver, notice });
        }
    }
}

pub(crate) struct Outbox {
    pub me: Peer,
    pub outputs: Vec<Output>,
    /// Messages from this node to itself.
    pub loopback: VecDeque<Message>,
    pub bypasses: Bypasses,
}

impl Outbox {
    pub fn new(me: Peer) -> Self {
        Outbox { me, outputs: Vec::new(), loopback: VecDeque::new(), bypasses: Bypasses::default() }
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send(&mut self, to: SocketAddr, message: Message) {
        if to == self.me.address { self.loopback.push_back(message) } else { self.push(Output::Send { to, message }) }
    }

    /// Sends by whichever way is known to work.
    pub fn route(&mut self, to: Peer, message: Relayable) {
        let via = self.bypasses.via(to);
        self.send_via(via, to, message);
    }

    pub fn send_via(&mut self, via: Option<Peer>, to: Peer, message: Relayable) {
        match via {
            Some(via) => self.send(via.address, Message::Relayed(Box::new(Relayed { from: self.me, to, message }))),
            None => self.send(to.address, message.into()),
        }
    }
}
