//! Full load: simulators that rollouts step back to back, and on top of them tasks on a fixed timetable.

use serde::{Deserialize, Serialize};
use upwell_protocol::{ActorId, Duration, Time};
use upwell_sim::{Rng, mix};

use super::{Function, chore};
use crate::client::{Datum, Order, Port, Watch};
use crate::meter::Note;
use crate::shape::Work;

const STEP_US: std::ops::RangeInclusive<usize> = 2_000..=10_000;
const FEWEST_STEPS: usize = 30;
const MOST_STEPS: usize = 400;
/// No task may run for ever, so a source hands over to another after this long.
const ROUND_US: u64 = 500_000;

/// Starts one machine's share of the load, which then keeps itself going.
pub async fn train(port: Port, machine: usize, work: Work) -> Datum {
    let start = async {
        for simulator in (0..work.actors).map(|nth| machine as u32 * work.actors + nth) {
            let state = simulator.into();
            let actor = port.submit(Order::new(Function::Simulator { seed: state }).on(machine)).await.actor();
            port.submit(Order::new(Function::Rollout(Episode { simulator, number: 0, state })).holding(actor)).await;
        }
        if work.rate > 0 {
            let begins_at_us = port.now().0 + ROUND_US / 2 + mix(0, machine as u64) % (ROUND_US / 2);
            port.submit(Order::new(Function::Source(Round { machine, begins_at_us })).on(machine)).await;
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
}

impl Episode {
    /// The next episode is submitted while the last step runs, and takes its reply as `observation`.
    pub async fn play(self, port: Port, actor: ActorId, observation: u64) -> Datum {
        let Episode { simulator, number, mut state } = self;
        if number > 0 {
            port.check("the last reply of an episode", observation, state).await;
        }
        let mut rng = Rng::new(state, "episode");
        let (steps, mut due) = ((FEWEST_STEPS * 1000 / rng.within(1..=1000)).min(MOST_STEPS), port.now());
        for steps_left in (0..steps).rev() {
            let (action, length_us) = (rng.word(), rng.within(STEP_US) as u32);
            let reply = port.submit(Order::call(actor, Function::Step { action, length_us })).await.result(0);
            let is_new = port.was_new();
            state = mix(state, action);
            if steps_left == 0 {
                let next = Function::Rollout(Episode { simulator, number: number + 1, state });
                port.submit(Order::new(next).holding(actor).needing([reply])).await;
            }
            port.check("a simulator's reply", port.get(reply).await.word, state).await;
            if is_new {
                port.note(Note::Step { simulator, due, length: Duration::from_micros(length_us.into()) }).await;
            }
            due = port.now();
        }
        state.into()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Round {
    machine: usize,
    begins_at_us: u64,
}

impl Round {
    /// A source that is late, say because its machine died, catches up as fast as it can.
    pub async fn play(self, port: Port, work: Work) -> Datum {
        let Round { machine, begins_at_us } = self;
        let count = u64::from(work.rate_at(machine)) * ROUND_US / 1_000_000;
        let length = Duration::from_micros(work.task_us.into());
        let submit_all = async {
            for due in (0..count).map(|nth| Time(begins_at_us + nth * ROUND_US / count)) {
                port.sleep_until(due).await;
                let token = mix(machine as u64, due.0);
                let object = port.submit(Order::new(Function::Chore { token })).await.result(0);
                let note = port.was_new().then_some(Note::Task { due, length });
                port.watch(Watch { object, expected: chore(token), note }).await;
            }
            let next = Round { machine, begins_at_us: begins_at_us + ROUND_US };
            port.submit(Order::new(Function::Source(next))).await;
        };
        port.batch(submit_all).await;
        port.join_watches().await;
        Datum::default()
    }
}
