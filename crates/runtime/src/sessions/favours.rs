//! Workers that are catching up, or that others wait for, go ahead of the rest on their machine.
//!
//! One that shares a core with twenty busy workers takes twenty times as long, and all that it holds up waits.

use upwell_node::Favour;
use upwell_protocol::session::Reply;
use upwell_protocol::{Duration, Map, SessionId, Time};

use crate::os::process::Process;

/// How long a favour outlasts the last sign that it is needed.
const AFTERGLOW: Duration = Duration::from_secs(1);
/// Others are chosen four times a second, and few are to be favoured at once.
const STRAGGLERS_AFTERGLOW: Duration = Duration::from_millis(350);
/// A worker gives no such sign while it fetches and loads a checkpoint.
const LONGEST_RESTORE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Favours(Map<SessionId, Grant>);

struct Grant {
    favour: Favour,
    until: Time,
    /// How nice the worker was before.
    usual: i32,
}

/// In steps of niceness. A replay outweighs thirty other workers, and any other favourite nine. All give way to the node.
fn steps(favour: Favour) -> i32 {
    match favour {
        Favour::Replay | Favour::Reference => 15,
        Favour::Awaited | Favour::Straggler => 10,
    }
}

fn is_of_a_replay(reply: &Reply) -> bool {
    match reply {
        Reply::Run(run) => run.replaying || run.finished,
        Reply::Identity { replaying, .. } => *replaying,
        _ => false,
    }
}

impl Favours {
    pub fn handle_reply(&mut self, now: Time, id: SessionId, reply: &Reply, worker: &Process) {
        match reply {
            Reply::Restore { .. } => self.grant_until(now + LONGEST_RESTORE, id, worker, Favour::Replay),
            _ if is_of_a_replay(reply) => self.grant(now, id, worker, Favour::Replay),
            Reply::Run(_) if let Some(grant) = self.0.get_mut(&id) => grant.until = (now + AFTERGLOW).min(grant.until),
            _ => {}
        }
    }

    pub fn grant(&mut self, now: Time, id: SessionId, worker: &Process, favour: Favour) {
        match favour {
            // Beside replays all are slow, and would take the core back from them.
            Favour::Straggler if self.has_replays() => {}
            Favour::Straggler => self.grant_until(now + STRAGGLERS_AFTERGLOW, id, worker, favour),
            Favour::Replay | Favour::Reference | Favour::Awaited => {
                self.grant_until(now + AFTERGLOW, id, worker, favour)
            }
        }
    }

    /// Only a privileged node can. One that has chosen to be nicer is left so, or its snapshots would miss that choice.
    fn grant_until(&mut self, until: Time, id: SessionId, worker: &Process, favour: Favour) {
        match self.0.get_mut(&id) {
            Some(grant) if grant.favour == favour => grant.until = until,
            Some(grant) if steps(grant.favour) == steps(favour) => grant.until = grant.until.max(until),
            Some(grant) if steps(grant.favour) > steps(favour) => {}
            earlier => {
                let Some(usual) = earlier.map(|grant| grant.usual).or_else(|| worker.usual_niceness()) else { return };
                worker.set_niceness(usual - steps(favour));
                self.0.insert(id, Grant { favour, until, usual });
            }
        }
    }

    /// The favours that are over, and the niceness to go back to.
    pub fn poll(&mut self, now: Time) -> impl Iterator<Item = (SessionId, i32)> {
        self.0.extract_if(move |_, grant| grant.until <= now).map(|(id, grant)| (id, grant.usual))
    }

    pub fn has_replays(&self) -> bool {
        self.0.values().any(|grant| grant.favour == Favour::Replay)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.values().map(|grant| grant.until).min()
    }
}
