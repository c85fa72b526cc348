//! The connection between a client and its node.

use bytes::Bytes;
use upwell_protocol::session::{Reply, Request};
use upwell_protocol::{BlobId, Failure, SessionId, Time, Value};

use crate::cluster::HostEvent;
use crate::context::{Context, Event, HostIncarnation};
use crate::oracle::{Oracle, Promise};
use crate::workload::digest_of;

#[derive(Clone, Debug)]
pub enum Upload {
    Blob(BlobId, Bytes),
    Request(Box<Request>),
    End { for_good: bool },
}

pub struct Delivery {
    pub reply: Reply,
    pub pins: Vec<(BlobId, Bytes)>,
}

/// The client's end.
#[derive(Clone)]
pub struct Pipe {
    pub incarnation: HostIncarnation,
    pub session: SessionId,
    last_upload: Time,
    /// What waits to share a write, and is lost if the process dies.
    unwritten: Vec<Upload>,
}

impl Pipe {
    pub fn new(incarnation: HostIncarnation, session: SessionId) -> Self {
        Pipe { incarnation, session, last_upload: Time(0), unwritten: Vec::new() }
    }

    /// What is sent from now on arrives no sooner than this.
    pub fn stall(&mut self, until: Time) {
        self.last_upload = self.last_upload.max(until);
    }

    pub fn queue(&mut self, uploads: impl IntoIterator<Item = Upload>) {
        self.unwritten.extend(uploads);
    }

    pub fn has_unwritten(&self) -> bool {
        !self.unwritten.is_empty()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        std::mem::take(&mut self.unwritten).into_iter().for_each(|upload| self.send(upload, cx));
    }

    pub fn send(&mut self, upload: Upload, cx: &mut Context) {
        cx.in_order(&mut self.last_upload, Event::Host(self.incarnation, HostEvent::FromClient(self.session, upload)));
    }
}

impl Delivery {
    /// One of the reply's values, with its bytes.
    pub fn unpack(&self, value: &Value, oracle: &mut Oracle) -> upwell_session::Delivery {
        use upwell_session::Delivery;
        let Some(blob) = value.blob() else { return Delivery::inline(value).expect("it is no blob") };
        let Some((_, bytes)) = self.pins.iter().find(|(id, _)| *id == blob.id) else {
            return Delivery { body: Err(Failure::Lost), refs: Vec::new(), is_error: true };
        };
        if digest_of(bytes) != blob.digest {
            oracle.flag(Promise::OneValue, format!("{:?} has other bytes than it was made with", blob.id));
        }
        Delivery::of_blob(value, bytes.clone())
    }
}
