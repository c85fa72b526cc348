//! What a worker knows of one function: whether its tasks are brief, and whether keeping them has paid.

use upwell_protocol::{Duration, Value};

use crate::bundles::usual_after;
use crate::cost::SUBMIT_WORK;

/// A run counts as at most this many times the mean, since it may only have lost its core. Nor does a worker's clock
/// tell anything finer than the tick.
const MAX_SURPRISE: u32 = 2;
const TICK: Duration = Duration::from_micros(1);
/// The mean is over about this many runs.
const MEMORY: u32 = 8;
/// After this many children in a row were kept for nothing, only a few are kept, on trial.
const MAX_MISSES: u32 = 4;
/// How often a trial is made, and how seldom the node is asked about a function that it has not called brief.
const RETRY_EVERY: u64 = 64;

#[derive(Default)]
pub struct Pace {
    /// The code and its mean run time, once the node has called it brief.
    brief: Option<(Value, Duration)>,
    /// How many runs the mean is over. The node's word counts as one, since its runs had colder caches.
    runs: u32,
    offered: u64,
    /// Submissions since the function was last doubted.
    submitted: u64,
    misses: u32,
    /// `offered` at the last miss. Children that go together count as one.
    missed_at: u64,
}

impl Pace {
    /// A worker that is still running the function knows its pace better than the node does.
    pub fn learn(&mut self, code: Value, takes: Duration) {
        self.brief = Some((code, self.brief.as_ref().map_or(takes, |(_, mean)| takes.min(*mean))));
    }

    /// What a new child would add to the work that is kept, if it is worth keeping.
    pub fn offer(&mut self) -> Option<Duration> {
        self.offered += 1;
        self.work().filter(|_| self.misses < MAX_MISSES || self.offered.is_multiple_of(RETRY_EVERY))
    }

    fn work(&self) -> Option<Duration> {
        self.brief.as_ref().map(|(_, mean)| if *mean < SUBMIT_WORK { Duration::ZERO } else { *mean })
    }

    /// The code for a child that was kept as this much work, unless it was kept as a trifle and no longer is one.
    pub fn start(&mut self, kept_as: Duration) -> Option<&Value> {
        self.misses = 0;
        self.work().filter(|work| work.is_zero() || !kept_as.is_zero())?;
        self.brief.as_ref().map(|(code, _)| code)
    }

    pub fn note(&mut self, took: Duration) {
        if let Some((_, mean)) = &mut self.brief {
            self.runs = (self.runs + 1).clamp(2, MEMORY);
            let took = took.min(*mean * MAX_SURPRISE + TICK);
            // Any number of trifles are kept, so only their mean will do.
            *mean = if took < SUBMIT_WORK || *mean < SUBMIT_WORK {
                (*mean * (self.runs - 1) + took) / self.runs
            } else {
                usual_after(*mean, took)
            };
        }
    }

    /// A child has run long, or has used the engine.
    pub fn doubt(&mut self) {
        (self.brief, self.runs, self.submitted) = (None, 0, 0);
    }

    /// A child is being submitted. Returns whether to ask the node about the function.
    pub fn asks(&mut self) -> bool {
        self.submitted += 1;
        let is_time = self.submitted.is_power_of_two() || self.submitted.is_multiple_of(RETRY_EVERY);
        is_time && self.work().is_none_or(|work| !work.is_zero())
    }

    /// A kept child is being submitted after all. Returns whether to ask the node about the function.
    pub fn note_unwanted(&mut self) -> bool {
        if std::mem::replace(&mut self.missed_at, self.offered) != self.offered {
            self.misses = self.misses.saturating_add(1);
        }
        self.asks()
    }
}
