//! Weighs one actor's next checkpoint against the replay that it would save.

use upwell_protocol::{Duration, Time};

/// A checkpoint is wanted about this long after the last, if it is worth its cost by then.
const INTERVAL: Duration = Duration::from_millis(2500);
/// Up to 255 of these are taken off it.
const SCATTER_STEP: Duration = Duration::from_micros(2500);
/// An actor that is saved by images chooses their moments among those at which it is asked, so it is asked more often.
const IMAGE_CHANCES: u32 = 5;
/// It is overdue once a replay would take this long.
const LONGEST_REPLAY: Duration = Duration::from_millis(3500);
/// The actor's owner is warned when it has been overdue for this long.
const WARN_AFTER: Duration = Duration::from_secs(15);
/// A checkpoint is worth it when it saves this many times its cost...
const WORTHWHILE_RATIO: u32 = 50;
/// ...and even an overdue one leaves the actor this many times its cost in which to work.
const OVERDUE_RATIO: u32 = 20;
/// What copying a checkpoint costs the cluster's cores, beyond the actor's own pause.
const COPY_COST_NS_PER_BYTE: u64 = 2;
/// So much idle time counts as one part of work, so that no log is kept for ever.
const IDLE_DISCOUNT: u32 = 100;
/// A busier actor takes its checkpoints sooner, to bound its log.
const MAX_STEPS: u64 = 20_000;
/// Whoever takes over the shard reads the logs of all its actors before any of them answers, so they share this many...
const MAX_STEPS_IN_SHARD: u64 = 100_000;
/// ...but calls as few as this are not worth a checkpoint, however many actors there are.
const MIN_STEPS: u64 = 1000;
/// Every copy of the shard keeps its calls' arguments. So many are worth a checkpoint at once, unless that is larger.
const MAX_ARGS_BYTES: u64 = 64 << 20;
/// Each time that so many have gathered, calls wait for a checkpoint that is under way, though it may never end.
const MAX_HOLD: Duration = Duration::from_secs(5);

/// The most urgent is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Recovery would be too slow without it.
    Overdue,
    /// It can wait for spare bandwidth.
    Wanted,
}

/// What finished steps would cost a replay.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effort {
    pub took: Duration,
    /// The same, without its sleeps and its waits for a core.
    pub work: Duration,
    /// The log keeps objects alive for their sake, of any size.
    pub holds_objects: bool,
    /// Of the arguments that are in the log itself.
    pub args_bytes: u64,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Cost {
    pub pause: Duration,
    /// Zero if the checkpoint is small enough to go in the log.
    pub blob_bytes: u64,
}

/// What an actor's recovery would have to share, were its machine to die.
#[derive(Clone, Copy)]
pub(crate) struct Crowding {
    pub actors: usize,
    /// How many replays each of the other machines' cores would have to run. At least one.
    pub replays_per_core: f32,
    /// Otherwise a replay waits for cores as long as the first run did.
    pub replays_go_first: bool,
}

impl Default for Crowding {
    fn default() -> Self {
        Crowding { actors: 1, replays_per_core: 1.0, replays_go_first: true }
    }
}

pub(crate) struct Schedule {
    since: Time,
    /// Actors that were made together must not all pause, and fill the disks, together.
    interval: Duration,
    pub takes_images: bool,
    /// Its last checkpoint, if it has had any, was no pickle.
    pub may_take_image: bool,
    /// The steps before this may name values that are lost, so that they could not be replayed.
    pub spoilt_before: Option<u64>,
    uncovered: Effort,
    /// Of the last checkpoint, if there has been one in this worker.
    cost: Option<Cost>,
    last_pause: Duration,
    crowding: Crowding,
    /// When a replay came to be too long.
    overdue_since: Option<Time>,
}

