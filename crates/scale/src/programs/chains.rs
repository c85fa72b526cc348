//! Long chains of deterministic tasks, each of which makes a large value from the last one's.

use serde::{Deserialize, Serialize};
use upwell_protocol::Duration;
use upwell_sim::mix;

use super::Function;
use crate::client::{Datum, Order, Port};
use crate::meter::Note;

const LINK_LENGTH: Duration = Duration::from_millis(1);
const LINK_BYTES: u64 = 200_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Chain {
    pub number: u32,
    /// Where its links are made.
    pub machine: usize,
    pub depth: u32,
}

impl Chain {
    /// What its last link must return.
    pub fn answer(&self) -> u64 {
        (0..self.depth).fold(0, |word, depth| self.extend(word, depth))
    }

    fn extend(&self, word: u64, depth: u32) -> u64 {
        mix(word, u64::from(self.number) << 32 | u64::from(depth))
    }

    /// Returns the chain's number and its last link, which is finished but has not been fetched.
    pub async fn make(self, port: Port) -> Datum {
        let forge = port.submit(Order::new(Function::Forge(self)).on(self.machine)).await;
        let forged = port.get(forge.result(0)).await;
        port.wait(forged.refs[0]).await;
        forged
    }

    pub async fn forge(self, port: Port) -> Datum {
        let submit_all = async {
            let mut last = None;
            for depth in 0..self.depth {
                let link = Order::new(Function::Link { chain: self, depth }).needing(last);
                last = Some(port.submit(link).await.result(0));
            }
            last
        };
        Datum { refs: port.batch(submit_all).await.into_iter().collect(), ..u64::from(self.number).into() }
    }

    pub async fn link(self, port: Port, depth: u32, previous: u64) -> Datum {
        port.note(Note::Link { chain: self.number, depth }).await;
        port.compute(LINK_LENGTH).await;
        Datum { size_bytes: LINK_BYTES, ..self.extend(previous, depth).into() }
    }
}
