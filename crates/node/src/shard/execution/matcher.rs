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
}

/// The places of the events that are not matched yet.
#[derive(Default)]
struct Index {
    by_question: BTreeMap<([u8; 16], InputStream), VecDeque<usize>>,
    by_stack: BTreeSet<(InputStream, Option<u32>, usize)>,
    calls: usize,
    /// Of the whole history: who asked anything, and what was asked more than once.
    askers: Set<InputStream>,
    common: Set<[u8; 16]>,
    /// Where calls come in no fixed order, so that the position of one says nothing.
    unordered: Set<u32>,
    /// One input stream has done what another did before.
    is_shuffled: bool,
}

impl Matcher {
    pub fn new(history: &[Event]) -> Self {
        Matcher { end: history.len(), ..Matcher::default() }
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

    /// Only for work that goes on after it has differed: the oldest call from this site, whatever its values were.
    pub fn claim_alike<'a>(
        &mut self,
        history: &'a [Event],
        input_stream: InputStream,
        CallSite { stack, .. }: CallSite,
    ) -> Option<&'a Event> {
        let index = self.index(history);
        let place = index.oldest(input_stream, Some(stack)).filter(|_| !index.unordered.contains(&stack))?;
        Some(index.take(history, place))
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
            }
            if let Some(site) = site {
                *callers.entry(site.stack).or_default().entry(input_stream).or_default() += 1;
            }
            if place >= matched {
                index.by_question.entry((question.0, input_stream)).or_default().push_back(place);
                index.by_stack.insert((input_stream, stack_of(event), place));
                index.calls += usize::from(event.is_call());
            }
        }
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

    /// The place of the logged call that each of the re-run's is taken for, if it goes on whatever differs.
    fn matches<const N: usize>(logged: &[Call], rerun: [Call; N]) -> [Option<u32>; N] {
        let site_of = |stack| CallSite { stack, match_key: 0 };
        let event = |(place, &(input_stream, question, stack)): (u32, &Call)| {
            let (question, site) = (Digest([question; 16]), Some(site_of(stack)));
            Event { question, answer: Answer::Ready(vec![place]), act: Act::Call(0), input_stream, site }
        };
        let history: Vec<_> = (0..).zip(logged).map(event).collect();
        let mut matcher = Matcher::new(&history);
        let place = |event: &Event| if let Answer::Ready(place) = &event.answer { place[0] } else { unreachable!() };
        rerun.map(|(input_stream, question, stack)| {
            let same = matcher.claim(&history, input_stream, Digest([question; 16]));
            same.or_else(|| matcher.claim_alike(&history, input_stream, site_of(stack))).map(place)
        })
    }

    #[test]
    fn the_next_answer_is_not_given_to_another_question() {
        let (first, second) = ((MAIN, 1, 1), (MAIN, 2, 2));
        assert_eq!(matches(&[first, second], [(MAIN, 3, 3), second, first]), [None, Some(1), Some(0)]);
    }

    #[test]
    fn an_equal_call_from_another_stack_is_the_logged_one() {
        assert_eq!(matches(&[(MAIN, 1, 1); 2], [(MAIN, 1, 2); 3]), [Some(0), Some(1), None]);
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
