//! What each started work item has taken of the node, and what that comes to for each program.

use std::collections::BTreeMap;

use upwell_protocol::{BundleSlot, CallerId, Class, Duration, GroupId, Map, Resources, Shape, TaskId, Time};

/// For how long an idle program is remembered, and how its backfills went.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Shares {
    grants: Map<TaskId, Grant>,
    programs: BTreeMap<CallerId, Share>,
    /// Those that are reserved here, and since when they have been open. Nothing saves up behind one that is not, whose
    /// group may be waiting for the same room elsewhere.
    bundles: BTreeMap<BundleSlot, (Option<Time>, Resources)>,
    /// The latest time that it has been told.
    pub now: Time,
    /// When an actor or a group last gave anything back.
    vacated_at: Option<Time>,
    /// When an actor last left each group's bundles here.
    bundles_vacated_at: BTreeMap<GroupId, Time>,
    starts: u64,
    backfills_forgotten_at: Time,
}

pub(super) struct Grant {
    pub taken: Shape,
    pub program: CallerId,
    pub since: Time,
    /// Its CPU is lent out.
    pub is_lent: bool,
    /// It was let into room that is being saved up, in the hope that it would end by then.
    pub backfills_until: Option<Time>,
}

#[derive(Default)]
pub(super) struct Share {
    /// By its tasks. Its actors do not count, since they cannot give anything back.
    pub held: Resources,
    pub blocked: u32,
    /// When it last started a work item, and how many all programs had started then.
    pub served: (Time, u64),
    /// Its backfills, less two for each that ended in time.
    backfill_debt: i64,
    has_overstayed: bool,
}

impl Grant {
    /// What it lends out while it is blocked.
    pub fn cpu(&self) -> Resources {
        let Shape { constraints, resources, .. } = &self.taken;
        let names = constraints.bundle_slot.iter().flat_map(|bundle_slot| bundle_slot.names("CPU"));
        let mut cpu = Resources { cpu: resources.cpu, ..Resources::default() };
        cpu.other.extend(names.filter_map(|name| resources.other.get(&name).map(|amount| (name, *amount))));
        cpu
    }

    fn add_to(&self, total: &mut Resources) {
        total.add(&self.taken.resources);
        if self.is_lent {
            total.subtract(&self.cpu());
        }
    }
}

impl Shares {
    pub fn grant(&self, work_item: TaskId) -> Option<&Grant> {
        self.grants.get(&work_item)
    }

    pub fn of(&self, program: CallerId) -> Option<&Share> {
        self.programs.get(&program)
    }

    pub fn of_mut(&mut self, program: CallerId) -> &mut Share {
        self.programs.entry(program).or_default()
    }

    pub fn insert(&mut self, work_item: TaskId, grant: Grant) {
        if !self.programs.contains_key(&grant.program) {
            let is_idle = |share: &Share| share.blocked == 0 && share.held == Resources::default();
            self.programs.retain(|_, share| grant.since - share.served.0 < MEMORY || !is_idle(share));
        }
        self.starts += 1;
        let share = self.programs.entry(grant.program).or_default();
        share.served = (grant.since, self.starts);
        share.backfill_debt += i64::from(grant.backfills_until.is_some());
        if grant.taken.class == Class::Task {
            share.held.add(&grant.taken.resources);
        }
        self.grants.insert(work_item, grant);
    }

    pub fn remove(&mut self, work_item: TaskId) -> Option<Shape> {
        let Grant { taken, program, .. } = self.grants.remove(&work_item)?;
        if taken.class == Class::Task {
            let held = &mut self.of_mut(program).held;
            held.subtract(&taken.resources);
            held.drop_zeros(&taken.resources);
        } else if taken.resources != Resources::default() {
            self.vacated_at = Some(self.now);
            let group = taken.constraints.bundle_slot.map(|it| it.group).filter(|group| self.has_bundle_of(*group));
            self.bundles_vacated_at.extend(group.map(|group| (group, self.now)));
        }
        Some(taken)
    }

    pub fn add_cpu(&mut self, actor: TaskId, cpu: i64) {
        self.grants.entry(actor).and_modify(|grant| grant.taken.resources.cpu += cpu);
    }

    fn has_bundle_of(&self, group: GroupId) -> bool {
        self.bundles.range(BundleSlot { group, bundle: None }..).next().is_some_and(|(it, _)| it.group == group)
    }

    pub fn reserve(&mut self, bundle_slot: BundleSlot, resources: &Resources) {
        self.bundles.insert(bundle_slot, (None, resources.clone()));
    }

    pub fn open(&mut self, bundle_slot: BundleSlot) {
        self.bundles.entry(bundle_slot).and_modify(|(since, _)| *since = Some(self.now));
    }

