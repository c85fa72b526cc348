//! What workers and their children write to their descriptors 1 and 2, and how workers end. Both go to their drivers.
//!
//! The node reads the pipes, and not a thread of the worker's, so that the last words of one that crashes are heard.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::{net::UnixStream, process::ExitStatusExt};
use std::process::ExitStatus;
use std::sync::Arc;

use mio::{Registry, Token};
use rustix::io::Errno;
use rustix::net::RecvFlags;
use tracing::warn;
use upwell_link::unix;
use upwell_node::Input;
use upwell_protocol::jobs::{Author, JobNews, JobNote, Stream};
use upwell_protocol::session::{Notice, Reply};
use upwell_protocol::{Map, NodeId, Set, Spec};

use crate::mailbox::Inbox;
use crate::{os, tokens};

/// All that a pipe holds, so one read empties it, and a worker that floods it gets no more than that in a turn.
const READ_BYTES: usize = 64 << 10;
const STDOUT: i32 = 1;
/// In place of a descriptor's number, in a report from the fork server.
const ENDED: i32 = 0;
/// The same, for the one that comes just before, with the most KiB that the worker had in place of its status.
const PEAK: i32 = -1;

pub struct End {
    pub pid: u32,
    pub status: ExitStatus,
    pub peak_bytes: u64,
}
/// The same, with no PID and with the number of an error.
const NOT_FORKED: i32 = -2;

pub struct Consoles {
    node: NodeId,
    registry: Registry,
    /// Each report is three numbers: a worker's PID, [`ENDED`] or the number of the descriptor whose pipe comes with
    /// the report, and its wait status.
    reports: Option<UnixStream>,
    workers: Map<u32, Worker>,
    pipes: Map<Token, Pipe>,
    /// The pipes that are in the middle of a line.
    unfinished: Set<Token>,
    next_token: Token,
    buffer: Box<[u8]>,
}

#[derive(Default)]
struct Worker {
    /// Its actor, or its latest task.
    work_item: Option<Arc<Spec>>,
    is_dismissed: bool,
    /// Its exit status is then its script's.
    has_exit_record: bool,
    /// Of a submitted job, whose output is kept.
    is_of_job: bool,
}

struct Pipe {
    pid: u32,
    descriptor: i32,
    end: OwnedFd,
    line: Vec<u8>,
    /// Set once the worker has ended, for the sake of its children that have not.
    work_item: Option<Arc<Spec>>,
    is_of_job: bool,
}

fn why_not_forked(error: i32) -> String {
    match Errno::from_raw_os_error(error) {
        Errno::AGAIN => "it has reached its limit of processes. Raise `ulimit -u`, or its cgroup's `pids.max`".into(),
        error => format!("`fork` fails: {error}"),
    }
}

fn notice(work_item: &Spec, pid: u32, descriptor: i32, text: String, is_of_job: bool) -> Input {
    let source = format!("{} pid={pid}", work_item.label);
    let stream = if descriptor == STDOUT { Stream::Stdout } else { Stream::Stderr };
    let notice = match stream {
        _ if is_of_job => {
            let news = JobNews::Printed { key: 0, stream, source, actor: Author::of(work_item), text };
            Notice::Job(JobNote { at_ms: super::unix_ms(), news }.into())
        }
        Stream::Stdout => Notice::Stdout { source, text },
        Stream::Stderr => Notice::Stderr { source, text },
    };
    Input::Notice { driver: work_item.driver, notice }
}

impl Consoles {
    pub fn new(node: NodeId, registry: &Registry) -> io::Result<Self> {
        let (workers, pipes, unfinished) = Default::default();
        let (registry, buffer) = (registry.try_clone()?, vec![0; READ_BYTES].into());
        Ok(Consoles { node, registry, reports: None, workers, pipes, unfinished, next_token: tokens::PIPES, buffer })
    }

    /// The workers of the last fork server have died with it.
    pub fn listen_to(&mut self, fork_server: UnixStream) {
        self.workers.clear();
        self.reports = os::watch(&self.registry, &fork_server, tokens::FORK_SERVER).is_ok().then_some(fork_server);
    }

    pub fn has_worker(&self, pid: u32) -> bool {
        self.workers.contains_key(&pid)
    }

    /// Returns how each worker that has ended did so.
    pub fn read_reports(&mut self, inbox: &mut Inbox) -> Vec<End> {
        let (mut report, mut ends, mut peak_bytes) = ([0; 12], Vec::new(), 0);
        while let Some(Ok((12, pipe))) =
            self.reports.as_ref().map(|it| unix::receive(it, &mut report, RecvFlags::DONTWAIT))
        {
            let [pid, descriptor, status] =
                [0, 4, 8].map(|at| i32::from_le_bytes([0, 1, 2, 3].map(|it| report[at + it])));
            match pipe.flatten() {
                _ if descriptor == PEAK => peak_bytes = (status as u64) << 10,
                _ if descriptor == ENDED => {
                    ends.push(End { pid: pid as u32, status: ExitStatus::from_raw(status), peak_bytes })
                }
                _ if descriptor == NOT_FORKED => inbox.push(Input::NoWorkers(why_not_forked(status))),
                Some(end) => self.add(Pipe {
                    pid: pid as u32,
                    descriptor,
                    end,
                    line: Vec::new(),
                    work_item: None,
                    is_of_job: false,
                }),
                None => warn!("the output of worker {pid} is lost, since this node has too many open files"),
            }
        }
        ends.iter().for_each(|end| self.handle_end(end.pid, end.status, inbox));
        ends
    }

