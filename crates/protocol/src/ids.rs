//! A newtype for every identity.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);
    };
}

number! {
    /// A node, across all of its restarts.
    NodeId(u32)
}
number! {
    /// One life of a node. It is drawn at random on each start, since a disk may be an old one.
    Incarnation(u64)
}
number! {
    /// A shard of the control store. It has the number of its home node, and outlives that node.
    ShardId(u32)
}
number! {
    /// Counts the primaries that a shard has had.
    Epoch(u32)
}
number! {
    /// A position in a shard's log: the number of records up to and including this one.
    Lsn(u64)
}
number! {
    /// One connection of a driver or a worker to its node. Never reused within the node's life.
    SessionId(u64)
}

impl NodeId {
    pub fn shard(self) -> ShardId {
        ShardId(self.0)
    }
}

impl ShardId {
    pub fn home(self) -> NodeId {
        NodeId(self.0)
    }
}

/// A process that names things: a driver, or one life of a worker. Its shard owns all that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallerId {
    pub shard: ShardId,
    /// The epoch in which the shard admitted the caller, so that no later primary repeats `serial`.
    pub epoch: Epoch,
    pub serial: u32,
}

impl CallerId {
    /// What a request is `within` if an actor's worker makes it for the actor, but for none of its steps.
    pub fn background(self) -> TaskId {
        TaskId { caller: self, position: u64::MAX }
    }
}

/// A submission, a `put` or a blob: the `position`th thing that `caller` named.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub caller: CallerId,
    pub position: u64,
}

/// Anything that can be held: a result, a `put` value, an actor or a blob.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    pub task: TaskId,
    pub index: u32,
}

/// An object of one kind. It has no index to get wrong, so whatever bytes it was decoded from, it is of that kind.
macro_rules! object {
    ($(#[$doc:meta])* $name:ident, $index:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name {
            pub task: TaskId,
        }

        impl $name {
            pub fn owner(self) -> ShardId {
                self.task.owner()
            }

            /// The ID under which it is held.
            pub fn object(self) -> ObjectId {
                self.task.result($index)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(&self.object(), f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Debug::fmt(&self.object(), f)
            }
        }
    };
}

object! {
    /// An actor is an object, so a handle keeps it alive just as a ref keeps a value. See [`TaskId::actor`].
    ActorId, ACTOR_INDEX
}
object! {
    /// A placement group is an actor that has no worker, and so it is named, held and killed like one. A call to it is
    /// answered with its [`crate::Layout`].
    GroupId, ACTOR_INDEX
}
object! {
    /// The bytes of a large value are an object of the shard where they were made. See [`TaskId::blob`].
    BlobId, BLOB_INDEX
}

const SHUTDOWN_HOOK_BIT: u64 = 1 << 63;
const ACTOR_INDEX: u32 = u32::MAX;
const BLOB_INDEX: u32 = u32::MAX - 1;
const COMPLETION_INDEX: u32 = u32::MAX - 2;

impl TaskId {
    /// Those of the tasks by which a shard brings back lost results. No caller counts so far.
    pub const RERUN_POSITIONS: std::ops::Range<u64> = 1 << 62..1 << 63;

    pub fn is_rerun(self) -> bool {
        Self::RERUN_POSITIONS.contains(&self.position)
    }

    pub fn owner(self) -> ShardId {
        self.caller.shard
    }

    /// A `put` value is result 0.
    pub fn result(self, index: u32) -> ObjectId {
        ObjectId { task: self, index }
    }

    pub fn actor(self) -> ActorId {
        ActorId { task: self }
    }

    pub fn group(self) -> GroupId {
        GroupId { task: self }
    }

    pub fn blob(self) -> BlobId {
        BlobId { task: self }
    }

    /// The last step of this actor, which runs its hooks. No caller has made it, and none awaits it.
    pub fn shutdown_hook(self) -> TaskId {
        TaskId { position: self.position | SHUTDOWN_HOOK_BIT, ..self }
    }

    pub fn is_shutdown_hook(self) -> bool {
        self.position & SHUTDOWN_HOOK_BIT != 0
    }

    /// An object that is sealed once this call is in its actor's log, or has failed. It exists only for a barrier.
    pub fn completion(self) -> ObjectId {
        self.result(COMPLETION_INDEX)
    }
}

impl GroupId {
    pub fn actor(self) -> ActorId {
        self.task.actor()
    }
}

impl ObjectId {
    pub const BYTES: usize = 24;

    pub fn owner(self) -> ShardId {
        self.task.owner()
    }

    /// Whether it could be a result, a `put` value or a part of a stream.
    pub fn is_value(self) -> bool {
        self.index < COMPLETION_INDEX
    }

    pub fn is_actor(self) -> bool {
        self.index == ACTOR_INDEX
    }

    pub fn is_blob(self) -> bool {
        self.index == BLOB_INDEX
    }

    pub fn as_actor(self) -> Option<ActorId> {
        self.is_actor().then(|| self.task.actor())
    }

    pub fn as_blob(self) -> Option<BlobId> {
        self.is_blob().then(|| self.task.blob())
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let TaskId { caller, position } = self.task;
        let words =
            [caller.shard.0, caller.epoch.0, caller.serial, (position >> 32) as u32, position as u32, self.index];
        std::array::from_fn(|i| words[i / 4].to_be_bytes()[i % 4])
    }

    /// A worker spells its driver's ID for every task, so this does without the formatter.
    fn digits(self) -> [u8; 2 * Self::BYTES] {
        let bytes = self.to_bytes();
        std::array::from_fn(|i| b"0123456789abcdef"[usize::from(bytes[i / 2] >> (4 - i % 2 * 4) & 15)])
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let [shard, epoch, serial, high, low, index] = words(&bytes);
        let caller = CallerId { shard: ShardId(shard), epoch: Epoch(epoch), serial };
        TaskId { caller, position: u64::from(high) << 32 | u64::from(low) }.result(index)
    }
}

fn words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|i| u32::from_be_bytes(std::array::from_fn(|j| bytes[4 * i + j])))
}

