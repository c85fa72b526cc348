//! The warm process from which workers are forked.
//!
//! Its standard input is a socket, on which each eight bytes ask for one worker, and say with which [`Variables`].
//! The worker then connects by itself, to the socket named in `UPWELL_SOCKET`.
//! What comes back on the first socket is for [`super::consoles`].

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::os::unix::{net::UnixStream, process::CommandExt};
use std::process::{Command, ExitStatus};
use std::sync::mpsc::{self, Receiver, Sender};
use std::{env, io};

use rustix::net::SendFlags;
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions};
use tracing::warn;
use upwell_link::leftovers;
use upwell_protocol::{Duration, Resources, Time, Variables, earliest};

use super::descriptors;
use crate::Options;
use crate::mailbox::{Event, Mailbox};
use crate::os::process::Process;
use crate::os::threads::{self, Joined, Priority};

/// A write of no more requests than this is never cut short.
const REQUESTS_PER_WRITE: usize = 256;
/// A replay must see the same order in sets.
pub const WORKER_ENVIRONMENT: [(&str, &str); 1] = [("PYTHONHASHSEED", "0")];
/// How often open files are counted while there are too many for another worker.
const RECOUNT_GAP: Duration = Duration::from_millis(100);
/// A count holds for at most this many workers, since other files are opened too.
const WORKERS_PER_COUNT: usize = 32;
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// How long to wait for any worker before asking again. It doubles while none comes.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
/// A busy machine can take many seconds to start Python, and that is nothing to tell the user of.
const NOTABLE_TIMEOUT: Duration = Duration::from_secs(24);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct ForkServer {
    command: Vec<OsString>,
    environment: Vec<(&'static str, OsString)>,
    mailbox: Mailbox,
    /// Otherwise it runs only once a worker has been asked for, since Python is dear to start.
    is_eager: bool,
    running: Option<Running>,
    /// The control socket of a fork server that has just been started, for whoever reads its reports.
    pub new_reports: Option<UnixStream>,
    /// Workers that the node has asked for and not yet got.
    owed: BTreeMap<Variables, usize>,
    /// Those that it has too few descriptors for, and that the fork server has not been asked for.
    withheld: VecDeque<Variables>,
    /// How many more may be asked for before open files are counted again.
    allowance: usize,
    recount_at: Time,
    /// Why workers do not come, for whoever tells the node.
    pub obstacle: Option<String>,
    /// When to start the fork server or, if it is running, to ask again.
    retry_at: Time,
    pause: Duration,
    max_wait: Duration,
}

struct Running {
    control: UnixStream,
    process: Receiver<Process>,
    _thread: Joined,
}

impl ForkServer {
    /// On a node that has any resources, it starts on the first [`ForkServer::poll`].
    pub fn new(options: &Options, environment: Vec<(&'static str, OsString)>, mailbox: Mailbox) -> Self {
        let (retry_at, pause, max_wait) = (Time::default(), FIRST_PAUSE, FIRST_TIMEOUT);
        ForkServer {
            command: options.worker_command.clone(),
            environment,
            mailbox,
            is_eager: options.resources != Resources::default(),
            running: None,
            new_reports: None,
            owed: BTreeMap::new(),
            withheld: VecDeque::new(),
            allowance: 0,
            recount_at: Time::default(),
            obstacle: None,
            retry_at,
            pause,
            max_wait,
        }
    }

    pub fn fork(&mut self, now: Time, variables: Variables) {
        self.withheld.push_back(variables);
        self.fork_allowed(now);
    }

    fn fork_allowed(&mut self, now: Time) {
        while let Some(&variables) = self.withheld.front().filter(|_| self.recount_at <= now) {
            if self.allowance == 0 {
                let room = descriptors::room_for_workers();
                self.allowance = room.saturating_sub(self.owed.values().sum()).min(WORKERS_PER_COUNT);
                if room == 0 {
                    self.obstacle = Some(format!(
                        "it is near its limit of {} open files, and each worker takes four. Raise `ulimit -Hn` for the node",
                        descriptors::limit()
                    ));
                }
            }
            if self.allowance == 0 {
                self.recount_at = now + RECOUNT_GAP;
                return;
            }
            self.allowance -= 1;
            self.withheld.pop_front();
            self.ask_for(now, variables);
        }
    }

    fn ask_for(&mut self, now: Time, variables: Variables) {
        let is_first = self.owed.is_empty();
        *self.owed.entry(variables).or_default() += 1;
        if let Some(running) = &self.running {
            running.ask(variables, 1);
            if is_first {
                self.retry_at = now + self.max_wait;
            }
        }
    }

    /// Whether a worker that has just connected is wanted. One that was asked for twice may not be.
    pub fn claim_worker(&mut self, now: Time, variables: Variables) -> bool {
        let wanted = self.owed.contains_key(&variables) && self.running.is_some();
        if wanted {
            self.owed.entry(variables).and_modify(|count| *count -= 1);
            self.owed.retain(|_, count| *count > 0);
            (self.pause, self.max_wait) = (FIRST_PAUSE, FIRST_TIMEOUT);
            self.retry_at = now + self.max_wait;
        }
        wanted
    }

    pub fn ended(&mut self, now: Time, how: &str) {
        warn!("the workers' template {:?} {how}; trying again in {:?}", self.command, self.pause);
        self.running = None;
        if self.pause == LONGEST_PAUSE {
            self.obstacle = Some(format!("the Python that forks them {how}. The node's log may say why"));
        }
        self.retry_at = now + self.pause;
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.retries_at(), self.withheld.front().map(|_| self.recount_at)])
    }

    fn retries_at(&self) -> Option<Time> {
        ((self.is_eager && self.running.is_none()) || !self.owed.is_empty()).then_some(self.retry_at)
    }

    pub fn poll(&mut self, now: Time) {
        self.fork_allowed(now);
        if self.retries_at().is_none_or(|deadline| now < deadline) {
            return;
        }
        let running = match self.running.take() {
            Some(running) => {
                if self.max_wait >= NOTABLE_TIMEOUT {
                    let count: usize = self.owed.values().sum();
                    warn!("{count} worker(s) did not connect within {:?}; asking again", self.max_wait);
                    self.obstacle = Some("none that it has asked for has come. The node's log may say why".into());
                }
                self.max_wait = (self.max_wait * 2).min(LONGEST_TIMEOUT);
                running
            }
            None => match self.start() {
                Ok(running) => {
                    self.new_reports = running.control.try_clone().ok();
                    running
                }
                Err(error) => return self.ended(now, &format!("could not be started: {error}")),
            },
        };
        self.owed.iter().for_each(|(variables, count)| running.ask(*variables, *count));
        self.running = Some(running);
        self.retry_at = now + self.max_wait;
    }

    fn start(&self) -> io::Result<Running> {
        let (program, arguments) = self.command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let (control, input) = UnixStream::pair()?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(OwnedFd::from(input)).envs(self.environment.iter().cloned());
        command.envs(WORKER_ENVIRONMENT.into_iter().filter(|(name, _)| env::var_os(name).is_none()));
        // In a group of its own, it does not hear the Ctrl-C that is meant for the node or for a script.
        command.process_group(0);
        let node = process::getpid();
        // SAFETY: between fork and exec the closure only makes system calls. It neither allocates nor locks.
        unsafe { command.pre_exec(move || serve(node)) };

        let ((started, process), mailbox) = (mpsc::channel(), self.mailbox.clone());
        let thread = threads::spawn("template", Priority::Normal, move || {
            mailbox.post(Event::ForkServerEnded(match supervise(command, started) {
                Ok(status) => format!("ended ({status})"),
                Err(error) => format!("could not be run: {error}"),
            }));
        })?;
        Ok(Running { control, process, _thread: thread.into() })
    }
}

