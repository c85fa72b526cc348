//! Holds a worker's outputs back until an output snapshot of its process can go with them.
//!
//! The snapshot is taken with those requests still in memory, and the node logs it and them together. So a process that
//! is restored from it has nothing to send again but its questions. Where there can be no snapshot, the node is told
//! to fail the steps that are waiting. Only if the user has allowed it, or if the snapshot was a precaution, do their
//! outputs leave all the same. The chain is then behind, and the work item's history is *inexact*.

use std::collections::{BTreeSet, VecDeque};
use std::mem;

use upwell_protocol::session::{InputStream, Notice, Op, OutputSnapshot, PutKind, Request, When};
use upwell_protocol::{BlobId, CallerId, ObjectId, TaskId, Time, Value};

use crate::{Identity, Output, RecordedInputs, Session, Staged, Urgency};

/// What no output has needed yet goes with an output snapshot of its own once it comes to this.
const MAX_RIDING_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Position {
    /// Everything passes.
    #[default]
    Open,
    /// The next output closes it. Until then the chain is behind.
    Ajar,
    Closed,
}

/// What the gate does with a request.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// It shows something of the process.
    Output,
    /// It is part of the history, which must end where the last output snapshot was taken. But nobody waits for it.
    Rider,
    /// It keeps its place behind any output.
    Follower,
    /// It may show what is held, and so stays behind that. Nobody waits for it, and a replay need not repeat it.
    Print,
    Free,
}

fn class_of(Request { within, confirm, op, .. }: &Request) -> Class {
    match op {
        Op::Flush if *confirm => Class::Output,
        Op::Inputs { .. } | Op::Turns(_) | Op::InputStream(_) | Op::Follow(_) | Op::Unrepeatable => Class::Rider,
        Op::Put { kind: PutKind::Input | PutKind::File, .. } => Class::Rider,
        Op::HasChanged(When::Now) => Class::Rider,
        Op::HasChanged(_) | Op::WillAppend(_) | Op::HasAppended(_) => Class::Free,
        Op::Wait { .. } if within.is_none() => Class::Follower,
        // The last output snapshot holds all that the process had refs to, so to let go of anything takes another.
        Op::Release(_) | Op::Pin(_) | Op::Consume { .. } | Op::Withdraw | Op::Exit { .. } => Class::Output,
        Op::Checkpoint { state: Some(_), .. } => Class::Output,
        _ if op.is_output() => Class::Output,
        Op::Notify { .. } => Class::Print,
        Op::Begin
        | Op::Dying
        | Op::WroteToValue
        | Op::Warn { .. }
        | Op::OutputSnapshot(_)
        | Op::Uncover
        | Op::Inexact(_)
        | Op::Obstructed(_)
        | Op::KnowsLead
        | Op::Hinted { .. }
        | Op::AwaitSave => Class::Free,
        _ => Class::Follower,
    }
}

/// Whether a process that is restored from an earlier output snapshot would disagree with it.
fn outdates_chain(request: &Request) -> bool {
    matches!(class_of(request), Class::Output | Class::Rider) && !matches!(request.op, Op::Release(_) | Op::Flush)
}

/// The same for a process that is ending, and stores its last output on its lease. Only its result can show that.
fn outdates_chain_at_exit(request: &Request) -> bool {
    outdates_chain(request) && !matches!(request.op, Op::Put { kind: PutKind::Code, .. } | Op::Pin(_))
}

fn is_print(request: &Request) -> bool {
    class_of(request) == Class::Print
}

fn is_checkpointed_reply(request: &Request) -> bool {
    matches!(&request.op, Op::Finish(finish) if finish.checkpoint.is_some())
}

fn is_turns(request: &Request) -> bool {
    matches!(request.op, Op::Turns(_))
}

