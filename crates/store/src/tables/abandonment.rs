//! Frees the actors that a job's process has dropped. A replay needs their replies, which stay held, and not them.
//!
//! A history may also hold such an actor through a *carrier*: a value with the handle inside. If the process has dropped
//! that too, and nothing else holds it, only a replay will read it again. So it keeps its bytes, and loses that hold.

use upwell_protocol::{Map, ObjectId, Set, TaskId};

use super::Tables;
use super::job::Job;

/// The steps that a worker has got past. One that it has yet to replay may come by another handle.
#[derive(Clone, Copy)]
pub struct Reach<'a> {
    /// Those before this that have ended.
    pub before: u64,
    /// Open ones that have caught up with their histories.
    pub running: &'a [u64],
}

impl Tables {
    /// Whether [`super::Record::LetGo`] would free anything.
    pub fn would_let_go(&self, job: TaskId, reach: Reach, dropped: &[ObjectId]) -> bool {
        let Some(job) = self.job(job) else { return false };
        let actors = actors_among(dropped);
        job.spent_holds(reach).flatten().any(|id| actors.contains(id))
            || !self.spent_carriers(job, reach, dropped, &actors).is_empty()
    }

    fn spent_carriers(&self, job: &Job, reach: Reach, dropped: &[ObjectId], actors: &Set<ObjectId>) -> Vec<ObjectId> {
        let carries = |id: &ObjectId| {
            self.objects.value(*id).is_some_and(|(value, _)| value.refs.iter().any(|id| actors.contains(id)))
        };
        let mut carriers: Vec<_> = dropped.iter().copied().filter(carries).collect();
        if !carriers.is_empty() {
            let mut spent: Map<_, _> = carriers.iter().map(|id| (*id, 0)).collect();
            for id in job.spent_holds(reach).flatten().copied().chain(job.held_by_fallback()) {
                spent.entry(id).and_modify(|count| *count += 1);
            }
            carriers.retain(|id| spent[id] == self.objects.holds_on(*id));
        }
        carriers
    }
}

fn actors_among(dropped: &[ObjectId]) -> Set<ObjectId> {
    dropped.iter().copied().filter(|id| id.is_actor()).collect()
}

pub(super) fn let_go(tables: &mut Tables, job: TaskId, reach: Reach, dropped: &[ObjectId]) {
    let actors = actors_among(dropped);
    let carriers = tables.spent_carriers(tables.job(job).expect("a record names its job"), reach, dropped, &actors);
    let mut freed = tables.jobs.named(job).let_go(reach, &actors);
    carriers.into_iter().for_each(|carrier| freed.extend(tables.objects.take_refs(carrier, &actors)));
    tables.objects.release_all(freed);
}
