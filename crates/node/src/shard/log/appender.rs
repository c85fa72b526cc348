//! Has workers' appends written once they are saved, and keeps their bytes in the log until their files are synced.
//!
//! A worker that waits for its append shows nothing meanwhile. For any other, *the append is part of its save*: the log
//! counts as saved only up to it, so whoever learns of something later finds it in the file.
//!
//! One that cannot be written is *late*. Its work item then shows nothing until it is, or until an append has raised.
//! If that has run ahead, and its calls or its result are in the log already, the shard *stalls* for a while instead.
//!
//! A new primary first *settles* the appends that it inherits. It finds out which are in their file, and writes the rest.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use upwell_protocol::appends::{Append, Appended, FileId, Receipt};
use upwell_protocol::session::Reply;
use upwell_protocol::{CallerId, Duration, Epoch, Lsn, SessionId, TaskId, Time, earliest};
use upwell_store::tables::appends::{AppendRecord, AppendedFile, Duty, Unplaced};
use upwell_store::tables::{Record, StepId};

use super::runs::Runs;
use super::{AT_ONCE, Deferred, Mark, ShardLog, retention};
use crate::context::Context;
use crate::{AppendJob, AppendOutcome, AppendTarget, AppendWork, Output, Unsettled, Writes};

/// A file is synced this long after it was written to, and closed this long after that.
const SYNC_GAP: Duration = Duration::from_millis(250);
const FENCED_PAUSE: Duration = Duration::from_millis(10);
const FAILED_PAUSE: Duration = Duration::from_secs(1);
/// A stall must end, since it holds up whatever work could make room.
const MAX_STALL: Duration = Duration::from_secs(30);
const UNREACHABLE_PAUSE: Duration = Duration::from_secs(5);
/// Beyond either, workers make their own appends, and sync them.
const MAX_FILES: usize = 128;
const MAX_UNSYNCED_BYTES: u64 = 16 << 20;
const EIO: i32 = 5;

pub(crate) struct Appender {
    epoch: Epoch,
    files: BTreeMap<FileId, File>,
    runs: Runs,
    /// What waits for late appends.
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

#[derive(Default)]
struct File {
    doubt: Option<Doubt>,
    /// One for each that is unplaced, unless there is a doubt.
    unwritten: VecDeque<Unwritten>,
    /// The record that places each recent batch, and the batch's first number.
    placings: VecDeque<(Lsn, u64)>,
    last_record: Lsn,
    /// Nothing is done to it until this is saved, which shows that the primary has not been replaced.
    proof: Lsn,
    paused_until: Option<Time>,
    sync_at: Option<Time>,
    kept_open_until: Option<Time>,
    /// An earlier primary may be about to write, so the mark that stops it must stay for a while.
    was_settled: bool,
    is_busy: bool,
    is_syncing: bool,
    has_failed_sync: bool,
    /// Why those that are kept could not be written.
    errno: Option<i32>,
    /// The log is held at those until then.
    stall_ends_at: Option<Time>,
    has_warned: bool,
    /// The work items that have been given that error.
    told: Vec<TaskId>,
}

/// The file's appends are yet to be settled.
#[derive(Clone, Copy)]
struct Doubt {
    since: Time,
    holds: Option<Lsn>,
}

struct Unwritten {
    lsn: Lsn,
    /// Unless its worker has gone, or has been answered.
    asker: Option<AppendAsker>,
    will_sync: bool,
    /// The first record that does not count as saved before this has been tried.
    holds: Option<Lsn>,
}

fn listed(shard_log: &ShardLog, id: FileId) -> &AppendedFile {
    &shard_log.tables().appends().files[&id]
}

fn answer(cx: &mut Context, asker: AppendAsker, outcome: Appended) {
    cx.reply(asker.session, Reply::Appended { number: asker.request, outcome });
}

impl Appender {
    /// Call before the log is told that anything is saved.
    pub fn recover(now: Time, epoch: Epoch, shard_log: &mut ShardLog) -> Self {
        let end = shard_log.appended();
        let inherit = |(id, it): (&FileId, &AppendedFile)| {
            let doubt = Doubt { since: now, holds: (!it.is_empty()).then_some(end) };
            (*id, File { doubt: Some(doubt), proof: end, ..File::default() })
        };
        let files = shard_log.tables().appends().files.iter().map(inherit).collect();
        let appender = Appender { epoch, files, runs: Runs::default(), parked: Vec::new() };
        appender.hold(shard_log);
        appender
    }

    fn hold(&self, shard_log: &mut ShardLog) {
        shard_log.hold_from(self.files.values().filter_map(File::holds).min());
    }

