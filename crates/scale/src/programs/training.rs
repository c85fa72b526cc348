//! Full load: simulators that rollouts step back to back, and on top of them tasks on a fixed timetable.

use serde::{Deserialize, Serialize};
use upwell_protocol::{Duration, ObjectId, Time};
use upwell_sim::{Rng, mix};

use super::learning::{FRAGMENT_BYTES, replay_shard_for};
use super::{Function, chore};
use crate::client::{Datum, Order, Port, Watch};
use crate::costs::micros;
use crate::meter::Note;
use crate::shape::Work;

const STEP_US: std::ops::RangeInclusive<usize> = 2_000..=10_000;
const FEWEST_STEPS: usize = 30;
const MOST_STEPS: usize = 400;
pub const REWARD_US: u32 = 200;
const BATCH_LENGTH: Duration = Duration::from_millis(2);
/// One batch in this many is not declared, so its fragment is copied.
const SHUFFLE_EVERY: u64 = 4;
/// No task may run for ever, so a source hands over to another after this long.
const ROUND_US: u64 = 500_000;

/// Starts one machine's share of the load, which then keeps itself going. If there is a learner, `shared` are the
/// weights of that `version` and the section's services.
pub async fn train(port: Port, machine: usize, work: Work, version: u64, shared: Vec<ObjectId>) -> Datum {
    let start = async {
        for simulator in (0..work.actors).map(|nth| machine as u32 * work.actors + nth) {
            let state = simulator.into();
            let actor = port.submit(Order::new(Function::Simulator { seed: state }).on(machine)).await.actor();
            port.submit(
                Episode { simulator, number: 0, state, version }.order([&[actor.object()], &shared[..]].concat()),
            )
            .await;
        }
        for source in 0..work.sources_at(machine) {
            let begins_at_us = port.now().0 + ROUND_US / 2 + mix(source.into(), machine as u64) % (ROUND_US / 2);
            port.submit(Round { home: machine, source, begins_at_us }.order()).await;
        }
    };
    port.batch(start).await;
    Datum::default()
}

