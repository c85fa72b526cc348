//! How a shard's configuration changes: promotion, repair, and the way home.

use std::{collections::BTreeMap, sync::Arc};

use upwell_protocol::{Duty, Incarnation, Map, NodeId, Peer, ShardChange, ShardConfig, ShardId, Time, View};

use super::capacity::{Capacity, Usages};
use super::{Doubts, Evictions, ReplicaReports, placement::Placement};
use crate::topology::is_living;

/// Whether a request was made under the configuration that the shard still has.
pub(crate) fn is_current(view: &View, change: &ShardChange) -> bool {
    let (shard, version) = change.subject();
    view.shards.get(&shard).is_some_and(|config| config.version == version)
}

/// Gives each node that has joined for the first time a shard, which [`revise`] then starts at its home.
pub(super) fn create_missing(view: &mut View) {
    let mut placement = Placement::new(view);
    let created: Vec<_> = view
        .living_nodes()
        .filter(|info| !view.shards.contains_key(&info.peer.node.shard()))
        .map(|info| (info.peer.node.shard(), placement.join_copyset(info)))
        .collect();
    for (shard, copyset) in created {
        view.shards.insert(shard, Arc::new(ShardConfig { copyset, ..ShardConfig::default() }));
    }
}

/// The configurations that must change, given the view's members and what the copies have asked for.
pub(super) fn revise(
    now: Time,
    view: &View,
    changes: &[ShardChange],
    doubts: &Doubts,
    replica_reports: &mut ReplicaReports,
    evictions: &mut Evictions,
    usages: &mut Usages,
) -> Vec<(ShardId, ShardConfig)> {
    replica_reports.forget_the_stale(view);
    evictions.forget_the_dead(view);
    let mut requests = Map::<ShardId, Vec<&ShardChange>>::default();
    for change in changes.iter().filter(|change| is_current(view, change)) {
        requests.entry(change.subject().0).or_default().push(change);
    }
    let mut primaries = Map::default();
    for primary in view.shards.values().filter_map(|config| config.primary) {
        *primaries.entry(primary.node).or_default() += 1;
    }
    let (placement, capacity) = (Placement::new(view), Capacity::new(view, usages));
    let mut reviser = Reviser { now, view, placement, capacity, doubts, replica_reports, evictions, primaries };
    let mut has_learners = false;
    let revised = reviser.capacity.shards_in_turn().into_iter().filter_map(|shard| {
        let old = &view.shards[&shard];
        reviser.capacity.begin_turn(shard);
        let requests = requests.get(&shard).map_or(&[][..], Vec::as_slice);
        let mut config = reviser.revise(shard, old, requests);
        has_learners |= !config.learners.is_empty();
        let is_challenged = reviser.evictions.is_challenged(shard, old.version + 1);
        let restarts = requests.iter().any(|request| matches!(request, ShardChange::Restart { .. }));
        config.epoch.0 += u32::from(config.primary.is_some() && (restarts || config.primary != old.primary));
        (config != **old || is_challenged).then(|| {
            config.version += 1;
            (shard, config)
        })
    });
    let revised = revised.collect();
    usages.note_plan(view, has_learners || reviser.placement.has_met_shortage.get());
    revised
}

struct Reviser<'a> {
    now: Time,
    view: &'a View,
    placement: Placement<'a>,
    capacity: Capacity<'a>,
    doubts: &'a Doubts,
    replica_reports: &'a ReplicaReports,
    evictions: &'a mut Evictions,
    /// How many shards each node leads.
    primaries: Map<NodeId, usize>,
}

