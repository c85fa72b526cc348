//! Searches all the ways to pack unlike bundles into rooms, where the obvious ones have failed.
//!
//! That is NP-hard, and the node's loop must not wait for it. So a search goes on a slice at a time, for as long as the
//! same question keeps being asked. It fills one room before the next, since a tight packing can leave almost nothing
//! unused in any.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{Bundle, Duration, Resources, Time};

use crate::gang::Room;

/// About half a millisecond.
const LOOKS_PER_SLICE: usize = 100_000;
const LEAST_GAP: Duration = Duration::from_millis(2);
/// The gap between slices grows by this with each, so a search that would take years costs ever less.
const GAP_GROWTH: Duration = Duration::from_micros(5);

#[derive(Default)]
pub struct Searches {
    searches: Vec<Search>,
    /// How often the answer has been that there is none yet.
    undecided: u64,
    next_at: Time,
}

/// Each amount is a list, of the resources that any bundle needs.
#[derive(PartialEq)]
struct Question {
    needs: Vec<Vec<i64>>,
    /// What each has free, and which bundles it suits.
    rooms: Vec<(Vec<i64>, Vec<bool>)>,
}

struct Search {
    question: Question,
    free: Vec<Vec<i64>>,
    /// What may yet be left unused.
    slack: Vec<i64>,
    room_of: Vec<Option<usize>>,
    is_open: Vec<bool>,
    /// Of bundles or rooms that are alike, the earlier is used first.
    is_like_last: Vec<bool>,
    earlier_twin: Vec<Option<usize>>,
    path: Vec<Step>,
    /// What to try next: to add the bundle with this number to the last room or, counting on, to open a room.
    option: usize,
    is_over: bool,
    slices: u32,
    was_asked: bool,
}

#[derive(Clone, Copy)]
struct Step {
    option: usize,
    bundle: usize,
    room: usize,
}

fn covers(have: &[i64], needs: &[i64]) -> bool {
    have.iter().zip(needs).all(|(have, need)| have >= need)
}

fn add(total: &mut [i64], more: &[i64], times: i64) {
    total.iter_mut().zip(more).for_each(|(total, more)| *total = total.saturating_add(more * times));
}

impl Searches {
    /// A room for each bundle, unless there is no way or none has been found yet.
    pub(crate) fn find(&mut self, bundles: &[&Bundle], rooms: &[Room]) -> Option<Vec<usize>> {
        let question = Question::new(bundles, rooms)?;
        let index = self.searches.iter().position(|search| search.question == question).unwrap_or_else(|| {
            let mut search = Search::new(question);
            search.advance();
            self.searches.push(search);
            self.searches.len() - 1
        });
        let search = &mut self.searches[index];
        search.was_asked = true;
        self.undecided += u64::from(!search.is_over);
        search.room_of.iter().copied().collect()
    }

    pub fn undecided(&self) -> u64 {
        self.undecided
    }

    /// Gives up those that nobody has asked about since the last call.
    pub fn forget_unasked(&mut self) {
        self.searches.retain_mut(|search| std::mem::take(&mut search.was_asked));
    }

    /// Returns whether one has come to an end.
    pub fn poll(&mut self, now: Time) -> bool {
        let due = self.searches.iter_mut().filter(|search| !search.is_over && self.next_at <= now);
        let Some(search) = due.min_by_key(|search| search.slices) else { return false };
        search.advance();
        self.next_at = now + LEAST_GAP + GAP_GROWTH * search.slices;
        search.is_over
    }

    pub fn deadline(&self) -> Option<Time> {
        self.searches.iter().any(|search| !search.is_over).then_some(self.next_at)
    }
}

impl Question {
    /// `None` if the bundles need more than there is in all.
    fn new(bundles: &[&Bundle], rooms: &[Room]) -> Option<Self> {
        let names = BTreeSet::from_iter(bundles.iter().flat_map(|bundle| bundle.resources.other.keys()));
        let list = |resources: &Resources| {
            let other = names.iter().map(|name| resources.other.get(*name).copied().unwrap_or(0));
            Vec::from_iter(other.chain([resources.cpu]).map(|amount| amount.max(0)))
        };
        let needs = bundles.iter().map(|bundle| list(&bundle.resources)).collect();
        let mut question = Question { needs, rooms: rooms.iter().map(|room| (list(&room.free), Vec::new())).collect() };
        question.slack()?;
        for ((free, suits), room) in question.rooms.iter_mut().zip(rooms) {
            suits.extend(bundles.iter().map(|bundle| room.suits(bundle)));
            if !suits.contains(&true) {
                free.fill(0);
            }
        }
        question.slack().map(|_| question)
    }

