//! When a shard polls all of its parts, which is a *round*.
//!
//! Most of a busy shard's turns only pass tasks, calls and results along, and a round would find nothing else to do.
//! So *routine* requests are followed only by a poll of the parts that they pass through. Whatever they have left for
//! any other part is not missed, but late: a round follows within [`MAX_DELAY`]. All else is followed by one at once.

use upwell_protocol::session::Op;
use upwell_protocol::{Duration, Kind, Time, earliest};

use super::log::LAZY_FLUSH;

/// A turn makes a round if the last was this long ago.
const GAP: Duration = Duration::from_millis(4);
/// The node is woken for one after this long, as it would be for the records of those requests.
const MAX_DELAY: Duration = LAZY_FLUSH;

#[derive(Default)]
pub(super) struct Rounds {
    made_at: Time,
    /// The earliest deadline that any part is known to have.
    due_at: Option<Time>,
    since: Since,
}

/// What has happened since the last round.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Since {
    #[default]
    Nothing,
    /// Only routine requests, and whether any has come since the last poll.
    Routine {
        is_new: bool,
    },
    Other,
}

/// Which parts a turn polls.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Extent {
    None,
    Routine,
    All,
}

pub(crate) fn is_routine(op: &Op) -> bool {
    match op {
        Op::Submit { spec, .. } => matches!(spec.kind, Kind::Task(_) | Kind::Call(_)),
        Op::Get(_) | Op::Finish(_) | Op::Release(_) | Op::Inputs { .. } | Op::Turns(_) | Op::Append(_) => true,
        Op::Begin | Op::Follow(_) | Op::InputStream(_) | Op::Hinted { .. } => true,
        _ => false,
    }
}

impl Rounds {
    pub fn note_routine(&mut self) {
        if self.since != Since::Other {
            self.since = Since::Routine { is_new: true };
        }
    }

    /// The next poll is a round.
    pub fn stir(&mut self) {
        self.since = Since::Other;
    }

    pub fn poll(&mut self, now: Time) -> Extent {
        match &mut self.since {
            Since::Routine { is_new } if now < self.made_at + GAP && self.due_at.is_none_or(|at| now < at) => {
                if std::mem::take(is_new) {
                    Extent::Routine
                } else {
                    Extent::None
                }
            }
            _ => Extent::All,
        }
    }

    pub fn note_deadline(&mut self, deadline: Option<Time>) {
        self.due_at = earliest([self.due_at, deadline]);
    }

    /// `deadline` is that of all the parts.
    pub fn note_round(&mut self, now: Time, deadline: Option<Time>) {
        *self = Rounds { made_at: now, due_at: deadline, since: Since::Nothing };
    }

    /// When the next is due, if one is being put off.
    pub fn deadline(&self) -> Option<Time> {
        matches!(self.since, Since::Routine { .. }).then(|| earliest([self.due_at, Some(self.made_at + MAX_DELAY)]))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_routine_request(deadline: Option<Time>) -> Rounds {
        let mut rounds = Rounds::default();
        rounds.note_round(Time(0), deadline);
        rounds.note_routine();
        rounds
    }

    #[test]
    fn routine_requests_put_a_round_off_but_not_for_long() {
        let mut rounds = after_a_routine_request(None);
        assert_eq!([1, 2].map(|us| rounds.poll(Time(us))), [Extent::Routine, Extent::None]);
        assert_eq!(rounds.deadline(), Some(Time(0) + MAX_DELAY));
        assert_eq!(rounds.poll(Time(0) + GAP), Extent::All);
    }

    #[test]
    fn a_deadline_or_any_other_news_brings_a_round_at_once() {
        let mut rounds = after_a_routine_request(Some(Time(9)));
        rounds.note_deadline(Some(Time(7)));
        assert_eq!((rounds.deadline(), rounds.poll(Time(7))), (Some(Time(7)), Extent::All));

        let mut rounds = after_a_routine_request(None);
        rounds.stir();
        rounds.note_routine();
        assert_eq!(rounds.poll(Time(1)), Extent::All);
    }
}
