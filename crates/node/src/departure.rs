//! A node's way out of the cluster: first its work items go, and then its shards, its copies and its roles.
//!
//! Exiting on the way is as bad as a crash, which the cluster may not survive if another node has just died. So a node
//! that is drained by an operator stays until it has handed everything over. One that has been sent a signal must end,
//! and stays only for a limited time, and only if it is a death that has made it needed.

use std::sync::Arc;

use upwell_protocol::{Duration, Duty, NodeId, ShardConfig, Time, View};

/// How often the coordinator is asked again.
const REPEAT_GAP: Duration = Duration::from_millis(100);
/// A cluster that takes longer than this to agree, or to find a leader, has probably lost its majority.
const AGREEMENT_LIMIT: Duration = Duration::from_secs(10);
const HANDOVER_LIMIT: Duration = Duration::from_secs(300);

pub(crate) struct Departure {
    /// Or when an operator's drain was last held up.
    began: Time,
    /// When most voters were last known to be there, and the view's version then.
    last_led: Time,
    version: u64,
    /// If a signal has come, the view at that time.
    signalled_in: Option<Option<Arc<View>>>,
    /// The last thing that was asked for, and when to ask again.
    asked: (Duty, Time),
    is_over: bool,
}

pub(crate) enum Step {
    Wait,
    /// The leader grants this only if the node can be spared, and so to no more nodes at once than can be.
    AskToDrain,
    Ask(Duty),
    /// The drain was not granted, and the node carries on.
    Stay,
    Exit(&'static str),
}

impl Departure {
    pub fn new(now: Time) -> Self {
        Departure {
            began: now,
            last_led: now,
            version: 0,
            signalled_in: None,
            asked: (Duty::Draining, now),
            is_over: false,
        }
    }

    pub fn handle_signal(&mut self, view: Option<Arc<View>>) {
        self.signalled_in = Some(view);
    }

    pub fn has_lasted(&self, now: Time, length: Duration) -> bool {
        now - self.began >= length
    }

    /// Whether it is to wait for something that it waits this long for.
    pub fn lingers(&mut self, now: Time, max_wait: Duration) -> bool {
        let lingers = now - self.began < max_wait;
        if lingers {
            self.asked.1 = now + REPEAT_GAP;
        }
        lingers
    }

    /// `is_drained` says that the node's own shard has nothing more to do here, and `latest_at` when most voters last
    /// vouched for the view.
    pub fn poll(
        &mut self,
        now: Time,
        me: NodeId,
        view: Option<&View>,
        latest_at: Option<Time>,
        is_drained: bool,
    ) -> Step {
        let Some(view) = view else { return Step::Exit("it had not joined, so it had nothing to hand over") };
        let (duty, must_end) = (view.duty(me), self.signalled_in.is_some());
        // One that must end hands over its data, even if nobody can take its vote.
        let can_spare = if must_end { view.can_spare_copies_of(me) } else { view.can_spare(me) };
        let has_news = std::mem::replace(&mut self.version, view.version) != view.version;
        self.last_led = if has_news { now } else { self.last_led.max(latest_at.unwrap_or_default()) };
        if !can_spare && !must_end {
            self.began = now;
        }
        let waited = now - self.began;
        let has_vote_to_pass = view.voters.contains(&me) && view.can_spare_vote_of(me);
        let wanted = match duty {
            Duty::Leaving if !view.relies_on(me) => return Step::Exit("it has handed everything over"),
            Duty::Leaving if must_end && !has_vote_to_pass && !view.has_in_sync_copy_on(me) => {
                return Step::Exit(match view.shard_waiting_with(me) {
                    Some(_) => "it has handed over all but its copy of a shard that is down. Keep its folder",
                    None => "it has handed over all but its vote, which no other node can take",
                });
            }
            Duty::Working if !must_end && (!can_spare || waited >= AGREEMENT_LIMIT) => return Step::Stay,
            _ if must_end && !can_spare && !self.stands_in_for_the_dead(me, view) => {
                return Step::Exit("too few other machines are left to take over from it");
            }
            Duty::Working if waited >= AGREEMENT_LIMIT => return Step::Exit("the cluster did not agree to its drain"),
            _ if must_end && now - self.last_led >= AGREEMENT_LIMIT => {
                return Step::Exit("most voters are out of reach, so nobody can take over from it");
            }
            _ if must_end && waited >= HANDOVER_LIMIT => return Step::Exit("its handover took too long"),
            Duty::Draining if is_drained && can_spare => Duty::Leaving,
            _ => duty.max(Duty::Draining),
        };
        if wanted <= self.asked.0 && now < self.asked.1 {
            return Step::Wait;
        }
        self.asked = (wanted, now + REPEAT_GAP);
        match duty {
            _ if wanted <= duty => Step::Wait,
            Duty::Working if !must_end => Step::AskToDrain,
            _ => Step::Ask(wanted),
        }
    }

    pub fn finish(&mut self) {
        self.is_over = true;
    }

    /// Whether the node exits as its incarnation ends. If an operator's drain is cut short, as when the node is taken
    /// for dead, it starts again instead, unless all that was left was to give up copies that others have too.
    pub fn ends_node(&self, me: NodeId, view: Option<&View>) -> bool {
        let is_only_copy = |config: &ShardConfig| config.in_sync().map(|copy| copy.node).eq([me]);
        let is_spare = |view: &View| {
            view.duty(me) == Duty::Leaving
                && view.shard_waiting_with(me).is_none()
                && !view.shards.values().any(|it| is_only_copy(it))
        };
        self.is_over || self.signalled_in.is_some() || view.is_none_or(is_spare)
    }

    /// Whether to ask the voters if they are still there.
    pub fn doubts_voters(&self, now: Time) -> bool {
        now - self.last_led >= AGREEMENT_LIMIT / 2
    }

    pub fn deadline(&self) -> Time {
        self.asked.1
    }

    /// Whether a node that was to take over has died since the signal, and others go on that need this one.
    fn stands_in_for_the_dead(&self, me: NodeId, view: &View) -> bool {
        let Some(Some(then)) = &self.signalled_in else { return false };
        let means_to_stay = |node: &NodeId| *node != me && view.duty(*node) == Duty::Working;
        let successors = then.living_nodes().map(|info| info.peer.node).filter(means_to_stay);
        let (living, dead): (Vec<_>, Vec<_>) = successors.partition(|node| view.living(*node).is_some());
        !living.is_empty() && !dead.is_empty()
    }
}
