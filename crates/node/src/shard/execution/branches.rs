//! Matches the requests of a step's other threads with those of earlier attempts, in whatever order they come.

use std::collections::{BTreeMap, VecDeque};

use upwell_protocol::session::Branch;
use upwell_protocol::{Digest, Set};
use upwell_store::tables::Step;

/// What of [`Step::branches`] this attempt has not repeated yet.
#[derive(Default)]
pub(super) struct Unclaimed {
    /// By question, and by who asked it.
    places: BTreeMap<([u8; 16], Branch), VecDeque<usize>>,
    /// The branches that have asked something new. One that has its work to itself has thereby left its history.
    forked: Set<Branch>,
}

impl Unclaimed {
    pub fn of(step: &Step) -> Self {
        Self::from_requests(step.branches.iter().map(|(branch, event)| (*branch, event.question)))
    }

    fn from_requests(requests: impl Iterator<Item = (Branch, Digest)>) -> Self {
        let mut unclaimed = Unclaimed::default();
        for (index, (branch, question)) in requests.enumerate() {
            unclaimed.places.entry((question.0, branch)).or_default().push_back(index);
        }
        unclaimed
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn places(&self) -> Vec<usize> {
        let mut places: Vec<_> = self.places.values().flatten().copied().collect();
        places.sort_unstable();
        places
    }

    /// What a branch leaves behind by asking this next. Others may yet ask what one that shares its work does not.
    pub fn left_by(&self, branch: Branch, Digest(question): Digest) -> Vec<usize> {
        if branch.shares_work || self.forked.contains(&branch) || self.places.contains_key(&(question, branch)) {
            return Vec::new();
        }
        let own = self.places.iter().filter(|((_, asker), _)| *asker == branch);
        let mut places: Vec<_> = own.flat_map(|(_, places)| places).copied().collect();
        places.sort_unstable();
        places
    }

    /// These places, which are in order, are taken out of the step, and those after them move up.
    pub fn remove(&mut self, gone: &[usize]) {
        self.places.retain(|_, places| {
            *places = places.iter().filter_map(|place| Some(place - gone.binary_search(place).err()?)).collect();
            !places.is_empty()
        });
    }

    /// The first time that this branch asked the same. Failing that, threads that share their work stand in for each
    /// other, since they may have divided it differently this time.
    pub fn claim(&mut self, branch: Branch, Digest(question): Digest) -> Option<usize> {
        let key = match (question, branch) {
            own if self.places.contains_key(&own) && !self.forked.contains(&branch) => own,
            _ if branch.shares_work => {
                let alike = self.places.range((question, Branch::MAIN)..).take_while(|(key, _)| key.0 == question);
                *alike.filter(|((_, asker), _)| asker.shares_work).min_by_key(|(_, places)| places.front())?.0
            }
            _ => {
                self.forked.extend((!self.is_empty()).then_some(branch));
                return None;
            }
        };
        let places = self.places.get_mut(&key)?;
        let index = places.pop_front();
        if places.is_empty() {
            self.places.remove(&key);
        }
        index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUESTION: Digest = Digest([7; 16]);

    fn asked_by(askers: [Branch; 2]) -> Unclaimed {
        Unclaimed::from_requests(askers.into_iter().map(|asker| (asker, QUESTION)))
    }

    #[test]
    fn a_thread_finds_its_own_request_before_that_of_another() {
        let [first, second] = [1, 2].map(|id| Branch { id, shares_work: true });
        let mut unclaimed = asked_by([first, second]);
        assert_eq!([(); 3].map(|()| unclaimed.claim(second, QUESTION)), [Some(1), Some(0), None]);
        assert!(unclaimed.is_empty());
    }

    #[test]
    fn a_piece_of_work_is_never_given_the_answer_of_another() {
        let [first, second, third] = [1, 2, 3].map(|id| Branch { id, shares_work: false });
        assert_eq!(asked_by([first, second]).claim(third, QUESTION), None);
    }

    #[test]
    fn a_piece_of_work_that_has_asked_something_new_is_given_no_old_answer() {
        let branch = Branch { id: 1, shares_work: false };
        let mut unclaimed = asked_by([branch, branch]);
        assert_eq!([Digest([8; 16]), QUESTION].map(|question| unclaimed.claim(branch, question)), [None, None]);
    }
}
