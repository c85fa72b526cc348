//! Matches a re-run's requests with those in its step's history, in whatever order they come.
//!
//! A history only grows. What is matched gets its old answer and is not applied again, and what is never matched stays applied.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use upwell_protocol::session::{Branch, CallSite};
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
    /// The stacks whose guesses an earlier attempt has found wrong. They are given only what they asked themselves.
    distrusted: Set<u32>,
    /// By the question and the stack of each event that was given to a call which may not have been its own.
    guesses: Map<(Digest, u32), Guess>,
}

#[derive(Clone, Copy)]
struct Guess {
    /// That of the call which was given the event.
    stack: u32,
    /// Another was made there before. Noise may hit on one of many logged values by chance, so it takes more to refute these.
    is_later: bool,
}

/// The places of the events that are not matched yet.
#[derive(Default)]
struct Index {
    by_question: BTreeMap<([u8; 16], Branch), VecDeque<usize>>,
    by_stack: BTreeSet<(Branch, Option<u32>, usize)>,
    by_site: BTreeSet<(Branch, CallSite, usize)>,
    calls: usize,
    /// Of the whole history: who asked anything, and what was asked more than once.
    askers: Set<Branch>,
    common: Set<[u8; 16]>,
    /// Where calls come in no fixed order, so that the position of one says nothing.
    unordered: Set<u32>,
    /// Where the very same call has been made twice. Its subject is then a choice, such as an action, and names no row.
    repetitive: Set<u32>,
    /// Where a call has been taken for one with other values.
    guessed_at: Set<u32>,
    /// One branch has done what another did before.
    is_shuffled: bool,
}

impl Matcher {
    pub fn new(history: &[Event]) -> Self {
        Matcher { end: history.len(), ..Matcher::default() }
    }

    pub fn distrust(&mut self, stacks: Set<u32>) {
        self.distrusted = stacks;
    }

