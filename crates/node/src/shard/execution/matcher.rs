//! Matches a re-run's requests with those in its step's history, in whatever order they come.
//!
//! A history only grows. What is matched gets its old answer and is not applied again, and what is never matched stays
//! applied.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use upwell_protocol::session::{CallSite, InputStream};
use upwell_protocol::{Digest, Map, Set};
use upwell_store::tables::Event;

/// Each method is given the step's history, of which only what was there at the start counts.
#[derive(Default)]
pub(crate) struct Matcher {
    /// All before this place was repeated in order.
    next: usize,
    end: usize,
    /// Made when a request first comes out of order.
    index: Option<Box<Index>>,
    pub findings: Findings,
    /// By the question and the stack of each event that was given to a call which may not have been its own.
    guesses: Map<(Digest, u32), Guess>,
    /// The first call from each stack that was taken for one with the same match key.
    first_guessed: Map<u32, Digest>,
}

/// What the attempts at a step have found out about its stacks, by being begun again.
pub(crate) type Findings = Map<u32, Finding>;

/// A call about a match key that was not logged may be about another row, or its match key may be noise. Only noise
/// changes from one cold process to the next.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Finding {
    Asked {
        question: Digest,
        is_warm: bool,
    },
    Steady,
    Noisy,
    /// It is steady, but may be a serial number that each process counts up across its tasks.
    Counted,
    /// An error came after a guess at this call. If it is made again just so, it was no noise, and the guess was wrong.
    Suspect(Digest),
    Cleared,
    /// A guess was wrong, so this stack is given only what it asked itself.
    Distrusted,
}

#[derive(Clone, Copy)]
struct Guess {
    /// That of the call which was given the event.
    stack: u32,
    /// Another was made there before. Noise may hit on one of many logged values by chance, so it takes more to refute
    /// these.
    is_later: bool,
}

/// How the match keys of one stack's calls have gone.
#[derive(Clone, Copy)]
struct Trend {
    last: u16,
    is_several: bool,
    is_constant: bool,
    is_counting: bool,
}

impl Trend {
    fn begin(site: CallSite) -> Self {
        Trend { last: site.match_key, is_several: false, is_constant: true, is_counting: site.is_numbered() }
    }

    fn follow(&mut self, CallSite { match_key, .. }: CallSite) {
        self.is_constant &= match_key == self.last;
        self.is_counting &= match_key > self.last;
        (self.last, self.is_several) = (match_key, true);
    }
}

/// The places of the events that are not matched yet.
#[derive(Default)]
struct Index {
    by_question: BTreeMap<([u8; 16], InputStream), VecDeque<usize>>,
    by_stack: BTreeSet<(InputStream, Option<u32>, usize)>,
    by_site: BTreeSet<(InputStream, CallSite, usize)>,
    calls: usize,
    /// Of the whole history: who asked anything, and what was asked more than once.
    askers: Set<InputStream>,
    common: Set<[u8; 16]>,
    /// Where calls come in no fixed order, so that the position of one says nothing.
    unordered: Set<u32>,
    /// Where the very same call has been made twice. Its match key is then a choice, such as an action, and names no
    /// row.
    repetitive: Set<u32>,
    trends: Map<u32, Trend>,
    /// Where a call has been taken for one with other values.
    guessed_at: Set<u32>,
    /// One input stream has done what another did before.
    is_shuffled: bool,
}

impl Matcher {
    pub fn new(history: &[Event]) -> Self {
        Matcher { end: history.len(), ..Matcher::default() }
    }

    fn has_found(&self, stack: u32, finding: Finding) -> bool {
        self.findings.get(&stack) == Some(&finding)
    }

    fn ignores_match_keys(&self, stack: u32) -> bool {
        matches!(self.findings.get(&stack), Some(Finding::Noisy | Finding::Counted))
    }

    /// For a call that has been looked up. If it is a logged one whose place another has taken, that one was new after
    /// all. So were those whose match keys were taken for noise, if logged ones come in another order.
    pub fn refutes(&mut self, question: Digest, CallSite { stack, .. }: CallSite) -> bool {
        let unordered = self.index.as_ref().filter(|index| index.unordered.contains(&stack));
        let guess = self.guesses.get(&(question, stack)).filter(|guess| !guess.is_later || unordered.is_some());
        let was_order =
            unordered.is_some_and(|index| index.guessed_at.contains(&stack)) && self.ignores_match_keys(stack);
        let wrong = guess.map(|guess| guess.stack).or(was_order.then_some(stack));
        self.findings.extend(wrong.map(|stack| (stack, Finding::Distrusted)));
        wrong.is_some()
    }

