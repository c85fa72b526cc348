//! Has workers' appends written once they are saved, and keeps their bytes in the log until their files are synced.
//!
//! A worker that waits for its append shows nothing meanwhile. Any other is *deferred*, and whoever learns of something
//! that its worker did later must find it in the file. There are two ways to see to that:
//!
//! - The worker's later requests are [held back](Appender::holds_back) until it is written. That costs nobody else.
//! - *The append is part of its save*: the log counts as saved only up to it. That is quicker, but the whole shard
//!   depends on the write. So it is only for a *steady* file, which cannot hang while the node goes on.
//!
//! One that cannot be written is *late*. Its work item then shows nothing until it is, or until an append has raised.
//! If that has run ahead, and its calls or its result are in the log already, the shard *stalls* for a while instead.
//!
//! A new primary first *settles* the appends that it inherits. It finds out which are in their file, and writes the rest.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::appends::{Append, Appended, FileId, Receipt};
use upwell_protocol::session::{Op, Request};
use upwell_protocol::{CallerId, Epoch, Lsn, SessionId, TaskId, Time, earliest};
use upwell_store::tables::appends::{AppendRecord, AppendedFile, Duty};
use upwell_store::tables::{Record, StepId};

use super::appended_file::{File, answer, listed};
use super::runs::Runs;
use super::{AT_ONCE, Deferred, Mark, ShardLog, Waiter};
use crate::context::Context;
use crate::{AppendJob, AppendOutcome, AppendTarget, Output};

/// Beyond either, workers make their own appends, and sync them.
const MAX_BUSY_FILES: usize = 128;
const MAX_UNSYNCED_BYTES: u64 = 16 << 20;

pub(crate) struct Appender {
    epoch: Epoch,
    /// With those that rest.
    max_files: usize,
    files: BTreeMap<FileId, File>,
    /// All is synced, and they are listed only while a worker has them open. To remove their marks would change their
    /// status, as `tar` would notice.
    resting: BTreeMap<FileId, File>,
    runs: Runs,
    /// Each worker that has closed a file which the node is about to.
    closing: Vec<(SessionId, FileId)>,
    /// Those whose requests are held back...
    held_back: BTreeSet<SessionId>,
    /// ...and the answers that wait for late appends.
    parked: Vec<Deferred>,
}

#[derive(Clone, Copy)]
pub(crate) struct AppendAsker {
    pub session: SessionId,
    pub request: u64,
    pub caller: CallerId,
    /// What the worker is running.
    pub work_item: Option<TaskId>,
    /// Unless the append is in no input log.
    pub step: Option<StepId>,
}

impl Appender {
    /// Call before the log is told that anything is saved.
    pub fn recover(now: Time, epoch: Epoch, max_files: usize, shard_log: &mut ShardLog) -> Self {
        let inherit = |(id, it)| (FileId::clone(id), File::inherit(now, it, shard_log.appended()));
        let files = shard_log.tables().appends().files.iter().map(inherit).collect();
        let (resting, runs, closing, held_back, parked) = Default::default();
        let appender = Appender { epoch, max_files, files, resting, runs, closing, held_back, parked };
        appender.hold(shard_log);
        appender
    }

    fn hold(&self, shard_log: &mut ShardLog) {
        shard_log.hold_from(self.files.values().filter_map(File::holds).min());
    }

    pub fn add(&mut self, cx: &mut Context, shard_log: &mut ShardLog, asker: AppendAsker, append: Append) {
        let Append { file: id, path, nonce, bytes, inputs, has_marker, fallback, is_deferred, will_sync } = append;
        let record_of = |piece| asker.step.map(|step| Record::Inputs { step, piece, is_provisional: true, has_marker });
        if !is_deferred && !self.has_room(shard_log, id) {
            record_of([inputs, fallback].concat().into()).into_iter().for_each(|it| shard_log.commit(cx, it));
            return answer(cx, asker, Appended::Refused);
        }
        let was_in_transaction = cx.copies.set_in_transaction(shard_log.shard, true);
        let mut name = nonce;
        if let Some(mut file) = self.resting.remove(&id) {
            // Its anchor is dropped, since the file may have been truncated long ago. Its mark is still there.
            name = listed(shard_log, id).name;
            file.commit(cx, shard_log, id, AppendRecord::Close);
            self.files.insert(id, file);
        }
        let file = self.files.entry(id).or_default();
        if shard_log.tables().appends().files.get(&id).is_none_or(|it| it.path != path) {
            file.commit(cx, shard_log, id, AppendRecord::Open { path, name, epoch: self.epoch });
        }
        self.runs.join(id, asker.session);
        let duty = match (asker.step, is_deferred) {
            (Some(step), true) => Duty::Defer(step, fallback),
            (Some(step), false) => Duty::GiveBack(step, fallback),
            (None, true) => asker.work_item.map_or(Duty::Keep, |it| Duty::Late(StepId::background(it))),
            // No work item has that ID, so it is only the answer that gives it back.
            (None, false) => Duty::GiveBack(StepId::background(asker.caller.background()), fallback),
        };
        let first = Lsn(shard_log.appended().0 + 1);
        record_of(inputs).into_iter().for_each(|it| shard_log.commit(cx, it));
        file.commit(cx, shard_log, id, AppendRecord::Add { bytes, duty });
        cx.copies.set_in_transaction(shard_log.shard, was_in_transaction);

        let holds = file.add(asker, first, is_deferred, will_sync);
        if is_deferred {
            shard_log.hold_from(shard_log.held().or(holds));
            shard_log.last_unawaited = shard_log.appended();
        } else {
            shard_log.flush_by(Mark::Replicated, shard_log.appended(), AT_ONCE);
        }
    }

