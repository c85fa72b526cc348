//! Between the Raft library's messages and ours.

use raft::eraftpb::{Entry, Message, MessageType};
use upwell_protocol::coordination::{RaftKind, RaftMessage};

const KINDS: [(RaftKind, MessageType); 8] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
];

pub(super) fn outgoing(message: Message) -> RaftMessage {
    let kind = KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type);
    RaftMessage {
        kind: kind.expect("a council has no snapshots, reads, transfers or forwarded proposals").0,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        entries: message.entries.into_iter().map(|entry| (entry.term, entry.data)).collect(),
    }
}

pub(super) fn incoming(from: u64, to: u64, message: RaftMessage) -> Message {
    let kind = KINDS.iter().find(|(ours, _)| *ours == message.kind);
    let entries = message.entries.into_iter().zip(message.index.saturating_add(1)..);
    Message {
        msg_type: kind.expect("every kind is listed").1,
        from,
        to,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        commit: message.commit,
        commit_term: message.commit_term,
        reject: message.reject,
        reject_hint: message.reject_hint,
        entries: entries.map(|((term, data), index)| Entry { term, index, data, ..Entry::default() }).collect(),
        ..Message::default()
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::EntryType;

    use super::*;

    /// The library parses protobuf only for a proposed change of membership, and its parser can overflow the stack
    /// (RUSTSEC-2024-0437).
    #[test]
    fn no_message_reaches_the_protobuf_parser() {
        for (kind, _) in KINDS {
            let entries = vec![(1, "\x0b".repeat(100).into())];
            let message = incoming(1, 2, RaftMessage { kind, entries, ..outgoing(append()) });
            assert_ne!(message.msg_type, MessageType::MsgPropose);
            assert_eq!(message.entries[0].entry_type, EntryType::EntryNormal);
        }
    }

    fn append() -> Message {
        Message { msg_type: MessageType::MsgAppend, ..Message::default() }
    }
}
