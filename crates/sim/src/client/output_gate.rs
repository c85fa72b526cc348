//! A worker's output gate. The oracle judges what the worker has learnt by running ahead only as that acts on the
//! outside. What an exposed worker learns it judges at once.

use std::mem;

use upwell_protocol::session::{Op, Reply};
use upwell_protocol::{ShardId, TaskId};
use upwell_session::{Session, Want};

use crate::context::Context;
use crate::oracle::{Audience, Cohort, Promise, Reading};

/// Of a step's computations, so many begin with an act. Of those, so many expose the process, or end that.
const ACT_PERCENT: usize = 40;
const CHANGE_PERCENT: usize = 15;
const OLDER_ENGINE_PERCENT: usize = 25;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Exposure {
    #[default]
    None,
    /// The call that exposes it waits at the gate.
    Coming,
    Exposed,
    /// It has been restored from an image whose engine has no notion of running ahead.
    OlderEngine,
}

#[derive(Clone, Debug, Default)]
pub struct Knowledge {
    readings: Vec<Reading>,
    submissions: Vec<TaskId>,
}

#[derive(Clone, Default)]
pub struct OutputGate {
    exposure: Exposure,
    unshown: Knowledge,
}

/// It shows all that its process knew when it came to the gate.
#[derive(Clone, Debug)]
pub struct Act {
    want: Option<Want>,
    shows: Knowledge,
    exposes: bool,
}

impl Act {
    /// What it has still to wait for.
    pub fn poll(&mut self, session: &mut Session) -> Option<Want> {
        if let Some(met @ Want::Passed(_)) = self.want.filter(|want| session.is_met(*want)) {
            session.note_output_snapshot_for_lead(met);
            self.want = session.catch_up_ahead();
        }
        self.want.filter(|want| !session.is_met(*want))
    }
}

impl OutputGate {
    /// The workers whose unsaved readings must agree with this one's, unless it is to read only what is saved.
    pub fn cohort(&self, session: &Session, cx: &Context) -> Option<Cohort> {
        let may_lead = cx.library.workers_run_ahead && matches!(self.exposure, Exposure::None | Exposure::Coming);
        may_lead.then(|| Cohort::behind_gates(session.caller))
    }

    pub fn note_reading(&mut self, reading: &Reading) {
        self.unshown.readings.push(reading.clone());
    }

    pub fn note_submission(&mut self, id: TaskId) {
        self.unshown.submissions.push(id);
    }

    /// One that is takes no output snapshots here, since it would go on from those by this engine's session.
    pub fn is_older_engine(&self) -> bool {
        self.exposure == Exposure::OlderEngine
    }

    pub fn hear(&self, reply: &Reply, cx: &mut Context) {
        if self.is_older_engine() && matches!(reply, Reply::Unsaved | Reply::MayRunAhead) {
            cx.oracle.flag(Promise::Contract, format!("an older engine was sent {reply:?}"));
        }
    }

    pub fn report_restored(&mut self, session: &mut Session, is_image: bool, cx: &mut Context) {
        if is_image && cx.library.workers_run_ahead && cx.rng.percent(OLDER_ENGINE_PERCENT) {
            self.exposure = Exposure::OlderEngine;
            session.set_exposed(true);
            return session.tell(None, Op::Restored);
        }
        session.report_restored();
    }

    pub fn begin_act(&mut self, session: &mut Session, cx: &mut Context) -> Option<Act> {
        let may_act = cx.library.workers_run_ahead && !self.is_older_engine();
        (may_act && cx.rng.percent(ACT_PERCENT)).then_some(())?;
        let before = self.exposure;
        self.exposure = match before {
            Exposure::None if cx.rng.percent(CHANGE_PERCENT) => Exposure::Coming,
            Exposure::Exposed if cx.rng.percent(CHANGE_PERCENT) => Exposure::None,
            _ => before,
        };
        session.set_exposed(self.exposure != Exposure::None);
        let exposes = before == Exposure::None && self.exposure == Exposure::Coming;
        let want = session.hurry_output_snapshot_for_lead().or_else(|| session.catch_up_ahead());
        Some(Act { want, shows: mem::take(&mut self.unshown), exposes })
    }

    pub fn end_act(&mut self, act: &mut Act, shard: ShardId, cx: &mut Context) {
        if act.exposes {
            self.exposure = Exposure::Exposed;
        }
        act.shows.submissions.drain(..).for_each(|id| cx.oracle.replicated(id));
        act.shows.readings.drain(..).for_each(|reading| cx.oracle.read(Audience::Nondeterministic { shard }, reading));
    }
}
