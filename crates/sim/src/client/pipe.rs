//! The connection between a client and its node.

use bytes::Bytes;
use upwell_protocol::session::{Reply, Request};
use upwell_protocol::{BlobId, Body, Duration, Failure, ObjectId, SessionId, StreamPart, Time, Value, codec};

use super::hotline::End;
use crate::cluster::HostEvent;
use crate::context::{Context, Event, Life};
use crate::oracle::{Oracle, Promise};
use crate::workload::{Datum, Outcome, digest_of};

#[derive(Clone, Debug)]
pub enum Upload {
    Blob(BlobId, Bytes),
    Request(Box<Request>),
    End { for_good: bool },
}

pub struct Delivery {
    pub reply: Reply,
    pub loans: Vec<(BlobId, Bytes)>,
    pub hotline: Option<End>,
}

/// The client's end.
pub struct Pipe {
    pub life: Life,
    pub session: SessionId,
    last_upload: Time,
    /// What waits to share a write, and is lost if the process dies.
    unwritten: Option<Vec<Upload>>,
}

impl Pipe {
    pub fn new(life: Life, session: SessionId) -> Self {
        Pipe { life, session, last_upload: Time(0), unwritten: None }
    }

    /// What is sent from now on arrives no sooner than this.
    pub fn stall(&mut self, until: Time) {
        self.last_upload = self.last_upload.max(until);
    }

    /// Until the next flush, nothing is written.
    pub fn hold_back(&mut self) {
        self.unwritten.get_or_insert_default();
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.unwritten.take().into_iter().flatten().for_each(|upload| self.send(upload, cx));
    }

    /// Writes what is held back, and has the next upload lie in the tray for a while, as may all that follow it.
    pub fn use_tray(&mut self, cx: &mut Context) {
        self.flush(cx);
        let delay = Duration::from_micros(cx.rng.pick(&[0, 0, 300, 2_000, 8_000]));
        self.last_upload = self.last_upload.max(cx.now() + delay);
    }

    pub fn send(&mut self, upload: Upload, cx: &mut Context) {
        if let Some(unwritten) = self.unwritten.as_mut().filter(|_| !matches!(upload, Upload::End { .. })) {
            return unwritten.push(upload);
        }
        cx.in_order(&mut self.last_upload, Event::Host(self.life, HostEvent::FromClient(self.session, upload)));
    }
}

impl Delivery {
    /// For values that came from no node.
    pub fn bare() -> Self {
        Delivery { reply: Reply::Saved(0), loans: Vec::new(), hotline: None }
    }

    pub fn payload(&self, value: &Value, oracle: &mut Oracle) -> Result<Bytes, Failure> {
        match &value.body {
            Body::Inline(bytes) => Ok(bytes.clone()),
            Body::Failure(failure) => Err(failure.clone()),
            Body::Blob(blob) => {
                let (_, bytes) = self.loans.iter().find(|(id, _)| *id == blob.id).ok_or(Failure::Lost)?;
                if digest_of(bytes) != blob.digest {
                    oracle.flag(Promise::OneValue, format!("{:?} has other bytes than it was made with", blob.id));
                }
                Ok(bytes.clone())
            }
        }
    }

    pub fn outcome(&self, object: ObjectId, value: &Value, oracle: &mut Oracle) -> Outcome {
        let bytes = self.payload(value, oracle)?;
        if let Some(StreamPart::Link(index)) = oracle.stream_part(object) {
            if !value.refs.is_empty() && value.refs != [object.task.item(index), object.task.link(index + 1)] {
                oracle.flag(Promise::OneValue, format!("{object:?} leads to {:?}", value.refs));
            }
            return Ok(Datum { number: value.refs.len() as u64, inner: value.refs.first().copied() });
        }
        if oracle.is_answered_by_engine(object) {
            return Ok(Datum { number: 0, inner: bytes.first_chunk().copied().map(ObjectId::from_bytes) });
        }
        let datum = codec::decode_first::<Datum>(&bytes).map(|(datum, _)| datum).unwrap_or_default();
        if value.refs != datum.inner.as_slice() {
            oracle.flag(Promise::OneValue, format!("{object:?} came with the refs {:?} for {datum:?}", value.refs));
        }
        Ok(datum)
    }
}
