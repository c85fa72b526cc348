//! What a worker has for a driver: its prints, measures and notes.

use upwell_protocol::jobs::{Author, JobNews, JobNote};
use upwell_protocol::session::Notice;
use upwell_protocol::{CallerId, SessionId};
use upwell_store::tables::Record;

use super::{Asker, RequestHandler};
use crate::context::Context;
use crate::shard::log::{PrintPlace, Visibility};

impl RequestHandler<'_> {
    pub(super) fn notify(
        &mut self,
        cx: &mut Context,
        Asker { id, reader, .. }: Asker,
        driver: CallerId,
        notice: Notice,
    ) {
        match notice {
            Notice::Stdout { text, .. } | Notice::Stderr { text, .. }
                if !self.executor.is_new_output(id.session, &text) => {}
            Notice::Job(note) => self.keep_note(cx, id.session, driver, note),
            Notice::Measured(measures) => {
                // A task's threads count each series apart, under an ID that is no step's.
                let task =
                    self.executor.waiter(id.session, None).filter(|_| self.executor.actor_on(id.session).is_none());
                let attempt = self.executor.attempt(id.session, measures.step.map(|(step, _)| task.unwrap_or(step)));
                let step = attempt.map(|attempt| attempt.step).filter(|step| self.is_open(*step));
                self.shard_log.commit(cx, Record::Measured { driver, work_item: step.map(|it| it.work_item), measures })
            }
            Notice::MeasuredOnce(key, measures) => {
                if let Some(actor) = self.executor.actor_on(id.session) {
                    self.shard_log.commit(cx, Record::MeasuredOnce { actor, key, driver, measures })
                }
            }
            notice if reader.visibility == Visibility::Driver => cx.notify(driver, notice),
            notice => self.shard_log.notify_once_saved(cx, driver, notice),
        }
    }

    fn keep_note(&mut self, cx: &mut Context, session: SessionId, driver: CallerId, mut note: Box<JobNote>) {
        let mut place = None;
        if let JobNews::PrintedAt { step, number, key, stream, source, text } = note.news {
            let open = self.executor.attempt(session, Some(step)).map(|it| it.step).filter(|it| self.is_open(*it));
            place = match number {
                0 => self.executor.actor_on(session).map(|work_item| PrintPlace { work_item, step: None, number }),
                _ => open.map(|it| PrintPlace { work_item: it.work_item, step: Some(step), number }),
            };
            note.news = JobNews::Printed { key, stream, source, actor: None, text };
        }
        if let JobNews::Printed { actor, text, .. } = &mut note.news {
            if !self.executor.is_new_output(session, text) {
                return;
            }
            let work_item = self.executor.actor_on(session).and_then(|id| self.shard_log.tables().work_item(id));
            *actor = work_item.and_then(|work_item| Author::of(work_item.spec()));
        }
        self.shard_log.notify_from(cx, place, driver, Notice::Job(note))
    }
}
