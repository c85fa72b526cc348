//! The main job's learner and replay shards. Twice a second the learner takes a sample from each shard of one section
//! and publishes new weights, which each section's herald offers to its rollouts.

use std::ops::Range;

use upwell_protocol::{ActorId, Duration, ObjectId};
use upwell_sim::mix;

use super::Function;
use crate::client::{Datum, Order, Port};
use crate::meter::Note;

pub const FRAGMENT_BYTES: u64 = 100_000;
/// The latest fragment for each of four keys.
pub const REPLAY_SHARD_BYTES: u64 = 4 * FRAGMENT_BYTES;
const WEIGHTS_BYTES: Range<u64> = 1_000_000..10_000_000;
const SECTION_NODES: usize = 50;
const MAX_REPLAY_SHARDS: usize = 16;
const UPDATE_PERIOD: Duration = Duration::from_millis(500);

/// The driver. The learner is the first section's herald.
pub async fn learn(port: Port, nodes: usize) -> Datum {
    let (count, mut sections, mut first_weights) = (nodes.div_ceil(SECTION_NODES), Vec::new(), None);
    for machines in (0..count).map(|nth| nodes * nth / count..nodes * (nth + 1) / count) {
        let herald = Order::new(if sections.is_empty() { Function::Learner } else { Function::Herald });
        let mut services = vec![port.submit(herald.needing(first_weights).on(machines.end - 1)).await.actor()];
        if first_weights.is_none() {
            first_weights = Some(port.submit(Order::call(services[0], Function::Offer)).await.result(0));
        }
        for machine in machines.clone().take(MAX_REPLAY_SHARDS) {
            services.push(port.submit(Order::new(Function::ReplayShard).on(machine)).await.actor());
        }
        let (refs, middle) =
            (services.iter().map(|actor| actor.object()).collect(), machines.start.midpoint(machines.end));
        port.submit(Order { refs, ..Order::new(Function::Section(machines)).on(middle) }).await;
        sections.push(services);
    }
    keep_learning(port, sections).await
}

/// `services` are the section's herald, and then its replay shards.
pub async fn start_section(port: Port, machines: Range<usize>, services: Vec<ObjectId>) -> Datum {
    let herald = services[0].as_actor().expect("it is given one");
    let offer = port.get(port.submit(Order::call(herald, Function::Offer)).await.result(0)).await;
    let start = async {
        for machine in machines {
            let order = Order::new(Function::Train { machine, version: offer.word }).on(machine);
            port.submit(Order { refs: [&offer.refs[..], &services].concat(), ..order }).await;
        }
    };
    port.batch(start).await;
    Datum::default()
}

async fn keep_learning(port: Port, sections: Vec<Vec<ActorId>>) -> Datum {
    for (version, sampled) in (1..).zip(sections.iter().cycle()) {
        port.sleep_until(port.now() + UPDATE_PERIOD).await;
        let mut samples = Vec::new();
        for shard in &sampled[1..] {
            samples.push(port.submit(Order::call(*shard, Function::Sample)).await.result(0));
        }
        let news = port.submit(Order::call(sections[0][0], Function::Learn).needing(samples.clone())).await.result(0);
        let mut made = [vec![news], samples].concat();
        port.check("the weights' version", port.get_all(made.clone()).await[0].word, version).await;
        let announce = async {
            let mut receipts = Vec::new();
            for services in &sections[1..] {
                receipts
                    .push(port.submit(Order::call(services[0], Function::Announce).needing([news])).await.result(0));
            }
            receipts
        };
        made.extend(port.batch(announce).await);
        port.get_all(made.clone()).await;
        port.release(made).await;
        port.note(Note::Update).await;
    }
    unreachable!("there is a section")
}

/// The learner's state is its version and the ref to its weights, whose word is that version too.
pub async fn publish(port: Port, version: u64) -> Datum {
    let size_bytes = WEIGHTS_BYTES.start + mix(version, 0) % (WEIGHTS_BYTES.end - WEIGHTS_BYTES.start);
    Datum { refs: vec![port.put(Datum { size_bytes, ..version.into() }).await], ..version.into() }
}

/// A few keys take most fragments.
pub fn replay_shard_for(services: &[ActorId], chance: u64) -> ActorId {
    let shards = &services[1..];
    let share = (chance % 1_000) as f64 / 1e3;
    shards[((shards.len() + 1) as f64).powf(share) as usize - 1]
}
