//! Holds back the news of a busy worker's death until its fork server has said how it ended.
//!
//! A worker that ends itself says so first, but it cannot if that is by C's `_exit` or by an alarm.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use upwell_node::Input;
use upwell_protocol::{Duration, Map, SessionId, Time};

use super::exit_records::OpenExitRecord;
use crate::blobs::Blobs;
use crate::mailbox::Inbox;

/// The fork server may have died too. The death is then taken for a kill.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A process brings these on itself. Anybody may have sent another.
const OWN_SIGNALS: [i32; 7] =
    [libc::SIGALRM, libc::SIGVTALRM, libc::SIGPROF, libc::SIGPIPE, libc::SIGXCPU, libc::SIGXFSZ, libc::SIGSYS];

pub struct Death {
    pub session: SessionId,
    pub left_replies_unread: bool,
    pub exit_record: Option<Box<OpenExitRecord>>,
}

impl Death {
    pub fn report(self, status: Option<ExitStatus>, blobs: &Blobs, inbox: &mut Inbox) {
        let Death { session, left_replies_unread, exit_record } = self;
        let is_own_doing = status.is_some_and(|it| it.signal().is_none_or(|signal| OWN_SIGNALS.contains(&signal)));
        let died = move |last_result| Input::WorkerDied { session, is_own_doing, left_replies_unread, last_result };
        match exit_record {
            Some(exit_record) => {
                blobs.aside(move |store, mailbox| mailbox.tell(died(exit_record.settle(status, store, mailbox))))
            }
            None => inbox.push(died(None)),
        }
    }
}

/// By PID, with when each is given up.
#[derive(Default)]
pub struct Deaths(Map<u32, (Death, Time)>);

impl Deaths {
    pub fn await_status(&mut self, now: Time, pid: u32, death: Death) {
        self.0.insert(pid, (death, now + STATUS_TIMEOUT));
    }

    pub fn take(&mut self, pid: u32) -> Option<Death> {
        Some(self.0.remove(&pid)?.0)
    }

    pub fn forget(&mut self, session: SessionId) {
        self.0.retain(|_, (death, _)| death.session != session);
    }

    pub fn poll(&mut self, now: Time, blobs: &Blobs, inbox: &mut Inbox) {
        self.0.extract_if(|_, (_, until)| *until <= now).for_each(|(_, (death, _))| death.report(None, blobs, inbox));
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.values().map(|(_, until)| *until).min()
    }
}
