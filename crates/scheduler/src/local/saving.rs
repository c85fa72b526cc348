//! Saves up resources for a work item or a placement group that smaller work items keep going before.
//!
//! Nobody knows how long a work item will run, and some never end. To save up behind one of those would idle the node
//! for nothing. So the node first *watches*, until enough of the work items that were running have ended. That shows
//! that the room comes free, and about how soon. Only then does it *save*, and for a limited time. See
//! `journal/who-runs-next.md`.

use upwell_protocol::{Class, Duration, GroupId, Resources, Shape, TaskId, Time};

use super::order::Rank;
use super::{Key, Local};
use crate::OVERDUE;

const LOOK_GAP: Duration = Duration::from_millis(5);
const LEAST_TIMEOUT: Duration = Duration::from_secs(2);
const TIMEOUT_PER_WATCH: u32 = 4;
/// Once it has saved for this long, work items may *backfill* the idle room, for as long as each program's end quickly.
pub(super) const BACKFILL_AFTER: Duration = Duration::from_secs(1);
/// That is within this part of the time for which it will save...
const BACKFILLS_PER_TIMEOUT: u32 = 16;
/// ...and within this.
const LONGEST_BACKFILL: Duration = Duration::from_secs(10);

/// For how long to save up room that took this long to change hands.
pub fn max_wait_after(watched: Duration) -> Duration {
    (watched * TIMEOUT_PER_WATCH).max(LEAST_TIMEOUT)
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claimant {
    Group(GroupId),
    Queue(Key),
}

pub(super) struct Claim {
    /// For a group, nothing until its bundles have been asked for.
    needs: Resources,
    /// When the watch or the saving began.
    since: Time,
    /// `None` during a watch.
    saves_until: Option<Time>,
}

/// Room that is kept from the work items that rank behind.
pub(super) struct Saving<'a> {
    /// `None`, which is ahead of all, for a group.
    pub rank: Option<(Rank, &'a Key)>,
    needs: &'a Resources,
    /// There may be enough GPUs in all, but in pieces.
    lacks_devices: bool,
    /// When a work item should end that is let in now.
    pub backfills_until: Option<Time>,
}

impl Saving<'_> {
    /// Whether the work item would take some of it.
    pub fn is_against(&self, shape: &Shape, free: &Resources) -> bool {
        let group = |shape: &Shape| shape.constraints.bundle_slot.map(|bundle_slot| bundle_slot.group);
        cuts_into(&shape.resources, self.needs, free)
            || (self.lacks_devices && shape.gpus() > 0 && group(shape) == self.rank.and_then(|(_, key)| group(&key.0)))
    }
}

fn cuts_into(taken: &Resources, kept: &Resources, free: &Resources) -> bool {
    let is_short = |taken: i64, kept: i64, free: i64| taken > 0 && kept > 0 && taken.saturating_add(kept) > free;
    let amount = |of: &Resources, name| of.other.get(name).copied().unwrap_or(0);
    is_short(taken.cpu, kept.cpu, free.cpu)
        || taken.other.iter().any(|(name, taken)| is_short(*taken, amount(kept, name), amount(free, name)))
}

impl Local {
    /// The queue's first work item did not fit, and one that ranks behind it has started.
    pub(super) fn note_overtaken(&mut self, now: Time, key: Key) {
        let cpu = match key.0.class {
            Class::DisplacedActor => 0,
            Class::Actor if key.0.resources.cpu > 0 => key.0.resources.cpu + self.load.strain.withheld_cpu,
            Class::Actor | Class::Task => key.0.resources.cpu,
        };
        let needs = Resources { cpu, other: key.0.resources.other.clone() };
        self.queues.get_mut(&key).expect("it was overtaken").has_claim = true;
        self.claims.insert(Claimant::Queue(key), Claim { needs, since: now, saves_until: None });
    }

    /// A watch goes on, since the work item may only have followed another of its queue, which is due more room than
    /// that.
    pub(super) fn note_served(&mut self, key: &Key) {
        let is_met = |claimant: &Claimant, claim: &mut Claim| {
            claim.saves_until.is_some() && matches!(claimant, Claimant::Queue(it) if it == key)
        };
        if self.claims.extract_if(.., is_met).next().is_some() {
            self.queues.get_mut(key).expect("a claim ends with its queue").has_claim = false;
        }
    }

    /// The group's owner has done the watching, and is about to ask for bundles. If `max_wait` is zero, it has found
    /// other room.
    pub fn expect_group(&mut self, now: Time, group: GroupId, max_wait: Duration) {
        let claim = Claim { needs: Resources::default(), since: now, saves_until: None };
        self.claims.entry(Claimant::Group(group)).or_insert(claim).saves_until = Some(now + max_wait);
        self.shares.forget_backfills(now);
    }

