//! Makes the spec that an instruction calls for, and the oracle's record of where it came from.

use bytes::Bytes;
use upwell_protocol::{ExtraOptions, Kind, Spec, TaskId};
use upwell_session::Program;

use super::caller::{Caller, padded, submission_digest};
use super::memory::Memory;
use crate::context::Context;
use crate::oracle::Origin;
use crate::workload::{Arguments, Invocation, digest_of};

/// A thread, at one instruction.
pub struct Submitter {
    pub program: Program,
    pub step: Option<TaskId>,
    pub instruction: usize,
    /// Follows from all that the thread has learnt so far.
    pub token: u64,
}

pub struct Submission {
    pub spec: Spec,
    pub origin: Origin,
}

impl Submitter {
    /// `None` if a ref that it should pass on is missing.
    pub fn invoke(
        self,
        kind: Kind,
        call: &Invocation,
        returns: u32,
        memory: &mut Memory,
        caller: &mut Caller,
        cx: &mut Context,
    ) -> Option<Submission> {
        let Submitter { program: Program { driver, runs_ahead }, step, instruction, token } = self;
        let function = call.function;
        let extra_options = cx.library[function].extra_options.clone();
        let refs = memory.all_objects(&call.refs)?;
        let follows = if let Kind::Call(actor) = kind { memory.last_calls.insert(actor, token) } else { None };
        let arguments = Arguments { function, token, follows: follows.filter(|_| !extra_options.is_concurrent) };
        let mut needs = memory.objects(&call.needs);
        let seed = digest_of(&(&kind, function, &needs, &refs, &extra_options));

        // A method's code comes with its actor.
        if matches!(kind, Kind::Task(_) | Kind::Actor(..)) {
            needs.insert(0, caller.code(function, cx));
        }
        let id = caller.session.next_id();
        if matches!(kind, Kind::Actor(..)) && returns == 1 {
            needs.push(id.result(0));
        }
        let label = format!("f{}", function.0);
        let args = padded(&arguments, cx);
        let deterministic = cx.library[function].deterministic;
        let extra_options = (extra_options != ExtraOptions::default()).then(|| extra_options.into());
        let origin =
            Origin { step, instruction, digest: submission_digest(seed, &args), token, function: Some(function) };
        let spec =
            Spec { id, driver, kind, label, args, needs, refs, returns, deterministic, runs_ahead, extra_options };
        Some(Submission { spec, origin })
    }

    /// Something that the engine carries out by itself.
    pub fn order(self, kind: Kind, id: TaskId) -> (Spec, Origin) {
        let Submitter { program: Program { driver, runs_ahead }, step, instruction, token } = self;
        let origin = Origin { step, instruction, digest: digest_of(&(&kind, token)), token, function: None };
        let spec = Spec {
            id,
            driver,
            returns: u32::from(!matches!(kind, Kind::Actor(..))),
            kind,
            label: String::new(),
            args: Bytes::new(),
            needs: Vec::new(),
            refs: Vec::new(),
            deterministic: false,
            runs_ahead,
            extra_options: None,
        };
        (spec, origin)
    }
}
