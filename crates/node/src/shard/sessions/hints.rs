//! Checks the result that a worker has taken from an actor directly, ahead of all that it has done since.

use upwell_protocol::{Body, Digest, Duration, ObjectId, SessionId, Time, Value};

use crate::context::Context;
use crate::shard::log::{ShardLog, Visibility, Waiter};

/// The worker lends out no CPU meanwhile, and its other threads are held up too. The result may be waiting for either.
const MAX_WAIT: Duration = Duration::from_secs(5);

pub(super) enum Check {
    Right,
    /// The session is tried again once the result has come.
    Pending,
    Wrong,
}

/// `since` is for this to keep between tries.
pub(super) fn check(
    cx: &mut Context,
    shard_log: &mut ShardLog,
    session: SessionId,
    (object, digest): (ObjectId, Digest),
    since: &mut Option<Time>,
) -> Check {
    let waiter = Waiter::Session(session);
    if since.is_some() {
        shard_log.unpark(object, waiter);
    }
    let check = match shard_log.gather(cx, waiter, &[object], 0, Visibility::BehindGate).as_deref() {
        Ok([Value { body: Body::Inline(bytes), refs, is_error: false }])
            if refs.is_empty() && Digest::of(bytes) == digest =>
        {
            shard_log.note_known(session);
            Check::Right
        }
        Err(_) if cx.now < *since.get_or_insert(cx.now) + MAX_WAIT => return Check::Pending,
        _ => Check::Wrong,
    };
    *since = None;
    check
}
