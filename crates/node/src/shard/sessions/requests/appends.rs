//! Appends to files: those that the node makes, and those of a worker's native code.

use upwell_protocol::appends::{Append, Appended, Receipt};
use upwell_protocol::session::{NativeAppend, Reply};
use upwell_store::tables::By;

use super::{Asker, RequestHandler};
use crate::context::Context;
use crate::shard::log::AppendAsker;

impl RequestHandler<'_> {
    pub(super) fn append(&mut self, cx: &mut Context, Asker { id, by, .. }: Asker, lease: By, append: Append) {
        let step = if let By::Step { step, .. } = by { Some(step).filter(|it| self.is_open(*it)) } else { None };
        let By::Lease { caller, .. } = lease else { unreachable!("it is a lease") };
        if step.is_none() && !append.inputs.is_empty() {
            return cx.reply(id.session, Reply::Appended { number: id.number, outcome: Appended::Refused });
        }
        let work_item = step.map(|it| it.work_item).or_else(|| self.executor.work_item_on(id.session));
        let asker = AppendAsker { session: id.session, request: id.number, caller, work_item, step };
        self.appender.add(cx, self.shard_log, asker, append)
    }

    pub(super) fn handle_receipt(
        &mut self,
        cx: &mut Context,
        Asker { id, .. }: Asker,
        lease: By,
        receipt: Receipt,
        closes: bool,
    ) {
        if matches!(lease, By::Lease { caller, .. } if caller == receipt.caller) {
            self.appender.handle_receipt(cx, self.shard_log, receipt);
            closes.then(|| self.appender.handle_closing(self.shard_log, id.session, receipt.file));
        }
    }

    pub(super) fn check_native_append(&mut self, cx: &mut Context, asker: Asker, append: NativeAppend) {
        let Asker { id, reader, .. } = asker;
        if self.executor.is_repeat(id.session, reader.task, append) {
            let reason = "its native code came to an append that it had made before it crashed";
            self.refuse_repeat(cx, asker, reason.into());
        }
    }

    pub(super) fn note_native_append(&mut self, Asker { id, reader, .. }: Asker, append: NativeAppend) {
        if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
            attempt.note_native_append(append);
        }
    }
}
