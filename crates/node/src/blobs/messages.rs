//! What each message about a blob does.

use upwell_protocol::{BlobId, BlobMessage, Message, Peer, ShardId, Time, View};

use super::entry::Entry;
use super::pulls::{FIRST_RETRY, Pull};
use super::retention::LINGER;
use super::{BlobEvent, Blobs};
use crate::context::Outbox;
use crate::transfer::Path;

impl Blobs {
    pub fn handle_message(
        &mut self,
        now: Time,
        from: Peer,
        message: BlobMessage,
        lender_of: impl Fn(BlobId) -> Option<ShardId>,
        view: &View,
        out: &mut Outbox,
    ) {
        match message {
            BlobMessage::Seek { request, passed } => self.handle_seek(now, from, request, passed, view, out),
            BlobMessage::Ask { request, lender } => {
                let lenders = [lender, lender_of(request.blob)];
                self.handle_ask(now, from, request, lenders, view, out)
            }
            BlobMessage::Redirect { blob, to } => self.handle_redirect(now, from, blob, to, view, out),
            BlobMessage::Refer { blob, to, is_popular } => {
                if let Some((pull, Entry { lingers_until, kept, .. })) =
                    self.pulls.get_mut(blob).zip(self.entries.get_mut(&blob))
                {
                    pull.detour.note_request();
                    pull.is_answered = true;
                    *lingers_until = (is_popular && !*kept).then_some(now + LINGER).or(*lingers_until);
                    if let Some(relay) = view.living(to) {
                        let request = self.request(now, blob, Some(relay.peer), view, out.me);
                        out.send(relay.peer.address, Message::Blob(BlobMessage::Pull(request)));
                    }
                }
            }
            BlobMessage::Pull(request) => self.handle_pull(now, from, request, view, out),
            BlobMessage::Fetch(request) => {
                let blob = request.blob;
                self.handle_pull(now, from, request, view, out);
                if let Some(pull) = self.pulls.get_mut(blob) {
                    pull.detour.go_straight();
                }
            }
            BlobMessage::Offer(offer) => {
                let Some(entry) = self.entries.get_mut(&offer.blob) else { return };
                let Some(pull) = self.pulls.get_mut(offer.blob) else { return };
                pull.is_answered = true;
                entry.purpose = offer.purpose;
                self.downloads.handle_offer(now, Path::new(out.me, from, view), offer, entry.urgency(), out);
            }
            BlobMessage::Read(read) => self.handle_read(now, from, read, view, out.me),
            BlobMessage::Inquire { read } => self.uploads.handle_inquiry(from, read, out),
            BlobMessage::Declined { read } => {
                let Some(blob) = self.downloads.handle_declined(now, from, read) else { return };
                if let Some(pull) = self.pulls.stop(blob) {
                    self.pulls.schedule(blob, Pull { at: pull.at.min(now + FIRST_RETRY), ..pull });
                }
            }
            BlobMessage::Hasten { blob } => {
                self.uploads.hasten(Path::new(out.me, from, view), blob);
                self.hasten(blob, out);
            }
            BlobMessage::Pushing { blob } => self.expect(now, from, blob),
            BlobMessage::RenewPushes => self.push_credits.renew(from),
            BlobMessage::Coming { blob } => {
                if let Some(pull) = self.pulls.get_mut(blob) {
                    pull.detour.note_answer();
                    pull.is_answered = true;
                }
            }
            BlobMessage::Lacking { blob } => {
                if let Some(entry) =
                    self.entries.get_mut(&blob).filter(|e| e.present.is_none() && !e.lacking.contains(&from))
                {
                    entry.lacking.push(from);
                    self.events.push_back(BlobEvent::Missing(blob));
                }
            }
            BlobMessage::Gone { blob, failure } => self.give_up(now, blob, failure, out),
        }
    }
}
