//! Times saves by what a caller is about to read, so that `get(f.remote())` waits for one save and not for two in a
//! row.
//!
//! If a caller has a habit of reading a callee's results soon, their save starts before it asks. If it asks as soon as
//! `remote()` returns, the submission's save is also held back until the result can share it. The caller still waits
//! for that save, so only timing is at stake: a wrong guess costs it [`HOLD_LIMIT`], once.
//!
//! A caller that will soon wait for a result has time to spare until then, so its submissions can share others' saves.

use std::collections::VecDeque;

use upwell_protocol::{ActorId, Duration, Map, ObjectId, SessionId, Set, Spec, Time};

use crate::shard::log::{AT_ONCE, Mark, ShardLog};

/// The longest that a save is held back.
const HOLD_LIMIT: Duration = Duration::from_millis(1);
/// The longest that a caller with time to spare waits for somebody else to start a save.
const SHARING_WAIT: Duration = Duration::from_micros(600);
/// A read is prompt if it comes this soon after its submission is confirmed, and before the next.
const PROMPT: Duration = Duration::from_millis(1);
/// So many prompt reads in a row make a habit.
const HABIT_READS: u8 = 2;
/// A result is read soon if it is still among this many of its caller's latest.
const RECENT_RESULTS: usize = 3;
/// A caller has company if another has submitted this lately. Otherwise there is probably no save to share.
const COMPANY: Duration = Duration::from_millis(2);
/// A caller is alone if no other has waited for a submission for this long.
const SOLITUDE: Duration = Duration::from_secs(1);
const CALLEES_PER_SESSION: usize = 64;

#[derive(Default)]
pub(crate) struct FlushPredictor {
    habits: Map<SessionId, Habits>,
    /// Results that are not sealed yet, and will probably be read soon.
    expected: Set<ObjectId>,
    /// The last two callers to submit, the latest first, and when they did.
    submitters: [Option<(SessionId, Time)>; 2],
}

#[derive(Default)]
struct Habits {
    /// The callees whose last result was read soon, and how many in a row were read promptly.
    read_soon: Map<ObjectId, u8>,
    /// The latest last.
    unread: VecDeque<Unread>,
}

struct Unread {
    /// The function's code, or the actor.
    callee: ObjectId,
    result: ObjectId,
    confirmed_at: Option<Time>,
    is_latest: bool,
}

impl FlushPredictor {
    /// For a submission whose caller is waiting for it to be saved. Returns by when that save must start.
    pub fn handle_submission(&mut self, now: Time, session: SessionId, spec: &Spec) -> Time {
        let call = spec.callee().map(ActorId::object).or(spec.code()).zip(spec.results().next());
        call.map_or(AT_ONCE, |(callee, result)| self.expect(now, session, callee, result))
    }

    fn expect(&mut self, now: Time, session: SessionId, callee: ObjectId, result: ObjectId) -> Time {
        let other = self.submitters.into_iter().flatten().find(|(submitter, _)| *submitter != session);
        self.submitters = [Some((session, now)), other];
        let Habits { read_soon, unread } = self.habits.entry(session).or_default();
        if let Some(earlier) = unread.back_mut() {
            earlier.is_latest = false;
            read_soon.entry(earlier.callee).and_modify(|prompt_reads| *prompt_reads = 0);
        }
        if unread.len() == RECENT_RESULTS
            && let Some(ignored) = unread.pop_front()
        {
            read_soon.remove(&ignored.callee);
            self.expected.remove(&ignored.result);
        }
        unread.push_back(Unread { callee, result, confirmed_at: None, is_latest: true });
        if let Some(&prompt_reads) = read_soon.get(&callee) {
            self.expected.insert(result);
            if prompt_reads >= HABIT_READS {
                return now + HOLD_LIMIT;
            }
        }
        let will_wait = unread.iter().any(|it| self.expected.contains(&it.result));
        if will_wait && other.is_some_and(|(_, at)| now - at <= COMPANY) { now + SHARING_WAIT } else { AT_ONCE }
    }