    fn has_room(&self, shard_log: &ShardLog, id: FileId) -> bool {
        if let Some(file) = self.files.get(&id) {
            return !file.is_doubted() && listed(shard_log, id).size_bytes < MAX_UNSYNCED_BYTES;
        }
        let busy = self.files.values().filter(|it| !it.is_doubted()).count();
        self.resting.contains_key(&id) || (busy < MAX_BUSY_FILES && busy + self.resting.len() < self.max_files)
    }

    /// Whether the worker's next request must wait for a file. If so, it is tried again when one has been.
    pub fn holds_back(
        &mut self,
        shard_log: &mut ShardLog,
        worker: SessionId,
        request: &Request,
        work_item: impl Fn() -> Option<TaskId>,
    ) -> bool {
        // No replay would make a finished task's appends, if the node died and they were given back.
        let ends_task =
            matches!(request.op, Op::Finish(_)) && request.within.is_some() && request.within == work_item();
        let may_pass = |file: FileId| match &request.op {
            _ if request.confirm => false,
            Op::Append(append) => append.file.device() == file.device(),
            op => matches!(op, Op::Inputs { .. } | Op::Hold(_) | Op::Release(_)),
        };
        let ahead = self.files.iter().filter(|(id, _)| !may_pass(**id));
        let awaited = ahead.filter_map(|(_, file)| file.last_deferred_by(worker, ends_task)).max();
        awaited.inspect(|lsn| shard_log.flush_by(Mark::Replicated, *lsn, AT_ONCE));

        let Appender { closing, files, runs, .. } = self;
        closing.retain(|(_, id)| files.get(id).is_some_and(File::is_sound) && !runs.has_workers(*id));
        let is_held = awaited.is_some()
            || closing.iter().any(|(it, id)| *it == worker && !may_pass(*id))
            || (request.op.is_output() && self.is_late(shard_log, work_item));
        is_held.then(|| self.held_back.insert(worker));
        is_held
    }

    /// Whether the work item takes an append for made that is missing, and has been given no error.
    pub fn is_late(&self, shard_log: &ShardLog, work_item: impl Fn() -> Option<TaskId>) -> bool {
        self.files.iter().any(|(id, file)| file.is_late(shard_log, *id, &work_item))
    }

