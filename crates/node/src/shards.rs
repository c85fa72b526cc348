//! The shards of which a node is the primary, how it comes by them and loses them, and which session is with which.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::session::{Reply, Request};
use upwell_protocol::watch::{Subject, What};
use upwell_protocol::{BlobId, CallerId, Epoch, Lsn, Map, SessionId, ShardId, Time, Value};
use upwell_store::copies::Contents;

use crate::context::{Commons, Context};
use crate::replay::{Inheritance, Product, Purpose};
use crate::shard::Shard;
use crate::{Output, Replay, Replayed};

/// Callers' serials start anywhere below this, so that an ID from another cluster is unlikely to mean something here.
const FIRST_SERIALS: u64 = 1 << 28;

pub(crate) struct Shards {
    led: BTreeMap<ShardId, Shard>,
    /// Those that the node has been promoted to, and whose logs are being replayed.
    promotions: BTreeMap<ShardId, Promotion>,
    sessions: Map<SessionId, ShardId>,
    first_serial: u32,
}

struct Promotion {
    epoch: Epoch,
    /// How far the log has been saved meanwhile.
    saved: Option<Lsn>,
    since: Time,
}

impl Shards {
    pub fn new(seed: u64) -> Self {
        let first_serial = (seed % FIRST_SERIALS) as u32;
        Shards { led: BTreeMap::new(), promotions: BTreeMap::new(), sessions: Map::default(), first_serial }
    }

    pub fn get(&self, id: ShardId) -> Option<&Shard> {
        self.led.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Shard> {
        self.led.values()
    }

    pub fn hold(&self, blob: BlobId) -> bool {
        self.iter().any(|shard| shard.holds(blob))
    }

    /// Does nothing unless this node is the shard's primary.
    pub fn with(&mut self, now: Time, commons: &mut Commons, id: ShardId, act: impl FnOnce(&mut Shard, &mut Context)) {
        if let (Some(shard), Some(mut cx)) = (self.led.get_mut(&id), commons.lend(now)) {
            shard.act(&mut cx, act);
        }
    }

    pub fn each(&mut self, now: Time, commons: &mut Commons, act: impl Fn(&mut Shard, &mut Context)) {
        if let Some(mut cx) = commons.lend(now) {
            self.led.values_mut().for_each(|shard| shard.act(&mut cx, &act));
        }
    }

    pub fn promote(&mut self, now: Time, commons: &mut Commons, id: ShardId, epoch: Epoch, contents: Contents) {
        let cx = commons.lend(now).expect("only a view promotes");
        let replay = Replay::new(&cx, id, epoch, contents, Purpose::Promotion);
        self.promotions.insert(id, Promotion { epoch, saved: None, since: now });
        if commons.copies.is_large(id) {
            commons.outbox.push(Output::Replay(replay));
        } else {
            self.handle_replayed(now, commons, replay.run());
        }
    }

    pub fn demote(&mut self, now: Time, commons: &mut Commons, id: ShardId) {
        self.promotions.remove(&id);
        for session in self.led.remove(&id).iter().flat_map(Shard::sessions) {
            commons.outbox.push(Output::Close(session));
        }
        commons.blobs.suspect_all(now);
    }

    /// The node's life is over, and its sessions end with it.
    pub fn clear(&mut self) {
        self.led.clear();
        self.promotions.clear();
    }

    pub fn handle_saved(&mut self, now: Time, commons: &mut Commons, id: ShardId, through: Lsn) {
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
            Product::Inheritance(inheritance) if let Some(mut cx) = commons.lend(now) => {
                self.take_over(&mut cx, id, epoch, *inheritance);
            }
            Product::Inheritance(_) => {}
        }
    }

    fn take_over(&mut self, cx: &mut Context, id: ShardId, epoch: Epoch, inheritance: Inheritance) {
        let promotion = self.promotions.extract_if(id..=id, |_, awaited| awaited.epoch == epoch).next();
        let Some((_, Promotion { saved, since, .. })) = promotion else { return };
        if epoch > Epoch(1) {
            let (jobs, took_us) = (inheritance.tables.job_count() as u64, (cx.now - since).as_micros() as u64);
            cx.chronicle.note(cx.now, Subject::Shard(id), What::TakenOver { jobs, took_us });
        }
        let first = CallerId { shard: id, epoch, serial: self.first_serial };
        self.led.insert(id, Shard::recover(cx, first, inheritance, saved));
    }

    pub fn admit_worker(&mut self, now: Time, commons: &mut Commons, session: SessionId) {
        let home = commons.outbox.me.node.shard();
        self.sessions.insert(session, home);
        self.with(now, commons, home, |shard, cx| shard.reception().admit_worker(cx, session));
    }

    /// A driver whose shard is not here is told where it is.
    pub fn admit_driver(&mut self, now: Time, commons: &mut Commons, session: SessionId, resume: Option<CallerId>) {
        let me = commons.outbox.me;
        let id = resume.map_or(me.node.shard(), |caller| caller.shard);
        if self.led.contains_key(&id) {
            self.sessions.insert(session, id);
            return self.with(now, commons, id, |shard, cx| shard.reception().admit_driver(cx, session, resume));
        }
        let primary = commons.view.as_ref().and_then(|view| view.primary(id)).filter(|primary| *primary != me);
        commons.outbox.push(Output::Reply { session, reply: Reply::Redirect(primary) });
        commons.outbox.push(Output::Close(session));
    }

    pub fn handle_request(&mut self, now: Time, commons: &mut Commons, session: SessionId, request: Request) {
        if let Some(&id) = self.sessions.get(&session) {
            self.with(now, commons, id, |shard, cx| shard.reception().handle_request(cx, session, request));
        }
    }

    pub fn handle_closed(&mut self, now: Time, commons: &mut Commons, session: SessionId, for_good: bool) {
        if let Some(id) = self.sessions.remove(&session) {
            self.with(now, commons, id, |shard, cx| shard.reception().handle_closed(cx, session, for_good));
        }
    }

    /// Takes back the replies of this turn that would lend a blob which has just been found damaged, and all behind them.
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
            if let Some(&id) = self.sessions.get(&session) {
                self.with(now, commons, id, |shard, cx| shard.reception().break_off(cx, session));
            }
        }
    }

    /// The node has closed the session itself.
    pub fn forget(&mut self, session: SessionId) {
        self.sessions.remove(&session);
    }
}
