//! Reads the fuzzer's bytes as choices, with a lean towards small numbers and IDs that mean something.

use std::collections::VecDeque;

use upwell_protocol::{CallerId, ObjectId, TaskId, UNIT};

use super::cluster::NODES;
use crate::generate::{Choices, Site};

/// Without these, few requests would get anything to run.
const COMMON_VARIANTS: [&str; 9] = ["Submit", "Finish", "Get", "Yield", "Task", "Actor", "Call", "Anywhere", "Inline"];
const EDGES: [u64; 6] = [u64::MAX, u64::MAX - 1, u64::MAX - 2, u64::MAX >> 1, u32::MAX as u64, 1 << 31];

pub struct Draws<'a> {
    input: &'a [u8],
    /// What clients have made, and who they are.
    pub objects: Vec<ObjectId>,
    pub callers: Vec<CallerId>,
    /// The numbers of an ID that is being made.
    planned: VecDeque<u64>,
}

impl<'a> Draws<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        Draws { input, objects: Vec::new(), callers: Vec::new(), planned: VecDeque::new() }
    }

    pub fn is_spent(&self) -> bool {
        self.input.is_empty()
    }

    /// Once the input is spent every choice is the first, which always comes to an end.
    pub fn below(&mut self, limit: usize) -> usize {
        usize::from(self.input.split_off_first().copied().unwrap_or(0)) % limit.max(1)
    }

    pub fn rarely(&mut self) -> bool {
        self.below(16) == 15
    }

    /// Half of the time, one of the last two.
    pub fn pick<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        let limit = [2, usize::MAX][self.below(2)].min(items.len());
        items.iter().rev().nth(self.below(limit)).copied()
    }

    fn known_object(&mut self) -> Option<ObjectId> {
        let objects = self.objects.clone();
        self.pick(&objects).filter(|_| !self.rarely())
    }

    fn plan_task(&mut self, task: TaskId) {
        let position = task.position.wrapping_add(self.rarely().into());
        self.plan_caller(task.caller);
        self.planned.push_back(position);
    }

    fn plan_caller(&mut self, CallerId { shard, epoch, serial }: CallerId) {
        self.planned.extend([shard.0, epoch.0, serial].map(u64::from));
    }
}

impl Choices for Draws<'_> {
    fn begin(&mut self, name: &'static str) {
        match name {
            _ if !self.planned.is_empty() => {}
            "ObjectId" | "TaskId" if let Some(object) = self.known_object() => {
                self.plan_task(object.task);
                if name == "ObjectId" && !self.rarely() {
                    self.planned.push_back(object.index.into());
                }
            }
            "CallerId" if let Some(caller) = self.pick(&self.callers.clone()) => self.plan_caller(caller),
            "ShardId" | "NodeId" if !self.rarely() => self.planned = [self.below(NODES) as u64].into(),
            _ => {}
        }
    }

    fn variant(&mut self, _: Site, names: &'static [&'static str]) -> usize {
        let common: Vec<_> = (0..names.len()).filter(|index| COMMON_VARIANTS.contains(&names[*index])).collect();
        if common.is_empty() || self.below(3) == 2 { self.below(names.len()) } else { common[self.below(common.len())] }
    }

    fn is_some(&mut self, _: Site) -> bool {
        self.below(3) == 2
    }

    fn length(&mut self, _: Site) -> usize {
        [0, 0, 0, 0, 1, 1, 1, 2][self.below(8)]
    }

    fn number(&mut self, site: Site, bits: u32) -> u64 {
        match self.planned.pop_front() {
            Some(planned) => planned,
            // A digest would use up the input, and never be the same twice.
            None if bits == 8 && site.inside > 1 => 0,
            None if self.rarely() => EDGES[self.below(EDGES.len())],
            None if site.container.1 == "Resources" => self.below(3) as u64 * UNIT as u64 / 2,
            None => self.below(3) as u64,
        }
    }

    fn text(&mut self, _: Site) -> String {
        ["", "a", "b", "GPU"][self.below(4)].to_owned()
    }
}
