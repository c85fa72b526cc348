//! The output snapshots that go with a worker's outputs. Each is a copy of the whole simulated process, with its
//! session.
//!
//! The copies stay with the simulation, and a link of a chain only names its own and the one before it.

use std::collections::BTreeSet;

use upwell_protocol::session::{Op, Run};
use upwell_protocol::{NodeId, ObjectId, Spec, codec};
use upwell_session::{CaptureStage, Delivery, Want};

use super::captures::{UNLOADABLE_PERCENT, is_unfit};
use super::work::Work;
use crate::cluster::HostEvent;
use crate::context::{Context, Event, HostIncarnation};
use crate::oracle::Promise;

/// Of the output snapshots that are due, so many cannot be taken, and so many are bases although they need not be.
const REFUSED_PERCENT: usize = 5;
const NEW_BASE_PERCENT: usize = 10;
const LARGE_PERCENT: usize = 20;

/// It tells a link from any other checkpoint.
const MARK: [u8; 4] = *b"link";

/// The mark, the link's own copy, and that of the link before it.
type Link = ([u8; 4], usize, Option<usize>);

#[derive(Default)]
pub struct Copies {
    processes: Vec<Work>,
    /// How many workers have gone on from one.
    pub restores: usize,
}

#[derive(Clone, Default)]
pub struct OutputSnapshots {
    /// The actor that this process is, unless it may have no output snapshots.
    actor: Option<ObjectId>,
    last: Option<usize>,
    /// It has gone on from an output snapshot, so it has every call in it that was finished.
    is_restored: bool,
}

fn link_in(delivery: &Delivery) -> Option<Link> {
    let link: Link = codec::decode_first(delivery.body.as_ref().ok()?).ok()?.0;
    (link.0 == MARK).then_some(link)
}

impl Work {
    /// A step is beginning.
    pub(super) fn consider_output_snapshots(&mut self, run: &Run, cx: &mut Context) {
        let spec = &run.spec;
        if self.output_snapshots.is_restored && run.finished {
            cx.oracle
                .flag(Promise::ActorCalls, format!("{:?} is run again, though an output snapshot has it", spec.id));
        }
        let is_excluded = spec.deterministic || spec.runs_ahead || self.caller.session.program_of(None).runs_ahead;
        if cx.library.output_snapshot_percent > 0
            && !is_excluded
            && !self.caller.gate.is_older_engine()
            && !spec.keeps_no_history()
            && cx.rng.percent(cx.library.output_snapshot_percent)
        {
            self.output_snapshots.actor = spec.callee().map(|actor| actor.object()).or(Some(spec.id.actor().object()));
            self.caller.session.arm_gate();
        }
    }

    /// Takes an output snapshot if one is due. Returns whether anything has been let out.
    pub(super) fn take_output_snapshot_if_due(&mut self, cx: &mut Context) -> bool {
        let session = &mut self.caller.session;
        if !session.is_met(Want::OutputSnapshot) || !session.is_met(Want::Verdict) {
            return false;
        }
        if !session.may_take_output_snapshot()
            || session.capture_stage() == CaptureStage::UnderWay
            || cx.rng.percent(REFUSED_PERCENT)
        {
            session.uncover();
            return true;
        }
        let previous = self.output_snapshots.last.filter(|_| session.has_chain() && !cx.rng.percent(NEW_BASE_PERCENT));
        let memories = self.steps.iter().map(|step| &step.thread.memory).chain(self.actor.iter().map(|it| &it.memory));
        let mut refs: BTreeSet<_> = memories.flat_map(|memory| memory.refs()).chain(self.on_lease()).collect();
        refs.retain(|id| Some(*id) != self.output_snapshots.actor);
        let mut seal = self.caller.session.seal(refs, false);
        seal.is_reserve = cx.library.reserve_percent > 0 && cx.rng.percent(cx.library.reserve_percent);
        let own = cx.copies.processes.len();
        self.output_snapshots.last = Some(own);
        cx.copies.processes.push(self.clone());
        let link: Link = (MARK, own, previous);
        let state = self.caller.pack(&link, Vec::new(), cx.rng.percent(LARGE_PERCENT), cx);
        let blobs = self.caller.take_blobs();
        self.caller.session.send_output_snapshot(seal, state, previous.is_none(), blobs);
        true
    }

    fn on_lease(&self) -> Vec<ObjectId> {
        self.caller.held().chain(self.captures.base(&self.caller)).collect()
    }

    /// Turns into the process of the chain's last output snapshot. Returns false if the checkpoint is no chain's base.
    pub(super) fn restore_chain(
        &mut self,
        spec: &Spec,
        base: &Delivery,
        incarnation: HostIncarnation,
        cx: &mut Context,
    ) -> bool {
        let Some((_, mut last, before_base)) = link_in(base) else { return false };
        let mut is_whole = before_base.is_none();
        for link in self.caller.session.take_deltas().iter().map(link_in) {
            is_whole &= link.is_some_and(|(_, _, previous)| previous == Some(last));
            last = link.map_or(last, |(_, own, _)| own);
        }
        if !is_whole {
            cx.oracle.flag(Promise::ActorCalls, format!("the chain of {:?} has a gap", spec.id));
        } else if is_unfit(spec, cx) {
            self.give_way(Op::Unfit);
        } else if cx.library.has_unlike_machines && cx.rng.percent(UNLOADABLE_PERCENT) {
            self.give_way(Op::Exit { reason: "its chain does not load".into() });
        } else {
            self.caller.flush(cx);
            self.turn_into(cx.copies.processes[last].clone(), incarnation, cx);
        }
        true
    }

    fn turn_into(&mut self, mut copy: Work, incarnation: HostIncarnation, cx: &mut Context) {
        cx.copies.restores += 1;
        let (identity, holds) = (self.caller.session.identity(), copy.on_lease());
        copy.caller.take_wires(&mut self.caller);
        copy.caller.session.resume_from_output_snapshot(cx.now(), identity, holds, false);
        copy.output_snapshots.is_restored = true;
        *self = copy;
        let session = self.caller.pipe.as_ref().expect("a worker has one for life").session;
        for step in &mut self.steps {
            cx.oracle.started(&step.run, incarnation.host);
            cx.oracle.begun_in(&step.run.spec, identity.caller, None);
            step.began = cx.now();
            step.thread.reader.move_to(NodeId(incarnation.host as u32).shard());
            step.thread.forget_dues();
            if step.thread.is_computing() {
                cx.after(Default::default(), Event::Host(incarnation, HostEvent::Computed(session, step.run.spec.id)));
            }
        }
    }
}
