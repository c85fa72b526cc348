//! What follows from a task being brief: waking a worker for it, or moving it, may cost more than running it.

use upwell_protocol::{Duration, Map, ObjectId};

use crate::cost::{LEAST_MOVE_TIME, LONE_MOVE_WORK, MOST_BUNDLED_WORK, MOST_UNHURRIED_WORK, WAKE_WORK};

/// What is assumed of unknown code. Longer runs count as this, so that one that was held up is soon forgotten.
const LONG_RUN: Duration = LEAST_MOVE_TIME;
/// A function must have been shut out this often before one of its tasks is tried here all the same.
const MOVES_BEFORE_TRIAL: u32 = 16;
const MAX_TASKS: usize = 256;
const MAX_FUNCTIONS: usize = 4096;
/// [`RunTime::quick`] grows by its own length divided by this, and a tick, with each run that is slower.
const QUICK_GROWTH: u32 = 64;
const TICK: Duration = Duration::from_micros(1);
const UNKNOWN: RunTime = RunTime { usual: LONG_RUN, quick: Duration::from_millis(20), is_known: false };

/// How long a task is expected to run.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunTime {
    /// See `usual_after`. It tells only whether a task is brief, so it is a millisecond at most.
    pub usual: Duration,
    /// Near the least of the latest runs. On a machine so full that nearly all are held up, it is still about what the
    /// task will take on another.
    pub quick: Duration,
    /// Otherwise no such task has ended here yet.
    pub is_known: bool,
}

impl From<Duration> for RunTime {
    fn from(exactly: Duration) -> Self {
        RunTime { usual: exactly.min(LONG_RUN), quick: exactly, is_known: true }
    }
}

/// Follows how long a task takes when it has a core to itself. On a full machine many runs take far longer, so a quick
/// one says more than a slow one.
pub fn usual_after(usual: Duration, took: Duration) -> Duration {
    if took < usual { (usual + took) / 2 } else { (usual * 7 + took) / 8 }
}

/// How long the last few tasks of each function took, by the ID of its code.
#[derive(Default)]
pub struct RunTimes {
    /// The mean, and what a queue goes by.
    means: Map<ObjectId, (Duration, RunTime)>,
    /// Tasks that were passed on because actors hold every core here, since the last trial.
    shut_out: Map<ObjectId, u32>,
}

impl RunTimes {
    /// Whether a message more would be a large part of what such a task costs.
    pub fn is_brief(&self, code: ObjectId) -> bool {
        let run_time = self.estimate(Some(code));
        run_time.is_known && run_time.usual < crate::cost::LONGEST_USUAL
    }

    pub fn note(&mut self, code: ObjectId, took: Duration) {
        if self.means.len() >= MAX_FUNCTIONS {
            self.means.clear();
        }
        let (whole, took) = (took.min(UNKNOWN.quick), took.min(LONG_RUN));
        let (mean, RunTime { usual, quick, .. }) =
            self.means.entry(code).or_insert((took, RunTime { usual: took, quick: whole, is_known: true }));
        (*mean, *usual) = ((*mean * 15 + took) / 16, usual_after(*usual, took));
        *quick = whole.min(*quick + *quick / QUICK_GROWTH + TICK);
    }

    /// See `usual_after`.
    pub fn usual(&self, code: Option<ObjectId>) -> Duration {
        self.estimate(code).usual
    }

    pub fn estimate(&self, code: Option<ObjectId>) -> RunTime {
        code.and_then(|code| self.means.get(&code)).map_or(UNKNOWN, |(_, estimate)| *estimate)
    }

    fn expected(&self, code: ObjectId) -> Duration {
        self.means.get(&code).map_or(LONG_RUN, |(mean, _)| *mean)
    }

    pub fn note_shut_out(&mut self, code: ObjectId) {
        if self.shut_out.len() >= MAX_FUNCTIONS {
            self.shut_out.clear();
        }
        *self.shut_out.entry(code).or_default() += 1;
    }

