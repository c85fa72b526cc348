//! A task or an actor, with all that is needed to run it again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use upwell_protocol::session::{CallSite, InputStream};
use upwell_protocol::{
    ActorId, Demand, Digest, Failure, GroupSpec, Kind, Lsn, ObjectId, Set, ShardId, Spec, TaskId, Value,
};

use super::abandonment::Reach;
use super::actor::{Actor, Call};
use super::background::{Background, Extent};
use super::extension::Extension;
use super::output_snapshots::Chain;
use super::record::{MoveReason, Slot};
use super::retained_log::Cut;
use super::savepoints::Prefix;

/// A program may give each of its tasks a label of its own. Those beyond this go unnamed.
const MAX_LABELS_PER_STEP: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkItem {
    /// A task has one step. An actor has its constructor and then its calls, less those that a checkpoint covers.
    steps: VecDeque<Step>,
    /// How many steps came before `steps`.
    cut: u64,
    pub actor: Option<Box<Actor>>,
    /// For each actor that this work item was calling when it moved: the end of its last call, which new calls wait
    /// for.
    pub(super) barriers: BTreeMap<ActorId, ObjectId>,
    /// How many work items lie between this one and a driver.
    pub depth: u32,
    /// It is a detached actor, or descends from one or from another program's actor, so it is not stopped with its
    /// program.
    pub is_detached: bool,
    /// Since it last left a node that was dead or draining.
    pub moves: u8,
    /// Like `moves`, but never reset, so that an owner can tell which news of the work item is the latest.
    pub(super) hops: u32,
    /// How often its owner had been taken over when it was made.
    pub(super) takeovers_at_birth: u32,
    pub last_move: Option<MoveReason>,
    /// How often its worker has died since it last got any further.
    pub(super) crashes: u32,
    pub(super) is_suspect: bool,
    #[serde(with = "super::extension::stored")]
    #[serde(rename = "annex")]
    pub extension: Option<Box<Extension>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StepId {
    #[serde(rename = "job")]
    pub work_item: TaskId,
    pub index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub spec: Arc<Spec>,
    pub progress: Progress,
    /// What all its attempts and their input streams have asked, in the order heard. Only a savepoint shortens it.
    pub history: Vec<Event>,
    /// Its history has been cut by a savepoint.
    pub is_cut: bool,
    /// What it has read from clocks and the like, in its worker's own encoding.
    pub inputs: Vec<u8>,
    /// Where those begin on which no output depends yet.
    provisional_from: Option<usize>,
    has_redrawn: bool,
    /// Its latest change to the outside world has left a marker, which it has not been shown.
    pub(super) has_marker: bool,
    pub(super) has_seen_marker: bool,
    /// Of what it has submitted, each once, so that a replay that differs can be told what it did before.
    labels: Vec<String>,
    /// What the step made or borrowed, in any attempt.
    pub(super) held: Vec<ObjectId>,
    /// The call's arguments hold its own actor no longer.
    is_disowned: bool,
    /// Once the log is saved this far, the step is sure to be run, and at this place in its actor's order.
    #[serde(skip)]
    pub rests_on: Lsn,
}

/// The part of a step's history that a cut has taken off.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Front {
    pub history: Vec<Event>,
    pub inputs: Vec<u8>,
    pub held: Vec<ObjectId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    Open,
    Finished(Digest),
    /// The call was cancelled, kept crashing its worker or met a full disk. It is never replayed.
    Skipped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub question: Digest,
    pub answer: Answer,
    pub act: Act,
    #[serde(rename = "branch")]
    pub input_stream: InputStream,
    pub site: Option<CallSite>,
}

impl Event {
    pub fn is_call(&self) -> bool {
        matches!(self.act, Act::Call(_))
    }
}

/// What kind of request an event was. A number is a place among its step's labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// A wait or a lookup.
    Inquiry,
    Put,
    Call(u8),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Made(TaskId),
    Ready(Vec<u32>),
}

