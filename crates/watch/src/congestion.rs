//! Says when the network is what limits a cluster.

use upwell_protocol::NodeId;
use upwell_protocol::watch::Transfers;

use crate::words;

const NODES_NAMED: usize = 3;

/// `None` unless some node's link is full.
pub(crate) fn describe<'a>(nodes: impl Iterator<Item = (NodeId, &'a Transfers)>) -> Option<String> {
    let mut full: Vec<_> = nodes.filter(|(_, it)| it.congestion.is_congested).collect();
    let waiting_bytes = |it: &Transfers| it.sending.waiting_bytes.saturating_add(it.receiving.waiting_bytes);
    full.sort_by_key(|(_, it)| std::cmp::Reverse(waiting_bytes(it)));
    let queueing = full.iter().map(|(_, it)| it.congestion.queueing).max()?;
    let mut names: Vec<_> = full.iter().take(NODES_NAMED).map(|(node, _)| node.to_string()).collect();
    names.extend((full.len() > NODES_NAMED).then(|| format!("{} more", full.len() - NODES_NAMED)));
    Some(format!(
        "The network is the limit: large values fill the link of {} node(s) ({}). There {} wait to move, and a piece \
         queues for up to {}. What a task waits for goes first, so checkpoints and repairs are slower.",
        full.len(),
        names.join(", "),
        words::bytes(full.iter().map(|(_, it)| waiting_bytes(it)).fold(0, u64::saturating_add)),
        words::duration(queueing.as_micros() as u64),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_full_links_are_named_and_the_worst_comes_first() {
        let node = |is_congested, waiting_bytes| {
            let mut transfers = Transfers::default();
            (transfers.congestion.is_congested, transfers.receiving.waiting_bytes) = (is_congested, waiting_bytes);
            transfers
        };
        let nodes = [node(false, 9_000_000), node(true, 1_000_000), node(true, 4_000_000)];
        let describe = |count| describe((0..).map(NodeId).zip(&nodes[..count]));
        assert_eq!(describe(1), None);
        assert!(describe(3).unwrap().contains("2 node(s) (00000002, 00000001). There 5 MB wait"));
    }
}
