//! What each of the event loop's descriptors is.

use mio::Token;

pub const MAILBOX: Token = Token(0);
pub const ALARM: Token = Token(1);
pub const STOP: Token = Token(2);
pub const SIGNALS: Token = Token(3);
pub const LOG_WRITTEN: Token = Token(4);
pub const FORK_SERVER: Token = Token(5);

/// Each of these begins a range. Tokens are never used again, so a late event finds nothing.
pub const PEERS: Token = Token(1 << RANGE_BITS);
pub const SESSIONS: Token = Token(2 << RANGE_BITS);
pub const EXITS: Token = Token(3 << RANGE_BITS);
pub const PIPES: Token = Token(4 << RANGE_BITS);

const RANGE_BITS: u32 = 60;

/// The first token of the range that this one is in, or else this one.
pub fn kind(token: Token) -> Token {
    if token < PEERS { token } else { Token(token.0 >> RANGE_BITS << RANGE_BITS) }
}