impl WorkItem {
    pub(super) fn new(spec: Arc<Spec>, depth: u32, is_detached: bool, rests_on: Lsn) -> Self {
        let actor = matches!(spec.kind, Kind::Actor(..)).then(|| Box::new(Actor::new(&spec)));
        let steps = VecDeque::from([Step::new(spec, rests_on)]);
        let barriers = BTreeMap::new();
        WorkItem {
            steps,
            cut: 0,
            actor,
            barriers,
            depth,
            is_detached,
            moves: 0,
            hops: 0,
            takeovers_at_birth: 0,
            last_move: None,
            crashes: 0,
            is_suspect: false,
            extension: None,
        }
    }

    pub fn spec(&self) -> &Spec {
        self.actor.as_ref().map_or_else(|| &*self.steps[0].spec, |actor| &actor.spec)
    }

    pub(super) fn spec_mut(&mut self) -> &mut Spec {
        match &mut self.actor {
            Some(actor) => &mut actor.spec,
            None => Arc::make_mut(&mut self.steps[0].spec),
        }
    }

    pub fn demand(&self) -> &Demand {
        self.spec().demand().expect("only tasks and actors become jobs")
    }

    /// What this work item reserves, if it is a placement group.
    pub fn group(&self) -> Option<&GroupSpec> {
        self.actor.as_ref()?.options().group.as_ref()
    }

    /// The indices of the steps that a fresh worker must run.
    pub fn indices(&self) -> Range<u64> {
        self.cut..self.cut + self.steps.len() as u64
    }

    pub fn step(&self, index: u64) -> Option<&Step> {
        match index {
            StepId::BACKGROUND => self.background().map(|background| &background.step),
            _ => self.steps.get(index.checked_sub(self.cut)? as usize),
        }
    }

    /// That of the step which has this ID.
    pub(super) fn index_of(&mut self, task: TaskId) -> Option<u64> {
        let (indices, id_at) = (self.indices(), |index| self.steps[(index - self.cut) as usize].spec.id);
        match &mut self.actor {
            Some(actor) => actor.places.find(task, indices, id_at),
            None => indices.into_iter().find(|index| id_at(*index) == task),
        }
    }

    pub fn background(&self) -> Option<&Background> {
        self.extension.as_ref()?.background.as_deref()
    }

    pub fn background_extent(&self) -> Extent {
        self.background().map(Background::extent).unwrap_or_default()
    }

    pub(super) fn background_mut(&mut self) -> &mut Background {
        let actor = self.actor.as_ref().expect("only an actor works between its steps");
        self.extension.get_or_insert_default().background.get_or_insert_with(|| Background::new(&actor.spec).into())
    }

    /// Whether the step is here, and has neither finished nor been skipped.
    pub fn is_open(&self, index: u64) -> bool {
        self.step(index).is_some_and(|step| step.progress == Progress::Open)
    }

    /// What a checkpoint with this step's reply covers. Where calls overlap, later ones may have finished first.
    pub(super) fn end_of_finished(&self, index: u64) -> u64 {
        let over = (index + 1..self.indices().end).take_while(|later| !self.is_open(*later));
        let finished = over.filter(|later| self.step(*later).is_some_and(|step| step.progress != Progress::Skipped));
        finished.last().unwrap_or(index) + 1
    }

    pub(super) fn step_mut(&mut self, index: u64) -> &mut Step {
        match index {
            StepId::BACKGROUND => &mut self.background_mut().step,
            _ => &mut self.steps[(index - self.cut) as usize],
        }
    }

    /// Once the log is saved this far, a deterministic step of this work item is sure to do again what it does now.
    pub fn basis_of(&self, step: &Step) -> Lsn {
        self.actor.as_ref().map_or(step.rests_on, |actor| actor.upset_at.max(step.rests_on))
    }

    /// In this record a step has ended in a way that a re-run might not repeat.
    pub(super) fn upset(&mut self, lsn: Lsn) {
        self.actor.iter_mut().for_each(|actor| actor.upset_at = lsn);
    }

    /// Whether its steps run one at a time, with no thread of its own that outlasts them.
    pub fn has_one_thread(&self) -> bool {
        !self.spec().is_concurrent() && self.background().is_none()
    }

