//! Finds programs that each hold what another waits for, and chooses the jobs that are to yield.
//!
//! A task counts as holding only once it seems endless. A program that waits for nothing is taken to end by itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::jobs::{Asker, Request, Standing};
use upwell_protocol::{CallerId, NodeInfo, Resources};

use super::{Claimant, Scene, has_enough, of_kinds};

/// A node that takes work, and what each program has of it for good.
pub(super) struct Site {
    pub info: NodeInfo,
    pub lasting: BTreeMap<Option<CallerId>, Resources>,
}

impl Scene {
    /// The jobs to park, so that the most senior program that can be helped goes on.
    pub(super) fn break_deadlock(&self, requests: &[Request]) -> Vec<(CallerId, Standing)> {
        let requests =
            Vec::from_iter(requests.iter().filter(|it| {
                it.asker == Asker::Program && !self.is_waiting(it.driver) && !self.is_lingering(it.driver)
            }));
        // Each that can have all it asks for will end, and leave the others more.
        let mut stuck = BTreeSet::from_iter(requests.iter().map(|it| it.driver));
        while let still = BTreeSet::from_iter(requests.iter().filter(|it| !self.fits(it, &stuck)).map(|it| it.driver))
            && !stuck.is_subset(&still)
        {
            stuck.retain(|it| still.contains(it));
        }
        let mut by_seniority = Vec::from_iter(stuck.iter().copied());
        by_seniority.sort_by_key(|it| (self.may_yield(*it), Reverse(self.priority_of(*it)), self.unended.get(it)));
        for (rank, &holder) in by_seniority.iter().enumerate() {
            let juniors = Vec::from_iter(by_seniority[rank + 1..].iter().copied().filter(|it| self.may_yield(*it)));
            let staying = &stuck - &BTreeSet::from_iter(juniors.iter().copied());
            let is_helped = |it: &&&Request| it.driver == holder && !self.fits(it, &stuck) && self.fits(it, &staying);
            let Some(request) = requests.iter().find(is_helped) else { continue };
            return self.make_way(request, staying, juniors);
        }
        requests.iter().find_map(|it| self.gather_claim(it)).unwrap_or_default()
    }

    /// A claim is only a sum. If less urgent jobs have left it in pieces that are too small, they yield.
    fn gather_claim(&self, request: &Request) -> Option<Vec<(CallerId, Standing)>> {
        let asker = self.claimant(request.driver)?;
        let mut needs = self.held(asker);
        request.bundles.iter().for_each(|bundle| needs.add(&bundle.resources));
        let holders = BTreeSet::from_iter(self.holdings.keys().flatten().copied());
        let is_junior = |it: &&Claimant| it.claim.priority < asker.claim.priority && self.can_make_way(it.driver);
        let juniors = self.claimants.iter().filter(is_junior).map(|it| it.driver).filter(|it| self.may_yield(*it));
        let juniors = Vec::from_iter(juniors);
        let staying = &holders - &BTreeSet::from_iter(juniors.iter().copied());
        let is_claimed = has_enough(&asker.claim.resources, &of_kinds(&needs, &asker.claim.resources));
        (is_claimed && !self.fits(request, &holders) && self.fits(request, &staying))
            .then(|| self.make_way(request, staying, juniors))
    }

    /// As few of the `juniors` as will do, and the last first.
    fn make_way(
        &self,
        request: &Request,
        mut staying: BTreeSet<CallerId>,
        juniors: Vec<CallerId>,
    ) -> Vec<(CallerId, Standing)> {
        let (holder, mut yielding) = (request.driver, Vec::new());
        for job in juniors {
            staying.insert(job);
            if !self.fits(request, &staying) {
                staying.remove(&job);
                yielding.push(job);
            }
        }
        let room = self.room_beside(|it| it == holder || yielding.contains(&it));
        yielding.iter().map(|job| (*job, Standing::Yielded { holder, room })).collect()
    }

    /// Whether a job that has yielded would only be in the way again.
    pub(super) fn is_still_behind(&self, holder: CallerId, room: i64) -> bool {
        let is_there = self.unended.contains_key(&holder) || self.holdings.contains_key(&Some(holder));
        is_there && self.room_beside(|it| it == holder) <= room
    }

    /// What is left for these programs by all others, in CPUs and GPUs together.
    fn room_beside(&self, is_party: impl Fn(CallerId) -> bool) -> i64 {
        let mut room = self.capacity.clone();
        let others = self.holdings.iter().filter(|(it, _)| it.is_none_or(|it| !is_party(it) && !self.is_waiting(it)));
        others.for_each(|(_, holding)| room.subtract(&holding.lasting));
        room.cpu + room.gpus()
    }