#[derive(Clone, Default)]
pub(crate) struct Gate {
    position: Position,
    held: VecDeque<(Request, Vec<Staged>)>,
    riding_bytes: usize,
    /// Something that is held needs an output snapshot, beyond what the one under way covers.
    is_due: bool,
    /// A print may show what only the next output snapshot will have.
    has_printed_draw: bool,
    /// Another output snapshot is wanted soon, though nothing waits for it.
    is_stale: bool,
    /// An output snapshot is under way, and covers so many of those that are held.
    sealed: Option<usize>,
    /// It was told to open meanwhile, and to be left so.
    opens_to: Option<Position>,
    /// They go out ahead of all else.
    released: VecDeque<Output>,
    awaits_verdict: bool,
    /// A thread stands still until the next output snapshot.
    is_urgent: bool,
    changes: u64,
    has_chain: bool,
    /// Nothing has left since the chain's last output snapshot.
    is_current: bool,
    is_in_reserve: bool,
    reserves_next: bool,
    is_abandoned: bool,
    /// It is open, but the node is told that the chain is behind only once the history goes on.
    owes_notice: bool,
    /// Turns that have been taken since. They show nothing by themselves, so they wait for that notice.
    late_turns: Vec<Request>,
    /// Each that the chain holds, unless it is behind.
    holds: Option<BTreeSet<ObjectId>>,
    /// Those of them that were to go with an output snapshot that was given up. None if the next snapshot must name
    /// them all.
    unsent_holds: Option<BTreeSet<ObjectId>>,
    /// The chain holds more, for the sake of earlier output snapshots that a step which keeps crashing may go back to.
    has_spare_holds: bool,
    /// What is asked now is for the sake of a checkpoint, which outputs may be waiting for. So it is not held.
    is_bypassed: bool,
}

/// An output snapshot that may be taken now.
#[derive(Debug)]
pub struct Seal {
    pub begun: Vec<TaskId>,
    /// These two are as in [`OutputSnapshot`].
    pub is_reserve: bool,
    pub is_optional: bool,
    holds: Vec<ObjectId>,
    has_all_holds: bool,
}

impl Gate {
    pub fn is_idle(&self) -> bool {
        self.position == Position::Open && self.released.is_empty()
    }

    pub fn has_released(&self) -> bool {
        !self.released.is_empty()
    }

    pub fn has_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn has_passed(&self, number: u64) -> bool {
        self.held.front().is_none_or(|(request, _)| request.number > number)
    }

    pub fn is_due(&self) -> bool {
        self.is_due && self.sealed.is_none()
    }

    pub fn has_lapsed(&self) -> bool {
        self.position == Position::Ajar || (self.is_stale && self.position == Position::Closed)
    }

    pub fn has_verdict(&self) -> bool {
        !self.awaits_verdict
    }

    pub fn is_settled(&self) -> bool {
        !self.is_due && self.sealed.is_none()
    }

    pub fn handle_verdict(&mut self, is_kept: bool) {
        self.is_current = is_kept && self.position == Position::Closed;
        (self.awaits_verdict, self.has_chain) = (false, is_kept);
    }

    /// The next of `outputs` that is not held.
    pub fn poll(&mut self, outputs: &mut VecDeque<Output>) -> Option<Output> {
        loop {
            if let Some(output) = self.released.pop_front() {
                return Some(output);
            }
            match outputs.pop_front()? {
                // An output would have to leave without its output snapshot, so the node is left to drop that image.
                Output::Request(Request { op: Op::BeginCheckpoint, .. }, _) if self.holds_any_output() => {}
                Output::Request(request, _) if self.owes_notice && is_turns(&request) => self.late_turns.push(request),
                // Its checkpoint takes the chain's place, so the chain must stay good until that has come.
                Output::Request(request, blobs) if self.owes_notice && is_checkpointed_reply(&request) => {
                    self.released.push_back(Output::Request(request, blobs));
                    self.late_turns.clear();
                    self.give_owed_notice();
                }
                Output::Request(request, blobs) if self.must_hold(&request) => self.hold(request, blobs),
                output if self.released.is_empty() => return Some(output),
                output => self.released.push_back(output),
            }
        }
    }

    fn give_owed_notice(&mut self) {
        if mem::take(&mut self.owes_notice) {
            self.release(Some((Op::Uncover, Vec::new())), 0);
            self.released.extend(self.late_turns.drain(..).map(|request| Output::Request(request, Vec::new())));
        }
    }