    /// Whether this is an actor whose constructor has returned.
    pub fn has_state(&self) -> bool {
        self.step(0).is_none_or(|constructor| constructor.progress != Progress::Open)
    }

    /// Whether this is a living actor whose state is only in its worker.
    pub fn has_state_to_lose(&self) -> bool {
        self.actor.as_ref().is_some_and(|actor| actor.constructor.is_some()) && self.has_state()
    }

    /// Whether the work item can afford a crash that cannot be traced to one step.
    pub fn can_risk_a_crash(&self) -> bool {
        self.crashes == 0 && !self.is_suspect && self.demand().max_retries > 0 && self.spec().allows_haste()
    }

    /// How many items the attempts at this step have yielded between them.
    pub fn yielded(&self, index: u64) -> u32 {
        self.extension.as_ref().and_then(|extension| extension.yielded.get(&index)).map_or(0, |yielded| yielded.count)
    }

    pub fn crashes(&self) -> u32 {
        self.crashes
    }

    pub fn has_unsure_children(&self) -> bool {
        self.extension.as_ref().is_some_and(|extension| extension.has_unsure_children)
    }

    pub fn is_unsure_link(&self) -> bool {
        self.extension.as_ref().is_some_and(|extension| extension.is_unsure_link)
    }

    pub fn is_dead(&self) -> bool {
        self.actor.as_ref().is_some_and(|actor| actor.death.is_some())
    }

    /// Whether this is a task that has done nothing yet.
    pub(super) fn is_untouched_task(&self) -> bool {
        self.actor.is_none() && self.extension.is_none() && !self.steps[0].has_run()
    }

    pub(super) fn specs(&self) -> impl Iterator<Item = &Spec> {
        let unlogged = self.actor.iter().flat_map(|actor| actor.unlogged());
        self.steps.iter().map(|step| &step.spec).chain(unlogged).map(Arc::as_ref)
    }

    pub(super) fn holds(&self) -> impl Iterator<Item = ObjectId> {
        let living = self.actor.iter().filter(|actor| actor.death.is_none());
        let unlogged = self.actor.iter().flat_map(|actor| actor.unlogged());
        self.steps
            .iter()
            .flat_map(Step::holds)
            .chain(self.background().into_iter().flat_map(|background| background.step.held.iter().copied()))
            .chain(
                self.extension
                    .iter()
                    .flat_map(|extension| extension.savepoints.values())
                    .flat_map(|it| it.state.holds()),
            )
            .chain(self.held_by_retained_log())
            .chain(self.any_chain().into_iter().flat_map(Chain::holds))
            .chain(unlogged.flat_map(|spec| spec.holds()))
            .chain(self.barriers.values().copied())
            .chain(living.flat_map(|actor| actor.holds()))
    }

    /// What its steps have made or been shown, and a replay may read again.
    pub fn held_by_steps(&self) -> impl Iterator<Item = ObjectId> {
        self.steps.iter().chain(self.step(StepId::BACKGROUND)).flat_map(|step| step.held.iter().copied())
    }

    /// Adds the call to the actor's log once its turn has come. Its order there rests on `lsn`.
    pub(super) fn accept(&mut self, call: Call, lsn: Lsn) {
        let actor = self.actor.as_mut().expect("calls go to actors");
        actor.accept(call, |spec| self.steps.push_back(Step::new(spec, lsn)));
    }

    /// Its last handle has gone. Its hooks are a step like any other, so they are run to their end, and take effect
    /// once.
    pub(super) fn dismiss(&mut self, lsn: Lsn) {
        let actor = self.actor.as_mut().expect("only actors have handles");
        actor.is_dismissed = true;
        let (id, label) = (actor.spec.id, "shutdown hooks".into());
        let kind = Kind::Call(id.actor());
        let spec = Spec { id: id.shutdown_hook(), kind, label, returns: 0, extra_options: None, ..actor.spec.clone() };
        self.steps.push_back(Step::new(spec.into(), lsn));
    }

