//! The shards of which a node is the primary, how it comes by them and loses them, and which session is with which.
//!
//! Every way into a shard is here, and catches a panic. The shard is then dropped, with its sessions and the records
//! that it had not flushed, just as if its node had died. The [`Supervisor`] says what follows.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::session::{Notice, Reply, Request};
use upwell_protocol::watch::{Account, Query, Subject, What};
use upwell_protocol::{
    BlobId, CallerId, Durability, Duration, Epoch, Map, SessionId, ShardChange, ShardId, Time, Value, Variables, View,
    earliest,
};
use upwell_store::copies::Contents;

use crate::context::{Commons, Context};
use crate::rehearsals::{self, Rehearsals};
use crate::replay::{Inheritance, Product, Purpose};
use crate::shard::{Reached, Shard};
use crate::sleepers::Sleepers;
use crate::supervisor::{Supervisor, Verdict};
use crate::{LastResult, Output, Replay, Replayed, panics};

/// Callers' serials start anywhere below this, so that an ID from another cluster is unlikely to mean something here.
const FIRST_SERIALS: u64 = 1 << 28;

pub(crate) struct Shards {
    led: BTreeMap<ShardId, Shard>,
    sleepers: Sleepers,
    /// Those that the node has been promoted to, and whose logs are being replayed.
    promotions: BTreeMap<ShardId, Promotion>,
    rehearsals: Rehearsals,
    sessions: Map<SessionId, Attachment>,
    first_serial: u32,
    supervisor: Supervisor,
    /// A shard has panicked where it could only be read, and so could not be stopped.
    has_bad_deadline: Cell<bool>,
}

struct Attachment {
    shard: ShardId,
    /// So it has had its welcome, which no other reply may overtake.
    has_asked: bool,
}

struct Promotion {
    epoch: Epoch,
    /// How far the log has been saved meanwhile.
    saved: Option<Reached>,
    since: Time,
    /// Until its replay begins, which waits for a rehearsal that is under way.
    contents: Option<Contents>,
}

fn restart_warning(id: ShardId, message: &str) -> String {
    format!("The shard of node {} met a bug in Upwell, and starts again from its log ({message}).", id.home())
}

impl Shards {
    pub fn new(seed: u64) -> Self {
        let first_serial = (seed % FIRST_SERIALS) as u32;
        let (led, sleepers, promotions, rehearsals, sessions, supervisor, has_bad_deadline) = Default::default();
        Shards { led, sleepers, promotions, rehearsals, sessions, first_serial, supervisor, has_bad_deadline }
    }