    /// If this is a logged call whose place another has taken, that one was new after all. Returns its stack.
    pub fn refutes(&self, question: Digest, site: CallSite) -> Option<u32> {
        let is_unordered = || self.index.as_ref().is_some_and(|index| index.unordered.contains(&site.stack));
        Some(self.guesses.get(&(question, site.stack)).filter(|guess| !guess.is_later || is_unordered())?.stack)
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

    /// Whether the branch itself asked this, and has not asked it again yet.
    pub fn expects(&mut self, history: &[Event], branch: Branch, question: Digest) -> bool {
        self.is_next(history, branch, question)
            || (!self.is_done() && self.index(history).by_question.contains_key(&(question.0, branch)))
    }

    fn is_next(&self, history: &[Event], branch: Branch, question: Digest) -> bool {
        let is_same = |event: &Event| (event.branch, event.question) == (branch, question);
        self.index.is_none() && self.next < self.end && is_same(&history[self.next])
    }

    /// For code that has promised to repeat itself in order.
    pub fn claim_next<'a>(&mut self, history: &'a [Event], branch: Branch, question: Digest) -> Option<&'a Event> {
        self.is_next(history, branch, question).then(|| {
            self.next += 1;
            &history[self.next - 1]
        })
    }

    /// The first time that this branch asked the same, or else that another did whose work it may have taken over.
    pub fn claim<'a>(&mut self, history: &'a [Event], branch: Branch, question: Digest) -> Option<&'a Event> {
        if self.is_done() || self.is_next(history, branch, question) {
            return self.claim_next(history, branch, question);
        }
        let index = self.index(history);
        let own = index.by_question.get(&(question.0, branch)).and_then(VecDeque::front).copied();
        let place = own.or_else(|| index.asked_by_another(branch, question))?;
        let event = &history[place];
        let has_overtaken = !index.common.contains(&question.0) && index.oldest(branch, stack_of(event)) != Some(place);
        index.unordered.extend(stack_of(event).filter(|_| own.is_none() || has_overtaken));
        index.is_shuffled |= own.is_none();
        Some(index.take(history, place))
    }

    /// The same for a call that has a site. That an equal call from another stack is this one is a guess too.
    pub fn claim_at<'a>(
        &mut self,
        history: &'a [Event],
        branch: Branch,
        question: Digest,
        CallSite { stack, .. }: CallSite,
    ) -> Option<&'a Event> {
        if !self.distrusted.is_empty()
            && let Some(places) = self.index(history).by_question.get(&(question.0, branch))
        {
            let own = places.iter().copied().find(|place| stack_of(&history[*place]) == Some(stack));
            if own != places.front().copied() && (own.is_some() || self.distrusted.contains(&stack)) {
                return Some(self.index(history).take(history, own?));
            }
        }
        let event = self.claim(history, branch, question)?;
        if let Some(other) = stack_of(event).filter(|other| *other != stack && event.branch == branch) {
            self.guesses.insert((question, other), Guess { stack, is_later: false });
        }
        Some(event)
    }

    /// The guess for a call that matches nothing: it is the oldest one from its site, with other values in it.
    pub fn claim_alike<'a>(&mut self, history: &'a [Event], branch: Branch, site: CallSite) -> Option<&'a Event> {
        let may_guess = !self.is_done() && !self.distrusted.contains(&site.stack);
        let index = may_guess.then(|| self.index(history)).filter(|index| !index.unordered.contains(&site.stack))?;
        let same = index.by_site.range((branch, site, 0)..=(branch, site, usize::MAX)).next().map(|it| it.2);
        let place =
            same.or_else(|| index.oldest(branch, Some(site.stack)).filter(|_| index.repetitive.contains(&site.stack)))?;
        let (event, is_later) = (index.take(history, place), !index.guessed_at.insert(site.stack));
        if !index.repetitive.contains(&site.stack) && !index.common.contains(&event.question.0) {
            self.guesses.insert((event.question, site.stack), Guess { stack: site.stack, is_later });
        }
        Some(event)
    }

    /// The branch's oldest request, whatever that was.
    pub fn claim_any<'a>(&mut self, history: &'a [Event], branch: Branch) -> Option<&'a Event> {
        let index = self.index(history);
        let place = index.of_branch(branch).min()?;
        Some(index.take(history, place))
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
        let mut callers: Map<u32, Map<Branch, usize>> = Map::default();
        for (place, event @ &Event { question, branch, site, .. }) in history.iter().enumerate() {
            index.askers.insert(branch);
            if !asked.insert(question.0) {
                index.common.insert(question.0);
                index.repetitive.extend(stack_of(event));
            }
            if let Some(site) = site {
                *callers.entry(site.stack).or_default().entry(branch).or_default() += 1;
            }
            if place >= matched {
                index.by_question.entry((question.0, branch)).or_default().push_back(place);
                index.by_stack.insert((branch, stack_of(event), place));
                index.by_site.extend(site.map(|site| (branch, site, place)));
                index.calls += usize::from(event.is_call());
            }
        }
        // Several branches that loop at one site may be taking their work from one source.
        let may_share = |(branch, calls): (&Branch, &usize)| branch.shares_work || *calls > 1;
        callers.retain(|_, callers| callers.len() > 1 && callers.iter().any(may_share));
        index.unordered.extend(callers.into_keys());
        index
    }

    fn of_branch(&self, branch: Branch) -> impl Iterator<Item = usize> {
        self.by_stack.range((branch, None, 0)..).take_while(move |it| it.0 == branch).map(|it| it.2)
    }

    fn oldest(&self, branch: Branch, stack: Option<u32>) -> Option<usize> {
        self.by_stack.range((branch, stack, 0)..=(branch, stack, usize::MAX)).next().map(|it| it.2)
    }

    /// A piece of work that has repeated all of its own requests may well go on to ask what others ask too, such as for
    /// the next number of a counter. It must not take their answers.
    fn asked_by_another(&self, branch: Branch, Digest(question): Digest) -> Option<usize> {
        let is_out_of_step = self.is_shuffled || self.of_branch(branch).next().is_some();
        let may_take_any = is_out_of_step || (self.askers.contains(&branch) && !self.common.contains(&question));
        let same = self.by_question.range((question, Branch::MAIN)..).take_while(|(key, _)| key.0 == question);
        let mut free = same.filter(|((_, asker), _)| may_take_any || (branch.shares_work && asker.shares_work));
        free.next()?.1.front().copied()
    }

    fn take<'a>(&mut self, history: &'a [Event], place: usize) -> &'a Event {
        let event = &history[place];
        let key = (event.question.0, event.branch);
        let places = self.by_question.get_mut(&key).expect("it is not matched yet");
        places.remove(places.binary_search(&place).expect("it is not matched yet"));
        if places.is_empty() {
            self.by_question.remove(&key);
        }
        self.by_stack.remove(&(event.branch, stack_of(event), place));
        if let Some(site) = event.site {
            self.by_site.remove(&(event.branch, site, place));
        }
        self.calls -= usize::from(event.is_call());
        event
    }
}

