//! What a primary knows of one file's appends beyond what the log has, and what it is to do next about them.

use std::collections::VecDeque;
use std::io;

use upwell_protocol::appends::{Appended, FileId, Receipt};
use upwell_protocol::session::Reply;
use upwell_protocol::{Duration, Lsn, SessionId, TaskId, Time, earliest};
use upwell_store::tables::appends::{AppendRecord, AppendedFile, Duty, Unplaced};
use upwell_store::tables::{Record, StepId};

use super::runs::Runs;
use super::{AT_ONCE, AppendAsker, Deferred, Mark, ShardLog, retention};
use crate::context::Context;
use crate::{AppendOutcome, AppendTarget, AppendWork, Unsettled, Writes};

/// A file is synced this long after it was written to, and rests this long after that.
const SYNC_GAP: Duration = Duration::from_millis(250);
const FENCED_PAUSE: Duration = Duration::from_millis(10);
const FAILED_PAUSE: Duration = Duration::from_secs(1);
/// A stall must end, since it holds up whatever work could make room.
const MAX_STALL: Duration = Duration::from_secs(30);
const UNREACHABLE_PAUSE: Duration = Duration::from_secs(5);
/// A disk that takes longer over a job *hangs*.
const MAX_JOB_TIME: Duration = Duration::from_secs(10);
/// It counts as hanging this soon if the log is held for a dead worker's appends.
const SLOW_JOB_TIME: Duration = Duration::from_secs(1);
const EIO: i32 = 5;

#[derive(Default)]
pub(super) struct File {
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
    /// Of the job that is under way.
    hangs_at: Option<Time>,
    slows_at: Option<Time>,
    is_busy: bool,
    /// Its disk has not answered a job, which may be another file's.
    is_hung: bool,
    /// Once a write has succeeded.
    is_steady: Option<bool>,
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
    /// Its worker has gone on without it, and nothing has gone wrong yet.
    is_deferred: bool,
    /// Its worker has gone, and had made an output since.
    is_overtaken: bool,
    /// The first record that does not count as saved before this has been tried.
    holds: Option<Lsn>,
}

pub(super) fn listed(shard_log: &ShardLog, id: FileId) -> &AppendedFile {
    &shard_log.tables().appends().files[&id]
}

pub(super) fn answer(cx: &mut Context, asker: AppendAsker, outcome: Appended) {
    cx.reply(asker.session, Reply::Appended { number: asker.request, outcome });
}

impl File {
    pub fn inherit(now: Time, listed: &AppendedFile, end: Lsn) -> Self {
        let doubt = Doubt { since: now, holds: (!listed.is_empty()).then_some(end) };
        File { doubt: Some(doubt), proof: end, ..File::default() }
    }

    pub fn is_doubted(&self) -> bool {
        self.doubt.is_some()
    }

    pub fn is_sound(&self) -> bool {
        self.errno.is_none() && self.doubt.is_none() && !self.is_hung && !self.has_failed_sync
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_ends_at.is_some() && self.holds().is_some()
    }

    pub fn holds(&self) -> Option<Lsn> {
        self.doubt.and_then(|it| it.holds).or_else(|| self.unwritten.iter().filter_map(|it| it.holds).min())
    }

    /// The first that a later append to that file must not overtake.
    pub fn first_ahead_of(&self, is_on_same_disk: bool) -> Option<Lsn> {
        self.unwritten.iter().find(|it| it.holds.is_some() || (it.is_deferred && is_on_same_disk)).map(|it| it.lsn)
    }

    pub fn has_deferred(&self) -> bool {
        self.holds().is_some() || self.unwritten.iter().any(|it| it.is_deferred)
    }

    /// The last of the worker's deferred appends. Those that hold the log count only `with_holding`.
    pub fn last_deferred_by(&self, worker: SessionId, with_holding: bool) -> Option<Lsn> {
        let is_its = |it: &&Unwritten| it.asker.is_some_and(|it| it.session == worker);
        let counts = |it: &&Unwritten| it.is_deferred && (with_holding || it.holds.is_none());
        self.unwritten.iter().rev().filter(counts).find(is_its).map(|it| it.lsn)
    }