    fn must_hold(&mut self, request: &Request) -> bool {
        if self.owes_notice && outdates_chain_at_exit(request) {
            self.give_owed_notice();
        }
        let is_exempt =
            self.is_bypassed && !request.confirm && request.within.is_none() && !self.rests_on_held(request);
        match (self.position, class_of(request), &request.op) {
            (Position::Open, ..) => false,
            // No output snapshot will come, and its last words may say why.
            (.., Op::Dying) if self.sealed.is_none() => {
                self.release_those(is_print);
                false
            }
            (_, Class::Free, _) => false,
            (_, Class::Print, _) => {
                self.has_printed_draw || self.held.iter().any(|(it, _)| outdates_chain(it) || is_print(it))
            }
            (_, _, Op::Submit { .. } | Op::Put { .. } | Op::Get(_) | Op::Wait { .. }) if is_exempt => false,
            (
                _,
                _,
                Op::Describe
                | Op::ListMembers
                | Op::ListLatestMembers
                | Op::Abandon(_)
                | Op::EndCheckpoint(_)
                | Op::FindReference { .. },
            ) if is_exempt => false,
            (_, _, Op::Hold(objects)) if is_exempt => {
                self.cancel_releases(objects);
                false
            }
            // It marks a place in the history, and no output snapshot can be taken until its image is done.
            (.., Op::BeginCheckpoint) => {
                // Nothing goes back past a checkpoint, which may be for the sake of freeing just those.
                if self.has_spare_holds {
                    (self.unsent_holds, self.is_stale) = (None, true);
                }
                // The image takes inputs into the log, and draws off the books, that the chain would make anew. A
                // recovery still goes on from that, so no print may leave before the next output snapshot.
                self.has_printed_draw |= self.position == Position::Closed;
                self.is_stale |= self.held.iter().any(|(it, _)| is_print(it));
                if self.has_holding() && self.sealed.is_none() {
                    self.release_those(|it| !matches!(it.op, Op::Release(_) | Op::Hold(_)) && !is_print(it));
                }
                self.has_holding() && self.sealed.is_some()
            }
            // It is what a change to the outside waits for, with the gate left ajar on purpose.
            (Position::Ajar, _, Op::Flush) => false,
            (Position::Ajar, class, _) => class == Class::Output,
            // The work item would be replayed first, and that must know of the change.
            (.., Op::Inputs { is_provisional: true, .. } | Op::Flush) if self.is_in_reserve && self.is_settled() => {
                self.release(None, self.held.len());
                false
            }
            (Position::Closed, class, _) => class != Class::Follower || !self.is_settled(),
        }
    }

    /// The node would meet an object's name before the request that makes it, and then refuse that.
    fn rests_on_held(&self, request: &Request) -> bool {
        let (made, mut rests) = (BTreeSet::from_iter(self.held.iter().flat_map(|(it, _)| made_by(it))), false);
        request.op.for_each_named(|id| rests |= made.contains(&id));
        rests
    }

    /// For what the lease holds again, such as the image on which a new base rests. A release that is still held back
    /// would free that ahead of the output snapshot which names it.
    fn cancel_releases(&mut self, objects: &[ObjectId]) {
        for (request, _) in &mut self.held {
            if let Op::Release(ids) = &mut request.op {
                ids.retain(|id| !objects.contains(id));
            }
        }
    }

    fn hold(&mut self, request: Request, blobs: Vec<Staged>) {
        self.riding_bytes += match &request.op {
            Op::Inputs { piece, .. } | Op::Turns(piece) => piece.len(),
            Op::Notify { notice, .. } => notice.size_bytes(),
            _ => blobs.iter().filter_map(|blob| blob.bytes.as_ref()).map(|bytes| bytes.len()).sum(),
        };
        self.is_due |= class_of(&request) == Class::Output || self.riding_bytes > MAX_RIDING_BYTES;
        self.is_stale |= is_print(&request) && self.would_print_show_news();
        self.position = Position::Closed;
        self.held.push_back((request, blobs));
    }

    /// Beyond what the output snapshot that is under way has.
    fn would_print_show_news(&self) -> bool {
        self.has_printed_draw || self.held.iter().skip(self.sealed.unwrap_or(0)).any(|(it, _)| outdates_chain(it))
    }

