//! Tells the oracle what a process has asked and been promised. It goes by the wire alone, so it does not share the
//! mistakes of the session that it listens to.

use std::cmp::Ordering;
use std::collections::VecDeque;

use upwell_protocol::session::{Op, Reply, Request};
use upwell_protocol::{CallerId, Map, ObjectId, TaskId};

use upwell_session::Role;

use crate::context::Context;
use crate::oracle::Promise;

#[derive(Clone)]
pub struct Wiretap {
    id: CallerId,
    last_number: u64,
    /// Logged requests.
    unsaved: VecDeque<Request>,
    waits: Map<u64, Request>,
    /// The latest logged request that is known to be saved.
    confirmed: u64,
    /// The latest request of any kind that is known to be replicated, and that has ever been said to be.
    replicated_through: u64,
    pub ever_replicated: u64,
    /// How often its shard had lost its tail when the session began.
    tails_lost: usize,
}

impl Wiretap {
    pub fn new(id: CallerId, cx: &Context) -> Self {
        let (last_number, unsaved, waits, confirmed, replicated_through, ever_replicated) = Default::default();
        let tails_lost = cx.oracle.power_cuts.tails_lost_by(id.shard);
        Wiretap { id, last_number, unsaved, waits, confirmed, replicated_through, ever_replicated, tails_lost }
    }

    pub fn note_request(&mut self, request: &Request, role: Role) {
        // A driver sends some again. A worker never does, but its gate lets some overtake others.
        if request.number <= self.last_number && role != Role::Worker {
            return;
        }
        self.last_number = self.last_number.max(request.number);
        if request.op.is_logged() {
            self.unsaved.push_back(request.clone());
        } else if matches!(request.op, Op::Wait { .. }) {
            self.waits.insert(request.number, request.clone());
        }
    }

    pub fn note_reply(&mut self, reply: &Reply, cx: &mut Context) {
        match *reply {
            Reply::Replicated(number) => self.replicated(number, cx),
            Reply::Saved(number) => self.saved(number, cx),
            // A request that was answered from a history has made nothing.
            Reply::Identity { number, id, .. } => self.unsaved.retain(|it| it.number != number || makes(it, id)),
            Reply::Ready { number, ref indices } => {
                let wait = self.waits.remove(&number);
                if !wait.as_ref().map_or(indices.is_empty(), |wait| answers(indices, wait)) {
                    cx.oracle.flag(Promise::Contract, format!("{indices:?} is no answer to {wait:?}"));
                }
            }
            _ => {}
        }
        self.ever_replicated = self.ever_replicated.max(self.replicated_through);
    }

    fn replicated(&mut self, number: u64, cx: &mut Context) {
        let before = self.replicated_through;
        self.replicated_through = before.max(number);
        let news = before + 1..=self.replicated_for_sure(cx);
        for request in self.unsaved.iter().filter(|request| news.contains(&request.number)) {
            if let Op::Submit { spec, .. } = &request.op {
                cx.oracle.replicated(spec.id);
            }
        }
    }

    /// Nothing, if the shard has lost its tail since the session began.
    pub fn replicated_for_sure(&self, cx: &Context) -> u64 {
        if self.tails_lost == cx.oracle.power_cuts.tails_lost_by(self.id.shard) { self.replicated_through } else { 0 }
    }

    fn saved(&mut self, number: u64, cx: &mut Context) {
        self.replicated_through = self.replicated_through.max(number);
        if number > self.last_number {
            cx.oracle.flag(Promise::Contract, format!("{:?} was told that unsent request {number} is saved", self.id));
        }
        while let Some(request) = self.unsaved.pop_front_if(|request| request.number <= number) {
            self.confirmed = request.number;
            match request.op {
                Op::Submit { spec, .. } => cx.oracle.saved(spec.id),
                Op::Pin(object) => cx.oracle.notebook.write(object, true, cx.agenda.now()),
                _ => {}
            }
        }
    }

    /// Whether nothing that may have made or held this object is in doubt, but for requests up to `trusted`.
    pub fn is_sure_of(&self, object: ObjectId, trusted: u64) -> bool {
        let holds = |request: &Request| matches!(&request.op, Op::Hold(objects) if objects.contains(&object));
        !self.unsaved.iter().any(|it| it.number > trusted && (makes(it, object.task) || holds(it)))
    }

    /// The tasks whose cancellations may not have been saved.
    pub fn doubtful_cancels(&self) -> impl Iterator<Item = TaskId> {
        self.unsaved.iter().filter_map(|request| if let Op::Cancel(it) = &request.op { Some(it.task) } else { None })
    }

    /// A driver has been welcomed back by a node that has `applied` this many of its requests.
    pub fn note_return(&mut self, applied: u64, cx: &mut Context) {
        let (id, confirmed) = (self.id, self.confirmed);
        if applied < confirmed {
            cx.oracle.flag(Promise::NeverDropped, format!("{id:?} had {confirmed} saved, but only {applied} are left"));
        }
        if let Some(Request { number, .. }) = self.unsaved.iter().find(|request| request.number > applied)
            && *number <= self.replicated_for_sure(cx)
        {
            cx.oracle.flag(Promise::NeverDropped, format!("{id:?} had {number} mirrored, but only {applied} are left"));
        }
        self.replicated_through = self.replicated_through.min(applied);
        self.tails_lost = cx.oracle.power_cuts.tails_lost_by(id.shard);
    }
}

fn makes(request: &Request, made: TaskId) -> bool {
    match &request.op {
        Op::Submit { spec, .. } => spec.id == made,
        Op::Put { id, .. } => *id == made,
        _ => false,
    }
}

/// Whether `indices` is an answer that the wait allows.
fn answers(indices: &[u32], wait: &Request) -> bool {
    let Op::Wait { objects, count, timeout, until_error, .. } = &wait.op else { return false };
    let is_enough = match indices.len().cmp(&(*count as usize)) {
        Ordering::Less => timeout.is_some() || (*until_error && indices.len() == 1),
        Ordering::Equal => true,
        Ordering::Greater => wait.within.is_none(),
    };
    is_enough && indices.is_sorted_by(|a, b| a < b) && indices.iter().all(|index| (*index as usize) < objects.len())
}
