//! The state with which a cluster begins.

use std::sync::Arc;

use upwell_protocol::coordination::{ClusterId, RaftGroup, RaftGroupId, State};
use upwell_protocol::{ClusterConfig, Peer, View};

use crate::random::Random;

/// The version of a cluster that has been founded, but that not even its founder has joined.
pub(crate) const GENESIS: u64 = 1;

pub(crate) fn genesis(founder: Peer, cluster_config: ClusterConfig, random: &mut Random) -> Arc<State> {
    let view = View {
        version: GENESIS,
        cluster_config,
        registry: founder.node.shard(),
        members: Default::default(),
        shards: Default::default(),
        voters: vec![founder.node],
        schedulers: Vec::new(),
    };
    Arc::new(State {
        cluster: ClusterId(random.draw()),
        view: Arc::new(view),
        raft_group: RaftGroup { id: RaftGroupId(random.draw()), voter_slots: vec![founder] },
        leader: founder,
        veterans: [founder.node].into(),
        roll: Vec::new(),
        recoveries: Vec::new(),
    })
}