    fn release(&mut self, first: Option<(Op, Vec<Staged>)>, count: usize) {
        // Nothing quotes its number.
        let first = first.map(|(op, blobs)| (Request { number: 0, within: None, confirm: false, op }, blobs));
        let requests = first.into_iter().chain(self.held.drain(..count));
        self.released.extend(requests.map(|(request, blobs)| Output::Request(request, blobs)));
        self.released.push_back(Output::Write(Urgency::Now));
    }

    fn release_those(&mut self, may_go: impl Fn(&Request) -> bool) {
        let rest;
        (self.held, rest) = mem::take(&mut self.held).into_iter().partition(|(request, _)| may_go(request));
        self.release(None, self.held.len());
        self.held = rest;
    }

    /// For anything but prints.
    fn needs_output_snapshot(&self) -> bool {
        let lacks_state = |(it, _): &(Request, _)| match &it.op {
            Op::Finish(finish) => finish.checkpoint.is_none(),
            Op::Flush => true,
            op => class_of(it) == Class::Output && !matches!(op, Op::Release(_) | Op::Checkpoint { .. }),
        };
        self.is_urgent || self.held.iter().any(lacks_state)
    }

    fn holds_any_output(&self) -> bool {
        self.held.iter().any(|(it, _)| class_of(it) == Class::Output && !matches!(it.op, Op::Release(_)))
    }

    fn open(&mut self, position: Position) {
        if self.sealed.is_some() {
            self.opens_to = Some(position);
            return;
        }
        if self.position == Position::Closed {
            let is_ours = self.has_chain || self.awaits_verdict;
            let notice = self.holds.take().filter(|_| is_ours).map(|_| (Op::Uncover, Vec::new()));
            self.release(notice, self.held.len());
        }
        (self.position, self.is_due, self.has_printed_draw, self.riding_bytes) = (position, false, false, 0);
        self.is_current = false;
    }

    fn pass_first(&mut self) {
        let first = self.held.iter().position(|(request, _)| class_of(request) == Class::Output);
        let rest = self.held.split_off(first.map_or(self.held.len(), |place| place + 1));
        self.open(Position::Ajar);
        rest.into_iter().for_each(|(request, blobs)| self.hold(request, blobs));
        if !self.is_due {
            self.open(Position::Ajar);
        }
    }

    fn unseal(&mut self) {
        self.sealed = None;
        if let Some(position) = self.opens_to.take() {
            self.open(position);
        } else if !self.is_due {
            let may_print = !self.would_print_show_news();
            self.release_those(|request| class_of(request) == Class::Follower || (may_print && is_print(request)));
        }
    }
}

impl<I: RecordedInputs> Session<I> {
    /// From the next output on, each waits for an output snapshot.
    pub fn arm_gate(&mut self) {
        if self.gate.position == Position::Open && !self.gate.is_abandoned {
            self.gate.position = Position::Ajar;
        }
    }

    /// Lets out all that is held, with no output snapshot, and holds nothing more until [`Session::arm_gate`].
    pub fn open_gate(&mut self) {
        self.sort_outputs();
        self.gate.open(Position::Open);
    }

    /// The same, but an output snapshot in reserve stays there. The node outdates that by itself at a step's next
    /// output.
    pub fn open_gate_past_reserve(&mut self) {
        if self.gate.is_in_reserve && self.gate.sealed.is_none() {
            self.gate.holds = None;
        }
        self.open_gate();
    }

    /// The same for a process that is ending. Its last output snapshot stays good unless it adds to its history after
    /// all.
    pub fn open_gate_for_exit(&mut self) {
        self.sort_outputs();
        let is_idle = self.gate.held.iter().all(|(it, _)| is_turns(it) || !outdates_chain_at_exit(it));
        if is_idle && self.gate.sealed.is_none() && self.is_covered() {
            let gate = &mut self.gate;
            let turns: VecDeque<_>;
            (turns, gate.held) = mem::take(&mut gate.held).into_iter().partition(|(it, _)| is_turns(it));
            gate.late_turns = turns.into_iter().map(|(request, _)| request).collect();
            (gate.holds, gate.owes_notice) = (None, true);
        }
        self.open_gate();
    }