    pub fn add(&mut self, cx: &mut Context, shard_log: &mut ShardLog, asker: AppendAsker, append: Append) {
        let Append { file: id, path, nonce, bytes, inputs, has_marker, fallback, is_deferred, will_sync } = append;
        let record_of = |piece| asker.step.map(|step| Record::Inputs { step, piece, is_provisional: true, has_marker });
        if !(is_deferred || (self.has_room(shard_log, id) && (will_sync || self.runs.has_room(id)))) {
            record_of([inputs, fallback].concat().into()).into_iter().for_each(|it| shard_log.commit(cx, it));
            return answer(cx, asker, Appended::Refused);
        }
        let file = self.files.entry(id).or_default();
        if shard_log.tables().appends().files.get(&id).is_none_or(|it| it.path != path) {
            file.commit(cx, shard_log, id, AppendRecord::Open { path, name: nonce, epoch: self.epoch });
        }
        if !will_sync {
            self.runs.join(id, asker.session);
        }
        let duty = match (asker.step, is_deferred) {
            (Some(step), true) => Duty::Defer(step, fallback),
            (Some(step), false) => Duty::GiveBack(step, fallback),
            (None, true) => asker.work_item.map_or(Duty::Keep, |it| Duty::Late(StepId::background(it))),
            // No work item has that ID, so it is only the answer that gives it back.
            (None, false) => Duty::GiveBack(StepId::background(asker.caller.background()), fallback),
        };
        let was_in_transaction = cx.copies.set_in_transaction(shard_log.shard, true);
        let first = Lsn(shard_log.appended().0 + 1);
        record_of(inputs).into_iter().for_each(|it| shard_log.commit(cx, it));
        file.commit(cx, shard_log, id, AppendRecord::Add { bytes, duty });
        cx.copies.set_in_transaction(shard_log.shard, was_in_transaction);

        let (lsn, holds) = (file.last_record, is_deferred.then_some(first));
        match &mut file.doubt {
            Some(doubt) => doubt.holds = doubt.holds.or(holds),
            None => file.unwritten.push_back(Unwritten { lsn, asker: Some(asker), will_sync, holds }),
        }
        // It need not wait for the next try at those that have failed. Its own save is proof enough.
        if (file.errno.is_some() || file.doubt.is_some()) && file.paused_until.take().is_some() {
            file.proof = lsn;
        }
        if is_deferred {
            shard_log.hold_from(shard_log.held().or(holds));
            shard_log.last_unawaited = lsn;
        } else {
            shard_log.flush_by(Mark::Replicated, lsn, AT_ONCE);
        }
    }

    fn has_room(&self, shard_log: &ShardLog, id: FileId) -> bool {
        match self.files.get(&id) {
            Some(file) => file.doubt.is_none() && listed(shard_log, id).size_bytes < MAX_UNSYNCED_BYTES,
            None => self.files.values().filter(|it| it.doubt.is_none()).count() < MAX_FILES,
        }
    }

    /// Whether the work item takes an append for made that is missing, and has been given no error.
    pub fn is_late(&self, shard_log: &ShardLog, work_item: impl Fn() -> Option<TaskId>) -> bool {
        let mut failing =
            self.files.iter().filter(|(_, it)| it.errno.is_some() || (it.was_settled && it.doubt.is_none()));
        failing.any(|(id, file)| {
            let owner = work_item().filter(|it| !file.told.contains(it));
            let is_its = |it: &Unplaced| matches!(it.duty, Duty::Late(step) if Some(step.work_item) == owner);
            listed(shard_log, *id).unplaced.iter().any(is_its)
        })
    }