    /// Beside what is detached, and what these programs and the asker hold.
    pub(super) fn fits(
        &self,
        Request { driver, bundles, is_spread, node, asker }: &Request,
        holders: &BTreeSet<CallerId>,
    ) -> bool {
        let room_on = |site: &Site| {
            let mut room = site.info.resources.clone();
            let stays = |holder: &Option<CallerId>| {
                holder.is_none_or(|it| (it == *driver && *asker != Asker::Detached) || holders.contains(&it))
            };
            site.lasting.iter().filter(|(holder, _)| stays(holder)).for_each(|(_, held)| room.subtract(held));
            room
        };
        let sites = self.sites.iter().filter(|site| node.is_none_or(|node| node == site.info.peer.node));
        let mut rooms = Vec::from_iter(sites.map(|site| (&site.info, room_on(site))));
        let mut largest_first = Vec::from_iter(bundles);
        largest_first.sort_by_key(|it| Reverse((it.resources.gpus(), it.resources.cpu)));
        largest_first.into_iter().all(|bundle| {
            let suits =
                |(info, room): &(&NodeInfo, _)| bundle.selector.matches(info) && has_enough(room, &bundle.resources);
            let Some(index) = rooms.iter().position(suits) else { return false };
            rooms[index].1.subtract(&bundle.resources);
            if *is_spread {
                rooms.remove(index);
            }
            true
        })
    }

    fn is_waiting(&self, job: CallerId) -> bool {
        self.claimant(job).is_some_and(|it| it.standing.waits())
    }

    fn priority_of(&self, job: CallerId) -> i32 {
        self.claimant(job).map_or(0, |it| it.claim.priority)
    }

    fn may_yield(&self, job: CallerId) -> bool {
        self.unended.contains_key(&job)
            && self.claimant(job).is_none_or(|it| it.standing == Standing::Running)
            && self.holdings.get(&Some(job)).is_none_or(|it| !it.is_immovable)
    }
}

#[cfg(test)]
mod tests {
    use upwell_protocol::jobs::Holding;
    use upwell_protocol::{Bundle, Incarnation, NodeId, Peer};

    use super::super::tests::{driver, scene};
    use super::*;

    /// One node of 8 CPUs. Each job has what it holds and what it asks for, and the first is the oldest.
    fn stage(jobs: &[(u32, u32)]) -> (Scene, Vec<Request>) {
        let (mut scene, mut requests) = (scene(&[], 0), Vec::new());
        for (number, &(held, asked)) in jobs.iter().enumerate() {
            scene.unended.insert(driver(number), number);
            scene
                .holdings
                .insert(Some(driver(number)), Holding { lasting: Resources::cpus(held), ..Holding::default() });
            let bundles = vec![Bundle { resources: Resources::cpus(asked), ..Bundle::default() }];
            requests.extend((asked > 0).then_some(Request {
                driver: driver(number),
                bundles,
                is_spread: false,
                node: None,
                asker: Asker::Program,
            }));
        }
        let lasting = scene.holdings.iter().map(|(holder, it)| (*holder, it.lasting.clone())).collect();
        let peer = Peer { node: NodeId(1), incarnation: Incarnation(0), address: ([127, 0, 0, 1], 1).into() };
        let (machine, rack, labels) = Default::default();
        scene
            .sites
            .push(Site { info: NodeInfo { peer, machine, rack, resources: Resources::cpus(8), labels }, lasting });
        (scene, requests)
    }

    fn yielding((scene, requests): (Scene, Vec<Request>)) -> Vec<u32> {
        scene.break_deadlock(&requests).into_iter().map(|(job, _)| job.serial).collect()
    }

    #[test]
    fn nobody_yields_while_some_job_can_end_and_so_make_room() {
        assert_eq!(yielding(stage(&[(4, 1), (4, 0)])), [0; 0]);
        assert_eq!(yielding(stage(&[(3, 1), (3, 1), (2, 0)])), [0; 0]);
        assert_eq!(yielding(stage(&[(3, 3), (3, 2)])), [0; 0]);
        assert_eq!(yielding(stage(&[(4, 9), (4, 9)])), [0; 0]);
    }

    #[test]
    fn the_youngest_yield_and_no_more_than_must() {
        assert_eq!(yielding(stage(&[(4, 1), (2, 1), (2, 1)])), [2]);
        assert_eq!(yielding(stage(&[(4, 3), (2, 1), (2, 1)])), [1, 2]);
        assert_eq!(yielding(stage(&[(3, 3), (3, 3), (2, 0)])), [1]);
    }

    #[test]
    fn the_elder_yields_to_what_cannot_be_parked() {
        let (mut scene, requests) = stage(&[(4, 1), (4, 1)]);
        scene.unended.remove(&driver(1));
        assert_eq!(yielding((scene, requests)), [0]);
    }

    #[test]
    fn a_job_that_has_yielded_goes_on_once_a_third_has_left_more_room() {
        let (scene, requests) = stage(&[(3, 3), (3, 3), (2, 0)]);
        let [(_, Standing::Yielded { holder, room })] = scene.break_deadlock(&requests)[..] else { panic!() };
        assert!(stage(&[(6, 0), (0, 0), (2, 0)]).0.is_still_behind(holder, room));
        assert!(!stage(&[(6, 0), (0, 0), (1, 0)]).0.is_still_behind(holder, room));
    }
}
