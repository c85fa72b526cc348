//! The state with which a cluster begins.

use std::sync::Arc;

use upwell_protocol::coordination::{ClusterId, Council, CouncilId, State};
use upwell_protocol::{Charter, Peer, View};

use crate::random::Random;

/// The version of a cluster that has been founded, but that not even its founder has joined.
pub(crate) const GENESIS: u64 = 1;

pub(crate) fn genesis(founder: Peer, charter: Charter, random: &mut Random) -> Arc<State> {
    let view = View {
        version: GENESIS,
        charter,
        registry: founder.node.shard(),
        members: Default::default(),
        shards: Default::default(),
        voters: vec![founder.node],
        schedulers: Vec::new(),
    };
    Arc::new(State {
        cluster: ClusterId(random.draw()),
        view: Arc::new(view),
        council: Council { id: CouncilId(random.draw()), seats: vec![founder] },
        leader: founder,
        veterans: [founder.node].into(),
        roll: Vec::new(),
        recoveries: Vec::new(),
    })
}
