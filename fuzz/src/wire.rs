//! One frame of any kind, with the encodings inside it. The first byte of the input says which kind.

use std::io::Read;

use serde::{Serialize, de::DeserializeOwned};
use upwell_link::{Error, frame::FrameReader};
use upwell_protocol::coordination::{self, Body, Delta};
use upwell_protocol::replication::{self, ToFollower};
use upwell_protocol::wire::{ClientFrame, Hello, NodeFrame};
use upwell_protocol::{Message, MessageBatch};

use crate::encoding::{self, assert_round_trip};
use crate::stored;

pub const HELLO: u8 = 0;
pub const MESSAGE: u8 = 1;
pub const CLIENT_FRAME: u8 = 2;
pub const NODE_FRAME: u8 = 3;

pub(crate) fn check(input: &[u8]) -> bool {
    match input {
        [HELLO, body @ ..] => read::<Hello>(body).is_some(),
        [MESSAGE, body @ ..] => read::<Message>(body).map(check_contents).is_some(),
        [CLIENT_FRAME, body @ ..] => read::<ClientFrame>(body).is_some(),
        [NODE_FRAME, body @ ..] => read::<NodeFrame>(body).is_some(),
        _ => false,
    }
}

/// Supplies the length, which would otherwise spoil every insertion and deletion.
fn read<T: Serialize + DeserializeOwned>(body: &[u8]) -> Option<T> {
    let length = (body.len() as u32).to_le_bytes();
    match FrameReader::default().read_frame(&mut length.chain(body)) {
        Ok(frame) => Some(frame).inspect(assert_round_trip),
        Err(Error::Malformed(_)) => None,
        Err(error) => panic!("a whole frame gave {error}"),
    }
}

fn check_contents(message: Message) {
    match message {
        Message::Coordination(coordination::Message { body: Body::Raft(raft), .. }) => {
            raft.entries.iter().for_each(|(_, delta)| _ = encoding::check::<Delta>(delta));
        }
        Message::Replication(replication::Message { body: replication::Body::ToFollower(body), .. }) => match body {
            ToFollower::Entries { entries, .. } => entries.iter().for_each(|it| _ = stored::check_batch(&it.records)),
            ToFollower::Chunk(chunk) => _ = stored::check_snapshot(&chunk.bytes),
            ToFollower::Invite | ToFollower::Orders { .. } | ToFollower::Attest { .. } => {}
        },
        Message::MessageBatch(message_batch) => check_shard_messages(&message_batch),
        Message::AdvanceMessageBatch(advance) => check_shard_messages(&advance.message_batch),
        _ => {}
    }
}

fn check_shard_messages(message_batch: &MessageBatch) {
    message_batch.shard_messages.iter().for_each(|shard_message| _ = stored::check_shard_message(shard_message));
}
