//! Asking nodes how the cluster is.

use std::io::{Read, Write};
use std::{net::SocketAddr, sync::mpsc, thread, time::Duration};

use upwell_link::frame::{self, FrameReader};
use upwell_link::{Error, tls::Tls, unix};
use upwell_protocol::debug::{Finding, Inquiry};
use upwell_protocol::watch::{Observation, Query};
use upwell_protocol::wire::{Hello, NodeFrame};
use upwell_protocol::{Command, Status};

#[derive(Clone, Debug)]
pub struct Report {
    pub status: Status,
    /// The name of the node's Unix socket.
    pub socket: String,
}

/// To a node, by way of another if there is a `relay`.
#[derive(Clone, Copy)]
pub struct Way {
    pub relay: Option<SocketAddr>,
    pub endpoint: SocketAddr,
}

impl From<SocketAddr> for Way {
    fn from(endpoint: SocketAddr) -> Self {
        Way { relay: None, endpoint }
    }
}

impl Way {
    fn dial(self, tls: &Tls, timeout: Duration) -> Result<impl Read + Write, Error> {
        tls.dial_through(self.relay, self.endpoint, timeout)
    }
}

/// Whether a report should have the node's view, which is some 300 KB in a cluster of 2,000.
#[derive(Clone, Copy)]
pub enum Viewing {
    Always,
    After(u64),
    Never,
}

impl Viewing {
    fn hello(self) -> Hello {
        let view_after = match self {
            Viewing::Always => 0,
            Viewing::After(version) => version,
            Viewing::Never => u64::MAX,
        };
        Hello::Status { view_after }
    }
}

/// Asks one node. A frozen one makes this fail after about `timeout`.
pub fn status(endpoint: SocketAddr, tls: &Tls, viewing: Viewing, timeout: Duration) -> Result<Report, Error> {
    status_through(None, endpoint, tls, viewing, timeout)
}

pub(super) fn status_through(
    relay: Option<SocketAddr>,
    endpoint: SocketAddr,
    tls: &Tls,
    viewing: Viewing,
    timeout: Duration,
) -> Result<Report, Error> {
    ask(tls.dial_through(relay, endpoint, timeout)?, viewing.hello())
}

/// Gives one node a command. The report is from before the command has had any effect.
pub fn command(way: impl Into<Way>, tls: &Tls, command: Command, timeout: Duration) -> Result<Report, Error> {
    ask(way.into().dial(tls, timeout)?, Hello::Command(command))
}

/// Asks the node behind a Unix socket, but not for its view.
pub fn local_status(socket: &str, timeout: Duration) -> Result<Report, Error> {
    ask(unix::dial(socket, timeout)?.0, Viewing::Never.hello())
}

/// Asks many nodes at once. Answers come as they arrive, so a caller may stop at the first that suits it.
pub fn survey(
    endpoints: impl IntoIterator<Item = SocketAddr>,
    tls: &Tls,
    viewing: Viewing,
    timeout: Duration,
) -> mpsc::Receiver<(SocketAddr, Result<Report, Error>)> {
    let (sender, answers) = mpsc::channel();
    for endpoint in endpoints {
        let (sender, tls) = (sender.clone(), tls.clone());
        thread::spawn(move || sender.send((endpoint, status(endpoint, &tls, viewing, timeout))).is_ok());
    }
    answers
}

/// Asks one node what it is doing.
pub fn observe(way: impl Into<Way>, tls: &Tls, query: &Query, timeout: Duration) -> Result<Observation, Error> {
    watch(way.into().dial(tls, timeout)?, query)
}

pub fn observe_local(socket: &str, query: &Query, timeout: Duration) -> Result<Observation, Error> {
    watch(unix::dial(socket, timeout)?.0, query)
}

/// Asks one node something for a debugger.
pub fn inquire(way: impl Into<Way>, tls: &Tls, inquiry: Inquiry, timeout: Duration) -> Result<Finding, Error> {
    find_out(way.into().dial(tls, timeout)?, inquiry)
}

pub fn inquire_local(socket: &str, inquiry: Inquiry, timeout: Duration) -> Result<Finding, Error> {
    find_out(unix::dial(socket, timeout)?.0, inquiry)
}

fn find_out(stream: impl Read + Write, inquiry: Inquiry) -> Result<Finding, Error> {
    match exchange(stream, Hello::Debug(inquiry.into()))? {
        NodeFrame::Finding(finding) => Ok(finding),
        _ => Err(Error::Io(std::io::Error::other("the node answered with something other than a finding"))),
    }
}

fn exchange(mut stream: impl Read + Write, hello: Hello) -> Result<NodeFrame, Error> {
    stream.write_all(&frame::encode(&hello))?;
    stream.flush()?;
    FrameReader::default().read_frame(&mut stream)
}

fn watch(stream: impl Read + Write, query: &Query) -> Result<Observation, Error> {
    match exchange(stream, Hello::Watch(query.clone().into()))? {
        NodeFrame::Observation(observation) => Ok(*observation),
        _ => Err(Error::Io(std::io::Error::other("the node answered with something other than an observation"))),
    }
}

fn ask(stream: impl Read + Write, hello: Hello) -> Result<Report, Error> {
    match exchange(stream, hello)? {
        NodeFrame::Status { status, socket } => Ok(Report { status: *status, socket }),
        _ => Err(Error::Io(std::io::Error::other("the node answered with something other than its status"))),
    }
}
