//! Actors with many calls behind them.

use upwell_protocol::ActorId;
use upwell_sim::mix;

use super::Function;
use crate::client::{Datum, Order, Port};

const CALLS_AT_ONCE: u64 = 1_000;

/// Returns the actor, and the state that it must be in.
pub async fn age(port: Port, machine: usize, seed: u64, calls: u64, length_us: u32) -> Datum {
    let actor = port.submit(Order::new(Function::Simulator { seed }).on(machine)).await.actor();
    let mut state = seed;
    for first in (0..calls).step_by(CALLS_AT_ONCE as usize) {
        let actions = first..calls.min(first + CALLS_AT_ONCE);
        let submit_all = async {
            let mut replies = Vec::new();
            for action in actions.clone() {
                replies.push(port.submit(Order::call(actor, Function::Step { action, length_us })).await.result(0));
            }
            replies
        };
        let replies = port.batch(submit_all).await;
        for (action, reply) in actions.zip(port.get_all(replies.clone()).await) {
            state = mix(state, action);
            port.check("an actor's reply", reply.word, state).await;
        }
        port.release(replies).await;
    }
    Datum { refs: vec![actor.object()], ..state.into() }
}

pub async fn visit(port: Port, actor: ActorId, state: u64) -> Datum {
    port.hold(actor.object()).await;
    let reply = port.submit(Order::call(actor, Function::Step { action: 0, length_us: 0 })).await.result(0);
    port.check("a restored actor's reply", port.get(reply).await.word, mix(state, 0)).await;
    Datum::default()
}