    /// The one way out for an output that needs an output snapshot and can have none: the node is told why, ahead of
    /// all that is held. Unless it `is_change`, which a thread makes by itself, nothing is said if no output is held.
    pub fn pass_inexact(&mut self, reason: &str, is_change: bool) {
        self.sort_outputs();
        if is_change || self.gate.holds_any_output() {
            self.gate.release(Some((Op::Inexact(reason.into()), Vec::new())), 0);
        }
        self.uncover();
    }

    /// For an output snapshot that could not be had. Returns whether what is held can do without it, and has been seen
    /// to. A chain that is current stays so if nothing waits, and a reply that has a checkpoint needs no snapshot.
    pub fn forgo_output_snapshot(&mut self, reason: &str, is_change: bool) -> bool {
        self.sort_outputs();
        let needs_output_snapshot =
            is_change || self.gate.needs_output_snapshot() || self.gate.held.iter().any(|(it, _)| is_print(it));
        if needs_output_snapshot && !self.work.may_diverge {
            return false;
        }
        if !needs_output_snapshot && !self.gate.holds_any_output() && self.gate.is_current && self.gate.sealed.is_none()
        {
            (self.gate.is_due, self.gate.is_stale) = (false, false);
            self.gate.unseal();
        } else {
            self.pass_inexact(reason, is_change);
        }
        true
    }

    /// For one that has been waited for in vain. The node fails the steps that are running, and then ends the worker.
    /// No step fails for a print: if only those wait, they leave, and the chain stays as it is.
    pub fn report_obstacle(&mut self, reason: &str, is_change: bool) {
        self.sort_outputs();
        if !is_change && !self.gate.needs_output_snapshot() && self.gate.held.iter().any(|(it, _)| is_print(it)) {
            return self.gate.release_those(is_print);
        }
        self.gate.release(Some((Op::Obstructed(reason.into()), Vec::new())), 0);
    }

    /// Whether an output snapshot of this moment would go with no call, item or reply, so that a step could go back
    /// past it.
    pub fn is_quiet(&mut self) -> bool {
        self.sort_outputs();
        !self.work.begun().is_empty() && self.gate.held.iter().all(|(request, _)| request.op.is_quiet())
    }

    /// Opens it for good. An output snapshot that is under way is never sent.
    pub fn abandon_gate(&mut self) {
        (self.gate.sealed, self.gate.is_abandoned) = (None, true);
        self.open_gate();
    }

    /// A task is about to end, and its chain with it. The node need hear no more of that, unless an output is held.
    /// Returns the prints that have waited for an output snapshot. They are to follow its result, which takes the place
    /// of that.
    pub(crate) fn end_chain(&mut self) -> Vec<Op> {
        self.sort_outputs();
        let mut prints = VecDeque::new();
        if self.gate.is_settled() {
            self.gate.holds = None;
            (prints, self.gate.held) = mem::take(&mut self.gate.held).into_iter().partition(|(it, _)| is_print(it));
        }
        self.gate.open(Position::Open);
        self.gate.has_chain = false;
        prints.into_iter().map(|(request, _)| request.op).collect()
    }

    /// It `needs_output_snapshot` if it may show what is in no input log.
    pub fn print(&mut self, driver: CallerId, notice: Notice, needs_output_snapshot: bool) {
        self.gate.has_printed_draw |= needs_output_snapshot && self.gate.position != Position::Open;
        self.tell(None, Op::Notify { driver, notice });
    }

    /// Of what waits for the next output snapshot.
    pub fn riding_bytes(&self) -> usize {
        self.gate.riding_bytes
    }

    /// A reply has been repeated. The node keeps no output snapshot until it has compared that.
    pub(crate) fn pass_replayed(&mut self) {
        self.sort_outputs();
        if self.gate.position == Position::Closed && self.gate.opens_to.is_none() {
            self.gate.open(Position::Ajar);
        }
    }

