//! Work items that wait for a global scheduler to say where they go.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};

use upwell_protocol::{CallerId, Class, GroupId, Resources, Shape, TaskId, Time, Want};
use upwell_scheduler::Surplus;

/// One request for credit asks about the work items of this many placement groups, and the next about others.
const GROUPS_PER_REQUEST: usize = 256;
/// The same for the lines of tasks that are in no group.
const LINES_PER_REQUEST: usize = 256;

/// Work items by their shapes and programs, each with when it came. None is empty.
type Lines = BTreeMap<(Shape, CallerId), VecDeque<(Time, TaskId)>>;

#[derive(Default)]
pub(super) struct Outbound {
    by_group: BTreeMap<Option<GroupId>, Lines>,
    /// The lines that have had a work item which must not have lent room.
    for_good: BTreeSet<(Shape, CallerId)>,
    /// The next request begins after this.
    asked_through: Option<GroupId>,
    next_line: Option<(Shape, CallerId)>,
}

fn group_of(shape: &Shape) -> Option<GroupId> {
    shape.constraints.bundle_slot.map(|bundle_slot| bundle_slot.group)
}

impl Outbound {
    pub fn is_empty(&self) -> bool {
        self.by_group.is_empty()
    }

    pub fn push(&mut self, now: Time, work_item: TaskId, shape: Shape, program: CallerId) {
        self.by_group
            .entry(group_of(&shape))
            .or_default()
            .entry((shape, program))
            .or_default()
            .push_back((now, work_item));
    }

    pub fn push_for_good(&mut self, now: Time, work_item: TaskId, shape: Shape, program: CallerId) {
        self.for_good.insert((shape.clone(), program));
        self.push(now, work_item, shape, program);
    }

    pub fn pop(&mut self, shape: &Shape, program: CallerId) -> Option<TaskId> {
        let line = (shape.clone(), program);
        let (_, work_item) = self.by_group.get_mut(&group_of(shape))?.get_mut(&line)?.pop_front()?;
        self.tidy_line(&line, |_| false);
        Some(work_item)
    }

    pub fn take_group(&mut self, group: GroupId) -> Vec<TaskId> {
        let lines = self.by_group.remove(&Some(group)).unwrap_or_default();
        lines.into_values().flatten().map(|(_, work_item)| work_item).collect()
    }

    pub fn in_group(&self, group: GroupId) -> impl Iterator<Item = TaskId> {
        self.by_group.get(&Some(group)).into_iter().flat_map(Lines::values).flatten().map(|(_, work_item)| *work_item)
    }

    pub fn retain_in_group(&mut self, group: GroupId, stays: impl Fn(TaskId) -> bool) {
        let lines = self.by_group.get_mut(&Some(group)).into_iter().flat_map(Lines::values_mut);
        lines.for_each(|work_items| work_items.retain(|(_, work_item)| stays(*work_item)));
        self.tidy(Some(group), |_| false);
    }

    pub fn take_where(&mut self, which: impl Fn(&Shape) -> bool) -> Vec<TaskId> {
        let taken = self.by_group.values_mut().flat_map(|lines| lines.extract_if(.., |(shape, _), _| which(shape)));
        let work_items = taken.flat_map(|(_, work_items)| work_items).map(|(_, work_item)| work_item).collect();
        self.by_group.retain(|_, lines| !lines.is_empty());
        work_items
    }

    pub fn retain_tasks_that_need_nothing(&mut self, mut stays: impl FnMut(&Shape, TaskId) -> bool) {
        for ((shape, _), work_items) in self.by_group.get_mut(&None).into_iter().flatten() {
            if shape.class == Class::Task && shape.resources == Resources::default() {
                work_items.retain(|(_, work_item)| stays(shape, *work_item));
            }
        }
        self.tidy(None, |_| false);
    }

    /// What to ask for next.
    pub fn surplus(&mut self, now: Time, is_gone: impl Fn(TaskId) -> bool) -> Vec<Surplus> {
        let later = self.by_group.range((Excluded(self.asked_through), Unbounded));
        let round = later.chain(self.by_group.range((Excluded(None), Included(self.asked_through))));
        let groups = Vec::from_iter(round.map(|(group, _)| *group).take(GROUPS_PER_REQUEST));
        // Requests go round the cells too. With an even stride, a group might always miss its own.
        self.asked_through = groups.iter().rev().nth(now.0 as usize % 31).copied().flatten();
        groups.iter().for_each(|group| self.tidy(*group, &is_gone));
        let page = self.turn_page(now);
        page.iter().for_each(|line| self.tidy_line(line, &is_gone));
        self.for_good.retain(|line| self.by_group.get(&None).is_some_and(|lines| lines.contains_key(line)));
        let ungrouped = page.iter().filter_map(|line| self.by_group.get(&None)?.get_key_value(line));
        let mut lines =
            Vec::from_iter(ungrouped.chain(groups.iter().filter_map(|group| self.by_group.get(group)).flatten()));
        lines.sort_by_key(|((shape, _), _)| Reverse(shape.displaced_width()));
        Vec::from_iter(lines.into_iter().map(|(line @ (shape, program), work_items)| Surplus {
            want: Want { shape: shape.clone(), count: work_items.len() as u32, may_queue: true, spill_batch: None },
            program: *program,
            since: work_items[0].0,
            must_leave: true,
            is_saved_for: false,
            is_for_good: self.for_good.contains(line),
        }))
    }

    /// The lines to ask about, of those in no group. Actors' sort first, and are in every request.
    fn turn_page(&mut self, now: Time) -> Vec<(Shape, CallerId)> {
        let Some(lines) = self.by_group.get(&None) else { return Vec::new() };
        let is_task = |(shape, _): &&(Shape, CallerId)| shape.class == Class::Task;
        let mut page = Vec::from_iter(lines.keys().take_while(|line| !is_task(line)).cloned());
        let first = self.next_line.take().filter(|_| lines.len() > LINES_PER_REQUEST);
        let later = first.iter().flat_map(|first| lines.range(first..)).map(|(line, _)| line);
        let earlier = lines.keys().take_while(|line| first.as_ref().is_none_or(|first| *line < first));
        page.extend(later.chain(earlier).filter(is_task).take(LINES_PER_REQUEST).cloned());
        self.next_line = page.iter().rev().nth(now.0 as usize % 31).cloned();
        page
    }

    fn tidy_line(&mut self, line: &(Shape, CallerId), is_gone: impl Fn(TaskId) -> bool) {
        let Some(lines) = self.by_group.get_mut(&group_of(&line.0)) else { return };
        let Some(work_items) = lines.get_mut(line) else { return };
        while work_items.pop_front_if(|(_, work_item)| is_gone(*work_item)).is_some() {}
        if work_items.is_empty() {
            lines.remove(line);
        }
        if lines.is_empty() {
            self.by_group.remove(&group_of(&line.0));
        }
    }

    fn tidy(&mut self, group: Option<GroupId>, is_gone: impl Fn(TaskId) -> bool) {
        let Some(lines) = self.by_group.get_mut(&group) else { return };
        lines.retain(|_, work_items| {
            while work_items.pop_front_if(|(_, work_item)| is_gone(*work_item)).is_some() {}
            !work_items.is_empty()
        });
        if lines.is_empty() {
            self.by_group.remove(&group);
        }
    }
}