    fn slack(&self) -> Option<Vec<i64>> {
        let mut slack = vec![0; self.needs.first()?.len()];
        self.rooms.iter().for_each(|(free, _)| add(&mut slack, free, 1));
        self.needs.iter().for_each(|needs| add(&mut slack, needs, -1));
        slack.iter().all(|amount| *amount >= 0).then_some(slack)
    }
}

impl Search {
    fn new(question: Question) -> Self {
        let (Question { needs, rooms }, mut latest) = (&question, BTreeMap::new());
        let is_like_last = |at: usize| {
            at > 0 && needs[at] == needs[at - 1] && rooms.iter().all(|(_, suits)| suits[at] == suits[at - 1])
        };
        Search {
            free: rooms.iter().map(|(free, _)| free.clone()).collect(),
            slack: question.slack().expect("there is enough in all"),
            room_of: vec![None; needs.len()],
            is_open: vec![false; rooms.len()],
            is_like_last: (0..needs.len()).map(is_like_last).collect(),
            earlier_twin: rooms.iter().enumerate().map(|(index, room)| latest.insert(room, index)).collect(),
            path: Vec::new(),
            option: needs.len(),
            is_over: false,
            slices: 0,
            was_asked: false,
            question,
        }
    }

    fn advance(&mut self) {
        let (bundles, mut looks) = (self.room_of.len(), 0);
        self.slices += 1;
        while looks < LOOKS_PER_SLICE && !self.is_over {
            let last = self.path.last().map(|step| step.room);
            let joins = |bundle: usize| {
                let has_waiting_twin = self.is_like_last[bundle] && self.room_of[bundle - 1].is_none();
                last.filter(|room| self.fits(bundle, *room) && !has_waiting_twin).map(|room| (bundle, room))
            };
            let joining =
                (self.option..bundles).find_map(joins).map(|(bundle, room)| Step { option: bundle, bundle, room });
            looks += bundles;
            let step = joining.or_else(|| {
                last.is_none_or(|room| self.may_close(room)).then_some(())?;
                looks += self.free.len();
                self.next_opening()
            });
            match step {
                Some(step) => self.take(step),
                None => self.go_back(),
            }
        }
    }

    fn fits(&self, bundle: usize, room: usize) -> bool {
        self.room_of[bundle].is_none()
            && covers(&self.free[room], &self.question.needs[bundle])
            && self.question.rooms[room].1[bundle]
    }

    /// If there is any packing, there is one in which no room has space for a bundle of a later one.
    fn may_close(&self, room: usize) -> bool {
        covers(&self.slack, &self.free[room]) && !(0..self.room_of.len()).any(|bundle| self.fits(bundle, room))
    }

    /// The first bundle that is left must go somewhere.
    fn next_opening(&self) -> Option<Step> {
        let (bundles, bundle) = (self.room_of.len(), self.room_of.iter().position(Option::is_none)?);
        let is_next = |room: &usize| !self.is_open[*room] && self.earlier_twin[*room].is_none_or(|it| self.is_open[it]);
        let rooms = self.option.saturating_sub(bundles)..self.free.len();
        rooms.filter(is_next).find(|room| self.fits(bundle, *room)).map(|room| Step {
            option: bundles + room,
            bundle,
            room,
        })
    }

    fn take(&mut self, step: Step) {
        self.apply(step, 1);
        self.path.push(step);
        (self.option, self.is_over) = (step.bundle + 1, self.path.len() == self.room_of.len());
    }

    fn go_back(&mut self) {
        let Some(step) = self.path.pop() else { return self.is_over = true };
        self.apply(step, -1);
        self.option = step.option + 1;
    }

    /// Call while the step is not on the path.
    fn apply(&mut self, Step { option, bundle, room }: Step, sign: i64) {
        if option != bundle {
            self.is_open[room] = sign > 0;
            self.path.last().into_iter().for_each(|last| add(&mut self.slack, &self.free[last.room], -sign));
        }
        add(&mut self.free[room], &self.question.needs[bundle], -sign);
        self.room_of[bundle] = (sign > 0).then_some(room);
    }
}