#[cfg(test)]
mod tests {
    use upwell_store::tables::{Act, Answer};

    use super::*;

    const MAIN: Branch = Branch::MAIN;
    const THREADS: [Branch; 2] = [Branch { id: 1, shares_work: true }, Branch { id: 2, shares_work: true }];
    const PIECES: [Branch; 2] = [Branch { id: 1, shares_work: false }, Branch { id: 2, shares_work: false }];

    /// Who asked, what, and from which site.
    type Call = (Branch, u8, u32);

    /// The tens are its subject.
    fn site_of(site: u32) -> CallSite {
        CallSite { stack: site % 10, subject: (site / 10) as u16 }
    }

    /// The place of the logged call that each of the re-run's is taken for, once it has been begun as often as need be.
    fn matches<const N: usize>(logged: &[Call], rerun: [Call; N]) -> [Option<u32>; N] {
        let mut distrusted = Set::default();
        loop {
            let (places, refuted) = attempt(logged, rerun, distrusted.clone());
            let Some(stack) = refuted else { return places };
            assert!(distrusted.insert(stack));
        }
    }

    fn attempt<const N: usize>(
        logged: &[Call],
        rerun: [Call; N],
        distrusted: Set<u32>,
    ) -> ([Option<u32>; N], Option<u32>) {
        let event = |(place, &(branch, question, site)): (u32, &Call)| {
            let (question, site) = (Digest([question; 16]), Some(site_of(site)));
            Event { question, answer: Answer::Ready(vec![place]), act: Act::Call(0), branch, site }
        };
        let history: Vec<_> = (0..).zip(logged).map(event).collect();
        let (mut matcher, mut refuted) = (Matcher::new(&history), None);
        matcher.distrust(distrusted);
        let places = rerun.map(|(branch, question, site)| {
            refuted = refuted.or(matcher.refutes(Digest([question; 16]), site_of(site)));
            let same = matcher.claim_at(&history, branch, Digest([question; 16]), site_of(site));
            let Answer::Ready(place) = &same.or_else(|| matcher.claim_alike(&history, branch, site_of(site)))?.answer
            else {
                unreachable!()
            };
            Some(place[0])
        });
        (places, refuted)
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
    fn a_call_about_another_subject_is_new_unless_subjects_recur_there() {
        let rerun = [(MAIN, 3, 31), (MAIN, 9, 21)];
        assert_eq!(matches(&[(MAIN, 1, 11), (MAIN, 2, 21)], rerun), [None, Some(1)]);
        assert_eq!(matches(&[(MAIN, 1, 11), (MAIN, 1, 11)], rerun), [Some(0), Some(1)]);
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