#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not an ID: expected {1} hexadecimal digits")]
pub struct BadId(String, usize);

fn parse_hex<const N: usize>(text: &str) -> Result<[u8; N], BadId> {
    let digits: Option<Vec<u8>> = text.chars().map(|c| c.to_digit(16).map(|digit| digit as u8)).collect();
    let digits = digits.filter(|digits| digits.len() == 2 * N).ok_or_else(|| BadId(text.to_owned(), 2 * N))?;
    Ok(std::array::from_fn(|i| digits[2 * i] << 4 | digits[2 * i + 1]))
}

fn write_digits(f: &mut fmt::Formatter, digits: &[u8]) -> fmt::Result {
    f.write_str(str::from_utf8(digits).expect("digits are ASCII"))
}

impl FromStr for ObjectId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        parse_hex(text).map(Self::from_bytes)
    }
}

impl FromStr for CallerId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        let [shard, epoch, serial] = words(&parse_hex::<{ ObjectId::BYTES / 2 }>(text)?);
        Ok(CallerId { shard: ShardId(shard), epoch: Epoch(epoch), serial })
    }
}

impl FromStr for NodeId {
    type Err = BadId;

    fn from_str(text: &str) -> Result<Self, BadId> {
        parse_hex(text).map(u32::from_be_bytes).map(NodeId)
    }
}

impl fmt::Display for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write_digits(f, &self.digits())
    }
}

/// A caller is spelled as the first half of the ID of anything that it names.
impl fmt::Display for CallerId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let digits = TaskId { caller: *self, position: 0 }.result(0).digits();
        write_digits(f, &digits[..ObjectId::BYTES])
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl fmt::Debug for TaskId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let CallerId { shard, epoch, serial } = self.caller;
        write!(f, "{}.{}.{}:{}", shard.0, epoch.0, serial, self.position)
    }
}

impl fmt::Debug for ObjectId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.index {
            ACTOR_INDEX => write!(f, "{:?}/actor", self.task),
            BLOB_INDEX => write!(f, "{:?}/blob", self.task),
            index => write!(f, "{:?}/{index}", self.task),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_survives_being_written_down() {
        let caller = CallerId { shard: ShardId(0xdead_beef), epoch: Epoch(3), serial: 17 };
        let id = TaskId { caller, position: 5 << 32 | 9 }.result(2);
        assert_eq!(id.to_string().parse::<ObjectId>().unwrap(), id);
        assert!("+f".repeat(ObjectId::BYTES).parse::<ObjectId>().is_err());
        assert_eq!(caller.to_string().parse::<CallerId>().unwrap(), caller);
        assert!(id.to_string().starts_with(&caller.to_string()));
        assert!("00".parse::<ObjectId>().is_err());
    }
}
