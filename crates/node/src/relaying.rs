//! The node as the middle or the end of a bypass.

use upwell_protocol::{Message, Peer, Relayable, Relayed, Time};

use crate::bypasses::Probe;
use crate::context::{Commons, Outbox};
use crate::shards::Shards;

/// Each member reaches a voter that reaches the leader, so three relays join any two.
const FURTHER_RELAYS: u8 = 2;

/// A relay looks for ways to both ends only once a search has a count of `relays_left`. Otherwise the doubt of a node
/// that is merely slow would spread to all.
pub(crate) fn pass_on(out: &mut Outbox, relayed: Box<Relayed>, relays_left: Option<u8>) {
    let (from, to) = (relayed.from, relayed.to);
    if to.address == out.me.address || from == out.me {
        return;
    }
    if relays_left.is_some() && matches!(relayed.message, Relayable::Probe | Relayable::Echo) {
        [from, to].into_iter().for_each(|end| out.bypasses.doubt(end));
    }
    let relays_left = relays_left.unwrap_or(FURTHER_RELAYS).checked_sub(1);
    match out.bypasses.via(to).filter(|via| *via != from).zip(relays_left) {
        Some((via, relays_left)) => out.send(via.address, Message::RelayedOnward { relayed, relays_left }),
        None => out.send(to.address, Message::Relayed(relayed)),
    }
}

/// `hop` is the node that it last came from. Returns the message and its first sender, if it is for another part.
pub(crate) fn handle(
    now: Time,
    commons: &mut Commons,
    shards: &mut Shards,
    hop: Peer,
    relayed: Box<Relayed>,
) -> Option<(Peer, Message)> {
    let (out, from, to) = (&mut commons.outbox, relayed.from, relayed.to);
    match relayed.message {
        Relayable::Probe => {
            // Acknowledgements and answers will need a way back, and nothing waits for those.
            out.bypasses.doubt(from);
            out.send_via(Some(hop), from, Relayable::Echo);
        }
        Relayable::Echo => {
            if out.bypasses.handle_relayed_echo(now, from, hop) {
                let (me, peer, relay) = (to.node, from.node, hop.node);
                let text = format!(
                    "Nodes {me} and {peer} cannot reach each other, though both are alive. They talk through node \
                     {relay} for now, which is slower. Check the network between them."
                );
                shards.each(now, commons, |shard, cx| shard.warn_drivers(cx, &text));
            }
        }
        message => return Some((from, message.into())),
    }
    None
}

pub(crate) fn probe(now: Time, commons: &mut Commons) {
    let Some(cx) = commons.lend(now) else { return };
    for Probe { to, via, may_go_onward } in cx.outbox.bypasses.poll(now, cx.outbox.me.node, cx.view) {
        if let Some(via) = via.filter(|_| may_go_onward) {
            let relayed = Box::new(Relayed { from: cx.outbox.me, to, message: Relayable::Probe });
            cx.outbox.send(via.address, Message::RelayedOnward { relayed, relays_left: FURTHER_RELAYS });
        } else {
            cx.outbox.send_via(via, to, Relayable::Probe);
        }
    }
}
