//! Things that every node wants at once.

use upwell_protocol::{ActorId, ObjectId};

use super::{Function, chore};
use crate::client::{Datum, Order, Port, word_of};

pub const NAME: &str = "learner";

pub async fn publish(port: Port, word: u64, size_bytes: u64) -> Datum {
    Datum { refs: vec![port.put(Datum { size_bytes, ..word.into() }).await], ..word.into() }
}

pub async fn read(port: Port, object: ObjectId, expected: u64) -> Datum {
    port.hold(object).await;
    port.check("a value read by its ID", port.get(object).await.word, expected).await;
    Datum::default()
}

pub async fn register(port: Port) -> Datum {
    let actor = port.submit(Order::new(Function::Registered)).await;
    port.get(actor.result(0)).await;
    Datum { refs: vec![actor.actor()], ..Datum::default() }
}

pub async fn look_up(port: Port, actor: ActorId) -> Datum {
    let found = port.get(port.look_up(NAME).await).await;
    port.check("a named actor's ID", found.word, word_of(&actor.to_bytes())).await;
    Datum::default()
}

pub async fn run_everywhere(port: Port, machines: usize) -> Datum {
    let submit_all = async {
        let mut results = Vec::new();
        for machine in 0..machines {
            let task = Order::new(Function::Bulky { token: machine as u64 }).on(machine);
            results.push(port.submit(task).await.result(0));
        }
        results
    };
    let results = port.batch(submit_all).await;
    for (token, result) in (0..).zip(port.get_all(results).await) {
        port.check("a task's result", result.word, chore(token)).await;
    }
    Datum::default()
}
