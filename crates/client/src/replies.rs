//! Passes each thing that the node says to the part of the session that it concerns.

use std::sync::atomic::Ordering::Relaxed;

use upwell_protocol::session::{BUNDLE_LIFE, Notice, Op, Reply};

use crate::hotline::{answering, calling};
use crate::ledger::Answer;
use crate::state::{Allocation, State};
use crate::transport::connection::{Connection, Heard, breach};
use crate::worker::work::Order;
use crate::{Delivery, Ending};

/// The oldest notices are dropped if nobody collects them.
const NOTICE_LIMIT: usize = 1 << 16;

pub fn hear_all(state: &mut State) -> Result<(), upwell_link::Error> {
    while let Some(heard) = state.connection.as_mut().map_or(Ok(None), Connection::hear)? {
        match heard {
            Heard::Reply(reply, deliveries) => handle(state, reply, deliveries)?,
            Heard::Allocated(blob, offset) => {
                let answer = offset.map_or(Allocation::Refused, |offset| Allocation::Granted { offset });
                state.allocations.entry(blob).and_modify(|allocation| *allocation = answer);
            }
        }
    }
    Ok(())
}

fn handle(state: &mut State, reply: Reply, mut deliveries: Vec<Delivery>) -> Result<(), upwell_link::Error> {
    // A later step must read through the node, which then holds what it has read for its replays.
    if matches!(reply, Reply::Run(_) | Reply::Bundle(_)) {
        state.readiness.handle_previews(Vec::new());
    }
    match reply {
        Reply::Welcome { .. } | Reply::Redirect(_) => return Err(breach("no longer serves this session")),
        Reply::Terminated(reason) => state.end(Ending::Terminated(reason)),
        Reply::Refused { id, failure } => state.ledger.handle_refused(id, failure),
        Reply::Mirrored(number) => state.ledger.handle_mirrored(number),
        Reply::Saved(number) => state.ledger.handle_saved(number),
        Reply::Identity { number, id, replaying } => {
            if !replaying && let Some(step) = state.ledger.end_replay(number) {
                state.work.end_replay(step);
            }
            state.ledger.answer(number, Answer::Identity(Some(id)));
        }
        Reply::Values { number, .. } => state.ledger.answer(number, Answer::Values(deliveries)),
        Reply::Ready { number, indices } => state.ledger.answer(number, Answer::Ready(indices)),
        Reply::Stuck { number, reason } => state.ledger.answer(number, Answer::Stuck(reason)),
        Reply::Cluster { number, nodes } => state.ledger.answer(number, Answer::Cluster(nodes)),
        Reply::Notice(Notice::Saved(warning)) if !state.warned_of.insert(warning.key.clone()) => {}
        Reply::Notice(notice) => {
            if state.notices.len() >= NOTICE_LIMIT
                && let Some(oldest) = state.notices.iter().position(|it| !matches!(it, Notice::Saved(_)))
            {
                state.notices.remove(oldest);
            }
            state.has_unshown_warning.fetch_or(matches!(notice, Notice::Saved(_)), Relaxed);
            state.notices.push_back(notice);
        }
        Reply::SlowDown { after } => state.stride.slow_down(after),
        Reply::Previews(previews) => state.readiness.handle_previews(previews),
        Reply::Brief { code, value, takes, allowance } => state.nursery.handle_brief(code, value, takes, allowance),
        Reply::Run(run) => state.work.push(Order::Run(run, deliveries)),
        Reply::Replay { task, inputs, has_history, yielded } => {
            state.work.inputs.handle_replay(task, &inputs, has_history, yielded)
        }
        Reply::CaughtUp { task, forked } => state.work.inputs.handle_caught_up(task, forked),
        Reply::Bundle(runs) => {
            state.work.push_bundle(runs, deliveries);
            state.alarm.ring_within(BUNDLE_LIFE);
        }
        Reply::Restore { spec, gpus, .. } => {
            state.work.push(Order::Restore { spec, checkpoint: deliveries.remove(0), gpus })
        }
        Reply::Checkpoint => state.work.push(Order::Checkpoint),
        Reply::Hotline { number, task, actor } => calling::handle_offer(state, number, task, actor),
        Reply::Listen => answering::listen(state),
        Reply::HangUp => answering::hang_up(state),
        Reply::Turns { pieces, skipped } => state.work.push(Order::Turns { pieces, skipped }),
        Reply::Farewell => state.work.push(Order::Farewell),
        Reply::Cancel(step) => {
            state.calling.take_if(|calling| calling.task == step);
            answering::handle_cancel(state, step);
            if state.work.cancel(step) {
                state.queue(Some(step), Op::Withdraw);
                state.write();
            }
        }
    }
    Ok(())
}
