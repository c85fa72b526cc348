//! What holds of the tables between any two records. The simulator and the fuzzer check it before each.

use upwell_protocol::{Map, ObjectId, TaskId};

use super::Tables;

impl Tables {
    /// Panics unless the tables agree with each other. It reads all of them.
    pub fn check_invariants(&self) {
        let mut holds = Map::<ObjectId, u32>::default();
        let mut hold = |id: ObjectId| *holds.entry(id).or_default() += 1;
        self.work_items.for_each(|id, work_item| {
            assert_eq!(id, work_item.spec().id, "a job is filed under its ID");
            assert!(!self.forwards.contains_key(&id.actor()), "letters to {id:?} are forwarded, but it is here");
            work_item.holds().for_each(&mut hold);
        });
        self.leases
            .holds()
            .chain(self.jobs.holds())
            .chain(self.call_queues.holds())
            .chain(self.objects.inner_holds())
            .for_each(hold);
        // What is held for other shards is only counted, so there may be more holds than can be accounted for.
        for (id, count) in holds {
            assert!(self.objects.holds_on(id) >= count, "{id:?} has {count} holders, and fewer holds");
        }

        let mut awaited = Map::<TaskId, u32>::default();
        let waiting = self.objects.ids().flat_map(|id| self.objects.waiting_submissions(id));
        waiting.for_each(|task| *awaited.entry(task).or_default() += 1);
        for (task, lacking) in &self.lacking {
            assert!(
                self.work_items.contains_key(task) || self.is_call(*task),
                "{task:?} lacks values, but is not here"
            );
            assert!(awaited.get(task) >= Some(lacking), "{task:?} would never be woken");
        }
        assert!(self.objects.chores.is_empty(), "a record has left its consequences to the next");
    }
}
