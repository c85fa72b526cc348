//! The scarce actors whose last refs a worker has dropped, and when its node is to be told.
//!
//! The node cannot always act on that at once: the step may be replaying, a checkpoint may be under way, or a child may
//! still hold a value with the handle in it. So it is told several times.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use upwell_protocol::ObjectId;

/// Before each telling. The node searches a whole history at such news, so even the first is gathered for a while.
const DELAYS_MS: [u64; 6] = [20, 100, 500, 2_000, 8_000, 30_000];

/// Each actor, with the values that the worker has seen its handle in.
type Actors = BTreeMap<ObjectId, Vec<ObjectId>>;

#[derive(Default)]
pub struct Abandoned([Option<(Instant, Actors)>; DELAYS_MS.len()]);

impl Abandoned {
    pub fn add(&mut self, now: Instant, actor: ObjectId, carriers: Vec<ObjectId>) {
        self.put(now, 0, actor, carriers);
    }

    /// The carrier has been read, so the worker has a handle, whose end will tell.
    pub fn remove(&mut self, actor: ObjectId, carrier: ObjectId) {
        for (_, actors) in self.0.iter_mut().flatten() {
            if actors.get(&actor).is_some_and(|carriers| *carriers == [carrier]) {
                actors.remove(&actor);
            }
        }
    }

    fn put(&mut self, now: Instant, round: usize, actor: ObjectId, carriers: Vec<ObjectId>) {
        let fresh = || (now + Duration::from_millis(DELAYS_MS[round]), Actors::new());
        let known = self.0[round].get_or_insert_with(fresh).1.entry(actor).or_default();
        known.extend(carriers);
        known.sort_unstable();
        known.dedup();
    }

    /// The actors that are due, and their carriers, but for any that the process has a ref to.
    pub fn take_due(&mut self, now: Instant, has_ref: impl Fn(&ObjectId) -> bool) -> Vec<ObjectId> {
        let (mut news, last) = (Vec::new(), DELAYS_MS.len() - 1);
        for round in (0..=last).rev() {
            let due = self.0[round].take_if(|(at, _)| *at <= now).into_iter().flat_map(|(_, actors)| actors);
            for (actor, carriers) in due {
                if !has_ref(&actor) {
                    news.extend(carriers.iter().filter(|id| !has_ref(id)).chain([&actor]));
                }
                if round < last || carriers.iter().any(&has_ref) {
                    self.put(now, last.min(round + 1), actor, carriers);
                }
            }
        }
        news.sort_unstable();
        news.dedup();
        news
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.0.iter().flatten().map(|(at, _)| *at).min()
    }
}
