//! An actor's end.

use std::sync::Arc;

use upwell_link::cores;
use upwell_protocol::hotline::Response;
use upwell_protocol::session::{Finish, Op, Run};
use upwell_protocol::{Spec, TaskId};

use super::{End, HungUp, leave};
use crate::Order;
use crate::state::{Staged, State};

pub struct Answering {
    /// `None` once it has hung up.
    pub end: Option<Arc<End>>,
    /// The call that it has taken, and not yet finished.
    taken: Option<TaskId>,
}

pub fn listen(state: &mut State) {
    state.answering = Some(Answering { end: End::take(state), taken: None });
    report_if_over(state);
}

/// Queues the order for the next call, if one has come.
pub fn read(state: &mut State) {
    let Some(Answering { end: Some(end), taken }) = &mut state.answering else { return };
    match end.receive::<Arc<Spec>>() {
        Ok(Some(spec)) => {
            *taken = Some(spec.id);
            state.work.push(Order::Run(Run::by_hotline(spec), Vec::new()));
            state.wake_satisfied();
        }
        Ok(None) => {}
        Err(HungUp) => hang_up(state),
    }
}

/// Sends any step's results. If it is a call that came by the hotline, they go back that way too.
pub fn finish(state: &mut State, step: TaskId, finish: Finish, blobs: Vec<Staged>) {
    let is_taken = state.answering.as_mut().and_then(|it| it.taken.take_if(|call| *call == step)).is_some();
    state.work.bearing.handle_call(finish.took_us, is_taken);
    if !is_taken {
        state.send(Some(step), false, Op::Finish(finish), blobs);
        return;
    }
    let mut response = Response { core: state.work.bearing.is_sharing().then(cores::current), ..Response::of(&finish) };
    let is_shown = if response.results.is_some() && blobs.is_empty() && state.last_with_blobs.is_none() {
        leave(state, step, false, Op::Finish(finish)).1
    } else {
        state.send(Some(step), false, Op::Finish(finish), blobs);
        state.write();
        false
    };
    response.results.take_if(|_| !is_shown);
    // The task makes no other call until the node has shown it these results, and so has got past those blobs.
    state.last_with_blobs = None;
    if let Some(Answering { end: Some(end), .. }) = &state.answering {
        end.send(&response);
    }
    report_if_over(state);
}

pub fn hang_up(state: &mut State) {
    if let Some(end) = state.answering.as_mut().and_then(|answering| answering.end.take()) {
        end.hang_up();
    }
    report_if_over(state);
}

/// If the step came by the hotline and is not over, it goes on as if the node had sent it.
pub fn handle_cancel(state: &mut State, step: TaskId) {
    if let Some(answering) = state.answering.take_if(|answering| answering.taken == Some(step)) {
        answering.end.inspect(|end| end.hang_up());
        report(state, Some(step));
    }
}

fn report_if_over(state: &mut State) {
    if state.answering.take_if(|answering| answering.end.is_none() && answering.taken.is_none()).is_some() {
        report(state, None);
    }
}

fn report(state: &mut State, unfinished: Option<TaskId>) {
    state.queue(None, Op::HangUp { unfinished });
    state.write();
}