    fn add(&mut self, pipe: Pipe) {
        self.workers.entry(pipe.pid).or_default();
        self.next_token.0 += 1;
        // A worker's children may outlive it and keep the pipe open, and a read must never wait for them.
        let is_nonblocking = rustix::io::ioctl_fionbio(&pipe.end, true).is_ok();
        if is_nonblocking && os::watch(&self.registry, &pipe.end, self.next_token).is_ok() {
            self.pipes.insert(self.next_token, pipe);
        }
    }

    pub fn handle_reply(&mut self, pid: u32, reply: &Reply) {
        let spec = match reply {
            Reply::Run(run) if run.spec.callee().is_none() => &run.spec,
            Reply::DispatchBatch(runs) if let Some(run) = runs.first() => &run.spec,
            Reply::Restore { spec, .. } => spec,
            _ => return,
        };
        self.workers.entry(pid).and_modify(|worker| worker.work_item = Some(spec.clone()));
    }

    /// The node is ending this worker, so that is no news.
    pub fn dismiss(&mut self, pid: u32) {
        self.workers.entry(pid).and_modify(|worker| worker.is_dismissed = true);
    }

    pub fn note_exit_record(&mut self, pid: u32) {
        self.workers.entry(pid).and_modify(|worker| worker.has_exit_record = true);
    }

    pub fn note_job(&mut self, pid: u32) {
        self.workers.entry(pid).or_default().is_of_job = true;
    }

    /// `is_closed` once nobody is left to write to it.
    pub fn read(&mut self, token: Token, is_closed: bool, inbox: &mut Inbox) {
        let Some(pipe) = self.pipes.get_mut(&token) else { return };
        let _pin = crate::Pages::pin(self.buffer.as_ptr(), self.buffer.len());
        let count = match rustix::io::retry_on_intr(|| rustix::io::read(&pipe.end, &mut *self.buffer)) {
            Err(Errno::AGAIN) => return,
            count => count.unwrap_or(0),
        };
        pipe.line.extend(&self.buffer[..count]);
        let is_over = is_closed || count == 0;
        // A carriage return is followed by a progress bar, which is whole as it is.
        let is_whole = is_over || pipe.line.len() >= READ_BYTES || pipe.line.contains(&b'\r');
        let end = pipe.line.iter().rposition(|byte| is_whole || *byte == b'\n').map_or(0, |last| last + 1);
        self.pass_on(token, end, inbox);
        if is_over {
            self.pipes.remove(&token);
        }
    }

    /// A step of this worker is over.
    pub fn finish_lines(&mut self, pid: u32, inbox: &mut Inbox) {
        if !self.unfinished.is_empty() {
            let own: Vec<_> = self.unfinished.iter().copied().filter(|token| self.pipes[token].pid == pid).collect();
            own.into_iter().for_each(|token| self.pass_on(token, usize::MAX, inbox));
        }
    }

    fn pass_on(&mut self, token: Token, count: usize, inbox: &mut Inbox) {
        let pipe = self.pipes.get_mut(&token).expect("it has just been looked at");
        let bytes: Vec<_> = pipe.line.drain(..count.min(pipe.line.len())).collect();
        _ = if pipe.line.is_empty() { self.unfinished.remove(&token) } else { self.unfinished.insert(token) };
        let (pipe, text) = (&self.pipes[&token], String::from_utf8_lossy(&bytes).into_owned());
        let work_item = pipe.work_item.as_ref().or_else(|| self.workers.get(&pipe.pid)?.work_item.as_ref());
        let is_of_job = pipe.is_of_job || self.workers.get(&pipe.pid).is_some_and(|worker| worker.is_of_job);
        match work_item {
            _ if text.is_empty() => {}
            Some(work_item) => inbox.push(notice(work_item, pipe.pid, pipe.descriptor, text, is_of_job)),
            None => warn!("worker {} says: {}", pipe.pid, text.trim_end()),
        }
    }

    fn handle_end(&mut self, pid: u32, status: ExitStatus, inbox: &mut Inbox) {
        let Some(Worker { work_item, is_dismissed, has_exit_record, is_of_job }) = self.workers.remove(&pid) else {
            return;
        };
        let own: Vec<_> =
            self.pipes.iter().filter(|(_, it)| it.pid == pid && it.work_item.is_none()).map(|it| *it.0).collect();
        for token in own {
            self.pipes
                .entry(token)
                .and_modify(|pipe| (pipe.work_item, pipe.is_of_job) = (work_item.clone(), is_of_job));
            self.read(token, false, inbox);
        }
        if let Some(work_item) =
            work_item.filter(|_| !is_dismissed && status.code().is_none_or(|code| code != 0 && !has_exit_record))
        {
            let hint = match status.signal() {
                Some(libc::SIGKILL) => ". If nobody sent that, the kernel did, for lack of memory",
                _ => "",
            };
            let text = format!("upwell: this worker, on node {}, has died of {status}{hint}.\n", self.node);
            inbox.push(notice(&work_item, pid, 2, text, is_of_job));
        }
    }
}
