//! Keeps the bundles that this node has reserved in step with its shard's tables.

use std::collections::{BTreeMap, BTreeSet};

use upwell_protocol::{Failure, GroupId, Resources, Seat};
use upwell_scheduler::Local;
use upwell_store::tables::{Decision, Job, Record, Reservation, Round, Stage};

use crate::context::Context;
use crate::shard::log::Ledger;

#[derive(Default)]
pub(crate) struct Seats {
    /// What has been taken from the local scheduler.
    held: BTreeMap<GroupId, BTreeMap<Round, Reservation>>,
    /// The groups whose owners will say when they end.
    watched: BTreeSet<GroupId>,
}

fn seats(group: GroupId, reservation: &Reservation) -> impl Iterator<Item = (Seat, &Resources)> + Clone {
    reservation.bundles.iter().map(move |(index, resources)| (Seat { group, bundle: Some(*index) }, resources))
}

/// How a job ends when its group does.
pub(crate) fn eviction(job: &Job) -> Failure {
    match &job.actor {
        Some(actor) if job.has_state() => actor.died("its placement group was removed"),
        actor => Failure::GroupRemoved { function: job.spec().label.clone(), is_actor: actor.is_some() },
    }
}

impl Seats {
    pub fn watch(&mut self, cx: &mut Context, ledger: &mut Ledger, group: GroupId) {
        if self.watched.insert(group) {
            ledger.commit(cx, Record::Group(group, Decision::Watch));
        }
    }

    pub fn forget(&mut self, group: GroupId) {
        self.watched.remove(&group);
    }

    /// Whether bundles that are open to jobs here have been given up.
    pub fn are_closing(&self, ledger: &Ledger, group: GroupId) -> bool {
        let is_due = |round: Round| ledger.tables().groups().reservations(group).any(|(due, _)| due == round);
        self.held.get(&group).into_iter().flatten().any(|(round, held)| held.stage == Stage::Open && !is_due(*round))
    }

    /// Answers what has been asked, opens what is to be opened, and lets go of the rest.
    pub fn settle(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        local: &mut Local,
        group: GroupId,
        is_welcome: bool,
    ) {
        let mut held = self.held.remove(&group).unwrap_or_default();
        let due: BTreeMap<_, _> = ledger.tables().groups().reservations(group).map(|(n, it)| (n, it.clone())).collect();
        for (_, gone) in held.extract_if(.., |round, _| !due.contains_key(round)) {
            local.release(seats(group, &gone), gone.stage == Stage::Open);
        }
        let is_willing = is_welcome && ledger.shard.home() == cx.me() && cx.view.working(cx.me()).is_some();
        let mut is_saving = false;
        for (round, due) in due {
            match (held.get(&round).map(|held| held.stage), due.stage) {
                (None, _) if is_willing && local.reserve(seats(group, &due)) => {
                    ledger.commit(cx, Record::Group(group, Decision::Grant(round)));
                }
                (None, _) if is_willing && local.save_for_group(group, due.bundles.iter().map(|(_, it)| it)) => {
                    is_saving = true;
                    continue;
                }
                (None, _) => {
                    ledger.commit(cx, Record::Group(group, Decision::Refuse(round)));
                    continue;
                }
                (Some(Stage::Asked | Stage::Granted), Stage::Open) => local.open(seats(group, &due)),
                (Some(_), _) => {}
            }
            held.insert(round, due);
        }
        if !is_saving {
            local.stop_saving_for(group);
        }
        if !held.is_empty() {
            self.held.insert(group, held);
        }
    }
}