    /// For an attempt that has raised an error, which a wrong reply may have caused. Returns whether any is in doubt.
    pub fn suspect_guesses(&mut self) -> bool {
        let mut first = std::mem::take(&mut self.first_guessed);
        first.retain(|stack, _| self.findings.get(stack).is_none_or(|finding| *finding == Finding::Steady));
        self.findings.extend(first.iter().map(|(stack, question)| (*stack, Finding::Suspect(*question))));
        let counted = self.findings.values_mut().filter(|finding| **finding == Finding::Counted);
        counted.map(|finding| *finding = Finding::Distrusted).count() > 0 || !first.is_empty()
    }

    /// For a call that matches nothing: whether a cold process must make it again before anything is guessed.
    ///
    /// A warm one may have cached the very call whose place this would take, and so never show a guess to be wrong.
    pub fn doubts(
        &mut self,
        history: &[Event],
        input_stream: InputStream,
        asked: (Digest, CallSite),
        is_warm: bool,
    ) -> bool {
        let (question, site) = asked;
        let Some(index) =
            self.index_for_guess(history, site).filter(|it| it.oldest(input_stream, Some(site.stack)).is_some())
        else {
            return false;
        };
        if index.same_site(input_stream, site).is_some() || index.names_no_rows(site.stack) {
            self.first_guessed.entry(site.stack).or_insert(question);
            if let Some(&Finding::Suspect(before)) = self.findings.get(&site.stack) {
                self.findings
                    .insert(site.stack, if before == question { Finding::Distrusted } else { Finding::Cleared });
            }
            return is_warm;
        }
        let is_counting = site.is_numbered() && index.trends.get(&site.stack).is_some_and(|trend| trend.is_counting);
        let finding = match self.findings.get(&site.stack) {
            Some(Finding::Asked { question: before, .. }) if *before == question && is_counting => Finding::Counted,
            Some(Finding::Asked { question: before, .. }) if *before == question => Finding::Steady,
            Some(Finding::Asked { is_warm: false, .. }) => Finding::Noisy,
            Some(Finding::Asked { .. }) | None => Finding::Asked { question, is_warm },
            Some(settled) => *settled,
        };
        self.findings.insert(site.stack, finding);
        matches!(finding, Finding::Asked { .. })
    }

    pub fn is_done(&self) -> bool {
        self.index.as_ref().map_or(self.next == self.end, |index| index.by_stack.is_empty())
    }

    /// Whether a submission is yet to be matched, and not just puts and waits.
    pub fn has_calls(&self, history: &[Event]) -> bool {
        match &self.index {
            Some(index) => index.calls > 0,
            None => history[self.next..self.end].iter().any(Event::is_call),
        }
    }

    /// The places that are not matched, in order.
    pub fn rest(&self) -> Vec<usize> {
        let Some(index) = &self.index else { return (self.next..self.end).collect() };
        let mut places: Vec<_> = index.by_stack.iter().map(|(_, _, place)| *place).collect();
        places.sort_unstable();
        places
    }

    /// Whether the input stream itself asked this, and has not asked it again yet.
    pub fn expects(&mut self, history: &[Event], input_stream: InputStream, question: Digest) -> bool {
        self.is_next(history, input_stream, question)
            || (!self.is_done() && self.index(history).by_question.contains_key(&(question.0, input_stream)))
    }

    fn is_next(&self, history: &[Event], input_stream: InputStream, question: Digest) -> bool {
        let is_same = |event: &Event| (event.input_stream, event.question) == (input_stream, question);
        self.index.is_none() && self.next < self.end && is_same(&history[self.next])
    }

