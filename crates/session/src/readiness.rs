//! What a driver's last wait found to be ready beyond what it asked for, and the small values that came with a read.
//!
//! A loop that waits for one of thousands of refs at a time would otherwise send its whole list for each of them.

use upwell_protocol::{Duration, Map, ObjectId, Set, Time, Value};

use crate::Delivery;

/// A wait returns the first objects that are ready, so for only this long may one be taken to be still pending.
const FRESH_FOR: Duration = Duration::from_millis(5);
/// A shorter list costs the node little, and is always sent.
const LEAST_OBJECTS: usize = 64;

#[derive(Clone, Default)]
pub struct Readiness {
    ready: Set<ObjectId>,
    /// `None` once the driver may have learnt of something else that is ready.
    heard_at: Option<Time>,
    previews: Map<ObjectId, Value>,
}

impl Readiness {
    pub fn learn(&mut self, now: Time, objects: &[ObjectId], ready: &[u32]) {
        let ready = if objects.len() < LEAST_OBJECTS { &[] } else { ready };
        (self.ready, self.heard_at) = (ready.iter().map(|index| objects[*index as usize]).collect(), Some(now));
    }

    pub fn handle_previews(&mut self, previews: Vec<(ObjectId, Value)>) {
        self.previews = previews.into_iter().collect();
    }

    pub fn preview(&self, object: ObjectId) -> Option<Delivery> {
        self.previews.get(&object).and_then(Delivery::inline)
    }

    pub fn note_read(&mut self, objects: &[ObjectId]) {
        self.heard_at.take_if(|_| !objects.iter().all(|id| self.ready.contains(id)));
    }

    /// The answer to a wait, if the node is not needed for it.
    pub fn answer(&self, now: Time, objects: &[ObjectId], count: usize) -> Option<Vec<u32>> {
        if self.ready.len() < count {
            return None;
        }
        let is_fresh = self.heard_at.is_some_and(|at| now - at < FRESH_FOR);
        let candidates = (0..).zip(objects).take(if is_fresh { objects.len() } else { count });
        let ready = candidates.filter(|(_, id)| self.ready.contains(id)).map(|(index, _)| index);
        Some(ready.take(count).collect::<Vec<_>>()).filter(|ready| ready.len() == count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_is_passed_over_only_while_it_is_freshly_known_to_be_pending() {
        let objects: Vec<_> = (0..100).map(|byte| ObjectId::from_bytes([byte; ObjectId::BYTES])).collect();
        let (mut known, now) = (Readiness::default(), Time(0));
        known.learn(now, &objects, &[0, 2, 3]);
        assert_eq!(known.answer(now, &objects, 2), Some(vec![0, 2]));
        assert_eq!(known.answer(now, &objects, 4), None);
        assert_eq!(known.answer(now + FRESH_FOR, &objects, 2), None);
        assert_eq!(known.answer(now + FRESH_FOR, &objects[2..], 2), Some(vec![0, 1]));

        known.note_read(&objects[..1]);
        assert_eq!(known.answer(now, &objects[1..], 1), Some(vec![1]));
        known.note_read(&objects[1..2]);
        assert_eq!(known.answer(now, &objects[1..], 1), None);
    }
}