impl Reviser<'_> {
    fn revise(&mut self, shard: ShardId, old: &ShardConfig, requests: &[&ShardChange]) -> ShardConfig {
        let mut config = old.clone();
        if config.lost {
            return config;
        }
        for request in requests {
            match request {
                ShardChange::Prove { learner, .. } => {
                    config.backups.extend(config.learners.extract_if(.., |other| other == learner));
                }
                ShardChange::Restart { quarantine, .. } => config.quarantine.clone_from(quarantine),
                ShardChange::Abandon { .. } if old.quarantine.is_some() => {
                    let ShardConfig { epoch, version, copyset, .. } = config;
                    return ShardConfig { epoch, version, copyset, lost: true, ..ShardConfig::default() };
                }
                ShardChange::Abandon { .. }
                | ShardChange::Evict { .. }
                | ShardChange::Demote { .. }
                | ShardChange::Proceed { .. }
                | ShardChange::ReplicaReport { .. } => {}
            }
        }
        let in_sync: BTreeMap<_, _> = config.in_sync().map(|peer| (peer.node, peer.incarnation)).collect();
        // Until the primary has asked for something, it may be dead too, and the others have all that it had saved.
        let proceeds = old.last_in_sync.is_empty()
            || requests.iter().any(|it| matches!(it, ShardChange::Prove { .. } | ShardChange::Proceed { .. }));
        let could_save = proceeds && in_sync.len() >= self.placement.copies.min(2);

        config.primary.take_if(|primary| !is_living(self.view, *primary));
        config.backups.retain(|backup| is_living(self.view, *backup));
        config.learners.retain(|learner| is_living(self.view, *learner));
        if could_save {
            config.last_in_sync = in_sync;
        }
        for request in requests {
            match request {
                ShardChange::Evict { copy, .. } => self.evict(shard, &mut config, *copy),
                ShardChange::Demote { copy, .. } => self.demote(&mut config, *copy),
                _ => {}
            }
        }
        if config.primary.is_none() {
            self.find_primary(shard, &mut config);
        }
        // The copies that are left may be dead too. If so the shard will save nothing more, and all of `last_in_sync`
        // stay fit to go on from. To be sure of that, it saves again only once a backup is in sync again.
        let is_shaken = self.doubts.is_blackout || old.in_sync().any(|copy| self.doubts.superseded.contains(copy));
        if is_shaken && !config.in_sync().all(|copy| self.doubts.present.contains(copy)) {
            config.backups.clear();
        }
        if old.primary.is_none() && config.primary.is_none() && !self.may_have_a_good_copy(shard, &config) {
            config.lost |= requests.iter().any(|request| matches!(request, ShardChange::Abandon { .. }));
        }
        match config.primary {
            Some(primary) => self.arrange_copies(shard, &mut config, primary),
            None => config.learners.clear(),
        }
        let is_dead = |(node, life): (&NodeId, &Incarnation)| {
            self.view.living(*node).is_none_or(|info| info.peer.incarnation != *life)
        };
        let remembers_the_dead = self.placement.copies > 1 && config.last_in_sync.iter().any(is_dead);
        if (!config.backups.is_empty() && !remembers_the_dead) || config.lost {
            config.last_in_sync.clear();
        } else if let Some(primary) = config.primary.filter(|_| self.placement.copies == 1) {
            config.last_in_sync = [(primary.node, primary.incarnation)].into();
        }
        config
    }

    /// The last backup stays until another is in sync: without it nothing could be saved anyway, or promoted. So does
    /// the last copy on a steady machine, while another such machine could take its place.
    ///
    /// A rack that hears nothing blames its only outside copy, and is then declared dead. So that copy goes only once
    /// the primary has asked again under the next version, which shows that it can hear.
    fn evict(&mut self, shard: ShardId, config: &mut ShardConfig, copy: Peer) {
        if self.is_last_outside_rack(config, copy) && !self.evictions.challenge(self.now, shard, config.version) {
            return;
        }
        if config.backups.contains(&copy) || config.learners.contains(&copy) {
            self.evictions.record(self.now, shard, copy);
            // It may be just this stand-in that the home node cannot reach, so the next has its turn.
            if copy.node == shard.home()
                && config.learners.contains(&copy)
                && let Some(primary) = config.primary.filter(|_| !config.backups.is_empty())
            {
                config.backups.push(primary);
                config.primary = Some(config.backups.remove(0));
            }
            config.learners.retain(|learner| *learner != copy);
            let must_stay =
                self.is_last_steady(config, copy) && self.placement.has_steady_candidate(shard, config, self.evictions);
            if config.backups.len() > 1 && !must_stay {
                config.backups.retain(|backup| *backup != copy);
            }
        }
    }

    /// The copy is still wanted, and so is taken on as a learner in the same change.
    fn demote(&self, config: &mut ShardConfig, copy: Peer) {
        let has_all_copies = config.in_sync().count() >= self.placement.copies.min(self.placement.living_machines);
        let must_stay = self.is_last_steady(config, copy) || self.is_last_outside_rack(config, copy);
        if config.primary.is_some() && config.backups.len() > 1 && has_all_copies && !must_stay {
            config.backups.retain(|backup| *backup != copy);
        }
    }

    /// Whether it is a backup without which several copies would be left, all in one rack.
    fn is_last_outside_rack(&self, config: &ShardConfig, copy: Peer) -> bool {
        let rack = |peer: &Peer| self.view.living(peer.node).map(|info| &info.rack);
        let rest: Vec<_> = config.in_sync().filter(|other| **other != copy).map(rack).collect();
        config.backups.contains(&copy) && rest.len() > 1 && rest.iter().all(|it| *it == rest[0] && *it != rack(&copy))
    }

    fn is_last_steady(&self, config: &ShardConfig, copy: Peer) -> bool {
        self.placement.is_steady(copy.node) && self.steady_copies(config) == 1
    }

    fn steady_copies(&self, config: &ShardConfig) -> usize {
        config.in_sync().filter(|copy| self.placement.is_steady(copy.node)).count()
    }

    fn find_primary(&mut self, shard: ShardId, config: &mut ShardConfig) {
        let load = |peer: &Peer| (peer.node != shard.home(), self.primaries.get(&peer.node).copied());
        config.primary = if let Some(backup) = config.backups.iter().copied().min_by_key(load) {
            config.backups.retain(|other| *other != backup);
            Some(backup)
        } else if config.last_in_sync.is_empty() {
            // Nothing was ever saved, so anyone will do.
            let home = self.view.living(shard.home());
            home.or_else(|| self.placement.candidates(shard, config).next()).map(|info| info.peer)
        } else {
            self.furthest_replica_report(shard, config)
        };
        if let Some(primary) = config.primary {
            *self.primaries.entry(primary.node).or_default() += 1;
        }
    }

    fn furthest_replica_report(&self, shard: ShardId, config: &mut ShardConfig) -> Option<Peer> {
        let all_offered = self.replica_reports.of(shard).count() == config.last_in_sync.len();
        let usable = self.replica_reports.of(shard).filter(|replica_report| replica_report.reach.is_some());
        let furthest =
            usable.max_by_key(|replica_report| (replica_report.reach, replica_report.from.node == shard.home()));
        // A damaged copy may yet be mended, so only an operator gives it up.
        if self
            .replica_reports
            .of(shard)
            .any(|replica_report| replica_report.damaged > furthest.and_then(|furthest| furthest.reach))
        {
            return None;
        }
        if all_offered {
            config.lost = furthest.is_none();
        }
        furthest
            .filter(|_| all_offered || self.can_do_without_the_rest(shard, config))
            .map(|replica_report| replica_report.from)
    }

    /// Whether a living node may have a copy from which the shard would go on, if the absent ones were forgotten.
    fn may_have_a_good_copy(&self, shard: ShardId, config: &ShardConfig) -> bool {
        let living = config.last_in_sync.keys().filter(|node| self.view.living(**node).is_some()).count();
        let reports = || self.replica_reports.of(shard);
        reports().count() < living
            || reports().filter_map(|it| it.reach).any(|reach| reports().all(|it| it.damaged <= Some(reach)))
    }

    /// Each of `last_in_sync` had all that is saved or replicated, so one that is sure to have lost nothing is enough.
    /// Any number of others may be old disks. An operator who has a node forgotten says that it has no more to give.
    fn can_do_without_the_rest(&self, shard: ShardId, config: &ShardConfig) -> bool {
        let has_offered =
            |node: &NodeId| self.replica_reports.of(shard).any(|replica_report| replica_report.from.node == *node);
        self.replica_reports.of(shard).any(|replica_report| replica_report.is_sure && replica_report.reach.is_some())
            || config.last_in_sync.keys().all(|node| has_offered(node) || self.view.duty(*node) == Duty::Forgotten)
    }

    fn arrange_copies(&mut self, shard: ShardId, config: &mut ShardConfig, mut primary: Peer) {
        let is_relieved = !self.placement.is_staying(primary.node);
        let successors = config.backups.iter_mut().filter(|backup| self.placement.is_staying(backup.node));
        let successors = successors.filter(|backup| is_relieved || backup.node == shard.home());
        if let Some(successor) =
            successors.min_by_key(|successor| (successor.node != shard.home(), self.primaries.get(&successor.node)))
        {
            std::mem::swap(successor, &mut primary);
            config.primary = Some(primary);
        }
        let machine = |peer: &Peer| self.view.living(peer.node).map(|info| &info.machine);
        config.backups.retain(|backup| machine(backup) != machine(&primary));

        for backup in config.backups.clone() {
            if !self.is_last_steady(config, backup) && self.capacity.gives_way(shard, config, backup) {
                config.backups.retain(|other| *other != backup);
            }
        }

        let wanted = self.placement.wanted(shard, config, self.evictions, &self.capacity);
        let missing = |peer: &Peer| *peer != primary && !config.backups.contains(peer);
        let mut learners: Vec<Peer> = wanted.iter().copied().filter(missing).collect();
        // A stand-in for the home node may share a machine with a wanted copy, which must wait for the handover.
        learners.retain(|learner| learner.node == shard.home() || machine(learner) != machine(&primary));
        // The first backup lets the shard save, and it must not begin to do so on spot machines alone.
        let is_steady = |learner: &Peer| self.placement.is_steady(learner.node);
        if config.backups.is_empty()
            && self.steady_copies(config) == 0
            && learners.iter().any(is_steady)
            && self.placement.has_steady_candidate(shard, config, self.evictions)
        {
            learners.retain(is_steady);
        }
        learners.sort();
        learners.iter().for_each(|learner| self.capacity.claim(shard, *learner));
        config.learners = learners;

        if config.learners.is_empty() {
            let keep = self.placement.copies.min(self.placement.living_machines) - 1;
            let surplus = config.backups.len().saturating_sub(keep);
            config.backups.extract_if(.., |backup| !wanted.contains(backup)).take(surplus).for_each(drop);
            // No other disk has room for a third copy, so the shard does without that of a node that is leaving.
            let is_steady = |copy: &Peer| self.view.living(copy.node).is_some_and(|info| !info.is_spot());
            let staying = || wanted.iter().filter(|copy| self.placement.is_staying(copy.node));
            if staying().count() >= self.view.copies_to_save() && self.placement.has_met_shortage.get() {
                config.backups.retain(|backup| {
                    self.view.duty(backup.node) != Duty::Leaving
                        || wanted.contains(backup)
                        || (is_steady(backup) && !staying().any(is_steady))
                });
            }
        }
    }
}
