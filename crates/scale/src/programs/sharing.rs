//! Values and names that drivers share, often with every node at once.

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Duration, ObjectId};
use upwell_sim::Rng;

use super::{Function, chore};
use crate::client::{Datum, Order, Port, word_of};
use crate::meter::Note;

pub const NAME: &str = "learner";
const LARGE_VALUE_BYTES: u64 = 10_000_000;
const PUBLISHING_GAP: Duration = Duration::from_secs(1);
const INPUT_STREAMS: usize = 4;

pub async fn publish(port: Port, word: u64, size_bytes: u64) -> Datum {
    Datum { refs: vec![port.put(Datum { size_bytes, ..word.into() }).await], ..word.into() }
}

/// Gives the shard's copies something to keep.
pub async fn hoard(port: Port, size_bytes: u64) -> Datum {
    for word in 0..size_bytes / LARGE_VALUE_BYTES {
        port.put(Datum { size_bytes: LARGE_VALUE_BYTES, ..word.into() }).await;
    }
    Datum::default()
}

/// Times large puts, for ever. They need the same links and disks as copies that are being restored.
pub async fn keep_publishing(port: Port, machine: usize) -> Datum {
    let mut rng = Rng::new(machine as u64, "publishing");
    loop {
        port.sleep_until(port.now() + rng.around(PUBLISHING_GAP)).await;
        let began = port.now();
        let object = port.put(Datum { size_bytes: LARGE_VALUE_BYTES, ..rng.word().into() }).await;
        port.note(Note::Put { began }).await;
        port.release(vec![object]).await;
    }
}

pub async fn read(port: Port, object: ObjectId, expected: u64) -> Datum {
    port.hold(object).await;
    port.check("a value read by its ID", port.get(object).await.word, expected).await;
    Datum::default()
}

/// Has a tree of tasks hand a value's ref down to every machine, and read it there.
pub async fn broadcast(port: Port, word: u64, machines: usize) -> Datum {
    let object = port.put(word.into()).await;
    let root = InputStream { place: 0, machines, expected: word };
    let readers = port.get(port.submit(root.order(object)).await.result(0)).await;
    port.check("the number of readers", readers.word, machines as u64).await;
    Datum::default()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct InputStream {
    place: usize,
    machines: usize,
    expected: u64,
}

impl InputStream {
    fn order(self, object: ObjectId) -> Order {
        Order::new(Function::HandDown(self)).on(self.place).holding(object)
    }

    /// Returns how many have read the value, here and below.
    pub async fn visit(self, port: Port, object: ObjectId) -> Datum {
        let mut below = Vec::new();
        for place in (self.place * INPUT_STREAMS + 1..self.machines).take(INPUT_STREAMS) {
            below.push(port.submit(InputStream { place, ..self }.order(object)).await.result(0));
        }
        port.check("a value that was handed down", port.get(object).await.word, self.expected).await;
        let counts = if below.is_empty() { Vec::new() } else { port.get_all(below).await };
        (1 + counts.iter().map(|count| count.word).sum::<u64>()).into()
    }
}

pub async fn register(port: Port) -> Datum {
    let actor = port.submit(Order::new(Function::Registered)).await;
    port.get(actor.result(0)).await;
    Datum { refs: vec![actor.actor().object()], ..Datum::default() }
}

pub async fn look_up(port: Port, actor: ActorId) -> Datum {
    let found = port.get(port.look_up(NAME).await).await;
    port.check("a named actor's ID", found.word, word_of(&actor.object().to_bytes())).await;
    Datum::default()
}

pub async fn run_everywhere(port: Port, machines: usize) -> Datum {
    let submit_all = async {
        let mut results = Vec::new();
        for machine in 0..machines {
            let task = Order::new(Function::ChoreWithLargeCode { token: machine as u64 }).on(machine);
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
