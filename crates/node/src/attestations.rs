//! Holds mail that has come in advance, until its witnesses have all said that it is saved.
//!
//! Anything here may be forgotten, since the same letters are sent again once their sender knows that they are saved.

use std::collections::VecDeque;

use upwell_protocol::replication::Attestation;
use upwell_protocol::{AdvanceMail, Mail, Peer};

const MAX_HELD_MAILS: usize = 64;
const MAX_ATTESTATIONS: usize = 256;

/// Both lists have the oldest first.
#[derive(Default)]
pub(crate) struct Attestations {
    /// Each lists only the witnesses that are yet to be heard.
    held: VecDeque<AdvanceMail>,
    /// Those that have come before their mail.
    unclaimed: VecDeque<(Peer, Attestation)>,
}

fn subject(advance: &AdvanceMail) -> Attestation {
    Attestation { shard: advance.mail.from, at: advance.condition.at }
}

impl Attestations {
    /// Returns the mail, if it may be read now.
    pub fn handle_mail(&mut self, mut advance: AdvanceMail) -> Option<Mail> {
        let attestation = subject(&advance);
        advance.condition.witnesses.retain(|witness| {
            let place = self.unclaimed.iter().position(|it| *it == (*witness, attestation));
            place.and_then(|place| self.unclaimed.remove(place)).is_none()
        });
        if advance.condition.witnesses.is_empty() {
            return Some(advance.mail);
        }
        self.held.drain(..self.held.len().saturating_sub(MAX_HELD_MAILS - 1));
        self.held.push_back(advance);
        None
    }

    /// Returns a mail that was waiting for no more than this.
    pub fn handle_attestation(&mut self, from: Peer, attestation: Attestation) -> Option<Mail> {
        let awaits_it = |it: &AdvanceMail| subject(it) == attestation && it.condition.witnesses.contains(&from);
        let Some(place) = self.held.iter().position(awaits_it) else {
            self.unclaimed.drain(..self.unclaimed.len().saturating_sub(MAX_ATTESTATIONS - 1));
            self.unclaimed.push_back((from, attestation));
            return None;
        };
        let witnesses = &mut self.held[place].condition.witnesses;
        witnesses.retain(|witness| *witness != from);
        if witnesses.is_empty() { self.held.remove(place).map(|advance| advance.mail) } else { None }
    }
}
