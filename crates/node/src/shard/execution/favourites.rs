//! Chooses the few workers of a crowded node that go ahead of the others.
//!
//! The kernel gives each process an equal share of a core, however many wait for it and however long they have waited.
//! Beside twenty simulators that is a thirtieth. So a thousand rollouts queue for a *popular* actor, and a *straggler*
//! takes five seconds over its imports or an image. See `journal/favourites.md`.

use std::ops::Range;

use upwell_protocol::{CallerId, Duration, SessionId, Time};

use crate::Favour;

/// An actor is popular if so many of its last calls...
const RECENT_CALLS: usize = 16;
/// ...came from this many processes, and the last is no older than this.
const LEAST_CALLERS: usize = 6;
const MEMORY: Duration = Duration::from_secs(10);
/// Of each kind. More popular actors than this are the node's crowd themselves, and would only starve its tasks.
const MOST_PER_CORE: usize = 2;
/// How long a straggler has been at one thing. What a favour has not ended by then is simply long, or is not computing.
const STRAGGLING: Range<Duration> = Duration::from_millis(400)..Duration::from_secs(4);
/// An actor must also have taken this many times as long as it usually does.
const STRAGGLING_RATIO: u32 = 3;
const REVIEW_GAP: Duration = Duration::from_millis(250);

/// Who has called an actor lately, and how long it has taken over each call.
#[derive(Default)]
pub(crate) struct Traffic {
    callers: [Option<CallerId>; RECENT_CALLS],
    next: usize,
    called_at: Time,
    /// Since when it has had a call, and has finished none.
    busy_since: Option<Time>,
    usual: Duration,
}

impl Traffic {
    pub fn note_call(&mut self, now: Time, caller: CallerId) {
        self.callers[self.next] = Some(caller);
        (self.next, self.called_at) = ((self.next + 1) % RECENT_CALLS, now);
        self.busy_since.get_or_insert(now);
    }

    pub fn note_finish(&mut self, now: Time, has_more: bool) {
        if let Some(since) = std::mem::replace(&mut self.busy_since, has_more.then_some(now)) {
            self.usual = (self.usual * 7 + (now - since)) / 8;
        }
    }

    pub fn is_popular(&self, now: Time) -> bool {
        let is_new =
            |index: &usize| self.callers[*index].is_some() && !self.callers[..*index].contains(&self.callers[*index]);
        now - self.called_at < MEMORY && (0..RECENT_CALLS).filter(is_new).count() >= LEAST_CALLERS
    }

    fn straggles_since(&self, now: Time) -> Option<Time> {
        self.busy_since.filter(|since| now - *since >= self.usual * STRAGGLING_RATIO)
    }
}

/// It sets no deadline, since a crowded node has turns enough.
#[derive(Default)]
pub(super) struct Favourites {
    review_at: Time,
}

impl Favourites {
    /// The workers whose favours are to be granted or renewed now. `silent_tasks` have made nothing yet and are not
    /// blocked, each with when it was sent. The actors that are `moving` take no calls until they have an image.
    pub fn poll<'a>(
        &mut self,
        now: Time,
        cores: usize,
        actors: impl Iterator<Item = (SessionId, &'a Traffic)> + Clone,
        silent_tasks: impl Iterator<Item = (Time, SessionId)>,
        moving: impl Iterator<Item = SessionId>,
    ) -> Vec<(SessionId, Favour)> {
        if now < self.review_at {
            return Vec::new();
        }
        self.review_at = now + REVIEW_GAP;
        let most = MOST_PER_CORE * cores;
        let mut chosen = Vec::from_iter(
            actors.clone().filter(|(_, it)| it.is_popular(now)).map(|(worker, _)| (worker, Favour::Awaited)),
        );
        if chosen.len() > most {
            chosen.clear();
        }
        let slow = actors.filter_map(|(worker, it)| Some((it.straggles_since(now)?, worker))).chain(silent_tasks);
        let mut stragglers = Vec::from_iter(slow.filter(|(since, _)| STRAGGLING.contains(&(now - *since))));
        stragglers.sort_unstable();
        let stragglers = stragglers.into_iter().take(most).map(|(_, worker)| worker).chain(moving);
        chosen.extend(stragglers.map(|worker| (worker, Favour::Straggler)));
        chosen
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{Epoch, ShardId};

    use super::*;

    const NOW: Time = Time(1_000_000_000);

    fn ago(ms: u64) -> Time {
        Time(NOW.0 - 1000 * ms)
    }

    /// It has had a hundred calls of `each_ms` from so many callers in turn, and was given one more `since_ms` ago.
    fn actor(callers: u32, each_ms: u64, since_ms: u64) -> Traffic {
        let mut traffic = Traffic::default();
        for left in (0..=100).rev() {
            let sent_at = ago(since_ms + each_ms * u64::from(left));
            traffic.note_finish(sent_at, false);
            traffic.note_call(sent_at, CallerId { shard: ShardId(1), epoch: Epoch(1), serial: left % callers });
        }
        traffic
    }

    /// On one core. The actors' workers are numbered from 0, and the tasks' from 100.
    fn chosen(actors: &[Traffic], tasks_since_ms: &[u64]) -> Vec<u64> {
        let tasks = tasks_since_ms.iter().map(|ms| ago(*ms)).zip((100..).map(SessionId));
        let workers = Favourites::default().poll(NOW, 1, (0..).map(SessionId).zip(actors), tasks, std::iter::empty());
        workers.into_iter().map(|(worker, _)| worker.0).collect()
    }

    #[test]
    fn only_a_few_actors_are_popular_and_only_while_many_call_them() {
        assert_eq!(chosen(&[1, 2, 5, 6, 100].map(|callers| actor(callers, 1, 0)), &[]), [3, 4]);
        assert!(chosen(&[actor(100, 1, 10_000)], &[]).is_empty());
        assert!(chosen(&[100; 3].map(|callers| actor(callers, 1, 0)), &[]).is_empty());
    }

    #[test]
    fn the_stragglers_that_have_waited_longest_go_first_and_not_for_ever() {
        let actors = [(1, 100), (200, 700), (2000, 3000), (200, 5000)].map(|(each, since)| actor(1, each, since));
        assert_eq!(chosen(&actors, &[100, 5000]), [1]);
        assert_eq!(chosen(&actors, &[500, 900]), [101, 1]);
    }
}
