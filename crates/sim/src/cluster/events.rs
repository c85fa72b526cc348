//! What can happen to a host, and how the trace tells what its node hears and does.

use bytes::Bytes;
use upwell_node::{AppendJob, AppendOutcome, AppendTarget, Input, Output, Replay};
use upwell_protocol::events::LogEvent;
use upwell_protocol::{BlobId, CallerId, Command, DiskSpace, ObjectId, SessionId, TaskId, Time, Variables, Volume};

use super::network::Packet;

use crate::client::{Delivery, Upload};
use crate::context::{Context, DriverId};
use crate::trace::{Detail, Passage};

pub enum HostEvent {
    Packet(Packet),
    Poll,
    Thaw,
    /// The runtime has given up waiting for a disk that will hang until then.
    DiskHung(Time),
    Command(Command),
    Terminate,
    Measured(DiskSpace),
    MemoryPressure(upwell_node::MemoryPressure),
    Steal(u8),
    Synced(Volume, u64),
    Replay(Box<Replay>),
    BlobReplicated(BlobId, u64),
    BlobWritten(BlobId, u64),
    BlobCopied(BlobId, Bytes),
    RotFound(BlobId),
    /// With when it was asked for.
    Append(Box<AppendJob>, Time),
    Appended(AppendTarget, AppendOutcome),
    Dialled(DriverId, Option<CallerId>),
    WorkerUp(Variables),
    FromClient(SessionId, Upload),
    ToWorker(SessionId, Delivery),
    Computed(SessionId, TaskId),
    /// An actor has handed this result to whichever worker wants it.
    Hint(ObjectId, upwell_session::Hint),
    /// A worker's session has something that is due.
    Alarm(SessionId),
}

pub fn tell_input(host: usize, input: &Input, cx: &mut Context) {
    cx.trace.show(host, Passage::In(input));
    match input {
        Input::Message { from, message } => {
            cx.tell(Detail::Everything, format_args!("n{host} <- n{} {message:?}", from.node.0));
        }
        Input::Request { session, request } => {
            cx.tell(Detail::Sessions, format_args!("n{host} <- s{} {request:?}", session.0));
        }
        Input::Synced { .. } | Input::Refused(_) | Input::Disconnected(_) => {
            cx.tell(Detail::Everything, format_args!("n{host} <- {input:?}"));
        }
        _ => cx.tell(Detail::Sessions, format_args!("n{host} <- {input:?}")),
    }
}

pub fn tell_output(host: usize, output: &Output, cx: &mut Context) {
    cx.trace.show(host, Passage::Out(output));
    match output {
        Output::Send { .. } | Output::Watermarks(_) => {}
        Output::Reply { session, reply } => {
            cx.tell(Detail::Sessions, format_args!("n{host} -> s{} {reply:?}", session.0));
        }
        Output::Disk(..) => cx.tell(Detail::Everything, format_args!("n{host} -> {output:?}")),
        Output::Log(line) | Output::Panicked(line) => cx.tell(Detail::Faults, format_args!("n{host} logs: {line}")),
        Output::Event(event) if matches!(**event, LogEvent::SlowNode { .. } | LogEvent::CopySilent { .. }) => {
            cx.tell(Detail::Faults, format_args!("n{host} logs: {event:?}"))
        }
        Output::Exit { outcome } => cx.tell(Detail::Faults, format_args!("n{host} exits: {outcome}")),
        Output::Disown { reason, .. } => cx.tell(Detail::Faults, format_args!("n{host} sets its data aside: {reason}")),
        Output::Restart { reason, .. } => cx.tell(Detail::Faults, format_args!("n{host} restarts itself: {reason}")),
        _ => cx.tell(Detail::Sessions, format_args!("n{host} -> {output:?}")),
    }
}
