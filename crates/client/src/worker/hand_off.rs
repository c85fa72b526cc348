//! Carries [hints](upwell_session::Hint) from an actor that has a core to the caller that follows it there.
//!
//! The actor leaves a message in its core's mailbox as each call ends, with the result if that fits. The caller sleeps
//! on the mailbox instead of its socket, so neither the node nor the answers to its other threads wake it.

use std::time::Duration;

use upwell_link::core_map::{Key, MAX_MESSAGE_BYTES};
use upwell_protocol::{ObjectId, TaskId};
use upwell_session::{Get, Hint, Operation};

use super::affinity::Followed;
use super::lead;
use crate::state::State;
use crate::threads::exchange::{Exchange, Locked};
use crate::{Delivery, Error, Host, Recorder};

/// After that the caller asks its node. The calls of an actor with a core take less, as a rule.
const MAX_WAIT: Duration = Duration::from_millis(50);

/// For a call whose finish has just been queued.
pub fn post(state: &mut State, core: usize, call: TaskId, hint: Option<Hint>) {
    state.carry_out();
    let Some(connection) = &state.connection else { return };
    // If its caller had to wait for the node to hear the same, it might as well ask.
    let hint = hint.filter(|hint| hint.bytes.len() < MAX_MESSAGE_BYTES && !connection.has_unwritten());
    let message = hint.map(|hint| [&hint.bytes[..], &[hint.follows_appends.into()]].concat());
    connection.memory.iter().for_each(|it| it.post(core, Key::of(call), message.as_deref().unwrap_or_default()));
}

/// Waits for the followed actor to end the call, and gives its result. If not, the get goes on as any other.
pub fn receive<'a>(
    exchange: &'a Exchange,
    host: &impl Host,
    mut state: Locked<'a>,
    Followed { core, previous, call }: Followed,
    get: &mut Get<&[ObjectId]>,
) -> Result<(Locked<'a>, Option<Delivery>), Error> {
    // An older engine posts nothing, and one that has not posted the previous call may be such.
    if let Some(watch) = state.core_map().and_then(|map| map.watch(core, previous)) {
        let now = state.now();
        if let Some(delivery) = get.expect_hint(now, &mut state.session) {
            return Ok((state, Some(delivery)));
        }
        state.add_chores_to_question();
        state.flush();
        if !state.waiters.has_leader() {
            state.read();
        }
        drop(state);
        host.block(|| watch.sleep(MAX_WAIT));
        let outcome = host.check_interrupt();
        state = exchange.open()?;
        outcome.inspect_err(|_| get.abandon(&mut state.session))?;
    }
    let mut message = state.core_map().and_then(|map| map.read(core, call)).unwrap_or_default();
    let Some(follows_appends) = message.pop().map(|flag| flag != 0) else { return Ok((state, None)) };
    state.session.set_exposed(lead::is_exposed());
    let delivery = get.take_hint(&mut state.session, Hint { bytes: message.into(), follows_appends });
    (delivery.is_some() && follows_appends).then(Recorder::note_deferred_append);
    Ok((state, delivery))
}