    /// Returns whether the node will save up for these bundles, which do not fit now.
    pub fn save_for_group<'a>(&mut self, group: GroupId, bundles: impl Iterator<Item = &'a Resources>) -> bool {
        let mut needs = Resources::default();
        bundles.for_each(|bundle| needs.add(bundle));
        let may_come = self.may_come_free(&needs);
        let claim = self.claims.get_mut(&Claimant::Group(group)).filter(|_| may_come);
        claim.map(|claim| claim.needs = needs).is_some()
    }

    fn may_come_free(&self, needs: &Resources) -> bool {
        self.load.capacity.covers(needs) || self.is_free_but_for_work_items_after(Time(0), needs)
    }

    /// Beside what the node began to save up for earlier.
    pub(super) fn has_room_for_group(&self, group: GroupId, needs: &Resources) -> bool {
        let own = self.claims.get(&Claimant::Group(group));
        let is_ahead = |claim: &&Claim| claim.saves_until.is_some() && own.is_none_or(|own| claim.since < own.since);
        self.load.free.covers(needs)
            && !self.claims.values().filter(is_ahead).any(|claim| cuts_into(needs, &claim.needs, &self.load.free))
    }

    /// The bundles that the node was saving up for have been reserved, or are no longer wanted.
    pub fn stop_saving_for(&mut self, group: GroupId) {
        let claimant = Claimant::Group(group);
        if self.claims.get(&claimant).is_some_and(|claim| claim.needs != Resources::default()) {
            self.claims.remove(&claimant);
        }
    }

    /// Call before work items are started. Returns the groups that can now be given an answer, either way.
    pub fn poll_claims(&mut self, now: Time, is_gone: impl Fn(TaskId) -> bool) -> Vec<GroupId> {
        self.shares.now = now;
        if self.claims.is_empty() {
            return Vec::new();
        }
        if now >= self.look_at || self.saving_ends_at().is_some_and(|until| until <= now) {
            self.look_at = now + LOOK_GAP;
            let queues = self.claims.keys().filter(|claimant| matches!(claimant, Claimant::Queue(_)));
            Vec::from_iter(queues.cloned()).iter().for_each(|claimant| self.review(now, claimant, &is_gone));
        }
        let settled = self.claims.iter().filter_map(|(claimant, Claim { needs, saves_until, .. })| {
            let Claimant::Group(group) = *claimant else { return None };
            let fits = *needs != Resources::default()
                && self.has_room_for_group(group, needs)
                && self.gpus.has_room_for(None, needs.gpus());
            let is_over = *saves_until <= Some(now) || !self.may_come_free(needs);
            (is_over || fits).then_some((group, is_over))
        });
        let settled = Vec::from_iter(settled);
        self.claims.retain(|claimant, _| !matches!(claimant, Claimant::Group(it) if settled.contains(&(*it, true))));
        settled.into_iter().map(|(group, _)| group).collect()
    }

    fn review(&mut self, now: Time, claimant: &Claimant, is_gone: impl Fn(TaskId) -> bool) {
        let Claimant::Queue(key) = claimant else { return };
        // A work item that was cancelled stays queued until its turn, and is not worth saving up for.
        while self.pop_with(key, |queue| queue.pop_if(&is_gone)).is_some() {}
        let Some(&Claim { ref needs, since, saves_until }) = self.claims.get(claimant) else { return };
        let next = match saves_until {
            // What is in the way was running when the saving began, so the next watch is longer than that was.
            Some(until) if until <= now => (since, None),
            None if now - since >= OVERDUE && self.is_free_but_for_work_items_after(since, needs) => {
                self.shares.forget_backfills(now);
                (now, Some(now + max_wait_after(now - since)))
            }
            _ => return,
        };
        self.claims.entry(claimant.clone()).and_modify(|claim| (claim.since, claim.saves_until) = next);
    }

    fn is_free_but_for_work_items_after(&self, then: Time, needs: &Resources) -> bool {
        let (mut lacking, young) = (needs.clone(), self.shares.taken_after(then));
        lacking.other.iter_mut().for_each(|(name, amount)| *amount -= young.other.get(name).unwrap_or(&0));
        (needs.cpu == 0 || needs.cpu - young.cpu <= self.load.free.cpu) && self.load.free.covers_other(&lacking)
    }

    /// Each with when that began.
    pub(super) fn queues_saved_for(&self) -> impl Iterator<Item = (&Key, Time)> {
        self.claims.iter().filter_map(|(claimant, claim)| match claimant {
            Claimant::Queue(key) => claim.saves_until.map(|_| (key, claim.since)),
            Claimant::Group(_) => None,
        })
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    pub(super) fn saving_ends_at(&self) -> Option<Time> {
        self.claims.values().filter_map(|claim| claim.saves_until).min()
    }

    pub(super) fn savings(&self, now: Time, rank: impl Fn(&Key) -> Rank) -> Vec<Saving<'_>> {
        let mut savings = Vec::new();
        let queues_since = self.queues_saved_for().map(|(_, since)| since).min();
        for (claimant, Claim { needs, since, saves_until }) in &self.claims {
            let Some(until) = saves_until else { continue };
            let (key, bundle_slot, gpus) = match claimant {
                // Or each would wait for the other.
                Claimant::Group(_) if queues_since.is_some_and(|first| first < *since) => continue,
                Claimant::Group(_) => (None, None, needs.gpus()),
                Claimant::Queue(key) => (Some(key), key.0.constraints.bundle_slot, key.0.gpus()),
            };
            let brief = ((*until - *since) / BACKFILLS_PER_TIMEOUT).min(LONGEST_BACKFILL);
            let lately = Time(0) + (now - Time(0)).saturating_sub(brief);
            let is_far_off = now - *since >= BACKFILL_AFTER && !self.is_free_but_for_work_items_after(lately, needs);
            savings.push(Saving {
                rank: key.map(|key| (rank(key), key)),
                needs,
                lacks_devices: !self.gpus.has_room_for(bundle_slot, gpus),
                backfills_until: is_far_off.then_some(now + brief),
            });
        }
        savings
    }
}