    /// The worker's call, item or result is about to enter the log.
    pub fn note_output(&mut self, shard_log: &ShardLog, worker: SessionId) {
        if shard_log.held().is_some() {
            self.runs.note_output(worker, shard_log.appended());
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.files.values().any(|it| it.stall_ends_at.is_some() && it.holds().is_some())
    }

    /// It is tried again when a file has been.
    pub fn park(&mut self, deferred: Deferred) {
        self.parked.push(deferred);
    }

    /// Its worker waits for the next append, if it makes any.
    pub fn handle_receipt(&mut self, cx: &mut Context, shard_log: &mut ShardLog, from: SessionId, receipt: Receipt) {
        self.runs.leave(receipt.file, from);
        let Some(file) = self.files.get_mut(&receipt.file) else { return };
        if file.doubt.is_none() && !file.has_failed_sync {
            file.commit(cx, shard_log, receipt.file, AppendRecord::Sync(receipt.number));
            file.kept_open_until.take_if(|_| !file.was_settled);
        }
    }

    /// Ahead of the answer to a worker that has waited for its deferred appends.
    pub fn tell_outcomes(&mut self, cx: &mut Context, worker: SessionId) {
        self.runs.tell_outcomes(cx, worker);
    }

    /// Call before the worker's step can be given to another.
    pub fn remove_worker(&mut self, cx: &mut Context, shard_log: &mut ShardLog, session: SessionId) {
        self.runs.remove_worker(session);
        for (id, file) in &mut self.files {
            for index in 0..file.unwritten.len() {
                let it = &mut file.unwritten[index];
                if it.asker.take_if(|it| it.session == session).is_some() && it.holds.is_none() {
                    let number = listed(shard_log, *id).unplaced[index].number;
                    file.commit(cx, shard_log, *id, AppendRecord::Keep(number));
                    file.unwritten[index].holds = Some(file.last_record);
                }
            }
        }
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
        let file = self.files.get_mut(&id).filter(|_| target.epoch == self.epoch)?;
        let is_sync = matches!(outcome, AppendOutcome::Synced(_) | AppendOutcome::SyncFailed);
        *(if is_sync { &mut file.is_syncing } else { &mut file.is_busy }) = false;
        let (mut is_over, mut warning) = (false, None);
        match outcome {
            AppendOutcome::Written { position, size_bytes, errno } => {
                file.place(cx, shard_log, &mut self.runs, id, position, size_bytes);
                file.errno = None;
                match errno {
                    Some(errno) => {
                        if file.is_overtaken(shard_log, &self.runs, id) {
                            file.stall_ends_at.get_or_insert(cx.now + MAX_STALL);
                        }
                        file.fail(cx, shard_log, id, errno)
                    }
                    None => (file.told, file.stall_ends_at) = Default::default(),
                }
            }
            AppendOutcome::Fenced => file.pause(cx, FENCED_PAUSE),
            AppendOutcome::Settled(positions) => file.settle(cx, shard_log, target, positions),
            AppendOutcome::Unreachable(errno) => is_over = file.strand(cx, shard_log, id, errno),
            AppendOutcome::Synced(last) => {
                file.commit(cx, shard_log, id, AppendRecord::Sync(last));
                file.kept_open_until = Some(cx.now + SYNC_GAP);
            }
            AppendOutcome::SyncFailed => file.has_failed_sync = true,
            AppendOutcome::Closed => is_over = listed(shard_log, id).is_empty(),
        }
        if is_over {
            file.commit(cx, shard_log, id, AppendRecord::Close);
            self.files.remove(&id);
        } else if let Some(errno) = file.errno.filter(|_| !std::mem::replace(&mut file.has_warned, true)) {
            warning = Some(format!(
                "Appends to {} cannot be written: {}. They are kept, and will be added to it as soon as they can be. \
                 Until then, the work that made them waits, unless one has raised that error.{}",
                String::from_utf8_lossy(&listed(shard_log, id).path),
                io::Error::from_raw_os_error(errno),
                file.stall_ends_at.map_or(String::new(), |_| format!(
                    " Some of it has gone on already, so all of this node's work waits, for {} s at most.",
                    MAX_STALL.as_secs()
                )),
            ));
        }
        self.hold(shard_log);
        self.parked.drain(..).for_each(|it| shard_log.defer(Mark::Replicated, Lsn(0), it));
        warning
    }

    pub fn poll(&mut self, cx: &mut Context, shard_log: &mut ShardLog) {
        let target_of = |file| AppendTarget { shard: shard_log.shard, epoch: self.epoch, file };
        while let Some(id) = self.runs.poll_end(|id| self.files.get(&id).is_none_or(|it| it.holds().is_none())) {
            cx.outbox.push(Output::EndRun(target_of(id)));
        }
        // None overtakes an earlier one that holds the log, whatever its file.
        let mut firsts: Vec<_> = self.files.iter().filter_map(|(id, it)| Some((it.first_holding()?, *id))).collect();
        firsts.sort();
        for (id, file) in &mut self.files {
            let limit = firsts.iter().find(|(_, other)| other != id).map_or(Lsn(u64::MAX), |(lsn, _)| *lsn);
            let target = AppendTarget { shard: shard_log.shard, epoch: self.epoch, file: *id };
            let work = file.poll_work(cx, shard_log, *id, limit, self.runs.has(*id));
            for work in work.into_iter().chain(file.poll_sync(cx.now, listed(shard_log, *id))) {
                let AppendedFile { path, name, .. } = listed(shard_log, *id);
                cx.outbox.push(Output::Append(AppendJob { target, path: path.clone(), name: *name, work }.into()));
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let sync_at = |it: &File| it.sync_at.filter(|_| !it.is_syncing);
        earliest(self.files.values().flat_map(|it| [it.paused_until, it.kept_open_until, sync_at(it)]))
    }
}

impl File {
    fn holds(&self) -> Option<Lsn> {
        self.doubt.and_then(|it| it.holds).or_else(|| self.unwritten.iter().filter_map(|it| it.holds).min())
    }

    fn first_holding(&self) -> Option<Lsn> {
        self.unwritten.iter().find(|it| it.holds.is_some()).map(|it| it.lsn)
    }

    /// Whether something is in the log that came after one of those which hold that.
    fn is_overtaken(&self, shard_log: &ShardLog, runs: &Runs, id: FileId) -> bool {
        let is_open = |step: StepId| {
            let work_item = shard_log.tables().work_item(step.work_item);
            work_item.is_some_and(|it| it.is_open(step.index) || step == StepId::background(step.work_item))
        };
        let mut holding =
            self.unwritten.iter().zip(&listed(shard_log, id).unplaced).filter(|(it, _)| it.holds.is_some());
        holding.any(|(it, unplaced)| match (it.asker, &unplaced.duty) {
            (Some(asker), _) => runs.has_output_since(asker.session, it.lsn),
            (None, Duty::Defer(step, _) | Duty::Late(step)) => !is_open(*step),
            (None, _) => false,
        })
    }

    fn commit(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: FileId, record: AppendRecord) {
        shard_log.commit(cx, Record::Append(id, record));
        self.last_record = shard_log.appended();
    }

    fn pause(&mut self, cx: &Context, length: Duration) {
        self.paused_until = Some(cx.now + length);
    }

    /// What comes next rests on all that has been logged so far.
    fn await_save(&mut self, shard_log: &mut ShardLog) {
        self.proof = shard_log.appended();
        shard_log.flush_by(Mark::Replicated, self.proof, AT_ONCE);
    }

    fn place(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        runs: &mut Runs,
        id: FileId,
        position: u64,
        size_bytes: u64,
    ) {
        let Some(first) = listed(shard_log, id).unplaced.front().map(|it| it.number).filter(|_| size_bytes > 0) else {
            return;
        };
        let earlier = listed(shard_log, id).placed.len();
        self.commit(cx, shard_log, id, AppendRecord::Place { position, size_bytes });
        self.placings.push_back((self.last_record, first));
        let listed = listed(shard_log, id);
        for (index, placed) in listed.placed.range(earlier..).enumerate() {
            let it = &mut self.unwritten[index];
            // Until there is an anchor, a truncation would pass for a power cut.
            let is_urgent = listed.anchor.is_none() && !it.will_sync;
            self.sync_at = earliest([self.sync_at, Some(if is_urgent { cx.now } else { cx.now + SYNC_GAP })]);
            if let Some(asker) = it.asker.take() {
                let receipt = Receipt { caller: asker.caller, file: id, number: placed.number };
                let (position, size_bytes) = (placed.position, placed.bytes.len() as u64);
                let outcome = Appended::Made { position, size_bytes, receipt };
                match it.holds {
                    Some(_) => runs.note_outcome(asker.session, id, asker.request, outcome),
                    None => answer(cx, asker, outcome),
                }
            }
        }
        self.unwritten.drain(..self.unwritten.len() - listed.unplaced.len());
    }

    /// Gives back those that are awaited. Unless the shard stalls, the others hold nothing up from now on, since what
    /// would make room for them may need a save.
    fn fail(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: FileId, errno: i32) {
        let holds = self.holds().filter(|_| self.stall_ends_at.is_some_and(|at| cx.now < at));
        self.commit(cx, shard_log, id, AppendRecord::Fail);
        let kept = listed(shard_log, id).unplaced.len();
        let outcome = if kept > 0 { Appended::Failed(errno) } else { Appended::Refused };
        // Until that is saved, a successor would make them.
        for asker in self.unwritten.drain(..).filter_map(|it| it.asker.filter(|_| it.holds.is_none())) {
            let reply = Deferred::Reply(asker.session, Reply::Appended { number: asker.request, outcome }.into());
            shard_log.wait_for(Mark::Replicated, self.last_record, reply);
            self.told.extend(asker.work_item.filter(|it| kept > 0 && !self.told.contains(it)));
        }
        self.keep(kept, holds);
        if kept > 0 {
            self.errno = Some(errno);
            self.pause(cx, FAILED_PAUSE);
        }
    }

    fn keep(&mut self, count: usize, holds: Option<Lsn>) {
        let lsn = self.last_record;
        self.unwritten.extend((0..count).map(|_| Unwritten { lsn, asker: None, will_sync: false, holds }));
    }

    fn settle(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        target: AppendTarget,
        mut positions: Vec<Option<u64>>,
    ) {
        let (id, Doubt { holds, .. }) = (target.file, self.doubt.take().expect("it was being settled"));
        // Some may have been added meanwhile.
        positions.resize(listed(shard_log, id).placed.len() + listed(shard_log, id).unplaced.len(), None);
        self.commit(cx, shard_log, id, AppendRecord::Settle { epoch: target.epoch, positions });
        self.keep(listed(shard_log, id).unplaced.len(), holds);
        self.await_save(shard_log);
        (self.sync_at, self.kept_open_until) = (Some(cx.now), Some(cx.now + 2 * SYNC_GAP));
        (self.was_settled, self.has_failed_sync, self.errno) = (true, false, None);
    }

    /// The appends stay for when the file's machine is back. Returns true if there is no more hope of that.
    fn strand(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: FileId, errno: i32) -> bool {
        let doubt = self.doubt.as_mut().expect("it was being settled");
        let (since, home) = (doubt.since, shard_log.shard.home());
        doubt.holds = None;
        if listed(shard_log, id).unplaced.iter().any(|it| matches!(it.duty, Duty::GiveBack(..) | Duty::Defer(..))) {
            self.commit(cx, shard_log, id, AppendRecord::Strand);
        }
        let (is_empty, is_absent) =
            (listed(shard_log, id).is_empty(), io::Error::from_raw_os_error(errno).kind() == io::ErrorKind::NotFound);
        self.errno = Some(errno).filter(|_| !is_empty && !is_absent);
        self.pause(cx, UNREACHABLE_PAUSE);
        let is_hopeless = home == cx.me() || !cx.view.members.contains_key(&home);
        is_hopeless && (is_empty || cx.now - since > retention(cx))
    }

    fn poll_work(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        id: FileId,
        limit: Lsn,
        stays_open: bool,
    ) -> Option<AppendWork> {
        self.kept_open_until.take_if(|at| *at <= cx.now);
        if self.has_failed_sync && self.doubt.is_none() && !self.is_busy {
            // A result may follow those that are unwritten.
            let holds = self.holds();
            self.fail(cx, shard_log, id, EIO);
            self.unwritten.clear();
            self.doubt = Some(Doubt { since: cx.now, holds });
            self.pause(cx, FAILED_PAUSE);
        }
        if self.paused_until.take_if(|at| *at <= cx.now).is_some() {
            shard_log.commit(cx, Record::Settle);
            self.await_save(shard_log);
        }
        let copied = shard_log.copied().filter(|it| it.replicated >= self.proof)?;
        (!self.is_busy && self.paused_until.is_none()).then_some(())?;
        while self.placings.pop_front_if(|(lsn, _)| *lsn <= copied.replicated).is_some() {}

        let (listed, due) =
            (listed(shard_log, id), self.unwritten.partition_point(|it| it.lsn <= copied.replicated.min(limit)));
        let unplaced = listed.unplaced.iter().map(|Unplaced { number, bytes, .. }| (*number, bytes.clone()));
        let is_idle = listed.is_empty() && self.kept_open_until.is_none() && !self.is_syncing;
        let work = if self.doubt.is_some() {
            let (anchor, placed) = (listed.anchor.clone(), listed.placed.iter().cloned().collect());
            let (epoch, unplaced, is_suspect) = (listed.epoch, unplaced.collect(), self.has_failed_sync);
            AppendWork::Settle(Unsettled { epoch, anchor, placed, unplaced, is_suspect })
        } else if due > 0 {
            let logged_before = self.placings.front().map_or(listed.unplaced[0].number, |(_, first)| *first);
            let are_owed = self.unwritten.range(..due).any(|it| it.holds.is_some() || it.asker.is_none());
            AppendWork::Write(Writes { appends: unplaced.take(due).collect(), logged_before, are_owed, stays_open })
        } else {
            (is_idle && copied.saved >= self.last_record).then_some(AppendWork::Close)?
        };
        self.is_busy = true;
        Some(work)
    }

    fn poll_sync(&mut self, now: Time, listed: &AppendedFile) -> Option<AppendWork> {
        self.sync_at.take_if(|at| *at <= now && !self.is_syncing)?;
        let last = listed.placed.back().filter(|_| self.doubt.is_none() && !self.has_failed_sync)?;
        self.is_syncing = true;
        Some(AppendWork::Sync(last.number))
    }
}
