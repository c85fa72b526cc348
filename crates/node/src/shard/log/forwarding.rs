//! Passes a small value on to a shard that has asked for it, without waiting for a save.
//!
//! A letter waits for its save since it might otherwise never have been written. But a value that could be shown to a
//! driver is final, whatever becomes of the letter. So each shard on a value's way costs half a round trip, and not one.

use upwell_protocol::{Forwarded, Message, ObjectId, ShardId};
use upwell_store::tables::Record;

use super::ledger::Ledger;
use super::sight::Sight;
use crate::context::Context;

pub(crate) fn forward(cx: &mut Context, ledger: &Ledger, object: ObjectId, to: ShardId) {
    let is_final = ledger.is_saved(ledger.showable_at([object].into_iter(), Sight::Driver));
    if let Some(((value, _), reader)) = ledger.tables().objects().value(object).zip(cx.view.primary(to))
        && is_final
    {
        let forwarded = Forwarded { from: ledger.shard, to, object, value: value.clone() };
        cx.outbox.send(reader.address, Message::Forwarded(forwarded.into()));
    }
}

/// Only what the letter is sure to bring is taken, so it needs no save here either.
pub(crate) fn handle(cx: &mut Context, ledger: &mut Ledger, Forwarded { from, object, value, .. }: Forwarded) {
    let objects = ledger.tables().objects();
    let is_awaited = objects.is_pending(object) && !objects.is_unasked(object) && objects.source(object) == Some(from);
    if is_awaited && value.holds().next().is_none() {
        ledger.commit(cx, Record::Forwarded { object, value });
    }
}