    /// For code that has promised to repeat itself in order.
    pub fn claim_next<'a>(
        &mut self,
        history: &'a [Event],
        input_stream: InputStream,
        question: Digest,
    ) -> Option<&'a Event> {
        self.is_next(history, input_stream, question).then(|| {
            self.next += 1;
            &history[self.next - 1]
        })
    }

    /// The first time that this input stream asked the same, or else that another did whose work it may have taken
    /// over.
    pub fn claim<'a>(
        &mut self,
        history: &'a [Event],
        input_stream: InputStream,
        question: Digest,
    ) -> Option<&'a Event> {
        if self.is_done() || self.is_next(history, input_stream, question) {
            return self.claim_next(history, input_stream, question);
        }
        let index = self.index(history);
        let own = index.by_question.get(&(question.0, input_stream)).and_then(VecDeque::front).copied();
        let place = own.or_else(|| index.asked_by_another(input_stream, question))?;
        let event = &history[place];
        let has_overtaken =
            !index.common.contains(&question.0) && index.oldest(input_stream, stack_of(event)) != Some(place);
        index.unordered.extend(stack_of(event).filter(|_| own.is_none() || has_overtaken));
        index.is_shuffled |= own.is_none();
        Some(index.take(history, place))
    }

    /// The same for a call that has a site. That an equal call from another stack is this one is a guess too.
    pub fn claim_at<'a>(
        &mut self,
        history: &'a [Event],
        input_stream: InputStream,
        question: Digest,
        CallSite { stack, .. }: CallSite,
    ) -> Option<&'a Event> {
        let is_distrusted = self.has_found(stack, Finding::Distrusted);
        if !self.findings.is_empty()
            && let Some(places) = self.index(history).by_question.get(&(question.0, input_stream))
        {
            let own = places.iter().copied().find(|place| stack_of(&history[*place]) == Some(stack));
            if own != places.front().copied() && (own.is_some() || is_distrusted) {
                return Some(self.index(history).take(history, own?));
            }
        }
        let event = self.claim(history, input_stream, question)?;
        if let Some(other) = stack_of(event).filter(|other| *other != stack && event.input_stream == input_stream) {
            self.guesses.insert((question, other), Guess { stack, is_later: false });
        }
        Some(event)
    }

    /// The guess for a call that matches nothing: it is the oldest one from its site, with other values in it.
    pub fn claim_alike<'a>(
        &mut self,
        history: &'a [Event],
        input_stream: InputStream,
        site: CallSite,
    ) -> Option<&'a Event> {
        let is_ignored = self.ignores_match_keys(site.stack);
        let index = self.index_for_guess(history, site)?;
        let names_no_row = is_ignored || index.names_no_rows(site.stack);
        let oldest = index.oldest(input_stream, Some(site.stack)).filter(|_| names_no_row);
        let place = index.same_site(input_stream, site).filter(|_| !is_ignored).or(oldest)?;
        let (event, is_later) = (index.take(history, place), !index.guessed_at.insert(site.stack));
        if !index.repetitive.contains(&site.stack) && !index.common.contains(&event.question.0) {
            self.guesses.insert((event.question, site.stack), Guess { stack: site.stack, is_later });
        }
        Some(event)
    }

    /// The input stream's oldest call, if it is alike.
    pub fn claim_next_call<'a>(
        &mut self,
        history: &'a [Event],
        input_stream: InputStream,
        is_alike: impl Fn(&Event) -> bool,
    ) -> Option<&'a Event> {
        let index = self.index(history);
        let place = index.of_input_stream(input_stream).filter(|place| history[*place].is_call()).min()?;
        is_alike(&history[place]).then(|| index.take(history, place))
    }

    /// The input stream's oldest request, whatever that was.
    pub fn claim_any<'a>(&mut self, history: &'a [Event], input_stream: InputStream) -> Option<&'a Event> {
        let index = self.index(history);
        let place = index.of_input_stream(input_stream).min()?;
        Some(index.take(history, place))
    }

    fn index_for_guess(&mut self, history: &[Event], CallSite { stack, .. }: CallSite) -> Option<&mut Index> {
        let may_guess = !self.is_done() && !self.has_found(stack, Finding::Distrusted);
        may_guess.then(|| self.index(history)).filter(|index| !index.unordered.contains(&stack))
    }

    fn index(&mut self, history: &[Event]) -> &mut Index {
        self.index.get_or_insert_with(|| Index::new(&history[..self.end], self.next).into())
    }
}

fn stack_of(event: &Event) -> Option<u32> {
    Some(event.site?.stack)
}

