//! A job whose script has ended may have actors that are still busy. They go on, and give way to all other work.

use std::collections::BTreeSet;

use upwell_protocol::jobs::{Asker, Holding, Request, Standing};
use upwell_protocol::{CallerId, Resources};

use super::{PARKING_LIMIT_MS, Scene, has_enough, is_nothing};

pub(super) struct Lingerer {
    pub driver: CallerId,
    pub parked_since_ms: Option<u64>,
}

impl Scene {
    /// The ended jobs that are to be parked, or to go on. One that is `Unparkable` has its actors ended.
    pub(super) fn make_lingerers_yield(&self, requests: &[Request]) -> Vec<(CallerId, Standing)> {
        let holders = BTreeSet::from_iter(self.holdings.keys().flatten().copied());
        let others = BTreeSet::from_iter(holders.iter().copied().filter(|it| !self.is_lingering(*it)));
        let change = |(rank, job): (usize, &Lingerer)| {
            // A later one goes first, or an endless loop would keep it waiting.
            let is_ahead = |it: &&Request| match it.asker {
                Asker::Program => self.lingerers[..=rank].iter().all(|other| other.driver != it.driver),
                Asker::Detached => true,
                Asker::Parked => false,
            };
            let could_fit = |it: &&Request| self.fits(it, &Default::default());
            // To give way is of no use to what waits for a running program too.
            let asked = requests.iter().filter(is_ahead).filter(|it| self.fits(it, &others)).flat_map(|it| &it.bundles);
            let claimed =
                self.claimants.iter().filter(|it| it.standing.waits()).map(|it| it.wish(&self.capacity).resources);
            let claimed = claimed.filter(|needs| has_enough(&self.capacity, needs));
            let wanted = asked.map(|bundle| bundle.resources.clone()).chain(claimed);
            // Its time to linger must not run out while another has the room that it needs.
            let own = requests.iter().filter(|it| it.driver == job.driver && it.asker != Asker::Detached);
            let lacks_room = own.clone().filter(could_fit).any(|it| !self.fits(it, &holders));
            let Holding { lasting: held, keeps_no_history, .. } =
                self.holdings.get(&Some(job.driver)).cloned().unwrap_or_default();
            let is_wanted = |room: &Resources| wanted.clone().any(|needs| has_any_of(room, &needs));
            let (is_in_the_way, would_be) =
                (is_wanted(&held), own.flat_map(|it| &it.bundles).any(|it| is_wanted(&it.resources)));
            let standing = match job.parked_since_ms {
                None => (is_in_the_way || (lacks_room && is_nothing(&held))).then_some(Standing::Parked),
                Some(since_ms) if is_in_the_way => {
                    (keeps_no_history && self.now_ms > since_ms + PARKING_LIMIT_MS).then_some(Standing::Unparkable)
                }
                Some(_) => (!would_be && !lacks_room).then_some(Standing::Running),
            };
            standing.map(|it| (job.driver, it))
        };
        self.lingerers.iter().enumerate().filter_map(change).collect()
    }

    pub(super) fn is_lingering(&self, job: CallerId) -> bool {
        self.lingerers.iter().any(|it| it.driver == job)
    }
}

fn has_any_of(held: &Resources, needs: &Resources) -> bool {
    held.cpu.min(needs.cpu) > 0 || needs.other.keys().any(|name| held.other.get(name).is_some_and(|it| *it > 0))
}