    /// Whether the work item takes an append for made that is missing, and has been given no error.
    pub fn is_late(&self, shard_log: &ShardLog, id: FileId, work_item: impl Fn() -> Option<TaskId>) -> bool {
        if self.errno.is_none() && !self.is_hung && !(self.was_settled && self.doubt.is_none()) {
            return false;
        }
        let owner = work_item().filter(|it| !self.told.contains(it));
        listed(shard_log, id).unplaced.iter().any(|it| match it.duty {
            Duty::Late(step) => Some(step.work_item) == owner,
            Duty::Defer(step, _) => Some(step.work_item) == owner && self.doubt.is_some(),
            _ => false,
        })
    }

    /// For the append that has just been logged, in a transaction that begins with the record `first`. Returns that
    /// if it holds the log.
    pub fn add(&mut self, asker: AppendAsker, first: Lsn, is_deferred: bool, will_sync: bool) -> Option<Lsn> {
        let lsn = self.last_record;
        // In a doubt, only an error or a hang makes its work item late.
        let may_hold = match self.doubt {
            Some(_) => self.errno.is_none() && !self.is_hung,
            None => self.is_steady == Some(true) && self.is_sound(),
        };
        let holds = (is_deferred && may_hold).then_some(first);
        match &mut self.doubt {
            Some(doubt) => doubt.holds = doubt.holds.or(holds),
            None => self.unwritten.push_back(Unwritten {
                lsn,
                asker: Some(asker),
                will_sync,
                is_deferred,
                is_overtaken: false,
                holds,
            }),
        }
        // It need not wait for the next try at those that have failed. Its own save is proof enough.
        if (self.errno.is_some() || self.doubt.is_some()) && self.paused_until.take().is_some() {
            self.proof = lsn;
        }
        holds
    }

    /// The step's next attempt takes its appends for made, so from now on they hold the log.
    pub fn remove_worker(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        runs: &Runs,
        id: FileId,
        worker: SessionId,
    ) {
        for index in 0..self.unwritten.len() {
            let it = &mut self.unwritten[index];
            if it.asker.take_if(|it| it.session == worker).is_none() {
                continue;
            }
            it.is_overtaken = runs.has_output_since(worker, it.lsn);
            if it.holds.is_none() {
                let number = listed(shard_log, id).unplaced[index].number;
                self.commit(cx, shard_log, id, AppendRecord::Keep(number));
                self.unwritten[index].holds = (!self.is_hung).then_some(self.last_record);
            }
        }
    }

    /// Returns true if the log is to forget the file.
    pub fn handle(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        runs: &mut Runs,
        target: AppendTarget,
        outcome: AppendOutcome,
    ) -> bool {
        let id = target.file;
        match outcome {
            AppendOutcome::Synced(_) | AppendOutcome::SyncFailed => self.is_syncing = false,
            _ => (self.is_busy, self.hangs_at, self.slows_at) = Default::default(),
        }
        match outcome {
            AppendOutcome::Written { position, size_bytes, errno, is_steady } => {
                self.place(cx, shard_log, runs, id, position, size_bytes);
                (self.errno, self.is_steady) = (None, errno.map_or(Some(is_steady), |_| self.is_steady));
                match errno {
                    Some(errno) => {
                        if self.may_be_overtaken() && self.is_overtaken(shard_log, runs, id) {
                            self.stall_ends_at.get_or_insert(cx.now + MAX_STALL);
                        }
                        self.fail(cx, shard_log, runs, id, errno)
                    }
                    None => (self.told, self.stall_ends_at) = Default::default(),
                }
            }
            AppendOutcome::Fenced => self.pause(cx, FENCED_PAUSE),
            AppendOutcome::Settled(positions) => self.settle(cx, shard_log, target, positions),
            AppendOutcome::Unreachable(errno) => return self.strand(cx, shard_log, id, errno),
            AppendOutcome::Synced(last) => {
                self.commit(cx, shard_log, id, AppendRecord::Sync(last));
                self.kept_open_until = Some(cx.now + SYNC_GAP);
            }
            AppendOutcome::SyncFailed => self.has_failed_sync = true,
            AppendOutcome::Closed => return listed(shard_log, id).is_empty(),
        }
        false
    }

