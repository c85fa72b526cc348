//! Passes each thing that the node says to the part of the session that it concerns.

use upwell_protocol::Time;
use upwell_protocol::session::Reply;

use crate::{Answer, CaptureStage, Delivery, Fault, Order, Output, RecordedInputs, Session};

impl<I: RecordedInputs> Session<I> {
    pub(crate) fn pass_on(&mut self, now: Time, reply: Reply, mut deliveries: Vec<Delivery>) -> Result<(), Fault> {
        // A later step must read through the node, which then holds what it has read for its replays.
        if matches!(reply, Reply::Run(_) | Reply::DispatchBatch(_)) {
            self.readiness.handle_previews(Vec::new());
        }
        match reply {
            Reply::Welcome { .. } | Reply::Redirect(_) => return Err(Fault::Displaced),
            Reply::Terminated(reason) => return Err(Fault::Terminated(reason)),
            Reply::Refused { id, failure } => self.requests.handle_refused(id, failure),
            Reply::Replicated(number) => self.requests.handle_replicated(number),
            Reply::SavedAsOf(_) | Reply::MayRunAhead | Reply::Unsaved => unreachable!("those are about the lead"),
            Reply::Saved(number) => self.requests.handle_saved(number),
            Reply::Identity { number, id, replaying } => {
                if !replaying && let Some(step) = self.requests.end_replay(number) {
                    self.work.end_replay(step);
                } else if let Some(step) = self.requests.replayer_of(number) {
                    self.work.note_behind(step);
                }
                self.requests.answer(number, Answer::Identity(Some(id)));
            }
            Reply::Values { number, .. } => self.requests.answer(number, Answer::Values(deliveries)),
            Reply::Ready { number, indices } => self.requests.answer(number, Answer::Ready(indices)),
            Reply::Appending => self.handle_appending(),
            Reply::Appended { number, outcome } => self.handle_appended(number, outcome),
            Reply::Stuck { number, reason } => self.requests.answer(number, Answer::Stuck(reason)),
            Reply::Cluster { number, nodes, shards } => self.requests.answer(number, Answer::Cluster { nodes, shards }),
            Reply::Notice(notice) => self.outputs.extend(self.notices.push(notice).then_some(Output::Warned)),
            Reply::SlowDown { after } => self.stride.slow_down(after),
            Reply::Crowded => self.stride.is_crowded = true,
            Reply::Previews(previews) => self.readiness.handle_previews(previews),
            Reply::Run(run) => self.work.push(Order::Run(run, deliveries)),
            Reply::Replay { task, inputs, has_history, sees_marker, yielded, items } => {
                if sees_marker {
                    self.inputs.show_marker(task);
                }
                self.inputs.handle_replay(task, &inputs, has_history, yielded, items)
            }
            Reply::CaughtUp { task, has_diverged } => self.inputs.handle_caught_up(task, has_diverged),
            Reply::Differed => self.inputs.handle_difference(),
            Reply::Unhurried => self.work.is_next_unhurried = true,
            Reply::DispatchBatch(runs) => self.work.push_dispatch_batch(now, runs, deliveries),
            Reply::Restore { spec, gpus, has_retained_log, .. } => {
                self.work.push(Order::Restore { spec, checkpoint: deliveries.remove(0), gpus, has_retained_log })
            }
            Reply::Checkpoint(backlog) => self.work.push(Order::Checkpoint(backlog)),
            Reply::Checkpointed { is_kept: true } => self.capture = CaptureStage::Kept,
            Reply::Checkpointed { is_kept: false } => self.capture = CaptureStage::Dropped,
            Reply::Turns { pieces, skipped } => self.work.push(Order::Turns { pieces, skipped }),
            Reply::OutputSnapshot { is_kept } => self.gate.handle_verdict(is_kept),
            Reply::Deltas(_) => self.work.deltas.extend(deliveries),
            Reply::ShutdownHook => self.work.push(Order::ShutdownHook),
            Reply::Cancel(step) => self.handle_cancel(step),
            Reply::Unwind(step, unwind) => self.handle_unwind(step, unwind),
            Reply::Carrier { value, actors } => self.outputs.push_back(Output::Carrier { value, actors }),
            Reply::OfferEviction(read) => self.outputs.push_back(Output::OfferEviction(read)),
        }
        Ok(())
    }
}
