//! What [`super::Copies`] asks of its node, and tells it.

use std::net::SocketAddr;

use upwell_protocol::events::LogEvent;
use upwell_protocol::replication::{Body, FollowerAck, Message, Position, ToFollower, ToPrimary};
use upwell_protocol::{BlobId, DiskOp, Duration, Epoch, Lsn, Peer, ShardChange, ShardId, Slowness};

use super::log::Contents;

#[derive(Debug)]
pub enum Event {
    Send {
        to: SocketAddr,
        message: Message,
    },
    Attest {
        to: SocketAddr,
        follower_ack: FollowerAck,
    },
    Disk(DiskOp),
    /// Comes before the copy vouches for so much, which it would have after a kill. `None` if the copy is given up.
    Reaches(ShardId, Option<Position>),
    Propose(ShardChange),
    /// This backup keeps holding up saves. It is said again about once a second, for as long as that lasts.
    Lags {
        copy: Peer,
        how: Slowness,
    },
    /// A sample of this node's own saves, while the view calls it slow.
    SlowNodeSaved {
        took: Duration,
    },
    Log(Box<LogEvent>),
    /// This node is now primary. Nothing counts as saved until [`Event::Saved`] says so,
    /// as it will even of an empty log.
    Promoted {
        shard: ShardId,
        epoch: Epoch,
        contents: Contents,
    },
    Demoted {
        shard: ShardId,
    },
    /// This primary has lost a blob that its unsaved entries carry, and so may never save them. The node must start
    /// again, which leaves the shard to a copy that has the blob or else has given those entries up.
    LostAttachment(BlobId),
    /// The two are the same unless the durability is `memory`. There `replicated` may be ahead.
    Saved {
        shard: ShardId,
        through: Lsn,
        replicated: Lsn,
    },
    /// Every copy that saves wait for, this one too, has the blob on its disk.
    BlobCopied(BlobId),
    /// Get the bytes (from `from`, unless they are here), persist them as the cluster config asks, hold them, and call
    /// [`super::Copies::handle_blob_kept`]. Keep trying until [`Event::Unkeep`]. A later `Keep` updates `from`.
    Keep {
        blob: BlobId,
        from: Option<SocketAddr>,
    },
    Unkeep(BlobId),
}

/// The addressing of the messages between a primary and one follower, from either end.
#[derive(Clone, Copy)]
pub(super) struct Channel {
    pub to: SocketAddr,
    pub shard: ShardId,
    pub epoch: Epoch,
    pub enrolment: u64,
}

impl Channel {
    pub fn tell_follower(self, body: ToFollower, events: &mut Vec<Event>) {
        self.send(Body::ToFollower(body), events);
    }

    pub fn tell_primary(self, body: ToPrimary, events: &mut Vec<Event>) {
        self.send(Body::ToPrimary(body), events);
    }

    fn send(self, body: Body, events: &mut Vec<Event>) {
        let Self { to, shard, epoch, enrolment } = self;
        events.push(Event::Send { to, message: Message { shard, epoch, enrolment, body } });
    }
}