    /// Replaces the steps before `index`, and that much of the background, with `state`.
    /// Returns the holds that are no longer needed.
    pub(super) fn checkpoint(&mut self, index: u64, background: Extent, state: Value, is_image: bool) -> Vec<ObjectId> {
        let mut freed = self.cut_before(index, Some(state));
        self.actor.as_mut().expect("only actors have checkpoints").is_image = is_image;
        freed.extend(self.cut_background(background));
        freed
    }

    /// Returns the holds that are no longer needed.
    pub(super) fn cut_background(&mut self, covered: Extent) -> Vec<ObjectId> {
        if covered == Extent::default() {
            return Vec::new();
        }
        self.background_mut().cut(covered).into_iter().flat_map(|cut| self.put_aside(cut)).collect()
    }

    /// There is no `state` if the step at `index` has a savepoint. Returns the holds that are no longer needed.
    pub(super) fn cut_before(&mut self, index: u64, state: Option<Value>) -> Vec<ObjectId> {
        let actor = self.actor.as_mut().expect("only actors have checkpoints");
        let mut freed: Vec<_> = std::mem::replace(&mut actor.checkpoint, state).iter().flat_map(Value::holds).collect();
        let steps: Vec<_> = self.steps.drain(..(index - self.cut) as usize).collect();
        assert!(
            steps.iter().all(|it| it.progress != Progress::Open),
            "a checkpoint follows the results that it covers"
        );
        freed.extend(self.put_aside(Cut::Steps(steps)));
        self.cut = index;
        if let Some(extension) = &mut self.extension {
            let covered = extension.savepoints.extract_if(..index, |_, _| true);
            covered.for_each(|(_, savepoint)| freed.extend(savepoint.state.holds()));
        }
        freed
    }

    /// Undoes the last cut of its steps.
    pub(super) fn prepend(&mut self, steps: Vec<Step>) {
        self.cut -= steps.len() as u64;
        steps.into_iter().rev().for_each(|step| self.steps.push_front(step));
    }

    /// For an actor that keeps no history, once this step has finished. Returns the holds that are no longer needed.
    pub(super) fn forget(&mut self, index: u64) -> Vec<ObjectId> {
        // It keeps its place for as long as an earlier call is open.
        let step = self.step_mut(index);
        let mut freed: Vec<_> = step.holds().collect();
        (step.spec, step.held) = (step.spec.without_arguments().into(), Vec::new());
        let over = self.steps.iter().take_while(|step| step.progress != Progress::Open).count();
        self.steps
            .drain(..over)
            .filter(|step| step.progress == Progress::Skipped)
            .for_each(|it| freed.extend(it.holds()));
        self.cut += over as u64;
        freed
    }

    /// Leaves in the log of an actor that keeps no history its constructor, and then its open calls.
    pub(super) fn begin_again(&mut self, lsn: Lsn) {
        let constructor = self.actor.as_ref().and_then(|actor| actor.constructor.clone());
        let open: Vec<_> = self.indices().filter(|index| self.is_open(*index)).collect();
        self.steps.retain(|step| step.progress == Progress::Open);
        self.steps.push_front(Step::new(constructor.expect("such an actor keeps its constructor"), lsn));
        self.cut = 0;
        self.actor.iter_mut().for_each(|actor| actor.places = Default::default());
        if let Some(extension) = &mut self.extension {
            extension.renumber(&open);
        }
    }

    /// Lets go of the handles to this actor in the arguments of these steps.
    /// Returns the holds that are no longer needed.
    pub(super) fn disown(&mut self, indices: Range<u64>) -> Vec<ObjectId> {
        let mut freed = Vec::new();
        for index in indices {
            let step = self.step_mut(index);
            freed.extend(step.holds_on_callee());
            step.is_disowned = true;
        }
        freed
    }