impl Index {
    fn new(history: &[Event], matched: usize) -> Self {
        let (mut index, mut asked) = (Index::default(), Set::default());
        let mut callers: Map<u32, Map<InputStream, usize>> = Map::default();
        for (place, event @ &Event { question, input_stream, site, .. }) in history.iter().enumerate() {
            index.askers.insert(input_stream);
            if !asked.insert(question.0) {
                index.common.insert(question.0);
                index.repetitive.extend(stack_of(event));
            }
            if let Some(site) = site {
                *callers.entry(site.stack).or_default().entry(input_stream).or_default() += 1;
                index.trends.entry(site.stack).and_modify(|trend| trend.follow(site)).or_insert(Trend::begin(site));
            }
            if place >= matched {
                index.by_question.entry((question.0, input_stream)).or_default().push_back(place);
                index.by_stack.insert((input_stream, stack_of(event), place));
                index.by_site.extend(site.map(|site| (input_stream, site, place)));
                index.calls += usize::from(event.is_call());
            }
        }
        index.trends.retain(|_, trend| trend.is_several);
        // Several input streams that loop at one site may be taking their work from one source.
        let may_share = |(input_stream, calls): (&InputStream, &usize)| input_stream.shares_work || *calls > 1;
        callers.retain(|_, callers| callers.len() > 1 && callers.iter().any(may_share));
        index.unordered.extend(callers.into_keys());
        index
    }

    fn of_input_stream(&self, input_stream: InputStream) -> impl Iterator<Item = usize> {
        self.by_stack.range((input_stream, None, 0)..).take_while(move |it| it.0 == input_stream).map(|it| it.2)
    }

    fn oldest(&self, input_stream: InputStream, stack: Option<u32>) -> Option<usize> {
        self.by_stack.range((input_stream, stack, 0)..=(input_stream, stack, usize::MAX)).next().map(|it| it.2)
    }

    /// A match key that never changes says at most which process is calling.
    fn names_no_rows(&self, stack: u32) -> bool {
        self.repetitive.contains(&stack) || self.trends.get(&stack).is_some_and(|trend| trend.is_constant)
    }

    fn same_site(&self, input_stream: InputStream, site: CallSite) -> Option<usize> {
        self.by_site.range((input_stream, site, 0)..=(input_stream, site, usize::MAX)).next().map(|it| it.2)
    }

    /// A piece of work that has repeated all of its own requests may well go on to ask what others ask too, such as for
    /// the next number of a counter. It must not take their answers.
    fn asked_by_another(&self, input_stream: InputStream, Digest(question): Digest) -> Option<usize> {
        let is_out_of_step = self.is_shuffled || self.of_input_stream(input_stream).next().is_some();
        let may_take_any = is_out_of_step || (self.askers.contains(&input_stream) && !self.common.contains(&question));
        let same = self.by_question.range((question, InputStream::MAIN)..).take_while(|(key, _)| key.0 == question);
        let mut free = same.filter(|((_, asker), _)| may_take_any || (input_stream.shares_work && asker.shares_work));
        free.next()?.1.front().copied()
    }

    fn take<'a>(&mut self, history: &'a [Event], place: usize) -> &'a Event {
        let event = &history[place];
        let key = (event.question.0, event.input_stream);
        let places = self.by_question.get_mut(&key).expect("it is not matched yet");
        places.remove(places.binary_search(&place).expect("it is not matched yet"));
        if places.is_empty() {
            self.by_question.remove(&key);
        }
        self.by_stack.remove(&(event.input_stream, stack_of(event), place));
        if let Some(site) = event.site {
            self.by_site.remove(&(event.input_stream, site, place));
        }
        self.calls -= usize::from(event.is_call());
        event
    }
}

#[cfg(test)]
mod tests {
    use upwell_store::tables::{Act, Answer};

    use super::*;

    const MAIN: InputStream = InputStream::MAIN;
    const THREADS: [InputStream; 2] =
        [InputStream { id: 1, shares_work: true }, InputStream { id: 2, shares_work: true }];
    const PIECES: [InputStream; 2] =
        [InputStream { id: 1, shares_work: false }, InputStream { id: 2, shares_work: false }];

    /// Who asked, what, and from which site.
    type Call = (InputStream, u8, u32);

    /// The tens are its match key.
    fn site_of(site: u32) -> CallSite {
        CallSite { stack: site % 10, match_key: (site / 10) as u16 }
    }

    /// The place of the logged call that each of the re-run's is taken for, once it has been begun as often as need be.
    fn matches<const N: usize>(logged: &[Call], rerun: [Call; N]) -> [Option<u32>; N] {
        matches_of(logged, |_| rerun)
    }

