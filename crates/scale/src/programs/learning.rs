//! The main job's learner and replay shards. Twice a second the learner takes a sample from each shard of one section
//! and publishes new weights, which each section's herald offers to its rollouts.

use upwell_protocol::{ActorId, Duration, ObjectId};
use upwell_sim::mix;

use super::Function;
use crate::client::{Datum, Order, Port};
use crate::meter::Note;

pub const FRAGMENT_BYTES: u64 = 100_000;
/// The latest fragment for each of four keys.
pub const REPLAY_SHARD_BYTES: u64 = 4 * FRAGMENT_BYTES;
const WEIGHTS_BYTES: std::ops::Range<u64> = 1_000_000..10_000_000;
const SECTION_NODES: usize = 50;
const MAX_REPLAY_SHARDS: usize = 16;
const UPDATE_PERIOD: Duration = Duration::from_millis(500);

/// The actors that one section's rollouts call: the herald, and then the replay shards. The learner is the first herald.
pub type Services = Vec<ActorId>;

/// The nodes of each section.
pub fn sections(nodes: usize) -> impl Iterator<Item = std::ops::Range<usize>> {
    let count = nodes.div_ceil(SECTION_NODES);
    (0..count).map(move |nth| nodes * nth / count..nodes * (nth + 1) / count)
}

/// Sorts what [`start_services`] returned by section.
pub fn services_by_section(nodes: usize, actors: Vec<ObjectId>) -> Vec<Services> {
    let mut actors = actors.into_iter().filter_map(ObjectId::as_actor);
    sections(nodes).map(|section| actors.by_ref().take(1 + section.len().min(MAX_REPLAY_SHARDS)).collect()).collect()
}

pub async fn start_services(port: Port, nodes: usize) -> Datum {
    let (mut actors, mut weights) = (Vec::new(), None);
    for section in sections(nodes) {
        let herald = match weights {
            None => Order::new(Function::Learner),
            Some(weights) => Order::new(Function::Herald).needing([weights]),
        };
        let herald = port.submit(herald.on(section.end - 1)).await.actor();
        if weights.is_none() {
            weights = Some(port.submit(Order::call(herald, Function::Offer)).await.result(0));
        }
        actors.push(herald);
        for machine in section.take(MAX_REPLAY_SHARDS) {
            actors.push(port.submit(Order::new(Function::ReplayShard).on(machine)).await.actor());
        }
    }
    Datum { refs: actors.into_iter().map(ActorId::object).collect(), ..Datum::default() }
}

/// Paces the learner, for ever.
pub async fn keep_learning(port: Port, sections: Vec<Services>) -> Datum {
    for actor in sections.iter().flatten() {
        port.hold(actor.object()).await;
    }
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