    /// The outside is about to be changed by a request that is logged, and that only a replay knows how to settle.
    pub fn reserve_next_output_snapshot(&mut self) {
        self.gate.reserves_next = self.gate.position != Position::Open;
    }

    /// The outside is about to be changed in a way that the last output snapshot would not agree with.
    pub fn uncover(&mut self) {
        self.gate.give_owed_notice();
        self.gate.changes += 1;
        self.lead.note_change();
        if self.gate.position != Position::Open && self.gate.opens_to.is_none() {
            self.sort_outputs();
            self.gate.open(Position::Ajar);
        }
    }

    /// How many changes to the outside have been announced.
    pub fn changes(&self) -> u64 {
        self.gate.changes
    }

    /// As in `Gate::is_bypassed`. It covers the requests that are polled while it is set.
    pub fn bypass_gate(&mut self, is_bypassed: bool) {
        self.gate.is_bypassed = is_bypassed;
    }

    /// Asks for an output snapshot even if no output does, so that the chain is current and nothing is held.
    pub fn ask_for_output_snapshot(&mut self) {
        self.sort_outputs();
        if self.gate.has_lapsed() || self.gate.has_holding() {
            (self.gate.position, self.gate.is_due) = (Position::Closed, true);
        }
    }

    /// Has an output snapshot taken from now on, unless the gate is open, even if the chain is current and nothing is
    /// held.
    pub fn demand_output_snapshot(&mut self) {
        self.gate.is_stale = true;
        self.ask_for_output_snapshot();
    }

    /// The same, but it may wait a moment for an output that would need one anyway.
    pub fn want_output_snapshot(&mut self) {
        self.gate.is_stale = true;
    }

    /// For a logged change. The output snapshot finds its thread in the change, and is kept in reserve.
    /// A save that only `follows_up` a change, or precedes one that may be made twice, can do with an earlier such
    /// snapshot. A replay that `has_changes_ahead` must, since its own would replace the one that it needs if those
    /// differ.
    pub fn snapshot_for_change(&mut self, follows_up: bool, has_changes_ahead: bool) {
        self.gate.give_owed_notice();
        self.gate.changes += 1;
        self.lead.note_change();
        let has_reserve = self.gate.is_in_reserve || (has_changes_ahead && !self.gate.has_chain);
        if follows_up && has_reserve { self.want_output_snapshot() } else { _ = self.hurry_output_snapshot() }
    }

    /// Whether the next output snapshot can be a delta, as far as the node goes.
    pub fn has_chain(&self) -> bool {
        self.gate.has_chain
    }

    /// For a thread that is about to wait for one. Returns false if the gate is open.
    pub fn hurry_output_snapshot(&mut self) -> bool {
        self.demand_output_snapshot();
        self.gate.is_urgent = self.gate.position != Position::Open;
        self.gate.is_urgent
    }

    /// Whether a thread may be waiting for something that is held.
    pub fn is_output_snapshot_awaited(&self) -> bool {
        let can_wait = |it: &Request| {
            matches!(class_of(it), Class::Rider | Class::Print) || matches!(it.op, Op::Hold(_) | Op::Release(_))
        };
        self.gate.is_urgent || !self.gate.held.iter().all(|(request, _)| can_wait(request))
    }

    pub fn is_output_snapshot_urgent(&self) -> bool {
        self.gate.is_urgent
    }

    /// Whether the node has kept an output snapshot with the last outputs.
    pub fn is_covered(&self) -> bool {
        self.gate.has_chain && self.gate.position == Position::Closed && self.gate.holds.is_some()
    }

    /// The same, and a recovery would go on from that output snapshot.
    pub(crate) fn has_current_chain(&self) -> bool {
        self.is_covered() && !self.gate.is_in_reserve
    }

    /// Whether even inputs and turns wait for the next output snapshot.
    pub fn is_gate_closed(&self) -> bool {
        self.gate.position == Position::Closed
    }

    pub fn is_gated(&self) -> bool {
        !self.gate.is_idle()
    }

    /// Whether a request that names this blob is being held.
    pub fn is_holding(&self, blob: BlobId) -> bool {
        self.gate.held.iter().flat_map(|(_, blobs)| blobs).any(|staged| staged.id == blob)
    }

