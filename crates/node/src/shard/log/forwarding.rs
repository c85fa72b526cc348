//! Passes a small value on to a shard that has asked for it, without waiting for a save.
//!
//! A shard message waits for its save since it might otherwise never have been written. But a value that could be shown
//! to a driver is final, whatever becomes of the shard message. So each shard on a value's way costs half a round trip,
//! and not one.

use upwell_protocol::{Forwarded, Message, ObjectId, ShardId};
use upwell_store::tables::Record;

use super::shard_log::ShardLog;
use super::visibility::Visibility;
use crate::context::Context;

pub(crate) fn forward(cx: &mut Context, shard_log: &ShardLog, object: ObjectId, to: ShardId) {
    let is_final = shard_log.is_saved(shard_log.showable_at([object].into_iter(), Visibility::Driver));
    if let Some(((value, _), reader)) = shard_log.tables().objects().value(object).zip(cx.view.primary(to))
        && is_final
    {
        let forwarded = Forwarded { from: shard_log.shard, to, object, value: value.clone() };
        cx.outbox.send(reader.address, Message::Forwarded(forwarded.into()));
    }
}

/// Only what the shard message is sure to bring is taken, so it needs no save here either.
pub(crate) fn handle(cx: &mut Context, shard_log: &mut ShardLog, Forwarded { from, object, value, .. }: Forwarded) {
    let objects = shard_log.tables().objects();
    let is_awaited = objects.is_pending(object) && !objects.is_unasked(object) && objects.source(object) == Some(from);
    if is_awaited && value.holds().next().is_none() {
        shard_log.commit(cx, Record::Forwarded { object, value });
    }
}
