//! Keeps drivers told of the [`View::contacts`], so that they can find the cluster once this node has gone.

use std::net::SocketAddr;

use upwell_protocol::wire::NodeFrame;
use upwell_protocol::{Map, SessionId, View};

#[derive(Default)]
pub struct Contacts {
    /// What each follower was last told.
    told: Map<SessionId, Vec<SocketAddr>>,
    /// Of the view with which all of that agrees.
    version: Option<u64>,
}

impl Contacts {
    pub fn follow(&mut self, id: SessionId) {
        self.told.insert(id, Vec::new());
        self.version = None;
    }

    pub fn poll(&mut self, view: &View, mut is_open: impl FnMut(SessionId) -> bool) -> Vec<(SessionId, NodeFrame)> {
        if self.version.replace(view.version) == Some(view.version) {
            return Vec::new();
        }
        self.told.retain(|id, _| is_open(*id));
        let (contacts, mut news) = (view.contacts(), Vec::new());
        for (id, told) in self.told.iter_mut().filter(|(_, told)| **told != contacts) {
            told.clone_from(&contacts);
            news.push((*id, NodeFrame::Contacts(contacts.clone())));
        }
        news
    }
}
