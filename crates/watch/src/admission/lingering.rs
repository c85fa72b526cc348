//! A job whose script has ended may have actors that are still busy. They go on, and give way to all other work.

use upwell_protocol::jobs::{Request, Standing};
use upwell_protocol::{CallerId, Resources};

use super::{Scene, has_enough};

pub(super) struct Lingerer {
    pub driver: CallerId,
    pub is_parked: bool,
}

impl Scene {
    /// The ended jobs that are to be parked, or to go on.
    pub(super) fn make_lingerers_yield(&self, requests: &[Request]) -> Vec<(CallerId, Standing)> {
        let change = |(rank, job): (usize, &Lingerer)| {
            // A later one goes first, or an endless loop would keep it waiting.
            let is_ahead = |it: &&Request| self.lingerers[..=rank].iter().all(|other| other.driver != it.driver);
            let could_fit = |it: &&Request| self.fits(it, &Default::default());
            let asked = requests.iter().filter(is_ahead).filter(could_fit).flat_map(|it| &it.bundles);
            let claimed =
                self.claimants.iter().filter(|it| it.standing.waits()).map(|it| it.wish(&self.capacity).resources);
            let claimed = claimed.filter(|needs| has_enough(&self.capacity, needs));
            let mut wanted = asked.map(|bundle| bundle.resources.clone()).chain(claimed);
            if job.is_parked {
                return wanted.next().is_none().then_some((job.driver, Standing::Running));
            }
            let holding = self.holdings.get(&Some(job.driver))?;
            wanted.any(|needs| has_any_of(&holding.lasting, &needs)).then_some((job.driver, Standing::Parked))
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