    pub fn handle_receipt(&mut self, cx: &mut Context, shard_log: &mut ShardLog, receipt: Receipt) {
        let is_news = listed(shard_log, receipt.file).placed.front().is_some_and(|it| it.number <= receipt.number);
        if is_news && self.doubt.is_none() && !self.has_failed_sync {
            self.commit(cx, shard_log, receipt.file, AppendRecord::Sync(receipt.number));
        }
    }

    /// It is given once.
    pub fn take_warning(&mut self, shard_log: &ShardLog, id: FileId) -> Option<String> {
        let errno = self.errno.filter(|_| !std::mem::replace(&mut self.has_warned, true))?;
        Some(format!(
            "Appends to {} cannot be written: {}. They are kept, and will be added to it as soon as they can be. \
             Until then, the work that made them waits, unless one has raised that error.{}",
            String::from_utf8_lossy(&listed(shard_log, id).path),
            io::Error::from_raw_os_error(errno),
            self.stall_ends_at.map_or(String::new(), |_| format!(
                " Some of it has gone on already, so all of this node's work waits, for {} s at most.",
                MAX_STALL.as_secs()
            )),
        ))
    }

    /// Returns a warning if its job has just taken too long.
    pub fn poll_hang(&mut self, now: Time, shard_log: &ShardLog, id: FileId) -> Option<String> {
        self.slows_at.take_if(|at| *at <= now);
        self.hangs_at.take_if(|at| *at <= now)?;
        Some(format!(
            "The disk of {} has not answered for {} s. Work that appends to files there waits until it does.",
            String::from_utf8_lossy(&listed(shard_log, id).path),
            MAX_JOB_TIME.as_secs()
        ))
    }

    pub fn is_slow(&self) -> bool {
        self.is_busy && self.slows_at.is_none()
    }

    /// Whether it holds the log only so that a replay finds a dead worker's appends made.
    pub fn holds_for_replay(&self) -> bool {
        !self.may_be_overtaken() && self.doubt.is_none() && self.holds().is_some()
    }

    /// An earlier primary may have found it steady.
    fn may_be_overtaken(&self) -> bool {
        self.is_steady != Some(false)
    }

    /// From now on its appends hold up only the work that made them, unless some of that has gone on already.
    pub fn hang(&mut self, cx: &mut Context, shard_log: &mut ShardLog, runs: &Runs, id: FileId) {
        self.is_hung = true;
        if self.doubt.is_some() {
            self.give_back_doubted(cx, shard_log, id);
        } else if !(self.may_be_overtaken() && self.is_overtaken(shard_log, runs, id)) {
            self.unwritten.iter_mut().for_each(|it| it.holds = None);
        }
    }

    pub fn end_hang(&mut self) {
        self.is_hung = false;
    }

    /// The log must forget it before the node can close it.
    pub fn hurry_closing(&self, shard_log: &mut ShardLog) {
        shard_log.flush_by(Mark::Saved, self.last_record, AT_ONCE);
    }

