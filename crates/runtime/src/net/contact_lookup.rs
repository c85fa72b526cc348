//! Looks up the names that a node was told to join, for as long as it is no member. DNS may be behind the cluster.

use std::io;
use std::sync::mpsc::{self, SyncSender};

use upwell_link::Address;
use upwell_node::Input;
use upwell_protocol::{Duration, Time};

use crate::mailbox::Mailbox;
use crate::os::clock;
use crate::os::threads::{self, Priority};

const LOOKUP_GAP: Duration = Duration::from_secs(3);

pub struct ContactLookup {
    /// To a thread, since a lookup may take seconds.
    requests: SyncSender<()>,
    next_at: Time,
}

impl ContactLookup {
    pub fn start(address: Address, mailbox: Mailbox) -> io::Result<Self> {
        let (requests, queue) = mpsc::sync_channel(0);
        threads::spawn("lookup", Priority::Normal, move || {
            queue.iter().flat_map(|()| address.resolve()).for_each(|found| mailbox.tell(Input::Contacts(found)))
        })?;
        Ok(ContactLookup { requests, next_at: clock::now() + LOOKUP_GAP })
    }

    pub fn poll(&mut self, now: Time) {
        if now >= self.next_at && self.requests.try_send(()).is_ok() {
            self.next_at = now + LOOKUP_GAP;
        }
    }
}