    pub fn release(&mut self, bundle_slot: BundleSlot, was_open: bool) {
        self.bundles.remove(&bundle_slot);
        self.bundles_vacated_at.remove(&bundle_slot.group);
        self.vacated_at = self.vacated_at.max(was_open.then_some(self.now));
    }

    pub fn pass_on(&mut self, task: TaskId, next: TaskId) {
        let grant = self.grants.remove(&task).expect("a running task has started");
        self.grants.insert(next, grant);
    }

    /// Returns the CPU that the task lends out, or takes back.
    pub fn set_lent(&mut self, task: TaskId, is_lent: bool) -> (&Grant, Resources) {
        let grant = self.grants.get_mut(&task).expect("a running task has started");
        let (share, cpu) = (self.programs.entry(grant.program).or_default(), grant.cpu());
        grant.is_lent = is_lent;
        if is_lent {
            share.held.subtract(&cpu);
            share.blocked += 1;
        } else {
            share.held.add(&cpu);
            share.blocked -= 1;
        }
        (grant, cpu)
    }

    pub fn note_finished(&mut self, now: Time, task: TaskId) {
        if let Some(&Grant { program, backfills_until: Some(until), .. }) = self.grants.get(&task) {
            let share = self.of_mut(program);
            share.backfill_debt -= 2;
            share.has_overstayed |= until < now;
        }
    }

    /// One job at first, and more as those end in time. None once one has not.
    pub fn may_backfill(&self, now: Time, program: CallerId) -> bool {
        let overstays = |grant: &Grant| grant.program == program && grant.backfills_until.is_some_and(|it| it < now);
        self.of(program).is_none_or(|share| share.backfill_debt <= 0 && !share.has_overstayed)
            && !self.grants.values().any(overstays)
    }

    /// Call when a saving begins.
    pub fn forget_backfills(&mut self, now: Time) {
        if now - self.backfills_forgotten_at >= MEMORY {
            self.backfills_forgotten_at = now;
            self.grants.values_mut().for_each(|grant| grant.backfills_until = None);
            self.programs.values_mut().for_each(|share| (share.backfill_debt, share.has_overstayed) = (0, false));
        }
    }

    /// Since when a holder counts as having had its room. Actors and groups mostly stay, so theirs has changed hands no
    /// later than one of them last left, and `None` is never.
    fn held_since(&self, since: Time, class: Class) -> Option<Time> {
        if class == Class::Task { Some(since) } else { Some(since).min(self.vacated_at) }
    }

    /// What is held, but has changed hands after then.
    pub fn taken_after(&self, then: Time) -> Resources {
        let mut total = Resources::default();
        let grants = self.grants.values().filter(|it| self.held_since(it.since, it.taken.class) > Some(then));
        grants.for_each(|grant| grant.add_to(&mut total));
        let bundles = self.bundles.values().take_while(|_| self.vacated_at > Some(then));
        bundles.filter(|(since, _)| *since > Some(then)).for_each(|(_, held)| total.add(held));
        total
    }

    /// What has been held of the node's own resources for at least so long, by age. Ages within a factor of two count as
    /// the greatest of them. Of bundles it has what actors hold, but only in the groups that one has left.
    pub fn lasting(&self, now: Time, at_least: Duration) -> Vec<(Duration, Resources)> {
        let mut by_age = BTreeMap::<u32, (Duration, Resources)>::new();
        let mut count = |since: Option<Time>, add: &dyn Fn(&mut Resources)| {
            let age = since.map_or(Duration::MAX, |since| now - since);
            if age >= at_least {
                let (oldest, total) = by_age.entry(age.as_micros().ilog2()).or_default();
                *oldest = age.max(*oldest);
                add(total);
            }
        };
        // Nobody else knows a bundle's size, so even its youngest actor must be listed.
        let listed_since = Time(0) + (now - Time(0)).saturating_sub(at_least);
        for grant in self.grants.values() {
            let since = match grant.taken.constraints.bundle_slot.map(|it| self.bundles_vacated_at.get(&it.group)) {
                None => self.held_since(grant.since, grant.taken.class),
                Some(Some(vacated_at)) if grant.taken.class != Class::Task => {
                    Some(grant.since.min(*vacated_at).min(listed_since))
                }
                Some(_) => continue,
            };
            count(since, &|total| grant.add_to(total));
        }
        for (since, held) in self.bundles.values() {
            count(since.and_then(|since| self.held_since(since, Class::Actor)), &|total| total.add(held));
        }
        by_age.into_values().filter(|(_, total)| *total != Resources::default()).collect()
    }
}
