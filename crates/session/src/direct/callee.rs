//! An actor's end.

use upwell_protocol::TaskId;
use upwell_protocol::exclusive::Response;
use upwell_protocol::session::{Finish, Op, Run};

use super::closing;
use crate::{ChannelId, Order, Output, RecordedInputs, Session, Signal, Staged, Urgency};

pub struct Callee {
    /// `None` once it is closed.
    channel: Option<ChannelId>,
    /// The call that it has taken, and not yet finished.
    taken: Option<TaskId>,
}

impl<I: RecordedInputs> Session<I> {
    /// The channel by which this actor's next call may come.
    pub fn listens_on(&self) -> Option<ChannelId> {
        self.direct.callee.as_ref()?.channel
    }

    pub fn is_direct_call(&self, step: TaskId) -> bool {
        self.direct.callee.as_ref().is_some_and(|callee| callee.taken == Some(step))
    }

    /// What the actor's threads do during a direct call may follow from that call, so the node must have read it first.
    /// Any request of the call's own sees to that.
    pub(crate) fn place_after_direct_call(&mut self) {
        if let Some(call) = self.direct.callee.as_ref().and_then(|callee| callee.taken) {
            self.requests.send(&mut self.outputs, Some(call), false, Op::Flush, Vec::new());
        }
    }

    pub(crate) fn listen(&mut self, channel: Option<ChannelId>) {
        self.direct.callee = Some(Callee { channel, taken: None });
        self.report_if_over();
    }

    pub(crate) fn stop_listening(&mut self) {
        self.outputs.extend(self.direct.callee.as_mut().and_then(|callee| callee.channel.take()).map(closing));
        self.report_if_over();
    }

    pub(super) fn hear_caller(&mut self, signal: Signal) {
        let (Signal::Call(spec), Some(callee)) = (signal, &mut self.direct.callee) else {
            return self.stop_listening();
        };
        callee.taken = Some(spec.id);
        self.work.push(Order::Run(Run::direct(spec), Vec::new()));
    }

    /// Sends the results of the call that was taken to the node, and then back by the channel.
    pub(crate) fn respond(&mut self, step: TaskId, finish: Finish, blobs: Vec<Staged>) {
        let mut response = Response::of(&finish);
        self.send(Some(step), false, Op::Finish(finish), blobs);
        // The task makes no other call until the node has shown it these results, and so has got past those blobs.
        if self.direct.last_with_blobs.take().is_some() {
            response.results = None;
        }
        self.write(if response.results.is_some() { Urgency::Unread } else { Urgency::Now });
        let callee = self.direct.callee.as_mut().expect("it has taken this call");
        callee.taken = None;
        self.outputs.extend(callee.channel.map(|channel| Output::Signal(channel, Signal::Response(response))));
        self.report_if_over();
    }

    /// If the step came by the channel and is not over, it goes on as if the node had sent it.
    pub(super) fn hand_back(&mut self, step: TaskId) {
        if let Some(callee) = self.direct.callee.take_if(|callee| callee.taken == Some(step)) {
            self.outputs.extend(callee.channel.map(closing));
            self.tell(None, Op::ChannelClosed { unfinished: Some(step) });
        }
    }

    fn report_if_over(&mut self) {
        if self.direct.callee.take_if(|callee| callee.channel.is_none() && callee.taken.is_none()).is_some() {
            self.tell(None, Op::ChannelClosed { unfinished: None });
        }
    }
}
