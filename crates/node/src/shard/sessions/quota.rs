//! Keeps requests from filling the disks of a shard's copies. One that does not fit waits a moment for room, and is
//! then refused: what it would have made is an error instead. A routine checkpoint that does not fit is left out.
//! One that goes with a reply may be the only record of what the call did. If every reply has one, the call fails and
//! its worker goes on: nothing shows what it did until a later checkpoint has been kept. Any other such reply, like
//! what a step has read, can be refused only by ending the worker. So it waits for longer first. So does an output
//! snapshot, with all its outputs. If no room comes, those of an optional one leave without it.

use upwell_protocol::session::{Op, PutKind, Request, Warning};
use upwell_protocol::{Body, CallerId, Duration, Failure, Kind, Lsn, Need, SessionId, TaskId, Time, Value};
use upwell_store::tables::Record;

use super::callers::{Caller, Callers};
use super::requests::RequestHandler;
use crate::context::Context;
use crate::shard::execution::output_snapshots;
use crate::shard::log::ShardLog;
use crate::shard::upkeep::price_rerun;

/// Long enough for refs that have just been dropped to free their room on every copy.
const TIMEOUT: Duration = Duration::from_secs(2);
/// The same, where a refusal costs an actor its process.
const LONG_TIMEOUT: Duration = Duration::from_secs(10);
/// The same while a log is being compacted, which others may keep it doing for ever.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_GAP: Duration = Duration::from_millis(100);
/// Anything larger is data, and not just the cost of asking.
const TRIFLE_BYTES: u64 = 1 << 10;
/// Nor are the refs among a submission's arguments data.
const REF_BYTES: u64 = 64;
const MAX_NAMED_BYTES: u64 = 32 << 10;
/// More than any disk has, and too little for a sum to overflow.
const MAX_ASKED_BYTES: u64 = 1 << 60;

/// What the copies have written is in their reports of room this long after it is saved.
const REPORT_LAG: Duration = Duration::from_millis(300);
/// Other shards may be filling the same disks just as fast.
const BURST_RIVALS: u64 = 4;

pub(super) enum Ruling {
    /// Its values may have been replaced by the failure.
    Serve,
    Wait,
    /// For a submission, for an input that has yet to be used, or for a reply, whose call is then left out of any
    /// replay.
    Refuse(Failure),
    /// The worker cannot go on without it, so what it is running fails.
    Abort(Failure),
}

/// What matters of the step that is asking, if one is.
#[derive(Clone, Copy, Default)]
struct Asker {
    is_step: bool,
    is_deterministic: bool,
    is_replaying: bool,
}

/// The inputs that have been let in since the disks' room was last known. They come far faster than it is measured.
#[derive(Default)]
pub(crate) struct Burst {
    size_bytes: u64,
    /// The last time at which some were unsaved, and the record of the last.
    unsaved_at: Time,
    end: Lsn,
}

impl Burst {
    /// The room that they may yet take.
    fn claim_bytes(&mut self, now: Time, shard_log: &ShardLog) -> u64 {
        if !shard_log.is_saved(self.end.min(shard_log.appended())) {
            self.unsaved_at = now;
        } else if now >= self.unsaved_at + REPORT_LAG {
            self.size_bytes = 0;
        }
        BURST_RIVALS * self.size_bytes
    }

    /// Call as the request is served.
    pub fn note(&mut self, now: Time, shard_log: &ShardLog, op: &Op) {
        if let size_bytes @ 1.. = inputs_bytes(op) {
            let end = Lsn(shard_log.appended().0 + 1);
            *self = Burst { size_bytes: self.size_bytes + size_bytes, unsaved_at: now, end };
        }
    }
}

