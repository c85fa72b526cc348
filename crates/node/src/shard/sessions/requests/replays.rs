//! What a worker says that bears on a replay, its own or a later one.

use upwell_protocol::Digest;
use upwell_protocol::session::{Op, Reply, When};
use upwell_store::tables::{By, WorkItem, is_news};

use super::{Asker, RequestHandler};
use crate::context::Context;
use crate::shard::execution::{judge_background, output_snapshots, unwinding};
use crate::{Output, Recording};

impl RequestHandler<'_> {
    pub(super) fn tell_if_next_in_history(
        &mut self,
        cx: &mut Context,
        Asker { id, reader, by }: Asker,
        digest: Digest,
    ) {
        let step = if let By::Step { step, .. } = by { self.shard_log.tables().step(step) } else { None };
        let is_next = step.is_some_and(|step| {
            let rest: Vec<_> = match self.executor.attempt(id.session, reader.task) {
                Some(attempt) => attempt.unrepeated(step).collect(),
                None => {
                    let matcher = self.executor.host_on(id.session).and_then(|it| it.background_replayed.as_ref());
                    matcher.into_iter().flat_map(|it| it.rest()).map(|place| &step.history[place]).collect()
                }
            };
            let Some(place) = rest.iter().position(|event| event.question == digest) else { return false };
            let kind = |place: usize| (rest[place].input_stream, step.callee_of(rest[place]));
            (0..place).all(|earlier| kind(earlier) != kind(place))
        });
        cx.reply(id.session, Reply::Ready { number: id.number, indices: Vec::from_iter(is_next.then_some(0)) });
    }

    pub(super) fn keep_inputs(&mut self, Asker { id, reader, .. }: Asker) {
        if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
            let work_item = self.shard_log.tables().work_item(attempt.step.work_item);
            let is_past_chain = work_item.is_some_and(|it| it.actor.is_some() && !it.is_covered());
            attempt.keep_inputs(is_past_chain);
        }
    }

    pub(super) fn note_change(&mut self, Asker { id, reader, .. }: Asker, when: When) {
        if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
            attempt.note_change(when);
        }
    }

    pub(super) fn doubt_step(&mut self, cx: &mut Context, asker: Asker) {
        let Asker { id, reader, .. } = asker;
        if self.turns_to_reserve(cx, asker) {
            return;
        }
        if let Some(mut replay) = self.executor.replay(id.session, reader.task) {
            replay.doubt(cx, self.shard_log);
            if replay.must_end() {
                self.end_process(asker);
            }
        }
    }

    /// For a step, or for an actor's background. If this returns true, the worker is heard no more.
    fn turns_to_reserve(&mut self, cx: &mut Context, asker: Asker) -> bool {
        let By::Step { step, .. } = asker.by else { return false };
        output_snapshots::turn_to_reserve(cx, self.shard_log, step.work_item).then(|| self.end_process(asker)).is_some()
    }

    pub(super) fn doubt_actor(&mut self, cx: &mut Context, asker: Asker) {
        if !self.turns_to_reserve(cx, asker)
            && let Some(instance) = self.executor.host_on(asker.id.session)
        {
            instance.findings.note_unsure();
        }
    }

    pub(super) fn note_read_afresh(&mut self, Asker { id, reader, .. }: Asker) {
        if let Some(attempt) = self.executor.attempt(id.session, reader.task) {
            attempt.findings.note_read_afresh();
        }
    }

    pub(super) fn diverge(&mut self, cx: &mut Context, asker: Asker, reason: String) {
        let Asker { id, reader, .. } = asker;
        if let Some(mut replay) = self.executor.replay(id.session, reader.task) {
            replay.report(cx, self.shard_log, reason);
            if replay.must_end() {
                self.end_process(asker);
            }
        } else if let Some(instance) = self.executor.host_on(id.session) {
            judge_background(cx, self.shard_log, instance, &reason);
        }
    }

    pub(super) fn handle_stale_look(&mut self, cx: &mut Context, asker: Asker) {
        let Asker { by, .. } = asker;
        if matches!(by, By::Step { step, .. } if output_snapshots::go_further_back(cx, self.shard_log, step.work_item))
        {
            self.end_process(asker);
        }
    }

    pub(super) fn keep_recording(&mut self, cx: &mut Context, Asker { reader, by, .. }: Asker, name: String) {
        if let (By::Step { step, .. }, Some(_)) = (by, reader.task) {
            let sent = self.executor.instances.get(&step.work_item).and_then(|instance| instance.next());
            let recording = Recording::of(cx, self.shard_log.tables(), step, sent, name);
            cx.outbox.outputs.extend(recording.map(|it| Output::Keep(it.into())));
        }
    }

    pub(super) fn refuse_repeat(&mut self, cx: &mut Context, asker: Asker, reason: String) {
        if let Some(mut replay) = self.executor.replay(asker.id.session, asker.reader.task) {
            replay.refuse_repeat(cx, self.shard_log, reason);
            if replay.must_end() {
                self.end_process(asker);
            }
        } else {
            self.turns_to_reserve(cx, asker);
        }
    }

    /// See [`unwinding::fails_trial`]. Whether a submission is new is known only later.
    pub(super) fn fails_trial(&mut self, cx: &mut Context, asker: Asker, op: &Op) -> bool {
        let (
            By::Step { step, .. },
            Op::Finish(_) | Op::Yield(_) | Op::Append(_) | Op::Inputs { is_provisional: true, .. },
        ) = (asker.by, op)
        else {
            return false;
        };
        let is_new = |work_item: &WorkItem| match op {
            Op::Yield(yielded) => is_news(work_item, step.index, yielded),
            _ => work_item.is_open(step.index),
        };
        self.shard_log
            .tables()
            .work_item(step.work_item)
            .is_some_and(|work_item| work_item.has_call_on_trial() && is_new(work_item))
            && unwinding::fails_trial(cx, self.shard_log, self.executor, step.work_item)
    }
}