    /// Whether this caller could hold up the shard's saves, and probably keep nobody else waiting.
    pub fn is_alone(&self, now: Time, session: SessionId) -> bool {
        self.submitters.into_iter().flatten().all(|(submitter, at)| submitter == session || now - at >= SOLITUDE)
    }

    pub fn handle_confirmed(&mut self, now: Time, session: SessionId) {
        if let Some(latest) = self.habits.get_mut(&session).and_then(|habits| habits.unread.back_mut()) {
            latest.confirmed_at.get_or_insert(now);
        }
    }

    pub fn handle_get(&mut self, now: Time, session: SessionId, objects: &[ObjectId]) {
        let Some(Habits { read_soon, unread }) = self.habits.get_mut(&session) else { return };
        if objects.len() > RECENT_RESULTS {
            return;
        }
        if read_soon.len() > CALLEES_PER_SESSION {
            read_soon.clear();
        }
        while let Some(read) =
            unread.iter().position(|it| objects.contains(&it.result)).and_then(|at| unread.remove(at))
        {
            let is_prompt = read.is_latest && read.confirmed_at.is_some_and(|at| now - at <= PROMPT);
            let prompt_reads = read_soon.entry(read.callee).or_default();
            *prompt_reads = if is_prompt { prompt_reads.saturating_add(1) } else { 0 };
            self.expected.remove(&read.result);
        }
    }

    pub fn handle_sealed(&mut self, shard_log: &mut ShardLog, object: ObjectId) {
        if !self.expected.is_empty() && self.expected.remove(&object) {
            shard_log.flush_by(Mark::Replicated, shard_log.appended(), AT_ONCE);
        }
    }

    pub fn forget(&mut self, session: SessionId) {
        for unread in self.habits.remove(&session).into_iter().flat_map(|habits| habits.unread) {
            self.expected.remove(&unread.result);
        }
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::{CallerId, Epoch, ShardId, TaskId};

    use super::*;

    /// Plays a caller: a capital submits to that callee, a small shard message reads its last result, and a dot is a
    /// pause. At a plus, another caller submits. Each submission is reported as `held`, as `slack`, as `early` if its
    /// result will be saved unasked, or else as `plain`.
    fn play(script: &str) -> String {
        let id = |position| TaskId { caller: CallerId { shard: ShardId(1), epoch: Epoch(1), serial: 1 }, position };
        let (mut flush_predictor, mut now, session) = (FlushPredictor::default(), Time(0), SessionId(1));
        let (mut results, mut report) = (Map::default(), Vec::new());
        for (position, act) in (1_000..).zip(script.chars().filter(|act| *act != ' ')) {
            if act.is_uppercase() {
                let result = id(position).result(0);
                report.push(match flush_predictor.expect(now, session, id(act.into()).result(0), result) - now {
                    HOLD_LIMIT => "held",
                    SHARING_WAIT => "slack",
                    _ if flush_predictor.expected.contains(&result) => "early",
                    _ => "plain",
                });
                flush_predictor.handle_confirmed(now, session);
                results.insert(act.to_ascii_lowercase(), result);
            } else if act == '+' {
                flush_predictor.expect(now, SessionId(2), id(0).result(0), id(position).result(0));
            } else if act == '.' {
                now = now + 2 * PROMPT;
            } else {
                flush_predictor.handle_get(now, session, &[results[&act]]);
            }
        }
        report.join(" ")
    }

    #[test]
    fn a_save_is_held_for_a_caller_that_reads_at_once_until_it_stops() {
        assert_eq!(play("Aa Aa Aa A A A A"), "plain early held held early early plain");
    }

    #[test]
    fn no_save_is_held_for_a_caller_that_does_something_else_first() {
        assert_eq!(play("A.a A.a A.a"), "plain early early");
        assert_eq!(play("ABba ABba ABba"), "plain plain early early early held");
        assert_eq!(play("ABa ABa ABa"), "plain plain early plain early plain");
    }

    #[test]
    fn a_caller_in_company_shares_saves_only_while_a_result_that_it_will_read_is_near() {
        assert_eq!(play("+A.a +A B B B B"), "plain slack slack slack plain plain");
        assert_eq!(play("A.a +..A B"), "plain early plain");
    }
}