/// Rules on the first request of the caller's backlog that is not ready yet.
pub(super) fn rule(
    cx: &mut Context,
    handler: &mut RequestHandler,
    burst: &mut Burst,
    session: SessionId,
    caller: &mut Caller,
) -> Ruling {
    let request = &mut caller.backlog[caller.ready.len()];
    if let Op::Finish(finish) = &mut request.op
        && request.within.is_some_and(TaskId::is_rerun)
    {
        price_rerun(handler.shard_log.tables().objects(), finish);
    }
    if let Op::Submit { spec, .. } = &request.op
        && handler.reads.is_out_of_room(cx, handler.shard_log, session)
        && matches!(spec.kind, Kind::Task(_) | Kind::Call(_))
        && handler.executor.attempt(session, request.within).is_none_or(|attempt| !attempt.is_replaying())
    {
        let free_mb = cx.disks.of(cx.me()).map_or(0, |space| space.free_bytes / 1_000_000);
        let failure = Failure::OutOfDisk { node: cx.me(), size_bytes: spec.args.len() as u64, free_mb };
        // A step is not told of a refusal, and its history would have each.
        let may_abort = handler.executor.may_abort(handler.shard_log, request.within);
        return if may_abort { Ruling::Abort(failure) } else { Ruling::Refuse(failure) };
    }
    let inputs_bytes = if let Op::MayRecord(size_bytes) = request.op {
        size_bytes.min(MAX_ASKED_BYTES)
    } else {
        inputs_bytes(&request.op)
    };
    let claim_bytes = if inputs_bytes > 0 { inputs_bytes + burst.claim_bytes(cx.now, handler.shard_log) } else { 0 };
    if !cx.disks.may_lack(size_bytes(&request.op).max(claim_bytes)) {
        caller.short_since = None;
        return Ruling::Serve;
    }
    let attempt =
        handler.executor.attempt(session, request.within).map(|attempt| (attempt.step, attempt.is_replaying()));
    let (tables, is_replaying) = (handler.shard_log.tables(), attempt.is_some_and(|(_, replaying)| replaying));
    let is_open = attempt.is_none_or(|(step, _)| {
        tables.work_item(step.work_item).is_some_and(|work_item| work_item.is_open(step.index))
    });
    let step = attempt.and_then(|(step, _)| tables.step(step)).map(|step| &*step.spec);
    let asker =
        step.map_or(Asker::default(), |it| Asker { is_step: true, is_deterministic: it.deterministic, is_replaying });
    let actor =
        handler.executor.actor_on(session).and_then(|actor| tables.work_item(actor)).map(|work_item| work_item.spec());
    let driver = step.or(actor).map(|spec| spec.driver).or(caller.driver.then_some(caller.id));
    let saves_every_call = actor.and_then(|spec| spec.extra_options.as_ref()).is_some_and(|it| it.saves_every_call);
    let may_fail = saves_every_call && step.is_some_and(|it| matches!(it.kind, Kind::Call(_)) && !it.deterministic);
    let class = actor.map(|spec| spec.label.clone()).unwrap_or_default();

    if let Op::OutputSnapshot(output_snapshot) = &request.op {
        let Some(failure) = shortage_for(cx, handler, &output_snapshot.state, Need::Upkeep) else {
            caller.short_since = None;
            return Ruling::Serve;
        };
        let (is_optional, work_item) = (
            output_snapshot.is_optional,
            output_snapshots::work_item_on(handler.executor, session).and_then(|id| tables.work_item(id)),
        );
        // It has waited in vain before, and a wait with each output would keep it from making room.
        let has_waited = work_item.is_some_and(|it| it.why_inexact().is_some() && !it.is_covered());
        // Its outputs so far have rested on its recorded turns, and so may this one.
        let has_only_turns = work_item.is_some_and(|it| it.background().is_some() && !it.has_chain());
        if is_optional && (has_waited || has_only_turns) {
            return Ruling::Refuse(failure);
        }
        let driver = work_item.map(|it| it.spec().driver);
        let text = format!("The outputs of a task or an actor wait for its snapshot, since {failure}.");
        return match make_room(cx, handler, caller, driver, Warning { key: "waiting:room".into(), text }, failure) {
            Ruling::Abort(failure) if is_optional => Ruling::Refuse(failure),
            ruling => ruling,
        };
    }

    let is_logged = is_open && !actor.is_some_and(|spec| spec.keeps_no_history());
    let lack = |size_bytes| cx.disks.shortage(cx.view, handler.shard_log.shard, size_bytes, Need::Upkeep);
    let lack_for_inputs = match &request.op {
        Op::Put { value, kind: PutKind::Input, .. } => shortage_for(cx, handler, value, Need::Upkeep),
        _ if inputs_bytes == 0 || !is_logged || lack(claim_bytes).is_none() => None,
        _ if lack(inputs_bytes).is_none() => return Ruling::Wait,
        _ => lack(inputs_bytes),
    };
    if let Some(failure) = lack_for_inputs {
        if !is_logged {
            return refuse(handler, request, asker, failure);
        }
        let is_question = matches!(request.op, Op::MayRecord(_));
        let raises = is_question && !handler.executor.may_abort(handler.shard_log, request.within);
        let text = format!("A task or call waits to record what it has read, since {failure}.");
        let warning = Warning { key: "no room for inputs".into(), text };
        let is_late = |since: Time| cx.now >= since + TIMEOUT;
        return match caller.short_since.filter(|since| raises && is_late(*since)) {
            Some(since) if !is_passing(cx, handler.shard_log, &failure, since) => Ruling::Refuse(failure),
            _ => match make_room(cx, handler, caller, driver, warning, failure) {
                Ruling::Abort(failure) if !is_question && inputs_bytes > 0 && is_anothers_doing(cx, &failure) => {
                    Ruling::Wait
                }
                ruling => ruling,
            },
        };
    }

    let refusal = shortage_for_data(cx, handler, &request.op, asker);
    let skip = state_of(&mut request.op).and_then(|state| shortage_for(cx, handler, state.as_ref()?, Need::Upkeep));
    if refusal.is_none() && skip.is_none() {
        caller.short_since = None;
        return Ruling::Serve;
    }
    if caller.short_since.is_none() {
        handler.shard_log.snapshots.want_room(cx.now);
    }
    handler.executor.give_up_retained_logs(cx, handler.shard_log);
    // Such a checkpoint is tried again later, and holds up its actor's replies meanwhile.
    let is_routine = matches!(request.op, Op::Checkpoint { .. });
    let since = caller.short_since.unwrap_or(cx.now);
    let is_passing = refusal.as_ref().or(skip.as_ref()).is_some_and(|it| is_passing(cx, handler.shard_log, it, since));
    if !is_routine && (cx.now < *caller.short_since.get_or_insert(cx.now) + TIMEOUT || is_passing) {
        return Ruling::Wait;
    }
    let fails = skip.clone().filter(|_| !is_routine && may_fail);
    if let Some(failure) = skip.clone().filter(|_| !is_routine && fails.is_none()) {
        let text = format!("A reply of {class} waits for its checkpoint, since {failure}.");
        let warning = Warning { key: format!("waits for room:{class}"), text };
        return wait_or_abort(cx, handler, caller, driver, warning, failure);
    }

    let mut warnings = Vec::new();
    if let Some(failure) = skip {
        let cost = if fails.is_some() { "The call raises OutOfDiskError" } else { "Its recovery would take longer" };
        let text = format!("A checkpoint of {class} was skipped, since {failure}. {cost}.");
        warnings.push(Warning { key: format!("no room:{class}"), text });
        let blob = state_of(&mut request.op).and_then(Option::take).and_then(|state| state.blob().copied());
        blob.into_iter().for_each(|blob| handler.blob_replicator.let_go(handler.shard_log, blob.id));
    }
    // A driver that waits for the answer needs no warning, as its call raises.
    if let (Some(failure), Op::Put { kind: PutKind::File, .. }) = (&refusal, &request.op) {
        let text = format!("A large file is not recorded, since {failure}. A replay would read it anew.");
        warnings.push(Warning { key: "no room for an input".into(), text });
    } else if let Some(failure) = refusal.as_ref().filter(|_| asker.is_step || !request.confirm) {
        let text =
            format!("Some puts, submissions or results were refused, and raise OutOfDiskError, since {failure}.");
        warnings.push(Warning { key: "no room".into(), text });
    }
    for (driver, warning) in driver.into_iter().cycle().zip(warnings) {
        handler.shard_log.commit(cx, Record::Warn(driver, warning));
    }
    if let (Some(failure), Op::Finish(finish)) = (fails, &mut request.op) {
        let blobs = finish.results.drain(..).filter_map(|result| Some(result.blob()?.id));
        blobs.for_each(|blob| handler.blob_replicator.let_go(handler.shard_log, blob));
        return Ruling::Refuse(failure);
    }
    refusal.map_or(Ruling::Serve, |failure| refuse(handler, request, asker, failure))
}

