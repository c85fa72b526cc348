//! How one life of a node ends.

use upwell_protocol::{Time, Volume};
use upwell_store::copies::{self};

use crate::Output;
use crate::context::Commons;

#[derive(PartialEq)]
pub(crate) enum Stage {
    Living,
    /// This life has drained, or the cluster has moved on without it, for this reason. It only finishes its writes.
    Retiring(String),
    /// The runtime has been told to start another life, or to exit.
    Over,
}

/// Where saved means only in memory, a life writes that down before it ends. Otherwise a partition that fenced
/// every copy of a shard would leave its tail as much in doubt as a power loss does. Returns whether it is done.
pub(crate) fn write_down(now: Time, Commons { copies, blobs, outbox, .. }: &mut Commons) -> bool {
    let mut events = Vec::new();
    copies.poll(now, &mut events);
    for event in events {
        if let copies::Event::Disk(op) = event {
            outbox.push(Output::Disk(Volume::Log, op));
        }
    }
    copies.are_on_disk() && blobs.are_persisted()
}
