//! The children that one run keeps to itself, as its worker's [`upwell_scheduler::Nursery`] decides.
//!
//! Only those that just compute are offered, and programs watch each at once. They run as soon as their parent has
//! nothing more to submit. A child holds the interpreter's lock while it runs, so running it moves its whole
//! process's clock on.

use std::sync::Arc;

use upwell_protocol::session::Finish;
use upwell_protocol::{Digest, ObjectId, Spec, codec};
use upwell_scheduler::Newborn;
use upwell_session::{self as session, Order, ThreadToken};

use super::caller::Caller;
use crate::machine::Context;
use crate::meter::Count;
use crate::programs::Function;

/// What stands for a program's refs to its kept children, without which the nursery would forget them.
#[derive(Default)]
pub struct Children(Vec<Arc<Spec>>);

impl Children {
    /// Returns whether the child need not be submitted.
    pub fn keep(&mut self, context: session::Context, spec: &Spec, caller: &mut Caller, cx: &mut Context) -> bool {
        let (Some(code), Some(parent)) = (spec.code(), caller.session.parent_for(context)) else { return false };
        let (parent, seed) = (parent.id, Digest::default());
        let child = Newborn { id: spec.id, parent, seed, code, kind: &spec.kind, args: &spec.args };
        let bare = || Spec { args: Default::default(), ..spec.clone() };
        let Some(litter) = caller.session.keep(caller.clock, child, bare) else { return false };
        caller.spend(cx.shape.costs.python_us, cx);
        if !self.0.last().is_some_and(|last| Arc::ptr_eq(last, &litter)) {
            self.0.push(litter);
        }
        true
    }
}

/// If the object is a kept child's, runs that on a thread that was asleep, and returns its result.
pub fn run(object: ObjectId, caller: &mut Caller, cx: &mut Context) -> Option<u64> {
    let context = session::Context::default();
    let order = caller.session.start_child(caller.clock, context, ThreadToken::default(), &mut [object].into_iter());
    let Order::Run(run, _) = order? else { unreachable!("a child is a task") };
    let (function, _): (Function, _) = codec::decode_first(&run.spec.args).expect("arguments are intact");
    let (length_us, result) = function.computation(&cx.shape.work).expect("nothing else is kept");
    caller.flush(cx);
    caller.spend(cx.shape.costs.wake_us + cx.shape.costs.python_us + f64::from(length_us), cx);
    cx.meter.add(Count::TasksKept, 1);
    let results = vec![caller.pack(result.into(), cx)];
    let finish = Finish { results, digest: Digest::default(), checkpoint: None, took_us: length_us, work_us: 0 };
    caller.session.finish(caller.clock, run.spec.id, finish, Vec::new(), true);
    Some(super::word_of(caller.session.kept_value(context, object).expect("a word is small enough to keep")))
}
