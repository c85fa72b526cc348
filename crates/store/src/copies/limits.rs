//! Sizes and waits.

use upwell_protocol::{Duration, Timeouts};

/// The first wait for an answer before asking again. Later waits grow to [`LONGEST_RETRY`].
pub const FIRST_RETRY: Duration = Duration::from_millis(50);
pub const LONGEST_RETRY: Duration = Duration::from_millis(200);
/// A copy that saves do not wait for may make no progress for this many times as long as one that they do.
pub const LEARNER_TIMEOUT_RATIO: u32 = 5;
/// So may any, while none of the shard's others is making progress either. The fault is then probably not theirs.
pub const COMMON_STALL_RATIO: u32 = 5;
/// How long a follower that answers may go without receiving any of the blob that it is fetching.
pub const FETCH_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a primary looks for a blob that it lacks at one copy, before it tries the next.
pub const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
/// How long a lone primary that lacks a blob waits for its last backups to return, and so saves nothing. It is enough
/// for a machine to boot.
pub const RETURN_TIMEOUT: Duration = Duration::from_secs(300);

/// With `memory` durability, how long a sync is put off while nobody is waiting for it.
pub const BACKGROUND_SYNC_DELAY: Duration = Duration::from_millis(5);
/// How long the disk is quiet before an empty frame records that all before it was synced.
pub const SEAL_DELAY: Duration = Duration::from_millis(100);

/// How long a saved attachment waits for an entry that seals it, before an empty one is appended.
pub const ATTACHMENT_SEAL_DELAY: Duration = Duration::from_millis(16);

/// Orders about blobs that one follower may have unfinished.
pub const ORDERS_IN_FLIGHT: usize = 256;
/// The most of those that may be about older blobs, so that there is always room for new ones.
pub const OLD_ORDERS_IN_FLIGHT: usize = 32;

/// Follower acks that a follower may owe. Any more are not given, and their readers hear from the primary instead.
pub const FOLLOWER_ACKS_OWED: usize = 64;

/// How many nodes are asked at a time for pieces of a damaged copy, beside those that are known to have had one.
pub const STRANGERS_ASKED: usize = 8;

/// What can be set. A simulation shrinks the sizes, so that short runs reach chunking, snapshots and the removal of
/// segments.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// An entry, a chunk, a message and a part of a shard message each end at about this size, so that none holds up
    /// other shards' saves. It decides how shard messages are numbered, so all nodes must agree on it.
    pub message_bytes: usize,
    /// Entries sent to a follower and not known to have arrived.
    pub window_bytes: usize,
    /// A shorter log is not worth a snapshot. More than this is never encoded or replayed on the node's loop.
    pub snapshot_after_bytes: usize,
    pub segment_bytes: usize,
    /// A shard keeps this many work items ready for use, and places this many in one turn.
    pub open_work_items: usize,
    /// A node lets this many blocked tasks keep their processes, beside those that must.
    pub blocked_tasks: usize,
    /// A node keeps so many open to append to. Its workers append to any others by themselves.
    pub appended_files: usize,
    /// A shard takes this many unfinished submissions even while the node's memory is short.
    pub backlog: u64,
    /// How many shards ask the registry for a name, once there are more nodes than the square of this.
    pub name_fan_out: usize,
    pub timeouts: Timeouts,
}

impl Limits {
    /// How many nodes may ask the same one for something that they all want.
    pub fn group_size(&self) -> usize {
        self.name_fan_out.pow(2).max(2)
    }

    /// Whether there are too many nodes for an object's owner to hear from every reader.
    pub fn is_large(&self, view: &upwell_protocol::View) -> bool {
        view.members.len() > self.name_fan_out * self.group_size()
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            message_bytes: 128 << 10,
            window_bytes: 2 << 20,
            snapshot_after_bytes: 4 << 20,
            segment_bytes: 8 << 20,
            open_work_items: 16 << 10,
            blocked_tasks: 256,
            appended_files: 2_048,
            backlog: u64::MAX,
            name_fan_out: 4,
            timeouts: Timeouts::default(),
        }
    }
}
