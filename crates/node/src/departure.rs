//! A node's way out of the cluster: first its jobs go, and then its shards, its copies and its roles.
//!
//! Exiting at any point on the way is only as bad as a crash, so every wait here has a limit.

use upwell_protocol::{Duration, Duty, NodeId, Time, View};

/// How often the coordinator is asked again.
const REPEAT_GAP: Duration = Duration::from_millis(100);
/// A cluster that takes longer than this to agree has probably lost its majority.
const AGREEMENT_LIMIT: Duration = Duration::from_secs(10);
const HANDOVER_LIMIT: Duration = Duration::from_secs(300);

pub(crate) struct Departure {
    began: Time,
    /// The last thing that was asked for, and when to ask again.
    asked: (Duty, Time),
}

pub(crate) enum Step {
    Wait,
    Ask(Duty),
    Exit(&'static str),
}

impl Departure {
    pub fn new(now: Time) -> Self {
        Departure { began: now, asked: (Duty::Draining, now) }
    }

    /// `is_drained` says that the node's own shard has nothing more to do here.
    pub fn poll(&mut self, now: Time, me: NodeId, view: Option<&View>, is_drained: bool) -> Step {
        let Some(view) = view else { return Step::Exit("it had not joined, so it had nothing to hand over") };
        let (duty, waited) = (view.duty(me), now - self.began);
        let wanted = match duty {
            Duty::Leaving if !view.relies_on(me) => return Step::Exit("it has handed everything over"),
            _ if !view.can_spare(me) => return Step::Exit("too few other machines are left to take over from it"),
            Duty::Working if waited >= AGREEMENT_LIMIT => return Step::Exit("the cluster did not agree to its drain"),
            _ if waited >= HANDOVER_LIMIT => return Step::Exit("its handover took too long"),
            Duty::Draining if is_drained => Duty::Leaving,
            _ => duty.max(Duty::Draining),
        };
        if wanted <= self.asked.0 && now < self.asked.1 {
            return Step::Wait;
        }
        self.asked = (wanted, now + REPEAT_GAP);
        if wanted > duty { Step::Ask(wanted) } else { Step::Wait }
    }

    pub fn deadline(&self) -> Time {
        self.asked.1
    }
}