impl Running {
    /// If this fails, then either the fork server's end is about to be reported or it will be asked again.
    fn ask(&self, Variables(key): Variables, workers: usize) {
        for requests in vec![key.to_le_bytes(); workers].chunks(REQUESTS_PER_WRITE) {
            let _pin = crate::Pages::pin(requests.as_ptr(), size_of_val(requests));
            let _ =
                rustix::net::send(&self.control, requests.as_flattened(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Ok(process) = self.process.recv() {
            process.kill();
        }
    }
}

/// Runs in the new process.
fn serve(node: Pid) -> io::Result<()> {
    // One that led out of a worker would keep it from snapshots.
    upwell_link::leftovers::close_descriptors_at_exec();
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if process::getppid() != Some(node) {
        return Err(io::ErrorKind::BrokenPipe.into());
    }
    Ok(())
}

/// The signal of a parent's death follows the thread that forked, so that thread stays as long as the fork server does.
fn supervise(mut command: Command, started: Sender<Process>) -> io::Result<ExitStatus> {
    let mut child = command.spawn()?;
    let _ = started.send(Process::open(child.id())?);
    let pid = Pid::from_child(&child);
    // An earlier node may have been killed together with its fork server.
    leftovers::sweep(None);
    // Until it is reaped its number is not used again, so the group is still its workers and their children.
    rustix::io::retry_on_intr(|| process::waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT))?;
    let _ = process::kill_process_group(pid, Signal::KILL);
    leftovers::sweep(Some(pid));
    child.wait()
}