    /// The lists of holds that only a replay of what is within reach could need. An open step's arguments are not among
    /// them, since its worker may have yet to open those.
    pub(super) fn spent_holds(&self, reach: Reach) -> impl Iterator<Item = &[ObjectId]> {
        let over = (self.cut..reach.before).rev().filter_map(|index| self.step(index));
        let over = over.filter(|step| step.progress != Progress::Open).flat_map(|step| [&step.held, &step.spec.refs]);
        let running = reach.running.iter().filter_map(|index| self.step(*index)).map(|step| &step.held);
        self.states().map(|state| &state.refs).chain(running).chain(over).map(Vec::as_slice)
    }

    /// Takes these actors out of the [`WorkItem::spent_holds`]. Returns the holds that are no longer needed.
    pub(super) fn let_go(&mut self, reach: Reach, actors: &Set<ObjectId>) -> Vec<ObjectId> {
        let checkpoint = self.actor.iter_mut().flat_map(|actor| &mut actor.checkpoint);
        let savepoints =
            self.extension.iter_mut().flat_map(|extension| extension.savepoints.values_mut()).map(|it| &mut it.state);
        let states = checkpoint.chain(savepoints);
        let mut freed: Vec<_> = states.flat_map(|state| state.refs.extract_if(.., |id| actors.contains(id))).collect();
        let steps = (self.cut..reach.before).zip(&mut self.steps).map(|(_, step)| step);
        for step in steps.filter(|step| step.progress != Progress::Open) {
            freed.extend(step.held.extract_if(.., |id| actors.contains(id)));
            if step.spec.refs.iter().any(|id| actors.contains(id)) {
                freed.extend(Arc::make_mut(&mut step.spec).refs.extract_if(.., |id| actors.contains(id)));
            }
        }
        for &index in reach.running {
            freed.extend(self.step_mut(index).held.extract_if(.., |id| actors.contains(id)));
        }
        freed
    }

    /// Leaves only a tombstone of the actor. Returns the calls that will now never be answered.
    pub(super) fn bury(&mut self, death: Failure) -> Vec<Arc<Spec>> {
        // A call that is being unwound is open, but its caller has had its answer.
        let answered: Vec<_> = self.calls_to_unwind().collect();
        answered.into_iter().for_each(|index| self.step_mut(index).progress = Progress::Skipped);
        let actor = self.actor.as_mut().expect("a task leaves no tombstone");

        self.barriers.clear();
        self.extension = None;
        let open = self.steps.drain(..).filter(|step| step.progress == Progress::Open).map(|step| step.spec);
        open.chain(actor.bury(death)).filter(|spec| matches!(spec.kind, Kind::Call(_))).collect()
    }

    pub(super) fn count_restart(&mut self) {
        let has_run = self.has_state();
        if let Some(actor) = &mut self.actor {
            actor.restarts = actor.restarts.saturating_add(has_run.into());
        }
    }

    pub(super) fn moved(&mut self, from: ShardId, reason: MoveReason) {
        self.hops += 1;
        (self.moves, self.last_move) = match reason {
            MoveReason::Rescue => (0, None),
            MoveReason::Evacuation => (1, Some(MoveReason::Spillback)),
            _ => (self.moves.saturating_add(1), Some(reason)),
        };
        if let Some(actor) = self.actor.as_mut().filter(|actor| !actor.trail.contains(&from)) {
            actor.trail.push(from);
        }
    }
}

impl Step {
    pub(super) fn new(spec: Arc<Spec>, rests_on: Lsn) -> Self {
        Step {
            spec,
            progress: Progress::Open,
            history: Vec::new(),
            is_cut: false,
            inputs: Vec::new(),
            provisional_from: None,
            has_redrawn: false,
            has_marker: false,
            has_seen_marker: false,
            labels: Vec::new(),
            held: Vec::new(),
            is_disowned: false,
            rests_on,
        }
    }

    pub(super) fn holds(&self) -> impl Iterator<Item = ObjectId> {
        let disowned = self.spec.callee().filter(|_| self.is_disowned);
        self.spec.holds().filter(move |id| Some(*id) != disowned.map(ActorId::object)).chain(self.held.iter().copied())
    }

    pub fn held(&self) -> &[ObjectId] {
        &self.held
    }

