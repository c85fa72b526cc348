//! The node as the middle or the end of a bypass.

use upwell_protocol::{Message, Peer, Relayable, Relayed, Time};

use crate::bypasses::Probe;
use crate::context::Commons;
use crate::shards::Shards;

/// `hop` is the node that it last came from. Returns the message and its first sender, if it is for another part.
pub(crate) fn handle(
    now: Time,
    commons: &mut Commons,
    shards: &mut Shards,
    hop: Peer,
    relayed: Box<Relayed>,
) -> Option<(Peer, Message)> {
    let (out, from, to) = (&mut commons.outbox, relayed.from, relayed.to);
    if to != out.me {
        if hop == from {
            out.send(to.address, Message::Relayed(relayed));
        }
        return None;
    }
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
    for Probe { to, via } in cx.outbox.bypasses.poll(now, cx.outbox.me.node, cx.view) {
        cx.outbox.send_via(via, to, Relayable::Probe);
    }
}