impl Schedule {
    pub fn new(now: Time, seed: u64) -> Self {
        let scatter = (seed ^ now.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        Schedule {
            since: now,
            interval: INTERVAL - SCATTER_STEP * scatter as u32,
            takes_images: false,
            may_take_image: true,
            spoilt_before: None,
            uncovered: Effort::default(),
            cost: None,
            last_pause: Duration::ZERO,
            crowding: Crowding::default(),
            overdue_since: None,
        }
    }

    pub fn set_crowding(&mut self, crowding: Crowding) {
        self.crowding = crowding;
    }

    pub fn note_step(&mut self, now: Time, step: Effort) {
        // Calls that overlap are replayed side by side.
        let longest = (now - self.since).max(step.took);
        let Effort { took, work, holds_objects, args_bytes } = self.uncovered;
        self.uncovered = Effort {
            took: (took + step.took).min(longest),
            work: (work + step.work).min(longest),
            holds_objects: holds_objects || step.holds_objects,
            args_bytes: args_bytes + step.args_bytes,
        };
        if self.replay_time() >= LONGEST_REPLAY {
            self.overdue_since.get_or_insert(now);
        }
    }

    /// An attempt that failed counts too, so that it is not repeated at once.
    pub fn note_checkpoint(&mut self, now: Time, Cost { pause, blob_bytes }: Cost) {
        // One slow checkpoint may only have waited for a core, and must not put off the next for fifty times as long.
        let pause = pause.min(std::mem::replace(&mut self.last_pause, pause));
        (self.since, self.cost) = (now, Some(Cost { pause, blob_bytes }));
        (self.uncovered, self.overdue_since) = (Effort::default(), None);
    }

    /// The history has been cut before this step.
    pub fn note_cut(&mut self, index: u64) {
        self.spoilt_before.take_if(|before| *before <= index);
    }

    pub fn work(&self) -> Duration {
        self.uncovered.work
    }

    pub fn replay_time(&self) -> Duration {
        let Crowding { replays_per_core, replays_go_first, .. } = self.crowding;
        let shared = self.uncovered.work.mul_f32(replays_per_core);
        if replays_go_first { shared } else { shared.max(self.uncovered.took) }
    }

    pub fn may_need_copying(&self) -> bool {
        self.may_take_image || self.cost.is_none_or(|cost| cost.blob_bytes > 0)
    }

    /// Each step may bring a distant checkpoint nearer, and an alarm for each such time would be one too many.
    pub fn next_look(&self, now: Time) -> Time {
        self.since + self.interval() * ((now - self.since).as_micros() / self.interval().as_micros() + 1) as u32
    }

    fn interval(&self) -> Duration {
        if self.takes_images { self.interval / IMAGE_CHANCES } else { self.interval }
    }

    pub fn has_heavy_arguments(&self) -> bool {
        self.may_gather_more_at().is_some()
    }

    /// If its arguments are heavy, when it may be given more although the last checkpoint is still under way.
    pub fn may_gather_more_at(&self) -> Option<Time> {
        let loads = self.uncovered.args_bytes / MAX_ARGS_BYTES.max(self.cost.unwrap_or_default().blob_bytes);
        (loads > 0).then(|| self.since + MAX_HOLD * loads as u32)
    }

    pub fn is_far_behind(&self, now: Time) -> bool {
        self.overdue_since.is_some_and(|since| now - since >= WARN_AFTER)
    }

    /// When a checkpoint that would cover so many steps becomes this urgent, if no more finish.
    pub fn due_at(&self, urgency: Urgency, steps: u64) -> Option<Time> {
        let Cost { pause, blob_bytes } = self.cost.unwrap_or_default();
        // Its worker weighs images by their processor time. The pause is mostly a wait for a core.
        let pause = if self.takes_images { Duration::ZERO } else { pause };
        let copying = Duration::from_nanos(blob_bytes * COPY_COST_NS_PER_BYTE);
        let max_steps = (MAX_STEPS_IN_SHARD / self.crowding.actors.max(1) as u64).clamp(MIN_STEPS, MAX_STEPS);
        let rest = match urgency {
            _ if self.has_heavy_arguments() => Duration::ZERO,
            _ if self.spoilt_before.is_some() => self.interval / IMAGE_CHANCES,
            // Images are large, and keep to their share of the link however long a replay would be.
            Urgency::Overdue if self.may_take_image => return None,
            Urgency::Overdue if self.overdue_since.is_some() => (pause + copying) * OVERDUE_RATIO,
            Urgency::Overdue if steps >= max_steps => (pause + copying) * WORTHWHILE_RATIO,
            Urgency::Overdue => return None,
            Urgency::Wanted => {
                let unearned = (copying * WORTHWHILE_RATIO).saturating_sub(self.uncovered.work);
                let idling = if self.uncovered.holds_objects { Duration::ZERO } else { unearned * IDLE_DISCOUNT };
                let is_long = self.may_take_image && steps >= max_steps;
                let interval = if is_long { self.interval / IMAGE_CHANCES } else { self.interval() };
                interval.max((pause + copying) * WORTHWHILE_RATIO).max(idling)
            }
        };
        Some(self.since + rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// An actor with 10 MB of state, after ten seconds of steps of which so many milliseconds were work.
    fn after(work_ms: u64, holds_objects: bool, crowding: Crowding) -> Schedule {
        let mut schedule = Schedule::new(Time(0), 0);
        schedule.set_crowding(crowding);
        schedule.may_take_image = false;
        schedule.note_checkpoint(Time(0), Cost { pause: Duration::ZERO, blob_bytes: 10 << 20 });
        let step = Effort { took: 10 * SECOND, work: Duration::from_millis(work_ms), holds_objects, args_bytes: 0 };
        schedule.note_step(Time(0) + 10 * SECOND, step);
        schedule
    }

    fn is_due(schedule: &Schedule, urgency: Urgency) -> bool {
        schedule.due_at(urgency, 1).is_some_and(|at| at <= Time(0) + 10 * SECOND)
    }

    #[test]
    fn a_large_state_is_copied_only_for_enough_work_or_to_free_objects() {
        let is_wanted = |work_ms, holds| is_due(&after(work_ms, holds, Crowding::default()), Urgency::Wanted);
        assert_eq!([is_wanted(10, false), is_wanted(2000, false), is_wanted(10, true)], [false, true, true]);
    }

    #[test]
    fn it_is_overdue_sooner_where_replays_would_wait_for_cores() {
        let is_overdue = |crowding| is_due(&after(1000, false, crowding), Urgency::Overdue);
        assert!(!is_overdue(Crowding::default()));
        assert!(is_overdue(Crowding { replays_per_core: 7.0, ..Crowding::default() }));
        assert!(is_overdue(Crowding { replays_go_first: false, ..Crowding::default() }));
    }

    #[test]
    fn arguments_that_outweigh_a_checkpoint_are_not_kept_for_its_pause() {
        let mut schedule = Schedule::new(Time(0), 0);
        schedule.note_checkpoint(Time(0), Cost { pause: 2 * SECOND, blob_bytes: 300 << 20 });
        let wanted = [200, 100].map(|megabytes| {
            schedule.note_step(Time(0) + SECOND, Effort { args_bytes: megabytes << 20, ..Effort::default() });
            is_due(&schedule, Urgency::Wanted)
        });
        assert_eq!(wanted, [false, true]);
    }

    #[test]
    fn an_image_is_never_overdue() {
        let mut schedule = after(10_000, false, Crowding::default());
        assert!(is_due(&schedule, Urgency::Overdue));
        schedule.may_take_image = true;
        assert_eq!([Urgency::Overdue, Urgency::Wanted].map(|urgency| is_due(&schedule, urgency)), [false, true]);
    }

    #[test]
    fn images_that_have_waited_for_a_core_do_not_put_off_the_next() {
        let mut schedule = Schedule::new(Time(0), 0);
        (0..2).for_each(|_| schedule.note_checkpoint(Time(0), Cost { pause: SECOND, blob_bytes: 0 }));
        assert!(!is_due(&schedule, Urgency::Wanted));
        schedule.takes_images = true;
        assert!(is_due(&schedule, Urgency::Wanted));
    }

    #[test]
    fn a_first_image_is_wanted_sooner_if_the_log_is_long() {
        let due_at = |steps| Schedule::new(Time(0), 0).due_at(Urgency::Wanted, steps).unwrap() - Time(0);
        assert_eq!([MAX_STEPS - 1, MAX_STEPS].map(due_at), [INTERVAL, INTERVAL / IMAGE_CHANCES]);
    }

    #[test]
    fn calls_that_overlap_count_for_no_more_than_the_time_that_has_passed() {
        let mut schedule = Schedule::new(Time(0), 0);
        let step = Effort { took: SECOND, work: SECOND, ..Effort::default() };
        (0..100).for_each(|_| schedule.note_step(Time(0) + SECOND, step));
        assert_eq!(schedule.replay_time(), SECOND);
    }
}
