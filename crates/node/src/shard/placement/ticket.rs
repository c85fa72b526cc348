//! Matches a global scheduler's answers with their questions.

use upwell_protocol::ShardId;

/// Names a question to a global scheduler, so that the answer finds the shard that asked.
pub(crate) struct Ticket {
    pub shard: ShardId,
    pub number: u32,
}

impl From<Ticket> for u64 {
    fn from(ticket: Ticket) -> u64 {
        u64::from(ticket.shard.0) << 32 | u64::from(ticket.number)
    }
}

impl From<u64> for Ticket {
    fn from(ticket: u64) -> Ticket {
        Ticket { shard: ShardId((ticket >> 32) as u32), number: ticket as u32 }
    }
}