/// And waits for that, as [`wait_or_abort`] does.
fn make_room(
    cx: &mut Context,
    handler: &mut RequestHandler,
    caller: &mut Caller,
    driver: Option<CallerId>,
    warning: Warning,
    failure: Failure,
) -> Ruling {
    if caller.short_since.is_none() {
        handler.shard_log.snapshots.want_room(cx.now);
    }
    handler.executor.give_up_retained_logs(cx, handler.shard_log);
    wait_or_abort(cx, handler, caller, driver, warning, failure)
}

fn wait_or_abort(
    cx: &mut Context,
    handler: &mut RequestHandler,
    caller: &mut Caller,
    driver: Option<CallerId>,
    warning: Warning,
    failure: Failure,
) -> Ruling {
    let since = *caller.short_since.get_or_insert(cx.now);
    let waited = cx.now - since;
    if let Some(driver) = driver.filter(|_| waited >= TIMEOUT && !std::mem::replace(&mut caller.has_told_of_wait, true))
    {
        handler.shard_log.commit(cx, Record::Warn(driver, warning));
    }
    if waited < LONG_TIMEOUT || is_passing(cx, handler.shard_log, &failure, since) {
        Ruling::Wait
    } else {
        Ruling::Abort(failure)
    }
}

/// Whether the node has next to nothing on the disk that is full. To fail its work would then make no room.
fn is_anothers_doing(cx: &Context, shortage: &Failure) -> bool {
    let Failure::OutOfDisk { node, .. } = *shortage else { return false };
    cx.disks.of(node).is_some_and(|space| space.is_full() && space.own_bytes() < space.reserve_bytes / 8)
}

