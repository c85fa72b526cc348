//! Workers that are catching up go ahead of the others on their machine.
//!
//! A replay that shares a core with twenty busy workers takes twenty times as long, and all that it holds up waits.

use upwell_protocol::session::Reply;
use upwell_protocol::{Duration, Map, SessionId, Time};

use crate::os::process::Process;

/// In steps of niceness: this outweighs thirty other workers, and still gives way to the node.
const FAVOUR: i32 = 15;
/// How long a favour outlasts the last sign of a replay.
const AFTERGLOW: Duration = Duration::from_secs(1);
/// A worker gives no such sign while it fetches and loads a checkpoint.
const LONGEST_RESTORE: Duration = Duration::from_secs(15);

/// Until when each worker is favoured, and how nice it was before.
#[derive(Default)]
pub struct Favours(Map<SessionId, (Time, i32)>);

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
            Reply::Restore { .. } => self.grant_until(now + LONGEST_RESTORE, id, worker),
            _ if is_of_a_replay(reply) => self.grant(now, id, worker),
            Reply::Run(_) if let Some((until, _)) = self.0.get_mut(&id) => *until = (now + AFTERGLOW).min(*until),
            _ => {}
        }
    }

    pub fn grant(&mut self, now: Time, id: SessionId, worker: &Process) {
        self.grant_until(now + AFTERGLOW, id, worker);
    }

    /// Only a privileged node can.
    fn grant_until(&mut self, end: Time, id: SessionId, worker: &Process) {
        if let Some((until, _)) = self.0.get_mut(&id) {
            *until = end;
        } else if let Some(usual) = worker.niceness() {
            worker.set_niceness(usual - FAVOUR);
            self.0.insert(id, (end, usual));
        }
    }

    /// The favours that are over, and the niceness to go back to.
    pub fn poll(&mut self, now: Time) -> impl Iterator<Item = (SessionId, i32)> {
        self.0.extract_if(move |_, (until, _)| *until <= now).map(|(id, (_, usual))| (id, usual))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.values().map(|(until, _)| *until).min()
    }
}
