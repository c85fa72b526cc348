//! Fits a shard's large checkpoints into the bandwidth at hand.
//!
//! Nothing here knows a link's speed. The time that the last copy took stands for it, and for whatever else was using
//! it.

use std::collections::BTreeSet;

use upwell_protocol::{Duration, Map, NodeId, TaskId, Time, UNIT, View, earliest};

use super::{Crowding, Urgency};
use crate::context::Context;

/// Checkpoints that can wait are on their way for one part in this many of a machine's time.
const LINK_SHARE: u32 = 5;
/// A copy that was held up by a failure says little about the next.
const LONGEST_REST: Duration = Duration::from_secs(10);
/// On a crowded machine copies are slow for want of cores, and rests would leave most actors without a checkpoint. So
/// one that has waited this long for its turn is treated as overdue.
const TURN_TIMEOUT: Duration = Duration::from_secs(6);
/// Overdue checkpoints take no rest, and this many may be under way at once.
const MAX_UNDER_WAY: usize = 4;
/// A checkpoint waits behind its actor's calls, which may never end. After this long it holds up no other.
const ORDER_TIMEOUT: Duration = Duration::from_millis(250);
/// However large the cluster, a dead node's actors bunch up about as if there were only this many nodes to go to.
const REFUGE_NODES: f32 = 5.0;
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// An actor with less to replay is no competition for the others.
const NOTABLE_WORK: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Pacer {
    /// The most urgent is first, and then the one that has waited longest.
    queue: BTreeSet<(Urgency, Time, TaskId)>,
    queued: Map<TaskId, (Urgency, Time)>,
    /// Actors that have been given their turn, and when.
    ordered: Map<TaskId, Time>,
    /// Those whose checkpoints are being copied, and since when.
    copying: Map<TaskId, Time>,
    rests_until: Time,
    pub crowding: Crowding,
    neighbourhood: Neighbourhood,
    review_at: Time,
}

#[derive(Default)]
struct Neighbourhood {
    view_version: u64,
    /// Those that share this machine's link, and would die with it.
    nodes_here: u32,
    /// The cores that this node's actors could count on, were the machine to die. Zero if there is no other.
    refuge_cores: f32,
}

impl Neighbourhood {
    fn of(view: &View, me: NodeId) -> Self {
        let machine = view.living(me).map(|info| &info.machine);
        let (here, elsewhere): (Vec<_>, Vec<_>) = view.living_nodes().partition(|info| Some(&info.machine) == machine);
        let cores: f32 = elsewhere.iter().map(|info| info.resources.cpu as f32 / UNIT as f32).sum();
        let refuge_cores = cores / (here.len() as f32).max(elsewhere.len() as f32 / REFUGE_NODES).max(1.0);
        Neighbourhood { view_version: view.version, nodes_here: here.len() as u32, refuge_cores }
    }
}

impl Pacer {
    /// `work` is what each of the node's actors has to replay. It is looked at only now and then.
    pub fn review(&mut self, cx: &Context, work: impl ExactSizeIterator<Item = Duration>) {
        let Context { now, view, replays_go_first, .. } = *cx;
        self.crowding = Crowding { actors: work.len(), replays_go_first, ..self.crowding };
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_INTERVAL;
        if self.neighbourhood.view_version != view.version {
            self.neighbourhood = Neighbourhood::of(view, cx.me());
        }
        let (replays, cores) = (work.filter(|work| *work >= NOTABLE_WORK).count(), self.neighbourhood.refuge_cores);
        self.crowding.replays_per_core = if cores > 0.0 { (replays as f32 / cores).max(1.0) } else { 1.0 };
    }

    /// Queues the actor for a turn. It keeps its place if it asks again.
    pub fn request(&mut self, now: Time, actor: TaskId, urgency: Urgency) {
        let (place, since) = self.queued.entry(actor).or_insert((Urgency::Wanted, now));
        self.queue.remove(&(*place, *since, actor));
        *place = urgency;
        self.queue.insert((urgency, *since, actor));
    }

    /// The next actor that may take its checkpoint.
    pub fn poll(&mut self, now: Time) -> Option<TaskId> {
        self.deadline().filter(|at| *at <= now)?;
        self.ordered.retain(|_, at| now - *at < ORDER_TIMEOUT);
        let (_, _, actor) = self.queue.pop_first()?;
        self.queued.remove(&actor);
        self.ordered.insert(actor, now);
        Some(actor)
    }

