//! The checkpoints that a worker begins by itself: savepoints in the middle of a step, and images of an idle actor.

use serde::{Deserialize, Serialize};
use upwell_protocol::session::Capture;
use upwell_protocol::{Conditions, ObjectId, Placement, Spec, TaskId, Value};
use upwell_session::CaptureStage;

use super::caller::Caller;
use super::memory::ActorState;
use super::thread::Frame;
use crate::context::Context;

const ABANDON_PERCENT: usize = 10;
const NEW_BASE_PERCENT: usize = 40;
const UNFIT_PERCENT: usize = 20;
/// Of the checkpoints that have the history behind them.
pub const UNLOADABLE_PERCENT: usize = 25;

/// All that a checkpoint of any kind holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    pub actor: Option<ActorState>,
    pub midway: Option<Midway>,
    pub is_capture: bool,
}

/// A step that has begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Midway {
    /// With its arguments, which the order to go on lacks.
    pub spec: Spec,
    pub frame: Frame,
}

#[derive(Clone, Default)]
pub struct Captures {
    /// It has been captured, and is being written.
    unwritten: Option<Saved>,
    /// What the lease holds if the last one was kept.
    base: Option<ObjectId>,
}

impl Captures {
    /// Only a worker that has none under way can.
    pub fn wants_one(caller: &Caller, cx: &mut Context) -> bool {
        let percent = cx.library.capture_percent;
        percent > 0 && caller.session.capture_stage() != CaptureStage::UnderWay && cx.rng.percent(percent)
    }

    pub fn begin(&mut self, caller: &mut Caller, step: Option<TaskId>, saved: Saved) {
        self.base.take_if(|_| caller.session.capture_stage() != CaptureStage::Kept).into_iter().for_each(|base| {
            caller.release(vec![base]);
        });
        caller.session.begin_capture(step);
        self.unwritten = Some(saved);
    }

    /// Sends the one that was begun, if there is any.
    pub fn end(&mut self, caller: &mut Caller, cx: &mut Context) {
        let Some(saved) = self.unwritten.take() else { return };
        if cx.rng.percent(ABANDON_PERCENT) {
            return caller.session.end_capture(None, Vec::new());
        }
        let base = cx.rng.percent(NEW_BASE_PERCENT).then(|| self.renew_base(caller, cx));
        let memories = saved.actor.iter().map(|it| &it.memory).chain(saved.midway.iter().map(|it| &it.frame.memory));
        let refs = memories.flat_map(|memory| memory.refs()).chain(self.base).collect();
        let state = caller.pack(&saved, refs, cx.rng.percent(50), cx);
        let blobs = caller.take_blobs();
        caller.session.end_capture(Some(Capture { state, base, is_unrepeatable: false }), blobs);
    }

    fn renew_base(&mut self, caller: &mut Caller, cx: &Context) -> (TaskId, Value) {
        let id = caller.session.next_id();
        caller.release(self.base.replace(id.result(0)).into_iter().collect());
        (id, caller.pack(&id, Vec::new(), true, cx))
    }

    pub fn base(&self, caller: &Caller) -> Option<ObjectId> {
        self.base.filter(|_| caller.session.capture_stage() == CaptureStage::Kept)
    }

    /// Its process would otherwise hold it for as long as it lives.
    pub fn release_base(&mut self, caller: &mut Caller) {
        caller.release(self.base.take().into_iter().collect());
    }
}

/// A work item is turned down by one machine at most, and only if any other will do, so that it always ends.
pub fn is_unfit(spec: &Spec, cx: &mut Context) -> bool {
    let may_go_anywhere = spec.demand().is_some_and(|demand| {
        *demand.constraints == Conditions::default() && !matches!(demand.placement, Placement::Node { soft: false, .. })
    });
    may_go_anywhere && cx.library.has_unlike_machines && cx.rng.percent(UNFIT_PERCENT)
}