/// Makes actors wherever the engine likes, and has an answer from each.
pub async fn start_actors(port: Port, count: u32) -> Datum {
    let start = async {
        let mut replies = Vec::new();
        for seed in 0..count.into() {
            let actor = port.submit(Order::new(Function::Simulator { seed })).await.actor();
            replies.push(port.submit(Order::call(actor, Function::Step { action: 0, length_us: 0 })).await.result(0));
        }
        replies
    };
    let replies = port.batch(start).await;
    for (seed, reply) in (0..).zip(port.get_all(replies).await) {
        port.check("a new actor's reply", reply.word, mix(seed, 0)).await;
    }
    Datum::default()
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Episode {
    simulator: u32,
    number: u32,
    /// What the simulator's state must be when the episode begins.
    state: u64,
    /// Of the weights that it is given.
    version: u64,
}

impl Episode {
    /// `refs` are the simulator and, if there is a learner, the weights and the section's services.
    fn order(self, refs: Vec<ObjectId>) -> Order {
        Order { refs, ..Order::new(Function::Rollout(self)) }
    }

    /// The next episode is submitted while the last step runs, and takes its reply as `observation`.
    pub async fn play(self, port: Port, mut refs: Vec<ObjectId>, observation: u64, work: Work) -> Datum {
        let Episode { simulator, number, mut state, mut version } = self;
        let actors: Vec<_> = refs.iter().filter_map(|id| id.as_actor()).collect();
        let (actor, services, mut offer) = (actors[0], &actors[1..], None);
        if number > 0 {
            port.check("the last reply of an episode", observation, state).await;
        }
        if work.learner {
            port.check("the weights", port.get(refs[1]).await.word, version).await;
        }
        let mut rng = Rng::new(state, "episode");
        let (steps, mut due) = ((FEWEST_STEPS * 1000 / rng.within(1..=1000)).min(MOST_STEPS), port.now());
        let (mut rewards, mut last_reward) = (Vec::new(), 0);
        for steps_left in (0..steps).rev() {
            let (action, length_us) = (rng.word(), rng.within(STEP_US) as u32);
            let reply = port.submit(Order::call(actor, Function::Step { action, length_us })).await.result(0);
            let is_new = port.was_new();
            if work.rewards {
                let (order, length) = (Order::new(Function::Reward { observation: state }), micros(REWARD_US.into()));
                last_reward = chore(state);
                rewards.push(launch(&port, order, length, last_reward, is_new.then(|| port.now())).await);
            }
            state = mix(state, action);
            if work.learner && offer.is_none() {
                offer = Some(port.submit(Order::call(services[0], Function::Offer)).await.result(0));
            } else if let Some(offer) = offer.filter(|_| steps_left == steps / 2)
                // A slow learner holds nobody up.
                && port.is_ready(offer).await
            {
                let offer = port.get(offer).await;
                (version, refs[1]) = (offer.word, offer.refs[0]);
                port.watch(Watch { object: refs[1], expected: version, note: None }).await;
            } else if steps_left == 0 {
                let next = Episode { simulator, number: number + 1, state, version };
                port.submit(next.order(refs.clone()).needing([reply])).await;
            }
            port.check("a simulator's reply", port.get(reply).await.word, state).await;
            if is_new {
                port.note(Note::Step { simulator, due, length: Duration::from_micros(length_us.into()) }).await;
            }
            due = port.now();
        }
        if work.rewards {
            port.join_watches().await;
            let is_shuffled = work.learner && rng.word().is_multiple_of(SHUFFLE_EVERY);
            let order = Order::new(Function::Batch { is_shuffled }).needing(rewards);
            let fragment = launch(&port, order, BATCH_LENGTH, chore(last_reward), Some(port.now())).await;
            port.join_watches().await;
            if work.learner {
                let deposit = Order::call(replay_shard_for(services, rng.word()), Function::Deposit);
                let receipt = port.submit(deposit.needing([fragment])).await.result(0);
                port.check("a replay shard's receipt", port.get(receipt).await.word, chore(last_reward)).await;
            }
        }
        if port.was_new() {
            port.note(Note::Episode).await;
        }
        state.into()
    }
}

/// Turns an episode's rewards into a fragment, of which the last stands for all.
pub async fn assemble(port: Port, last_reward: u64) -> Datum {
    port.compute(BATCH_LENGTH).await;
    Datum { size_bytes: FRAGMENT_BYTES, ..chore(last_reward).into() }
}

/// Submits a task, and has another thread check its result. It counts only if it is new, and has a `due`.
async fn launch(port: &Port, order: Order, length: Duration, expected: u64, due: Option<Time>) -> ObjectId {
    let object = port.submit(order).await.result(0);
    let note = due.filter(|_| port.was_new()).map(|due| Note::Task { due, length });
    port.watch(Watch { object, expected, note }).await;
    object
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Round {
    home: usize,
    /// Among those of its home.
    source: u32,
    begins_at_us: u64,
}

impl Round {
    fn order(self) -> Order {
        Order::new(Function::Source(self)).on(self.home)
    }

    /// A source that is late, say because its machine died, catches up as fast as it can. Away from home it cannot
    /// tell which tasks it had kept and run before, so none of them count.
    pub async fn play(self, port: Port, machine: usize, work: Work) -> Datum {
        let Round { home, source, begins_at_us } = self;
        let all = u64::from(work.rate_at(home)) * ROUND_US / 1_000_000;
        let count = (all + u64::from(source)) / u64::from(work.sources_at(home));
        let length = Duration::from_micros(work.task_us.into());
        for nth in 0..count {
            let due = Time(begins_at_us + nth * ROUND_US / count);
            port.sleep_until(due).await;
            let token = mix(mix(home as u64, source.into()), due.0);
            let order = Order::new(Function::Chore { token });
            launch(&port, order, length, chore(token), (machine == home).then_some(due)).await;
            // Early enough for the next round to be waiting when it is due.
            if nth == count * 3 / 4 {
                port.submit(Round { begins_at_us: begins_at_us + ROUND_US, ..self }.order()).await;
            }
        }
        port.join_watches().await;
        Datum::default()
    }
}