    pub fn deadline(&self) -> Option<Time> {
        match *self.queue.first()? {
            (Urgency::Overdue, ..) => self.turn_at(MAX_UNDER_WAY, Time(0)),
            (Urgency::Wanted, since, _) => {
                earliest([self.turn_at(1, self.rests_until), self.turn_at(MAX_UNDER_WAY, since + TURN_TIMEOUT)])
            }
        }
    }

    /// When, from then on, fewer than `most` will be under way.
    fn turn_at(&self, most: usize, from: Time) -> Option<Time> {
        let others = most.checked_sub(self.copying.len() + 1)?;
        let mut orders_end: Vec<_> = self.ordered.values().map(|at| *at + ORDER_TIMEOUT).collect();
        orders_end.sort_unstable();
        Some(orders_end.into_iter().nth_back(others).map_or(from, |end| end.max(from)))
    }

    pub fn handle_copying(&mut self, now: Time, actor: TaskId) {
        self.ordered.remove(&actor);
        self.copying.insert(actor, now);
    }

    pub fn handle_copied(&mut self, now: Time, actor: TaskId) {
        if let Some(since) = self.copying.remove(&actor) {
            let rest = (now - since) * (LINK_SHARE * self.neighbourhood.nodes_here.max(1) - 1);
            self.rests_until = self.rests_until.max(now + rest.min(LONGEST_REST));
        }
    }

    /// The actor needs no turn, or no more of the one that it has.
    pub fn withdraw(&mut self, actor: TaskId) {
        if let Some((urgency, since)) = self.queued.remove(&actor) {
            self.queue.remove(&(urgency, since, actor));
        }
        self.ordered.remove(&actor);
        self.copying.remove(&actor);
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId};

    use super::*;

    fn actor(position: u64) -> TaskId {
        TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position }
    }

    fn queue_of(count: u64, urgency: Urgency) -> Pacer {
        let mut pacer = Pacer::default();
        (0..count).for_each(|position| pacer.request(Time(0), actor(position), urgency));
        pacer
    }

    #[test]
    fn a_slow_copy_puts_off_the_next_checkpoint_unless_that_is_overdue() {
        let (mut pacer, took) = (queue_of(3, Urgency::Wanted), Duration::from_secs(1));
        assert_eq!([pacer.poll(Time(0)), pacer.poll(Time(0))], [Some(actor(0)), None]);
        pacer.handle_copying(Time(0), actor(0));
        assert_eq!(pacer.deadline(), Some(Time(0) + TURN_TIMEOUT));
        pacer.handle_copied(Time(0) + took, actor(0));
        assert_eq!(pacer.deadline(), Some(Time(0) + took * LINK_SHARE));
        pacer.request(Time(0) + took, actor(2), Urgency::Overdue);
        assert_eq!([pacer.poll(Time(0) + took), pacer.poll(Time(0) + took)], [Some(actor(2)), None]);
    }

    #[test]
    fn twenty_actors_whose_copies_are_slow_all_have_a_turn_within_a_minute() {
        let (mut pacer, mut now) = (queue_of(20, Urgency::Wanted), Time(0));
        while let Some(at) = pacer.deadline() {
            now = now.max(at);
            let actor = pacer.poll(now).unwrap();
            pacer.handle_copying(now, actor);
            now = now + Duration::from_secs(2);
            pacer.handle_copied(now, actor);
        }
        assert!(pacer.queue.is_empty() && now - Time(0) < Duration::from_secs(60));
    }

    #[test]
    fn only_a_few_overdue_checkpoints_are_under_way_at_once() {
        let mut pacer = queue_of(100, Urgency::Overdue);
        assert_eq!(std::iter::from_fn(|| pacer.poll(Time(0))).count(), MAX_UNDER_WAY);
    }

    #[test]
    fn an_actor_that_is_stuck_in_a_call_holds_up_no_other() {
        let mut pacer = queue_of(2, Urgency::Wanted);
        assert_eq!([pacer.poll(Time(0)), pacer.poll(Time(0) + ORDER_TIMEOUT)], [Some(actor(0)), Some(actor(1))]);
    }
}