    /// Passes all that has been said through the gate, so that none of it is taken for what came later.
    pub(crate) fn sort_outputs(&mut self) {
        let passed: Vec<_> = std::iter::from_fn(|| self.gate.poll(&mut self.outputs)).collect();
        self.gate.released.extend(passed);
    }

    /// For a replay, which can have no output snapshot. It lets out one output, since the next may be the first new
    /// one. Returns false if it must first hear whether the last has brought it to the end of its history.
    pub fn pass_repeat(&mut self) -> bool {
        self.sort_outputs();
        if self.gate.position == Position::Open {
            return true;
        }
        if self.work.has_finished_steps() {
            self.gate.open(Position::Ajar);
        } else if self.may_take_output_snapshot() {
            self.gate.pass_first();
        } else {
            return false;
        }
        true
    }

    /// Does without the output snapshot that is due, unless an output or a thread waits for it. Returns whether it has.
    pub fn pass_if_idle(&mut self) -> bool {
        self.sort_outputs();
        // A flush would have passed a moment earlier, while the gate was ajar.
        let can_pass = |it: &Request| class_of(it) != Class::Output || matches!(it.op, Op::Release(_) | Op::Flush);
        let is_idle = self.gate.position != Position::Open
            && !self.gate.is_urgent
            && self.gate.held.iter().all(|(it, _)| can_pass(it));
        is_idle.then(|| self.gate.open(Position::Ajar)).is_some()
    }

    /// Whether the process is known to have nothing left to replay. Its node has the last word.
    pub fn may_take_output_snapshot(&self) -> bool {
        !self.gate.is_abandoned && !self.work.has_finished_steps() && self.has_identities()
    }

    pub(crate) fn has_identities(&self) -> bool {
        let first_held = self.gate.held.front().map_or(u64::MAX, |(request, _)| request.number);
        !self.requests.awaits_identity_before(first_held)
    }

    /// Call just before the process is stopped, with all that it has `refs` to. If it `may_have_more`, the chain gives
    /// up none of its holds. Then call [`Session::send_output_snapshot`], [`Session::give_up_output_snapshot`] or
    /// [`Session::resume_from_output_snapshot`].
    pub fn seal(&mut self, mut refs: BTreeSet<ObjectId>, may_have_more: bool) -> Seal {
        assert!(
            self.gate.sealed.is_none() && !self.gate.awaits_verdict,
            "a worker has one output snapshot under way at most"
        );
        self.decline();
        self.gate.is_urgent = false;
        let begun = self.work.begun();
        // Their IDs are this session's, which no other could use.
        begun.iter().for_each(|step| self.send_contents(*step));
        self.sort_outputs();
        let gate = &mut self.gate;
        (gate.position, gate.sealed) = (Position::Closed, Some(gate.held.len()));
        (gate.is_due, gate.is_stale, gate.has_printed_draw, gate.riding_bytes) = (false, false, false, 0);
        if may_have_more {
            refs.extend(gate.holds.iter().flatten().copied().chain(gate.held.iter().flat_map(|(it, _)| made_by(it))));
        }
        let unsent = gate.unsent_holds.replace(BTreeSet::new());
        let may_go_back = !begun.is_empty() && gate.held.iter().all(|(request, _)| request.op.is_quiet());
        let has_spare = gate.has_spare_holds || gate.holds.as_ref().is_some_and(|earlier| !earlier.is_subset(&refs));
        let earlier = gate.holds.as_ref().zip(unsent.as_ref());
        let earlier = earlier.filter(|_| gate.has_chain && (may_go_back || !has_spare));
        let is_new = |id: &ObjectId| earlier.is_none_or(|(held, unsent)| !held.contains(id) || unsent.contains(id));
        let (holds, has_all_holds) = (refs.iter().copied().filter(is_new).collect(), earlier.is_none());
        (gate.holds, gate.has_spare_holds) = (Some(refs), has_spare && !has_all_holds);
        // Another is to follow one in reserve, once the change is over.
        gate.is_stale = mem::take(&mut gate.reserves_next);
        Seal { begun, is_reserve: gate.is_stale, is_optional: true, holds, has_all_holds }
    }