    /// Whether it keeps any object alive.
    pub fn holds_any(&self) -> bool {
        self.holds().next().is_some()
    }

    /// The holds that a call's arguments have on its own actor.
    pub fn holds_on_callee(&self) -> impl Iterator<Item = ObjectId> {
        self.spec.holds().filter(|id| !self.is_disowned && Some(*id) == self.spec.callee().map(ActorId::object))
    }

    /// Whether an earlier attempt left anything that the next must repeat.
    pub fn has_run(&self) -> bool {
        self.events().next().is_some() || !self.inputs.is_empty() || self.is_cut || self.progress != Progress::Open
    }

    pub fn has_submitted(&self) -> bool {
        self.events().any(|event| matches!(event.act, Act::Call(_)))
    }

    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.history.iter()
    }

    /// Whether it has been made to forget inputs that its history may depend on.
    pub fn has_redrawn(&self) -> bool {
        self.has_redrawn
    }

    /// Whether it has been shown a marker of its own, and so may leave out calls that it had made.
    pub fn has_seen_marker(&self) -> bool {
        self.has_seen_marker
    }

    pub(super) fn add_inputs(&mut self, piece: &[u8], is_provisional: bool) {
        self.provisional_from = is_provisional.then(|| self.provisional_from.unwrap_or(self.inputs.len()));
        self.inputs.extend(piece);
    }

    pub(super) fn has_provisional_inputs(&self) -> bool {
        self.provisional_from.is_some()
    }

    pub(super) fn drop_provisional_inputs(&mut self) {
        self.inputs.truncate(self.provisional_from.take().unwrap_or(usize::MAX));
    }

    /// Takes off this much of its history and its inputs, but none of its holds.
    pub(super) fn cut(&mut self, covered: Prefix) -> Front {
        self.provisional_from = self.provisional_from.map(|from| from.saturating_sub(covered.inputs));
        self.is_cut = true;
        Front {
            history: self.history.drain(..covered.history).collect(),
            inputs: self.inputs.drain(..covered.inputs).collect(),
            held: Vec::new(),
        }
    }

    /// Undoes its last cut. It is run from its beginning, so every earlier one must be undone too.
    pub(super) fn rejoin(&mut self, Front { history, inputs, held }: Front) {
        self.provisional_from = self.provisional_from.map(|from| from + inputs.len());
        self.is_cut = false;
        self.history.splice(..0, history);
        self.inputs.splice(..0, inputs);
        self.held.splice(..0, held);
    }

    /// Its next attempt draws its inputs afresh.
    pub(super) fn redraw(&mut self) {
        (self.inputs, self.provisional_from, self.has_redrawn) = (Vec::new(), None, true);
    }

    /// What the event called, if it called anything.
    pub fn callee_of(&self, event: &Event) -> Option<&str> {
        let Act::Call(label) = event.act else { return None };
        Some(self.labels.get(usize::from(label)).map_or("a function", String::as_str))
    }

    fn act_of(&mut self, submitted: &Spec) -> Act {
        if let Kind::Lookup(_) | Kind::ListNames(_) | Kind::ListWarnings(_) | Kind::Ping(_) | Kind::OfferSource(_) =
            submitted.kind
        {
            return Act::Inquiry;
        }
        let place = self.labels.iter().position(|label| *label == submitted.label).unwrap_or(self.labels.len());
        if place == self.labels.len() && place < MAX_LABELS_PER_STEP {
            self.labels.push(submitted.label.clone());
        }
        Act::Call(place as u8)
    }

    pub(super) fn remember(&mut self, slot: Slot, answer: Answer, submitted: Option<&Spec>) {
        self.provisional_from = None;
        let act = match (submitted, &answer) {
            (Some(spec), _) => self.act_of(spec),
            (None, Answer::Made(_)) => Act::Put,
            (None, Answer::Ready(_)) => Act::Inquiry,
        };
        self.history.push(Event {
            question: slot.question,
            answer,
            act,
            input_stream: slot.input_stream,
            site: slot.site,
        });
    }
}