    /// Whether to run a task between the actors that hold every core, since that costs them less than moving it would.
    /// Only a function that keeps finding room elsewhere is considered, so a full cluster still makes tasks wait.
    pub fn welcomes_oversubscribed_task(&mut self, code: ObjectId) -> bool {
        let Some(moves) = self.shut_out.get_mut(&code) else { return false };
        if *moves >= MOVES_BEFORE_TRIAL {
            *moves = 0;
            self.means.remove(&code);
            return true;
        }
        self.expected(code) < LONE_MOVE_WORK
    }

    /// How many tasks of this function one worker should take, if an even share of the queue is `share`.
    pub fn dispatch_batch_size(&self, code: ObjectId, share: usize) -> usize {
        let each_ns = self.expected(code).as_nanos().max(1) as u64;
        let fitting = |work: Duration| ((work.as_nanos() as u64 / each_ns) as usize).clamp(1, MAX_TASKS);
        share.clamp(fitting(WAKE_WORK), fitting(MOST_BUNDLED_WORK))
    }

    /// The same for a node that wants batches. The task at the head is no part of the `share`.
    pub fn unhurried_batch_size(&self, code: ObjectId, share: usize) -> usize {
        let each_ns = self.expected(code).max(self.estimate(Some(code)).quick).as_nanos().max(1);
        ((MOST_UNHURRIED_WORK.as_nanos() / each_ns) as usize).min(share + 1).clamp(1, MAX_TASKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_function_that_is_shut_out_stays_only_once_a_trial_has_shown_it_to_be_brief() {
        let (mut times, code) = (RunTimes::default(), ObjectId::from_bytes([0; ObjectId::BYTES]));
        for took in [LONG_RUN, LONE_MOVE_WORK / 2] {
            for _ in 0..MOVES_BEFORE_TRIAL {
                assert!(!times.welcomes_oversubscribed_task(code));
                times.note_shut_out(code);
            }
            assert!(times.welcomes_oversubscribed_task(code));
            assert!(!times.welcomes_oversubscribed_task(code), "one trial at a time");
            times.note(code, took);
        }
        assert!(times.welcomes_oversubscribed_task(code));
    }

    #[test]
    fn a_task_is_known_to_be_quick_although_nearly_all_its_runs_are_held_up() {
        let (mut times, code) = (RunTimes::default(), ObjectId::from_bytes([0; ObjectId::BYTES]));
        for run in 0..200 {
            times.note(code, Duration::from_micros(if run % 10 == 0 { 500 } else { 4_000 }));
        }
        assert!(times.estimate(Some(code)).quick < Duration::from_micros(600));
        (0..300).for_each(|_| times.note(code, Duration::from_secs(1)));
        assert_eq!(times.estimate(Some(code)).quick, UNKNOWN.quick);
    }

    #[test]
    fn an_unhurried_batch_has_a_few_milliseconds_of_tasks_that_are_known_to_be_short() {
        let code = ObjectId::from_bytes([0; ObjectId::BYTES]);
        let sizes = [None, Some(500), Some(2_000), Some(5_000)].map(|took_us| {
            let mut times = RunTimes::default();
            took_us.into_iter().for_each(|us| times.note(code, Duration::from_micros(us)));
            [2, 100].map(|share| times.unhurried_batch_size(code, share))
        });
        assert_eq!(sizes, [[1, 1], [3, 8], [2, 2], [1, 1]]);
    }

    #[test]
    fn only_tasks_that_are_known_to_be_brief_are_bundled() {
        let (mut times, code) = (RunTimes::default(), ObjectId::from_bytes([0; ObjectId::BYTES]));
        assert_eq!(times.dispatch_batch_size(code, 1000), 1);
        times.note(code, Duration::from_micros(10));
        assert_eq!([1, 20, 1000].map(|share| times.dispatch_batch_size(code, share)), [15, 20, 40]);
        (0..4).for_each(|_| times.note(code, Duration::from_secs(10)));
        assert_eq!(times.dispatch_batch_size(code, 1000), 1);
    }
}
