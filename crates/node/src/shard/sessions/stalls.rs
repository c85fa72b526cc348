//! Tells a driver that is waiting for a quarantined shard, by however long a chain of tasks, actors and values.
//!
//! Only its read fails. No result is sealed, since an operator may yet bring the shard back with all that it had.

use upwell_protocol::session::Reply;
use upwell_protocol::{Dependency, DependencyProbe, Message, ObjectId, Outage, ShardId, TaskId};
use upwell_store::tables::Step;

use super::reads::ReadId;
use super::session_router::SessionRouter;
use crate::context::Context;

/// The node's loop waits while a probe takes its steps, and going to another shard counts as many.
const STEPS_PER_PROBE: u32 = 1 << 16;
const STEPS_PER_HOP: u32 = 16;
/// Of each driver's, at one look. Those that are stuck make way for the rest.
const MAX_READS_PROBED: usize = 256;

impl SessionRouter<'_> {
    /// Call now and then while any shard is quarantined.
    pub fn probe_reads(&mut self, cx: &mut Context) {
        let drivers = self.callers.iter().filter(|(_, caller)| caller.driver);
        for (session, driver) in Vec::from_iter(drivers.map(|(session, caller)| (session, caller.id))) {
            for read in self.handler.reads.of_session(session).into_iter().take(MAX_READS_PROBED) {
                if let Some(pending) =
                    self.handler.reads.indispensable(self.handler.shard_log, read).map(|ids| self.here(ids))
                {
                    let (number, steps_left) = (read.number, STEPS_PER_PROBE);
                    self.handle_probe(cx, DependencyProbe { driver, number, pending, obstacle: None, steps_left });
                }
            }
        }
    }

    pub fn handle_probe(&mut self, cx: &mut Context, mut probe: DependencyProbe) {
        let here = self.handler.shard_log.shard;
        while let Some((shard, dependency)) =
            probe.pending.pop_if(|(shard, _)| *shard == here || cx.view.is_quarantined(*shard))
        {
            if shard != here {
                probe.obstacle = Some(shard);
                continue;
            }
            let Some(next) = self.follow(dependency) else { return };
            let Some(steps_left) = probe.steps_left.checked_sub(next.len() as u32) else { return };
            probe.steps_left = steps_left;
            probe.pending.extend(next);
        }
        if probe.destination() == here {
            return self.fail_read(cx, &probe);
        }
        if let Some((primary, steps_left)) =
            cx.view.primary(probe.destination()).zip(probe.steps_left.checked_sub(STEPS_PER_HOP))
        {
            cx.outbox.send(primary.address, Message::Dependency(DependencyProbe { steps_left, ..probe }.into()));
        }
    }

    /// Things such that, if all of them are stuck, so is this one. `None` if it may be getting on.
    fn follow(&self, dependency: Dependency) -> Option<Vec<(ShardId, Dependency)>> {
        let tables = self.handler.shard_log.tables();
        match dependency {
            Dependency::Value(value) => tables.dependency_of(value).map(|next| vec![next]),
            Dependency::Task(task) => self.follow_step(tables.work_item(task)?.step(0)?),
            Dependency::Call(actor, _) if tables.host(actor) != self.handler.shard_log.shard => {
                Some(vec![(tables.host(actor), dependency)])
            }
            Dependency::Call(actor, call) => {
                let work_item = tables.work_item(actor.task)?;
                if work_item.spec().is_concurrent() && work_item.has_state() {
                    return self.follow_reads(call);
                }
                self.follow_step(work_item.step(work_item.indices().find(|index| work_item.is_open(*index))?)?)
            }
        }
    }

    fn follow_step(&self, step: &Step) -> Option<Vec<(ShardId, Dependency)>> {
        let argument = self.handler.shard_log.tables().lacking_argument(&step.spec);
        argument.map(|value| self.here(vec![value])).or_else(|| self.follow_reads(step.spec.id))
    }

    fn follow_reads(&self, task: TaskId) -> Option<Vec<(ShardId, Dependency)>> {
        let (reads, attempt) = (&self.handler.reads, self.handler.executor.attempts.get(&task));
        let worker = attempt.map(|attempt| attempt.session).or_else(|| Some(reads.evicted_in(task)?.session))?;
        let mut own = reads.of_session(worker).into_iter().filter(|read| reads.is_made_by(*read, task));
        own.find_map(|read| reads.indispensable(self.handler.shard_log, read)).map(|values| self.here(values))
    }

    fn here(&self, values: Vec<ObjectId>) -> Vec<(ShardId, Dependency)> {
        values.into_iter().map(|value| (self.handler.shard_log.shard, Dependency::Value(value))).collect()
    }

    fn fail_read(&mut self, cx: &mut Context, &DependencyProbe { driver, number, obstacle, .. }: &DependencyProbe) {
        let Some(session) = self.callers.session_of(driver) else { return };
        let (read, handler) = (ReadId { session, number }, &mut self.handler);
        if let Some(shard) = obstacle.filter(|shard| cx.view.is_quarantined(*shard))
            && handler.reads.indispensable(handler.shard_log, read).is_some()
        {
            handler.reads.close(handler.shard_log, handler.executor, read);
            cx.reply(session, Reply::Stuck { number, reason: Outage::observed(cx.view, shard).to_string() });
        }
    }
}
