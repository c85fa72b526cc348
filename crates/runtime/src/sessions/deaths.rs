//! Holds back the news of a busy worker's death until its fork server has said how it ended.
//!
//! A worker that ends itself says so first, but it cannot if that is by C's `_exit` or by an alarm.
//!
//! One that dies of its machine's shutdown has lost that machine, and costs no retry. Its signal may come before the
//! node's, so such a death is held back for a moment longer. [`upwell_client::shutdown`] has the worker's side.

use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use upwell_link::shutdown::{self, SIGNAL_SPREAD};
use upwell_node::Input;
use upwell_protocol::{Duration, Map, SessionId, Time};

use super::exit_records::OpenExitRecord;
use crate::blobs::Blobs;
use crate::mailbox::Inbox;
use crate::os::signals;

/// The fork server may have died too. The death is then taken for a kill.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// A process brings these on itself. Anybody may have sent another.
const OWN_SIGNALS: [i32; 7] =
    [libc::SIGALRM, libc::SIGVTALRM, libc::SIGPROF, libc::SIGPIPE, libc::SIGXCPU, libc::SIGXFSZ, libc::SIGSYS];

pub struct Death {
    pub session: SessionId,
    pub has_last_words: bool,
    pub left_replies_unread: bool,
    pub exit_record: Option<Box<OpenExitRecord>>,
}

fn is_own_doing(status: Option<ExitStatus>) -> bool {
    status.is_some_and(|it| it.signal().is_none_or(|signal| OWN_SIGNALS.contains(&signal)))
}

impl Death {
    fn excuse(self, inbox: &mut Inbox) {
        inbox.push(Input::Closed { session: self.session, for_good: false });
    }

    fn report(self, status: Option<ExitStatus>, blobs: &Blobs, inbox: &mut Inbox) {
        let Death { session, left_replies_unread, exit_record, .. } = self;
        let is_own_doing = is_own_doing(status);
        let died = move |last_result| Input::WorkerDied { session, is_own_doing, left_replies_unread, last_result };
        match exit_record {
            Some(exit_record) => {
                blobs.aside(move |store, mailbox| mailbox.tell(died(exit_record.settle(status, store, mailbox))))
            }
            None => inbox.push(died(None)),
        }
    }
}

#[derive(Default)]
pub struct Deaths {
    /// By PID, with when each is given up.
    unexplained: Map<u32, (Death, Time)>,
    /// Those that a shutdown may have caused, each with when it counts after all.
    held: Vec<(Death, Option<ExitStatus>, Time)>,
    /// Until then the node counts as signalled, by one that `upwell slurm` keeps from it.
    warned_until: Time,
}

impl Deaths {
    pub fn await_status(&mut self, now: Time, pid: u32, death: Death) {
        self.unexplained.insert(pid, (death, now + STATUS_TIMEOUT));
    }

    pub fn take(&mut self, pid: u32) -> Option<Death> {
        Some(self.unexplained.remove(&pid)?.0)
    }

    /// Call [`Deaths::poll`] next.
    pub fn judge(&mut self, now: Time, death: Death, status: Option<ExitStatus>, blobs: &Blobs, inbox: &mut Inbox) {
        let is_suspect = !death.has_last_words && status.is_some_and(|it| shutdown::may_have_caused(it.into_raw()));
        if is_suspect {
            self.held.push((death, status, now + SIGNAL_SPREAD));
        } else if signals::stop_request_count() > 0 && !death.has_last_words && !is_own_doing(status) {
            death.excuse(inbox);
        } else {
            death.report(status, blobs, inbox);
        }
    }

    pub fn forget(&mut self, session: SessionId) {
        self.unexplained.retain(|_, (death, _)| death.session != session);
        self.held.retain(|(death, ..)| death.session != session);
    }

    pub fn poll(&mut self, now: Time, blobs: &Blobs, inbox: &mut Inbox) {
        // Whatever has ended the fork server too may be a shutdown.
        let orphans = self.unexplained.extract_if(|_, (_, until)| *until <= now);
        self.held.extend(orphans.map(|(_, (death, until))| (death, None, until + (SIGNAL_SPREAD - STATUS_TIMEOUT))));
        if self.held.is_empty() {
            return;
        }
        if signals::take_blocked() {
            self.warned_until = now + SIGNAL_SPREAD * 2;
        }
        let is_signalled = signals::stop_request_count() > 0 || now < self.warned_until;
        for (death, status, _) in self.held.extract_if(.., |(.., until)| is_signalled || *until <= now) {
            if is_signalled { death.excuse(inbox) } else { death.report(status, blobs, inbox) }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.unexplained.values().map(|(_, until)| *until).chain(self.held.iter().map(|(.., until)| *until)).min()
    }
}