    pub fn send_output_snapshot(&mut self, seal: Seal, state: Value, is_base: bool, blobs: Vec<Staged>) {
        if self.gate.is_abandoned {
            return;
        }
        self.sort_outputs();
        let Seal { begun, is_reserve, is_optional, mut holds, mut has_all_holds } = seal;
        let gate = &mut self.gate;
        if is_base && !mem::replace(&mut has_all_holds, true) {
            holds = gate.holds.iter().flatten().copied().collect();
        }
        let count = gate.sealed.expect("it was sealed");
        let output_snapshot = OutputSnapshot {
            requests: count as u32,
            state,
            is_base,
            holds,
            has_all_holds,
            begun,
            is_reserve,
            is_optional,
        };
        gate.release(Some((Op::OutputSnapshot(output_snapshot.into()), blobs)), count);
        (gate.awaits_verdict, gate.is_in_reserve) = (true, is_reserve);
        gate.unseal();
    }

    /// The process could not be captured. The outputs go on waiting, for another try or for [`Session::open_gate`].
    pub fn give_up_output_snapshot(&mut self, seal: Seal) {
        self.sort_outputs();
        self.gate.reserves_next |= seal.is_reserve;
        let may_add = !seal.has_all_holds && self.gate.unsent_holds.is_some();
        (self.gate.is_due, self.gate.unsent_holds) = (true, may_add.then(|| seal.holds.into_iter().collect()));
        self.gate.unseal();
    }

    /// In a process that has been restored from the output snapshot that it had sealed, and now speaks for another
    /// worker. The lease is to take `holds`, and what the sealed requests have made if some thread `may_have_more`.
    pub fn resume_from_output_snapshot(
        &mut self,
        now: Time,
        identity: Identity,
        mut holds: Vec<ObjectId>,
        may_have_more: bool,
    ) {
        self.outputs.clear();
        self.take_over_identity(identity);
        let gate = &mut self.gate;
        let applied = mem::take(&mut gate.held);
        assert_eq!(gate.sealed, Some(applied.len()), "nothing is said between a seal and its output snapshot");
        gate.released.clear();
        // Its output snapshot is in reserve no more. Another in the same place would pass for progress, if it keeps
        // crashing.
        (gate.is_in_reserve, gate.is_stale) = (false, false);
        (gate.sealed, gate.opens_to, gate.awaits_verdict) = (None, None, false);
        (gate.has_chain, gate.is_current) = (true, true);
        let on_lease = applied.iter().filter(|(request, _)| may_have_more && request.within.is_none());
        holds.extend(on_lease.flat_map(|(request, _)| made_by(request)));

        self.write_by = None;
        self.work.go_on_from_output_snapshot();
        self.inputs.go_on_from_output_snapshot(&self.work.begun());
        self.lead.go_on_from_output_snapshot();
        self.requests.send(&mut self.outputs, None, false, Op::Restored, Vec::new());
        self.requests.send(&mut self.outputs, None, false, Op::KnowsLead, Vec::new());
        self.requests.send(&mut self.outputs, None, false, Op::Hold(holds), Vec::new());
        for step in self.work.begun() {
            let input_stream = self.work.input_stream_of(Some(step));
            if input_stream != InputStream::MAIN {
                self.requests.send(&mut self.outputs, Some(step), false, Op::InputStream(input_stream), Vec::new());
            }
        }
        self.requests.go_on_from_output_snapshot(now, &mut self.outputs);
        // None of this shows anything new, and the chain has it all.
        self.gate.released.append(&mut self.outputs);
        self.write(Urgency::Now);
    }

    /// Follows that, for what only the restore has held. It needs no output snapshot, and one for it would pass for
    /// progress.
    pub fn release_after_restore(&mut self, objects: Vec<ObjectId>) {
        self.release(objects);
        self.gate.released.append(&mut self.outputs);
    }
}

fn made_by(request: &Request) -> Vec<ObjectId> {
    match &request.op {
        Op::Submit { spec, .. } => spec.creates().collect(),
        Op::Put { id, .. } => vec![id.result(0)],
        _ => Vec::new(),
    }
}