    /// The same where each attempt, which is given its number, makes calls of its own. Only the first is warm.
    fn matches_of<const N: usize>(logged: &[Call], rerun: impl Fn(u8) -> [Call; N]) -> [Option<u32>; N] {
        let event = |(place, &(input_stream, question, site)): (u32, &Call)| {
            let (question, site) = (Digest([question; 16]), Some(site_of(site)));
            Event { question, answer: Answer::Ready(vec![place]), act: Act::Call(0), input_stream, site }
        };
        let history: Vec<_> = (0..).zip(logged).map(event).collect();
        let mut findings = Findings::default();
        let attempt = |number| {
            let mut matcher = Matcher { findings: findings.clone(), ..Matcher::new(&history) };
            let places = rerun(number).into_iter().map(|call| ask(&mut matcher, &history, call, number == 0));
            let places: Option<Vec<_>> = places.collect();
            findings = matcher.findings;
            places
        };
        (0..5).find_map(attempt).expect("it is not begun again for ever").try_into().unwrap()
    }

    /// `None` if the attempt must begin again.
    fn ask(matcher: &mut Matcher, history: &[Event], call: Call, is_warm: bool) -> Option<Option<u32>> {
        let (input_stream, question, site) = (call.0, Digest([call.1; 16]), site_of(call.2));
        let same = matcher.claim_at(history, input_stream, question, site);
        if matcher.refutes(question, site)
            || (same.is_none() && matcher.doubts(history, input_stream, (question, site), is_warm))
        {
            return None;
        }
        let place = |event: &Event| if let Answer::Ready(place) = &event.answer { place[0] } else { unreachable!() };
        Some(same.or_else(|| matcher.claim_alike(history, input_stream, site)).map(place))
    }

    /// Its match key is all that there is to it.
    fn about(match_key: u8) -> Call {
        (MAIN, match_key, 10 * u32::from(match_key) + 1)
    }

    #[test]
    fn match_keys_that_change_from_one_cold_process_to_the_next_are_noise() {
        let noise = |attempt: u8| [10, 20, 30].map(|match_key| about(match_key + attempt));
        assert_eq!(matches_of(&[about(1), about(2)], noise), [Some(0), Some(1), None]);
    }

    #[test]
    fn match_keys_that_only_come_in_another_order_each_time_are_not() {
        let shuffled = |attempt: u8| [10 + attempt, 2, 20, 1].map(about);
        assert_eq!(matches_of(&[about(1), about(2)], shuffled), [None, Some(1), None, Some(0)]);
    }

    #[test]
    fn nothing_is_guessed_for_a_process_that_may_have_cached_the_logged_call() {
        let keys = |attempt| if attempt == 0 { [8, 9, 7] } else { [8, 1, 9] }.map(|key| (MAIN, key, 1));
        assert_eq!(matches_of(&[(MAIN, 1, 1)], keys), [None, Some(0), None]);
    }

    #[test]
    fn the_next_answer_is_not_given_to_another_question() {
        let (first, second) = ((MAIN, 1, 1), (MAIN, 2, 2));
        assert_eq!(matches(&[first, second], [(MAIN, 3, 3), second, first]), [None, Some(1), Some(0)]);
    }

    #[test]
    fn a_guess_is_taken_back_when_the_logged_call_comes_after_all() {
        let logged = [(MAIN, 1, 1), (MAIN, 2, 1), (MAIN, 3, 1)];
        let in_order = [8, 9, 1, 2, 3].map(|question| (MAIN, question, 1));
        assert_eq!(matches(&logged, in_order), [None, None, Some(0), Some(1), Some(2)]);
        let logged = [1, 2, 3, 4].map(|question| (MAIN, question, 1));
        let shuffled = [8, 9, 4, 2].map(|question| (MAIN, question, 1));
        assert_eq!(matches(&logged, shuffled), [None, None, Some(3), Some(1)]);
    }

    #[test]
    fn noise_that_hits_on_a_later_logged_value_takes_nothing_back() {
        let logged = [(MAIN, 1, 1), (MAIN, 2, 1), (MAIN, 3, 1)];
        assert_eq!(matches(&logged, [8, 9, 2].map(|question| (MAIN, question, 1))), [Some(0), Some(1), Some(2)]);
    }