    /// Whether all is synced, and no more is expected for now.
    pub fn is_idle(&self, listed: &AppendedFile, is_in_run: bool) -> bool {
        let lingers = self.kept_open_until.is_some() && (is_in_run || self.was_settled);
        listed.is_empty() && !lingers && !self.is_syncing && !self.is_busy && self.doubt.is_none()
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.paused_until,
            self.kept_open_until,
            self.slows_at,
            self.hangs_at,
            self.sync_at.filter(|_| !self.is_syncing),
        ])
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
            (None, Duty::Defer(step, _) | Duty::Late(step)) => it.is_overtaken || !is_open(*step),
            (None, _) => it.is_overtaken,
        })
    }

    pub fn commit(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: FileId, record: AppendRecord) {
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
                match it.is_deferred {
                    true => runs.note_outcome(asker.session, id, asker.request, outcome),
                    false => answer(cx, asker, outcome),
                }
            }
        }
        self.unwritten.drain(..self.unwritten.len() - listed.unplaced.len());
    }

    /// Gives back those that are awaited. Unless the shard stalls, the others hold nothing up from now on, since what
    /// would make room for them may need a save.
    fn fail(&mut self, cx: &mut Context, shard_log: &mut ShardLog, runs: &mut Runs, id: FileId, errno: i32) {
        let holds = self.holds().filter(|_| self.stall_ends_at.is_some_and(|at| cx.now < at));
        self.commit(cx, shard_log, id, AppendRecord::Fail);
        let kept = listed(shard_log, id).unplaced.len();
        let outcome = if kept > 0 { Appended::Failed(errno) } else { Appended::Refused };
        // Until that is saved, a successor would make them.
        for asker in self.unwritten.drain(..).filter_map(|it| it.asker.filter(|_| !it.is_deferred)) {
            let reply = Deferred::Reply(asker.session, Reply::Appended { number: asker.request, outcome }.into());
            shard_log.wait_for(Mark::Replicated, self.last_record, reply);
            // It has no receipt by which to close the file.
            runs.leave(id, asker.session);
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
        self.unwritten.extend((0..count).map(|_| Unwritten {
            is_overtaken: false,
            lsn,
            asker: None,
            will_sync: false,
            is_deferred: false,
            holds,
        }));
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

    /// The others stay for when the file can be reached.
    fn give_back_doubted(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: FileId) {
        self.doubt.iter_mut().for_each(|doubt| doubt.holds = None);
        if listed(shard_log, id).unplaced.iter().any(|it| matches!(it.duty, Duty::GiveBack(..) | Duty::Defer(..))) {
            self.commit(cx, shard_log, id, AppendRecord::Strand);
        }
    }

    /// Returns true if there is no more hope that the file's machine will be back.
    fn strand(&mut self, cx: &mut Context, shard_log: &mut ShardLog, id: FileId, errno: i32) -> bool {
        let (since, home) = (self.doubt.expect("it was being settled").since, shard_log.shard.home());
        self.give_back_doubted(cx, shard_log, id);
        let (is_empty, is_absent) =
            (listed(shard_log, id).is_empty(), io::Error::from_raw_os_error(errno).kind() == io::ErrorKind::NotFound);
        self.errno = Some(errno).filter(|_| !is_empty && !is_absent);
        self.pause(cx, UNREACHABLE_PAUSE);
        let is_hopeless = home == cx.me() || !cx.view.members.contains_key(&home);
        is_hopeless && (is_empty || cx.now - since > retention(cx))
    }

    pub fn poll_work(
        &mut self,
        cx: &mut Context,
        shard_log: &mut ShardLog,
        runs: &mut Runs,
        id: FileId,
        limit: Lsn,
    ) -> Option<AppendWork> {
        let stays_open = runs.has(id);
        self.kept_open_until.take_if(|at| *at <= cx.now);
        if self.has_failed_sync && self.doubt.is_none() && !self.is_busy {
            // A result may follow those that are unwritten.
            let holds = self.holds();
            self.fail(cx, shard_log, runs, id, EIO);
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
        let is_idle = !stays_open && self.is_idle(listed, false);
        let work = if self.doubt.is_some() {
            let (anchor, placed) = (listed.anchor.clone(), listed.placed.iter().cloned().collect());
            let (epoch, unplaced, is_suspect) = (listed.epoch, unplaced.collect(), self.has_failed_sync);
            AppendWork::Settle(Unsettled { epoch, anchor, placed, unplaced, is_suspect })
        } else if due > 0 {
            let logged_before = self.placings.front().map_or(listed.unplaced[0].number, |(_, first)| *first);
            let are_owed = self.unwritten.range(..due).any(|it| it.is_deferred || it.asker.is_none());
            AppendWork::Write(Writes { appends: unplaced.take(due).collect(), logged_before, are_owed, stays_open })
        } else {
            (is_idle && copied.saved >= self.last_record).then_some(AppendWork::Close)?
        };
        (self.is_busy, self.hangs_at, self.slows_at) =
            (true, Some(cx.now + MAX_JOB_TIME), Some(cx.now + SLOW_JOB_TIME));
        Some(work)
    }

    pub fn poll_sync(&mut self, now: Time, listed: &AppendedFile) -> Option<AppendWork> {
        self.sync_at.take_if(|at| *at <= now && !self.is_syncing)?;
        let last = listed.placed.back().filter(|_| self.doubt.is_none() && !self.has_failed_sync)?;
        self.is_syncing = true;
        Some(AppendWork::Sync(last.number))
    }
}
