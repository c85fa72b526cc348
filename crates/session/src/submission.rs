//! Makes new things, learns their true IDs, and waits as long as the promises require.

use upwell_protocol::session::{InputStream, Op, PutKind};
use upwell_protocol::{CallerId, Cancel, Failure, ObjectId, TaskId, Time};

use crate::operation::ready;
use crate::pacing::BATCH_HINT;
use crate::{Answer, Operation, Output, Progress, Question, RecordedInputs, Role, Session, Staged, Step};
use crate::{Urgency, Want};

/// What one thread is in the middle of.
#[derive(Clone, Copy, Debug, Default)]
pub struct Context {
    /// The step that this thread took.
    pub step: Option<TaskId>,
    /// The step that started this thread or gave it its present work, and which of its input streams that is.
    pub input_stream: Option<(TaskId, InputStream)>,
    pub open_batches: u32,
    /// The last request whose save a batch has put off waiting for.
    pub owed: Option<Made>,
}

impl Context {
    pub fn of(step: TaskId) -> Self {
        Context { step: Some(step), ..Context::default() }
    }

    /// What the thread must wait for before it shows what it has made, unless that is left to the end of its batch.
    pub fn settle(&mut self, made: Made) -> Option<Confirmation> {
        if made.needs_save && self.open_batches > 0 {
            self.owed = Some(made);
            return None;
        }
        made.needs_save.then(|| Confirmation { is_lone: true, ..Confirmation::acceptance(made) })
    }

    /// Until the matching [`Context::end_batch`], submissions and puts do not wait for their save.
    pub fn begin_batch(&mut self) {
        self.open_batches += 1;
    }

    pub fn end_batch(&mut self) -> Option<Confirmation> {
        self.open_batches = self.open_batches.saturating_sub(1);
        self.owed.take().map(Confirmation::replicated)
    }
}

/// On whose behalf something is made, and whether its maker needs to know that it is saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The user will see its ID.
    Shown,
    /// It is part of a submission that follows it in the log.
    Argument,
    /// Arguments that are put only since the shard's backlog is long. A replay may find it short, so no step makes
    /// them.
    Backlog,
    /// As an argument, but it outlives the current step.
    Code,
}

impl From<Purpose> for PutKind {
    fn from(purpose: Purpose) -> Self {
        match purpose {
            Purpose::Shown => PutKind::Value,
            Purpose::Argument | Purpose::Backlog => PutKind::Arguments,
            Purpose::Code => PutKind::Code,
        }
    }
}

/// What a submission inherits from whoever makes it.
#[derive(Clone, Copy, Debug)]
pub struct Program {
    pub driver: CallerId,
    pub runs_ahead: bool,
}

/// A new thing's ID, and how far it has got.
#[derive(Clone, Copy, Debug)]
pub struct Made {
    pub id: TaskId,
    pub step: Option<TaskId>,
    pub number: u64,
    pub needs_save: bool,
}

/// A submission or a put that has been sent. In a replay its true ID is still to come from the history.
#[derive(Clone, Debug)]
pub struct Proposal {
    made: Made,
    identity: Option<Question>,
}

impl Proposal {
    /// What polling would give at once, unless this is a replay.
    pub fn known(&self) -> Option<Made> {
        self.identity.is_none().then_some(self.made)
    }
}

impl Operation for Proposal {
    type Output = Made;

    fn poll(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Progress<Made> {
        let Some(identity) = &mut self.identity else { return Progress::Ready(self.made) };
        Progress::Ready(match ready!(identity.poll(now, session)) {
            Ok(Some(Answer::Identity(Some(id)))) => Made { id, needs_save: false, ..self.made },
            _ => self.made,
        })
    }
}

/// A wait for the log. It fails if what was made was refused, and that matters to the maker.
#[derive(Clone, Debug)]
pub struct Confirmation {
    pub made: Made,
    want: Want,
    minds_refusal: bool,
    /// A batch would have spared it.
    is_lone: bool,
    began: Option<Time>,
}

impl Confirmation {
    /// As much as the cluster's durability asks of a submission.
    pub fn replicated(made: Made) -> Self {
        Confirmation { made, want: Want::Replicated(made.number), minds_refusal: false, is_lone: false, began: None }
    }

    pub fn acceptance(made: Made) -> Self {
        Confirmation { minds_refusal: true, ..Self::replicated(made) }
    }

    pub fn saved(made: Made) -> Self {
        Confirmation { want: Want::Saved(made.number), ..Self::replicated(made) }
    }
}

impl Operation for Confirmation {
    type Output = Result<(), Failure>;

    fn poll(&mut self, now: Time, session: &mut Session<impl RecordedInputs>) -> Progress<Self::Output> {
        let began = *self.began.get_or_insert(now);
        session.ask_confirmation(self.made.number);
        if !session.is_met(self.want) {
            return Progress::Pending(self.want, None);
        }
        if let Some(step) = self.made.step {
            session.work.confirm(step);
        }
        if self.is_lone && session.role != Role::Worker && session.lone_saves.add(began, now) {
            session.warn(BATCH_HINT.into());
        }
        let refusal = self.minds_refusal.then(|| session.refusal_of(self.made.id)).flatten();
        Progress::Ready(refusal.map_or(Ok(()), Err))
    }
}

impl<I: RecordedInputs> Session<I> {
    /// The program on whose behalf the thread submits.
    pub fn program_for(&self, context: Context) -> Program {
        let step = self.work.member(context).map(|(step, _)| step).or_else(|| self.work.acting_for(context.step));
        // What an actor keeps out of its history is still part of the program that has called it.
        let call = step.or_else(|| self.work.acting_for(None)).filter(|_| self.work.program_ahead.is_none());
        let program = self.program_of(step);
        Program { driver: call.map_or(program.driver, |call| call.driver), ..program }
    }