/// Nothing is refused while room is being made for it.
fn is_passing(cx: &mut Context, shard_log: &ShardLog, shortage: &Failure, since: Time) -> bool {
    let Failure::OutOfDisk { node, .. } = *shortage else { return false };
    let is_compacting =
        cx.disks.is_making_room(cx.now, node) || shard_log.snapshots.is_making_room(cx, shard_log.shard, since);
    cx.disks.expects_relief(cx.view, node) || (is_compacting && cx.now - since < COMPACTION_TIMEOUT)
}

/// Of what a step has read, if that is more than a trifle.
fn inputs_bytes(op: &Op) -> u64 {
    match op {
        Op::Inputs { piece, .. } | Op::Turns(piece) if piece.len() as u64 > TRIFLE_BYTES => piece.len() as u64,
        _ => 0,
    }
}

fn size_bytes(op: &Op) -> u64 {
    match op {
        Op::Submit { spec, .. } => spec.args.len() as u64,
        Op::Put { value, .. } | Op::Checkpoint { state: Some(value), .. } => value.size_bytes(),
        Op::OutputSnapshot(output_snapshot) => output_snapshot.state.size_bytes(),
        Op::Yield(yielded) => yielded.item.as_ref().map_or(0, Value::size_bytes),
        Op::Finish(finish) => {
            finish.results.iter().chain(&finish.checkpoint).map(Value::size_bytes).fold(0, u64::saturating_add)
        }
        _ => 0,
    }
}

/// The request's checkpoint, if that is a blob. A smaller one frees more of the log than it takes.
fn state_of(op: &mut Op) -> Option<&mut Option<Value>> {
    let state = match op {
        Op::Checkpoint { state, .. } => state,
        Op::Finish(finish) => &mut finish.checkpoint,
        _ => return None,
    };
    state.as_ref().is_some_and(|state| state.blob().is_some()).then_some(state)
}

/// A small result lets its work item end. One that has only lineage is not written, and a deterministic one that is
/// inline may have been shown already.
fn may_refuse(result: &Value, asker: Asker) -> bool {
    match &result.body {
        Body::Blob(blob) => blob.rebuild_us == 0,
        Body::Inline(bytes) => bytes.len() as u64 > TRIFLE_BYTES && !asker.is_deterministic,
        Body::Failure(_) => false,
    }
}