    #[test]
    fn an_equal_call_from_another_stack_is_the_logged_one_unless_that_comes_too() {
        let (logged, elsewhere) = ([(MAIN, 1, 1); 2], (MAIN, 1, 2));
        assert_eq!(matches(&logged, [elsewhere; 2]), [Some(0), Some(1)]);
        assert_eq!(matches(&logged, [elsewhere, logged[0], logged[1]]), [None, Some(0), Some(1)]);
        assert_eq!(matches(&[logged[0], elsewhere], [elsewhere, logged[0]]), [Some(1), Some(0)]);
    }

    #[test]
    fn one_more_call_shifts_nothing() {
        let rerun = [(MAIN, 9, 2), (MAIN, 1, 1), (MAIN, 2, 1), (MAIN, 2, 1)];
        assert_eq!(matches(&[(MAIN, 1, 1), (MAIN, 2, 1)], rerun), [None, Some(0), Some(1), None]);
    }

    #[test]
    fn a_call_with_other_values_takes_the_place_of_the_oldest_from_its_site() {
        let logged = [(MAIN, 1, 1), (MAIN, 2, 2), (MAIN, 3, 2)];
        assert_eq!(matches(&logged, [(MAIN, 8, 2), (MAIN, 9, 2), (MAIN, 7, 2)]), [Some(1), Some(2), None]);
    }

    #[test]
    fn a_call_about_another_match_key_is_new_unless_match_keys_recur_there() {
        let rerun = [(MAIN, 3, 31), (MAIN, 9, 21)];
        assert_eq!(matches(&[(MAIN, 1, 11), (MAIN, 2, 21)], rerun), [None, Some(1)]);
        assert_eq!(matches(&[(MAIN, 1, 11), (MAIN, 1, 11)], rerun), [Some(0), Some(1)]);
    }

    #[test]
    fn a_match_key_that_all_logged_calls_share_names_no_row() {
        let logged = [(MAIN, 1, 71), (MAIN, 2, 71)];
        assert_eq!(matches(&logged, [3, 4, 5].map(|question| (MAIN, question, 11))), [Some(0), Some(1), None]);
        assert_eq!(matches(&logged, [(MAIN, 3, 11), logged[0], logged[1]]), [None, Some(0), Some(1)]);
    }

    #[test]
    fn a_serial_number_that_begins_lower_shifts_nothing_unless_the_logged_calls_follow() {
        let numbered = |number: u32, question| (MAIN, question, 10 * (1 << 15 | number) + 1);
        let logged = [numbered(1, 11), numbered(2, 12)];
        let recounted = [numbered(0, 20), numbered(1, 21), numbered(2, 22)];
        assert_eq!(matches(&logged, recounted), [Some(0), Some(1), None]);
        assert_eq!(matches(&logged, [numbered(0, 10), logged[0], logged[1]]), [None, Some(0), Some(1)]);
    }

    #[test]
    fn nothing_is_guessed_where_calls_have_come_in_another_order() {
        let logged = [(MAIN, 1, 1), (MAIN, 2, 1)];
        assert_eq!(matches(&logged, [(MAIN, 2, 1), (MAIN, 3, 1), (MAIN, 1, 1)]), [Some(1), None, Some(0)]);
    }

    #[test]
    fn a_thread_finds_its_own_request_before_that_of_another() {
        let [first, second] = THREADS.map(|thread| (thread, 1, 1));
        assert_eq!(matches(&[first, second], [second; 3]), [Some(1), Some(0), None]);
    }

    #[test]
    fn pieces_of_work_may_divide_their_rows_anew_and_none_is_guessed() {
        let [a, b] = PIECES;
        let logged = [(a, 1, 1), (b, 2, 1), (a, 4, 1)];
        assert_eq!(matches(&logged, [(a, 1, 1), (b, 2, 1), (a, 3, 1), (b, 4, 1)]), [Some(0), Some(1), None, Some(2)]);
    }

    #[test]
    fn a_piece_of_work_that_gets_further_does_not_take_the_answers_of_another() {
        let [a, b] = PIECES.map(|piece| (piece, 1, 1));
        assert_eq!(matches(&[a], [b, a]), [None, Some(0)]);
        assert_eq!(matches(&[a, b, a], [b, b, a, a]), [Some(1), None, Some(0), Some(2)]);
    }
}