    pub fn get(&self, id: ShardId) -> Option<&Shard> {
        self.led.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Shard> {
        self.led.values()
    }

    pub fn awake(&self) -> impl Iterator<Item = &Shard> {
        self.sleepers.awake.iter().map(|id| &self.led[id])
    }

    pub fn hold(&self, blob: BlobId) -> bool {
        self.iter().any(|shard| shard.holds(blob))
    }

    /// Does nothing unless this node is the shard's primary.
    pub fn with(&mut self, now: Time, commons: &mut Commons, id: ShardId, act: impl FnOnce(&mut Shard, &mut Context)) {
        self.on_behalf_of(None, now, commons, id, |shard, cx| shard.act(cx, act));
    }

    fn on_behalf_of(
        &mut self,
        session: Option<SessionId>,
        now: Time,
        commons: &mut Commons,
        id: ShardId,
        act: impl FnOnce(&mut Shard, &mut Context),
    ) {
        let (Some(shard), Some(mut cx)) = (self.led.get_mut(&id), commons.lend(now)) else { return };
        self.sleepers.wake(id);
        if let Err(message) = panics::catch(|| act(shard, &mut cx)) {
            self.stop(&mut cx, id, session, &message);
        }
    }

    pub fn each(&mut self, now: Time, commons: &mut Commons, act: impl Fn(&mut Shard, &mut Context)) {
        self.led.keys().for_each(|id| self.sleepers.wake(*id));
        self.each_awake(now, commons, act);
    }

    pub fn each_awake(&mut self, now: Time, commons: &mut Commons, act: impl Fn(&mut Shard, &mut Context)) {
        self.visit_awake(now, commons, |shard, cx| shard.act(cx, &act));
    }

    fn visit_awake(&mut self, now: Time, commons: &mut Commons, visit: impl Fn(&mut Shard, &mut Context)) {
        let Some(mut cx) = commons.lend(now) else { return };
        let outcomes = self.sleepers.awake.iter().map(|id| {
            let shard = self.led.get_mut(id).expect("only a shard that is here wakes");
            (*id, panics::catch(|| visit(shard, &mut cx)))
        });
        let panicked: Vec<_> = outcomes.filter_map(|(id, outcome)| Some((id, outcome.err()?))).collect();
        panicked.into_iter().for_each(|(id, message)| self.stop(&mut cx, id, None, &message));
    }

    pub fn poll(&mut self, now: Time, commons: &mut Commons) {
        if self.has_bad_deadline.take() {
            self.each(now, commons, |shard, _| _ = shard.deadline());
        }
        if let Some(mut cx) = commons.lend(now) {
            self.rehearsals.poll(&mut cx, |id| self.promotions.contains_key(&id) || self.led.contains_key(&id));
        }
        self.sleepers.wake_due(now);
        self.visit_awake(now, commons, Shard::poll);
        let home = commons.outbox.me.node.shard();
        if self.sleepers.awake.iter().all(|id| *id == home) {
            return;
        }
        self.sleepers.let_sleep(now, |id| {
            let shard = (id != home).then(|| &self.led[&id])?;
            panics::catch(|| shard.is_at_rest().then(|| shard.deadline())).ok().flatten()
        });
    }

    /// What to ask of the coordinator, for the shards that have panicked.
    pub fn poll_restarts(&mut self, now: Time, view: &View) -> Vec<ShardChange> {
        self.supervisor.poll(now, view)
    }

    pub fn deadline(&self) -> Option<Time> {
        let deadlines = self.awake().map(Shard::deadline).chain([self.sleepers.deadline(), self.supervisor.deadline()]);
        panics::catch(|| earliest(deadlines)).unwrap_or_else(|_| {
            self.has_bad_deadline.set(true);
            Some(Time(0))
        })
    }

    /// A watcher changes nothing, so a panic costs only the rest of that shard's answer.
    pub fn inspect(&self, now: Time, commons: &Commons, query: &Query, account: &mut Account) {
        self.iter().for_each(|shard| _ = panics::catch(|| shard.inspect(now, &commons.blobs, query, account)));
    }

    /// The shard has panicked, while serving `session` if there is one.
    fn stop(&mut self, cx: &mut Context, id: ShardId, session: Option<SessionId>, message: &str) {
        let shard = self.led.remove(&id).expect("only a shard that is here acts");
        self.sleepers.forget(id);
        let verdict = self.judge(cx, id, shard.epoch(), session.and_then(|it| shard.driver_on(it)), message);
        for (other, Attachment { has_asked, .. }) in self.sessions.extract_if(|_, it| it.shard == id) {
            let last_word = match verdict {
                _ if !has_asked || shard.driver_on(other).is_none() => None,
                Verdict::EndDriver if session == Some(other) => {
                    Some(Reply::Terminated(format!("its requests keep meeting a bug in Upwell ({message})")))
                }
                Verdict::EndDriver | Verdict::Restart => {
                    Some(Reply::Notice(Notice::Warning(restart_warning(id, message))))
                }
                Verdict::Quarantine if cx.view.cluster_config.durability == Durability::None => {
                    Some(Reply::Terminated(format!("it has met a bug in Upwell ({message})")))
                }
                // The driver finds out from the view, and is told what can be done.
                Verdict::Quarantine => None,
            };
            last_word.into_iter().for_each(|reply| cx.reply(other, reply));
            cx.outbox.push(Output::Close(other));
        }
        cx.blobs.suspect_all(cx.now);
    }

    fn judge(
        &mut self,
        cx: &mut Context,
        id: ShardId,
        epoch: Epoch,
        driver: Option<CallerId>,
        message: &str,
    ) -> Verdict {
        let verdict = self.supervisor.handle_panic(cx.now, cx.view, (id, epoch), driver, message);
        let outcome = match verdict {
            Verdict::Restart => "starts again from its log",
            Verdict::EndDriver => "starts again without the driver that caused it",
            Verdict::Quarantine => "is quarantined",
        };
        cx.outbox.push(Output::Panicked(format!("the shard of node {} panicked, and {outcome}: {message}", id.home())));
        cx.event_buffer.note(cx.now, Subject::Shard(id), What::Panicked(message.to_owned()));
        verdict
    }

    pub fn promote(&mut self, now: Time, commons: &mut Commons, id: ShardId, epoch: Epoch, contents: Contents) {
        let cx = commons.lend(now).expect("only a view promotes");
        if cx.view.is_quarantined(id) {
            return cx.copies.adopt_all_blobs(now, id);
        }
        self.promotions.insert(id, Promotion { epoch, saved: None, since: now, contents: Some(contents) });
        self.begin_replay(now, commons, id);
    }

    fn begin_replay(&mut self, now: Time, commons: &mut Commons, id: ShardId) {
        let promotion = self.promotions.get_mut(&id).filter(|_| !self.rehearsals.is_running(id));
        let Some(((contents, epoch), mut cx)) =
            promotion.and_then(|it| Some((it.contents.take()?, it.epoch))).zip(commons.lend(now))
        else {
            return;
        };
        let rest = self.rehearsals.take(&mut cx, id, epoch, Purpose::Promotion);
        let replay = rest.unwrap_or_else(|| Replay::new(&cx, id, epoch, contents, Purpose::Promotion));
        if commons.copies.bytes_if_large(id).is_some() {
            commons.outbox.push(Output::Replay(replay));
        } else {
            self.handle_replayed(now, commons, replay.run());
        }
    }

    pub fn demote(&mut self, now: Time, commons: &mut Commons, id: ShardId) {
        self.promotions.remove(&id);
        self.sleepers.forget(id);
        if let Some(shard) = self.led.remove(&id) {
            shard.sessions().for_each(|session| commons.outbox.push(Output::Close(session)));
            if let Some(cx) = commons.lend(now).filter(|cx| cx.copies.bytes_if_large(id).is_some()) {
                cx.outbox.push(Output::Replay(Replay::disposal(&cx, id, shard.into_tables())));
            }
        }
        commons.blobs.suspect_all(now);
    }

    /// How long a node that is leaving gives the successors of its shards.
    pub fn allowance(&self, cx: &Context) -> Duration {
        self.led.keys().map(|id| rehearsals::allowance(cx, *id)).max().unwrap_or_default()
    }

    pub fn delays(&mut self, cx: &Context, change: &ShardChange) -> bool {
        matches!(*change, ShardChange::Prove { shard, version, learner }
            if learner.node == shard.home() && self.rehearsals.delays_homecoming(cx, shard, version))
    }

    /// The node's life is over, and its sessions end with it.
    pub fn clear(&mut self) {
        self.led.clear();
        self.sleepers = Sleepers::default();
        self.promotions.clear();
        self.supervisor = Supervisor::default();
    }

    pub fn handle_saved(&mut self, now: Time, commons: &mut Commons, id: ShardId, through: Reached) {
        self.promotions.entry(id).and_modify(|promotion| promotion.saved = Some(through));
        self.with(now, commons, id, |shard, _| shard.handle_saved(through));
    }

    /// The node may have lost the shard since it asked, and even have been given it again.
    pub fn handle_replayed(&mut self, now: Time, commons: &mut Commons, replayed: Replayed) {
        let Replayed { shard: id, epoch, product } = replayed;
        match product {
            Product::Snapshot { at, tables } => {
                self.with(now, commons, id, |shard, cx| shard.handle_snapshot(cx, epoch, at, tables));
            }
            Product::Panic(Purpose::Snapshot, message) => {
                let line = format!("the log of node {}'s shard fails on replay, and is replaced: {message}", id.home());
                commons.outbox.push(Output::Panicked(line));
                self.with(now, commons, id, |shard, cx| shard.handle_failed_snapshot(cx, epoch));
            }
            Product::Rehearsed(rehearsed) => {
                self.rehearsals.handle_end(id, Some(rehearsed));
                self.begin_replay(now, commons, id);
            }
            Product::Panic(Purpose::Rehearsal, _) => {
                self.rehearsals.handle_end(id, None);
                self.begin_replay(now, commons, id);
            }
            Product::Nothing | Product::Panic(Purpose::Disposal, _) => {}
            Product::Inheritance(inheritance) => self.end_promotion(now, commons, id, epoch, Ok(*inheritance)),
            Product::Panic(Purpose::Promotion, message) => self.end_promotion(now, commons, id, epoch, Err(message)),
        }
    }

    fn end_promotion(
        &mut self,
        now: Time,
        commons: &mut Commons,
        id: ShardId,
        epoch: Epoch,
        replayed: Result<Inheritance, String>,
    ) {
        let promotion = self.promotions.extract_if(id..=id, |_, awaited| awaited.epoch == epoch).next();
        let (Some((_, promotion)), Some(mut cx)) = (promotion, commons.lend(now)) else { return };
        match replayed.and_then(|inheritance| panics::catch(|| self.take_over(&mut cx, id, promotion, inheritance))) {
            Ok(()) => {
                if let Some(warning) = self.supervisor.handle_running(now, id).map(|it| restart_warning(id, it)) {
                    self.with(now, commons, id, |shard, cx| shard.warn_drivers(cx, &warning));
                }
            }
            Err(message) => _ = self.judge(&mut cx, id, epoch, None, &message),
        }
    }

    fn take_over(&mut self, cx: &mut Context, id: ShardId, promotion: Promotion, inheritance: Inheritance) {
        let Promotion { epoch, saved, since, .. } = promotion;
        if epoch > Epoch(1) {
            let (work_items, took_us) =
                (inheritance.tables.work_item_count() as u64, (cx.now - since).as_micros() as u64);
            cx.event_buffer.note(cx.now, Subject::Shard(id), What::TakenOver { work_items, took_us });
        }
        let first = CallerId { shard: id, epoch, serial: self.first_serial };
        self.led.insert(id, Shard::recover(cx, first, inheritance, saved));
        self.sleepers.wake(id);
    }

    pub fn admit_worker(&mut self, now: Time, commons: &mut Commons, session: SessionId, variables: Variables) {
        let home = commons.outbox.me.node.shard();
        if !self.led.contains_key(&home) {
            return commons.outbox.push(Output::Close(session));
        }
        self.sessions.insert(session, Attachment { shard: home, has_asked: false });
        self.with(now, commons, home, |shard, cx| shard.session_router().admit_worker(cx, session, variables));
    }

    /// A driver whose shard is not here is told where it is.
    pub fn admit_driver(&mut self, now: Time, commons: &mut Commons, session: SessionId, resume: Option<CallerId>) {
        let me = commons.outbox.me;
        let id = resume.map_or(me.node.shard(), |caller| caller.shard);
        if self.led.contains_key(&id) {
            self.sessions.insert(session, Attachment { shard: id, has_asked: false });
            return self.with(now, commons, id, |shard, cx| shard.session_router().admit_driver(cx, session, resume));
        }
        let primary = commons.view.as_ref().and_then(|view| view.primary(id)).filter(|primary| *primary != me);
        commons.outbox.push(Output::Reply { session, reply: Reply::Redirect(primary) });
        commons.outbox.push(Output::Close(session));
    }

    pub fn handle_request(&mut self, now: Time, commons: &mut Commons, session: SessionId, request: Request) {
        if let Some(attachment) = self.sessions.get_mut(&session) {
            attachment.has_asked = true;
            let id = attachment.shard;
            self.on_behalf_of(Some(session), now, commons, id, |shard, cx| shard.handle_request(cx, session, request));
        }
    }

    pub fn testify(
        &mut self,
        now: Time,
        commons: &mut Commons,
        worker: SessionId,
        is_own_doing: bool,
        is_behind: bool,
    ) {
        if let Some(&Attachment { shard: id, .. }) = self.sessions.get(&worker) {
            self.with(now, commons, id, |shard, _| {
                shard.session_router().handler.executor.crash_evidence.handle_end(worker, is_own_doing, is_behind)
            });
        }
    }

    pub fn note_memory_kill(&mut self, now: Time, commons: &mut Commons, worker: SessionId, kill: crate::MemoryKill) {
        if let Some(&Attachment { shard: id, .. }) = self.sessions.get(&worker) {
            self.with(now, commons, id, |shard, _| {
                shard.session_router().handler.executor.memory_kills.reports.insert(worker, kill);
            });
        }
    }

    /// A worker's shard closes its session, once it has served all that was asked.
    pub fn handle_closed(
        &mut self,
        now: Time,
        commons: &mut Commons,
        session: SessionId,
        for_good: bool,
        last: Option<LastResult>,
    ) {
        let Some(&Attachment { shard: id, .. }) = self.sessions.get(&session) else { return };
        let end = |shard: &mut Shard, cx: &mut Context| shard.session_router().handle_end(cx, session, for_good, last);
        if self.get(id).is_none_or(|shard| shard.driver_on(session).is_some()) {
            self.forget(session);
        }
        self.on_behalf_of(Some(session), now, commons, id, |shard, cx| shard.act(cx, end));
    }

    /// Takes back the replies of this turn that would lend a blob which has just been found damaged, and all behind
    /// them.
    pub fn handle_blob_damaged(&mut self, now: Time, commons: &mut Commons, blob: BlobId) {
        let mut broken = BTreeSet::new();
        commons.outbox.outputs.retain(|output| {
            let Output::Reply { session, reply } = output else { return true };
            if reply.values().filter_map(Value::blob).any(|lent| lent.id == blob) {
                broken.insert(*session);
            }
            !broken.contains(session)
        });
        for session in broken {
            if let Some(&Attachment { shard: id, .. }) = self.sessions.get(&session) {
                self.with(now, commons, id, |shard, cx| shard.session_router().break_off(cx, session));
            }
        }
        // If no record names it yet, no copy need have it, and its writer must be made to write it again.
        self.with(now, commons, blob.owner(), |shard, _| shard.handle_blob_settled(blob));
    }

    pub fn note_told(&mut self, session: SessionId) {
        if let Some(shard) = self.sessions.get(&session).and_then(|it| self.led.get_mut(&it.shard)) {
            shard.note_told(session);
        }
    }

    /// The node has closed the session itself.
    pub fn forget(&mut self, session: SessionId) {
        self.sessions.remove(&session);
    }
}