fn shortage_for(cx: &Context, handler: &RequestHandler, value: &Value, need: Need) -> Option<Failure> {
    let lack = |size_bytes, need| cx.disks.shortage(cx.view, handler.shard_log.shard, size_bytes, need);
    match value.blob().map(|blob| blob.id) {
        Some(blob) if handler.shard_log.tables().objects().contains(blob.object()) => None,
        // It is counted already, but others may have taken the room that it was let in for.
        Some(blob) if let Some(is_copied) = handler.blob_replicator.progress(blob) => {
            lack(0, Need::Upkeep).filter(|_| !is_copied).and_then(|_| lack(value.size_bytes(), Need::Upkeep))
        }
        None if need == Need::Data => lack(value.size_bytes(), Need::Log),
        _ => lack(value.size_bytes(), need),
    }
}

fn shortage_for_data(cx: &Context, handler: &RequestHandler, op: &Op, asker: Asker) -> Option<Failure> {
    let need_of = |size_bytes| if size_bytes > TRIFLE_BYTES { Need::Data } else { Need::Control };
    // An error is no data, and may be what tells the program to make room.
    let need_for = |result: &Value| if result.is_error && result.blob().is_none() { Need::Control } else { Need::Data };
    let for_results = |results: &[Value]| {
        results
            .iter()
            .filter(|result| may_refuse(result, asker))
            .find_map(|it| shortage_for(cx, handler, it, need_for(it)))
    };
    match op {
        Op::Submit { spec, .. } if !asker.is_replaying => {
            let may_refuse = matches!(spec.kind, Kind::Task(_) | Kind::Call(_));
            let size_bytes = spec.args.len() as u64;
            let named_bytes = (REF_BYTES * spec.holds().count() as u64).min(MAX_NAMED_BYTES);
            let need = match size_bytes {
                ..=TRIFLE_BYTES => Need::Control,
                _ if size_bytes <= TRIFLE_BYTES + named_bytes => Need::Refs,
                _ => Need::Log,
            };
            cx.disks.shortage(cx.view, handler.shard_log.shard, size_bytes, need).filter(|_| may_refuse)
        }
        Op::Put { kind: PutKind::Input, .. } => None,
        Op::Put { value, kind, .. } if *kind != PutKind::Code || value.blob().is_some() => {
            shortage_for(cx, handler, value, need_of(value.size_bytes()))
        }
        Op::Yield(yielded) => for_results(yielded.item.as_slice()),
        Op::Finish(finish) => for_results(&finish.results),
        _ => None,
    }
}

fn refuse(handler: &mut RequestHandler, request: &mut Request, asker: Asker, failure: Failure) -> Ruling {
    let mut replace = |value: &mut Value| {
        let blob = std::mem::replace(value, failure.clone().into()).blob().copied();
        blob.into_iter().for_each(|blob| handler.blob_replicator.let_go(handler.shard_log, blob.id));
    };
    match &mut request.op {
        Op::Put { value, .. } => replace(value),
        Op::Yield(yielded) => yielded.item.iter_mut().for_each(replace),
        Op::Finish(finish) => finish.results.iter_mut().filter(|result| may_refuse(result, asker)).for_each(replace),
        _ => return Ruling::Refuse(failure),
    }
    Ruling::Serve
}

/// Has the requests that are waiting, for room or for their copies, looked at again while room is short.
#[derive(Default)]
pub(crate) struct QuotaTimer(Option<Time>);

impl QuotaTimer {
    pub fn poll(&mut self, now: Time, callers: &Callers) -> Vec<SessionId> {
        let waiting = callers.iter().filter(|(_, caller)| !caller.backlog.is_empty()).map(|(session, _)| session);
        let mut due: Vec<_> = self.0.take_if(|at| *at <= now).map(|_| waiting.collect()).unwrap_or_default();
        due.sort_unstable();
        due
    }

    pub fn set(&mut self, now: Time) {
        self.0.get_or_insert(now + RETRY_GAP);
    }

    /// Call once all else has acted.
    pub fn arm(&mut self, cx: &Context, callers: &Callers) {
        if cx.disks.may_lack(0) && callers.iter().any(|(_, caller)| !caller.backlog.is_empty()) {
            self.set(cx.now);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0
    }
}