    /// The program that a step's submissions are part of, or with `None` those of this process.
    pub fn program_of(&self, step: Option<Step>) -> Program {
        match (self.work.program_ahead, step) {
            (Some(driver), _) => Program { driver, runs_ahead: true },
            (None, Some(Step { driver, runs_ahead, .. })) => Program { driver, runs_ahead },
            (None, None) => Program { driver: self.caller, runs_ahead: false },
        }
    }

    /// From now on the submissions and puts of the thread's program are provisional, and so are those of all its work
    /// items.
    pub fn run_ahead(&mut self, context: Context) {
        self.work.program_ahead = Some(self.program_of(self.work.acting_for(context.step)).driver);
    }

    /// The step whose history the thread's requests enter.
    pub fn within(&self, context: Context) -> Option<TaskId> {
        self.work.recorded_step(context.step).map(|step| step.id)
    }

    /// The step whose history the thread's submissions are repeating, if they are.
    pub fn replayed_step(&self, context: Context) -> Option<TaskId> {
        self.work.speaker(context).filter(|(step, _)| step.replaying).map(|(step, _)| step.id)
    }

    /// The step of whose replay the thread may report, which may be the one that started it.
    pub fn reports_on(&self, context: Context) -> Option<TaskId> {
        self.work.speaker(context).map(|(step, _)| step).or(self.work.background()).map(|step| step.id)
    }

    /// The same for a submission or a choice, which has a place in that history. The node is told which input stream
    /// speaks.
    pub(crate) fn speak_for(&mut self, context: Context) -> Option<Step> {
        let (step, input_stream) = self.work.speaker(context)?;
        if self.work.switch_input_stream(step.id, input_stream) {
            self.queue(Some(step.id), Op::InputStream(input_stream));
        }
        Some(step)
    }

    /// Counts a submission that is about to be made. Returns what to ask first, if the shard may have to catch up.
    pub fn pace(&mut self, args_bytes: usize) -> Option<Op> {
        if self.stride.should_listen() && self.role == Role::Worker {
            self.outputs.push_back(Output::Read);
        }
        self.stride.add(args_bytes).map(|below| Op::AwaitRoom { below })
    }

    /// Whether arguments of this size, which could be inline, are to be a blob all the same.
    pub fn should_set_aside(&self, args_bytes: usize) -> bool {
        self.stride.is_crowded && args_bytes as u64 > crate::pacing::OVERHEAD_BYTES
    }

    /// Sends a submission or a put. Its maker takes its refs, and then calls [`Context::settle`], so that they are
    /// released if that wait is interrupted.
    pub fn propose(&mut self, context: Context, purpose: Purpose, op: Op, blobs: Vec<Staged>) -> Proposal {
        let id = match &op {
            Op::Submit { spec, .. } => spec.id,
            Op::Put { id, .. } => *id,
            _ => panic!("{op:?} makes nothing"),
        };
        let step = if matches!(purpose, Purpose::Code | Purpose::Backlog) { None } else { self.speak_for(context) };
        let is_excused = self.program_for(context).runs_ahead || step.is_some_and(|step| step.derivable);
        let is_owed_save = self.saves && purpose == Purpose::Shown && !is_excused;
        // What no step makes may be refused, and its maker is told that. Deterministic code has rules of its own.
        let is_plain_step = step.is_some_and(|step| !step.deterministic);
        let is_ahead = self.lead.has_room_for(&op) && is_owed_save && is_plain_step && self.admit_ahead();
        let needs_save = is_owed_save && !is_ahead;
        let (within, is_replaying) = (step.map(|step| step.id), step.is_some_and(|step| step.replaying));
        let is_call = matches!(&op, Op::Submit { spec, .. } if spec.callee().is_some());
        if let Some((starter, _)) = context.input_stream.filter(|_| is_call && within.is_none()) {
            self.queue(None, Op::Follow(starter));
        }
        let confirm = needs_save && !is_replaying && context.open_batches == 0;
        let number = self.send(within, confirm, op, blobs);
        if is_ahead || (is_excused && purpose == Purpose::Shown && self.role != Role::Worker) {
            self.note_ahead_to(number);
        } else if confirm {
            self.lead.note_awaited();
        } else if needs_save {
            self.note_lead_to(number);
        }
        let ticket = within.filter(|_| is_replaying).map(|step| self.requests.expect_identity(number, step));
        // A thread that is about to wait writes then, once it has let go of whatever other threads need.
        if !confirm && !is_replaying {
            self.write(Urgency::Soon);
        }
        let made = Made { id, step: within, number, needs_save };
        Proposal { made, identity: ticket.map(|ticket| Question { ticket, deadline: None }) }
    }

    /// It is given a serial here unless it has a step's, and is settled like a submission.
    pub fn cancel(&mut self, cancel: Cancel) -> Made {
        let serial = if cancel.serial >= Cancel::OF_A_STEP { cancel.serial } else { self.requests.last_number + 1 };
        let cancel = Cancel { serial, ..cancel };
        let number = self.send(None, self.saves, Op::Cancel(cancel), Vec::new());
        self.write(Urgency::Now);
        Made { id: cancel.task, step: None, number, needs_save: self.saves }
    }

    /// Makes an ID safe to write down: once this is confirmed, the object is saved, and is kept for the retention
    /// period.
    pub fn pin(&mut self, context: Context, object: ObjectId) -> Option<Confirmation> {
        let step = self.within(context);
        let number = self.send(step, self.saves, Op::Pin(object), Vec::new());
        self.requests.last_pin = Some((number, object));
        self.write(Urgency::Now);
        self.saves.then(|| Confirmation::saved(Made { id: object.task, step, number, needs_save: true }))
    }
}
