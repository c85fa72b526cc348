//! Stopping a history that has turned out to be stale.
//!
//! A *rival* is another history of this cluster that may have saved what this one lacks. A node that meets one writes
//! that down, gives up its view and tells every node that speaks to it, until an operator overrules the rival. That
//! spreads in the same way, and is final.

use upwell_protocol::coordination::Rival;

#[derive(Clone, Default)]
pub(crate) struct Rivals(pub Vec<Rival>);

impl Rivals {
    /// The one because of which this node has stopped.
    pub fn standing(&self) -> Option<Rival> {
        self.0.iter().copied().find(|rival| !rival.is_overruled)
    }

    /// What this node knows of the same history.
    pub fn get(&self, rival: Rival) -> Option<Rival> {
        self.0.iter().copied().find(|known| known.last_recovery == rival.last_recovery)
    }

    /// Returns whether that is news.
    pub fn note(&mut self, rival: Rival) -> bool {
        let is_news = self.get(rival).is_none_or(|known| rival.is_overruled && !known.is_overruled);
        if is_news {
            self.0.retain(|known| known.last_recovery != rival.last_recovery);
            self.0.push(rival);
        }
        is_news
    }
}
