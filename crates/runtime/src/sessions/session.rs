//! One client: who it has turned out to be, and what the node keeps for it.

use std::process::ExitStatus;

use upwell_link::cores::{ACTOR_SLICE, TASK_SLICE};
use upwell_link::leftovers::Spared;
use upwell_node::Input;
use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::wire::{Hello, NodeFrame};
use upwell_protocol::{Duration, Kind, SessionId, Time};

use super::exit_records::OpenExitRecord;
use super::fork_server::ForkServer;
use super::holdings::Holdings;
use super::outbox::Outbox;
use crate::mailbox::{Inbox, News};
use crate::os::process::Process;

#[derive(Default)]
pub struct Session {
    pub role: Role,
    /// It shares the node's memory.
    pub local: bool,
    /// `None` if it is remote, out of sight or over.
    pub process: Option<Process>,
    /// 0 if it is remote.
    pub pid: u32,
    /// Of a worker whose fork server has been heard before the end of its socket.
    pub status: Option<ExitStatus>,
    pub exit_record: Option<Box<OpenExitRecord>>,
    pub holdings: Holdings,
    pub outbox: Outbox,
    /// The node has had it killed, so its death is not its own fault.
    pub is_dismissed: bool,
    /// It has said that it is ending its own process.
    pub has_last_words: bool,
    /// Of a worker.
    pub engagement: Engagement,
    /// It is a driver that has come back and has asked nothing yet. If it hangs up, it may only have tired of waiting.
    pub is_returning: bool,
    /// How much of its processor time has been counted.
    pub cpu_us: u64,
    /// Of its workers' output, since it was last told.
    pub dropped_lines: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    #[default]
    Unknown,
    Driver,
    Worker,
    /// It is waiting for the node's status.
    Inquirer,
    /// The node has forgotten it. The client is left to close first, or a reset might overtake the last reply.
    Leaving,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Engagement {
    #[default]
    Idle,
    Task,
    Actor,
}

impl Session {
    pub fn note_order(&mut self, reply: &Reply) {
        self.engagement = match reply {
            Reply::Restore { spec, .. } if !matches!(spec.kind, Kind::Actor(..)) => Engagement::Task,
            _ if slice_for(self.role, reply) == Some(ACTOR_SLICE) => Engagement::Actor,
            Reply::Run(_) | Reply::DispatchBatch(_) if self.engagement == Engagement::Idle => Engagement::Task,
            _ => return,
        };
    }

    pub fn own_up_to_dropped_lines(&mut self) {
        if self.dropped_lines > 0 {
            let notice = Notice::for_dropped(std::mem::take(&mut self.dropped_lines));
            notice.into_iter().for_each(|notice| self.outbox.push_frame(NodeFrame::Reply(Reply::Notice(notice))));
        }
    }

    pub fn note_finish(&mut self) {
        if self.engagement == Engagement::Task {
            self.engagement = Engagement::Idle;
        }
    }

    /// Work that is ended takes its subprocesses with it. What a finished task has left running is not touched.
    pub fn kill_subprocesses(&self) {
        match (&self.process, self.engagement) {
            (Some(process), Engagement::Idle) => process.release(Spared::AllBut(&[])),
            (Some(process), _) => process.kill_descendants(),
            (None, _) => {}
        }
    }

    /// Leaves the role unknown if the client is not wanted.
    pub fn greet(&mut self, now: Time, id: SessionId, hello: Hello, fork_server: &mut ForkServer, inbox: &mut Inbox) {
        self.is_returning = matches!(hello, Hello::Driver { resume: Some(_) });
        let (role, news) = match (hello, &self.process) {
            (Hello::Driver { resume }, _) => (Role::Driver, Input::DriverArrived { session: id, resume }.into()),
            (Hello::Status { view_after }, _) => (Role::Inquirer, News::StatusWanted { session: id, view_after }),
            (Hello::Watch(query), _) => (Role::Inquirer, News::Watched { session: id, query }),
            (Hello::Debug(inquiry), _) => (Role::Inquirer, News::Inquired { session: id, inquiry }),
            (Hello::Command(command), _) => {
                inbox.push(Input::Command(command));
                (Role::Inquirer, News::StatusWanted { session: id, view_after: 0 })
            }
            (Hello::Worker(variables), Some(_)) if fork_server.claim_worker(now, variables) => {
                (Role::Worker, Input::WorkerStarted(id, variables).into())
            }
            (Hello::Worker(_), Some(process)) => return process.kill(),
            (Hello::Worker(_) | Hello::Node(_) | Hello::Blobs | Hello::Busy(_) | Hello::Relay(_), _) => return,
        };
        self.role = role;
        inbox.push(news);
    }

    pub fn worker_pid(&self) -> Option<u32> {
        self.process.as_ref().filter(|_| self.role == Role::Worker).map(Process::pid)
    }

    /// The node has been given up. If its clocks stood still too, no fence has held these back.
    pub fn end_stores(&self) {
        let worker = self.process.as_ref().filter(|_| self.role == Role::Worker);
        for file in worker.into_iter().flat_map(Process::kill_descendants_with_maps) {
            tracing::warn!("a worker's child process may have stored to {} after its work had moved", file.display());
        }
    }

    pub fn kill_if_worker(&self) {
        if let (Role::Worker, Some(process)) = (self.role, &self.process) {
            process.kill();
        }
    }
}

/// The time slice that this reply calls for.
pub fn slice_for(role: Role, reply: &Reply) -> Option<Duration> {
    match reply {
        Reply::Welcome { .. } if role == Role::Worker => Some(TASK_SLICE),
        Reply::Run(run) if matches!(run.spec.kind, Kind::Actor(..)) => Some(ACTOR_SLICE),
        Reply::Restore { .. } => Some(ACTOR_SLICE),
        _ => None,
    }
}
