//! When a node that counts as slow asks to be trusted with copies again.
//!
//! It holds no others' copies, so nobody else can tell. But its own saves pass through the same disk and the same link.

use upwell_protocol::{Duration, Slowness, Time};

/// The least time for which a node counts as slow. It doubles with each relapse, since an idle node has no evidence.
const SHORTEST: Duration = Duration::from_secs(60);
/// The same for one that is only somewhat slower than the rest. Its own saves are too noisy to say that it is well.
const SHORTEST_IF_MILD: Duration = Duration::from_secs(600);
const MOST_DOUBLINGS: u32 = 6;
/// It is judged by its saves in each such span.
const SPAN: Duration = Duration::from_secs(10);
/// It is still slow if one part in this many of their time went on saves like those that it was blamed for.
const SLOW_ONE_PART_IN: u32 = 10;

#[derive(Default)]
pub(crate) struct Probation {
    term: Option<Term>,
    relapses: u32,
}

struct Term {
    slowness: Slowness,
    span_ends: Time,
    saving: Duration,
    saving_slowly: Duration,
    earliest_end: Time,
}

impl Probation {
    /// With what each view says of this node.
    pub fn set(&mut self, now: Time, slowness: Option<Slowness>) {
        self.term.take_if(|_| slowness.is_none());
        if let Some(slowness) = slowness.filter(|_| self.term.is_none()) {
            let shortest = if slowness.is_grave() { SHORTEST } else { SHORTEST_IF_MILD };
            let (earliest_end, (saving, saving_slowly)) = (now + shortest * (1 << self.relapses), Default::default());
            self.term = Some(Term { slowness, span_ends: now + SPAN, saving, saving_slowly, earliest_end });
            self.relapses = MOST_DOUBLINGS.min(self.relapses + 1);
        }
    }

    pub fn note_save(&mut self, took: Duration) {
        if let Some(term) = &mut self.term {
            term.saving += took;
            term.saving_slowly += if took * 2 >= term.slowness.took() { took } else { Duration::ZERO };
        }
    }

    /// Whether to ask now. It has no deadline, since heartbeats wake the node anyway.
    pub fn poll(&mut self, now: Time) -> bool {
        let Some(term) = self.term.as_mut().filter(|term| now >= term.span_ends) else { return false };
        let is_well = term.saving_slowly * SLOW_ONE_PART_IN <= term.saving;
        (term.span_ends, term.saving, term.saving_slowly) = (now + SPAN, Duration::ZERO, Duration::ZERO);
        is_well && now >= term.earliest_end
    }
}
