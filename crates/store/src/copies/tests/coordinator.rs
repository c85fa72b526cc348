//! The least that a coordinator must do, with none of its failure detection.

use std::{collections::BTreeMap, sync::Arc};

use upwell_protocol::{
    ClusterConfig, Epoch, Lsn, Member, NodeId, NodeInfo, Peer, ShardChange, ShardConfig, ShardId, View,
};

struct Shard {
    config: ShardConfig,
    /// The in-sync copies when a save was last possible.
    witnesses: Vec<Peer>,
    replica_reports: BTreeMap<Peer, Option<(Epoch, Lsn)>>,
}

pub struct Coordinator {
    pub cluster_config: ClusterConfig,
    pub living: Vec<Peer>,
    pub version: u64,
    pub evictions: Vec<Peer>,
    shards: BTreeMap<ShardId, Shard>,
}

impl Coordinator {
    pub fn new(cluster_config: ClusterConfig, living: Vec<Peer>, shards: usize) -> Self {
        let found = |&home: &Peer| {
            let config = ShardConfig { epoch: Epoch(1), version: 1, primary: Some(home), ..ShardConfig::default() };
            (home.node.shard(), Shard { config, witnesses: vec![home], replica_reports: BTreeMap::new() })
        };
        let shards = living.iter().take(shards).map(found).collect();
        let mut coordinator = Self { cluster_config, living, version: 1, evictions: Vec::new(), shards };
        coordinator.change_all(|_| {});
        coordinator
    }

    pub fn view(&self) -> Arc<View> {
        let member = |&peer: &Peer| {
            let info = NodeInfo {
                peer,
                machine: peer.node.to_string(),
                rack: None,
                labels: Default::default(),
                resources: Default::default(),
            };
            (
                peer.node,
                Arc::new(Member {
                    info,
                    seniority: 0,
                    alive: true,
                    duty: Default::default(),
                    health: Default::default(),
                }),
            )
        };
        Arc::new(View {
            version: self.version,
            cluster_config: self.cluster_config,
            registry: ShardId(0),
            members: self.living.iter().map(member).collect(),
            shards: self.shards.iter().map(|(&id, shard)| (id, Arc::new(shard.config.clone()))).collect(),
            voters: Vec::new(),
            schedulers: Vec::new(),
        })
    }

    pub fn config(&self, shard: ShardId) -> &ShardConfig {
        &self.shards[&shard].config
    }

    pub fn replica_reports(&self, shard: ShardId) -> Vec<Option<(Epoch, Lsn)>> {
        self.shards[&shard].replica_reports.values().copied().collect()
    }

    pub fn is_at_full_strength(&self) -> bool {
        let full = |config: &ShardConfig| config.primary.is_some() && config.backups.len() + 1 == self.copies();
        self.shards.values().all(|shard| full(&shard.config))
    }

    pub fn join(&mut self, peer: Peer) {
        self.declare_dead(peer.node);
        self.living.push(peer);
        self.change_all(|_| {});
    }

    pub fn declare_dead(&mut self, node: NodeId) {
        self.living.retain(|peer| peer.node != node);
        self.change_all(|shard| {
            let config = &mut shard.config;
            config.backups.retain(|peer| peer.node != node);
            config.learners.retain(|peer| peer.node != node);
            shard.replica_reports.retain(|peer, _| peer.node != node);
            if config.primary.take_if(|peer| peer.node == node).is_some() {
                config.epoch.0 += 1;
                config.primary = config.backups.pop();
            }
        });
    }

    /// Swaps each primary with a backup, as when a shard goes home.
    pub fn hand_over(&mut self) {
        self.change_all(|Shard { config, .. }| {
            if let (Some(primary), Some(backup)) = (&mut config.primary, config.backups.first_mut()) {
                std::mem::swap(primary, backup);
                config.epoch.0 += 1;
            }
        });
    }

    pub fn handle(&mut self, change: ShardChange) {
        let (ShardChange::Prove { shard, version, .. }
        | ShardChange::Evict { shard, version, .. }
        | ShardChange::Demote { shard, version, .. }
        | ShardChange::ReplicaReport { shard, version, .. }) = change
        else {
            panic!("no copy proposes {change:?}")
        };
        if version != self.config(shard).version {
            return;
        }
        if let ShardChange::Evict { copy, .. } = change {
            self.evictions.push(copy);
            self.living.sort_by_key(|&peer| peer == copy);
        }
        if matches!(change, ShardChange::ReplicaReport { from, .. } if !self.living.contains(&from)) {
            return;
        }
        self.change(shard, |Shard { config, replica_reports, .. }| match change {
            ShardChange::Prove { learner, .. } => {
                config.learners.retain(|&peer| peer != learner);
                config.backups.push(learner);
            }
            ShardChange::Evict { copy, .. } => {
                config.learners.retain(|&peer| peer != copy);
                config.backups.retain(|&peer| peer != copy);
            }
            ShardChange::Demote { copy, .. } => {
                config.learners.extend(config.backups.extract_if(.., |peer| *peer == copy));
            }
            ShardChange::Abandon { .. } | ShardChange::Restart { .. } | ShardChange::Proceed { .. } => {}
            ShardChange::ReplicaReport { from, reach, .. } => {
                replica_reports.insert(from, reach);
                let furthest = replica_reports.iter().filter_map(|(&peer, &reach)| Some((reach?, peer))).max();
                if let Some((_, peer)) = furthest.filter(|_| replica_reports.len() == config.last_in_sync.len()) {
                    config.epoch.0 += 1;
                    config.primary = Some(peer);
                    replica_reports.clear();
                }
            }
        });
    }

    fn copies(&self) -> usize {
        self.cluster_config.copies.into()
    }

    fn change_all(&mut self, change: impl Fn(&mut Shard)) {
        self.shards.keys().copied().collect::<Vec<_>>().into_iter().for_each(|shard| self.change(shard, &change));
    }

    /// Recruits learners in a step of their own, so that an evicted copy that is taken on again is seen to have
    /// changed.
    fn change(&mut self, id: ShardId, change: impl FnOnce(&mut Shard)) {
        self.step(id, change);
        self.step(id, |_| {});
    }

    fn step(&mut self, id: ShardId, change: impl FnOnce(&mut Shard)) {
        let copies = self.copies();
        let shard = self.shards.get_mut(&id).unwrap();
        let before = shard.config.clone();
        change(shard);
        let config = &mut shard.config;
        if let Some(primary) = config.primary {
            if !config.backups.is_empty() {
                shard.witnesses = config.backups.iter().copied().chain([primary]).collect();
            }
            let unlisted = |peer: &&Peer| **peer != primary && !config.backups.contains(peer);
            let recruits = self.living.iter().filter(unlisted).filter(|peer| !config.learners.contains(peer));
            let wanted = copies - 1 - config.backups.len() - config.learners.len();
            let recruits: Vec<Peer> = recruits.take(if *config == before { wanted } else { 0 }).copied().collect();
            config.learners.extend(recruits);
        } else {
            config.learners.clear();
        }
        let witnesses = shard.witnesses.iter().filter(|_| config.backups.is_empty());
        config.last_in_sync = witnesses.map(|peer| (peer.node, peer.incarnation)).collect();
        if *config != before {
            config.version += 1;
            self.version += 1;
        }
    }
}