    /// The worker's call, item or result is about to enter the log.
    pub fn note_output(&mut self, shard_log: &ShardLog, worker: SessionId) {
        if shard_log.held().is_some() {
            self.runs.note_output(worker, shard_log.appended());
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.files.values().any(File::is_stalled)
    }

    /// It is tried again when a file has been.
    pub fn park(&mut self, deferred: Deferred) {
        self.parked.push(deferred);
    }

    pub fn handle_receipt(&mut self, cx: &mut Context, shard_log: &mut ShardLog, receipt: Receipt) {
        if let Some(file) = self.files.get_mut(&receipt.file) {
            file.handle_receipt(cx, shard_log, receipt);
        }
    }

    /// The worker waits for its next append to that file, if it makes any.
    pub fn handle_closing(&mut self, shard_log: &mut ShardLog, worker: SessionId, id: FileId) {
        self.runs.leave(id, worker);
        if !self.runs.has_workers(id) {
            self.files.extend(self.resting.remove_entry(&id));
            self.files.get(&id).inspect(|file| file.hurry_closing(shard_log));
            self.closing.push((worker, id));
        }
    }

    /// Ahead of the answer to a worker that has waited for its deferred appends.
    pub fn tell_outcomes(&mut self, cx: &mut Context, worker: SessionId) {
        self.runs.tell_outcomes(cx, worker);
    }

    /// Call before the worker's step can be given to another.
    pub fn remove_worker(&mut self, cx: &mut Context, shard_log: &mut ShardLog, worker: SessionId) {
        self.files.iter_mut().for_each(|(id, file)| file.remove_worker(cx, shard_log, &self.runs, *id, worker));
        self.runs.remove_worker(worker);
        self.held_back.remove(&worker);
        self.hold(shard_log);
    }

    /// Returns a warning for the shard's drivers.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        target: AppendTarget,
        outcome: AppendOutcome,
    ) -> Option<String> {
        let id = target.file;
        if !matches!(outcome, AppendOutcome::Synced(_) | AppendOutcome::SyncFailed | AppendOutcome::Fenced) {
            self.files.iter_mut().filter(|(it, _)| it.device() == id.device()).for_each(|(_, it)| it.end_hang());
        }
        let file = self.files.get_mut(&id).filter(|_| target.epoch == self.epoch)?;
        let is_unreachable = matches!(outcome, AppendOutcome::Unreachable(_));
        if file.handle(cx, shard_log, &mut self.runs, target, outcome) {
            file.commit(cx, shard_log, id, AppendRecord::Close);
            self.files.remove(&id);
        } else if is_unreachable && listed(shard_log, id).is_empty() {
            // Only its mark is left, for the shard's own node to remove when that is back.
            self.files.remove(&id);
        }
        self.release(shard_log);
        self.files.get_mut(&id)?.take_warning(shard_log, id)
    }

    fn release(&mut self, shard_log: &mut ShardLog) {
        self.hold(shard_log);
        self.parked.drain(..).for_each(|it| shard_log.defer(Mark::Replicated, Lsn(0), it));
        std::mem::take(&mut self.held_back).into_iter().for_each(|it| shard_log.retry(Waiter::Session(it)));
    }

    /// Returns a warning for each file whose disk has come to hang. Call it ahead of the shard's agenda, to which it may add.
    pub fn poll_hang(&mut self, cx: &mut Context, shard_log: &mut ShardLog) -> Option<String> {
        let hung =
            self.files.iter_mut().find_map(|(id, it)| Some((id.device(), it.poll_hang(cx.now, shard_log, *id)?)));
        let mut devices =
            BTreeSet::from_iter(self.files.iter().filter(|(_, it)| it.is_slow()).map(|(id, _)| id.device()));
        devices.retain(|device| self.files.iter().any(|(id, it)| id.device() == *device && it.holds_for_replay()));
        devices.extend(hung.as_ref().map(|(device, _)| *device));
        if !devices.is_empty() {
            for (id, file) in self.files.iter_mut().filter(|(id, _)| devices.contains(&id.device())) {
                file.hang(cx, shard_log, &self.runs, *id);
            }
            self.release(shard_log);
        }
        hung.map(|(_, warning)| warning)
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        let (shard, epoch) = (shard_log.shard, self.epoch);
        let target_of = |file| AppendTarget { shard, epoch, file };
        while let Some(id) = self.runs.poll_end(|id| !self.files.get(&id).is_some_and(File::has_deferred)) {
            self.files.extend(self.resting.remove_entry(&id));
            cx.outbox.push(Output::EndRun(target_of(id)));
        }
        // None overtakes an earlier one that its worker may know of, whatever its file.
        let firsts = |(id, file): (&FileId, &File)| Some((*id, file.first_ahead_of(true)?, file.first_ahead_of(false)));
        let firsts: Vec<_> = self.files.iter().filter_map(firsts).collect();
        for (id, file) in &mut self.files {
            let others = firsts.iter().filter(|(other, ..)| other != id);
            let limits =
                others.filter_map(|&(it, near, far)| if it.device() == id.device() { Some(near) } else { far });
            let limit = limits.min().unwrap_or(Lsn(u64::MAX));
            let work = file.poll_work(cx, shard_log, &mut self.runs, *id, limit);
            for work in work.into_iter().chain(file.poll_sync(cx.now, listed(shard_log, *id))) {
                let AppendedFile { path, name, .. } = listed(shard_log, *id);
                let job = AppendJob { target: target_of(*id), path: path.clone(), name: *name, work };
                cx.outbox.push(Output::Append(job.into()));
            }
        }
        let rests = |id: &FileId, it: &mut File| self.runs.has(*id) && it.is_idle(listed(shard_log, *id), true);
        self.resting.extend(self.files.extract_if(.., rests));
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest(self.files.values().map(File::deadline))
    }
}
