//! Times a primary's saves, and asks to be rid of a backup that holds them up. Safety depends on none of this.

use upwell_protocol::events::LogEvent;
use upwell_protocol::{Durability, Duration, Peer, ShardChange, ShardConfig, Time, earliest};

use super::laggards::{Arrival, Laggards, Sample};
use super::{Context, link::Link, proposal::Proposal, silences::Silences};
use crate::copies::event::Event;

/// For so long a slow backup stays beside its replacement, so that a small shard is never a copy short.
const HANDOVER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Monitor {
    sample: Option<Sample>,
    /// The indices of the last entry, and of the last that the copies were to sync at once, as of the last poll.
    seen: (u64, u64),
    laggards: Laggards,
    pub silences: Silences,
    /// A backup that the view calls slow and is replacing, and since when.
    leaving: Option<(Peer, Time)>,
    proposal: Proposal,
    due: Option<Time>,
}

impl Monitor {
    pub fn configure(&mut self, config: &ShardConfig) {
        let is_follower = |peer: &Peer| config.followers().any(|follower| follower == peer);
        self.laggards.retain(is_follower);
        self.silences.retain(is_follower);
    }

    /// Call after the links have sent what they have.
    pub fn poll(
        &mut self,
        now: Time,
        durability: Durability,
        links: &[Link],
        context: &Context,
        events: &mut Vec<Event>,
    ) {
        self.follow_sample(now, links, context, events);
        let tip = context.log.tip().index;
        let to_sync = if durability == Durability::Memory { context.sync_through } else { tip };
        let (last_tip, last_to_sync) = std::mem::replace(&mut self.seen, (tip, to_sync));
        if self.sample.is_none() && last_to_sync < to_sync {
            self.sample = begin_sample(now, to_sync, true, context);
        } else if self.sample.is_none() && last_tip < tip {
            self.sample = begin_sample(now, tip, false, context);
        }
        let wanted = self.eviction(now, context).or_else(|| self.demotion(now, links, context));
        self.due = wanted.as_ref().map(|(from, _)| *from).filter(|from| now < *from);
        let wanted = wanted.filter(|(from, _)| now >= *from).map(|(_, change)| change);
        if let Some(&ShardChange::Demote { shard, copy, .. }) = self.proposal.poll(now, wanted, events) {
            events.push(Event::Log(Box::new(LogEvent::CopySilent { shard, copy: copy.node })));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.due, self.sample.as_ref().and_then(Sample::ask_at), self.proposal.deadline()])
    }

    fn follow_sample(&mut self, now: Time, links: &[Link], context: &Context, events: &mut Vec<Event>) {
        let Some(sample) = &mut self.sample else { return };
        let (index, elapsed) = (sample.index, now - sample.began);
        let reach = |time: &mut Option<Duration>, through: u64| *time = time.or((through >= index).then_some(elapsed));
        reach(&mut sample.own, context.durable.index);
        for arrival in &mut sample.backups {
            // One that saves no longer wait for has held them up until now.
            let link = links.iter().find(|link| link.peer == arrival.peer && link.is_in_sync());
            let progress = link.and_then(Link::holds_up_saves_at);
            let stored = progress.map(|it| if sample.is_synced { it.durable } else { it.replicated });
            if let Some(asked) = arrival.asked.filter(|_| arrival.stored.is_none()) {
                let since = if arrival.has_answered {
                    self.silences.asked_at(arrival.peer)
                } else {
                    Some(sample.began + asked)
                };
                arrival.unanswered_for = arrival.unanswered_for.max(now - since.unwrap_or(now));
                arrival.has_answered = link.is_some_and(|link| link.received() >= index);
            }
            reach(&mut arrival.stored, stored.map_or(index, |at| at.index));
        }
        if sample.ask_at().is_some_and(|at| now >= at) {
            for arrival in sample.backups.iter_mut().filter(|arrival| arrival.stored.is_none()) {
                arrival.asked = Some(elapsed);
                links.iter().filter(|link| link.peer == arrival.peer).for_each(|link| link.ask(context, events));
            }
        }
        let is_done = |it: &mut Sample| it.own.is_some() && it.backups.iter().all(|arrival| arrival.stored.is_some());
        if let Some(sample) = self.sample.take_if(is_done) {
            events.extend(self.laggards.note(now, &sample).into_iter().map(|(copy, how)| Event::Lags { copy, how }));
            let is_slow = context.config.primary.is_some_and(|me| context.slow.contains(&me));
            events.extend(is_slow.then_some(Event::SlowNodeSaved { took: elapsed }));
        }
    }

    /// Only a shard that has all its copies does without one, and only if the others have gone further.
    fn demotion(&self, now: Time, links: &[Link], context: &Context) -> Option<(Time, ShardChange)> {
        let Context { shard, config, limits, .. } = *context;
        let last = links.iter().min_by_key(|link| link.received())?;
        let from = self.silences.silent_from(now, last.peer, limits.timeouts)?;
        let is_ahead = |link: &Link| link.received() > last.received();
        let is_alone = links.iter().all(|link| link.peer == last.peer || is_ahead(link));
        let change = ShardChange::Demote { shard, version: config.version, copy: last.peer };
        (is_alone && config.backups.len() > 1 && config.learners.is_empty()).then_some((from, change))
    }

    fn eviction(&mut self, now: Time, context: &Context) -> Option<(Time, ShardChange)> {
        let Context { shard, config, slow, .. } = *context;
        let is_replaced = config.backups.len() > 1 && config.learners.iter().any(|it| !slow.contains(it));
        let copy = config.backups.iter().copied().find(|backup| is_replaced && slow.contains(backup));
        self.leaving.take_if(|(leaving, _)| Some(*leaving) != copy);
        let (copy, since) = *self.leaving.get_or_insert((copy?, now));
        Some((since + HANDOVER, ShardChange::Evict { shard, version: config.version, copy }))
    }
}

/// `None` until the primary has saved anything.
fn begin_sample(now: Time, index: u64, is_synced: bool, context: &Context) -> Option<Sample> {
    let has_attachments = context.blobs.attachments.after(context.promised?.replicated.index).next().is_some();
    let backups = context.config.backups.iter().copied().map(Arrival::awaited).collect();
    Some(Sample { index, is_synced, began: now, has_attachments, own: (!is_synced).then_some(Duration::ZERO), backups })
}
